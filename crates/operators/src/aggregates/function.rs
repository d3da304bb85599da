//! The aggregates as DataFusion sees them: names, types, and which fold serves which arguments.

use std::any::Any;
use std::collections::VecDeque;
use std::hash::{Hash, Hasher};
use std::marker::PhantomData;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, FieldRef, Schema, TimeUnit};
use datafusion::common::{Result, ScalarValue, internal_datafusion_err, plan_err};
use datafusion::logical_expr::function::{AccumulatorArgs, AggregateFunctionSimplification, StateFieldsArgs};
use datafusion::logical_expr::utils::{AggregateOrderSensitivity, format_state_name};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, ColumnarValue, DistinctHandling, Expr, GroupsAccumulator,
    ReversedUDAF, Signature, Volatility,
};
use xorcast_model::{MemoryBudget, Scratch};

use super::extreme::{Extreme, MovingExtreme};
use super::fold::{Accumulators, Fold};
use super::frames::{MovingDistinct, MovingPercentile, RowCount};
use super::holistic::{CountDistinct, Distinct, Holistic, Percentile, Summary};
use super::key::{Key, RowKey};
use super::moments::{Moments, Statistic};
use super::moving::{Moving, MovingCount, MovingDistinctCount, MovingFold};
use super::ordered::{Collect, End, MovingEnd, Ordered, Packer, Wanted};
use super::ridge::Ridge;
use super::sum::Sum;
use crate::narrow;

const DEFAULT_HEAP_BYTES_MAX: usize = 16 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    Count,
    Sum {
        is_mean: bool,
    },
    Extreme {
        is_max: bool,
    },
    Statistic(Statistic),
    Ridge,
    Median,
    /// `descending` is unknown until `simplify` has moved it here from the call's ORDER BY.
    Percentile {
        interpolates: bool,
        descending: Option<bool>,
    },
    Ordered(Ordered),
}

#[derive(Clone, Debug)]
pub struct Function {
    name: &'static str,
    aliases: Vec<String>,
    pub kind: Kind,
    /// A percentile with one more argument, which says how many rows each one stands for.
    takes_counts: bool,
    /// It serves a window, and is asked for its result after every row.
    is_in_frame: bool,
    signature: Signature,
    /// DataFusion's function of this name, for the cases in which it is exact already.
    builtin: Option<Arc<AggregateUDF>>,
    scratch: Scratch,
    heap_bytes_max: usize,
}

impl Function {
    pub fn new(name: &'static str, kind: Kind, builtin: Option<Arc<AggregateUDF>>) -> Self {
        let signature = match (&builtin, &kind) {
            (Some(builtin), Kind::Count | Kind::Extreme { .. }) => builtin.signature().clone(),
            _ => Signature::user_defined(Volatility::Immutable),
        };
        let aliases = builtin.iter().flat_map(|builtin| builtin.aliases()).cloned().collect();
        let scratch = Scratch::new(MemoryBudget::new(0), std::env::temp_dir());
        Self {
            name,
            aliases,
            kind,
            takes_counts: false,
            is_in_frame: false,
            signature,
            builtin,
            scratch,
            heap_bytes_max: DEFAULT_HEAP_BYTES_MAX,
        }
    }

    pub fn with_aliases(mut self, aliases: impl IntoIterator<Item = &'static str>) -> Self {
        self.aliases.extend(aliases.into_iter().map(String::from));
        self
    }

    pub fn with_room(&self, scratch: Scratch, heap_bytes_max: usize) -> Self {
        Self { scratch, heap_bytes_max, ..self.clone() }
    }

    pub fn taking_counts(&self) -> Option<Self> {
        let is_plain = matches!(self.kind, Kind::Median | Kind::Percentile { descending: Some(_), .. });
        (is_plain && !self.takes_counts).then(|| Self { takes_counts: true, ..self.clone() })
    }

    pub fn in_frame(&self) -> Self {
        Self { is_in_frame: true, ..self.clone() }
    }

    pub fn of(udf: &AggregateUDF) -> Option<&Self> {
        (udf.inner().as_ref() as &dyn Any).downcast_ref()
    }

    pub fn keeps_values(&self, is_distinct: bool) -> bool {
        match &self.kind {
            Kind::Ordered(call) => !matches!(call.wanted, Wanted::First | Wanted::Last),
            kind => is_distinct || matches!(kind, Kind::Median | Kind::Percentile { .. }),
        }
    }

    /// A percentile's second argument is a constant, which its accumulators have already.
    pub fn columns_read_max(&self) -> usize {
        if matches!(self.kind, Kind::Percentile { .. }) && !self.takes_counts { 1 } else { usize::MAX }
    }

    /// The function to leave this call to, if it is not ours.
    pub fn delegate(&self, args: &[FieldRef], is_distinct: bool) -> Option<&AggregateUDF> {
        let is_ours = match (&self.kind, args) {
            (Kind::Count, [_]) => is_distinct,
            (Kind::Count, _) => false,
            (Kind::Extreme { .. }, [arg]) => narrow::fits(arg.data_type()),
            (Kind::Sum { .. }, [arg]) => !matches!(arg.data_type(), DataType::Interval(_)),
            _ => true,
        };
        self.builtin.as_deref().filter(|_| !is_ours)
    }

    /// The call as a window function that takes constant time a row, if it can be one.
    pub fn moving(
        &self,
        input: &DataType,
        output: &DataType,
        is_distinct: bool,
        column: &str,
    ) -> Option<Box<dyn Moving>> {
        let (input, output, column) = (input.clone(), output.clone(), column.to_owned());
        Some(match self.kind {
            Kind::Count if is_distinct && narrow::fits(&input) => Box::new(MovingDistinctCount::<i64>(PhantomData)),
            Kind::Count if is_distinct => Box::new(MovingDistinctCount::<RowKey>(PhantomData)),
            _ if is_distinct => return None,
            Kind::Count => Box::new(MovingCount),
            Kind::Sum { is_mean } if !matches!(input, DataType::Interval(_)) => {
                Box::new(MovingFold(Sum { is_mean, input, output, column }, Clone::clone))
            }
            Kind::Extreme { is_max } if narrow::fits(&input) => {
                let best = |candidates: &VecDeque<i64>| candidates.front().copied().into_iter().collect();
                Box::new(MovingFold(MovingExtreme(Extreme { is_max, output }), best))
            }
            Kind::Statistic(statistic) => Box::new(MovingFold(Moments { statistic, column }, Clone::clone)),
            _ => return None,
        })
    }

    fn fold(&self, args: &AccumulatorArgs) -> Result<Box<dyn Accumulators>> {
        let (input, output) = (args.expr_fields[0].data_type(), args.return_type().clone());
        let column = args.name.to_owned();
        let percentile = match self.kind {
            Kind::Ordered(ref call) if self.keeps_values(false) => {
                let (packer, is_distinct) = (Packer::new(call, args)?, args.is_distinct);
                let (scratch, heap_bytes_max) = (self.scratch.clone(), self.heap_bytes_max);
                return Ok(Box::new(Collect { packer, is_distinct, scratch, heap_bytes_max }));
            }
            Kind::Ordered(ref call) => return Ok(Box::new(End(Packer::new(call, args)?))),
            Kind::Count => return Ok(self.holistic(CountDistinct, input)),
            Kind::Extreme { is_max } => return Ok(Box::new(Extreme { is_max, output })),
            Kind::Sum { is_mean } => {
                return self.once_if_distinct(Sum { is_mean, input: input.clone(), output, column }, args);
            }
            Kind::Statistic(_) | Kind::Ridge if args.is_distinct && args.exprs.len() > 1 => {
                return plan_err!("{} does not take DISTINCT", self.name);
            }
            Kind::Statistic(statistic) => return self.once_if_distinct(Moments { statistic, column }, args),
            Kind::Ridge => return Ok(Box::new(Ridge)),
            Kind::Median | Kind::Percentile { .. } => self.percentile(args)?,
        };
        if narrow::fits(input) {
            self.once_if_distinct(self.holistic_of::<i64, _>(percentile, input), args)
        } else {
            self.once_if_distinct(self.holistic_of::<RowKey, _>(percentile, input), args)
        }
    }

    /// One that can remove rows, if there is one.
    fn fold_of_frame(&self, args: &AccumulatorArgs) -> Result<Box<dyn Accumulators>> {
        if narrow::fits(args.expr_fields[0].data_type()) {
            self.fold_of_frame_by::<i64>(args)
        } else {
            self.fold_of_frame_by::<RowKey>(args)
        }
    }

    fn fold_of_frame_by<K: Key>(&self, args: &AccumulatorArgs) -> Result<Box<dyn Accumulators>> {
        let (input, output) = (args.expr_fields[0].data_type().clone(), args.return_type().clone());
        let (column, key) = (args.name.to_owned(), PhantomData::<K>);
        Ok(match self.kind {
            Kind::Extreme { is_max } => Box::new(MovingExtreme(Extreme { is_max, output })),
            Kind::Ordered(ref call) if !self.keeps_values(false) => Box::new(MovingEnd(End(Packer::new(call, args)?))),
            Kind::Median | Kind::Percentile { .. } => {
                let percentile = MovingPercentile { percentile: self.percentile(args)?, input, key };
                if args.is_distinct { Box::new(MovingDistinct(percentile, key)) } else { Box::new(percentile) }
            }
            Kind::Count => Box::new(MovingDistinct(RowCount, key)),
            Kind::Sum { is_mean } if args.is_distinct => {
                Box::new(MovingDistinct(Sum { is_mean, input, output, column }, key))
            }
            Kind::Statistic(statistic) if args.is_distinct && args.exprs.len() == 1 => {
                Box::new(MovingDistinct(Moments { statistic, column }, key))
            }
            _ => self.fold(args)?,
        })
    }

    fn percentile(&self, args: &AccumulatorArgs) -> Result<Percentile> {
        let Kind::Percentile { interpolates, descending } = self.kind else {
            let interpolates = can_interpolate(args.expr_fields[0].data_type());
            return Ok(Percentile { fraction: 0.5, descending: false, interpolates });
        };
        let descending = descending.unwrap_or(args.order_bys.iter().any(|order| order.options.descending));
        Ok(Percentile { fraction: self.fraction(args)?, descending, interpolates })
    }

    fn once_if_distinct(&self, fold: impl Fold, args: &AccumulatorArgs) -> Result<Box<dyn Accumulators>> {
        let input = args.expr_fields[0].data_type();
        Ok(if args.is_distinct { self.holistic(Distinct(fold), input) } else { Box::new(fold) })
    }

    fn holistic(&self, summary: impl Summary, input: &DataType) -> Box<dyn Accumulators> {
        if narrow::fits(input) {
            Box::new(self.holistic_of::<i64, _>(summary, input))
        } else {
            Box::new(self.holistic_of::<RowKey, _>(summary, input))
        }
    }

    fn holistic_of<K: Key, S>(&self, summary: S, input: &DataType) -> Holistic<K, S> {
        let (scratch, heap_bytes_max) = (self.scratch.clone(), self.heap_bytes_max);
        Holistic {
            summary,
            input: input.clone(),
            takes_counts: self.takes_counts,
            scratch,
            heap_bytes_max,
            key: PhantomData,
        }
    }

    fn fraction(&self, args: &AccumulatorArgs) -> Result<f64> {
        match args.exprs[1].evaluate(&RecordBatch::new_empty(Arc::new(Schema::empty()))) {
            Ok(ColumnarValue::Scalar(ScalarValue::Float64(Some(fraction @ 0.0..=1.0)))) => Ok(fraction),
            _ => plan_err!("{} needs a constant fraction from 0 to 1", self.name),
        }
    }

    fn builtin(&self) -> Result<&AggregateUDF> {
        self.builtin.as_deref().ok_or_else(|| internal_datafusion_err!("DataFusion has no {}", self.name))
    }
}

fn can_interpolate(data_type: &DataType) -> bool {
    use DataType::*;
    matches!(data_type, Float64 | Decimal128(..) | Timestamp(..) | Time64(_) | Duration(_))
}

/// The type that arithmetic on a value is done in.
fn widest(data_type: &DataType) -> Option<DataType> {
    use DataType::*;
    Some(match data_type {
        Null | Boolean | Int8 | Int16 | Int32 | Int64 | UInt8 | UInt16 | UInt32 => Int64,
        Float16 | Float32 | Float64 => Float64,
        Decimal32(digits, scale) | Decimal64(digits, scale) => Decimal128(*digits, *scale),
        UInt64 | Decimal128(..) | Decimal256(..) | Duration(_) | Interval(_) => data_type.clone(),
        _ => return None,
    })
}

fn plain(data_type: &DataType) -> &DataType {
    if let DataType::Dictionary(_, values) = data_type { values } else { data_type }
}

impl AggregateUDFImpl for Function {
    fn name(&self) -> &str {
        self.name
    }

    fn aliases(&self) -> &[String] {
        &self.aliases
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, args: &[DataType]) -> Result<Vec<DataType>> {
        use DataType::{Float64, Interval, Null};
        let float = |arg: &DataType| (arg.is_numeric() || *arg == Null).then_some(Float64);
        let continuous = |arg: &DataType| match arg {
            Interval(_) => Some(DataType::Duration(TimeUnit::Microsecond)),
            _ if can_interpolate(arg) => Some(arg.clone()),
            _ => float(arg),
        };
        let is_single = matches!(self.kind, Kind::Statistic(Statistic::Variance { .. } | Statistic::Deviation { .. }));
        let coerced = match (&self.kind, args.iter().map(plain).collect::<Vec<_>>().as_slice()) {
            _ if self.takes_counts => return Ok(args.to_vec()),
            (Kind::Ordered(_), _) => return Ok(args.to_vec()),
            (Kind::Extreme { .. }, _) => return self.builtin()?.coerce_types(args),
            (Kind::Sum { is_mean: true }, [Interval(_)]) => vec![None],
            (Kind::Sum { .. }, [value]) => vec![widest(value)],
            (Kind::Statistic(_), [value]) if is_single => vec![float(value)],
            (Kind::Statistic(_), [y, x]) if !is_single => vec![float(y), float(x)],
            (Kind::Ridge, [y, DataType::List(input), penalty]) => {
                vec![float(y), float(input.data_type()).map(|it| DataType::new_list(it, true)), float(penalty)]
            }
            (Kind::Median, [value]) => vec![continuous(value).or(Some((*value).clone()))],
            (Kind::Percentile { interpolates: true, .. }, [value, share]) => vec![continuous(value), float(share)],
            (Kind::Percentile { .. }, [value, share]) => vec![Some((*value).clone()), float(share)],
            _ => vec![None],
        };
        match coerced.into_iter().collect() {
            Some(coerced) => Ok(coerced),
            None => plan_err!("{} cannot take arguments of these types", self.name),
        }
    }

    fn return_type(&self, args: &[DataType]) -> Result<DataType> {
        match self.kind {
            Kind::Sum { is_mean: true } if matches!(args, [DataType::Duration(_)]) => Ok(args[0].clone()),
            Kind::Sum { is_mean: true } | Kind::Statistic(_) => Ok(DataType::Float64),
            Kind::Ridge => Ok(DataType::Struct(Ridge::output_fields())),
            Kind::Ordered(ref call) => Ok(call.output.clone()),
            Kind::Median | Kind::Percentile { .. } => Ok(args[0].clone()),
            Kind::Count | Kind::Sum { .. } | Kind::Extreme { .. } => self.builtin()?.return_type(args),
        }
    }

    fn return_field(&self, args: &[FieldRef]) -> Result<FieldRef> {
        let types: Vec<_> = args.iter().map(|arg| arg.data_type().clone()).collect();
        Ok(Arc::new(Field::new(self.name, self.return_type(&types)?, self.kind != Kind::Count)))
    }

    fn default_value(&self, data_type: &DataType) -> Result<ScalarValue> {
        if self.kind == Kind::Count { Ok(ScalarValue::Int64(Some(0))) } else { data_type.try_into() }
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        match self.delegate(args.input_fields, args.is_distinct) {
            Some(builtin) => builtin.state_fields(args),
            None => Ok(vec![Arc::new(Field::new(format_state_name(args.name, "state"), DataType::Binary, true))]),
        }
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        match self.delegate(args.expr_fields, args.is_distinct) {
            Some(builtin) => builtin.accumulator(args),
            None if self.is_in_frame => Ok(self.fold_of_frame(&args)?.sliding()),
            None => Ok(self.fold(&args)?.single()),
        }
    }

    fn groups_accumulator_supported(&self, args: AccumulatorArgs) -> bool {
        self.delegate(args.expr_fields, args.is_distinct)
            .is_none_or(|builtin| builtin.groups_accumulator_supported(args))
    }

    fn create_groups_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        match self.delegate(args.expr_fields, args.is_distinct) {
            Some(builtin) => builtin.create_groups_accumulator(args),
            None => Ok(self.fold(&args)?.grouped()),
        }
    }

    fn create_sliding_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        match self.delegate(args.expr_fields, args.is_distinct) {
            Some(builtin) => builtin.create_sliding_accumulator(args),
            None => Ok(self.fold_of_frame(&args)?.sliding()),
        }
    }

    fn supports_within_group_clause(&self) -> bool {
        matches!(self.kind, Kind::Percentile { .. })
    }

    /// DataFusion sorts the input of an aggregate that has an ORDER BY, and hides the ORDER BY from one that asks it
    /// not to. A percentile needs only the direction.
    fn simplify(&self) -> Option<AggregateFunctionSimplification> {
        let Kind::Percentile { interpolates, descending: None } = self.kind else { return None };
        let function = self.clone();
        Some(Box::new(move |mut call, _| {
            let descending = Some(call.params.order_by.drain(..).any(|order| !order.asc));
            let kind = Kind::Percentile { interpolates, descending };
            call.func = Arc::new(AggregateUDF::new_from_impl(Self { kind, ..function.clone() }));
            Ok(Expr::AggregateFunction(call))
        }))
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        match self.kind {
            Kind::Percentile { descending: None, .. } => AggregateOrderSensitivity::HardRequirement,
            _ => AggregateOrderSensitivity::Insensitive,
        }
    }

    fn reverse_expr(&self) -> ReversedUDAF {
        match self.kind {
            Kind::Percentile { descending: None, .. } => ReversedUDAF::NotSupported,
            _ => ReversedUDAF::Identical,
        }
    }

    fn distinct_handling(&self) -> DistinctHandling {
        match self.kind {
            Kind::Extreme { .. } => DistinctHandling::Insensitive,
            _ => DistinctHandling::Sensitive,
        }
    }
}

/// Where a function spills makes no difference to its result.
impl PartialEq for Function {
    fn eq(&self, other: &Self) -> bool {
        (&self.kind, self.takes_counts, self.is_in_frame) == (&other.kind, other.takes_counts, other.is_in_frame)
    }
}

impl Eq for Function {}

impl Hash for Function {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.kind.hash(state);
    }
}

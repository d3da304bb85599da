//! Spreads a window that has an order and no key over many tasks, if it only counts and sums the rows so far.
//!
//! The order is cut into *slabs*. A first pass finds each slab's totals, and from them what lies before each slab. The
//! window then runs within each slab, and adds that on.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::compute::cast as cast_array;
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Float64Type, Int64Type, TimeUnit};
use datafusion::common::{Column, DFSchema, DFSchemaRef, JoinType, Result};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{
    Aggregate, ColumnarValue, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, ScalarFunctionArgs, ScalarUDF,
    ScalarUDFImpl, Signature, Volatility, Window, WindowFrame, WindowFrameBound, WindowFrameUnits, cast, lit, when,
};
use itertools::Itertools;

use crate::rewrite::{aliased, columns, named, project};
use crate::sql::{SESSION, checked};

/// A slab has the numbers that agree in sign, exponent and this many further bits.
const MANTISSA_BITS: u32 = 11;
const TEXT_BYTES: usize = 4;
/// Sums of these have room for ten more digits, so no slab's sum overflows.
const DIGITS_MAX: u8 = DECIMAL128_MAX_PRECISION - 10;

pub struct Slabs {
    /// Of each slab.
    pub totals: Aggregate,
    /// Over a projection that adds each row's slab.
    pub within: Window,
    result: DFSchemaRef,
}

fn name(part: &str, call: usize) -> String {
    format!("#{part}{call}")
}

impl Slabs {
    pub fn new(window: &Window) -> Result<Option<Self>> {
        let schema = window.input.schema();
        let calls = window.window_expr.iter().map(|expr| Running::new(expr, schema)).collect::<Option<Vec<_>>>();
        let Some(calls) = calls else { return Ok(None) };
        let Ok(lead) = calls.iter().map(|it| &it.call.params.order_by[0]).all_equal_value() else { return Ok(None) };
        let lead_type = lead.expr.get_type(schema)?;
        if !(lead_type.is_numeric() || lead_type.is_string() || matches!(lead_type, DataType::Timestamp(..))) {
            return Ok(None);
        }
        let signature = Signature::variadic_any(Volatility::Immutable);
        let slab = Slab { descending: !lead.asc, nulls_first: lead.nulls_first, signature };
        let slab = ScalarUDF::new_from_impl(slab).call(vec![lead.expr.clone()]);

        let (mut totals, mut within) = (Vec::new(), Vec::new());
        for (index, Running { mut call, total }) in calls.into_iter().enumerate() {
            call.params.partition_by = vec![named("#slab")];
            within.push(Expr::from(call).alias(name("within", index)));
            totals.push(total.alias(name("total", index)));
        }
        let totals = Aggregate::try_new(window.input.clone(), vec![slab.clone().alias("#each")], totals)?;
        let rows = columns(schema).into_iter().chain([slab.alias("#slab")]).collect();
        let within = Window::try_new(within, Arc::new(project(LogicalPlan::clone(&window.input), rows)?))?;
        Ok(Some(Self { totals, within, result: window.schema.clone() }))
    }

    /// Adds to each slab's totals the sums of those before it.
    pub fn befores(&self, totals: LogicalPlan) -> Result<LogicalPlan> {
        let calls = 0..self.within.window_expr.len();
        let sums = calls.map(|call| sum_before(name("total", call)).alias(name("before", call)));
        Window::try_new(sums.collect(), Arc::new(totals)).map(LogicalPlan::Window)
    }

    pub fn add_up(&self, within: LogicalPlan, befores: LogicalPlan) -> Result<LogicalPlan> {
        let on = (vec![Column::new_unqualified("#slab")], vec![Column::new_unqualified("#each")]);
        let joined = LogicalPlanBuilder::from(within).join(befores, JoinType::Inner, on, None)?.build()?;
        let mut results = columns(self.totals.input.schema());
        for (call, field) in self.result.fields()[results.len()..].iter().enumerate() {
            let exact = match named(name("before", call)).get_type(joined.schema())? {
                DataType::Decimal128(_, scale) => DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale),
                whole => whole,
            };
            let [before, within] = ["before", "within"].map(|part| cast(named(name(part, call)), exact.clone()));
            let sum = when(before.clone().is_null(), within.clone())
                .when(within.clone().is_null(), before.clone())
                .otherwise(before + within)?;
            results.push(checked(
                cast(sum, field.data_type().clone()),
                joined.schema(),
                &field.name().as_str().into(),
            )?);
        }
        project(joined, aliased(results, &self.result))
    }
}

/// A call whose result is its result within a slab plus the earlier slabs' `total`s.
struct Running {
    call: WindowFunction,
    total: Expr,
}

impl Running {
    fn new(expr: &Expr, input: &DFSchema) -> Option<Self> {
        let Expr::WindowFunction(mut call) = expr.clone().unalias_nested().data else { return None };
        let (name, params) = (call.fun.name().to_owned(), &mut call.params);
        if !params.partition_by.is_empty() || params.order_by.is_empty() || params.distinct || params.filter.is_some() {
            return None;
        }
        let WindowFrame { start_bound, end_bound, .. } = &params.window_frame;
        let is_so_far = start_bound.is_unbounded() && *end_bound == WindowFrameBound::CurrentRow;
        let aggregate = |name: &str, args| SESSION.aggregate_functions()[name].call(args);
        let total = match (name.as_str(), &mut params.args[..]) {
            ("row_number" | "rank", _) => aggregate("count", vec![lit(1_i64)]),
            ("count", args) if is_so_far => aggregate("count", args.to_vec()),
            ("sum", [value]) if is_so_far => {
                match value.get_type(input).ok()? {
                    DataType::Int64 => *value = cast(value.clone(), DataType::Decimal128(19, 0)),
                    DataType::Decimal128(..=DIGITS_MAX, _) => {}
                    // A sum of floats would be rounded twice.
                    _ => return None,
                }
                aggregate("sum", vec![value.clone()])
            }
            _ => return None,
        };
        Some(Self { call: *call, total })
    }
}

fn sum_before(total: String) -> Expr {
    let mut call = WindowFunction::new(SESSION.aggregate_functions()["sum"].clone(), vec![named(total)]);
    let [start, end] = [None, Some(1_u64)].map(|rows| WindowFrameBound::Preceding(rows.into()));
    call.params.order_by = vec![named("#each").sort(true, false)];
    call.params.window_frame = WindowFrame::new_bounds(WindowFrameUnits::Rows, start, end);
    call.into()
}

/// A number that never falls along the order, and is never NULL.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Slab {
    descending: bool,
    nulls_first: bool,
    signature: Signature,
}

impl ScalarUDFImpl for Slab {
    fn name(&self) -> &str {
        "slab"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Int64)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let null = if self.nulls_first { i64::MIN } else { i64::MAX };
        let slabs = ascending_slabs(&call.args[0].to_array(call.number_rows)?)?;
        let slabs = slabs.iter().map(|slab| slab.map_or(null, |slab| if self.descending { !slab } else { slab }));
        Ok(ColumnarValue::Array(Arc::new(Int64Array::from_iter_values(slabs))))
    }
}

fn ascending_slabs(values: &ArrayRef) -> Result<Int64Array> {
    Ok(match values.data_type() {
        DataType::Timestamp(unit, _) => {
            let per_second = match unit {
                TimeUnit::Second => 1,
                TimeUnit::Millisecond => 1_000,
                TimeUnit::Microsecond => 1_000_000,
                TimeUnit::Nanosecond => 1_000_000_000,
            };
            cast_array(values, &DataType::Int64)?.as_primitive::<Int64Type>().unary(|time| time.div_euclid(per_second))
        }
        text if text.is_string() => {
            let start = |text: &str| {
                let bytes = text.bytes().chain([0; TEXT_BYTES]).take(TEXT_BYTES);
                bytes.fold(0, |slab, byte| slab << 8 | i64::from(byte))
            };
            cast_array(values, &DataType::Utf8View)?.as_string_view().iter().map(|text| text.map(start)).collect()
        }
        _ => cast_array(values, &DataType::Float64)?.as_primitive::<Float64Type>().unary(|number| {
            let size = (number.abs().to_bits() >> (f64::MANTISSA_DIGITS - 1 - MANTISSA_BITS)) as i64;
            if number < 0.0 { -size } else { size }
        }),
    })
}

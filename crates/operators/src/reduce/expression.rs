//! Scalar expressions. DataFusion evaluates them all: once for each class of runs where it can, else for each row.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::SortOptions;
use arrow::datatypes::{DataType, Int64Type, SchemaRef, TimeUnit};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, DFSchemaRef, Result, float_semantics::has_float_leaf, internal_err};
use datafusion::execution::context::ExecutionProps;
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator, SortExpr, binary_expr};
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr};
use itertools::Itertools;

use super::deferred::Totals;
use super::frame::{Column, Frame, nullable, relabel, truths, typed};
use super::head::{Classes, Head};
use super::order::Order;
use crate::narrow::{narrow, widen};

/// What is known of a column before any row is decoded.
#[derive(Clone, Debug)]
pub enum Shape {
    Head(Arc<Head>),
    /// A time, which in each run stays within the minute that the head starts.
    Time(Arc<Head>),
    /// Rows with equal values stem from runs of one class of the head.
    Within(Arc<Head>),
    /// The number of the partition whose total belongs here.
    Deferred(Totals),
    /// Text that frames hold as [`Column::Numbered`].
    Numbered,
    Unknown,
}

impl Shape {
    pub fn head(&self) -> Option<&Arc<Head>> {
        match self {
            Self::Head(head) | Self::Time(head) | Self::Within(head) => Some(head),
            Self::Deferred(_) | Self::Numbered | Self::Unknown => None,
        }
    }
}

#[derive(Clone, Debug)]
pub struct Expression {
    pub shape: Shape,
    pub data_type: DataType,
    how: How,
}

#[derive(Clone, Debug)]
enum How {
    Head(Arc<Head>),
    Column(usize),
    /// Of a numbered column.
    Numbers(usize),
    Computed(Inputs, Arc<dyn PhysicalExpr>),
}

impl Expression {
    pub fn of_head(head: Arc<Head>) -> Self {
        Self { shape: Shape::Head(head.clone()), data_type: head.values.data_type().clone(), how: How::Head(head) }
    }

    pub fn as_head(&self) -> Option<&Arc<Head>> {
        if let How::Head(head) = &self.how { Some(head) } else { None }
    }

    /// Integers that are equal, and NULL, where its values are, if it has such at hand.
    pub fn numbers(&self) -> Option<Self> {
        match (&self.how, &self.shape) {
            (How::Head(head), _) => Some(Self::of_head(head.numbers())),
            (&How::Column(index), Shape::Numbered) => {
                Some(Self { shape: Shape::Unknown, data_type: DataType::Int64, how: How::Numbers(index) })
            }
            _ => None,
        }
    }

    pub fn is_always_true(&self) -> bool {
        self.as_head().is_some_and(|head| truths(&head.values).count_set_bits() == head.values.len())
    }

    pub fn column(&self, frame: &Frame) -> Result<Column> {
        Ok(match &self.how {
            How::Head(head) => Column::Head(head.clone()),
            How::Column(index) => frame.columns[*index].clone(),
            How::Numbers(index) => match &frame.columns[*index] {
                Column::Numbered(numbers, _) => Column::Rows(numbers.clone()),
                _ => return internal_err!("a column has lost its numbers"),
            },
            How::Computed(inputs, physical) => {
                let batch = inputs.batch(|index| frame.array(&frame.columns[index]), frame.rows())?;
                Column::Rows(physical.evaluate(&batch)?.into_array(frame.rows())?)
            }
        })
    }

    /// One value for each row, perhaps narrowed.
    pub fn array(&self, frame: &Frame) -> Result<ArrayRef> {
        frame.array(&self.column(frame)?)
    }

    pub fn typed_array(&self, frame: &Frame) -> Result<ArrayRef> {
        typed(self.array(frame)?, &self.data_type)
    }
}

/// The columns that an expression reads, so that only they are widened for it.
#[derive(Clone, Debug)]
pub struct Inputs {
    indices: Vec<usize>,
    schema: SchemaRef,
}

impl Inputs {
    pub fn batch(&self, array: impl Fn(usize) -> Result<ArrayRef>, rows: usize) -> Result<RecordBatch> {
        let fields = self.indices.iter().zip(self.schema.fields());
        let arrays = fields.map(|(&index, field)| typed(array(index)?, field.data_type())).try_collect()?;
        relabel(arrays, rows, &self.schema)
    }
}

/// The columns of an operator's input, in one task.
pub struct Columns<'a> {
    pub schema: DFSchemaRef,
    pub shapes: Vec<Shape>,
    /// All in one class.
    pub runs: Classes,
    pub props: &'a ExecutionProps,
}

impl Columns<'_> {
    pub fn compile(&self, expr: &Expr) -> Result<Expression> {
        let data_type = expr.get_type(&self.schema)?;
        match expr {
            Expr::Alias(alias) => return self.compile(&alias.expr),
            Expr::Column(column) => {
                let index = self.schema.index_of_column(column)?;
                return Ok(match &self.shapes[index] {
                    Shape::Head(head) => Expression::of_head(head.clone()),
                    shape => Expression { shape: shape.clone(), data_type, how: How::Column(index) },
                });
            }
            _ => {}
        }
        let (inputs, physical) = self.lower(expr)?;
        // An error here may come from rows that a filter drops. If it does not, it comes again from the rows.
        if !has_float_leaf(&data_type)
            && self.is_constant_in_runs(expr)
            && let Ok(Some(head)) = self.evaluate_heads(&inputs, physical.as_ref())
        {
            return Ok(Expression::of_head(head));
        }
        Ok(Expression { shape: Shape::Unknown, data_type, how: How::Computed(inputs, physical) })
    }

    pub fn compile_all(&self, exprs: &[Expr]) -> Result<Vec<Expression>> {
        exprs.iter().map(|expr| self.compile(expr)).collect()
    }

    pub fn compile_order(&self, order: &[SortExpr]) -> Result<Order> {
        let key = |sort: &SortExpr| {
            let options = SortOptions { descending: !sort.asc, nulls_first: sort.nulls_first };
            Ok((self.compile(&sort.expr)?, options))
        };
        Order::new(order.iter().map(key).collect::<Result<_>>()?)
    }

    /// Heads that are true for every run that has a row for which `test` is.
    pub fn may_pass(&self, test: &Expr) -> Result<Vec<Arc<Head>>> {
        use Operator::{Eq, Gt, GtEq, Lt, LtEq};
        if let Some(head) = self.compile(test)?.as_head() {
            return Ok(vec![head.clone()]);
        }
        let Expr::BinaryExpr(BinaryExpr { left: time, op, right: bound }) = test else { return Ok(Vec::new()) };
        let (Some(Shape::Time(minutes)), Expr::Literal(..)) = (self.shape_of(time), &**bound) else {
            return Ok(Vec::new());
        };
        let (starts, ends) = (minutes.values.clone(), last_instants(&minutes.values)?);
        let trials = match op {
            Lt | LtEq => vec![(*op, starts)],
            Gt | GtEq => vec![(*op, ends)],
            Eq => vec![(LtEq, starts), (GtEq, ends)],
            _ => Vec::new(),
        };
        let trial = |(op, times)| {
            let values = self.evaluate_at(&binary_expr(*time.clone(), op, *bound.clone()), &times)?;
            Ok(Arc::new(Head { classes: minutes.classes.clone(), values }))
        };
        trials.into_iter().map(trial).collect()
    }

    /// For an expression that reads only the time.
    fn evaluate_at(&self, expr: &Expr, times: &ArrayRef) -> Result<ArrayRef> {
        let (inputs, physical) = self.lower(expr)?;
        physical.evaluate(&inputs.batch(|_| Ok(times.clone()), times.len())?)?.into_array(times.len())
    }

    pub fn inputs_of(&self, expr: &Expr) -> Result<(Inputs, DFSchema)> {
        let indices = expr.column_refs().into_iter().map(|column| self.schema.index_of_column(column));
        let indices = indices.process_results(|indices| indices.sorted().dedup().collect_vec())?;
        let fields = indices.iter().map(|&index| self.schema.qualified_field(index));
        let fields = fields.map(|(table, field)| (table.cloned(), field.clone())).collect();
        let schema = DFSchema::new_with_metadata(fields, std::collections::HashMap::new())?;
        Ok((Inputs { indices, schema: nullable(&schema) }, schema))
    }

    fn lower(&self, expr: &Expr) -> Result<(Inputs, Arc<dyn PhysicalExpr>)> {
        let (inputs, schema) = self.inputs_of(expr)?;
        Ok((inputs, create_physical_expr(expr, &schema, self.props, &PhysicalPlanningContext::default())?))
    }

    fn shape_of(&self, expr: &Expr) -> Option<&Shape> {
        Some(&self.shapes[self.schema.maybe_index_of_column(expr.try_as_col()?)?])
    }

    fn is_constant_in_runs(&self, expr: &Expr) -> bool {
        let visit = |expr: &Expr| {
            Ok(match self.shape_of(expr) {
                Some(Shape::Head(_)) => TreeNodeRecursion::Continue,
                Some(_) => TreeNodeRecursion::Stop,
                None if self.is_constant_in_minutes(expr).unwrap_or(false) => TreeNodeRecursion::Jump,
                None => TreeNodeRecursion::Continue,
            })
        };
        !expr.is_volatile() && expr.apply(visit).is_ok_and(|end| end != TreeNodeRecursion::Stop)
    }

    /// Whether this is a stepped function of the time that has one value at both ends of each of the task's minutes.
    /// Asking the function spares us knowing units, origins and time zones.
    fn is_constant_in_minutes(&self, expr: &Expr) -> Result<bool> {
        let Some(Shape::Time(minutes)) = self.stepped_time(expr) else { return Ok(false) };
        Ok(self.evaluate_at(expr, &minutes.values)? == self.evaluate_at(expr, &last_instants(&minutes.values)?)?)
    }

    /// The column of which this is a function that, within one minute, never returns to a value it has left.
    fn stepped_time(&self, expr: &Expr) -> Option<&Shape> {
        let Some(mut time) = time_argument(expr, &["date_part"]) else { return self.monotone_time(expr) };
        // A part wraps around, so it must see the minute as it is: rounding could carry one end into the next.
        if let Expr::Cast(cast) = time
            && let DataType::Timestamp(TimeUnit::Nanosecond, _) = cast.field.data_type()
        {
            time = &cast.expr;
        }
        self.shape_of(time)
    }

    fn monotone_time(&self, expr: &Expr) -> Option<&Shape> {
        match expr {
            Expr::Column(_) => self.shape_of(expr),
            Expr::Cast(cast) if matches!(cast.field.data_type(), DataType::Timestamp(..) | DataType::Date32) => {
                self.monotone_time(&cast.expr)
            }
            _ => self.monotone_time(time_argument(expr, &["date_trunc", "date_bin", "time_bucket"])?),
        }
    }

    fn evaluate_heads(&self, inputs: &Inputs, physical: &dyn PhysicalExpr) -> Result<Option<Arc<Head>>> {
        let head = |index: usize| self.shapes[index].head();
        let Some(heads) = inputs.indices.iter().map(|&index| head(index)).collect::<Option<Vec<_>>>() else {
            return Ok(None);
        };
        let classes = self.runs.meet(heads.iter().map(|head| &head.classes));
        let examples = classes.examples();
        let array =
            |index| heads[inputs.indices.partition_point(|&other| other < index)].of_runs(examples.iter().copied());
        let values = physical.evaluate(&inputs.batch(array, classes.count)?)?.into_array(classes.count)?;
        Head::new(classes, &values).map(Some)
    }
}

/// Of the minutes that start at these times.
fn last_instants(starts: &ArrayRef) -> Result<ArrayRef> {
    let per_second = match starts.data_type() {
        DataType::Timestamp(TimeUnit::Second, _) => 1,
        DataType::Timestamp(TimeUnit::Millisecond, _) => 1_000,
        DataType::Timestamp(TimeUnit::Microsecond, _) => 1_000_000,
        _ => 1_000_000_000,
    };
    widen(&narrow(starts)?.unary::<_, Int64Type>(|start| start.saturating_add(60 * per_second - 1)), starts.data_type())
}

/// The second argument of a call to one of these functions, if the others are constants.
fn time_argument<'a>(expr: &'a Expr, names: &[&str]) -> Option<&'a Expr> {
    let Expr::ScalarFunction(call) = expr else { return None };
    let is_fixed = |(place, arg): (usize, &Expr)| place == 1 || matches!(arg, Expr::Literal(..));
    call.args.get(1).filter(|_| names.contains(&call.name()) && call.args.iter().enumerate().all(is_fixed))
}

//! The rules that turn a logical plan into steps.

use std::sync::Arc;

use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchemaRef, Result, ScalarValue, not_impl_err};
use datafusion::execution::context::ExecutionProps;
use datafusion::logical_expr::expr::{AggregateFunction, NullTreatment, WindowFunction};
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{
    self as logical, Expr, ExprSchemable, LogicalPlan, SortExpr, WindowFunctionDefinition, lit,
};
use datafusion::physical_planner::create_window_expr;
use itertools::Itertools;

use super::aggregate::Aggregate;
use super::deferred::{DeferredWindow, Totals, can_defer};
use super::expression::{Columns, Expression, Shape};
use super::first_row::FirstRow;
use super::first_rows::FirstRows;
use super::grouper::Keys;
use super::head::Classes;
use super::measure::Measure;
use super::numbering::{cutoff_of, first_rows_of};
use super::ordered_window::{Call, OrderedWindow};
use super::scan::Cutoff;
use super::table_key::{Merger, TableKey};
use super::task::{Operator, Step};
use super::whole_window::WholeWindow;
use super::window_frame::Bounds;
use crate::aggregates::Function;

/// The steps of `chain`, which lists its nodes from the first to the last. The first one's input has columns of these
/// shapes, in this many runs.
pub fn compile(chain: &[LogicalPlan], shapes: Vec<Shape>, runs: usize, props: &ExecutionProps) -> Result<Vec<Step>> {
    let mut compiler = Compiler::new(chain[0].inputs()[0].schema(), shapes, runs, props);
    compiler.chain(chain)?;
    Ok(compiler.steps)
}

pub fn has_subquery(expr: &Expr) -> bool {
    let is_subquery = |expr: &Expr| Ok(matches!(expr, Expr::ScalarSubquery(_) | Expr::Exists(_) | Expr::InSubquery(_)));
    expr.exists(is_subquery).unwrap_or(true)
}

pub struct Compiler<'a> {
    columns: Columns<'a>,
    pub steps: Vec<Step>,
}

impl<'a> Compiler<'a> {
    pub fn new(schema: &DFSchemaRef, shapes: Vec<Shape>, runs: usize, props: &'a ExecutionProps) -> Self {
        Self { columns: Columns { schema: schema.clone(), shapes, runs: Classes::one(runs), props }, steps: Vec::new() }
    }

    pub fn chain(&mut self, chain: &[LogicalPlan]) -> Result<()> {
        for (place, node) in chain.iter().enumerate() {
            if node.expressions().iter().any(has_subquery) {
                return not_impl_err!("a subquery needs a plan of its own");
            }
            match node {
                LogicalPlan::SubqueryAlias(_) => {}
                LogicalPlan::Projection(projection) => self.project(self.columns.compile_all(&projection.expr)?),
                LogicalPlan::Filter(filter) => self.filter(&filter.predicate)?,
                LogicalPlan::Window(window) => self.window(window, &chain[place + 1..])?,
                LogicalPlan::Aggregate(aggregate) => self.aggregate(aggregate)?,
                other => return not_impl_err!("there is no rule for {}", other.display()),
            }
            self.columns.schema = node.schema().clone();
        }
        Ok(())
    }

    pub fn cut_off(&mut self, &Cutoff { ref partition, ref order, count, keeps_ties }: &Cutoff) -> Result<()> {
        if partition.iter().chain(order.iter().map(|key| &key.expr)).any(has_subquery) {
            return not_impl_err!("a subquery needs a plan of its own");
        }
        let (keys, order) = (self.keys(partition)?, self.columns.compile_order(order)?);
        if count == 1 && !keeps_ties {
            self.operate(&keys, FirstRow { keys: keys.clone(), order, merger: None });
        } else {
            self.operate(&keys, FirstRows { keys: keys.clone(), order, count, keeps_ties });
        }
        Ok(())
    }

    fn project(&mut self, exprs: Vec<Expression>) {
        self.columns.shapes = exprs.iter().map(|expr| expr.shape.clone()).collect();
        self.steps.push(Step::Project(exprs));
    }

    fn filter(&mut self, predicate: &Expr) -> Result<()> {
        let tests = split_conjunction(predicate);
        if self.steps.is_empty() {
            let may_pass: Vec<_> = tests.iter().map(|test| self.columns.may_pass(test)).try_collect()?;
            self.steps.extend(may_pass.into_iter().flatten().map(Step::SkipRuns));
        }
        // One test at a time, so that each guards the next, as in `x <> 0 AND 1 / x > y`, in frames of any size.
        for test in tests {
            let test = self.columns.compile(test)?;
            if !test.is_always_true() {
                self.steps.push(Step::Filter(test));
            }
        }
        Ok(())
    }

    fn keys(&self, exprs: &[Expr]) -> Result<Arc<Keys>> {
        Ok(Keys::new(self.columns.compile_all(exprs)?, &self.columns.runs))
    }

    fn operate(&mut self, keys: &Keys, operator: impl Operator + 'static) {
        self.steps.push(Step::Operate(Box::new(operator), keys.reach()));
    }

    /// Keeps each partition's first row, and makes these columns of it.
    fn first_row(
        &mut self,
        partition: &[Expr],
        order: &[SortExpr],
        results: &[Expr],
        merger: Option<Merger>,
    ) -> Result<()> {
        let (keys, order) = (self.keys(partition)?, self.columns.compile_order(order)?);
        // A NULL may be filled from another run.
        for &column in merger.iter().flat_map(|merger| &merger.columns) {
            let shape = &mut self.columns.shapes[column];
            if shape.head().is_some_and(|head| head.is_partly_null()) {
                *shape = Shape::Unknown;
            }
        }
        self.operate(&keys, FirstRow { keys: keys.clone(), order, merger });
        self.project(self.columns.compile_all(results)?);
        Ok(())
    }

    fn aggregate(&mut self, aggregate: &logical::Aggregate) -> Result<()> {
        if matches!(aggregate.group_expr[..], [Expr::GroupingSet(_)]) {
            return not_impl_err!("there is no rule for grouping sets");
        }
        let call = |expr: &Expr| match expr.clone().unalias_nested().data {
            Expr::AggregateFunction(call) => Ok(call),
            other => not_impl_err!("{other} is not an aggregate"),
        };
        let calls: Vec<_> = aggregate.aggr_expr.iter().map(call).try_collect()?;
        if let Some(Cutoff { partition, order, .. }) = first_rows_of(aggregate) {
            let results = partition.iter().chain(calls.iter().flat_map(|call| &call.params.args));
            return self.first_row(&partition, &order, &results.cloned().collect_vec(), None);
        }
        let keys = self.keys(&aggregate.group_expr)?;
        let measure = |(call, expr): (_, &Expr)| Measure::compile(call, &expr.schema_name().to_string(), &self.columns);
        let measures = calls.iter().zip(&aggregate.aggr_expr).map(measure).try_collect()?;
        self.operate(&keys, Aggregate { keys: keys.clone(), measures });
        let key_shapes = keys.all.iter().map(|key| key.shape.head().cloned().map_or(Shape::Unknown, Shape::Within));
        self.columns.shapes = key_shapes.chain(calls.iter().map(|_| Shape::Unknown)).collect();
        Ok(())
    }

    fn window(&mut self, window: &logical::Window, later: &[LogicalPlan]) -> Result<()> {
        let call = |expr: &Expr| match expr.clone().unalias_nested().data {
            Expr::WindowFunction(call) => Ok((*call, expr.schema_name().to_string())),
            other => not_impl_err!("{other} is not a window function"),
        };
        let calls: Vec<_> = window.window_expr.iter().map(call).try_collect()?;
        let as_first = self.columns.schema.columns().into_iter().map(Expr::Column).chain([lit(1_u64)]).collect_vec();
        if let Some((key, call)) = TableKey::of(window) {
            let merger = Merger::new(key, call, &self.columns)?;
            return self.first_row(&call.params.partition_by, &call.params.order_by, &as_first, Some(merger));
        }
        match cutoff_of(window, later) {
            Some(Cutoff { partition, order, count: 1, keeps_ties: false }) => {
                return self.first_row(&partition, &order, &as_first, None);
            }
            Some(cutoff) => self.cut_off(&cutoff)?,
            None => {}
        }
        let is_alike = |a: &WindowFunction, b: &WindowFunction| {
            (&a.params.partition_by, &a.params.order_by, over_whole_partition(a).is_some())
                == (&b.params.partition_by, &b.params.order_by, over_whole_partition(b).is_some())
        };
        for alike in calls.chunk_by(|a, b| is_alike(&a.0, &b.0)) {
            let keys = self.keys(&alike[0].0.params.partition_by)?;
            let measure =
                |(call, name): &(_, String)| Some(Measure::compile(&over_whole_partition(call)?, name, &self.columns));
            if let Some(measures) = alike.iter().map(measure).collect::<Option<Result<_>>>() {
                let aggregate = Aggregate { keys: keys.clone(), measures: measures? };
                let width = self.columns.shapes.len();
                if alike.len() == calls.len() && can_defer((width..width + calls.len()).collect(), later) {
                    let ledger = Arc::default();
                    let shape = |function| Shape::Deferred(Totals { ledger: Arc::clone(&ledger), function });
                    self.columns.shapes.extend((0..calls.len()).map(shape));
                    self.operate(&keys, DeferredWindow { aggregate, ledger });
                    return Ok(());
                }
                self.operate(&keys, WholeWindow(aggregate));
            } else {
                let order = self.columns.compile_order(&alike[0].0.params.order_by)?;
                let calls = alike.iter().map(|(call, name)| self.ordered_call(call, name)).try_collect()?;
                self.operate(&keys, OrderedWindow { keys: keys.clone(), order, calls });
            }
        }
        self.columns.shapes.extend(calls.iter().map(|_| Shape::Unknown));
        Ok(())
    }

    fn ordered_call(&self, call: &WindowFunction, name: &str) -> Result<Call> {
        match call.fun.name() {
            "row_number" => return Ok(Call::RowNumber),
            name @ ("rank" | "dense_rank") => return Ok(Call::Rank { is_dense: name == "dense_rank" }),
            _ => {}
        }
        let (params, schema) = (&call.params, &self.columns.schema);
        let args = self.columns.compile_all(&params.args)?;
        if let Some(shifted) = args.first().and_then(|value| shifted(call, value)) {
            return Ok(shifted);
        }
        let key = params.order_by.first().map(|sort| sort.expr.get_type(schema)).transpose()?;
        if let (WindowFunctionDefinition::AggregateUDF(function), [arg, ..]) = (&call.fun, &args[..])
            && params.filter.is_none()
            && (!params.distinct || args.len() == 1)
            && let Some(bounds) = Bounds::new(&params.window_frame, key.as_ref())
            && let output = Expr::from(call.clone()).get_type(schema)?
            && let Some(moving) =
                Function::of(function).and_then(|ours| ours.moving(&arg.data_type, &output, params.distinct, name))
        {
            return Ok(Call::Moving(moving, args, bounds));
        }
        // It is given one sorted partition, so it need not read the columns that say how to make one.
        let mut call = call.clone();
        call.params.partition_by.clear();
        if matches!(call.fun.name(), "lag" | "lead" | "ntile") {
            call.params.order_by.clear();
        }
        let expr = Expr::from(call).alias(name);
        let (inputs, schema) = self.columns.inputs_of(&expr)?;
        Ok(Call::Other(
            inputs,
            create_window_expr(&expr, &schema, self.columns.props, &PhysicalPlanningContext::default())?,
        ))
    }
}

/// `lag` or `lead` with constant arguments. A call of DataFusion for each partition would cost more than a meter's rows do.
fn shifted(call: &WindowFunction, value: &Expression) -> Option<Call> {
    let direction = match call.fun.name() {
        "lag" => -1,
        "lead" => 1,
        _ => return None,
    };
    if call.params.null_treatment == Some(NullTreatment::IgnoreNulls) || value.data_type.is_null() {
        return None;
    }
    let count = match call.params.args.get(1) {
        None => 1,
        Some(Expr::Literal(ScalarValue::Int64(Some(count)), _)) => isize::try_from(*count).ok()?,
        Some(_) => return None,
    };
    let default = match call.params.args.get(2) {
        None => None,
        Some(Expr::Literal(default, _)) if default.data_type() == value.data_type => Some(default.to_array().ok()?),
        Some(_) => return None,
    };
    Some(Call::Shifted { value: value.clone(), rows: count.checked_mul(direction)?, default })
}

/// The aggregate that this window function is, if every row's frame is its whole partition, in any order.
pub fn over_whole_partition(call: &WindowFunction) -> Option<AggregateFunction> {
    let (WindowFunctionDefinition::AggregateUDF(function), params) = (&call.fun, &call.params) else { return None };
    let is_whole = params.window_frame.start_bound.is_unbounded() && params.window_frame.end_bound.is_unbounded();
    let ignores_order = function.order_sensitivity().is_insensitive() || Function::of(function).is_some();
    (is_whole && ignores_order).then(|| {
        let (args, filter) = (params.args.clone(), params.filter.clone());
        AggregateFunction::new_udf(function.clone(), args, params.distinct, filter, Vec::new(), params.null_treatment)
    })
}

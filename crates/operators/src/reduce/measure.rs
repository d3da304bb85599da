//! One aggregate call, fed from frames into the accumulator that DataFusion would use.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray};
use datafusion::common::{Result, not_impl_err};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{DistinctHandling, Expr, GroupsAccumulator};
use datafusion::physical_expr::GroupsAccumulatorAdapter;
use datafusion::physical_expr::aggregate::{AggregateFunctionExpr, LoweredAggregateBuilder};
use itertools::Itertools;

use super::expression::{Columns, Expression};
use super::frame::{Frame, truths};
use super::grouper::Groups;
use crate::aggregates::Function;

#[derive(Debug)]
pub struct Measure {
    function: Arc<AggregateFunctionExpr>,
    args: Vec<Expression>,
    filter: Option<Expression>,
    reads_narrow: bool,
    ignores_repeats: bool,
}

impl Measure {
    pub fn compile(call: &AggregateFunction, name: &str, columns: &Columns) -> Result<Self> {
        let (expr, context) = (Expr::AggregateFunction(call.clone()), PhysicalPlanningContext::default());
        let builder =
            LoweredAggregateBuilder::new(&expr, &columns.schema, columns.schema.inner(), columns.props, &context);
        let function = builder.with_name(name).build()?.aggregate;
        if function.order_sensitivity().hard_requires() {
            return not_impl_err!("{name} needs its rows sorted");
        }
        let order = call.params.order_by.iter().take(function.order_bys().len()).map(|sort| &sort.expr);
        let args: Vec<_> = call.params.args.iter().chain(order).map(|arg| columns.compile(arg)).try_collect()?;
        Ok(Self {
            reads_narrow: Function::of(&call.func).is_some() && (call.params.args.len() == 1 || !call.params.distinct),
            ignores_repeats: call.params.distinct || call.func.distinct_handling() == DistinctHandling::Insensitive,
            filter: call.params.filter.as_ref().map(|filter| columns.compile(filter)).transpose()?,
            function,
            args,
        })
    }

    pub fn accumulator(&self) -> Result<Box<dyn GroupsAccumulator>> {
        if self.function.groups_accumulator_supported() {
            return self.function.create_groups_accumulator();
        }
        let function = self.function.clone();
        Ok(Box::new(GroupsAccumulatorAdapter::new(move || function.create_accumulator())))
    }

    pub fn of_no_rows(&self) -> Result<ArrayRef> {
        self.function.create_accumulator()?.evaluate()?.to_array()
    }

    pub fn update(&self, accumulator: &mut dyn GroupsAccumulator, frame: &Frame, groups: &Groups) -> Result<()> {
        if self.ignores_repeats
            && self.filter.is_none()
            && let Some(of_runs) = &groups.of_runs
            && let Some(heads) = self.args.iter().map(Expression::as_head).collect::<Option<Vec<_>>>()
        {
            let args: Vec<_> = heads.iter().map(|head| head.of_runs(frame.run_ids())).try_collect()?;
            return accumulator.update_batch(&args, of_runs, None, groups.count);
        }
        let read = |arg: &Expression| if self.reads_narrow { arg.array(frame) } else { arg.typed_array(frame) };
        let args: Vec<ArrayRef> = self.args.iter().map(read).try_collect()?;
        let filter = self.filter.as_ref().map(|filter| filter.typed_array(frame)).transpose()?;
        let filter = filter.map(|filter| BooleanArray::new(truths(&filter), None));
        accumulator.update_batch(&args, &groups.of_rows, filter.as_ref(), groups.count)
    }
}

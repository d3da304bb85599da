//! Places a window: by its partition's key or, for totals of all rows, as an aggregate whose result goes to every box.

use datafusion::common::Result;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, LogicalPlanBuilder, Window};
use xorcast_operators::over_whole_partition;

use super::Cutter;
use super::flow::{self, Flow};
use super::key::{self, Lineage};
use crate::leaf;
use crate::rewrite;

impl Cutter<'_> {
    pub(super) fn window(&mut self, window: &Window) -> Result<Flow> {
        let input = self.flow(&window.input)?;
        let totals = window.window_expr.iter().enumerate().map(total_of_all_rows).collect::<Option<Vec<_>>>();
        let (Some(totals), false) = (totals, input.is_in_one_place()) else {
            return self.together(input, &common_partition(window))?.then(&LogicalPlan::Window(window.clone()));
        };
        let rows = match self.settle(input)? {
            Flow::Spread(branches) => branches,
            local => return local.then(&LogicalPlan::Window(window.clone())),
        };
        let totals = Aggregate::try_new(window.input.clone(), Vec::new(), totals)?;
        let totals = self.aggregate_over(Flow::Spread(rows.clone()), &totals)?;
        let totals = leaf::side(flow::union(self.branches(totals)?));
        let join = |rows| {
            rewrite::renamed(LogicalPlanBuilder::from(rows).cross_join(totals.clone())?.build()?, &window.schema)
        };
        Flow::Spread(rows).map(join, Lineage::clone)
    }
}

fn total_of_all_rows((index, expr): (usize, &Expr)) -> Option<Expr> {
    let Expr::WindowFunction(call) = expr.clone().unalias_nested().data else { return None };
    Some(
        Expr::AggregateFunction(over_whole_partition(&call).filter(|_| call.params.partition_by.is_empty())?)
            .alias(format!("#total{index}")),
    )
}

fn common_partition(window: &Window) -> Vec<Expr> {
    let partitions = window.window_expr.iter().map(|expr| match expr.clone().unalias_nested().data {
        Expr::WindowFunction(call) => call.params.partition_by,
        _ => Vec::new(),
    });
    key::common(partitions)
}

//! Places a window: by its partition's key or, for totals of all rows, as an aggregate whose result goes to every box.

use datafusion::common::Result;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, LogicalPlanBuilder, Window};
use itertools::Itertools;
use xorcast_operators::{cutoff_of, over_whole_partition};

use super::flow::{self, Branch, Flow};
use super::key::{self, Lineage};
use super::slabs::Slabs;
use super::{Cutter, SIDE_BYTES_MAX};
use crate::leaf;
use crate::rewrite;
use crate::sql::relies_on_row_order;

impl Cutter<'_> {
    pub(super) fn window(&mut self, window: &Window) -> Result<Flow> {
        let mut input = self.flow(&window.input)?;
        let later = self.path.iter().rev().skip(1).cloned().collect_vec();
        // A window that only keeps its first rows is better served by each map doing so.
        if !input.is_in_one_place()
            && cutoff_of(window, &later).is_none()
            && !later.first().is_some_and(relies_on_row_order)
            && let Some(slabs) = Slabs::new(window)?
        {
            input = self.settle(input)?;
            if let Flow::Spread(rows) = &input
                && let Some(spread) = self.in_slabs(rows, &slabs)?
            {
                return Ok(spread);
            }
        }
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

    /// Unless the slabs are too many for every box to be told of them.
    fn in_slabs(&mut self, rows: &[Branch], slabs: &Slabs) -> Result<Option<Flow>> {
        let totals = self.aggregate_over(Flow::Spread(rows.to_vec()), &slabs.totals)?;
        let totals = self.branches(totals)?;
        if !self.fits(&totals, SIDE_BYTES_MAX) {
            return Ok(None);
        }
        let befores = leaf::side(slabs.befores(flow::union(totals))?);
        let rows = Flow::Spread(rows.to_vec()).then(&slabs.within.input)?;
        let within = self.together(rows, &common_partition(&slabs.within))?;
        let within = within.then(&LogicalPlan::Window(slabs.within.clone()))?;
        within.map(|within| slabs.add_up(within, befores.clone()), Lineage::clone).map(Some)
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

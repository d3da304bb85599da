//! `max(sum(x) OVER (PARTITION BY t))` and its like, in one pass.
//!
//! A partition's total is known only at its end, so rows would have to wait for it. But `min`, `max` and DISTINCT do
//! not care how many rows carry a value, only which partitions each group has met. So the rows go on at once with the
//! number of their partition, and the aggregate looks up the totals last.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::UInt32Type;
use datafusion::common::Result;
use datafusion::logical_expr::{DistinctHandling, Expr, LogicalPlan};
use itertools::Itertools;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;

use super::aggregate::Aggregate;
use super::frame::{Column, concat_arrays};
use super::task::{Frames, Input, Operator};

/// A window's results for the partitions that have ended since the aggregate started.
#[derive(Debug, Default)]
pub struct Ledger {
    partitions: usize,
    /// For each piece, an array for each function.
    pieces: Vec<Vec<ArrayRef>>,
}

/// One function's part of a ledger.
#[derive(Clone, Debug)]
pub struct Totals {
    pub ledger: Arc<Mutex<Ledger>>,
    pub function: usize,
}

#[derive(Debug)]
pub struct DeferredWindow {
    pub aggregate: Aggregate,
    pub ledger: Arc<Mutex<Ledger>>,
}

impl Operator for DeferredWindow {
    fn name(&self) -> &'static str {
        "totals in one pass"
    }

    fn run<'a>(&'a self, input: Input<'a>) -> Result<Frames<'a>> {
        let (mut table, mut frames, first) = (self.aggregate.table()?, input.frames(), self.ledger.lock().partitions);
        let mut next = move || {
            let Some(mut frame) = frames.next().transpose()? else {
                if table.grouper.count() > 0 {
                    let mut ledger = self.ledger.lock();
                    ledger.partitions += table.grouper.count();
                    ledger.pieces.push(table.finish()?);
                }
                return Ok(None);
            };
            let groups = table.add(&frame)?;
            input.check_room(2 * table.bytes())?;
            let numbers = groups.of_rows.iter().map(|&group| (first + group) as u32).collect_vec();
            let numbers = Column::Rows(Arc::new(UInt32Array::from(numbers)));
            frame.columns.extend(self.aggregate.measures.iter().map(|_| numbers.clone()));
            Ok(Some(frame))
        };
        Ok(Box::new(std::iter::from_fn(move || next().transpose()).fuse()))
    }
}

/// Which partitions each of the aggregate's groups has met.
#[derive(Default)]
pub struct Meetings {
    pairs: FxHashSet<(u32, usize)>,
    /// For each partition, the group that met it last, plus one.
    last_groups: Vec<usize>,
}

impl Meetings {
    pub fn add(&mut self, partitions: &ArrayRef, groups: &[usize]) {
        for (&partition, &group) in partitions.as_primitive::<UInt32Type>().values().iter().zip(groups) {
            if self.last_groups.get(partition as usize) != Some(&(group + 1)) {
                self.last_groups.resize(self.last_groups.len().max(partition as usize + 1), 0);
                self.last_groups[partition as usize] = group + 1;
                self.pairs.insert((partition, group));
            }
        }
    }

    /// With room for the totals.
    pub fn bytes(&self) -> usize {
        self.pairs.capacity() * size_of::<(u32, usize)>() + self.last_groups.len() * size_of::<(usize, i128)>()
    }

    /// A total and a group for each meeting.
    pub fn resolve(&self, totals: &Totals) -> Result<(ArrayRef, Vec<usize>)> {
        let (partitions, groups): (Vec<_>, Vec<_>) = self.pairs.iter().copied().unzip();
        let parts = totals.ledger.lock().pieces.iter().map(|piece| piece[totals.function].clone()).collect_vec();
        Ok((take(&concat_arrays(&parts)?, &UInt32Array::from(partitions), None)?, groups))
    }
}

/// Whether the `later` nodes pass these columns to an aggregate untouched, and it looks only at which values they have.
pub fn can_defer(mut columns: Vec<usize>, later: &[LogicalPlan]) -> bool {
    for node in later {
        let schema = node.inputs()[0].schema();
        let reads = |expr: &Expr| {
            let is_deferred =
                |column| schema.maybe_index_of_column(column).is_none_or(|index| columns.contains(&index));
            expr.column_refs().into_iter().any(is_deferred)
        };
        let ignores_repeats = |expr: &Expr| match expr.clone().unalias_nested().data {
            Expr::AggregateFunction(call) => {
                matches!(call.params.args[..], [Expr::Column(_)])
                    && call.params.filter.is_none()
                    && call.params.order_by.is_empty()
                    && (call.params.distinct || call.func.distinct_handling() == DistinctHandling::Insensitive)
                    && !matches!(call.func.name(), "first_value" | "last_value")
            }
            _ => false,
        };
        match node {
            LogicalPlan::SubqueryAlias(_) => {}
            LogicalPlan::Filter(filter) if !reads(&filter.predicate) => {}
            LogicalPlan::Projection(projection) => {
                let readers = projection.expr.iter().positions(reads).collect_vec();
                if !readers.iter().all(|&place| matches!(projection.expr[place].clone().unalias(), Expr::Column(_))) {
                    return false;
                }
                columns = readers;
            }
            LogicalPlan::Aggregate(aggregate) => {
                return !aggregate.group_expr.iter().any(reads)
                    && aggregate.aggr_expr.iter().filter(|expr| reads(expr)).all(ignores_repeats)
                    && aggregate.aggr_expr.iter().any(reads);
            }
            _ => return false,
        }
    }
    false
}

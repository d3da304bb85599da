//! Places a join: a small side goes to every box, and two large sides are shuffled by their keys.

use std::sync::Arc;

use datafusion::common::tree_node::TreeNode;
use datafusion::common::{JoinType, Result};
use datafusion::logical_expr::{Aggregate, Expr, Join, LogicalPlan};
use itertools::Itertools;

use super::flow::{self, Flow, Keyed};
use super::key::{self, Lineage};
use super::{Cutter, SIDE_BYTES_MAX};
use crate::leaf::{self, with_inputs};

const LEFT: usize = 0;
const RIGHT: usize = 1;

impl Cutter<'_> {
    pub(super) fn join(&mut self, node: &LogicalPlan) -> Result<Flow> {
        let (kind, on) = match node {
            // NOT IN must see a NULL anywhere on its right side, so it has no key to split by.
            LogicalPlan::Join(join) => (join.join_type, if join.null_aware { &[][..] } else { &join.on }),
            LogicalPlan::AsOfJoin(join) => (JoinType::Left, &join.on[..]),
            _ => (JoinType::Full, &[][..]),
        };
        let inputs = node.inputs();
        let right = match node {
            LogicalPlan::Join(join) if self.is_better_distinct(join) => &distinct(&join.right)?,
            _ => inputs[RIGHT],
        };
        let mut sides = vec![self.flow(inputs[LEFT])?, self.flow(right)?];
        if let [Flow::Local(left), Flow::Local(right)] = &sides[..] {
            return Ok(Flow::Local(with_inputs(node, [left.clone(), right.clone()])?));
        }

        // A side that is known to be small is tried first, so that the other's stage can stay open.
        let candidates = [RIGHT, LEFT].into_iter().filter(|&side| can_be_copied(kind, side));
        for side in candidates.sorted_by_key(|&side| self.bytes_if_known(&sides[side])) {
            let branches = self.branches(sides.remove(side))?;
            if self.fits(&branches, SIDE_BYTES_MAX) {
                let small = leaf::side(flow::union(branches));
                let build = |large| {
                    let mut inputs = vec![large];
                    inputs.insert(side, small.clone());
                    with_inputs(node, inputs)
                };
                return sides.remove(0).map(build, Lineage::clone);
            }
            sides.insert(side, Flow::Spread(branches));
        }

        let has_subquery =
            |expr: &Expr| expr.exists(|part| Ok(matches!(part, Expr::ScalarSubquery(_)))).unwrap_or(true);
        let on = on.iter().filter(|(left, right)| !has_subquery(left) && !has_subquery(right));
        let (left_key, right_key): (Vec<Expr>, Vec<Expr>) = on.cloned().unzip();
        if left_key.is_empty() {
            return self.gather(sides, |plans| with_inputs(node, plans));
        }
        let keys = [left_key, right_key];
        let lineage = [LEFT, RIGHT].into_iter().filter(|&side| !is_padded(kind, side)).flat_map(|side| {
            let columns = keys[side].iter().enumerate();
            columns.filter_map(|(index, part)| Some((part.try_as_col()?.clone(), key::variable(index))))
        });
        let lineage = lineage.collect();
        let sides: Vec<_> = sides.into_iter().map(|side| self.branches(side)).try_collect()?;
        let keyed = Keyed::meet(sides.into_iter().zip(keys).collect(), |plans| with_inputs(node, plans))?;
        Ok(Flow::Keyed(Keyed { lineage, ..keyed }))
    }

    /// A guess for ordering the sides, which asks nothing about a stage's size.
    fn bytes_if_known(&self, flow: &Flow) -> u64 {
        match flow {
            Flow::Local(_) => 0,
            Flow::Spread(branches) => match self.weigh(branches) {
                (bytes, stages) if stages.is_empty() => bytes,
                (bytes, _) => bytes + SIDE_BYTES_MAX,
            },
            Flow::Keyed(_) => SIDE_BYTES_MAX,
        }
    }

    /// IN and EXISTS ask only which keys a large table has, and those are often few enough to give to every box.
    fn is_better_distinct(&self, join: &Join) -> bool {
        let mut sources = Vec::new();
        leaf::collect_sources(&join.right, false, &mut sources);
        let is_large = |source: &_| matches!(source, xorcast_model::engine::Source::Table(name) if self.table_bytes[name] > SIDE_BYTES_MAX);
        matches!(join.join_type, JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark)
            && join.filter.is_none()
            && !join.right.schema().fields().is_empty()
            && sources.iter().any(is_large)
    }
}

fn distinct(input: &Arc<LogicalPlan>) -> Result<LogicalPlan> {
    Aggregate::try_new(input.clone(), leaf::columns(input.schema()), Vec::new()).map(LogicalPlan::Aggregate)
}

/// A side can be copied to every box unless its rows appear in the output on their own account.
fn can_be_copied(kind: JoinType, side: usize) -> bool {
    use JoinType::{Full, Inner, Left, LeftAnti, LeftMark, LeftSemi, Right, RightAnti, RightMark, RightSemi};
    match kind {
        Inner => true,
        Full => false,
        Left | LeftSemi | LeftAnti | LeftMark => side == RIGHT,
        Right | RightSemi | RightAnti | RightMark => side == LEFT,
    }
}

/// Whether the side's columns may be filled with NULLs, or left out.
fn is_padded(kind: JoinType, side: usize) -> bool {
    kind == JoinType::Full || (kind != JoinType::Inner && can_be_copied(kind, side))
}

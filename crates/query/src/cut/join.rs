//! Places a join: a small side goes to every box, and two large sides are shuffled by their keys.

use std::sync::Arc;

use datafusion::common::tree_node::TreeNode;
use datafusion::common::tree_node::TreeNodeRecursion::{Continue, Stop};
use datafusion::common::{JoinType, Result};
use datafusion::logical_expr::utils::disjunction;
use datafusion::logical_expr::{Aggregate, Expr, Filter, Join, LogicalPlan, LogicalPlanBuilder, lit, when};
use itertools::Itertools;
use xorcast_model::engine::Source;

use super::flow::{self, Flow, Keyed};
use super::key::{self, Lineage};
use super::lookup::{LookupJoin, looks_up_on_heads};
use super::{Cutter, LOOKUP_BYTES_MAX, SIDE_BYTES_MAX};
use crate::leaf;
use crate::rewrite::{self, named, with_inputs};
use crate::sql::SESSION;

const LEFT: usize = 0;
const RIGHT: usize = 1;
/// Giving a lookup to every segment costs about as much as shuffling this many times its size.
const COPIES_WORTH: u64 = 4;

impl Cutter<'_> {
    pub(super) fn join(&mut self, node: &LogicalPlan) -> Result<Flow> {
        let (kind, on) = match node {
            // NOT IN must see a NULL anywhere among the values that it compares. Only a correlation splits those.
            LogicalPlan::Join(join) if join.null_aware => {
                (join.join_type, join.on.get(join.null_aware_value_keys.max(1)..).unwrap_or_default())
            }
            LogicalPlan::Join(join) => (join.join_type, &join.on[..]),
            LogicalPlan::AsOfJoin(join) => (JoinType::Left, &join.on[..]),
            _ => (JoinType::Full, &[][..]),
        };
        let inputs = node.inputs();
        let mut sides = vec![self.flow(inputs[LEFT])?];
        match node {
            LogicalPlan::Join(join) if self.is_better_distinct(join) => {
                if is_scan(&join.right) {
                    sides.push(self.flow(&join.right)?);
                    if let Some(joined) = self.look_up_in_table(node, &sides, RIGHT)? {
                        return Ok(joined);
                    }
                    sides.pop();
                }
                sides.push(self.flow(&LogicalPlan::Aggregate(distinct(&join.right)?))?);
            }
            _ => sides.push(self.flow(inputs[RIGHT])?),
        }
        if let [Flow::Local(left), Flow::Local(right)] = &sides[..] {
            return Ok(Flow::Local(with_inputs(node, [left.clone(), right.clone()])?));
        }

        // A side that is known to be small is tried first, so that the other's stage can stay open.
        let candidates = [RIGHT, LEFT].into_iter().filter(|&side| can_be_copied(kind, side));
        let candidates = candidates.sorted_by_key(|&side| self.bytes_if_known(&sides[side])).collect_vec();
        for &side in &candidates {
            let branches = self.branches(sides.remove(side))?;
            if self.fits(&branches, SIDE_BYTES_MAX) {
                let (small, large) = (flow::union(branches), self.reuse(sides.remove(0))?);
                if let (Some(join), Flow::Spread(rows)) = (self.as_lookup(node, side), &large)
                    && let Some(joined) = join.fold(rows, &small)?
                    && joined.iter().all(|branch| looks_up_on_heads(&branch.plan))
                {
                    return Ok(Flow::Spread(joined));
                }
                let small = leaf::side(small);
                let build = |large| {
                    let mut inputs = vec![large];
                    inputs.insert(side, small.clone());
                    with_inputs(node, inputs)
                };
                return large.map(build, Lineage::clone);
            }
            sides.insert(side, Flow::Spread(branches));
        }
        for side in candidates {
            if self.lookup_bytes(&sides[side]).is_some() && matches!(sides[1 - side], Flow::Keyed(_)) {
                let rows = self.branches(sides.remove(1 - side))?;
                sides.insert(1 - side, Flow::Spread(rows));
            }
            if let Some(joined) = self.look_up_in_table(node, &sides, side)? {
                return Ok(joined);
            }
        }

        if let LogicalPlan::Join(join) = node
            && join.null_aware
            && matches!(kind, JoinType::LeftAnti | JoinType::LeftMark)
            && join.on.len() == 1
            && join.filter.is_none()
        {
            return self.not_in(sides, join);
        }
        if let LogicalPlan::Join(join) = node
            && join.null_aware
            && kind == JoinType::LeftAnti
            && on.is_empty()
            && join.filter.is_none()
        {
            return self.row_not_in(sides, join);
        }
        self.by_keys(node, kind, on, sides)
    }

    fn as_lookup<'a>(&self, node: &'a LogicalPlan, side: usize) -> Option<LookupJoin<'a>> {
        let LogicalPlan::Join(join) = node else { return None };
        let above = match &self.path[..] {
            [.., LogicalPlan::Projection(above), placed] if *above.input == *placed => Some(above),
            _ => None,
        };
        LookupJoin::new(join, side == LEFT, above)
    }

    /// The size of a flow that reads only lookup tables, unless that is too much for every box to keep.
    fn lookup_bytes(&self, flow: &Flow) -> Option<u64> {
        let Flow::Spread(branches) = flow else { return None };
        let is_of_lookups = branches.iter().flat_map(|branch| &branch.source).all(|source| self.is_lookup(source));
        Some(self.weigh(branches).0)
            .filter(|&bytes| is_of_lookups && !self.has_long_rows() && bytes <= LOOKUP_BYTES_MAX)
    }

    fn is_lookup(&self, source: &Source) -> bool {
        matches!(source, Source::Table(name) if self.lookups.contains(name))
    }

    /// Joins in the map, if `side` is a lookup table. A table of windows always is, so that its plan stays as it grows.
    fn look_up_in_table(&mut self, node: &LogicalPlan, sides: &[Flow], side: usize) -> Result<Option<Flow>> {
        let (Some(join), Some(bytes), Flow::Spread(lookup), Flow::Spread(rows)) =
            (self.as_lookup(node, side), self.lookup_bytes(&sides[side]), &sides[side], &sides[1 - side])
        else {
            return Ok(None);
        };
        let has_windows = |source: &Source| matches!(source, Source::Table(_)) && !self.is_lookup(source);
        if !rows.iter().flat_map(|branch| &branch.source).any(has_windows) && self.fits(rows, bytes * COPIES_WORTH) {
            return Ok(None);
        }
        Ok(join.fold(rows, &flow::union(lookup.clone()))?.map(Flow::Spread))
    }

    /// `x NOT IN (ys)` is a plain anti join, for the rows where there are no ys or where nothing is NULL. As a value,
    /// `x IN (ys)` is NULL for the other rows, unless they have a match.
    fn not_in(&mut self, mut sides: Vec<Flow>, join: &Join) -> Result<Flow> {
        let (x, y) = join.on[0].clone();
        let count = |value| SESSION.aggregate_functions()["count"].call(vec![value]);
        let counts = Aggregate::try_new(
            join.right.clone(),
            Vec::new(),
            vec![count(lit(1)).alias("#all"), count(y).alias("#known")],
        )?;
        let right = self.branches(sides.remove(RIGHT))?;
        let counts = self.aggregate_over(Flow::Spread(right.clone()), &counts)?;
        let counts = leaf::side(flow::union(self.branches(counts)?));
        sides.push(Flow::Spread(right));

        let plain = LogicalPlan::Join(Join { null_aware: false, null_aware_value_keys: 0, ..join.clone() });
        let is_known = named("#all").eq(lit(0_i64)).or(named("#all").eq(named("#known")).and(x.is_not_null()));
        let build = |rows| {
            let (rows, mut columns) =
                (LogicalPlanBuilder::from(rows).cross_join(counts.clone())?, rewrite::columns(&join.schema));
            if join.join_type == JoinType::LeftAnti {
                return rows.filter(is_known.clone())?.project(columns)?.build();
            }
            let has_match = columns.pop().expect("the mark comes last");
            columns.push(when(has_match.clone().or(is_known.clone()), has_match).end()?);
            rewrite::project(rows.build()?, rewrite::aliased(columns, &join.schema))
        };
        self.by_keys(&plain, join.join_type, &join.on, sides)?.map(build, Lineage::clone)
    }

    /// `(a, b) NOT IN (rows)` is a plain anti join where neither side has a NULL. Rows that have one are usually few.
    fn row_not_in(&mut self, sides: Vec<Flow>, join: &Join) -> Result<Flow> {
        let node = LogicalPlan::Join(join.clone());
        let sides: Vec<_> = sides.into_iter().map(|side| self.branches(side)).try_collect()?;
        let keys: [Vec<Expr>; 2] = <(Vec<_>, Vec<_>)>::from_iter(join.on.iter().cloned()).into();
        let all_of = |side: usize| Flow::Spread(sides[side].clone());
        let part_of = |side: usize, has_null: bool| {
            let test = disjunction(keys[side].iter().map(|part| part.clone().is_null())).unwrap_or(lit(false));
            let test = if has_null { test } else { !test };
            all_of(side)
                .map(|rows| Filter::try_new(test.clone(), Arc::new(rows)).map(LogicalPlan::Filter), Lineage::clone)
        };
        let each_once = distinct(&join.right)?;
        let doubtful = self.aggregate_over(part_of(RIGHT, true)?, &each_once)?;
        let doubtful = self.branches(doubtful)?;
        if !self.fits(&doubtful, SIDE_BYTES_MAX) {
            return self.gather(vec![all_of(LEFT), all_of(RIGHT)], |plans| with_inputs(&node, plans));
        }
        let doubtful = leaf::side(flow::union(doubtful));
        let plain = LogicalPlan::Join(Join { null_aware: false, null_aware_value_keys: 0, ..join.clone() });
        let known = self.by_keys(&plain, join.join_type, &join.on, vec![part_of(LEFT, false)?, all_of(RIGHT)])?;
        let known = known.map(|rows| with_inputs(&node, [rows, doubtful.clone()]), Lineage::clone)?;
        let unknown = self.gather(vec![part_of(LEFT, true)?, all_of(RIGHT)], |plans| with_inputs(&node, plans))?;
        Ok(Flow::of_branches([self.branches(known)?, self.branches(unknown)?].concat()))
    }

    fn by_keys(&mut self, node: &LogicalPlan, kind: JoinType, on: &[(Expr, Expr)], sides: Vec<Flow>) -> Result<Flow> {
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
        let is_large = |source: &_| matches!(source, Source::Table(name) if self.table_bytes[name] > SIDE_BYTES_MAX);
        matches!(join.join_type, JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark)
            && (join.filter.is_none() || join.on.is_empty())
            && sources.iter().any(is_large)
    }
}

/// Placing such a plan starts no stage.
fn is_scan(plan: &LogicalPlan) -> bool {
    let is_step = |node: &LogicalPlan| {
        matches!(node, LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::TableScan(_))
    };
    let walk = plan.apply_with_subqueries(|node| Ok(if is_step(node) { Continue } else { Stop }));
    walk.is_ok_and(|end| end != Stop)
}

fn distinct(input: &Arc<LogicalPlan>) -> Result<Aggregate> {
    let mut groups = rewrite::columns(input.schema());
    if groups.is_empty() {
        groups.push(lit(true));
    }
    Aggregate::try_new(input.clone(), groups, Vec::new())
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

//! Starts a query from the map of another, whose shuffled rows the boxes already keep.
//!
//! The lender's map must only pass stored runs through. All that the borrower would have done in its own map then moves
//! to the reduce, so both stages have the same streams.

use datafusion::common::Result;
use datafusion::logical_expr::{Expr, LogicalPlan};
use xorcast_model::engine::Source;

use super::flow::{Branch, Flow, Keyed};
use super::key::{self, Lineage};
use super::spec::is_told_by_equality;
use super::{Cutter, InputSpec, StageSpec, Tokens};
use crate::leaf::{self, Leaf, Origin};
use crate::rewrite;

/// The stage's only input, if it shuffles the whole of a table's runs by some key.
pub fn lent_by(stage: StageSpec) -> Option<InputSpec> {
    let [input] = <[InputSpec; 1]>::try_from(stage.inputs).ok()?;
    let mut sources = Vec::new();
    leaf::collect_sources(&input.map, false, &mut sources);
    let is_whole = Leaf::of(&input.map).is_some() && input.source.is_some() && input.cutoff.is_none();
    let has_key = matches!(&input.tokens, Tokens::Hash(key) if !key.is_empty());
    (is_whole && has_key && sources.iter().all(|source| matches!(source, Source::Table(_)))).then_some(input)
}

pub fn has_map(stage: &StageSpec, lent: &InputSpec) -> bool {
    // Leaves are equal if their names are, whatever they look up.
    matches!(&stage.inputs[..], [input] if input == lent && has_same_rows(&input.map, &lent.map))
}

impl Cutter<'_> {
    /// The flow as the lender has shuffled it, if that brings rows that agree on `exprs` together. Otherwise it is unchanged.
    pub(super) fn borrow(&mut self, flow: Flow, exprs: &[Expr]) -> Result<Flow> {
        let (Some(lent), Flow::Spread(branches)) = (self.lent, &flow) else { return Ok(flow) };
        let [Branch { plan, .. }] = &branches[..] else { return Ok(flow) };
        match over_lent_rows(plan, lent)? {
            Some(Flow::Keyed(keyed)) if keyed.has_together(exprs) => {
                self.lent = None;
                Ok(Flow::Keyed(keyed))
            }
            _ => Ok(flow),
        }
    }
}

/// `None` unless the plan is filters and projections over rows and columns that the lender has.
fn over_lent_rows(plan: &LogicalPlan, lent: &InputSpec) -> Result<Option<Flow>> {
    if let LogicalPlan::Projection(_) | LogicalPlan::Filter(_) = plan {
        return over_lent_rows(plan.inputs()[0], lent)?.map(|input| input.then(plan)).transpose();
    }
    let (Tokens::Hash(key), true) = (&lent.tokens, has_same_rows(plan, &lent.map)) else { return Ok(None) };
    let (places, columns) = (stored_places(&lent.map), rewrite::columns(lent.map.schema()));
    let lent_column = |place| Some(columns[places.iter().position(|&lent| lent == place)?].clone());
    let Some(wanted) = stored_places(plan).into_iter().map(lent_column).collect() else { return Ok(None) };
    let rows = Keyed::shuffle(vec![Branch { source: lent.source.clone(), plan: lent.map.clone() }], key)?;
    let narrowed = rewrite::project(lent.map.clone(), rewrite::aliased(wanted, plan.schema()))?;
    Flow::Keyed(Keyed { is_lent: true, ..rows }).then(&narrowed).map(Some)
}

/// Whether both are leaves that read the same stored rows, with the same lookups. They may keep other columns of those.
fn has_same_rows(one: &LogicalPlan, other: &LogicalPlan) -> bool {
    let Some(((one, _), (other, _))) = Leaf::of(one).zip(Leaf::of(other)) else { return false };
    match (&one.origin, &other.origin) {
        (Origin::Stored(one), Origin::Stored(other)) => one == other,
        (Origin::Joined(one), Origin::Joined(other)) => {
            has_same_rows(&one.rows, &other.rows)
                && (one.kind, &one.lookup) == (other.kind, &other.lookup)
                && is_told_by_equality(&one.lookup)
                && by_place(&one.key, &one.rows).is_some_and(|key| Some(key) == by_place(&other.key, &other.rows))
        }
        _ => false,
    }
}

/// Where each of a leaf's columns is stored.
fn stored_places(leaf: &LogicalPlan) -> Vec<usize> {
    Leaf::of(leaf).map(|(leaf, scan)| leaf::projection(leaf, scan)).unwrap_or_default()
}

/// Two queries may give one column different names, and one name to different columns.
fn by_place(exprs: &[Expr], leaf: &LogicalPlan) -> Option<Vec<Expr>> {
    let places = stored_places(leaf).into_iter().map(key::variable);
    let lineage: Lineage = leaf.schema().columns().into_iter().zip(places).collect();
    exprs.iter().map(|expr| lineage.trace(expr)).collect()
}

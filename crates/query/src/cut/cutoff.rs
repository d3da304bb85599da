//! Finds the rows that a stage's map may drop because its reduce keeps only the first of each partition.

use arrow::datatypes::DataType;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use itertools::Itertools;
use xorcast_operators::{Cutoff, cutoff_of, first_rows_of, spine};

use super::ship::key_below;

/// In terms of the reduce's leaf, whose rows `map` gives.
pub fn for_map(reduce: &LogicalPlan, map: &LogicalPlan) -> Option<Cutoff> {
    let chain = spine(reduce);
    let place = chain.iter().position(|node| matches!(node, LogicalPlan::Window(_) | LogicalPlan::Aggregate(_)))?;
    let mut cutoff = match &chain[place] {
        LogicalPlan::Aggregate(aggregate) => first_rows_of(aggregate)?,
        LogicalPlan::Window(window) => cutoff_of(window, &chain[place + 1..])?,
        _ => return None,
    };
    let input = chain[place].inputs()[0].schema();
    // Such a partition only drops duplicates, and they are too few to be worth decoding every row for.
    let is_instant =
        |part: &Expr| part.try_as_col().is_some() && matches!(part.get_type(input), Ok(DataType::Timestamp(..)));
    if cutoff.partition.iter().any(is_instant) {
        return None;
    }
    for (place, node) in chain[..place].iter().enumerate().rev() {
        match node {
            // An expression might fail for a dropped row, and then the outcome would depend on the batches.
            LogicalPlan::Projection(projection)
                if projection.expr.iter().all(|expr| expr.clone().unalias().try_as_col().is_some()) =>
            {
                cutoff.partition = key_below(node, &cutoff.partition)?;
                let exprs = key_below(node, &cutoff.order.iter().map(|key| key.expr.clone()).collect_vec())?;
                cutoff.order.iter_mut().zip(exprs).for_each(|(key, expr)| key.expr = expr);
            }
            LogicalPlan::Filter(own)
                if place == 0 && matches!(map, LogicalPlan::Filter(same) if same.predicate == own.predicate) => {}
            _ => return None,
        }
    }
    Some(cutoff)
}

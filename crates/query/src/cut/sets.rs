//! Places grouping sets that share no key and do not combine. Together they would need all rows in one task, so each
//! set gets a GROUP BY of its own.

use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Aggregate, Expr, GroupingSet, lit};
use itertools::Itertools;

use super::Cutter;
use super::flow::{Branch, Flow};
use super::key::Lineage;
use crate::rewrite::{aliased, columns, project};

/// Each may take a few stages.
const SETS_MAX: usize = 16;

/// For each set, which of the groups are in it. None if there are too many, or two are the same.
pub fn few_sets(aggregate: &Aggregate) -> Option<Vec<Vec<bool>>> {
    let [Expr::GroupingSet(sets)] = &aggregate.group_expr[..] else { return None };
    let sets: Vec<Vec<&Expr>> = match sets {
        GroupingSet::Rollup(exprs) => (0..=exprs.len()).map(|len| exprs[..len].iter().collect()).collect(),
        GroupingSet::Cube(exprs) => exprs.iter().powerset().take(SETS_MAX + 1).collect(),
        GroupingSet::GroupingSets(sets) => sets.iter().map(|set| set.iter().collect()).collect(),
    };
    let groups = grouping_set_to_exprlist(&aggregate.group_expr).ok()?;
    let sets = sets.iter().map(|set| groups.iter().map(|group| set.contains(group)).collect_vec()).collect_vec();
    (sets.len() <= SETS_MAX && sets.iter().all_unique()).then_some(sets)
}

impl Cutter<'_> {
    pub(super) fn set_by_set(&mut self, rows: &[Branch], aggregate: &Aggregate, sets: &[Vec<bool>]) -> Result<Flow> {
        let (groups, mut all) = (grouping_set_to_exprlist(&aggregate.group_expr)?, Vec::new());
        for set in sets {
            let own = groups.iter().zip(set).filter(|(_, is_in)| **is_in).map(|(&group, _)| group.clone());
            let one = Aggregate::try_new(aggregate.input.clone(), own.collect(), aggregate.aggr_expr.clone())?;
            let (mut given, mut results) = (columns(&one.schema).into_iter(), Vec::new());
            for (&is_in, field) in set.iter().zip(aggregate.schema.fields()) {
                results.extend(if is_in { given.next() } else { Some(lit(ScalarValue::try_from(field.data_type())?)) });
            }
            // `grouping()` reads this, which has a bit for each group that is left out.
            let id = set.iter().fold(0, |id, &is_in| id << 1 | u64::from(!is_in));
            results.push(lit(ScalarValue::from(id).cast_to(aggregate.schema.field(set.len()).data_type())?));
            results.extend(given);
            let widen = |one| project(one, aliased(results.clone(), &aggregate.schema));
            let flow = self.aggregate_over(Flow::Spread(rows.to_vec()), &one)?.map(widen, |_| Lineage::default())?;
            all.extend(self.branches(flow)?);
        }
        Ok(Flow::of_branches(all))
    }
}

//! Joins by sorting, which spills, for a key that has too many rows on both sides to hold either.

use std::sync::{Arc, LazyLock};

use arrow::compute::SortOptions;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{JoinType, NullEquality, Result, ScalarValue};
use datafusion::execution::{SessionState, SessionStateBuilder};
use datafusion::logical_expr::{Expr, Filter, Join, LogicalPlan, Union, lit};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::joins::{HashJoinExec, SortMergeJoinExec};

use crate::rewrite::{aliased, columns, project};
use crate::sql::SESSION;

/// DataFusion's own setting for this has no effect on a plan with one partition.
pub static MERGING_SESSION: LazyLock<SessionState> = LazyLock::new(|| {
    let mut rules = SESSION.physical_optimizers().to_vec();
    rules.insert(0, Arc::new(MergeJoins));
    SessionStateBuilder::new_from_existing(SESSION.clone()).with_physical_optimizer_rules(rules).build()
});

/// DataFusion's full join reads all the unmatched right rows of one key back at once, and a NULL key may have millions.
pub fn with_null_keys_apart(plan: LogicalPlan) -> Result<LogicalPlan> {
    let apart = plan.transform_up(|node| match &node {
        LogicalPlan::Join(
            join @ Join { join_type: JoinType::Full, null_equality: NullEquality::NullEqualsNothing, .. },
        ) => {
            let Some(has_null) = join.on.iter().map(|(_, key)| key.clone().is_null()).reduce(Expr::or) else {
                return Ok(Transformed::no(node));
            };
            let right_where = |test| Filter::try_new(test, join.right.clone()).map(LogicalPlan::Filter);
            let joined = LogicalPlan::Join(Join { right: Arc::new(right_where(!has_null.clone())?), ..join.clone() });
            let nulls =
                join.left.schema().fields().iter().map(|field| ScalarValue::try_from(field.data_type()).map(lit));
            let padded = nulls.chain(columns(join.right.schema()).into_iter().map(Ok)).collect::<Result<_>>()?;
            let padded = project(right_where(has_null)?, aliased(padded, &join.schema))?;
            let inputs = vec![Arc::new(joined), Arc::new(padded)];
            Ok(Transformed::yes(LogicalPlan::Union(Union { inputs, schema: join.schema.clone() })))
        }
        _ => Ok(Transformed::no(node)),
    })?;
    Ok(apart.data)
}

#[derive(Debug)]
struct MergeJoins;

impl PhysicalOptimizerRule for MergeJoins {
    fn optimize(&self, plan: Arc<dyn ExecutionPlan>, _: &ConfigOptions) -> Result<Arc<dyn ExecutionPlan>> {
        let merged = plan.transform_up(|node| match node.downcast_ref::<HashJoinExec>() {
            Some(join) if !join.null_aware && !join.contains_projection() => {
                Ok(Transformed::yes(Arc::new(SortMergeJoinExec::try_new(
                    join.left().clone(),
                    join.right().clone(),
                    join.on().to_vec(),
                    join.filter().cloned(),
                    *join.join_type(),
                    vec![SortOptions::default(); join.on().len()],
                    join.null_equality(),
                )?) as _))
            }
            _ => Ok(Transformed::no(node)),
        })?;
        Ok(merged.data)
    }

    fn name(&self) -> &str {
        "merge joins"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

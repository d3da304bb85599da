//! The rules that rework a plan's operators before it runs.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::optimizer::PhysicalOptimizer;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties};

type Rule = Arc<dyn PhysicalOptimizerRule + Send + Sync>;

/// Those of DataFusion's that a plan needs to run, or to fit in memory. The others answer from statistics, move a
/// filter away from what guards it, or stop a group or a window early, and several have given wrong rows.
const RULES_KEPT: [&str; 9] = [
    "OutputRequirements",
    "join_selection",
    "EnsureRequirements",
    "CombinePartialFinalAggregate",
    "OptimizeAggregateOrder",
    "ProjectionPushdown",
    "LimitPushdown",
    "EnsureCooperative",
    "SanityCheckPlan",
];

/// The last one checks the plan.
pub fn physical_rules() -> Vec<Rule> {
    let mut rules = PhysicalOptimizer::new().rules;
    rules.retain(|rule| RULES_KEPT.contains(&rule.name()));
    rules.insert(0, Arc::new(crate::run::RowsInRule));
    rules.insert(1, Arc::new(super::unordered::DistrustOrders));
    rules.insert(rules.len() - 1, Arc::new(Resort));
    rules.insert(rules.len() - 1, Arc::new(super::new_rows::OnlyNewRows));
    rules
}

/// A sort that is pushed down through a join into a window can vanish there.
#[derive(Debug)]
struct Resort;

impl PhysicalOptimizerRule for Resort {
    fn optimize(&self, plan: Arc<dyn ExecutionPlan>, _: &ConfigOptions) -> Result<Arc<dyn ExecutionPlan>> {
        let resorted = plan.transform_up(|node| {
            let mut orders = node.required_input_ordering().into_iter();
            node.map_children(|input| match orders.next().flatten().map(|choices| choices.into_single()) {
                    Some(order) if !input.equivalence_properties().ordering_satisfy_requirement(order.clone())? => {
                        Ok(Transformed::yes(Arc::new(
                            SortExec::new(order.into(), input).with_preserve_partitioning(true),
                        ) as _))
                    }
                    _ => Ok(Transformed::no(input)),
                })
        })?;
        Ok(resorted.data)
    }

    fn name(&self) -> &str {
        "resort"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

//! Hides from the operators above it all that DataFusion believes about the order of some rows.
//!
//! A sort is dropped, or a group is ended early, on such a belief. Those about what a sort itself gave are sound. Those
//! that are inferred through a join, a union or a group, or for grouping sets, are not.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};

use super::opaque::opaque;

#[derive(Debug)]
pub struct DistrustOrders;

impl PhysicalOptimizerRule for DistrustOrders {
    fn optimize(&self, plan: Arc<dyn ExecutionPlan>, _: &ConfigOptions) -> Result<Arc<dyn ExecutionPlan>> {
        let hide = |node| Ok(Transformed::yes(opaque(node, Arc::new(|rows| rows))));
        let hidden = plan.transform_up(|node| match node.downcast_ref::<AggregateExec>() {
            Some(aggregate) if aggregate.group_expr().has_grouping_set() => node.map_children(hide),
            Some(aggregate) if *aggregate.mode() != AggregateMode::Partial => hide(node),
            _ if node.children().len() > 1 => hide(node),
            _ => Ok(Transformed::no(node)),
        })?;
        Ok(hidden.data)
    }

    fn name(&self) -> &str {
        "distrust orders"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

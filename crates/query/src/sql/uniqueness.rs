//! Keeps DataFusion from reasoning that some columns are unique, or fix others.
//!
//! It carries a group's key wrongly through outer joins and further groups, and then drops sort keys, group keys and
//! whole joins. So no table or subquery tells the query around it of a key, and no rule of the optimizer sees one.

use std::cell::Cell;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{FunctionalDependencies, Result};
use datafusion::logical_expr::planner::{PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning};
use datafusion::logical_expr::{self as logical, Distinct, LogicalPlan};
use datafusion::optimizer::{OptimizerConfig, OptimizerRule};
use datafusion::sql::sqlparser::ast::TableFactor;

pub fn forget(plan: LogicalPlan) -> Result<LogicalPlan> {
    let knows = |node: &LogicalPlan| !node.schema().functional_dependencies().is_empty();
    let search =
        |node: &LogicalPlan| Ok(if knows(node) { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue });
    if plan.apply_with_subqueries(search)? != TreeNodeRecursion::Stop {
        return Ok(plan);
    }
    let in_node =
        |node| if knows(&node) { forget_at_top(node).map(Transformed::yes) } else { Ok(Transformed::no(node)) };
    Ok(plan.transform_up_with_subqueries(in_node)?.data)
}

/// Other nodes show the schema of their input.
pub fn forget_at_top(mut node: LogicalPlan) -> Result<LogicalPlan> {
    if let LogicalPlan::Aggregate(logical::Aggregate { schema, .. })
    | LogicalPlan::AsOfJoin(logical::AsOfJoin { schema, .. })
    | LogicalPlan::Distinct(Distinct::On(logical::DistinctOn { schema, .. }))
    | LogicalPlan::EmptyRelation(logical::EmptyRelation { schema, .. })
    | LogicalPlan::Join(logical::Join { schema, .. })
    | LogicalPlan::Projection(logical::Projection { schema, .. })
    | LogicalPlan::RecursiveQuery(logical::RecursiveQuery { schema, .. })
    | LogicalPlan::SubqueryAlias(logical::SubqueryAlias { schema, .. })
    | LogicalPlan::Union(logical::Union { schema, .. })
    | LogicalPlan::Unnest(logical::Unnest { schema, .. })
    | LogicalPlan::Window(logical::Window { schema, .. }) = &mut node
    {
        *schema = Arc::new((**schema).clone().with_functional_dependencies(FunctionalDependencies::empty())?);
    }
    Ok(node)
}

#[derive(Debug)]
pub struct Forget;

impl OptimizerRule for Forget {
    fn name(&self) -> &str {
        "forget_uniqueness"
    }

    fn rewrite(&self, plan: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        forget(plan).map(Transformed::no)
    }
}

thread_local! {
    /// A table that is handed back to DataFusion is offered here once more.
    static IS_HANDED_BACK: Cell<bool> = const { Cell::new(false) };
}

impl RelationPlanner for Forget {
    fn plan_relation(&self, table: TableFactor, context: &mut dyn RelationPlannerContext) -> Result<RelationPlanning> {
        if IS_HANDED_BACK.take() {
            return Ok(RelationPlanning::Original(Box::new(table)));
        }
        IS_HANDED_BACK.set(true);
        Ok(RelationPlanning::Planned(Box::new(PlannedRelation::new(forget(context.plan(table)?)?, None))))
    }
}

//! A join does not read one side if the other is empty. Whether it is depends on how keys were dealt to tasks, and
//! whether the job fails must not, so such a side is then run for its errors alone.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::physical_plan::ExecutionPlan;

use super::paced::unpaced;
use crate::rewrite::{columns, project};
use crate::sql::can_fail;

/// The inputs of `plan`'s outermost joins that can fail, with their keys, unless `ran` has surely read them.
pub fn sides(plan: &LogicalPlan, ran: &Arc<dyn ExecutionPlan>) -> Result<Vec<LogicalPlan>> {
    let gave_nothing =
        |node: &Arc<dyn ExecutionPlan>| unpaced(node).metrics().and_then(|it| it.output_rows()).unwrap_or(0) == 0;
    let may_have_skipped = |node: &Arc<dyn ExecutionPlan>| {
        Ok(node.children().len() == 2 && gave_nothing(node) && node.children().into_iter().any(gave_nothing))
    };
    let mut sides = Vec::new();
    if !ran.exists(may_have_skipped)? {
        return Ok(sides);
    }
    plan.apply(|node| {
        let on: &[(Expr, Expr)] = match node {
            LogicalPlan::Join(join) => &join.on,
            LogicalPlan::AsOfJoin(join) => &join.on,
            // It runs in one task, and its parts cannot run by themselves.
            LogicalPlan::RecursiveQuery(_) => return Ok(TreeNodeRecursion::Jump),
            _ => return Ok(TreeNodeRecursion::Continue),
        };
        let keys: (Vec<_>, Vec<_>) = on.iter().cloned().unzip();
        for (input, keys) in node.inputs().into_iter().zip([keys.0, keys.1]) {
            let keys = keys.into_iter().enumerate().map(|(index, key)| key.alias(format!("#key{index}")));
            let side = project(input.clone(), columns(input.schema()).into_iter().chain(keys).collect())?;
            if side.exists(|node| Ok(has_risk(node)))? {
                sides.push(side);
            }
        }
        Ok(TreeNodeRecursion::Jump)
    })?;
    Ok(sides)
}

fn has_risk(node: &LogicalPlan) -> bool {
    let schema = merge_schema(&node.inputs());
    node.expressions().iter().any(|expr| can_fail(expr, &schema))
}

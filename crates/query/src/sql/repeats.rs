//! Makes all copies of one subplan break their ties alike. Ties go by the columns that are read, so each copy reads all.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::BooleanArray;
use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Distinct, Filter, LogicalPlan};

use super::kernel::Kernel;
use super::ties;
use crate::rewrite::columns;

/// Always true. It keeps the optimizer from dropping its arguments.
pub const KEEP: Kernel = Kernel {
    name: "keep",
    takes: "anything",
    types: |args| Some((args.to_vec(), DataType::Boolean)),
    compute: |args| Ok(Arc::new(BooleanArray::from(vec![true; args.rows]))),
};

pub fn repeatable(plan: LogicalPlan) -> Result<LogicalPlan> {
    let breaks_ties = plan.exists(|node| {
        Ok(match node {
            LogicalPlan::Limit(_) | LogicalPlan::AsOfJoin(_) | LogicalPlan::Distinct(Distinct::On(_)) => true,
            LogicalPlan::Window(window) => window.window_expr.iter().any(ties::sees_order),
            LogicalPlan::Aggregate(aggregate) => aggregate.aggr_expr.iter().any(ties::sees_order),
            _ => false,
        })
    })?;
    if !breaks_ties {
        return Ok(plan);
    }
    Filter::try_new(KEEP.call(columns(plan.schema())), Arc::new(plan)).map(LogicalPlan::Filter)
}

/// It runs first, while the uses of a CTE still point to one plan.
pub fn in_ctes(plan: &LogicalPlan) -> Result<LogicalPlan> {
    let mut uses = HashMap::new();
    plan.apply_with_subqueries(|node| {
        let LogicalPlan::SubqueryAlias(alias) = node else { return Ok(TreeNodeRecursion::Continue) };
        let count = uses.entry(Arc::as_ptr(&alias.input)).and_modify(|count| *count += 1).or_insert(1);
        Ok(if *count > 1 { TreeNodeRecursion::Jump } else { TreeNodeRecursion::Continue })
    })?;
    let rewritten = plan.clone().transform_down_with_subqueries(|node| match node {
        LogicalPlan::SubqueryAlias(mut alias) if uses.get(&Arc::as_ptr(&alias.input)) > Some(&1) => {
            alias.input = Arc::new(repeatable(Arc::unwrap_or_clone(alias.input))?);
            Ok(Transformed::yes(LogicalPlan::SubqueryAlias(alias)))
        }
        node => Ok(Transformed::no(node)),
    })?;
    Ok(rewritten.data)
}

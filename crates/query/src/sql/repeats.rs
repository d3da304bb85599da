//! Makes all copies of one subplan break their ties alike. Ties go by the columns that are read, so each copy reads
//! those of all.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::array::BooleanArray;
use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Distinct, Expr, Filter, LogicalPlan};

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
    let all = columns(plan.schema());
    keeping(plan, all)
}

fn breaks_ties(plan: &LogicalPlan) -> Result<bool> {
    plan.exists(|node| {
        Ok(match node {
            LogicalPlan::Limit(_) | LogicalPlan::AsOfJoin(_) | LogicalPlan::Distinct(Distinct::On(_)) => true,
            LogicalPlan::Window(window) => window.window_expr.iter().any(ties::sees_order),
            LogicalPlan::Aggregate(aggregate) => aggregate.aggr_expr.iter().any(ties::sees_order),
            _ => false,
        })
    })
}

fn keeping(plan: LogicalPlan, columns: Vec<Expr>) -> Result<LogicalPlan> {
    if !breaks_ties(&plan)? || columns.is_empty() {
        return Ok(plan);
    }
    Filter::try_new(KEEP.call(columns), Arc::new(plan)).map(LogicalPlan::Filter)
}

/// It runs first, while the uses of a CTE still have equal plans.
pub fn in_ctes(plan: &LogicalPlan) -> Result<LogicalPlan> {
    let mut uses = HashMap::new();
    plan.apply_with_subqueries(|node| {
        let LogicalPlan::SubqueryAlias(alias) = node else { return Ok(TreeNodeRecursion::Continue) };
        if !breaks_ties(&alias.input)? {
            return Ok(TreeNodeRecursion::Continue);
        }
        let count = uses.entry(alias.input.clone()).and_modify(|count| *count += 1).or_insert(1);
        Ok(if *count > 1 { TreeNodeRecursion::Jump } else { TreeNodeRecursion::Continue })
    })?;
    let mut named_outside = HashMap::new();
    let rewritten = plan.clone().transform_down_with_subqueries(|node| match node {
        LogicalPlan::SubqueryAlias(mut alias) if uses.get(&alias.input) > Some(&1) => {
            let names = named_outside.entry(alias.input.clone()).or_insert_with(|| names_outside(plan, &alias.input));
            let named = columns(alias.input.schema()).into_iter().zip(alias.schema.fields());
            let read = named.filter(|(_, field)| names.contains(field.name())).map(|(column, _)| column).collect();
            alias.input = Arc::new(keeping(Arc::unwrap_or_clone(alias.input), read)?);
            Ok(Transformed::yes(LogicalPlan::SubqueryAlias(alias)))
        }
        node => Ok(Transformed::no(node)),
    })?;
    Ok(rewritten.data)
}

/// The names of the columns that `plan` uses anywhere but inside `cte`.
fn names_outside(plan: &LogicalPlan, cte: &Arc<LogicalPlan>) -> HashSet<String> {
    let mut names = HashSet::new();
    _ = plan.apply_with_subqueries(|node| {
        if matches!(node, LogicalPlan::SubqueryAlias(alias) if alias.input == *cte) {
            return Ok(TreeNodeRecursion::Jump);
        }
        node.apply_expressions(|expr| {
            expr.apply(|part| {
                if let Expr::Column(column) | Expr::OuterReferenceColumn(_, column) = part {
                    names.insert(column.name.clone());
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })
    });
    names
}

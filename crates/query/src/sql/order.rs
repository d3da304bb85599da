//! Carries each ORDER BY up to the LIMIT or the output that needs it, and makes it total there.
//!
//! Afterwards the only sorts in a plan are those that pick the first rows for a LIMIT.

use std::sync::Arc;

use datafusion::common::JoinType::{Inner, Left, LeftAnti, LeftMark, LeftSemi};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, plan_err};
use datafusion::logical_expr::builder::unnest_with_options;
use datafusion::logical_expr::{
    Expr, FetchType, Filter, Join, Limit, LogicalPlan, SkipType, Sort, SortExpr, Unnest, Window, lit,
};

use super::{comparisons, ties};
use crate::rewrite::{aliased, columns, named, project, renamed};

/// The plan may gain columns at its end, for the order's sake.
pub fn of_output(plan: LogicalPlan) -> Result<(LogicalPlan, Vec<SortExpr>)> {
    let width = plan.schema().fields().len();
    let (plan, keys) = lift(plan)?;
    let (schema, outputs) = (plan.schema().clone(), columns(plan.schema()));
    let by_value = outputs.iter().zip(schema.fields()).take(width).flat_map(|(column, field)| {
        let length = comparisons::has_interval(field.data_type()).then(|| comparisons::key(column.clone(), &schema));
        length.into_iter().chain([column.clone()])
    });
    let order = total_order(keys, by_value);
    if order.iter().all(|key| outputs.contains(&key.expr)) { Ok((plan, order)) } else { carry(plan, outputs, order) }
}

/// Breaks the ties of `keys` by `columns`, ascending with NULLs last.
pub fn total_order(keys: Vec<SortExpr>, columns: impl IntoIterator<Item = Expr>) -> Vec<SortExpr> {
    then_by(keys, columns.into_iter().map(|column| column.sort(true, false)))
}

pub fn then_by(mut keys: Vec<SortExpr>, more: impl IntoIterator<Item = SortExpr>) -> Vec<SortExpr> {
    for next in more {
        if keys.iter().all(|key| key.expr != next.expr) {
            keys.push(next);
        }
    }
    keys
}

pub fn sort(input: LogicalPlan, mut order: Vec<SortExpr>, fetch: Option<usize>) -> LogicalPlan {
    order.iter_mut().for_each(|key| key.expr = comparisons::sortable(std::mem::take(&mut key.expr), input.schema()));
    if order.is_empty() {
        return input;
    }
    LogicalPlan::Sort(Sort { expr: order, input: Arc::new(input), fetch })
}

fn unordered(plan: LogicalPlan) -> Result<LogicalPlan> {
    let schema = plan.schema().clone();
    match plan {
        LogicalPlan::Subquery(_) => Ok(plan.map_children(|input| unordered(input).map(Transformed::yes))?.data),
        plan => renamed(lift(plan)?.0, &schema),
    }
}

/// Returns the plan without its ORDER BY, and the keys of that.
fn lift(plan: LogicalPlan) -> Result<(LogicalPlan, Vec<SortExpr>)> {
    let plan = plan.map_subqueries(|subquery| unordered(subquery).map(Transformed::yes))?.data;
    match plan {
        LogicalPlan::Sort(node) => {
            let input = unordered(Arc::unwrap_or_clone(node.input))?;
            let exprs = columns(input.schema());
            if node.expr.iter().all(|key| exprs.contains(&key.expr)) {
                return Ok((input, node.expr));
            }
            carry(input, exprs, node.expr)
        }
        LogicalPlan::Projection(node) => {
            let (input, keys) = lift(Arc::unwrap_or_clone(node.input))?;
            carry(input, node.expr, keys)
        }
        LogicalPlan::Filter(node) => {
            let (input, keys) = lift(Arc::unwrap_or_clone(node.input))?;
            Ok((LogicalPlan::Filter(Filter::try_new(node.predicate, Arc::new(input))?), keys))
        }
        LogicalPlan::SubqueryAlias(node) => {
            let (input, keys) = lift(Arc::unwrap_or_clone(node.input))?;
            let exprs = aliased(columns(input.schema()), &node.schema);
            carry(input, exprs, keys)
        }
        LogicalPlan::Limit(node) => {
            let (SkipType::Literal(skip), FetchType::Literal(fetch)) = (node.get_skip_type()?, node.get_fetch_type()?)
            else {
                return plan_err!("LIMIT and OFFSET must be constants");
            };
            let (input, order) = of_output(Arc::unwrap_or_clone(node.input))?;
            // Rows with no columns are all alike, but each task should still keep only the first few.
            let by = if order.is_empty() { vec![lit(true).sort(true, false)] } else { order.clone() };
            let input = Arc::new(sort(input, by, fetch.map(|fetch| fetch.saturating_add(skip))));
            Ok((LogicalPlan::Limit(Limit { input, ..node }), order))
        }
        LogicalPlan::Aggregate(mut node) if node.aggr_expr.iter().any(ties::sees_order) => {
            let (input, keys) = lift(Arc::unwrap_or_clone(node.input))?;
            node.input = Arc::new(input);
            Ok((ties::in_aggregate(node, &keys)?, Vec::new()))
        }
        LogicalPlan::Window(node) => {
            let (input, keys) = lift(Arc::unwrap_or_clone(node.input))?;
            if keys.is_empty() {
                return Ok((ties::in_windows(Window { input: Arc::new(input), ..node }, &keys)?, keys));
            }
            let windows = ties::in_windows(Window::try_new(node.window_expr, Arc::new(input))?, &keys)?;
            carry(windows, columns(&node.schema), keys)
        }
        // Subqueries in filters and select lists have become joins.
        LogicalPlan::Join(node) if matches!(node.join_type, Inner | Left | LeftSemi | LeftAnti | LeftMark) => {
            let ((left, keys), exprs) = (lift(Arc::unwrap_or_clone(node.left))?, columns(&node.schema));
            let right = Arc::new(unordered(Arc::unwrap_or_clone(node.right))?);
            let join = LogicalPlan::Join(Join { left: Arc::new(left), right, ..node });
            if keys.is_empty() { Ok((join, keys)) } else { carry(join.recompute_schema()?, exprs, keys) }
        }
        LogicalPlan::Unnest(node) => {
            let (input, keys) = lift(Arc::unwrap_or_clone(node.input))?;
            if keys.is_empty() {
                return Ok((LogicalPlan::Unnest(Unnest { input: Arc::new(input), ..node }), keys));
            }
            // A key may be the list itself, so each gets a column of its own.
            let copies = keys.iter().enumerate().map(|(place, key)| key.expr.clone().alias(format!("#before{place}")));
            let exprs = columns(input.schema()).into_iter().chain(copies).collect();
            let rows = unnest_with_options(project(input, exprs)?, node.exec_columns, node.options)?;
            let keys = keys.iter().enumerate().map(|(place, key)| key.with_expr(named(format!("#before{place}"))));
            carry(rows, columns(&node.schema), keys.collect())
        }
        other => {
            let node = match other.map_children(|input| unordered(input).map(Transformed::yes))?.data {
                LogicalPlan::Aggregate(aggregate) => ties::in_aggregate(aggregate, &[])?,
                LogicalPlan::AsOfJoin(join) => ties::in_as_of_join(join)?,
                node => node,
            };
            Ok((node, Vec::new()))
        }
    }
}

/// Projects `exprs`, and after them whichever keys they lack.
fn carry(input: LogicalPlan, mut exprs: Vec<Expr>, keys: Vec<SortExpr>) -> Result<(LogicalPlan, Vec<SortExpr>)> {
    let mut places = Vec::new();
    for key in &keys {
        places.push(exprs.iter().position(|expr| expr.clone().unalias() == key.expr).unwrap_or_else(|| {
            exprs.push(key.expr.clone().alias(format!("#order{}", exprs.len())));
            exprs.len() - 1
        }));
    }
    let plan = project(input, exprs)?;
    let outputs = columns(plan.schema());
    Ok((plan, keys.iter().zip(places).map(|(key, place)| key.with_expr(outputs[place].clone())).collect()))
}

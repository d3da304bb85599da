//! Gives window and aggregate functions that see the order of their rows one order, whatever the input's.

use std::sync::Arc;

use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::functions_window::row_number::row_number_udwf;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, Window, WindowFrame, WindowFrameBound, WindowFrameUnits};
use itertools::Itertools;

use super::order::total_order;
use crate::leaf::{columns, project};

/// Their result depends on the order of the rows in a group or frame.
const SEE_ORDER: [&str; 6] = ["array_agg", "string_agg", "first_value", "last_value", "nth_value", "any_value"];
/// These count rows, whatever the frame.
const COUNT_ROWS: [&str; 4] = ["row_number", "lag", "lead", "ntile"];
/// These treat tied rows alike, whatever the frame.
const RANK_PEERS: [&str; 4] = ["rank", "dense_rank", "percent_rank", "cume_dist"];

pub fn break_all(node: LogicalPlan) -> Result<LogicalPlan> {
    match node {
        LogicalPlan::Aggregate(aggregate) => in_aggregate(aggregate),
        LogicalPlan::Window(window) => in_window(window),
        other => Ok(other),
    }
}

/// The optimizer puts shared subexpressions first. They follow from the other columns, so they go last.
fn tie_breakers(input: &DFSchema) -> Vec<Expr> {
    let is_shared = |column: &Expr| column.try_as_col().is_some_and(|column| column.name.starts_with("__common_expr"));
    columns(input).into_iter().sorted_by_key(is_shared).collect()
}

fn in_aggregate(mut aggregate: Aggregate) -> Result<LogicalPlan> {
    let mut breakers = tie_breakers(aggregate.input.schema());
    breakers.retain(|column| !aggregate.group_expr.contains(column));
    for expr in &mut aggregate.aggr_expr {
        let Expr::AggregateFunction(mut call) = expr.clone().unalias_nested().data else { continue };
        if !SEE_ORDER.contains(&call.func.name()) {
            continue;
        }
        let params = &mut call.params;
        if call.func.name() == "any_value" {
            call.func = super::SESSION.aggregate_functions()["min"].clone();
            params.order_by.clear();
        } else {
            let breakers = if params.distinct { &params.args[..1] } else { &breakers };
            params.order_by = total_order(std::mem::take(&mut params.order_by), breakers.iter().cloned());
        }
        let name = expr.schema_name().to_string();
        *expr = Expr::AggregateFunction(call).alias(name);
    }
    Ok(LogicalPlan::Aggregate(aggregate))
}

/// Functions that count rows get a total order. Those for which tied rows are peers keep theirs, in a window above.
fn in_window(window: Window) -> Result<LogicalPlan> {
    let breakers = tie_breakers(window.input.schema());
    let make_total = |mut call: Box<WindowFunction>, name: String| {
        let params = &mut call.params;
        let breakers = breakers.iter().filter(|column| !params.partition_by.contains(column)).cloned();
        params.order_by = total_order(std::mem::take(&mut params.order_by), breakers);
        Expr::WindowFunction(call).alias(name)
    };
    let (mut total, mut by_peers, mut sorter) = (Vec::new(), Vec::new(), None);
    for expr in &window.window_expr {
        let Expr::WindowFunction(mut call) = expr.clone().unalias_nested().data else {
            return plan_err!("{expr} is not a window function");
        };
        let name = call.fun.name().to_owned();
        let sees_order = SEE_ORDER.contains(&name.as_str());
        if sees_order && call.params.distinct {
            return plan_err!("{name}(DISTINCT ...) OVER (...) is refused, because its order is not defined");
        }
        if COUNT_ROWS.contains(&name.as_str()) {
            call.params.window_frame = rows_so_far();
        }
        // Where peers cannot change the result, the frame may as well count rows.
        let WindowFrame { start_bound, end_bound, .. } = &call.params.window_frame;
        if sees_order && start_bound.is_unbounded() && end_bound.is_unbounded() {
            call.params.window_frame = WindowFrame::new(None);
        } else if name == "first_value"
            && call.params.null_treatment.is_none()
            && start_bound.is_unbounded()
            && *end_bound == WindowFrameBound::CurrentRow
        {
            call.params.window_frame = rows_so_far();
        }
        let frame = &call.params.window_frame;
        let is_whole = frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded();
        if frame.units == WindowFrameUnits::Rows && (sees_order || !is_whole) && !RANK_PEERS.contains(&name.as_str()) {
            total.push(make_total(call, expr.schema_name().to_string()));
            continue;
        }
        if sees_order {
            let mut count = WindowFunction::new(row_number_udwf(), Vec::new());
            (count.params.partition_by, count.params.order_by) = (call.params.partition_by, call.params.order_by);
            count.params.window_frame = rows_so_far();
            sorter = Some(make_total(Box::new(count), "#sorter".to_owned()));
        }
        by_peers.push(expr.clone());
    }
    // last_value and the like see order among peers, so rows must reach them sorted further than they ask.
    if total.is_empty() {
        total.extend(sorter);
    }
    let mut plan = Arc::unwrap_or_clone(window.input);
    for exprs in [total, by_peers].into_iter().filter(|exprs| !exprs.is_empty()) {
        plan = LogicalPlan::Window(Window::try_new(exprs, Arc::new(plan))?);
    }
    if plan.schema().columns() == window.schema.columns() { Ok(plan) } else { project(plan, columns(&window.schema)) }
}

/// Whether a window of `plan` needs its rows in the order that the window below it left them in.
pub fn relies_on_row_order(plan: &LogicalPlan) -> bool {
    let relies = |expr: &Expr| {
        matches!(expr.clone().unalias_nested().data, Expr::WindowFunction(call)
            if SEE_ORDER.contains(&call.fun.name()) && call.params.window_frame.units != WindowFrameUnits::Rows)
    };
    plan.exists(|node| Ok(matches!(node, LogicalPlan::Window(window) if window.window_expr.iter().any(relies))))
        .unwrap_or(true)
}

fn rows_so_far() -> WindowFrame {
    let unbounded = WindowFrameBound::Preceding(None::<u64>.into());
    WindowFrame::new_bounds(WindowFrameUnits::Rows, unbounded, WindowFrameBound::CurrentRow)
}

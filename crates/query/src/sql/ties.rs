//! Gives window and aggregate functions that see the order of their rows one order, whatever the input's, and an as-of
//! join one match.

use std::sync::Arc;

use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::functions_window::row_number::row_number_udwf;
use datafusion::logical_expr::expr::{AggregateFunctionParams, WindowFunction};
use datafusion::logical_expr::{
    Aggregate, AggregateUDF, AsOfJoin, Expr, Filter, LogicalPlan, SortExpr, Window, WindowFrame, WindowFrameBound,
    WindowFrameUnits, WindowFunctionDefinition, lit,
};
use itertools::Itertools;
use xorcast_operators::{first_rows_of, without_sort};

use super::order::{then_by, total_order};
use super::{as_text, comparisons, picks, shares, skipping_nulls, sliding};
use crate::rewrite::{columns, named, project};

/// Their result depends on the order of the rows in a group or frame.
const SEE_ORDER: [&str; 5] = ["array_agg", "string_agg", "first_value", "last_value", "nth_value"];
/// These count rows, whatever the frame.
const COUNT_ROWS: [&str; 4] = ["row_number", "lag", "lead", "ntile"];
/// These treat tied rows alike, whatever the frame.
const RANK_PEERS: [&str; 4] = ["rank", "dense_rank", "percent_rank", "cume_dist"];

/// `inherited` is the ORDER BY of the subquery that gives the rows.
pub fn in_windows(window: Window, inherited: &[SortExpr]) -> Result<LogicalPlan> {
    let breakers = tie_breakers(window.input.schema(), inherited);
    shares::apart(window, |window| in_window(window, &breakers))
}

/// Whether ties between rows can decide the result of this aggregate or window function.
pub fn sees_order(call: &Expr) -> bool {
    let sees = |name: &str| SEE_ORDER.contains(&name) || COUNT_ROWS.contains(&name) || name.starts_with("arg_");
    let is_one = |part: &Expr| match part {
        Expr::AggregateFunction(call) => sees(call.func.name()),
        Expr::WindowFunction(call) => {
            let WindowFrame { units, start_bound, end_bound, .. } = &call.params.window_frame;
            sees(call.fun.name())
                || (*units == WindowFrameUnits::Rows && !(start_bound.is_unbounded() && end_bound.is_unbounded()))
        }
        _ => false,
    };
    call.exists(|part| Ok(is_one(part))).unwrap_or(true)
}

/// The optimizer puts shared subexpressions first. They follow from the other columns, so they go last.
fn tie_breakers(input: &DFSchema, inherited: &[SortExpr]) -> Vec<SortExpr> {
    let is_shared = |column: &Expr| column.try_as_col().is_some_and(|column| column.name.starts_with("__common_expr"));
    let order = total_order(inherited.to_vec(), columns(input).into_iter().sorted_by_key(is_shared));
    order.iter().map(|key| key.with_expr(comparisons::sortable(key.expr.clone(), input))).collect()
}

/// Stands in for `any_value`.
fn least() -> Arc<AggregateUDF> {
    super::SESSION.aggregate_functions()["min"].clone()
}

/// DataFusion matches any one of the right rows that tie, so only the first of them is left.
pub fn in_as_of_join(join: AsOfJoin) -> Result<LogicalPlan> {
    let keys =
        join.on.iter().map(|(_, right)| right).chain([&join.match_condition.right]).cloned().unique().collect_vec();
    let mut breakers = tie_breakers(join.right.schema(), &[]);
    breakers.retain(|breaker| !keys.contains(&breaker.expr));
    if breakers.is_empty() {
        return Ok(LogicalPlan::AsOfJoin(join));
    }
    let place = Expr::WindowFunction(row_number(keys, breakers)).alias("#tie");
    let numbered = LogicalPlan::Window(Window::try_new(vec![place], join.right.clone())?);
    let firsts = LogicalPlan::Filter(Filter::try_new(named("#tie").eq(lit(1_u64)), Arc::new(numbered))?);
    let right = Arc::new(project(firsts, columns(join.right.schema()))?);
    Ok(LogicalPlan::AsOfJoin(AsOfJoin { right, ..join }))
}

pub fn in_aggregate(mut aggregate: Aggregate, inherited: &[SortExpr]) -> Result<LogicalPlan> {
    let mut breakers = tie_breakers(aggregate.input.schema(), inherited);
    breakers.retain(|breaker| !aggregate.group_expr.contains(&breaker.expr));
    for expr in &mut aggregate.aggr_expr {
        let Expr::AggregateFunction(mut call) = expr.clone().unalias_nested().data else { continue };
        if let Some(mut first) = picks::as_first_value(&call.func, &call.params.args, call.params.filter.as_deref()) {
            first.params.order_by = then_by(first.params.order_by, call.params.order_by);
            call = first;
        }
        let params = &mut call.params;
        if call.func.name() == "any_value" {
            call.func = least();
            params.order_by.clear();
        } else if SEE_ORDER.contains(&call.func.name()) {
            let own = std::mem::take(&mut params.order_by);
            params.order_by = if params.distinct {
                total_order(own, [params.args[0].clone()])
            } else {
                then_by(own, breakers.clone())
            };
        } else {
            continue;
        }
        let name = expr.schema_name().to_string();
        *expr = Expr::AggregateFunction(call).alias(name);
    }
    // One whole row of each group is found quicker by the operator for that.
    if first_rows_of(&aggregate).is_none() {
        for expr in &mut aggregate.aggr_expr {
            if let Expr::AggregateFunction(call) = expr.clone().unalias_nested().data
                && (!call.params.distinct || is_sorted_by_value(&call.params))
                && let Some(unsorted) = without_sort(&call, aggregate.input.schema())
            {
                let name = expr.schema_name().to_string();
                *expr = unsorted.alias(name);
            }
        }
    }
    Ok(LogicalPlan::Aggregate(aggregate))
}

/// By the value itself, or by what it is the text of.
fn is_sorted_by_value(call: &AggregateFunctionParams) -> bool {
    let forms = || std::iter::successors(call.args.first(), |value| as_text::source(value));
    call.order_by.iter().all(|key| forms().contains(&key.expr))
}

/// Functions that count rows get a total order. Those for which tied rows are peers keep theirs, in a window above.
fn in_window(window: Window, breakers: &[SortExpr]) -> Result<LogicalPlan> {
    let make_total = |mut call: Box<WindowFunction>, name: String| {
        let params = &mut call.params;
        let breakers = breakers.iter().filter(|breaker| !params.partition_by.contains(&breaker.expr)).cloned();
        params.order_by = then_by(std::mem::take(&mut params.order_by), breakers);
        Expr::WindowFunction(call).alias(name)
    };
    let (mut total, mut by_peers, mut sorter) = (Vec::new(), Vec::new(), None);
    for expr in &window.window_expr {
        let Expr::WindowFunction(mut call) = expr.clone().unalias_nested().data else {
            return plan_err!("{expr} is not a window function");
        };
        check_count(&call)?;
        let mut expr = expr.clone();
        let any_value = (call.fun.name() == "any_value").then(least);
        let aggregate = any_value.or_else(|| sliding::replacement(&call, window.input.schema()));
        if let Some(function) = aggregate.map(Into::into).or_else(|| skipping_nulls::replacement(&call)) {
            call.fun = function;
            let name = expr.schema_name().to_string();
            expr = Expr::WindowFunction(call.clone()).alias(name);
        }
        if let WindowFunctionDefinition::AggregateUDF(function) = &call.fun
            && let Some(mut first) = picks::as_first_value(function, &call.params.args, call.params.filter.as_deref())
        {
            first.params.order_by = then_by(first.params.order_by, breakers.iter().cloned());
            if let Some(Expr::AggregateFunction(unsorted)) = without_sort(&first, window.input.schema()) {
                (call.fun, call.params.distinct) = (unsorted.func.into(), false);
                (call.params.args, call.params.filter) = (unsorted.params.args, unsorted.params.filter);
                let name = expr.schema_name().to_string();
                expr = Expr::WindowFunction(call.clone()).alias(name);
            }
        }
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
            let count = row_number(call.params.partition_by, call.params.order_by);
            sorter = Some(make_total(count, "#sorter".to_owned()));
        }
        by_peers.push(expr);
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

/// DataFusion would take a NULL for 0, and count back from the end.
fn check_count(call: &WindowFunction) -> Result<()> {
    match (call.fun.name(), call.params.args.get(1).and_then(Expr::as_literal)) {
        (name @ ("lag" | "lead"), Some(count)) if count.is_null() => plan_err!("the offset of {name} must not be NULL"),
        ("nth_value", Some(place)) if place.to_string().starts_with('-') => plan_err!("nth_value counts from 1"),
        _ => Ok(()),
    }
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

fn row_number(partition_by: Vec<Expr>, order_by: Vec<SortExpr>) -> Box<WindowFunction> {
    let mut call = WindowFunction::new(row_number_udwf(), Vec::new());
    (call.params.partition_by, call.params.order_by, call.params.window_frame) =
        (partition_by, order_by, rows_so_far());
    Box::new(call)
}

fn rows_so_far() -> WindowFrame {
    let unbounded = WindowFrameBound::Preceding(None::<u64>.into());
    WindowFrame::new_bounds(WindowFrameUnits::Rows, unbounded, WindowFrameBound::CurrentRow)
}

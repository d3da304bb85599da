//! Refuses what cannot be repeated, and makes arithmetic exact.

use arrow::array::timezone::Tz;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Volatility, WindowFunctionDefinition};

use super::arithmetic::checked;
use super::functions::canonical;
use super::intervals::{by_length, shift_by_duration};
use crate::rewrite::{aliased, columns, keeping_names, project};

/// It must run before constants are folded.
pub fn apply(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewritten = plan.transform_up_with_subqueries(|node| {
        let schema = merge_schema(&node.inputs());
        let node = keeping_names(node, |expr| {
            let place = place(&expr);
            expr.transform_up(|expr| rewrite(expr, &schema, &place).map(Transformed::yes))
        })?;
        canonical_results(node.data).map(Transformed::yes)
    })?;
    Ok(rewritten.data)
}

fn place(expr: &Expr) -> String {
    match expr {
        Expr::Alias(alias) if alias.name.starts_with('#') => place(&alias.expr),
        Expr::Alias(alias) => format!("column {}", alias.name),
        other => crate::explain::text(other),
    }
}

fn rewrite(expr: Expr, schema: &DFSchema, place: &str) -> Result<Expr> {
    check(&expr)?;
    let makes_a_value = matches!(
        expr,
        Expr::BinaryExpr(_) | Expr::Negative(_) | Expr::ScalarFunction(_) | Expr::Cast(_) | Expr::TryCast(_)
    );
    let is_from_exact = matches!(&expr, Expr::Cast(cast)
        if cast.expr.get_type(schema).is_ok_and(|from| from.is_integer() || from.is_decimal()));
    let is_new_float = makes_a_value && !is_from_exact && expr.get_type(schema).is_ok_and(|t| t.is_floating());
    let expr = checked(shift_by_duration(by_length(expr, schema)?, schema), schema, place)?;
    Ok(if is_new_float { canonical(expr) } else { expr })
}

fn check(expr: &Expr) -> Result<()> {
    let aggregate = match expr {
        Expr::ScalarFunction(call)
            if call.func.signature().volatility == Volatility::Volatile || call.name() == "version" =>
        {
            return plan_err!("{}() is refused, because it would not give the same answer twice", call.name());
        }
        Expr::ScalarFunction(call) if call.name() == "timezone" => {
            let zone = call.args[0].as_literal().and_then(|zone| zone.try_as_str().flatten());
            return Ok(zone.map(str::parse::<Tz>).transpose().map(drop)?);
        }
        Expr::Placeholder(parameter) => return plan_err!("the parameter {} has no value", parameter.id),
        Expr::AggregateFunction(call) => &call.func,
        Expr::WindowFunction(call) => match &call.fun {
            WindowFunctionDefinition::AggregateUDF(function) => function,
            WindowFunctionDefinition::WindowUDF(_) => return Ok(()),
        },
        _ => return Ok(()),
    };
    match aggregate.name() {
        name if name.starts_with("approx_") => plan_err!(
            "{name}() is refused, because its answer depends on the order of the rows: \
             count(DISTINCT ...), median and percentile_cont are exact"
        ),
        _ => Ok(()),
    }
}

/// An aggregate can make a NaN or a negative zero too.
fn canonical_results(node: LogicalPlan) -> Result<LogicalPlan> {
    let results = match &node {
        LogicalPlan::Aggregate(aggregate) => aggregate.aggr_expr.len(),
        LogicalPlan::Window(window) => window.window_expr.len(),
        _ => 0,
    };
    let schema = node.schema().clone();
    let first = schema.fields().len() - results;
    let is_float = |index: usize| index >= first && schema.field(index).data_type().is_floating();
    if !(first..first + results).any(is_float) {
        return Ok(node);
    }
    let exprs = columns(&schema).into_iter().enumerate();
    let exprs = exprs.map(|(index, column)| if is_float(index) { canonical(column) } else { column });
    project(node, aliased(exprs.collect(), &schema))
}

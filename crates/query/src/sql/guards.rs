//! Makes the left side of AND and OR guard the right side, row by row.
//!
//! DataFusion skips the right side only in some batches, so `n <> 0 AND 9 // n > 1` would fail or not as the rows
//! happened to be dealt. A CASE decides for each row.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::utils::{conjunction, merge_schema, split_conjunction_owned};
use datafusion::logical_expr::{BinaryExpr, Case, Expr, ExprSchemable, LogicalPlan, Operator, binary_expr, case, lit};

use super::arithmetic::{cast_is_risky, may_be_exact_zero};
use super::functions::is_total;
use crate::rewrite::{keeping_names, size};

const TOTAL_FUNCTIONS: [&str; 11] = [
    "lower",
    "upper",
    "left",
    "character_length",
    "starts_with",
    "ends_with",
    "contains",
    "coalesce",
    super::coalesce::NAME,
    "key",
    "in_days",
];
/// They have a value for every time, which is their second argument.
const TOTAL_FOR_TIMES: [&str; 5] = ["date_trunc", "date_bin", "time_bucket", "date_part", "timezone"];

/// The optimizer would undo it, so this runs last.
pub fn apply(plan: LogicalPlan) -> Result<LogicalPlan> {
    let guarded = plan.transform_up_with_subqueries(|node| {
        let schema = merge_schema(&node.inputs());
        match node {
            LogicalPlan::Filter(_) => node.map_expressions(|expr| guard_filter(expr, &schema).map(Transformed::yes)),
            LogicalPlan::Join(mut join) => {
                let filter = join.filter.take().map(|test| guard_filter(test, &schema)).transpose()?;
                let mut node =
                    LogicalPlan::Join(join).map_expressions(|key| key.transform_up(|part| guard(part, &schema)))?.data;
                if let LogicalPlan::Join(join) = &mut node {
                    join.filter = filter;
                }
                Ok(Transformed::yes(node))
            }
            _ => keeping_names(node, |expr| expr.transform_up(|expr| guard(expr, &schema))),
        }
    })?;
    Ok(guarded.data)
}

/// Tests that cannot fail go first, and guard all the others. So it changes no outcome to skip the rows that one of them
/// turns away, which a map does where the heads of runs allow it.
fn guard_filter(predicate: Expr, schema: &DFSchema) -> Result<Expr> {
    let (risky, safe): (Vec<_>, Vec<_>) =
        split_conjunction_owned(predicate).into_iter().partition(|test| can_fail(test, schema));
    let mut risky: Vec<_> =
        risky.into_iter().map(|test| Ok(test.transform_up(|part| guard(part, schema))?.data)).collect::<Result<_>>()?;
    let guarded = risky.pop().map(|last| {
        // A NULL turns a row away too.
        let turns_away = |test: Expr| (Box::new(test.is_not_true()), Box::new(lit(false)));
        let guards = Vec::from_iter(conjunction(safe.clone()).into_iter().chain(risky).map(turns_away));
        if guards.is_empty() { last } else { Expr::Case(Case::new(None, guards, Some(Box::new(last)))) }
    });
    Ok(conjunction(safe.into_iter().chain(guarded)).expect("a filter has a test"))
}

fn guard(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let (left, op, right) = match expr {
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::And | Operator::Or), right })
            if can_fail(&right, schema) =>
        {
            (*left, op, *right)
        }
        other => return Ok(Transformed::no(other)),
    };
    let decides = op == Operator::Or;
    let mut guarded = case(left.clone()).when(lit(decides), lit(decides));
    // A NULL on the left needs one side twice. Repeating the longer one would double with each level of nesting.
    let guarded = if size(&left) < size(&right) {
        guarded.otherwise(binary_expr(left, op, right))
    } else {
        guarded.when(lit(!decides), right.clone()).otherwise(binary_expr(lit(ScalarValue::Boolean(None)), op, right))
    };
    guarded.map(Transformed::yes)
}

/// Whatever is not known to work for every value is taken to fail for some.
pub fn can_fail(expr: &Expr, schema: &DFSchema) -> bool {
    expr.exists(|part| Ok(!top_is_total(part, schema))).unwrap_or(true)
}

/// The same, while constants have yet to be folded.
pub fn can_fail_for_some_row(expr: &Expr, schema: &DFSchema) -> bool {
    let walk = expr.apply(|part| {
        Ok(match part {
            _ if top_is_total(part, schema) => TreeNodeRecursion::Continue,
            _ if part.any_column_refs() || part.contains_outer() => TreeNodeRecursion::Stop,
            _ => TreeNodeRecursion::Jump,
        })
    });
    !walk.is_ok_and(|end| end != TreeNodeRecursion::Stop)
}

fn top_is_total(part: &Expr, schema: &DFSchema) -> bool {
    use Operator::{And, Divide, Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, NotEq, Or};
    match part {
        Expr::Column(_)
        | Expr::OuterReferenceColumn(..)
        | Expr::Literal(..)
        | Expr::Alias(_)
        | Expr::ScalarSubquery(_) => true,
        Expr::Not(_) | Expr::IsNull(_) | Expr::IsNotNull(_) | Expr::IsTrue(_) | Expr::IsNotTrue(_) => true,
        Expr::IsFalse(_) | Expr::IsNotFalse(_) | Expr::Between(_) | Expr::InList(_) | Expr::Case(_) => true,
        Expr::Like(like) => like.pattern.as_literal().is_some(),
        Expr::BinaryExpr(binary) => match binary.op {
            And | Or | Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom => true,
            Divide if may_be_exact_zero(&binary.right, schema) => false,
            _ => part.get_type(schema).is_ok_and(|result| result.is_floating()),
        },
        Expr::Cast(cast) => cast.expr.get_type(schema).is_ok_and(|from| cast_is_total(&from, cast.field.data_type())),
        Expr::ScalarFunction(call) => call_is_total(call),
        _ => false,
    }
}

fn call_is_total(call: &ScalarFunction) -> bool {
    // A unit, a width or a zone that comes from a column may be a wrong one.
    let is_fixed = |(place, arg): (usize, &Expr)| place == 1 || !arg.any_column_refs();
    is_total(&call.func)
        || TOTAL_FUNCTIONS.contains(&call.name())
        || (TOTAL_FOR_TIMES.contains(&call.name()) && call.args.iter().enumerate().all(is_fixed))
}

fn cast_is_total(from: &DataType, to: &DataType) -> bool {
    let is_time = |it: &DataType| matches!(it, DataType::Timestamp(..) | DataType::Date32);
    (from.is_string() && to.is_string())
        || (is_time(from) && is_time(to))
        || (from.is_numeric() && to.is_numeric() && !cast_is_risky(from, to))
}

//! Refuses what cannot be repeated, and makes arithmetic exact.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::functions::regex::regexp_like;
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Cast, Expr, ExprSchemable, LogicalPlan, Operator, TryCast, Volatility,
    WindowFunctionDefinition, lit,
};

use super::arithmetic::checked;
use super::functions::canonical;
use super::kernel::try_constants;
use super::time::{self, intervals};
use super::{SESSION, as_text, coalesce, nested_cases, numbers, strings};
use crate::rewrite::{aliased, columns, keeping_names, project};

/// Of the expression that an error names.
const PLACE_LETTERS_MAX: usize = 200;

/// What `trim` takes off, as in DuckDB: Unicode's spaces, such as a spreadsheet's no-break space, but not tabs.
const SPACES: &str = " \u{a0}\u{1680}\u{2000}\u{2001}\u{2002}\u{2003}\u{2004}\u{2005}\u{2006}\u{2007}\u{2008}\u{2009}\
                      \u{200a}\u{202f}\u{205f}\u{3000}";

/// It must run before constants are folded.
pub fn apply(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewritten = plan.transform_up_with_subqueries(|node| {
        let schema = merge_schema(&node.inputs());
        let node = keeping_names(node, |expr| {
            let place: Arc<str> = place(&expr).chars().take(PLACE_LETTERS_MAX).collect::<String>().into();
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

fn rewrite(expr: Expr, schema: &DFSchema, place: &Arc<str>) -> Result<Expr> {
    use Operator::{RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch};
    check(&expr)?;
    time::zones::check(&expr, schema)?;
    if nested_cases::is_typed_part(&expr, schema)? {
        return Ok(expr);
    }
    if let Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field }) = &expr
        && field.data_type().is_nested()
        && cuts_fractions(&expr.get_type(schema)?, field.data_type())
    {
        return plan_err!("not supported: a cast of fractions in a list or a row to integers: cast each by itself");
    }
    let expr = match &expr {
        Expr::Cast(_) | Expr::TryCast(_) => as_text::rewrite(&expr, schema)?.unwrap_or(expr),
        Expr::Like(like) => Expr::Like(strings::with_plain_backslashes(like.clone())),
        Expr::ScalarFunction(call) => replacement(call, schema)?.unwrap_or(expr),
        Expr::BinaryExpr(BinaryExpr { left, .. }) if is_of_grouping_bits(left) => expr,
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::BitwiseShiftLeft, right }) => {
            numbers::SHIFT_LEFT.call(vec![*left.clone(), *right.clone()])
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::BitwiseShiftRight, right }) => {
            numbers::SHIFT_RIGHT.call(vec![*left.clone(), *right.clone()])
        }
        // The optimizer would write the operator as a LIKE that means something else. It leaves a bounded call alone.
        Expr::BinaryExpr(BinaryExpr {
            left,
            op: op @ (RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch),
            right,
        }) => {
            let flags = matches!(op, RegexIMatch | RegexNotIMatch).then(|| lit("i"));
            let test = regexp_like().call([*left.clone(), *right.clone()].into_iter().chain(flags).collect());
            if matches!(op, RegexMatch | RegexIMatch) { test } else { !test }
        }
        Expr::BinaryExpr(BinaryExpr { op: Operator::And | Operator::Or, .. }) => return Ok(expr),
        _ => expr,
    };
    let makes_a_value = matches!(
        expr,
        Expr::BinaryExpr(_) | Expr::Negative(_) | Expr::ScalarFunction(_) | Expr::Cast(_) | Expr::TryCast(_)
    );
    let is_from_exact = matches!(&expr, Expr::Cast(cast)
        if cast.expr.get_type(schema).is_ok_and(|from| from.is_integer() || from.is_decimal()));
    let is_new_float = makes_a_value && !is_from_exact && expr.get_type(schema).is_ok_and(|t| t.is_floating());
    let expr = time::end_of_day::rewrite(expr, schema)?;
    let expr = checked(intervals::rewrite(expr, schema)?, schema, place)?;
    Ok(if is_new_float { canonical(expr) } else { expr })
}

/// `grouping()` picks its bits from up to 64, which have no sign.
fn is_of_grouping_bits(expr: &Expr) -> bool {
    matches!(expr, Expr::BinaryExpr(BinaryExpr { left, op: Operator::BitwiseAnd, .. })
        if left.try_as_col().is_some_and(|column| column.name == Aggregate::INTERNAL_GROUPING_ID))
}

/// Arrow's cast would, where SQL rounds.
fn cuts_fractions(from: &DataType, to: &DataType) -> bool {
    match (from, to) {
        (DataType::List(from), DataType::List(to)) => cuts_fractions(from.data_type(), to.data_type()),
        (DataType::Struct(from), DataType::Struct(to)) => {
            from.iter().zip(to).any(|(from, to)| cuts_fractions(from.data_type(), to.data_type()))
        }
        _ => (from.is_floating() || from.is_decimal()) && to.is_integer(),
    }
}

fn replacement(call: &ScalarFunction, schema: &DFSchema) -> Result<Option<Expr>> {
    try_constants(call, schema)?;
    let mut args = call.args.clone();
    match (call.name(), &mut args[..]) {
        ("btrim" | "ltrim" | "rtrim", [text]) => {
            let spaces = lit(SPACES).cast_to(&text.get_type(schema)?, schema)?;
            args.push(spaces);
        }
        ("regexp_replace", [_, pattern, replacement, ..]) => {
            let kind_of_text = replacement.get_type(schema)?;
            *replacement =
                strings::regexp_replacement(std::mem::take(replacement), pattern)?.cast_to(&kind_of_text, schema)?;
        }
        // A NULL among the items matches nothing, and need not be matched.
        ("array_has_all" | "array_has_any" | "array_intersect", [_, items]) if items.get_type(schema)?.is_nested() => {
            *items = SESSION.scalar_functions()["array_compact"].call(vec![std::mem::take(items)]);
        }
        // DataFusion panics on a length below zero.
        ("lpad" | "rpad", [_, length, ..]) => {
            *length = numbers::AT_LEAST_ZERO.call(vec![std::mem::take(length)]);
        }
        ("round", [value, _]) if value.get_type(schema)?.is_floating() => {
            return Ok(Some(numbers::ROUND.call(args)));
        }
        ("trunc", [value, _]) if value.get_type(schema)?.is_floating() => {
            return Ok(Some(numbers::TRUNCATE_FLOAT.call(args)));
        }
        ("coalesce" | "nvl", [Expr::ScalarFunction(inner), others @ ..])
            if matches!(inner.name(), "coalesce" | "nvl") =>
        {
            let flat = ScalarFunction::new_udf(inner.func.clone(), [&inner.args[..], others].concat());
            return Ok(replacement(&flat, schema)?.or(Some(Expr::ScalarFunction(flat))));
        }
        ("coalesce" | "nvl", args) if coalesce::is_long(args) => return Ok(Some(coalesce::of(args.to_vec()))),
        ("array_to_string", args) => {
            let result = Expr::ScalarFunction(call.clone()).get_type(schema)?;
            return as_text::joined(args, schema)?.cast_to(&result, schema).map(Some);
        }
        (name, args) => {
            let of_times = || time::plain_truncation(call, schema).or_else(|| time::with_our_parser(call, schema));
            let Some(ours) = strings::in_place_of(name, args) else { return Ok(of_times()) };
            // What stands around the call was typed for the kind of text that it gave.
            let result = Expr::ScalarFunction(call.clone()).get_type(schema)?;
            return ours.cast_to(&result, schema).map(Some);
        }
    }
    Ok(Some(call.func.call(args)))
}

fn check(expr: &Expr) -> Result<()> {
    let aggregate = match expr {
        Expr::ScalarFunction(call)
            if call.func.signature().volatility == Volatility::Volatile || call.name() == "version" =>
        {
            return plan_err!("{}() is refused, because it would not give the same answer twice", call.name());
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

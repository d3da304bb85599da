//! A mean or quotient of exact numbers is a DOUBLE here and a `numeric` in PostgreSQL, whose halves never round down.
//! A query that rounds or compares one is planned a second time, with decimals in their place.

use std::ops::ControlFlow;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr::{InSubquery, SetComparison};
use datafusion::logical_expr::utils::{grouping_set_to_exprlist, merge_schema};
use datafusion::logical_expr::{Cast, Distinct, Expr, ExprSchemable, LogicalPlan, Operator, TryCast, cast};
use datafusion::sql::sqlparser::ast;

use super::digits::{QUOTIENT, SURE_DIGITS, places_written, widest};
use super::numeric::by_sure_digits;
use crate::rewrite::{aliased, columns, keeping_names, project};
use crate::sql::kernel::{IDENTITY, Kernel};
use crate::sql::planner::quoted;
use crate::sql::repairs::calls_grouping;
use crate::sql::spellings::call_of;

/// It takes a mean's sum, its count and the mean itself, of which the planner keeps what fits their type.
pub const MEAN: Kernel = Kernel { name: "#mean", ..IDENTITY };

/// Any other function of a row or a list may compare its parts.
const ONLY_MOVE_ITEMS: [&str; 5] = ["struct", "make_array", "array_element", "get_field", "array_length"];

/// The values whose last digits decide something in this part of a plan: they are rounded, compared, or keys.
pub(super) fn deciding(node: &LogicalPlan, schema: &DFSchema) -> Result<Vec<Expr>> {
    let mut all = keys_of(node);
    node.apply_expressions(|expr| {
        expr.apply(|part| {
            all.extend(rounded(part).into_iter().chain(compared(part)).chain(matched(part, schema)).cloned());
            if let Expr::InSubquery(InSubquery { subquery, .. }) | Expr::SetComparison(SetComparison { subquery, .. }) =
                part
            {
                all.push(Expr::ScalarSubquery(subquery.clone()));
            }
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    Ok(all)
}

fn keys_of(node: &LogicalPlan) -> Vec<Expr> {
    match node {
        LogicalPlan::Aggregate(it) => grouping_set_to_exprlist(&it.group_expr).into_iter().flatten().cloned().collect(),
        LogicalPlan::Distinct(Distinct::All(input)) => columns(input.schema()),
        LogicalPlan::Distinct(Distinct::On(it)) => it.on_expr.clone(),
        LogicalPlan::Join(it) => it.on.iter().flat_map(|(left, right)| [left.clone(), right.clone()]).collect(),
        LogicalPlan::AsOfJoin(_) => node.expressions(),
        _ => Vec::new(),
    }
}

/// All the parts of a plain test, and otherwise none.
pub(super) fn compared(expr: &Expr) -> Vec<&Expr> {
    match expr {
        Expr::BinaryExpr(test) if test.op.negate().is_some() => vec![&test.left, &test.right],
        Expr::Between(test) => vec![&test.expr, &test.low, &test.high],
        Expr::InList(test) => test.list.iter().chain([&*test.expr]).collect(),
        _ => Vec::new(),
    }
}

/// The parts that it compares in other ways.
fn matched<'e>(expr: &'e Expr, schema: &DFSchema) -> Vec<&'e Expr> {
    let is_nested = |it: &Expr| it.get_type(schema).is_ok_and(|it| it.is_nested());
    match expr {
        Expr::Case(case) if case.expr.is_some() => {
            case.expr.as_deref().into_iter().chain(case.when_then_expr.iter().map(|it| &*it.0)).collect()
        }
        Expr::InSubquery(InSubquery { expr, .. }) | Expr::SetComparison(SetComparison { expr, .. }) => vec![expr],
        Expr::BinaryExpr(it) if it.op == Operator::Modulo => vec![&it.left, &it.right],
        Expr::ScalarFunction(call) if matches!(call.name(), "nullif" | "signum" | "sign") => call.args.iter().collect(),
        Expr::ScalarFunction(call) if call.args.iter().any(is_nested) && !ONLY_MOVE_ITEMS.contains(&call.name()) => {
            call.args.iter().collect()
        }
        Expr::BinaryExpr(it) if is_nested(&it.left) || is_nested(&it.right) => vec![&it.left, &it.right],
        Expr::AggregateFunction(call) if call.params.distinct || call.func.name() == "mode" => {
            call.params.args.iter().collect()
        }
        Expr::WindowFunction(call) => {
            call.params.partition_by.iter().chain(call.params.order_by.iter().map(|it| &it.expr)).collect()
        }
        _ => Vec::new(),
    }
}

pub(super) fn rounded(expr: &Expr) -> Option<&Expr> {
    match expr {
        Expr::ScalarFunction(call) if ["round", "trunc", "floor", "ceil", SURE_DIGITS.name].contains(&call.name()) => {
            call.args.first()
        }
        Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field }) => {
            (field.data_type().is_integer() || field.data_type().is_decimal()).then_some(expr)
        }
        _ => None,
    }
}

pub fn respell_means(statement: &mut ast::Statement) {
    _ = ast::visit_expressions_mut(statement, |expr| {
        if let ast::Expr::Function(mean) = expr
            && matches!(&*mean.name.to_string().to_lowercase(), "avg" | "mean")
        {
            let named =
                |name| ast::Expr::Function(ast::Function { name: ast::Ident::new(name).into(), ..mean.clone() });
            *expr = call_of(MEAN.name, ["sum", "count", "avg"].map(named));
        }
        ControlFlow::<()>::Continue(())
    });
}

/// `None` unless both are exact numbers, as one in quotes is.
pub fn quotient(dividend: &Expr, divisor: &Expr, schema: &DFSchema) -> Option<Expr> {
    let exact = |term: &Expr| match quoted(term)
        .filter(|it| it.trim().parse().is_ok_and(f64::is_finite))
        .and_then(places_written)
    {
        Some(places) => cast(term.clone(), widest(places)),
        None => term.clone(),
    };
    let terms = [dividend, divisor].map(exact);
    (QUOTIENT.types)(&[terms[0].get_type(schema).ok()?, terms[1].get_type(schema).ok()?])?;
    Some(QUOTIENT.call(terms.into()))
}

/// Gives the output the types that the client was told of. Only its text gives a decimal's nearest float.
pub fn with_types_of(plan: LogicalPlan, told: &DFSchema) -> Result<LogicalPlan> {
    let schema = plan.schema().clone();
    let types = schema.fields().iter().zip(told.fields()).map(|(own, told)| (own.data_type(), told.data_type()));
    let typed = |(column, (own, told)): (Expr, (&DataType, &DataType))| match own {
        _ if own == told => column,
        _ if own.is_decimal() && told.is_floating() => cast(cast(column, DataType::Utf8), told.clone()),
        _ => cast(column, told.clone()),
    };
    project(plan, aliased(columns(&schema).into_iter().zip(types).map(typed).collect(), &schema))
}

/// PostgreSQL rounds no float to places, so one that is rounded stands for a `numeric`, such as a stored mean.
pub fn of_floats(plan: LogicalPlan) -> Result<LogicalPlan> {
    let mended = plan.transform_up_with_subqueries(|node| {
        if calls_grouping(&node) {
            return Ok(Transformed::no(node));
        }
        let schema = merge_schema(&node.inputs());
        let mend = |expr: Expr| Ok(by_sure_digits(&expr, &schema).map_or(Transformed::no(expr), Transformed::yes));
        keeping_names(node, |expr| expr.transform_up(mend))
    });
    Ok(mended?.data)
}

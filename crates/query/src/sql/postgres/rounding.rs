//! A mean or quotient of exact numbers is a DOUBLE here and a `numeric` in PostgreSQL, whose halves never round down.
//! A query that rounds one is planned a second time, with decimals in their place.

use std::ops::ControlFlow;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, LogicalPlan, TryCast, cast};
use datafusion::sql::sqlparser::ast;

use super::digits::{QUOTIENT, SURE_DIGITS};
use super::numeric::by_sure_digits;
use crate::rewrite::{aliased, columns, keeping_names, project};
use crate::sql::kernel::{IDENTITY, Kernel};
use crate::sql::repairs::calls_grouping;
use crate::sql::spellings::call_of;

/// It takes a mean's sum, its count and the mean itself, of which the planner keeps what fits their type.
pub const MEAN: Kernel = Kernel { name: "#mean", ..IDENTITY };

/// The places at which a float loses digits.
pub fn rounded_floats(plan: &LogicalPlan) -> Result<usize> {
    let mut count = 0;
    plan.apply_with_subqueries(|node| {
        let schema = merge_schema(&node.inputs());
        node.apply_expressions(|expr| {
            expr.apply(|part| {
                count +=
                    usize::from(rounded(part).is_some_and(|it| it.get_type(&schema).is_ok_and(|it| it.is_floating())));
                Ok(TreeNodeRecursion::Continue)
            })
        })
    })?;
    Ok(count)
}

fn rounded(expr: &Expr) -> Option<&Expr> {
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

/// `None` unless both are exact numbers.
pub fn quotient(dividend: &Expr, divisor: &Expr, schema: &DFSchema) -> Option<Expr> {
    (QUOTIENT.types)(&[dividend.get_type(schema).ok()?, divisor.get_type(schema).ok()?])?;
    Some(QUOTIENT.call(vec![dividend.clone(), divisor.clone()]))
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

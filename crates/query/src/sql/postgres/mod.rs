//! PostgreSQL's meanings, for the SQL that asks for them: see [`xorcast_model::postgres`].

mod digits;
pub mod numeric;
pub mod quotients;
pub mod rounding;

use std::ops::ControlFlow;

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, cast};
use datafusion::sql::sqlparser::ast;
use xorcast_model::postgres::{ANY_NUMERIC, CUT_TEXT};

pub use self::digits::SURE_DIGITS;
use self::digits::widest;
use super::dialect;
use super::kernel::{IDENTITY, Kernel};
use super::spellings::call_of;

/// It stays around its cast until [`numeric::mend_uses`].
pub const NUMERIC: Kernel = Kernel { name: "#numeric", ..IDENTITY };
pub const NUMERIC_LIST: Kernel = Kernel { name: "#numeric_list", ..IDENTITY };
pub const WITH_PLACES: Kernel = Kernel { name: "#with_places", ..IDENTITY };
/// A percentile has only the places of its values.
const PERCENTILE_PLACES: i8 = 3;

pub fn respell_cast(expr: &mut ast::Expr) {
    if let ast::Expr::Cast { expr: list, data_type: data_type @ ast::DataType::Array(_), .. } = expr
        && data_type.to_string().starts_with(ANY_NUMERIC)
    {
        *expr = call_of(NUMERIC_LIST.name, [*list.clone()]);
    }
    let ast::Expr::Cast { expr: value, data_type: ast::DataType::Custom(name, modifiers), .. } = expr else { return };
    *expr = match (name.to_string().as_str(), &modifiers[..]) {
        (ANY_NUMERIC, []) => call_of(NUMERIC.name, [*value.clone()]),
        (ANY_NUMERIC, [digits, places @ ..])
            if let (Ok(digits), Ok(places), ..2) =
                (digits.parse(), places.first().map_or(Ok(0), |it| it.parse()), places.len()) =>
        {
            let exact = ast::DataType::Numeric(ast::ExactNumberInfo::PrecisionAndScale(digits, places));
            dialect::cast(call_of(SURE_DIGITS.name, [*value.clone()]), exact)
        }
        (CUT_TEXT, [length]) if length.parse::<u32>().is_ok() => {
            let length = ast::Expr::value(ast::Value::Number(length.clone(), false));
            call_of("left", [dialect::cast(*value.clone(), ast::DataType::Varchar(None)), length])
        }
        _ => return,
    };
}

pub fn as_written(sql: String) -> String {
    sql.replace(ANY_NUMERIC, "NUMERIC").replace(CUT_TEXT, "VARCHAR")
}

/// A type has one number of places, where each of PostgreSQL's values has its own. This mends the calls that show it.
pub fn respell_uses(query: &mut ast::Query) {
    _ = ast::visit_expressions_mut(query, |expr| {
        if let ast::Expr::Function(call) = expr {
            ask_for_places(call);
        }
        ControlFlow::<()>::Continue(())
    });
}

fn ask_for_places(call: &mut ast::Function) {
    let ast::FunctionArguments::List(list) = &mut call.args else { return };
    let args = list.args.iter_mut().filter_map(|arg| match arg {
        ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(it)) => Some(it),
        _ => None,
    });
    let mut args = call.within_group.iter_mut().map(|it| &mut it.expr).chain(args);
    let (value, places) = match (call.name.to_string().to_lowercase().as_str(), args.next(), args.next()) {
        ("median" | "quantile_cont" | "percentile_cont", Some(value), _) => {
            (value, ast::Expr::value(ast::Value::Number(PERCENTILE_PLACES.to_string(), false)))
        }
        ("round" | "trunc", Some(value), Some(places @ ast::Expr::Value(_))) => (value, places.clone()),
        _ => return,
    };
    *value = call_of(WITH_PLACES.name, [std::mem::replace(value, dialect::text("")), places]);
}

/// What a call of one of this file's kernels stands for.
pub fn plan_call(name: &str, args: &mut [Expr], schema: &DFSchema, is_recursive: bool) -> Result<Option<Expr>> {
    Ok(Some(match args {
        [value] if name == NUMERIC.name => numeric::of(std::mem::take(value), schema, is_recursive),
        [sum, count, mean] if name == rounding::MEAN.name => {
            rounding::quotient(sum, count, schema).unwrap_or_else(|| std::mem::take(mean))
        }
        [list] if name == NUMERIC_LIST.name => numeric::of_items(std::mem::take(list), schema)?,
        [value] if name == SURE_DIGITS.name && !value.get_type(schema).is_ok_and(|it| it.is_floating()) => {
            std::mem::take(value)
        }
        [value, places] if name == WITH_PLACES.name => match (value.get_type(schema), places.as_literal()) {
            (Ok(DataType::Decimal128(_, own)), Some(&ScalarValue::Int64(Some(wanted)))) if wanted > own.into() => {
                cast(std::mem::take(value), widest(wanted as usize))
            }
            _ => std::mem::take(value),
        },
        _ => return Ok(None),
    }))
}

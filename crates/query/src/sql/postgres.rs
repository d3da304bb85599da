//! PostgreSQL's meanings, for the SQL that asks for them: see [`xorcast_model::postgres`].

use std::ops::ControlFlow;
use std::sync::Arc;

use arrow::array::{AsArray, StringArray};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Float64Type};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::functions::string::expr_fn::rtrim;
use datafusion::logical_expr::{Expr, ExprSchemable, cast, lit};
use datafusion::sql::sqlparser::ast;
use xorcast_model::postgres::{ANY_NUMERIC, CUT_TEXT};

use super::dialect;
use super::kernel::{IDENTITY, Kernel};
use super::planner::quoted;
use super::spellings::call_of;

pub const NUMERIC: Kernel = Kernel { name: "#numeric", ..IDENTITY };
pub const NUMERIC_TEXT: Kernel = Kernel { name: "#numeric_text", ..IDENTITY };
pub const WITH_PLACES: Kernel = Kernel { name: "#with_places", ..IDENTITY };
/// A float becomes a `numeric` by the digits that it is sure of, so 1.005 is not below a half.
pub const SURE_DIGITS: Kernel = Kernel {
    name: "#sure_digits",
    takes: "a float",
    types: |args| Some((args.to_vec(), DataType::Utf8)),
    compute: |args| {
        let digits = if *args.arrays[0].data_type() == DataType::Float32 { f32::DIGITS } else { f64::DIGITS };
        let floats = arrow::compute::cast(&args.arrays[0], &DataType::Float64)?;
        let spell = |float: f64| format!("{float:.0$e}", digits as usize - 1).parse().unwrap_or(float).to_string();
        Ok(Arc::new(StringArray::from_iter(floats.as_primitive::<Float64Type>().iter().map(|it| it.map(spell)))))
    },
};
/// A product of three such values still has 11 digits before its point.
const UNKNOWN_PLACES: usize = 9;
/// A percentile has only the places of its values.
const PERCENTILE_PLACES: i8 = 3;

pub fn respell_cast(expr: &mut ast::Expr) {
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
    let as_text = |value: &mut ast::Expr| {
        let mut value = value;
        while let ast::Expr::Nested(inner) = value {
            value = inner;
        }
        if let ast::Expr::Function(call) = value
            && call.name.to_string() == NUMERIC.name
        {
            call.name = ast::Ident::new(NUMERIC_TEXT.name).into();
        }
    };
    _ = ast::visit_expressions_mut(query, |expr| {
        match expr {
            ast::Expr::Cast { expr, data_type: ast::DataType::Text | ast::DataType::Varchar(_), .. } => as_text(expr),
            ast::Expr::BinaryOp { left, op: ast::BinaryOperator::StringConcat, right } => {
                [left, right].into_iter().for_each(|it| as_text(it))
            }
            ast::Expr::Function(call) => ask_for_places(call),
            _ => {}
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
pub fn plan_call(name: &str, args: &mut [Expr], schema: &DFSchema) -> Option<Expr> {
    Some(match args {
        // A quoted constant that it meets gets its type, and must not be rounded.
        [value] if name == NUMERIC.name => match (value.get_type(schema), std::mem::take(value)) {
            (Ok(DataType::Decimal128(_, own)), value) => cast(value, widest(UNKNOWN_PLACES.max(own.max(0) as usize))),
            (Ok(whole), value) if whole.is_integer() => cast(value, widest(UNKNOWN_PLACES)),
            (_, value) => as_numeric(value, schema).0,
        },
        [value] if name == SURE_DIGITS.name && !value.get_type(schema).is_ok_and(|it| it.is_floating()) => {
            std::mem::take(value)
        }
        [value] if name == NUMERIC_TEXT.name => match as_numeric(std::mem::take(value), schema) {
            (value, Places::Own) => cast(value, DataType::Utf8),
            (value, Places::Unknown) => {
                ["0", "."].into_iter().fold(cast(value, DataType::Utf8), |text, end| rtrim(vec![text, lit(end)]))
            }
        },
        [value, places] if name == WITH_PLACES.name => match (value.get_type(schema), places.as_literal()) {
            (Ok(DataType::Decimal128(_, own)), Some(&ScalarValue::Int64(Some(wanted)))) if wanted > own.into() => {
                cast(std::mem::take(value), widest(wanted as usize))
            }
            _ => std::mem::take(value),
        },
        _ => return None,
    })
}

enum Places {
    Own,
    Unknown,
}

fn widest(places: usize) -> DataType {
    DataType::Decimal128(DECIMAL128_MAX_PRECISION, places.min(DECIMAL128_MAX_PRECISION.into()) as i8)
}

fn as_numeric(value: Expr, schema: &DFSchema) -> (Expr, Places) {
    let written = quoted(match &value {
        Expr::Cast(it) if !it.field.data_type().is_integer() => &it.expr,
        value => value,
    });
    let (wanted, places) =
        written.and_then(places_of).map_or((widest(UNKNOWN_PLACES), Places::Unknown), |it| (widest(it), Places::Own));
    match value.get_type(schema).unwrap_or(DataType::Null) {
        DataType::Decimal128(_, own) => (cast(value, widest(own.max(0) as usize)), Places::Own),
        exact if exact.is_decimal() => (value, Places::Own),
        whole if whole.is_integer() || whole.is_null() => (cast(value, widest(0)), Places::Own),
        float if float.is_floating() => (cast(cast(value, DataType::Utf8), wanted), places),
        _ => (cast(value, wanted), places),
    }
}

fn places_of(number: &str) -> Option<usize> {
    let (digits, exponent) = number.trim().split_once(['e', 'E']).unwrap_or((number.trim(), "0"));
    let places = digits.split_once('.').map_or(0, |(_, fraction)| fraction.len());
    Some(places.saturating_add_signed(exponent.parse::<isize>().ok()?.checked_neg()?))
}

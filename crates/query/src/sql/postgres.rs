//! PostgreSQL's meanings, for the SQL that asks for them: see [`xorcast_model::postgres`].

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::DFSchema;
use datafusion::logical_expr::{Expr, ExprSchemable, cast};
use datafusion::sql::sqlparser::ast;
use xorcast_model::postgres::{ANY_NUMERIC, CUT_TEXT};

use super::dialect;
use super::kernel::{IDENTITY, Kernel};
use super::planner::quoted;
use super::spellings::call_of;

pub const NUMERIC: Kernel = Kernel { name: "#numeric", ..IDENTITY };
/// A product of three such values still has 11 digits before its point.
const UNKNOWN_PLACES: usize = 9;
/// A percentile has only the places of its values.
const PLACES_MIN: i8 = 3;

pub fn respell_cast(expr: &mut ast::Expr) {
    let ast::Expr::Cast { expr: value, data_type: ast::DataType::Custom(name, modifiers), .. } = expr else { return };
    *expr = match (name.to_string().as_str(), &modifiers[..]) {
        (ANY_NUMERIC, []) => call_of(NUMERIC.name, [*value.clone()]),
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

pub fn as_numeric(value: Expr, schema: &DFSchema) -> Expr {
    let widest = |places: usize| {
        DataType::Decimal128(
            DECIMAL128_MAX_PRECISION,
            places.clamp(PLACES_MIN as usize, DECIMAL128_MAX_PRECISION.into()) as i8,
        )
    };
    let written = quoted(
        if let Expr::Cast(it) = &value
            && !it.field.data_type().is_integer()
        {
            &it.expr
        } else {
            &value
        },
    );
    let places = written.and_then(places_of).unwrap_or(UNKNOWN_PLACES);
    match value.get_type(schema).unwrap_or(DataType::Null) {
        DataType::Decimal128(_, ..PLACES_MIN) => cast(value, widest(0)),
        exact if exact.is_decimal() => value,
        whole if whole.is_integer() => cast(value, widest(0)),
        float if float.is_floating() => cast(cast(value, DataType::Utf8), widest(places)),
        DataType::Null => cast(value, DataType::Decimal128(18, 3)),
        _ => cast(value, widest(places)),
    }
}

fn places_of(number: &str) -> Option<usize> {
    let (digits, exponent) = number.trim().split_once(['e', 'E']).unwrap_or((number.trim(), "0"));
    let places = digits.split_once('.').map_or(0, |(_, fraction)| fraction.len());
    Some(places.saturating_add_signed(exponent.parse::<isize>().ok()?.checked_neg()?))
}

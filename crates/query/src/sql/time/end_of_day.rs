//! A TIME may be 24:00, the end of a day's last interval. Arrow gives NULL for its parts.

use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, lit, when};

use super::TIME;
use super::clock::DAY_US;

/// Rewrites the top of `expr`, whose operands must have been given their types.
pub fn rewrite(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let (time, answer) = match &expr {
        Expr::ScalarFunction(call) if call.name() == "date_part" => {
            let part = call.args[0].as_literal().map(|part| part.to_string().to_lowercase()).unwrap_or_default();
            (
                &call.args[1],
                lit(if part == "epoch" {
                    86_400
                } else if part.starts_with('h') {
                    24
                } else {
                    0
                }),
            )
        }
        _ => return Ok(expr),
    };
    if time.get_type(schema).ok() != Some(TIME) {
        return Ok(expr);
    }
    let is_end = time.clone().eq(lit(ScalarValue::Time64Microsecond(Some(DAY_US))));
    when(is_end, answer.cast_to(&expr.get_type(schema)?, schema)?).otherwise(expr)
}

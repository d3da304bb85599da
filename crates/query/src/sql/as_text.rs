//! Casts to text that Arrow would spell otherwise than DuckDB and PostgreSQL do.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringArray};
use arrow::compute::cast_with_options;
use arrow::datatypes::{DataType, Float32Type, Float64Type};
use datafusion::common::format::DEFAULT_CAST_OPTIONS;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, TryCast};

use super::kernel::{Args, Kernel};

pub const SPELL: Kernel =
    Kernel { name: "as_text", takes: "a value", types: |args| Some((args.to_vec(), DataType::Utf8)), compute };

/// Rewrites the top of `expr`, whose operands must have been given their types.
pub fn rewrite(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    use DataType::{Float32, Float64, Time64, Timestamp};
    match expr {
        Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field })
            if field.data_type().is_string()
                && matches!(expr.get_type(schema)?, Float32 | Float64 | Time64(_) | Timestamp(..)) =>
        {
            SPELL.call(vec![*expr.clone()]).cast_to(field.data_type(), schema).map(Some)
        }
        _ => Ok(None),
    }
}

fn compute(args: &Args) -> Result<ArrayRef> {
    let values = &args.arrays[0];
    let texts: StringArray = match values.data_type() {
        DataType::Float32 => values.as_primitive::<Float32Type>().iter().map(|it| it.map(float)).collect(),
        DataType::Float64 => values.as_primitive::<Float64Type>().iter().map(|it| it.map(float)).collect(),
        DataType::Time64(_) => args.times(0)?.into_iter().map(|it| it.map(time_of_day)).collect(),
        _ => {
            let texts = cast_with_options(values, &DataType::Utf8, &DEFAULT_CAST_OPTIONS)?;
            texts.as_string::<i32>().iter().map(|it| it.map(timestamp)).collect()
        }
    };
    Ok(Arc::new(texts))
}

fn float(value: impl std::fmt::Debug) -> String {
    let text = format!("{value:?}").to_lowercase();
    match text.split_once('e').and_then(|(digits, power)| Some((digits, power.parse::<i32>().ok()?))) {
        Some((digits, power)) => format!("{digits}e{power:+03}"),
        None => text,
    }
}

/// It may be 24:00.
fn time_of_day(microseconds: i64) -> String {
    let (seconds, fraction) = (microseconds / 1_000_000, microseconds % 1_000_000);
    let clock = format!("{:02}:{:02}:{:02}.{fraction:06}", seconds / 3600, seconds / 60 % 60, seconds % 60);
    without_last_zeros(&clock).to_owned()
}

/// From `2027-01-05T10:15:00.500+01:00` to `2027-01-05 10:15:00.5+01`.
fn timestamp(text: &str) -> String {
    let (day, time) = text.split_once('T').unwrap_or((text, ""));
    let (clock, offset) = time.split_at(time.find(['+', '-', 'Z']).unwrap_or(time.len()));
    let offset = if offset == "Z" { "+00" } else { offset.strip_suffix(":00").unwrap_or(offset) };
    format!("{day} {}{offset}", without_last_zeros(clock))
}

fn without_last_zeros(clock: &str) -> &str {
    if clock.contains('.') { clock.trim_end_matches('0').trim_end_matches('.') } else { clock }
}

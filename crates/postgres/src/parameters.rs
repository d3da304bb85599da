//! Turns parameters into SQL literals, so that a job's SQL says all that it computes.

use std::error::Error;

use bytes::Buf;
use chrono::{DateTime, NaiveDate, NaiveDateTime, NaiveTime, Utc};
use pgwire::api::portal::{Format, Portal};
use pgwire::error::PgWireResult;
use postgres_types::{FromSql, Kind, Type};

use crate::{code, error};

type Outcome<T> = Result<T, Box<dyn Error + Send + Sync>>;

pub fn quoted(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

pub fn literals<S>(portal: &Portal<S>) -> PgWireResult<Vec<String>> {
    if matches!(&portal.parameter_format, Format::Individual(formats) if formats.len() != portal.parameters.len()) {
        return Err(error(code::PROTOCOL_VIOLATION, "the parameters and their formats differ in number"));
    }
    let literal = |(index, value): (usize, &Option<bytes::Bytes>)| {
        let kind = portal.statement.parameter_types.get(index).cloned().flatten().unwrap_or(Type::UNKNOWN);
        let text = value.as_deref().map(|bytes| match portal.parameter_format.is_binary(index) {
            true => text_of(&kind, bytes),
            false => Ok(str::from_utf8(bytes)?.to_owned()),
        });
        let literal = text.transpose().and_then(|text| literal(&kind, text.as_deref()));
        literal.map_err(|problem| error(code::INVALID_VALUE, format!("parameter ${}: {problem}", index + 1)))
    };
    portal.parameters.iter().enumerate().map(literal).collect()
}

/// Stands for a parameter whose value is not known yet.
pub fn null_of(kind: &Type) -> String {
    literal(kind, None).unwrap_or_else(|_| "NULL".into())
}

fn literal(kind: &Type, text: Option<&str>) -> Outcome<String> {
    let value = text.map_or("NULL".into(), quoted);
    let sql_type = match *kind {
        // As in PostgreSQL, such a literal takes the type that its place calls for.
        Type::UNKNOWN | Type::TEXT | Type::VARCHAR | Type::BPCHAR | Type::NAME => return Ok(value),
        // Clients choose the narrowest type that fits, and LIMIT takes only a plain number.
        Type::INT2 | Type::INT4 | Type::INT8 => match text {
            Some(text) => return Ok(format!("({})", text.trim().parse::<i64>()?)),
            None => "BIGINT",
        },
        Type::NUMERIC => match text.map(str::trim) {
            Some(text) if text.parse::<f64>()?.is_finite() => return Ok(format!("({text})")),
            Some(_) => "DOUBLE",
            None => "DECIMAL",
        },
        Type::BOOL => "BOOLEAN",
        Type::FLOAT4 => "REAL",
        Type::FLOAT8 => "DOUBLE",
        Type::DATE => "DATE",
        Type::TIME => "TIME",
        Type::TIMESTAMP => "TIMESTAMP",
        Type::TIMESTAMPTZ => "TIMESTAMPTZ",
        Type::INTERVAL if text.is_some() => return Ok(format!("INTERVAL {value}")),
        Type::INTERVAL => "INTERVAL",
        _ => return Err(unsupported(kind)),
    };
    Ok(format!("CAST({value} AS {sql_type})"))
}

fn unsupported(kind: &Type) -> Box<dyn Error + Send + Sync> {
    let advice = if matches!(kind.kind(), Kind::Array(_)) { ": write IN ($1, $2)" } else { "" };
    format!("the type {kind} is not supported{advice}").into()
}

fn text_of(kind: &Type, mut bytes: &[u8]) -> Outcome<String> {
    Ok(match *kind {
        Type::UNKNOWN | Type::TEXT | Type::VARCHAR | Type::BPCHAR | Type::NAME => str::from_utf8(bytes)?.to_owned(),
        Type::BOOL => bool::from_sql(kind, bytes)?.to_string(),
        Type::INT2 => i16::from_sql(kind, bytes)?.to_string(),
        Type::INT4 => i32::from_sql(kind, bytes)?.to_string(),
        Type::INT8 => i64::from_sql(kind, bytes)?.to_string(),
        Type::FLOAT4 => f32::from_sql(kind, bytes)?.to_string(),
        Type::FLOAT8 => f64::from_sql(kind, bytes)?.to_string(),
        Type::DATE => NaiveDate::from_sql(kind, bytes)?.to_string(),
        Type::TIME => NaiveTime::from_sql(kind, bytes)?.to_string(),
        Type::TIMESTAMP => NaiveDateTime::from_sql(kind, bytes)?.to_string(),
        Type::TIMESTAMPTZ => DateTime::<Utc>::from_sql(kind, bytes)?.to_rfc3339(),
        Type::INTERVAL => {
            let (microseconds, days, months) = (bytes.try_get_i64()?, bytes.try_get_i32()?, bytes.try_get_i32()?);
            format!("{months} months {days} days {microseconds} microseconds")
        }
        Type::NUMERIC => return Err("send a NUMERIC as text".into()),
        _ => return Err(unsupported(kind)),
    })
}

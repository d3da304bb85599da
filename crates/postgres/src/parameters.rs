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

pub struct Value {
    pub literal: String,
    /// The literal to take where a number is called for, if it came without a type and spells one.
    pub as_number: Option<String>,
}

pub fn values<S>(portal: &Portal<S>) -> PgWireResult<Vec<Value>> {
    if matches!(&portal.parameter_format, Format::Individual(formats) if formats.len() != portal.parameters.len()) {
        return Err(error(code::PROTOCOL_VIOLATION, "the parameters and their formats differ in number"));
    }
    let value = |(index, value): (usize, &Option<bytes::Bytes>)| {
        let kind = portal.statement.parameter_types.get(index).cloned().flatten().unwrap_or(Type::UNKNOWN);
        let text = value.as_deref().map(|bytes| match portal.parameter_format.is_binary(index) {
            true => text_of(&kind, bytes),
            false => Ok(str::from_utf8(bytes)?.to_owned()),
        });
        let value = text.transpose().and_then(|text| {
            let untyped = text.as_deref().filter(|_| kind == Type::UNKNOWN);
            let as_number = untyped.and_then(|text| literal(&Type::NUMERIC, Some(text)).ok());
            Ok(Value { literal: literal(&kind, text.as_deref())?, as_number })
        });
        value.map_err(|problem| error(code::INVALID_VALUE, format!("parameter ${}: {problem}", index + 1)))
    };
    portal.parameters.iter().enumerate().map(value).collect()
}

/// Stands for a parameter whose value is not known yet.
pub fn null_of(kind: &Type) -> Value {
    Value { literal: literal(kind, None).unwrap_or_else(|_| "NULL".into()), as_number: None }
}

fn literal(kind: &Type, text: Option<&str>) -> Outcome<String> {
    let value = text.map_or("NULL".into(), quoted);
    let sql_type = match *kind {
        // The engine reads such a literal as a time or a truth value, where its place calls for one.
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

//! Turns parameters into SQL literals, so that a job's SQL says all that it computes.

use std::error::Error;

use bytes::Buf;
use chrono::{DateTime, NaiveDate, NaiveDateTime, Utc};
use pgwire::api::portal::{Format, Portal};
use pgwire::error::PgWireResult;
use postgres_types::{FromSql, Kind, Type};
use sqlparser::dialect::GenericDialect;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, Tokenizer};

use crate::inference::Inferred;
use crate::{code, error, rows};

/// Enough to spell any `DOUBLE` exactly. Eight bytes could otherwise stand for 131,072 digits.
const NUMERIC_DIGITS_MAX: usize = 1_100;

/// A decimal with more places is a binary fraction by chance less than once in a million.
pub const EXACT_PLACES_MAX: usize = 9;
pub const DECIMAL_PLACES_MAX: usize = 38;
/// Of all of a statement's parameters, spelled out.
const LITERALS_BYTES_MAX: usize = 1 << 20;

type Outcome<T> = Result<T, Box<dyn Error + Send + Sync>>;

pub fn quoted(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

pub struct Value {
    pub literal: String,
    /// The literal to take where a number is called for, if it came without a type and spells one.
    pub as_number: Option<String>,
    /// It is a float so large that neighbouring whole numbers have become one.
    pub has_lost_digits: bool,
}

pub fn name(index: usize) -> String {
    format!("${}", index + 1)
}

/// Of a statement's parameters.
pub struct Types<'a> {
    pub given: &'a [Option<Type>],
    pub inferred: &'a Inferred,
}

impl Types<'_> {
    fn given(&self, index: usize) -> Option<&Type> {
        self.given.get(index)?.as_ref().filter(|kind| **kind != Type::UNKNOWN)
    }

    pub fn is_open(&self, index: usize) -> bool {
        self.given(index).or(self.inferred.get(&index)).is_none()
    }

    /// How its bytes are read.
    pub fn on_wire(&self, index: usize) -> Type {
        self.given(index).or(self.inferred.get(&index)).cloned().unwrap_or(Type::TEXT)
    }

    /// A text or a number that was given no type keeps none, whichever way it came: see [`crate::untyped`].
    fn in_sql(&self, index: usize) -> Type {
        let is_plain = |kind: &Type| {
            matches!(*kind, Type::TEXT | Type::INT2 | Type::INT4 | Type::INT8 | Type::NUMERIC | Type::FLOAT8)
        };
        let inferred = self.inferred.get(&index).filter(|kind| !is_plain(kind));
        self.given(index).or(inferred).cloned().unwrap_or(Type::UNKNOWN)
    }

    /// A time that came as text is read like a literal, in the zone of what it meets. So is what only may be an interval:
    /// a time can be taken from a time too.
    fn of_value(&self, index: usize, as_text: Option<&str>) -> Type {
        match (self.in_sql(index), as_text.filter(|_| self.given(index).is_none())) {
            (Type::TIMESTAMPTZ, Some(_)) => Type::UNKNOWN,
            (Type::INTERVAL, Some(text)) if may_be_time(text.trim()) => Type::UNKNOWN,
            (kind, _) => kind,
        }
    }

    /// JDBC's `setDate` gives no type, and adds its machine's offset. As in PostgreSQL, that counts only beside an instant.
    fn settle_offset(&self, index: usize, text: &str) -> String {
        match (day_with_offset(text), self.in_sql(index)) {
            (Some((day, _)), Type::DATE | Type::TIMESTAMP) => day.to_owned(),
            (Some((day, offset)), Type::TIMESTAMPTZ) => format!("{day} 00:00:00{offset}"),
            _ => without_idle_offset(self.given(index), text).to_owned(),
        }
    }

    /// A client that is told `numeric` writes out all of a float's binary fraction, so that 0.1 is more than a DECIMAL's 0.1.
    fn without_float_noise(&self, index: usize, text: String, places_max: usize) -> String {
        let places = text.split_once('.').map_or(0, |(_, fraction)| fraction.len());
        let was_told = self.given(index).is_none() && self.on_wire(index) == Type::NUMERIC;
        let is_all_of = |float: f64| format!("{float:.NUMERIC_DIGITS_MAX$}").trim_end_matches('0') == text;
        match text.parse::<f64>() {
            Ok(float) if was_told && places > places_max && is_all_of(float) => float.to_string(),
            _ => text,
        }
    }

    /// Stands for a value that is not known yet. NULL would leave a sum the type of its other part, which no number does.
    pub fn stand_in(&self, index: usize) -> Value {
        let (literal, as_number) = match self.inferred.get(&index) {
            Some(&Type::NUMERIC | &Type::FLOAT8) => (quoted("1"), Some("(1)".into())),
            _ => (self.null(index), None),
        };
        Value { literal, as_number, has_lost_digits: false }
    }

    pub fn null(&self, index: usize) -> String {
        literal(&self.in_sql(index), None).unwrap_or_else(|_| "NULL".into())
    }
}

/// JDBC adds its machine's offset to a date and to a time that has no zone, and counts on PostgreSQL to pass over it.
pub fn without_idle_offset<'a>(given: Option<&Type>, text: &'a str) -> &'a str {
    let is_idle = matches!(given, Some(&Type::TIMESTAMP | &Type::DATE));
    split_offset(text).filter(|_| is_idle).map_or(text, |(local, _)| local)
}

pub fn has_offset(time: &str) -> bool {
    split_offset(time.trim()).is_some() || ["Z", "UTC", "GMT"].iter().any(|it| time.trim().ends_with(it))
}

fn day_with_offset(text: &str) -> Option<(&str, &str)> {
    split_offset(text).filter(|(local, _)| after_day(local) == Some(""))
}

/// The date with any time of day, and the offset with its sign.
fn split_offset(text: &str) -> Option<(&str, &str)> {
    let (_, digits) = after_day(text)?.split_once(['+', '-'])?;
    let (local, offset) = text.split_at(text.len() - digits.len() - 1);
    let is_offset = !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit() || byte == b':');
    is_offset.then_some((local.trim_end(), offset))
}

/// What follows the date with which a text starts.
fn after_day(text: &str) -> Option<&str> {
    NaiveDate::parse_and_remainder(text, "%Y-%m-%d").ok().map(|(_, rest)| rest)
}

/// Whether it starts with a date in any form that the engine reads, and no unit follows.
fn may_be_time(text: &str) -> bool {
    let (digits, rest) = text.split_at(text.bytes().take_while(u8::is_ascii_digit).count());
    match digits.len() {
        8 => !rest.trim_start_matches(['T', 't', ' ']).starts_with(char::is_alphabetic),
        count => count >= 4 && rest.starts_with(['-', '/']),
    }
}

/// Whether some value has no type, and cannot be read without one.
pub fn needs_inference<S>(portal: &Portal<S>) -> bool {
    let types = Types { given: &portal.statement.parameter_types, inferred: &Inferred::new() };
    let needs_type = |(at, value): (usize, &Option<bytes::Bytes>)| {
        let text = value.as_deref().and_then(|bytes| str::from_utf8(bytes).ok());
        types.is_open(at) && (portal.parameter_format.is_binary(at) || text.and_then(day_with_offset).is_some())
    };
    check_formats(portal).is_ok() && portal.parameters.iter().enumerate().any(needs_type)
}

fn check_formats<S>(portal: &Portal<S>) -> PgWireResult<()> {
    if matches!(&portal.parameter_format, Format::Individual(formats) if formats.len() != portal.parameters.len()) {
        return Err(error(code::PROTOCOL_VIOLATION, "the parameters and their formats differ in number"));
    }
    Ok(())
}

/// The most that any `DECIMAL` has which the SQL declares or casts to.
pub fn declared_places(sql: &str) -> usize {
    let mut tokens = Tokenizer::new(&GenericDialect, sql).tokenize().unwrap_or_default();
    tokens.retain(|token| !matches!(token, Token::Whitespace(_)));
    let places = tokens.windows(5).filter_map(|tokens| match tokens {
        [Token::Word(word), Token::LParen, _, Token::Comma, Token::Number(places, _)] => {
            places.parse().ok().filter(|_| matches!(word.keyword, Keyword::DECIMAL | Keyword::NUMERIC | Keyword::DEC))
        }
        _ => None,
    });
    places.max().unwrap_or(0)
}

/// A `NUMERIC` of up to `places_max` places is never taken for a float.
pub fn values<S>(portal: &Portal<S>, inferred: &Inferred, places_max: usize) -> PgWireResult<Vec<Value>> {
    check_formats(portal)?;
    let types = Types { given: &portal.statement.parameter_types, inferred };
    let value = |(index, value): (usize, &Option<bytes::Bytes>)| {
        let is_binary = portal.parameter_format.is_binary(index);
        let text = value.as_deref().map(|bytes| match is_binary {
            true => {
                text_of(&types.on_wire(index), bytes).map(|text| types.without_float_noise(index, text, places_max))
            }
            false => Ok(str::from_utf8(bytes)?.to_owned()),
        });
        let value = text.transpose().and_then(|text| {
            let kind = types.of_value(index, (!is_binary).then(|| text.as_deref().unwrap_or_default()));
            let text = text.map(|text| types.settle_offset(index, &text));
            // What was taken for an interval may be a number of days beside a date.
            let may_be_number = kind == Type::UNKNOWN || (kind == Type::INTERVAL && types.given(index).is_none());
            let untyped = text.as_deref().filter(|_| may_be_number);
            let as_number = untyped.and_then(|text| literal(&Type::NUMERIC, Some(text)).ok());
            let has_lost_digits = text.as_deref().is_some_and(|text| has_lost_digits(&kind, text));
            Ok(Value { literal: literal(&kind, text.as_deref())?, as_number, has_lost_digits })
        });
        value.map_err(|problem| error(code::INVALID_VALUE, format!("parameter ${}: {problem}", index + 1)))
    };
    let mut bytes = 0;
    let counted = |value: PgWireResult<Value>| {
        bytes += value.as_ref().map_or(0, |it| it.literal.len());
        if bytes > LITERALS_BYTES_MAX {
            return Err(error(
                code::PAST_LIMIT,
                format!("with its parameters, the SQL has over {LITERALS_BYTES_MAX} bytes"),
            ));
        }
        value
    };
    portal.parameters.iter().enumerate().map(value).map(counted).collect()
}

fn has_lost_digits(kind: &Type, text: &str) -> bool {
    let digits = match *kind {
        Type::FLOAT4 => f32::MANTISSA_DIGITS,
        Type::FLOAT8 => f64::MANTISSA_DIGITS,
        _ => return false,
    };
    text.trim().parse().is_ok_and(|it: f64| it.is_finite() && it.abs() >= (1_u64 << digits) as f64)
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
        Type::TIME => rows::time_text(i64::from_sql(kind, bytes)?).ok_or("this is not a time of day")?,
        Type::TIMESTAMP => NaiveDateTime::from_sql(kind, bytes)?.to_string(),
        Type::TIMESTAMPTZ => DateTime::<Utc>::from_sql(kind, bytes)?.to_rfc3339(),
        Type::INTERVAL => {
            let (microseconds, days, months) = (bytes.try_get_i64()?, bytes.try_get_i32()?, bytes.try_get_i32()?);
            format!("{months} months {days} days {microseconds} microseconds")
        }
        Type::NUMERIC => numeric_text(bytes)?,
        _ => return Err(unsupported(kind)),
    })
}

/// Its digits come in groups of four, and `weight` is the power of 10,000 of the first.
fn numeric_text(mut bytes: &[u8]) -> Outcome<String> {
    let (groups, weight) = (usize::from(bytes.try_get_u16()?), isize::from(bytes.try_get_i16()?));
    let (sign, scale) = (bytes.try_get_u16()?, usize::from(bytes.try_get_u16()?));
    let sign = match sign {
        0 => "",
        0x4000 => "-",
        0xc000 => return Ok("NaN".into()),
        0xd000 => return Ok("Infinity".into()),
        0xf000 => return Ok("-Infinity".into()),
        _ => return Err("this is not a NUMERIC".into()),
    };
    let groups = (0..groups).map(|_| bytes.try_get_u16()).collect::<Result<Vec<_>, _>>()?;
    if groups.iter().any(|&group| group > 9_999) || !bytes.is_empty() {
        return Err("this is not a NUMERIC".into());
    } else if (4 * weight.unsigned_abs()).max(scale) > NUMERIC_DIGITS_MAX {
        return Err(format!("a NUMERIC may have {NUMERIC_DIGITS_MAX} digits on each side of its point").into());
    }
    let group = |power: isize| {
        format!("{:04}", usize::try_from(weight - power).ok().and_then(|at| groups.get(at)).unwrap_or(&0))
    };
    let whole: String = (0..=weight).rev().map(group).collect();
    let fraction: String = (1..=scale.div_ceil(4).cast_signed()).map(|place| group(-place)).collect();
    let point = if scale > 0 { "." } else { "" };
    Ok(format!("{sign}{:0>1}{point}{}", whole.trim_start_matches('0'), &fraction[..scale]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_that_comes_as_text_without_a_type_keeps_none() {
        let inferred = Inferred::from([(0, Type::TIMESTAMPTZ)]);
        let kind = |given, as_text| Types { given: &[given], inferred: &inferred }.of_value(0, as_text);
        let time = Some("2027-01-05 10:00");
        assert_eq!(kind(None, time), Type::UNKNOWN);
        assert_eq!([kind(None, None), kind(Some(Type::TIMESTAMPTZ), time)], [Type::TIMESTAMPTZ; 2]);
    }

    #[test]
    fn a_date_in_any_form_is_not_taken_for_an_interval() {
        let inferred = Inferred::from([(0, Type::INTERVAL)]);
        let kind = |text| Types { given: &[None], inferred: &inferred }.of_value(0, Some(text));
        assert_eq!(["2027-01-05", "2027/01/05", "20270105", "20270105T101500"].map(kind), [Type::UNKNOWN; 4]);
        assert_eq!(["300", "3600 seconds", "20270105 seconds"].map(kind), [Type::INTERVAL; 3]);
    }
}

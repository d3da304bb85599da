//! Turns an answer's columns and rows into PostgreSQL's.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::*;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use bytes::{BufMut, BytesMut};
use chrono::{DateTime, NaiveDate};
use futures::stream;
use pgwire::api::portal::Format;
use pgwire::api::results::{DataRowEncoder, FieldFormat, FieldInfo, QueryResponse};
use pgwire::error::PgWireResult;
use pgwire::types::ToSqlText;
use postgres_types::{ToSql, Type};
use xorcast_model::engine::Column;

use crate::{code, error};

const CHECKED: CastOptions = CastOptions { safe: false, format_options: FormatOptions::new() };
/// PostgreSQL adds this to each type's modifier.
const MODIFIER_OFFSET: i32 = 4;

pub type Outcome<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;
/// Appends the value in a row that is not NULL.
type Writer<'a> = Box<dyn Fn(usize, &mut BytesMut) -> Outcome<()> + 'a>;

pub fn text_column(name: &str) -> Column {
    Column { name: name.to_owned(), sql_type: "VARCHAR".into(), is_nullable: false }
}

pub fn fields(columns: &[Column], format: &Format) -> PgWireResult<Vec<FieldInfo>> {
    if matches!(format, Format::Individual(formats) if formats.len() != columns.len()) {
        return Err(error(code::PROTOCOL_VIOLATION, "the columns and their formats differ in number"));
    }
    let field = |(index, column): (_, &Column)| {
        FieldInfo::new(
            column.name.replace('\0', "\\0"),
            None,
            None,
            type_of(&column.sql_type),
            format.format_for(index),
        )
        .with_type_size(size_of_type(&type_of(&column.sql_type)))
        .with_type_modifier(modifier(column))
    };
    Ok(columns.iter().enumerate().map(field).collect())
}

/// What PostgreSQL lacks, or Parquet does, is sent as text.
pub fn type_of(sql_type: &str) -> Type {
    match sql_type.split('(').next().unwrap_or_default() {
        "BOOLEAN" => Type::BOOL,
        "TINYINT" | "UTINYINT" | "SMALLINT" => Type::INT2,
        "USMALLINT" | "INTEGER" => Type::INT4,
        "UINTEGER" | "BIGINT" | "UBIGINT" => Type::INT8,
        "REAL" => Type::FLOAT4,
        "DOUBLE" => Type::FLOAT8,
        "DECIMAL" => Type::NUMERIC,
        "DATE" => Type::DATE,
        "TIME" => Type::TIME,
        "TIMESTAMP" => Type::TIMESTAMP,
        "TIMESTAMPTZ" => Type::TIMESTAMPTZ,
        _ => Type::TEXT,
    }
}

/// In bytes, or -1 if that varies.
pub fn size_of_type(kind: &Type) -> i16 {
    match *kind {
        Type::BOOL => 1,
        Type::INT2 => 2,
        Type::INT4 | Type::FLOAT4 | Type::DATE => 4,
        Type::INT8 | Type::FLOAT8 | Type::TIME | Type::TIMESTAMP | Type::TIMESTAMPTZ => 8,
        Type::NAME => 64,
        _ => -1,
    }
}

/// A decimal's precision and scale.
pub fn digits(column: &Column) -> Option<(i32, i32)> {
    let (precision, scale) = column.sql_type.strip_prefix("DECIMAL(")?.strip_suffix(')')?.split_once(", ")?;
    precision.parse().ok().zip(scale.parse().ok().filter(|&it| it >= 0))
}

pub fn modifier(column: &Column) -> i32 {
    digits(column).map_or(-1, |(precision, scale)| (precision << 16 | scale) + MODIFIER_OFFSET)
}

pub fn one_text(fields: Vec<FieldInfo>, value: &str) -> PgWireResult<QueryResponse> {
    let fields = Arc::new(fields);
    let mut row = DataRowEncoder::new(fields.clone());
    row.encode_field(&value)?;
    Ok(QueryResponse::new(fields, stream::iter([Ok(row.take_row())])))
}

pub fn encode(batch: &RecordBatch, fields: &[FieldInfo]) -> Outcome<Vec<BytesMut>> {
    let writers =
        batch.columns().iter().zip(fields).map(|(array, field)| Ok((array.logical_nulls(), writer(array, field)?)));
    let (writers, mut out) = (writers.collect::<Outcome<Vec<_>>>()?, BytesMut::new());
    let row = |row| {
        for (nulls, write) in &writers {
            let start = out.len();
            out.put_i32(-1);
            if nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) {
                write(row, &mut out)?;
                let length = i32::try_from(out.len() - start - 4)?;
                out[start..start + 4].copy_from_slice(&length.to_be_bytes());
            }
        }
        Ok(out.split())
    };
    (0..batch.num_rows()).map(row).collect()
}

fn writer<'a>(array: &'a ArrayRef, field: &'a FieldInfo) -> Outcome<Writer<'a>> {
    match *field.datatype() {
        Type::BOOL => Ok(Box::new(move |row, out| put(&array.as_boolean().value(row), field, out))),
        Type::INT2 => primitive::<Int16Type, _>(array, field, Some),
        Type::INT4 => primitive::<Int32Type, _>(array, field, Some),
        Type::INT8 => primitive::<Int64Type, _>(array, field, Some),
        Type::FLOAT4 => primitive::<Float32Type, _>(array, field, Some),
        Type::FLOAT8 => primitive::<Float64Type, _>(array, field, Some),
        Type::DATE => primitive::<Date32Type, _>(array, field, NaiveDate::from_epoch_days),
        Type::TIME if field.format() == FieldFormat::Text => {
            primitive::<Time64MicrosecondType, _>(array, field, time_text)
        }
        Type::TIME => primitive::<Time64MicrosecondType, _>(array, field, Some),
        Type::TIMESTAMP => primitive::<TimestampMicrosecondType, _>(array, field, |it| {
            Some(DateTime::from_timestamp_micros(it)?.naive_utc())
        }),
        Type::TIMESTAMPTZ => primitive::<TimestampMicrosecondType, _>(array, field, DateTime::from_timestamp_micros),
        _ => {
            const OPTIONS: FormatOptions = FormatOptions::new().with_null("NULL").with_display_error(false);
            let texts = ArrayFormatter::try_new(array, &OPTIONS)?;
            let is_numeric = (field.datatype(), field.format()) == (&Type::NUMERIC, FieldFormat::Binary);
            Ok(Box::new(move |row, out| match is_numeric {
                true => put_numeric(&texts.value(row).try_to_string()?, out),
                false => Ok(texts.value(row).write(out)?),
            }))
        }
    }
}

/// A day ends at 24:00, which the libraries' times lack.
pub fn time_text(microseconds: i64) -> Option<String> {
    let (seconds, fraction) = (microseconds / 1_000_000, microseconds % 1_000_000);
    let text = format!("{:02}:{:02}:{:02}.{fraction:06}", seconds / 3_600, seconds / 60 % 60, seconds % 60);
    (0..=86_400_000_000).contains(&microseconds).then_some(text)
}

fn primitive<'a, A: ArrowPrimitiveType, T: ToSql + ToSqlText>(
    array: &ArrayRef,
    field: &'a FieldInfo,
    convert: impl Fn(A::Native) -> Option<T> + 'a,
) -> Outcome<Writer<'a>> {
    let values = cast_with_options(array, &A::DATA_TYPE, &CHECKED)?.as_primitive::<A>().clone();
    let out_of_range = || format!("column {:?} has a value out of range", field.name());
    Ok(Box::new(move |row, out| put(&convert(values.value(row)).ok_or_else(out_of_range)?, field, out)))
}

fn put(value: &(impl ToSql + ToSqlText), field: &FieldInfo, out: &mut BytesMut) -> Outcome<()> {
    match field.format() {
        FieldFormat::Text => value.to_sql_text(field.datatype(), out, field.format_options()).map(drop),
        FieldFormat::Binary => value.to_sql(field.datatype(), out).map(drop),
    }
}

/// Digits go in groups of four, counted from the point. The libraries' decimals have 28 digits, and ours 38.
fn put_numeric(text: &str, out: &mut BytesMut) -> Outcome<()> {
    let unsigned = text.trim_start_matches('-');
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let (before, after) = (whole.len().div_ceil(4), fraction.len().div_ceil(4));
    let digits = format!("{whole:0>0$}{fraction:0<1$}", before * 4, after * 4);
    let sign = if unsigned.len() < text.len() { 0x4000 } else { 0 };
    for number in [before + after, before - 1, sign, fraction.len()] {
        out.put_u16(number.try_into()?);
    }
    for start in (0..digits.len()).step_by(4) {
        out.put_u16(digits[start..start + 4].parse()?);
    }
    Ok(())
}

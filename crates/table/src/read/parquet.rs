//! Reads Parquet. A column of another type than the table's is converted only if no value changes.

use std::fs::File;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, StringArray, TimestampMicrosecondArray};
use arrow::compute::{cast, cast_with_options};
use arrow::datatypes::{DataType, Date32Type, Decimal128Type, Field, Int64Type, Time64MicrosecondType, TimeUnit};
use arrow::error::ArrowError;
use arrow::util::display::{ArrayFormatter, FormatOptions, array_value_to_string};
use itertools::Itertools;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{ArrowReaderOptions, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder};

use super::column::{self, BadCell, Cells, Misfit, Quoting};
use super::rows::Span;
use super::{Fault, check_size, header, time};
use crate::definition::{match_key, type_name};
use crate::options::Options;
use crate::{CHECKED_CAST, DAY_US, Table};

const BATCH_ROWS_MAX: u64 = 8192;
const BATCH_BYTES: u64 = 1 << 20;

pub struct ParquetFile {
    batches: ParquetRecordBatchReader,
    table: Table,
    /// Where each of the table's columns is in a batch.
    positions: Vec<usize>,
    rows_read: usize,
    rows_promised: i64,
}

impl ParquetFile {
    pub fn open(table: &Table, file: File) -> Result<Self, Fault> {
        // Without the writer's Arrow schema, each Parquet type has one Arrow type.
        let options = ArrowReaderOptions::new().with_skip_arrow_metadata(true);
        let builder = guarded(|| ParquetRecordBatchReaderBuilder::try_new_with_options(file, options))?;
        let found = builder.schema().clone();
        let keys = found.fields().iter().map(|field| match_key(field.name())).collect_vec();
        let roots = header::locate(&table.schema(), &keys).map_err(Fault::whole)?;
        for (field, &root) in table.schema().fields().iter().zip(&roots) {
            if found.field(root).data_type().is_nested() {
                let problem = format!("it holds lists or records, not {}", type_name(field.data_type()));
                return Err(Fault::at(format!("column {:?}", field.name()), problem));
            }
        }
        let rows_promised = builder.metadata().file_metadata().num_rows();
        let sizes = builder.metadata().row_groups().iter().map(|group| group.total_byte_size().unsigned_abs());
        let bytes = sizes.fold(0, u64::saturating_add);
        check_size(bytes)?;
        let row_bytes = bytes / rows_promised.unsigned_abs().max(1) + 1;
        let batch_rows = (BATCH_BYTES / row_bytes).clamp(1, BATCH_ROWS_MAX) as usize;
        let mask = ProjectionMask::roots(builder.parquet_schema(), roots.iter().copied());
        let batches = guarded(|| builder.with_projection(mask).with_batch_size(batch_rows).build())?;
        let positions = roots.iter().map(|root| roots.iter().filter(|other| *other < root).count()).collect();
        Ok(Self { batches, table: table.clone(), positions, rows_read: 0, rows_promised })
    }

    pub fn next_batch(&mut self) -> Result<Option<RecordBatch>, Fault> {
        let Some(batch) = guarded(|| self.batches.next().transpose())? else {
            let is_whole = self.rows_read as i64 == self.rows_promised;
            return if is_whole { Ok(None) } else { Err(Fault::damaged("its footer has another row count")) };
        };
        let schema = self.table.schema();
        let columns = schema.fields().iter().zip(&self.positions).map(|(field, &position)| {
            convert(batch.column(position), field, &self.table.options).map_err(|BadCell { row, problem }| {
                Fault::at(format!("row {}, column {:?}", self.rows_read + row + 1, field.name()), problem)
            })
        });
        let columns = columns.try_collect()?;
        self.rows_read += batch.num_rows();
        RecordBatch::try_new(schema, columns).map(Some).map_err(Fault::damaged)
    }
}

/// The Parquet library panics on some damaged files.
fn guarded<T, E: std::fmt::Display>(decode: impl FnOnce() -> Result<T, E>) -> Result<T, Fault> {
    catch_unwind(AssertUnwindSafe(decode)).map_err(|_| Fault::damaged("it cannot be decoded"))?.map_err(Fault::damaged)
}

fn convert(array: &ArrayRef, field: &Field, options: &Options) -> Result<ArrayRef, BadCell> {
    let converted = match (array.data_type(), field.data_type()) {
        (DataType::Timestamp(unit, zone), DataType::Timestamp(..)) => {
            timestamps(array, *unit, zone.is_some(), field, options)?
        }
        (DataType::Utf8 | DataType::Binary, DataType::Utf8) => texts(array, options)?,
        (DataType::Decimal128(..), DataType::Decimal128(precision, _))
            if array.as_primitive::<Decimal128Type>().validate_decimal_precision(*precision).is_err() =>
        {
            through_text(array, field, options)?
        }
        _ if has_impossible_date_or_time(array) => through_text(array, field, options)?,
        (from, to) if is_lossless(from, to) && !(from.is_numeric() && options.has_numeric_null()) => {
            // The slow way finds the row that is out of range.
            cast_with_options(array, to, &CHECKED_CAST).or_else(|_| through_text(array, field, options))?
        }
        _ => through_text(array, field, options)?,
    };
    match converted.nulls().filter(|nulls| nulls.null_count() > 0 && !field.is_nullable()) {
        Some(nulls) => {
            Err(BadCell { row: nulls.iter().take_while(|is_valid| *is_valid).count(), problem: column::MISSING.into() })
        }
        None => Ok(converted),
    }
}

fn has_impossible_date_or_time(array: &ArrayRef) -> bool {
    let is_impossible = |day: i32| time::in_range(i64::from(day).saturating_mul(DAY_US)).is_err();
    let (days, times) = (array.as_primitive_opt::<Date32Type>(), array.as_primitive_opt::<Time64MicrosecondType>());
    days.into_iter().flatten().flatten().any(is_impossible)
        || times.into_iter().flatten().flatten().any(|time_us| !(0..DAY_US).contains(&time_us))
}

/// Whether Arrow's cast keeps every value that it does not refuse.
fn is_lossless(from: &DataType, to: &DataType) -> bool {
    match (from, to) {
        (DataType::Decimal128(_, from_scale), DataType::Decimal128(_, to_scale)) => from_scale <= to_scale,
        (DataType::Float32, DataType::Float64) => true,
        _ => from == to || (from.is_integer() && (to.is_integer() || matches!(to, DataType::Decimal128(..)))),
    }
}

fn unreadable(error: ArrowError) -> BadCell {
    BadCell { row: 0, problem: format!("this row or one soon after it cannot be read ({error})") }
}

fn texts(array: &ArrayRef, options: &Options) -> Result<ArrayRef, BadCell> {
    let texts = cast_with_options(array, &DataType::Utf8, &CHECKED_CAST).map_err(unreadable)?;
    if options.nulls.is_empty() {
        return Ok(texts);
    }
    let kept = texts.as_string::<i32>().iter().map(|text| text.filter(|text| !options.nulls.contains(*text)));
    Ok(Arc::new(kept.collect::<StringArray>()))
}

fn timestamps(
    array: &ArrayRef,
    unit: TimeUnit,
    is_utc: bool,
    field: &Field,
    options: &Options,
) -> Result<ArrayRef, BadCell> {
    let convert = |count: i64| {
        let clock_us = match unit {
            TimeUnit::Second => count.saturating_mul(1_000_000),
            TimeUnit::Millisecond => count.saturating_mul(1000),
            TimeUnit::Microsecond => count,
            TimeUnit::Nanosecond if count % 1000 == 0 => count / 1000,
            TimeUnit::Nanosecond => return Err(Misfit::TooPrecise),
        };
        if is_utc { time::in_range(clock_us) } else { time::local_to_utc(clock_us, options) }
    };
    let counts = cast(array, &DataType::Int64).map_err(unreadable)?;
    let counts = counts.as_primitive::<Int64Type>();
    let instants: TimestampMicrosecondArray =
        counts.try_unary(|count| convert(count).map_err(|misfit| (count, misfit))).map_err(|(count, misfit)| {
            let row = counts.iter().take_while(|other| *other != Some(count)).count();
            let value = array_value_to_string(array, row).unwrap_or_default();
            BadCell { row, problem: column::explain(misfit, value.as_bytes(), field, options) }
        })?;
    Ok(Arc::new(instants.with_data_type(field.data_type().clone())))
}

/// Reads the values' text as CSV cells, so that both formats accept and refuse the same.
fn through_text(array: &ArrayRef, field: &Field, options: &Options) -> Result<ArrayRef, BadCell> {
    let array = if *array.data_type() == DataType::Binary { &texts(array, options)? } else { array };
    let formatter = ArrayFormatter::try_new(array, &FormatOptions::new()).map_err(unreadable)?;
    let (mut text, mut spans) = (String::new(), Vec::with_capacity(array.len()));
    for row in 0..array.len() {
        let start = text.len() as u32;
        formatter.value(row).write(&mut text).map_err(|error| BadCell { row, problem: error.to_string() })?;
        spans.push(Span { start, end: text.len() as u32 });
    }
    let mut options = options.clone();
    if *array.data_type() != DataType::Utf8 {
        (options.decimal_mark, options.thousands_mark) = (None, None);
    }
    if array.data_type().is_temporal() {
        (options.timestamp_format, options.date_format, options.time_format) = (None, None, None);
    }
    let cells = Cells { text: text.as_bytes(), spans: &spans, position: 0, width: 1, quoting: Quoting::Csv };
    column::convert(cells, field, &options)
}

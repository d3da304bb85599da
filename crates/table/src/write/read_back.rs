//! Reads a schedule's output file back, as rows of the table `results.NAME`.
//!
//! The file is one of ours, so none of the guesses and repairs of [`crate::read`] apply: a row that looks like a header,
//! or whose cells are all empty, is a row.

use std::io::{BufReader, Read};
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Float64Array, RecordBatch, StringArray, StringBuilder,
    TimestampMicrosecondArray, new_null_array,
};
use arrow::compute::cast_with_options;
use arrow::datatypes::{DataType, Field, FieldRef, Schema, TimeUnit};
use bytes::Bytes;
use itertools::Itertools;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use xorcast_model::engine::{EmptyCell, EngineError, NO_ZONE, OutputFormat, Result, ResultFile, RowNote, SHARE_COLUMN};

use super::csv_records::Records;
use super::{distinct_names, plain_type, text};
use crate::definition::{match_key, quoted, type_name};
use crate::{CHECKED_CAST, DAY_US, SECOND_US, Table};

const BATCH_ROWS: usize = 8_192;
const WINDOW_START: &str = "window_start";
const PROVISIONAL: &str = "provisional";
const LONE_EMPTY_CELL: &str = "its SQL may give empty text or NULL, which CSV of one column cannot tell apart; give \
    the schedule a second column or the format parquet, or put the column in nullif(..., ''), and backfill the window";

/// As in a `CREATE TABLE` statement.
pub fn result_columns(output: &Schema) -> Vec<String> {
    let names = column_names(output.fields().iter().map(|field| field.name().as_str()));
    let types = output.fields().iter().map(|field| type_name(&column_type(field.data_type())));
    let own = names.iter().zip(types).map(|(name, sql_type)| format!("{} {sql_type}", quoted(name)));
    // Results had that name for themselves before tables of them did.
    let share = names.iter().all(|name| match_key(name) != SHARE_COLUMN).then(|| format!("{SHARE_COLUMN} DOUBLE"));
    own.chain([format!("{WINDOW_START} TIMESTAMP NOT NULL"), format!("{PROVISIONAL} BOOLEAN NOT NULL")])
        .chain(share)
        .collect()
}

/// Of a table that has [`result_columns`].
pub fn share_column(table: &Table) -> Option<usize> {
    let (column, _) = field_named(table, SHARE_COLUMN)?;
    (column > field_named(table, PROVISIONAL)?.0).then_some(column)
}

fn column_names<'a>(header: impl Iterator<Item = &'a str>) -> Vec<String> {
    distinct_names(header, &[WINDOW_START, PROVISIONAL, ""], match_key)
}

/// Parquet's writer has numbered namesakes already. The table shows whether a number was the writer's or the query's.
fn parquet_names(table: &Table, file: &Schema) -> Vec<String> {
    let header = file.fields().iter().map(|field| field.name().as_str()).collect_vec();
    let as_written = |place: usize, name: &str| {
        distinct_names(header[..place].iter().copied().chain([name]), &[], str::to_owned).remove(place)
    };
    let unnumbered = header.iter().enumerate().map(|(place, &name)| match name.rsplit_once('_') {
        Some((stem, _)) if header.contains(&stem) && as_written(place, stem) == name => stem,
        _ => name,
    });
    let readings = [column_names(header.iter().copied()), column_names(unnumbered)];
    let unknown = |names: &Vec<String>| names.iter().filter(|it| field_named(table, it).is_none()).count();
    readings.into_iter().dedup().min_by_key(unknown).unwrap_or_default()
}

/// A value of a type that no table has, such as an interval or a list, is its text.
fn column_type(data_type: &DataType) -> DataType {
    match plain_type(data_type) {
        DataType::Timestamp(_, zone) => DataType::Timestamp(TimeUnit::Microsecond, zone),
        DataType::Time32(_) | DataType::Time64(_) => DataType::Time64(TimeUnit::Microsecond),
        DataType::Decimal128(precision, scale @ 0..) => DataType::Decimal128(precision.max(scale as u8), scale),
        same @ (DataType::Boolean | DataType::Date32) => same,
        same if same.is_signed_integer() || same.is_floating() => same,
        unsigned if unsigned.is_unsigned_integer() => DataType::Int64,
        _ => DataType::Utf8,
    }
}

/// Columns are found by name. One that the file lacks, because an earlier query wrote it, is NULL.
pub fn read_result(table: &Table, file: &ResultFile, emit: &mut dyn FnMut(RecordBatch) -> Result<()>) -> Result<()> {
    let unreadable_at = |row: usize, problem: &dyn std::fmt::Display| {
        let window = file.row_notes.get(row).map_or(file.window, |it| it.window);
        EngineError::Query(format!("{} cannot be read for window {window}: {problem}", table.name()))
    };
    let unreadable = |problem: &dyn std::fmt::Display| unreadable_at(0, problem);
    let (own, mut first_row) =
        (RowNote { window: file.window, is_provisional: file.is_provisional, missing_share: file.missing_share }, 0);
    let is_wanted = |column| file.wanted_columns.as_ref().is_none_or(|wanted| wanted.contains(&column));
    let mut emit = |names: &[String], arrays: &[ArrayRef], rows: usize| {
        let (schema, first) = (table.schema(), first_row);
        let notes = || (first..first + rows).map(|row| file.row_notes.get(row).unwrap_or(&own));
        first_row += rows;
        let columns = schema.fields().iter().enumerate().map(|(column, field)| {
            let found = names.iter().position(|name| is_wanted(column) && match_key(name) == match_key(field.name()));
            Ok(match (field.name().as_str(), found) {
                (WINDOW_START, _) => {
                    let starts_us = notes().map(|it| it.window.start_unix_s.saturating_mul(SECOND_US));
                    Arc::new(TimestampMicrosecondArray::from_iter_values(starts_us)) as ArrayRef
                }
                (PROVISIONAL, _) => Arc::new(BooleanArray::from(notes().map(|it| it.is_provisional).collect_vec())),
                (SHARE_COLUMN, _) if share_column(table) == Some(column) => {
                    Arc::new(Float64Array::from_iter(notes().map(|it| it.missing_share)))
                }
                (name, None) if is_wanted(column) && file.dropped_columns.contains(&column) => {
                    return Err(unreadable(&format!("it has no column {name:?}; backfill the schedule that reads it")));
                }
                (name, Some(_)) if file.dropped_columns.contains(&column) && has_one_zone(field.data_type()) => {
                    let problem = format!("column {name:?} may have another zone; backfill the schedule that reads it");
                    return Err(unreadable(&problem));
                }
                (_, None) => new_null_array(field.data_type(), rows),
                (name, Some(index)) => exact_cast(&arrays[index], name, field.data_type()).map_err(|problem| {
                    let fails =
                        |&row: &usize| exact_cast(&arrays[index].slice(row, 1), name, field.data_type()).is_err();
                    unreadable_at(first + (0..rows).find(fails).unwrap_or(0), &format!("column {name:?}: {problem}"))
                })?,
            })
        });
        emit(RecordBatch::try_new(schema.clone(), columns.collect::<Result<_>>()?).map_err(|it| unreadable(&it))?)
    };
    match file.format {
        OutputFormat::Csv => {
            let mut records = Records::new(BufReader::new(Pieces::of(file)));
            let mut header = Vec::new();
            records.read(|_, name| header.push(name.unwrap_or_default().to_owned()))?;
            let names = column_names(header.iter().map(String::as_str));
            let is_read = |name: &String| field_named(table, name).is_some_and(|(column, _)| is_wanted(column));
            let (places, names): (Vec<_>, Vec<_>) = names.into_iter().enumerate().filter(|(_, it)| is_read(it)).unzip();
            let is_text = |name| field_named(table, name).is_some_and(|(_, it)| *it.data_type() == DataType::Utf8);
            let is_lone_text = header.len() == 1 && names.iter().map(String::as_str).any(is_text);
            let empty = (is_lone_text && file.lone_empty_cell == EmptyCell::Text).then_some("");
            let mut columns = names.iter().map(|_| StringBuilder::new()).collect_vec();
            loop {
                let mut rows = 0;
                let mut take = |place, cell: Option<&str>| {
                    places
                        .binary_search(&place)
                        .iter()
                        .for_each(|&column| columns[column].append_option(cell.or(empty)));
                };
                while rows < BATCH_ROWS && records.read(&mut take)? {
                    rows += 1;
                }
                if rows == 0 {
                    return Ok(());
                }
                let arrays = columns.iter_mut().map(|it| Arc::new(it.finish()) as ArrayRef).collect_vec();
                if is_lone_text && file.lone_empty_cell == EmptyCell::Either && arrays[0].null_count() > 0 {
                    return Err(unreadable(&LONE_EMPTY_CELL));
                }
                emit(&names, &arrays, rows)?;
            }
        }
        OutputFormat::Parquet => {
            let mut whole = Vec::new();
            Pieces::of(file).read_to_end(&mut whole)?;
            let reader = ParquetRecordBatchReaderBuilder::try_new(Bytes::from(whole)).map_err(|it| unreadable(&it))?;
            let names = parquet_names(table, reader.schema());
            reader.with_batch_size(BATCH_ROWS).build().map_err(|it| unreadable(&it))?.try_for_each(|batch| {
                let batch = batch.map_err(|it| unreadable(&it))?;
                emit(&names, batch.columns(), batch.num_rows())
            })
        }
    }
}

/// For each place in a CSV result's first line, the table's column that it fills.
pub fn result_places(table: &Table, header: &[u8]) -> Result<Vec<Option<usize>>> {
    let mut names = Vec::new();
    Records::new(header).read(|_, name| names.push(name.unwrap_or_default().to_owned()))?;
    let names = column_names(names.iter().map(String::as_str));
    Ok(names.iter().map(|name| field_named(table, name).map(|(column, _)| column)).collect())
}

/// The first column that [`read_result`] would fill with NULLs, since an earlier query wrote the output.
pub fn lacking_column(table: &Table, format: OutputFormat, output: Bytes) -> Result<Option<String>> {
    let places = match format {
        OutputFormat::Csv => result_places(table, &output)?,
        OutputFormat::Parquet => {
            let reader = ParquetRecordBatchReaderBuilder::try_new(output);
            let names = parquet_names(table, reader.map_err(|it| EngineError::Query(it.to_string()))?.schema());
            names.iter().map(|name| field_named(table, name).map(|(column, _)| column)).collect()
        }
    };
    let first_added = field_named(table, WINDOW_START).map_or(0, |(column, _)| column);
    let lacking = (0..first_added).find(|&it| !places.contains(&Some(it)));
    Ok(lacking.map(|it| table.schema().field(it).name().clone()))
}

/// Every column of a CSV result is text.
pub fn result_schema(file: &ResultFile) -> Result<Schema> {
    if file.format == OutputFormat::Parquet {
        let mut whole = Vec::new();
        Pieces::of(file).read_to_end(&mut whole)?;
        let reader = ParquetRecordBatchReaderBuilder::try_new(Bytes::from(whole));
        return Ok(Schema::clone(reader.map_err(|it| EngineError::Query(it.to_string()))?.schema()));
    }
    let mut fields = Vec::new();
    Records::new(BufReader::new(Pieces::of(file)))
        .read(|_, name| fields.push(Field::new(name.unwrap_or_default(), DataType::Utf8, true)))?;
    Ok(Schema::new(fields))
}

pub fn has_lone_empty_cell(file: &ResultFile) -> Result<bool> {
    let (mut records, mut width, mut is_found) = (Records::new(BufReader::new(Pieces::of(file))), 0, false);
    if file.format == OutputFormat::Csv && records.read(|_, _| width += 1)? {
        while width == 1 && !is_found && records.read(|_, cell| is_found = cell.is_none())? {}
    }
    Ok(is_found)
}

fn field_named(table: &Table, name: &str) -> Option<(usize, FieldRef)> {
    table.schema().fields().iter().cloned().find_position(|field| match_key(field.name()) == match_key(name))
}

/// Arrow would round a value that an earlier query wrote with more digits, or with a time of day. Values of another type
/// go through their text, so that both formats give the same.
fn exact_cast(array: &ArrayRef, name: &str, to: &DataType) -> std::result::Result<ArrayRef, String> {
    let cast = |array: &dyn Array, to| cast_with_options(array, to, &CHECKED_CAST).map_err(|error| error.to_string());
    let is_instant = |data_type: &DataType| matches!(data_type, DataType::Timestamp(TimeUnit::Microsecond, _));
    if array.data_type() == to || (is_instant(array.data_type()) && is_instant(to)) {
        return cast(array, to);
    }
    let print = |array: &ArrayRef| text::texts(array, name).map_err(|error| error.to_string());
    let printed = if *array.data_type() == DataType::Utf8 { array.clone() } else { print(array)? };
    let texts = printed.as_string::<i32>();
    let result = match to {
        _ if to.is_integer() => {
            cast(&texts.iter().map(|text| text.map(without_zero_fraction)).collect::<StringArray>(), to)?
        }
        // Arrow's cast does not know the end of the day, but takes a count of microseconds.
        DataType::Time64(_) => {
            let day_us = DAY_US.to_string();
            cast(
                &texts
                    .iter()
                    .map(|text| text.map(|it| if it == "24:00:00" { &day_us } else { it }))
                    .collect::<StringArray>(),
                to,
            )?
        }
        _ => cast(texts, to)?,
    };
    let is_exact = match to {
        DataType::Decimal128(_, scale) => texts.iter().flatten().all(|text| {
            let fraction = text.split_once('.').map_or("", |(_, digits)| digits.trim_end_matches('0'));
            fraction.len() <= *scale as usize && !text.contains('e')
        }),
        DataType::Time64(_) => texts.iter().flatten().all(|text| text.contains(':')),
        DataType::Date32 => texts.iter().flatten().all(|text| !text.contains('T') && text.rfind('-') > Some(0)),
        DataType::Boolean => texts.iter().flatten().all(|text| matches!(text, "True" | "False")),
        DataType::Float32 | DataType::Float64 => {
            let again = print(&result)?;
            texts
                .iter()
                .flatten()
                .zip(again.as_string::<i32>().iter().flatten())
                .all(|(old, new)| is_same_number(old, new))
        }
        _ => true,
    };
    if is_exact { Ok(result) } else { Err(format!("a value does not fit {}; backfill the window", type_name(to))) }
}

fn has_one_zone(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Timestamp(_, Some(zone)) if **zone != *NO_ZONE)
}

fn without_zero_fraction(number: &str) -> &str {
    number.split_once('.').filter(|(_, fraction)| fraction.bytes().all(|digit| digit == b'0')).map_or(number, |it| it.0)
}

fn is_same_number(written: &str, float: &str) -> bool {
    written == float
        || match (without_zero_fraction(written).parse::<i128>(), float.parse::<f64>()) {
            (Ok(whole), Ok(float)) => whole == float as i128,
            (_, float) => float == written.parse(),
        }
}

struct Pieces<'a> {
    rest: std::slice::Iter<'a, xorcast_model::Blob>,
    piece: Bytes,
}

impl<'a> Pieces<'a> {
    fn of(file: &'a ResultFile) -> Self {
        Self { rest: file.pieces.iter(), piece: Bytes::new() }
    }
}

impl Read for Pieces<'_> {
    fn read(&mut self, out: &mut [u8]) -> std::io::Result<usize> {
        while self.piece.is_empty() {
            let Some(next) = self.rest.next() else { return Ok(0) };
            self.piece = next.read_all()?;
        }
        let taken = self.piece.split_to(out.len().min(self.piece.len()));
        out[..taken.len()].copy_from_slice(&taken);
        Ok(taken.len())
    }
}

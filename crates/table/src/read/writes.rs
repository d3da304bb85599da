//! Reads what a sender has written to a box. Every format gives rows by the rules for files.

mod cells;
mod json;
mod lines;
mod records;

use std::hash::BuildHasher;
use std::io::Write as _;

use arrow::array::{Array, AsArray, BooleanArray, RecordBatch, new_null_array};
use arrow::compute::filter_record_batch;
use arrow::datatypes::{FieldRef, TimestampMicrosecondType};
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use arrow::row::{RowConverter, SortField};
use bytes::Bytes;
use rustc_hash::FxBuildHasher;
use xorcast_model::Window;
use xorcast_model::engine::{EngineError, Result, Sink};
use xorcast_model::writes::{Sighting, Write, WriteFormat, Written};

pub use self::lines::measurements;
use crate::limits::{WRITE_ROWS_MAX, WRITE_VALUE_BYTES_MAX};
use crate::options::SubMicrosecond;
use crate::{ParquetWriter, SECOND_US, Table};

/// What errors call a write's body.
const BODY: &str = "the body";
const ZSTD_LEVEL: i32 = 1;

impl Table {
    pub fn read_write(&self, write: &Write) -> Result<Written> {
        // Most programs stamp in nanoseconds, and a sender cannot mend what it has sent.
        let mut table = self.clone();
        table.options.sub_microsecond.get_or_insert(SubMicrosecond::Truncate);
        // HTTP shows where a body ends.
        table.options.trusts_last_line = true;
        let mut intake = Intake::new(&table, write)?;
        match &write.format {
            WriteFormat::File => read_file(&mut intake)?,
            WriteFormat::Cells { columns, first_row } => cells::read(&mut intake, columns, *first_row)?,
            WriteFormat::Json => json::read(&mut intake)?,
            WriteFormat::Lines { measurement, tick_ns } => lines::read(&mut intake, measurement, *tick_ns)?,
        }
        let Intake { encoder, written, .. } = intake;
        Ok(Written { rows: encoder.into_inner().map_err(failed)?.finish()?.into(), ..written })
    }

    /// Parquet, marked so that the table's options are not applied to the rows again.
    pub fn join_writes(&self, writes: &[Bytes], file: Sink<'_>) -> Result<()> {
        let schema = self.schema();
        let mut writer = ParquetWriter::new(&schema)?;
        writer.mark_as_stored(self);
        for rows in writes {
            for batch in StreamReader::try_new(zstd::Decoder::with_buffer(&rows[..])?, None).map_err(failed)? {
                let batch = batch.map_err(failed)?;
                let kinds = |fields: &[FieldRef]| {
                    Vec::from_iter(fields.iter().map(|it| (it.name().clone(), it.data_type().clone())))
                };
                let added = schema.fields().iter().skip(batch.num_columns());
                let added = added.map(|field| new_null_array(field.data_type(), batch.num_rows()));
                let whole =
                    RecordBatch::try_new(schema.clone(), batch.columns().iter().cloned().chain(added).collect());
                let whole = whole.ok().filter(|_| kinds(schema.fields()).starts_with(&kinds(batch.schema().fields())));
                let other = || EngineError::Invalid("the rows were written to a table with other columns".into());
                file(writer.write(&whole.ok_or_else(other)?)?.into())?;
            }
        }
        file(writer.finish()?.into())
    }
}

/// The rows of one write so far.
struct Intake<'a> {
    table: &'a Table,
    write: &'a Write,
    time_column: usize,
    /// Arrow's stream format, which names its columns.
    encoder: StreamWriter<zstd::Encoder<'static, Vec<u8>>>,
    written: Written,
    value_bytes: usize,
}

impl<'a> Intake<'a> {
    fn new(table: &'a Table, write: &'a Write) -> Result<Self> {
        let untimed =
            || EngineError::Invalid(format!("table {} needs one TIMESTAMP column, or time_column", table.name()));
        let time_column = table.time_column().ok_or_else(untimed)?;
        let encoder = StreamWriter::try_new(zstd::Encoder::new(Vec::new(), ZSTD_LEVEL)?, &table.schema());
        Ok(Self {
            table,
            write,
            time_column,
            encoder: encoder.map_err(failed)?,
            written: Written::default(),
            value_bytes: 0,
        })
    }

    /// `place` says where a row is in the body.
    fn add(&mut self, batch: &RecordBatch, place: impl Fn(usize) -> String) -> Result<()> {
        let Written { sightings, bad, strays, .. } = &mut self.written;
        self.value_bytes +=
            batch.columns().iter().map(|it| it.to_data().get_slice_memory_size().unwrap_or(0)).sum::<usize>();
        let rows = (sightings.len() + batch.num_rows()) as u64 + bad.rows + strays.rows;
        if rows > WRITE_ROWS_MAX || self.value_bytes > WRITE_VALUE_BYTES_MAX {
            return Err(EngineError::Memory(format!(
                "a write may have {WRITE_ROWS_MAX} rows, and {} MiB of values",
                WRITE_VALUE_BYTES_MAX >> 20
            )));
        }
        let times = batch.column(self.time_column).as_primitive::<TimestampMicrosecondType>();
        let lag_ms = self.table.options.intake_rules().sighting_lag_ms;
        let mut is_kept = Vec::with_capacity(batch.num_rows());
        for (row, (time_us, meter)) in times.iter().zip(meters(self.table, batch)?).enumerate() {
            let window_of = |time_us: i64| Window::containing(time_us.div_euclid(SECOND_US), self.table.window_s());
            let time_us = time_us.filter(|&it| self.write.plausible.contains(&window_of(it)));
            match time_us {
                Some(time_us) => sightings.push(Sighting { meter, unix_ms: time_us.div_euclid(1000) + lag_ms }),
                None => strays.add(|| {
                    let time = times.value_as_datetime(row).map(|it| format!(", {it},")).unwrap_or_default();
                    format!("{}: its time{time} is over a year ago or over a day ahead", place(row))
                }),
            }
            is_kept.push(time_us.is_some());
        }
        let kept = filter_record_batch(batch, &BooleanArray::from(is_kept)).map_err(failed)?;
        self.encoder.write(&kept).map_err(failed)
    }
}

/// A hash of each row's key, less its time.
fn meters(table: &Table, batch: &RecordBatch) -> Result<Vec<u64>> {
    let key = table.key().into_iter().flat_map(|key| &key.columns).filter(|&&it| Some(it) != table.time_column());
    let columns = Vec::from_iter(key.map(|&column| batch.column(column).clone()));
    if columns.is_empty() {
        return Ok(vec![0; batch.num_rows()]);
    }
    let converter = RowConverter::new(columns.iter().map(|it| SortField::new(it.data_type().clone())).collect());
    let rows = converter.and_then(|it| it.convert_columns(&columns)).map_err(failed)?;
    Ok(rows.iter().map(|row| FxBuildHasher.hash_one(row.as_ref())).collect())
}

fn read_file(intake: &mut Intake) -> Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(&intake.write.folder)?;
    file.write_all(&intake.write.body)?;
    let mut reader = intake.table.read(file.path(), BODY)?.setting_bad_rows_aside();
    intake.written.unread_columns = std::mem::take(&mut reader.unread_columns);
    let mut rows_before = 0;
    loop {
        let batch = reader.next().transpose()?;
        intake.written.bad.join(reader.take_bad_rows().refusals);
        let Some(batch) = batch else { return Ok(()) };
        intake.add(&batch, |row| format!("{BODY}, row {}", rows_before + row + 1))?;
        rows_before += batch.num_rows();
    }
}

fn failed(error: arrow::error::ArrowError) -> EngineError {
    EngineError::Local(error.to_string())
}

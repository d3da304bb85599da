//! Reads what a sender has written to a box. Every format gives rows by the rules for files.

mod cells;
mod identity;
mod json;
mod line_syntax;
mod lines;
mod message;
mod records;
mod refused_times;
mod whole_csv;

use std::hash::BuildHasher;
use std::time::Instant;

use arrow::array::{Array, AsArray, BooleanArray, RecordBatch, new_null_array};
use arrow::compute::{filter_record_batch, is_not_null};
use arrow::datatypes::{FieldRef, TimestampMicrosecondType};
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use arrow::row::{RowConverter, SortField};
use bytes::Bytes;
use itertools::Itertools;
use rustc_hash::FxBuildHasher;
use xorcast_model::Window;
use xorcast_model::engine::{EngineError, Result, Sink, Writes};
use xorcast_model::writes::{Cells, Refusals, Sighting, Write, WriteFormat, Written};

pub use self::json::MESSAGE_END;
pub use self::lines::{garbled_lines, measurements};
pub use self::message::{CsvAs, MessageRow, message_rows};
use self::records::{Doubts, Format, LeftOut};
use super::origin::{self, Origin};
use crate::definition::match_key;
use crate::limits::{ROW_BYTES_MAX, WRITE_PAGES_BYTES_MAX, WRITE_READING_MAX, WRITE_ROWS_MAX, WRITE_VALUE_BYTES_MAX};
use crate::options::SubMicrosecond;
use crate::{Key, ParquetWriter, SECOND_US, Table, excerpt, literal, value_bytes};

/// What errors call a write's body.
const BODY: &str = "the body";
/// So a write has no more of long rows than its body could hold as text.
const LONG_ROW_WEIGHT: usize = 8;
/// What `ignored_columns` calls a column that has values, and no name. A first one is a data frame's index.
const UNNAMED: &str = "unnamed";
const ZSTD_LEVEL: i32 = 1;

impl Table {
    pub fn read_write(&self, write: &Write) -> Result<Written> {
        let mut written = self.read_rows(write)?;
        if written.bad.rows > 0 {
            written.refused_by_window = refused_times::by_window(self, write, &written);
        }
        Ok(written)
    }

    fn read_rows(&self, write: &Write) -> Result<Written> {
        // Most programs stamp in nanoseconds, and a sender cannot mend what it has sent.
        let mut table = self.clone();
        table.options.sub_microsecond.get_or_insert(SubMicrosecond::Truncate);
        // HTTP shows where a body ends.
        table.options.trusts_last_line = true;
        table.options.is_any_batch = true;
        table.options.ignores_unknown_fields = write.ignores_unknown_fields;
        let body = write.body.clone();
        let Intake { encoder, written, .. } = match write.format.clone() {
            WriteFormat::File => read_file(Intake::new(&table, write)?)?,
            WriteFormat::Json => read_messages(&table, write, json::Json::new(body))?,
            WriteFormat::Lines { measurement, tick_ns } => read_records(
                &table,
                write,
                &lines::Lines {
                    body,
                    measurement,
                    tick_ns,
                    old_through_unix_ms: write.old_backslashes_through_unix_ms,
                },
            )?,
        };
        let unread_columns = self.without_ignored(written.unread_columns);
        Ok(Written { rows: encoded(encoder)?, unread_columns, ..written })
    }

    /// Reads a statement's rows as one file. `rows` is given pieces like [`Written::rows`], and the bad ones are left out.
    pub fn read_cells(&self, cells: &Cells, rows: Sink<'_>) -> Result<Refusals> {
        let (time_column, mut untimed) = (self.needed_time_column()?, Refusals::default());
        // A repeated request is known by a digest that depends on these pieces and their batches, even the empty ones.
        let (mut encoder, mut has_rows) = (self.encoder()?, false);
        let mut keep = |batch: &RecordBatch, place: &dyn Fn(usize) -> String, ends_piece: bool| {
            let has_time = is_not_null(batch.column(time_column)).map_err(failed)?;
            let lacking = (0..batch.num_rows()).filter(|&row| !has_time.value(row));
            lacking.for_each(|row| untimed.add(|| format!("{}: it has no time", place(row))));
            encoder.write(&filter_record_batch(batch, &has_time).map_err(failed)?).map_err(failed)?;
            has_rows |= has_time.true_count() > 0;
            if !ends_piece {
                return Ok(());
            }
            let piece = std::mem::replace(&mut encoder, self.encoder()?);
            if std::mem::take(&mut has_rows) { rows(encoded(piece)?) } else { Ok(()) }
        };
        let mut bad = records::read(self, cells, Doubts::AsInFile, &mut keep)?.bad;
        bad.join(untimed);
        Ok(bad)
    }

    /// Nobody need be warned of the others.
    pub(super) fn without_ignored(&self, mut unread: Vec<String>) -> Vec<String> {
        unread.retain(|name| !self.options.ignored_columns.contains(&match_key(name)));
        unread
    }

    /// Any column but those that say which row it is.
    pub(super) fn is_reading(&self, column: usize) -> bool {
        let is_identity = |key: &Key| key.columns.contains(&column) || key.version == Some(column);
        column < self.schema().fields().len() && !self.key().is_some_and(is_identity)
    }

    /// A reading or the version. A correction that lacks the latter would lose.
    pub(super) fn is_beyond_key(&self, column: usize) -> bool {
        self.key().is_none_or(|key| !key.columns.contains(&column))
    }

    /// Why a row is bad that has a name which the table lacks, and no reading. A misspelt correction would empty its row.
    fn lack_of_readings(&self) -> String {
        let version = if self.key().is_some_and(|it| it.version.is_some()) { " and the version" } else { "" };
        format!("it has no value for any column of table {}, beyond the key{version}", excerpt(self.name().as_bytes()))
    }

    /// Whether a name that the table lacks may be a reading's, misspelt. A higher version would then empty that reading.
    pub(super) fn suspects(&self, unknown: &str) -> bool {
        self.minds_unknown_names() && !self.options.ignored_columns.contains(&match_key(unknown))
    }

    pub fn minds_unknown_names(&self) -> bool {
        self.key().is_some_and(|it| it.version.is_some()) && !self.options.ignores_unknown_fields
    }

    /// In a row that leaves out a reading.
    pub fn takes_for_a_misspelling(&self, name: &str) -> bool {
        self.suspects(name) && self.schema().fields().iter().all(|it| match_key(it.name()) != match_key(name))
    }

    pub(super) fn misspelling(&self, unknown: &str, omitted: usize) -> String {
        let (schema, shown) = (self.schema(), excerpt(unknown.as_bytes()));
        format!(
            "it lacks {}, and has {shown}, which is no column. If that is no misspelling, run ALTER TABLE {} SET (ignored_columns = {})",
            excerpt(schema.field(omitted).name().as_bytes()),
            self.name(),
            literal(shown.trim_matches('"'))
        )
    }

    /// The same for a file with these `unread` columns.
    pub(super) fn misspelling_in_file(
        &self,
        unread: &[String],
        has_unnamed: bool,
        origins: &[Origin],
    ) -> Option<String> {
        let is_omitted = |&column: &usize| matches!(&origins[column], Origin::Folder(value) if value.is_empty());
        let omitted = (0..origins.len()).filter(is_omitted).find(|&it| self.is_beyond_key(it))?;
        Some(self.misspelling(
            unread.iter().map(String::as_str).chain(has_unnamed.then_some(UNNAMED)).find(|it| self.suspects(it))?,
            omitted,
        ))
    }

    fn needed_time_column(&self) -> Result<usize> {
        let untimed = || format!("table {} needs one TIMESTAMP column, or time_column", self.name());
        self.time_column().ok_or_else(|| EngineError::Invalid(untimed()))
    }

    fn encoder(&self) -> Result<Encoder> {
        StreamWriter::try_new(zstd::Encoder::new(Vec::new(), ZSTD_LEVEL)?, &self.schema()).map_err(failed)
    }

    /// Parquet, marked so that the table's options are not applied to the rows again.
    pub fn join_writes(&self, writes: Writes<'_>, file: Sink<'_>) -> Result<()> {
        let schema = self.schema();
        let mut writer = ParquetWriter::new(&schema)?;
        writer.mark_as_stored(self);
        for rows in writes {
            let rows = rows?;
            for batch in StreamReader::try_new(zstd::Decoder::with_buffer(&rows[..])?, None).map_err(failed)? {
                let mut batch = batch.map_err(failed)?;
                // The table may have gained columns since it had this definition.
                while batch
                    .columns()
                    .iter()
                    .skip(schema.fields().len())
                    .next_back()
                    .is_some_and(|it| it.null_count() == it.len())
                {
                    batch.remove_column(batch.num_columns() - 1);
                }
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

/// Arrow's stream format, which names its columns.
type Encoder = StreamWriter<zstd::Encoder<'static, Vec<u8>>>;

fn encoded(encoder: Encoder) -> Result<Bytes> {
    Ok(encoder.into_inner().map_err(failed)?.finish()?.into())
}

/// The rows of one write so far.
struct Intake<'a> {
    table: &'a Table,
    write: &'a Write,
    time_column: usize,
    encoder: Encoder,
    written: Written,
    value_bytes: usize,
    first_batch_at: Option<Instant>,
}

impl<'a> Intake<'a> {
    fn new(table: &'a Table, write: &'a Write) -> Result<Self> {
        let (time_column, encoder) = (table.needed_time_column()?, table.encoder()?);
        Ok(Self {
            table,
            write,
            time_column,
            encoder,
            written: Written::default(),
            value_bytes: 0,
            first_batch_at: None,
        })
    }

    fn with_records(mut self, table: &Table, format: &impl Format, doubts: Doubts) -> Result<Self> {
        let LeftOut { bad, unread_columns, has_doubled_backslash } =
            records::read(table, format, doubts, &mut |batch, place, _| self.add(batch, place))?;
        self.written.bad.join(bad);
        self.written.has_doubled_backslash |= has_doubled_backslash;
        let unread = Vec::from_iter(self.written.unread_columns.drain(..).merge(unread_columns).dedup());
        self.written.unread_columns = origin::unread(&unread, &[]);
        Ok(self)
    }

    /// `place` says where a row is in the body.
    fn add(&mut self, batch: &RecordBatch, place: impl Fn(usize) -> String) -> Result<()> {
        let Written { sightings, bad, strays, .. } = &mut self.written;
        let bytes = value_bytes(batch);
        // Every later step holds a long row whole, and several times over.
        self.value_bytes += if bytes > batch.num_rows() * ROW_BYTES_MAX { LONG_ROW_WEIGHT * bytes } else { bytes };
        let rows = (sightings.len() + batch.num_rows()) as u64 + bad.rows + strays.rows;
        if rows > WRITE_ROWS_MAX || self.value_bytes > WRITE_VALUE_BYTES_MAX {
            return Err(EngineError::Memory(format!(
                "a write may have {WRITE_ROWS_MAX} rows, and {} MiB of values, or {} MiB in rows of over 1 MiB",
                WRITE_VALUE_BYTES_MAX >> 20,
                (WRITE_VALUE_BYTES_MAX / LONG_ROW_WEIGHT) >> 20
            )));
        } else if self.first_batch_at.get_or_insert_with(Instant::now).elapsed() > WRITE_READING_MAX {
            return Err(EngineError::Memory(format!("a write must be read within {WRITE_READING_MAX:?}")));
        }
        let times = batch.column(self.time_column).as_primitive::<TimestampMicrosecondType>();
        let lag_ms = self.table.options.intake_rules().sighting_lag_ms;
        let mut is_kept = Vec::with_capacity(batch.num_rows());
        for (row, (time_us, meter)) in times.iter().zip(meters(self.table, batch)?).enumerate() {
            let window_of = |time_us: i64| Window::containing(time_us.div_euclid(SECOND_US), self.table.window_s());
            let time_us = time_us.filter(|&it| self.write.plausible.contains(&window_of(it)));
            match time_us {
                Some(time_us) => sightings.push(Sighting { meter, unix_ms: time_us.div_euclid(1000) + lag_ms }),
                None if times.is_null(row) => strays.add(|| format!("{}: it has no time", place(row))),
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

/// A sender cannot mend what it has sent, so a time that would refuse a file costs only its row.
fn with_fewest_doubts<T>(read: impl Fn(Doubts) -> Result<T>) -> Result<T> {
    let again = |outcome, doubts| if matches!(outcome, Err(EngineError::Invalid(_))) { read(doubts) } else { outcome };
    [Doubts::BadLocalTimes, Doubts::BadIntervalsToo].into_iter().fold(read(Doubts::AsInFile), again)
}

fn read_records<'a>(table: &'a Table, write: &'a Write, format: &impl Format) -> Result<Intake<'a>> {
    with_fewest_doubts(|doubts| Intake::new(table, write)?.with_records(table, format, doubts))
}

/// Which messages come together is chance, so only its own rows say which pass of a repeated hour one is in.
fn read_messages<'a>(table: &'a Table, write: &'a Write, all: json::Json) -> Result<Intake<'a>> {
    if table.options.repeated_hour.is_none() || all.clone().messages().nth(1).is_none() {
        return read_records(table, write, &all);
    }
    let mut for_many = table.clone();
    for_many.options.has_many_messages = true;
    match Intake::new(table, write)?.with_records(&for_many, &all, Doubts::AsInFile) {
        Err(EngineError::Invalid(_)) => all.messages().try_fold(Intake::new(table, write)?, |intake, message| {
            let trial = |doubts| records::read(table, &message, doubts, &mut |_, _, _| Ok(())).map(|_| doubts);
            intake.with_records(table, &message, with_fewest_doubts(trial)?)
        }),
        outcome => outcome,
    }
}

fn read_file(mut intake: Intake) -> Result<Intake> {
    let mut file = xorcast_model::CheckedWriter::new_in(&intake.write.folder, Default::default())?;
    file.write(&intake.write.body)?;
    let mut reader = intake.table.read(file.finish()?, BODY)?.setting_bad_rows_aside();
    if matches!(&reader.source, Some(super::Source::Parquet(file)) if file.batches.pages_bytes > WRITE_PAGES_BYTES_MAX)
    {
        let limit = WRITE_PAGES_BYTES_MAX >> 20;
        return Err(EngineError::Memory(format!(
            "a write's Parquet may have {limit} MiB in a page of each column together"
        )));
    }
    intake.written.unread_columns = std::mem::take(&mut reader.unread_columns);
    let origins = match &reader.source {
        Some(super::Source::Parquet(file)) => &file.origins[..],
        Some(super::Source::Csv(file)) => &file.header.origins,
        None => &[],
    };
    let has_unnamed = matches!(&reader.source, Some(super::Source::Csv(file)) if file.has_unnamed_values());
    let readings = Vec::from_iter(origins.iter().enumerate().filter(|it| intake.table.is_reading(it.0)));
    if let Some(unread) = intake.written.unread_columns.first()
        && !readings.is_empty()
        && !intake.table.options.minds_only_times
        && readings.iter().all(|it| matches!(it.1, Origin::Folder(_)))
    {
        let problem = intake.table.lack_of_readings();
        return Err(EngineError::Invalid(format!("{BODY}: {problem}, and the table has no column {unread:?}")));
    }
    if let Some(problem) = intake.table.misspelling_in_file(&intake.written.unread_columns, has_unnamed, origins) {
        return Err(EngineError::Invalid(format!("{BODY}: {problem}")));
    }
    let mut rows_before = 0;
    loop {
        let batch = reader.next().transpose()?;
        intake.written.bad.join(reader.take_bad_rows().refusals);
        let Some(batch) = batch else { return Ok(intake) };
        intake.add(&batch, |row| format!("{BODY}, row {}", rows_before + row + 1))?;
        rows_before += batch.num_rows();
    }
}

fn failed(error: arrow::error::ArrowError) -> EngineError {
    EngineError::Local(error.to_string())
}

//! Turns files into chunks, and chunks back into files.

use std::collections::{BTreeMap, HashMap};
use std::ops::RangeInclusive;

use arrow::array::{AsArray, RecordBatch, UInt32Array};
use arrow::compute::take_record_batch;
use arrow::datatypes::{SchemaRef, TimestampMicrosecondType};
use bytes::Bytes;
use itertools::Itertools;
use xorcast_codec::{ChunkWriter, check_widening, read_chunk};
use xorcast_model::engine::{EngineError, FileRead, Result, Sink, Timed, TimedSink};
use xorcast_model::{CheckedPath, Window};
use xorcast_table::{BadRows, ParquetWriter, Reader, Table};

use crate::row_digest::RowDigest;
use crate::{error, sql};

const SECOND_US: i64 = 1_000_000;
const HELD_WINDOWS_MAX: usize = 1_000;

/// Added columns that a file lacks are not stored, and read as NULL. So a lost file that comes again after they were added
/// gives the chunks that it gave before, which the jobs that pinned it can read.
struct StoredColumns {
    indices: Vec<usize>,
    schema: SchemaRef,
}

impl StoredColumns {
    fn of(table: &Table, reader: &Reader) -> Result<Self> {
        let schema = table.schema();
        let width = if check_widening(&schema, reader.width).is_ok() { reader.width } else { schema.fields().len() };
        let indices = Vec::from_iter(0..width);
        Ok(Self { schema: schema.project(&indices).map_err(error::failed)?.into(), indices })
    }

    fn take(&self, batch: &RecordBatch) -> Result<RecordBatch> {
        batch.project(&self.indices).map_err(error::failed)
    }
}

pub fn read(
    table: &Table,
    path: &CheckedPath,
    name: &str,
    sort_bytes_max: usize,
    chunks: Sink<'_>,
    note: &mut dyn FnMut(Window),
) -> Result<FileRead> {
    let mut reader = table.read(path, name)?;
    let stored = StoredColumns::of(table, &reader)?;
    let (mut writer, mut rows) = (ChunkWriter::sorting(stored.schema.clone(), sort_bytes_max), 0);
    let mut row_digest = RowDigest::of(table);
    while let Some(batch) = reader.next() {
        let batch = digested(batch?, &mut reader, &mut row_digest)?;
        rows += batch.num_rows() as u64;
        if let Some(column) = table.time_column() {
            let times = batch.column(column).as_primitive::<TimestampMicrosecondType>();
            let window_of = |time_us: i64| Window::containing(time_us.div_euclid(SECOND_US), table.window_s());
            match (arrow::compute::min(times).map(window_of), arrow::compute::max(times).map(window_of)) {
                (Some(first), Some(last)) if first == last => note(first),
                _ => times.iter().flatten().map(window_of).dedup().for_each(&mut *note),
            }
        }
        writer.push(&stored.take(&batch)?, chunks)?;
    }
    writer.finish(chunks)?;
    Ok(FileRead {
        rows,
        bad_rows: reader.take_bad_rows().refusals.rows,
        unpacked: reader.unpacked(),
        row_digest: row_digest.and_then(RowDigest::finish),
    })
}

/// One pass. Nearly every batch lies in one window, and is then not even copied.
pub fn read_by_window(
    table: &Table,
    path: &CheckedPath,
    name: &str,
    sort_bytes_max: usize,
    plausible: RangeInclusive<Window>,
    wanted: RangeInclusive<Window>,
    sink: TimedSink<'_>,
) -> Result<()> {
    let column = table.time_column().ok_or_else(|| {
        EngineError::Invalid(format!("{name}: table {} needs one TIMESTAMP column, or time_column", table.name()))
    })?;
    let window_of = |time_us: Option<i64>| {
        Some(Window::containing(time_us?.div_euclid(SECOND_US), table.window_s())).filter(|it| plausible.contains(it))
    };
    let (mut writers, mut passed_over) = (BTreeMap::new(), HashMap::<_, u64>::default());
    let end_s = plausible.end().start_unix_s.saturating_add(table.window_s().into());
    let plausible_us = plausible.start().start_unix_s.saturating_mul(SECOND_US)..end_s.saturating_mul(SECOND_US);
    let mut reader = table.read(path, name)?.setting_strays_aside(column, plausible_us);
    let mut stray_header = std::mem::take(&mut reader.head);
    let stored = StoredColumns::of(table, &reader)?;
    let mut row_digest = RowDigest::of(table);
    loop {
        let (batch, BadRows { refusals, csv, stray_csv, .. }) = (reader.next(), reader.take_bad_rows());
        if let Some(reason) = refusals.reasons.into_iter().next() {
            sink(Timed::Bad(refusals.rows, reason, [std::mem::take(&mut stray_header), csv].concat().into()))?;
        }
        let Some(batch) = batch else { break };
        let pass_over = |window: Window| *passed_over.entry(window.start_unix_s).or_default() += 1;
        let batch = digested(batch?, &mut reader, &mut row_digest)?;
        for (window, rows) in split(batch, column, window_of, &wanted, pass_over)? {
            let count = rows.num_rows() as u64;
            let Some(window) = window else {
                sink(Timed::Strays(count, [&std::mem::take(&mut stray_header)[..], &stray_csv].concat().into()))?;
                continue;
            };
            sink(Timed::Rows(window, count))?;
            let writer =
                writers.entry(window).or_insert_with(|| ChunkWriter::sorting(stored.schema.clone(), sort_bytes_max));
            writer.push(&stored.take(&rows)?, &mut |chunk| sink(Timed::Chunk(window, chunk)))?;
        }
        let largest = writers.iter().max_by_key(|(_, writer)| writer.held_bytes()).map(|(&window, _)| window);
        let is_other = |window: &Window| Some(*window) != largest;
        let others = writers.iter().filter(|(window, _)| is_other(window)).map(|(_, writer)| writer.held_bytes());
        // The largest minds its own memory.
        if others.sum::<usize>() > sort_bytes_max / 2 || writers.len() > HELD_WINDOWS_MAX {
            finish(writers.extract_if(.., |window, _| is_other(window)).collect(), sink)?;
        }
    }
    reader.unpacked().into_iter().try_for_each(|digest| sink(Timed::Unpacked(digest)))?;
    row_digest.and_then(RowDigest::finish).into_iter().try_for_each(|digest| sink(Timed::RowDigest(digest)))?;
    let mut counts = passed_over.into_iter().sorted_unstable();
    counts.try_for_each(|(start_unix_s, rows)| sink(Timed::Rows(Window { start_unix_s }, rows)))?;
    finish(writers, sink)
}

#[derive(Default)]
pub struct TableRoster(xorcast_codec::Roster);

impl xorcast_model::engine::Roster for TableRoster {
    fn abridge(&mut self, definition: &str, chunks: &[Bytes]) -> Option<Bytes> {
        self.0.abridge(&Table::parse(definition).ok()?.schema(), chunks).map(Bytes::from)
    }

    fn restore(&mut self, abridged: &Bytes) -> Result<Vec<Bytes>> {
        self.0.restore(abridged)
    }
}

/// Parquet, which holds every value exactly.
pub fn export(table: &Table, chunks: &[Bytes]) -> Result<Bytes> {
    let schema = table.schema();
    let all = Vec::from_iter(0..schema.fields().len());
    let mut writer = ParquetWriter::new(&schema)?;
    writer.mark_as_stored(table);
    let mut file = Vec::new();
    for chunk in chunks {
        file.extend(writer.write(&read_chunk(&schema, chunk, &all)?)?);
    }
    file.extend(writer.finish()?);
    Ok(file.into())
}

/// The reader's last batch, as it is stored.
fn digested(batch: RecordBatch, reader: &mut Reader, digest: &mut Option<RowDigest>) -> Result<RecordBatch> {
    let batch = canonical(batch)?;
    if let Some(digest) = digest {
        digest.add(reader.with_nans().map(canonical).transpose()?.as_ref().unwrap_or(&batch));
    }
    Ok(batch)
}

fn canonical(batch: RecordBatch) -> Result<RecordBatch> {
    let columns = batch.columns().iter().map(sql::canonical_floats).collect();
    RecordBatch::try_new(batch.schema(), columns).map_err(error::failed)
}

fn split(
    batch: RecordBatch,
    column: usize,
    window_of: impl Fn(Option<i64>) -> Option<Window>,
    wanted: &RangeInclusive<Window>,
    mut pass_over: impl FnMut(Window),
) -> Result<Vec<(Option<Window>, RecordBatch)>> {
    let times = batch.column(column).as_primitive::<TimestampMicrosecondType>();
    let (first, last) = (window_of(arrow::compute::min(times)), window_of(arrow::compute::max(times)));
    if first.is_some_and(|it| wanted.contains(&it)) && first == last && batch.column(column).null_count() == 0 {
        return Ok(vec![(first, batch)]);
    }
    let mut rows = BTreeMap::<_, Vec<u32>>::new();
    for (window, row) in times.iter().map(window_of).zip(0..) {
        match window {
            Some(window) if !wanted.contains(&window) => pass_over(window),
            _ => rows.entry(window).or_default().push(row),
        }
    }
    let take =
        |(window, rows)| Ok((window, take_record_batch(&batch, &UInt32Array::from(rows)).map_err(error::failed)?));
    rows.into_iter().map(take).collect()
}

fn finish(writers: BTreeMap<Window, ChunkWriter>, sink: TimedSink<'_>) -> Result<()> {
    writers.into_iter().try_for_each(|(window, writer)| writer.finish(&mut |chunk| sink(Timed::Chunk(window, chunk))))
}

#[cfg(test)]
mod tests {
    use xorcast_codec::SORT_BYTES_MAX;
    use xorcast_table::Alteration;

    use super::*;

    /// The rows of a file that were set aside, with the year 2000 mended, as the table then reads them.
    fn mended(table: &Table, content: &[u8]) -> String {
        let (file, mut aside) = (tempfile::NamedTempFile::new().unwrap(), Vec::new());
        std::fs::write(file.path(), content).unwrap();
        let plausible = Window { start_unix_s: 1_800_000_000 }..=Window { start_unix_s: 1_800_000_000 };
        let mut keep = |timed| {
            if let Timed::Strays(_, csv) | Timed::Bad(_, _, csv) = timed {
                aside.extend(csv);
            }
            Ok(())
        };
        read_by_window(table, &file.path().into(), "a", SORT_BYTES_MAX, plausible, Window::ALL, &mut keep).unwrap();
        std::fs::write(file.path(), String::from_utf8(aside).unwrap().replace("2000", "2027")).unwrap();
        let mut rows = Vec::new();
        for batch in table.read(file.path(), "b").unwrap() {
            xorcast_table::write_csv_rows(&batch.unwrap(), &mut rows).unwrap();
        }
        String::from_utf8(rows).unwrap()
    }

    #[test]
    fn a_nan_is_stored_as_null_and_digested_as_it_was_before_that() {
        let table = Table::parse("CREATE TABLE t (kw DOUBLE)").unwrap();
        let (file, mut chunks) = (tempfile::NamedTempFile::new().unwrap(), Vec::new());
        std::fs::write(&file, "kw\n1.5\nNaN\n").unwrap();
        let mut keep = |chunk| {
            chunks.push(chunk);
            Ok(())
        };
        let read = read(&table, &file.path().into(), "a.csv", SORT_BYTES_MAX, &mut keep, &mut |_| ()).unwrap();
        assert_eq!(read_chunk(&table.schema(), &chunks[0], &[0]).unwrap().column(0).null_count(), 1);
        let (mut digest, values) = (RowDigest::default(), arrow::array::Float64Array::from(vec![1.5, f64::NAN]));
        digest.add(&RecordBatch::try_new(table.schema(), vec![std::sync::Arc::new(values)]).unwrap());
        assert_eq!(read.row_digest, digest.finish());
    }

    #[test]
    fn rows_that_were_set_aside_are_converted_once_when_they_come_back() {
        let options = "decimal_mark = ',', thousands_mark = '.', interval_end_seconds = 900, delimiter = '~', \
                       time_zone = 'Europe/Paris', encoding = 'windows-1252'";
        let columns = "(ts TIMESTAMP, meter VARCHAR, kw DECIMAL(9, 3))";
        let table = Table::parse(&format!("CREATE TABLE t {columns} WITH ({options})")).unwrap();
        let csv = b"ts~meter~kw\n2027-01-15 09:15~a~1\n2000-01-15 09:15~ \xe9~2,5\n";
        let expected = "2027-01-15T08:00:00Z, é,2.500\n";
        assert_eq!(mended(&table, csv), expected);
        let (file, mut writer) =
            (tempfile::NamedTempFile::new().unwrap(), ParquetWriter::new(&table.schema()).unwrap());
        std::fs::write(file.path(), csv).unwrap();
        let rows = table.read(file.path(), "a").unwrap().next().unwrap().unwrap();
        assert_eq!(mended(&table, &[writer.write(&rows).unwrap(), writer.finish().unwrap()].concat()), expected);
    }

    #[test]
    fn a_file_that_lacks_an_added_column_gives_the_chunks_that_it_gave_before() {
        let old = Table::parse("CREATE TABLE t (ts TIMESTAMP, kw BIGINT)").unwrap();
        let new = Alteration::parse("ALTER TABLE t ADD COLUMN pf DOUBLE").unwrap().apply(&old).unwrap();
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(file.path(), "ts,kw\n2027-01-05 10:00:00,7\n").unwrap();
        let [before, after] = [old, new].map(|table| {
            let mut chunks = Vec::new();
            let mut keep = |chunk| {
                chunks.push(chunk);
                Ok(())
            };
            let read = read(&table, &file.path().into(), "a.csv", SORT_BYTES_MAX, &mut keep, &mut |_| ()).unwrap();
            assert_eq!((read.rows, read.bad_rows), (1, 0));
            chunks
        });
        assert_eq!(before, after);
    }
}

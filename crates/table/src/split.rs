//! Splits a file's rows by the window that their time falls in.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::interleave_record_batch;
use arrow::datatypes::{DataType, TimestampMicrosecondType};
use xorcast_model::Window;
use xorcast_model::engine::{EngineError, Result};

use crate::limits::FILE_WINDOWS_MAX;
use crate::{ParquetWriter, SECOND_US, Table};

/// Rows held before they are written out, each window's as one part.
const HELD_BYTES_MAX: usize = 16 << 20;

/// Receives a window, the part's number within it, and the part: a Parquet file that the same table reads.
type PartSink<'a> = &'a mut dyn FnMut(Window, u32, Vec<u8>) -> Result<()>;

impl Table {
    /// Windows start at multiples of `window_s` since 1970. The same file always gives the same parts. After an
    /// error, those already given must be thrown away. Returns the number of rows.
    pub fn split_by_window(&self, path: &Path, name: &str, window_s: u32, parts: PartSink<'_>) -> Result<u64> {
        let refuse = |problem: String| EngineError::Invalid(format!("{name}: {problem}"));
        let column = self.time_column().filter(|_| window_s > 0).ok_or_else(|| {
            refuse(format!("to split by window, table {} needs one TIMESTAMP column, or time_column", self.name()))
        })?;
        let mut splitter = Splitter::default();
        let mut row_count = 0;
        for batch in self.read(path, name)? {
            let batch = batch?;
            for (row, time_us) in batch.column(column).as_primitive::<TimestampMicrosecondType>().iter().enumerate() {
                row_count += 1;
                let time_us = time_us.ok_or_else(|| refuse(format!("row {row_count} has no time, so no window")))?;
                let start_unix_s = time_us.div_euclid(i64::from(window_s) * SECOND_US) * i64::from(window_s);
                splitter.windows.entry(Window { start_unix_s }).or_default().rows.push((splitter.held.len(), row));
            }
            if splitter.windows.len() > FILE_WINDOWS_MAX {
                return Err(refuse(format!("its rows fall in more windows than the limit of {FILE_WINDOWS_MAX}")));
            }
            splitter.held_bytes += batch.get_array_memory_size() + batch.num_rows() * size_of::<(usize, usize)>();
            splitter.held.push(marked_utc(&batch));
            if splitter.held_bytes > HELD_BYTES_MAX {
                splitter.flush(parts)?;
            }
        }
        splitter.flush(parts)?;
        Ok(row_count)
    }
}

#[derive(Default)]
struct Splitter {
    held: Vec<RecordBatch>,
    held_bytes: usize,
    windows: BTreeMap<Window, Pending>,
}

#[derive(Default)]
struct Pending {
    parts_given: u32,
    /// A held batch, and a row in it.
    rows: Vec<(usize, usize)>,
}

impl Splitter {
    fn flush(&mut self, parts: PartSink<'_>) -> Result<()> {
        let held: Vec<_> = self.held.iter().collect();
        for (&window, pending) in self.windows.iter_mut().filter(|(_, pending)| !pending.rows.is_empty()) {
            let rows = interleave_record_batch(&held, &std::mem::take(&mut pending.rows))
                .map_err(|error| EngineError::Local(error.to_string()))?;
            let mut writer = ParquetWriter::new(&rows.schema())?;
            parts(window, pending.parts_given, [writer.write(&rows)?, writer.finish()?].concat())?;
            pending.parts_given += 1;
        }
        self.held.clear();
        self.held_bytes = 0;
        Ok(())
    }
}

/// Unmarked times would be shifted by the table's `time_zone` a second time when the part is read.
pub fn marked_utc(batch: &RecordBatch) -> RecordBatch {
    let columns = batch.columns().iter().map(|column| match column.data_type() {
        DataType::Timestamp(..) => {
            Arc::new(column.as_primitive::<TimestampMicrosecondType>().clone().with_timezone("UTC"))
        }
        _ => column.clone(),
    });
    let names = batch.schema_ref().fields().iter().map(|field| field.name());
    RecordBatch::try_from_iter_with_nullable(names.zip(columns).map(|(name, column)| (name, column, true)))
        .expect("the columns have one length")
}

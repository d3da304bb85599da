//! Hands one operator's rows to the next, in batches that are bounded in bytes and not only in rows.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use arrow::array::{AsArray, RecordBatch, UInt32Array};
use arrow::compute::{concat_batches, take_record_batch};
use datafusion::common::Result;
use datafusion::execution::SendableRecordBatchStream;
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::task::AtomicWaker;
use futures::{StreamExt, TryStreamExt, stream};
use xorcast_model::engine::{check_memory, check_room};
use xorcast_model::meter::taken_bytes;

use super::decoded_bytes;
use super::width::{SMALL_BATCH_BYTES, Width};
use crate::error::external;
use crate::sizes::longest_bytes;
use crate::sql::may_swell;

/// A larger batch is cut into copies of half this size. Slices would still count as the whole in a memory pool.
const BATCH_BYTES_MAX: usize = 4 << 20;
/// What the next operators may allocate for one slice, in a plan whose values may swell.
const SLICE_WORK_BYTES: usize = 4 << 20;
const SLICE_ROWS_MAX: usize = 8192;
const SLICE_GROWTH: usize = 4;
const GATHERED_ROWS_MIN: usize = 4096;

/// What all of one run's slicers share.
#[derive(Debug)]
pub struct Pace {
    /// If so, slices start at one row, and grow while they cost little.
    may_swell: AtomicBool,
    pub width: Width,
    /// Whoever looks whether the run is cancelled. Operators may run in tasks of their own, which would not wake it.
    pub watcher: AtomicWaker,
}

impl Pace {
    pub fn new(plan: &LogicalPlan) -> Arc<Self> {
        Arc::new(Self {
            may_swell: may_swell(plan).into(),
            width: Width::of_constants(plan),
            watcher: AtomicWaker::new(),
        })
    }

    /// For the second try of a run, as the first has shown what the plan did not.
    pub fn expect_swelling(&self) {
        self.may_swell.store(true, Relaxed);
    }
}

/// Puts small batches together.
pub fn gathered(input: SendableRecordBatchStream) -> SendableRecordBatchStream {
    let schema = input.schema();
    let batches = stream::try_unfold(input.fuse(), |mut input| async {
        let (mut parts, mut rows, mut bytes) = (Vec::new(), 0, 0);
        while rows < GATHERED_ROWS_MIN
            && bytes < SMALL_BATCH_BYTES
            && let Some(part) = input.try_next().await?
        {
            (rows, bytes) = (rows + part.num_rows(), bytes + decoded_bytes(&part));
            parts.push(part);
        }
        let batch = if parts.len() > 1 { Some(concat_batches(&parts[0].schema(), &parts)?) } else { parts.pop() };
        Ok(batch.map(|batch| (batch, input)))
    });
    Box::pin(RecordBatchStreamAdapter::new(schema, batches.fuse()))
}

/// What the next operator does with the rows.
#[derive(Clone, Debug, PartialEq)]
pub enum Reader {
    Joins,
    Sorts,
    /// It copies the other columns to each item of these lists.
    Unnests(Vec<usize>),
    Other,
}

pub struct Slicer {
    input: SendableRecordBatchStream,
    reader: Reader,
    pace: Arc<Pace>,
    /// A batch, how many of its rows have gone, and how many fit one slice.
    rest: Option<(RecordBatch, usize, usize)>,
    /// The rows of the last slice, and the meter's reading when it went.
    last: Option<(usize, usize)>,
}

impl Slicer {
    pub fn new(input: SendableRecordBatchStream, reader: Reader, pace: Arc<Pace>) -> Self {
        Self { input, reader, pace, rest: None, last: None }
    }

    pub async fn next(&mut self) -> Result<Option<RecordBatch>> {
        let affordable_rows = self.affordable_rows();
        self.pace.watcher.wake();
        tokio::task::yield_now().await;
        let (batch, start, fitting_rows) = match self.rest.take() {
            Some(rest) => rest,
            None => {
                let Some(batch) = self.input.try_next().await? else { return Ok(None) };
                self.measure(&batch)?;
                (batch.clone(), 0, fitting_rows(&batch))
            }
        };
        check_memory().map_err(external)?;
        self.pace.width.check()?;
        let rows = (batch.num_rows() - start).min(fitting_rows).min(affordable_rows);
        let slice = match rows == batch.num_rows() && !holds_far_more(&batch) {
            true => batch.clone(),
            false if batch.num_columns() == 0 => batch.slice(start, rows),
            false => take_record_batch(&batch, &UInt32Array::from_iter_values(start as u32..(start + rows) as u32))?,
        };
        self.rest = (start + rows < batch.num_rows()).then_some((batch, start + rows, fitting_rows));
        self.last = Some((rows.max(1), taken_bytes()));
        Ok(Some(slice))
    }

    fn measure(&self, batch: &RecordBatch) -> Result<()> {
        let lists = match &self.reader {
            Reader::Other => return Ok(()),
            Reader::Unnests(lists) => &lists[..],
            Reader::Joins | Reader::Sorts => &[],
        };
        let others = batch.columns().iter().enumerate().filter(|(place, _)| !lists.contains(place));
        let row_bytes = others.map(|(_, column)| longest_bytes(column)).sum();
        self.pace.width.note(row_bytes, self.reader != Reader::Sorts);
        if self.reader == Reader::Sorts {
            self.pace.width.note_sorted(batch.num_rows(), decoded_bytes(batch));
        }
        // One row's list is unnested in one step, however long it is.
        let lists = lists.iter().filter_map(|&place| batch.column(place).as_list_opt::<i32>());
        let items = lists.flat_map(|lists| lists.offsets().lengths()).max().unwrap_or(0);
        check_room(row_bytes.saturating_mul(items)).map_err(external)
    }

    /// A power of two, so that boxes which map the same rows nearly always slice them alike, and their streams can be coded.
    fn affordable_rows(&self) -> usize {
        if !self.pace.may_swell.load(Relaxed) || self.reader == Reader::Sorts {
            return usize::MAX;
        }
        let Some((rows, taken_before)) = self.last else { return 1 };
        let row_bytes = taken_bytes().wrapping_sub(taken_before) / rows + 1;
        1 << (SLICE_WORK_BYTES / row_bytes).min(rows * SLICE_GROWTH).clamp(1, SLICE_ROWS_MAX).ilog2()
    }
}

fn fitting_rows(batch: &RecordBatch) -> usize {
    let (bytes, rows) = (decoded_bytes(batch), batch.num_rows().max(1));
    if bytes > BATCH_BYTES_MAX { (rows / bytes.div_ceil(BATCH_BYTES_MAX / 2)).max(1) } else { rows }
}

/// Whether it keeps buffers alive that are larger than any batch may be.
fn holds_far_more(batch: &RecordBatch) -> bool {
    batch.get_array_memory_size() > BATCH_BYTES_MAX
}

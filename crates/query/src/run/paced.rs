//! Stands after every operator, and hands its rows on in batches that are bounded in bytes and not only in rows.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use arrow::array::{ArrayRef, AsArray, RecordBatch, UInt32Array};
use arrow::compute::take_record_batch;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, resources_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::union::UnionExec;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::task::AtomicWaker;
use futures::{TryStreamExt, stream};
use xorcast_model::engine::check_memory;
use xorcast_model::meter::{Metered, taken_bytes};

use super::decoded_bytes;
use crate::error::external;
use crate::sql::slice_rows_max;

/// DataFusion reports only part of what it allocates.
#[global_allocator]
static ALLOCATOR: Metered = Metered;

/// A larger batch is cut into copies of half this size. Slices would still count as the whole in a memory pool.
const BATCH_BYTES_MAX: usize = 4 << 20;
/// What the next operators may allocate for one slice, in a plan whose values may swell.
const SLICE_WORK_BYTES: usize = 4 << 20;
const USUAL_ROW_BYTES_MAX: usize = 8 << 10;
const SLICE_GROWTH: usize = 4;
const LONG_ROWS_PER_BATCH: usize = 1024;

/// What all of one run's steps share.
#[derive(Debug, Default)]
pub struct Pace {
    /// If there is one, slices start at one row, and grow towards this while they cost little.
    slice_rows_max: Option<usize>,
    /// Whoever looks whether the run is cancelled. Operators may run in tasks of their own, which would not wake it.
    pub watcher: AtomicWaker,
    widest_row_bytes: AtomicUsize,
    may_copy_long_rows: AtomicBool,
    /// Rows have been given, or this is the second try.
    must_go_on: AtomicBool,
}

impl Pace {
    pub fn new(plan: &LogicalPlan) -> Arc<Self> {
        let pace = Self { slice_rows_max: slice_rows_max(plan), ..Self::default() };
        let note = |part: &Expr| {
            let text_bytes = part.as_literal().and_then(|it| it.try_as_str().flatten()).map_or(0, str::len);
            pace.note_width(text_bytes, true);
            Ok(TreeNodeRecursion::Continue)
        };
        _ = plan.apply(|node| node.apply_expressions(|expr| expr.apply(note)));
        Arc::new(pace)
    }

    /// From now on the run cannot begin again. Says whether it could until now.
    pub fn go_on(&self) -> bool {
        !self.must_go_on.swap(true, Relaxed)
    }

    fn note_width(&self, row_bytes: usize, may_be_copied: bool) {
        self.widest_row_bytes.fetch_max(row_bytes, Relaxed);
        self.may_copy_long_rows.fetch_or(may_be_copied && row_bytes > USUAL_ROW_BYTES_MAX, Relaxed);
    }

    /// A join may copy one long value to every row of a batch, in one step that nothing can stop.
    fn check_width(&self) -> Result<()> {
        if self.may_copy_long_rows.load(Relaxed) && !self.must_go_on.load(Relaxed) {
            return resources_err!("these rows need smaller batches");
        }
        Ok(())
    }

    /// How many rows like the widest so far make a batch that a sort can still merge with many others.
    pub fn fitting_rows(&self) -> usize {
        (BATCH_BYTES_MAX / 8 / self.widest_row_bytes.load(Relaxed).max(1)).max(1)
    }
}

pub fn after_each_operator(plan: Arc<dyn ExecutionPlan>, pace: &Arc<Pace>) -> Result<Arc<dyn ExecutionPlan>> {
    let paced = |input, reader| Arc::new(Paced { input, pace: pace.clone(), reader }) as Arc<dyn ExecutionPlan>;
    let plan = plan.transform_up(|node| {
        let reader = match node.children().len() {
            2 if !node.is::<UnionExec>() => Reader::Joins,
            _ if node.is::<SortExec>() => Reader::Sorts,
            _ => Reader::Other,
        };
        node.map_children(|input| Ok(Transformed::yes(paced(input, reader))))
    })?;
    Ok(paced(plan.data, Reader::Other))
}

/// What the next operator does. Only sorts and joins make batches of rows that are as long as those that they read.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Reader {
    Joins,
    Sorts,
    Other,
}

/// The operator itself.
pub fn unpaced(node: &Arc<dyn ExecutionPlan>) -> &Arc<dyn ExecutionPlan> {
    node.downcast_ref::<Paced>().map_or(node, |paced| &paced.input)
}

#[derive(Debug)]
struct Paced {
    input: Arc<dyn ExecutionPlan>,
    reader: Reader,
    pace: Arc<Pace>,
}

struct Slicer {
    input: SendableRecordBatchStream,
    reader: Reader,
    pace: Arc<Pace>,
    /// A batch, how many of its rows have gone, and how many fit one batch.
    rest: Option<(RecordBatch, usize, usize)>,
    /// The rows of the last slice, and the meter's reading when it went.
    last: Option<(usize, usize)>,
}

impl Slicer {
    async fn next(&mut self) -> Result<Option<RecordBatch>> {
        let affordable_rows = self.affordable_rows();
        self.pace.watcher.wake();
        tokio::task::yield_now().await;
        let (batch, start, fitting_rows) = match self.rest.take() {
            Some(rest) => rest,
            None => match self.input.try_next().await? {
                Some(batch) => (batch.clone(), 0, self.fitting_rows(&batch)),
                None => return Ok(None),
            },
        };
        check_memory().map_err(external)?;
        self.pace.check_width()?;
        let rows = (batch.num_rows() - start).min(fitting_rows).min(affordable_rows);
        // A few long rows may be a slice already, of a far larger batch.
        let is_slice =
            self.pace.fitting_rows() < LONG_ROWS_PER_BATCH && batch.get_array_memory_size() > BATCH_BYTES_MAX;
        let slice = match rows == batch.num_rows() && !is_slice {
            true => batch.clone(),
            false if batch.num_columns() == 0 => batch.slice(start, rows),
            false => take_record_batch(&batch, &UInt32Array::from_iter_values(start as u32..(start + rows) as u32))?,
        };
        self.rest = (start + rows < batch.num_rows()).then_some((batch, start + rows, fitting_rows));
        self.last = Some((rows.max(1), taken_bytes()));
        Ok(Some(slice))
    }

    fn fitting_rows(&self, batch: &RecordBatch) -> usize {
        let (bytes, rows) = (decoded_bytes(batch), batch.num_rows().max(1));
        if self.reader != Reader::Other {
            let row_bytes = batch.columns().iter().map(longest_bytes).sum::<usize>().max(bytes / rows);
            self.pace.note_width(row_bytes, self.reader == Reader::Joins);
        }
        if bytes > BATCH_BYTES_MAX { (rows / bytes.div_ceil(BATCH_BYTES_MAX / 2)).max(1) } else { rows }
    }

    /// A power of two, so that boxes which map the same rows nearly always slice them alike, and their streams can be coded.
    fn affordable_rows(&self) -> usize {
        let Some(rows_max) = self.pace.slice_rows_max else { return usize::MAX };
        let Some((rows, taken_before)) = self.last else { return 1 };
        let row_bytes = taken_bytes().wrapping_sub(taken_before) / rows + 1;
        1 << (SLICE_WORK_BYTES / row_bytes).min(rows * SLICE_GROWTH).clamp(1, rows_max).ilog2()
    }
}

/// Of a column's longest text or list.
fn longest_bytes(column: &ArrayRef) -> usize {
    match (column.as_string_opt::<i32>(), column.as_list_opt::<i32>()) {
        (Some(texts), _) => texts.offsets().lengths().max().unwrap_or(0),
        (_, Some(lists)) => {
            let item_bytes = lists.values().get_buffer_memory_size() / lists.values().len().max(1);
            lists.offsets().lengths().max().unwrap_or(0) * item_bytes
        }
        _ => 0,
    }
}

impl DisplayAs for Paced {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for Paced {
    fn name(&self) -> &str {
        "Paced"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.input.properties()
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        vec![&self.input]
    }

    fn maintains_input_order(&self) -> Vec<bool> {
        vec![true]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Arc<dyn ExecutionPlan>>) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Arc::new(Self { input: children.swap_remove(0), reader: self.reader, pace: self.pace.clone() }))
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let slicer = Slicer {
            input: self.input.execute(partition, context)?,
            reader: self.reader,
            pace: self.pace.clone(),
            rest: None,
            last: None,
        };
        let slices = stream::try_unfold(slicer, |mut slicer| async { Ok(slicer.next().await?.map(|it| (it, slicer))) });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), futures::StreamExt::fuse(slices))))
    }
}

//! Runs a chain of filters, projections, windows and aggregates straight on the codec's runs.
//!
//! A run is one series for one minute, and its *head* has the values that all its rows share. Before any row is
//! decoded, the heads tell which runs can have rows of the same partition. The runs are put in an order in which those
//! are neighbours, for every operator at once. Rows then pass through all the operators a few thousand at a time, as
//! 64-bit integers, and each operator starts afresh wherever its partitions end.
//!
//! ```text
//! plan + heads --compile--> steps --schedule--> order of runs --decode--> frames --steps--> batches
//! ```

mod aggregate;
mod compile;
mod expression;
mod first_row;
mod frame;
mod grouper;
mod head;
mod measure;
mod order;
mod ordered_window;
mod source;
mod task;
mod whole_window;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::common::{DFSchema, DataFusionError, Result};
use datafusion::execution::context::ExecutionProps;
use datafusion::logical_expr::LogicalPlan;
use itertools::Itertools;
use xorcast_model::engine::Resources;

use self::compile::compile;
use self::expression::Shape;
use self::frame::{Frame, typed};
pub use self::source::Source;
use self::task::{Frames, Input, Task};
use crate::with_resources;

/// An optimized plan that is a chain over one leaf, and that these operators can run.
#[derive(Clone, Debug)]
pub struct Pipeline {
    plan: LogicalPlan,
    props: ExecutionProps,
}

impl Pipeline {
    pub fn new(plan: &LogicalPlan, props: &ExecutionProps) -> Option<Self> {
        let pipeline = Self { plan: plan.clone(), props: props.clone() };
        let shapes = vec![Shape::Unknown; pipeline.leaf().schema().fields().len()];
        compile(plan, shapes, 0, props).is_ok().then_some(pipeline)
    }

    pub fn leaf(&self) -> &LogicalPlan {
        let mut node = &self.plan;
        while let Some(input) = node.inputs().first() {
            node = input;
        }
        node
    }

    /// `source` stands for the leaf.
    pub fn start(&self, source: Source, resources: &Resources) -> Result<Execution> {
        let plan = with_resources(self.plan.clone(), resources)?;
        let steps = compile(&plan, source.shapes(), source.len(), &self.props)?;
        let task = Arc::new(Task::new(source, steps, resources.working_bytes_max));
        Ok(Execution {
            pieces: task.pieces().into_iter(),
            frames: None,
            left_over: Vec::new(),
            schema: nullable(plan.schema()),
            leaf_schema: nullable(self.leaf().schema()),
            task,
        })
    }
}

/// The result of a [`Pipeline`], in no particular order.
pub struct Execution {
    task: Arc<Task>,
    pieces: std::vec::IntoIter<Range<usize>>,
    frames: Option<Frames>,
    left_over: Vec<Range<usize>>,
    schema: SchemaRef,
    leaf_schema: SchemaRef,
}

impl Execution {
    /// Once the batches have ended: the leaf's rows for the partitions that did not fit in memory, if there were any.
    /// Running the same plan over them gives the rest of the result.
    pub fn left_over(&mut self) -> Option<impl Iterator<Item = Result<RecordBatch>> + Send + use<>> {
        let (task, schema, pieces) = (self.task.clone(), self.leaf_schema.clone(), std::mem::take(&mut self.left_over));
        (!pieces.is_empty()).then(|| {
            let frames = pieces.into_iter().flat_map(move |piece| Input::of_source(&task, piece).frames());
            frames.map(move |frame| batch_of(&frame?, &schema))
        })
    }

    /// Once this is set, the next frame is an error.
    pub fn cancelled(&self) -> &Arc<AtomicBool> {
        &self.task.cancelled
    }
}

impl Iterator for Execution {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Result<RecordBatch>> {
        let mut frame = self.frames.as_mut().and_then(Iterator::next);
        while frame.is_none() {
            let piece = self.pieces.next()?;
            // The last operator reads all of a piece before it gives a row, so it is not too late to give up.
            match self.frames.insert(Input::of_result(&self.task, piece.clone()).frames()).next() {
                Some(Err(DataFusionError::ResourcesExhausted(_))) => {
                    self.frames = None;
                    self.left_over.push(piece);
                }
                first => frame = first,
            }
        }
        frame.map(|frame| batch_of(&frame?, &self.schema))
    }
}

fn nullable(schema: &DFSchema) -> SchemaRef {
    let fields = schema.fields().iter().map(|field| Field::new(field.name(), field.data_type().clone(), true));
    Arc::new(Schema::new(fields.collect_vec()))
}

fn batch_of(frame: &Frame, schema: &SchemaRef) -> Result<RecordBatch> {
    let columns = frame.columns.iter().zip(schema.fields());
    let arrays = columns.map(|(column, field)| typed(frame.array(column)?, field.data_type())).try_collect()?;
    let options = RecordBatchOptions::new().with_row_count(Some(frame.rows()));
    Ok(RecordBatch::try_new_with_options(schema.clone(), arrays, &options)?)
}

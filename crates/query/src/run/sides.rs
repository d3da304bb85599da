//! Works out the small parts of a plan, once for a whole stage.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use arrow::array::RecordBatch;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, ScalarValue, exec_err, internal_datafusion_err};
use datafusion::logical_expr::{Expr, LogicalPlan, lit};
use itertools::Itertools;
use xorcast_codec::{ChunkWriter, read_chunks};
use xorcast_model::engine::{self, EngineError, Resources, Source};
use xorcast_model::{Blob, Scratch};

use super::feed::{self, Feed};
use super::lookups::{Joiner, Lookups};
use super::{Limits, decoded_bytes, execute, keep_in, relabel};
use crate::error::external;
use crate::leaf::{Leaf, Origin};
use crate::rewrite;
use crate::sizes::value_bytes;
use crate::sql::{sort, total_order};

/// A side that decodes to more than this stays in the scratch space, as chunks.
const HELD_BYTES_MAX: usize = 16 << 20;
/// Each map holds a side whole. One with more text than this is better shuffled.
const COPIED_TEXT_BYTES_MAX: usize = 64 << 20;

/// The sources that this box has whole.
pub struct Sides<'a> {
    chunks: BTreeMap<Source, Arc<[Blob]>>,
    pub(super) resources: &'a Resources,
    limits: Limits<'a>,
    pub(super) lookups: &'a Lookups,
    bets_on_short_rows: bool,
}

impl<'a> Sides<'a> {
    pub fn new(sources: &[Source], chunks: Vec<Vec<Blob>>, resources: &'a Resources, lookups: &'a Lookups) -> Self {
        Self {
            chunks: sources.iter().cloned().zip(chunks.into_iter().map(Arc::from)).collect(),
            resources,
            limits: Limits::of(resources),
            lookups,
            bets_on_short_rows: false,
        }
    }

    /// A side with too much text then fails before any map has tried to hold it.
    pub fn betting_on_short_rows(self, bets_on_short_rows: bool) -> Self {
        Self { bets_on_short_rows, ..self }
    }

    pub fn until(self, cancelled: &'a AtomicBool) -> Self {
        Self { limits: Limits::of_task(self.resources, cancelled), ..self }
    }

    pub fn chunks(&self, source: &Source) -> Result<Arc<[Blob]>> {
        self.chunks.get(source).cloned().ok_or_else(|| internal_datafusion_err!("{source:?} was not given"))
    }

    /// Binds a plan that reads nothing but these sources.
    pub fn bind_all(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        feed::bind(self.bind(plan)?, &|leaf, columns| match &leaf.origin {
            Origin::Stored(source) => Ok(Some(stored(leaf, self.chunks(source)?, columns))),
            Origin::Joined(joined) => {
                let (joiner, source) = Joiner::new(joined, self)?;
                Ok(Some(looked_up(leaf, self.chunks(source)?, columns, joiner, &self.resources.scratch)))
            }
            _ => Ok(None),
        })
    }

    /// Replaces scalar subqueries by their values, and side inputs by their rows.
    pub fn bind(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let evaluate = |part| match part {
            Expr::ScalarSubquery(query) => Ok(Transformed::yes(lit(self.value(&query.subquery)?))),
            other => Ok(Transformed::no(other)),
        };
        let plan = plan.transform_up(|node| rewrite::keeping_names(node, |expr| expr.transform_up(evaluate)))?;
        feed::bind(plan.data, &|leaf, _| match &leaf.origin {
            Origin::Side(plan) => self.rows(leaf, plan).map(Some),
            _ => Ok(None),
        })
    }

    /// They are sorted, so that a map that joins with them gives the same bytes on every box.
    fn rows(&self, leaf: &Leaf, plan: &LogicalPlan) -> Result<Feed> {
        let sorted = sort(plan.clone(), total_order(Vec::new(), rewrite::columns(plan.schema())), None);
        let (mut held, mut bytes, mut chunks) = (Vec::new(), 0, Vec::new());
        let mut keep = keep_in(&self.resources.scratch, &mut chunks);
        let mut writer = ChunkWriter::for_result(leaf.schema.clone());
        let mut text_bytes = 0;
        let mut emit = |batch: RecordBatch| {
            let texts = batch.columns().iter().filter(|it| !it.data_type().is_primitive());
            text_bytes += texts.map(|it| value_bytes(it, 0..it.len())).sum::<usize>();
            if self.bets_on_short_rows && text_bytes > COPIED_TEXT_BYTES_MAX {
                return Err(EngineError::Memory("a side of a join has too much text to copy to every box".into()));
            }
            bytes += decoded_bytes(&batch);
            held.push(relabel(&batch, &leaf.schema)?);
            if bytes > HELD_BYTES_MAX {
                held.drain(..).try_for_each(|batch| writer.push(&batch, &mut keep))?;
            }
            Ok(())
        };
        execute(self.bind_all(sorted)?, self.limits, &mut emit).map_err(external)?;
        if bytes <= HELD_BYTES_MAX {
            return Ok(Feed::of_batches(held));
        }
        writer.finish(&mut keep).map_err(external)?;
        drop(keep);
        Ok(stored(leaf, chunks.into(), (0..leaf.schema.fields().len()).collect()))
    }

    fn value(&self, subquery: &LogicalPlan) -> Result<ScalarValue> {
        let mut values = Vec::new();
        let mut emit = |batch: RecordBatch| {
            let rows = (0..batch.num_rows()).take(2 - values.len());
            values.extend(rows.map(|row| ScalarValue::try_from_array(batch.column(0), row)));
            Ok(())
        };
        execute(self.bind_all(subquery.clone())?, self.limits, &mut emit).map_err(external)?;
        if values.len() > 1 {
            return exec_err!("a subquery that is used as a value gave more than one row");
        }
        values.pop().unwrap_or_else(|| ScalarValue::try_from(subquery.schema().field(0).data_type()))
    }
}

/// One chunk may match any number of rows, so what it gives waits in the scratch space.
fn looked_up(leaf: &Leaf, chunks: Arc<[Blob]>, columns: Vec<usize>, joiner: Joiner, scratch: &Scratch) -> Feed {
    let (leaf, scratch, count) = (leaf.clone(), scratch.clone(), chunks.len());
    Feed::of_stored(chunks.iter().map(Blob::len).sum(), move || {
        let (leaf, chunks, columns, joiner, scratch) =
            (leaf.clone(), chunks.clone(), columns.clone(), joiner.clone(), scratch.clone());
        let join = move |index: usize| -> engine::Result<_> {
            let mut joined = Vec::new();
            joiner.run(&[chunks[index].read_all()?], &mut keep_in(&scratch, &mut joined))?;
            Ok(stored(&leaf, joined.into(), columns.clone()).open())
        };
        Box::new((0..count).map(join).flatten_ok().map(|batch| batch?))
    })
}

fn stored(leaf: &Leaf, chunks: Arc<[Blob]>, columns: Vec<usize>) -> Feed {
    let schema = leaf.schema.clone();
    Feed::of_stored(chunks.iter().map(Blob::len).sum(), move || {
        let (schema, chunks, columns) = (schema.clone(), chunks.clone(), columns.clone());
        let mut chunks = (0..chunks.len()).map(move |index| chunks[index].read_all());
        Box::new(std::iter::from_fn(move || (chunks.len() > 0).then(|| read_chunks(&schema, &mut chunks, &columns))))
    })
}

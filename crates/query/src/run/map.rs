//! Maps one input of a stage.

use std::any::Any;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use datafusion::logical_expr::{LogicalPlan, Projection};
use itertools::Itertools;
use xorcast_codec::{MapOutput, opened_len, read_chunk};
use xorcast_model::Scratch;
use xorcast_model::engine::{Mapped, Result, Token};

use super::fast::FastMap;
use super::feed::{self, Feed};
use super::lookups::{self, Joiner};
use super::merge::Merges;
use super::pass::PassThrough;
use super::rank::{SAMPLES, Sampler, Splitters};
use super::sieve::Sieve;
use super::token::{KeyBytes, Tokenizer};
use super::{Limits, Sides, decoded_bytes, execute, relabel};
use crate::cut::{InputSpec, Tokens};
use crate::error::failed;
use crate::leaf::{self, Leaf};

/// A map holds no more decoded rows than this before it encodes them.
const PART_BYTES_MAX: usize = 8 << 20;
/// What encoding takes for each row, beside its values.
const SORT_ROW_BYTES: usize = 40;
/// A map opens no more of its chunks than this at once.
const OPENED_BYTES_MAX: usize = 5 << 20;
/// Makes a join keep the side input in memory, and not the batch.
const BATCH_WEIGHT_BYTES: usize = 1 << 26;

/// A filter that keeps this share of the rows is left to the reducer.
const PASS_THROUGH_PERCENT_MIN: usize = 80;
/// Rows that are thinned must be coded anew by every holder, so most of them must go.
const THINNED_PERCENT_MAX: usize = 50;
const CHUNKS_PER_TRIED_CHUNK: usize = 12;

/// What one map gave.
#[derive(Default)]
pub struct Parts {
    pub outputs: Vec<MapOutput>,
    /// Set for rows in a stage that otherwise sends partial aggregates.
    pub is_uncombined: bool,
    pub merges: Merges,
}

impl Mapped for Parts {
    fn weigh(&self, visit: &mut dyn FnMut(Token, u32)) -> Result<()> {
        self.outputs.iter().try_for_each(|part| part.weigh(visit))
    }
}

impl Parts {
    pub fn of(mapped: &dyn Mapped) -> &Self {
        (mapped as &dyn Any).downcast_ref().expect("a stage is given only what it mapped")
    }

    pub fn each(&self) -> impl Iterator<Item = &dyn Mapped> {
        self.outputs.iter().map(|part| part as &dyn Mapped)
    }
}

/// Encodes rows by token, a bounded number at a time.
pub struct PartsWriter<'a> {
    input: &'a Input,
    scratch: &'a Scratch,
    batches: Vec<RecordBatch>,
    tokens: Vec<Token>,
    bytes: usize,
    rows: usize,
    /// By a map that computes its rows.
    rows_read: usize,
    parts: Parts,
}

impl<'a> PartsWriter<'a> {
    pub fn new(input: &'a Input, scratch: &'a Scratch) -> Self {
        Self {
            input,
            scratch,
            batches: Vec::new(),
            tokens: Vec::new(),
            bytes: 0,
            rows: 0,
            rows_read: 0,
            parts: Parts::default(),
        }
    }

    pub fn push(&mut self, batch: &RecordBatch) -> Result<()> {
        self.push_with(batch, self.input.tokenizer.tokens(batch)?)
    }

    pub fn push_with(&mut self, batch: &RecordBatch, tokens: Vec<Token>) -> Result<()> {
        self.bytes += decoded_bytes(batch) + tokens.len() * SORT_ROW_BYTES;
        self.rows += tokens.len();
        self.tokens.extend(tokens);
        self.batches.push(relabel(batch, &self.input.schema)?);
        if self.bytes >= PART_BYTES_MAX { self.flush() } else { Ok(()) }
    }

    fn pass_through(&mut self, pass: &PassThrough, chunks: &[Bytes]) -> Result<()> {
        for some in in_portions(&pass.stored, chunks) {
            self.parts.outputs.push(pass.map(self.input.index, some, self.scratch)?);
        }
        Ok(())
    }

    fn flush(&mut self) -> Result<()> {
        if !self.tokens.is_empty() {
            let Input { index, schema, .. } = self.input;
            self.parts.outputs.push(MapOutput::from_batches(
                *index,
                schema,
                &self.batches,
                &self.tokens,
                self.scratch,
            )?);
        }
        self.batches.clear();
        self.tokens.clear();
        self.bytes = 0;
        Ok(())
    }

    /// The rows pushed, as a share of those that they were computed from.
    pub fn percent_of_read(&self) -> usize {
        self.rows * 100 / self.rows_read.max(1)
    }

    pub fn finish(mut self) -> Result<Parts> {
        self.flush()?;
        Ok(self.parts)
    }
}

pub struct Input {
    pub index: usize,
    pub port: usize,
    /// Of the rows in its streams.
    pub schema: SchemaRef,
    pub tokenizer: Tokenizer,
    /// Comes first. All else sees the chunks that it gives.
    joiner: Option<Joiner>,
    way: Way,
    unfiltered: Option<Unfiltered>,
    /// The same map, but for the rows that are too far down their partition to matter.
    thinned: Option<FastMap>,
}

/// What to do in place of a filter that keeps most rows of the runs that the sieve leaves.
struct Unfiltered {
    sieve: Sieve,
    /// The filter without any columns, so that only those that it tests are decoded.
    counter: Option<FastMap>,
    pass: PassThrough,
}

impl Unfiltered {
    fn keeps_most(&self, chunks: &[Bytes]) -> Result<bool> {
        self.counter.as_ref().map_or(Ok(false), |it| Ok(percent_kept(it, chunks)? >= PASS_THROUGH_PERCENT_MIN))
    }
}

enum Way {
    PassThrough(Box<PassThrough>),
    Fast(Box<FastMap>),
    Compute(LogicalPlan),
    Sample(LogicalPlan, Option<Box<FastMap>>, Vec<KeyBytes>),
}

impl Input {
    /// An input that is ranked but has no splitters is sampled.
    pub fn new(
        index: usize,
        spec: InputSpec,
        sides: &Sides,
        splitters: Option<Arc<Splitters>>,
    ) -> datafusion::common::Result<Self> {
        let columns = spec.map.schema().clone();
        let (port, schema) = (spec.port, leaf::stored_schema(&columns));
        let plan = if spec.source.is_some() { sides.bind(spec.map)? } else { sides.bind_all(spec.map)? };
        let joiner = lookups::of_map(&plan, sides)?;
        let key = match (spec.tokens, &splitters) {
            (Tokens::Hash(key), _) => key.into_iter().map(|part| part.sort(true, false)).collect_vec(),
            (Tokens::Rank(order), Some(splitters)) => order.into_iter().take(splitters.columns).collect(),
            (Tokens::Rank(order), None) => {
                let key = order.chunks(1).map(|column| KeyBytes::new(column, &columns)).try_collect()?;
                return Ok(Self {
                    index,
                    port,
                    schema: SAMPLES.clone(),
                    tokenizer: Tokenizer::Zero,
                    joiner,
                    way: Way::Sample(plan.clone(), FastMap::new(&plan, None).map(Box::new), key),
                    unfiltered: None,
                    thinned: None,
                });
            }
        };
        let unfiltered = match &plan {
            LogicalPlan::Filter(filter) if spec.may_skip_map => {
                let bare = LogicalPlan::Projection(Projection::try_new(Vec::new(), Arc::new(plan.clone()))?);
                let (sieve, counter) = (Sieve::new(filter)?, FastMap::new(&bare, None));
                PassThrough::new(&filter.input, &key, None)?.map(|pass| Unfiltered { sieve, counter, pass })
            }
            _ => None,
        };
        let thinned = spec.cutoff.and_then(|cutoff| FastMap::new(&plan, Some(cutoff)));
        let way = match (PassThrough::new(&plan, &key, splitters.clone())?, FastMap::new(&plan, None)) {
            (Some(pass), _) => Way::PassThrough(Box::new(pass)),
            (None, Some(fast)) => Way::Fast(Box::new(fast)),
            (None, None) => Way::Compute(plan),
        };
        let tokenizer = Tokenizer::new(&key, splitters, &columns)?;
        Ok(Self { index, port, schema, tokenizer, joiner, way, unfiltered, thinned })
    }

    /// The last rows are not encoded yet, so a caller that finds them too many has wasted little.
    pub fn map<'a>(&'a self, chunks: &[Bytes], limits: Limits, scratch: &'a Scratch) -> Result<PartsWriter<'a>> {
        let mut parts = PartsWriter::new(self, scratch);
        let Some(joiner) = &self.joiner else { return self.map_into(&mut parts, chunks, limits).map(|()| parts) };
        let (mut joined, mut bytes) = (Vec::new(), 0);
        joiner.run(chunks, &mut |chunk| {
            limits.check_may_go_on()?;
            if bytes >= OPENED_BYTES_MAX {
                self.map_into(&mut parts, &std::mem::take(&mut joined), limits)?;
                bytes = 0;
            }
            bytes += chunk.len();
            joined.push(chunk);
            Ok(())
        })?;
        self.map_into(&mut parts, &joined, limits).map(|()| parts)
    }

    /// Judges by a few of the chunks.
    pub fn bytes_to_decode(&self, chunks: &[Bytes]) -> Result<usize> {
        let bytes = chunks.iter().map(Bytes::len).sum();
        let (pass, filter) = match (&self.way, &self.unfiltered) {
            (Way::PassThrough(pass), _) => (&**pass, None),
            (_, Some(unfiltered)) => (&unfiltered.pass, Some(unfiltered)),
            _ => return Ok(bytes),
        };
        let (mut tried, mut decoded) = (0, 0);
        let mut judge = |chunk: Bytes| {
            let keeps_most =
                |it: &Unfiltered| it.keeps_most(&it.sieve.apply(&pass.stored, std::slice::from_ref(&chunk))?);
            let is_copied = pass.copies(&chunk)? && filter.map_or(Ok(true), keeps_most)?;
            (tried, decoded) = (tried + 1, decoded + usize::from(!is_copied));
            Ok(())
        };
        let sample = chunks.iter().step_by(CHUNKS_PER_TRIED_CHUNK).cloned().collect_vec();
        match &self.joiner {
            Some(joiner) => joiner.run(&sample, &mut judge)?,
            None => sample.into_iter().try_for_each(judge)?,
        }
        Ok(bytes / tried.max(1) * decoded)
    }

    fn map_into(&self, parts: &mut PartsWriter<'_>, chunks: &[Bytes], limits: Limits) -> Result<()> {
        let sieved = self.unfiltered.as_ref().map(|it| it.sieve.apply(&it.pass.stored, chunks)).transpose()?;
        let chunks = sieved.as_deref().unwrap_or(chunks);
        if let Some(thinned) = &self.thinned
            && percent_kept(thinned, chunks)? <= THINNED_PERCENT_MAX
        {
            return in_portions(thinned.stored(), chunks)
                .try_for_each(|some| thinned.map(some, &mut |batch| parts.push(&batch)).map(drop));
        }
        if let Some(unfiltered) = &self.unfiltered
            && unfiltered.keeps_most(chunks)?
        {
            return parts.pass_through(&unfiltered.pass, chunks);
        }
        match &self.way {
            Way::PassThrough(pass) => parts.pass_through(pass, chunks)?,
            Way::Fast(fast) => {
                for some in in_portions(fast.stored(), chunks) {
                    parts.rows_read += fast.map(some, &mut |batch| parts.push(&batch))?;
                }
            }
            Way::Compute(plan) => {
                parts.rows_read += count_rows(plan, chunks)?;
                execute(over_chunks(plan, chunks)?, limits, &mut |batch| parts.push(&batch))?;
            }
            Way::Sample(plan, fast, key) => {
                let (mut sampler, chunks) = Sampler::new(key, chunks);
                let mut sample = |batch| parts.push(&sampler.sample(&batch)?);
                match fast {
                    Some(fast) => drop(fast.map(&chunks, &mut sample)?),
                    None => execute(over_chunks(plan, &chunks)?, limits, &mut sample)?,
                }
            }
        }
        Ok(())
    }
}

/// Portions of about one size, of which there is at least one.
fn in_portions<'a>(stored: &SchemaRef, chunks: &'a [Bytes]) -> impl Iterator<Item = &'a [Bytes]> {
    let count = opened_len(stored, chunks).div_ceil(OPENED_BYTES_MAX).min(chunks.len()).max(1);
    (0..count).map(move |at| &chunks[at * chunks.len() / count..(at + 1) * chunks.len() / count])
}

fn count_rows(plan: &LogicalPlan, chunks: &[Bytes]) -> Result<usize> {
    match Leaf::of(plan) {
        Some((leaf, _)) => chunks.iter().map(|chunk| Ok(read_chunk(&leaf.schema, chunk, &[])?.num_rows())).sum(),
        None => plan.inputs().into_iter().map(|input| count_rows(input, chunks)).sum(),
    }
}

/// Judges by the same chunks on every holder.
fn percent_kept(map: &FastMap, chunks: &[Bytes]) -> Result<usize> {
    let (tried, mut kept) = (chunks.iter().step_by(CHUNKS_PER_TRIED_CHUNK).cloned().collect_vec(), 0);
    let rows = map.map(&tried, &mut |batch| {
        kept += batch.num_rows();
        Ok(())
    })?;
    Ok(kept * 100 / rows.max(1))
}

pub fn over_chunks(plan: &LogicalPlan, chunks: &[Bytes]) -> Result<LogicalPlan> {
    let rows = |leaf: &Leaf, columns: Vec<usize>| {
        let (schema, chunks) = (leaf.schema.clone(), chunks.to_vec());
        Ok(Some(Feed::of_stored(BATCH_WEIGHT_BYTES, move || {
            let (schema, columns) = (schema.clone(), columns.clone());
            Box::new(chunks.clone().into_iter().map(move |chunk| read_chunk(&schema, &chunk, &columns)))
        })))
    };
    feed::bind(plan.clone(), &rows).map_err(failed)
}

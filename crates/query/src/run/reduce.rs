//! Runs a stage's reduce plan over one task's rows.

use std::sync::atomic::AtomicBool;

use arrow::array::RecordBatch;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::LogicalPlan;
use itertools::Itertools;
use xorcast_codec::{StreamReader, write_stream};
use xorcast_model::Blob;
use xorcast_model::engine::{Resources, Result, Token, TokenRange};

use super::fast::FastReduce;
use super::feed::{self, Feed};
use super::map::{Input, PartsWriter};
use super::sort::Sorter;
use super::token::Tokenizer;
use super::{Emit, Limits, decoded_bytes, execute, relabel};
use crate::error::failed;
use crate::leaf::Origin;
use crate::sql::with_copies;

/// A join or a window needs a few times the memory of its rows.
const WORKING_BYTES_PER_ROW_BYTE: usize = 4;
const WORKING_BYTES_PER_SORTED_BYTE: usize = 3;
/// A prime, because the tokens of a task may share their high or their low bits.
const BUCKETS: usize = 4093;

pub struct Reducer {
    plan: LogicalPlan,
    /// DataFusion's joins and windows do not spill, so a large task is given to them a few keys at a time.
    holds_its_rows: bool,
    fast: Option<FastReduce>,
    /// Applies a table's key before a plan that is otherwise left to DataFusion.
    key: Option<FastReduce>,
    sorter: Option<Sorter>,
}

impl Reducer {
    pub fn new(mut plan: LogicalPlan, inputs: &[Input]) -> Self {
        let (fast, mut key) = (FastReduce::new(&plan).filter(|_| inputs.len() == 1), None);
        if fast.is_none() && inputs.len() == 1 {
            let take_key = |node: LogicalPlan| {
                let Some(rows) = with_copies(&node) else { return Ok(Transformed::no(node)) };
                key = FastReduce::new(&node);
                Ok(Transformed::yes(if key.is_some() { rows.clone() } else { node }))
            };
            plan = plan.transform_up(take_key).expect("the visitor never fails").data;
        }
        let holds = |node: &LogicalPlan| {
            Ok(matches!(node, LogicalPlan::Window(_) | LogicalPlan::Join(_) | LogicalPlan::AsOfJoin(_)))
        };
        Self { holds_its_rows: plan.exists(holds).unwrap_or(true), sorter: Sorter::new(&plan), fast, key, plan }
    }

    /// Emits the result in no order, and returns the conflicting rows.
    pub fn run(
        &self,
        inputs: &[Input],
        streams: &[Blob],
        resources: &Resources,
        cancelled: &AtomicBool,
        emit: Emit<'_>,
    ) -> Result<u64> {
        let limits = xorcast_operators::Limits { resources, cancelled };
        let (streams, conflicting_rows) = match (&self.fast, &self.key) {
            (Some(fast), _) => return fast.reduce(&inputs[0], streams, limits, emit),
            (None, Some(key)) => key.spool(&inputs[0], streams, limits)?,
            (None, None) => (streams.to_vec(), 0),
        };
        self.run_in_slices(inputs, &streams, resources, cancelled, emit)?;
        Ok(conflicting_rows)
    }

    fn run_in_slices(
        &self,
        inputs: &[Input],
        streams: &[Blob],
        resources: &Resources,
        cancelled: &AtomicBool,
        emit: Emit<'_>,
    ) -> Result<()> {
        let limits = Limits::of_task(resources, cancelled);
        if !self.holds_its_rows || matches!(inputs[0].tokenizer, Tokenizer::Zero) {
            return self.run_whole(inputs, streams, limits, emit);
        }
        let bytes_max = resources.working_bytes_max / WORKING_BYTES_PER_ROW_BYTE;
        if let Some(ports) = decode_within(inputs, streams, bytes_max)? {
            return execute(bind_ports(&self.plan, &|port| Feed::of_batches(ports[port].clone()))?, limits, emit);
        }

        let (mut parts, mut bucket_bytes) = (Vec::new(), vec![vec![0; BUCKETS]; port_count(inputs)]);
        for input in inputs {
            let mut writer = PartsWriter::new(input, &resources.scratch);
            for batch in StreamReader::new(input.index, input.schema.clone(), streams.to_vec()) {
                limits.check_may_go_on()?;
                let batch = batch?;
                let row_bytes = decoded_bytes(&batch) / batch.num_rows().max(1) + 1;
                let buckets =
                    input.tokenizer.tokens(&batch)?.iter().map(|token| token % BUCKETS as Token).collect_vec();
                buckets.iter().for_each(|&bucket| bucket_bytes[input.port][bucket as usize] += row_bytes);
                writer.push_with(&batch, buckets)?;
            }
            parts.push(writer.finish()?);
        }
        let parts = parts.iter().flat_map(|parts| parts.each()).collect_vec();
        let totals = (0..BUCKETS).map(|bucket| bucket_bytes.iter().map(|of_port| of_port[bucket]).sum()).collect_vec();
        for range in slices(&totals, bytes_max) {
            let mut streams = Vec::new();
            for &part in &parts {
                let mut stream = Vec::new();
                write_stream(&[part], &[range], &mut stream)?;
                stream.shrink_to_fit();
                streams.push(resources.scratch.keep(stream)?);
            }
            // A join holds its smaller side, and which that is varies from key to key.
            let bytes = |port: usize| bucket_bytes[port][range.first as usize..=range.last as usize].iter().sum();
            let joins_by_sorting =
                bucket_bytes.len() > 1 && (0..bucket_bytes.len()).all(|port| bytes(port) > bytes_max);
            execute(
                bind_ports(&self.plan, &|port| shuffled(inputs, port, &streams).weighing(bytes(port)))?,
                Limits { joins_by_sorting, ..limits },
                emit,
            )?;
        }
        Ok(())
    }

    /// For a plan that ends in a sort.
    pub fn run_sorted(&self, inputs: &[Input], streams: &[Blob], limits: Limits, emit: Emit<'_>) -> Result<()> {
        if let (Some(sorter), Some(resources)) = (&self.sorter, limits.resources)
            && let Some(ports) =
                decode_within(inputs, streams, resources.working_bytes_max / WORKING_BYTES_PER_SORTED_BYTE)?
        {
            let schema = &inputs[0].schema;
            return sorter.sort(ports.into_iter().flatten().map(|batch| relabel(&batch, schema)).try_collect()?, emit);
        }
        self.run_whole(inputs, streams, limits, emit)
    }

    fn run_whole(&self, inputs: &[Input], streams: &[Blob], limits: Limits, emit: Emit<'_>) -> Result<()> {
        execute(bind_ports(&self.plan, &|port| shuffled(inputs, port, streams))?, limits, emit)
    }
}

fn port_count(inputs: &[Input]) -> usize {
    inputs.iter().map(|input| input.port).max().unwrap_or(0) + 1
}

/// Runs of buckets that hold rows, each within `bytes_max` unless one bucket is not.
fn slices(bucket_bytes: &[usize], bytes_max: usize) -> Vec<TokenRange> {
    let mut slices: Vec<(TokenRange, usize)> = Vec::new();
    for (bucket, &bytes) in (0..).zip(bucket_bytes).filter(|(_, bytes)| **bytes > 0) {
        match slices.last_mut() {
            Some((range, total)) if *total + bytes <= bytes_max => (range.last, *total) = (bucket, *total + bytes),
            _ => slices.push((TokenRange { first: bucket, last: bucket }, bytes)),
        }
    }
    slices.into_iter().map(|(range, _)| range).collect()
}

/// The rows of each port, unless they take more than `bytes_max`.
fn decode_within(inputs: &[Input], streams: &[Blob], bytes_max: usize) -> Result<Option<Vec<Vec<RecordBatch>>>> {
    let (mut ports, mut bytes) = (Vec::new(), 0);
    for port in 0..port_count(inputs) {
        let mut batches = Vec::new();
        for batch in shuffled(inputs, port, streams).open() {
            let batch = batch?;
            bytes += decoded_bytes(&batch);
            if bytes > bytes_max {
                return Ok(None);
            }
            batches.push(batch);
        }
        ports.push(batches);
    }
    Ok(Some(ports))
}

pub fn shuffled(inputs: &[Input], port: usize, streams: &[Blob]) -> Feed {
    let inputs = inputs.iter().filter(|input| input.port == port);
    let (inputs, streams) = (inputs.map(|input| (input.index, input.schema.clone())).collect_vec(), streams.to_vec());
    Feed::of_stored(streams.iter().map(Blob::len).sum(), move || {
        let streams = streams.clone();
        Box::new(
            inputs
                .clone()
                .into_iter()
                .flat_map(move |(index, schema)| StreamReader::new(index, schema, streams.clone())),
        )
    })
}

pub fn bind_ports(plan: &LogicalPlan, rows: &dyn Fn(usize) -> Feed) -> Result<LogicalPlan> {
    let bound = feed::bind(plan.clone(), &|leaf, _| match leaf.origin {
        Origin::Port(port) => Ok(Some(rows(port))),
        _ => Ok(None),
    });
    bound.map_err(failed)
}

//! Has every cell map its batches, and turns what they counted into the stage's ledger.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{OptionFuture, try_join_all};
use futures::stream::FuturesUnordered;
use tokio::sync::Notify;
use tokio::time::sleep;
use xorcast_coding::{Mask, members_of};
use xorcast_model::engine::{Token, TokenRange};
use xorcast_model::{JobError, NodeId, Scratch};
use xorcast_net::{Class, Lateness, Link};

use super::buckets::{self, CellCensus};
use super::deal;
use super::ledger::{Kept, Ledger};
use super::outline::Outlined;
use crate::batches::Batches;
use crate::census::Census;
use crate::protocol::*;

/// To send a smaller spec again costs less than to ask whether a cell has it.
pub const UNASKED_SPEC_BYTES_MAX: usize = 32 << 10;
/// Of all cells. Nothing waits for an announcement, so a longer one must not go ahead of a job's commit.
const PROMPTLY_ANNOUNCED_BYTES_MAX: usize = 256 << 10;
/// A delegate that answers sooner needs no pings. It doubles with each stand-in, since all boxes may be slow.
const WATCH_DELAY: Duration = Duration::from_millis(200);

/// What the coordinator has kept from before a suspension, which need not cross the air again.
#[derive(Default)]
pub struct Known {
    /// The first token of each, in order.
    pub results: Vec<Token>,
    /// By cell. With many keys, these can take a tenth of the air that the rows do.
    pub censuses: BTreeMap<usize, Census>,
}

pub async fn prepare(
    link: &Link,
    stage: StageRef,
    outlined: &Outlined,
    counts: bool,
    known: &Known,
) -> Outcome<Vec<Prepared>> {
    let prepare = |cell| prepare_cell(link, stage, outlined, cell, counts, known);
    try_join_all((0..outlined.cells.len()).map(prepare)).await
}

/// Tells the boxes of a stage before any task needs it. One that does not hear asks for it then.
pub async fn announce(link: Link, outlined: Arc<Outlined>) {
    _ = prepare(&link, StageRef::new(outlined.key(), link.id()), &outlined, false, &Known::default()).await;
}

async fn prepare_cell(
    link: &Link,
    stage: StageRef,
    outlined: &Outlined,
    cell: usize,
    counts: bool,
    known: &Known,
) -> Outcome<Prepared> {
    let outline = &outlined.cells[cell];
    let (mut failed, mut excuse): (Mask, _) = (0, None);
    let mut sends_spec = outlined.spec.len() <= UNASKED_SPEC_BYTES_MAX;
    let can_wait =
        !counts && outlined.manifests.iter().map(|it| it.len()).sum::<usize>() > PROMPTLY_ANNOUNCED_BYTES_MAX;
    let stalled = &Notify::new();
    let ask = |delegate: u8, usable, sends_spec: bool, tries| {
        let (spec, manifest) = (sends_spec.then(|| outlined.spec.clone()), outlined.manifests[cell].clone());
        let request = Prepare {
            stage,
            spec,
            cell: cell as u16,
            manifest,
            usable,
            counts,
            known_results: known.results.clone(),
            knows_census: known.censuses.contains_key(&cell),
        };
        let class = if can_wait { Class::Plain } else { request.class() };
        let node = outline.node(delegate);
        let hedge = move || {
            link.note_late(node, Lateness::Severe);
            stalled.notify_one();
        };
        let answer =
            link.hedging_stall(tries, async move { call(link, node, class, &PrepareCell(request)).await }, hedge);
        async move { (delegate, sends_spec, answer.await.unwrap_or_else(|| Err(Failure::stalled()))) }
    };
    let (mut asked, mut calls): (Mask, _) = (0, FuturesUnordered::new());
    loop {
        let (up, prompt) =
            (outline.members_where(|it| link.is_up(it)), outline.members_where(|it| link.keeps_pace(it)));
        let usable = if prompt & !failed == 0 { up } else { prompt } & !failed;
        // The first boxes of a segment are the likeliest to be voters, with other work to do.
        let next = members_of(usable & !asked).max_by_key(|&member| !link.is_avoided(outline.node(member)));
        let delay = WATCH_DELAY * (1 << calls.len().min(16));
        let falls_behind = OptionFuture::from(next.map(|delegate| {
            asked |= 1 << delegate;
            calls.push(ask(delegate, usable, sends_spec, calls.len() as u32));
            async move {
                sleep(delay).await;
                link.keeps_straggling(outline.node(delegate)).await;
                link.note_late(outline.node(delegate), Lateness::Costly);
            }
        }));
        // One that falls behind gets a stand-in, and its answer is still welcome.
        let (delegate, had_spec, answer) = tokio::select! { biased;
            Some(answer) = calls.next() => answer,
            Some(()) = falls_behind => continue,
            () = stalled.notified(), if next.is_some() => continue,
            else => break,
        };
        asked &= !(1 << delegate);
        match answer {
            Ok(prepared) if prepared.ready == 0 => {
                excuse = prepared.excuse;
                break;
            }
            Err(Failure::Box(_)) if !had_spec => sends_spec = true,
            Err(Failure::Box(reason)) => (failed, excuse) = (failed | 1 << delegate, Some(reason)),
            Err(failure) => return Err(failure),
            Ok(prepared) => {
                return Ok(Prepared {
                    census: known.censuses.get(&cell).cloned().unwrap_or(prepared.census),
                    ..prepared
                });
            }
        }
    }
    Ok(Prepared { census: Census::light(outline.input_bytes), excuse, ..Default::default() })
}

pub fn keep(output: TaskOutput, scratch: &Scratch) -> Outcome<Kept> {
    Ok(match output {
        TaskOutput::Inline(chunks) => {
            let weight = chunks.iter().map(|chunk| chunk.weight).sum();
            let conflicting_rows = chunks.iter().map(|chunk| chunk.conflicting_rows).sum();
            let chunks = chunks.into_iter().filter(|chunk| !chunk.content.is_empty());
            let chunks = chunks.map(|chunk| scratch.keep(chunk.content)).collect::<Result<_, _>>()?;
            Kept::Inline { chunks, weight, conflicting_rows }
        }
        TaskOutput::Stored(parts) => Kept::Stored(parts),
        TaskOutput::Held(held) => Kept::Held(held),
    })
}

pub fn no_reducers(nodes: Vec<NodeId>, excuse: Option<&String>) -> Failure {
    let state = excuse.map_or("is up".to_owned(), |excuse| format!("can map it: {excuse}"));
    Failure::Job(JobError::Unavailable { reason: format!("no box that holds the input {state}"), nodes })
}

/// What a stage's buckets must be like.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Shape {
    Tokens,
    /// A task writes one range of the output.
    OneForEachTask,
}

/// The ledger, and how many results of earlier attempts it starts with: `results`, and those that the boxes hand in.
pub fn open_ledger(
    mut results: Vec<(Vec<TokenRange>, Kept)>,
    prepared: Vec<Prepared>,
    reducers: &[u32],
    batches: &[Batches],
    shape: Shape,
    elsewhere: &[TokenRange],
    scratch: &Scratch,
) -> Outcome<(Ledger, usize)> {
    let (mut cells, mut covered) = (Vec::new(), BTreeMap::<Token, Token>::new());
    let settled = results.iter().flat_map(|(ranges, _)| ranges);
    covered.extend(elsewhere.iter().chain(settled).map(|range| (range.first, range.last)));
    for (Prepared { census, finished, .. }, &reducers) in prepared.into_iter().zip(reducers) {
        cells.push(CellCensus { census, reducers });
        for TaskResult { ranges, output, .. } in finished {
            let is_new = |range: &TokenRange| {
                covered.range(..=range.last).next_back().is_none_or(|(_, &last)| last < range.first)
            };
            if ranges.iter().all(is_new) {
                covered.extend(ranges.iter().map(|range| (range.first, range.last)));
                results.push((ranges, keep(output, scratch)?));
            }
        }
    }
    let bytes: u64 = cells.iter().map(|cell| cell.census.bytes()).sum();
    let whole_task_bytes = (shape == Shape::OneForEachTask)
        .then(|| deal::quota(&batches[0], bytes / u64::from(reducers.iter().sum::<u32>())));
    let covered: Vec<_> = covered.into_iter().map(|(first, last)| TokenRange { first, last }).collect();
    let adopted = results.len();
    results.extend((!elsewhere.is_empty()).then(|| (elsewhere.to_vec(), Kept::Elsewhere)));
    let buckets = buckets::cut(&cells, &covered, whole_task_bytes);
    Ok((Ledger::new(cells.len(), buckets, results), adopted))
}

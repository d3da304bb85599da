//! A reduce task: take every batch's rows once, reduce them, and report.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::future::{try_join, try_join_all};
use futures::stream::FuturesUnordered;
use tokio::sync::{OwnedRwLockReadGuard, oneshot};
use tokio::time::{Instant, timeout};
use xorcast_coding::Gap;
use xorcast_model::engine::TokenRange;
use xorcast_model::{Blob, NodeId};
use xorcast_net::Class;
use xorcast_vault::Purpose;

use super::gather::{Gatherer, Wanted};
use super::seal::Seal;
use super::stage::StageState;
use super::wave::Received;
use super::{Shared, reports};
use crate::printing::print_if_large;
use crate::protocol::*;
use crate::results::Results;

/// A result of more bytes is stored, and only its place is reported.
const INLINE_BYTES_MAX: u64 = 32 << 10;
/// A result this many times smaller than its task is stored at once. A larger one would take the shuffle's airtime, and
/// is held until the coordinator asks.
const STORED_AT_ONCE_DIVISOR: u64 = 16;
/// When no repair has come for this long, beyond the time for the awaited bytes, other holders are asked. It
/// doubles with each round. After the last, whole streams are pulled.
const REPAIR_PATIENCE: Duration = Duration::from_millis(400);
/// Repairs share the air with the next wave.
const REPAIR_TRANSFER_FACTOR: f64 = 2.5;
const REPAIR_ROUNDS: u32 = 3;

pub async fn run(
    worker: &Arc<Shared>,
    stage: &Arc<StageState>,
    order: &WaveOrder,
    member: u8,
    delegate: Option<NodeId>,
    received: oneshot::Receiver<Received>,
    working: OwnedRwLockReadGuard<()>,
) {
    let Some(task) = order.tasks.iter().find(|task| task.member == member) else { return };
    let outcome = async {
        let (began, _working) = (Instant::now(), working);
        let (wanted, mut traffic) = (Wanted::of(order, task), TaskTraffic::default());
        let decode = async |lacking, traffic: &mut TaskTraffic| {
            if !task.is_scheduled {
                return Ok((Vec::new(), lacking));
            }
            let received = received.await.map_err(|_| Failure::of_box("the wave was abandoned"))?;
            take_decoded(stage, order, task, received, lacking, traffic).await
        };
        let streams = collect(stage, &Gatherer::new(stage, &wanted), Some(order.cell), decode, &mut traffic).await;
        stage.imports.forget(order.id);
        let streams = streams?;
        let finishing = finish(worker.clone(), stage.clone(), task.clone(), streams, traffic);
        worker.suspensions.see_through(stage, began, finishing).await
    };
    let report = TaskEnded { stage: stage.key, wave: order.id, outcome: outcome.await };
    reports::send(&stage.env.link, order.stage.coordinator, delegate, report).await;
}

pub fn bytes_of(blobs: &[Blob]) -> u64 {
    blobs.iter().map(|blob| blob.len() as u64).sum()
}

/// Gets all of a task's rows. Other cells' are pulled, unless they have been imported. Of its own cell's, `decode` gives those that a wave has brought,
/// and the batches that must still be pulled.
pub async fn collect(
    stage: &Arc<StageState>,
    gatherer: &Gatherer<'_>,
    own_cell: Option<u16>,
    decode: impl AsyncFnOnce(Vec<u32>, &mut TaskTraffic) -> Outcome<(Vec<Blob>, Vec<u32>)>,
    traffic: &mut TaskTraffic,
) -> Outcome<Vec<Blob>> {
    // Each member starts at another cell, or all would wait for the air of the first.
    let (cells, start) = (stage.spec.cells.len(), usize::from(stage.env.link.id().0));
    let other_cells = (start..start + cells).map(|cell| (cell % cells) as u16).filter(|&cell| Some(cell) != own_cell);
    let across = async {
        let (imported, other_cells) = take_imported(stage, gatherer.wanted, other_cells.collect()).await?;
        let mut pulled = try_join_all(other_cells.into_iter().map(|cell| gatherer.whole_cell(cell))).await?;
        pulled.push(Vec::from_iter(imported));
        Ok(pulled)
    };
    let in_cell = async {
        let Some(cell) = own_cell else { return Ok(Vec::new()) };
        if gatherer.wanted.maps_once {
            return gatherer.whole_cell(cell).await.inspect(|pulled| traffic.pulled_in_cell = bytes_of(pulled));
        }
        let (batches, member) = (stage.batches(cell), stage.own_member(cell)?);
        let (held, lacking) = batches.all().partition(|&batch| batches.is_held_by(batch, member));
        let getting = async {
            let (decoded, lacking) = decode(lacking, traffic).await?;
            Ok((decoded, gatherer.batches(cell, lacking).await?))
        };
        let (held, (decoded, pulled)) = try_join(gatherer.held(cell, held), getting).await?;
        (traffic.held, traffic.pulled_in_cell) = (bytes_of(&held), bytes_of(&pulled));
        Ok([held, decoded, pulled].concat())
    };
    let (across, mut streams) = try_join(across, in_cell).await?;
    traffic.pulled_across = across.iter().map(|blobs| bytes_of(blobs)).sum();
    streams.extend(across.into_iter().flatten());
    Ok(streams)
}

/// The rows of those of these cells that have been imported, and the other cells.
async fn take_imported(
    stage: &Arc<StageState>,
    wanted: &Wanted,
    mut cells: Vec<u16>,
) -> Outcome<(Option<Blob>, Vec<u16>)> {
    if stage.imports.is_empty() {
        return Ok((None, cells));
    }
    let (shared, ranges) = (stage.clone(), wanted.ranges.clone());
    let take = move || {
        let (imported, mut rows) = (shared.imports.streams(shared.key, &ranges)?, Vec::new());
        cells.retain(|cell| imported.get(cell).inspect(|stream| rows.extend_from_slice(stream)).is_none());
        Ok(((!rows.is_empty()).then(|| shared.env.resources.scratch.keep(rows)).transpose()?, cells))
    };
    stage.env.cpu.brief(take).await
}

/// Returns the streams of `lacking` that are whole and match their digests, and the batches that are still lacking.
pub async fn take_decoded(
    stage: &Arc<StageState>,
    order: &WaveOrder,
    task: &TaskOrder,
    mut received: Received,
    lacking: Vec<u32>,
    traffic: &mut TaskTraffic,
) -> Outcome<(Vec<Blob>, Vec<u32>)> {
    for round in 0..REPAIR_ROUNDS {
        traffic.repaired += repair(stage, order, task, &mut received, round).await;
    }
    let (seal, scratch) = (Seal::new(stage.key, order.cell, &task.ranges), stage.env.resources.scratch.clone());
    let check = move || {
        let Received { decoder, gaps, mut senders, first_stream, .. } = received;
        gaps.iter().for_each(|gap| senders[(gap.stream - first_stream) as usize] = 0);
        let (arrived, mut still_lacking): (Vec<_>, Vec<_>) =
            lacking.iter().partition(|&&batch| senders[batch as usize] != 0);
        let (mut streams, mut rejected) = (Vec::new(), 0);
        for batch in arrived {
            match seal.open(batch, decoder.stream(first_stream + batch)) {
                Some(stream) => streams.push(stream),
                None => {
                    rejected += 1;
                    still_lacking.push(batch);
                }
            }
        }
        Ok::<_, Failure>((scratch.keep(streams.concat())?, still_lacking, rejected))
    };
    let (decoded, still_lacking, rejected) = stage.env.cpu.brief(check).await?;
    (traffic.decoded, traffic.streams_rejected) = ((decoded.len() as u64).saturating_sub(traffic.repaired), rejected);
    Ok((Vec::from_iter((!decoded.is_empty()).then_some(decoded)), still_lacking))
}

/// Asks holders for just the bytes that were lost, and returns how many came. Gaps that stay are left listed.
async fn repair(stage: &StageState, order: &WaveOrder, task: &TaskOrder, received: &mut Received, round: u32) -> u64 {
    let (link, outline, batches) = (&stage.env.link, stage.outline(order.cell), stage.batches(order.cell));
    let (up, first_stream) =
        (outline.members_where(|node| link.is_up(node)) & !received.lagging, received.first_stream);
    let mut by_holder = BTreeMap::<u8, Vec<Gap>>::new();
    for gap in std::mem::take(&mut received.gaps) {
        match batches
            .layout
            .first_in_cover(received.senders[(gap.stream - first_stream) as usize] & up, link.id().0.into())
        {
            Some(holder) => by_holder.entry(holder).or_default().push(gap),
            None => received.gaps.push(gap),
        }
    }
    let bytes_of = |gaps: &[Gap]| gaps.iter().map(|gap| gap.span.len()).sum::<usize>();
    let ask = |(&holder, gaps): (&u8, &Vec<Gap>)| {
        let pieces =
            gaps.iter().map(|gap| (gap.stream - first_stream, gap.span.start, gap.span.len() as u32)).collect();
        let request = Repair { stage: order.stage, cell: order.cell, ranges: task.ranges.clone(), pieces };
        async move { (holder, call(link, outline.node(holder), Class::Repair, &request).await) }
    };
    let mut replies: FuturesUnordered<_> = by_holder.iter().map(ask).collect();
    let mut repaired_bytes = 0;
    loop {
        let awaited_bytes: usize = by_holder.values().map(|gaps| bytes_of(gaps)).sum();
        let patience =
            REPAIR_PATIENCE + link.transfer_time(link.id(), awaited_bytes as u64).mul_f64(REPAIR_TRANSFER_FACTOR);
        let Ok(Some((holder, reply))) = timeout(patience * (1 << round), replies.next()).await else { break };
        if let Some(mut pieces) = reply.ok().filter(|pieces| pieces.len() == bytes_of(&by_holder[&holder])) {
            repaired_bytes += pieces.len() as u64;
            for gap in by_holder.remove(&holder).into_iter().flatten() {
                received.decoder.fill(&gap, &pieces.split_to(gap.span.len()));
            }
        }
    }
    for (holder, gaps) in by_holder {
        received.lagging |= 1 << holder;
        received.gaps.extend(gaps);
    }
    received.gaps.sort_unstable_by_key(|gap| gap.stream);
    repaired_bytes
}

/// Tells a reduce that is under way to stop, when nobody waits for it any more.
pub(crate) struct CancelOnDrop(pub Arc<AtomicBool>);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

async fn finish(
    worker: Arc<Shared>,
    stage: Arc<StageState>,
    task: TaskOrder,
    streams: Vec<Blob>,
    traffic: TaskTraffic,
) -> Outcome<TaskResult> {
    let results = reduce_whole(&worker, &stage, task.ranges.clone(), streams).await?;
    let bytes = results.stored_bytes();
    let output = if is_inline(&stage, &results) || bytes * STORED_AT_ONCE_DIVISOR <= task.bytes {
        hand_in(&stage, results).await?
    } else {
        stage.held.lock().insert(task.ranges.clone(), results);
        TaskOutput::Held(Held { node: stage.env.link.id(), bytes, task_bytes: task.bytes })
    };
    let result = TaskResult { ranges: task.ranges, output, traffic };
    stage.finished.lock().push(result.clone());
    Ok(result)
}

/// For all of a task's slots at once. The results may then be text of the output.
pub async fn reduce_whole(
    worker: &Shared,
    stage: &StageState,
    ranges: Vec<TokenRange>,
    streams: Vec<Blob>,
) -> Outcome<Results> {
    let results = reduce(worker, stage, ranges.clone(), streams).await?;
    print_if_large(&stage.env, stage.engine().await?.printer(), &ranges, results, INLINE_BYTES_MAX).await
}

pub async fn reduce(
    worker: &Shared,
    stage: &StageState,
    ranges: Vec<TokenRange>,
    streams: Vec<Blob>,
) -> Outcome<Results> {
    let (env, engine) = (&stage.env, stage.engine().await?.clone());
    let (writes_output, mut results) = (stage.spec.info.writes_output, Results::new(env.resources.scratch.clone()));
    let permit =
        worker.reduces.carry(worker.reducing[usize::from(stage.spec.is_background)].clone().acquire_owned()).await;
    let cancel = CancelOnDrop(Arc::default());
    let cancelled = cancel.0.clone();
    let reduce = move || {
        let _permit = permit;
        let mut sink = |piece: bytes::Bytes| match writes_output {
            true => results.push_output(&piece),
            false => engine.weigh_result(&piece).and_then(|weight| results.push_chunk(piece, weight)),
        };
        engine.reduce(&ranges, streams, &cancelled, &mut sink).map(|conflicting_rows| {
            results.conflicting_rows = conflicting_rows;
            results
        })
    };
    Ok(worker.reduces.carry(env.cpu.heavy(reduce)).await?)
}

fn is_inline(stage: &StageState, results: &Results) -> bool {
    !stage.spec.info.writes_output && !results.is_printed() && results.stored_bytes() <= INLINE_BYTES_MAX
}

pub async fn hand_in(stage: &StageState, results: Results) -> Outcome<TaskOutput> {
    Ok(match is_inline(stage, &results) {
        true => TaskOutput::Inline(results.read(&stage.env).await?),
        false => TaskOutput::Stored(store_parts(stage, results).await?),
    })
}

async fn store_parts(stage: &StageState, results: Results) -> Outcome<StoredParts> {
    let purpose = if stage.spec.info.writes_output || results.is_printed() {
        crate::passing::output_purpose(stage.spec.job)
    } else {
        Purpose::Intermediate { job: stage.spec.job }
    };
    results.store_parts(&stage.env, purpose).await
}

pub async fn store(worker: Arc<Shared>, Store { stage, ranges }: Store) -> Outcome<StoredParts> {
    let stage = worker.stage(stage).await?;
    let held = stage.held.lock().get(&ranges).cloned();
    if let Some(results) = held {
        let parts = store_parts(&stage, results).await?;
        for result in stage.finished.lock().iter_mut().filter(|result| result.ranges == ranges) {
            result.output = TaskOutput::Stored(parts.clone());
        }
        stage.held.lock().remove(&ranges);
    }
    let stored = |result: &TaskResult| match &result.output {
        TaskOutput::Stored(parts) if result.ranges == ranges => Some(parts.clone()),
        _ => None,
    };
    stage.finished.lock().iter().find_map(stored).ok_or_else(|| Failure::of_box("the box has lost its result"))
}

//! An owner brings its share of the tokens up to date: it takes in the new rows, and reduces only the slots that they touch.
//!
//! A slot's result stands only if every batch of the new input has been asked, and has no row for it. That is the same
//! rule by which any task takes each batch exactly once. Rows of the past that this box lacks come from the stage of the history.

use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use xorcast_model::engine::{SLOTS, Slots};
use xorcast_model::{Blob, JobError};

use super::streams::{BySlot, Rows};
use crate::protocol::*;
use crate::results::Results;
use crate::slots;
use crate::worker::gather::{Gatherer, Wanted};
use crate::worker::stage::StageState;
use crate::worker::{Shared, task};

/// The coordinator keeps a copy of every result, so larger ones are made only by the job that needs them.
const RESULT_BYTES_MAX: [u64; 2] = [128 << 10, 8 << 20];

/// What has been done for some of the slots.
struct Part {
    /// Also has the other slots' rows of the past.
    rows: BySlot,
    gathered: Slots,
    updated: Updated,
}

pub async fn serve(worker: Arc<Shared>, request: Update) -> Outcome<Updated> {
    let stage = worker.stage(request.stage).await?;
    let answer = stage.updates.lock().entry((request.id, request.reduce)).or_default().clone();
    answer.get_or_try_init(|| update_all(&worker, &stage, &request)).await.cloned()
}

async fn update_all(worker: &Arc<Shared>, stage: &Arc<StageState>, request: &Update) -> Outcome<Updated> {
    let parts = [request.early_slots, !request.early_slots].into_iter().filter(|&slots| slots != 0);
    let mut parts = try_join_all(parts.map(|slots| update(worker, stage, request, slots))).await?;
    let Part { mut rows, mut gathered, mut updated } = parts.pop().expect("every slot is in one");
    if let Some(mut early) = parts.pop() {
        slots::each(request.early_slots).for_each(|slot| rows[slot] = early.rows[slot].take());
        (gathered, updated) = (gathered | early.gathered, updated.and(early.updated));
    }
    // A borrower leaves no task behind.
    if stage.spec.lender.is_none() {
        let standing = stage.standing()?;
        let generations = request.oldest_generation..=standing.generation;
        worker.caches.streams.put(standing.key, request.id, generations, rows, gathered);
    }
    Ok(updated)
}

async fn update(worker: &Arc<Shared>, stage: &Arc<StageState>, request: &Update, slots: Slots) -> Outcome<Part> {
    let standing = stage.standing()?;
    let (mut traffic, began) = (TaskTraffic::default(), tokio::time::Instant::now());
    let new = collect_new(worker, stage, request, slots, &mut traffic).await?;
    let (new, touched) = by_slot(stage, new).await?;
    let has_new = began.elapsed();
    let wanted = match request.reduce {
        Reduce::Touched { and } => (touched | and) & slots & standing.slots(),
        Reduce::Whole => standing.slots(),
        Reduce::Nothing => 0,
    };
    let (caches, key, follows) = (worker.caches.clone(), standing.key, request.follows.clone());
    let mut rows = stage.env.cpu.brief(move || caches.streams.get(key, &follows, wanted)).await;
    let lacking: Slots =
        slots::each(wanted).filter(|&slot| rows[slot].is_none()).fold(0, |mask, slot| mask | 1 << slot);
    if lacking != 0 {
        let key = standing.history.ok_or_else(|| Failure::of_box("the stage has no history"))?;
        let history = worker.stage(StageRef::new(key, request.stage.coordinator)).await?;
        let past = collect_past(&history, request, lacking).await?;
        traffic.rebuilt = task::bytes_of(&past);
        let (mut past, _) = by_slot(stage, past).await?;
        slots::each(lacking).for_each(|slot| rows[slot] = Some(Vec::from_iter(past[slot].take())));
    }
    // What a borrower had to fetch of the lender's serves the next one.
    if let ([task], true) = (&request.follows[..], stage.spec.lender.is_some() && lacking != 0) {
        let generations = request.oldest_generation..=standing.generation;
        worker.caches.streams.put(standing.key, *task, generations, rows.clone(), lacking);
    }
    for (rows, new) in rows.iter_mut().zip(new) {
        rows.iter_mut().for_each(|rows| rows.extend(new.clone()));
    }
    let has_past = began.elapsed();
    let bytes: usize = slots::each(wanted).flat_map(|slot| rows[slot].iter().flatten()).map(|it| it.blob.len()).sum();
    let output = match request.reduce {
        Reduce::Touched { .. } => reduce_slots(worker, stage, &request.ranges, &rows, wanted).await?,
        Reduce::Whole => {
            let streams = rows.iter().flatten().flatten().map(|rows| rows.blob.clone()).collect();
            let results = task::reduce_whole(worker, stage, request.ranges.clone(), streams).await?;
            ShareOutput::Whole(Box::new(task::hand_in(stage, results).await?))
        }
        Reduce::Nothing => ShareOutput::TooLarge,
    };
    tracing::debug!(standing.is_round, slots, bytes, ?has_new, ?has_past, took = ?began.elapsed(), traffic.rebuilt, "updated");
    Ok(Part { rows, gathered: touched | lacking, updated: Updated { touched, output, traffic } })
}

/// Ends a task of a round that has read the whole input. Its tokens become a share of this box.
pub async fn found(
    worker: &Shared,
    stage: &StageState,
    id: WaveId,
    task: &TaskOrder,
    streams: Vec<Blob>,
) -> Outcome<Founded> {
    let (standing, bytes) = (stage.standing()?, task::bytes_of(&streams));
    let (new, touched) = by_slot(stage, streams).await?;
    let rows: BySlot = new.map(|new| Some(Vec::from_iter(new)));
    worker.caches.streams.put(standing.key, id, 0..=standing.generation, rows.clone(), touched);
    let output = reduce_slots(worker, stage, &task.ranges, &rows, standing.slots()).await?;
    Ok(Founded { owner: stage.env.link.id(), id, ranges: task.ranges.clone(), bytes, touched, output })
}

fn wanted_of(stage: &StageState, request: &Update, slots: Slots, bytes: u64) -> Outcome<Wanted> {
    let link = &stage.env.link;
    let is_usable = |node| link.keeps_pace(node) && !request.stragglers.contains(&node);
    Ok(Wanted {
        stage: StageRef { key: stage.key, is_announced: stage.key == request.stage.key, ..request.stage },
        usable: stage.spec.cells.iter().map(|cell| cell.members_where(is_usable)).collect(),
        own_cell: stage.spec.cells.iter().position(|cell| cell.member(link.id()).is_some()).map(|cell| cell as u16),
        maps_once: request.maps_once,
        ranges: request.ranges.clone(),
        parts: Vec::new(),
        slots,
        layers: None,
        bytes,
        is_urgent: !stage.standing()?.is_round,
        cell_bytes: if stage.key == request.stage.key { request.foreign_bytes } else { 0 },
    })
}

/// Each layer of each cell that has rows in these slots, once: as some member overheard it, or else from its holders.
async fn collect_past(history: &Arc<StageState>, request: &Update, slots: Slots) -> Outcome<Vec<Blob>> {
    let (standing, cells) = (history.standing()?, history.spec.cells.len());
    let bytes = request.past_bytes * u64::from(slots.count_ones()) / u64::from(standing.slots().count_ones());
    let layers = Vec::from_iter((0..).zip(&standing.layer_slots).filter(|(_, has)| *has & slots != 0).map(|it| it.0));
    if layers.is_empty() {
        return Ok(Vec::new());
    }
    let mut wanted = Wanted { layers: Some(vec![layers.clone(); cells]), ..wanted_of(history, request, slots, bytes)? };
    let mut streams = Vec::new();
    if !standing.topics.is_empty() {
        let gatherer = Gatherer::new(history, &wanted);
        let (overheard, lacking): (Vec<_>, Vec<_>) = join_all((0..cells as u16).map(|cell| gatherer.overheard(cell)))
            .await
            .into_iter()
            .map(Option::unzip)
            .unzip();
        let lacking = Vec::from_iter(lacking.into_iter().map(|it| it.unwrap_or_else(|| layers.clone())));
        tracing::debug!(lacking = lacking.iter().map(Vec::len).sum::<usize>(), "asked for overheard layers");
        streams.extend(overheard.into_iter().flatten());
        wanted.layers = Some(lacking);
    }
    let (gatherer, no_wave) = (Gatherer::new(history, &wanted), async |lacking, _: &mut _| Ok((Vec::new(), lacking)));
    streams.extend(task::collect(history, &gatherer, wanted.own_cell, no_wave, &mut TaskTraffic::default()).await?);
    Ok(streams)
}

/// Every batch of every cell, once: what this box holds, what a wave has brought, and the rest by pulls.
async fn collect_new(
    worker: &Shared,
    stage: &Arc<StageState>,
    request: &Update,
    slots: Slots,
    traffic: &mut TaskTraffic,
) -> Outcome<Vec<Blob>> {
    if stage.spec.cells.iter().all(|cell| cell.input_bytes == 0) {
        return Ok(Vec::new());
    }
    let wanted = wanted_of(stage, request, slots, request.new_bytes)?;
    let gatherer = Gatherer::new(stage, &wanted);
    let wave = request.wave.and_then(|wave| stage.deferred.lock().remove(&wave));
    let (cell, wave) = match wave {
        Some((order, received)) => {
            worker.waves.close(Close { wave: order.id, lagging: 0 });
            (Some(order.cell), Some((order, received)))
        }
        None => (wanted.own_cell, None),
    };
    let decode = async |lacking, traffic: &mut TaskTraffic| {
        let Some((order, received)) = wave else { return Ok((Vec::new(), lacking)) };
        let task = order.tasks.iter().find(|task| task.ranges == request.ranges);
        match task.zip(received.await.ok()) {
            Some((task, received)) => task::take_decoded(stage, &order, task, received, lacking, traffic).await,
            None => Ok((Vec::new(), lacking)),
        }
    };
    task::collect(stage, &gatherer, cell, decode, traffic).await
}

async fn by_slot(stage: &StageState, streams: Vec<Blob>) -> Outcome<([Option<Rows>; SLOTS], Slots)> {
    let scratch = stage.env.resources.scratch.clone();
    let split = move || {
        let (mut by_slot, mut rows, mut touched) =
            (<[Vec<u8>; SLOTS]>::default(), <[Option<Rows>; SLOTS]>::default(), 0);
        streams.into_iter().try_for_each(|stream| slots::split(&stream.read_all()?, &mut by_slot))?;
        for (slot, mut stream) in by_slot.into_iter().enumerate().filter(|(_, stream)| !stream.is_empty()) {
            stream.shrink_to_fit();
            rows[slot] = Some(Rows::new(scratch.keep(stream)?));
            touched |= 1 << slot;
        }
        Ok((rows, touched))
    };
    stage.env.cpu.brief(split).await
}

async fn reduce_slots(
    worker: &Shared,
    stage: &StageState,
    ranges: &[xorcast_model::engine::TokenRange],
    rows: &BySlot,
    wanted: Slots,
) -> Outcome<ShareOutput> {
    let standing = stage.standing()?;
    let reduce = async |slot: usize| {
        let streams: Vec<_> = rows[slot].iter().flatten().map(|rows| rows.blob.clone()).collect();
        // Without slots, even no rows may have a result.
        match streams.is_empty() && standing.has_slots {
            true => Ok(Results::new(stage.env.resources.scratch.clone())),
            false => task::reduce(worker, stage, ranges.to_vec(), streams).await,
        }
    };
    let results = match try_join_all(slots::each(wanted).map(reduce)).await {
        // Later rows may cancel an overflow, or correct the row.
        Err(Failure::Job(JobError::Query(_))) if standing.is_round => return Ok(ShareOutput::Unknown),
        results => results?,
    };
    if results.iter().map(Results::stored_bytes).sum::<u64>() > RESULT_BYTES_MAX[usize::from(!standing.is_round)] {
        return Ok(ShareOutput::TooLarge);
    }
    let read = move || {
        slots::each(wanted)
            .zip(results)
            .map(|(slot, results)| Ok((slot as u8, results.chunks()?)))
            .collect::<Outcome<_>>()
    };
    stage.env.cpu.brief(read).await.map(ShareOutput::BySlot)
}

//! An owner brings a share's results up to date. It reduces only the slots in which a layer that has come or gone has rows.
//!
//! The answer rests on two things here: the layers that it takes add up to the input that was ordered, and a slot's result
//! stands only if each layer that has changed is known to have no row for it.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use itertools::Itertools;
use rustc_hash::FxHashMap;
use xorcast_model::engine::{SLOTS, Slots, TokenRange};
use xorcast_model::{Blob, Digest, JobError, NodeId, Scratch, SegmentId, wire};

use super::exchange;
use super::parcels::Rows;
use super::rows::Taker;
use super::state::Standing;
use crate::contents::{Contents, difference};
use crate::protocol::*;
use crate::results::Results;
use crate::slots;
use crate::worker::stage::StageState;
use crate::worker::{Shared, task};

/// Of a round and of a job. Every member keeps a copy of every result, so larger ones are made only by the job that needs them.
const RESULT_BYTES_MAX: [u64; 2] = [128 << 10, 8 << 20];

/// Each as often as it counts.
type Layers = Vec<(SegmentId, Contents)>;

pub async fn serve(worker: Arc<Shared>, delegate: NodeId, request: Update) -> Outcome<Updated> {
    let Update { task, share, input, before, stale, put_off, .. } = &request;
    let standing = worker.standing(task.charter, delegate).await?;
    let question = Digest::of(&wire::encode(&(task.question(), share, input, before, stale, put_off)));
    let answer = standing.updates.to(question);
    let updating = answer.get_or_try_init(|| update(&worker, &standing, &request));
    let updated = standing.planner.motions.updates.carry(updating).await?.clone();
    standing.updates.charge(question, updated.output.bytes(), worker.env.resources.scratch.budget());
    Ok(updated)
}

/// The rows that an update has in hand, whatever the cache does meanwhile.
struct Hand<'a> {
    taker: Taker<'a>,
    rows: FxHashMap<Contents, Rows>,
}

impl Hand<'_> {
    /// The share has no rows of the layer in the others.
    fn slots(&self, layer: Contents) -> Slots {
        self.rows.get(&layer).map_or_else(|| self.taker.standing.layerings.borrow().slots(layer), Rows::touched)
    }

    /// Gives where the rows of each layer came from.
    async fn take(&mut self, layers: Layers, slots: Slots) -> Outcome<Vec<(Contents, TaskTraffic)>> {
        let by_segment = layers.into_iter().sorted().dedup().chunk_by(|it| it.0);
        let by_segment =
            Vec::from_iter(by_segment.into_iter().map(|(segment, it)| (segment, it.map(|it| it.1).collect())));
        let taken = self.taker.take(by_segment, slots).await?;
        let keep = |(name, rows, traffic)| {
            self.rows.insert(name, rows);
            (name, traffic)
        };
        Ok(taken.into_iter().map(keep).collect())
    }
}

async fn update(worker: &Arc<Shared>, standing: &Standing, request: &Update) -> Outcome<Updated> {
    let &Update { ref task, share, ref stragglers, .. } = request;
    let (reducer, ranges) = (worker.reducer(standing, task)?, standing.ranges(share)?);
    see_waves_out(worker, standing).await;
    let Changes { layers, added, removed, are_known } = changes(worker, standing, request).await?;
    let kept = |name| Some((name, worker.caches.parcels.get(standing.id, share, name)?));
    let rows = layers.iter().map(|it| it.1).chain(removed.iter().copied()).filter_map(kept).collect();
    let mut hand = Hand { taker: Taker { worker, standing, share, is_urgent: task.is_urgent, stragglers }, rows };

    let mut traffic = standing.traffic.lock().remove(&share).unwrap_or_default();
    let unseen = if task.reduce == Reduce::Nothing { &layers } else { &added };
    let unseen = unseen.iter().copied().filter(|it| !hand.rows.contains_key(&it.1)).collect();
    traffic = hand.take(unseen, Slots::MAX).await?.into_iter().fold(traffic, |sum, it| sum + it.1);

    let changed = added.iter().map(|it| it.1).chain(removed).fold(request.stale, |slots, it| slots | hand.slots(it));
    let changed = standing.charter.standing.slots() & if are_known { changed } else { Slots::MAX };
    let wanted = match task.reduce {
        Reduce::Changed | Reduce::Settled => changed & !request.put_off,
        Reduce::Whole => standing.charter.standing.slots(),
        Reduce::Nothing => 0,
    };
    let mut is_damaged = false;
    let (used, streams) = loop {
        let needed = |hand: &Hand| Vec::from_iter(layers.iter().copied().filter(|it| hand.slots(it.1) & wanted != 0));
        let is_lacking = |it: &(_, _)| is_damaged || !hand.rows.get(&it.1).is_some_and(Rows::are_here);
        let lacking = needed(&hand).into_iter().filter(is_lacking).collect();
        traffic.rebuilt += hand.take(lacking, wanted).await?.iter().map(|it| it.1.new_bytes()).sum::<u64>();
        let used = Vec::from_iter(needed(&hand).into_iter().map(|it| it.1));
        let rows: Option<Vec<_>> = used.iter().map(|name| hand.rows.get(name).cloned()).collect();
        let (rows, scratch) =
            (rows.ok_or_else(|| Failure::of_box("a layer was not given"))?, reducer.env.resources.scratch.clone());
        match reducer.env.cpu.brief(move || by_slot(&rows, wanted, &scratch)).await? {
            Some(streams) => break (used, streams),
            None if is_damaged => return Err(Failure::of_box("the box's memory damages rows")),
            None => is_damaged = true,
        }
    };
    let bytes = layers.iter().filter_map(|it| hand.rows.get(&it.1)).map(Rows::bytes).sum();
    drop(hand);
    worker.caches.parcels.note_use(standing.id, share, &used);

    let output = match task.reduce {
        Reduce::Changed | Reduce::Settled => {
            let has_slots = standing.charter.standing.has_slots;
            reduce_slots(worker, &reducer, task, ranges, streams, (wanted, changed & !wanted), has_slots).await?
        }
        Reduce::Whole => {
            let results = task::reduce_whole(worker, &reducer, ranges.clone(), streams.concat()).await?;
            ShareOutput::Whole(Box::new(task::hand_in(&reducer, results).await?))
        }
        Reduce::Nothing => ShareOutput::Unknown,
    };
    tracing::debug!(task.is_round, ?share, wanted, took = ?reducer.began.elapsed(), traffic.rebuilt, "updated");
    Ok(Updated { output, bytes, traffic })
}

/// Their rows are on the way, even if their delegate has been lost.
async fn see_waves_out(worker: &Shared, standing: &Standing) {
    let stages = Vec::from_iter(worker.stages.lock().values().filter(|it| it.charter() == Some(standing.id)).cloned());
    let see_out = async |stage: &Arc<StageState>| {
        worker.waves.close_all(&[stage.key]).await;
        drop(stage.working.write().await);
    };
    join_all(stages.iter().map(see_out)).await;
}

#[derive(Default)]
struct Changes {
    /// All of the input.
    layers: Layers,
    added: Layers,
    removed: Vec<Contents>,
    /// Otherwise any slot may have changed.
    are_known: bool,
}

async fn changes(worker: &Shared, standing: &Standing, Update { input, before, .. }: &Update) -> Outcome<Changes> {
    let known = |(&segment, &whole)| Some((segment, standing.layerings.borrow().get(segment, whole)?));
    let mut now = BTreeMap::from_iter(input.iter().filter_map(known));
    let missed = Vec::from_iter(input.iter().filter(|it| !now.contains_key(it.0)).map(|(&at, &whole)| (at, whole)));
    let ask = missed.iter().map(|&(segment, whole)| exchange::layering(worker, standing, segment, whole));
    let asked = try_join_all(Vec::from_iter(ask)).await?;
    now.extend(missed.into_iter().map(|it| it.0).zip(asked));
    let mut changes = Changes { are_known: true, ..Default::default() };
    for (&segment, layers) in &now {
        assert_eq!(layers.iter().copied().sum::<Contents>(), input[&segment], "the layers must add up to the pin");
        changes.layers.extend(layers.iter().map(|&name| (segment, name)));
    }
    for (&segment, &before) in before {
        let before = standing.layerings.borrow().get(segment, before);
        changes.are_known &= before.is_some();
        let (removed, added) = difference(&before.unwrap_or_default(), &now.get(&segment).cloned().unwrap_or_default());
        changes.removed.extend(removed);
        changes.added.extend(added.into_iter().map(|name| (segment, name)));
    }
    Ok(changes)
}

/// The ordinary stream of each wanted slot, if it has any rows. `None` if some rows are damaged. It may block.
fn by_slot(rows: &[Rows], wanted: Slots, scratch: &Scratch) -> Outcome<Option<[Vec<Blob>; SLOTS]>> {
    const BLOB_BYTES_MAX: usize = 1 << 20;
    let (mut filling, mut full) = (<[Vec<u8>; SLOTS]>::default(), <[Vec<Blob>; SLOTS]>::default());
    let mut streams = rows.iter().flat_map(Rows::read).peekable();
    while let Some(stream) = streams.next() {
        let Some(stream) = stream else { return Ok(None) };
        slots::visit(&stream, |slot, piece| {
            filling[slot].extend_from_slice(if wanted >> slot & 1 == 1 { piece } else { &[] })
        })?;
        let bytes_min = if streams.peek().is_none() { 1 } else { BLOB_BYTES_MAX };
        for (stream, blobs) in filling.iter_mut().zip(&mut full).filter(|it| it.0.len() >= bytes_min) {
            stream.shrink_to_fit();
            blobs.push(scratch.keep(std::mem::take(stream))?);
        }
    }
    Ok(Some(full))
}

async fn reduce_slots(
    worker: &Shared,
    reducer: &StageState,
    task: &Task,
    ranges: &[TokenRange],
    streams: [Vec<Blob>; SLOTS],
    (wanted, stale): (Slots, Slots),
    has_slots: bool,
) -> Outcome<ShareOutput> {
    // Without slots, even no rows may have a result.
    let reduce = async |slot: usize| match streams[slot].is_empty() && has_slots {
        true => Ok(Results::new(reducer.env.resources.scratch.clone())),
        false => task::reduce(worker, reducer, ranges.to_vec(), streams[slot].clone()).await,
    };
    let results = match try_join_all(slots::each(wanted).map(reduce)).await {
        // Later rows may cancel an overflow, or correct the row.
        Err(Failure::Job(JobError::Query(_))) if task.is_round => return Ok(ShareOutput::Unknown),
        results => results?,
    };
    if results.iter().map(Results::stored_bytes).sum::<u64>() > RESULT_BYTES_MAX[usize::from(!task.is_round)] {
        return Ok(ShareOutput::TooLarge);
    }
    let read = move || {
        slots::each(wanted).zip(results).map(|(slot, it)| Ok((slot as u8, it.chunks()?))).collect::<Outcome<_>>()
    };
    Ok(ShareOutput::BySlot { reduced: reducer.env.cpu.brief(read).await?, stale })
}

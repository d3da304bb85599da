//! A delegate has its cell's shares take in some new files, and answers for all of them at once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{OptionFuture, join};
use futures::{FutureExt, StreamExt};
use xorcast_net::Class;

use super::bundles;
use crate::attempts::{Assignment, Attempt, Finish, Race, Tolerance};
use crate::batches::Dealing;
use crate::protocol::*;
use crate::worker::stage::StageState;
use crate::worker::{Shared, delegate, imports};

/// A job's stand-in costs a little air that is idle by then. A round has time, and moving a share for good costs all its rows.
/// So does a stand-in that must reduce a share whole.
const JOB_TOLERANCE: Tolerance = Tolerance { factor: 1.5, grace: Duration::from_millis(100) };
const ROUND_TOLERANCE: Tolerance = Tolerance { factor: 3.0, grace: Duration::from_secs(1) };
/// Of all the cell's shares together.
const RESULT_BYTES_MAX: usize = 24 << 20;

pub async fn serve(worker: Arc<Shared>, mut order: UpdateCell) -> Outcome<CellUpdated> {
    let (stage, link) = (worker.meet(&order.introduction).await?, &worker.env.link);
    if is_too_costly_to_overhear(&stage, &order).await? {
        let shares = vec![None; order.shares.len()];
        return Ok(CellUpdated { shares, bundle: None, load: Load::default(), mishaps: Vec::new() });
    }
    let others = Vec::from_iter(order.members.iter().copied().filter(|&it| it != link.id() && link.is_up(it)));
    stage.spawn(multicall(link, &others, Class::Control, &order.introduction).count());
    let before = if order.terms.bundles { Some(bundles::recall(&stage, &mut order).await) } else { None };

    let UpdateCell { shares, terms, .. } = &order;
    let named = StageRef { key: stage.key, coordinator: order.introduction.coordinator, is_announced: true };
    let wave_order = wave_order(&stage, named, &order);
    let in_wave = wave_order.as_ref().map(|it| it.tasks.clone()).unwrap_or_default();
    let wave = OptionFuture::from(wave_order.map(|it| exchange(worker.clone(), it))).shared();
    let foreign_bytes = imports::foreign_bytes(shares.iter().map(|share| terms.new_bytes(share)), terms.foreign_share);
    let import = import_order(&stage, named, &order, foreign_bytes);
    // Imports come for all slots at once.
    let early_slots = if import.is_some() { 0 } else { terms.early_slots };
    let importing = OptionFuture::from(import.map(|it| imports::arrange(&stage, &order.members, it))).shared();
    let assignment =
        |share: &ShareOrder| Assignment { owner: share.owner, neighbours: order.members.clone(), bytes: share.bytes };
    let race = Race {
        link,
        assignments: shares.iter().map(assignment).collect(),
        has_stand_ins: terms.has_stand_ins,
        tolerance: if terms.is_patient { ROUND_TOLERANCE } else { JOB_TOLERANCE },
        pings: terms.pings(),
        is_input_alike: stage.outline(0).dealing == Dealing::Overheard,
    };
    let room = &parking_lot::Mutex::new(RESULT_BYTES_MAX);
    let update = |Attempt { work, node }, stragglers: &BTreeSet<_>| {
        let share = &shares[work];
        let is_in_wave = node == share.owner && in_wave.iter().any(|task| task.ranges == share.ranges);
        let request = Update {
            stage: named,
            id: WaveId { number: share.number, ..order.id },
            wave: is_in_wave.then_some(order.id),
            ranges: share.ranges.clone(),
            follows: if node == share.owner { share.follows.clone() } else { Vec::new() },
            oldest_generation: terms.oldest_generation,
            reduce: share.reduce,
            early_slots,
            new_bytes: terms.new_bytes(share),
            past_bytes: share.bytes,
            foreign_bytes,
            maps_once: terms.maps_once,
            stragglers: stragglers.iter().copied().collect(),
        };
        let coming = join(OptionFuture::from(is_in_wave.then(|| wave.clone())), importing.clone());
        async move {
            coming.await;
            let (mut updated, mut room) = (call(link, node, Class::Control, &request).await?, room.lock());
            match room.checked_sub(updated.output.bytes()) {
                Some(left) => *room = left,
                None => updated.output = ShareOutput::TooLarge,
            }
            Ok(updated)
        }
    };
    let Finish { done, mishaps } = race.run(update).await?;
    let load = wave.peek().copied().flatten().unwrap_or_default();
    let mut answer = CellUpdated { shares: done, bundle: None, load, mishaps };
    if let Some(before) = before.filter(|it| !it.is_empty()) {
        bundles::bundle(&worker, &stage, &order, before, &mut answer).await?;
    }
    Ok(answer)
}

/// All members judge a file much alike, so the owners would ask each other for it in vain.
async fn is_too_costly_to_overhear(stage: &StageState, order: &UpdateCell) -> Outcome<bool> {
    let Some((cell, _)) = order.introduction.manifest else { return Ok(false) };
    let (key, input) = (stage.standing()?.key, stage.input(cell, None).await?);
    let is_costly = |it: &Entry| stage.caches.overheard.is_too_costly((key, it.input, it.object.digest));
    Ok(stage.outline(cell).dealing == Dealing::Overheard && input.entries().iter().any(is_costly))
}

fn import_order(stage: &StageState, named: StageRef, order: &UpdateCell, foreign_bytes: u64) -> Option<Import> {
    let UpdateCell { shares, terms, introduction, .. } = order;
    let own_cell = introduction.manifest.as_ref().map(|&(cell, _)| cell);
    imports::pay(stage, shares.len(), foreign_bytes, terms.maps_once).then(|| Import {
        stage: named,
        id: order.id,
        cells: (0..stage.spec.cells.len() as u16).filter(|&cell| Some(cell) != own_cell).collect(),
        tasks: shares.iter().map(|share| share.ranges.clone()).collect(),
        receivers: order.members.clone(),
        foreign_bytes,
        maps_once: terms.maps_once,
        was_overheard: terms.is_overhearing,
        is_urgent: terms.pings(),
    })
}

/// The wave that brings the owners their own cell's rows.
fn wave_order(stage: &StageState, named: StageRef, order: &UpdateCell) -> Option<WaveOrder> {
    let (link, terms) = (&stage.env.link, order.terms);
    let (shuffle, &(cell, _)) = terms.shuffle.zip(order.introduction.manifest.as_ref())?;
    let outline = Some(stage.outline(cell)).filter(|outline| outline.input_bytes > 0)?;
    let invited = outline.members_where(|node| if terms.is_large { link.is_up(node) } else { link.keeps_pace(node) });
    let mut tasks = BTreeMap::new();
    for share in &order.shares {
        let (bytes, member) = (terms.new_bytes(share), outline.member(share.owner));
        if let Some(member) = member.filter(|&it| invited >> it & 1 == 1 && bytes <= SCHEDULED_TASK_BYTES_MAX) {
            tasks.entry(member).or_insert(TaskOrder {
                member,
                ranges: share.ranges.clone(),
                bytes,
                is_scheduled: true,
            });
        }
    }
    let usable = (0..stage.spec.cells.len() as u16).map(|it| if it == cell { invited } else { 0 }).collect();
    let tasks = tasks.into_values().collect();
    Some(WaveOrder { stage: named, id: order.id, cell, shuffle, usable, maps_once: false, is_first: true, tasks })
}

/// If it fails, the owners pull their rows.
async fn exchange(worker: Arc<Shared>, order: WaveOrder) -> Load {
    let invited = order.usable[usize::from(order.cell)];
    let end = EndWave { stage: order.stage, wave: order.id, cell: order.cell, invited, senders: invited };
    let summary = delegate::begin_wave(worker.clone(), BeginWave(order)).await;
    drop(delegate::end_wave(worker, end).await);
    summary.map(|summary| summary.load).unwrap_or_default()
}

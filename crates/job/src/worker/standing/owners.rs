//! The delegate has each share of a crew reduced, by its owner or by a neighbour in its place.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use xorcast_model::NodeId;
use xorcast_model::engine::Slots;
use xorcast_net::Class;

use super::bundles;
use super::state::Standing;
use crate::attempts::{Assignment, Attempt, Finish, Race, Tolerance};
use crate::protocol::*;
use crate::worker::Shared;

/// A job's stand-in costs a little air that is idle by then. A round has time, and a stand-in that must reduce a share whole
/// needs all its rows.
const JOB_TOLERANCE: Tolerance = Tolerance { factor: 1.5, grace: Duration::from_millis(50) };
const ROUND_TOLERANCE: Tolerance = Tolerance { factor: 3.0, grace: Duration::from_secs(1) };
/// Of all the crew's shares together.
const RESULT_BYTES_MAX: usize = 24 << 20;
/// A guess at how late rows come. A wrong one costs only time.
const UNSETTLED_MINUTES: u32 = 3;

/// A round goes back to a share's own box, which has time to catch up. A job asks the box that had the rows last.
pub fn owners(worker: &Shared, standing: &Standing, task: &Task, crew: u16) -> Outcome<Vec<NodeId>> {
    let (link, own, Crew { segment, shares, .. }) = (&worker.env.link, worker.segment()?, standing.crew(crew)?);
    let (hosts, last) = (Vec::from_iter(link.grid().nodes_on(own)), worker.caches.bundles.owners(standing.id, crew));
    let owner = |(number, share): (usize, &Share)| {
        let usual = if *segment == own { share.owner } else { hosts[(number + usize::from(crew)) % hosts.len()] };
        let goes_back = task.is_round && link.is_up(usual) && !link.is_avoided(usual);
        last.get(number)
            .copied()
            .filter(|last| !goes_back && hosts.contains(last) && link.is_up(*last))
            .unwrap_or(usual)
    };
    Ok(shares.iter().enumerate().map(owner).collect())
}

/// The slots that the next files will probably touch again: the newest minutes of the last ones.
fn unsettled_slots(worker: &Shared, standing: &Standing) -> Outcome<Slots> {
    let known = standing.layerings.borrow();
    let slots = known.latest(worker.segment()?).1.last().map_or(0, |&layer| known.slots(layer));
    Ok(if slots == Slots::MAX { slots } else { slots & !(slots >> UNSETTLED_MINUTES) })
}

pub async fn reduce(
    worker: &Arc<Shared>,
    standing: &Standing,
    task: &Task,
    crew: u16,
    input: &Input,
) -> Outcome<Reduced> {
    let (link, shares, neighbours) = (&worker.env.link, &standing.crew(crew)?.shares, worker.neighbours()?);
    let base = worker.caches.bundles.nearest(task, crew, input);
    if bundles::are_current(worker, task, crew, input) {
        return bundles::bundle(worker, standing, task, (crew, input), base, None).await;
    }
    let had = base.as_ref().map(|it| it.input.clone()).unwrap_or_default();
    let had_of = |segment| had.get(segment).copied().unwrap_or_default();
    let changed = had.keys().chain(input.keys()).filter(|&it| had.get(it) != input.get(it));
    let before = Input::from_iter(changed.map(|segment| (*segment, had_of(segment))));
    let put_off = if task.reduce == Reduce::Settled { unsettled_slots(worker, standing)? } else { 0 };

    let assignment =
        |(owner, share): (_, &Share)| Assignment { owner, neighbours: neighbours.clone(), bytes: share.bytes };
    let race = Race {
        link,
        assignments: owners(worker, standing, task, crew)?.into_iter().zip(shares).map(assignment).collect(),
        has_stand_ins: true,
        tolerance: Some(if task.is_urgent { JOB_TOLERANCE } else { ROUND_TOLERANCE }),
        pings: task.is_urgent && !standing.hearing.borrow().is_late(),
        is_input_alike: true,
    };
    let room = &parking_lot::Mutex::new(RESULT_BYTES_MAX);
    let update = |Attempt { work, node }, stragglers: &BTreeSet<_>| {
        let request = Update {
            task: *task,
            share: ShareId { crew, number: work as u16 },
            input: input.clone(),
            before: before.clone(),
            stale: base.as_ref().and_then(|it| it.shares.get(work)).map_or(Slots::MAX, |it| it.stale),
            put_off,
            stragglers: stragglers.iter().copied().collect(),
        };
        async move {
            let (mut updated, mut room) = (call(link, node, Class::Control, &request).await?, room.lock());
            match room.checked_sub(updated.output.bytes()) {
                Some(left) => *room = left,
                None => updated.output = ShareOutput::TooLarge,
            }
            Ok(updated)
        }
    };
    let Finish { done, mishaps } = race.run(update).await?;
    Ok(Reduced { mishaps, ..bundles::bundle(worker, standing, task, (crew, input), base, Some(done)).await? })
}

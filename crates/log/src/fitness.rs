//! Whether a box can do a leader's work. The leader examines itself all the time, and has the other voters do the same
//! once it has failed. Trouble that most voters share is no reason to move, since it would meet the next leader too.

use std::collections::BTreeSet;
use std::future::ready;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep, timeout};
use xorcast_model::{NodeId, SegmentId};
use xorcast_net::Class;

use crate::context::Context;
use crate::message::{Fitness, Message, Request};
use crate::tenure::{Ailment, sound_reach};
use crate::voter::Voter;
use crate::{crowding, reach};

const LOOK_INTERVAL: Duration = Duration::from_secs(2);
/// After the others have been asked in vain.
const REST: Duration = Duration::from_secs(4);
/// Threads that the link has not found to stand still by then are only busy. Like its own time, this doubles with each try.
const TURN_WAIT: Duration = Duration::from_secs(4);
const ANSWER_WAIT: Duration = Duration::from_secs(6);
/// Longer than the pause between two tries at a job.
const FAILURE_STANDS_FOR: Duration = Duration::from_secs(15);
/// So a job that fails on every box does not take the lead round and round.
const FAILURE_MEMORY: Duration = Duration::from_secs(3_600);
/// At one look, beside the leader's own.
const FAR_SEGMENTS_MAX: usize = 2;

/// Resolves once this leader has an ailment that most voters have not, with those voters.
pub async fn until_outdone(context: &Context, voter: &Voter) -> (Ailment, Vec<NodeId>) {
    loop {
        sleep(context.pace.stretch(LOOK_INTERVAL)).await;
        let Some(ailment) = examine(context, voter, 0).await else { continue };
        // What held the leader up may have held up all, and be over.
        if let Some(fitter) = fitter_voters(context, voter, ailment).await
            && examine(context, voter, 1).await == Some(ailment)
        {
            return (ailment, fitter);
        }
        sleep(context.pace.stretch(REST)).await;
    }
}

async fn examine(context: &Context, voter: &Voter, tries: u32) -> Option<Ailment> {
    if has_failed_within(voter, FAILURE_STANDS_FOR) {
        return Some(Ailment::Fails);
    }
    if hangs(context, tries).await {
        return Some(Ailment::Hangs);
    }
    let own = context.link.grid().segment_of(context.link.id());
    for segment in own.into_iter().chain(context.link.unanswering_segments().into_iter().take(FAR_SEGMENTS_MAX)) {
        // Another segment that is dark is so for all of the leader's own, and is left out of its work.
        let is_lost = crowding::is_silent(context, segment).await && !context.link.is_dark(segment);
        if is_lost && !context.link.is_starved() {
            return Some(Ailment::CannotReach(segment));
        }
    }
    None
}

fn has_failed_within(voter: &Voter, time: Duration) -> bool {
    voter.failed_at.lock().is_some_and(|at: Instant| at.elapsed() < time)
}

async fn hangs(context: &Context, tries: u32) -> bool {
    let Context { link, cpu, disk, .. } = context;
    let pools = [
        cpu.brief(|| ()).boxed(),
        cpu.planning(|| ()).boxed(),
        cpu.scheduling(|| ()).boxed(),
        cpu.heavy(|| ()).boxed(),
    ];
    // An empty request is refused, which is answer enough.
    let call = |service| link.call(link.id(), service, Class::Control, Bytes::new()).map(drop).boxed();
    let services = context.application.service().into_iter().chain([Request::SERVICE]);
    let turns = pools.into_iter().chain(services.map(call));
    let turns = FuturesUnordered::from_iter(turns.map(|it| link.unless_stalled(tries, it)));
    let limit = TURN_WAIT.mul_f64(link.slowness()) * (1 << tries);
    disk.is_stuck() || timeout(limit, turns.any(|it| ready(it.is_none()))).await == Ok(true)
}

/// `None` unless they are at least as many as those that ail, or are up and do not say.
async fn fitter_voters(context: &Context, voter: &Voter, ailment: Ailment) -> Option<Vec<NodeId>> {
    let segment = if let Ailment::CannotReach(segment) = ailment { Some(segment) } else { None };
    let mut asked = voter.successors(&context.link);
    asked.retain(|&node| context.link.grid().segment_of(node) != segment);
    let answers = context.survey_within(context.pace.stretch(ANSWER_WAIT), &asked, &Request::Examine { segment });
    let is_fitter = |it: &Fitness| it.is_sound && !(it.has_failed && ailment == Ailment::Fails);
    let fitter: BTreeSet<_> = answers.filter_map(async |(node, it)| is_fitter(&it).then_some(node)).collect().await;
    (2 * fitter.len() > asked.len()).then(|| asked.into_iter().filter(|it| fitter.contains(it)).collect())
}

/// Another voter's answer. The leader cannot reach that `segment`.
pub async fn answer(context: &Context, voter: &Voter, leader: NodeId, segment: Option<SegmentId>) -> Fitness {
    let reaches = async {
        let Some(segment) = segment else { return true };
        let boxes = crowding::boxes_up_on(&context.link, segment, Some(leader), crowding::WATCHERS);
        // This also times the route, if no call has yet.
        if boxes.is_empty() || crowding::is_silent(context, segment).await {
            return false;
        }
        let limit = sound_reach(context.pace, context.link.round_trip(segment).unwrap_or_default());
        reach::time(context, boxes, limit).await.is_some_and(|it| it < limit)
    };
    let (hangs, reaches) = tokio::join!(biased; hangs(context, 0), reaches);
    Fitness { is_sound: !hangs && reaches, has_failed: has_failed_within(voter, FAILURE_MEMORY) }
}

//! Shows [`crate::tenure`] how the leader fares, and carries out what it decides.

use std::pin::pin;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use openraft::Instant as _;
use tokio::time::{Instant, sleep};
use xorcast_model::NodeId;
use xorcast_net::Class;

use crate::context::Context;
use crate::message::{NoAnswer, Request};
use crate::raft::{Vote, pulse};
use crate::relief::{self, VOTERS_ASKED};
use crate::tenure::{Fault, RECOVERY_MAX, Signs, Step, Tenure};
use crate::voter::Voter;
use crate::{crowding, reach};

const TAKE_OVER_MAX: Duration = Duration::from_secs(4);
const ANSWER_WAIT: Duration = Duration::from_millis(700);
/// Timings in a row. A failing link lets one pass now and then.
const SOUND_TIMINGS_MIN: u32 = 4;

/// What a voter keeps from one of its terms to the next.
struct Memory {
    /// The least round trip to its neighbours.
    near: Duration,
    /// When it last seemed slow to itself, and what a sound reach took then.
    lagged: Option<(Instant, Duration)>,
}

enum Outcome {
    Reach(Option<Duration>),
    Offered { was_answered: bool },
}

/// Returns when this box leads and must step down.
pub async fn run(context: &Context, voter: &Voter) {
    let (mut vote, mut memory) = (None, Memory { near: Duration::MAX, lagged: None });
    loop {
        let term = async {
            let Some(vote) = vote else {
                report_recovery(context, voter, memory.lagged.take()).await;
                memory.near = memory.near.min(crowding::round_trip(context).await);
                std::future::pending().await
            };
            tokio::select! { biased;
                never = voter.peers.pulse.beat(context) => never,
                () = watch(context, voter, vote, &mut memory) => {}
            }
        };
        vote = tokio::select! { biased;
            next = voter.leading_vote_after(vote) => next,
            () = term => return,
        };
    }
}

async fn watch(context: &Context, voter: &Voter, vote: Vote, memory: &mut Memory) {
    *voter.wish.lock() = None;
    voter.has_predecessor_recovered.store(false, Ordering::Relaxed);
    let accepted_at = voter.accepted_offer_at.lock().take();
    let has_relieved = accepted_at.is_some_and(|at| at.elapsed() < context.pace.stretch(TAKE_OVER_MAX));
    let predecessor = voter.machine.applied().map(|it| it.leader_id.node_id).filter(|&it| it != context.link.id());
    let mut tenure = Tenure::new(context.pace, has_relieved, Instant::now());
    let (mut errand, mut near) = (None::<BoxFuture<_>>, pin!(crowding::round_trip(context).fuse()));
    loop {
        let voters = Vec::from_iter(voter.raft.voter_ids());
        voter.peers.pulse.set_voters(voters.clone());
        let is_alone = voters == [context.link.id()];
        match tenure.next(&signs(context, voter, predecessor, is_alone), Instant::now()).filter(|_| !is_alone) {
            Some(Step::TimeReach { limit }) => {
                memory.lagged = Some((Instant::now(), tenure.sound_reach()));
                let calm = Some(memory.near).filter(|&it| it < Duration::MAX).unwrap_or_default();
                errand = Some(time_reach(context, voters, limit, tenure.sound_reach(), calm).boxed())
            }
            Some(Step::Offer { fault, round }) => {
                tracing::info!(round, "{fault}, so it offers the lead");
                memory.lagged = (fault != Fault::Disk).then(|| (Instant::now(), tenure.sound_reach()));
                errand = Some(offer(context, voter, vote, fault, round).boxed())
            }
            Some(Step::HandOver(successor)) => {
                tracing::info!(%successor, "this box hands over the lead, as most boxes have another engine");
                memory.lagged = None;
                voter.hand_over(successor).await;
            }
            Some(Step::Resign) => {
                tracing::warn!("stepping down: most voters are silent, or the successor is");
                *context.has_lost_quorum.lock() = true;
                return;
            }
            None => {}
        }
        // Not in step with the heartbeats.
        let pause = sleep(context.pace.heartbeat.mul_f64(0.5 + context.random_share()));
        let outcome = tokio::select! { biased;
            Some(outcome) = OptionFuture::from(errand.as_mut()) => outcome,
            took = &mut near => {
                memory.near = memory.near.min(took);
                continue;
            }
            () = pause => continue,
        };
        errand = None;
        match outcome {
            Outcome::Reach(took) => tenure.note_reach(took, Instant::now()),
            Outcome::Offered { was_answered } => tenure.note_offer_in_vain(was_answered, Instant::now()),
        }
    }
}

fn signs(context: &Context, voter: &Voter, predecessor: Option<NodeId>, is_alone: bool) -> Signs {
    let (link, pulse) = (&context.link, &voter.peers.pulse);
    let up = voter.raft.voter_ids().filter(|&node| link.is_up(node)).count();
    let (answer_age, last, synced) = voter.metrics(|it| {
        let synced = it.replication.as_ref().and_then(|matched| *matched.get(&it.id)?);
        (it.last_quorum_acked.map(|at| at.elapsed()), it.last_log_index, synced.map(|it| it.index))
    });
    let signs = Signs {
        answer_age,
        pulse_age: pulse.age(link.id()),
        most_voters_are_up: 2 * up > voter.raft.voter_ids().count(),
        excusable_silence: context.excusable_silence(),
        last,
        committed: voter.machine.applied().map(|it| it.index),
        synced,
        is_writing: voter.log.is_writing(),
        write_has_failed: voter.log.is_failing(),
        is_frozen: pulse.is_frozen(),
        is_starved: link.is_starved(),
        is_predecessor_up: predecessor.is_some_and(|it| link.is_up(it)),
        has_predecessor_recovered: voter.has_predecessor_recovered.load(Ordering::Relaxed),
        hand_over_age: pulse.hand_over_age(),
        wish: *voter.wish.lock(),
    };
    if is_alone { Signs::default() } else { signs }
}

/// A slow timing counts only if the segment was clear meanwhile.
async fn time_reach(
    context: &Context,
    voters: Vec<NodeId>,
    limit: Duration,
    sound: Duration,
    calm: Duration,
) -> Outcome {
    let slow = async { reach::time(context, voters, limit).await.filter(|&it| it >= sound).ok_or(()) };
    let clear = async {
        let is_clear = crowding::is_clear(context, calm, sound).await;
        is_clear.then_some(()).ok_or_else(|| tracing::debug!("the leader's segment is full"))
    };
    Outcome::Reach(tokio::try_join!(biased; slow, clear).ok().map(|(took, ())| took))
}

/// If a leader's trouble ends with its term, the lead itself was the cause. Its successor should know that.
async fn report_recovery(context: &Context, voter: &Voter, lagged: Option<(Instant, Duration)>) {
    let Some((_, sound)) = lagged.filter(|(at, _)| at.elapsed() < context.pace.stretch(TAKE_OVER_MAX)) else { return };
    let (ends_at, mut in_a_row) = (Instant::now() + context.pace.stretch(RECOVERY_MAX), 0);
    while in_a_row < SOUND_TIMINGS_MIN {
        if Instant::now() >= ends_at {
            return;
        }
        let timing = reach::time(context, voter.raft.voter_ids().collect(), sound);
        let (took, is_on_time) = tokio::join!(biased; timing, pulse::runs_on_time(context));
        in_a_row = if is_on_time && took.is_some_and(|it| it < sound) { in_a_row + 1 } else { 0 };
        sleep(sound / 2).await;
    }
    if let Some(successor) = context.awaited() {
        _ = context.call::<()>(successor, Class::Control, &Request::Recovered).await;
    }
}

/// A voter that accepts stands by itself if the hand-over does not reach it. So one frame that gets through is enough.
async fn offer(context: &Context, voter: &Voter, leader: Vote, fault: Fault, round: u32) -> Outcome {
    let (grid, mut others) = (context.link.grid(), voter.successors(&context.link));
    let mut to_beat = None;
    if let Fault::Reach(took) = fault {
        let (near, far): (Vec<_>, Vec<_>) =
            others.iter().partition(|&&it| grid.segment_of(it) == grid.segment_of(context.link.id()));
        (to_beat, others) = (Some(took), [&far[..], &near].concat());
        // Those behind the same uplink have the longest logs, and would win.
        if 2 * far.len() > voter.raft.voter_ids().count() {
            others = far;
            tokio::spawn(context.survey::<()>(&[&near[..], &[context.link.id()]].concat(), &Request::Abstain).count());
        }
    }
    let (request, wait) = (
        &Request::Offer { leader, to_beat },
        relief::time_allowed(context, to_beat) * 2 + context.pace.stretch(ANSWER_WAIT),
    );
    let ask = async |&node: &NodeId| {
        let answer = tokio::select! { biased;
            answer = context.call_within(wait, node, Class::Control, request) => answer,
            never = repeat(context, node, request) => never,
        };
        (node, answer)
    };
    let turn = round as usize * VOTERS_ASKED;
    let asked = others.iter().cycle().skip(turn % others.len().max(1)).take(VOTERS_ASKED.min(others.len()));
    let (mut answers, mut was_answered) = (FuturesUnordered::from_iter(asked.map(ask)), false);
    while let Some((successor, answer)) = answers.next().await {
        was_answered |= !matches!(answer, Err(NoAnswer::TimedOut | NoAnswer::Link(_)));
        // 0.7.0 cannot show how it would do, so it is the last resort.
        if answer == Ok(true) || answer == Err(NoAnswer::Malformed) && turn >= others.len() {
            tracing::warn!(%successor, "{fault}, so it hands over the lead");
            voter.hand_over(successor).await;
            return Outcome::Offered { was_answered };
        }
    }
    Outcome::Offered { was_answered }
}

/// A call's lost frame is sent again only after a poll and its answer have both passed, which a failing link seldom allows.
/// The pauses are random, since a full queue takes only the first frame of each burst.
async fn repeat(context: &Context, node: NodeId, request: &Request) -> ! {
    let half = context.pace.heartbeat / 2;
    sleep(half).await;
    loop {
        sleep(half.mul_f64(context.random_share())).await;
        _ = tokio::join!(biased; context.call_within::<bool>(half, node, Class::Control, request), sleep(half));
    }
}

//! Shows [`crate::tenure`] how the leader fares, and carries out what it decides.

use std::pin::pin;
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
use crate::tenure::{Fault, RECOVERY_MAX, Signs, Step, Tenure, Trouble};
use crate::voter::Voter;
use crate::{crowding, fitness, reach};

const TAKE_OVER_MAX: Duration = Duration::from_secs(4);
const ANSWER_WAIT: Duration = Duration::from_millis(700);
/// Timings in a row. A failing link lets one pass now and then.
const SOUND_TIMINGS_MIN: u32 = 4;

/// What a voter keeps from one of its terms to the next.
struct Memory {
    /// The least round trip to its neighbours.
    near: Duration,
    /// Unless a timing has since found nothing wrong.
    lag: Option<Lag>,
}

/// When a leader last seemed slow to itself.
struct Lag {
    at: Instant,
    trouble: Trouble,
    sound_reach: Duration,
}

impl Lag {
    fn now(trouble: Trouble, tenure: &Tenure) -> Self {
        Self { at: Instant::now(), trouble, sound_reach: tenure.sound_reach() }
    }
}

enum Outcome {
    Reach(Option<Duration>),
    Offered { was_answered: bool },
}

/// Returns when this box leads and must step down.
pub async fn run(context: &Context, voter: &Voter) {
    let (mut vote, mut memory) = (None, Memory { near: Duration::MAX, lag: None });
    loop {
        let term = async {
            let Some(vote) = vote else {
                report_recovery(context, voter, memory.lag.take()).await;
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
    *voter.predecessor_recovered_from.lock() = None;
    let accepted_at = voter.accepted_offer_at.lock().take();
    let has_relieved = accepted_at.is_some_and(|at| at.elapsed() < context.pace.stretch(TAKE_OVER_MAX));
    let predecessor = voter.machine.applied().map(|it| it.leader_id.node_id).filter(|&it| it != context.link.id());
    let mut tenure = Tenure::new(context.pace, has_relieved, Instant::now());
    let (mut errand, mut near) = (None::<BoxFuture<_>>, pin!(crowding::round_trip(context).fuse()));
    let (mut examination, mut ailment, mut fitter) =
        (fitness::until_outdone(context, voter).boxed().fuse(), None, vec![]);
    loop {
        let voters = Vec::from_iter(voter.raft.voter_ids());
        voter.peers.pulse.set_voters(voters.clone());
        let is_alone = voters == [context.link.id()];
        let signs = Signs { ailment, ..signs(context, voter, predecessor, is_alone) };
        match tenure.next(&signs, Instant::now()).filter(|_| !is_alone) {
            Some(Step::TimeReach { limit }) => {
                memory.lag = Some(Lag::now(Trouble::Slow, &tenure));
                let calm = Some(memory.near).filter(|&it| it < Duration::MAX).unwrap_or_default();
                errand = Some(time_reach(context, voters, limit, tenure.sound_reach(), calm).boxed())
            }
            Some(Step::Offer { fault, round }) => {
                tracing::info!(round, "{fault}, so it offers the lead");
                let (trouble, others) = match fault {
                    Fault::Reach(_) => (Some(Trouble::Slow), voter.successors(&context.link)),
                    Fault::Frozen => (Some(Trouble::Frozen), voter.successors(&context.link)),
                    Fault::Disk => (None, voter.successors(&context.link)),
                    Fault::Unfit(_) => (None, std::mem::take(&mut fitter)),
                };
                if ailment.take().is_some() {
                    examination = fitness::until_outdone(context, voter).boxed().fuse();
                }
                memory.lag = trouble.map(|it| Lag::now(it, &tenure));
                errand = Some(offer(context, voter, vote, fault, others, round).boxed())
            }
            Some(Step::HandOver(successor)) => {
                tracing::info!(%successor, "this box hands over the lead, as most boxes have another engine");
                memory.lag = None;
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
            found = &mut examination => {
                (ailment, fitter) = (Some(found.0), found.1);
                continue;
            }
            () = pause => continue,
        };
        errand = None;
        match outcome {
            Outcome::Reach(took) => {
                memory.lag.take_if(|_| took.is_none());
                tenure.note_reach(took, Instant::now())
            }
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
        predecessor_recovered_from: *voter.predecessor_recovered_from.lock(),
        ailment: None,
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
async fn report_recovery(context: &Context, voter: &Voter, lag: Option<Lag>) {
    let lag = lag.filter(|it| it.at.elapsed() < context.pace.stretch(TAKE_OVER_MAX));
    let (word, sound) = match lag {
        Some(Lag { trouble: Trouble::Frozen, sound_reach, .. }) => (Request::Thawed, sound_reach),
        // A pause that cost it the lead would have ended in any case.
        Some(Lag { sound_reach, .. }) if !voter.peers.pulse.has_stalled() => (Request::Recovered, sound_reach),
        _ => return,
    };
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
        _ = context.call::<()>(successor, Class::Control, &word).await;
    }
}

/// A voter that accepts stands by itself if the hand-over does not reach it. So one frame that gets through is enough.
async fn offer(
    context: &Context,
    voter: &Voter,
    leader: Vote,
    fault: Fault,
    mut others: Vec<NodeId>,
    round: u32,
) -> Outcome {
    let (grid, mut to_beat) = (context.link.grid(), None);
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
            // It has the longest log and waits for nobody, so it would stand at once, and win.
            if matches!(fault, Fault::Unfit(_)) {
                *context.abstained_at.lock() = Some(Instant::now());
            }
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

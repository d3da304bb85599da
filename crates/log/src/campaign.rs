//! Decides when this box stands for election. Openraft's own timers are off, since they cannot know of slow disks.
//!
//! A voter that has given up on its leader *canvasses*: it asks the others whether they have too, which writes nothing.
//! It asks a heartbeat early, and they hold their answers until they have. So rivals have sorted themselves out by then.
//! Only then does it stand. While it waits for disks it keeps telling them so, and they start no rival election.

use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use openraft::ServerState;
use openraft::async_runtime::WatchReceiver;
use tokio::time::{Instant, sleep, timeout_at};
use xorcast_model::NodeId;

use crate::context::Context;
use crate::message::{Leaning, NoAnswer, Request};
use crate::parts::Parts;
use crate::raft::LogId;
use crate::raft::election::{PATIENCE, Support, Tally};
use crate::raft::rest::Wakefulness;
use crate::tenure::CAMPAIGN_MAX;
use crate::voter::{Canvasser, Voter};

/// A rival that never wins must not hold this box back for ever. After so many rounds it yields only half of the time.
const POLITE_ROUNDS: u32 = 4;
const YIELDED_HEARTBEATS: u32 = 10;
/// In heartbeats. The others' patience may end up to one later than the canvasser's.
const HELD_HEARTBEATS: u32 = 2;
/// By then a canvasser has stood, and said so.
const RIVAL_HEARTBEATS: u32 = 3;
const PLEDGED_HEARTBEATS: u32 = 8;

pub async fn run(context: &Context, voter: &Voter) -> ! {
    tokio::select! { biased;
        never = stand_when_leaderless(context, voter) => never,
        never = keep_voters_waiting(context, voter) => never,
    }
}

pub fn may_stand(context: &Context, voter: &Voter) -> bool {
    let me = context.link.id();
    // A voter that was replaced while it was away is never told so by Raft, and would campaign for ever.
    let is_replaced = context.last_leader.borrow().as_ref().is_some_and(|info| !info.voters.contains(&me));
    let is_needless = is_replaced && context.leader.borrow().is_some();
    // One that is leaving may be the only one whose log can finish that change.
    let votes = voter.metrics(|it| {
        it.membership_config.voter_ids().chain(it.committed_membership_config.voter_ids()).any(|it| it == me)
    });
    votes && !context.abstains() && !is_needless && !voter.log.is_stuck() && !voter.log.has_tentative()
}

/// Whether this box would help to elect someone.
pub fn is_leaderless(context: &Context, voter: &Voter) -> bool {
    context.patience_left().is_zero() && !voter.leads()
}

async fn stand_when_leaderless(context: &Context, voter: &Voter) -> ! {
    let (heartbeat, mut rounds) = (context.pace.heartbeat, 0);
    loop {
        // The first voter to wake has the others to itself. After a while there is no hurry.
        let spread = heartbeat * (1 + rounds / POLITE_ROUNDS).min(10);
        let until_due = || context.patience_left().saturating_sub(heartbeat);
        doze(context, voter, until_due).await;
        context.link.nap(until_due().min(heartbeat * 2) + spread.mul_f64(context.random_share())).await;
        if !until_due().is_zero() || voter.leads() || voter.is_campaigning() || !may_stand(context, voter) {
            rounds = if until_due().is_zero() { rounds } else { 0 };
            continue;
        }
        let yields = rounds < POLITE_ROUNDS || context.random_share() < 0.5;
        rounds = rounds.saturating_add(1);
        let own = (voter.log.last(), context.link.id());
        let has_rival = |is_rival: &dyn Fn(Canvasser) -> bool| yields && rival(context, voter).is_some_and(is_rival);
        if has_rival(&|rival| rival.0 >= own.0) {
            sleep(heartbeat / 2).await;
            continue;
        }
        tracing::debug!(silence = ?context.silence(), ?own, "canvassing");
        let Some(tally) = canvass(context, voter, None).await else { continue };
        outwait_patience(context).await;
        // Two that began at once have heard of each other by now, and the lesser drops out.
        if has_rival(&|rival| rival > own) || !is_leaderless(context, voter) {
            continue;
        }
        if tally.is_granted() && std::mem::take(&mut *context.has_lost_quorum.lock()) {
            // The canvass has told the others that it no longer leads. If its own link is at fault, one of them does better.
            sleep(heartbeat * YIELDED_HEARTBEATS).await;
        } else if tally.is_granted() {
            tracing::info!(node = %own.1, silence = ?context.silence(), "standing for election");
            _ = voter.raft.trigger().elect(false).await;
        } else if tally.lacks_only_a_mandate() {
            context.clearance_wanted.notify_waiters();
        }
        sleep(heartbeat).await;
    }
}

/// While the leader rests, until something changes or the time is nearly up.
async fn doze(context: &Context, voter: &Voter, until_due: impl Fn() -> Duration) {
    let (mut rests, mut health) = (context.leader_rests.subscribe(), context.link.health());
    _ = voter.peers.rest.state.subscribe().wait_for(|it| *it == Wakefulness::Awake).await.map(drop);
    while *rests.borrow_and_update() && !until_due().is_zero() {
        tokio::select! { biased;
            _ = rests.changed() => {}
            Ok(()) = health.changed() => {}
            () = sleep(until_due()) => {}
        }
    }
}

/// The best that has lately canvassed this box.
fn rival(context: &Context, voter: &Voter) -> Option<Canvasser> {
    let best = voter.best_canvasser.lock().filter(|(_, at)| at.elapsed() < context.pace.heartbeat * RIVAL_HEARTBEATS);
    best.map(|(rival, _)| rival)
}

/// If that is about to end.
async fn outwait_patience(context: &Context) {
    let left = context.patience_left();
    if !left.is_zero() && left <= context.pace.heartbeat * HELD_HEARTBEATS {
        sleep(left).await;
    }
}

/// With the leader's blessing, the others need not have given up on it. The error names those that would go first.
pub async fn would_win_on_offer(context: &Context, voter: &Voter) -> Result<(), Vec<NodeId>> {
    let (own, mut newer) = ((voter.log.last(), context.link.id()), Vec::new());
    match canvass(context, voter, Some(&mut newer)).await {
        Some(tally) if tally.is_granted() => {
            rival(context, voter).filter(|&it| it > own).map_or(Ok(()), |it| Err(vec![it.1]))
        }
        _ => Err(newer),
    }
}

/// `None` if most who answer are stalling too. Any other leader would then be as silent, and would begin all work anew.
async fn canvass(context: &Context, voter: &Voter, mut newer_on_offer: Option<&mut Vec<NodeId>>) -> Option<Tally> {
    let is_on_offer = newer_on_offer.is_some();
    let (me, last) = (context.link.id(), voter.log.last());
    let others = Vec::from_iter(voter.raft.voter_ids().filter(|&node| node != me));
    let mut tally = Tally::new(voter.configurations(), None, me, context.standing.lock().support());
    let mut replies = pin!(context.survey::<Leaning>(&others, &Request::Canvass { last }));
    // After a refusal, or once it needs only a mandate, it does not wait long for the rest.
    let mut give_up = Instant::now() + context.pace.survey;
    let (mut heard, mut excusing) = (1, usize::from(context.excuses_silence()));
    while !tally.is_granted()
        && let Ok(Some((node, leaning))) = timeout_at(give_up, replies.next()).await
    {
        (heard, excusing) = (heard + 1, excusing + usize::from(leaning.excuses_silence));
        if leaning.last > last {
            tally.saw_newer_log();
            newer_on_offer.iter_mut().for_each(|it| it.push(node));
        } else if leaning.is_leaderless || is_on_offer {
            tally.grant(node, context.standing.lock().weigh(leaning.support));
        }
        if leaning.last > last || !(leaning.is_leaderless || is_on_offer) || tally.would_lack_only_a_mandate() {
            give_up = give_up.min(Instant::now() + context.pace.stretch(PATIENCE));
        }
    }
    tally.waited();
    (2 * excusing <= heard).then_some(tally)
}

pub async fn answer_canvass(parts: &Parts, from: NodeId, last: Option<LogId>) -> Result<Leaning, NoAnswer> {
    let (context, voter) = (&*parts.context, parts.log.voter());
    context.note_canvass(from);
    // Nothing repairs a replaced voter's log, so in time a whole set of former voters could have old disks.
    if last < parts.witness.entry() {
        let last = voter.filter(|it| !it.log.is_failing()).and_then(|it| it.log.last());
        return Ok(Leaning { is_leaderless: false, last, support: Support::Blank, excuses_silence: false });
    }
    if parts.log.is_blank() {
        return Ok(Leaning { is_leaderless: true, last: None, support: Support::Blank, excuses_silence: false });
    }
    let voter = voter.filter(|voter| !voter.log.is_failing()).ok_or(NoAnswer::NotVoting)?;
    if context.link.is_up(from) && rival(context, &voter) <= Some((last, from)) {
        *voter.best_canvasser.lock() = Some(((last, from), Instant::now()));
    }
    outwait_patience(context).await;
    let support = context.standing.lock().support();
    let (is_leaderless, excuses_silence) = (is_leaderless(context, &voter), context.excuses_silence());
    if is_leaderless {
        *voter.pledged_at.lock() = Some(Instant::now());
    }
    Ok(Leaning { is_leaderless, last: voter.log.last(), support, excuses_silence })
}

/// A canvasser stands on this box's word, and its term then ends the leader's. A late heartbeat must not undo that word.
pub fn has_pledged(context: &Context, voter: &Voter) -> bool {
    voter.pledged_at.lock().is_some_and(|at| at.elapsed() < context.pace.heartbeat * PLEDGED_HEARTBEATS)
}

/// From this box's vote for itself until its heartbeats are answered, or it has lost.
async fn keep_voters_waiting(context: &Context, voter: &Voter) -> ! {
    let (mut latest, mut changes) = ((None, Instant::now()), voter.raft.server_metrics());
    loop {
        let round = sleep(context.pace.heartbeat / 2);
        let vote = voter.log.vote().map(|vote| vote.leader_id);
        if latest.0 != vote {
            latest = (vote, Instant::now());
        }
        let is_unheard = voter.metrics(|it| it.state == ServerState::Leader && it.last_quorum_acked.is_none());
        let is_recent = latest.1.elapsed() < context.pace.stretch(CAMPAIGN_MAX);
        let Some(candidate) = vote.filter(|it| it.node_id == context.link.id() && is_recent) else {
            if changes.changed().await.is_err() {
                std::future::pending().await
            }
            continue;
        };
        if is_unheard || voter.is_campaigning() {
            let others = Vec::from_iter(voter.raft.voter_ids().filter(|&node| node != context.link.id()));
            context
                .survey_within::<()>(context.pace.heartbeat, &others, &Request::Campaigning(candidate))
                .count()
                .await;
        }
        round.await;
    }
}

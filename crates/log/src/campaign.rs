//! Decides when this box stands for election. Openraft's own timers are off, since they cannot know of slow disks.
//!
//! A voter that has given up on its leader *canvasses*: it asks the others whether they have too, which writes nothing.
//! Only then does it stand. While it waits for disks it keeps telling them so, and they start no rival election.

use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use openraft::ServerState;
use tokio::time::{Instant, sleep, timeout_at};
use xorcast_model::NodeId;

use crate::context::Context;
use crate::message::{Leaning, NoAnswer, Request};
use crate::parts::Parts;
use crate::raft::LogId;
use crate::raft::election::{PATIENCE, Support, Tally};
use crate::voter::{Canvasser, Voter};

/// A candidate whose disk hangs holds the others back no longer than this.
pub const CAMPAIGN_MAX: Duration = Duration::from_secs(10);
/// A rival that never wins must not hold this box back for ever. After so many rounds it yields only half of the time.
const POLITE_ROUNDS: u32 = 4;
const YIELDED_HEARTBEATS: u32 = 10;

pub async fn run(context: &Context, voter: &Voter) -> ! {
    tokio::select! { biased;
        never = stand_when_leaderless(context, voter) => never,
        never = keep_voters_waiting(context, voter) => never,
    }
}

fn may_stand(context: &Context, voter: &Voter) -> bool {
    let me = context.link.id();
    // A voter that was replaced while it was away is never told so by Raft, and would campaign for ever.
    let is_replaced = context.last_leader.borrow().as_ref().is_some_and(|info| !info.voters.contains(&me));
    let is_needless = is_replaced && context.leader.borrow().is_some();
    // One that is leaving may be the only one whose log can finish that change.
    let votes = voter.metrics(|it| {
        it.membership_config.voter_ids().chain(it.committed_membership_config.voter_ids()).any(|it| it == me)
    });
    votes && !context.has_just_resigned() && !is_needless && !voter.log.is_stuck() && !voter.log.has_tentative()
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
        context.link.nap(context.patience_left().min(heartbeat * 4) + spread.mul_f64(context.random_share())).await;
        if !is_leaderless(context, voter) || voter.is_campaigning() || !may_stand(context, voter) {
            rounds = if context.patience_left().is_zero() { rounds } else { 0 };
            continue;
        }
        let yields = rounds < POLITE_ROUNDS || context.random_share() < 0.5;
        rounds = rounds.saturating_add(1);
        let own = (voter.log.last(), context.link.id());
        let has_rival = |is_rival: &dyn Fn(Canvasser) -> bool| {
            yields && voter.best_canvasser.lock().is_some_and(|(rival, at)| at.elapsed() < heartbeat && is_rival(rival))
        };
        if has_rival(&|rival| rival.0 >= own.0) {
            continue;
        }
        tracing::debug!(silence = ?context.silence(), "canvassing");
        let Some(tally) = canvass(context, voter).await else { continue };
        // Two that began at once have heard of each other by now, and the lesser drops out.
        if has_rival(&|rival| rival > own) || !is_leaderless(context, voter) {
            continue;
        }
        if tally.is_granted() && std::mem::take(&mut *context.has_lost_quorum.lock()) {
            // The canvass has told the others that it no longer leads. If its own link is at fault, one of them does better.
            sleep(heartbeat * YIELDED_HEARTBEATS).await;
        } else if tally.is_granted() {
            tracing::info!(silence = ?context.silence(), "standing for election");
            _ = voter.raft.trigger().elect(false).await;
        } else if tally.lacks_only_a_mandate() {
            context.clearance_wanted.notify_waiters();
        }
        sleep(heartbeat).await;
    }
}

/// `None` if most who answer are stalling too. Any other leader would then be as silent, and would begin all work anew.
async fn canvass(context: &Context, voter: &Voter) -> Option<Tally> {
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
        } else if leaning.is_leaderless {
            tally.grant(node, context.standing.lock().weigh(leaning.support));
        }
        if leaning.last > last || !leaning.is_leaderless || tally.would_lack_only_a_mandate() {
            give_up = give_up.min(Instant::now() + context.pace.stretch(PATIENCE));
        }
    }
    tally.waited();
    (2 * excusing <= heard).then_some(tally)
}

pub fn answer_canvass(parts: &Parts, from: NodeId, last: Option<LogId>) -> Result<Leaning, NoAnswer> {
    let (context, voter) = (&*parts.context, parts.log.voter());
    context.note_canvass(from);
    // Nothing repairs a replaced voter's log, so in time a whole set of former voters could have old disks.
    if last < parts.witness.entry() {
        return Ok(Leaning { is_leaderless: false, last: None, support: Support::Blank, excuses_silence: false });
    }
    if parts.log.is_blank() {
        return Ok(Leaning { is_leaderless: true, last: None, support: Support::Blank, excuses_silence: false });
    }
    let voter = voter.filter(|voter| !voter.log.is_failing()).ok_or(NoAnswer::NotVoting)?;
    if context.link.is_up(from) {
        let best = &mut *voter.best_canvasser.lock();
        if best.is_none_or(|(rival, at)| rival <= (last, from) || at.elapsed() >= context.pace.heartbeat) {
            *best = Some(((last, from), Instant::now()));
        }
    }
    let support = context.standing.lock().support();
    let (is_leaderless, excuses_silence) = (is_leaderless(context, &voter), context.excuses_silence());
    Ok(Leaning { is_leaderless, last: voter.log.last(), support, excuses_silence })
}

/// From this box's vote for itself until its heartbeats are answered, or it has lost.
async fn keep_voters_waiting(context: &Context, voter: &Voter) -> ! {
    let mut latest = (None, Instant::now());
    loop {
        let round = sleep(context.pace.heartbeat / 2);
        let vote = voter.log.vote().map(|vote| vote.leader_id);
        if latest.0 != vote {
            latest = (vote, Instant::now());
        }
        let is_unheard = voter.metrics(|it| it.state == ServerState::Leader && it.last_quorum_acked.is_none());
        if let Some(candidate) = vote.filter(|_| {
            latest.1.elapsed() < context.pace.stretch(CAMPAIGN_MAX) && (is_unheard || voter.is_campaigning())
        }) {
            let others = Vec::from_iter(voter.raft.voter_ids().filter(|&node| node != context.link.id()));
            context
                .survey_within::<()>(context.pace.heartbeat, &others, &Request::Campaigning(candidate))
                .count()
                .await;
        }
        round.await;
    }
}

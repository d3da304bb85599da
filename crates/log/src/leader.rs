//! What a box does while Raft has it lead: it opens the log, serves, and halts if a witness knows better.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use openraft::ServerState;
use tokio::time::{sleep, timeout};
use xorcast_model::NodeId;
use xorcast_net::Class;

use crate::cold_start::survey_all;
use crate::context::Context;
use crate::lineage::Turn;
use crate::message::{Finding, NoAnswer, Request};
use crate::parts::Parts;
use crate::raft::election::three_quarters;
use crate::raft::{LeaderId, LogId, Replica, Vote};
use crate::voter::Voter;
use crate::{ClusterVersion, Error, Leadership, finder, membership, term, version};

/// One box at a time is told of the latest entry. So the whole grid writes four notes a second at most.
const WITNESS_EVERY: Duration = Duration::from_millis(250);
/// A forced recovery gives up on boxes that are up once none has handed in anything for this long. What they hand in
/// later is still taken.
const HAND_IN_PAUSE_MAX: Duration = Duration::from_secs(60);
/// Of the announcements that an upgrade causes, at most.
const NEWS_EVERY: Duration = Duration::from_millis(250);
const RETRY: Duration = Duration::from_millis(100);

/// Does the leader's work whenever Raft makes this box the leader.
pub async fn run(parts: &Parts, voter: &Arc<Voter>) -> ! {
    let mut vote = None;
    loop {
        vote = tokio::select! { biased;
            next = voter.leading_vote_after(vote) => next,
            never = lead(parts, voter, vote) => never,
        };
    }
}

/// Ends a leadership however its task ends.
struct StepDown<'a>(&'a Parts);

impl Drop for StepDown<'_> {
    fn drop(&mut self) {
        self.0.leading.lock().take().inspect(|leadership| leadership.lost.cancel());
        stop_serving(self.0);
    }
}

fn stop_serving(parts: &Parts) {
    if let Some(leadership) = parts.serving.send_replace(None) {
        leadership.lost.cancel();
        finder::forget(&parts.context, parts.context.link.id());
    }
}

async fn lead(parts: &Parts, voter: &Arc<Voter>, vote: Option<Vote>) -> ! {
    let Some(vote) = vote else { std::future::pending().await };
    let context = &parts.context;
    context.standing.lock().won_election();
    // Once an entry of its own is applied, so is every earlier one.
    let is_own = |replica: &Replica| replica.meta.last_log_id.is_some_and(|last| last.leader_id == vote.leader_id);
    _ = voter.machine.replica.subscribe().wait_for(is_own).await;
    let leadership = Leadership::new(context.clone(), voter.clone(), vote);
    // Before all else, since nothing that this program writes may land among the entries of an earlier version.
    if leadership.cluster_version() == 0 && leadership.upgrade(first_version(context, voter).await).await.is_err() {
        std::future::pending().await
    }
    tracing::info!(term = vote.leader_id.term, "this box leads");
    let _step_down = StepDown(parts);
    *parts.leading.lock() = Some(leadership.clone());
    let serve_until_halted = async {
        if leadership.info().halted_by.is_none() {
            let witness = tokio::select! { biased;
                witness = first_to_dispute(voter, vote.leader_id) => witness,
                never = serve(parts, &leadership) => never,
            };
            stop_serving(parts);
            // A leader that has been replaced lacks entries too. It cannot commit this.
            if leadership.turn(Turn::Halt { witness, epoch: leadership.epoch() }).await.is_ok() {
                tracing::error!(%witness, "the log is halted: a box has witnessed a commit that it lacks");
            }
        }
        match leadership.info().halted_by {
            Some(_) => announce(context, &leadership).await,
            None => std::future::pending().await,
        }
    };
    tokio::select! { biased;
        never = serve_until_halted => never,
        never = membership::tend(context, voter) => never,
    }
}

/// For a log that has no version yet.
async fn first_version(context: &Context, voter: &Voter) -> ClusterVersion {
    let (first, last) = context.config.release.cluster_versions.clone().into_inner();
    if voter.machine.replica.borrow().unversioned.is_some() {
        return first;
    }
    while context.cluster_version() < last {
        let boxes = Vec::from_iter(survey_all(context).await.into_values().map(|report| report.versions));
        // As many have answered the founding, or the recovery.
        if boxes.len() >= three_quarters(context.boxes().len()) {
            return version::of_empty_log(&boxes).clamp(first, last);
        }
        sleep(context.pace.heartbeat).await;
    }
    last
}

async fn first_to_dispute(voter: &Voter, leader: LeaderId) -> NodeId {
    let mut dispute = voter.dispute.subscribe();
    let dispute = dispute.wait_for(|dispute| dispute.is_some_and(|(with, _)| with == leader)).await;
    dispute.ok().and_then(|it| *it).expect("the voter holds the sender").1
}

async fn serve(parts: &Parts, leadership: &Leadership) -> ! {
    let context = &*parts.context;
    if let Err(error) = open(parts, leadership).await {
        tracing::warn!(%error, "could not open the log");
        std::future::pending().await
    }
    parts.serving.send_replace(Some(leadership.for_serving()));
    tokio::select! { biased;
        never = announce(context, leadership) => never,
        never = refresh_witnesses(context, leadership) => never,
    }
}

/// Gives a log its identity, and finishes a forced recovery.
async fn open(parts: &Parts, leadership: &Leadership) -> crate::Result<()> {
    let (context, identity) = (&*parts.context, parts.context.config.identity);
    if leadership.is_recovering() {
        let is_first = leadership.is_first_of_epoch();
        let mut restored = parts.restored.subscribe();
        let stalls = async {
            let pause_max = context.pace.stretch(HAND_IN_PAUSE_MAX);
            while timeout(pause_max, restored.changed()).await.is_ok() || parts.restoring.try_lock().is_err() {}
        };
        tokio::select! { biased;
            () = hear_witnesses(context, leadership) => {}
            () = stalls => {}
            never = announce(context, leadership) => never,
        }
        let unheard = std::mem::take(&mut *leadership.awaited.lock());
        tracing::warn!(epoch = leadership.epoch(), ?unheard, "a forced recovery has taken in what its witnesses hold");
        // Boxes do not repeat what they have told an earlier leader.
        let mut heard = Vec::from_iter(context.boxes_up());
        heard.retain(|node| !unheard.contains(node) && is_first);
        context.application.end_recovery(leadership, &heard).await?;
    } else if leadership.opening().identity == Some(identity) {
        return Ok(());
    }
    leadership.turn(Turn::Open { identity, epoch: leadership.epoch() }).await?;
    let is_own = leadership.opening().identity == Some(identity);
    is_own.then_some(()).ok_or_else(|| Error::Refused("this log belongs to another cluster".into()))
}

/// Returns once every box that is up has handed in its results, which a witness does before it answers.
async fn hear_witnesses(context: &Context, leadership: &Leadership) {
    let mut heard = BTreeSet::new();
    loop {
        let awaited = Vec::from_iter(context.boxes_up().into_iter().filter(|node| !heard.contains(node)));
        *leadership.awaited.lock() = awaited.iter().copied().collect();
        if awaited.is_empty() {
            return;
        }
        let mut replies =
            context.call_each(&awaited, &Request::Witness { entry: leadership.applied(), jobs: Vec::new() });
        while let Some((node, reply)) = replies.next().await {
            if matches!(reply, Ok(()) | Err(NoAnswer::Disk | NoAnswer::OtherLog)) {
                heard.insert(node);
                leadership.awaited.lock().remove(&node);
            }
        }
        if !leadership.awaited.lock().is_empty() {
            sleep(context.pace.stretch(RETRY)).await;
        }
    }
}

async fn announce(context: &Context, leadership: &Leadership) -> ! {
    let mut news = leadership.engines.subscribe();
    loop {
        news.mark_unchanged();
        finder::accept(context, leadership.info());
        let interval = context.pace.stretch(finder::ANNOUNCE_EVERY);
        tokio::select! { biased;
            _ = async { tokio::join!(biased; timeout(interval, tell_all(context, leadership)), sleep(interval)) } => {}
            _ = async { tokio::join!(biased; news.changed(), sleep(context.pace.stretch(NEWS_EVERY))) } => {}
        }
    }
}

/// A box that was away for a moment is told once it is back. By itself it would wait for seconds before it asked around.
async fn tell_all(context: &Context, leadership: &Leadership) {
    let mut untold = BTreeSet::from_iter(context.link.grid().nodes().filter(|&node| node != context.link.id()));
    let (mut asked, mut health) = (Vec::from_iter(untold.iter().copied()), context.link.health());
    loop {
        let request = Request::Announce(leadership.info());
        let mut replies =
            context.survey_by_segment::<()>(context.pace.stretch(finder::ANNOUNCE_EVERY), &asked, &request);
        while let Some((node, ())) = replies.next().await {
            untold.remove(&node);
        }
        untold.retain(|&node| !context.link.is_up(node));
        if untold.is_empty() || health.wait_for(|it| !untold.is_subset(&it.down)).await.is_err() {
            return;
        }
        asked = untold.iter().copied().filter(|&node| context.link.is_up(node)).collect();
    }
}

/// A box writes nothing if it has the entry already, and one that is slow holds up no other.
async fn refresh_witnesses(context: &Context, leadership: &Leadership) -> ! {
    const WAIT_MAX: Duration = Duration::from_secs(10);
    let turns = futures::stream::unfold(context.link.id(), |last| async move {
        sleep(context.pace.stretch(WITNESS_EVERY)).await;
        let next = context.boxes_up().into_iter().min_by_key(|&node| (node <= last, node)).unwrap_or(last);
        Some((next, next))
    });
    let tell = |node| async move {
        let request = Request::Witness { entry: leadership.applied(), jobs: Vec::new() };
        _ = context.call_within::<()>(WAIT_MAX, node, Class::Control, &request).await;
    };
    turns.for_each_concurrent(None, tell).await;
    unreachable!("the turns have no end")
}

/// Voters ask this before they follow, so it cannot wait for the leader's first entry to be committed.
pub fn hear_witness(parts: &Parts, from: NodeId, leader: LeaderId, entry: LogId) -> Result<Finding, NoAnswer> {
    let leads = |voter: &Arc<Voter>| voter.metrics(|it| it.state == ServerState::Leader && it.vote.leader_id == leader);
    let voter = parts.log.voter().filter(leads).ok_or(NoAnswer::NotLeader)?;
    if voter.contains(entry) {
        return Ok(Finding::Contained);
    }
    if term::epoch_of(entry.leader_id.term) < term::epoch_of(leader.term) {
        return Ok(Finding::GivenUp);
    }
    voter.dispute.send_replace(Some((leader, from)));
    Ok(Finding::Lacking)
}

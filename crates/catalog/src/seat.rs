//! Runs Raft on a box that has a log, or is asked to start one.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::{Instant as _, ServerState};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::message::NoAnswer;
use crate::raft::log::Log;
use crate::raft::machine::Machine;
use crate::raft::peer::Peers;
use crate::raft::standing::Standing;
use crate::raft::{self, Metrics, Raft, Runtime, SnapshotMeta, Vote};
use crate::shared::Shared;
use crate::{finder, leadership};

const RETRY: Duration = Duration::from_secs(2);
/// Longer than any follower waits before it campaigns.
const QUORUM_SILENCE_MAX: Duration = Duration::from_secs(2);
const CHECK_EVERY: Duration = Duration::from_millis(250);

/// Its sender, and what it covers.
type SnapshotName = (Vote, SnapshotMeta);

pub enum Seat {
    Loading,
    /// The box has no log.
    Blank,
    Taken(Arc<Voter>),
}

/// A box with a log. It may be a learner, or have been replaced.
pub struct Voter {
    pub raft: Raft,
    pub log: Log,
    pub machine: Machine,
    pub peers: Peers,
    /// The highest vote that it may have granted.
    highest_asked: Mutex<Option<Vote>>,
    pub arriving_snapshot: Mutex<Option<(SnapshotName, Vec<u8>)>>,
}

impl Voter {
    pub fn metrics<T>(&self, read: impl FnOnce(&Metrics) -> T) -> T {
        read(&self.raft.metrics().borrow_watched())
    }

    pub fn was_asked_before(&self, vote: Vote) -> bool {
        let mut highest = self.highest_asked.lock();
        if Some(vote) > *highest {
            *highest = Some(vote);
            return false;
        }
        *highest == Some(vote)
    }

    /// Raft's vote while this box leads, and `None` while it does not. Waits until that differs from `vote`.
    pub async fn leading_vote_after(&self, vote: Option<Vote>) -> Option<Vote> {
        let mut changes = self.raft.server_metrics();
        loop {
            let now = {
                let metrics = changes.borrow_watched();
                (metrics.state == ServerState::Leader).then_some(metrics.vote)
            };
            if now != vote {
                return now;
            }
            if changes.changed().await.is_err() {
                return if vote.is_some() { None } else { std::future::pending().await };
            }
        }
    }
}

/// Starts Raft if the box has no log yet. A voter that cannot write takes no part, like one that is down: its
/// heartbeats would prop up a leader that can commit nothing, and its log would outrank those that can win.
pub async fn take(shared: &Shared) -> Result<Arc<Voter>, NoAnswer> {
    let mut seat = shared.seat.subscribe();
    if matches!(*seat.borrow(), Seat::Blank) {
        shared.seat_wanted.notify_one();
        _ = seat.wait_for(|seat| !matches!(seat, Seat::Blank)).await;
    }
    shared.voter().filter(|voter| !voter.log.is_failing()).ok_or(NoAnswer::NotVoting)
}

/// Until the catalog is shut down. After a fault in Raft it starts again from the disk, as a restarted box would.
pub async fn keep(shared: Arc<Shared>) {
    while !shared.stop.is_cancelled() {
        let mut open_log = None;
        if let Some(Err(error)) = shared.stop.run_until_cancelled(run(&shared, &mut open_log)).await {
            tracing::error!(%error, "this box is not keeping the catalog's log");
        }
        open_log.inspect(Log::close);
        if let Seat::Taken(voter) = shared.seat.send_replace(Seat::Loading) {
            _ = voter.raft.shutdown().await;
        }
        *shared.standing.lock() = Standing::new(shared.random());
        shared.stop.run_until_cancelled(sleep(RETRY)).await;
    }
}

async fn run(shared: &Arc<Shared>, open_log: &mut Option<Log>) -> io::Result<()> {
    finder::recall_cluster(shared).await?;
    let stop = shared.stop.child_token();
    let _stop_machine = stop.clone().drop_guard();
    let machine = Machine::load(shared.disk.clone(), shared.cpu.clone(), stop).await?;
    let log = &*open_log.insert(Log::load(&*shared.disk, machine.applied()).await?);
    if log.vote().is_none() {
        shared.seat.send_replace(Seat::Blank);
        shared.seat_wanted.notified().await;
    }
    let serve = async {
        loop {
            let voter = start(shared, log, &machine).await?;
            shared.seat.send_replace(Seat::Taken(voter.clone()));
            tokio::select! { biased;
                result = watch_over(shared, &voter) => result?,
                never = leadership::serve(shared, &voter) => never,
            }
            // An openraft leader never steps down by itself, and its heartbeats would keep the voters that still hear
            // it from electing anyone. A new instance on the same log starts as a follower.
            tracing::warn!("stepping down: most voters are silent");
            _ = voter.raft.shutdown().await;
            log.synced().await?;
        }
    };
    tokio::select! { biased;
        never = log.write_for_ever(&*shared.disk) => never,
        result = serve => result,
    }
}

async fn start(shared: &Arc<Shared>, log: &Log, machine: &Machine) -> io::Result<Arc<Voter>> {
    let config = Arc::new(raft::config(shared.config.compaction_entries));
    let peers = Peers::new(shared.clone());
    let raft = Raft::new(shared.link.id(), config, peers.clone(), log.clone(), machine.clone());
    let raft = Runtime::scope(shared.random(), raft).await.map_err(io::Error::other)?;
    _ = peers.metrics.set(raft.metrics());
    Ok(Arc::new(Voter {
        raft,
        log: log.clone(),
        machine: machine.clone(),
        peers,
        highest_asked: Mutex::new(log.vote()),
        arriving_snapshot: Mutex::default(),
    }))
}

/// Returns when this box leads without a quorum, and fails when Raft has stopped.
async fn watch_over(shared: &Shared, voter: &Voter) -> io::Result<()> {
    let mut heard_at = Instant::now();
    // Raft does not answer while it waits for the disk.
    while !matches!(timeout(CHECK_EVERY, voter.raft.is_initialized()).await, Ok(Err(_))) {
        let silence = voter.metrics(|it| {
            let needs_others = it.state == ServerState::Leader && it.membership_config.voter_ids().count() > 1;
            needs_others.then(|| it.last_quorum_acked.map_or(Duration::MAX, |at| at.elapsed()))
        });
        let silence = silence.unwrap_or_default().min(heard_at.elapsed());
        heard_at = Instant::now() - silence;
        if silence > QUORUM_SILENCE_MAX {
            return Ok(());
        }
        // A voter that was replaced while it was away is never told so by Raft, and would campaign for ever.
        let is_replaced = shared.reign.lock().as_ref().is_some_and(|reign| !reign.voters.contains(&shared.link.id()));
        voter.raft.runtime_config().elect(!(is_replaced && shared.leader.borrow().is_some() || voter.log.is_failing()));
        sleep(CHECK_EVERY).await;
    }
    Err(io::Error::other(format!("Raft stopped: {:?}", voter.metrics(|metrics| metrics.running_state.clone()))))
}

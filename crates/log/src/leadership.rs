//! This box's time as leader.

use std::any::Any;
use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use openraft::raft::WriteOption;
use openraft::raft::linearizable_read::LinearizerOption;
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;
use xorcast_model::{NodeId, cbor};

use crate::context::Context;
use crate::lineage::{Opening, Turn};
use crate::message::{LeaderInfo, Message, NoAnswer, Request};
use crate::quorum::Witnesses;
use crate::raft::{Kind, LogId, Proposal, Replica, Vote};
use crate::room::{self, Room};
use crate::version::Engines;
use crate::voter::Voter;
use crate::{ClusterVersion, Error, Result, StateMachine, Wish, quorum};

/// A log begins with its voters, a leader's blank entry, its version and its identity.
const OPENING_ENTRIES: u64 = 4;
const RETRY: Duration = Duration::from_millis(100);
const WITNESS_WAIT_MAX: Duration = Duration::from_secs(5);
/// So many reads in a row get a round of heartbeats of their own. After that, most wait for one that goes anyway.
const OWN_ROUNDS_MAX: u32 = 16;

/// Given by [`crate::ReplicatedLog::lead`]. It is of no use once lost, even if the box leads again.
#[derive(Clone)]
pub struct Leadership {
    pub context: Arc<Context>,
    voter: Arc<Voter>,
    vote: Vote,
    replica: watch::Receiver<Replica>,
    pub(crate) lost: CancellationToken,
    confirmations: Arc<Confirmations>,
    room: Arc<Room>,
    /// The boxes that a forced recovery waits for.
    pub(crate) awaited: Arc<Mutex<BTreeSet<NodeId>>>,
    /// Marked whenever there is something to announce.
    pub(crate) engines: watch::Sender<Engines>,
}

/// The rounds in which a majority confirms the leader, one at a time.
#[derive(Default)]
struct Confirmations {
    begun: AtomicU64,
    /// When the rounds that were sent for reads alone will have been earned.
    earned_at: Mutex<Option<Instant>>,
    /// The last round that succeeded, and when it began.
    ended: tokio::sync::Mutex<Option<(u64, Instant)>>,
}

impl Confirmations {
    fn may_send_round(&self, cost: Duration) -> bool {
        let (earned_at, now) = (&mut *self.earned_at.lock(), Instant::now());
        let then = earned_at.map_or(now, |at| at.max(now)) + cost;
        (then <= now + cost * OWN_ROUNDS_MAX).then(|| *earned_at = Some(then)).is_some()
    }
}

impl Leadership {
    pub(crate) fn new(context: Arc<Context>, voter: Arc<Voter>, vote: Vote) -> Self {
        let replica = voter.machine.replica.subscribe();
        let own = context.config.release.engine_kind();
        let mut engines = context.last_leader.borrow().as_ref().map_or(Engines::all(own), |it| it.engines.clone());
        engines.set(&context.link.grid(), context.link.id(), own);
        Self {
            engines: watch::Sender::new(engines),
            room: Arc::new(Room::new(context.pace)),
            awaited: Arc::default(),
            context,
            voter,
            vote,
            replica,
            lost: CancellationToken::new(),
            confirmations: Arc::default(),
        }
    }

    /// The same from when clients can reach it. It can be lost sooner.
    pub(crate) fn for_serving(&self) -> Self {
        Self { lost: self.lost.child_token(), ..self.clone() }
    }

    /// Greater than that of any earlier leadership, on any box. Two boxes may lead in one of openraft's terms.
    pub fn term(&self) -> u128 {
        u128::from(self.vote.leader_id.term) << u16::BITS | u128::from(self.vote.leader_id.node_id.0)
    }

    /// Everything committed so far, unless another box has taken over unnoticed. Applying waits for `read`.
    pub fn state<S: StateMachine, T>(&self, read: impl FnOnce(&S) -> T) -> T {
        let state: &dyn Any = &*self.replica.borrow().state;
        read(state.downcast_ref().expect("an application has one type of state"))
    }

    pub fn cluster_version(&self) -> ClusterVersion {
        self.replica.borrow().lineage.version
    }

    pub(crate) async fn upgrade(&self, to: ClusterVersion) -> Result<()> {
        if self.cluster_version() < to {
            self.turn(Turn::Upgrade(to)).await?;
            self.engines.send_modify(|_| {});
        }
        Ok(())
    }

    pub(crate) fn note_engine(&self, node: NodeId, kind: xorcast_net::Kind) {
        self.engines.send_if_modified(|engines| engines.set(&self.context.link.grid(), node, kind));
    }

    /// Jobs run on the boxes of the leader's engine. These voters have one that more boxes run.
    pub fn voters_of_commoner_engine(&self) -> Vec<NodeId> {
        let own = self.context.config.release.engine_kind();
        let commoner = self.engines.borrow().commoner_than(own, &self.context.boxes_up());
        self.voters().into_iter().filter(|node| commoner.contains(node)).collect()
    }

    pub(crate) fn opening(&self) -> Opening {
        self.replica.borrow().lineage.opening
    }

    /// Whether this very entry is part of the log's history.
    pub fn contains(&self, entry: LogId) -> bool {
        self.voter.contains(entry)
    }

    /// Whether every job that this log lacks came after the entry. None comes before a cluster's first log has opened.
    pub fn has_history_until(&self, entry: LogId) -> bool {
        self.contains(entry) || (crate::term::epoch_of(entry.leader_id.term) == 0 && entry.index < OPENING_ENTRIES)
    }

    /// As committed. During a change, both the old voters and the new.
    pub fn voters(&self) -> Vec<NodeId> {
        self.replica.borrow().meta.last_membership.voter_ids().collect()
    }

    /// Resolves once the state has changed since this last resolved.
    pub async fn changed(&mut self) {
        self.replica.changed().await.expect("the voter holds the sender");
    }

    pub fn lost(&self) -> impl Future<Output = ()> + Send + use<> {
        self.lost.clone().cancelled_owned()
    }

    /// Never forwarded, so a leader that has been replaced commits nothing.
    pub async fn propose(&self, command: Bytes) -> Result<Bytes> {
        let verdict = self.write(proposal_of(&self.context, command)?).await;
        verdict.map_err(|_| Error::Unavailable("this box no longer leads".into()))
    }

    /// For what a forced recovery takes back. It may have any size, and fails only if the lead is lost.
    pub async fn record(&self, command: Bytes) -> Result<Bytes> {
        self.insist(Kind::Command, command).await
    }

    pub(crate) async fn turn(&self, turn: Turn) -> Result<()> {
        self.insist(Kind::Turn, cbor::encode(&turn)).await.map(drop)
    }

    async fn insist(&self, kind: Kind, command: Bytes) -> Result<Bytes> {
        let proposal = Proposal::new(kind, command, self.context.random());
        loop {
            match self.write(proposal.clone()).await {
                Ok(verdict) => return Ok(verdict),
                // Raft refuses writes during a hand-over, which may come to nothing.
                Err(_) if !self.lost.is_cancelled() => sleep(RETRY).await,
                Err(cause) => return Err(Error::Unavailable(cause.to_string())),
            }
        }
    }

    /// Has every box note a running job's ID, and an entry after its submission. A job's output follows from its
    /// submission, so this can run beside the job, and must end before its commit.
    pub async fn have_witnessed(&self, jobs: Vec<String>) -> Result<()> {
        match self.have_most_boxes_note(Request::Witness { entry: self.applied(), jobs }).await {
            true => Ok(()),
            false => Err(Error::Unavailable("too few boxes could note the job on their disks".into())),
        }
    }

    /// True once most of the boxes that are up and not known to be late have synced, and enough for any start to hear one.
    pub async fn have_most_boxes_note(&self, request: impl Message) -> bool {
        let (context, (enough, is_enough)) = (self.context.clone(), oneshot::channel());
        let ask = async move {
            let boxes = context.boxes();
            // Half of all boxes may be behind one thin uplink.
            let is_prompt = |node: &NodeId| !context.link.has_been_late(*node, xorcast_net::Lateness::Costly);
            let prompt = || context.boxes_up().into_iter().filter(is_prompt).count();
            let (grid, heartbeat) = (context.link.grid(), context.pace.heartbeat);
            let counts_segments = context.cluster_version() >= quorum::SEGMENTS_COUNT_FROM;
            let witnesses = Witnesses::new(&grid, context.config.s, counts_segments);
            let mut replies =
                pin!(context.survey_by_segment::<()>(context.pace.stretch(WITNESS_WAIT_MAX), &boxes, &request));
            _ = enough.send(witnesses.come_to_suffice(replies.as_mut().map(|it| it.0), prompt, heartbeat).await);
            replies.count().await;
        };
        // The slower boxes should note it too, after the caller has gone on.
        tokio::spawn(self.lost.clone().run_until_cancelled_owned(ask));
        is_enough.await == Ok(true)
    }

    /// It stands until the next, and [`crate::tenure`] decides when it is granted.
    pub fn wish(&self, wish: Option<Wish>) {
        if !self.lost.is_cancelled() {
            *self.voter.wish.lock() = wish;
        }
    }

    /// Some of a leader's work has failed, for a cause that lies in this box. If that goes on, it offers the lead.
    pub fn note_failure(&self) {
        *self.voter.failed_at.lock() = Some(Instant::now());
    }

    /// For tests: to the voter that is furthest on.
    #[doc(hidden)]
    pub async fn step_down(&self) {
        if let Some(&successor) = self.voter.successors(&self.context.link).first() {
            self.hand_over(successor).await;
        }
    }

    /// For tests.
    #[doc(hidden)]
    pub async fn hand_over(&self, successor: NodeId) {
        if !self.lost.is_cancelled() {
            self.voter.hand_over(successor).await;
        }
    }

    pub fn applied(&self) -> LogId {
        self.replica.borrow().meta.last_log_id.expect("a leadership begins once its first entry is applied")
    }

    pub(crate) fn info(&self) -> LeaderInfo {
        let voters = self.voter.metrics(|metrics| metrics.membership_config.voter_ids().collect());
        let halted_by = self.opening().halted_by.filter(|_| !self.is_recovering());
        let awaited = self.is_recovering().then(|| self.awaited.lock().clone());
        LeaderInfo {
            leader: self.context.link.id(),
            voters,
            applied: self.applied(),
            halted_by,
            awaited,
            cluster_version: self.cluster_version(),
            engines: self.engines.borrow().clone(),
        }
    }

    pub fn epoch(&self) -> u64 {
        crate::term::epoch_of(self.vote.leader_id.term)
    }

    /// Ask it before the voters change. The entry that nominates them has a term of its own, in which no box led.
    pub(crate) fn is_first_of_epoch(&self) -> bool {
        let replica = self.replica.borrow();
        let nomination = replica.meta.last_membership.log_id().as_ref().map(|it| it.index);
        let earlier = replica.lineage.terms.0.iter().filter(|(first, _)| Some(*first) != nomination).nth_back(1);
        earlier.is_none_or(|&(_, (term, _))| crate::term::epoch_of(term) < self.epoch())
    }

    /// Whether a forced recovery has yet to be finished.
    pub(crate) fn is_recovering(&self) -> bool {
        self.opening().epoch < self.epoch()
    }

    /// The leader's own short commands are few, and go ahead of those of others.
    async fn write(&self, proposal: Proposal) -> Result<Bytes, NoAnswer> {
        let own = vec![proposal];
        let verdicts = if room::are_short(&own) { self.append(own).await } else { self.admit(own).await };
        verdicts?.pop().ok_or(NoAnswer::NotLeader)
    }

    /// Writes them in one round, once there is room. The verdicts are in order.
    pub(crate) async fn admit(&self, proposals: Vec<Proposal>) -> Result<Vec<Bytes>, NoAnswer> {
        let room = self.room.take(&proposals, self.voters().len());
        let (room, leadership) = (self.lost.run_until_cancelled(room).await.ok_or(NoAnswer::NotLeader)?, self.clone());
        // The entries keep their room even if their proposer leaves.
        let append = tokio::spawn(async move {
            let _room = room;
            leadership.append(proposals).await
        });
        append.await.unwrap_or(Err(NoAnswer::NotLeader))
    }

    async fn append(&self, proposals: Vec<Proposal>) -> Result<Vec<Bytes>, NoAnswer> {
        let write = async {
            let option = WriteOption::default().with_leader(self.vote.leader_id);
            let results = self.voter.raft.client_write_many(proposals, option).await.ok()?;
            results.map(|result| Some(result.ok()?.ok()?.response)).collect::<Vec<_>>().await.into_iter().collect()
        };
        self.lost.run_until_cancelled(write).await.flatten().ok_or(NoAnswer::NotLeader)
    }

    /// Asks a majority, and trusts no clock, so a leader that wakes from a pause cannot answer from old state. Any
    /// round that begins after the call will do.
    pub async fn confirm(&self) -> Result<(), NoAnswer> {
        let confirm = async {
            let Confirmations { begun, ended, .. } = &*self.confirmations;
            let begun_before = begun.load(Ordering::SeqCst);
            let mut ended = ended.lock().await;
            match *ended {
                Some((round, _)) if round > begun_before => return,
                Some((_, at)) if at.elapsed() < self.context.pace.read_interval => {
                    sleep_until(at + self.context.pace.read_interval).await
                }
                _ => {}
            }
            let round = (begun.fetch_add(1, Ordering::SeqCst) + 1, Instant::now());
            let sends = self.confirmations.may_send_round(self.context.pace.lasting_read_interval);
            while self.voter.raft.ensure_linearizable(LinearizerOption::new(Some(Duration::ZERO), sends)).await.is_err()
            {
                sleep(Duration::from_millis(20)).await;
            }
            *ended = Some(round);
        };
        self.lost.run_until_cancelled(confirm).await.ok_or(NoAnswer::NotLeader)
    }
}

pub(crate) fn proposal_of(context: &Context, command: Bytes) -> Result<Proposal> {
    let bytes_max = context.config.command_bytes_max;
    if command.len() > bytes_max {
        return Err(Error::Refused(format!("a catalog entry may have at most {} MiB", bytes_max >> 20)));
    }
    Ok(Proposal::new(Kind::Command, command, context.random()))
}

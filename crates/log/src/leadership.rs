//! This box's time as leader.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::StreamExt;
use openraft::ReadPolicy;
use openraft::raft::WriteOption;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc, oneshot, watch};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;
use xorcast_model::NodeId;

use crate::context::Context;
use crate::message::{LeaderInfo, NoAnswer, Request};
use crate::raft::election::three_quarters;
use crate::raft::{LogId, Proposal, Replica, Vote};
use crate::state::Verdict;
use crate::voter::Voter;
use crate::{Applied, Command, Error, Interest, Owner, RecoveryChange, Refusal, Result, State, is_query_id};

const RETRY: Duration = Duration::from_millis(100);
const WITNESS_WAIT_MAX: Duration = Duration::from_secs(5);
/// Shorter commands are too cheap to wait for room.
const SHORT_COMMAND_BYTES_MAX: usize = 4 << 10;
/// Of longer commands that are in the log and not yet committed. One that is longer than that goes alone.
const UNCOMMITTED_BATCHES_MAX: usize = 32;

/// Given by [`crate::Catalog::lead`]. It is of no use once lost, even if the box leads again.
#[derive(Clone)]
pub struct Leadership {
    pub(crate) context: Arc<Context>,
    voter: Arc<Voter>,
    vote: Vote,
    replica: watch::Receiver<Replica>,
    pub(crate) lost: CancellationToken,
    /// For `holders`, which finds later what does not fit in here.
    changed_results: mpsc::Sender<String>,
    confirmations: Arc<Confirmations>,
    /// In bytes. A proposal that is given up while it waits here costs the log nothing.
    room: Arc<Semaphore>,
    /// The boxes that a forced recovery waits for.
    pub(crate) awaited: Arc<Mutex<BTreeSet<NodeId>>>,
    pub interest: Arc<Interest>,
}

/// The rounds in which a majority confirms the leader, one at a time.
#[derive(Default)]
struct Confirmations {
    begun: AtomicU64,
    /// The last round that succeeded, and when it began.
    ended: tokio::sync::Mutex<Option<(u64, Instant)>>,
}

impl Leadership {
    pub(crate) fn new(
        context: Arc<Context>,
        voter: Arc<Voter>,
        vote: Vote,
        changed_results: mpsc::Sender<String>,
    ) -> Self {
        let replica = voter.machine.replica.subscribe();
        let interest = Arc::new(Interest::at_opening(&replica.borrow().state));
        Self {
            interest,
            room: Arc::new(Semaphore::new(room_bytes(&context))),
            awaited: Arc::default(),
            context,
            voter,
            vote,
            replica,
            lost: CancellationToken::new(),
            changed_results,
            confirmations: Arc::default(),
        }
    }

    /// The same from when clients can reach it. It can be lost sooner.
    pub(crate) fn for_serving(&self) -> Self {
        Self { lost: self.lost.child_token(), interest: Arc::new(self.state(Interest::at_opening)), ..self.clone() }
    }

    /// Greater than that of any earlier leadership, on any box. Two boxes may lead in one of openraft's terms.
    pub fn term(&self) -> u128 {
        u128::from(self.vote.leader_id.term) << u16::BITS | u128::from(self.vote.leader_id.node_id.0)
    }

    /// Everything committed so far, unless another box has taken over unnoticed. Applying waits for `read`.
    pub fn state<T>(&self, read: impl FnOnce(&State) -> T) -> T {
        read(&self.replica.borrow().state)
    }

    pub(crate) fn note_interest(&self, id: &str) {
        self.state(|state| self.interest.note(state, id));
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
    pub async fn propose(&self, command: Command) -> Result<Applied> {
        // Beforehand, since whoever runs a job is stopped as soon as it has ended.
        if let Command::Commit { job, .. } = &command {
            _ = self.changed_results.try_send(job.clone());
        }
        let verdict = self.write(encode_proposal(&self.context, &command)?).await;
        let applied = verdict.map_err(|_| Error::Unavailable("this box no longer leads".into()))??;
        if let Command::ReplaceObject { owner: Owner::Output { job }, .. } = command {
            _ = self.changed_results.try_send(job);
        }
        Ok(applied)
    }

    pub(crate) async fn record(&self, change: RecoveryChange) -> Result<()> {
        // No limit on its size, since a job with a long commit must come back too.
        let proposal = Proposal::new(&Command::Recovery(change), self.context.random());
        loop {
            match self.write(proposal.clone()).await {
                Ok(verdict) => return Ok(verdict.map(drop)?),
                // Raft refuses writes during a hand-over, which may come to nothing.
                Err(_) if !self.lost.is_cancelled() => sleep(RETRY).await,
                Err(cause) => return Err(Error::Unavailable(cause.to_string())),
            }
        }
    }

    /// Has every box note a running job's ID, and an entry after its submission. A job's output follows from its
    /// submission, so this can run beside the job, and must end before its commit.
    pub async fn have_witnessed(&self, job: &str) -> Result<()> {
        // No recovery brings a query back, and its ID would push out that of a job.
        let request = Request::Witness { entry: self.applied(), job: (!is_query_id(job)).then(|| job.to_owned()) };
        match self.have_most_boxes_note(request).await {
            true => Ok(()),
            false => Err(Error::Unavailable("too few boxes could note the job on their disks".into())),
        }
    }

    /// True once most of the boxes that are up have synced, and enough for any three quarters to include one.
    pub(crate) async fn have_most_boxes_note(&self, request: Request) -> bool {
        let (context, (enough, is_enough)) = (self.context.clone(), oneshot::channel());
        let ask = async move {
            let boxes = context.boxes();
            let needed = || 1 + (context.boxes_up().len() / 2).max(boxes.len() - three_quarters(boxes.len()));
            let mut replies =
                pin!(context.survey_within::<()>(context.pace.stretch(WITNESS_WAIT_MAX), &boxes, &request));
            let mut noted = 0;
            while noted < needed() && replies.next().await.is_some() {
                noted += 1;
            }
            _ = enough.send(noted >= needed());
            replies.count().await;
        };
        // The slower boxes should note it too, after the caller has gone on.
        tokio::spawn(self.lost.clone().run_until_cancelled_owned(ask));
        is_enough.await == Ok(true)
    }

    /// Hands over to the up-to-date voter that answered last, if there is one. For a box that finds itself slow.
    pub async fn step_down(&self) {
        let successor = self.voter.metrics(|metrics| {
            let (matched, heard) = (metrics.replication.as_ref()?, metrics.heartbeat.as_ref()?);
            let others = metrics.membership_config.voter_ids().filter(|&node| node != metrics.id);
            let others = others.filter(|&node| self.context.link.is_up(node));
            others.max_by_key(|node| {
                (matched.get(node).copied().flatten(), heard.get(node).copied().flatten().map(|at| *at))
            })
        });
        if let Some(successor) = successor {
            self.hand_over(successor).await;
        }
    }

    /// If that voter does not take over, there is an election.
    pub async fn hand_over(&self, successor: NodeId) {
        if !self.lost.is_cancelled() {
            _ = self.voter.raft.trigger().transfer_leader(successor).await;
        }
    }

    pub(crate) fn applied(&self) -> LogId {
        self.replica.borrow().meta.last_log_id.expect("a leadership begins once its first entry is applied")
    }

    pub(crate) fn info(&self) -> LeaderInfo {
        let voters = self.voter.metrics(|metrics| metrics.membership_config.voter_ids().collect());
        let halted_by = self.state(State::halted_by).filter(|_| !self.is_recovering());
        let awaited = self.is_recovering().then(|| self.awaited.lock().clone());
        LeaderInfo { leader: self.context.link.id(), voters, applied: self.applied(), halted_by, awaited }
    }

    pub(crate) fn epoch(&self) -> u64 {
        crate::term::epoch_of(self.vote.leader_id.term)
    }

    /// Whether a forced recovery has yet to be finished.
    pub(crate) fn is_recovering(&self) -> bool {
        self.state(State::opened_epoch) < self.epoch()
    }

    pub(crate) async fn write(&self, proposal: Proposal) -> Result<Verdict, NoAnswer> {
        if proposal.command.len() <= SHORT_COMMAND_BYTES_MAX {
            return self.append(proposal).await;
        }
        let room = self.room.clone().acquire_many_owned(proposal.command.len().min(room_bytes(&self.context)) as u32);
        let (room, leadership) = (self.lost.run_until_cancelled(room).await.ok_or(NoAnswer::NotLeader)?, self.clone());
        // The entry keeps its room even if its proposer leaves.
        let append = tokio::spawn(async move {
            let _room = room;
            leadership.append(proposal).await
        });
        append.await.unwrap_or(Err(NoAnswer::NotLeader))
    }

    async fn append(&self, proposal: Proposal) -> Result<Verdict, NoAnswer> {
        let write = async {
            let option = WriteOption::default().with_leader(self.vote.leader_id);
            let mut results = self.voter.raft.client_write_many([proposal], option).await.ok()?;
            Some(results.next().await?.ok()?.ok()?.response)
        };
        self.lost.run_until_cancelled(write).await.flatten().ok_or(NoAnswer::NotLeader)
    }

    /// Asks a majority, and trusts no clock, so a leader that wakes from a pause cannot answer from old state. Any
    /// round that begins after the call will do.
    pub(crate) async fn confirm(&self) -> Result<(), NoAnswer> {
        let confirm = async {
            let Confirmations { begun, ended } = &*self.confirmations;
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
            while self.voter.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.is_err() {
                sleep(Duration::from_millis(20)).await;
            }
            *ended = Some(round);
        };
        self.lost.run_until_cancelled(confirm).await.ok_or(NoAnswer::NotLeader)
    }
}

fn room_bytes(context: &Context) -> usize {
    UNCOMMITTED_BATCHES_MAX * context.pace.batch_bytes
}

pub(crate) fn encode_proposal(context: &Context, command: &Command) -> Result<Proposal, Refusal> {
    let (proposal, bytes_max) = (Proposal::new(command, context.random()), context.config.command_bytes_max);
    if proposal.command.len() > bytes_max {
        return Err(Refusal::Invalid(format!("a catalog entry may have at most {} MiB", bytes_max >> 20)));
    }
    Ok(proposal)
}

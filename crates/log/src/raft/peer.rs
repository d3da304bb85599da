//! Openraft's calls to one other voter.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, select_ok};
use futures::stream::{BoxStream, FuturesUnordered};
use futures::{FutureExt, Stream, StreamExt, TryFutureExt};
use openraft::async_runtime::WatchReceiver;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::{RPCOption, RaftNetworkFactory, RaftNetworkV2};
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse, VoteRequest,
    VoteResponse,
};
use openraft::type_config::alias::WatchReceiverOf;
use openraft::{EmptyNode, EntryPayload, OptionalSend};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use xorcast_model::NodeId;
use xorcast_model::cbor::Cbor;
use xorcast_net::Class;

use super::election::{Mandate, PATIENCE, Support, Tally};
use super::foreign::Coded;
use super::log::Log;
use super::parcel::{Parcel, Part};
use super::pulse::Pulse;
use super::rest::Rest;
use super::{Metrics, Snapshot, Types, Vote, notices};
use crate::context::Context;
use crate::message::{Appended, Ballot, NoAnswer, Request};

/// The link notices a dead box by itself. These are for a box that is alive but stuck.
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const PART_TIMEOUT: Duration = Duration::from_secs(60);
/// In batches. A longer command goes in parts.
const WHOLE_COMMAND_BATCHES_MAX: usize = 4;
const PART_BATCHES: usize = 16;
/// Openraft sends no heartbeat while one is pending. So another follows after 2, then 4, then 8 intervals.
const HEARTBEAT_REPEATS_MAX: u32 = 3;
/// Heartbeats tell of commits too, so a notice can wait long for the next entry.
const NOTICE_HEARTBEATS: u32 = 20;

type Answer = Result<AppendResult<Types>, RPCError<Types>>;

#[derive(Clone)]
pub struct Peers {
    context: Arc<Context>,
    pub metrics: Arc<OnceLock<WatchReceiverOf<Types, Metrics>>>,
    pub pulse: Pulse,
    pub rest: Rest,
    log: Log,
    campaign: Arc<Mutex<Option<Campaign>>>,
    transfers: Arc<Mutex<BTreeMap<NodeId, Transfer>>>,
}

/// The furthest that a box's latest parcel has come. Sending it again is no progress.
struct Transfer {
    parcel: Parcel,
    bytes: usize,
    advanced_at: Instant,
}

struct Campaign {
    vote: Vote,
    tally: watch::Sender<Tally>,
    /// Each call that may yet bring a vote holds a clone.
    calls: Arc<()>,
}

impl Peers {
    pub fn new(context: Arc<Context>, log: Log) -> Self {
        let (metrics, pulse, rest, campaign, transfers) = Default::default();
        Self { context, log, metrics, pulse, rest, campaign, transfers }
    }

    pub fn has_advanced_since(&self, node: NodeId, since: Instant) -> bool {
        self.transfers.lock().get(&node).is_some_and(|transfer| transfer.advanced_at >= since)
    }

    pub fn was_elected_with(&self, leader: &Vote, voter: NodeId, run: u64) -> bool {
        self.with_campaign(leader, |it| it.tally.borrow().was_won_with(voter, run)).unwrap_or(false)
    }

    /// Whether this box has won in this term, or still may. `None` before it has asked anyone.
    pub fn may_win(&self, vote: &Vote) -> Option<bool> {
        self.with_campaign(vote, |it| Arc::strong_count(&it.calls) > 1 || it.tally.borrow().is_won())
    }

    fn with_campaign<T>(&self, vote: &Vote, read: impl FnOnce(&Campaign) -> T) -> Option<T> {
        self.campaign.lock().as_ref().filter(|it| it.vote.leader_id == vote.leader_id).map(read)
    }

    /// Openraft asks each voter separately.
    fn join_campaign(&self, vote: Vote) -> Option<(watch::Sender<Tally>, Arc<()>)> {
        let latest = &mut *self.campaign.lock();
        latest.take_if(|campaign| campaign.vote.leader_id < vote.leader_id);
        let campaign = latest.get_or_insert_with(|| {
            let membership = self.metrics.get().map(|metrics| metrics.borrow_watched().membership_config.clone());
            let configurations = membership.map(|it| it.membership().get_joint_config().clone()).unwrap_or_default();
            let standing = self.context.standing.lock();
            let mandate = standing.mandate_in(vote.leader_id.term);
            let tally = Tally::new(configurations, mandate, self.context.link.id(), standing.support());
            Campaign { vote, tally: watch::Sender::new(tally), calls: Arc::default() }
        });
        (campaign.vote == vote).then(|| (campaign.tally.clone(), campaign.calls.clone()))
    }
}

impl RaftNetworkFactory<Types> for Peers {
    type Network = Peer;

    async fn new_client(&mut self, node: NodeId, _: &EmptyNode) -> Peer {
        Peer { peers: self.clone(), node }
    }
}

pub struct Peer {
    peers: Peers,
    node: NodeId,
}

impl Peer {
    async fn call<T: Cbor>(&self, request: Request) -> Result<T, NoAnswer> {
        let context = &self.peers.context;
        context.call_within(context.pace.stretch(CALL_TIMEOUT), self.node, Class::Control, &request).await
    }

    async fn send_in_parts(&self, leader: Vote, parcel: Parcel, content: &Bytes, class: Class) -> Result<(), NoAnswer> {
        let (context, mut offset) = (&self.peers.context, 0);
        while offset < content.len() {
            let bytes = content.slice(offset..content.len().min(offset + PART_BATCHES * context.pace.batch_bytes));
            let part = Request::Part(Part { leader, parcel: parcel.clone(), offset, bytes });
            offset = context.call_within(context.pace.stretch(PART_TIMEOUT), self.node, class, &part).await?;
            let transfers = &mut *self.peers.transfers.lock();
            if transfers.get(&self.node).is_none_or(|it| it.parcel != parcel || it.bytes < offset) {
                let transfer = Transfer { parcel: parcel.clone(), bytes: offset, advanced_at: Instant::now() };
                transfers.insert(self.node, transfer);
            }
        }
        Ok(())
    }

    async fn replicate(&self, request: AppendEntriesRequest<Types>) -> Answer {
        let sent_at = Instant::now();
        match self.append(request).await.map_err(unreachable)? {
            Appended::HigherVote(vote) => Ok(Appended::HigherVote(as_hearsay(vote)).into()),
            appended => {
                self.peers.pulse.note_answer(self.node);
                self.peers.pulse.note_call(self.node, sent_at, self.peers.context.pace.heartbeat);
                Ok(appended.into())
            }
        }
    }

    async fn append(&self, mut request: AppendEntriesRequest<Types>) -> Result<Appended, NoAnswer> {
        self.peers.log.candidacy_synced().await.map_err(|_| NoAnswer::Disk)?;
        let bytes_max = WHOLE_COMMAND_BATCHES_MAX * self.peers.context.pace.batch_bytes;
        // A batch ends at the entry that fills it, so only its last can be long.
        let Some(last) = request.entries.last_mut() else { return self.send_heartbeat(request).await };
        let (parcel, command) = match &mut last.payload {
            EntryPayload::Normal(proposal) if proposal.command.len() > bytes_max => {
                (Parcel::Command(last.log_id), std::mem::take(&mut proposal.command))
            }
            _ => return self.append_short(request).await,
        };
        // What comes before goes first, and shows whether the long entry fits the voter's log.
        let long = request.entries.split_off(request.entries.len() - 1);
        let prev_log_id = request.entries.last().map(|entry| entry.log_id).or(request.prev_log_id);
        let rest = AppendEntriesRequest { prev_log_id, entries: long, ..request };
        match self.call(Request::Append(request)).await? {
            Appended::Through(_) => self.send_in_parts(rest.vote, parcel, &command, Class::Control).await?,
            refusal => return Ok(refusal),
        }
        match self.call(Request::AppendParcel { request: rest, bytes: command.len() }).await? {
            // The voter has lost what it took a moment ago, and Raft did not ask about this entry.
            Appended::Conflict(..) => Err(NoAnswer::NotVoting),
            appended => Ok(appended),
        }
    }

    async fn append_short(&self, request: AppendEntriesRequest<Types>) -> Result<Appended, NoAnswer> {
        let (context, began, mut lacks) = (&self.peers.context, Instant::now(), Vec::new());
        while let Some(short) = context.ahead.shorten(&request, &lacks) {
            let lacking = match self.call::<Result<Appended, Vec<u64>>>(Request::ShortAppend(short)).await? {
                Ok(appended) => return Ok(appended),
                Err(lacking) => lacking,
            };
            // Where the air is full, all voters lack them for a while. So they may come for longer than it would take to send them to all.
            let copies = context.last_leader.borrow().as_ref().map_or(1, |info| info.voters.len());
            if began.elapsed() < context.pace.transfer_time(context.ahead.bytes_of(&lacking) * copies) {
                continue;
            } else if !lacks.is_empty() || lacking.is_empty() {
                break;
            }
            lacks = lacking;
        }
        self.call(Request::Append(request)).await
    }

    async fn send_heartbeat(&self, request: AppendEntriesRequest<Types>) -> Result<Appended, NoAnswer> {
        // Entries may be long on their way, and a voter that needs a repeat may be too busy to read it.
        self.peers.pulse.note_call(self.node, Instant::now(), self.peers.context.pace.heartbeat);
        let mut sent = FuturesUnordered::new();
        let beat = || match self.peers.rest.is_awake() {
            true => Request::Append(request.clone()),
            false => Request::SlowBeat(request.clone()),
        };
        for repeats in 1..=HEARTBEAT_REPEATS_MAX {
            sent.push(self.call(beat()));
            if let Ok(Some(answer)) = timeout(self.peers.context.pace.heartbeat * (1 << repeats), sent.next()).await {
                return answer;
            }
        }
        sent.push(self.call(beat()));
        sent.next().await.unwrap_or(Err(NoAnswer::TimedOut))
    }

    /// A campaign waits for slow disks. Once a voter has refused, it does not wait for bad links too: another election may
    /// get that voter's grant at once. So the `call` is given up then, though its answer is still welcome.
    async fn counting_on<T>(
        &self,
        answer: impl Future<Output = T>,
        tally: &watch::Sender<Tally>,
        call: &mut Option<Arc<()>>,
    ) -> T {
        let (context, began) = (&self.peers.context, Instant::now());
        let until = async |is_reached: fn(&Tally) -> bool| _ = tally.subscribe().wait_for(is_reached).await.map(drop);
        let falls_silent = async |limit| {
            let ping = || context.call_within::<Support>(limit, self.node, Class::Control, &Request::Support);
            // Where boxes stall, silence is no sign of a bad link.
            while !context.excusable_silence().is_zero() || ping().await.is_ok() {
                sleep(context.pace.heartbeat).await;
            }
        };
        let is_far_slower_than_most = async {
            until(Tally::have_most_answered).await;
            falls_silent(context.pace.stretch(PATIENCE) + 2 * began.elapsed()).await
        };
        let give_up = async {
            until(Tally::was_refused).await;
            tokio::select! { biased; () = falls_silent(context.pace.survey) => {}, () = is_far_slower_than_most => {} }
            *call = None;
            std::future::pending().await
        };
        tokio::select! { biased; answer = answer => answer, never = give_up => never }
    }

    /// Again whenever others have granted since, as those can stand in for a voter whose confirmation is slow to come.
    async fn keep_confirming(&self, vote: Vote, granted: Support, tally: &watch::Sender<Tally>) -> ! {
        // There may be none, so one lost frame must not delay it, nor heavy loss end it.
        let ask = || select_ok([(); 2].map(|()| self.call::<Support>(Request::Support).boxed())).map_ok(|it| it.0);
        loop {
            let (grants, mut call) = (tally.borrow().grants(), self.peers.join_campaign(vote).map(|(_, call)| call));
            let now = self.counting_on(ask().or_else(|_| ask()).or_else(|_| ask()), tally, &mut call).await;
            if now.is_ok_and(|now| now.run() == granted.run() || granted == Support::Blank) {
                tally.send_modify(|tally| tally.confirm(self.node, grants));
            }
            drop(call);
            sleep(self.peers.context.pace.stretch(PATIENCE)).await;
            _ = tally.subscribe().wait_for(|it| it.grants() > grants).await.map(drop);
        }
    }

    async fn ask_for_vote(&self, mut request: VoteRequest<Types>) -> Result<VoteResponse<Types>, NoAnswer> {
        let context = &self.peers.context;
        // Voters compare the log as it is stored, without the entry that nominates them.
        request.last_log_id = request.last_log_id.min(self.peers.log.last());
        let (tally, call) = self.peers.join_campaign(request.vote).ok_or(NoAnswer::NotLeader)?;
        let wait_until = async |is_reached: fn(&Tally) -> bool| {
            let mut tally = tally.subscribe();
            let reached = context
                .stop
                .run_until_cancelled(timeout(context.pace.stretch(CALL_TIMEOUT), tally.wait_for(is_reached)))
                .await;
            reached.and_then(Result::ok).map(drop).ok_or(NoAnswer::TooFewVoters)
        };
        let (vote, own_last) = (request.vote, request.last_log_id);
        let wakes_blank = context.standing.lock().mandate_in(vote.leader_id.term) == Some(Mandate::Operator);
        let (ballot, mut call) = (self.call(Request::Vote { request, wakes_blank }), Some(call));
        let Ballot { response, support } = self.counting_on(ballot, &tally, &mut call).await?;
        if let Some(refusal) = response.as_ref().filter(|response| !response.vote_granted) {
            tally.send_modify(Tally::refuse);
            if refusal.last_log_id > own_last {
                tally.send_modify(Tally::saw_newer_log);
            }
            return Ok(refusal.clone());
        }
        let support = context.standing.lock().weigh(support);
        tally.send_modify(|tally| tally.grant(self.node, support));
        if timeout(context.pace.stretch(PATIENCE), wait_until(Tally::is_granted)).await.is_err() {
            tally.send_modify(Tally::waited);
        }
        drop(call);
        wait_until(Tally::is_granted).await?;
        tokio::select! { biased;
            won = wait_until(Tally::is_won) => won?,
            never = self.keep_confirming(vote, support, &tally) => never,
        }
        self.peers.log.candidacy_synced().await.map_err(|_| NoAnswer::Disk)?;
        response.ok_or(NoAnswer::NotVoting)
    }
}

/// Told that it won an election which it has forgotten, openraft would lead that term again, with other entries.
fn as_hearsay(vote: Vote) -> Vote {
    Vote { committed: false, ..vote }
}

fn unreachable(cause: NoAnswer) -> RPCError<Types> {
    RPCError::Unreachable(Unreachable::new(&cause))
}

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        self.replicate(request).await
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _: RPCOption,
    ) -> BoxFuture<'s, Result<BoxStream<'s, Answer>, RPCError<Types>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + OptionalSend + Unpin + 'static,
    {
        let peer = &*self;
        let hold = peer.peers.context.pace.heartbeat * NOTICE_HEARTBEATS;
        let answers = notices::send_merged(requests, hold, |it| peer.replicate(it));
        Box::pin(std::future::ready(Ok(answers.boxed())))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask_for_vote(request).await.map_err(unreachable)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        Snapshot { meta, snapshot }: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + OptionalSend + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let send = async {
            self.send_in_parts(vote, Parcel::Snapshot(vote, meta.clone()), &snapshot, Class::Repair).await?;
            // However long its disk takes. A voter that is stuck is replaced.
            let install = Request::InstallSnapshot { vote, meta, bytes: snapshot.len() };
            let Coded::<Vote>(theirs) = self.peers.context.call(self.node, Class::Control, &install).await?;
            Ok(SnapshotResponse::new(if theirs == vote { vote } else { as_hearsay(theirs) }))
        };
        tokio::select! { biased;
            closed = cancel => Err(closed.into()),
            response = send => response.map_err(|cause| unreachable(cause).into()),
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        // Raft would only log a refusal.
        self.call(Request::TransferLeader(request)).await.map(Ok).map_err(unreachable)
    }
}

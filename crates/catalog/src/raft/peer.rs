//! Openraft's calls to one other voter.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::TryFutureExt;
use openraft::async_runtime::WatchReceiver;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::{RPCOption, RaftNetworkFactory, RaftNetworkV2};
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse, VoteRequest,
    VoteResponse,
};
use openraft::type_config::alias::WatchReceiverOf;
use openraft::{EmptyNode, OptionalSend};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tokio::time::timeout;
use xorcast_model::NodeId;
use xorcast_net::Class;

use super::election::{Mandate, PATIENCE, Support, Tally};
use super::{Metrics, Snapshot, Types, Vote};
use crate::context::Context;
use crate::message::{Appended, Ballot, NoAnswer, Request, SnapshotPart};

/// The link notices a dead box by itself. These are for a box that is alive but stuck.
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const SNAPSHOT_PART_TIMEOUT: Duration = Duration::from_secs(60);
const SNAPSHOT_PART_BYTES: usize = 4 << 20;

#[derive(Clone)]
pub struct Peers {
    context: Arc<Context>,
    pub metrics: Arc<OnceLock<WatchReceiverOf<Types, Metrics>>>,
    campaign: Arc<Mutex<Option<Campaign>>>,
}

struct Campaign {
    vote: Vote,
    tally: watch::Sender<Tally>,
    /// Each call that may yet bring a vote holds a clone.
    calls: Arc<()>,
}

impl Peers {
    pub fn new(context: Arc<Context>) -> Self {
        Self { context, metrics: Arc::default(), campaign: Arc::default() }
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
    async fn call<T: DeserializeOwned>(&self, request: Request) -> Result<T, NoAnswer> {
        let context = &self.peers.context;
        context.call_within(context.pace.stretch(CALL_TIMEOUT), self.node, Class::Control, &request).await
    }

    async fn ask_for_vote(&self, request: VoteRequest<Types>) -> Result<VoteResponse<Types>, NoAnswer> {
        let context = &self.peers.context;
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
        let Ballot { response, support } = self.call(Request::Vote { request, wakes_blank }).await?;
        if let Some(refusal) = response.as_ref().filter(|response| !response.vote_granted) {
            if refusal.last_log_id > own_last {
                tally.send_modify(Tally::saw_newer_log);
            }
            return Ok(refusal.clone());
        }
        tally.send_modify(|tally| tally.grant(self.node, support));
        if timeout(context.pace.stretch(PATIENCE), wait_until(Tally::is_granted)).await.is_err() {
            tally.send_modify(Tally::waited);
        }
        drop(call);
        wait_until(Tally::is_granted).await?;
        let call = self.peers.join_campaign(vote);
        // No other voter can stand in for this one, so heavy loss must not end it at the first try.
        let confirm = || self.call::<Support>(Request::Support);
        let now = confirm().or_else(|_| confirm()).or_else(|_| confirm()).await?;
        if now.run() == support.run() || support == Support::Blank {
            tally.send_modify(|tally| tally.confirm(self.node));
        }
        drop(call);
        wait_until(Tally::is_won).await?;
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
        match self.call(Request::Append(request)).await.map_err(unreachable)? {
            Appended::HigherVote(vote) => Ok(Appended::HigherVote(as_hearsay(vote)).into()),
            appended => Ok(appended.into()),
        }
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
            let mut response = None;
            for offset in (0..snapshot.len()).step_by(SNAPSHOT_PART_BYTES) {
                let end = snapshot.len().min(offset + SNAPSHOT_PART_BYTES);
                let (bytes, is_last) = (snapshot.slice(offset..end), end == snapshot.len());
                let part = Request::Snapshot(SnapshotPart { vote, meta: meta.clone(), offset, bytes, is_last });
                response = self
                    .peers
                    .context
                    .call_within(
                        self.peers.context.pace.stretch(SNAPSHOT_PART_TIMEOUT),
                        self.node,
                        Class::Repair,
                        &part,
                    )
                    .await?;
            }
            let SnapshotResponse::<Types> { vote: theirs } = response.ok_or(NoAnswer::Malformed)?;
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
        self.call(Request::TransferLeader(request)).await.map_err(unreachable)
    }
}

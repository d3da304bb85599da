//! What catalogs say to each other. Each reply is a `Result<_, NoAnswer>` of the type that its request names.

use std::collections::BTreeSet;

use bytes::Bytes;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, TransferLeaderRequest, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};
use xorcast_model::{Digest, NodeId};
use xorcast_net::{CallError, Service};

use crate::raft::election::Support;
use crate::raft::{LogId, Proposal, SnapshotMeta, Types, Vote};
use crate::reads::Read;

pub const SERVICE: Service = Service(16);

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// [`Appended`]
    Append(AppendEntriesRequest<Types>),
    /// [`Ballot`]. A pre-vote is not binding.
    Vote { request: VoteRequest<Types>, is_binding: bool, wakes_blank: bool },
    /// [`Support`]
    Support,
    /// `Option<SnapshotResponse>`, which is there after the last part.
    Snapshot(SnapshotPart),
    /// `TransferLeaderResponse`
    TransferLeader(TransferLeaderRequest<Types>),
    /// `Admission`
    Admit { run: u64 },
    /// [`Report`]
    Report,
    /// `()`. The sender leads.
    Announce(Reign),
    /// `()`. An operator's word that the receiver's log is the best there is.
    Force,
    /// `Verdict`
    Propose(Proposal),
    /// The read's own answer, compressed, as `Bytes`.
    Read(Read),
    /// `Option<Job>`, once the job has ended, or after a while.
    WaitForJob(String),
}

/// Openraft's `AppendResult`, which has no encoding of its own.
#[derive(Serialize, Deserialize)]
pub enum Appended {
    Through(Option<LogId>),
    Conflict(LogId, Option<Vec<LogId>>),
    HigherVote(Vote),
}

impl From<AppendResult<Types>> for Appended {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(last) => Self::Through(last),
            Err(AppendError::Conflict { log_id, hint }) => Self::Conflict(log_id, hint.map(|hint| hint.log_ids)),
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

impl From<Appended> for AppendResult<Types> {
    fn from(appended: Appended) -> Self {
        match appended {
            Appended::Through(last) => Ok(last),
            Appended::Conflict(log_id, hint) => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
            Appended::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Ballot {
    pub response: Option<VoteResponse<Types>>,
    pub support: Support,
}

#[derive(Serialize, Deserialize)]
pub struct SnapshotPart {
    pub vote: Vote,
    pub meta: SnapshotMeta,
    pub offset: usize,
    pub bytes: Bytes,
    pub is_last: bool,
}

/// One box's time as leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reign {
    pub leader: NodeId,
    pub term: u64,
    pub voters: BTreeSet<NodeId>,
    /// The last change of the voters that is committed.
    pub voters_changed_at: Option<LogId>,
}

/// What a box knows about the cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// Hearsay, unless it names the box that reports.
    pub reign: Option<Reign>,
    pub last: Option<LogId>,
    /// By its own log.
    pub is_voter: bool,
    pub disk_is_failing: bool,
    pub is_proven: bool,
    pub knows_of_a_cluster: bool,
    /// Of the voters that it would found a cluster with.
    pub founders: Digest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum NoAnswer {
    #[error("it does not lead")]
    NotLeader,
    #[error("it is not voting")]
    NotVoting,
    #[error("too few voters answered")]
    TooFewVoters,
    #[error("it did not answer in time")]
    TimedOut,
    #[error("its message was malformed")]
    Malformed,
    #[error(transparent)]
    Link(#[from] CallError),
}

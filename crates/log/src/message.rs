//! What catalogs say to each other. Each reply is a `Result<_, NoAnswer>` of the type that its request names.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, TransferLeaderRequest, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};
use xorcast_model::{Digest, NodeId, wire};
use xorcast_net::{CallError, Service};

use crate::held_cautions::HeldCaution;
use crate::raft::election::Support;
use crate::raft::parcel::Part;
use crate::raft::{LeaderId, LogId, Proposal, SnapshotMeta, Types, Vote};
use crate::{Job, LogIdentity, Obstacle};

pub const SERVICE: Service = Service(16);

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// [`Appended`]
    Append(AppendEntriesRequest<Types>),
    /// [`Ballot`]
    Vote { request: VoteRequest<Types>, wakes_blank: bool },
    /// [`Support`]
    Support,
    /// `usize`: how much of the parcel the receiver has.
    Part(Part),
    /// `TransferLeaderResponse`
    TransferLeader(TransferLeaderRequest<Types>),
    /// `Admission`
    Admit { run: u64 },
    /// [`Report`]
    Report,
    /// `()`. The sender leads.
    Announce(LeaderInfo),
    /// `()`. An operator's word that the receiver's log is the best there is. No box in reach knows of a later term.
    Force { after_term: u64, nomination: Option<Nomination> },
    /// `(Verdict, LogId)`, with a committed entry that is the proposal's or later.
    Propose(Proposal),
    /// The answer to an encoded `Read`, compressed, and who gave it: `(Bytes, LeaderId)`.
    Read(Bytes),
    /// `Option<Job>`, once the job has ended, or after a while.
    WaitForJob(String),
    /// `()`. Start the cluster's log. A repeat of one request has the same key.
    Found { key: u64 },
    /// `()`, once the receiver has durably noted this committed entry, and the ID of a job that starts.
    Witness { entry: LogId, job: Option<String> },
    /// [`Finding`]. The sender knows this entry to be committed.
    Testify { leader: LeaderId, entry: LogId },
    /// `()`. What the sender has of a history that a forced recovery gave up.
    Restore { committed: Vec<Job>, started: Vec<String> },
    /// `Option<BTreeSet<String>>`: the names of the results that the receiver holds, unless they have this digest.
    ListResults { unless: Digest },
    /// `()`. The log had these jobs by `entry`.
    HoldResults { entry: LogId, keep: Vec<Job>, discard: BTreeSet<String> },
    /// [`Leaning`]. The sender, whose log ends here, thinks of standing. The answer binds no one.
    Canvass { last: Option<LogId> },
    /// `()`. The sender's election is waiting for disks.
    Campaigning(LeaderId),
    /// [`Appended`]. The command of its one entry has come in parts.
    AppendParcel { request: AppendEntriesRequest<Types>, bytes: usize },
    /// `SnapshotResponse`. The snapshot has come in parts.
    InstallSnapshot { vote: Vote, meta: SnapshotMeta, bytes: usize },
    /// `bool`: whether the receiver finds the sender's port much slower than that of this neighbour.
    ComparePorts { neighbour: NodeId },
    /// The same `Bytes`.
    Echo(Bytes),
    /// `()`, once the receiver has it on its disk.
    HoldCaution(HeldCaution),
    /// `()`. The last entry that the sender has witnessed, and cautions that it holds. A forced recovery may have given them up.
    Recall { witnessed: Option<LogId>, cautions: Vec<HeldCaution> },
}

impl Request {
    pub fn encode(&self, identity: LogIdentity) -> Bytes {
        wire::encode(&(self, identity))
    }

    pub fn decode(bytes: &[u8], own: LogIdentity) -> Result<Self, NoAnswer> {
        let (request, identity): (Self, LogIdentity) = wire::decode(bytes).map_err(|_| NoAnswer::Malformed)?;
        if identity == own { Ok(request) } else { Err(NoAnswer::OtherLog) }
    }
}

/// What a leader makes of a witness's entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Finding {
    Contained,
    /// The log lacks it, but an operator has since accepted that.
    GivenUp,
    Lacking,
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
pub struct Leaning {
    pub is_leaderless: bool,
    pub last: Option<LogId>,
    pub support: Support,
}

#[derive(Serialize, Deserialize)]
pub struct Ballot {
    pub response: Option<VoteResponse<Types>>,
    pub support: Support,
}

/// Voters for a log that is empty, or whose own voters cannot elect it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Nomination {
    /// The end of the log that it was made for.
    pub after: Option<LogId>,
    pub voters: BTreeSet<NodeId>,
}

/// What a leader says of itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderInfo {
    pub leader: NodeId,
    pub voters: BTreeSet<NodeId>,
    /// A committed entry of its own term.
    pub applied: LogId,
    pub halted_by: Option<NodeId>,
    /// Until a forced recovery has ended, the boxes that have yet to hand in their results.
    pub awaited: Option<BTreeSet<NodeId>>,
}

impl LeaderInfo {
    /// Why it does not serve.
    pub fn obstacle(&self) -> Option<Obstacle> {
        let halted = self.halted_by.map(|witness| Obstacle::Halted { witness });
        halted.or_else(|| self.awaited.clone().map(|awaited| Obstacle::Opening { awaited }))
    }
}

/// What a box knows about the cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// Hearsay, unless it names the box that reports.
    pub leader: Option<LeaderInfo>,
    /// The end of its log, and the highest term that it has heard of.
    pub last: Option<LogId>,
    pub term: u64,
    /// The last entry that it knows to be committed.
    pub witnessed: Option<LogId>,
    pub is_blank: bool,
    /// By its own log. Two sets while they are changing.
    pub voters: Vec<BTreeSet<NodeId>>,
    /// As it last noted them, with the entry of that time.
    pub witnessed_voters: Option<(LogId, BTreeSet<NodeId>)>,
    pub disk_is_failing: bool,
    pub is_proven: bool,
    pub obstacle: Option<Obstacle>,
    /// The request by which it founded the log, if it has not restarted since.
    pub founding_key: Option<u64>,
}

pub type Reports = BTreeMap<NodeId, Report>;

impl Report {
    /// A founder's first entry alone is a founding that did not get anywhere.
    pub fn knows_of_a_log(&self) -> bool {
        self.witnessed.is_some() || self.last.is_some_and(|last| last.index > 0)
    }

    pub fn own_leadership(&self, from: NodeId) -> Option<&LeaderInfo> {
        self.leader.as_ref().filter(|info| info.leader == from)
    }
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
    #[error("it belongs to another cluster")]
    OtherLog,
    #[error("it has witnessed a commit that the log lacks")]
    Disputed,
    #[error("its disk failed")]
    Disk,
    #[error("it has a log already")]
    HasLog,
}

impl From<std::io::Error> for NoAnswer {
    fn from(error: std::io::Error) -> Self {
        tracing::debug!(%error, "a request to the catalog failed on the disk");
        Self::Disk
    }
}

//! What the log's boxes say to each other. Each reply is a `Result<_, NoAnswer>` of the type that its request names.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use minicbor::{Decode, Decoder, Encode};
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, TransferLeaderRequest, VoteRequest, VoteResponse,
};
use xorcast_model::cbor::{self, Cbor};
use xorcast_model::{NodeId, SegmentId};
use xorcast_net::{CallError, Kind, Service};

use crate::gather::{Errand, Haste};
use crate::raft::ahead::ShortAppend;
use crate::raft::election::Support;
use crate::raft::parcel::Part;
use crate::raft::{LeaderId, LogId, Proposal, SnapshotMeta, Types, Vote, foreign};
use crate::version::{Engines, Versions};
use crate::{ClusterVersion, Config, Obstacle};

/// The requests of one service. Each travels behind its sender's cluster versions, and the log's identity.
pub trait Message: Cbor + Send + Sync + 'static {
    const SERVICE: Service;

    /// Whether it is among the few by which a box finds out that it is too old or too new.
    fn is_for_any_release(&self) -> bool {
        false
    }

    /// Whether heartbeats, votes or commits wait for it, so that it may use the airtime of consensus.
    fn is_consensus(&self) -> bool {
        false
    }
}

pub fn seal(request: &impl Message, config: &Config) -> Bytes {
    let versions = &config.release.cluster_versions;
    cbor::encode(&(versions.start(), versions.end(), config.identity, request))
}

/// `version` is the cluster's, as far as this box knows.
pub fn unseal<M: Message>(bytes: &[u8], own: &Config, version: ClusterVersion) -> Result<M, NoAnswer> {
    let (mut decoder, malformed) = (Decoder::new(bytes), |_| NoAnswer::Malformed);
    decoder.array().map_err(malformed)?;
    let (first, last) = (decoder.u32().map_err(malformed)?, decoder.u32().map_err(malformed)?);
    if own.identity != decoder.decode().map_err(malformed)? {
        return Err(NoAnswer::OtherLog);
    }
    let request = decoder.decode().map_err(malformed);
    let fits = first.max(version) <= last.min(*own.release.cluster_versions.end());
    if fits || request.as_ref().is_ok_and(M::is_for_any_release) { request } else { Err(NoAnswer::OtherVersion) }
}

pub fn reply<T: Cbor>(answer: Result<T, NoAnswer>) -> Bytes {
    cbor::encode(&answer)
}

#[derive(Encode, Decode)]
#[cbor(flat)]
pub enum Request {
    /// [`Appended`]
    #[n(0)]
    Append(#[cbor(n(0), with = "foreign")] AppendEntriesRequest<Types>),
    /// [`Ballot`]
    #[n(1)]
    Vote {
        #[cbor(n(0), with = "foreign")]
        request: VoteRequest<Types>,
        #[n(1)]
        wakes_blank: bool,
    },
    /// [`Support`]
    #[n(2)]
    Support,
    /// `usize`: how much of the parcel the receiver has.
    #[n(3)]
    Part(#[n(0)] Part),
    /// `()`
    #[n(4)]
    TransferLeader(#[cbor(n(0), with = "foreign")] TransferLeaderRequest<Types>),
    /// `Admission`
    #[n(5)]
    Admit {
        #[n(0)]
        run: u64,
    },
    /// [`Report`]
    #[n(6)]
    Report,
    /// `()`. The sender leads.
    #[n(7)]
    Announce(#[n(0)] LeaderInfo),
    /// `()`. An operator's word that the receiver's log is the best there is. No box in reach knows of a later term.
    #[n(8)]
    Force {
        #[n(0)]
        after_term: u64,
        #[n(1)]
        nomination: Option<Nomination>,
    },
    /// `(Bytes, LogId)`: the verdict, and a committed entry that is the proposal's or later.
    #[n(9)]
    Propose(#[n(0)] Proposal),
    /// `()`. Start the cluster's log. A repeat of one request has the same key.
    #[n(10)]
    Found {
        #[n(0)]
        key: u64,
    },
    /// `()`, once the receiver has durably noted this committed entry, and the IDs of jobs that start.
    #[n(11)]
    Witness {
        #[cbor(n(0), with = "foreign")]
        entry: LogId,
        #[n(1)]
        jobs: Vec<String>,
    },
    /// [`Finding`]. The witness knows this entry to be committed.
    #[n(12)]
    Testify {
        #[cbor(n(0), with = "foreign")]
        leader: LeaderId,
        #[cbor(n(1), with = "foreign")]
        entry: LogId,
        #[n(2)]
        witness: NodeId,
    },
    /// [`Leaning`]. The sender, whose log ends here, thinks of standing. The answer binds no one.
    #[n(13)]
    Canvass {
        #[cbor(n(0), with = "foreign")]
        last: Option<LogId>,
    },
    /// `()`. The sender's election is waiting for disks.
    #[n(14)]
    Campaigning(#[cbor(n(0), with = "foreign")] LeaderId),
    /// [`Appended`]. The command of its one entry has come in parts.
    #[n(15)]
    AppendParcel {
        #[cbor(n(0), with = "foreign")]
        request: AppendEntriesRequest<Types>,
        #[n(1)]
        bytes: usize,
    },
    /// The receiver's `Vote`. The snapshot has come in parts.
    #[n(16)]
    InstallSnapshot {
        #[cbor(n(0), with = "foreign")]
        vote: Vote,
        #[cbor(n(1), with = "foreign")]
        meta: SnapshotMeta,
        #[n(2)]
        bytes: usize,
    },
    // 17 and 18 compared ports, until 0.7.0.
    /// `()`. The receiver does not stand for a while.
    #[n(19)]
    Abstain,
    /// [`crate::Release`]
    #[n(20)]
    Release,
    /// `()`. The sender tells the leader.
    #[n(21)]
    RunsEngine(#[n(0)] Kind),
    /// `()`, once the log has this cluster version.
    #[n(22)]
    Upgrade(#[n(0)] ClusterVersion),
    /// `bool`: whether the receiver takes the lead. The sender takes this long to reach most voters, if that is its trouble.
    #[n(23)]
    Offer {
        #[cbor(n(0), with = "foreign")]
        leader: Vote,
        #[n(1)]
        to_beat: Option<Duration>,
    },
    /// `bool`: whether the segment stays clear for this time. Round trips on it take `calm` at best.
    #[n(24)]
    WatchSegment {
        #[n(0)]
        calm: Duration,
        #[n(1)]
        time: Duration,
    },
    /// `()`. The sender was slow to reach the voters while it led, and has been sound since the receiver took over.
    #[n(25)]
    Recovered,
    /// `()`. The same, of a sender that hardly got to run. 0.8.0 does not know this or the next.
    #[n(26)]
    Thawed,
    /// [`Fitness`]. The sender leads, and fails at that. It may be that it cannot reach this segment.
    #[n(27)]
    Examine {
        #[n(0)]
        segment: Option<SegmentId>,
    },
    /// What the errand says. The receiver takes it to the leader, with others.
    #[n(30)]
    Gather {
        #[n(0)]
        leader: NodeId,
        #[n(1)]
        errand: Errand,
    },
    /// `(Bytes, LogId)`: the verdicts, packed, and a committed entry that is the proposal's or later.
    #[n(31)]
    ProposeGathered {
        #[n(0)]
        proposal: Proposal,
        /// The sender is giving it to the other voters.
        #[n(1)]
        is_ahead: bool,
        #[n(2)]
        haste: Haste,
    },
    /// `Bytes`: the replies, packed. The questions are compressed.
    #[n(32)]
    AskGathered {
        #[cbor(n(0), with = "foreign")]
        questions: Bytes,
        #[n(1)]
        haste: Haste,
    },
    /// `()`. The leader is about to name this proposal.
    #[n(33)]
    Ahead {
        #[n(0)]
        proposal: Proposal,
        /// The receiver gives it to this leader's other voters.
        #[n(1)]
        pass_on_for: Option<NodeId>,
    },
    /// `Result<Appended, Vec<u64>>`: the latter are the proposals that the receiver lacks.
    #[n(34)]
    ShortAppend(#[n(0)] ShortAppend),
}

impl Message for Request {
    const SERVICE: Service = Service(16);

    fn is_for_any_release(&self) -> bool {
        matches!(self, Self::Report | Self::Announce(_) | Self::Release)
    }

    fn is_consensus(&self) -> bool {
        use Request::*;
        matches!(self, Append(_) | ShortAppend(_) | AppendParcel { .. } | Admit { .. } | Testify { .. })
            || matches!(self, WatchSegment { .. } | Recovered | Thawed)
            || matches!(
                self,
                Canvass { .. } | Vote { .. } | Support | Campaigning(_) | Offer { .. } | TransferLeader(_)
            )
    }
}

/// How a voter would do at a leader's work.
#[derive(Encode, Decode)]
pub struct Fitness {
    /// Nothing of it hangs, and it reaches the segment that it was asked about.
    #[n(0)]
    pub is_sound: bool,
    /// When it led itself, not long ago.
    #[n(1)]
    pub has_failed: bool,
}

/// What a leader makes of a witness's entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Finding {
    #[n(0)]
    Contained,
    /// The log lacks it, but an operator has since accepted that.
    #[n(1)]
    GivenUp,
    #[n(2)]
    Lacking,
}

/// Openraft's `AppendResult`, which has no encoding of its own.
#[derive(Encode, Decode)]
#[cbor(flat)]
pub enum Appended {
    #[n(0)]
    Through(#[cbor(n(0), with = "foreign")] Option<LogId>),
    #[n(1)]
    Conflict(#[cbor(n(0), with = "foreign")] LogId, #[cbor(n(1), with = "foreign")] Option<Vec<LogId>>),
    #[n(2)]
    HigherVote(#[cbor(n(0), with = "foreign")] Vote),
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

#[derive(Encode, Decode)]
pub struct Leaning {
    #[n(0)]
    pub is_leaderless: bool,
    #[cbor(n(1), with = "foreign")]
    pub last: Option<LogId>,
    #[n(2)]
    pub support: Support,
    /// The voter itself keeps stalling, for so long that the leader's silence may be no more than that.
    #[cbor(n(3), default)]
    pub excuses_silence: bool,
}

#[derive(Encode, Decode)]
pub struct Ballot {
    #[cbor(n(0), with = "foreign")]
    pub response: Option<VoteResponse<Types>>,
    #[n(1)]
    pub support: Support,
}

/// Voters for a log that is empty, or whose own voters cannot elect it.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Nomination {
    /// The end of the log that it was made for.
    #[cbor(n(0), with = "foreign")]
    pub after: Option<LogId>,
    #[n(1)]
    pub voters: BTreeSet<NodeId>,
}

/// What a leader says of itself.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct LeaderInfo {
    #[n(0)]
    pub leader: NodeId,
    #[n(1)]
    pub voters: BTreeSet<NodeId>,
    /// A committed entry of its own term.
    #[cbor(n(2), with = "foreign")]
    pub applied: LogId,
    #[n(3)]
    pub halted_by: Option<NodeId>,
    /// Until a forced recovery has ended, the boxes that have yet to hand in their results.
    #[n(4)]
    pub awaited: Option<BTreeSet<NodeId>>,
    #[n(5)]
    pub cluster_version: ClusterVersion,
    #[n(6)]
    pub engines: Engines,
}

impl LeaderInfo {
    /// Why it does not serve.
    pub fn obstacle(&self) -> Option<Obstacle> {
        let halted = self.halted_by.map(|witness| Obstacle::Halted { witness });
        halted.or_else(|| self.awaited.clone().map(|awaited| Obstacle::Opening { awaited }))
    }
}

/// What a box knows about the cluster.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Report {
    /// Hearsay, unless it names the box that reports.
    #[n(0)]
    pub leader: Option<LeaderInfo>,
    /// The end of its log, and the highest term that it has heard of.
    #[cbor(n(1), with = "foreign")]
    pub last: Option<LogId>,
    #[n(2)]
    pub term: u64,
    /// The last entry that it knows to be committed.
    #[cbor(n(3), with = "foreign")]
    pub witnessed: Option<LogId>,
    #[n(4)]
    pub is_blank: bool,
    /// By its own log. Two sets while they are changing.
    #[n(5)]
    pub voters: Vec<BTreeSet<NodeId>>,
    /// As it last noted them, with the entry of that time.
    #[cbor(n(6), with = "foreign")]
    pub witnessed_voters: Option<(LogId, BTreeSet<NodeId>)>,
    #[n(7)]
    pub disk_is_failing: bool,
    #[n(8)]
    pub is_proven: bool,
    #[n(9)]
    pub obstacle: Option<Obstacle>,
    /// The request by which it founded the log, if it has not restarted since.
    #[n(10)]
    pub founding_key: Option<u64>,
    /// 0.6.0 does not say.
    #[n(11)]
    pub versions: Option<Versions>,
    /// That of its standing, if it has a log. 0.6.0 does not say.
    #[n(12)]
    pub run: Option<u64>,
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, thiserror::Error)]
#[cbor(flat)]
pub enum NoAnswer {
    #[error("it does not lead")]
    #[n(0)]
    NotLeader,
    #[error("it is not voting")]
    #[n(1)]
    NotVoting,
    #[error("too few voters answered")]
    #[n(2)]
    TooFewVoters,
    #[error("it did not answer in time")]
    #[n(3)]
    TimedOut,
    #[error("its message was malformed")]
    #[n(4)]
    Malformed,
    #[error(transparent)]
    #[n(5)]
    Link(
        #[from]
        #[n(0)]
        CallError,
    ),
    #[error("it belongs to another cluster")]
    #[n(6)]
    OtherLog,
    #[error("it has witnessed a commit that the log lacks")]
    #[n(7)]
    Disputed,
    #[error("its disk failed")]
    #[n(8)]
    Disk,
    #[error("it has a log already")]
    #[n(9)]
    HasLog,
    #[error("its release cannot serve under this cluster version")]
    #[n(10)]
    OtherVersion,
}

impl From<std::io::Error> for NoAnswer {
    fn from(error: std::io::Error) -> Self {
        tracing::debug!(%error, "a request to the catalog failed on the disk");
        Self::Disk
    }
}

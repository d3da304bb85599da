//! What openraft needs from us: a log, a state machine and a network.

pub mod ahead;
#[cfg(test)]
pub mod diary;
pub mod election;
pub mod foreign;
pub mod fuzz;
mod leisure;
pub mod log;
pub mod machine;
mod notices;
pub mod parcel;
pub mod peer;
pub mod pulse;
pub mod record;
pub mod record_file;
mod replica;
pub mod silence;
pub mod standing;
#[cfg(test)]
mod tests;

pub use self::replica::Replica;
use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use openraft::rt::deterministic_rng::DeterministicRng;
use openraft::type_config::alias;
use serde::{Deserialize, Serialize};
use xorcast_model::{Digest, NodeId};

pub type Runtime = DeterministicRng<openraft::impls::TokioRuntime>;

openraft::declare_raft_types!(
    pub Types: D = Proposal, R = Bytes, NodeId = NodeId, Node = openraft::EmptyNode, AsyncRuntime = Runtime
);

pub type Raft = openraft::Raft<Types, machine::Machine>;
pub type Entry = alias::EntryOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type LeaderId = alias::LeaderIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
pub type Metrics = openraft::RaftMetrics<Types>;
pub type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub type Snapshot = alias::SnapshotOf<Types, Bytes>;

/// A command, encoded once by its proposer. Its retries have the same `id`.
#[derive(Clone, Debug, Serialize, Deserialize, Encode, Decode)]
pub struct Proposal {
    #[n(0)]
    pub id: u64,
    #[cbor(n(1), with = "foreign")]
    pub command: Bytes,
    #[n(2)]
    #[serde(skip)]
    pub kind: Kind,
}

/// Who reads a proposal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Kind {
    /// [`crate::Unversioned`]. All that were stored in postcard are of this kind.
    #[default]
    #[n(0)]
    Unversioned,
    /// The log itself.
    #[n(1)]
    Turn,
    /// [`crate::StateMachine`].
    #[n(2)]
    Command,
    /// The same, for each of a compressed list of [`GatheredCommand`]s.
    #[n(3)]
    Gathered,
}

/// One that does no harm if it is applied twice in a row.
#[derive(Clone, Encode, Decode)]
pub struct GatheredCommand {
    /// Tells it from another with the same bytes.
    #[n(0)]
    pub nonce: u32,
    /// Another gatherer may still have a copy, which must not take effect after this has been acknowledged.
    #[n(1)]
    pub is_repeat: bool,
    #[cbor(n(2), with = "foreign")]
    pub command: Bytes,
}

impl Proposal {
    pub fn new(kind: Kind, command: Bytes, nonce: u64) -> Self {
        // Mixing in the content keeps two commands apart even if two boxes were given one seed.
        let id = nonce ^ u128::from_le_bytes(Digest::of(&command).0) as u64;
        Self { id, command, kind }
    }
}

impl fmt::Display for Proposal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "proposal {:016x}", self.id)
    }
}

/// Openraft's followers refuse votes, and its leader writes, for this long after they last heard each other. `campaign`
/// knows better, and overrides the first. No read rests on it.
const LEASE_HEARTBEATS: u64 = 300;
const HAND_OVER_HEARTBEATS: u64 = 5;

pub fn config(heartbeat: Duration, compaction_entries: u64) -> openraft::Config {
    let heartbeat_ms = heartbeat.as_millis() as u64;
    let config = openraft::Config {
        cluster_name: "xorcast".into(),
        heartbeat_interval: heartbeat_ms,
        // An append stands for a heartbeat. The gap stays below that at which a pulse is sent.
        heartbeat_min_interval: Some(heartbeat_ms * 35 / 100),
        election_timeout_min: heartbeat_ms * HAND_OVER_HEARTBEATS,
        election_timeout_max: heartbeat_ms * LEASE_HEARTBEATS,
        enable_elect: false,
        enable_leader_restore: Some(false),
        // This only lets a leader start again with a follower whose log shrank. `standing` is what makes it safe.
        allow_log_reversion: Some(true),
        snapshot_policy: openraft::SnapshotPolicy::LogsSinceLast(compaction_entries),
        max_in_snapshot_log_to_keep: compaction_entries,
        max_payload_entries: 1_000,
        api_channel_size: Some(4_096),
        notification_channel_size: Some(4_096),
        backoff: Some("100ms 200ms ...500ms".into()),
        ..Default::default()
    };
    config.validate().expect("the timings above are consistent")
}

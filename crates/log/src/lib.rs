//! A replicated log that survives old disks, for any [`StateMachine`].
//!
//! Every box runs a [`ReplicatedLog`]. On 2s+1 of them, the voters, it holds a Raft log and the state that the log
//! builds. The others find the leader and forward. All are witnesses: they remember how far the log has come, so that
//! voters who have forgotten cannot go on as if nothing had happened.
//!
//! Each module uses only those on earlier lines, but for the hooks of [`Application`]:
//!
//! | Modules | Job |
//! |---|---|
//! | `config`, `error`, `voters`, `spare_witness`, `term`, `obstacle`, `pace`, `version`, `lineage`, `lane`, `quorum` | Values and pure rules |
//! | `application`, `message`, `context`, `raft` | What a box says and knows, and what openraft needs |
//! | `reach`, `crowding`, `tenure` | The rule by which the lead moves |
//! | `releases`, `finder`, `gather`, `voter`, `old_job_ids`, `witness`, `compaction` | A box's parts |
//! | `leadership`, `membership` | The leader's handle and its chores |
//! | `parts`, `campaign`, `fitness`, `relief`, `incumbent`, `leader`, `succession`, `cold_start`, `founding`, `supervisor`, `service` | The tasks and handlers that join them |
//! | `handle` | What the rest of a box uses |

mod application;
mod campaign;
mod cold_start;
mod compaction;
mod config;
mod context;
mod crowding;
mod error;
mod finder;
mod fitness;
mod founding;
mod gather;
mod gatherers;
mod handle;
mod incumbent;
mod lane;
mod leader;
mod leadership;
mod lineage;
mod membership;
mod message;
mod obstacle;
pub mod old_job_ids;
mod pace;
mod parts;
mod quorum;
mod raft;
mod reach;
mod releases;
mod relief;
mod room;
mod service;
mod spare_witness;
mod succession;
mod supervisor;
mod tenure;
mod term;
#[cfg(test)]
mod tests;
mod version;
mod voter;
mod voters;
mod witness;

pub use application::{Application, Outcome, StateMachine, Unversioned};
pub use config::Config;
pub use context::Context;
pub use error::{Error, Result};
pub use gather::Haste;
pub use handle::{ReplicatedLog, Role, Status};
pub use leadership::Leadership;
pub use lineage::{LogIdentity, Opening, Terms};
pub use message::{Message, NoAnswer, reply};
pub use obstacle::Obstacle;
#[doc(hidden)]
pub use raft::fuzz;
pub use raft::{LeaderId, LogId, SnapshotMeta, foreign, record};
pub use releases::check_version_of_folder;
pub use tenure::Wish;
pub use term::epoch_of;
pub use version::{CLUSTER_VERSIONS, ClusterVersion, Release};
pub use witness::{Witnessed, check_data_folder};

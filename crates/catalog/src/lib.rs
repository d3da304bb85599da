//! The replicated log of tables, files, jobs and commits.
//!
//! Every box runs a [`Catalog`]. On 2s+1 of them, the voters, it holds a Raft log and the [`State`] that the log
//! builds. The others find the leader and forward. All are witnesses: they remember how far the log has come, so that
//! voters who have forgotten cannot go on as if nothing had happened.
//!
//! Each module uses only those on earlier lines:
//!
//! | Modules | Job |
//! |---|---|
//! | `state`, `config`, `error`, `voters`, `term`, `obstacle`, `pace` | Values and pure rules |
//! | `message`, `context`, `raft` | What a box says and knows, and what openraft needs |
//! | `finder`, `voter`, `held_cautions`, `held_results`, `old_job_ids`, `hand_in`, `witness`, `compaction` | A box's parts |
//! | `interest`, `leadership`, `membership`, `fitness`, `holders` | The leader's handle and its chores |
//! | `parts`, `campaign`, `leader`, `restoring`, `succession`, `cold_start`, `founding`, `supervisor`, `service` | The tasks and handlers that join them |
//! | `catalog`, `reads` | The handle that the rest of a box uses |

mod campaign;
mod catalog;
mod cold_start;
mod compaction;
mod config;
mod context;
mod error;
mod finder;
mod fitness;
mod founding;
mod hand_in;
mod held_cautions;
mod held_results;
mod holders;
mod interest;
mod leader;
mod leadership;
mod membership;
mod message;
mod obstacle;
mod old_job_ids;
mod pace;
mod parts;
mod raft;
mod reads;
mod restoring;
mod service;
mod state;
mod succession;
mod supervisor;
mod term;
mod voter;
mod voters;
mod witness;

pub use catalog::{Catalog, Role, Status};
pub use config::Config;
pub use error::{Error, Result};
pub use interest::Interest;
pub use leadership::Leadership;
pub use obstacle::Obstacle;
#[doc(hidden)]
pub use raft::fuzz;
pub use state::*;
pub use witness::check_data_folder;

/// A day of the main job takes 8 to 10 GB on the busiest box.
pub const DEFAULT_RETENTION_S: u64 = 24 * 3600;

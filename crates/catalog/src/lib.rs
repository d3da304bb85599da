//! The replicated log of tables, files, jobs and commits.
//!
//! Every box runs a [`Catalog`]. On 2s+1 of them, the voters, it holds a Raft log and the [`State`] that the log
//! builds. On the others it only finds the leader and forwards.

mod catalog;
mod finder;
mod founding;
mod leadership;
mod message;
mod raft;
mod reads;
mod seat;
mod service;
mod shared;
mod state;
mod steward;
mod voters;

pub use catalog::{Catalog, Config, Error, Result, Role, Status};
pub use leadership::Leadership;
#[doc(hidden)]
pub use raft::fuzz;
pub use state::*;

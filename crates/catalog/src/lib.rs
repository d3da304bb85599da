//! The replicated log of tables, files, jobs and commits.

mod state;

pub use state::*;

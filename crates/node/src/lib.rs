//! One box. [`Node`] has the operations and runs under simulation; [`http`] puts them on the network.

pub mod api;
mod audit;
mod commit;
mod error;
mod explain;
mod feeds;
mod hosting;
pub mod http;
mod jobs;
pub mod monitor;
mod node;
mod output;
mod placement;
mod policy;
mod push;
mod queries;
mod recent_parts;
mod retention;
mod runner;
mod schedule;
mod services;
mod stalls;
mod standing;
mod status;
mod tables;
mod time;
mod upkeep;

pub use error::{Error, ErrorKind, Result};
pub use node::{Clock, Node, Parts};
pub use output::OutputFile;
pub use policy::{DesignKind, Policy};
pub use queries::Answer;
pub use xorcast_catalog::{Config as LogConfig, LogIdentity};
pub use xorcast_ingest::{Delivery, Digests, FILES_AT_ONCE_MAX, Receipt, unread_columns_advice};
pub use xorcast_spool::{FileKind, FileStatus, SpoolDisk, leave_old_folders_alone};
pub use xorcast_vault::FlashCopies;

//! One box. [`Node`] has the operations and runs under simulation; [`http`] puts them on the network.

pub mod api;
mod audit;
mod commit;
mod error;
mod explain;
mod feeds;
pub mod http;
mod ingest;
mod jobs;
mod listing;
pub mod monitor;
mod node;
mod output;
mod placement;
mod policy;
mod receipt;
mod recent_parts;
mod retention;
mod runner;
mod schedule;
mod services;
mod spool;
mod stalls;
mod standing;
mod status;
mod tables;
mod time;
mod upkeep;

pub use error::{Error, ErrorKind, Result};
pub use ingest::{Delivery, FILES_AT_ONCE_MAX};
pub use node::{Clock, Node, Parts};
pub use output::OutputFile;
pub use policy::{DesignKind, Policy};
pub use receipt::Receipt;
pub use spool::{FileKind, FileStatus, SpoolDisk};
pub use xorcast_catalog::{Config as LogConfig, LogIdentity};

//! The cluster version says which commands, messages and rules are in use. It is part of the log's state, and rises at
//! an entry, so every voter changes at the same place.

use std::io;
use std::ops::RangeInclusive;

use minicbor::{Decode, Encode};
use xorcast_model::engine::STAGE_SEMANTICS;

/// A log has 0 until its first upgrade. Those of 0.5.0 and earlier have had none.
pub type ClusterVersion = u32;

/// Those under which this program can serve. A leader raises the log's version by itself only to the first.
pub const CLUSTER_VERSIONS: RangeInclusive<ClusterVersion> = 1..=1;

/// What a box runs.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Release {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub cluster_versions: RangeInclusive<ClusterVersion>,
    /// Boxes that differ in it take no part in each other's jobs.
    #[n(2)]
    pub engine: u32,
}

impl Release {
    pub fn own() -> Self {
        Self { name: env!("CARGO_PKG_VERSION").into(), cluster_versions: CLUSTER_VERSIONS, engine: STAGE_SEMANTICS }
    }
}

pub fn check_is_known(version: ClusterVersion) -> io::Result<()> {
    let latest = *CLUSTER_VERSIONS.end();
    if version > latest {
        let message = format!("the log has cluster version {version}, and this program knows only up to {latest}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok(())
}

//! What a box's catalog is started with.

use std::time::Duration;

use crate::{LogIdentity, Release};

#[derive(Clone, Debug)]
pub struct Config {
    /// The same on every box of a cluster, and on no other.
    pub identity: LogIdentity,
    pub release: Release,
    /// The faults to survive. There are 2s+1 voters.
    pub s: u16,
    /// Must differ each time the box starts.
    pub seed: u64,
    /// How long a voter may stay away. Replacing it costs a copy of the catalog on the wire.
    pub replace_after: Duration,
    /// The fewest entries between two snapshots, and how many are kept behind one for followers that lag.
    pub compaction_entries: u64,
    pub command_bytes_max: usize,
    /// Past this many files, those of windows that have been quiet for a while leave the voters for manifests.
    pub unsealed_files_max: usize,
    pub seal_after: Duration,
}

impl Config {
    /// With the default identity, which suits a cluster that is alone in its world.
    pub fn new(s: u16, seed: u64) -> Self {
        let identity = LogIdentity::default();
        Self {
            identity,
            release: Release::own(),
            s,
            seed,
            replace_after: Duration::from_secs(20),
            compaction_entries: 2_000,
            command_bytes_max: 8 << 20,
            unsealed_files_max: 1 << 16,
            seal_after: Duration::from_secs(20 * 60),
        }
    }
}

//! What one box knows of its own condition. It costs no traffic and needs no leader.

use std::collections::BTreeMap;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use xorcast_catalog::Role;

use crate::{Node, Result};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Diagnosis {
    pub name: String,
    pub version: String,
    pub unix_ms: i64,
    pub leader: Option<String>,
    /// Why the log does not serve, and what to do about it.
    pub log_obstacle: Option<String>,
    /// It is a voter, but may not vote until it has caught up with the log.
    pub is_catching_up: bool,
    /// The s that it started with needs more boxes than the grid has now, so it can store nothing.
    #[serde(default)]
    pub lacks_boxes_for_its_s: bool,
    /// The boxes that it does not hear from.
    pub down: Vec<String>,
    /// Some boxes of its segment are sent unicast in place of multicast.
    pub multicast_is_failing: bool,
    /// The reason is that a switch lets only a little multicast through.
    #[serde(default)]
    pub multicast_is_limited: bool,
    /// A switch has lately dropped some of its multicast, which is still in use.
    #[serde(default)]
    pub multicast_is_thinned: bool,
    /// It has lately missed a fifth or more of its roll calls.
    pub loses_packets: bool,
    /// The MTU of the way to some boxes, where that is below 1,500.
    pub narrow_paths: BTreeMap<String, usize>,
    /// If it leads, the segments that it has found badly joined to the others.
    #[serde(default)]
    pub poor_segments: Vec<u16>,
    /// To other segments, or as long as it waited for them.
    #[serde(default)]
    pub far_round_trip_ms: Option<u64>,
    pub disk_is_failing: bool,
    /// Temporary and spooled files that gave back other bytes than they had, since the box started.
    #[serde(default)]
    pub damaged_files: u64,
    pub disk_bytes: u64,
    /// 0 if it has run out of inodes.
    pub disk_free_bytes: u64,
    /// The spool folders whose files it cannot deliver now, each with the reason.
    pub spool_errors: BTreeMap<String, String>,
    /// By spool folder, the columns of its files that the table does not have, and that were not stored.
    #[serde(default)]
    pub unread_columns: BTreeMap<String, std::collections::BTreeSet<String>>,
    /// By spool folder, the last file of which a line was skipped as a title, though it has the cells of a row.
    #[serde(default)]
    pub doubtful_titles: BTreeMap<String, String>,
}

impl Node {
    pub fn diagnosis(&self) -> Result<Diagnosis> {
        let disk = rustix::fs::statvfs(self.scratch.dir()).map_err(std::io::Error::from)?;
        let (grid, log) = (self.link.grid(), self.catalog.status());
        Ok(Diagnosis {
            name: grid.name(self.link.id()),
            version: self.engine.version(),
            unix_ms: (self.clock)(),
            leader: log.leader.map(|leader| grid.name(leader)),
            is_catching_up: log.role == Role::Recovering,
            lacks_boxes_for_its_s: usize::from(self.policy.faults_max) >= grid.members.len(),
            log_obstacle: self.log_obstacle(),
            down: grid.nodes().filter(|&node| !self.link.is_up(node)).map(|node| grid.name(node)).collect(),
            multicast_is_failing: self.link.multicast_is_failing(),
            multicast_is_limited: self.link.multicast_is_limited(),
            multicast_is_thinned: self.link.multicast_is_thinned(),
            loses_packets: self.link.lossy().contains(&self.link.id()),
            narrow_paths: self.link.narrow_paths().iter().map(|path| (grid.name(path.to), path.mtu)).collect(),
            poor_segments: self
                .lookout
                .poor_segments()
                .iter()
                .filter(|_| log.role == Role::Leader)
                .map(|it| it.0)
                .collect(),
            far_round_trip_ms: None,
            disk_is_failing: log.disk_is_failing || self.vault.disk_is_failing(),
            damaged_files: xorcast_model::checked::damaged_files(),
            disk_bytes: disk.f_blocks * disk.f_frsize,
            disk_free_bytes: (disk.f_bavail * disk.f_frsize).min(self.scratch.disk_reserve().free_bytes()),
            spool_errors: self.streams().errors().into_iter().chain(self.spool_status.errors()).collect(),
            unread_columns: self.unread_columns(),
            doubtful_titles: self.spool_status.doubtful_titles(),
        })
    }

    /// By table or folder, the names that this box's streams and spools have given, and that are no columns.
    pub(super) fn unread_columns(&self) -> BTreeMap<String, std::collections::BTreeSet<String>> {
        let mut all = self.streams().unread_columns();
        for (folder, names) in self.spool_status.unread_columns() {
            all.entry(folder).or_default().extend(names);
        }
        all
    }
}

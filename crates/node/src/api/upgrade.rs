//! Upgrades of a running grid.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Upgrade {
    /// Boxes act as the release that brought this version, whatever they run.
    pub cluster_version: u32,
    pub leader: Option<String>,
    /// Oldest first.
    pub releases: Vec<Release>,
    /// The boxes that did not answer.
    pub silent: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Release {
    pub name: String,
    /// The first and the last under which it can serve.
    pub first_cluster_version: u32,
    pub last_cluster_version: u32,
    /// A job runs on the boxes that have the leader's engine and time-zone rules.
    pub engine: u32,
    pub time_zone_rules: Option<String>,
    pub boxes: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Finalize {
    /// Go ahead although up to s boxes do not answer. They cannot come back without the new release.
    #[serde(default)]
    pub leave_behind: bool,
}

//! Live results.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// Refuses a query of `live.NAME` that cannot go to `/v1/sql` by itself.
pub const NO_LIVE_JOB: &str = "a query of live results runs on one box: it cannot be large, a job, or REPEATABLE READ";

/// Asks for a schedule's newest figures, which are not committed.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct LiveQuery {
    pub schedule: String,
    /// By default, the newest that has rows.
    pub window: Option<String>,
    /// A live result's ID. Only another will do.
    pub after: Option<String>,
    /// How long to wait for one, up to 60,000.
    #[serde(default)]
    pub wait_ms: u64,
}

/// The files for which a live result is exact, besides lookup tables.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct LiveInput {
    pub id: String,
    pub files: Vec<LiveFile>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct LiveFile {
    pub table: String,
    pub source: String,
    pub name: String,
    /// The first 32 digits.
    pub sha256: String,
    /// The box that took it in, and that box's segment.
    pub node: String,
    pub segment: u16,
    /// In the result's window.
    pub rows: u64,
}

/// A schedule that has live results, as this box last heard of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct LiveSchedule {
    pub name: String,
    pub window_s: u32,
    pub key_column: Option<String>,
    pub count_column: Option<String>,
}

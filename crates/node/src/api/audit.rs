//! The audit trail, and a job's pinned input.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct AuditEntry {
    /// Give this as `before` to list older entries.
    pub position: u64,
    pub unix_ms: i64,
    pub who: String,
    pub what: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct JobInput {
    /// The value of `now()` in the job.
    pub now_unix_ms: i64,
    /// That of `window_start()`. Null if the job has no window.
    pub window_start: Option<String>,
    pub window_end: Option<String>,
    /// The IANA release that the job followed. Null for a job from before 0.4.0.
    pub time_zone_rules: Option<String>,
    /// The release of xorcast that ran the job. Null for 0.4.0 and earlier.
    pub release: Option<String>,
    pub tables: Vec<InputTable>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct InputTable {
    pub name: String,
    pub definition: String,
    /// The Parquet files that hold its rows.
    pub parts: usize,
    pub files: Vec<InputFile>,
    /// In place of files, for a table of results: the IDs of the jobs.
    pub results: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct InputFile {
    pub node: String,
    pub name: String,
    /// The first 128 bits of BLAKE3 over the file as it was delivered.
    pub digest: String,
    /// Those that fell in the job's window.
    pub rows: u64,
}

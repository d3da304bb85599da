//! Schedules, their results, retention and the audit.

use serde::{Deserialize, Serialize};
use xorcast_model::engine::OutputFormat;

use super::Job;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SetSchedule {
    pub name: String,
    pub sql: String,
    #[serde(default)]
    pub format: OutputFormat,
    /// The first window. By default the current one.
    pub from: Option<String>,
    /// How long after a window's close to wait for boxes that are up.
    pub grace_s: Option<f64>,
    /// The output column for whose values a provisional result gives missing shares.
    pub key_column: Option<String>,
    /// The output column that counts the readings behind each row.
    pub count_column: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RemoveSchedule {
    pub name: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Schedule {
    pub name: String,
    pub sql: String,
    pub tables: Vec<String>,
    pub format: OutputFormat,
    pub from: String,
    pub window_s: u32,
    pub grace_s: f64,
    pub key_column: Option<String>,
    pub count_column: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScheduleResult {
    #[serde(flatten)]
    pub job: Job,
    #[serde(flatten)]
    pub missing: Missing,
}

/// Shares are from 0 to 1, and null where earlier windows give nothing to judge by.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Missing {
    /// Of all input rows.
    pub missing_share: Option<f64>,
    pub key_column: Option<String>,
    /// Empty for a final result.
    pub keys: Vec<KeyShare>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeyShare {
    pub key: String,
    pub missing_share: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RefusedFile {
    pub node: String,
    pub window: String,
    pub name: String,
    pub reason: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SetRetention {
    pub table: String,
    pub retention_s: u64,
}

/// A box that has a spool folder for a table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Feed {
    pub node: String,
    /// The last window whose end it has marked.
    pub marked_through: Option<String>,
    /// Each keeps its windows provisional.
    pub gaps: Vec<Gap>,
}

/// A time from which a box has delivered no readings, though it has gone on to later ones.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Gap {
    pub from: String,
    pub to: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeclareLost {
    pub table: String,
    pub node: String,
    /// By default, all its gaps.
    pub window: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StopFeeding {
    pub table: String,
    pub node: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DismissRefusals {
    pub table: String,
    pub window: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AuditEntry {
    /// Give this as `before` to list older entries.
    pub position: u64,
    pub unix_ms: i64,
    pub who: String,
    pub what: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobInput {
    /// The value of `now()` in the job.
    pub now_unix_ms: i64,
    pub tables: Vec<InputTable>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InputTable {
    pub name: String,
    pub definition: String,
    /// The Parquet files that hold its rows.
    pub parts: usize,
    pub files: Vec<InputFile>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InputFile {
    pub node: String,
    pub name: String,
    /// The first 128 bits of BLAKE3 over the file as it was delivered.
    pub digest: String,
    /// Those that fell in the job's window.
    pub rows: u64,
}

//! Schedules and their results.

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

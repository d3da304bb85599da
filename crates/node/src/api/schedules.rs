//! Schedules and their results.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use xorcast_catalog::ResultGaps;
use xorcast_model::engine::OutputFormat;

use super::Job;

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct History {
    pub schedule: String,
    /// By default the schedule's own, or else the first.
    pub key_column: Option<String>,
    pub key: String,
    /// The column whose highest value in each window is wanted.
    pub column: String,
    /// The first window.
    pub from: Option<String>,
    /// The first window that is left out.
    pub to: Option<String>,
}

/// A schedule that is set again keeps what is left out.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SetSchedule {
    pub name: String,
    pub sql: String,
    /// By default CSV.
    pub format: Option<OutputFormat>,
    /// The first window. By default the current one.
    pub from: Option<String>,
    /// How long after a window's close to wait for boxes that are up. By default 3.
    pub grace_s: Option<f64>,
    /// How long after its close a window has a result, if only a provisional one. By default 60, or half a window if that is less.
    pub deadline_s: Option<f64>,
    /// The output column for whose values a result gives missing shares.
    pub key_column: Option<String>,
    /// The output column that counts the readings behind each row.
    pub count_column: Option<String>,
    /// The output column that says how many readings should be behind each row. Without it, earlier results tell.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expected_column: Option<String>,
    /// A higher one goes first. By default 0.
    pub priority: Option<i32>,
    /// The length of its windows. By default that of its tables' windows.
    pub every_s: Option<u32>,
    /// How much further back each job reads. SQL that is not proved to stay in its window needs it, if only as 0.
    pub lookback_s: Option<u32>,
    /// How far beyond its window's close each job reads. SQL that may meet later rows needs it, if only as 0.
    pub lookahead_s: Option<u32>,
    /// What lies ahead are forecasts in its tables. They are read as they are, and later ones run no window again.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub forecasts: Option<bool>,
    /// The inputs for which its SQL gives NULL or a short count where they lack too much. Alerts rely on that. New SQL drops it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub handles_gaps: Option<Vec<String>>,
    /// How long after its window's close a result is kept. 0 is for ever, as by default.
    pub keep_s: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub alert: Option<super::AlertOptions>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct AcceptCounts {
    pub name: String,
    /// The first window whose counts are normal.
    pub from: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Backfill {
    pub name: String,
    pub from: String,
    /// The first window that is not run. By default the one that is open.
    pub to: Option<String>,
    /// Also run the `short_windows` that have any input.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub accept_fewer_rows: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Backfilled {
    /// Those that will run.
    pub windows: Vec<String>,
    /// Those of them that lack something now.
    pub provisional_windows: Vec<String>,
    /// Those that cannot run, and keep the results that they have.
    pub expired_windows: Vec<String>,
    /// Those of `expired_windows` whose table was made again, and may have fewer rows than their results read.
    #[serde(default)]
    pub short_windows: Vec<String>,
}

/// Asks for a schedule's newest result, or a window's.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ResultQuery {
    pub schedule: String,
    pub window: Option<String>,
    /// Accept a result that lacks readings.
    #[serde(default)]
    pub provisional: bool,
    /// A job's ID. Only a result that is newer than this one will do.
    pub after: Option<String>,
    /// How long to wait for one, up to 60,000.
    #[serde(default)]
    pub wait_ms: u64,
    /// Whether to estimate the missing shares. By default yes, but for a final result that was waited for.
    pub shares: Option<bool>,
}

/// Asks what has happened to a schedule's results.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ChangesQuery {
    pub schedule: String,
    /// That of the last answer. Without one, the feed is read from its start.
    pub cursor: Option<String>,
    /// How long to wait if there is nothing new, up to 60,000.
    #[serde(default)]
    pub wait_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Changes {
    /// Oldest first, and 1,000 at most. It is empty once the client has caught up.
    pub changes: Vec<Change>,
    /// For the next request.
    pub cursor: String,
}

/// A window's last change names its result, and says how that stands.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Change {
    pub kind: ChangeKind,
    pub job_id: String,
    pub window: String,
    /// The result lacked something when it was made, or is void.
    pub provisional: bool,
    pub committed_unix_ms: i64,
    /// For what follows this change. Null while a box of release 0.6.0 leads, as is the next.
    pub cursor: Option<String>,
    /// The window had a result before this one.
    pub is_revision: Option<bool>,
    /// It only tells that a table is unconfirmed after a restore or a forced recovery, or has been confirmed. Left out if false.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub of_confirmation: bool,
}

/// Ends the error for the rows of a result that may yet come back with its disks.
pub const WRITTEN_OFF: &str = "was lost, and has been written off: backfill its window";

/// Asks for a result's rows in its own columns, with `window_start`, `provisional` and `missing_share`.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ResultRows {
    /// Of a schedule's job.
    pub id: String,
    /// Marks the rows as provisional even if the job was not, as for a result that is no longer current.
    #[serde(default)]
    pub mark: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum ChangeKind {
    /// The window has a new result.
    Committed,
    /// The window's input is no longer what its result read, or a table of it is unconfirmed.
    Outdated,
    /// The result is known to be wrong, as when it holds a withdrawn file.
    Void,
    /// The input is again what the result read.
    Current,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct RemoveSchedule {
    pub name: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Schedule {
    pub name: String,
    pub sql: String,
    pub tables: Vec<String>,
    pub format: OutputFormat,
    pub from: String,
    pub window_s: u32,
    pub grace_s: f64,
    /// Null for the default.
    pub deadline_s: Option<f64>,
    pub key_column: Option<String>,
    pub count_column: Option<String>,
    pub expected_column: Option<String>,
    pub priority: i32,
    pub lookback_s: u32,
    #[serde(default)]
    pub lookahead_s: u32,
    #[serde(default)]
    pub forecasts: bool,
    /// Null if its author has not said.
    #[serde(default)]
    pub handles_gaps: Option<Vec<String>>,
    /// Null if its results are kept for ever.
    #[serde(default)]
    pub keep_s: Option<u64>,
    /// Why it has no live results, if it has none.
    pub not_live: Option<String>,
    /// Null unless it is an alert.
    pub alert: Option<super::AlertOptions>,
    /// In a listing, the first window whose input has changed, and which only a backfill can run again.
    pub stuck_window: Option<String>,
}

/// A schedule whose SQL may need rows that its jobs do not read, and whose author has not said how far it reaches. Or an
/// alert whose chain does not say when a warning may be cleared.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct UnprovedSchedule {
    pub schedule: String,
    /// It ends with the options that `schedule set` needs.
    pub reason: String,
}

/// A window that needs an operator before it has a right and final result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Trouble {
    pub schedule: String,
    pub window: String,
    /// In words, with what to do.
    pub reason: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct ScheduleResult {
    #[serde(flatten)]
    pub job: Job,
    #[serde(flatten)]
    pub missing: Missing,
}

/// Shares are from 0 to 1, and null where earlier windows give nothing to judge by.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Missing {
    /// Of all that the count column counts. Without one, of all input rows but those of lookup tables.
    pub missing_share: Option<f64>,
    pub key_column: Option<String>,
    pub keys: Vec<KeyShare>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct KeyShare {
    pub key: String,
    pub missing_share: Option<f64>,
}

/// A table of results that made a job provisional.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct IncompleteResults {
    pub table: String,
    pub provisional_windows: Vec<String>,
    /// Those that had no result.
    pub missing_windows: Vec<String>,
}

impl From<(String, ResultGaps)> for IncompleteResults {
    fn from((table, ResultGaps { provisional, missing, unreadable }): (String, ResultGaps)) -> Self {
        let [provisional_windows, missing_windows] =
            [provisional, &missing | &unreadable].map(|windows| windows.iter().map(ToString::to_string).collect());
        Self { table, provisional_windows, missing_windows }
    }
}

//! Requests and answers, as clients see them in JSON. Boxes go by name here, and windows by their start.

mod audit;
mod feeds;
mod live;
mod schedules;
mod upgrade;
mod warnings;

use std::collections::BTreeMap;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
pub use xorcast_job::Phase;
use xorcast_model::Shuffle;
use xorcast_model::engine::OutputFormat;

pub use self::audit::*;
pub use self::feeds::*;
pub use self::live::*;
pub use self::schedules::*;
pub use self::upgrade::*;
pub use self::warnings::*;

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateTable {
    /// One CREATE TABLE statement.
    pub statement: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Table {
    pub name: String,
    pub definition: String,
    pub is_lookup: bool,
    pub window_s: u32,
    pub retention_s: u64,
    /// Tells it from an earlier or later table of its name.
    pub created_at: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct AlterTable {
    /// One ALTER TABLE ... ADD COLUMN or ADD PRIMARY KEY statement.
    pub statement: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct DropTable {
    pub table: String,
    /// With it, the request is safe to repeat.
    pub created_at: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct WindowTotals {
    pub window: String,
    pub input: Totals,
    pub refused_files: u64,
    pub missing_boxes: Vec<String>,
    /// While this stays the same, only withdrawals and corrections take rows from the window.
    pub intact_since: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Totals {
    pub files: u64,
    pub rows: u64,
    /// Compressed, and counted once.
    pub bytes: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Ingest {
    pub table: String,
    /// An `@NAME` is one source through whichever box, and any other belongs to this box. By default `.ingest`.
    pub source: Option<String>,
    /// A lookup table needs none.
    pub window: Option<String>,
    pub files: Vec<Upload>,
    /// For a lookup table: the files replace only the rows that have one of their values in this column.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub merge_on: Option<String>,
    /// For `run` and `bench`, whose one job reads one window: all rows go there, even in a table with a key.
    #[serde(default)]
    #[schemars(skip)]
    pub is_unsplit: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Upload {
    pub name: String,
    /// What the file is called in the box's inbox.
    pub key: String,
    /// The sender knows that the file is not cut short, so its last line needs no end.
    #[serde(default)]
    pub is_whole: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Acknowledged {
    pub name: String,
    pub rows: u64,
    /// False if the cluster had it already.
    pub is_new: bool,
    /// Another file of the window that has the same bytes. Both count.
    pub same_as: Option<String>,
    /// The file's columns that the table does not have, and that were not stored.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unread_columns: Vec<String>,
    /// A warning, if lines above its header were skipped that have the cells of a row.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub doubtful_titles: Option<String>,
    /// The rows that were not stored: those that `bad_rows_percent` allows and, in a table with a key, those whose time is in no plausible window.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub set_aside_rows: Option<u64>,
    /// For a lookup table that had a version: the rows that this load has taken the place of. Only its first file says so.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replaced_rows: Option<u64>,
    /// Likewise after a merge, the rows that it has left as they were.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kept_rows: Option<u64>,
    /// Its source has come to owe a receipt for every window.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub starts_debt: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Stage {
    pub table: String,
    /// The same bytes from one source count once. By default `@load`.
    pub source: Option<String>,
    pub files: Vec<Upload>,
    /// Needed for CSV that is spelled as an output, if the table's options would change an output's values.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub values: Option<Values>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Values {
    /// The table's options say how to read them.
    AsInFiles,
    /// They are an output's, and are stored as they are.
    AsInQueries,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Load {
    pub table: String,
    pub files: Vec<StagedFile>,
    /// The withdrawn files of their source whose place they take, each by its name or 8 or more digits of its SHA-256.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replaces: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct StagedFile {
    pub node: String,
    /// That of its upload.
    pub key: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Submit {
    pub job_id: String,
    pub sql: String,
    /// Their starts, such as `2027-01-05T10:15Z`.
    #[serde(default)]
    pub windows: Vec<String>,
    /// With `to`: also every window that starts in [from, to). These may be empty.
    pub from: Option<String>,
    pub to: Option<String>,
    #[serde(default)]
    pub format: OutputFormat,
    /// The faulty boxes to survive. By default the cluster's limit.
    pub s: Option<u16>,
    #[serde(default)]
    pub shuffle: Shuffle,
    /// How long the job may wait for boxes that are away. By default 300.
    pub deadline_s: Option<f64>,
    /// Accept windows that are not complete.
    #[serde(default)]
    pub provisional: bool,
    /// Your word that the ID has never been used. A grid that has lost jobs needs it for windows from before that loss.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub new_id: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Sql {
    /// One SELECT, DESCRIBE or SHOW TABLES.
    pub sql: String,
    /// Without these, `from` or `to`, the bounds in WHERE choose the windows.
    #[serde(default)]
    pub windows: Vec<String>,
    /// The first window.
    pub from: Option<String>,
    /// The first window that is left out.
    pub to: Option<String>,
    #[serde(default)]
    pub format: OutputFormat,
    /// Accept windows that are not complete.
    #[serde(default)]
    pub provisional: bool,
    /// The same request with the same key is the same query, so it is safe to repeat.
    pub key: Option<String>,
    /// Has `/v1/sql` refuse a query that would need a job.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub only_if_small: bool,
}

/// How the one notice begins that leaves an answer as complete as it will ever be.
pub const GIVEN_UP_NOTICE: &str = "an operator has given up readings of";

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct StartedQuery {
    pub job: Job,
    /// What the reader of the answer should know.
    pub notices: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum JobState {
    Running,
    Committed,
    Failed,
    Cancelled,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Job {
    pub job_id: String,
    pub state: JobState,
    /// How far a running job has come, if its coordinator could be asked.
    pub phase: Option<Phase>,
    /// Why it failed, or who cancelled it.
    pub reason: Option<String>,
    pub sql: String,
    pub windows: Vec<String>,
    pub format: OutputFormat,
    pub s: u16,
    pub shuffle: Shuffle,
    pub attempt: u32,
    pub submitted_by: String,
    pub submitted_unix_ms: i64,
    pub ended_unix_ms: Option<i64>,
    /// By table.
    pub input: BTreeMap<String, Totals>,
    /// The input is known to be incomplete.
    pub provisional: bool,
    pub missing_boxes: Vec<String>,
    pub refused_files: Vec<RefusedFile>,
    pub left_out_segments: Vec<u16>,
    /// Of other segments.
    #[serde(default)]
    pub left_out_files: Vec<LeftOutFile>,
    pub missing_sources: Vec<MissingSource>,
    /// Nobody vouches for these.
    pub tables_without_sources: Vec<String>,
    /// Some of their input had expired.
    pub expired_windows: Vec<String>,
    /// No operator had confirmed these since a restore or a forced recovery.
    #[serde(default)]
    pub unconfirmed_tables: Vec<String>,
    /// In words, what else it may lack.
    #[serde(default)]
    pub doubts: Vec<String>,
    /// If it has these, it read every window that starts in `[input_from, input_to)`.
    pub input_from: Option<String>,
    pub input_to: Option<String>,
    pub incomplete_results: Vec<IncompleteResults>,
    /// Acknowledged for its windows since it was pinned. Null if a forced recovery has lost what would tell.
    pub later_rows: Option<u64>,
    /// It holds rows of a file that has been withdrawn since, so its output is wrong.
    #[serde(default)]
    pub withdrawn_input: bool,
    /// It is a roll-up, and a result that it read has been revised since.
    #[serde(default)]
    pub revised_input: bool,
    /// What it read is not what its windows have now, or a table of it has been unconfirmed since.
    pub outdated: bool,
    /// An operator has given up readings of these boxes, so even a final result may lack some.
    pub given_up_boxes: Vec<String>,
    /// Rows that differ from the one that counted under their `PRIMARY KEY` and version.
    pub conflicting_rows: u64,
    /// Rows of its files whose time is in no plausible window. Not known if one of its several windows has ever expired.
    pub set_aside_rows: Option<u64>,
    pub schedule: Option<String>,
    pub output_bytes: Option<u64>,
    /// The boxes that hold the output or, if it has several parts, any of them.
    pub output_copies: Vec<String>,
    /// Its schedule no longer keeps it.
    #[serde(default)]
    pub output_expired: bool,
    /// By phase.
    pub seconds: BTreeMap<String, f64>,
    pub bytes: BTreeMap<String, u64>,
    pub counts: BTreeMap<String, u64>,
    pub timeline: Vec<Event>,
    /// Give this as `before` to list older jobs.
    pub position: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct LeftOutFile {
    pub table: String,
    pub window: String,
    pub node: String,
    pub name: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Event {
    pub at_s: f64,
    pub kind: String,
    pub boxes: Vec<String>,
    pub detail: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Explain {
    pub sql: String,
    #[serde(default)]
    pub windows: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Explanation {
    pub text: String,
}

/// The grid as one box sees it.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Status {
    pub name: String,
    pub leader: Option<String>,
    /// Why the log does not serve, and what to do about it.
    pub log_obstacle: Option<String>,
    /// Whether that stays so unless a box returns or an operator acts.
    pub log_needs_operator: bool,
    /// Whether it is a forced recovery that is taking back results, and ends by itself.
    #[serde(default)]
    pub log_is_recovering: bool,
    /// For how long this box has done without the log. It then acknowledges nothing, and gives only live results.
    #[serde(default)]
    pub adrift_s: Option<u64>,
    /// The segments of which it can reach no box.
    #[serde(default)]
    pub dark_segments: Vec<u16>,
    pub faults_max: u8,
    pub boxes: Vec<BoxStatus>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct BoxStatus {
    pub name: String,
    pub segment: u16,
    pub is_up: bool,
    pub is_voter: bool,
    /// It is up, but has lately missed a fifth or more of its roll calls.
    pub loses_packets: bool,
}

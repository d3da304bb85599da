//! The boxes that feed a table, what they failed to deliver, and how long the rest is kept.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use xorcast_catalog::Source;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct RefusedFile {
    pub node: String,
    pub window: String,
    pub name: String,
    pub reason: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SetRetention {
    pub table: String,
    pub retention_s: u64,
}

/// One source of a table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Feed {
    pub node: String,
    /// A folder inside the table's, `.` for the table's own, or `.ingest` for files that are pushed.
    pub source: String,
    /// The last window for which it has sent a receipt.
    pub marked_through: Option<String>,
    /// Each keeps its windows provisional.
    pub gaps: Vec<Gap>,
}

impl Feed {
    pub fn label(&self) -> String {
        Source::describe(&self.node, &self.source)
    }
}

/// A source whose receipts and files did not agree when a job was pinned.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct MissingSource {
    pub table: String,
    pub window: String,
    pub node: String,
    pub source: String,
    pub lacks_receipt: bool,
    pub reason: String,
}

impl MissingSource {
    pub fn label(&self) -> String {
        Source::describe(&self.node, &self.source)
    }
}

/// A closed window for which a source's receipts and files do not agree.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Gap {
    pub from: String,
    pub to: String,
    /// It is before the source's first receipt, so there is nothing to mend.
    pub is_initial: bool,
    pub reason: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct DeclareLost {
    pub table: String,
    pub node: String,
    /// By default, all the box's sources.
    pub source: Option<String>,
    /// By default, every window that has closed.
    pub window: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct StartFeeding {
    pub table: String,
    pub node: String,
    /// By default, the table's own folder.
    pub source: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct StopFeeding {
    pub table: String,
    pub node: String,
    /// By default, all the box's sources.
    pub source: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Withdraw {
    pub table: String,
    pub node: String,
    pub window: String,
    /// Its name, or at least 8 digits of its SHA-256.
    pub file: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SendReceipt {
    pub table: String,
    pub window: String,
    /// The output of `sha256sum`, or `none`.
    pub text: String,
    /// When the receipt was written, by the sender's clock. It is refused if that clock had ended the window early.
    pub written_unix_ms: Option<i64>,
    /// The same clock's time now. A receipt with neither date is refused while its window is open.
    pub sent_unix_ms: Option<i64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct DismissRefusals {
    pub table: String,
    pub window: String,
    /// No other file repeats the rows of refused files that still count, and no file is a copy.
    #[serde(default)]
    pub keep_rows: bool,
}

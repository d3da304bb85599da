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

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct HandOver {
    pub node: String,
}

/// One source of a table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Feed {
    /// Its box. For an `@NAME`, the last that it came through, or empty before its first word.
    pub node: String,
    /// An `@NAME`, a folder inside the table's, `.` for the table's own, or `.ingest` for files pushed without a source.
    pub source: String,
    /// It owes nothing, but its files hold a window back.
    pub is_stopped: bool,
    /// It is a folder that is not announced and has had no receipt, so its files are left alone.
    pub is_undecided: bool,
    /// The last window for which it has sent a receipt.
    pub marked_through: Option<String>,
    /// Each keeps its windows provisional.
    pub gaps: Vec<Gap>,
    /// This entry only says that `node` holds rows of the source's stream, which nothing else has. The source has another.
    #[serde(default)]
    pub is_holder: bool,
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
    /// The first of its files that are flawed, or may be copies. Each must be withdrawn or kept.
    pub files_in_doubt: Vec<FileInDoubt>,
    /// The name of a loaded file that was withdrawn, and whose place no other has taken.
    #[serde(default)]
    pub withdrawn_load: Option<String>,
    /// It waits for a box that is down, cut off or no longer in the grid, and ends by itself if that comes back.
    #[serde(default)]
    pub is_box_away: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct FileInDoubt {
    pub name: String,
    /// The first 32 digits.
    pub sha256: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct DeclareLost {
    pub table: String,
    /// A source that starts with `@` needs none.
    pub node: Option<String>,
    /// By default, all the box's own sources, and no `@NAME`.
    pub source: Option<String>,
    /// By default, every window that has closed.
    pub window: Option<String>,
    /// A withdrawn load of the source, by its name or 8 or more digits of its SHA-256. Only its rows are given up.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub file: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct StartFeeding {
    pub table: String,
    /// A source that starts with `@` needs none.
    pub node: Option<String>,
    /// By default, the table's own folder.
    pub source: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct StopFeeding {
    pub table: String,
    /// A source that starts with `@` needs none.
    pub node: Option<String>,
    /// By default, all the box's own sources, and no `@NAME`.
    pub source: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Withdraw {
    pub table: String,
    /// A source that starts with `@` needs none.
    pub node: Option<String>,
    /// By default, any whose files came through the box.
    pub source: Option<String>,
    pub window: String,
    /// Its name, or at least 8 digits of its SHA-256.
    pub file: String,
    /// Take it out though its copies have been withdrawn, so that none of its rows stay.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub last_copy: bool,
}

/// A file that a withdrawal or a dismissal has changed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct SettledFile {
    /// As `table feeds` shows it.
    pub source: String,
    pub name: String,
    /// Its first half.
    pub sha256: String,
    pub rows: u64,
    /// Its rows count. Otherwise results do without them.
    pub is_kept: bool,
}

/// A time of a table that is fed by loads.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct LoadSpan {
    pub table: String,
    pub from: String,
    /// The first window to leave out.
    pub to: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SendReceipt {
    pub table: String,
    /// As for its files.
    pub source: Option<String>,
    pub window: String,
    /// The output of `sha256sum`, or `none`.
    pub text: String,
    /// When the receipt was written, by the sender's clock. It is refused if that clock had ended the window early.
    pub written_unix_ms: Option<i64>,
    /// The same clock's time now. A receipt with neither date is refused while its window is open.
    pub sent_unix_ms: Option<i64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct DismissRefusals {
    pub table: String,
    pub window: String,
    /// The rows of flawed files and of equal files count: none has come twice.
    #[serde(default)]
    pub keep_rows: bool,
    /// Only this box's files. Without it, `source` or `all_nodes`, the files must all be of one source.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub node: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub source: Option<String>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub all_nodes: bool,
    /// Only this file: its name, or at least 8 digits of its SHA-256.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub file: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct WriteOff {
    pub table: String,
    pub segment: u16,
    /// By default, every window, newest first.
    pub window: Option<String>,
    /// The last answer's `continue_before`.
    pub before: Option<String>,
    /// Also give up the files that boxes which are down may still have.
    #[serde(default)]
    pub accept_loss: bool,
}

/// A file counts once for each of its windows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct WrittenOff {
    pub files: u64,
    pub rows: u64,
    pub windows: Vec<String>,
    /// They cannot be read now, and were kept, since boxes that are down may have them.
    pub files_out_of_reach: u64,
    /// Outputs and volumes of old results, of any table, that `doctor` and backups no longer miss.
    #[serde(default)]
    pub results: u64,
    /// Earlier windows have not been looked at. Ask again, with this as `before`.
    pub continue_before: Option<String>,
}

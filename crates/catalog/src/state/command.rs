//! What can be written to the log, and what comes of it.
//!
//! These types are a stored format: add variants at the end, and never reorder fields.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use xorcast_model::{JobError, JobStats, NodeId, Object, ObjectId, Output, Window};

use super::{File, Gaps, Job, Owner, RecoveryChange, RefusedFile, Schedule, Span, SpoolLife, Submission};

/// Who asked, and when by the clock of the box that they asked.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub who: String,
    pub unix_ms: i64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    /// The same definition again changes nothing.
    CreateTable {
        name: String,
        definition: String,
        is_lookup: bool,
        by: Stamp,
    },
    /// Also drops its files. Refused while a running job reads it.
    DropTable {
        name: String,
        by: Stamp,
    },
    /// The same box, name and content again is [`Applied::Unchanged`]. So is a retry, whose objects are listed:
    /// only `State::unlisted` says what may be deleted.
    AddFile {
        table: String,
        window: Window,
        file: File,
        unix_ms: i64,
    },
    /// Replaces a lookup table's rows for jobs submitted from now on, unless the contents are the current ones.
    LoadLookup {
        table: String,
        files: Vec<File>,
        by: Stamp,
    },
    /// Moves an object after repair, if it is still where `old` says.
    ReplaceObject {
        owner: Owner,
        old: Object,
        new: Object,
    },
    /// Pins a new job's input, returns the job that has this ID, or tries a failed or cancelled one again.
    Submit(Submission),
    /// The first commit is the only one. A later one gets the first one's job.
    Commit {
        job: String,
        attempt: u32,
        output: Output,
        stats: JobStats,
        unix_ms: i64,
    },
    Fail {
        job: String,
        attempt: u32,
        error: JobError,
        unix_ms: i64,
    },
    /// A job that has already ended stays as it is.
    Cancel {
        job: String,
        by: Stamp,
    },
    /// From window `from` on, no result is final without this box's mark. Logs from before `OpenSpool` have it.
    StartFeeding {
        table: String,
        node: NodeId,
        from: Window,
    },
    StopFeeding {
        table: String,
        node: NodeId,
        by: Stamp,
    },
    /// The box has delivered all that it has for every window that starts at or before `through`, but for `refused`.
    Mark {
        table: String,
        node: NodeId,
        through: Window,
        refused: Vec<RefusedFile>,
        unix_ms: i64,
    },
    /// A refused file keeps its window from being final until a file of its name is added, or until this.
    DismissRefusals {
        table: String,
        window: Window,
        by: Stamp,
    },
    /// `None` removes it.
    SetSchedule {
        name: String,
        schedule: Option<Schedule>,
        by: Stamp,
    },
    /// `None` returns the table to the default.
    SetRetention {
        table: String,
        retention_s: Option<u64>,
        by: Stamp,
    },
    /// Drops each window that has had no new file for its table's retention, and each lookup version that was
    /// replaced that long ago, unless a running job reads it.
    Expire {
        now_unix_ms: i64,
        default_retention_s: u64,
    },
    /// Compare and swap. A setting that does not exist has version 0.
    SetSetting {
        name: String,
        replaces_version: u64,
        value: Vec<u8>,
        by: Stamp,
    },
    /// Records in the audit trail something that changes nothing here, such as an export.
    Note {
        what: String,
        by: Stamp,
    },
    /// Bars those of these objects that nothing lists from ever being listed, so that their keepers may delete them.
    /// A box that was paused between storing an object and listing it then has to store it again.
    Condemn {
        ids: Vec<ObjectId>,
    },
    /// All of a refused file has now been added, so it no longer counts against any window.
    Mended {
        table: String,
        node: NodeId,
        name: String,
    },
    /// A box begins or goes on feeding a table, and from now on its readings must have no gaps.
    OpenSpool {
        table: String,
        node: NodeId,
        window_s: u32,
        life: SpoolLife,
        by: Stamp,
    },
    /// As `AddFile`, with the time that its rows cover.
    AddSpooledFile {
        table: String,
        window: Window,
        file: File,
        spans: Vec<Span>,
        unix_ms: i64,
    },
    /// The box's collector says that this window has no gap, and all its files have been added.
    NoteMarker {
        table: String,
        node: NodeId,
        window: Window,
    },
    /// The gaps that a box has now, or their parts in one window, no longer keep results from being final.
    DeclareLost {
        table: String,
        node: NodeId,
        window: Option<Window>,
        by: Stamp,
    },
    /// Of the boxes that have not been heard from, those `without` a folder do not feed the table, and the rest do.
    RollCall {
        table: String,
        presumed: BTreeSet<NodeId>,
        without: BTreeSet<NodeId>,
    },
    /// From here on, a lost spool puts in doubt every second that it had not vouched for. 0.2.0 cannot read this entry.
    AdoptDoubts,
    Recovery(RecoveryChange),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Applied {
    Changed,
    /// It was so already.
    Unchanged,
    /// The job after a `Submit`, `Commit`, `Fail` or `Cancel`.
    Job(Box<Job>),
    Condemned(Vec<ObjectId>),
}

impl Applied {
    pub fn into_job(self) -> Option<Job> {
        match self {
            Self::Job(job) => Some(*job),
            _ => None,
        }
    }
}

/// A refused command changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("there is no table {0:?}")]
    NoTable(String),
    #[error("table {0:?} already exists, with another definition")]
    TableExists(String),
    #[error("job {job:?} is reading table {table:?}")]
    TableInUse { table: String, job: String },
    #[error("{0:?} is a lookup table: it is loaded whole, not in windows")]
    IsLookup(String),
    #[error("{0:?} is not a lookup table: its files belong to windows")]
    NotLookup(String),
    #[error("lookup table {0:?} has not been loaded")]
    NotLoaded(String),
    #[error("{node} already delivered a file {name:?} for window {window}, with other content")]
    FileDiffers { node: NodeId, window: Window, name: String },
    #[error("the object has moved or expired")]
    ObjectMoved,
    #[error("window {0} is empty")]
    EmptyWindow(Window),
    #[error("the input is not complete: {0}")]
    Incomplete(Gaps),
    #[error("job ID {0:?} is taken by a different job")]
    JobIdTaken(String),
    #[error("there is no job {0:?}")]
    NoJob(String),
    #[error("the input of job {0:?} has expired")]
    InputExpired(String),
    #[error("{node} does not feed table {table:?}")]
    NotFeeding { table: String, node: NodeId },
    #[error("setting {name:?} has changed: it is at version {version}")]
    SettingChanged { name: String, version: u64 },
    #[error("{0}")]
    Invalid(String),
    #[error("it was stored too long ago and has been swept: store it again")]
    Swept,
}

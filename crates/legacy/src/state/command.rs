//! What can be written to the log, and what comes of it.
//!
//! These types are a stored format: add variants at the end, and never reorder fields. Commands marked "Old" are in
//! logs of 0.3.0 and earlier. They are replayed by [`super::v1`], and never written.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use xorcast_model::{JobError, JobStats, NodeId, Object, ObjectId, Output, Window};

use super::v1::{self, Span, SpoolLife};
use super::{
    Delivered, File, Gaps, Intake, Job, Owner, RecoveryChange, RefusedFile, Schedule, ScheduleChange, Submission,
};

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
    /// Old.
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
    /// Old.
    SubmitV1(v1::Submission),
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
    /// Old.
    StartFeeding {
        table: String,
        node: NodeId,
        from: Window,
    },
    /// Old.
    StopFeeding {
        table: String,
        node: NodeId,
        by: Stamp,
    },
    /// Old.
    Mark {
        table: String,
        node: NodeId,
        through: Window,
        refused: Vec<RefusedFile>,
        unix_ms: i64,
    },
    /// Old.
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
    /// Old.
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
    /// Old.
    Mended {
        table: String,
        node: NodeId,
        name: String,
    },
    /// Old.
    OpenSpool {
        table: String,
        node: NodeId,
        window_s: u32,
        life: SpoolLife,
        by: Stamp,
    },
    /// Old.
    AddSpooledFile {
        table: String,
        window: Window,
        file: File,
        spans: Vec<Span>,
        unix_ms: i64,
    },
    /// Old.
    NoteMarker {
        table: String,
        node: NodeId,
        window: Window,
    },
    /// Old.
    DeclareLost {
        table: String,
        node: NodeId,
        window: Option<Window>,
        by: Stamp,
    },
    /// Old.
    RollCall {
        table: String,
        presumed: BTreeSet<NodeId>,
        without: BTreeSet<NodeId>,
    },
    /// Old.
    AdoptDoubts,
    Recovery(RecoveryChange),
    Schedules(ScheduleChange),
    Intake {
        table: String,
        intake: Intake,
    },
    /// Pins a new job's input, returns the job that has this ID, or tries a failed or cancelled one again.
    Submit(Submission),
    /// Dates the input that has come since the last such command. With a retention, it also drops each window that has
    /// had nothing new for that long, and each lookup version that was replaced that long ago, unless a job needs it.
    Age {
        agreed_unix_ms: i64,
        default_retention_s: Option<u64>,
    },
    /// A file that is about to be listed under `window` has rows of other windows.
    NoteSpills {
        table: String,
        window: Window,
        spills: super::Spills,
    },
    /// Drops those of these queries that have ended, with their outputs.
    ForgetQueries {
        ids: Vec<String>,
    },
    ChangeTable {
        name: String,
        created_at: super::Position,
        change: super::TableChange,
        by: Stamp,
    },
    /// As `Age` with a retention, but these windows stay.
    AgeSparing {
        agreed_unix_ms: i64,
        default_retention_s: u64,
        spared: super::Spared,
    },
    /// The same files, stored anew, take the place of a version that is lost.
    RestoreLookup {
        table: String,
        version: super::Position,
        files: Vec<File>,
    },
    /// An operator's change, asked for when the log was at `seen`. It is refused if it has been overtaken since.
    AsOf {
        seen: super::Position,
        change: Box<Command>,
    },
    /// These boxes, and no others, have fed tables and left the grid.
    Departed(BTreeSet<NodeId>),
}

impl Command {
    pub fn as_of(self, seen: super::Position) -> Self {
        Self::AsOf { seen, change: Box::new(self) }
    }

    /// Without its condition.
    pub fn change(&self) -> &Self {
        if let Self::AsOf { change, .. } = self { change } else { self }
    }

    pub(super) fn is_since_receipts(&self) -> bool {
        matches!(
            self,
            Self::Recovery(_) | Self::Schedules(_) | Self::Intake { .. } | Self::Submit(_) | Self::Age { .. }
        )
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Applied {
    Changed,
    /// It was so already.
    Unchanged,
    /// The job after a `Submit`, `Commit`, `Fail` or `Cancel`.
    Job(Box<Job>),
    Condemned(Vec<ObjectId>),
    Delivered(Delivered),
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
    #[error("this box already delivered a file {name:?} for window {window}, with other content")]
    FileDiffers { node: NodeId, window: Window, name: String },
    #[error("the object has moved or expired")]
    ObjectMoved,
    #[error("window {0} is empty")]
    EmptyWindow(Window),
    /// Old snapshots remember it for retries.
    #[error("the input is not complete")]
    IncompleteV1(v1::Gaps),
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
    #[error("the input is not complete: {0}")]
    Incomplete(Box<Gaps>),
    #[error("the input of window {0} has expired")]
    WindowExpired(Window),
    #[error("an operator has withdrawn a file with these bytes")]
    Withdrawn,
    #[error("schedule {schedule:?} reads table {table:?}")]
    TableScheduled { table: String, schedule: String },
    #[error(
        "it has the same rows as {original:?} from another folder of this box, or from a box that has left, so they would \
         count twice. Keep archives outside the spool"
    )]
    Copy { original: String },
    #[error("another request of this kind came in between, so this one did nothing: ask again")]
    Overtaken,
}

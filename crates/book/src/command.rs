//! What can be written to the log, and what comes of it.

use std::collections::BTreeSet;

use minicbor::{Decode, Encode};
use xorcast_input::{self as input, Delivered, Position, Stamp};
use xorcast_model::{Digest, JobError, JobStats, NodeId, Object, ObjectId, Output, Window};

use crate::{Batch, Caution, Gaps, Job, Owner, Reach, Schedule, Submission, Volume, Yardstick};

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[cbor(flat)]
pub enum Command {
    #[n(0)]
    Input(#[n(0)] input::Command),
    /// Pins a new job's input, returns the job that has this ID, or tries a failed or cancelled one again.
    #[n(1)]
    Submit(#[n(0)] Submission),
    /// The first commit is the only one. A later one gets the first one's job.
    #[n(2)]
    Commit {
        #[n(0)]
        job: String,
        #[n(1)]
        attempt: u32,
        #[n(2)]
        output: Output,
        #[n(3)]
        stats: JobStats,
        #[n(4)]
        unix_ms: i64,
        #[n(5)]
        yardstick: Option<Box<Yardstick>>,
    },
    #[n(3)]
    Fail {
        #[n(0)]
        job: String,
        #[n(1)]
        attempt: u32,
        #[n(2)]
        error: JobError,
        #[n(3)]
        unix_ms: i64,
    },
    /// A job that has already ended stays as it is.
    #[n(4)]
    Cancel {
        #[n(0)]
        job: String,
        #[n(1)]
        by: Stamp,
    },
    /// Drops those of these queries that have ended, with their outputs.
    #[n(5)]
    ForgetQueries {
        #[n(0)]
        ids: Vec<String>,
    },
    #[n(6)]
    Schedules(#[n(0)] ScheduleChange),
    /// Moves an object after repair, if it is still where `old` says.
    #[n(7)]
    ReplaceObject {
        #[n(0)]
        owner: Owner,
        #[n(1)]
        old: Object,
        #[n(2)]
        new: Object,
    },
    /// Bars those of these objects that nothing lists from ever being listed, so that their keepers may delete them.
    /// A box that was paused between storing an object and listing it then has to store it again.
    #[n(8)]
    Condemn {
        #[n(0)]
        ids: Vec<ObjectId>,
    },
    /// Compare and swap. A setting that does not exist has version 0.
    #[n(9)]
    SetSetting {
        #[n(0)]
        name: String,
        #[n(1)]
        replaces_version: u64,
        #[cbor(n(2), with = "minicbor::bytes")]
        value: Vec<u8>,
        #[n(3)]
        by: Stamp,
    },
    /// Records in the audit trail something that changes nothing here, such as an export.
    #[n(10)]
    Note {
        #[n(0)]
        what: String,
        #[n(1)]
        by: Stamp,
    },
    #[n(11)]
    Recovery(#[n(0)] RecoveryChange),
    /// An operator's change, asked for when the log was at `seen`. It is refused if it has been overtaken since.
    #[n(12)]
    AsOf {
        #[n(0)]
        seen: Position,
        #[n(1)]
        change: Box<Command>,
        /// See [`Command::asked_at`].
        #[n(2)]
        asked_at: Option<Position>,
    },
    /// Its members are read from it from now on, and what had them before is freed. It gets its ID here.
    #[n(20)]
    AddVolume(#[n(0)] Volume),
    /// Frees the outputs of some earlier windows, if the schedule still has a limit on what it keeps.
    #[n(21)]
    ExpireResults {
        #[n(0)]
        schedule: String,
        #[n(1)]
        before: Window,
    },
    #[n(22)]
    CommitBatch(#[n(0)] Batch),
    /// From cluster version 3 on.
    #[n(23)]
    Normal {
        #[n(0)]
        schedule: String,
        #[n(1)]
        change: crate::NormalChange,
    },
    /// Goes on with the results that earlier entries have reached, and had no time to review. From cluster version 4 on.
    #[n(24)]
    Review,
    #[n(30)]
    Restore(#[n(0)] crate::RestoreStep),
    /// From cluster version 3 on. It is refused unless that version is the present one.
    #[n(31)]
    Backdate(#[n(0)] crate::Backdating),
    /// Begins the epoch, if this is the first change that is handed in for it. From cluster version 4 on.
    #[n(32)]
    HandIn {
        #[n(0)]
        epoch: u64,
        #[n(1)]
        change: RecoveryChange,
    },
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[cbor(flat)]
pub enum ScheduleChange {
    /// Without a priority, a schedule keeps the one that it has. `columns` are those of its table of results.
    #[n(0)]
    Set {
        #[n(0)]
        name: String,
        #[n(1)]
        schedule: Schedule,
        #[n(2)]
        priority: Option<i32>,
        #[n(3)]
        reach: Reach,
        #[n(4)]
        columns: Vec<String>,
        #[n(5)]
        by: Stamp,
    },
    /// Also cancels its running jobs and its backfills.
    #[n(1)]
    Remove {
        #[n(0)]
        name: String,
        #[n(1)]
        by: Stamp,
    },
    /// The next job of each of these windows takes the schedule's present SQL and the present tables.
    #[n(2)]
    Backfill {
        #[n(0)]
        name: String,
        #[n(1)]
        windows: BTreeSet<Window>,
        #[n(2)]
        by: Stamp,
    },
    /// Does nothing if a schedule or a table has changed since the state at `seen`, from which it was worked out.
    #[n(3)]
    Submit {
        #[n(0)]
        submission: Submission,
        #[n(1)]
        seen: Position,
    },
}

/// What boxes hand in of the entries that a forced recovery gave up.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[cbor(flat)]
pub enum RecoveryChange {
    /// Committed jobs, and the IDs of jobs that may have committed.
    #[n(0)]
    Restore {
        #[n(0)]
        committed: Vec<Job>,
        #[n(1)]
        started: Vec<String>,
    },
    /// It counts once for each key.
    #[n(1)]
    Recall {
        #[n(0)]
        key: Digest,
        #[n(1)]
        caution: Caution,
    },
    /// The entries may have told of sources on these boxes. It counts once for each key.
    #[n(2)]
    CallTheRoll {
        #[n(0)]
        key: Digest,
        #[n(1)]
        grid: BTreeSet<NodeId>,
    },
    /// With the jobs that were read from it.
    #[n(3)]
    RestoreVolume {
        #[n(0)]
        volume: Volume,
        #[n(1)]
        jobs: Vec<Job>,
    },
    /// Streams may have been written to until this time, through any of these boxes. It counts once for each key.
    #[n(4)]
    Distrust {
        #[n(0)]
        key: Digest,
        #[n(1)]
        grid: BTreeSet<NodeId>,
        #[n(2)]
        unix_ms: i64,
        /// So many boxes are away or wiped that a job may be known to none of the others.
        #[n(3)]
        may_lack_ids: bool,
    },
}

impl From<input::Command> for Command {
    fn from(command: input::Command) -> Self {
        Self::Input(command)
    }
}

impl Command {
    pub fn as_of(self, seen: Position) -> Self {
        Self::AsOf { seen, change: Box::new(self), asked_at: None }
    }

    /// Without its condition.
    pub fn change(&self) -> &Self {
        if let Self::AsOf { change, .. } = self { change } else { self }
    }

    /// Whether a repeat can simply be applied again, so that the log need not remember the first one's verdict.
    pub fn is_idempotent(&self) -> bool {
        match self.change() {
            Self::Input(command) => command.is_idempotent(),
            other => matches!(other, Self::ReplaceObject { .. } | Self::Condemn { .. } | Self::ForgetQueries { .. }),
        }
    }

    /// The job that is its verdict.
    pub fn job_id(&self) -> Option<&str> {
        match self.change() {
            Self::Submit(submission) | Self::Schedules(ScheduleChange::Submit { submission, .. }) => {
                Some(&submission.id)
            }
            Self::Commit { job, .. } | Self::Fail { job, .. } | Self::Cancel { job, .. } => Some(job),
            _ => None,
        }
    }

    pub fn is_input(&self) -> bool {
        matches!(self.change(), Self::Input(input::Command::Intake { .. } | input::Command::LoadLookup { .. }))
    }
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[cbor(flat)]
pub enum Applied {
    #[n(0)]
    Changed,
    /// It was so already.
    #[n(1)]
    Unchanged,
    /// The job after a `Submit`, `Commit`, `Fail` or `Cancel`.
    #[n(2)]
    Job(#[n(0)] Box<Job>),
    #[n(3)]
    Condemned(#[n(0)] Vec<ObjectId>),
    #[n(4)]
    Delivered(#[n(0)] Delivered),
    /// The folders of a spool whose files may be taken.
    #[n(5)]
    Sources(#[n(0)] BTreeSet<String>),
    /// The ID of a new one.
    #[n(20)]
    Volume(#[n(0)] Position),
}

impl From<input::Applied> for Applied {
    fn from(applied: input::Applied) -> Self {
        match applied {
            input::Applied::Changed => Self::Changed,
            input::Applied::Unchanged => Self::Unchanged,
            input::Applied::Delivered(delivered) => Self::Delivered(delivered),
            input::Applied::Sources(folders) => Self::Sources(folders),
        }
    }
}

impl Applied {
    pub fn into_job(self) -> Option<Job> {
        if let Self::Job(job) = self { Some(*job) } else { None }
    }
}

/// A refused command changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, thiserror::Error)]
#[cbor(flat)]
pub enum Refusal {
    #[error("{0}")]
    #[n(0)]
    Invalid(#[n(0)] String),
    #[error("there is no table {0:?}")]
    #[n(1)]
    NoTable(#[n(0)] String),
    #[error("it was stored too long ago and has been swept: store it again")]
    #[n(2)]
    Swept,
    #[error("the object has moved or expired")]
    #[n(3)]
    ObjectMoved,
    /// Any but the four above, which jobs can meet too.
    #[error(transparent)]
    #[n(4)]
    Input(#[n(0)] input::Refusal),
    #[error("another request of this kind came in between, so this one did nothing: ask again")]
    #[n(5)]
    Overtaken,
    #[error("job {job:?} is reading table {table:?}")]
    #[n(6)]
    TableInUse {
        #[n(0)]
        table: String,
        #[n(1)]
        job: String,
    },
    #[error("schedule {schedule:?} reads table {table:?}")]
    #[n(7)]
    TableScheduled {
        #[n(0)]
        table: String,
        #[n(1)]
        schedule: String,
    },
    #[error("lookup table {0:?} has not been loaded")]
    #[n(8)]
    NotLoaded(#[n(0)] String),
    #[error("window {0} is empty")]
    #[n(9)]
    EmptyWindow(#[n(0)] Window),
    #[error("the input of window {0} has expired")]
    #[n(10)]
    WindowExpired(#[n(0)] Window),
    #[error("the input is not complete: {0}")]
    #[n(11)]
    Incomplete(#[n(0)] Box<Gaps>),
    #[error("job ID {0:?} is taken by a different job")]
    #[n(12)]
    JobIdTaken(#[n(0)] String),
    #[error("there is no job {0:?}")]
    #[n(13)]
    NoJob(#[n(0)] String),
    #[error("the input of job {0:?} has expired")]
    #[n(14)]
    InputExpired(#[n(0)] String),
    #[error("setting {name:?} has changed: it is at version {version}")]
    #[n(15)]
    SettingChanged {
        #[n(0)]
        name: String,
        #[n(1)]
        version: u64,
    },
    /// The job would be final. It is taken once the leader has asked those boxes. From version 3 on.
    #[error("the boxes without a folder for table {0:?} have yet to say that they still have none: try again")]
    #[n(16)]
    RollNotCalled(#[n(0)] String),
}

impl From<input::Refusal> for Refusal {
    fn from(refusal: input::Refusal) -> Self {
        match refusal {
            input::Refusal::Invalid(reason) => Self::Invalid(reason),
            input::Refusal::NoTable(name) => Self::NoTable(name),
            input::Refusal::Swept => Self::Swept,
            input::Refusal::ObjectMoved => Self::ObjectMoved,
            other => Self::Input(other),
        }
    }
}

pub(crate) type Verdict = Result<Applied, Refusal>;

pub(crate) fn changed(did_change: bool) -> Verdict {
    Ok(if did_change { Applied::Changed } else { Applied::Unchanged })
}

pub(crate) fn check_name(what: &str, name: &str) -> Result<(), Refusal> {
    if name.is_empty() || name.len() > input::NAME_BYTES_MAX {
        return Err(Refusal::Invalid(format!("{what} must have 1 to {} bytes", input::NAME_BYTES_MAX)));
    }
    Ok(())
}

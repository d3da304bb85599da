//! What a job is.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use minicbor::{Decode, Encode};
use xorcast_input::{ListedFile, Position, Reading, SetAsideByFile, Stamp, Totals};
use xorcast_model::engine::OutputFormat;
use xorcast_model::{JobError, JobStats, NodeId, Object, Output, SegmentId, Shuffle, Window};

use crate::{Gaps, Yardstick, is_query_id, window_after};

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Submission {
    #[n(0)]
    pub id: String,
    #[n(1)]
    pub sql: String,
    #[n(2)]
    pub windows: BTreeSet<Window>,
    /// The job also reads every window that starts in this range, and of results only those. Any of them may be empty.
    /// For a query it holds only for results.
    #[n(3)]
    pub range: Option<Range<Window>>,
    /// The tables that the SQL reads.
    #[n(4)]
    pub tables: BTreeSet<String>,
    /// The columns of those that are a schedule's results.
    #[n(5)]
    pub results: BTreeMap<String, Vec<String>>,
    /// The versions to read of some lookup tables. The others are read as they are now.
    #[n(6)]
    pub lookups: BTreeMap<String, Position>,
    #[n(7)]
    pub format: OutputFormat,
    #[n(8)]
    pub options: JobOptions,
    /// Accepts a result with [`Gaps`].
    #[n(9)]
    pub provisional: bool,
    /// The files that these segments took in are not read. Only a provisional job may leave any out.
    #[n(10)]
    pub leave_out: BTreeSet<SegmentId>,
    /// By table, the set-aside rows of `leave_out_files`, from cluster version 2 on.
    #[n(21)]
    pub set_aside_left_out: Option<BTreeMap<String, SetAsideByFile>>,
    /// By table, the results that are not read.
    #[n(11)]
    pub unreadable_results: BTreeMap<String, BTreeSet<Window>>,
    /// The schedule that asked for it.
    #[n(12)]
    pub schedule: Option<String>,
    /// The version of the query engine on the box that proposes it.
    #[n(13)]
    pub engine: u32,
    #[n(14)]
    pub by: Stamp,
    /// By table, single files of other segments than those of `leave_out`.
    #[n(15)]
    pub leave_out_files: BTreeMap<String, BTreeSet<ListedFile>>,
    /// Of a query, from cluster version 2 on.
    #[n(20)]
    pub bounds: Option<Bounds>,
    /// What a query may lack outside its windows. It is provisional for that, and not refused. From cluster version 4 on.
    #[n(22)]
    pub doubts: Option<Vec<String>>,
}

/// By table, the windows outside which its rows make no difference, so that it lacks nothing there.
pub type Bounds = BTreeMap<String, Vec<Range<Window>>>;

/// How an attempt runs. None of this changes the result.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct JobOptions {
    /// The faults that it was asked to survive. It survives the cluster's limit, which is no lower.
    #[n(0)]
    pub s: u16,
    #[n(1)]
    pub shuffle: Shuffle,
    /// How long it may wait for boxes that are away.
    #[n(2)]
    pub deadline_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Job {
    #[n(0)]
    pub id: String,
    #[n(1)]
    pub sql: String,
    #[n(2)]
    pub windows: BTreeSet<Window>,
    #[n(3)]
    pub format: OutputFormat,
    #[n(4)]
    pub schedule: Option<String>,
    /// Orders the jobs of one scheduled window, from 1. Unlike a position, it is the same after a forced recovery.
    #[n(5)]
    pub revision: u32,
    /// The first submission. Its time is the query's `now()`.
    #[n(6)]
    pub submitted: Stamp,
    #[n(7)]
    pub pin: Pin,
    /// The current or last attempt, counted from 1, and its options and engine. A new leader carries on the same attempt.
    #[n(8)]
    pub attempt: u32,
    #[n(9)]
    pub options: JobOptions,
    #[n(10)]
    pub engine: u32,
    #[n(11)]
    pub state: JobState,
    /// As of when the job was read.
    #[n(12)]
    pub since_pin: SincePin,
}

/// ```text
/// Submit --> Running --Commit--> Committed
///             ^   |--Fail------> Failed ----+
///             |   +--Cancel----> Cancelled -+
///             +-----------Submit------------+
/// ```
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[cbor(flat)]
pub enum JobState {
    #[n(0)]
    Running(#[n(0)] Running),
    #[n(1)]
    Committed(#[n(0)] Committed),
    #[n(2)]
    Failed(#[n(0)] Failed),
    #[n(3)]
    Cancelled(#[n(0)] Cancelled),
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Running {
    #[n(0)]
    pub since_unix_ms: i64,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Committed {
    #[n(0)]
    pub output: Output,
    /// Emptied once the job is no longer among the latest thousand to end.
    #[n(1)]
    pub stats: JobStats,
    #[n(2)]
    pub unix_ms: i64,
    /// Rows that differ under one key and version.
    #[n(3)]
    pub conflicting_rows: u64,
    /// `output` then has no parts.
    #[n(4)]
    pub moved: Option<Moved>,
    /// For a scheduled job, since release 0.6.0.
    #[n(5)]
    pub yardstick: Option<Box<Yardstick>>,
}

/// An output that has gone into a volume, or has expired.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Moved {
    #[n(0)]
    pub bytes: u64,
    /// As of when the job was read. `None` once it has expired.
    #[n(1)]
    pub place: Option<Place>,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Place {
    #[n(0)]
    pub volume: Position,
    #[n(1)]
    pub member: u32,
    #[n(2)]
    pub objects: Vec<Object>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Failed {
    #[n(0)]
    pub error: JobError,
    #[n(1)]
    pub unix_ms: i64,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Cancelled {
    #[n(0)]
    pub by: Stamp,
}

/// What a job reads. It never changes.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub struct Pin {
    /// Where the job is filed. A forced recovery gives it another place.
    #[n(0)]
    pub position: Position,
    #[n(1)]
    pub tables: BTreeMap<String, Totals>,
    /// For each of `tables` that has readings: which table of that name it was, and the digest of what was read.
    #[n(2)]
    pub reads: BTreeMap<String, Reading>,
    /// The version of each lookup table.
    #[n(3)]
    pub versions: BTreeMap<String, Position>,
    /// For each of `tables` that is a schedule's results.
    #[n(4)]
    pub results: BTreeMap<String, PinnedResults>,
    #[n(5)]
    pub gaps: Gaps,
    /// Rows of the pinned files that belong to no window.
    #[n(6)]
    pub set_aside_rows: u64,
    /// The boxes of which an operator gave something up, here or behind its results. They owe nothing, so they are no gap.
    #[n(7)]
    pub given_up: BTreeSet<NodeId>,
    /// The time that the job is for, without its lookback.
    #[n(8)]
    pub own: Option<Range<Window>>,
    /// See [`Submission::range`].
    #[n(9)]
    pub range: Option<Range<Window>>,
    /// What had happened to its input when it came without digests, or when its table was dropped.
    #[n(10)]
    pub carried: Option<SincePin>,
    /// With a range, the length of the windows of each table of readings. They say what it read when the table is gone.
    #[cbor(n(11), default)]
    pub lengths_s: BTreeMap<String, u32>,
    /// The sources that [`xorcast_input::NO_BOX`] stands for in `given_up`, unless that is from the results that it read.
    #[n(12)]
    pub given_up_without_box: Option<BTreeSet<String>>,
    /// For a query: a window that lacks rows which were written off. Version 1 does not say.
    #[n(13)]
    pub written_off: Option<Window>,
    /// One of several windows that it reads has expired, be it filled again. `set_aside_rows` is then not known.
    #[n(20)]
    pub once_expired: Option<Window>,
    /// They count in `tables`, and not in `reads`.
    #[n(24)]
    pub forecasts: Option<Box<crate::Forecasts>>,
    /// When it came back in a forced recovery, the log had other readings than it read. From cluster version 4 on.
    #[n(25)]
    pub has_lost_readings: Option<bool>,
    /// The `now()` of a scheduled job that is not its window's first. From cluster version 4 on.
    #[n(26)]
    pub now_unix_ms: Option<i64>,
}

/// Outputs never change, so a job pins only which results it reads.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct PinnedResults {
    /// As in a `CREATE TABLE` statement.
    #[n(0)]
    pub columns: Vec<String>,
    /// The window and the revision of each, newest window first.
    #[n(1)]
    pub read: Vec<(Window, u32)>,
}

/// What has happened to a job's input since it was pinned, through any results that it read down to the readings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct SincePin {
    /// What it read is not what its windows have now.
    #[n(0)]
    pub is_outdated: bool,
    /// Acknowledged for its windows, and not in it.
    #[n(1)]
    pub later_rows: u64,
    /// It holds rows of a file that was withdrawn.
    #[n(2)]
    pub has_withdrawn_input: bool,
    /// It is a scheduled roll-up, and a window that it read has a later result, or should have and cannot.
    #[n(3)]
    pub has_revised_input: bool,
    /// Its output counts as wrong, and not merely short: it holds a withdrawn file, cannot follow a revision, or may have
    /// lost its successor in a forced recovery.
    #[n(4)]
    pub is_void: bool,
    /// A forced recovery lost rows that it read or lacks, so `later_rows` may be too low. From cluster version 4 on.
    #[n(5)]
    pub has_uncounted_rows: Option<bool>,
}

impl SincePin {
    pub fn known_later_rows(&self) -> Option<u64> {
        self.has_uncounted_rows.is_none().then_some(self.later_rows)
    }
}

impl Pin {
    /// Lookup tables aside.
    pub fn window_rows(&self) -> u64 {
        let windowed = self.tables.iter().filter(|(table, _)| !self.versions.contains_key(*table));
        windowed.fold(0, |rows, (_, totals)| rows.saturating_add(totals.rows))
    }
}

impl Job {
    pub fn is_provisional(&self) -> bool {
        !self.pin.gaps.is_empty()
    }

    /// Whether the two would make the same output of the same readings.
    pub fn has_query_of(&self, other: &Self) -> bool {
        self.sql == other.sql && self.format == other.format && self.pin.versions == other.pin.versions
    }

    /// The schedule and the window that it is for.
    pub fn slot(&self) -> Option<(&str, Window)> {
        self.schedule.as_deref().zip(self.windows.last().copied())
    }

    /// From the first window that it reads to the last.
    pub fn span(&self) -> Range<Window> {
        let named = self.windows.first().zip(self.windows.last()).map(|(&first, &last)| first..window_after(last, 1));
        self.pin.range.clone().or(named).unwrap_or(Window::EARLIEST..Window::EARLIEST)
    }

    /// Where the time ends that it is for. A scheduled job may read further.
    pub fn own_end(&self) -> Window {
        let end = self.span().end;
        self.pin.own.as_ref().filter(|_| self.schedule.is_some()).map_or(end, |own| own.end.min(end))
    }

    /// A query names each window of readings that it needs, so that its range may start before the table did.
    pub(crate) fn readings_range(&self) -> Option<&Range<Window>> {
        self.pin.range.as_ref().filter(|_| !is_query_id(&self.id))
    }

    pub fn reads(&self, window: Window) -> bool {
        self.windows.contains(&window) || self.readings_range().is_some_and(|range| range.contains(&window))
    }

    /// Roughly, while it is not packed. The log's limits go by this, so it is a rule.
    pub fn bytes_in_memory(&self) -> usize {
        let (gaps, results) = (&self.pin.gaps, self.pin.results.values().map(|it| it.read.len()).sum::<usize>());
        let of_results = gaps.results.values().map(|it| it.missing.len() + it.provisional.len()).sum::<usize>();
        let named = gaps.shortfalls.iter().map(|it| it.sources.len()).sum::<usize>() + gaps.refused_files.len();
        2_048 + self.sql.len() + 16 * (self.windows.len() + gaps.expired.len() + results + of_results) + 128 * named
    }

    pub fn is_running(&self) -> bool {
        matches!(self.state, JobState::Running(_))
    }

    pub fn committed(&self) -> Option<&Committed> {
        if let JobState::Committed(committed) = &self.state { Some(committed) } else { None }
    }

    pub fn output(&self) -> Option<&Output> {
        self.committed().map(|committed| &committed.output)
    }

    pub fn output_bytes(&self) -> Option<u64> {
        let Committed { output, moved, .. } = self.committed()?;
        Some(moved.as_ref().map_or_else(|| output.parts.iter().map(|part| part.bytes).sum(), |it| it.bytes))
    }

    /// Those from which its output is read: its own, or its volume's.
    pub fn stored_objects(&self) -> impl Iterator<Item = &Object> {
        let place = self.committed().and_then(|it| it.moved.as_ref()?.place.as_ref());
        self.output_objects().chain(place.into_iter().flat_map(|it| &it.objects))
    }

    pub(crate) fn output_objects(&self) -> impl Iterator<Item = &Object> {
        self.output().into_iter().flat_map(|output| &output.parts).map(|part| &part.object)
    }
}

/// `NAME@WINDOW`, then `NAME@WINDOW.2` and so on.
pub fn scheduled_id(schedule: &str, window: Window, revision: u32) -> String {
    if revision == 1 { format!("{schedule}@{window}") } else { format!("{schedule}@{window}.{revision}") }
}

/// See [`scheduled_id`].
pub fn revision_of(id: &str) -> u32 {
    id.rsplit_once('.').and_then(|(_, number)| number.parse().ok()).unwrap_or(1)
}

/// Chooses jobs for a listing. The default takes all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct JobFilter {
    #[n(0)]
    pub schedule: Option<String>,
    #[n(1)]
    pub window: Option<Window>,
    #[n(2)]
    pub only_running: bool,
    #[n(3)]
    pub only_committed: bool,
    #[n(4)]
    pub only_final: bool,
}

impl JobFilter {
    pub(crate) fn takes(&self, job: &Job) -> bool {
        (self.schedule.is_none() || self.schedule == job.schedule)
            && self.window.is_none_or(|window| job.windows.contains(&window))
            && (!self.only_running || job.is_running())
            && (!self.only_committed || job.output().is_some())
            && !(self.only_final && job.is_provisional())
    }
}

//! What a job is.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use xorcast_model::engine::{OutputFormat, Query, QueryTable};
use xorcast_model::{JobError, JobStats, Output, SegmentId, Shuffle, Window};

use super::{File, Gaps, PinnedResult, PinnedResults, Position, SincePin, Stamp, Totals, window_after};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Submission {
    pub id: String,
    pub sql: String,
    pub windows: BTreeSet<Window>,
    /// The job also reads every window that starts in this range, and of results only those. Any of them may be empty.
    /// For a query it holds only for results.
    pub range: Option<Range<Window>>,
    /// The tables that the SQL reads.
    pub tables: BTreeSet<String>,
    /// The columns of those that are a schedule's results.
    pub results: BTreeMap<String, Vec<String>>,
    /// The versions to read of some lookup tables. The others are read as they are now.
    pub lookups: BTreeMap<String, Position>,
    pub format: OutputFormat,
    pub options: JobOptions,
    /// Accepts a result with [`Gaps`].
    pub provisional: bool,
    /// The files that these segments took in are not read. Only a provisional job may leave any out.
    pub leave_out: BTreeSet<SegmentId>,
    /// The schedule that asked for it.
    pub schedule: Option<String>,
    pub by: Stamp,
}

/// How an attempt runs. None of this changes the result.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobOptions {
    /// The faults that it was asked to survive. It survives the cluster's limit, which is no lower.
    pub s: u16,
    pub shuffle: Shuffle,
    /// How long it may wait for boxes that are away.
    pub deadline_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Job {
    pub id: String,
    pub sql: String,
    pub windows: BTreeSet<Window>,
    pub format: OutputFormat,
    pub schedule: Option<String>,
    /// The first submission. Its time is the query's `now()`.
    pub submitted: Stamp,
    pub pin: Pin,
    /// The current or last attempt, counted from 1, and its options. A new leader carries on the same attempt.
    pub attempt: u32,
    pub options: JobOptions,
    pub state: JobState,
    /// As of when the job was read.
    pub since_pin: SincePin,
}

/// ```text
/// Submit --> Running --Commit--> Committed
///             ^   |--Fail------> Failed ----+
///             |   +--Cancel----> Cancelled -+
///             +-----------Submit------------+
/// ```
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum JobState {
    Running(Running),
    Committed(Committed),
    Failed(Failed),
    Cancelled(Cancelled),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Running {
    pub since_unix_ms: i64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Committed {
    pub output: Output,
    /// Emptied once the job is no longer among the latest thousand to end.
    pub stats: JobStats,
    pub unix_ms: i64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failed {
    pub error: JobError,
    pub unix_ms: i64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cancelled {
    pub by: Stamp,
}

/// A job's input is every file of its tables and windows that was listed, and not withdrawn, before `position`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin {
    pub position: Position,
    pub tables: BTreeMap<String, Totals>,
    /// The version of each lookup table.
    pub versions: BTreeMap<String, Position>,
    pub gaps: Gaps,
    /// Rows of the pinned files that belong to no window.
    pub set_aside_rows: u64,
    /// See [`Submission::range`].
    pub range: Option<Range<Window>>,
    /// For each of `tables` that is a schedule's results.
    pub results: BTreeMap<String, PinnedResults>,
}

impl Pin {
    /// Its tables that are neither lookup tables nor results.
    pub(super) fn readings(&self) -> impl Iterator<Item = (&String, &Totals)> {
        self.tables.iter().filter(|(name, _)| !self.versions.contains_key(*name) && !self.results.contains_key(*name))
    }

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

    /// From the first window that it reads to the last.
    pub fn span(&self) -> Range<Window> {
        let named = self.windows.first().zip(self.windows.last()).map(|(&first, &last)| first..window_after(last, 1));
        self.pin.range.clone().or(named).unwrap_or(Window::EARLIEST..Window::EARLIEST)
    }

    pub fn reads(&self, window: Window) -> bool {
        self.windows.contains(&window)
            || super::queries::readings_range(&self.id, &self.pin.range).is_some_and(|range| range.contains(&window))
    }

    /// Roughly, while it is not packed. The log's limits go by this, so it is a rule.
    pub fn bytes_in_memory(&self) -> usize {
        let (gaps, results) = (&self.pin.gaps, self.pin.results.values().map(|it| it.jobs.len()).sum::<usize>());
        let of_results = gaps.results.values().map(|it| it.missing.len() + it.provisional.len()).sum::<usize>();
        let named = gaps.shortfalls.iter().map(|it| it.sources.len()).sum::<usize>() + gaps.refused_files.len();
        2_048 + self.sql.len() + 16 * (self.windows.len() + gaps.expired.len() + results + of_results) + 128 * named
    }

    pub fn is_running(&self) -> bool {
        matches!(self.state, JobState::Running(_))
    }

    pub fn output(&self) -> Option<&Output> {
        match &self.state {
            JobState::Committed(committed) => Some(&committed.output),
            _ => None,
        }
    }
}

/// A job's pinned input, with its objects where they are now. Tables and files always come in the same order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinnedInput {
    pub query: Query,
    /// For each of `query.tables`, by name.
    pub files: BTreeMap<String, Vec<File>>,
    /// In place of files, for each table of results.
    pub results: BTreeMap<String, Vec<PinnedResult>>,
}

impl PinnedInput {
    pub(super) fn new(job: &Job, tables: Vec<QueryTable>, files: BTreeMap<String, Vec<File>>) -> Self {
        let query = Query {
            sql: job.sql.clone(),
            tables,
            window: None,
            now_unix_ms: job.submitted.unix_ms,
            format: job.format,
        };
        Self { query, files, results: BTreeMap::new() }
    }
}

/// Chooses jobs for a listing. The default takes all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobFilter {
    pub schedule: Option<String>,
    pub window: Option<Window>,
    pub only_running: bool,
    pub only_committed: bool,
    pub only_final: bool,
}

impl JobFilter {
    pub(super) fn takes(&self, job: &Job) -> bool {
        (self.schedule.is_none() || self.schedule == job.schedule)
            && self.window.is_none_or(|window| job.windows.contains(&window))
            && (!self.only_running || job.is_running())
            && (!self.only_committed || job.output().is_some())
            && !(self.only_final && job.is_provisional())
    }
}

//! A schedule's results as the table `results.NAME`, which has the last result of each window.
//!
//! Outputs are kept for ever and never change, so a job pins only which jobs it reads.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xorcast_model::engine::RESULTS_PREFIX;
use xorcast_model::{Digest, NodeId, Window, wire};

use super::queries::has_no_start;
use super::ranges::{Asker, all_steps, steps, window_after};
use super::{Gaps, Job, Position, RANGE_WINDOWS_MAX, Refusal, Rules, State, Totals};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinnedResults {
    /// As in a `CREATE TABLE` statement.
    pub columns: Vec<String>,
    /// The positions of the jobs, newest window first.
    pub(super) jobs: Vec<Position>,
    /// Of their IDs. A forced recovery gives jobs other positions.
    pub(super) digest: Digest,
}

/// One of the results that a job reads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinnedResult {
    pub job_id: String,
    pub window: Window,
    /// As of the reader's pin.
    pub is_provisional: bool,
    pub output_bytes: u64,
    /// The boxes that hold its largest part.
    pub keepers: Vec<NodeId>,
    /// See [`xorcast_model::engine::ResultFile::dropped_columns`].
    pub dropped_columns: Vec<usize>,
}

/// Why a job that reads one schedule's results is provisional.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultGaps {
    pub provisional: BTreeSet<Window>,
    pub missing: BTreeSet<Window>,
}

impl fmt::Display for ResultGaps {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let describe = |(windows, what): (&BTreeSet<Window>, &str)| match (windows.first(), windows.len()) {
            (None, _) => None,
            (Some(only), 1) => Some(format!("has {what} result for {only}")),
            (Some(first), count) => Some(format!("has {what} result for {first} and {} more", count - 1)),
        };
        let kinds = [(&self.missing, "no"), (&self.provisional, "a provisional")];
        f.write_str(&kinds.into_iter().filter_map(describe).join(", and "))
    }
}

/// The schedule whose results this table has, if it is such a table.
pub fn schedule_behind(table: &str) -> Option<&str> {
    table.strip_prefix(RESULTS_PREFIX)
}

pub fn results_definition(table: &str, columns: &[String]) -> String {
    format!("CREATE TABLE \"{table}\" ({}) WITH (time_column = 'window_start')", columns.join(", "))
}

impl State {
    /// Of the windows in `range` if there is one, and otherwise of `windows`. Newest first.
    pub(super) fn results_in(
        &self,
        schedule: &str,
        windows: &BTreeSet<Window>,
        range: Option<&Range<Window>>,
    ) -> Vec<Job> {
        let named = windows.first().zip(windows.last()).map(|(&first, &last)| first..window_after(last, 1));
        let Some(span) = range.cloned().or(named) else { return Vec::new() };
        let jobs = self.jobs.of_schedule(schedule, span.end).map(|job| (job.windows.last().copied(), job));
        let jobs = jobs.take_while(|(window, _)| *window >= Some(span.start)).filter(|(window, _)| {
            window.is_some_and(|it| if range.is_some() { span.contains(&it) } else { windows.contains(&it) })
        });
        let by_window = jobs.chunk_by(|(window, _)| *window);
        let result = |jobs: Vec<_>| self.result_among(&jobs, false).cloned();
        by_window.into_iter().filter_map(|(_, jobs)| result(jobs.map(|(_, job)| job).collect())).collect()
    }

    pub(super) fn result_gaps(
        &self,
        table: &str,
        windows: &BTreeSet<Window>,
        range: Option<&Range<Window>>,
        asker: Asker,
    ) -> Gaps {
        let (mut gaps, mut lacking) = (Gaps::default(), ResultGaps::default());
        let Some((name, schedule)) = schedule_behind(table).and_then(|name| self.schedules.get_key_value(name)) else {
            return Gaps { sourceless: [table.to_owned()].into(), ..gaps };
        };
        let (window_s, follows_second) = (schedule.window_s, self.follows(Rules::Second));
        let around = BTreeSet::from_iter(windows.iter().map(|it| Window::containing(it.start_unix_s, window_s)));
        let mut given = BTreeSet::new();
        for job in self.results_in(name, &around.union(windows).copied().collect(), range) {
            given.extend(job.windows.iter().copied());
            let is_provisional = job.is_provisional()
                || (follows_second && self.is_void(&job))
                || (self.follows(Rules::Fourth) && self.may_have_lost_successor(&job));
            lacking.provisional.extend(job.windows.last().filter(|_| is_provisional));
            gaps.missing_boxes.extend(job.pin.gaps.missing_boxes);
        }
        let is_missing = |window: &Window| !given.contains(window);
        lacking.missing = match range {
            None => around.into_iter().filter(is_missing).collect(),
            Some(range) if follows_second => {
                let start = self.first_window_owed(name, windows, range, asker);
                all_steps(start..range.end, window_s).filter(is_missing).take(RANGE_WINDOWS_MAX).collect()
            }
            Some(range) => steps(range.start.max(schedule.from)..range.end, window_s).filter(is_missing).collect(),
        };
        gaps.results.extend((lacking != ResultGaps::default()).then(|| (table.to_owned(), lacking)));
        gaps
    }

    /// A lookback lacks nothing before the schedule's first window, and nor does a query that has no start. A query that
    /// has one lacks the earlier windows from the first with readings on.
    fn first_window_owed(&self, name: &str, windows: &BTreeSet<Window>, range: &Range<Window>, asker: Asker) -> Window {
        let schedule = &self.schedules[name];
        let first = self.first_window(name, schedule).max(range.start);
        match asker {
            Asker::Schedule => windows.first().map_or(first, |&own| own.min(first)),
            Asker::Job => range.start,
            Asker::Query if has_no_start(range) => first,
            Asker::Query => self
                .first_input(name, range.start..first)
                .map_or(first, |window| Window::containing(window.start_unix_s, schedule.window_s).max(range.start)),
        }
    }

    /// The first window in a range for which the readings behind a schedule have, or have had, files.
    fn first_input(&self, name: &str, range: Range<Window>) -> Option<Window> {
        let of_table = |table: &String| match schedule_behind(table) {
            Some(source) => self.first_input(source, range.clone()),
            None => {
                let data = self.tables.get(table)?;
                let kept = data.windows.range(range.clone()).find(|(_, files)| files.changed_at > 0).map(|(&it, _)| it);
                let expired =
                    data.tombstones.runs().find(|&(_, last)| last >= range.start).map(|it| it.0.max(range.start));
                kept.into_iter().chain(expired).min().filter(|window| range.contains(window))
            }
        };
        self.schedules.get(name)?.tables.iter().filter_map(of_table).min()
    }

    /// A named window stands for the schedule's window in which it lies. The rows are those behind the results.
    pub(super) fn pin_results(
        &self,
        table: &str,
        columns: Vec<String>,
        windows: &BTreeSet<Window>,
        range: Option<&Range<Window>>,
    ) -> (PinnedResults, Totals) {
        let name = schedule_behind(table).unwrap_or_default();
        let lengths = self.schedules.get(name).map(|it| it.window_s).into_iter();
        let around =
            lengths.flat_map(|length| windows.iter().map(move |it| Window::containing(it.start_unix_s, length)));
        let jobs = self.results_in(name, &around.chain(windows.iter().copied()).collect(), range);
        let parts = jobs.iter().filter_map(Job::output).flat_map(|output| &output.parts);
        let totals = Totals {
            files: jobs.len() as u64,
            rows: jobs.iter().fold(0, |rows, job| rows.saturating_add(job.pin.window_rows())),
            bytes: parts.map(|part| part.object.bytes).sum(),
        };
        let digest = digest_of(jobs.iter().map(|job| &job.id));
        (PinnedResults { columns, jobs: jobs.iter().map(|job| job.pin.position).collect(), digest }, totals)
    }

    /// A schedule keeps only the columns on which its readers are planned now, and a window may keep an earlier query.
    fn dropped_columns(&self, reader: &Job, table: &str, columns: &[String]) -> Vec<usize> {
        let source = schedule_behind(table).unwrap_or_default();
        let is_kept = |index: &usize| self.readers(source).any(|(_, kept)| kept.contains(&columns[*index]));
        (0..columns.len()).filter(|index| reader.is_running() && reader.schedule.is_some() && !is_kept(index)).collect()
    }

    /// Whether the last result of the reader's window read that of this window with the same SQL, and so the same columns.
    fn has_read_its_sql(&self, reader: &Job, table: &str, result: &Job) -> bool {
        let revisions = |job: &Job| {
            let slot = job.schedule.iter().zip(job.windows.last());
            Vec::from_iter(slot.flat_map(|(name, &window)| self.revisions(name, window).collect_vec()))
        };
        revisions(reader).iter().find(|it| it.output().is_some()).and_then(|it| it.pin.results.get(table)).is_some_and(
            |read| revisions(result).iter().any(|it| it.sql == result.sql && read.jobs.contains(&it.pin.position)),
        )
    }

    pub(super) fn pinned_results(
        &self,
        reader: &Job,
        table: &str,
        pinned: &PinnedResults,
    ) -> Result<Vec<PinnedResult>, Refusal> {
        let dropped_columns = self.dropped_columns(reader, table, &pinned.columns);
        let result = |&position: &Position| {
            let job = self.jobs.before(position + 1).next()?;
            let parts = &job.output()?.parts;
            let largest = parts.iter().max_by_key(|part| part.bytes).into_iter();
            let keepers = largest.flat_map(|part| &part.object.placement.keepers).map(|keeper| keeper.node).collect();
            let output_bytes = parts.iter().map(|part| part.bytes).sum();
            let (window, gaps) = (*job.windows.last()?, reader.pin.gaps.results.get(table));
            let is_provisional = job.is_provisional() || gaps.is_some_and(|it| it.provisional.contains(&window));
            let is_of_later_sql = !dropped_columns.is_empty() && !self.has_read_its_sql(reader, table, &job);
            let (job_id, dropped_columns) =
                (job.id.clone(), if is_of_later_sql { dropped_columns.clone() } else { Vec::new() });
            Some(PinnedResult { job_id, window, is_provisional, output_bytes, keepers, dropped_columns })
        };
        let results: Option<Vec<_>> = pinned.jobs.iter().map(result).collect();
        let results = results.filter(|results| digest_of(results.iter().map(|it| &it.job_id)) == pinned.digest);
        results.ok_or_else(|| Refusal::InputExpired(reader.id.clone()))
    }
}

pub(super) fn digest_of<'a>(ids: impl Iterator<Item = &'a String>) -> Digest {
    Digest::of(&wire::encode(&ids.collect_vec()))
}

//! What a window's earlier jobs say about its next one: how the last ended, and which query it runs.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use xorcast_catalog::{Failed, Job, JobState, Position, RankedSchedule, Refusal, SCHEDULER, State};
use xorcast_model::engine::{OUT_OF_MEMORY, OutputFormat};
use xorcast_model::{JobError, Window};

use crate::ResultColumns;

/// Whether a large step fits depends on what else its box holds just then.
const TRIES_WITHOUT_MEMORY_MAX: u32 = 3;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Ending {
    Running,
    Committed,
    /// Stopped by the scheduler, or with a schedule that has since been made again.
    Interrupted,
    /// Its input could not be read at this time, or was stored again under it. Or boxes were short of memory.
    Unreadable(i64),
    /// Its query failed, or someone cancelled it.
    GivenUp,
}

pub(crate) struct Query<'a> {
    pub sql: &'a str,
    pub format: OutputFormat,
    pub tables: BTreeSet<String>,
    /// The other lookup tables are read as they are now.
    pub lookups: BTreeMap<String, Position>,
    pub range: Option<Range<Window>>,
    pub results: ResultColumns,
}

pub(crate) struct History<'a> {
    state: &'a State,
    of: &'a RankedSchedule,
    window: Window,
    /// Newest first.
    pub jobs: Vec<Cow<'a, Job>>,
    result: Option<Cow<'a, Job>>,
    backfilled_at: Option<Position>,
}

impl<'a> History<'a> {
    pub fn new(state: &'a State, of: &'a RankedSchedule, window: Window) -> Self {
        let jobs = state.revisions(&of.name, window).collect();
        Self {
            state,
            of,
            window,
            jobs,
            result: state.result(&of.name, window),
            backfilled_at: state.backfilled_at(&of.name, window),
        }
    }

    pub fn result(&self) -> Option<&Job> {
        self.result.as_deref()
    }

    /// The newest, if a final job has gone beside the first.
    pub fn running(&self) -> Option<&Job> {
        self.jobs.iter().map(|job| &**job).find(|job| job.is_running())
    }

    pub fn ending(&self, job: &Job) -> Ending {
        match &job.state {
            JobState::Running(_) => Ending::Running,
            JobState::Committed(_) => Ending::Committed,
            JobState::Cancelled(it) if it.by.who == SCHEDULER || job.pin.position < self.of.rank.made_at => {
                Ending::Interrupted
            }
            JobState::Cancelled(_) => Ending::GivenUp,
            JobState::Failed(it) if self.may_find_memory(job) => Ending::Unreadable(it.unix_ms),
            JobState::Failed(it) => match &it.error {
                JobError::Query(reason) if *reason != Refusal::InputExpired(job.id.clone()).to_string() => {
                    Ending::GivenUp
                }
                _ => Ending::Unreadable(it.unix_ms),
            },
        }
    }

    /// Whether it lacked memory, and the window has tries left.
    fn may_find_memory(&self, job: &Job) -> bool {
        let lacked_memory = |job: &&Cow<Job>| match &job.state {
            JobState::Failed(Failed { error: JobError::Query(reason), .. }) => reason.starts_with(OUT_OF_MEMORY),
            _ => false,
        };
        let tries = self.jobs.iter().skip_while(|it| it.id != job.id).take_while(lacked_memory);
        (1..TRIES_WITHOUT_MEMORY_MAX).contains(&tries.map(|it| it.attempt).sum())
    }

    /// The last job that tried the input with this query. A backfill that was given up says nothing of what the
    /// window's own query would make of it.
    pub fn last_try(&self, query: &Query) -> Option<&Job> {
        let has_ended = |job: &&Job| matches!(self.ending(job), Ending::Committed | Ending::GivenUp);
        let mut ended = self.jobs.iter().map(|job| &**job).filter(has_ended);
        let since_backfill = ended.clone().take_while(|job| self.backfilled_at.is_some_and(|at| job.pin.position > at));
        let backfill = since_backfill.last().map(|job| job.pin.position);
        ended.find(|job| {
            let has_lookups = query.lookups.iter().all(|(table, version)| job.pin.versions.get(table) == Some(version));
            let is_own = job.sql == query.sql && has_lookups && Some(job.pin.position) != backfill;
            job.output().is_some() || is_own || self.result().is_none()
        })
    }

    /// Whether a backfill has yet to get its first job.
    pub fn is_backfill_due(&self) -> bool {
        self.backfilled_at.is_some_and(|at| self.jobs.first().is_none_or(|last| last.pin.position < at))
    }

    /// A backfill is over once a job of it has committed or been given up.
    pub fn is_backfilling(&self) -> bool {
        self.backfilled_at.is_some_and(|at| {
            let mut since = self.jobs.iter().take_while(|job| job.pin.position > at);
            !since.any(|job| matches!(self.ending(job), Ending::Committed | Ending::GivenUp))
        })
    }

    /// Whether the window took the query of this result while a table was unconfirmed. It does not keep that.
    fn has_doubted_query(&self, result: &Job) -> bool {
        let is_doubted = |job: &Job| job.pin.gaps.doubted_tables.is_some();
        // A version that has come to hold for the window gives it no other query.
        let is_alike = |job: &Job| {
            (&job.sql, job.format) == (&result.sql, result.format)
                && self.state.versions_after(job) == self.state.versions_after(result)
        };
        let mut alike = self.jobs.iter().filter(|job| job.output().is_some() && is_alike(job));
        is_doubted(result) && alike.all(|job| is_doubted(job))
    }

    /// That of its result, which only a backfill changes. Without one, the schedule's own.
    ///
    /// If something that the result's query refers to is gone, it takes a backfill to run.
    pub fn query(&self) -> Option<Query<'_>> {
        self.presumed_query().filter(|_| !self.awaits_lost_sql())
    }

    /// Whether it needs a word that went in a restore or a forced recovery, and that an operator must say again.
    pub fn awaits_lost_change(&self) -> bool {
        let tables =
            self.of.schedule.tables.iter().chain(self.result().into_iter().flat_map(|it| it.pin.tables.keys()));
        self.awaits_lost_sql()
            || !self.state.unconfirmed_behind(tables).is_empty()
            || self.result().is_some_and(|it| self.state.has_doubted_lookup(it))
    }

    fn awaits_lost_sql(&self) -> bool {
        self.state.is_schedule_outdated(&self.of.name) && self.takes_the_schedules_query()
    }

    fn takes_the_schedules_query(&self) -> bool {
        self.result().is_none_or(|it| self.has_doubted_query(it)) || self.is_backfilling()
    }

    /// The versions that a result with a doubted query keeps all the same.
    fn undoubted_lookups(&self) -> BTreeMap<String, Position> {
        let Some(job @ Job { pin, .. }) = self.result().filter(|_| !self.is_backfilling()) else {
            return BTreeMap::new();
        };
        let is_kept = |table: &String, version: &mut Position| {
            self.of.schedule.tables.contains(table)
                && pin.gaps.doubted_tables.iter().flatten().all(|it| it != table)
                && self.state.has_lookup_version(table, *version)
        };
        let mut versions = self.state.versions_after(job);
        versions.retain(is_kept);
        versions
    }

    /// [`Self::query`], as far as this log knows it.
    pub fn presumed_query(&self) -> Option<Query<'_>> {
        let schedule = &self.of.schedule;
        if self.takes_the_schedules_query() {
            let (tables, lookups) = (schedule.tables.clone(), self.undoubted_lookups());
            let (range, results) = (self.of.range(self.window), self.of.reach.results.clone());
            return Some(Query { sql: &schedule.sql, format: schedule.format, tables, lookups, range, results });
        }
        let job = self.result().filter(|job| self.state.can_run_again(job))?;
        let (tables, lookups) = (job.pin.tables.keys().cloned().collect(), self.state.versions_after(job));
        let results = job.pin.results.iter().map(|(table, it)| (table.clone(), it.columns.clone())).collect();
        Some(Query { sql: &job.sql, format: job.format, tables, lookups, range: job.pin.range.clone(), results })
    }
}

#[cfg(test)]
mod backdating_tests;
#[cfg(test)]
mod conflicts_tests;
#[cfg(test)]
mod lost_changes_tests;
#[cfg(test)]
mod tests;

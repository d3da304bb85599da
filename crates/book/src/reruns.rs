//! A window keeps the query of its result. That query runs only on the tables and columns that it was written for.

use std::borrow::Cow;
use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use minicbor::{Decode, Encode};
use xorcast_input::{Position, Reading, Rule, WindowState};
use xorcast_model::engine::OutputFormat;
use xorcast_model::{Digest, Window};

use crate::ranges::{ALL_TIME, Extent};
use crate::{Job, RankedSchedule, Refusal, State, schedule_behind, window_after};

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct ScheduledQuery {
    #[n(0)]
    pub schedule: String,
    #[n(1)]
    pub sql: String,
    #[n(2)]
    pub format: OutputFormat,
    /// If it is no longer the schedule's own, the first window that keeps it.
    #[n(3)]
    pub kept_from: Option<Window>,
}

/// A table is altered only if its [`State::scheduled_queries`] mean the same afterwards. Of others that is not known.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub(crate) struct Alteration {
    #[n(0)]
    at: Position,
    #[n(1)]
    checked_sql: BTreeSet<Digest>,
}

impl State {
    /// Whether all that this job's query refers to is still there, and is still the same thing.
    pub fn can_run_again(&self, job: &Job) -> bool {
        let is_present =
            || job.slot().and_then(|(name, _)| self.schedules.get(name)).is_some_and(|it| it.schedule.sql == job.sql);
        let fits = |it: &Alteration| {
            it.at < job.pin.position || it.checked_sql.contains(&Digest::of(job.sql.as_bytes())) || is_present()
        };
        job.pin.reads.iter().all(|(table, reading)| self.input.table_id(table) == Some(reading.table))
            && self.versions_after(job).iter().all(|(table, &version)| self.has_lookup_version(table, version))
            && job.pin.results.keys().filter_map(|it| schedule_behind(it)).all(|name| self.schedules.contains_key(name))
            && job.pin.tables.keys().filter_map(|table| self.alterations.get(table)).all(fits)
    }

    /// Whether it has the SQL and the lookup versions that a window's first job would get now.
    pub fn has_present_query(&self, of: &RankedSchedule, job: &Job) -> bool {
        let is_present = |(table, &version): (&String, _)| {
            self.input.lookup_version(table, None).is_some_and(|(present, _)| present == version)
        };
        job.sql == of.schedule.sql && job.pin.versions.iter().all(is_present)
    }

    pub fn has_lookup_version(&self, table: &str, version: Position) -> bool {
        self.input.lookup_version(table, Some(version)).is_some()
    }

    /// Whether this result read rows that have since expired or been written off, and have not all come back. A window
    /// that is filled again needs every source's receipt and as many rows. After a withdrawal it should have fewer, and
    /// then needs every file that those receipts name. A write-off is there to let a window become final, so it counts
    /// only in one that has been.
    pub fn lacks_input_of(&self, result: &Job) -> bool {
        let was_final = result.slot().and_then(|(name, window)| self.slot(name, window)?.last_final).is_some();
        result.pin.reads.iter().any(|(table, pinned)| {
            let kept = || self.input.kept_windows(table, result.span());
            let has_ever_expired = |it: WindowState| it.is_expired || it.was_refilled;
            let refilled = Vec::from_iter(kept().filter(|&window| has_ever_expired(self.input.window(table, window))));
            let has_fewer = self.rows_in(table, result.span()).unwrap_or(0) < pinned.read.totals.rows;
            let is_short_after_recovery =
                has_fewer && kept().any(|it| self.input.has_lost_pin(table, it, pinned.position));
            // A file that is back leaves its removal, but is no longer given up.
            let is_written_off = was_final
                && kept().any(|window| !self.input.given_up(table, window).is_empty())
                && (has_fewer || self.has_written_off_input(result));
            if refilled.is_empty() && !is_short_after_recovery && !is_written_off {
                false
            } else if refilled.iter().any(|&window| self.input.may_lack_unowed_files(table, window)) {
                true
            } else if self.since_pin(result).has_withdrawn_input {
                !refilled.into_iter().all(|window| self.input.has_met_receipts(table, window))
            } else {
                // A result that came after the expiry holds no row that the window lacks, so an operator's word will do.
                let came_after_expiry = |it| {
                    self.rules().has(Rule::JudgedResults)
                        && self.input.window(table, it).was_refilled
                        && self.input.last_expired_at(table, it).is_some_and(|at| at < pinned.position)
                        && !self.input.has_lost_pin(table, it, pinned.position)
                };
                let is_whole = |it| {
                    (self.input.has_every_receipt(table, it) || came_after_expiry(it))
                        && !self.input.lacks_retired_source(table, it)
                };
                has_fewer || is_written_off || !refilled.into_iter().all(is_whole)
            }
        })
    }

    /// Whether rows that its windows had at its pin have been written off since.
    pub fn has_written_off_input(&self, job: &Job) -> bool {
        job.pin.reads.iter().any(|(table, pinned)| {
            let (windows, left_out) = (self.windows_of(job, table), job.pin.gaps.left_out_of(table));
            let since = self.input.since_pin(table, pinned, &windows, left_out);
            let has_fewer = |now: Reading| now.rows_known < pinned.rows_known.saturating_add(since.later_rows);
            !since.is_current
                && !since.has_withdrawn_input
                && self.input.read(table, &windows, left_out, self.position).is_ok_and(has_fewer)
        })
    }

    /// By schedule, the first window that is out of date, and which only a backfill can run again.
    pub fn stuck_windows(&self) -> BTreeMap<String, Window> {
        let first = |(name, of): (&String, &RankedSchedule)| {
            let (window, _) =
                self.series[name].unsettled_in(ALL_TIME).find(|&(window, _)| self.is_stuck(of, window))?;
            Some((name.clone(), window))
        };
        self.schedules.iter().filter_map(first).collect()
    }

    pub(crate) fn is_stuck(&self, of: &RankedSchedule, window: Window) -> bool {
        let Some(result) = self.result(&of.name, window) else { return false };
        let is_asked_for = || {
            self.revisions(&of.name, window)
                .next()
                .is_some_and(|last| last.is_running() || self.backfilled_at(&of.name, window) > Some(last.pin.position))
        };
        let since = LazyCell::new(|| self.since_pin(&result));
        let is_whole = LazyCell::new(|| self.gaps_of_backfill(of, window).is_empty());
        (!self.can_run_again(&result) || (self.lacks_input_of(&result) && *is_whole))
            && !is_asked_for()
            && (since.is_outdated || (result.is_provisional() && *is_whole))
            && (!self.cannot_be_backfilled(of, window) || (since.is_void && *is_whole))
    }

    /// Each query that the results of a schedule have, as a job, with the first window that `matters` for it.
    pub(crate) fn kept_queries(&self, name: &str, matters: impl Fn(&Job, Window) -> bool) -> Vec<(Job, Window)> {
        let mut queries = BTreeMap::<Digest, (Job, Option<Window>)>::new();
        let slots = self.series.get(name).into_iter().flat_map(|series| series.kept_slots_in(ALL_TIME));
        for (window, slot) in slots {
            let Some(result) = &slot.result else { continue };
            let (job, first) =
                queries.entry(result.query).or_insert_with(|| (self.jobs.at(result.position).into_owned(), None));
            *first = first.or_else(|| matters(job, window).then_some(window));
        }
        queries
            .into_values()
            .filter_map(|(job, first)| Some((job, first?)))
            .sorted_by_key(|&(_, first)| first)
            .collect()
    }

    /// A job for each SQL and each set of columns of results that the kept results in a table have, or soon will.
    pub fn result_makers(&self, table: &str) -> Vec<Job> {
        let Some((name, series)) = schedule_behind(table).and_then(|it| self.series.get_key_value(it)) else {
            return Vec::new();
        };
        // A roll-up's jobs differ in their columns too, which a summary does not show.
        let is_roll_up = series.tables.iter().any(|it| schedule_behind(it).is_some());
        let kept = series
            .kept_in(ALL_TIME)
            .flat_map(|range| self.results_in(table, Extent { windows: &BTreeSet::new(), range: Some(&range) }))
            .unique_by(|it| (it.result().query, is_roll_up.then_some(it.window)))
            .map(|it| self.jobs.at(it.result().position));
        let running = self.running_jobs().filter(|job| job.schedule.as_ref() == Some(name)).map(Cow::Borrowed);
        let shape =
            |job: &Cow<Job>| (job.sql.clone(), Vec::from_iter(job.pin.results.values().map(|it| it.columns.clone())));
        kept.chain(running).unique_by(shape).map(Cow::into_owned).collect()
    }

    /// Those over a table that can run again. A schedule that was removed may be set again.
    fn kept_queries_over(&self, table: &str, matters: impl Fn(&Job, Window) -> bool) -> Vec<(&String, Job, Window)> {
        let matters = |job: &Job, window| {
            job.pin.tables.contains_key(table)
                && job.pin.reads.keys().all(|it| !self.input.window(it, window).is_expired)
                && matters(job, window)
        };
        let names = self.series.iter().filter(|(_, series)| series.tables.contains(table)).map(|(name, _)| name);
        let kept = names.flat_map(|name| {
            self.kept_queries(name, matters).into_iter().map(move |(job, window)| (name, job, window))
        });
        kept.filter(|(_, job, _)| self.can_run_again(job)).collect()
    }

    /// The queries over a table that a schedule has, or that its windows keep.
    pub fn scheduled_queries(&self, table: &str) -> Vec<ScheduledQuery> {
        let own = self.schedules.values().filter(|it| it.schedule.tables.contains(table));
        let own = own.map(|it| (it.name.clone(), it.schedule.sql.clone(), it.schedule.format, None));
        let kept = self
            .kept_queries_over(table, |_, _| true)
            .into_iter()
            .map(|(name, job, window)| (name.clone(), job.sql, job.format, Some(window)));
        let queries = own.chain(kept).unique_by(|(name, sql, ..)| (name.clone(), sql.clone()));
        queries.map(|(schedule, sql, format, kept_from)| ScheduledQuery { schedule, sql, format, kept_from }).collect()
    }

    pub(crate) fn was_altered_since(&self, table: &str, position: Position) -> bool {
        self.alterations.get(table).is_some_and(|it| it.at > position)
    }

    pub(crate) fn note_alteration(&mut self, table: String) {
        let checked_sql = self.scheduled_queries(&table).iter().map(|it| Digest::of(it.sql.as_bytes())).collect();
        self.alterations.insert(table, Alteration { at: self.position, checked_sql });
    }

    /// A table stays while late rows of another may still come for a window that reads it.
    pub(crate) fn check_can_be_dropped(&self, table: &str) -> Result<(), Refusal> {
        if let Some(of) = self.schedules.values().find(|it| it.schedule.tables.contains(table)) {
            return Err(Refusal::TableScheduled { table: table.to_owned(), schedule: of.name.clone() });
        }
        let others = Vec::from_iter(self.input.tables().into_iter().filter(|it| it.name != table));
        let may_get_rows = |job: &Job, window| {
            let mut behind =
                others.iter().filter(|it| job.pin.reads.contains_key(&it.name) || !job.pin.results.is_empty());
            behind.any(|it| self.input.kept_windows(&it.name, window..window_after(window, 1)).next().is_some())
        };
        let kept = self.kept_queries_over(table, may_get_rows);
        if let Some((name, _, window)) = kept.into_iter().find(|(name, ..)| self.schedules.contains_key(*name)) {
            return Err(Refusal::Invalid(format!(
                "window {window} of schedule {name:?} still reads table {table:?} when late rows come: \
                 run `schedule backfill` from that window on, or wait until those windows have expired"
            )));
        }
        match self.running_jobs().find(|job| job.pin.tables.contains_key(table)) {
            Some(job) => Err(Refusal::TableInUse { table: table.to_owned(), job: job.id.clone() }),
            None => Ok(()),
        }
    }
}

//! What a scheduled window needs if it is to run again, and what must therefore stay.

use std::borrow::Cow;
use std::collections::BTreeSet;

use itertools::Itertools;
use xorcast_model::Window;

use super::results::LATEST;
use super::{Job, Position, Refusal, Rules, State, schedule_behind};

/// Of one table. A roll-up over results can run again for ever, but a version may be as large as a day of readings.
const ROLL_UP_VERSIONS_MAX: usize = 32;

impl State {
    /// Whether the tables and the lookup versions of this job's query are still there.
    pub fn can_run_again(&self, job: &Job) -> bool {
        job.pin.versions.iter().all(|(table, &version)| self.has_lookup_version(table, version))
            && job.pin.readings().all(|(table, _)| self.tables.contains_key(table))
    }

    /// A window keeps its query, so a schedule may read more results than its present SQL does.
    pub(super) fn results_ever_read(&self, schedule: &str) -> impl Iterator<Item = &String> {
        self.additions.results_ever_read.get(schedule).into_iter().flatten()
    }

    pub(super) fn note_results_read<'a>(&mut self, schedule: &str, tables: impl Iterator<Item = &'a String>) {
        for table in tables.filter(|_| self.follows(Rules::Fourth)).cloned().collect_vec() {
            self.additions.results_ever_read.entry(schedule.to_owned()).or_default().insert(table);
        }
    }

    pub(super) fn adopt_results_read(&mut self) {
        let present = self.ranked_schedules().into_iter().map(|it| (it.name, it.reach.results.into_keys().collect()));
        let jobs = self.jobs.since(if self.schedule_book.revised_at.is_empty() { Position::MAX } else { 0 });
        let kept = jobs.filter_map(|job| Some((job.schedule.clone()?, job.pin.results.keys().cloned().collect())));
        for (schedule, tables) in BTreeSet::<(String, Vec<String>)>::from_iter(present.chain(kept)) {
            self.note_results_read(&schedule, tables.iter());
        }
    }

    /// A schedule behind these tables of results that reads those of `name`, if only by the query that a window keeps.
    pub(super) fn reader_behind<'a>(&'a self, tables: impl Iterator<Item = &'a String>, name: &str) -> Option<&'a str> {
        let (mut ahead, mut seen) = (Vec::from_iter(tables.filter_map(|it| schedule_behind(it))), BTreeSet::new());
        while let Some(reader) = ahead.pop() {
            let is_new = seen.insert(reader);
            let tables = self.results_ever_read(reader).filter(|table| is_new && self.still_reads(reader, table));
            ahead.extend(tables.filter_map(|it| schedule_behind(it)));
            if ahead.contains(&name) {
                return Some(reader);
            }
        }
        None
    }

    fn still_reads(&self, reader: &str, table: &String) -> bool {
        let committed = self.jobs.of_schedule(reader, LATEST).filter(|job| job.output().is_some());
        let running = self.running_jobs().filter(|job| job.schedule.as_deref() == Some(reader)).map(Cow::Borrowed);
        let mut jobs = committed.dedup_by(|a, b| a.windows == b.windows).chain(running);
        self.schedules.get(reader).is_some_and(|it| it.tables.contains(table))
            || jobs.any(|job| job.pin.results.contains_key(table))
    }

    /// The jobs of any schedule that read one of these windows, oldest first.
    pub(super) fn scheduled_over<'a>(&'a self, windows: &'a BTreeSet<Window>) -> Vec<Cow<'a, Job>> {
        self.jobs.scheduled_over(windows, |name| self.lookback_s(name))
    }

    /// The results of any schedule that read one of these windows.
    pub(super) fn results_over(&self, windows: &BTreeSet<Window>) -> Vec<Job> {
        let jobs = self.scheduled_over(windows).into_iter();
        let slots = BTreeSet::from_iter(jobs.filter_map(|job| Some((job.schedule.clone()?, *job.windows.last()?))));
        let result = |(name, window): &(String, Window)| {
            self.result_among(&Vec::<Cow<Job>>::from_iter(self.revisions(name, *window)), false).cloned()
        };
        slots.iter().filter_map(result).collect()
    }

    /// A window keeps the tables of its result, though its schedule may have moved on to others.
    pub(super) fn check_no_window_needs(&self, table: &str) -> Result<(), Refusal> {
        for (other, data) in self.tables.iter().filter(|(other, _)| *other != table && self.follows(Rules::Second)) {
            let needs = |job: &Job| {
                job.pin.tables.contains_key(table)
                    && (job.pin.tables.contains_key(other) || !job.pin.results.is_empty())
                    && job.schedule.as_ref().is_some_and(|name| self.schedules.contains_key(name))
                    && self.can_run_again(job)
            };
            let is_whole = |window: &Window| !data.tombstones.has(*window);
            let results = self.results_over(&data.windows.keys().copied().filter(is_whole).collect());
            if let Some((name, window)) =
                results.into_iter().find(needs).and_then(|it| it.schedule.zip(it.windows.last().copied()))
            {
                return Err(Refusal::Invalid(format!(
                    "window {window} of schedule {name:?} still reads table {table:?} when late rows come: \
                     run `schedule backfill` from that window on, or wait until those windows have expired"
                )));
            }
        }
        Ok(())
    }

    /// The lookup versions that windows which may run again have read.
    pub(super) fn versions_in_use(&self) -> BTreeSet<Position> {
        let windows: BTreeSet<_> = self.tables.values().flat_map(|data| data.windows.keys().copied()).collect();
        let of_windows = self.jobs.scheduled_in(&windows).flat_map(|job| job.pin.versions.clone().into_values());
        let of_roll_ups = self.tables.values().flat_map(|data| {
            data.versions
                .keys()
                .rev()
                .filter(|it| self.additions.roll_up_versions.contains(it))
                .take(ROLL_UP_VERSIONS_MAX)
        });
        of_windows.chain(of_roll_ups.copied()).collect()
    }

    pub(super) fn note_roll_up_versions(&mut self, job: &Job) {
        if self.follows(Rules::Second) {
            self.additions.roll_up_versions.extend(roll_up_versions(job));
        }
    }

    pub(super) fn adopt_roll_up_versions(&mut self) {
        if self.tables.values().any(|data| !data.versions.is_empty()) && !self.schedule_book.revised_at.is_empty() {
            self.additions.roll_up_versions = self.committed_jobs().flat_map(|job| roll_up_versions(&job)).collect();
        }
    }
}

fn roll_up_versions(job: &Job) -> Vec<Position> {
    job.pin.versions.values().copied().filter(|_| job.schedule.is_some() && !job.pin.results.is_empty()).collect()
}

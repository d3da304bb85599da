//! What a scheduled window needs if it is to run again, and what must therefore stay.

use std::borrow::Cow;
use std::collections::BTreeSet;

use xorcast_model::Window;

use super::{Job, Position, Refusal, Rules, State};

/// Of one table. A roll-up over results can run again for ever, but a version may be as large as a day of readings.
const ROLL_UP_VERSIONS_MAX: usize = 32;

impl State {
    /// Whether the tables and the lookup versions of this job's query are still there.
    pub fn can_run_again(&self, job: &Job) -> bool {
        job.pin.versions.iter().all(|(table, &version)| self.has_lookup_version(table, version))
            && job.pin.readings().all(|(table, _)| self.tables.contains_key(table))
    }

    /// Whether one of `tables` was dropped and made again since this result, and has not got its rows back.
    pub fn lacks_dropped_input(&self, result: &Job, tables: &BTreeSet<String>) -> bool {
        result.pin.readings().filter(|(name, _)| tables.contains(*name)).any(|(name, pinned)| {
            let is_refilled =
                self.additions.refilled.get(name).is_some_and(|it| it.range(result.span()).next().is_some());
            let rows = || self.input_change(name, result.span()).and_then(|change| change.rows).unwrap_or(0);
            self.tables.get(name).is_some_and(|data| data.table.created_at > result.pin.position)
                && !is_refilled
                && rows() < pinned.rows
        })
    }

    /// Whether a window of this result has expired, and has not got back every source's receipt and as many rows. An
    /// operator may have called it whole by mistake, since the same command dismisses refused files.
    pub fn lacks_expired_input(&self, result: &Job) -> bool {
        result.pin.readings().any(|(name, pinned)| {
            let Some(data) = self.tables.get(name) else { return false };
            let kept = || data.windows.range(result.span());
            let mut refilled = kept().map(|(&window, _)| window).filter(|&it| data.tombstones.has_had(it)).peekable();
            let rows = || kept().fold(0, |rows: u64, (_, files)| rows.saturating_add(files.totals.rows));
            refilled.peek().is_some()
                && !self.has_withdrawn_input(result)
                && (rows() < pinned.rows || !refilled.all(|window| data.ledger.has_every_receipt(window)))
        })
    }

    /// The results of any schedule that read one of these windows.
    fn results_over(&self, windows: &BTreeSet<Window>) -> Vec<Job> {
        let jobs = self.jobs.scheduled_in(windows).filter(|job| windows.range(job.span()).next().is_some());
        let slots = BTreeSet::from_iter(jobs.filter_map(|job| Some((job.schedule.clone()?, *job.windows.last()?))));
        let result = |(name, window): &(String, Window)| {
            self.result_among(&Vec::<Cow<Job>>::from_iter(self.revisions(name, *window)), false).cloned()
        };
        slots.iter().filter_map(result).collect()
    }

    /// An operator says that a window is whole again, after it expired or went with its table.
    pub(super) fn accept_refill(&mut self, table: &str, window: Window) -> bool {
        let mut results = self.results_over(&[window].into());
        results.retain(|job| self.follows(Rules::Second) && job.pin.tables.contains_key(table));
        let Some(data) = self.tables.get_mut(table).filter(|data| data.windows.contains_key(&window)) else {
            return false;
        };
        let replaces_dropped = results.iter().any(|job| job.pin.position < data.table.created_at);
        let is_new = replaces_dropped && self.additions.refilled.entry(table.to_owned()).or_default().insert(window);
        is_new | data.tombstones.lift(window) | self.accept_lost_input(table, window)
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

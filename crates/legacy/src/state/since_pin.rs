//! What has happened to a job's input since it was pinned, through any results that it read down to the readings.

use std::collections::BTreeSet;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xorcast_model::Window;

use super::queries::readings_range;
use super::{Job, PinnedResults, Position, State, schedule_behind, window_after};

const WITHDRAWN_BIT: u64 = 1 << 63;
const REVISED_BIT: u64 = 1 << 62;

/// It is encoded as one number, since stored jobs have room for no more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u64", into = "u64")]
pub struct SincePin {
    /// Acknowledged for its windows, and not in it.
    pub later_rows: u64,
    /// It holds rows of a file that was withdrawn.
    pub has_withdrawn_input: bool,
    /// It is a scheduled roll-up, and a window that it read has a later result, or should have and cannot.
    pub has_revised_input: bool,
}

impl From<u64> for SincePin {
    fn from(bits: u64) -> Self {
        Self {
            later_rows: bits % REVISED_BIT,
            has_withdrawn_input: bits & WITHDRAWN_BIT != 0,
            has_revised_input: bits & REVISED_BIT != 0,
        }
    }
}

impl From<SincePin> for u64 {
    fn from(it: SincePin) -> Self {
        it.later_rows.min(REVISED_BIT - 1)
            | (u64::from(it.has_withdrawn_input) * WITHDRAWN_BIT)
            | (u64::from(it.has_revised_input) * REVISED_BIT)
    }
}

impl State {
    pub(super) fn since_pin(&self, job: &Job) -> SincePin {
        SincePin {
            later_rows: self.later_rows(job),
            has_withdrawn_input: self.has_withdrawn_input(job),
            has_revised_input: self.reads_revised_result(job) || self.reads_one_left_behind(job),
        }
    }

    /// Whether its output is known to be wrong, and not merely short.
    pub fn is_void(&self, job: &Job) -> bool {
        self.has_withdrawn_input(job) || self.is_left_behind(job)
    }

    pub(super) fn reads_revised_result(&self, job: &Job) -> bool {
        let mut changes = job.pin.results.keys().filter_map(|table| self.input_change(table, job.span()));
        job.schedule.is_some() && changes.any(|change| change.at > job.pin.position)
    }

    fn later_rows(&self, job: &Job) -> u64 {
        let of_readings = job.pin.readings().map(|(table, _)| self.rows_since_pin(job, table));
        let of_results = job.pin.results.iter().map(|(table, pinned)| self.rows_behind_results(job, table, pinned));
        let expired = self.additions.expired_later_rows.get(&job.pin.position).copied();
        let counted = of_readings.chain(of_results).chain(expired).fold(0, u64::saturating_add);
        // If the window expired under an earlier release, only its later jobs show what came.
        let revisions = job.schedule.iter().zip(job.windows.last()).flat_map(|(name, &it)| self.revisions(name, it));
        let later = revisions.take_while(|it| it.pin.position > job.pin.position).filter(|other| other.sql == job.sql);
        let pinned = later
            .filter(|other| !self.has_withdrawn_input(other))
            .map(|other| other.pin.window_rows())
            .max()
            .unwrap_or(0);
        counted.max(pinned.saturating_sub(job.pin.window_rows()))
    }

    pub(super) fn rows_since_pin(&self, job: &Job, table: &str) -> u64 {
        let Some(data) = self.tables.get(table) else { return 0 };
        let (windows, pin) =
            (self.windows_read(table, &job.windows, readings_range(&job.id, &job.pin.range)), &job.pin);
        let has_lost_none = |window: &Window| {
            !data.tombstones.has_had(*window) && data.last_withdrawals.get(window).is_none_or(|&at| at < pin.position)
        };
        // Then the totals tell, which saves unpacking a day of late files for every job of a listing.
        if data.table.created_at < pin.position && pin.gaps.left_out.is_empty() && windows.iter().all(has_lost_none) {
            let rows = windows.iter().filter_map(|window| data.windows.get(window)).map(|files| files.totals.rows);
            return rows.fold(0, u64::saturating_add).saturating_sub(pin.tables[table].rows);
        }
        windows.into_iter().fold(0, |rows, window| rows.saturating_add(self.window_rows_since_pin(job, table, window)))
    }

    fn window_rows_since_pin(&self, job: &Job, table: &str, window: Window) -> u64 {
        self.tables[table].rows_since(window, job.pin.position, |file| self.knows_former_copy(job, table, window, file))
    }

    /// What the results that it read lack, and all of those that have come for its other windows.
    fn rows_behind_results(&self, job: &Job, table: &str, pinned: &PinnedResults) -> u64 {
        let (source, pinned) = (schedule_behind(table).unwrap_or_default(), BTreeSet::from_iter(&pinned.jobs));
        let (span, window_s) = (job.span(), self.schedules.get(source).map(|it| it.window_s));
        // A named window stands for the schedule's window in which it lies.
        let around = window_s.filter(|_| job.pin.range.is_none() && !span.is_empty());
        let start = around.map_or(span.start, |window_s| Window::containing(span.start.start_unix_s, window_s));
        let by_window = self.jobs.slots(source, start..span.end).chunk_by(|&(window, _)| window);
        let rows = by_window.into_iter().filter_map(|(window, mut slots)| {
            if let Some((_, read)) = slots.find(|(_, position)| pinned.contains(position)) {
                return self.may_lack_rows(source, window, read).then(|| self.later_rows(&self.jobs.at(read)));
            }
            let revisions = job.pin.range.as_ref().map(|_| Vec::from_iter(self.revisions(source, window)))?;
            let result = self.result_among(&revisions, false)?;
            Some(result.pin.window_rows().saturating_add(self.later_rows(result)))
        });
        rows.fold(0, u64::saturating_add)
    }

    /// A roll-up may read thousands of results. This rules out most of them without unpacking their jobs.
    fn may_lack_rows(&self, name: &str, window: Window, pinned_at: Position) -> bool {
        let Some(schedule) = self.schedules.get(name) else { return true };
        let span =
            window_after(window, -i64::from(self.lookback_s(name)))..window_after(window, schedule.window_s.into());
        let has_changed = |table: &String| {
            self.input_change(table, span.clone()).is_some_and(|change| change.at > pinned_at)
                || schedule_behind(table).is_some_and(|source| {
                    let committed_at = |window| self.schedule_book.revised_at.get(source)?.get(&window).copied();
                    let lasts = self.jobs.slots(source, span.clone()).coalesce(|earlier, later| {
                        if earlier.0 == later.0 { Ok(later) } else { Err((earlier, later)) }
                    });
                    { lasts }.any(|(window, last)| {
                        committed_at(window) < Some(last) || self.may_lack_rows(source, window, last)
                    })
                })
        };
        self.additions.expired_later_rows.contains_key(&pinned_at)
            || self.jobs.slots(name, window..window_after(window, 1)).any(|(_, position)| position > pinned_at)
            || schedule.tables.iter().any(has_changed)
    }

    /// Rows that reached no result must not vanish from its `later_rows` when they expire.
    pub(super) fn note_expiring_rows(&mut self, table: &str, windows: &BTreeSet<Window>) {
        let readers = self
            .scheduled_over(windows)
            .into_iter()
            .filter(|it| it.output().is_some() && it.pin.tables.contains_key(table));
        let expiring = readers.map(|job| {
            let rows = windows.range(job.span()).map(|&window| match job.pin.range {
                Some(_) => self.window_rows_since_pin(&job, table, window),
                None => self.rows_since_pin(&job, table),
            });
            (job.pin.position, rows.fold(0, u64::saturating_add))
        });
        for (position, rows) in Vec::from_iter(expiring.filter(|&(_, rows)| rows > 0)) {
            let noted = self.additions.expired_later_rows.entry(position).or_default();
            *noted = noted.saturating_add(rows);
        }
    }
}

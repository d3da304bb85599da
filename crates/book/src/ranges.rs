//! Which windows a job reads of each table, and what it would lack in them.

use std::collections::BTreeSet;
use std::ops::Range;

use xorcast_input::{Rule, Wholeness};
use xorcast_model::Window;

use crate::{Bounds, GAP_WINDOWS_MAX, Gaps, Job, RANGE_WINDOWS_MAX, ResultGaps, State, schedule_behind, window_after};

pub(crate) const LATEST: Window = Window { start_unix_s: i64::MAX };
pub(crate) const ALL_TIME: Range<Window> = Window::EARLIEST..LATEST;

/// Who reads a range. That decides who must vouch for it, and what it asks of the time before a schedule's first window.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Asker {
    Schedule,
    Job,
    Query { now_unix_ms: i64 },
}

/// The windows that a job names, and its range.
#[derive(Clone, Copy)]
pub(crate) struct Extent<'a> {
    pub windows: &'a BTreeSet<Window>,
    pub range: Option<&'a Range<Window>>,
}

/// The windows of this length that start in a range, up to one more than a job may read.
pub(crate) fn steps(range: Range<Window>, window_s: u32) -> impl Iterator<Item = Window> {
    all_steps(range, window_s).take(RANGE_WINDOWS_MAX + 1)
}

/// There are none while their length is not known.
pub(crate) fn all_steps(range: Range<Window>, window_s: u32) -> impl Iterator<Item = Window> {
    let last_second = window_after(range.start, i64::from(window_s) - 1).start_unix_s;
    let first = (window_s > 0).then(|| Window::containing(last_second, window_s));
    let windows = std::iter::successors(first, move |&window| Some(window_after(window, window_s.into())));
    windows.take_while(move |window| *window < range.end)
}

/// The windows of a schedule whose jobs read some of these of a table: those in which they lie, and those that reach them.
pub(crate) fn readers(windows: Range<Window>, window_s: u32, lookback_s: u32, lookahead_s: u32) -> Range<Window> {
    let job_of = |window: Window| Window::containing(window.start_unix_s, window_s);
    let first = job_of(window_after(windows.start, -i64::from(lookahead_s)));
    first..window_after(job_of(window_after(windows.end, i64::from(lookback_s) - 1)), window_s.into())
}

impl State {
    /// `windows`, and those that the table has or should have in the range.
    pub fn windows_read(
        &self,
        table: &str,
        windows: &BTreeSet<Window>,
        range: Option<&Range<Window>>,
    ) -> BTreeSet<Window> {
        let Some(range) = range else { return windows.clone() };
        let expected = steps(range.clone(), self.input.window_s(table));
        self.input.kept_windows(table, range.clone()).chain(expected).chain(windows.iter().copied()).collect()
    }

    /// Those that a job read of a table, and that it would read of the one which now has the name.
    pub(crate) fn windows_of(&self, job: &Job, table: &str) -> BTreeSet<Window> {
        let mut windows = self.windows_read(table, &job.windows, job.readings_range());
        let other_length_s = job.pin.lengths_s.get(table).filter(|&&it| it != self.input.window_s(table));
        if let Some((range, &window_s)) = job.readings_range().zip(other_length_s) {
            windows.extend(steps(range.clone(), window_s));
        }
        let is_another_table = job.pin.reads.get(table).is_some_and(|it| Some(it.table) != self.input.table_id(table));
        if let Some((name, window)) = job.slot().filter(|_| is_another_table && self.rules().has(Rule::JudgedResults))
            && let Some(series) = self.series.get(name)
        {
            windows.extend(steps(window..window_after(window, series.window_s.into()), self.input.window_s(table)));
        }
        windows
    }

    /// What a scheduled job over these tables and windows would lack now.
    pub fn gaps(&self, tables: &BTreeSet<String>, windows: &BTreeSet<Window>) -> Gaps {
        self.gaps_in(tables, windows, None, true)
    }

    /// What a job would lack now, be its tables of readings or of results.
    pub fn gaps_in(
        &self,
        tables: &BTreeSet<String>,
        windows: &BTreeSet<Window>,
        range: Option<&Range<Window>>,
        is_scheduled: bool,
    ) -> Gaps {
        self.gaps_for(if is_scheduled { Asker::Schedule } else { Asker::Job }, tables, Extent { windows, range }, None)
    }

    pub(crate) fn gaps_for(
        &self,
        asker: Asker,
        tables: &BTreeSet<String>,
        extent: Extent,
        bounds: Option<&Bounds>,
    ) -> Gaps {
        let (mut gaps, is_query) = (Gaps::default(), matches!(asker, Asker::Query { .. }));
        for table in tables {
            let own = bounds.and_then(|it| it.get(table));
            if schedule_behind(table).is_some() {
                for range in own.map_or(vec![extent.range], |it| it.iter().map(Some).collect()) {
                    let earlier = gaps.results.remove(table);
                    self.add_result_gaps(&mut gaps, table, Extent { range, ..extent }, asker);
                    if let Some(ResultGaps { missing, provisional, .. }) = earlier {
                        let all = gaps.results.entry(table.clone()).or_default();
                        all.missing = all.missing.union(&missing).copied().take(GAP_WINDOWS_MAX).collect();
                        all.provisional.extend(provisional);
                    }
                }
            } else if self.input.window_s(table) > 0 {
                let extent = Extent { range: extent.range.filter(|_| !is_query), ..extent };
                for window in self.windows_owed(table, tables, extent) {
                    if own.is_none_or(|it| it.iter().any(|range| range.contains(&window))) {
                        gaps.add(
                            table,
                            window,
                            self.input.wholeness(table, window, !self.can_vouch(asker, table, window)),
                        );
                    }
                }
            }
        }
        Gaps { doubted_tables: self.doubted_tables(tables, extent), ..gaps }
    }

    /// All that a scheduled job would lack in each window of its readings. [`Gaps`] may have only a part of that.
    pub fn wholeness_in(
        &self,
        tables: &BTreeSet<String>,
        window: Window,
        range: Option<&Range<Window>>,
    ) -> Vec<Wholeness> {
        let extent = Extent { windows: &[window].into(), range };
        let readings = tables.iter().filter(|it| schedule_behind(it).is_none() && self.input.window_s(it) > 0);
        let windows = readings.flat_map(|table| self.windows_owed(table, tables, extent).map(move |it| (table, it)));
        windows.map(|(table, window)| self.input.wholeness(table, window, true)).collect()
    }

    /// Those of one of a job's tables.
    fn windows_owed(&self, table: &str, all: &BTreeSet<String>, extent: Extent) -> impl Iterator<Item = Window> {
        let read = self.windows_read(table, extent.windows, extent.range).into_iter();
        read.filter(move |&window| all.len() == 1 || !self.is_part_of_another(table, window, extent.windows))
    }

    /// Whoever submits a job by hand vouches for a table without receipts. Nobody can do that for a window that is still open.
    fn can_vouch(&self, asker: Asker, table: &str, window: Window) -> bool {
        let Asker::Query { now_unix_ms } = asker else { return asker == Asker::Job };
        let span = window..window_after(window, self.input.window_s(table).into());
        !span.contains(&Window { start_unix_s: now_unix_ms.div_euclid(1000) })
            || !self.input.window(table, window).has_files
    }

    /// A job reads the same windows of all its tables. Those of a table with shorter ones lie inside this table's own.
    fn is_part_of_another(&self, table: &str, window: Window, read: &BTreeSet<Window>) -> bool {
        let own = Window::containing(window.start_unix_s, self.input.window_s(table).max(1));
        own != window && read.contains(&own) && !self.input.window(table, window).has_files
    }

    /// The rows that a table has in these windows, or that are behind its results. `None` if it has no file or result.
    pub fn rows_in(&self, table: &str, windows: Range<Window>) -> Option<u64> {
        if let Some(name) = schedule_behind(table) {
            let results =
                self.series.get(name)?.slots_in(windows).filter_map(|(_, slot)| Some(slot.result.as_ref()?.rows));
            return results.reduce(u64::saturating_add);
        }
        let kept = self.input.kept_windows(table, windows).map(|window| self.input.window(table, window));
        kept.filter(|it| it.has_files).map(|it| it.stored.rows).reduce(u64::saturating_add)
    }
}

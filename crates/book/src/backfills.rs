//! The windows for which a schedule may owe a job, and those that a backfill would run.

use std::collections::BTreeSet;
use std::iter::successors;
use std::ops::Range;

use minicbor::{Decode, Encode};
use xorcast_input::Position;
use xorcast_model::Window;

use crate::{Gaps, Job, PAGE_ITEMS_MAX, RankedSchedule, State, schedule_behind, window_after};

/// A backfill looks this far back from its end for windows that have expired.
const EXPIRED_WINDOWS_SEARCHED_MAX: usize = 100_000;

/// The windows in the range of a backfill.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct BackfillPlan {
    #[n(0)]
    pub windows: BTreeSet<Window>,
    /// Those of `windows` whose new result would be provisional now.
    #[n(1)]
    pub provisional: BTreeSet<Window>,
    /// The newest thousand at most. They cannot run again.
    #[n(2)]
    pub expired: BTreeSet<Window>,
}

impl State {
    /// When a backfill of this window was last asked for.
    pub fn backfilled_at(&self, schedule: &str, window: Window) -> Option<Position> {
        self.slot(schedule, window)?.backfilled_at
    }

    /// The windows in a range that have had a job or a backfill, or have input and are the schedule's. Newest first.
    pub fn scheduled_windows<'a>(
        &'a self,
        of: &'a RankedSchedule,
        range: Range<Window>,
    ) -> impl Iterator<Item = Window> {
        let kept = self.series.get(&of.name).map_or(Vec::from([range.clone()]).into_iter(), |it| it.kept_in(range));
        kept.rev().flat_map(|range| self.scheduled_among_kept(of, range))
    }

    fn scheduled_among_kept<'a>(
        &'a self,
        of: &'a RankedSchedule,
        range: Range<Window>,
    ) -> impl Iterator<Item = Window> {
        let last_before = move |end: Window| {
            let known = self.series.get(&of.name).and_then(|series| series.slots_in(range.start..end).next_back());
            known.map(|(window, _)| window).max(self.last_begun(of, range.start.max(of.schedule.from)..end))
        };
        successors(last_before(range.end), move |&window| last_before(window))
    }

    /// Those of them that may need a job. The others cost nothing, however many they are.
    pub fn unsettled_windows<'a>(&'a self, of: &'a RankedSchedule, before: Window) -> impl Iterator<Item = Window> {
        let gaps =
            self.series.get(&of.name).into_iter().flat_map(move |series| series.settled.gaps(Window::EARLIEST..before));
        gaps.rev().flat_map(|gap| self.scheduled_windows(of, gap))
    }

    /// The windows of a schedule whose jobs may read this one of a table, by any query that it has had.
    pub fn windows_reading(&self, schedule: &str, table: &str, window: Window) -> Option<Range<Window>> {
        let series = self.series.get(schedule).filter(|series| series.tables.contains(table))?;
        Some(series.readers(window..window_after(window, 1)))
    }

    /// The schedule's newest window that starts in a range, and for which a table has files, receipts or results.
    fn last_begun(&self, of: &RankedSchedule, range: Range<Window>) -> Option<Window> {
        let window_s = of.schedule.window_s;
        let round_up =
            |window| Window::containing(window_after(window, i64::from(window_s) - 1).start_unix_s, window_s);
        let span = Some(round_up(range.start)..round_up(range.end)).filter(|span| !span.is_empty())?;
        let of_table = |table: &String| match schedule_behind(table) {
            Some(source) => {
                Some(self.series.get(source)?.slots_in(span.clone()).rfind(|(_, slot)| slot.result.is_some())?.0)
            }
            None => self.input.last_begun(table, span.clone()),
        };
        of.schedule
            .tables
            .iter()
            .filter_map(of_table)
            .max()
            .map(|window| Window::containing(window.start_unix_s, window_s))
    }

    /// Of the windows that start from `from` and before `to`. `None` if there is no such schedule.
    pub fn backfill_plan(&self, name: &str, from: Window, to: Window) -> Option<BackfillPlan> {
        let of = self.schedules.get(name)?;
        let (window_s, has_expired) = (of.schedule.window_s, |&window: &Window| self.cannot_be_backfilled(of, window));
        let begun = successors(self.last_begun(of, from..to), |&window| self.last_begun(of, from..window));
        let windows = BTreeSet::from_iter(begun.filter(|window| !has_expired(window)));
        let lacks = |&window: &Window| !self.gaps_of_backfill(of, window).is_empty();
        let provisional = windows.iter().rev().copied().take(PAGE_ITEMS_MAX).filter(lacks).collect();
        let before = |window: &Window| Some(Window::containing(window.start_unix_s.checked_sub(1)?, window_s));
        let range = successors(before(&to), before).take_while(|&window| window >= from);
        let windows_read = (window_s.saturating_add(of.reach.lookback_s) / of.reach.step_s.unwrap_or(window_s)).max(1);
        let searched = range.take(EXPIRED_WINDOWS_SEARCHED_MAX / windows_read as usize);
        let expired = searched.filter(has_expired).take(PAGE_ITEMS_MAX).collect();
        Some(BackfillPlan { windows, provisional, expired })
    }

    pub(crate) fn gaps_of_backfill(&self, of: &RankedSchedule, window: Window) -> Gaps {
        self.gaps_in(&of.schedule.tables, &[window].into(), of.range(window).as_ref(), true)
    }

    /// Its input or its output has expired, or its input went with a table that was made again. There, a few late rows must not replace a whole
    /// result: fewer rows do so only if every source has vouched for them itself.
    pub(crate) fn cannot_be_backfilled(&self, of: &RankedSchedule, window: Window) -> bool {
        let result = std::cell::LazyCell::new(|| self.result(&of.name, window));
        let has_lost_results = |table: &String| {
            let (table, range) = ([table.clone()].into(), of.range(window));
            !self.gaps_in(&table, &[window].into(), range.as_ref(), true).expired.is_empty()
        };
        self.has_expired(&of.name, window)
            || of.schedule.tables.iter().filter(|it| schedule_behind(it).is_some()).any(has_lost_results)
            || of.schedule.tables.iter().filter(|&table| self.input.window_s(table) > 0).any(|table| {
                let read = self.windows_read(table, &[window].into(), of.range(window).as_ref());
                let is_vouched_for = |&it: &Window| self.input.has_met_receipts(table, it);
                let had_more_in_another = |result: &Job| {
                    let span = result.span().start..window_after(window, of.schedule.window_s.into());
                    let pinned = result.pin.reads.get(table).filter(|it| Some(it.table) != self.input.table_id(table));
                    pinned.is_some_and(|it| it.read.totals.rows > self.rows_in(table, span).unwrap_or(0))
                };
                read.iter().any(|&it| self.input.window(table, it).is_expired)
                    || (result.as_deref().is_some_and(had_more_in_another) && !read.iter().all(is_vouched_for))
            })
    }
}

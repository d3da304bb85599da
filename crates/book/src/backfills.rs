//! The windows for which a schedule may owe a job, and those that a backfill would run.

use std::collections::BTreeSet;
use std::iter::successors;
use std::ops::Range;

use minicbor::{Decode, Encode};
use xorcast_input::{Content, Position};
use xorcast_model::Window;

use crate::{Gaps, PAGE_ITEMS_MAX, RankedSchedule, State, schedule_behind, window_after};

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
    /// Those of `expired` whose input went with a table that was made again.
    #[cbor(n(3), default)]
    pub short: BTreeSet<Window>,
}

impl State {
    /// When a backfill of this window was last asked for.
    pub fn backfilled_at(&self, schedule: &str, window: Window) -> Option<Position> {
        self.slot(schedule, window)?.backfilled_at.max(self.lost_backfill_at(schedule, window))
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
        self.plan_backfill(name, from..to, false)
    }

    /// An operator who `accepts_fewer_rows` answers for a table that was made again.
    pub fn plan_backfill(
        &self,
        name: &str,
        Range { start: from, end: to }: Range<Window>,
        accepts_fewer_rows: bool,
    ) -> Option<BackfillPlan> {
        let of = self.schedules.get(name)?;
        let window_s = of.schedule.window_s;
        let has_expired = |&window: &Window| {
            self.has_lost_input_or_output(of, window)
                || (!accepts_fewer_rows && self.may_have_had_more_rows(of, window, true))
        };
        let begun = successors(self.last_begun(of, from..to), |&window| self.last_begun(of, from..window));
        let windows = BTreeSet::from_iter(begun.filter(|window| !has_expired(window)));
        let lacks = |&window: &Window| !self.gaps_of_backfill(of, window).is_empty();
        let provisional = windows.iter().rev().copied().take(PAGE_ITEMS_MAX).filter(lacks).collect();
        let before = |window: &Window| Some(Window::containing(window.start_unix_s.checked_sub(1)?, window_s));
        let range = successors(before(&to), before).take_while(|&window| window >= from);
        let windows_read = (window_s.saturating_add(of.reach.beyond_s()) / of.reach.step_s.unwrap_or(window_s)).max(1);
        let searched = range.take(EXPIRED_WINDOWS_SEARCHED_MAX / windows_read as usize);
        let expired = BTreeSet::from_iter(searched.filter(has_expired).take(PAGE_ITEMS_MAX));
        let short = expired.iter().copied().filter(|&it| !self.has_lost_input_or_output(of, it)).collect();
        Some(BackfillPlan { windows, provisional, expired, short })
    }

    pub(crate) fn gaps_of_backfill(&self, of: &RankedSchedule, window: Window) -> Gaps {
        self.gaps_in(&of.schedule.tables, &[window].into(), of.range(window).as_ref(), true)
    }

    /// `doctor` advises a backfill otherwise, which then says if the rows may be copies.
    pub(crate) fn cannot_be_backfilled(&self, of: &RankedSchedule, window: Window) -> bool {
        self.has_lost_input_or_output(of, window) || self.may_have_had_more_rows(of, window, false)
    }

    fn has_lost_input_or_output(&self, of: &RankedSchedule, window: Window) -> bool {
        let range = of.range(window);
        let has_expired = |table: &String| match schedule_behind(table) {
            Some(_) => {
                !self.gaps_in(&[table.clone()].into(), &[window].into(), range.as_ref(), true).expired.is_empty()
            }
            None => {
                let read = || self.windows_read(table, &[window].into(), range.as_ref());
                self.input.window_s(table) > 0 && read().into_iter().any(|it| self.input.window(table, it).is_expired)
            }
        };
        self.has_expired(&of.name, window) || of.schedule.tables.iter().any(has_expired)
    }

    /// Its result read a table that has been made again, and nothing shows that the new one has all those rows. The same files
    /// would, and so would every source's own receipt. So would as many rows, unless a key lets them be copies.
    fn may_have_had_more_rows(&self, of: &RankedSchedule, window: Window, doubts_copies: bool) -> bool {
        let Some(result) = self.result(&of.name, window) else { return false };
        let span = result.span().start..window_after(window, of.schedule.window_s.into());
        result.pin.reads.iter().filter(|(table, _)| of.schedule.tables.contains(*table)).any(|(name, pinned)| {
            let Some(table) = self.input.table(name).filter(|it| it.created_at != pinned.table && !it.is_lookup) else {
                return false;
            };
            let kept = self.input.kept_windows(name, span.clone());
            let now: Content = kept.map(|it| self.input.window(name, it).content).sum();
            let has_as_many = now.totals.rows >= pinned.read.totals.rows
                && (!(table.has_key && doubts_copies) || pinned.read.totals.rows == 0);
            let read = self.windows_read(name, &[window].into(), of.range(window).as_ref());
            now.digest != pinned.read.digest
                && !has_as_many
                && !read.iter().all(|&it| self.input.is_whole_by_receipts(name, it))
        })
    }
}

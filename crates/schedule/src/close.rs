//! The time around a window's close, which the grid keeps free for the window's last files and its first job.

use std::time::Duration;

use xorcast_catalog::{RankedSchedule, State};
use xorcast_model::Moment;

use crate::RECENT_WINDOWS;
use crate::deadline::Deadline;

/// The lull before a close, and the wait for a window without files, are at most this share of a window.
const DIVISOR: i64 = 15;
/// A job that started so soon before a close would only be suspended.
const LULL_MS_MAX: i64 = 30_000;
/// Time for the boxes to hear of a suspension, and for their queues to drain.
const NOTICE_MS_MAX: i64 = 200;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Nearness {
    Far,
    Soon,
    /// From just before a close until the window has its job, or its grace is over and it has no files.
    Closing,
}

/// Whether background work that takes so long would meet no job of a recent window. Work that is too long for a schedule's
/// windows starts in their first half.
pub fn is_quiet_for(state: &State, now_unix_ms: i64, needed: Duration) -> bool {
    state.ranked_schedules().iter().all(|of| {
        let recent = Vec::from_iter(state.windows_run(&of.name).take(RECENT_WINDOWS));
        let is_pressing = |(name, window)| name == of.name && recent.contains(&window);
        let left_ms = Moment::new(now_unix_ms, of.schedule.window_s).until_close_ms;
        nearness(state, of, now_unix_ms) == Nearness::Far
            && left_ms >= (needed.as_millis() as i64).min(i64::from(of.schedule.window_s) * 500)
            && !state.running_jobs().filter_map(|job| job.slot()).any(is_pressing)
    })
}

/// The place of the first schedule for whose close the grid is kept free. No schedule stands still for another's last files
/// for longer than it would wait for its own.
pub(crate) fn closing_place(state: &State, schedules: &[RankedSchedule], now_unix_ms: i64) -> Option<usize> {
    let wait_ms = schedules.iter().map(|it| Deadline::of(&it.schedule).files_ms()).min()?;
    schedules.iter().position(|it| nearness_within(wait_ms, state, it, now_unix_ms) == Nearness::Closing)
}

pub(crate) fn nearness(state: &State, of: &RankedSchedule, now_unix_ms: i64) -> Nearness {
    nearness_within(Deadline::of(&of.schedule).files_ms(), state, of, now_unix_ms)
}

fn nearness_within(
    wait_ms: i64,
    state: &State,
    RankedSchedule { name, schedule, reach, .. }: &RankedSchedule,
    now_unix_ms: i64,
) -> Nearness {
    // A schedule that reads results waits for other schedules' jobs, so it must not suspend them.
    if !reach.results.is_empty() {
        return Nearness::Far;
    }
    let Moment { closed, open, since_close_ms: since_ms, until_close_ms: until_ms } =
        Moment::new(now_unix_ms, schedule.window_s);
    let side_ms = i64::from(schedule.window_s) * 1000 / DIVISOR;
    let awaits_job = |window| window >= schedule.from && state.revisions(name, window).next().is_none();
    let has_files = || schedule.tables.iter().any(|it| state.rows_in(it, closed..open).is_some());
    let is_expected = since_ms < side_ms.min(schedule.grace_ms.into());
    let is_waiting = since_ms < wait_ms && awaits_job(closed) && (is_expected || has_files());
    if is_waiting || (until_ms <= side_ms.min(NOTICE_MS_MAX) && awaits_job(open)) {
        Nearness::Closing
    } else if until_ms < side_ms.min(LULL_MS_MAX) {
        Nearness::Soon
    } else {
        Nearness::Far
    }
}

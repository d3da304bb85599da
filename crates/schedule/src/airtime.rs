//! Holds the reruns of old windows that could go on without end to a share of the grid's time.
//!
//! A few late rows in every file change every window of the day, and every receipt makes them all final again. A job uses
//! the air only while it works, so the time in which any rerun works bounds their airtime.

use std::ops::Deref;

use xorcast_catalog::{Gaps, Job, JobState, State};
use xorcast_job::Phase;
use xorcast_model::{JobError, Window};

use crate::RECENT_WINDOWS;

/// So many final results of a window are outside the share. Each is kept for ever, so an idle grid is no reason for more.
const FREE_FINAL_RESULTS: usize = 8;
/// So many times a window may take in late boxes without waiting for the share.
const OVERDRAFTS_MAX: usize = 4;
const SHARE_DIVISOR: i64 = 10;
/// Unused time is saved up over half of the shortest schedule's window, within these limits.
const SAVING_MS_MIN: i64 = 30_000;
const SAVING_MS_MAX: i64 = 1_800_000;
/// Earlier reruns are not looked at, so none can hold the others back for longer.
const MEMORY_MS: i64 = 3_600_000;
const JOBS_COUNTED_MAX: usize = 2_000;
/// Statistics are slow to unpack, and a job that took less than this cannot have waited for long.
const STATISTICS_READ_FROM_MS: i64 = 1_000;

/// Whether a rerun is outside the share, given its window's earlier jobs.
pub(crate) fn is_free<J: Deref<Target = Job>>(is_final: bool, earlier: impl Iterator<Item = J>) -> bool {
    is_final && earlier.filter(|job| is_final_result(job)).nth(FREE_FINAL_RESULTS - 1).is_none()
}

/// Whether a provisional rerun with these gaps may start without room, given its window's earlier jobs, newest first. One dead
/// box would otherwise make every late one wait, and with it the warnings that it holds.
pub(crate) fn may_overdraw<'a>(gaps: &'a Gaps, earlier: impl Iterator<Item = &'a Job>) -> bool {
    let results = earlier.filter(|job| job.output().is_some()).map(|job| &job.pin.gaps);
    let lacking = Vec::from_iter([gaps].into_iter().chain(results).map(|it| it.missing_boxes.len()));
    let mut gains = lacking.windows(2).map(|it| it[0] < it[1]);
    gains.next() == Some(true) && gains.filter(|&it| it).count() < OVERDRAFTS_MAX
}

/// Or would be without its conflicts, which no scheduler can foresee.
pub(crate) fn is_final_result(job: &Job) -> bool {
    job.output().is_some() && !job.lacks_input()
}

/// Whether another rerun may start. The answer is the same for all schedules and windows, so none can starve another.
pub(crate) fn has_room(state: &State, now_unix_ms: i64) -> bool {
    let schedules = state.schedules();
    let last_old = |(name, _): (&String, _)| Some((name.clone(), state.windows_run(name).nth(RECENT_WINDOWS)?));
    let last_old: std::collections::BTreeMap<String, Window> = schedules.iter().filter_map(last_old).collect();
    let is_charged = |job: &Job| {
        let (name, &window) = job.schedule.as_ref().zip(job.windows.last())?;
        let old_from_unix_ms =
            window.close_unix_ms(schedules.get(name)?.window_s.saturating_mul(1 + RECENT_WINDOWS as u32));
        let is_old = window <= *last_old.get(name)? && job.submitted.unix_ms >= old_from_unix_ms;
        let earlier = state.revisions(name, window).filter(|it| it.pin.position < job.pin.position);
        let earlier = Vec::from_iter(is_old.then_some(earlier).into_iter().flatten());
        let earlier_jobs = || earlier.iter().map(|it| -> &Job { it });
        // These need no room, so they could leave a debt that holds all others back for minutes.
        let is_own_time = job.pin.range.as_ref().is_none_or(|it| it.start >= window);
        let is_overdraft = || is_own_time && may_overdraw(&job.pin.gaps, earlier_jobs());
        Some(!earlier.is_empty() && !is_free(!job.lacks_input(), earlier_jobs()) && !is_overdraft())
    };
    let scheduled = state.latest_jobs().take(JOBS_COUNTED_MAX).filter(|job| job.schedule.is_some());
    let lately = scheduled.take_while(|job| job.submitted.unix_ms > now_unix_ms.saturating_sub(MEMORY_MS));
    let reruns = lately.filter(|job| is_charged(job) == Some(true));
    let spans = reruns.filter_map(|job| working_span(state, &job, now_unix_ms)).collect();
    let shortest_ms = schedules.values().map(|it| i64::from(it.window_s) * 1000).min().unwrap_or(0);
    is_in_credit(spans, (shortest_ms / 2).clamp(SAVING_MS_MIN, SAVING_MS_MAX), now_unix_ms)
}

/// A token bucket. A rerun is paid for afterwards, so no estimate of its cost is needed. Time in which several worked is paid once.
fn is_in_credit(mut spans: Vec<(i64, i64)>, saving_ms: i64, now_unix_ms: i64) -> bool {
    spans.sort_unstable();
    let (mut paid_until, mut charged_until) = (i64::MIN, i64::MIN);
    for (began, ended) in spans {
        let began = began.max(charged_until);
        charged_until = ended.max(began);
        paid_until = paid_until.max(began - saving_ms) + (charged_until - began) * SHARE_DIVISOR;
    }
    paid_until <= now_unix_ms
}

/// When a job worked, as far as the log shows. One that a fault ended mostly waited, and the job that replaces it pays.
fn working_span(state: &State, job: &Job, now_unix_ms: i64) -> Option<(i64, i64)> {
    let ended_unix_ms = match &job.state {
        JobState::Running(_) => now_unix_ms,
        JobState::Committed(it) => it.unix_ms,
        JobState::Failed(it) if matches!(it.error, JobError::Query(_)) => it.unix_ms,
        JobState::Failed(_) | JobState::Cancelled(_) => return None,
    };
    // A wrong clock may have stamped either end.
    if !(job.submitted.unix_ms..=now_unix_ms).contains(&ended_unix_ms) {
        return None;
    }
    let took_ms = ended_unix_ms - job.submitted.unix_ms;
    let worked_ms = (took_ms >= STATISTICS_READ_FROM_MS).then(|| worked_ms(state, &job.id)).flatten();
    Some((ended_unix_ms - worked_ms.map_or(took_ms, |it| it.min(took_ms)), ended_unix_ms))
}

/// By the report of the try that committed. That leaves out the queue, suspensions, and the tries that a fault ended.
fn worked_ms(state: &State, id: &str) -> Option<i64> {
    let JobState::Committed(committed) = state.job(id)?.state else { return None };
    let phases = committed.stats.seconds.into_iter().filter(|(phase, _)| phase != Phase::Suspended.name());
    phases.map(|(_, seconds)| (seconds * 1000.0) as i64).reduce(i64::saturating_add)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn free_at_s(spans_s: &[(i64, i64)]) -> i64 {
        let spans = Vec::from_iter(spans_s.iter().map(|&(began, ended)| (began * 1000, ended * 1000)));
        (spans_s[spans_s.len() - 1].1..).find(|now_s| is_in_credit(spans.clone(), 450_000, now_s * 1000)).unwrap()
    }

    #[test]
    fn reruns_start_at_once_until_the_savings_are_spent_and_then_get_a_tenth() {
        assert_eq!(free_at_s(&[(0, 10), (10, 20), (20, 50)]), 50);
        assert_eq!(free_at_s(&[(0, 50), (50, 60)]), 150);
        assert_eq!(free_at_s(&[(0, 50), (50, 60), (150, 160)]), 250);
        assert_eq!(free_at_s(&[(0, 100), (9_000, 9_010)]), 9_010, "an old debt is paid");
    }

    #[test]
    fn time_in_which_several_reruns_work_is_paid_once() {
        let alone = free_at_s(&[(0, 60)]);
        assert_eq!(free_at_s(&[(0, 60); 4]), alone);
        assert_eq!(free_at_s(&[(0, 40), (10, 20), (30, 60)]), alone);
    }
}

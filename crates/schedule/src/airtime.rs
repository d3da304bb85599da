//! Holds the reruns of old windows to a share of the grid's time.
//!
//! A few late rows in every file change every window of the day, and every receipt makes them all final again. A job uses
//! the air only while it runs, so its time bounds its airtime.

use xorcast_catalog::{Job, JobState, State};
use xorcast_model::Window;

use crate::RECENT_WINDOWS;

const SHARE_DIVISOR: i64 = 10;
/// The share holds over a window, but over no less than this, and no more than the next.
const HORIZON_MS_MIN: i64 = 60_000;
const HORIZON_MS_MAX: i64 = 3_600_000;
const JOBS_COUNTED_MAX: usize = 2_000;

/// What the reruns of all schedules' old windows have lately taken.
pub(crate) struct Airtime {
    now_unix_ms: i64,
    /// When each began and ended.
    spans: Vec<(i64, i64)>,
}

impl Airtime {
    pub fn new(state: &State, now_unix_ms: i64) -> Self {
        let schedules = state.schedules();
        let last_old = |(name, _): (&String, _)| Some((name.clone(), state.windows_run(name).nth(RECENT_WINDOWS)?));
        let last_old: std::collections::BTreeMap<String, Window> = schedules.iter().filter_map(last_old).collect();
        let is_old_rerun = |job: &Job| {
            let (name, &window) = job.schedule.as_ref().zip(job.windows.last())?;
            let old_from_unix_ms =
                window.close_unix_ms(schedules.get(name)?.window_s.saturating_mul(1 + RECENT_WINDOWS as u32));
            let is_old = window <= *last_old.get(name)? && job.submitted.unix_ms >= old_from_unix_ms;
            Some(is_old && state.revisions(name, window).any(|it| it.pin.position < job.pin.position))
        };
        let scheduled = state.latest_jobs().take(JOBS_COUNTED_MAX).filter(|job| job.schedule.is_some());
        let lately = scheduled.take_while(|job| job.submitted.unix_ms > now_unix_ms.saturating_sub(HORIZON_MS_MAX));
        let spans = lately.filter(|job| is_old_rerun(job) == Some(true)).map(|job| span(&job, now_unix_ms)).collect();
        Self { now_unix_ms, spans }
    }

    /// Whether there is room for a job that takes as long as `last` did. One that is too long for the share waits until
    /// nine times as long has been free.
    pub fn has_room(&self, last: &Job, window_s: u32) -> bool {
        let (began, ended) = span(last, self.now_unix_ms);
        let cost_ms = (ended - began).min(HORIZON_MS_MAX / SHARE_DIVISOR);
        let horizon_ms =
            (i64::from(window_s) * 1000).max(cost_ms * SHARE_DIVISOR).clamp(HORIZON_MS_MIN, HORIZON_MS_MAX);
        let from_unix_ms = self.now_unix_ms - (horizon_ms - cost_ms);
        let used_ms: i64 = self.spans.iter().map(|&(began, ended)| (ended - began.max(from_unix_ms)).max(0)).sum();
        used_ms + cost_ms <= horizon_ms / SHARE_DIVISOR
    }
}

/// A wrong clock may have stamped either end.
fn span(job: &Job, now_unix_ms: i64) -> (i64, i64) {
    let ended_unix_ms = match &job.state {
        JobState::Running(_) => now_unix_ms,
        JobState::Committed(it) => it.unix_ms,
        JobState::Failed(it) => it.unix_ms,
        JobState::Cancelled(it) => it.by.unix_ms,
    };
    let began_unix_ms = job.submitted.unix_ms.min(now_unix_ms);
    (began_unix_ms, if (began_unix_ms..=now_unix_ms).contains(&ended_unix_ms) { ended_unix_ms } else { began_unix_ms })
}

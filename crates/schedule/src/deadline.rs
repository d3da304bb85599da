//! How the time from a window's close to its deadline is spent.
//!
//! ```text
//! close                                  cut-off                     deadline
//!   |             the whole job             |  a job without what is slow  |
//! ```

use xorcast_catalog::Schedule;
use xorcast_model::Window;

/// Or half a window, if that is less.
const DEFAULT_MS: i64 = 60_000;
/// A job that leaves something out may have to start from nothing. It gets this long, within a third to a half of the time.
const RESERVE_MS: i64 = 10_000;
/// Time for two questions to all boxes, if some do not answer.
const ASKING_MS: i64 = 2_000;
const FILES_WAIT_MS_MAX: i64 = 30_000;

#[derive(Clone, Copy, Debug)]
pub struct Deadline {
    pub ms: i64,
}

impl Deadline {
    pub fn of(schedule: &Schedule) -> Self {
        let default_ms = DEFAULT_MS.min(i64::from(schedule.window_s) * 1000 / 2);
        Self { ms: schedule.deadline_ms.map_or(default_ms, i64::from) }
    }

    /// How long the last files may be waited for, if they are still flowing in.
    pub(crate) fn files_ms(self) -> i64 {
        FILES_WAIT_MS_MAX.min(self.ms / 2)
    }

    /// How long a roll-up waits for the jobs below it, which have their own late input to leave out.
    pub(crate) fn results_ms(self) -> i64 {
        self.ms - self.ms / 6
    }

    /// From then on, the leader asks what holds the job up.
    pub fn doubt_ms(self) -> i64 {
        self.late_ms() / 2
    }

    /// From then on, the answers count for the cut-off.
    pub(crate) fn asking_ms(self) -> i64 {
        self.doubt_ms().max(self.late_ms() - ASKING_MS)
    }

    /// The cut-off. From then on, input that is slow to read is left out.
    pub(crate) fn late_ms(self) -> i64 {
        self.ms - RESERVE_MS.clamp(self.ms / 3, self.ms / 2)
    }
}

/// Whether the window has come to its cut-off.
pub fn is_late(schedule: &Schedule, window: Window, now_unix_ms: i64) -> bool {
    now_unix_ms >= window.close_unix_ms(schedule.window_s) + Deadline::of(schedule).late_ms()
}

/// Whether no input is waited for any more. What comes then may be a whole segment's backlog, and the open window's work must
/// not queue behind the work on that.
pub(crate) fn is_belated(schedule: &Schedule, window: Window, unix_ms: i64) -> bool {
    unix_ms > window.close_unix_ms(schedule.window_s) + Deadline::of(schedule).files_ms()
}

/// A long grace outweighs only the default deadline.
pub(crate) fn grace_ms(schedule: &Schedule) -> i64 {
    i64::from(schedule.grace_ms).min(schedule.deadline_ms.map_or(i64::MAX, |_| Deadline::of(schedule).late_ms()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_whole_job_has_at_least_half_of_the_time_and_all_of_the_wait_for_files() {
        let times = |ms| (Deadline { ms }.files_ms(), Deadline { ms }.late_ms());
        assert_eq!(
            [5_000, 15_000, 60_000, 300_000].map(times),
            [(2_500, 2_500), (7_500, 7_500), (30_000, 40_000), (30_000, 200_000)]
        );
    }
}

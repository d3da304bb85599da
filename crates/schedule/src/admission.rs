//! Decides which of the unfinished jobs may use the boxes now. The others are suspended, or not yet started.
//!
//! A schedule's *pressing* jobs are those of its newest two windows. The best of them, by the schedule's rank, has the
//! grid to itself, and so has a window that is closing. Two rules keep other jobs from starving: no schedule waits for a
//! lower one, and a job that has waited long runs beside any but the first schedule.

use std::cmp::Reverse;
use std::time::Duration;

use xorcast_catalog::{Job, RankedSchedule, State};
use xorcast_model::Window;

use crate::RECENT_WINDOWS;
use crate::close::{Nearness, nearness};

/// Jobs share the boxes' memory and the segments' airtime, so more at once would only make each slower. Scheduled jobs
/// have this many places of their own.
const JOBS_AT_ONCE_MAX: usize = 2;
/// Or a window of the schedule that it waits for, if that is shorter.
const WAIT_MAX: Duration = Duration::from_secs(30);

pub struct Queued<'a> {
    pub job: &'a Job,
    /// Its schedule's place in the order, from 0. Any other job comes after them all.
    pub place: usize,
    pub is_pressing: bool,
    pub is_admitted: bool,
    is_urgent: bool,
    age: Duration,
}

/// The best sorts first: by place, then a window's first result before a revision, then the newest window.
type Claim = (usize, Reverse<bool>, Reverse<Option<Window>>);

impl Queued<'_> {
    fn claim(&self) -> Claim {
        (self.place, Reverse(self.is_urgent), Reverse(self.job.windows.last().copied()))
    }
}

/// Every unfinished job. Without the time, no window counts as closing. A job that `is_waiting` for boxes between two
/// tries takes no place, and is not admitted. One that `is_behind` takes none either, and runs while nothing presses.
pub fn queue<'a>(
    state: &'a State,
    now_unix_ms: Option<i64>,
    age: impl Fn(&Job) -> Duration,
    is_waiting: impl Fn(&Job) -> bool,
    is_behind: impl Fn(&Job) -> bool,
) -> Vec<Queued<'a>> {
    let schedules = state.ranked_schedules();
    let queued = |job: &'a Job| {
        let Job { schedule, windows, .. } = job;
        let place = schedules.iter().position(|it| Some(&it.name) == schedule.as_ref());
        let is_recent =
            |it: &RankedSchedule| state.windows_run(&it.name).take(RECENT_WINDOWS).any(|it| windows.contains(&it));
        let is_pressing = !is_behind(job) && place.is_some_and(|place| is_recent(&schedules[place]));
        let (place, is_urgent) = (place.unwrap_or(schedules.len()), state.is_urgent(job));
        Queued { job, place, is_pressing, is_admitted: false, is_urgent, age: age(job) }
    };
    let (waiting, jobs): (Vec<_>, Vec<_>) = state.running_jobs().map(queued).partition(|it| is_waiting(it.job));
    let (behind, mut jobs): (Vec<_>, Vec<_>) = jobs.into_iter().partition(|it| is_behind(it.job));
    let is_closing = |it| now_unix_ms.is_some_and(|now| nearness(state, it, now) == Nearness::Closing);
    let closing = schedules.iter().position(is_closing);
    admitted(&jobs, &schedules, closing).into_iter().for_each(|index| jobs[index].is_admitted = true);
    let is_admitted = closing.is_none() && !jobs.iter().any(|it| it.is_pressing);
    jobs.extend(behind.into_iter().map(|it| Queued { is_admitted, ..it }).chain(waiting));
    jobs
}

/// From just before its window closes until it has a result, unless that is overdue.
pub fn is_first_schedule_pressed(state: &State, now_unix_ms: i64) -> bool {
    state.ranked_schedules().first().is_some_and(|first| {
        let is_due = |job: &Job| {
            job.schedule.as_ref() == Some(&first.name)
                && state.is_urgent(job)
                && u128::from(now_unix_ms.abs_diff(job.submitted.unix_ms)) < WAIT_MAX.as_millis()
        };
        nearness(state, first, now_unix_ms) == Nearness::Closing || state.running_jobs().any(is_due)
    })
}

fn admitted(jobs: &[Queued], schedules: &[RankedSchedule], closing: Option<usize>) -> Vec<usize> {
    let (scheduled, queries): (Vec<_>, Vec<_>) = (0..jobs.len()).partition(|&it| jobs[it].job.schedule.is_some());
    let best = scheduled.iter().copied().min_by_key(|&it| jobs[it].claim());
    let pressing = scheduled.iter().filter(|&&it| jobs[it].is_pressing).map(|&it| (jobs[it].claim(), Some(it)));
    let closing = closing.map(|place| ((place, Reverse(true), Reverse(Some(Window { start_unix_s: i64::MAX }))), None));
    let Some(((place, Reverse(is_urgent), _), front)) = pressing.chain(closing).min() else {
        let beside = scheduled.iter().copied().filter(|&it| Some(it) != best).take(JOBS_AT_ONCE_MAX - 1);
        return best.into_iter().chain(beside).chain(queries.into_iter().take(JOBS_AT_ONCE_MAX)).collect();
    };
    let window = Duration::from_secs(schedules[place].schedule.window_s.into());
    let patience = window.min(WAIT_MAX);
    // A schedule that cannot keep up with its windows would never leave the grid to anything else.
    let keeps_up = match front.filter(|_| !is_urgent) {
        Some(revision) => jobs[revision].age < patience,
        None => jobs.iter().all(|it| it.place != place || !it.is_urgent || it.age < window),
    };
    let oldest = [&scheduled, &queries].map(|kind| kind.iter().copied().find(|&it| Some(it) != front));
    let overdue = oldest.into_iter().flatten().filter(|&it| jobs[it].age >= patience && !(place == 0 && keeps_up));
    front.into_iter().chain(best.filter(|&it| jobs[it].place < place)).chain(overdue).collect()
}

//! Decides which of the unfinished jobs may use the boxes now. The others are suspended, or not yet started.
//!
//! A schedule's *pressing* jobs are those of its newest two windows. The best of them, by the schedule's rank, has the
//! grid to itself, and so has a window that is closing. Two rules keep other jobs from starving: no schedule waits for a
//! lower one, and a job that has waited long runs beside any but the first schedule. And no quick job waits for a
//! long one: one at a time, each small job that would have to may try for a moment.

use std::cmp::Reverse;
use std::time::Duration;

use xorcast_catalog::{Job, RankedSchedule, State};
use xorcast_model::Window;
use xorcast_net::Urgency;

use crate::RECENT_WINDOWS;
use crate::close::{Nearness, closing_place, nearness};
use crate::deadline::{Deadline, is_belated};

/// Jobs share the boxes' memory and the segments' airtime, so more at once would only make each slower. Scheduled jobs
/// have this many places of their own.
const JOBS_AT_ONCE_MAX: usize = 2;
/// Or a window of the schedule that it waits for, if that is shorter.
const WAIT_MAX: Duration = Duration::from_secs(30);
/// A job that has run for so long is a long one.
const TRIAL: Duration = Duration::from_secs(2);
/// For so long a final job runs beside a first one that has not yielded. That is enough if rounds have done the most, and it
/// is all that a long first job has to share.
const BESIDE_MAX: Duration = Duration::from_secs(5);
/// A map goes on when its job is suspended, so a large job would take more than its trial.
const TRIAL_BYTES_MAX: u64 = 32 << 20;

/// What the leader knows of a job that the log does not.
#[derive(Clone, Copy)]
pub struct Career {
    pub age: Duration,
    /// For how much of that it has been admitted.
    pub has_run: Duration,
    /// For boxes, between two tries. It takes no place, and is not admitted.
    pub is_waiting: bool,
    /// It reads slow input that nobody waits for. It takes no place either, and runs while nothing presses.
    pub is_behind: bool,
}

pub struct Queued<'a> {
    pub job: &'a Job,
    /// Its schedule's place in the order, from 0. Any other job comes after them all.
    pub place: usize,
    pub is_pressing: bool,
    pub is_admitted: bool,
    is_urgent: bool,
    is_belated_revision: bool,
    career: Career,
}

/// The best sorts first: by place, then a window's first result before a revision, then the newest window.
type Claim = (usize, Reverse<bool>, Reverse<Option<Window>>);

impl Queued<'_> {
    /// Only the first schedule's newest window goes ahead of rounds, and only pressing jobs go ahead of backlogs.
    pub fn urgency(&self) -> Urgency {
        match self.is_pressing {
            true if self.place == 0 && self.is_urgent => Urgency::Due,
            true if !self.is_belated_revision => Urgency::Early,
            _ => Urgency::Background,
        }
    }

    fn claim(&self) -> Claim {
        (self.place, Reverse(self.is_urgent), Reverse(self.job.windows.last().copied()))
    }
}

/// Every unfinished job. Without the time, no window counts as closing.
pub fn queue<'a>(state: &'a State, now_unix_ms: Option<i64>, career: impl Fn(&Job) -> Career) -> Vec<Queued<'a>> {
    let schedules = state.ranked_schedules();
    let queued = |job: &'a Job| {
        let Job { schedule, windows, .. } = job;
        let place = schedules.iter().position(|it| Some(&it.name) == schedule.as_ref());
        let is_recent =
            |it: &RankedSchedule| state.windows_run(&it.name).take(RECENT_WINDOWS).any(|it| windows.contains(&it));
        let career = career(job);
        let is_pressing = !career.is_behind && place.is_some_and(|place| is_recent(&schedules[place]));
        let is_belated_revision = place.zip(windows.last()).is_some_and(|(place, &window)| {
            let RankedSchedule { name, schedule, .. } = &schedules[place];
            is_belated(schedule, window, job.submitted.unix_ms) && state.result(name, window).is_some()
        });
        let (place, is_urgent) = (place.unwrap_or(schedules.len()), state.is_urgent(job));
        Queued { job, place, is_pressing, is_admitted: false, is_urgent, is_belated_revision, career }
    };
    let (waiting, jobs): (Vec<_>, Vec<_>) = state.running_jobs().map(queued).partition(|it| it.career.is_waiting);
    let (behind, jobs): (Vec<_>, Vec<_>) = jobs.into_iter().partition(|it| it.career.is_behind);
    let finals = Vec::from_iter(jobs.iter().map(|it| it.job).filter(|it| it.revision > 1 && !it.is_provisional()));
    let yields = |it: &Queued| schedules.get(it.place).is_some_and(|of| finals.iter().any(|to| yields(of, it.job, to)));
    let (yielding, mut jobs): (Vec<_>, Vec<_>) = jobs.into_iter().partition(yields);
    let closing = now_unix_ms.and_then(|now| closing_place(state, &schedules, now));
    admitted(&jobs, &schedules, closing).into_iter().for_each(|index| jobs[index].is_admitted = true);
    on_trial(&jobs).filter(|_| closing.is_none()).into_iter().for_each(|index| jobs[index].is_admitted = true);
    let is_admitted = closing.is_none() && !jobs.iter().any(|it| it.is_pressing);
    jobs.extend(behind.into_iter().map(|it| Queued { is_admitted, ..it }).chain(waiting).chain(yielding));
    jobs
}

/// A window's first job makes way for its final one, which mostly takes over its work. But once half of the deadline has gone,
/// to begin again could cost the result in time.
fn yields(of: &RankedSchedule, first: &Job, to: &Job) -> bool {
    first.slot().filter(|&it| Some(it) == to.slot() && first.revision < to.revision).is_some_and(|(_, window)| {
        to.submitted.unix_ms - window.close_unix_ms(of.schedule.window_s) < Deadline::of(&of.schedule).ms / 2
    })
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

/// Schedules go by their order, and other jobs by their age. What a job costs shows only when it runs.
fn on_trial(jobs: &[Queued]) -> Option<usize> {
    let is_held_up = jobs.iter().filter(|it| it.is_admitted).all(|it| it.career.has_run >= TRIAL);
    let is_small = |job: &Job| job.pin.tables.values().map(|it| it.bytes).sum::<u64>() <= TRIAL_BYTES_MAX;
    let may_try = |it: &Queued| is_held_up && !it.is_admitted && it.career.has_run < TRIAL && is_small(it.job);
    (0..jobs.len())
        .filter(|&it| may_try(&jobs[it]))
        .min_by_key(|&it| (jobs[it].career.has_run.is_zero(), jobs[it].place))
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
        Some(revision) => jobs[revision].career.age < patience,
        None => jobs.iter().all(|it| it.place != place || !it.is_urgent || it.career.age < window),
    };
    let oldest = [&scheduled, &queries].map(|kind| kind.iter().copied().find(|&it| Some(it) != front));
    let overdue =
        oldest.into_iter().flatten().filter(|&it| jobs[it].career.age >= patience && !(place == 0 && keeps_up));
    let is_beside = |&it: &usize| {
        front.is_some_and(|front| jobs[front].job.slot() == jobs[it].job.slot()) && jobs[it].career.has_run < BESIDE_MAX
    };
    let beside = scheduled.iter().copied().filter(is_beside);
    front.into_iter().chain(beside).chain(best.filter(|&it| jobs[it].place < place)).chain(overdue).collect()
}

//! The jobs of a schedule, and which of them is a window's result. A window has a job for each time that its input changed.

use std::borrow::Cow;

use itertools::Itertools;
use xorcast_model::Window;

use super::{Job, PAGE_ITEMS_MAX, Position, Schedule, State};

pub(super) const LATEST: Window = Window { start_unix_s: i64::MAX };

impl State {
    /// Newest first, and without their statistics.
    pub fn revisions(&self, schedule: &str, window: Window) -> impl Iterator<Item = Cow<'_, Job>> {
        self.jobs.of_schedule(schedule, window).take_while(move |job| job.windows.contains(&window))
    }

    /// The windows for which a schedule has had a job, newest first.
    pub fn windows_run(&self, schedule: &str) -> impl Iterator<Item = Window> {
        self.jobs.of_schedule(schedule, LATEST).filter_map(|job| job.windows.last().copied()).dedup()
    }

    /// The first window that a schedule covers or, under this name, ever has.
    pub(super) fn first_window(&self, name: &str, schedule: &Schedule) -> Window {
        self.jobs.slots(name, Window::EARLIEST..schedule.from).next().map_or(schedule.from, |(window, _)| window)
    }

    /// The last result of each window, or its last final one, newest window first.
    pub fn results(&self, schedule: &str, through: Option<Window>, only_final: bool, limit: usize) -> Vec<Job> {
        let by_window = self.jobs.of_schedule(schedule, through.unwrap_or(LATEST)).chunk_by(|job| job.windows.clone());
        let given = by_window.into_iter().filter_map(|(_, jobs)| {
            self.result_among(&jobs.collect::<Vec<_>>(), only_final).map(|job| job.pin.position)
        });
        given.take(limit.min(PAGE_ITEMS_MAX)).map(|position| self.read_job(position)).collect()
    }

    /// Of one window's jobs, which come newest first.
    ///
    /// A final result stays when a provisional one follows it, unless it is known to be wrong.
    pub fn result_among<'a>(&self, jobs: &'a [Cow<Job>], only_final: bool) -> Option<&'a Job> {
        let mut results = Vec::<&Job>::new();
        for job in jobs.iter().rev().filter(|job| job.output().is_some()) {
            results.extend(replaces(job, results.last().copied()).then_some(&**job));
        }
        let last = *results.last()?;
        if !only_final {
            return Some(last);
        }
        let job = results.into_iter().rfind(|job| !job.is_provisional())?;
        // A forced recovery takes results back, but not the entries that withdrew their files.
        let is_taken_back = last.is_provisional()
            && job.pin.tables.keys().eq(last.pin.tables.keys())
            && job.span().start == last.span().start
            && last.pin.window_rows() < job.pin.window_rows();
        (!is_taken_back && !self.is_void(job) && !self.may_have_lost_successor(job)).then_some(job)
    }

    /// Newest first, and without their statistics.
    pub fn latest_jobs(&self) -> impl Iterator<Item = Cow<'_, Job>> {
        self.jobs.before(Position::MAX)
    }
}

/// A later job may have fewer rows because a file was withdrawn, but not because it could not read them. And a first
/// answer from no rows would pass for the window's, and hide the last window that has a real one.
fn replaces(job: &Job, earlier: Option<&Job>) -> bool {
    let Some(earlier) = earlier else { return !job.is_provisional() || job.pin.window_rows() > 0 };
    let could_read_as_much =
        job.pin.gaps.left_out.is_subset(&earlier.pin.gaps.left_out) && job.pin.gaps.expired.is_empty();
    could_read_as_much || job.pin.window_rows() >= earlier.pin.window_rows()
}

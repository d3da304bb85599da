//! The jobs of a schedule. A window has one for each time that its input changed.

use std::borrow::Cow;

use xorcast_model::Window;

use super::{Job, PAGE_ITEMS_MAX, State};

const LATEST: Window = Window { start_unix_s: i64::MAX };

impl State {
    /// Newest first.
    pub fn revisions(&self, schedule: &str, window: Window) -> impl Iterator<Item = Cow<'_, Job>> {
        self.jobs.of_schedule(schedule, window).take_while(move |job| job.windows.contains(&window))
    }

    /// The last committed job of each window, newest window first. A final result that a provisional one has followed is
    /// known to lack readings, and is not given.
    pub fn results(&self, schedule: &str, through: Option<Window>, only_final: bool, limit: usize) -> Vec<Job> {
        let mut windows = Default::default();
        let jobs = self.jobs.of_schedule(schedule, through.unwrap_or(LATEST));
        jobs.filter(|job| job.output().is_some())
            .filter(|job| std::mem::replace(&mut windows, job.windows.clone()) != job.windows)
            .filter(|job| !(only_final && job.is_provisional()))
            .take(limit.min(PAGE_ITEMS_MAX))
            .map(Cow::into_owned)
            .collect()
    }

    /// Whether its schedule has yet to give any result for this job's window or a later one.
    pub fn is_urgent(&self, job: &Job) -> bool {
        let (Some(schedule), Some(window)) = (&job.schedule, job.windows.last()) else { return false };
        let mut as_new = self.jobs.of_schedule(schedule, LATEST).take_while(|it| it.windows.last() >= Some(window));
        as_new.all(|it| it.output().is_none())
    }
}

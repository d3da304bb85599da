//! The jobs of a schedule. A window has one for each time that its input changed.

use std::borrow::Cow;

use itertools::Itertools;
use xorcast_model::Window;

use super::{Job, PAGE_ITEMS_MAX, State};

const LATEST: Window = Window { start_unix_s: i64::MAX };

impl State {
    /// Newest first, and without their statistics.
    pub fn revisions(&self, schedule: &str, window: Window) -> impl Iterator<Item = Cow<'_, Job>> {
        self.jobs.of_schedule(schedule, window).take_while(move |job| job.windows.contains(&window))
    }

    /// The result of each window, newest window first: of its committed jobs that read most rows, the last. So a final
    /// result that a provisional one has followed, and that is known to lack readings, is not given.
    pub fn results(&self, schedule: &str, through: Option<Window>, only_final: bool, limit: usize) -> Vec<Job> {
        let jobs = self.jobs.of_schedule(schedule, through.unwrap_or(LATEST));
        let is_result =
            |job: &Cow<Job>| job.output().is_some() && !(job.is_provisional() && job.pin.window_rows() == 0);
        let by_window = jobs.filter(is_result).chunk_by(|job| job.windows.last().copied());
        let fullest = by_window
            .into_iter()
            .filter_map(|(_, jobs)| jobs.max_by_key(|job| (job.pin.window_rows(), job.pin.position)));
        let given = fullest.filter(|job| !(only_final && job.is_provisional())).take(limit.min(PAGE_ITEMS_MAX));
        given.map(|job| self.read_job(job.pin.position)).collect()
    }

    /// Whether its schedule has yet to give any result for this job's window or a later one.
    pub fn is_urgent(&self, job: &Job) -> bool {
        let (Some(schedule), Some(window)) = (&job.schedule, job.windows.last()) else { return false };
        let mut as_new = self.jobs.of_schedule(schedule, LATEST).take_while(|it| it.windows.last() >= Some(window));
        as_new.all(|it| it.output().is_none())
    }
}

//! One schedule's turn in the coordinator's loop, in which it may run a round, and jobs for live results.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use xorcast_catalog::RankedSchedule;
use xorcast_job::{JobSpec, Worker};
use xorcast_model::{Digest, JobError, Window};
use xorcast_net::Urgency;

use crate::Scheduler;
use crate::basis::{Basis, Input};
use crate::rounds::LOOK_INTERVAL;

pub(crate) struct Turn<'a> {
    pub scheduler: &'a Scheduler,
    pub basis: Basis<'a>,
    pub worker: &'a Worker,
    /// Those that go first, and then its own.
    pub schedules: &'a [RankedSchedule],
    pub began: (Instant, i64),
}

/// Why work has ended without an outcome.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Break {
    Yielded,
    /// By a poor segment. The others keep what they have done.
    HeldUp,
    Hopeless,
}

impl Turn<'_> {
    pub fn ranked(&self) -> &RankedSchedule {
        self.schedules.last().expect("a turn is some schedule's")
    }

    pub fn unix_ms(&self) -> i64 {
        self.began.1 + self.began.0.elapsed().as_millis() as i64
    }

    /// `None` once it has closed.
    pub fn until_close(&self, window: Window) -> Option<Duration> {
        (window.close_unix_ms(self.ranked().schedule.window_s) - self.unix_ms())
            .try_into()
            .ok()
            .map(Duration::from_millis)
    }

    pub fn must_yield(&self, window: Window) -> bool {
        self.basis.is_pressed(self.schedules, window, self.unix_ms())
    }

    pub async fn input(&self, window: Window, needs_names: bool) -> Option<Input> {
        self.basis.input(self.scheduler, self.ranked(), window, self.unix_ms(), needs_names).await
    }

    /// Runs a round or a job. `None` if it has come to a [`Break`].
    pub async fn work<T, F>(
        &self,
        key: Digest,
        window: Window,
        input: &Input,
        run: impl FnOnce(JobSpec) -> F,
    ) -> Option<Result<T, JobError>>
    where
        F: Future<Output = Result<T, JobError>>,
    {
        self.work_unless(|| false, key, window, input, run).await.ok()
    }

    pub async fn work_unless<T, F>(
        &self,
        must_make_way: impl Fn() -> bool,
        key: Digest,
        window: Window,
        input: &Input,
        run: impl FnOnce(JobSpec) -> F,
    ) -> Result<Result<T, JobError>, Break>
    where
        F: Future<Output = Result<T, JobError>>,
    {
        let must_yield = || self.must_yield(window) || must_make_way();
        let (RankedSchedule { name, schedule, .. }, (_running, is_suspended)) = (self.ranked(), watch::channel(false));
        let (pinned, shuffle) = (input.gathered.input.clone(), schedule.options.shuffle);
        let mut spec = self.scheduler.host.job_spec(key, pinned, Some((name, window)), shuffle, is_suspended);
        spec.series.iter_mut().for_each(|series| series.name = self.basis.series(name, window));
        let pressed = async {
            while !must_yield() {
                sleep(LOOK_INTERVAL).await;
            }
        };
        let outcome = tokio::select! { biased;
            outcome = Urgency::Early.scope(run(spec)) => Ok(outcome),
            () = pressed => Err(Break::Yielded),
            () = self.basis.until_held_up(self.scheduler, input) => Err(Break::HeldUp),
            () = self.basis.until_hopeless() => Err(Break::Hopeless),
        };
        self.worker.release(key);
        if !matches!(outcome, Ok(Ok(_))) && !must_yield() {
            self.basis.check_packs(self.scheduler, input).await;
        }
        outcome
    }
}

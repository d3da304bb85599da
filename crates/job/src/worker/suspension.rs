//! What a box keeps of a job that has made way for a more urgent one.
//!
//! The urgent job needs the memory. So a stage keeps its map output only if that is small. Otherwise the output is dropped.
//! When the stage maps again, it gets a small budget of its own and spills the rest, so later suspensions cost it nothing.
//!
//! Tasks under way are lost. One that is longer than the time between two suspensions would be lost every time, so each
//! box lets one such task go on. The attempt after its end adopts its result.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};
use xorcast_model::{Digest, MemoryBudget, Scratch};

use super::spawn_until;
use super::stage::{Progress, StageState};
use crate::protocol::{Failure, Outcome, StageSpec};

/// Suspended jobs hold at most this share of the box's budget, and as much again beside it.
const BUDGET_DIVISOR: usize = 8;

pub struct Suspensions {
    ordinary: Scratch,
    frugal: Scratch,
    by_job: Mutex<BTreeMap<Digest, Suspended>>,
    /// For the task that goes on.
    long_task: Arc<Semaphore>,
    /// With no thread to spare, only a background job's task may go on, or it would hold up the urgent job.
    has_spare_thread: bool,
    stop: CancellationToken,
}

struct Suspended {
    stage: Digest,
    /// Without its side inputs, which are in `progress` unless that was lost.
    spec: StageSpec,
    progress: Progress,
    is_frugal: bool,
    /// Ends a task that goes on, when there is no `progress` left to take its result.
    kept: (CancellationToken, DropGuard),
}

impl Suspensions {
    pub fn new(ordinary: &Scratch, reduces_at_once: usize, stop: CancellationToken) -> Self {
        let budget = MemoryBudget::new(ordinary.budget().limit_bytes() / BUDGET_DIVISOR);
        let frugal = Scratch::new(budget, ordinary.dir().to_owned());
        let long_task = Arc::new(Semaphore::new(1));
        let has_spare_thread = reduces_at_once > 1;
        Self { ordinary: ordinary.clone(), frugal, by_job: Mutex::default(), long_task, has_spare_thread, stop }
    }

    pub fn keep(&self, stage: &StageState, progress: Progress) {
        let mut by_job = self.by_job.lock();
        let earlier = by_job.get(&stage.spec.job).filter(|it| it.stage == stage.key);
        let is_small = self.ordinary.budget().used_bytes() <= self.frugal.budget().limit_bytes();
        if earlier.is_some_and(|it| it.is_frugal || is_small) {
            // The stage was resumed with that progress, and shares it.
            return;
        }
        let progress =
            if is_small { progress } else { Progress::new(&stage.spec, &self.frugal, progress.settled_results()) };
        let token = self.stop.child_token();
        let kept = (token.clone(), token.drop_guard());
        let spec = stage.spec.clone();
        by_job.insert(spec.job, Suspended { stage: stage.key, spec, progress, is_frugal: !is_small, kept });
    }

    /// Runs the last step of a task. If the stage was suspended before, and the task has taken most of the time since,
    /// the step may outlast the next suspension.
    pub async fn see_through<T: Send + 'static>(
        &self,
        stage: &StageState,
        task_began: Instant,
        step: impl Future<Output = Outcome<T>> + Send + 'static,
    ) -> Outcome<T> {
        let kept =
            self.by_job.lock().get(&stage.spec.job).filter(|it| it.stage == stage.key).map(|it| it.kept.0.clone());
        let Some(kept) = kept.filter(|_| self.has_spare_thread || stage.spec.is_background) else { return step.await };
        let (stop, resumed_at, long_task) = (stage.stop.clone(), stage.began, self.long_task.clone());
        let (mut tell, told) = oneshot::channel();
        spawn_until(kept, async move {
            let mut step = pin!(step);
            tokio::select! { biased;
                outcome = &mut step => return drop(tell.send(outcome)),
                () = tell.closed() => {}
            }
            let is_long = task_began.elapsed() * 2 > resumed_at.elapsed();
            if let (true, Ok(_room)) = (stop.is_cancelled() && is_long, long_task.try_acquire()) {
                drop(step.await);
            }
        });
        told.await.map_err(|_| Failure::of_box("the stage has ended"))?
    }

    /// The spec of a suspended stage, if that is all that `resume` needs.
    pub fn spec(&self, stage: Digest) -> Option<StageSpec> {
        let by_job = self.by_job.lock();
        by_job.values().find(|it| it.stage == stage && it.progress.has_sides()).map(|it| it.spec.clone())
    }

    /// The progress stays listed, so that it also outlives a lease that ends while the job is suspended again.
    pub fn resume(&self, spec: &StageSpec, stage: Digest) -> Progress {
        let mut by_job = self.by_job.lock();
        match by_job.get(&spec.job) {
            Some(suspended) if suspended.stage == stage => suspended.progress.clone(),
            _ => {
                let twin = by_job.remove(&spec.job).filter(|it| it.spec.work == spec.work);
                Progress::new(spec, &self.ordinary, twin.map(|it| it.progress.settled_results()).unwrap_or_default())
            }
        }
    }

    pub fn jobs(&self) -> Vec<Digest> {
        self.by_job.lock().keys().copied().collect()
    }

    pub fn forget(&self, job: Digest) {
        self.by_job.lock().remove(&job);
    }
}

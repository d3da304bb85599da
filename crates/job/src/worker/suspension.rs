//! What a box keeps of a job that has made way for a more urgent one.
//!
//! The urgent job needs the memory. So a stage keeps its map output only if that takes little memory. Otherwise it loses
//! it, once: from then on it lives on a small budget of its own and on disk, and loses nothing more.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use xorcast_model::{Digest, MemoryBudget, Scratch};

use super::stage::{Progress, StageState};
use crate::protocol::{StageSpec, TaskOutput};

/// Suspended jobs hold at most this share of the box's budget, and as much again beside it.
const BUDGET_DIVISOR: usize = 8;

pub struct Suspensions {
    ordinary: Scratch,
    frugal: Scratch,
    by_job: Mutex<BTreeMap<Digest, Suspended>>,
}

struct Suspended {
    stage: Digest,
    progress: Progress,
    is_frugal: bool,
}

impl Suspensions {
    pub fn new(ordinary: &Scratch) -> Self {
        let budget = MemoryBudget::new(ordinary.budget().limit_bytes() / BUDGET_DIVISOR);
        let frugal = Scratch::new(budget, ordinary.dir().to_owned());
        Self { ordinary: ordinary.clone(), frugal, by_job: Mutex::default() }
    }

    pub fn keep(&self, stage: &StageState) {
        let mut by_job = self.by_job.lock();
        let was_frugal = by_job.get(&stage.spec.job).is_some_and(|it| it.stage == stage.key && it.is_frugal);
        let (progress, is_frugal) =
            if was_frugal || self.ordinary.budget().used_bytes() <= self.frugal.budget().limit_bytes() {
                (stage.progress(), was_frugal)
            } else {
                let mut finished = stage.finished.lock().clone();
                finished.retain(|result| !matches!(result.output, TaskOutput::Held(_)));
                (Progress::new(&stage.spec, &self.frugal, finished), true)
            };
        by_job.insert(stage.spec.job, Suspended { stage: stage.key, progress, is_frugal });
    }

    /// The progress stays listed, so that it also outlives a lease that ends while the job is suspended again.
    pub fn resume(&self, spec: &StageSpec, stage: Digest) -> Progress {
        let mut by_job = self.by_job.lock();
        match by_job.get(&spec.job) {
            Some(suspended) if suspended.stage == stage => suspended.progress.clone(),
            _ => {
                by_job.remove(&spec.job);
                Progress::new(spec, &self.ordinary, Vec::new())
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

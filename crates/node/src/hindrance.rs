//! Watches one try at a job for what holds it up: packs that are gone, and poor segments that it could do without.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::sleep;
use xorcast_catalog::{Job, Leadership, PinnedInput, Schedule};
use xorcast_model::{JobError, Object, SegmentId};
use xorcast_schedule::{Deadline, is_late};

use crate::Node;

const LOOK_INTERVAL: Duration = Duration::from_millis(100);

/// Why the keepers are asked.
#[derive(Clone, Copy)]
pub(crate) enum Cause {
    Late,
    Failed,
}

pub(crate) struct Hindrance<'a> {
    pub node: &'a Node,
    pub lead: &'a Leadership,
    pub job: &'a Job,
}

impl Hindrance<'_> {
    /// See [`xorcast_job::JobSpec::shunned`].
    ///
    /// To shun a segment throws the window's rounds away. So until the cut-off, the memory of a verdict is no reason for that.
    pub fn needless(&self, input: &PinnedInput) -> BTreeSet<SegmentId> {
        let lookout = &self.node.lookout;
        let needless = lookout.reach(self.node.least_faults_max().into()).needless(input.files.values().flatten());
        if self.is_early() { &needless & &lookout.just_proven_poor() } else { needless }
    }

    fn is_early(&self) -> bool {
        let is_early = |(schedule, &window)| !is_late(&schedule, window, self.node.best_unix_ms());
        self.schedule().zip(self.job.windows.last()).is_some_and(is_early)
    }

    /// The try's outcome, or nothing if another try would do better.
    pub async fn beside<T>(
        &self,
        work: impl Future<Output = Result<T, JobError>>,
        shunned: &BTreeSet<SegmentId>,
    ) -> Option<Result<T, JobError>> {
        tokio::select! { biased;
            outcome = self.checking(work, |cause| self.check_input(cause)) => Some(outcome),
            () = self.until_more_is_needless(shunned), if self.job.schedule.is_some() => None,
        }
    }

    /// Keepers may be up with empty disks. If the work is late or fails, the scheduler must know that to go on without those files.
    pub async fn checking<T, F: Future<Output = ()>>(
        &self,
        work: impl Future<Output = Result<T, JobError>>,
        check: impl Fn(Cause) -> F,
    ) -> Result<T, JobError> {
        let Some(schedule) = self.schedule() else { return work.await };
        let check_when_late = async {
            sleep(Duration::from_millis(Deadline::of(&schedule).doubt_ms().unsigned_abs())).await;
            loop {
                // The packs that are left may be enough only with those of a segment that is yet to be found poor.
                let more_are_poor = self.node.lookout.until_more_are_poor();
                check(Cause::Late).await;
                more_are_poor.await;
            }
        };
        let outcome = tokio::select! { biased;
            outcome = work => outcome,
            never = check_when_late => never,
        };
        if matches!(outcome, Err(JobError::Unavailable { .. })) {
            check(Cause::Failed).await;
        }
        outcome
    }

    fn schedule(&self) -> Option<Schedule> {
        self.job.schedule.as_ref().and_then(|name| self.lead.state(|state| state.schedules().remove(name)))
    }

    /// No verdict ends a try before the cut-off.
    async fn until_more_is_needless(&self, shunned: &BTreeSet<SegmentId>) {
        let mut judged = shunned.clone();
        loop {
            if self.node.lookout.poor_segments().is_subset(&judged) {
                self.node.lookout.news().await;
            }
            while self.is_early() {
                sleep(LOOK_INTERVAL).await;
            }
            judged = self.node.lookout.poor_segments();
            let Some(input) = self.input().await else { continue };
            // Results are turned into rows on whichever segments keep them.
            let is_used = |&it: &SegmentId| {
                !input.results.is_empty() || input.files.values().flatten().any(|file| file.segment == it)
            };
            if self.needless(&input).difference(shunned).any(is_used) {
                return;
            }
        }
    }

    pub async fn check_manifests(&self, cause: Cause) {
        let id = self.job.id.clone();
        let manifests = self.lead.study(move |state| state.with_files(|it| it.pinned_input(&id)).1).await;
        self.check_packs(manifests.iter().map(|it| it.stored.object.clone()).collect(), cause).await;
    }

    async fn check_input(&self, cause: Cause) {
        let Some(PinnedInput { files, results, .. }) = self.input().await else { return };
        let outputs = results.values().flatten().flat_map(|bundle| bundle.objects().cloned());
        let objects = Vec::from_iter(outputs.chain(files.into_values().flatten().flat_map(|file| file.objects)));
        self.check_packs(objects, cause).await;
    }

    /// It outlasts the job, since the one that takes its place needs the answer.
    async fn check_packs(&self, objects: Vec<Object>, cause: Cause) {
        let lookout = self.node.lookout.clone();
        let check = async move {
            match cause {
                Cause::Late => lookout.check_likely_losses(objects).await,
                Cause::Failed => lookout.check_packs(&objects).await,
            }
        };
        _ = tokio::spawn(check).await;
    }

    /// It is large and seldom needed, so it is read anew each time.
    async fn input(&self) -> Option<PinnedInput> {
        let id = self.job.id.clone();
        self.lead.study_files(move |state| state.pinned_input(&id)).await.ok()?.ok()
    }
}

//! Watches one try at a job for what holds it up: packs that are gone, and poor segments that it could do without.

use std::collections::BTreeSet;
use std::future::pending;
use std::time::Duration;

use tokio::time::sleep;
use xorcast_catalog::{Job, Leadership, PinnedInput};
use xorcast_model::{JobError, SegmentId};
use xorcast_schedule::Deadline;

use crate::Node;

pub(crate) struct Hindrance<'a> {
    node: &'a Node,
    lead: &'a Leadership,
    job: &'a Job,
    /// See [`xorcast_job::JobSpec::shunned`].
    pub shunned: BTreeSet<SegmentId>,
}

fn needless(node: &Node, input: &PinnedInput) -> BTreeSet<SegmentId> {
    node.lookout.reach(node.least_faults_max().into()).needless(input.files.values().flatten())
}

impl<'a> Hindrance<'a> {
    pub fn watch(node: &'a Node, lead: &'a Leadership, job: &'a Job, input: &PinnedInput) -> Self {
        Self { node, lead, job, shunned: needless(node, input) }
    }

    /// The try's outcome, or nothing if another try would do better.
    pub async fn beside<T>(&self, work: impl Future<Output = Result<T, JobError>>) -> Option<Result<T, JobError>> {
        let schedule =
            self.job.schedule.as_ref().and_then(|name| self.lead.state(|state| state.schedules().remove(name)));
        let Some(schedule) = schedule else { return Some(work.await) };
        let check_when_late = async {
            sleep(Duration::from_millis(Deadline::of(&schedule).doubt_ms().unsigned_abs())).await;
            self.check_packs().await;
            pending().await
        };
        let outcome = tokio::select! { biased;
            outcome = work => outcome,
            () = self.until_more_is_needless() => return None,
            never = check_when_late => never,
        };
        if matches!(outcome, Err(JobError::Unavailable { .. })) {
            self.check_packs().await;
        }
        Some(outcome)
    }

    async fn until_more_is_needless(&self) {
        loop {
            self.node.lookout.news().await;
            let Some(input) = self.input().await else { continue };
            // Results are turned into rows on whichever segments keep them.
            let is_used = |&it: &SegmentId| {
                !input.results.is_empty() || input.files.values().flatten().any(|file| file.segment == it)
            };
            if needless(self.node, &input).difference(&self.shunned).any(is_used) {
                return;
            }
        }
    }

    async fn check_packs(&self) {
        let Some(PinnedInput { files, results, .. }) = self.input().await else { return };
        let outputs = results.values().flatten().flat_map(|bundle| bundle.objects().cloned());
        let objects = Vec::from_iter(outputs.chain(files.into_values().flatten().flat_map(|file| file.objects)));
        self.node.lookout.check_packs(&objects).await;
    }

    /// It is large and seldom needed, so it is read anew each time.
    async fn input(&self) -> Option<PinnedInput> {
        let id = self.job.id.clone();
        self.lead.study_files(move |state| state.pinned_input(&id)).await.ok()?.ok()
    }
}

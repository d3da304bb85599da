//! Lets the next coordinator go on after a job's last finished stage.
//!
//! A *milestone* lists the results so far. It is stored like one of them, and the *heirs*, which are the boxes that may
//! coordinate next, are told where. A lost one costs only time.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use xorcast_model::engine::{Conflicts, Plan, Query, Source, StageId};
use xorcast_model::{Blob, Digest, NodeId, Object, wire};
use xorcast_net::Class;
use xorcast_vault::{BROADCAST_BYTES_MAX, Purpose, margin};

use super::{Dataset, Run};
use crate::protocol::*;
use crate::worker::Shared;

/// Less work is sooner done again. So is work that took under so many times a milestone's airtime.
const WORK_MIN: Duration = Duration::from_secs(1);
const WORK_PER_AIRTIME_MIN: u32 = 10;
/// Beyond airtime.
const WAIT_MAX: Duration = Duration::from_secs(2);
/// Each takes about a kilobyte.
const JOBS_MAX: usize = 256;
const CHUNK_BYTES: usize = 32 << 10;

/// How far a job has come.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Steps {
    /// Each with the weight of its result.
    pub finished: Vec<(StageId, u64)>,
    pub lost_bets: Vec<StageId>,
    pub conflicts: Conflicts,
}

#[derive(Serialize, Deserialize)]
struct Milestone {
    /// A stage's ID means something only in one plan, and another coordinator may find other sizes for the tables.
    query: Query,
    steps: Steps,
    /// Each finished stage's objects and inline chunks.
    results: BTreeMap<StageId, (Vec<Object>, Vec<Bytes>)>,
}

/// The furthest milestone of each job that this box has been told of, oldest first.
#[derive(Default)]
pub struct Milestones(Mutex<VecDeque<MilestonePlace>>);

impl Milestones {
    pub fn note(&self, place: MilestonePlace) {
        let mut all = self.0.lock();
        if !all.iter().any(|it| it.job == place.job && it.stages > place.stages) {
            all.retain(|it| it.job != place.job);
            all.push_back(place);
        }
        if all.len() > JOBS_MAX {
            all.pop_front();
        }
    }

    pub fn get(&self, job: Digest) -> Option<MilestonePlace> {
        self.0.lock().iter().find(|it| it.job == job).cloned()
    }

    pub fn take(&self, job: Digest) -> Option<MilestonePlace> {
        let mut all = self.0.lock();
        all.iter().position(|it| it.job == job).and_then(|at| all.remove(at))
    }
}

impl Shared {
    /// This box may have restarted since it was told. Most heirs are up, so it waits for no more.
    pub async fn ask_for_milestone(&self, job: Digest, heirs: &[NodeId]) {
        let link = &self.env.link;
        let answers = multicall(link, heirs, Class::Control, &WhichMilestone(job)).filter_map(async |(_, it)| it.ok());
        let answers = answers.take(heirs.len() / 2 + 1).take_until(sleep(WAIT_MAX.mul_f64(link.slowness())));
        answers.collect::<Vec<_>>().await.into_iter().flatten().for_each(|place| self.milestones.note(place));
    }
}

impl Run<'_> {
    /// Before a stage. The job does not wait for it.
    pub(super) fn leave_milestone(&mut self) {
        let (env, job, heirs) = (self.env.clone(), self.job.key, self.heirs.clone());
        let results = || self.steps.finished.iter().map(|&(id, _)| (id, &self.datasets[&Source::Stage(id)]));
        let bytes: usize = results().flat_map(|(_, it)| &it.inline).map(Blob::len).sum();
        let airtime = env.link.airtime(env.link.grid().segment_of(env.link.id()), bytes as u64);
        let is_worth_it = self.milestone_at.elapsed() >= WORK_MIN.max(airtime * WORK_PER_AIRTIME_MIN);
        // The next coordinator may not borrow, and its plan would then have other stages.
        if !is_worth_it || heirs.is_empty() || self.steps.finished.is_empty() || self.lender.is_some() {
            return;
        }
        let (steps, results) = (self.steps.clone(), Vec::from_iter(results().map(|(id, it)| (id, it.clone()))));
        let (stages, query) = (steps.finished.len(), self.job.query.clone());
        self.milestone_at = Instant::now();
        let encode = move || {
            let read = |(id, Dataset { objects, inline })| {
                Some((id, (objects, inline.iter().map(|it| it.read_all().ok()).collect::<Option<_>>()?)))
            };
            let results = results.into_iter().map(read).collect::<Option<_>>()?;
            Some(wire::encode_compressed(&Milestone { query, steps, results }))
        };
        self.worker.spawn(async move {
            let content = env.cpu.brief(encode).await.filter(|it| it.len() <= BROADCAST_BYTES_MAX)?;
            let chunks = content.chunks(CHUNK_BYTES).map(|it| content.slice_ref(it)).collect();
            let object = env.vault.put(chunks, Purpose::Intermediate { job }).await.ok()?;
            let told = multicall(&env.link, &heirs, Class::Control, &MilestonePlace { job, stages, object });
            timeout(WAIT_MAX.mul_f64(env.link.slowness()), told.count()).await.ok()
        });
    }

    /// Gives the plan to go on with. A milestone is tried once, since what it lists may be gone.
    pub(super) async fn resume(&mut self, plan: Arc<dyn Plan>) -> Outcome<Arc<dyn Plan>> {
        let Some(place) = self.worker.milestones.take(self.job.key) else { return Ok(plan) };
        let Some(Milestone { steps, results, .. }) = self.fetch_milestone(&place.object).await else { return Ok(plan) };
        for (id, (objects, inline)) in results {
            let inline = inline.into_iter().map(|it| self.scratch.keep(it)).collect::<Result<_, _>>()?;
            self.datasets.insert(Source::Stage(id), Dataset { objects, inline });
        }
        self.timeline.count("stages_inherited", steps.finished.len() as u64);
        self.timeline.count_at_least("conflicting_rows", steps.conflicts.total());
        self.steps = steps;
        Ok(self.steps.lost_bets.iter().fold(plan, |plan, &bet| plan.losing(bet)))
    }

    async fn fetch_milestone(&self, object: &Object) -> Option<Milestone> {
        let (link, grid) = (&self.env.link, self.env.link.grid());
        let is_away = |node| !link.is_up(node) || grid.segment_of(node).is_none_or(|it| self.job.shunned.contains(&it));
        let all = Vec::from_iter(0..object.chunks);
        let wait = WAIT_MAX.mul_f64(link.slowness()) + 4 * link.airtime(grid.segment_of(link.id()), object.bytes);
        let fetch = (margin(object, is_away) >= 0).then(|| timeout(wait, self.env.vault.fetch(object, &all)))?;
        let chunks = fetch.await.ok()?.ok()?;
        let milestone: Milestone = self.env.cpu.brief(move || wire::decode_compressed(&chunks.concat()).ok()).await?;
        let is_in_reach =
            milestone.results.values().flat_map(|(objects, _)| objects).all(|it| margin(it, is_away) >= 0);
        (is_in_reach && milestone.query == self.job.query).then_some(milestone)
    }
}

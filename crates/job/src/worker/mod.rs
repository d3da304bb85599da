//! A box's part in jobs: the stages and waves that it knows, and the requests that it serves.

mod delegate;
mod gather;
mod imports;
mod lease;
mod lengths;
mod lookups;
mod map;
mod reports;
mod seal;
mod serve;
mod stage;
mod standing;
mod streams;
mod suspension;
mod task;
mod wave;
mod window;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use xorcast_model::motion::Motion;
use xorcast_model::{Cpu, Digest, JobError, JobStats, NodeId, Output, wire};
use xorcast_net::Class;

use self::lease::{LEASE, Verdicts};
use self::stage::{Progress, StageState};
pub(crate) use self::standing::bundles::fetch as fetch_bundle;
use self::standing::{Caches, overheard_bytes_max};
pub(crate) use self::standing::{Standing, kept_bytes_max};
use self::suspension::Suspensions;
pub(crate) use self::task::CancelOnDrop;
use self::wave::Waves;
use crate::coordinator::{self, Led, Milestones, Phase, Registry};
use crate::protocol::*;
use crate::{Env, JobSpec};

const REDUCES_AT_ONCE_MAX: usize = 4;

#[derive(Clone)]
pub struct Worker(Arc<Shared>, Cpu);

pub(crate) struct Shared {
    pub env: Env,
    pub registry: Registry,
    pub milestones: Milestones,
    pub led: Led,
    pub standings: Arc<standing::Standings>,
    caches: Arc<Caches>,
    stages: Mutex<BTreeMap<Digest, Arc<StageState>>>,
    suspensions: Suspensions,
    /// Many requests may find a stage unknown at once. One asks for it.
    describing: tokio::sync::Mutex<()>,
    verdicts: Verdicts,
    outbox: reports::Outbox,
    waves: Waves,
    /// Transmissions leave in wave order, so that the earlier wave can be reduced while the later one is sent.
    sending: tokio::sync::Mutex<()>,
    /// For ordinary jobs, and for those in the background.
    reducing: [Arc<Semaphore>; 2],
    reduces: Motion,
    stop: CancellationToken,
}

impl Worker {
    /// Serves until [`Self::shut_down`].
    pub fn start(mut env: Env) -> Self {
        let reduces_at_once = env.cpu.threads().min(REDUCES_AT_ONCE_MAX);
        env.resources.working_bytes_max /= reduces_at_once;
        let (stop, standings) = (CancellationToken::new(), Arc::default());
        let shared = Arc::new(Shared {
            suspensions: Suspensions::new(&env.resources.scratch, reduces_at_once, stop.clone()),
            caches: Caches::new(&env.resources.scratch, &standings),
            led: Led::default(),
            standings,
            env,
            registry: Registry::default(),
            milestones: Milestones::default(),
            stages: Mutex::default(),
            describing: Default::default(),
            verdicts: Verdicts::default(),
            outbox: Default::default(),
            waves: Waves::default(),
            sending: Default::default(),
            reducing: std::array::from_fn(|_| Arc::new(Semaphore::new(reduces_at_once))),
            reduces: Motion::default(),
            stop,
        });
        shared.serve(|worker, _, request| delegate::prepare_cell(worker, request));
        shared.serve(|worker, _, request| delegate::begin_wave(worker, request));
        shared.serve(|worker, _, request| delegate::end_wave(worker, request));
        shared.serve(|worker, _, request| serve::prepare(worker, request));
        shared.serve(|worker, _, request| serve::pull(worker, request));
        shared.serve(|worker, _, request| serve::repair(worker, request));
        shared.serve(|worker, _, request| task::store(worker, request));
        standing::serve(&shared);
        shared.serve(async |worker: Arc<Shared>, _, Vouch(stage)| Ok(worker.vouch(stage).await));
        shared.serve(|worker, _, request| imports::import(worker, request));
        shared.serve(|worker, _, request| imports::receive(worker, request));
        shared.serve(async |worker: Arc<Shared>, _, place| {
            worker.milestones.note(place);
            Ok(())
        });
        shared.serve(async |worker: Arc<Shared>, _, WhichMilestone(job)| Ok(worker.milestones.get(job)));
        shared.serve(lookups::relay);
        shared.serve(|worker, _, request| lookups::receive(worker, request));
        shared.serve(wave::open);
        shared.serve(async |worker: Arc<Shared>, _, AllLengths(wave)| worker.waves.held_lengths(wave));
        shared.serve(async |worker: Arc<Shared>, _, go: Go| worker.waves.go(go).await);
        shared.serve(async |worker: Arc<Shared>, _, Drain(wave)| Ok(worker.waves.drain(wave).await));
        shared.serve(async |worker: Arc<Shared>, _, close: Close| Ok(worker.waves.close(close)));
        shared.serve(async |worker: Arc<Shared>, _, Cancel(wave)| {
            worker.waves.cancel_task(wave);
            Ok(())
        });
        shared.serve(async |worker: Arc<Shared>, _, ended| worker.registry.report(ended).await);
        shared.serve(reports::pass_on);
        shared.serve(async |worker: Arc<Shared>, _, request: Describe| {
            worker.registry.describe(&request).or_else(|failure| worker.describe_layer(&request).ok_or(failure))
        });
        shared.serve(async |worker: Arc<Shared>, _, release| {
            match release {
                Release::Ended(job) => worker.forget(job).await,
                Release::Suspended(job) => worker.suspend(|stage| stage.spec.job == job),
            }
            Ok(())
        });
        let worker = shared.clone();
        shared.env.link.on_spray(PACKETS, move |from, packet| worker.waves.deliver(from, &packet));
        let cpu = shared.env.cpu.clone();
        Self(shared, cpu)
    }

    /// The jobs that this handle coordinates map and reduce on threads of their own, which yield to all others. A map
    /// cannot be interrupted, so suspending a job does not free the threads that it has.
    pub fn in_background(&self) -> Self {
        Self(self.0.clone(), self.1.in_background())
    }

    /// Runs a job from this box, and returns once its output is durable. Dropping the future abandons the attempt.
    /// What the boxes have finished is kept for the next attempt, here or on another box, until [`Self::release`].
    pub async fn coordinate(&self, job: JobSpec) -> Result<(Output, JobStats), JobError> {
        self.coordinate_for(job, Vec::new()).await
    }

    /// The same, but any of the `heirs` could go on after the last finished stage.
    pub async fn coordinate_for(&self, job: JobSpec, heirs: Vec<NodeId>) -> Result<(Output, JobStats), JobError> {
        let env = Env { cpu: self.1.clone(), ..self.0.env.clone() };
        // These futures are large, and their callers' would hold several on the stack.
        Box::pin(coordinator::run(&self.0, &env, job, heirs))
            .await
            .map_err(|failure| failure.into_job_error(self.0.env.link.id()))
    }

    /// Before an attempt at a job that an earlier coordinator may have begun.
    pub async fn inherit(&self, job: Digest, heirs: &[NodeId]) {
        self.0.ask_for_milestone(job, heirs).await;
    }

    /// Does now what the input so far allows, so that the next job of the series has less to do. It may be dropped at any time.
    pub async fn round(&self, job: JobSpec) -> Result<(), JobError> {
        let env = Env { cpu: self.1.clone(), ..self.0.env.clone() };
        Box::pin(coordinator::round(&self.0, &env, job))
            .await
            .map_err(|failure| failure.into_job_error(self.0.env.link.id()))
    }

    /// Runs a job whose output nobody will commit. Its key is a [`crate::passing_key`].
    pub async fn preview(&self, job: JobSpec, bytes_max: u64) -> Result<coordinator::Previewed, JobError> {
        let env = Env { cpu: self.1.clone(), ..self.0.env.clone() };
        let previewed = Box::pin(coordinator::preview(&self.0, &env, job, bytes_max)).await;
        previewed.map_err(|failure| failure.into_job_error(self.0.env.link.id()))
    }

    /// Whether a box could keep this much of what it hears, until a round or job takes it.
    pub fn can_overhear(&self, bytes: u64) -> bool {
        bytes <= overheard_bytes_max(self.0.env.resources.scratch.budget().limit_bytes()) as u64
    }

    /// Of the rows of its own keys, for all series together.
    pub fn kept_bytes_max(&self) -> u64 {
        kept_bytes_max(self.0.env.resources.scratch.budget().limit_bytes()) as u64
    }

    /// Whether this box knows that the series' keys have been dealt, by whichever coordinator.
    pub fn has_charter(&self, series: Digest) -> bool {
        !self.0.standings.of_series(series).is_empty()
    }

    /// `None` unless the series borrows. It then has a round's work whenever this changes.
    pub fn lender_generation(&self, series: Digest) -> Option<u32> {
        self.0.led.lender_generation(series)
    }

    /// Forgets every series, and leaves what the boxes keep to the next coordinator.
    pub fn step_down(&self) {
        self.0.led.clear();
    }

    /// Frees what the other series keep, on every box. Their jobs then leave nothing behind.
    pub fn retain_series(&self, wanted: &BTreeSet<Digest>) {
        self.0.led.retain(wanted).into_iter().for_each(|key| self.release(key));
    }

    /// How far a job that this box coordinates has come.
    pub fn phase(&self, job: Digest) -> Option<Phase> {
        self.0.registry.phase(job)
    }

    /// Tells the boxes that a job is over. Those that do not hear it find out when their lease ends.
    pub fn release(&self, job: Digest) {
        self.0.spawn(self.0.tell_all(Release::Ended(job)));
    }

    /// Those of which this box keeps something that no lease ends.
    pub fn jobs_kept(&self) -> BTreeSet<Digest> {
        let stored = self.0.env.vault.packs().into_iter().filter_map(|pack| pack.job);
        stored.filter(|&job| crate::lapses_at_unix_s(job).is_none()).chain(self.0.suspensions.jobs()).collect()
    }

    /// For a job that has ended without this box hearing of it.
    pub async fn forget(&self, job: Digest) {
        self.0.forget(job).await;
    }

    /// Those whose map output and results this box still has.
    pub fn stages_kept(&self) -> usize {
        self.0.stages.lock().values().filter(|it| it.charter().is_none()).count() + self.0.standings.all().len()
    }

    pub fn shut_down(&self) {
        self.0.stop.cancel();
        self.0.drop_standings(|_| true);
        self.0.drop_stages(|_| true);
    }
}

impl Shared {
    fn serve<R: Request, F>(self: &Arc<Self>, handle: impl Fn(Arc<Self>, NodeId, R) -> F + Send + Sync + 'static)
    where
        F: Future<Output = Outcome<R::Reply>> + Send + 'static,
    {
        let worker = self.clone();
        self.env.link.serve(R::SERVICE, move |from, request| {
            let handling = wire::decode(&request).map(|request| handle(worker.clone(), from, request));
            async move { wire::encode(&async { handling?.await }.await) }
        });
    }

    pub fn spawn<T>(&self, work: impl Future<Output = T> + Send + 'static) {
        spawn_until(self.stop.clone(), work);
    }

    /// Tells the segments that the job has had work on.
    pub fn tell_all(&self, release: Release) -> impl Future<Output = ()> + Send + use<> {
        let (link, grid) = (&self.env.link, self.env.link.grid());
        let touched = BTreeSet::from_iter(self.registry.touched(&release).into_iter().map(|it| grid.segment_of(it)));
        let is_told =
            |&node: &NodeId| node == link.id() || touched.contains(&grid.segment_of(node)) && link.is_up(node);
        let nodes = Vec::from_iter(grid.nodes().filter(is_told));
        timeout(LEASE, multicall_by_segment(link, &nodes, Class::Control, &release).count()).map(drop)
    }

    fn suspend(&self, is_meant: impl Fn(&StageState) -> bool) {
        self.drop_stages(|stage| is_meant(stage) && stage.spec.standing.is_none())
            .into_iter()
            .for_each(|(stage, progress)| self.suspensions.keep(&stage, progress));
    }

    async fn forget(&self, job: Digest) {
        self.drop_standings(|standing| standing.id == job);
        self.standings.all().iter().for_each(|standing| standing.forget_job(job));
        self.drop_stages(|stage| stage.spec.job == job);
        self.suspensions.forget(job);
        self.milestones.take(job);
        self.env.vault.release_job(job).await;
    }

    async fn stage(self: &Arc<Self>, named: StageRef) -> Outcome<Arc<StageState>> {
        if let Some(stage) = self.known_stage(named) {
            return Ok(stage);
        }
        if let Some(stage) = self.standings.all().iter().find_map(|standing| standing.layer_by_stage(named.key)) {
            return self.layer_stage(&stage).await;
        }
        let _turn = self.describing.lock().await;
        if let Some(stage) = self.known_stage(named) {
            return Ok(stage);
        }
        let request = Describe { stage: named.key, part: StagePart::Spec };
        self.adopt_stage(named.coordinator, &call(&self.env.link, named.coordinator, Class::Plain, &request).await?)
    }

    fn known_stage(&self, named: StageRef) -> Option<Arc<StageState>> {
        self.stages.lock().get(&named.key).cloned().inspect(|stage| stage.renew_lease(named.coordinator))
    }

    /// `None` if the request has no spec, and this box has none from an earlier attempt.
    fn prepared_stage(self: &Arc<Self>, request: &Prepare) -> Outcome<Option<Arc<StageState>>> {
        let named = request.stage;
        match (&request.spec, self.known_stage(named)) {
            (Some(spec), None) => self.adopt_stage(named.coordinator, spec).map(Some),
            (None, None) => self.suspensions.spec(named.key).map(|spec| self.begin_stage(named, spec)).transpose(),
            (_, known) => Ok(known),
        }
    }

    fn adopt_stage(self: &Arc<Self>, coordinator: NodeId, spec: &Bytes) -> Outcome<Arc<StageState>> {
        let named = StageRef::new(Digest::of(spec), coordinator);
        if let Some(stage) = self.known_stage(named) {
            return Ok(stage);
        }
        self.begin_stage(named, wire::decode_compressed(spec)?)
    }

    fn begin_stage(self: &Arc<Self>, named: StageRef, spec: StageSpec) -> Outcome<Arc<StageState>> {
        let progress = match &spec.standing {
            Some(_) => Progress::new(&spec, &self.env.resources.scratch, Vec::new()),
            None => self.suspensions.resume(&spec, named.key),
        };
        let stage = StageState::new(&self.env, named, spec, progress, self.caches.clone(), self.stop.child_token())?;
        if let Some(charter) = stage.charter() {
            let stage = Arc::new(stage.planned_by(self.standings.get(charter)?.planner.clone()));
            self.stages.lock().insert(named.key, stage.clone());
            stage.spawn(self.clone().drop_when_idle(named.key));
            return Ok(stage);
        }
        let twin = self.stages.lock().values().find(|it| it.is_twin_of(&stage)).cloned();
        let stage = Arc::new(match twin {
            Some(twin) => stage.sharing_results_of(&twin),
            None => stage,
        });
        // The others are asked about only if they may be a job's leftovers. A twin goes once its tasks have had their time.
        let may_be_left_over = |it: &&Arc<StageState>| it.spec.standing.is_none() && !it.is_twin_of(&stage);
        let others: Vec<_> = self.stages.lock().values().filter(may_be_left_over).map(|it| it.key).collect();
        self.stages.lock().insert(named.key, stage.clone());
        self.drop_stages(|earlier| stage.supersedes(earlier));
        stage.spawn(self.clone().hold_lease(stage.clone()));
        stage.spawn(self.clone().drop_finished(others, named.coordinator));
        Ok(stage)
    }

    fn drop_stages(&self, is_over: impl Fn(&Arc<StageState>) -> bool) -> Vec<(Arc<StageState>, Progress)> {
        let mut stages = self.stages.lock();
        let over = stages.extract_if(.., |_, stage| is_over(stage));
        let dropped: Vec<_> = over.filter_map(|(_, stage)| stage.stop().map(|progress| (stage, progress))).collect();
        if dropped.iter().any(|(stage, _)| stage.spec.standing.is_some()) {
            self.tidy_caches(&stages);
        }
        dropped
    }

    fn tidy_caches(&self, stages: &BTreeMap<Digest, Arc<StageState>>) {
        let of_stages = stages.values().filter_map(|stage| Some(stage.spec.standing?.key));
        let standings = self.standings.all();
        let live =
            BTreeSet::from_iter(standings.iter().flat_map(|it| [it.id, it.charter.standing.key]).chain(of_stages));
        self.caches.retain(|key| live.contains(key));
    }
}

fn spawn_until<T>(stop: CancellationToken, work: impl Future<Output = T> + Send + 'static) {
    tokio::spawn(xorcast_net::Urgency::current().scope(async move { drop(stop.run_until_cancelled(work).await) }));
}

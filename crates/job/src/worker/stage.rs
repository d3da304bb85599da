//! One stage on one box: its plan, its input and its progress.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, OwnedRwLockReadGuard, RwLock, RwLockWriteGuard, Semaphore, oneshot};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use xorcast_model::engine::{EngineError, Mapped, Resources, STAGE_SEMANTICS, Stage, TokenRange};
use xorcast_model::motion::Motion;
use xorcast_model::{Blob, Digest, NodeId, Scratch, wire};
use xorcast_net::{Class, Lateness};
use xorcast_vault::HeldReader;

use super::imports::Imports;
use super::map::{CellInput, UNITS_MAPPED_AT_ONCE};
use super::standing::Caches;
use super::task::CancelOnDrop;
use super::window::PullWindow;
use crate::Env;
use crate::batches::{Batches, CellOutline};
use crate::protocol::*;
use crate::results::Results;

/// The engine may need a good part of a second to index larger side inputs.
const BRIEF_SIDE_BYTES_MAX: usize = 1 << 20;

pub struct StageState {
    pub env: Env,
    pub key: Digest,
    /// Without its side inputs, which are in `sides`.
    pub spec: StageSpec,
    /// Or was resumed.
    pub began: Instant,
    pub stop: CancellationToken,
    pub finished: Arc<Mutex<Vec<TaskResult>>>,
    /// The finished results that are not stored yet.
    pub held: Arc<Mutex<BTreeMap<Vec<TokenRange>, Results>>>,
    pub working: Working,
    pub pulls: PullWindow,
    /// The waves that this box began as their delegate, until the coordinator asks how they ended.
    pub endings: Mutex<BTreeMap<WaveId, Ending>>,
    pub motions: Motions,
    pub imports: Imports,
    /// In a stage that writes the output from them.
    pub mapped_bundles: Mutex<BTreeMap<BundleId, MappedBundle>>,
    pub pulled_bundles: Mutex<BTreeMap<(BundleId, TokenRange), PulledBundle>>,
    pub caches: Arc<Caches>,
    sides: Sides,
    lease: Mutex<(NodeId, Instant)>,
    /// The stage whose plan it uses, if it has no query of its own.
    planner: Option<Arc<Self>>,
    engine: Arc<OnceCell<Arc<dyn Stage>>>,
    cells: Arc<[CellState]>,
    pub mapping: Semaphore,
    pub reader: Arc<HeldReader>,
    /// Until the stage stops. Requests that are being served keep the rest for longer.
    wanted: Mutex<Option<Arc<CancelOnDrop>>>,
}

/// Of the work that requests share, so that one which waits for another's is seen to move. No kind is a part of itself, or
/// watches a call whose handler is of the same kind: a hung one would seem to move for ever.
#[derive(Default)]
pub struct Motions {
    pub orders: Motion,
    pub imports: Motion,
    pub updates: Motion,
    pub bundles: Motion,
    /// Plans and maps.
    input: Motion,
}

/// The box's part in the stage's waves. Each task holds this for reading until it has its result.
#[derive(Clone, Default)]
pub struct Working {
    lock: Arc<RwLock<()>>,
    pub motion: Motion,
}

impl Working {
    pub async fn read(&self) -> OwnedRwLockReadGuard<()> {
        self.lock.clone().read_owned().await
    }

    pub async fn write(&self) -> RwLockWriteGuard<'_, ()> {
        self.motion.carry(self.lock.write()).await
    }
}

type Ending = (Motion, oneshot::Receiver<Outcome<Drained>>);
type MappedBundle = Arc<OnceCell<Vec<Arc<dyn Mapped>>>>;
type PulledBundle = Arc<OnceCell<Blob>>;
type Sides = Arc<OnceLock<Vec<Side<Blob>>>>;
type CellState = (OnceLock<Batches>, OnceCell<CellInput>);

/// What a stage has done on this box, without the work that is under way.
#[derive(Clone)]
pub struct Progress {
    scratch: Scratch,
    sides: Sides,
    finished: Arc<Mutex<Vec<TaskResult>>>,
    held: Arc<Mutex<BTreeMap<Vec<TokenRange>, Results>>>,
    engine: Arc<OnceCell<Arc<dyn Stage>>>,
    cells: Arc<[CellState]>,
    /// Its maps give up when no running or suspended stage has this.
    wanted: Arc<CancelOnDrop>,
}

impl Progress {
    pub fn new(spec: &StageSpec, scratch: &Scratch, finished: Vec<TaskResult>) -> Self {
        let (cells, (sides, held, engine)) =
            (spec.cells.iter().map(|_| Default::default()).collect(), Default::default());
        let wanted = Arc::new(CancelOnDrop(Arc::default()));
        Self {
            scratch: scratch.for_job(),
            sides,
            finished: Arc::new(Mutex::new(finished)),
            held,
            engine,
            cells,
            wanted,
        }
    }

    /// Those that need nothing more of it.
    pub fn settled_results(&self) -> Vec<TaskResult> {
        self.finished.lock().iter().filter(|it| !matches!(it.output, TaskOutput::Held(_))).cloned().collect()
    }

    pub fn has_sides(&self) -> bool {
        self.sides.get().is_some()
    }
}

impl StageState {
    pub fn new(
        env: &Env,
        named: StageRef,
        mut spec: StageSpec,
        progress: Progress,
        caches: Arc<Caches>,
        stop: CancellationToken,
    ) -> Outcome<Self> {
        if spec.semantics != STAGE_SEMANTICS {
            return Err(Failure::of_box("the box runs a release that would map differently"));
        }
        // So that fetches and puts go elsewhere.
        let grid = env.link.grid();
        spec.shunned
            .iter()
            .flat_map(|&it| grid.nodes_on(it))
            .for_each(|node| env.link.note_late(node, Lateness::Costly));
        let (ours, theirs) = (env.engine.zone_rules(), spec.zone_rules.as_deref());
        if ours != theirs {
            let [ours, theirs] = [ours, theirs].map(|release| release.unwrap_or("none"));
            let reason = format!(
                "the box has the time-zone rules {ours}, but the leader has {theirs}; install one build on all boxes"
            );
            tracing::warn!("{reason}");
            return Err(Failure::Box(reason));
        }
        let Progress { scratch, sides, finished, held, engine, cells, wanted } = progress;
        // A standing stage shares its maps with those that come after it.
        let abandoned = if spec.standing.is_some() { Arc::default() } else { wanted.0.clone() };
        let resources = Resources { scratch, abandoned, ..env.resources };
        let given = std::mem::take(&mut spec.sides);
        if sides.get().is_none() {
            if given.len() != spec.info.sides.len() {
                return Err(Failure::of_box("the box lacks the stage's side inputs"));
            }
            _ = sides.set(keep_sides(given, &resources.scratch)?);
        }
        let cpu = if spec.is_background { env.cpu.in_background() } else { env.cpu.clone() };
        Ok(Self {
            sides,
            env: Env { resources, cpu, ..env.clone() },
            key: named.key,
            began: Instant::now(),
            stop,
            finished,
            held,
            working: Working::default(),
            pulls: PullWindow::new(),
            endings: Mutex::default(),
            motions: Motions::default(),
            imports: Imports::default(),
            mapped_bundles: Mutex::default(),
            pulled_bundles: Mutex::default(),
            caches,
            lease: Mutex::new((named.coordinator, Instant::now())),
            planner: None,
            engine,
            cells,
            mapping: Semaphore::new(UNITS_MAPPED_AT_ONCE),
            reader: Arc::new(HeldReader::new(env.vault.clone())),
            wanted: Mutex::new(Some(wanted)),
            spec,
        })
    }

    pub fn planned_by(self, planner: Arc<Self>) -> Self {
        Self { planner: Some(planner), ..self }
    }

    /// The same work, cut otherwise since boxes have lost copies or repair has moved some.
    pub fn is_twin_of(&self, other: &Self) -> bool {
        self.key != other.key && self.spec.work == other.spec.work && self.spec.standing.is_none()
    }

    /// The twin's results count as its own, also those that are still to come.
    pub fn sharing_results_of(self, twin: &Self) -> Self {
        Self { finished: twin.finished.clone(), held: twin.held.clone(), working: twin.working.clone(), ..self }
    }

    /// `None` if it has been stopped before.
    pub fn stop(&self) -> Option<Progress> {
        self.stop.cancel();
        let wanted = self.wanted.lock().take()?;
        let (finished, held) = (self.finished.clone(), self.held.clone());
        let (scratch, engine, cells) = (self.env.resources.scratch.clone(), self.engine.clone(), self.cells.clone());
        Some(Progress { scratch, sides: self.sides.clone(), finished, held, engine, cells, wanted })
    }

    pub fn spawn<T>(&self, work: impl Future<Output = T> + Send + 'static) {
        super::spawn_until(self.stop.clone(), work);
    }

    /// The work goes on if its future is dropped. `None` if the stage stops first.
    pub async fn detach<T: Send + 'static>(&self, work: impl Future<Output = T> + Send + 'static) -> Option<T> {
        let (tell, told) = oneshot::channel();
        self.spawn(async move { tell.send(work.await) });
        told.await.ok()
    }

    /// The standing stage that it is a layer of.
    pub fn charter(&self) -> Option<CharterId> {
        self.spec.standing?.charter
    }

    /// A job's stage takes the place of its earlier stages.
    pub fn supersedes(&self, other: &Self) -> bool {
        self.spec.job == other.spec.job && other.spec.info.id < self.spec.info.id
    }

    pub fn lease(&self) -> (NodeId, Instant) {
        *self.lease.lock()
    }

    /// Nothing has asked for it, and only the box's list of stages holds it.
    pub fn is_idle_for(self: &Arc<Self>, time: Duration) -> bool {
        Arc::strong_count(self) == 1 && self.lease().1.elapsed() >= time
    }

    pub fn renew_lease(&self, coordinator: NodeId) {
        *self.lease.lock() = (coordinator, Instant::now());
    }

    pub fn outline(&self, cell: u16) -> &CellOutline {
        &self.spec.cells[usize::from(cell)]
    }

    pub fn batches(&self, cell: u16) -> &Batches {
        self.cells[usize::from(cell)].0.get_or_init(|| Batches::of(self.outline(cell)))
    }

    pub fn own_member(&self, cell: u16) -> Outcome<u8> {
        self.outline(cell).member(self.env.link.id()).ok_or_else(|| Failure::of_box("not a member of the cell"))
    }

    /// For work on the plan or the input. A standing stage's layers share that.
    pub fn preparing<F: Future>(&self, work: F) -> impl Future<Output = F::Output> + use<F> {
        self.planner.as_deref().unwrap_or(self).motions.input.carry(work)
    }

    pub async fn engine(&self) -> Outcome<&Arc<dyn Stage>> {
        self.planner.as_deref().unwrap_or(self).own_engine().await
    }

    async fn own_engine(&self) -> Outcome<&Arc<dyn Stage>> {
        let plan = async || {
            let (env, info, lender) = (self.env.clone(), self.spec.info.clone(), self.spec.lender.clone());
            let (query, sides) = (self.spec.query.clone(), self.sides.get().expect("set at the start").clone());
            let mut chunks = Vec::new();
            for side in sides {
                chunks.push(match side {
                    Side::Chunks(chunks) => chunks,
                    Side::Lookup(objects) => self.caches.lookups.chunks(&env, &objects).await?,
                });
            }
            let is_brief = chunks.iter().flatten().map(Blob::len).sum::<usize>() <= BRIEF_SIDE_BYTES_MAX;
            let plan = move || {
                let mut plan = env.engine.plan(&query)?;
                if let Some(lender) = lender {
                    plan =
                        plan.borrowing(&lender).ok_or(EngineError::Local("the box cannot borrow those rows".into()))?;
                }
                plan.stage(&info, chunks, &env.resources)
            };
            let cpu = &self.env.cpu;
            Outcome::Ok(if is_brief { cpu.planning(plan).await } else { cpu.heavy(plan).await }?)
        };
        match self.engine.get() {
            Some(engine) => Ok(engine),
            None => self.preparing(self.engine.get_or_try_init(plan)).await,
        }
    }

    /// Asks the coordinator for the cell's manifest, unless it is known or given.
    pub async fn input(&self, cell: u16, manifest: Option<Bytes>) -> Outcome<&CellInput> {
        let load = async || {
            let request = Describe { stage: self.key, part: StagePart::Manifest(cell) };
            let manifest = match manifest {
                Some(manifest) => manifest,
                None => call(&self.env.link, self.lease().0, Class::Plain, &request).await?,
            };
            let manifest = manifest.strip_prefix(&*manifest_label(self.spec.input, cell));
            let manifest = manifest.expect("the manifest is this stage's and this cell's");
            Ok(CellInput::new(&self.env, self.batches(cell), wire::decode_compressed(manifest)?))
        };
        self.cells[usize::from(cell)].1.get_or_try_init(load).await
    }
}

fn keep_sides(sides: Vec<Side>, scratch: &Scratch) -> std::io::Result<Vec<Side<Blob>>> {
    let keep = |side| match side {
        Side::Chunks(chunks) => {
            chunks.into_iter().map(|it| scratch.keep(it)).collect::<Result<_, _>>().map(Side::Chunks)
        }
        Side::Lookup(objects) => Ok(Side::Lookup(objects)),
    };
    sides.into_iter().map(keep).collect()
}

//! One stage on one box: its plan, and the map output of each batch that this box has been asked for.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, RwLock, Semaphore, oneshot};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use xorcast_model::engine::{EngineError, Mapped, Resources, STAGE_SEMANTICS, Stage, TokenRange};
use xorcast_model::{Blob, Digest, NodeId, Object, Scratch, wire};
use xorcast_net::Class;
use xorcast_vault::HeldReader;

use super::window::PullWindow;
use crate::Env;
use crate::batches::{Batches, CellOutline};
use crate::protocol::*;
use crate::results::Results;

const UNIT_BYTES_MAX: u64 = 4 << 20;
/// Enough to hide the round trips of rebuilding batches from shards.
const UNITS_MAPPED_AT_ONCE: usize = 8;
/// A holder that has lost more than this share of its objects, and more than these bytes, leaves the stage to others.
const LOST_PERCENT_MAX: u64 = 10;
const LOST_BYTES_MAX: u64 = 4 << 20;
/// Requests for a unit take turns. Those that waited for a fetch that failed share its failure, or each would repeat it.
const FAILURE_SHARING_TIME: Duration = Duration::from_millis(200);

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
    /// Each task holds this for reading until it has its result.
    pub working: RwLock<()>,
    pub pulls: PullWindow,
    /// The waves that this box began as their lead, until the coordinator asks how they ended.
    pub endings: Mutex<BTreeMap<WaveId, oneshot::Receiver<Outcome<Drained>>>>,
    sides: Sides,
    lease: Mutex<(NodeId, Instant)>,
    engine: Arc<OnceCell<Arc<dyn Stage>>>,
    cells: Arc<[CellState]>,
    mapping: Semaphore,
    reader: Arc<HeldReader>,
}

type Sides = Arc<OnceLock<Vec<Vec<Blob>>>>;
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
}

impl Progress {
    pub fn new(spec: &StageSpec, scratch: &Scratch, finished: Vec<TaskResult>) -> Self {
        let (cells, (sides, held, engine)) =
            (spec.cells.iter().map(|_| Default::default()).collect(), Default::default());
        Self { scratch: scratch.for_job(), sides, finished: Arc::new(Mutex::new(finished)), held, engine, cells }
    }

    pub fn has_sides(&self) -> bool {
        self.sides.get().is_some()
    }
}

pub struct CellInput {
    objects: Arc<Manifest>,
    by_batch: Vec<Vec<Unit>>,
    /// This box has lost so much of what it kept that fetching it again would hold up the job.
    has_lost_too_much: bool,
}

/// What one call of the map takes: some chunks of one batch and one input. All boxes cut a batch alike.
#[derive(Default)]
pub struct Unit {
    input: u16,
    /// Each chunk's object in the manifest, and its number there.
    chunks: Vec<(u32, u32)>,
    pub bytes: u64,
    mapped: OnceCell<Arc<dyn Mapped>>,
    /// Set by the thread that maps, so that a map which outlasts a suspension is not lost with its request.
    output: Arc<OnceLock<Arc<dyn Mapped>>>,
    failed_fetch: Mutex<Option<(Instant, Failure)>>,
}

/// Map output, ready for a thread of its own to cut streams from.
#[derive(Clone)]
pub struct MapOutput {
    stage: Arc<dyn Stage>,
    pub units: Vec<Arc<dyn Mapped>>,
}

impl MapOutput {
    pub fn stream(&self, ranges: &[TokenRange], out: &mut Vec<u8>) -> Result<(), EngineError> {
        if self.units.is_empty() {
            return Ok(());
        }
        self.stage.stream(&self.units.iter().map(|unit| &**unit).collect::<Vec<_>>(), ranges, out)
    }
}

impl StageState {
    pub fn new(
        env: &Env,
        named: StageRef,
        mut spec: StageSpec,
        progress: Progress,
        stop: CancellationToken,
    ) -> Outcome<Self> {
        if spec.semantics != STAGE_SEMANTICS {
            return Err(Failure::of_box("the box runs a release that would map differently"));
        }
        let (ours, theirs) = (env.engine.zone_rules(), spec.zone_rules.as_deref());
        if ours != theirs {
            let [ours, theirs] = [ours, theirs].map(|release| release.unwrap_or("none"));
            let reason = format!(
                "the box has the time-zone rules {ours}, but the leader has {theirs}; install one build on all boxes"
            );
            tracing::warn!("{reason}");
            return Err(Failure::Box(reason));
        }
        let Progress { scratch, sides, finished, held, engine, cells } = progress;
        let resources = Resources { scratch, ..env.resources };
        let keep = |chunks: Vec<Bytes>| chunks.into_iter().map(|chunk| resources.scratch.keep(chunk)).collect();
        let given = std::mem::take(&mut spec.sides);
        if sides.get().is_none() {
            if given.len() != spec.info.sides.len() {
                return Err(Failure::of_box("the box lacks the stage's side inputs"));
            }
            _ = sides.set(given.into_iter().map(keep).collect::<Result<_, _>>()?);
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
            working: RwLock::default(),
            pulls: PullWindow::new(),
            endings: Mutex::default(),
            lease: Mutex::new((named.coordinator, Instant::now())),
            engine,
            cells,
            mapping: Semaphore::new(UNITS_MAPPED_AT_ONCE),
            reader: Arc::new(HeldReader::new(env.vault.clone())),
            spec,
        })
    }

    pub fn progress(&self) -> Progress {
        let (finished, held) = (self.finished.clone(), self.held.clone());
        let (scratch, engine, cells) = (self.env.resources.scratch.clone(), self.engine.clone(), self.cells.clone());
        Progress { scratch, sides: self.sides.clone(), finished, held, engine, cells }
    }

    pub fn spawn<T>(&self, work: impl Future<Output = T> + Send + 'static) {
        super::spawn_until(self.stop.clone(), work);
    }

    pub fn lease(&self) -> (NodeId, Instant) {
        *self.lease.lock()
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

    pub async fn engine(&self) -> Outcome<&Arc<dyn Stage>> {
        let plan = || {
            let (env, sides) = (self.env.clone(), self.sides.get().expect("set at the start").clone());
            let (query, info) = (self.spec.query.clone(), self.spec.info.clone());
            self.env.cpu.brief(move || env.engine.plan(&query)?.stage(&info, sides, &env.resources))
        };
        Ok(self.engine.get_or_try_init(plan).await?)
    }

    /// Asks the coordinator for the cell's manifest, unless it is known or given.
    pub async fn input(&self, cell: u16, manifest: Option<Bytes>) -> Outcome<&CellInput> {
        let load = async || {
            let request = Describe { stage: self.key, part: StagePart::Manifest(cell) };
            let manifest = match manifest {
                Some(manifest) => manifest,
                None => call(&self.env.link, self.lease().0, Class::Plain, &request).await?,
            };
            assert_eq!(Digest::of(&manifest), self.outline(cell).manifest, "the manifest is another stage's");
            Ok(CellInput::new(&self.env, self.batches(cell), wire::decode_compressed(&manifest)?))
        };
        self.cells[usize::from(cell)].1.get_or_try_init(load).await
    }

    /// Maps those of the units that are not mapped yet.
    pub async fn map(&self, input: &CellInput, units: Vec<&Unit>) -> Outcome<MapOutput> {
        let stage = self.engine().await?.clone();
        let unmapped = units.iter().filter(|unit| !unit.mapped.initialized());
        let mapping: Vec<_> =
            unmapped.map(|unit| unit.mapped.get_or_try_init(|| self.map_unit(&stage, input, unit))).collect();
        stream::iter(mapping).buffer_unordered(UNITS_MAPPED_AT_ONCE).map_ok(drop).try_collect::<()>().await?;
        Ok(MapOutput {
            stage,
            units: units.iter().map(|unit| unit.mapped.get().expect("just mapped").clone()).collect(),
        })
    }

    pub async fn map_batches(&self, cell: u16, batches: &[u32]) -> Outcome<MapOutput> {
        let input = self.input(cell, None).await?;
        self.map(input, input.units(batches)).await
    }

    /// Each batch's map output by itself.
    pub async fn map_each(&self, cell: u16, batches: &[u32]) -> Outcome<BTreeMap<u32, MapOutput>> {
        let (input, all) = (self.input(cell, None).await?, self.map_batches(cell, batches).await?);
        let mut units = all.units.into_iter();
        let mut output_of = |batch: u32| MapOutput {
            stage: all.stage.clone(),
            units: units.by_ref().take(input.by_batch[batch as usize].len()).collect(),
        };
        Ok(batches.iter().map(|&batch| (batch, output_of(batch))).collect())
    }

    async fn map_unit(&self, stage: &Arc<dyn Stage>, input: &CellInput, unit: &Unit) -> Outcome<Arc<dyn Mapped>> {
        if let Some(output) = unit.output.get() {
            return Ok(output.clone());
        }
        if let Some((at, failure)) = &*unit.failed_fetch.lock()
            && at.elapsed() < FAILURE_SHARING_TIME
        {
            return Err(failure.clone());
        }
        let _permit = self.mapping.acquire().await;
        // Requests that are being served outlive the stage, and would go on mapping.
        if self.stop.is_cancelled() {
            return Err(Failure::of_box("the stage has stopped"));
        }
        let Env { vault, cpu, .. } = &self.env;
        let (reader, objects, wanted) = (self.reader.clone(), input.objects.clone(), unit.chunks.clone());
        let (stage, number, output) = (stage.clone(), unit.input.into(), unit.output.clone());
        let map = move |chunks: Vec<Option<Bytes>>| match output.get() {
            Some(output) => Ok(output.clone()),
            None => (stage.map(number, &Vec::from_iter(chunks.into_iter().flatten())))
                .map(|mapped| output.get_or_init(|| mapped).clone()),
        };
        // One piece of work, as each hand-over between threads wakes two, and the chunks leave the cache.
        let read_and_map = move || {
            let read = |&(object, chunk): &(u32, u32)| reader.read(&objects[object as usize].1, chunk);
            let chunks: Vec<_> = wanted.iter().map(read).collect();
            if chunks.iter().all(Option::is_some) { Ok(map(chunks)) } else { Err((chunks, map)) }
        };
        let (mut chunks, map) = match cpu.heavy(read_and_map).await {
            Ok(mapped) => return Ok(mapped?),
            Err(unfinished) => unfinished,
        };

        let lacking: Vec<_> = (0..chunks.len()).filter(|&i| chunks[i].is_none()).collect();
        tracing::debug!(chunks = lacking.len(), "fetching");
        let fetches = lacking.chunk_by(|&a, &b| unit.chunks[a].0 == unit.chunks[b].0).map(async |of_one_object| {
            let numbers: Vec<_> = of_one_object.iter().map(|&i| unit.chunks[i].1).collect();
            vault.fetch(&input.objects[unit.chunks[of_one_object[0]].0 as usize].1, &numbers).await
        });
        let fetched = try_join_all(fetches).await.map_err(Failure::from);
        let fetched =
            fetched.inspect_err(|failure| *unit.failed_fetch.lock() = Some((Instant::now(), failure.clone())))?;
        for (&i, chunk) in lacking.iter().zip(fetched.into_iter().flatten()) {
            chunks[i] = Some(chunk);
        }
        assert!(chunks.iter().all(Option::is_some), "each chunk is read or fetched");
        Ok(cpu.heavy(move || map(chunks)).await?)
    }
}

impl CellInput {
    fn new(env: &Env, batches: &Batches, objects: Manifest) -> Self {
        let mut by_batch: Vec<Vec<Unit>> = batches.all().map(|_| Vec::new()).collect();
        for (number, &(input, ref object)) in (0..).zip(&objects) {
            let chunk_bytes = object.bytes.div_ceil(object.chunks.max(1).into());
            for (chunk, batch) in (0..).zip(batches.of_chunks(object)) {
                let units = &mut by_batch[batch as usize];
                if units.last().is_none_or(|unit| unit.input != input || unit.bytes + chunk_bytes > UNIT_BYTES_MAX) {
                    units.push(Unit { input, ..Default::default() });
                }
                let unit = units.last_mut().expect("just made sure");
                unit.chunks.push((number, chunk));
                unit.bytes += chunk_bytes;
            }
        }
        let is_kept = |object: &&Object| object.placement.keepers.iter().any(|keeper| keeper.node == env.link.id());
        let kept = objects.iter().map(|(_, object)| object).filter(is_kept);
        let kept_bytes: u64 = kept.clone().map(|object| object.bytes).sum();
        let lost_bytes: u64 = kept.filter(|object| !env.vault.has(object.id)).map(|object| object.bytes).sum();
        let has_lost_too_much = lost_bytes > LOST_BYTES_MAX && lost_bytes * 100 > kept_bytes * LOST_PERCENT_MAX;
        Self { objects: Arc::new(objects), by_batch, has_lost_too_much }
    }

    pub fn units(&self, batches: &[u32]) -> Vec<&Unit> {
        batches.iter().flat_map(|&batch| &self.by_batch[batch as usize]).collect()
    }

    pub fn check_fit(&self) -> Outcome<()> {
        if self.has_lost_too_much { Err(Failure::of_box("the box has lost much of its input")) } else { Ok(()) }
    }
}

//! The boxes, their network and their disks.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;
use xorcast_catalog::{Catalog, Config, Role};
use xorcast_model::engine::Resources;
use xorcast_model::processor::Processor;
use xorcast_model::{Cpu, Digest, MemoryBudget, NodeId, Scratch};
use xorcast_net::sim::Network;
use xorcast_node::{Node, Parts};
use xorcast_store::MemoryDisk;
use xorcast_toy::Toy;

use crate::engine::NamedFiles;
use crate::history::History;
use crate::main_job::Readings;
use crate::scenario::pick;
use crate::service::Premises;
use crate::{Promise, Scenario};

/// With these seeds, files leave the voters for manifests within seconds, as those of a large grid do in time.
const SEALING_EVERY: u64 = 3;
pub const JOB_SERVICES: Range<u8> = 48..64;
const START_UNIX_MS: i64 = 1_800_000_000_000;
/// The main job sets its own share once the grid has started.
const CORES_AT_START: f64 = 4.0;
pub const CLOCK_ERROR_MS_MAX: i64 = 2_000;

pub struct World<'a> {
    pub scenario: &'a Scenario,
    pub network: Network,
    /// Of the boxes that this thread simulates. Only the main job has several threads.
    pub disks: BTreeMap<NodeId, MemoryDisk>,
    /// Only in service.
    pub premises: BTreeMap<NodeId, Premises>,
    /// Only with the main job.
    pub readings: Option<Readings>,
    pub processors: BTreeMap<NodeId, Arc<Processor>>,
    pub history: History,
    pub faults: RefCell<Faults>,
    /// For boxes that start from now on, beside the usual error.
    pub wild_clocks_ms: RefCell<BTreeMap<NodeId, i64>>,
    /// Rings whenever a box in service is called about a job or a round.
    pub job_calls: Arc<Notify>,
    running: RefCell<BTreeMap<NodeId, Process>>,
    /// Of every process that has run, so that a crash hides no manifest from the oracle.
    catalogs: RefCell<Vec<Catalog>>,
    rng: RefCell<SmallRng>,
    began: Instant,
}

/// Which boxes the faults have touched.
#[derive(Default)]
pub struct Faults {
    pub ever: BTreeSet<NodeId>,
    pub now: BTreeSet<NodeId>,
    pub for_good: BTreeSet<NodeId>,
    /// Wiped, rolled back or damaged.
    pub disk_lost: BTreeSet<NodeId>,
    pub disk_last_lost: BTreeMap<NodeId, Instant>,
    /// Single packs that were taken from a disk, by name.
    pub pack_last_lost: BTreeMap<(NodeId, String), Instant>,
    /// From any fault but a partition.
    pub last_relieved: BTreeMap<NodeId, Instant>,
    /// The boxes that each set apart, and when it ended.
    pub partitions: Vec<(BTreeSet<NodeId>, Option<Instant>)>,
}

impl Faults {
    /// The boxes that are set apart now.
    pub fn partition(&self) -> Option<&BTreeSet<NodeId>> {
        self.partitions.last().filter(|(_, ended)| ended.is_none()).map(|(side, _)| side)
    }

    pub fn lost(&self) -> BTreeSet<NodeId> {
        &self.for_good | &self.disk_lost
    }
}

#[derive(Clone)]
pub struct Process {
    pub node: Node,
    pub cpu: Cpu,
    pub memory: MemoryBudget,
    killed: CancellationToken,
}

impl<'a> World<'a> {
    pub fn new(scenario: &'a Scenario) -> Self {
        let part = scenario.main_job.as_ref();
        let mut rng = SmallRng::seed_from_u64(!scenario.seed ^ part.map_or(0, |it| (it.index as u64) << 48));
        let network = Network::with_rate(scenario.grid.clone(), rng.random(), scenario.bits_per_second);
        network.set_conditions(scenario.conditions);
        network.set_round_trip_between_segments(scenario.round_trip_between_segments);
        let is_here = |segment| part.is_none_or(|it| it.has(segment));
        network.set_segments_elsewhere(scenario.grid.segments().into_iter().filter(|&it| !is_here(it)).collect());
        let nodes = scenario.grid.members.iter().filter(|(_, it)| is_here(it.segment));
        let disks: BTreeMap<_, _> = nodes.map(|(&node, _)| (node, MemoryDisk::new(rng.random()))).collect();
        disks.values().for_each(|disk| disk.set_sync_latencies(scenario.sync_latency.clone()));
        let in_service = disks.keys().filter(|_| scenario.is_service);
        let premises = in_service.map(|&node| (node, Premises::new(rng.random()))).collect();
        let charged = disks.keys().copied().filter(|_| part.is_some());
        let processors = charged.map(|node| (node, Processor::new(CORES_AT_START))).collect();
        let (faults, job_calls, running, catalogs) = Default::default();
        Self {
            scenario,
            wild_clocks_ms: RefCell::default(),
            readings: part.map(|part| Readings::new(part, &network)),
            network,
            disks,
            premises,
            processors,
            history: History::new(),
            faults,
            job_calls,
            running,
            catalogs,
            rng: rng.into(),
            began: Instant::now(),
        }
    }

    pub fn elapsed(&self) -> Duration {
        self.began.elapsed()
    }

    /// The true time.
    pub fn unix_ms(&self) -> i64 {
        START_UNIX_MS + self.began.elapsed().as_millis() as i64
    }

    pub fn random<T>(&self, draw: impl FnOnce(&mut SmallRng) -> T) -> T {
        draw(&mut self.rng.borrow_mut())
    }

    pub fn pick<T: Copy>(&self, choices: &[T]) -> T {
        self.random(|rng| pick(rng, choices))
    }

    pub fn chance(&self, share: f64) -> bool {
        self.random(|rng| rng.random_bool(share))
    }

    /// As likely to be a few milliseconds as a few hundred, since phases differ that much in length.
    pub fn up_to(&self, longest: Duration) -> Duration {
        let shortest = 1e-3_f64;
        Duration::from_secs_f64(self.random(|rng| rng.random_range(shortest.ln()..longest.as_secs_f64().ln())).exp())
    }

    pub async fn start(&self, id: NodeId) {
        Processor::scope(self.processors.get(&id).cloned(), Box::pin(self.boot(id))).await;
    }

    async fn boot(&self, id: NodeId) {
        let scenario = self.scenario;
        let (cpu, memory) = (Cpu::simulated(), MemoryBudget::new(scenario.memory_bytes));
        cpu.set_simulated_cost(scenario.cpu_cost);
        let (began, seed) = (self.began, self.random(|rng| rng.random()));
        let clock_error_ms = self.random(|rng| rng.random_range(-CLOCK_ERROR_MS_MAX..CLOCK_ERROR_MS_MAX));
        // The main job is timed from its close.
        let clock_error_ms = if self.readings.is_some() { 0 } else { clock_error_ms };
        let clock_error_ms = clock_error_ms + self.wild_clocks_ms.borrow().get(&id).unwrap_or(&0);
        let scratch = Scratch::new(memory.clone(), std::env::temp_dir());
        let mut parts = Parts {
            link: self.network.attach(id),
            disk: self.disks[&id].mount(),
            cpu: cpu.clone(),
            engine: Arc::new(NamedFiles(Toy { reverses_streams: self.chance(scenario.other_release_share) })),
            resources: Resources { scratch, working_bytes_max: 128 << 20, abandoned: Default::default() },
            policy: scenario.policy,
            clock: Arc::new(move || START_UNIX_MS + clock_error_ms + began.elapsed().as_millis() as i64),
            log: Config {
                replace_after: scenario.replace_voters_after,
                compaction_entries: scenario.compaction_entries,
                ..Config::new(scenario.policy.faults_max.into(), seed)
            },
            secret: SmallRng::seed_from_u64(seed).random(),
        };
        self.readings.as_ref().inspect(|&readings| parts.engine = Arc::new(readings.clone()));
        if scenario.seed % SEALING_EVERY == 1 && self.readings.is_none() {
            (parts.log.unsealed_files_max, parts.log.seal_after) = (0, Duration::from_secs(30));
        }
        self.premises.get(&id).inspect(|premises| premises.equip(&mut parts));
        match Node::start(parts).await {
            Ok(node) => {
                self.catalogs.borrow_mut().push(node.catalog.clone());
                if let Some(premises) = self.premises.get(&id) {
                    premises.watch(&node);
                    self.ring_for_job_calls(id);
                }
                if self.processors.contains_key(&id) {
                    self.network.intercept(id, |_, handler| crate::costs::in_turn(handler));
                }
                _ = self.running.borrow_mut().insert(id, Process { node, cpu, memory, killed: Default::default() })
            }
            Err(error) => self.history.broke(Promise::Progress, format!("{id} cannot start: {error}")),
        }
    }

    fn ring_for_job_calls(&self, id: NodeId) {
        self.network.intercept(id, |service, handler| {
            let bell = JOB_SERVICES.contains(&service.0).then(|| self.job_calls.clone());
            Arc::new(move |from, request| {
                bell.as_ref().inspect(|bell| bell.notify_waiters());
                handler(from, request)
            })
        });
    }

    /// With the loss of what it had not synced.
    pub fn crash(&self, id: NodeId) {
        self.network.detach(id);
        self.disks[&id].crash();
        self.disks[&id].set_hung(false);
        self.premises.get(&id).inspect(|premises| premises.spool.crash());
        if let Some(process) = self.running.borrow_mut().remove(&id) {
            process.killed.cancel();
            process.cpu.set_simulated_hang(None);
            process.node.shut_down();
        }
    }

    pub fn process(&self, id: NodeId) -> Option<Process> {
        self.running.borrow().get(&id).cloned()
    }

    pub fn manifest(&self, digest: Digest) -> Option<bytes::Bytes> {
        self.catalogs.borrow().iter().find_map(|it| it.manifests().kept(digest))
    }

    pub fn may_have_forgotten(&self) -> bool {
        self.history.has_counted("forced recoveries")
    }

    /// Running, and under no fault now.
    pub fn healthy(&self) -> Vec<NodeId> {
        self.running.borrow().keys().copied().filter(|id| !self.faults.borrow().now.contains(id)).collect()
    }

    /// By each box's own account, so two may lead.
    pub fn with_role(&self, role: Role) -> Vec<NodeId> {
        let running = self.running.borrow();
        running.iter().filter(|(_, it)| it.node.catalog.status().role == role).map(|(&id, _)| id).collect()
    }

    pub fn any_box(&self) -> NodeId {
        self.random(|rng| self.disks.keys().copied().choose(rng)).expect("a grid has boxes")
    }

    /// Clients cannot tell which boxes are faulty, but they learn by trying.
    pub fn box_for_attempt(&self, attempt: u32) -> NodeId {
        let healthy = self.healthy();
        if attempt < 2 || healthy.is_empty() { self.any_box() } else { self.pick(&healthy) }
    }

    /// One request to one box. There is no answer if the box is down, dies meanwhile, or outlasts the client's patience.
    pub async fn ask<T>(&self, id: NodeId, patience: Duration, request: impl AsyncFnOnce(&Node) -> T) -> Option<T> {
        let process = self.process(id)?;
        let request = Processor::scope(self.processors.get(&id).cloned(), Box::pin(request(&process.node)));
        tokio::select! { biased;
            () = process.killed.cancelled() => None,
            answer = timeout(patience, request) => answer.ok(),
        }
    }
}

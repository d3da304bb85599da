//! Boxes with a vault and a worker each.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use xorcast_job::{Env, JobSpec, Phase, Worker};
use xorcast_model::engine::{self, Engine, OutputFormat, Plan, Query, Resources, Sink, TableInfo};
use xorcast_model::*;
use xorcast_net::Link;
use xorcast_net::sim::Network;
use xorcast_store::MemoryDisk;
use xorcast_toy::{Row, Toy};
use xorcast_vault::{Purpose, Vault, VaultConfig};

#[derive(Clone, Copy)]
pub struct Setup {
    pub segments: u16,
    pub per_segment: u16,
    pub s: u8,
    pub rows_per_box: usize,
    pub keys_per_segment: u32,
    pub odd_box: Option<u16>,
    /// These have newer time-zone rules, and streams that would be rejected.
    pub upgraded_boxes: &'static [u16],
    pub budget_bytes: usize,
    pub can_spill: bool,
    pub threads: usize,
    pub design: Option<Design>,
    pub bits_per_second: u64,
}

pub const SMALL: Setup = Setup {
    segments: 2,
    per_segment: 8,
    s: 4,
    rows_per_box: 40_000,
    keys_per_segment: 400,
    odd_box: None,
    upgraded_boxes: &[],
    budget_bytes: usize::MAX,
    can_spill: true,
    threads: 1,
    design: None,
    bits_per_second: 200_000_000,
};

struct WithZoneRules(Toy, &'static str);

impl Engine for WithZoneRules {
    fn zone_rules(&self) -> Option<&'static str> {
        Some(self.1)
    }

    fn parse_table(&self, create_table: &str) -> engine::Result<TableInfo> {
        self.0.parse_table(create_table)
    }

    fn read_file(
        &self,
        definition: &str,
        path: &xorcast_model::CheckedPath,
        name: &str,
        chunks: Sink<'_>,
    ) -> engine::Result<u64> {
        self.0.read_file(definition, path, name, chunks)
    }

    fn plan(&self, query: &Query) -> engine::Result<Arc<dyn Plan>> {
        self.0.plan(query)
    }
}

pub struct Host {
    pub link: Link,
    pub vault: Vault,
    pub cpu: Cpu,
    pub worker: Worker,
    pub budget: MemoryBudget,
    pub disk: MemoryDisk,
}

impl Host {
    pub async fn start(network: &Network, node: NodeId, setup: &Setup, disk: MemoryDisk) -> Self {
        let (link, cpu) = (network.attach(node), Cpu::simulated_with_threads(setup.threads));
        let config = VaultConfig { s: setup.s, r: Some(3), design: setup.design, seed: 1, ..Default::default() };
        let vault = Vault::open(config, link.clone(), disk.mount(), cpu.clone()).await.unwrap();
        let is_upgraded = setup.upgraded_boxes.contains(&node.0);
        let zone_rules = if is_upgraded { "2027a" } else { "2026f" };
        let toy = Toy { reverses_streams: is_upgraded || setup.odd_box == Some(node.0) };
        let engine = Arc::new(WithZoneRules(toy, zone_rules));
        let budget = MemoryBudget::new(setup.budget_bytes);
        let dir = if setup.can_spill { std::env::temp_dir() } else { "/dev/null".into() };
        let resources = Resources {
            scratch: Scratch::new(budget.clone(), dir),
            working_bytes_max: 1 << 20,
            abandoned: Default::default(),
        };
        let worker =
            Worker::start(Env { link: link.clone(), vault: vault.clone(), cpu: cpu.clone(), engine, resources });
        Self { link, vault, cpu, worker, budget, disk }
    }
}

pub struct Cluster {
    pub network: Network,
    pub boxes: Vec<Host>,
    pub rows: Vec<Row>,
    pub objects: Vec<Object>,
    pub is_suspended: watch::Sender<bool>,
}

impl Cluster {
    /// Nine rows in ten are born on their key's home segment.
    pub async fn start(setup: Setup) -> Self {
        let network = Network::with_rate(Grid::uniform(setup.segments, setup.per_segment), 1, setup.bits_per_second);
        let (boxes, rows, objects, is_suspended) = Default::default();
        let mut cluster = Self { network, boxes, rows, objects, is_suspended };
        for node in cluster.network.grid().nodes() {
            cluster.boxes.push(Host::start(&cluster.network, node, &setup, MemoryDisk::new(1)).await);
        }
        let (mut rng, segments) = (StdRng::seed_from_u64(1), u32::from(setup.segments));
        for (i, origin) in (0..).zip(&cluster.boxes) {
            let mut row = |_| {
                let home =
                    if rng.random_bool(0.9) { i / u32::from(setup.per_segment) } else { rng.random_range(0..segments) };
                (rng.random_range(0..setup.keys_per_segment) * segments + home, rng.random())
            };
            let rows: Vec<_> = (0..setup.rows_per_box).map(&mut row).collect();
            let purpose = Purpose::Input { window: Window { start_unix_s: 0 } };
            cluster.objects.push(origin.vault.put(xorcast_toy::chunks(&rows), purpose).await.unwrap());
            cluster.rows.extend(rows);
        }
        cluster
    }

    pub fn job(&self, verb: &str, shuffle: Shuffle) -> JobSpec {
        let query = Query {
            sql: format!("{verb} t"),
            tables: Vec::new(),
            now_unix_ms: 0,
            window: None,
            format: OutputFormat::Csv,
        };
        JobSpec {
            shunned: Default::default(),
            series: None,
            earlier_output: Vec::new(),
            turn_max: None,
            key: Digest::of(verb.as_bytes()),
            query,
            tables: [("t".to_owned(), self.objects.clone())].into(),
            shuffle,
            is_suspended: self.is_suspended.subscribe(),
        }
    }

    /// Runs a job from `coordinator`, and checks its answer.
    pub async fn run_from(&self, coordinator: usize, verb: &str, shuffle: Shuffle) -> JobStats {
        self.check(coordinator, verb, self.job(verb, shuffle)).await
    }

    pub async fn check(&self, coordinator: usize, verb: &str, job: JobSpec) -> JobStats {
        let running = timeout(Duration::from_secs(120), self.boxes[coordinator].worker.coordinate(job));
        let (output, stats) = running.await.expect("the job hangs").unwrap();
        self.check_output(coordinator, verb, output, &stats).await;
        stats
    }

    pub async fn check_output(&self, reader: usize, verb: &str, output: Output, stats: &JobStats) {
        let (vault, mut file) = (&self.boxes[reader].vault, Vec::new());
        for OutputPart { object, .. } in output.parts {
            for frame in vault.fetch(&object, &Vec::from_iter(0..object.chunks)).await.unwrap() {
                file.extend(zstd::decode_all(&*frame).unwrap());
            }
        }
        assert!(file == xorcast_toy::reference(verb, &self.rows), "{verb} is wrong: {stats:#?}");
    }

    pub async fn run(&self, verb: &str) -> JobStats {
        self.run_from(0, verb, Shuffle::Coded).await
    }

    pub async fn reach(&self, verb: &str, phase: Phase) {
        while self.boxes[0].worker.phase(Digest::of(verb.as_bytes())) < Some(phase) {
            sleep(Duration::from_millis(1)).await;
        }
    }

    /// The services of all calls between segments from now on.
    pub fn calls_across(&self) -> Arc<Mutex<Vec<u8>>> {
        let (calls, grid) = (Arc::<Mutex<Vec<u8>>>::default(), self.network.grid());
        for node in grid.nodes() {
            self.network.intercept(node, |service, handler| {
                let (calls, grid) = (calls.clone(), grid.clone());
                Arc::new(move |from, request| {
                    calls.lock().extend((grid.segment_of(from) != grid.segment_of(node)).then_some(service.0));
                    handler(from, request)
                })
            });
        }
        calls
    }

    pub fn kill(&self, node: u16) {
        self.network.detach(NodeId(node));
        self.boxes[usize::from(node)].link.shut_down();
        self.boxes[usize::from(node)].worker.shut_down();
    }
}

pub fn gain(stats: &JobStats) -> f64 {
    stats.bytes["shuffle_delivered"] as f64 / stats.bytes["shuffle_sent"] as f64
}

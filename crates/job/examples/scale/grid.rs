//! Boxes with a vault and a worker each, and input with the main job's shape.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::seq::index::sample;
use rand::{Rng, SeedableRng};
use tokio::sync::watch;
use tokio::time::sleep;
use xorcast_job::{Env, JobSpec, Series, Worker};
use xorcast_model::engine::{Query, Resources};
use xorcast_model::*;
use xorcast_net::sim::Network;
use xorcast_store::MemoryDisk;
use xorcast_toy::{Row, Toy, timed_key};
use xorcast_vault::{Purpose, Vault, VaultConfig};

pub const LEADER: NodeId = NodeId(0);
const BITS_PER_SECOND: u64 = 20_000_000;
const FEEDERS_PER_BOX: u32 = 6;
/// Rows of the three minutes before their file's.
const LATE_SHARE: f64 = 0.03;

pub struct Boxes {
    pub network: Network,
    hosts: Vec<(Vault, Worker)>,
    per_segment: u32,
    random: StdRng,
    rows: Vec<Row>,
    objects: Vec<Object>,
    is_suspended: watch::Sender<bool>,
}

impl Boxes {
    pub async fn start(segments: u16, per_segment: u16) -> Self {
        let (network, mut hosts) =
            (Network::with_rate(Grid::uniform(segments, per_segment), 1, BITS_PER_SECOND), Vec::new());
        for node in network.grid().nodes() {
            let (link, cpu) = (network.attach(node), Cpu::simulated_with_threads(4));
            let s = ((per_segment - 1) / 2).min(12) as u8;
            let config = VaultConfig { s, seed: 1, ..Default::default() };
            let vault = Vault::open(config, link.clone(), MemoryDisk::new(1).mount(), cpu.clone()).await.unwrap();
            let scratch = Scratch::new(MemoryBudget::new(192 << 20), std::env::temp_dir());
            let resources = Resources { scratch, working_bytes_max: 1 << 20, abandoned: Default::default() };
            let env = Env { link, vault: vault.clone(), cpu, engine: Arc::new(Toy::default()), resources };
            hosts.push((vault, Worker::start(env)));
        }
        let (rows, objects, is_suspended) = Default::default();
        let (per_segment, random) = (per_segment.into(), StdRng::seed_from_u64(1));
        Self { network, hosts, per_segment, random, rows, objects, is_suspended }
    }

    /// One file from each box.
    pub async fn deliver(&mut self, minutes: RangeInclusive<u32>, nearby_rows: usize, strays: usize) {
        let (nearby, all) = (self.per_segment * FEEDERS_PER_BOX, self.hosts.len() as u32 * FEEDERS_PER_BOX);
        let (mut puts, random) = (Vec::new(), &mut self.random);
        for (node, (vault, _)) in (0..).zip(&self.hosts) {
            let row = |number| {
                let feeder = match number < strays {
                    true => random.random_range(0..all),
                    false => node / self.per_segment * nearby + random.random_range(0..nearby),
                };
                let lateness = if random.random_bool(LATE_SHARE) { random.random_range(1..=3) } else { 0 };
                (timed_key(feeder, random.random_range(minutes.clone()).saturating_sub(lateness)), random.random())
            };
            let mut rows = Vec::from_iter((0..strays + nearby_rows).map(row));
            rows.shuffle(random);
            let (chunks, purpose) = (xorcast_toy::chunks(&rows), Purpose::Input { window: Window { start_unix_s: 0 } });
            puts.push(vault.put_by(chunks, purpose, None, Some(Digest::of(b"topic")), false));
            self.rows.extend(rows);
        }
        self.objects.extend(join_all(puts).await.into_iter().map(Result::unwrap));
    }

    /// Half of the faulty boxes have been dead for as long as the last files take. The others freeze now, unnoticed.
    pub async fn strike(&mut self, faults: usize) {
        let struck = sample(&mut self.random, self.hosts.len() - 1, faults).into_iter();
        let struck = Vec::from_iter(struck.map(|it| NodeId(it as u16 + 1)));
        let (dead, frozen) = struck.split_at(faults / 2);
        for &node in dead {
            self.network.detach(node);
            self.hosts[usize::from(node.0)].1.shut_down();
        }
        sleep(Duration::from_secs(2)).await;
        frozen.iter().for_each(|&node| self.network.pause(node));
    }

    fn spec(&mut self) -> JobSpec {
        let series = Series {
            name: Digest::of(b"series"),
            topics: [("t".to_owned(), Digest::of(b"topic"))].into(),
            origins: self.hosts.len(),
            always_overhears: false,
            ..Default::default()
        };
        JobSpec {
            key: Digest::of(&self.random.random::<[u8; 8]>()),
            query: Query { sql: "group t".to_owned(), ..Default::default() },
            tables: [("t".to_owned(), self.objects.clone())].into(),
            shuffle: Shuffle::Coded,
            is_suspended: self.is_suspended.subscribe(),
            series: Some(series),
            earlier_output: Vec::new(),
            turn_max: None,
            shunned: Default::default(),
        }
    }

    fn leader(&self) -> &(Vault, Worker) {
        &self.hosts[usize::from(LEADER.0)]
    }

    pub async fn round(&mut self) {
        let spec = self.spec();
        let (key, worker) = (spec.key, &self.leader().1);
        worker.round(spec).await.unwrap();
        worker.release(key);
    }

    pub async fn job(&mut self) -> (Output, JobStats) {
        let spec = self.spec();
        let (key, worker) = (spec.key, &self.leader().1);
        let outcome = worker.coordinate(spec).await.unwrap();
        worker.release(key);
        outcome
    }

    pub async fn check(&self, output: Output) {
        let mut file = Vec::new();
        for OutputPart { object, .. } in output.parts {
            for frame in self.leader().0.fetch(&object, &Vec::from_iter(0..object.chunks)).await.unwrap() {
                file.extend(zstd::decode_all(&*frame).unwrap());
            }
        }
        assert!(file == xorcast_toy::reference("group", &self.rows), "the answer is wrong");
    }
}

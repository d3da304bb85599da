//! A grid of vaults in one runtime.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use xorcast_model::{Cpu, Grid, NodeId, Object, SegmentId, Window};
use xorcast_net::sim::Network;
use xorcast_net::{Airtime, Class};
use xorcast_store::MemoryDisk;
use xorcast_vault::{Purpose, Vault, VaultConfig};

pub const INPUT: Purpose = Purpose::Input { window: Window { start_unix_s: 1_799_144_100 } };
pub const MEMORY_BYTES: usize = 1 << 20;
/// The link takes less than this to notice that a box has gone or come back.
const SETTLING_TIME: Duration = Duration::from_secs(10);

pub struct Cluster {
    pub network: Network,
    pub disks: Vec<MemoryDisk>,
    pub cpus: Vec<Cpu>,
    pub vaults: Vec<Vault>,
    /// In the order in which they were attached.
    pub links: Vec<xorcast_net::Link>,
    pub config: VaultConfig,
}

impl Cluster {
    pub async fn start(segments: u16, boxes: u16, s: u8, r: u8) -> Self {
        Self::seeded(segments, boxes, s, r, 0).await
    }

    pub async fn seeded(segments: u16, boxes: u16, s: u8, r: u8, seed: u64) -> Self {
        Self::on(Network::new(Grid::uniform(segments, boxes), seed), s, r, seed).await
    }

    pub async fn on(network: Network, s: u8, r: u8, seed: u64) -> Self {
        let boxes = network.grid().members.len();
        let mut cluster = Self {
            network,
            disks: (0..boxes).map(|node| MemoryDisk::new(seed + node as u64)).collect(),
            cpus: (0..boxes).map(|_| Cpu::simulated()).collect(),
            vaults: Vec::new(),
            links: Vec::new(),
            config: VaultConfig {
                s,
                r: Some(r),
                design: None,
                seed,
                memory_bytes_max: MEMORY_BYTES,
                flash_copies: xorcast_vault::FlashCopies::One,
            },
        };
        for node in 0..boxes {
            let vault = cluster.boot(node).await;
            cluster.vaults.push(vault);
        }
        settle().await;
        cluster
    }

    async fn boot(&mut self, node: usize) -> Vault {
        let link = self.network.attach(id(node));
        self.links.push(link.clone());
        Vault::open(self.config, link, self.disks[node].mount(), self.cpus[node].clone()).await.unwrap()
    }

    /// A power cut.
    pub fn kill(&self, nodes: impl IntoIterator<Item = usize>) {
        for node in nodes {
            self.network.detach(id(node));
            self.disks[node].crash();
        }
    }

    pub async fn restart(&mut self, node: usize) {
        self.kill([node]);
        self.vaults[node] = self.boot(node).await;
    }

    pub fn stored_bytes(&self) -> u64 {
        self.disks.iter().map(MemoryDisk::used_bytes).sum()
    }

    pub fn airtime(&self, segment: u16) -> Airtime {
        self.network.traffic(SegmentId(segment)).by_class
    }

    pub async fn read(&self, node: usize, object: &Object) -> Vec<Bytes> {
        self.vaults[node].fetch_all(Class::Repair, object).await.unwrap()
    }
}

pub fn id(node: usize) -> NodeId {
    NodeId(node as u16)
}

pub fn keepers(object: &Object) -> BTreeSet<usize> {
    object.placement.keepers.iter().map(|keeper| keeper.node.0.into()).collect()
}

pub async fn settle() {
    tokio::time::sleep(SETTLING_TIME).await;
}

/// Chunks of the size that ingest makes.
pub fn chunks(seed: u64, count: usize) -> Vec<Bytes> {
    let mut rng = SmallRng::seed_from_u64(seed);
    let chunk = |_| {
        let mut chunk = vec![0; rng.random_range(5_000..10_000)];
        rng.fill_bytes(&mut chunk);
        Bytes::from(chunk)
    };
    (0..count).map(chunk).collect()
}

pub fn times(bytes: u64, object_bytes: u64) -> f64 {
    bytes as f64 / object_bytes as f64
}

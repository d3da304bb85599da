//! Catalogs on an in-memory network and in-memory disks.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use xorcast_catalog::{Applied, Catalog, Command, Config, Result, Role, Stamp};
use xorcast_model::{Cpu, Grid, NodeId};
use xorcast_net::sim::Network;
use xorcast_store::MemoryDisk;

pub struct Cluster {
    pub network: Network,
    pub disks: BTreeMap<NodeId, MemoryDisk>,
    pub running: BTreeMap<NodeId, Catalog>,
    pub config: Config,
}

pub fn within(seconds: u64) -> Instant {
    Instant::now() + Duration::from_secs(seconds)
}

pub async fn wait(seconds: u64) {
    sleep(Duration::from_secs(seconds)).await;
}

pub fn create_table(name: &str) -> Command {
    Command::CreateTable { name: name.into(), definition: name.into(), is_lookup: false, by: Stamp::default() }
}

impl Cluster {
    /// No box is running yet.
    pub fn new(segments: u16, nodes_per_segment: u16, config: Config) -> Self {
        Self::with_rate(segments, nodes_per_segment, config, 200_000_000)
    }

    pub fn with_rate(segments: u16, nodes_per_segment: u16, config: Config, bits_per_second: u64) -> Self {
        let grid = Grid::uniform(segments, nodes_per_segment);
        let disks: BTreeMap<_, _> =
            grid.nodes().map(|node| (node, MemoryDisk::new(config.seed << 16 | u64::from(node.0)))).collect();
        disks.values().for_each(|disk| disk.set_sync_latency(Duration::from_millis(5)));
        Self {
            network: Network::with_rate(grid, config.seed, bits_per_second),
            disks,
            running: BTreeMap::new(),
            config,
        }
    }

    pub async fn up(segments: u16, nodes_per_segment: u16, config: Config) -> Self {
        Self::new(segments, nodes_per_segment, config).founded().await
    }

    pub async fn founded(self) -> Self {
        let mut cluster = self;
        cluster.start(&cluster.nodes());
        cluster.client().found(None, within(300)).await.unwrap();
        cluster.write("first").await.unwrap();
        wait(1).await;
        cluster
    }

    pub fn set_sync_ms(&self, least: u64, most: u64) {
        let latencies = Duration::from_millis(least)..=Duration::from_millis(most);
        self.disks.values().for_each(|disk| disk.set_sync_latencies(latencies.clone()));
    }

    pub fn nodes(&self) -> Vec<NodeId> {
        self.disks.keys().copied().collect()
    }

    pub fn start(&mut self, nodes: &[NodeId]) {
        for &node in nodes {
            self.config.seed = self.config.seed.wrapping_add(1 << 20);
            let (link, disk) = (self.network.attach(node), self.disks[&node].mount());
            self.running.insert(node, Catalog::start(link, disk, Cpu::simulated(), self.config.clone()));
        }
    }

    pub fn crash(&mut self, nodes: &[NodeId]) {
        for node in nodes {
            self.network.detach(*node);
            self.disks[node].crash();
            self.running.remove(node);
        }
    }

    /// Crashes, pauses or cuts off the leader and some followers. The seed chooses which of the three.
    pub fn lose_leader_and(&mut self, followers: usize, seed: u64) {
        let mut lost = self.with_role(Role::Follower)[..followers].to_vec();
        lost.push(self.leader());
        match seed % 3 {
            0 => self.crash(&lost),
            1 => lost.iter().for_each(|&node| self.network.pause(node)),
            _ => self.network.partition(&lost),
        }
    }

    pub fn with_role(&self, role: Role) -> Vec<NodeId> {
        self.running.iter().filter(|(_, catalog)| catalog.status().role == role).map(|(&node, _)| node).collect()
    }

    pub fn leader(&self) -> NodeId {
        let leaders = self.with_role(Role::Leader);
        assert_eq!(leaders.len(), 1, "leaders: {leaders:?}");
        leaders[0]
    }

    /// The running box with the highest number.
    pub fn client(&self) -> &Catalog {
        self.running.values().next_back().unwrap()
    }

    pub async fn write(&self, table: &str) -> Result<Applied> {
        self.client().propose(create_table(table), within(10)).await
    }

    pub async fn tables(&self) -> Result<Vec<String>> {
        Ok(self.client().tables(within(10)).await?.into_iter().map(|table| table.name).collect())
    }
}

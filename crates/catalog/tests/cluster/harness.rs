//! Catalogs on an in-memory network and in-memory disks.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use xorcast_catalog::{Applied, Catalog, Command, Config, Result, Role, Stamp, Traits, input};
use xorcast_model::{Cpu, Grid, NodeId};
use xorcast_net::Link;
use xorcast_net::sim::Network;
use xorcast_store::MemoryDisk;

pub struct Cluster {
    pub network: Network,
    pub disks: BTreeMap<NodeId, MemoryDisk>,
    pub running: BTreeMap<NodeId, Catalog>,
    pub links: BTreeMap<NodeId, Link>,
    pub config: Config,
    pub cpu: Cpu,
}

pub fn within(seconds: u64) -> Instant {
    Instant::now() + Duration::from_secs(seconds)
}

pub async fn wait(seconds: u64) {
    sleep(Duration::from_secs(seconds)).await;
}

pub fn create_table(name: &str) -> Command {
    let (traits, by) = (Traits { window_s: 60, ..Traits::default() }, Stamp::default());
    input::Command::CreateTable { name: name.into(), definition: name.into(), traits, by }.into()
}

/// A command of about this many bytes, which the state keeps.
pub fn set(name: impl ToString, bytes: usize) -> Command {
    Command::SetSetting { name: name.to_string(), replaces_version: 0, value: vec![7; bytes], by: Stamp::default() }
}

impl Cluster {
    /// No box is running yet.
    pub fn new(segments: u16, nodes_per_segment: u16, config: Config) -> Self {
        Self::with_rate(segments, nodes_per_segment, config, 200_000_000)
    }

    pub fn with_rate(segments: u16, nodes_per_segment: u16, config: Config, bits_per_second: u64) -> Self {
        Self::on(Grid::uniform(segments, nodes_per_segment), config, bits_per_second)
    }

    pub fn on(grid: Grid, config: Config, bits_per_second: u64) -> Self {
        let disks: BTreeMap<_, _> =
            grid.nodes().map(|node| (node, MemoryDisk::new(config.seed << 16 | u64::from(node.0)))).collect();
        disks.values().for_each(|disk| disk.set_sync_latency(Duration::from_millis(5)));
        Self {
            network: Network::with_rate(grid, config.seed, bits_per_second),
            disks,
            running: BTreeMap::new(),
            links: BTreeMap::new(),
            config,
            cpu: Cpu::simulated(),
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
            self.links.insert(node, link.clone());
            self.running.insert(node, Catalog::start(link, disk, self.cpu.clone(), self.config.clone()));
        }
    }

    /// A power cut, after which the segments have another share.
    pub fn restart_at(&mut self, bits_per_second: u64) {
        self.crash(&self.nodes());
        self.network = Network::with_rate(Grid::clone(&self.network.grid()), self.config.seed, bits_per_second);
        self.start(&self.nodes());
    }

    /// The boxes stop, and leave the grid for good. The others restart without them.
    pub fn revoke(&mut self, nodes: &[NodeId]) {
        self.crash(&self.nodes());
        let mut grid = Grid::clone(&self.network.grid());
        grid.members.retain(|node, _| !nodes.contains(node));
        self.disks.retain(|node, _| !nodes.contains(node));
        self.network = Network::new(grid, self.config.seed);
        self.start(&self.nodes());
    }

    /// What the last box gives as the reason why the log does not serve.
    pub fn reason(&self) -> String {
        self.client().status().obstacle.map_or_else(String::new, |it| it.describe(&self.network.grid()))
    }

    pub fn file_bytes(&self, node: NodeId, name: &str) -> u64 {
        self.disks[&node].files().iter().find(|file| file.name == name).map_or(0, |file| file.bytes)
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

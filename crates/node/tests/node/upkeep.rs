//! Boxes look after their data by themselves.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep};
use xorcast_catalog::{Applied, Command, Error, File, Refusal};
use xorcast_model::{Digest, Grid, NodeId, Object, SegmentId, Window};
use xorcast_net::Class;
use xorcast_net::sim::Network;
use xorcast_node::{LogConfig, Node, Parts};
use xorcast_store::MemoryDisk;
use xorcast_vault::{Purpose, margin};

use crate::parts;

const S: u8 = 2;
const WINDOW: Window = Window { start_unix_s: 0 };
const MINUTE: Duration = Duration::from_secs(60);

struct Cluster {
    network: Network,
    disks: Vec<MemoryDisk>,
    nodes: Vec<Node>,
    boots: u64,
}

impl Cluster {
    /// Two segments of five, so input has k = 2 and a margin of 3.
    async fn start() -> Self {
        let (network, disks) = (Network::new(Grid::uniform(2, 5), 0), (0..10).map(MemoryDisk::new).collect());
        let mut cluster = Self { network, disks, nodes: Vec::new(), boots: 0 };
        for node in 0..10 {
            let node = cluster.boot(node).await;
            cluster.nodes.push(node);
        }
        sleep(MINUTE).await;
        cluster.nodes[0].create_table("test", "t".into()).await.unwrap();
        cluster
    }

    async fn boot(&mut self, node: usize) -> Node {
        self.boots += 1;
        let (disk, log) = (self.disks[node].mount(), LogConfig::new(S.into(), self.boots));
        Node::start(Parts { disk, log, ..parts(&self.network, NodeId(node as u16), S) }).await.unwrap()
    }

    fn kill(&self, node: usize) {
        self.nodes[node].shut_down();
        self.network.detach(NodeId(node as u16));
        self.disks[node].crash();
    }

    async fn restart(&mut self, node: usize) {
        self.kill(node);
        self.nodes[node] = self.boot(node).await;
    }

    async fn put(&self, purpose: Purpose) -> Object {
        self.nodes[0].vault.put(chunks(), purpose).await.unwrap()
    }

    async fn list(&self, name: &str, object: &Object) -> Result<Applied, Error> {
        let (node, segment, objects) = (NodeId(0), SegmentId(0), vec![object.clone()]);
        let file = File { node, segment, name: name.into(), content: object.digest, rows: 1, objects };
        let command = Command::AddFile { table: "t".into(), window: WINDOW, file, unix_ms: 0 };
        self.nodes[0].catalog.propose(command, Instant::now() + MINUTE).await
    }

    async fn add_file(&self) -> Object {
        let object = self.put(Purpose::Input { window: WINDOW }).await;
        self.list("a", &object).await.unwrap();
        object
    }

    async fn listed(&self) -> Object {
        let file = self.nodes[0].catalog.file("t".into(), WINDOW, NodeId(0), "a".into(), Instant::now() + MINUTE);
        file.await.unwrap().unwrap().objects.remove(0)
    }

    fn packs(&self) -> usize {
        self.nodes.iter().map(|node| node.vault.packs().len()).sum()
    }
}

fn chunks() -> Vec<Bytes> {
    (0..20).map(|i| vec![i; 1000].into()).collect()
}

#[tokio::test(start_paused = true)]
async fn a_wiped_box_is_refilled_within_a_minute() {
    let mut cluster = Cluster::start().await;
    let object = cluster.add_file().await;
    for node in 1..5 {
        cluster.disks[node].wipe();
        cluster.restart(node).await;
        assert!(!cluster.nodes[node].vault.has(object.id));
        sleep(MINUTE).await;
        assert!(cluster.nodes[node].vault.scrub(object.id).await, "box {node}");
    }
    assert_eq!(cluster.listed().await, object);
}

#[tokio::test(start_paused = true)]
async fn boxes_that_stay_away_are_made_up_for_but_not_those_that_reboot() {
    let mut cluster = Cluster::start().await;
    let object = cluster.add_file().await;
    [1, 2].into_iter().for_each(|node| cluster.kill(node));
    sleep(MINUTE).await;
    cluster.restart(1).await;
    sleep(5 * MINUTE).await;
    assert_eq!((cluster.listed().await, cluster.packs()), (object, 5));

    cluster.kill(1);
    sleep(4 * MINUTE).await;
    let restored = cluster.listed().await;
    assert!(margin(&restored, |node| [1, 2].contains(&node.0)) >= S.into());
    [3, 4].into_iter().for_each(|node| cluster.kill(node));
    assert_eq!(cluster.nodes[0].vault.fetch_all(Class::Repair, &restored).await.unwrap(), chunks());
}

#[tokio::test(start_paused = true)]
async fn rot_is_found_by_the_scrub_and_mended_after_an_audit() {
    let mut cluster = Cluster::start().await;
    let object = cluster.add_file().await;
    assert!(cluster.disks[3].corrupt(&format!("packs/{:016x}", object.id.0), Some(5000)));
    sleep(11 * MINUTE).await;
    assert!(!cluster.nodes[3].vault.has(object.id));
    cluster.restart(4).await;
    sleep(MINUTE).await;
    assert!(cluster.nodes[3].vault.scrub(object.id).await);
}

#[tokio::test(start_paused = true)]
async fn orphans_go_and_can_never_be_listed_afterwards() {
    let cluster = Cluster::start().await;
    let listed = cluster.add_file().await;
    let orphan = cluster.put(Purpose::Input { window: WINDOW }).await;
    cluster.put(Purpose::Intermediate { job: Digest::of(b"a job that has ended") }).await;
    assert_eq!(cluster.packs(), 15);
    sleep(MINUTE).await;
    assert_eq!(cluster.packs(), 10);
    sleep(31 * MINUTE).await;
    assert_eq!(cluster.packs(), 5);
    assert!(matches!(cluster.list("late", &orphan).await, Err(Error::Refused(Refusal::Swept))));
    assert_eq!(cluster.nodes[9].vault.fetch_all(Class::Repair, &listed).await.unwrap(), chunks());

    let expire = Command::Expire { now_unix_ms: 1 << 40, default_retention_s: 1 };
    cluster.nodes[0].catalog.propose(expire, Instant::now() + MINUTE).await.unwrap();
    sleep(31 * MINUTE).await;
    assert_eq!(cluster.packs(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_restart_does_not_make_the_log_remember_expired_objects() {
    let mut cluster = Cluster::start().await;
    let listed = cluster.add_file().await;
    sleep(16 * MINUTE).await;
    let expire = Command::Expire { now_unix_ms: 1 << 40, default_retention_s: 1 };
    cluster.nodes[0].catalog.propose(expire, Instant::now() + MINUTE).await.unwrap();
    cluster.restart(3).await;
    sleep(31 * MINUTE).await;
    assert_eq!(cluster.packs(), 0);

    // The log would refuse a condemned object.
    cluster.nodes[0].create_table("test", "u".into()).await.unwrap();
    let (node, segment, content) = (NodeId(0), SegmentId(0), listed.digest);
    let file = File { node, segment, name: "a".into(), content, rows: 1, objects: vec![listed] };
    let command = Command::AddFile { table: "u".into(), window: WINDOW, file, unix_ms: 0 };
    assert_eq!(cluster.nodes[0].catalog.propose(command, Instant::now() + MINUTE).await.unwrap(), Applied::Changed);
}

//! Boxes of two releases in one grid. `tools/rolling_drill.py` does the same with a second program.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use xorcast_catalog::Release;
use xorcast_model::{Grid, NodeId, Window};
use xorcast_net::Service;
use xorcast_net::sim::Network;
use xorcast_node::api::{Finalize, JobState, WriteOff};
use xorcast_node::{ErrorKind, Node, Parts, Result};
use xorcast_store::MemoryDisk;
use xorcast_toy::Row;

use crate::{ingest, output, parts, start_all};

const S: u8 = 2;
const WINDOW: Window = Window { start_unix_s: 0 };

struct Site {
    network: Network,
    disks: Vec<MemoryDisk>,
    nodes: Vec<Node>,
    rows: Vec<Row>,
    starts: u64,
}

fn other_engine() -> Release {
    Release { name: "next".into(), engine: Release::own().engine + 1, ..Release::own() }
}

impl Site {
    async fn start(segments: u16, boxes_each: u16) -> Self {
        Self::of_release(segments, boxes_each, Release::own()).await
    }

    async fn of_release(segments: u16, boxes_each: u16, release: Release) -> Self {
        let network = Network::new(Grid::uniform(segments, boxes_each), 0);
        let disks = Vec::from_iter(network.grid().nodes().map(|id| MemoryDisk::new(id.0.into())));
        let on_disk = |id: NodeId| {
            let mut parts = Parts { disk: disks[usize::from(id.0)].mount(), ..parts(&network, id, S) };
            parts.log.release = release.clone();
            parts
        };
        let nodes = start_all(&network, on_disk).await;
        Self { network, disks, nodes, rows: Vec::new(), starts: 1_000 }
    }

    async fn install(&mut self, index: usize, release: Release) -> Result<()> {
        self.nodes[index].shut_down();
        self.starts += 1;
        let mut parts = Parts { disk: self.disks[index].mount(), ..parts(&self.network, NodeId(index as u16), S) };
        (parts.log.release, parts.log.seed) = (release, self.starts);
        self.nodes[index] = Node::start(parts).await?;
        Ok(())
    }

    async fn upgrade(&mut self, index: usize, release: Release) {
        self.install(index, release).await.unwrap();
        while self.nodes[index].ready().await.is_err() {
            sleep(Duration::from_millis(100)).await;
        }
    }

    /// Over a new file of that box, and all earlier ones.
    async fn assert_computes(&mut self, index: usize) {
        let (node, id) = (&self.nodes[index], format!("j{}", self.rows.len()));
        let rows = Vec::from_iter((0..2_000).map(|key| (key, self.starts as _)));
        ingest(node, WINDOW, &id, &rows).await.unwrap();
        self.rows.extend(rows);
        let submit = serde_json::json!({ "job_id": id, "sql": "sort t", "windows": [WINDOW.to_string()] });
        node.submit("test", serde_json::from_value(submit).unwrap()).await.unwrap();
        let job = node.job(&id, Duration::from_secs(10)).await.unwrap();
        assert_eq!(job.state, JobState::Committed, "after box {index}: {job:?}");
        assert!(output(node, &id, 0).await == xorcast_toy::reference("sort", &self.rows));
    }

    async fn assert_lead_comes_to_most_boxes(&self) {
        let deadline = Instant::now() + Duration::from_secs(20);
        loop {
            let found = self.nodes[0].upgrade().await.unwrap();
            let own = found.releases.iter().find(|it| found.leader.iter().any(|name| it.boxes.contains(name)));
            if own.is_some_and(|it| 9 * it.boxes.len() >= 4 * self.nodes.len()) {
                return;
            }
            assert!(Instant::now() < deadline, "{found:?}");
            sleep(Duration::from_millis(500)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn jobs_run_on_most_boxes_while_the_engine_changes_in_any_order() {
    let mut site = Site::start(3, 6).await;
    // First all voters, so that for a while none has the engine of most boxes. Back segment by segment.
    let mut order = Vec::from_iter(0..18);
    order.sort_by_key(|&index| !site.nodes[0].status().boxes[index].is_voter);
    for (order, release) in [(order, other_engine()), (Vec::from_iter(0..18), Release::own())] {
        for index in order {
            site.upgrade(index, release.clone()).await;
            site.assert_computes(index).await;
            site.assert_lead_comes_to_most_boxes().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_is_finalized_while_a_box_is_behind_or_silent() {
    let mut site = Site::start(1, 6).await;
    let version = *Release::own().cluster_versions.end();
    let next = Release { name: "next".into(), cluster_versions: version..=version + 1, ..Release::own() };
    for index in 0..5 {
        site.upgrade(index, next.clone()).await;
    }
    let refusal =
        async |leave_behind| site.nodes[0].finalize("test", Finalize { leave_behind }).await.unwrap_err().message;
    assert!(refusal(true).await.contains("release next is not on n005"));
    site.nodes[5].shut_down();
    assert!(refusal(false).await.contains("no answer from n005"));
    assert_eq!(site.nodes[0].upgrade().await.unwrap().cluster_version, version);
}

#[tokio::test(start_paused = true)]
async fn a_box_that_is_too_new_says_so_with_its_own_disk_or_an_empty_one() {
    let mut site = Site::start(1, 6).await;
    site.assert_computes(0).await;
    let later = Release::own().cluster_versions.end() + 1;
    let too_new = Release { cluster_versions: later..=later, ..Release::own() };
    let refusal = site.install(5, too_new.clone()).await.unwrap_err();
    assert!(refusal.kind == ErrorKind::Invalid && refusal.message.contains("too new: this data folder"), "{refusal}");

    site.disks[5] = MemoryDisk::new(99);
    site.install(5, too_new).await.unwrap();
    let reason = timeout(Duration::from_secs(5), site.nodes[5].catalog.misfit()).await.unwrap();
    assert!(reason.contains("too new: the grid"), "{reason}");
    site.upgrade(5, Release::own()).await;
    site.assert_computes(5).await;
}

#[tokio::test(start_paused = true)]
async fn known_issue_a_write_off_is_refused_until_the_leader_is_upgraded_from_0_6_0() {
    const WRITE_OFF: Service = Service(161);
    let mut site = Site::of_release(1, 6, Release { cluster_versions: 1..=1, ..Release::own() }).await;
    site.assert_computes(0).await;
    // 0.6.0 lacks the service. The link tells a caller the same of a handler that ends without an answer.
    site.nodes.iter().for_each(|it| it.link.serve(WRITE_OFF, |_, _| async { std::panic::resume_unwind(Box::new(())) }));
    let leader = site.nodes[0].catalog.leader().borrow().unwrap();
    let asked = (usize::from(leader.0) + 1) % 6;
    site.upgrade(asked, Release::own()).await;
    let order = || WriteOff { table: "t".into(), ..WriteOff::default() };
    let refusal = site.nodes[asked].write_off("test", order()).await.unwrap_err();
    assert!(refusal.kind == ErrorKind::NotNow && refusal.message.contains("the leader runs 0.6.0"), "{refusal}");

    for index in 0..6 {
        site.upgrade(index, Release::own()).await;
    }
    assert_eq!(site.nodes[asked].upgrade().await.unwrap().cluster_version, 1);
    assert_eq!(site.nodes[asked].write_off("test", order()).await.unwrap().files, 0);
}

//! Old results move into volumes, and lose nothing whatever fails meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use xorcast_catalog::input;
use xorcast_model::{Cpu, Grid, NodeId, SegmentId};
use xorcast_net::Service;
use xorcast_net::sim::Network;
use xorcast_node::api::{ResultQuery, SetSchedule};
use xorcast_node::{ErrorKind, Node, Parts};
use xorcast_store::MemoryDisk;

use crate::site::*;
use crate::{ingest, output, parts};

const S: u8 = 2;
const WINDOWS: i64 = 20;
/// The newest eight windows stay as they are, and the first has two results.
const MOVED: usize = WINDOWS as usize - 8 + 1;
const CATALOG: Service = Service(17);
const WRITE_VOLUME: Service = Service(140);

struct Years {
    site: Site,
    disks: Vec<MemoryDisk>,
    starts: u64,
    /// The box that was last asked to write a volume.
    writer: watch::Sender<Option<NodeId>>,
    outputs: BTreeMap<String, Vec<u8>>,
}

impl Years {
    /// Returns before any result is old enough to move.
    async fn start() -> Self {
        let (network, started) = (Network::new(Grid::uniform(3, 3), 0), Instant::now());
        let (disks, cpus) = (0..9).map(|seed| (MemoryDisk::new(seed), Cpu::simulated())).unzip();
        let site = Site { network, nodes: Vec::new(), cpus, started };
        let mut years = Self { site, disks, starts: 0, writer: watch::Sender::new(None), outputs: BTreeMap::new() };
        for node in 0..9 {
            let node = years.boot(NodeId(node)).await;
            years.site.nodes.push(node);
        }
        let site = &years.site;
        site.nodes[0].found(None).await.unwrap();
        site.nodes[0].create_table("test", "t".into()).await.unwrap();
        for index in -WINDOWS..0 {
            let rows = Vec::from_iter((0..300).map(|key| (key, (index * index) as u64 + u64::from(key % 7))));
            ingest(&site.nodes[0], window(index), "a", &rows).await.unwrap();
            site.vouch(0, index, &rows).await;
        }
        site.schedule(-WINDOWS).await;
        site.until_after_close(0).await;
        for index in -WINDOWS..0 {
            let id = site.job(index, "", 60).await.job_id;
            years.outputs.insert(id.clone(), output(&site.nodes[0], &id, 0).await);
        }
        site.ingest(0, -WINDOWS, "late").await;
        site.vouch(0, -WINDOWS, &rows(0)).await;
        let id = site.job(-WINDOWS, ".2", 400).await.job_id;
        years.outputs.insert(id.clone(), output(&site.nodes[0], &id, 0).await);
        // Sweeps then come every 10 s.
        site.propose(input::Command::SetRetention { table: "t".into(), retention_s: Some(80), by: Default::default() })
            .await;
        years
    }

    async fn boot(&mut self, id: NodeId) -> Node {
        let (Site { network, cpus, started, .. }, index) = (&self.site, usize::from(id.0));
        let (started, mut parts) = (*started, parts(network, id, S));
        let clock = Arc::new(move || CLOSE_UNIX_MS - LEAD_MS + started.elapsed().as_millis() as i64);
        self.starts += 1;
        parts.log = xorcast_node::LogConfig::new(S.into(), self.starts);
        let node =
            Node::start(Parts { disk: self.disks[index].mount(), cpu: cpus[index].clone(), clock, ..parts }).await;
        let writer = self.writer.clone();
        network.intercept(id, |service, handler| {
            let writer = writer.clone();
            Arc::new(move |from, request| {
                writer.send_if_modified(|it| service == WRITE_VOLUME && it.replace(id) != Some(id));
                handler(from, request)
            })
        });
        node.unwrap()
    }

    fn crash(&self, boxes: &BTreeSet<NodeId>) {
        for &id in boxes {
            self.site.nodes[usize::from(id.0)].shut_down();
            self.site.network.detach(id);
            self.disks[usize::from(id.0)].crash();
        }
    }

    async fn restart(&mut self, boxes: &BTreeSet<NodeId>) {
        for &id in boxes {
            self.site.nodes[usize::from(id.0)] = self.boot(id).await;
        }
    }

    async fn lose_the_log(&mut self) {
        let (all, voters) = (self.all(), self.site.nodes[0].catalog.status().voters);
        self.crash(&all);
        for voter in voters {
            let disk = self.disks[usize::from(voter.0)].mount();
            for file in disk.list("catalog").await.unwrap() {
                disk.remove(&file.name).await.unwrap();
            }
        }
        self.restart(&all).await;
        sleep(Duration::from_secs(30)).await;
    }

    fn all(&self) -> BTreeSet<NodeId> {
        self.site.network.grid().nodes().collect()
    }

    fn other_than(&self, down: &BTreeSet<NodeId>) -> &Node {
        self.site.nodes.iter().rfind(|it| !down.contains(&it.link.id())).unwrap()
    }

    async fn moved(&self, node: &Node) -> usize {
        let jobs = node.catalog.jobs(Default::default(), None, 100, Instant::now() + Duration::from_secs(60)).await;
        jobs.unwrap().iter().filter(|job| job.committed().is_some_and(|it| it.moved.is_some())).count()
    }

    async fn until_moved(&self, node: &Node) {
        let deadline = Instant::now() + Duration::from_secs(300);
        while self.moved(node).await < MOVED - 3 {
            assert!(Instant::now() < deadline, "only {} have moved", self.moved(node).await);
            sleep(Duration::from_secs(1)).await;
        }
    }

    async fn assert_outputs(&self, node: &Node) {
        for (id, bytes) in &self.outputs {
            assert_eq!((&output(node, id, 0).await, &output(node, id, 9).await[..]), (bytes, &bytes[9..]), "{id}");
        }
    }

    /// Once sweeps have had their time, no box has a pack that the log does not list.
    async fn assert_swept(&self) {
        sleep(Duration::from_secs(100)).await;
        let ids = Vec::from_iter(self.site.nodes.iter().flat_map(|node| node.vault.packs()).map(|pack| pack.id));
        assert_eq!(
            self.site.nodes[0].catalog.unlisted(ids, Instant::now() + Duration::from_secs(60)).await,
            Ok(vec![])
        );
    }
}

#[tokio::test(start_paused = true)]
async fn no_output_is_lost_when_s_boxes_or_all_crash_at_any_step() {
    let mut years = Years::start().await;
    let all = years.all();
    years.crash(&all);
    let (images, mut outcomes) = (Vec::from_iter(years.disks.iter().map(MemoryDisk::snapshot)), BTreeSet::new());
    for step in 0..12 {
        years.disks.iter().zip(&images).for_each(|(disk, image)| disk.roll_back(image));
        years.restart(&all).await;
        years.writer.send_replace(None);
        let writer = years.writer.subscribe().wait_for(Option::is_some).await.unwrap().unwrap();
        years.disks.iter().for_each(|disk| disk.set_sync_latency(Duration::from_millis(40)));
        years.site.cpus[usize::from(writer.0)].set_simulated_cost(Duration::from_millis(5));
        sleep(Duration::from_millis(step * 30)).await;
        let leader = years.site.nodes[0].catalog.leader().borrow().unwrap();
        let down = if step % 2 == 0 { BTreeSet::from([leader, writer]) } else { all.clone() };
        years.crash(&down);
        years.disks.iter().for_each(|disk| disk.set_sync_latency(Duration::ZERO));
        years.site.cpus[usize::from(writer.0)].set_simulated_cost(Duration::ZERO);
        let still_down = BTreeSet::from([leader, writer]);
        years.restart(&(&down - &still_down)).await;
        outcomes.insert(years.moved(years.other_than(&still_down)).await > 0);
        years.assert_outputs(years.other_than(&still_down)).await;
        years.until_moved(years.other_than(&still_down)).await;
        years.restart(&still_down).await;
        years.assert_swept().await;
        years.assert_outputs(&years.site.nodes[usize::from(writer.0)]).await;
        years.crash(&all);
    }
    assert_eq!(outcomes.len(), 2, "the crashes must fall both before and after the log takes the volume");
}

#[tokio::test(start_paused = true)]
async fn a_volume_outlasts_a_segment_and_is_repaired() {
    let mut years = Years::start().await;
    years.until_moved(&years.site.nodes[0]).await;
    years.assert_swept().await;
    let id = years.outputs.keys().next().unwrap().clone();
    let job =
        years.site.nodes[0].catalog.job(id.clone(), Instant::now() + Duration::from_secs(9)).await.unwrap().unwrap();
    let object = job.stored_objects().next().unwrap();
    assert!(object.placement.k > 1 && job.output().unwrap().parts.is_empty());
    for segment in 0..3 {
        let grid = years.site.network.grid();
        assert!(xorcast_vault::margin(object, |it| grid.segment_of(it) == Some(SegmentId(segment))) >= 0);
    }
    for first in [0, 2, 4, 6] {
        let wiped = BTreeSet::from([first, first + 1].map(NodeId));
        years.crash(&wiped);
        wiped.iter().for_each(|it| years.disks[usize::from(it.0)].wipe());
        years.restart(&wiped).await;
        sleep(Duration::from_secs(240)).await;
    }
    years.assert_outputs(&years.site.nodes[0]).await;
}

#[tokio::test(start_paused = true)]
async fn volumes_and_their_jobs_outlive_the_log() {
    let mut years = Years::start().await;
    years.until_moved(&years.site.nodes[0]).await;
    years.assert_swept().await;
    years.lose_the_log().await;
    years.site.nodes[0].recover("test").await.unwrap();
    sleep(Duration::from_secs(3_600)).await;
    assert!(years.site.nodes[0].tables().await.unwrap().is_empty(), "the log was lost");
    years.assert_outputs(&years.site.nodes[1]).await;
}

/// A volume has up to 256 jobs, and the shipped forecast 8 kB of SQL.
#[tokio::test(start_paused = true)]
async fn a_volumes_jobs_travel_with_one_copy_of_their_sql() {
    let (mut years, most) = (Years::start().await, watch::Sender::new(0));
    let count_copies = |years: &Years| {
        for id in years.all() {
            years.site.network.intercept(id, |service, handler| {
                let most = most.clone();
                Arc::new(move |from, request| {
                    let copies = request.windows(6).filter(|it| service == CATALOG && it == b"sort t").count();
                    most.send_modify(|most| *most = copies.max(*most));
                    handler(from, request)
                })
            });
        }
    };
    count_copies(&years);
    years.until_moved(&years.site.nodes[0]).await;
    sleep(Duration::from_secs(60)).await;
    let from_the_leader = most.send_replace(0);

    years.lose_the_log().await;
    count_copies(&years);
    years.site.nodes[0].recover("test").await.unwrap();
    years.assert_outputs(&years.site.nodes[1]).await;
    let back = *most.borrow();
    assert!(from_the_leader <= 1 && back <= 1, "{from_the_leader}, and {back} on the way back");
}

#[tokio::test(start_paused = true)]
async fn what_is_not_kept_is_freed_and_refused_and_never_runs_again() {
    let years = Years::start().await;
    let node = &years.site.nodes[0];
    years.until_moved(node).await;
    let keep = |keep_s| SetSchedule { name: "s".into(), sql: "sort t".into(), keep_s, ..Default::default() };
    assert_eq!(node.set_schedule("test", keep(Some(900))).await.unwrap_err().kind, ErrorKind::Invalid);
    node.set_schedule("test", keep(Some(5 * 900))).await.unwrap();
    years.assert_swept().await;
    node.set_schedule("test", keep(Some(0))).await.unwrap();
    years.site.deliver(0..1, -WINDOWS).await;
    sleep(Duration::from_secs(400)).await;
    for index in -WINDOWS..0 {
        let query = ResultQuery { schedule: "s".into(), window: Some(window(index).to_string()), ..Default::default() };
        let id = node.await_result(&ResultQuery { provisional: true, ..query }).await.unwrap().job.job_id;
        match node.output(&id, 0).await {
            Ok(_) => assert!(index >= -4 && output(node, &id, 0).await == years.outputs[&id], "{id}"),
            Err(error) => assert!(index < -4 && error.message.contains("has expired"), "{id}: {error}"),
        }
        assert!(years.outputs.contains_key(&id), "{id} ran again");
    }
}

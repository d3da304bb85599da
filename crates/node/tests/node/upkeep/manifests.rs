//! The files of old windows leave the voters, and are looked after by their segments.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tokio::time::{Instant, sleep, sleep_until};
use xorcast_catalog::{File, Intake, Manifest, Source, Stamp, Whom, input};
use xorcast_model::{Grid, NodeId, SegmentId};
use xorcast_net::Service;
use xorcast_net::sim::Network;
use xorcast_node::api::{Submit, WriteOff};
use xorcast_vault::margin;

use super::{Cluster, MINUTE, S, WINDOW};

const LOG: Service = Service(16);
const STEWARD: Service = Service(160);

fn soon() -> Instant {
    Instant::now() + MINUTE
}

impl Cluster {
    /// Each box of the last two segments has pushed a file, and no voter lists any.
    async fn sealed() -> Self {
        let cluster = Self::with_unsealed_files(Network::new(Grid::uniform(3, 6), 0), S, 0).await;
        for node in 6..18 {
            assert!(cluster.push(node, node as u64).await);
        }
        sleep(MINUTE).await;
        assert_eq!(cluster.manifests().await.len(), 2);
        let lead = cluster.nodes[cluster.leader()].catalog.lead().await;
        assert_eq!(lead.state(|state| state.input().unsealed_files()), 0);
        cluster
    }

    async fn push(&self, node: usize, value: u64) -> bool {
        self.push_as(None, node, value).await
    }

    async fn push_as(&self, source: Option<&str>, node: usize, value: u64) -> bool {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, xorcast_toy::file(&[(1, value)])).unwrap();
        let delivery = xorcast_node::Delivery { name: value.to_string(), path: file.path().into(), content: None };
        self.nodes[node].ingest_as("test", "t", source, Some(WINDOW), vec![delivery]).await.unwrap()[0].is_new
    }

    async fn check_job(&self, values: impl Iterator<Item = u64>) {
        let job = Submit {
            job_id: "j".into(),
            sql: "group t".into(),
            windows: vec![WINDOW.to_string()],
            ..Submit::default()
        };
        self.nodes[0].submit("test", job).await.unwrap();
        self.nodes[0].job("j", MINUTE).await.unwrap();
        let rows = Vec::from_iter(values.map(|value| (1, value)));
        assert_eq!(crate::output(&self.nodes[0], "j", 0).await, xorcast_toy::reference("group", &rows));
    }

    async fn manifests(&self) -> Vec<Manifest> {
        self.nodes[0].catalog.manifests_in("t".into(), WINDOW, soon()).await.unwrap()
    }

    async fn files(&self) -> xorcast_catalog::Result<Vec<File>> {
        self.nodes[0].catalog.files("t".into(), WINDOW, None, 99, soon()).await
    }

    /// Of segment 2's.
    async fn kill_keepers_of_a_manifest(&mut self) -> Vec<usize> {
        let lost = self.manifests().await.into_iter().find(|it| it.segment() == SegmentId(2)).unwrap().stored.object;
        let keepers = Vec::from_iter(lost.placement.keepers.iter().map(|it| usize::from(it.node.0)));
        // Only the leader, which sealed it, and the steward have its bytes in memory.
        let others = Vec::from_iter([self.leader(), 16].into_iter().filter(|it| !keepers.contains(it)));
        keepers.iter().chain(&others).for_each(|&node| self.kill(node));
        for node in others {
            self.restart(node).await;
        }
        keepers
    }

    /// Boxes keep the manifests that they have seen in memory.
    async fn restart_all(&mut self) {
        for node in 0..self.nodes.len() {
            self.restart(node).await;
            sleep(Duration::from_secs(3)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn sealed_files_are_read_known_when_they_come_again_and_withdrawn_after_s_losses() {
    let mut cluster = Cluster::sealed().await;
    let keepers = cluster.manifests().await.remove(0).stored.object.placement.keepers;
    let wiped = keepers.iter().rev().take(S.into()).map(|it| usize::from(it.node.0));
    for node in wiped {
        cluster.reimage(node).await;
    }
    cluster.restart_all().await;
    assert!(!cluster.push(7, 7).await);
    let whom = Whom::Source(Source::new(NodeId(13), Source::INGEST));
    let intake = Intake::Withdraw { whom, window: WINDOW, file: "13".into(), by: Stamp::default() };
    cluster.nodes[0]
        .catalog
        .propose(input::Command::Intake { table: "t".into(), intake }.into(), soon())
        .await
        .unwrap();
    sleep(MINUTE).await;
    assert_eq!(cluster.manifests().await.len(), 2, "both are sealed again");

    cluster.check_job((6..18).filter(|&it| it != 13)).await;
}

#[tokio::test(start_paused = true)]
async fn a_segment_repairs_its_sealed_files_by_itself_and_sweeps_them_only_once_they_expire() {
    let mut cluster = Cluster::sealed().await;
    let before = cluster.manifests().await;
    // So that boxes sweep every minute.
    let retention = input::Command::SetRetention { table: "t".into(), retention_s: Some(480), by: Stamp::default() };
    cluster.nodes[0].catalog.propose(retention.into(), soon()).await.unwrap();
    cluster.reimage(14).await;
    cluster.kill(15);
    let redundancy = cluster.redundancy().await;
    assert!(redundancy.exposed > 0 && redundancy.margin < S.into(), "{redundancy:?}");
    sleep(5 * MINUTE).await;
    assert_eq!(cluster.redundancy().await.exposed, 0);
    let after = cluster.manifests().await;
    assert!(after.len() == 2 && after[1].id > before[1].id && after[1].segment() == SegmentId(2));
    for object in cluster.files().await.unwrap().iter().flat_map(|file| &file.objects) {
        let lacks = |node: NodeId| node.0 == 15 || !cluster.nodes[usize::from(node.0)].vault.has(object.id);
        assert!(margin(object, lacks) >= S.into());
    }
    cluster.restart(15).await;
    cluster.expire().await;
    sleep(4 * MINUTE).await;
    let packs = cluster.nodes.iter().flat_map(|node| node.vault.packs());
    // The manifests stay, so that a file which comes again is known.
    assert!(packs.into_iter().all(|pack| after.iter().any(|it| it.stored.object.id == pack.id)));
}

#[tokio::test(start_paused = true)]
async fn known_issue_no_file_of_a_window_is_listed_while_the_keepers_of_one_manifest_are_away() {
    let mut cluster = Cluster::sealed().await;
    let keepers = cluster.kill_keepers_of_a_manifest().await;
    sleep(MINUTE / 2).await;
    let asker = &cluster.nodes[(0..18).find(|it| !keepers.contains(it)).unwrap()];
    let error = asker.catalog.files("t".into(), WINDOW, None, 99, soon()).await.unwrap_err().to_string();
    assert!(error.contains("the list of segment 2's files"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_manifest_whose_keepers_are_away_fails_reads_and_one_that_is_lost_is_given_up() {
    for is_wiped in [false, true] {
        let mut cluster = Cluster::sealed().await;
        let keepers = cluster.kill_keepers_of_a_manifest().await;
        for &node in keepers.iter().filter(|_| is_wiped) {
            cluster.reimage(node).await;
        }
        let asker = &cluster.nodes[(0..18).find(|it| !keepers.contains(it)).unwrap()];
        let files = async || asker.catalog.files("t".into(), WINDOW, None, 99, soon()).await.map(|it| it.len());
        sleep(2 * MINUTE).await;
        if !is_wiped {
            let error = files().await.unwrap_err().to_string();
            assert!(error.contains("the list of segment 2's files"), "{error}");
            let (window, before) = (Some(WINDOW.to_string()), None);
            asker
                .write_off("test", WriteOff { table: "t".into(), segment: 2, window, before, accept_loss: true })
                .await
                .unwrap();
        }
        assert_eq!(files().await.unwrap(), 6);
        let node = (12..18).find(|it| !keepers.contains(it)).unwrap();
        assert!(cluster.push(node, node as u64).await);
        let lead = cluster.nodes[usize::from(asker.catalog.status().leader.unwrap().0)].catalog.lead().await;
        let input = lead.state(|state| state.input().clone());
        assert!(input.is_lost("t", WINDOW) && input.window("t", WINDOW).stored.rows == 7);
        cluster.nodes.iter().for_each(xorcast_node::Node::shut_down);
    }
}

#[tokio::test(start_paused = true)]
async fn a_manifest_that_is_swept_on_its_way_to_the_log_is_not_listed() {
    let mut cluster = Cluster::with_unsealed_files(Network::new(Grid::uniform(3, 6), 0), S, 0).await;
    // So that boxes sweep every 10 s.
    cluster.nodes[0].create_table("test", "u".into()).await.unwrap();
    let retention = input::Command::SetRetention { table: "u".into(), retention_s: Some(80), by: Stamp::default() };
    cluster.nodes[0].catalog.propose(retention.into(), soon()).await.unwrap();
    sleep(2 * MINUTE).await;
    let slow_until = Instant::now() + 2 * MINUTE;
    cluster.network.intercept(NodeId(16), |service, handler| {
        Arc::new(move |from, request| {
            let delay = Duration::from_secs(if service == STEWARD && Instant::now() < slow_until { 50 } else { 0 });
            handler(from, request).then(move |reply| sleep(delay).map(|()| reply)).boxed()
        })
    });
    assert!(cluster.push(12, 1).await);
    sleep(Duration::from_secs(15)).await;
    let with_manifest = cluster.packs();
    sleep(Duration::from_secs(40)).await;
    assert!(cluster.packs() < with_manifest);
    sleep_until(slow_until).await;
    assert_eq!(cluster.manifests().await, []);
    sleep(2 * MINUTE).await;
    cluster.restart_all().await;
    assert_eq!(cluster.manifests().await.len(), 1);
    cluster.check_job(1..2).await;
}

#[tokio::test(start_paused = true)]
async fn a_sealed_file_counts_once_after_a_rival_gatherer_old_disks_and_a_move_to_another_segment() {
    let mut cluster = Cluster::sealed().await;
    let old = Vec::from_iter(cluster.disks.iter().map(|disk| disk.snapshot()));
    // The leader gathers for its own segment.
    let (home, away) = if (6..12).contains(&cluster.leader()) { (14, 8) } else { (8, 14) };
    cluster.network.intercept(NodeId(home + 3), |service, handler| {
        Arc::new(move |from, request| {
            let (handler, is_late) = (handler.clone(), service == LOG && from == NodeId(home));
            let late = sleep(MINUTE * is_late.into()).then(move |()| handler(from, request));
            tokio::spawn(late).map(Result::unwrap_or_default).boxed()
        })
    });
    let began = Instant::now();
    assert!(cluster.push_as(Some("@a"), home.into(), 18).await);
    assert!((1..20).contains(&began.elapsed().as_secs()), "it has turned to a second gatherer");
    sleep(MINUTE / 2).await;
    let sealed = cluster.manifests().await;
    sleep(MINUTE).await;
    let again = cluster.manifests().await;
    assert_eq!((again.len(), &again), (3, &sealed), "the first gatherer's copy changes nothing");

    for node in [cluster.leader(), again[2].stored.object.placement.keepers[0].node.0.into()] {
        cluster.kill(node);
        cluster.disks[node].roll_back(&old[node]);
        cluster.restart(node).await;
    }
    cluster.restart_all().await;
    assert!(!cluster.push_as(Some("@a"), away, 18).await && cluster.push_as(Some("@a"), away, 19).await);
    sleep(MINUTE).await;
    assert!(cluster.manifests().await.iter().any(|it| it.segments.len() == 2));
    cluster.check_job(6..20).await;
    assert_eq!(cluster.redundancy().await.exposed, 0);
}

impl Cluster {
    /// Every keeper loses the last segment's manifest, and runs on.
    async fn without_last_manifest() -> Self {
        let cluster = Self::sealed().await;
        let lost = cluster.manifests().await.into_iter().find(|it| it.segment() == SegmentId(2)).unwrap().stored.object;
        for node in &cluster.nodes {
            node.vault.sweep(|pack| pack.id != lost.id, Duration::ZERO, async |_| vec![lost.id]).await;
        }
        cluster
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_off_brings_back_a_manifest_that_only_the_leader_has() {
    let cluster = Cluster::without_last_manifest().await;
    cluster.nodes[0].write_off("test", super::losses::write_off(2, false)).await.unwrap();
    cluster.check_job(6..18).await;
}

#[tokio::test(start_paused = true)]
async fn a_write_off_counts_the_files_of_a_manifest_and_says_who_gave_them_up() {
    let mut cluster = Cluster::without_last_manifest().await;
    cluster.restart(cluster.leader()).await;
    cluster.restart(16).await;
    sleep(Duration::from_secs(5)).await;
    let answer = cluster.nodes[0].write_off("ops", super::losses::write_off(2, false)).await.unwrap();
    assert_eq!((answer.files, answer.rows, answer.windows.len()), (6, 6, 1));
    let state = cluster.nodes[cluster.leader()].catalog.lead().await.state(Clone::clone);
    assert!(state.audit(None, 99).iter().any(|it| it.by.who == "ops" && it.what.contains("6 files")));
}

impl Cluster {
    /// Box 7 has pushed so many files into each of so many windows. They are sealed, and then the segments move apart.
    async fn sealed_and_far(windows: i64, files: u64) -> Self {
        let cluster = Self::with_unsealed_files(Network::new(Grid::uniform(3, 3), 0), 1, 0).await;
        cluster.nodes[0].create_table("test", "f far".into()).await.unwrap();
        for index in 0..windows {
            for value in 0..files {
                let file = tempfile::NamedTempFile::new().unwrap();
                std::fs::write(&file, xorcast_toy::file(&[(index as u32, value)])).unwrap();
                let delivery =
                    xorcast_node::Delivery { name: value.to_string(), path: file.path().into(), content: None };
                let window = Some(input::window_after(WINDOW, index * 900));
                cluster.nodes[7].ingest("test", "f", window, vec![delivery]).await.unwrap();
            }
        }
        sleep(3 * MINUTE).await;
        for node in cluster.network.grid().nodes() {
            cluster.network.intercept(node, move |service, handler| {
                Arc::new(move |from, request| {
                    let is_far = SLOWED.contains(&service.0) && from != node;
                    let delay = Duration::from_millis(if is_far { 900 } else { 0 });
                    handler(from, request).then(move |reply| sleep(delay).map(|()| reply)).boxed()
                })
            });
        }
        cluster
    }
}

/// Storing packs, reading them and asking after them.
const SLOWED: [u8; 4] = [32, 33, 34, 36];

#[tokio::test(start_paused = true)]
async fn a_box_is_refilled_though_one_round_trip_for_each_sealed_file_or_window_would_take_minutes() {
    for (windows, files) in [(1, 200), (200, 1)] {
        let mut cluster = Cluster::sealed_and_far(windows, files).await;
        cluster.reimage(8).await;
        sleep(10 * MINUTE).await;
        assert_eq!(cluster.redundancy().await.exposed, 0);
        assert!(cluster.nodes[8].vault.packs().len() >= 200, "{windows} windows");
        cluster.nodes.iter().for_each(xorcast_node::Node::shut_down);
    }
}

#[tokio::test(start_paused = true)]
async fn sealing_does_not_outrun_a_command_that_needs_many_manifests() {
    let mut cluster = Cluster::sealed_and_far(200, 1).await;
    // The next leader has none of them in memory.
    cluster.restart(cluster.leader()).await;
    cluster.disks.iter().for_each(|disk| disk.set_sync_latency(Duration::from_millis(100)));
    sleep(MINUTE).await;
    let intake = Intake::StopFeeding { whom: Whom::Box(NodeId(7)), by: Stamp::default() };
    let command = input::Command::Intake { table: "f".into(), intake };
    cluster.nodes[0].catalog.propose(command.into(), Instant::now() + 5 * MINUTE).await.unwrap();
}

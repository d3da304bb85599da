//! Grids that 0.5.0 left in awkward states start under this release.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::sleep;
use xorcast_catalog::{Config, Obstacle, Refusal, Release, Role, Source};
use xorcast_log::record::{self, Content};
use xorcast_model::{NodeId, wire};

use crate::harness::*;
use crate::identity::{HOLDERS, VOTERS};

/// Five voters and seven more boxes, without snapshots and with. "job" has committed, and a source was announced. Then
/// n000 stopped, 65 tables behind. n004 led, was cut off, and has 20 entries that never committed, in the longest log.
/// n001 and n003 alone have a last entry, "undecided".
const UNEVEN: [&str; 2] = ["uneven", "uneven with snapshots"];
/// Six boxes of eight went back to disks from before "job", and made 20 tables. Its holders have yet to return.
const FORKED: &str = "forked";
/// The same, after one has.
const HALTED: &str = "halted";
/// Recovery was forced on an empty log. A voter and the only holder of "job" have been away since before that.
const RECOVERED: &str = "recovered";

/// Its s, the tables that had been acknowledged, and each box's files.
type StoppedGrid = (u16, Vec<String>, BTreeMap<NodeId, BTreeMap<String, Vec<u8>>>);

async fn stopped(name: &str, seed: u64) -> (Cluster, Vec<String>) {
    let mut grids: BTreeMap<String, StoppedGrid> =
        wire::decode_compressed(include_bytes!("../fixtures/grids-0.5.0.bin")).unwrap();
    let (s, tables, boxes) = grids.remove(name).unwrap();
    let cluster = Cluster::new(1, boxes.len() as u16, Config::new(s, seed));
    for (node, files) in boxes {
        for (name, content) in files {
            cluster.disks[&node].mount().put(&name, content.into()).await.unwrap();
        }
    }
    (cluster, tables)
}

impl Cluster {
    /// Each voter in turn leads, and must have the same tables under the same IDs.
    async fn assert_whole(&self, acknowledged: &[String]) {
        let tables = self.client().tables(within(30)).await.unwrap();
        let decided = tables.iter().map(|table| table.name.clone()).filter(|name| name != "undecided");
        assert_eq!(Vec::from_iter(decided), acknowledged);
        wait(3).await;
        for voter in self.client().status().voters {
            // About one hand-over in a hundred ends in an election that another voter wins.
            for _ in (0..3).take_while(|_| self.leader() != voter) {
                self.running[&self.leader()].lead().await.hand_over(voter).await;
                wait(1).await;
            }
            assert_eq!(self.leader(), voter);
            assert!(self.client().tables(within(5)).await.unwrap() == tables, "{voter} has other tables");
        }
        self.assert_first_output_stands().await;
    }

    async fn has_old_records(&self, node: NodeId, file: &str) -> bool {
        let mut bytes = self.disks[&node].mount().read(file).await.unwrap();
        std::iter::from_fn(|| record::take(&mut bytes).unwrap()).any(|it| matches!(it, Content::Postcard(_)))
    }
}

#[tokio::test(start_paused = true)]
async fn voters_that_stopped_at_different_entries_agree_and_keep_no_old_entry() {
    for name in UNEVEN {
        let (mut cluster, tables) = stopped(name, 1).await;
        cluster.start(&cluster.nodes());
        cluster.assert_whole(&tables).await;
        assert_eq!(cluster.client().status().cluster_version, Some(1));
        assert_eq!(Vec::from_iter(cluster.client().releases().await.into_values()), vec![Release::own(); 12]);
        cluster.crash(&cluster.nodes());
        for (voter, file) in itertools::iproduct!(0..5, ["catalog/log", "catalog/snapshot"]) {
            assert!(!cluster.has_old_records(NodeId(voter), file).await, "{file} of box {voter}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn any_voter_may_come_back_late_with_its_old_log() {
    for (name, late, away_s) in itertools::iproduct!(UNEVEN, (0..5).map(NodeId), [0, 5, 60]) {
        println!("{name}: {late} is away for {away_s} s");
        let (mut cluster, mut tables) = stopped(name, 1).await;
        cluster.start(&Vec::from_iter(cluster.nodes().into_iter().filter(|&node| node != late)));
        cluster.write("new").await.unwrap();
        tables.push("new".into());
        wait(away_s).await;
        cluster.start(&[late]);
        cluster.assert_whole(&tables).await;
    }
}

#[test]
fn the_power_may_fail_at_any_moment_of_the_upgrade_on_all_boxes_or_on_one() {
    // From the first vote to the last voter's purge: evenly, and again closer together where the writes are.
    let evenly = (0..240).map(|seed| (seed, seed * 5 / 2));
    let cuts = Vec::from_iter(evenly.chain((0..).zip((0..60).step_by(2).chain((60..600).step_by(30)))));
    std::thread::scope(|scope| {
        for cuts in cuts.chunks(18) {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().start_paused(true).build();
            scope.spawn(move || runtime.unwrap().block_on(cut_the_power_in_the_upgrade(cuts)));
        }
    });
}

async fn cut_the_power_in_the_upgrade(cuts: &[(u64, u64)]) {
    for (name, &(seed, after_ms)) in itertools::iproduct!(UNEVEN, cuts) {
        println!("{name}: seed {seed}");
        let (mut cluster, tables) = stopped(name, seed).await;
        let used = |cluster: &Cluster| cluster.disks.values().map(|disk| disk.used_bytes()).sum::<u64>();
        let before = used(&cluster);
        cluster.start(&cluster.nodes());
        while used(&cluster) == before {
            sleep(Duration::from_millis(1)).await;
        }
        sleep(Duration::from_millis(after_ms)).await;
        let struck = if seed % 2 == 0 { cluster.nodes() } else { vec![NodeId(seed as u16 / 2 % 5)] };
        cluster.crash(&struck);
        cluster.start(&struck);
        cluster.assert_whole(&tables).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_conversion_outlasts_a_leader_that_is_cut_off_in_it() {
    for cut_off in (0..5).map(NodeId) {
        let (mut cluster, tables) = stopped(UNEVEN[1], 1).await;
        cluster.cpu.set_simulated_costs(Duration::ZERO, Duration::from_secs(15));
        cluster.start(&cluster.nodes());
        wait(4).await;
        cluster.network.cut(cut_off);
        wait(5).await;
        cluster.network.heal(cut_off);
        wait(30).await;
        cluster.assert_whole(&tables).await;
    }
}

#[tokio::test(start_paused = true)]
async fn too_few_boxes_change_nothing_on_their_disks() {
    let (mut cluster, _) = stopped(UNEVEN[1], 1).await;
    let files = |cluster: &Cluster| {
        Vec::from_iter(cluster.disks.values().flat_map(|it| it.files()).map(|it| (it.name, it.bytes)))
    };
    let before = files(&cluster);
    cluster.start(&cluster.nodes()[..8]);
    assert_eq!(cluster.obstacle().await, Obstacle::TooFewBoxes { heard: 8, needed: 9 });
    assert_eq!(files(&cluster), before);
}

#[tokio::test(start_paused = true)]
async fn old_witnesses_stop_wiped_voters_and_hand_in_results_ids_and_cautions() {
    for wiped_holders in [&[][..], &HOLDERS] {
        let (mut cluster, _) = stopped(UNEVEN[0], 1).await;
        cluster.nodes()[..5].iter().chain(wiped_holders).for_each(|node| cluster.disks[node].wipe());
        cluster.start(&cluster.nodes());
        assert!(matches!(cluster.obstacle().await, Obstacle::Forgotten { .. }));
        cluster.force().await;
        cluster.write("first").await.unwrap();
        let announced = vec![Source::new(NodeId(9), "meters")];
        assert!(cluster.client().any_feeds("first".into(), announced, within(5)).await.unwrap());
        match wiped_holders {
            [] => cluster.assert_first_output_stands().await,
            _ => assert_eq!(cluster.run("job", "second").await, Err(Refusal::JobIdTaken("job".into()).into())),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_that_lacks_what_old_witnesses_saw_is_halted_after_the_upgrade_too() {
    for name in [FORKED, HALTED] {
        let (mut cluster, tables) = stopped(name, 1).await;
        cluster.start(&cluster.nodes()[..6]);
        assert_eq!(cluster.tables().await.is_ok(), name == FORKED);
        cluster.start(&HOLDERS[..1]);
        wait(2).await;
        assert_eq!(cluster.obstacle().await, Obstacle::Halted { witness: HOLDERS[0] });
        cluster.force().await;
        cluster.assert_whole(&tables).await;
    }
}

#[tokio::test(start_paused = true)]
async fn what_an_old_recovery_gave_up_stays_so_and_a_late_holder_brings_its_result() {
    let (mut cluster, tables) = stopped(RECOVERED, 1).await;
    cluster.start(&cluster.nodes());
    cluster.assert_whole(&tables).await;
    assert_eq!((cluster.client().epoch(), cluster.running[&VOTERS[0]].status().role), (1, Role::Follower));
}

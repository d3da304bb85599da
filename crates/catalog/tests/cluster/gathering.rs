//! Files and receipts reach the log through one box of their segment.

use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use tokio::time::{Instant, sleep};
use xorcast_catalog::{Config, Intake, Source, Stamp, Whom};
use xorcast_model::{NodeId, SegmentId};

use crate::collector::*;
use crate::harness::*;

async fn with_table(segments: u16, boxes: u16, s: u16) -> Cluster {
    let cluster = Cluster::with_rate(segments, boxes, Config::new(s, 1), 20_000_000).founded().await;
    cluster.client().propose(create_readings(), within(10)).await.unwrap();
    cluster
}

/// A segment without the leader, last box first.
fn far_segment(cluster: &Cluster) -> Vec<NodeId> {
    let grid = cluster.network.grid();
    let segment = grid.segments().into_iter().rfind(|&it| Some(it) != grid.segment_of(cluster.leader())).unwrap();
    Vec::from_iter(grid.nodes_on(segment)).into_iter().rev().collect()
}

async fn deliver_from(cluster: &Cluster, nodes: &[NodeId], minute: i64) {
    let grid = cluster.network.grid();
    let each = nodes.iter().map(|node| cluster.running[node].propose(deliver(&grid, *node, minute), within(10)));
    join_all(each).await.into_iter().for_each(|outcome| drop(outcome.unwrap()));
}

async fn files_listed(cluster: &Cluster) -> usize {
    cluster.client().files(TABLE.into(), window_of(0), None, 1_000, within(10)).await.unwrap().len()
}

#[tokio::test(start_paused = true)]
async fn a_close_costs_the_leaders_segment_few_bytes_for_each_box_of_the_others() {
    let mut cluster = with_table(8, 12, 3).await;
    let (grid, lead) = (cluster.network.grid(), cluster.running[&cluster.leader()].lead().await);
    let own: SegmentId = grid.segment_of(cluster.leader()).unwrap();
    let far = Vec::from_iter(grid.nodes().filter(|&it| grid.segment_of(it) != Some(own)));
    for minute in 0..14 {
        deliver_from(&cluster, &far, minute).await;
    }
    let (bytes, entry) = (cluster.network.traffic(own).bytes, lead.applied().index);
    let receipts = far.iter().map(|node| cluster.running[node].propose(receipt(*node, 0..15), within(10)));
    assert!(join_all(receipts).await.iter().all(Result::is_ok));
    deliver_from(&cluster, &far, 14).await;
    // A receipt alone has 240 bytes of digests, and there are six other voters.
    let bytes_per_box = (cluster.network.traffic(own).bytes - bytes) / far.len() as u64;
    assert!(bytes_per_box < 600, "{bytes_per_box}");
    assert!(lead.applied().index - entry <= 6 * 7, "{}", lead.applied().index - entry);
    assert!(lead.state(|state| state.input().has_met_receipts(TABLE, window_of(0))));

    cluster.crash(&cluster.nodes());
    cluster.start(&cluster.nodes());
    assert_eq!(cluster.client().windows(TABLE.into(), None, 1, within(30)).await.unwrap()[0].totals.files, 15 * 84);
}

#[tokio::test(start_paused = true)]
async fn a_gatherer_that_dies_or_pauses_costs_a_few_hundred_milliseconds() {
    for is_paused in [false, true] {
        let mut cluster = with_table(3, 6, 1).await;
        let boxes = far_segment(&cluster);
        if is_paused {
            cluster.network.pause(boxes[0])
        } else {
            cluster.crash(&boxes[..1])
        }
        let began = Instant::now();
        deliver_from(&cluster, &boxes[1..], 0).await;
        assert!(began.elapsed() < Duration::from_millis(400), "{:?}", began.elapsed());
        cluster.crash(&boxes[..1]);
        assert_eq!(files_listed(&cluster).await, 5);
    }
}

#[tokio::test(start_paused = true)]
async fn what_a_slow_gatherer_still_has_does_not_undo_what_followed_its_acknowledgement() {
    let cluster = with_table(3, 6, 1).await;
    let [gatherer, _, node, ..] = far_segment(&cluster)[..] else { unreachable!() };
    cluster.network.intercept(gatherer, |_, handler| {
        std::sync::Arc::new(move |from, request| {
            let late = sleep(Duration::from_secs(if from == node { 5 } else { 0 })).then({
                let handler = handler.clone();
                move |()| handler(from, request)
            });
            tokio::spawn(late).map(Result::unwrap).boxed()
        })
    });
    let (catalog, lead) = (&cluster.running[&node], cluster.running[&cluster.leader()].lead().await);
    catalog.propose(receipt(node, 0..0), within(2)).await.unwrap();
    let stop = Intake::StopFeeding { whom: Whom::Box(node), by: Stamp::default() };
    catalog.propose(intake(stop), within(2)).await.unwrap();
    let stopped_at = lead.applied().index;
    wait(10).await;
    assert!(lead.applied().index > stopped_at, "the copy did reach the log");
    assert!(!lead.state(|state| state.input().is_feeding(TABLE, &Source::new(node, Source::SPOOL))));
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_the_gatherer_cannot_reach_gets_the_batch_from_the_leader() {
    let cluster = with_table(3, 6, 1).await;
    let (grid, boxes) = (cluster.network.grid(), far_segment(&cluster));
    let [own, leaders] = [boxes[0], cluster.leader()].map(|it| grid.segment_of(it).unwrap());
    let third = grid.segments().into_iter().find(|it| ![own, leaders].contains(it)).unwrap();
    // The third segment's voter is now needed for a majority.
    cluster.network.pause(boxes[5]);
    wait(2).await;
    cluster.network.set_route_loss(own, third, 1.0);
    let began = Instant::now();
    deliver_from(&cluster, &boxes[..5], 0).await;
    assert!(began.elapsed() < Duration::from_millis(400), "{:?}", began.elapsed());
    assert_eq!(files_listed(&cluster).await, 5);
}

#[tokio::test(start_paused = true)]
async fn a_short_receipt_names_just_what_the_whole_one_does() {
    let mut cluster = with_table(2, 3, 1).await;
    let (node, lead) = (far_segment(&cluster)[0], cluster.running[&cluster.leader()].lead().await);
    deliver_from(&cluster, &[node], 0).await;
    cluster.crash(&[node]);
    cluster.start(&[node]);
    deliver_from(&cluster, &[node], 1).await;
    // The box has forgotten the first file, and the receipt leaves it out.
    cluster.running[&node].propose(receipt(node, 1..2), within(10)).await.unwrap();
    let shortfalls = || lead.state(|state| state.input().wholeness(TABLE, window_of(0), true).shortfalls);
    assert_eq!(Vec::from_iter(shortfalls().iter().map(|(_, it)| (it.unnamed_files, it.awaited_files))), [(1, 0)]);
    cluster.running[&node].propose(receipt(node, 0..2), within(10)).await.unwrap();
    assert_eq!(shortfalls(), []);
}

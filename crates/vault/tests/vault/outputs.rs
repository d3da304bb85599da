//! Outputs outlast a segment, and take turns with the boxes.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use tokio::time::{Instant, sleep};
use xorcast_model::{Grid, Object, SegmentId};
use xorcast_net::sim::Network;
use xorcast_vault::{Protection, Purpose};

use crate::cluster::*;

/// The fewest copies that the loss of one segment leaves.
fn far_copies(cluster: &Cluster, object: &Object) -> usize {
    let by_segment = keepers(object).into_iter().counts_by(|node| cluster.network.grid().segment_of(id(node)));
    keepers(object).len() - by_segment.into_values().max().unwrap()
}

#[tokio::test(start_paused = true)]
async fn an_output_is_read_after_the_loss_of_any_segment_and_three_more_boxes() {
    for ((segments, boxes), purpose) in
        [(3, 25), (3, 9), (4, 8), (7, 4), (25, 1)].into_iter().cartesian_product([Purpose::Output, Purpose::Result])
    {
        let cluster = Cluster::start(segments, boxes, 12, 3).await;
        let object = cluster.vaults[0].put(chunks(1, 40), purpose).await.unwrap();
        assert!(keepers(&object).len() >= 13 && far_copies(&cluster, &object) >= 4);
        let segment_of = |node: usize| node / usize::from(boxes);
        let (_, fullest) = keepers(&object).into_iter().map(segment_of).dedup_with_count().max().unwrap();
        let more = Vec::from_iter(keepers(&object).into_iter().filter(|&it| segment_of(it) != fullest).take(3));
        let (lost, left): (Vec<_>, Vec<_>) =
            (0..cluster.vaults.len()).partition(|&it| segment_of(it) == fullest || more.contains(&it));
        cluster.kill(lost);
        assert_eq!(cluster.read(left[0], &object).await, chunks(1, 40));
    }
}

#[tokio::test(start_paused = true)]
async fn one_leaders_results_are_shared_by_all_boxes_and_cross_its_segment_twice() {
    let cluster = Cluster::start(4, 25, 12, 3).await;
    let (mut bytes, mut times_ms) = (0, BTreeMap::<_, u32>::new());
    for seed in 0..48 {
        let began = Instant::now();
        bytes += cluster.vaults[0].put(chunks(seed, 30), Purpose::Result).await.unwrap().bytes;
        *times_ms.entry(began.elapsed().as_millis()).or_default() += 1;
    }
    let fullest = cluster.disks.iter().map(|disk| disk.used_bytes()).max().unwrap();
    assert!(times(fullest * 100, cluster.stored_bytes()) < 1.3);
    assert!(times(cluster.airtime(0).output, bytes) < 2.25);
    // Three crossings of 10 ms, and the waits for their slots.
    assert!(times_ms.keys().all(|&ms| ms < 50), "{times_ms:?}");
}

#[tokio::test(start_paused = true)]
async fn the_parts_of_writers_on_different_segments_go_to_different_segments() {
    let cluster = Cluster::start(8, 13, 12, 3).await;
    let far_segments = async |segment: usize| {
        let object = cluster.vaults[13 * segment].put(chunks(1, 10), Purpose::Output).await.unwrap();
        Vec::from_iter(keepers(&object).into_iter().map(|it| it / 13).dedup().filter(|&it| it != segment))
    };
    let far = join_all((0..8).map(far_segments)).await.concat();
    assert!(far.len() == 8 && far.iter().all_unique(), "{far:?}");
}

#[tokio::test(start_paused = true)]
async fn tasks_that_all_store_outputs_on_a_thin_link_send_few_further_copies() {
    let mut ratios = Vec::new();
    for lost in [&[][..], &[9, 20, 32, 37, 44, 46]] {
        let cluster = Cluster::on(Network::with_rate(Grid::uniform(2, 25), 0, 20_000_000), 12, 3, 0).await;
        cluster.kill(lost.iter().copied());
        let put = async |node: usize| {
            sleep(Duration::from_millis(node as u64 % 25 * 20)).await;
            cluster.vaults[node].put(chunks(node as u64, 8 + node % 20), Purpose::Output).await.unwrap().bytes
        };
        let bytes = join_all((0..50).filter(|it| !lost.contains(it)).map(put)).await.into_iter().sum();
        ratios.push(times(cluster.airtime(0).output + cluster.airtime(1).output, bytes));
    }
    // The least is two multicasts, and a crossing that counts on both segments.
    assert!(ratios[0] < 4.6 && ratios[1] < 6.0, "{ratios:?}");
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_has_just_failed_hardly_delays_a_result() {
    let cluster = Cluster::start(3, 15, 12, 3).await;
    cluster.network.set_uplink_loss(SegmentId(1), 0.9);
    for seed in 0..6 {
        let began = Instant::now();
        let object = cluster.vaults[0].put(chunks(seed, 30), Purpose::Result).await.unwrap();
        assert!(began.elapsed() < Duration::from_secs(1) && far_copies(&cluster, &object) >= 4);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_spreads_an_output_that_has_enough_copies_too_near_each_other() {
    let mut cluster = Cluster::start(3, 15, 12, 3).await;
    cluster.kill(16..45);
    settle().await;
    let object = cluster.vaults[0].put(chunks(1, 5), Purpose::Result).await.unwrap();
    assert_eq!(far_copies(&cluster, &object), 1);
    for node in 16..45 {
        cluster.restart(node).await;
    }
    settle().await;
    let restored = cluster.vaults[0].restore(&object, Protection::Copies, |_| false).await.unwrap();
    assert_eq!((restored.id, far_copies(&cluster, &restored)), (object.id, 4));
}

#[tokio::test(start_paused = true)]
async fn an_output_outlasts_the_disks_of_all_voters() {
    let cluster = Cluster::start(1, 8, 1, 3).await;
    cluster.vaults[0].note_voters((0..3).map(id));
    for (seed, purpose) in (0..30).cartesian_product([Purpose::Output, Purpose::Result]) {
        let keepers = keepers(&cluster.vaults[0].put(chunks(seed, 1), purpose).await.unwrap());
        assert!(keepers.iter().any(|&it| it >= 3), "{keepers:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_small_output_does_not_wait_for_boxes_that_have_just_failed() {
    let mut times_ms = Vec::new();
    for first in 1..13 {
        let cluster = Cluster::on(Network::with_rate(Grid::uniform(2, 25), 0, 20_000_000), 12, 3, 0).await;
        (first..50).step_by(8).for_each(|node| cluster.network.pause(id(node)));
        let began = Instant::now();
        let object = cluster.vaults[0].put(chunks(first as u64, 8), Purpose::Output).await.unwrap();
        assert!(keepers(&object).len() >= 13 && far_copies(&cluster, &object) >= 4);
        times_ms.push(began.elapsed().as_millis());
    }
    assert!(times_ms.iter().all(|&ms| ms < 350), "{times_ms:?}");
}

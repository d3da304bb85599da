//! Where a put leaves an object, what that costs, and whom it waits for. Times are simulated.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tokio::time::Instant;
use xorcast_coding::{Layout, members_of};
use xorcast_model::{Digest, SegmentId, Window};
use xorcast_vault::{OBJECT_BYTES_MAX, Purpose, VaultError, margin};

use crate::cluster::{Cluster, INPUT, chunks, id, keepers, settle, times};

#[tokio::test(start_paused = true)]
async fn one_multicast_gives_r_holders_and_a_shard_on_every_other_box() {
    let cluster = Cluster::start(2, 25, 12, 3).await;
    let chunks = chunks(1, 100);
    let object = cluster.vaults[30].put(chunks.clone(), INPUT).await.unwrap();
    assert_eq!((object.placement.k, keepers(&object)), (11, (25..50).collect()));
    let layout = Layout::of(&object.placement.cell).unwrap();
    for (index, chunk) in (0..).zip(&chunks) {
        let holders = layout.holders(layout.batch_of_slot(object.placement.first_slot + index));
        let held = (0..50).filter_map(|node| Some((node, cluster.vaults[node].read_held(&object, index)?)));
        assert!(held.eq(members_of(holders).map(|member| (25 + usize::from(member), chunk.clone()))));
    }
    assert!(times(cluster.stored_bytes(), object.bytes) < 5.4);
    assert!((1.0..1.1).contains(&times(cluster.airtime(1).ingest, object.bytes)), "{:?}", cluster.airtime(1));
    assert_eq!(cluster.airtime(0).ingest, 0);
}

#[tokio::test(start_paused = true)]
async fn storage_stays_within_6_times_however_few_boxes_the_segment_has() {
    for (segments, boxes, dead) in
        [(4, 8, 0), (2, 25, 3), (2, 25, 7), (2, 25, 12), (2, 25, 24), (1, 25, 8), (1, 60, 20)]
    {
        let cluster = Cluster::start(segments, boxes, 12, 3).await;
        cluster.kill(1..=dead);
        settle().await;
        let object = cluster.vaults[0].put(chunks(1, 100), INPUT).await.unwrap();
        assert!(margin(&object, |_| false) >= 12);
        assert!(times(cluster.stored_bytes(), object.bytes) <= 6.0, "{segments}x{boxes} less {dead}");
        assert!(times(cluster.airtime(0).ingest, object.bytes) < 3.0, "{segments}x{boxes} less {dead}");
    }
}

#[tokio::test(start_paused = true)]
async fn chunks_of_all_origins_tile_the_batches() {
    let cluster = Cluster::start(1, 12, 5, 3).await;
    let objects = join_all(cluster.vaults.iter().map(|vault| vault.put(chunks(1, 55), INPUT))).await;
    let mut counts = BTreeMap::<u32, u32>::new();
    for placement in objects.into_iter().map(|object| object.unwrap().placement) {
        assert_eq!(placement.keepers.len(), 12);
        let layout = Layout::of(&placement.cell).unwrap();
        (0..55).for_each(|i| *counts.entry(layout.batch_of_slot(placement.first_slot + i)).or_default() += 1);
    }
    assert_eq!(Vec::from_iter(counts.into_values()), [3; 220]);
}

#[tokio::test(start_paused = true)]
async fn a_large_segment_rotates_its_cell() {
    let cluster = Cluster::start(1, 60, 12, 3).await;
    let mut used = BTreeSet::new();
    for start_unix_s in (0..20).map(|window| window * 900) {
        let purpose = Purpose::Input { window: Window { start_unix_s } };
        let object = cluster.vaults[0].put(chunks(1, 3), purpose).await.unwrap();
        assert_eq!(Some(&object.placement.cell), cluster.vaults[59].cell(SegmentId(0), purpose, None).as_ref());
        assert_eq!((object.placement.kept_mask().count_ones(), object.placement.keepers.len()), (25, 25));
        used.extend(keepers(&object));
    }
    assert_eq!(used.len(), 60);
}

#[tokio::test(start_paused = true)]
async fn boxes_that_fail_unnoticed_are_not_waited_for() {
    type Fault = fn(&Cluster, usize);
    let faults: [Fault; 4] = [
        |cluster, node| cluster.kill([node]),
        |cluster, node| cluster.network.pause(id(node)),
        |cluster, node| cluster.disks[node].set_sync_latency(Duration::from_secs(600)),
        |cluster, node| cluster.disks[node].set_capacity(Some(0)),
    ];
    for (kind, fault) in faults.into_iter().enumerate() {
        for (segments, faulty, seconds_max) in [(1, 3, 1.0), (2, 3, 1.0), (2, 12, 1.5), (1, 12, 3.5)] {
            let cluster = Cluster::start(segments, 25, 12, 3).await;
            (0..faulty).for_each(|node| fault(&cluster, node));
            let started = Instant::now();
            let object = cluster.vaults[24].put(chunks(1, 40), INPUT).await.unwrap();
            assert!(
                started.elapsed().as_secs_f64() < seconds_max,
                "{kind}, {segments}, {faulty}: {:?}",
                started.elapsed()
            );
            assert!(margin(&object, |node| usize::from(node.0) < faulty) >= 12);
            assert_eq!(object.placement.kept_mask().count_ones() as usize, 25 - faulty);
            assert_eq!(cluster.read(20, &object).await, chunks(1, 40));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_box_that_is_a_little_late_is_listed_and_one_that_is_always_late_loses_its_grace() {
    let cluster = Cluster::start(1, 25, 12, 3).await;
    cluster.disks[5].set_sync_latency(Duration::from_millis(100));
    cluster.disks[6].set_sync_latency(Duration::from_secs(5));
    let mut waits = Vec::new();
    for seed in 0..5 {
        let started = Instant::now();
        let object = cluster.vaults[0].put(chunks(seed, 10), INPUT).await.unwrap();
        waits.push(started.elapsed() > Duration::from_millis(300));
        assert!(keepers(&object).contains(&5) && !keepers(&object).contains(&6));
        tokio::time::sleep(Duration::from_secs(2)).await;
    }
    assert_eq!(waits, [true, true, true, false, false]);
}

#[tokio::test(start_paused = true)]
async fn a_stall_of_most_disks_adds_no_load() {
    let cluster = Cluster::start(2, 25, 12, 3).await;
    cluster.disks[5..].iter().for_each(|disk| disk.set_sync_latency(Duration::from_secs(1)));
    let object = cluster.vaults[0].put(chunks(1, 10), INPUT).await.unwrap();
    assert_eq!(keepers(&object), (0..25).collect());
    assert_eq!(cluster.airtime(1).ingest, 0);
}

#[tokio::test(start_paused = true)]
async fn a_long_stall_of_all_disks_adds_no_load() {
    let cluster = Cluster::start(2, 25, 12, 3).await;
    cluster.disks.iter().for_each(|disk| disk.set_sync_latency(Duration::from_secs(15)));
    let object = cluster.vaults[0].put(chunks(1, 10), INPUT).await.unwrap();
    assert_eq!(keepers(&object), (0..25).collect());
    assert_eq!(cluster.airtime(1).ingest, 0);
}

#[tokio::test(start_paused = true)]
async fn a_box_whose_own_disk_stalls_expects_the_same_of_others() {
    let cluster = Cluster::start(2, 25, 12, 3).await;
    let set_latency = |disks: std::ops::Range<usize>, ms| {
        cluster.disks[disks].iter().for_each(|disk| disk.set_sync_latency(Duration::from_millis(ms)));
    };
    set_latency(0..25, 700);
    cluster.vaults[0].put(chunks(1, 10), INPUT).await.unwrap();
    set_latency(0..19, 0);
    assert_eq!(keepers(&cluster.vaults[0].put(chunks(2, 10), INPUT).await.unwrap()), (0..25).collect());
    tokio::time::sleep(Duration::from_secs(60)).await;
    assert!(!keepers(&cluster.vaults[0].put(chunks(3, 10), INPUT).await.unwrap()).contains(&24));
}

#[tokio::test(start_paused = true)]
async fn an_object_that_is_safe_on_its_origin_alone_still_waits_for_its_airtime() {
    let cluster = Cluster::start(1, 4, 0, 2).await;
    let set_capacity = |bytes| cluster.disks[1..].iter().for_each(|disk| disk.set_capacity(bytes));
    set_capacity(Some(0));
    cluster.vaults[0].put(chunks(1, 5), INPUT).await.unwrap();
    set_capacity(None);
    for object in join_all((0..4).map(|seed| cluster.vaults[0].put(chunks(seed, 1500), INPUT))).await {
        assert_eq!(keepers(&object.unwrap()).len(), 4);
    }
}

#[tokio::test(start_paused = true)]
async fn slow_boxes_are_waited_for_when_there_are_no_others() {
    let cluster = Cluster::start(1, 3, 2, 1).await;
    cluster.disks[2].set_sync_latency(Duration::from_secs(30));
    assert_eq!(keepers(&cluster.vaults[0].put(chunks(1, 5), INPUT).await.unwrap()).len(), 3);
}

/// It needs every box that is not `full`.
async fn is_stored_beside(slow: usize, full: Option<usize>, purpose: Purpose) -> bool {
    let cluster = Cluster::start(2, 4, if full.is_some() { 6 } else { 7 }, 1).await;
    cluster.disks[slow].set_sync_latency(Duration::from_secs(5));
    full.inspect(|&it| cluster.disks[it].set_capacity(Some(0)));
    cluster.vaults[0].put(chunks(1, 5), purpose).await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn a_slow_box_is_waited_for_if_those_that_are_yet_to_be_asked_are_too_few() {
    for (purpose, slow) in (1..4).map(|it| (Purpose::Output, it)).chain((1..8).map(|it| (INPUT, it))) {
        for full in [None, Some(slow % 7 + 1)] {
            assert!(is_stored_beside(slow, full, purpose).await, "{purpose:?}: box {slow} is slow, and {full:?} full");
        }
    }
}

/// The relay does not wait for it, so it is asked again while it is still writing.
#[tokio::test(start_paused = true)]
async fn an_output_that_needs_a_slow_box_behind_a_relay_is_stored() {
    assert!(is_stored_beside(4, None, Purpose::Output).await);
}

#[tokio::test(start_paused = true)]
async fn a_refusal_names_the_boxes_and_the_causes() {
    let cluster = Cluster::start(1, 5, 2, 2).await;
    cluster.kill([1, 2]);
    cluster.disks[4].set_capacity(Some(0));
    let reason = "storing data safely takes 3 boxes, and 2 can do it now; not answering: n001, n002; disk full: n004";
    for purpose in [INPUT, Purpose::Output] {
        let refusal = VaultError::Unavailable { reason: reason.into(), boxes: [1, 2, 4].map(id).into() };
        assert_eq!(cluster.vaults[0].put(chunks(1, 5), purpose).await, Err(refusal));
    }
    cluster.disks[4].set_capacity(None);
    assert_eq!(keepers(&cluster.vaults[0].put(chunks(1, 5), INPUT).await.unwrap()), [0, 3, 4].into());
}

#[tokio::test(start_paused = true)]
async fn objects_of_every_size_up_to_the_limit_come_back() {
    let cluster = Cluster::start(2, 4, 2, 2).await;
    let largest = Bytes::from(vec![7; OBJECT_BYTES_MAX]);
    for chunks in [vec![], vec![Bytes::new()], vec!["a".into(), Bytes::new()], vec![largest.clone()]] {
        for purpose in [INPUT, Purpose::Output] {
            let object = cluster.vaults[0].put(chunks.clone(), purpose).await.unwrap();
            assert_eq!(cluster.read(7, &object).await, chunks);
        }
    }
    let refused = cluster.vaults[0].put(vec![largest, "!".into()], INPUT).await;
    assert!(matches!(refused, Err(VaultError::TooLarge { .. })));
}

#[tokio::test(start_paused = true)]
async fn output_is_whole_on_enough_boxes_of_two_segments() {
    for (segments, boxes, s, copies) in [(1, 1, 0, 1), (1, 2, 0, 2), (2, 1, 0, 2), (3, 25, 12, 13), (4, 8, 12, 13)] {
        let cluster = Cluster::start(segments, boxes, s, 3).await;
        let object = cluster.vaults[0].put(chunks(1, 100), Purpose::Output).await.unwrap();
        let keepers = keepers(&object);
        assert!(keepers.len() >= copies);
        assert!(keepers.iter().all(|&node| cluster.vaults[node].read_held(&object, 99) == chunks(1, 100).pop()));
        assert_eq!(keepers.iter().any(|&node| node >= boxes.into()), segments > 1);
        if boxes == 25 {
            assert!(times(cluster.airtime(0).output, object.bytes) < 2.25);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn output_finds_the_one_live_box_of_another_segment_and_does_without_if_there_is_none() {
    for last_dead in [14, 15] {
        let cluster = Cluster::start(2, 8, 2, 2).await;
        cluster.kill(8..=last_dead);
        let object = cluster.vaults[0].put(chunks(1, 100), Purpose::Output).await.unwrap();
        assert!(keepers(&object).len() >= 3);
        assert_eq!(keepers(&object).contains(&15), last_dead == 14);
    }
}

#[tokio::test(start_paused = true)]
async fn a_jobs_results_are_freed_even_after_a_restart() {
    let mut cluster = Cluster::start(1, 4, 1, 2).await;
    let (job, other) = (Digest::of(b"job"), Digest::of(b"other"));
    let freed = cluster.vaults[0].put(chunks(1, 5), Purpose::Intermediate { job }).await.unwrap();
    let kept = cluster.vaults[0].put(chunks(1, 5), Purpose::Intermediate { job: other }).await.unwrap();
    cluster.restart(1).await;
    for (vault, disk) in cluster.vaults.iter().zip(&cluster.disks) {
        assert!(vault.has(freed.id));
        vault.release_job(job).await;
        assert!(!vault.has(freed.id) && vault.has(kept.id) && disk.files().len() == 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_that_queues_behind_other_traffic_is_not_sent_to_other_segments() {
    use xorcast_net::{Class, Service, sim::Network};
    let cluster = Cluster::on(Network::with_rate(xorcast_model::Grid::uniform(2, 4), 0, 5_000_000), 1, 2, 0).await;
    let send = |_| cluster.links[0].call(id(1), Service(200), Class::Plain, vec![0; 500_000].into());
    let put = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        cluster.vaults[0].put(chunks(1, 20), INPUT).await.unwrap()
    };
    let (_, object) = tokio::join!(join_all((0..40).map(send)), put);
    assert_eq!((keepers(&object), cluster.airtime(1).ingest), ((0..4).collect(), 0));
}

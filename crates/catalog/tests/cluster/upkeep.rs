//! Keeping the voters healthy and the log small.

use futures::future::join_all;
use std::collections::BTreeSet;
use xorcast_catalog::{Applied, Command, Config, Delivery, File, Intake, Role, Route, Source, Stamp, input};
use xorcast_model::{Digest, NodeId, SegmentId, Window};

use crate::harness::*;

fn add_file(node: NodeId, minute: i64) -> Command {
    let name = format!("{minute}.csv");
    let (content, window) = (Digest::of(format!("{node}/{name}").as_bytes()), Window { start_unix_s: minute * 60 });
    let file = File { node, segment: SegmentId(0), name, content, rows: 1, objects: Vec::new() };
    let plain = Delivery::new(Source::new(node, Source::INGEST), node, Route::Pushed, [content, content], window, 1);
    let delivery = Delivery { parts: vec![(window, file)], ..plain };
    input::Command::Intake { table: "first".into(), intake: Intake::Deliver(delivery) }.into()
}

#[tokio::test(start_paused = true)]
async fn voters_that_stay_away_are_replaced_on_their_own_segments() {
    let mut cluster = Cluster::up(3, 4, Config { compaction_entries: 2, ..Config::new(1, 1) }).await;
    let founders = cluster.client().status().voters;
    assert_eq!(founders, BTreeSet::from([0, 4, 8].map(NodeId)));
    for &node in &founders {
        cluster.write(&node.to_string()).await.unwrap();
        cluster.crash(&[node]);
        wait(40).await;
    }
    assert_eq!(cluster.client().status().voters, BTreeSet::from([1, 5, 9].map(NodeId)));

    // The founders still believe that they vote.
    cluster.start(&Vec::from_iter(founders));
    wait(10).await;
    assert_eq!(cluster.running[&NodeId(0)].tables(within(5)).await.unwrap().len(), 4);
    assert_eq!(cluster.running[&NodeId(0)].status().role, Role::Client);
    cluster.leader();
}

#[tokio::test(start_paused = true)]
async fn a_leader_with_a_full_disk_hands_over_and_catches_up_later() {
    let cluster = Cluster::up(1, 3, Config::new(1, 1)).await;
    let full = cluster.leader();
    cluster.disks[&full].set_capacity(Some(0));
    cluster.write("second").await.unwrap();
    wait(5).await;
    assert!(cluster.running[&full].status().disk_is_failing);
    assert_ne!(cluster.leader(), full);

    cluster.disks[&full].set_capacity(None);
    wait(5).await;
    let other = cluster.nodes().into_iter().find(|&node| node != full).unwrap();
    cluster.network.cut(other);
    assert_eq!(cluster.running[&full].propose(create_table("third"), within(5)).await, Ok(Applied::Changed));
}

#[tokio::test(start_paused = true)]
async fn four_hundred_boxes_share_their_syncs() {
    let cluster = Cluster::up(16, 25, Config::new(12, 1)).await;
    // One sync after another would take two seconds.
    let deadline = tokio::time::Instant::now() + std::time::Duration::from_millis(400);
    let proposals = cluster.running.iter().map(|(&node, catalog)| catalog.propose(add_file(node, 0), deadline));
    assert!(join_all(proposals).await.iter().all(|applied| matches!(applied, Ok(Applied::Delivered(it)) if it.is_new)));
}

#[tokio::test(start_paused = true)]
async fn the_disk_stays_level_while_the_state_does() {
    let cluster = Cluster::up(1, 4, Config { compaction_entries: 100, ..Config::new(1, 1) }).await;
    let propose = |command| cluster.client().propose(command, within(5));
    let mut used = Vec::new();
    for minute in 0..100 {
        // These are repeats, which the log must keep for a while all the same. One by one, each is an entry.
        for node in 0..50 {
            propose(add_file(NodeId(node), minute % 4)).await.unwrap();
        }
        used.push(cluster.disks[&NodeId(1)].used_bytes());
    }
    let (early, late) = (used[..20].iter().max().unwrap(), used[80..].iter().max().unwrap());
    assert!(*late < early * 5 / 4, "{early} bytes grew to {late}");
}

#[tokio::test(start_paused = true)]
async fn no_task_outlives_its_catalog() {
    let mut cluster = Cluster::up(1, 4, Config::new(1, 1)).await;
    cluster.crash(&cluster.nodes());
    drop(cluster);
    wait(5).await;
    assert_eq!(tokio::runtime::Handle::current().metrics().num_alive_tasks(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_wiped_voter_takes_a_large_snapshot_in_parts() {
    let mut cluster = Cluster::up(1, 4, Config { compaction_entries: 2, ..Config::new(1, 1) }).await;
    let set = |name: u8| Command::SetSetting {
        name: name.to_string(),
        replaces_version: 0,
        value: vec![name; 1 << 20],
        by: Stamp::default(),
    };
    for name in 0..16 {
        cluster.client().propose(set(name), within(10)).await.unwrap();
    }
    for node in cluster.nodes().into_iter().take(3) {
        cluster.crash(&[node]);
        cluster.disks[&node].wipe();
        cluster.start(&[node]);
        wait(10).await;
    }
    for name in 0..16u8 {
        let setting = cluster.client().setting(name.to_string(), within(10)).await.unwrap();
        assert!(setting.unwrap().value == vec![name; 1 << 20]);
    }
}

//! Disks that are full, hang or lose a file.

use std::time::Duration;

use xorcast_catalog::{Config, Role};

use crate::harness::*;

fn leave_room(cluster: &Cluster, bytes: u64) {
    cluster.disks.values().for_each(|disk| disk.set_capacity(Some(disk.used_bytes() + bytes)));
}

#[tokio::test(start_paused = true)]
async fn a_log_starts_and_goes_on_with_no_room_for_a_copy_of_it() {
    let mut cluster = Cluster::up(1, 4, Config { compaction_entries: 10, ..Config::new(1, 1) }).await;
    cluster.client().propose(set("long", 100_000), within(10)).await.unwrap();
    wait(1).await;
    leave_room(&cluster, 30_000);
    for round in 0..3 {
        for node in cluster.with_role(Role::Follower) {
            let disk = cluster.disks[&node].mount();
            disk.append("catalog/log", "torn".into()).await.unwrap();
            disk.sync("catalog/log").await.unwrap();
        }
        cluster.crash(&cluster.nodes());
        cluster.start(&cluster.nodes());
        for name in 0..15 {
            cluster.write(&format!("{round}-{name}")).await.unwrap();
        }
    }
    assert_eq!(cluster.tables().await.unwrap().len(), 46);
}

#[tokio::test(start_paused = true)]
async fn a_leader_with_no_room_for_a_new_snapshot_sends_its_old_one() {
    let mut cluster = Cluster::up(1, 3, Config { compaction_entries: 2, ..Config::new(1, 1) }).await;
    for name in 0..6 {
        cluster.client().propose(set(name, 100_000), within(10)).await.unwrap();
    }
    wait(1).await;
    let disk = &cluster.disks[&cluster.leader()];
    disk.set_capacity(Some(disk.used_bytes() + 500_000));
    for name in 6..10 {
        cluster.client().propose(set(name, 100_000), within(10)).await.unwrap();
    }
    let wiped = cluster.with_role(Role::Follower)[0];
    cluster.reimage(&[wiped], None);
    wait(5).await;
    cluster.write("second").await.unwrap();
    assert_eq!(cluster.running[&wiped].status().role, Role::Follower);
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_disk_hangs_hands_over_and_is_replaced() {
    let cluster = Cluster::up(1, 5, Config::new(1, 1)).await;
    let (hung, lead) = (cluster.leader(), cluster.running[&cluster.leader()].lead().await);
    cluster.disks[&hung].set_sync_latency(Duration::from_secs(10_000));
    cluster.write("second").await.unwrap();
    tokio::time::timeout_at(within(10), lead.lost()).await.unwrap();
    cluster.write("third").await.unwrap();
    wait(40).await;
    assert!(cluster.running[&hung].status().disk_is_failing);
    assert!(!cluster.client().status().voters.contains(&hung));
}

#[tokio::test(start_paused = true)]
async fn the_lead_does_not_go_round_when_all_disks_are_slow() {
    let cluster = Cluster::up(1, 4, Config::new(1, 1)).await;
    let lead = cluster.running[&cluster.leader()].lead().await;
    cluster.set_sync_ms(1_500, 1_500);
    for name in 0..10 {
        cluster.write(&name.to_string()).await.unwrap();
    }
    assert!(futures::FutureExt::now_or_never(lead.lost()).is_none());
}

#[tokio::test(start_paused = true)]
async fn a_voter_whose_log_was_removed_under_it_catches_up_after_a_restart() {
    let mut cluster = Cluster::up(1, 3, Config::new(1, 1)).await;
    let voter = cluster.with_role(Role::Follower)[0];
    cluster.disks[&voter].mount().remove("catalog/log").await.unwrap();
    cluster.write("second").await.unwrap();
    wait(1).await;
    cluster.crash(&[voter]);
    cluster.start(&[voter]);
    wait(5).await;
    assert_eq!(cluster.running[&voter].status().role, Role::Follower);
}

#[tokio::test(start_paused = true)]
async fn a_bad_sector_is_damage_like_any_other() {
    for name in ["catalog/log", "catalog/snapshot", "catalog/witness"] {
        let mut cluster = Cluster::up(1, 3, Config { compaction_entries: 2, ..Config::new(1, 1) }).await;
        let voter = cluster.with_role(Role::Follower)[0];
        cluster.crash(&[voter]);
        cluster.disks[&voter].make_unreadable(name, 10);
        cluster.start(&[voter]);
        wait(5).await;
        assert_eq!(cluster.running[&voter].status().role, Role::Follower, "{name}");
    }
}

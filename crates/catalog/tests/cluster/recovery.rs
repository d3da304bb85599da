//! Voters that come back with an old, empty or damaged disk, and power cuts.

use std::sync::Arc;

use futures::FutureExt;
use xorcast_catalog::{Config, Role};
use xorcast_model::NodeId;

use crate::harness::*;

/// 25 voters and a client. Returns it with "second" committed on the first 13 voters alone, of which `old_disks` have
/// since lost it, and with every voter stopped.
async fn second_commit_on_a_bare_majority(old_disks: usize) -> (Cluster, Vec<NodeId>) {
    let mut cluster = Cluster::up(1, 26, Config::new(12, 1)).await;
    let mut voters = vec![cluster.leader()];
    voters.extend(cluster.with_role(Role::Follower));
    let images: Vec<_> = voters[..old_disks].iter().map(|node| (*node, cluster.disks[node].snapshot())).collect();
    cluster.crash(&voters[13..]);
    cluster.write("second").await.unwrap();
    cluster.crash(&voters[..13]);
    images.iter().for_each(|(node, image)| cluster.disks[node].roll_back(image));
    (cluster, voters)
}

#[tokio::test(start_paused = true)]
async fn a_power_cut_loses_nothing() {
    for (nodes, s) in [(1, 0), (3, 1), (30, 12)] {
        let mut cluster = Cluster::up(1, nodes, Config::new(s, 1)).await;
        for round in 0..3 {
            cluster.write(&round.to_string()).await.unwrap();
            cluster.crash(&cluster.nodes());
            cluster.start(&cluster.nodes());
        }
        assert_eq!(cluster.tables().await.unwrap(), ["0", "1", "2", "first"]);
    }
}

#[tokio::test(start_paused = true)]
async fn after_a_power_cut_nineteen_voters_outweigh_six_old_disks() {
    let (mut cluster, voters) = second_commit_on_a_bare_majority(6).await;
    cluster.start(&[&voters[..6], &voters[13..]].concat());
    assert!(cluster.tables().await.is_err(), "eighteen voters, none of which has the commit, must wait");
    cluster.start(&voters[6..7]);
    assert_eq!(cluster.tables().await.unwrap(), ["first", "second"]);
}

#[tokio::test(start_paused = true)]
async fn one_sound_disk_in_reach_outweighs_twelve_old_ones() {
    let (mut cluster, voters) = second_commit_on_a_bare_majority(12).await;
    cluster.start(&voters[..24]);
    assert_eq!(cluster.tables().await.unwrap(), ["first", "second"]);
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_cannot_complete_a_running_minority() {
    let mut cluster = Cluster::up(1, 6, Config::new(2, 1)).await;
    let (leader, followers) = (cluster.leader(), cluster.with_role(Role::Follower));
    let image = cluster.disks[&followers[0]].snapshot();
    followers[2..].iter().for_each(|&node| cluster.network.cut(node));
    cluster.write("second").await.unwrap();

    [leader, followers[1]].into_iter().for_each(|node| cluster.network.cut(node));
    cluster.crash(&followers[..1]);
    cluster.disks[&followers[0]].roll_back(&image);
    cluster.start(&followers[..1]);
    followers[2..].iter().for_each(|&node| cluster.network.heal(node));
    assert!(cluster.tables().await.is_err());
    assert_eq!(cluster.with_role(Role::Recovering), followers[..1]);

    cluster.network.heal(followers[1]);
    assert_eq!(cluster.tables().await.unwrap(), ["first", "second"]);
}

#[tokio::test(start_paused = true)]
async fn each_voter_in_turn_comes_back_wiped_old_or_damaged() {
    for compaction_entries in [2, 1_000] {
        let mut cluster = Cluster::up(1, 4, Config { compaction_entries, ..Config::new(1, 1) }).await;
        let images: Vec<_> = cluster.disks.values().map(|disk| disk.snapshot()).collect();
        for round in 0..12 {
            cluster.write(&round.to_string()).await.unwrap();
            let node = NodeId(round % 3);
            cluster.crash(&[node]);
            let disk = &cluster.disks[&node];
            match round / 3 {
                0 => disk.wipe(),
                1 => disk.roll_back(&images[usize::from(node.0)]),
                2 => assert!(disk.corrupt("catalog/log", None)),
                _ => _ = disk.corrupt("catalog/snapshot", None),
            }
            cluster.start(&[node]);
            wait(4).await;
            assert_eq!(cluster.with_role(Role::Follower).len(), 2, "round {round}");
            assert_eq!(cluster.tables().await.unwrap().len(), usize::from(round) + 2);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn wiped_voters_do_not_found_a_second_cluster() {
    let mut cluster = Cluster::up(1, 12, Config::new(2, 1)).await;
    let voters = cluster.nodes()[..5].to_vec();
    cluster.crash(&cluster.nodes());
    voters.iter().for_each(|node| cluster.disks[node].wipe());
    cluster.start(&cluster.nodes());
    wait(20).await;
    assert!(cluster.tables().await.is_err());
}

/// No leader repairs a replaced voter's log, so the faults of such boxes add up, however far apart they come.
#[tokio::test(start_paused = true)]
async fn replaced_voters_do_not_bring_back_their_old_log() {
    let mut cluster = Cluster::up(3, 4, Config::new(1, 1)).await;
    let founders = [0, 4, 8].map(NodeId);
    let image = cluster.disks[&founders[1]].snapshot();
    for node in founders {
        cluster.crash(&[node]);
        wait(30).await;
        match node.0 {
            4 => cluster.disks[&node].roll_back(&image),
            8 => cluster.disks[&node].wipe(),
            _ => {}
        }
        cluster.start(&[node]);
        wait(15).await;
    }
    assert!(founders.iter().all(|node| !cluster.client().status().voters.contains(node)));
    cluster.write("second").await.unwrap();

    cluster.crash(&cluster.nodes());
    cluster.start(&founders);
    assert_eq!(cluster.tables().await.ok(), None);
    cluster.start(&Vec::from_iter(cluster.nodes().into_iter().filter(|node| !founders.contains(node))));
    assert_eq!(cluster.tables().await.unwrap(), ["first", "second"]);
}

#[tokio::test(start_paused = true)]
async fn a_wiped_minority_is_not_waited_for_once_every_voter_is_back() {
    let (mut cluster, voters) = second_commit_on_a_bare_majority(0).await;
    voters[..12].iter().for_each(|node| cluster.disks[node].wipe());
    cluster.start(&[&voters[..12], &voters[13..]].concat());
    assert!(cluster.tables().await.is_err(), "the only copy of the commit is still away");
    cluster.start(&voters[12..13]);
    assert_eq!(cluster.tables().await.unwrap(), ["first", "second"]);
}

#[tokio::test(start_paused = true)]
async fn on_an_operators_word_the_newest_log_leads_a_bare_majority() {
    let (mut cluster, voters) = second_commit_on_a_bare_majority(0).await;
    voters[13..20].iter().for_each(|node| cluster.disks[node].wipe());
    cluster.start(&voters[12..]);
    assert!(cluster.tables().await.is_err());
    cluster.client().force_recovery(within(10)).await.unwrap();
    assert_eq!(cluster.tables().await.unwrap(), ["first", "second"]);
}

#[tokio::test(start_paused = true)]
async fn commits_that_were_heard_of_and_then_given_up_do_not_hide_later_ones() {
    let mut cluster = Cluster::up(1, 4, Config::new(1, 1)).await;
    let [laggard, other] = cluster.with_role(Role::Follower)[..] else { panic!("there are three voters") };
    let lost = [other, cluster.leader()];
    // It gets heartbeats, which name the last commit, but no entries.
    cluster.network.intercept(laggard, |_, handler| {
        Arc::new(move |from, request| match request.len() {
            ..400 => handler(from, request),
            _ => std::future::pending().boxed(),
        })
    });
    for number in 0..8 {
        cluster.write(&format!("{number:250}")).await.unwrap();
    }
    wait(1).await;
    cluster.crash(&lost);
    cluster.disks[&other].wipe();
    cluster.start(&[other]);
    assert!(cluster.tables().await.is_err());

    cluster.running[&laggard].force_recovery(within(10)).await.unwrap();
    for name in 0..10 {
        cluster.write(&name.to_string()).await.unwrap();
    }
    cluster.running[&laggard].lead().await.step_down().await;
    wait(1).await;
    assert_eq!(cluster.leader(), other);
    assert_eq!(cluster.tables().await.unwrap().concat(), "0123456789first");
}

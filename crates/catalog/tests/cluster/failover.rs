//! Losing the leader.

use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use tokio::time::{Instant, sleep};
use xorcast_catalog::{Applied, Catalog, Command, Config, Error, Role, Stamp};
use xorcast_model::NodeId;
use xorcast_net::sim::Conditions;

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn every_box_reads_what_another_wrote() {
    for (segments, nodes_per_segment, s, voters) in [(1, 1, 0, 1), (1, 2, 0, 1), (2, 2, 0, 3), (4, 8, 3, 7)] {
        let cluster = Cluster::up(segments, nodes_per_segment, Config::new(s, 1)).await;
        let leadership = cluster.running[&cluster.leader()].lead().await;
        wait(10).await;
        assert!(leadership.lost().now_or_never().is_none());
        for (node, catalog) in &cluster.running {
            assert_eq!(catalog.propose(create_table(&node.to_string()), within(5)).await, Ok(Applied::Changed));
            assert!(cluster.tables().await.unwrap().contains(&node.to_string()));
            assert_eq!((catalog.status().leader, catalog.status().voters.len()), (Some(cluster.leader()), voters));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn thirteen_voters_carry_on_without_the_leader_and_eleven_others() {
    for seed in 0..9 {
        let mut cluster = Cluster::up(2, 15, Config::new(12, seed)).await;
        let struck = Instant::now();
        cluster.lose_leader_and(11, seed);
        cluster.write("second").await.unwrap();
        // Simulated time: this checks the timers, not the machine.
        assert!(struck.elapsed() < Duration::from_millis(550), "seed {seed}: {:?}", struck.elapsed());
        assert_eq!(cluster.tables().await.unwrap(), ["first", "second"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_replaced_leader_neither_commits_nor_answers() {
    let cluster = Cluster::up(1, 6, Config::new(2, 1)).await;
    let old = &cluster.running[&cluster.leader()];
    let leadership = old.lead().await;
    cluster.network.cut(cluster.leader());
    cluster.write("second").await.unwrap();
    assert!(leadership.lost().now_or_never().is_none(), "it has not noticed yet");
    let (read, written) = tokio::join!(old.tables(within(3)), leadership.propose(create_table("stale")));
    assert!(matches!((read, written), (Err(Error::Unavailable(_)), Err(Error::Unavailable(_)))));
    assert!(cluster.running[&cluster.leader()].lead().await.term() > leadership.term());

    cluster.nodes().into_iter().for_each(|node| cluster.network.heal(node));
    assert_eq!(old.tables(within(5)).await.unwrap().len(), 2);
    assert!(leadership.propose(create_table("stale")).await.is_err());
    assert_eq!(cluster.tables().await.unwrap(), ["first", "second"]);
}

#[tokio::test(start_paused = true)]
async fn neither_loss_nor_a_returning_voter_causes_an_election() {
    let cluster = Cluster::up(2, 13, Config::new(12, 1)).await;
    let leadership = cluster.running[&cluster.leader()].lead().await;
    let (delay, jitter) = (Duration::from_millis(1), Duration::from_millis(5));
    cluster.network.set_conditions(Conditions { loss: 0.1, delay, jitter, ..Conditions::default() });
    for (round, follower) in cluster.with_role(Role::Follower).into_iter().take(12).enumerate() {
        cluster.network.cut(follower);
        cluster.write(&round.to_string()).await.unwrap();
        wait(5).await;
        cluster.network.heal(follower);
    }
    assert!(leadership.lost().now_or_never().is_none());
}

#[tokio::test(start_paused = true)]
async fn a_leader_can_hand_over() {
    let cluster = Cluster::up(1, 5, Config::new(2, 1)).await;
    let old = cluster.leader();
    cluster.running[&old].lead().await.step_down().await;
    sleep(Duration::from_millis(300)).await;
    assert_ne!(cluster.leader(), old);
    cluster.write("second").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn without_a_majority_the_error_names_the_missing_voters() {
    let mut cluster = Cluster::up(1, 4, Config::new(1, 1)).await;
    cluster.crash(&cluster.nodes()[..2]);
    let error = cluster.write("second").await.unwrap_err();
    assert_eq!(error.to_string(), "the cluster has no leader: 2 of 3 voters are away (n000, n001)");
}

/// In simulated time, like all of these.
#[tokio::test(start_paused = true)]
async fn an_election_takes_half_a_second_and_ten_syncs_at_most() {
    for (seed, (least, most)) in (0..12).zip([(10, 100), (10, 500), (300, 300), (1_000, 1_000)].into_iter().cycle()) {
        let mut cluster = Cluster::up(2, 15, Config::new(12, seed)).await;
        cluster.set_sync_ms(least, most);
        let limit = Duration::from_millis(500 + 10 * (least + most) / 2);
        cluster.crash(&cluster.nodes());
        cluster.start(&cluster.nodes());
        cluster.client().propose(create_table("second"), Instant::now() + 2 * limit).await.unwrap();
        wait(10).await;
        cluster.lose_leader_and(if seed % 8 < 4 { 0 } else { 11 }, seed);
        cluster.client().propose(create_table("third"), Instant::now() + limit).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_thin_or_lossy_link_is_slow_and_keeps_its_leader() {
    for (mbps, loss) in [(1, 0.0), (2, 0.01), (20, 0.35)] {
        let cluster = Cluster::with_rate(2, 25, Config::new(12, 1), mbps * 1_000_000).founded().await;
        cluster.network.set_conditions(Conditions { loss, ..Conditions::default() });
        let leadership = cluster.running[&cluster.leader()].lead().await;
        let set = |node: &NodeId| {
            let (name, value) = (node.to_string(), vec![0; 2_000]);
            Command::SetSetting { name, replaces_version: 0, value, by: Stamp::default() }
        };
        let burst = cluster.running.iter().map(|(node, catalog)| catalog.propose(set(node), within(600)));
        assert!(join_all(burst).await.iter().all(Result::is_ok), "{mbps} Mbit/s");
        wait(60).await;
        assert!(leadership.lost().now_or_never().is_none(), "{mbps} Mbit/s changed its leader");
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_keeps_stalling_is_given_more_time() {
    let cluster = Cluster::up(1, 6, Config::new(2, 1)).await;
    let (leader, leadership) = (cluster.leader(), cluster.running[&cluster.leader()].lead().await);
    for stall_ms in [200, 300, 400, 550, 700, 700] {
        cluster.network.pause(leader);
        sleep(Duration::from_millis(stall_ms)).await;
        cluster.network.resume(leader);
        wait(1).await;
    }
    assert!(leadership.lost().now_or_never().is_none());
}

#[tokio::test(start_paused = true)]
async fn patient_voters_do_not_wait_for_a_box_that_is_up_and_no_longer_leads() {
    let mut cluster = Cluster::up(1, 6, Config::new(2, 1)).await;
    for follower in cluster.with_role(Role::Follower) {
        cluster.network.cut(follower);
        wait(3).await;
        cluster.network.heal(follower);
        wait(2).await;
    }
    let leader = [cluster.leader()];
    cluster.crash(&leader);
    cluster.start(&leader);
    assert_eq!(cluster.client().propose(create_table("second"), within(2)).await, Ok(Applied::Changed));
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_can_send_but_not_hear_is_replaced() {
    let cluster = Cluster::up(1, 6, Config::new(2, 1)).await;
    cluster.network.deafen(cluster.leader());
    assert_eq!(cluster.client().propose(create_table("second"), within(2)).await, Ok(Applied::Changed));
}

#[tokio::test(start_paused = true)]
async fn a_log_is_founded_through_many_boxes_at_once_on_slow_flash_and_under_heavy_loss() {
    for seed in 0..4 {
        let mut cluster = Cluster::with_rate(2, 15, Config::new(12, seed), 20_000_000);
        cluster.network.set_conditions(Conditions { loss: 0.35, ..Conditions::default() });
        cluster.set_sync_ms(10, 500);
        cluster.start(&cluster.nodes());
        let found = async |(turn, catalog): (u32, &Catalog)| {
            sleep(Duration::from_millis(200) * turn).await;
            catalog.found(Some(1), within(10)).await
        };
        assert!(join_all((0..16).zip(cluster.running.values()).map(found)).await[0].is_ok(), "seed {seed}");
        cluster.write("first").await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn many_reads_leave_most_of_a_thin_link_free() {
    let cluster = Cluster::with_rate(2, 15, Config::new(12, 1), 5_000_000).founded().await;
    let segment = cluster.network.grid().segment_of(cluster.leader()).unwrap();
    let before = cluster.network.traffic(segment).bytes;
    let read = async |turn: u32| {
        sleep(Duration::from_millis(5) * turn).await;
        cluster.running[&cluster.leader()].tables(within(1)).await.unwrap();
    };
    join_all((0..2_000).map(read)).await;
    let bytes = cluster.network.traffic(segment).bytes - before;
    assert!(bytes < 10 * 5_000_000 / 8 / 2, "ten seconds of reads took {bytes} bytes");
}

#[tokio::test(start_paused = true)]
async fn a_leader_hands_over_if_its_own_port_is_slow_and_not_if_all_are() {
    // With a segment for each box, an uplink is a port.
    let cluster = Cluster::up(6, 1, Config::new(2, 1)).await;
    let (lead, _writers) = (cluster.running[&cluster.leader()].lead().await, cluster.keep_writing());
    cluster.network.set_conditions(Conditions { delay: Duration::from_millis(80), ..Conditions::default() });
    wait(60).await;
    assert!(lead.lost().now_or_never().is_none());
    cluster.network.set_uplink_rate(cluster.segment_of_leader(), Some(256_000));
    wait(30).await;
    assert!(lead.lost().now_or_never().is_some());
    cluster.write("second").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_port_loses_long_frames_gives_up_the_lead() {
    let cluster = Cluster::up(1, 6, Config::new(2, 1)).await;
    let (leader, name) =
        (cluster.leader(), String::from_iter((0..40u8).map(|it| xorcast_model::Digest::of(&[it]).to_string())));
    let lead = cluster.running[&leader].lead().await;
    cluster.network.set_cable_of(leader, xorcast_net::sim::Cable { loss: 0.0, mtu: 500 });
    let long_entry = lead.propose(xorcast_catalog::Command::Cancel { job: name, by: Default::default() });
    _ = tokio::join!(tokio::time::timeout(Duration::from_secs(20), long_entry), wait(20));
    assert!(lead.lost().now_or_never().is_some());
    assert_ne!(cluster.leader(), leader);
}

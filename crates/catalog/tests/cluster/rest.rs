//! A leader rests while no work is due. All times are simulated.

use std::time::Duration;

use futures::FutureExt;
use tokio::time::{Instant, sleep};
use xorcast_catalog::{Leadership, Role};

use crate::harness::*;
use crate::strikes::*;

const SITE: Site = Site { segments: 5, boxes_per_segment: 5, s: 12, has_field_links: false };

async fn at_rest(site: Site, seed: u64) -> (Cluster, Leadership) {
    let cluster = site.up(seed).await;
    let lead = cluster.running[&cluster.leader()].lead().await;
    lead.allow_rest(true);
    sleep(Duration::from_millis(4_000 + seed * 130)).await;
    (cluster, lead)
}

#[tokio::test(start_paused = true)]
async fn a_resting_leader_takes_little_air_and_serves_as_promptly() {
    for has_field_links in [false, true] {
        let (cluster, lead) = at_rest(Site { has_field_links, ..SITE }, 0).await;
        let bytes_in_10_s = async || {
            let before = cluster.network.traffic(cluster.segment_of_leader()).bytes;
            wait(10).await;
            cluster.network.traffic(cluster.segment_of_leader()).bytes - before
        };
        let resting = bytes_in_10_s().await;
        for _ in 0..40 {
            let began = Instant::now();
            lead.confirm().await.unwrap();
            assert!(began.elapsed() < Duration::from_millis(300));
        }
        wait(5).await;
        cluster.write("second").await.unwrap();
        wait(5).await;
        let resting = resting.max(bytes_in_10_s().await);
        lead.allow_rest(false);
        let awake = bytes_in_10_s().await;
        assert!(4 * resting < awake, "{resting} {awake}");
        assert!(lead.lost().now_or_never().is_none());
    }
}

#[tokio::test(start_paused = true)]
async fn a_strike_costs_about_a_second_at_rest_and_no_more_than_ever_once_work_is_due() {
    for seed in 0..9 {
        for (waking, limit_ms) in [("none", 1_200), ("word", 600), ("write", 600)] {
            let (mut cluster, lead) = at_rest(SITE, seed).await;
            lead.allow_rest(waking != "word");
            if waking == "write" {
                cluster.write("second").await.unwrap();
            }
            sleep(Duration::from_millis(20)).await;
            let leader = cluster.leader();
            cluster.lose_leader_and(0, seed);
            let found = cluster.succession(|it| it == leader).await;
            assert!(found.terms == 1 && found.took.as_millis() < limit_ms, "seed {seed}, {waking}: {found:?}");
            cluster.crash(&cluster.nodes());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_resting_leader_takes_a_voter_back_and_steps_down_when_it_is_cut_off() {
    let (mut cluster, lead) = at_rest(SITE, 0).await;
    let voter = cluster.with_role(Role::Follower)[0];
    cluster.crash(&[voter]);
    cluster.write("second").await.unwrap();
    wait(5).await;
    cluster.start(&[voter]);
    wait(3).await;
    assert_eq!(cluster.running[&voter].status().role, Role::Follower);
    wait(5).await;
    assert!(lead.lost().now_or_never().is_none());
    cluster.network.partition(&[cluster.leader()]);
    wait(3).await;
    assert!(lead.lost().now_or_never().is_some());
}

//! Under which cluster version a log starts, and that its rules follow the version.

use xorcast_catalog::{Config, Rules};

use crate::harness::*;
use crate::identity::VOTERS;

/// Only the voters know version 2.
async fn half_upgraded() -> Cluster {
    let mut cluster = Cluster::new(1, 7, Config::new(1, 1));
    cluster.config.release.cluster_versions = 1..=1;
    cluster.start(&cluster.nodes()[3..]);
    cluster.config.release.cluster_versions = 1..=2;
    cluster.start(&VOTERS);
    cluster.client().found(None, within(60)).await.unwrap();
    cluster.write("first").await.unwrap();
    wait(5).await;
    cluster
}

async fn restart_all(cluster: &mut Cluster) {
    cluster.crash(&cluster.nodes());
    cluster.start(&cluster.nodes());
    wait(20).await;
}

async fn assert_rules(cluster: &Cluster, rules: Rules) {
    wait(10).await;
    let lead = cluster.running[&cluster.leader()].lead().await;
    assert_eq!(lead.state(|state| state.rules()), rules);
    assert!(cluster.running.values().all(|catalog| catalog.rules() == rules));
}

#[tokio::test(start_paused = true)]
async fn a_new_grid_has_the_newest_rules_at_once() {
    assert_rules(&Cluster::up(1, 7, Config::new(1, 1)).await, Rules::V4).await;
}

#[tokio::test(start_paused = true)]
async fn neither_a_founding_nor_a_recovery_finalizes_an_upgrade() {
    let mut cluster = half_upgraded().await;
    assert_rules(&cluster, Rules::V1).await;
    restart_all(&mut cluster).await;
    assert_rules(&cluster, Rules::V1).await;
    cluster.reimage(&VOTERS, None);
    cluster.client().force_recovery(within(60)).await.unwrap();
    assert_rules(&cluster, Rules::V1).await;

    cluster.client().upgrade(2, within(10)).await.unwrap();
    assert_rules(&cluster, Rules::V2).await;
    restart_all(&mut cluster).await;
    assert_rules(&cluster, Rules::V2).await;
}

#[tokio::test(start_paused = true)]
async fn a_recovery_that_loses_the_finalizing_has_its_rules_all_the_same() {
    let mut cluster = Cluster::new(1, 7, Config::new(1, 1));
    cluster.config.release.cluster_versions = 1..=2;
    cluster.start(&cluster.nodes());
    cluster.client().found(None, within(60)).await.unwrap();
    cluster.write("first").await.unwrap();
    cluster.config.release.cluster_versions = 1..=3;
    restart_all(&mut cluster).await;
    let images = cluster.images();
    cluster.client().upgrade(3, within(10)).await.unwrap();
    cluster.write("lost").await.unwrap();
    assert_rules(&cluster, Rules::V3).await;

    cluster.reimage(&VOTERS, Some(&images));
    wait(20).await;
    cluster.client().force_recovery(within(60)).await.unwrap();
    assert_rules(&cluster, Rules::V3).await;
    assert!(cluster.client().unconfirmed_tables(within(10)).await.unwrap().keys().eq(["first"]));
}

//! When a forced recovery must doubt the job IDs that it does not know.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use xorcast_catalog::{Config, GridClock, Role};

use crate::harness::*;
use crate::identity::VOTERS;

impl Cluster {
    fn give_clocks(&self) -> Arc<GridClock> {
        let clock: Arc<GridClock> = Arc::new(|| async { 1_000 }.boxed());
        self.running.values().for_each(|it| it.tell_time_by(&clock));
        clock
    }

    async fn doubts_ids(&self) -> bool {
        self.client().ids_unknown_until(within(200)).await.unwrap().is_some()
    }

    async fn wipe_the_others_in_turn(&mut self) {
        for node in &self.nodes()[3..] {
            self.reimage(&[*node], None);
            wait(10).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn boxes_that_got_their_disks_after_the_recovered_log_ends_vouch_for_no_ids() {
    for (log, is_doubted) in [(None, true), (Some(0), true), (Some(1), false)] {
        let mut cluster = Cluster::of_eight().await;
        let mut images = vec![cluster.images()];
        cluster.commit("job", "first").await;
        cluster.wipe_the_others_in_turn().await;
        images.push(cluster.images());
        cluster.commit("later", "later").await;
        cluster.reimage(&VOTERS, log.map(|it: usize| &images[it]));
        let _clock = cluster.give_clocks();
        wait(1).await;
        cluster.force().await;
        assert_eq!(cluster.doubts_ids().await, is_doubted, "{log:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn boxes_that_witnessed_the_founding_vouch_for_every_id() {
    let mut cluster = Cluster::new(1, 8, Config::new(1, 1));
    cluster.start(&cluster.nodes());
    cluster.client().found(None, within(10)).await.unwrap();
    wait(1).await;
    cluster.commit("job", "first").await;
    cluster.reimage(&VOTERS, None);
    let _clock = cluster.give_clocks();
    wait(1).await;
    cluster.force().await;
    assert!(!cluster.doubts_ids().await);
}

#[tokio::test(start_paused = true)]
async fn a_witness_still_vouches_after_its_file_is_rewritten() {
    let mut cluster = Cluster::of_eight().await;
    let images = cluster.images();
    cluster.commit("job", "first").await;
    for disk in cluster.disks.values() {
        disk.mount().append("catalog/witness", "torn".into()).await.unwrap();
        disk.mount().sync("catalog/witness").await.unwrap();
    }
    cluster.restart_at(200_000_000);
    cluster.commit("later", "later").await;
    cluster.restart_at(200_000_000);
    cluster.reimage(&VOTERS, Some(&images));
    let _clock = cluster.give_clocks();
    wait(1).await;
    cluster.force().await;
    assert!(!cluster.doubts_ids().await);
}

#[tokio::test(start_paused = true)]
async fn ids_are_doubted_whenever_the_leader_of_the_recovery_restarts() {
    for after_ms in (0..200).step_by(5) {
        let mut cluster = Cluster::of_eight().await;
        cluster.commit("job", "first").await;
        cluster.wipe_the_others_in_turn().await;
        cluster.reimage(&VOTERS, None);
        cluster.disks[&cluster.nodes()[5]].set_sync_latency(Duration::from_millis(150));
        let _clock = cluster.give_clocks();
        wait(1).await;
        cluster.force().await;
        while cluster.with_role(Role::Leader).is_empty() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        tokio::time::sleep(Duration::from_millis(after_ms)).await;
        let leader = [cluster.leader()];
        cluster.crash(&leader);
        cluster.start(&leader);
        let _clock = cluster.give_clocks();
        wait(10).await;
        cluster.force().await;
        assert!(cluster.doubts_ids().await, "after {after_ms} ms");
    }
}

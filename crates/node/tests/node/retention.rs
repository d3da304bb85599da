//! When input expires, and what stays.

use std::time::Duration;

use tokio::time::sleep;
use xorcast_catalog::input;
use xorcast_model::{Grid, NodeId};
use xorcast_node::api::{SetRetention, Submit};
use xorcast_node::{ErrorKind, Node};

use crate::site::*;

#[tokio::test(start_paused = true)]
async fn input_does_not_expire_while_its_window_waits_for_its_turn() {
    let site = Site::small().await;
    for index in -6..0 {
        site.deliver(0..5, index).await;
    }
    site.cpus.iter().for_each(|cpu| cpu.set_simulated_cost(Duration::from_millis(300)));
    site.schedule(-6).await;
    site.propose(input::Command::SetRetention { table: "t".into(), retention_s: Some(1), by: Default::default() })
        .await;
    let oldest = site.job(-6, "", 300).await;
    assert!(oldest.submitted_unix_ms > CLOSE_UNIX_MS - LEAD_MS + 10_000, "it waited through two rounds of expiry");
    site.assert_output(&oldest, 0..5).await;
    sleep(Duration::from_secs(15)).await;
    assert!(site.nodes[0].windows("t", 10).await.unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn input_does_not_expire_while_its_final_result_waits_for_a_segment() {
    let site = Site::start(Grid::uniform(3, 5), 2, |_| 0).await;
    site.deliver(0..14, -1).await;
    site.schedule(-1).await;
    assert!(site.job(-1, "", 30).await.provisional);
    site.nodes[0].remove_schedule("test", "s".into()).await.unwrap();
    site.deliver(14..15, -1).await;
    (10..15).for_each(|node| site.network.cut(NodeId(node)));
    sleep(Duration::from_secs(5)).await;
    site.schedule(-1).await;
    site.propose(input::Command::SetRetention { table: "t".into(), retention_s: Some(1), by: Default::default() })
        .await;
    sleep(Duration::from_secs(30)).await;
    (10..15).for_each(|node| site.network.heal(NodeId(node)));
    site.assert_output(&site.job(-1, ".2", 30).await, 0..15).await;
}

#[tokio::test(start_paused = true)]
async fn input_expires_but_results_stay_and_a_straggler_cannot_replace_them() {
    let site = Site::small().await;
    site.deliver(0..5, -1).await;
    site.schedule(-1).await;
    let job = site.job(-1, "", 30).await;
    let retention = |retention_s| site.nodes[0].set_retention("test", SetRetention { table: "t".into(), retention_s });
    assert_eq!(retention(60).await.unwrap_err().kind, ErrorKind::Invalid);
    site.propose(input::Command::SetRetention { table: "t".into(), retention_s: Some(60), by: Default::default() })
        .await;
    let packs = || site.nodes.iter().map(|node| node.vault.packs().len()).sum::<usize>();
    sleep(Duration::from_secs(50)).await;
    assert!(site.nodes[0].windows("t", 10).await.unwrap()[0].input.files == 5 && packs() > 20);
    sleep(Duration::from_secs(250)).await;
    assert!(site.nodes[0].windows("t", 10).await.unwrap().is_empty() && packs() < 20);
    assert_eq!(site.nodes[0].job_input("test", &job.job_id).await.unwrap_err().kind, ErrorKind::NotNow);

    site.ingest(1, -1, "straggler").await;
    let late =
        Submit { job_id: "late".into(), sql: "sort t".into(), windows: job.windows.clone(), ..Submit::default() };
    assert!(site.nodes[0].submit("test", late).await.unwrap_err().message.contains("expired"));
    sleep(Duration::from_secs(40)).await;
    assert_eq!(site.nodes[0].result("s", None, true).await.unwrap().job.job_id, job.job_id);
    site.assert_output(&job, 0..5).await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_with_a_wild_clock_neither_expires_input_nor_runs_early() {
    let mut led = false;
    for wild in 0..5 {
        let site = Site::start(Grid::uniform(1, 5), 2, |id| if id == wild { 3 * YEAR_MS } else { 0 }).await;
        led |= *site.nodes[0].catalog.leader().borrow() == Some(NodeId(wild));
        site.schedule(0).await;
        site.deliver(0..5, 0).await;
        let job = site.job(0, "", 30).await;
        assert!((0..500).contains(&started_after_close_ms(&job)), "{job:?}");
        site.assert_output(&job, 0..5).await;
        site.nodes.iter().for_each(Node::shut_down);
    }
    assert!(led);
}

#[tokio::test(start_paused = true)]
async fn a_window_waits_past_its_retention_for_a_source_that_owes_it() {
    let site = Site::small().await;
    site.propose(input::Command::SetRetention { table: "t".into(), retention_s: Some(10), by: Default::default() })
        .await;
    site.deliver(0..4, -1).await;
    site.schedule(-1).await;
    assert!(site.job(-1, "", 10).await.provisional);
    site.until_after_close(60_000).await;
    site.deliver(4..5, -1).await;
    site.until_after_close(120_000).await;
    site.assert_output(&site.nodes[1].result("s", Some(window(-1)), false).await.unwrap().job, 0..5).await;
    assert_eq!(site.nodes[0].windows("t", 9).await.unwrap().len(), 0);
}

#[tokio::test(start_paused = true)]
async fn what_an_island_would_know_of_a_window_goes_when_its_input_expires() {
    let site = Site::small().await;
    site.deliver(0..5, -1).await;
    site.schedule(-1).await;
    site.propose(input::Command::SetRetention { table: "t".into(), retention_s: Some(60), by: Default::default() })
        .await;
    // This one waits for its last source, so it outlives its retention.
    site.deliver(0..4, 0).await;
    for (wait_s, windows) in [(30, 2), (180, 1)] {
        sleep(Duration::from_secs(wait_s)).await;
        let kept = site.nodes[0].windows("t", 10).await.unwrap();
        assert_eq!(kept.iter().filter(|it| it.input.files > 0).count(), windows);
        for node in &site.nodes {
            assert_eq!(node.live.disk.list("live-notes").await.unwrap().len(), windows);
        }
    }
}

//! When a window gets its first job, and who hears of the result. Windows last 900 s.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use xorcast_model::NodeId;
use xorcast_node::ErrorKind;
use xorcast_node::api::{JobState, ResultQuery};

use crate::ingest;
use crate::site::*;

#[tokio::test(start_paused = true)]
async fn a_window_that_every_box_has_vouched_for_runs_at_its_close_and_once() {
    let site = Site::small().await;
    site.schedule(0).await;
    site.deliver(0..5, 0).await;
    let job = site.job(0, "", 30).await;
    assert!((0..500).contains(&started_after_close_ms(&job)) && !job.provisional, "{job:?}");
    site.assert_output(&job, 0..5).await;
    site.network.cut(site.nodes[0].catalog.leader().borrow().unwrap());
    sleep(Duration::from_secs(30)).await;
    let listings = join_all(site.nodes.iter().map(|node| node.jobs(None, 10))).await;
    assert!(listings.iter().flatten().map(Vec::len).eq([1; 4]));
}

#[tokio::test(start_paused = true)]
async fn a_late_box_gets_its_grace_and_then_a_new_result() {
    let site = Site::small().await;
    site.deliver(0..5, -1).await;
    site.schedule(-1).await;
    site.deliver(0..4, 0).await;
    let first = site.job(0, "", 30).await;
    assert!((3_000..3_500).contains(&started_after_close_ms(&first)), "{first:?}");
    assert_eq!((first.provisional, &first.missing_boxes[..]), (true, &["n004".to_owned()][..]));
    let expected = [("0", 0.0), ("1", 0.0), ("100", 0.2), ("2", 0.0), ("3", 0.0), ("4", 1.0)];
    assert_eq!(site.shares().await, expected.map(|(key, share)| (key.to_owned(), Some(share))));
    assert_eq!(site.nodes[1].result("s", None, false).await.unwrap().job.windows, [window(-1).to_string()]);
    assert_eq!(site.nodes[1].result("s", Some(window(0)), false).await.unwrap_err().kind, ErrorKind::NotNow);

    site.deliver(4..5, 0).await;
    let second = site.job(0, ".2", 5).await;
    assert_eq!(site.nodes[1].result("s", None, false).await.unwrap().job.job_id, second.job_id);
    site.assert_output(&second, 0..5).await;
    site.assert_output(&first, 0..4).await;

    // A correction to an older window makes a new result there, which is not the newest.
    site.ingest(2, -1, "correction").await;
    site.assert_output(&site.job(-1, ".2", 10).await, (0..5).chain([2])).await;
    assert_eq!(site.nodes[1].result("s", None, true).await.unwrap().job.job_id, second.job_id);
}

#[tokio::test(start_paused = true)]
async fn a_box_that_is_down_is_not_waited_for_nor_judged_by_windows_that_lacked_it() {
    let site = Site::small().await;
    site.nodes[4].shut_down();
    site.deliver(0..4, -1).await;
    site.schedule(-1).await;
    site.deliver(0..4, 0).await;
    let job = site.job(0, "", 30).await;
    assert!((0..500).contains(&started_after_close_ms(&job)) && job.provisional, "{job:?}");
    assert_eq!(site.shares().await.into_iter().map(|(_, share)| share).collect::<Vec<_>>(), [None; 5]);
}

#[tokio::test(start_paused = true)]
async fn missed_windows_are_caught_up_newest_first() {
    let site = Site::small().await;
    for index in -5..0 {
        site.deliver(0..5, index).await;
    }
    site.schedule(-4).await;
    site.job(-4, "", 30).await;
    let jobs = site.nodes[0].jobs(None, 10).await.unwrap();
    assert!(jobs.iter().map(|job| job.windows[0].clone()).eq((-4..0).map(|index| window(index).to_string())));
}

#[tokio::test(start_paused = true)]
async fn no_grace_is_spent_on_a_box_whose_named_files_are_all_in() {
    let site = Site::small().await;
    site.schedule(0).await;
    site.deliver(0..5, 0).await;
    ingest(&site.nodes[2], window(0), "unnamed", &[(7, 3)]).await.unwrap();
    let job = site.job(0, "", 30).await;
    assert!((0..500).contains(&started_after_close_ms(&job)) && job.provisional, "{job:?}");
}

#[tokio::test(start_paused = true)]
async fn a_reader_is_woken_by_the_commit_even_under_another_leader() {
    let site = Site::small().await;
    site.deliver(0..5, -1).await;
    site.schedule(-1).await;
    site.deliver(0..5, 0).await;
    let after = Some(site.job(-1, "", 5).await.job_id);
    let leader = site.nodes[0].catalog.leader().borrow().unwrap();
    let reader = &site.nodes[usize::from(leader.0 == 0)];
    let query = |wait_ms| ResultQuery { schedule: "s".into(), after: after.clone(), wait_ms, ..Default::default() };
    assert_eq!(reader.await_result(&query(1_000)).await.unwrap_err().kind, ErrorKind::NotNow);
    let (query, cut) = (query(60_000), async {
        site.until_after_close(-8_000).await;
        site.network.cut(leader);
    });
    let job = tokio::join!(reader.await_result(&query), cut).0.unwrap().job;
    let woken_unix_ms = CLOSE_UNIX_MS - LEAD_MS + site.started.elapsed().as_millis() as i64;
    assert_eq!(job.windows, [window(0).to_string()]);
    assert!(woken_unix_ms - job.ended_unix_ms.unwrap() < 30, "{woken_unix_ms}: {job:?}");
}

#[tokio::test(start_paused = true)]
async fn a_job_that_removal_cancelled_runs_when_its_schedule_is_made_again() {
    let site = Site::small().await;
    site.deliver(0..5, -1).await;
    site.cpus.iter().for_each(|cpu| cpu.set_simulated_costs(Duration::ZERO, Duration::from_secs(2)));
    site.schedule(-1).await;
    sleep(Duration::from_secs(1)).await;
    site.nodes[1].remove_schedule("test", "s".into()).await.unwrap();
    assert_eq!(site.job(-1, "", 0).await.state, JobState::Cancelled);
    site.schedule(-1).await;
    site.assert_output(&site.job(-1, ".2", 30).await, 0..5).await;
}

#[tokio::test(start_paused = true)]
async fn the_grace_lasts_while_named_files_flow_in() {
    let site = Site::small().await;
    site.schedule(0).await;
    for node in 0..5 {
        site.vouch(node, 0, &rows(node)).await;
    }
    for node in 0..5 {
        site.until_after_close(2_000 * (node as i64 + 1)).await;
        site.ingest(node, 0, "a").await;
    }
    site.assert_output(&site.job(0, "", 1).await, 0..5).await;
}

#[tokio::test(start_paused = true)]
async fn no_grace_is_spent_on_a_box_that_is_up_but_slow() {
    let site = Site::small().await;
    site.schedule(0).await;
    let slow = if *site.nodes[0].catalog.leader().borrow() == Some(NodeId(4)) { 3 } else { 4 };
    site.deliver(0..slow, 0).await;
    site.deliver(slow + 1..5, 0).await;
    site.until_after_close(-1_000).await;
    for _ in 0..15 {
        site.network.pause(NodeId(slow as u16));
        sleep(Duration::from_millis(250)).await;
        assert!(site.nodes[0].link.is_up(NodeId(slow as u16)));
        site.network.resume(NodeId(slow as u16));
        sleep(Duration::from_millis(50)).await;
    }
    let job = site.job(0, "", 30).await;
    assert!((0..1_000).contains(&started_after_close_ms(&job)) && job.provisional, "{job:?}");
}

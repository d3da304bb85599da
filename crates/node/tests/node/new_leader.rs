//! A close that finds the grid late, or between two leaders, costs no work twice.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use xorcast_model::{Grid, NodeId};
use xorcast_net::Service;
use xorcast_node::api::{Job, JobState};

use crate::site::*;

const AUDIT: Service = Service(36);
/// A job's first calls.
const PREPARING: [Service; 2] = [Service(48), Service(49)];

fn leader(site: &Site) -> usize {
    site.nodes[0].catalog.status().leader.unwrap().0.into()
}

fn slow_down(site: &Site, seconds: u64) {
    site.cpus.iter().for_each(|cpu| cpu.set_simulated_costs(Duration::ZERO, Duration::from_secs(seconds)));
}

/// The window's two jobs, if each piece of work takes so long, and the last receipt comes so long after the close.
async fn jobs_with_a_late_receipt(work_s: u64, receipt_ms: i64) -> (Job, Job) {
    let site = Site::small().await;
    site.schedule(0).await;
    site.deliver(0..4, 0).await;
    site.ingest(4, 0, "a").await;
    slow_down(&site, work_s);
    site.until_after_close(receipt_ms).await;
    site.vouch(4, 0, &rows(4)).await;
    let (second, first) = (site.job(0, ".2", 300).await, site.job(0, "", 0).await);
    assert!(first.provisional && !second.provisional && second.ended_unix_ms >= first.ended_unix_ms, "{second:?}");
    assert!(started_after_close_ms(&second) < receipt_ms + 500, "{second:?}");
    site.assert_output(&second, 0..5).await;
    (first, second)
}

#[tokio::test(start_paused = true)]
async fn a_first_job_yields_to_the_final_one() {
    let (first, second) = jobs_with_a_late_receipt(4, 3_500).await;
    assert_eq!((first.state, second.counts.get("suspensions")), (JobState::Cancelled, None));
}

/// The first job is never suspended, and takes no longer than alone. The final one makes way once, and goes on when that has ended.
async fn assert_first_job_goes_on(receipt_ms: i64) {
    let (first, second) = jobs_with_a_late_receipt(25, receipt_ms).await;
    assert_eq!((first.state, first.counts.get("suspensions")), (JobState::Committed, None));
    assert_eq!(second.counts.get("suspensions"), Some(&1));
    let (alone_ms, [first_end, second_end]) = (3 * 25_000 + 500, [&first, &second].map(|it| it.ended_unix_ms.unwrap()));
    assert!(first_end - first.submitted_unix_ms < alone_ms, "{first:?}");
    assert!(second_end - first_end < alone_ms, "{second:?}");
}

#[tokio::test(start_paused = true)]
async fn a_first_job_does_not_yield_once_half_of_the_deadline_has_gone() {
    assert_first_job_goes_on(31_000).await;
}

#[tokio::test(start_paused = true)]
async fn after_the_cut_off_a_final_job_starts_at_once_and_a_long_first_job_goes_on() {
    assert_first_job_goes_on(45_000).await;
}

#[tokio::test(start_paused = true)]
async fn a_final_job_does_not_wait_behind_the_first_and_nothing_commits_after_it() {
    let site = Site::small().await;
    site.schedule(0).await;
    site.deliver(0..4, 0).await;
    site.ingest(4, 0, "a").await;
    site.until_after_close(2_500).await;
    let until = Instant::now() + Duration::from_millis(1_500);
    for node in site.network.grid().nodes() {
        site.network.intercept(node, |service, handler| {
            Arc::new(move |from, request| {
                let (handler, is_held) = (handler.clone(), PREPARING.contains(&service) && Instant::now() < until);
                sleep(Duration::from_secs(if is_held { 20 } else { 0 })).then(move |()| handler(from, request)).boxed()
            })
        });
    }
    site.until_after_close(4_000).await;
    site.vouch(4, 0, &rows(4)).await;
    let second = site.job(0, ".2", 2).await;
    assert_eq!((second.state, second.provisional), (JobState::Committed, false));
    site.assert_output(&second, 0..5).await;
    assert_eq!(site.job(0, "", 0).await.state, JobState::Cancelled);
}

/// At a close every box is short of processor time, and says so when it is pinged.
#[tokio::test(start_paused = true)]
async fn a_slow_box_is_waited_for_while_it_delivers() {
    let site = Site::small().await;
    site.schedule(0).await;
    let slow = if leader(&site) == 4 { 3 } else { 4 };
    site.deliver(0..slow, 0).await;
    site.deliver(slow + 1..5, 0).await;
    site.until_after_close(-100).await;
    site.cpus[slow].set_simulated_costs(Duration::ZERO, Duration::from_secs(2));
    let stalls = async {
        for _ in 0..15 {
            site.network.pause(NodeId(slow as u16));
            sleep(Duration::from_millis(250)).await;
            site.network.resume(NodeId(slow as u16));
            sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::join!(site.deliver(slow..slow + 1, 0), stalls);
    let first = site.job(0, "", 60).await;
    assert!(!first.provisional && started_after_close_ms(&first) > 2_000, "{first:?}");
}

/// The grid has no leader from just before the close until its grace is over.
async fn without_a_leader_at_the_close() -> Site {
    let site = Site::small().await;
    site.schedule(0).await;
    site.deliver(0..4, 0).await;
    site.until_after_close(-500).await;
    site.network.grid().nodes().for_each(|node| site.network.cut(node));
    site.until_after_close(6_000).await;
    site.network.grid().nodes().for_each(|node| site.network.heal(node));
    site.nodes[0].catalog.position(Instant::now() + Duration::from_secs(30)).await.unwrap();
    site
}

#[tokio::test(start_paused = true)]
async fn files_that_waited_for_a_leader_get_their_grace() {
    let site = without_a_leader_at_the_close().await;
    sleep(Duration::from_secs(1)).await;
    site.deliver(4..5, 0).await;
    let first = site.job(0, "", 30).await;
    assert!(!first.provisional, "{first:?}");
    site.assert_output(&first, 0..5).await;
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_waits_no_longer_than_the_grace_for_files_that_do_not_come() {
    let site = without_a_leader_at_the_close().await;
    assert!(site.job(0, "", 4).await.provisional);
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_surveys_once_the_job_that_it_found_has_committed() {
    let site = Site::start(Grid::uniform(1, 7), 2, |_| 0).await;
    site.deliver(0..7, -5).await;
    site.schedule(0).await;
    site.deliver(0..7, 0).await;
    site.until_after_close(-100).await;
    slow_down(&site, 4);
    site.until_after_close(500).await;
    let questions = Arc::new(Mutex::new(Vec::new()));
    for node in site.network.grid().nodes() {
        site.network.intercept(node, |service, handler| {
            let questions = questions.clone();
            Arc::new(move |from, request| {
                questions.lock().extend((service == AUDIT).then(Instant::now));
                handler(from, request)
            })
        });
    }
    site.nodes[leader(&site)].catalog.lead().await.step_down().await;
    sleep(Duration::from_secs(3)).await;
    assert_eq!(site.nodes[0].jobs(None, 1).await.unwrap()[0].state, JobState::Running);
    assert_eq!(questions.lock().len(), 0);
    site.job(0, "", 30).await;
    sleep(Duration::from_secs(2)).await;
    assert!(site.nodes[leader(&site)].metrics().await.unwrap().contains("xorcast_copies_confirmed 1"));
}

#[tokio::test(start_paused = true)]
async fn a_recovery_that_nobody_waits_for_any_more_does_not_begin() {
    let site = Site::small().await;
    site.network.grid().nodes().for_each(|node| site.network.cut(node));
    sleep(Duration::from_secs(3)).await;
    assert!(timeout(Duration::from_secs(2), site.nodes[0].recover("test")).await.is_err());
    site.network.grid().nodes().for_each(|node| site.network.heal(node));
    sleep(Duration::from_secs(15)).await;
    let audit = site.nodes[0].audit(None, 10).await.unwrap();
    assert!(site.nodes[0].catalog.epoch() == 0 && audit.iter().all(|it| !it.what.contains("recovery")), "{audit:?}");
}

//! Queries and further schedules that reduce the rows which another's rounds keep.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use xorcast_model::*;

use crate::cluster::*;
use crate::open::*;

#[tokio::test(start_paused = true)]
async fn other_queries_reduce_the_kept_rows_and_leave_them_as_they_were() {
    let mut open = Open::start(SETUP, "group").await;
    open.fill().await;
    let files_bytes = 16 * ROWS_PER_FILE as u64 * 12;
    let early = open.cluster.run("combine").await;
    assert_eq!(["reused", "shuffle_sent"].map(|name| counted(&early, name)), [3 * files_bytes, 0], "{early:#?}");
    assert_eq!(counted(&open.job().await, "rebuilt"), 0);
    let late = open.cluster.run("group").await;
    let moved = ["rebuilt", "shuffle_sent", "pulled_in_cell", "cross_segment"].map(|name| counted(&late, name));
    assert_eq!((counted(&late, "reused"), moved), (4 * files_bytes, [0; 4]), "{late:#?}");
    assert_eq!(counted(&open.cluster.run("rekey").await, "reused"), 4 * files_bytes);
    assert_eq!(counted(&open.cluster.run("filter").await, "reused"), 0);

    open.cluster.kill(5);
    open.cluster.network.pause(NodeId(14));
    let struck = open.cluster.run("combine").await;
    assert!(counted(&struck, "tasks_moved") == 2 && counted(&struck, "rebuilt") > 0, "{struck:#?}");
}

#[tokio::test(start_paused = true)]
async fn a_borrower_leaves_out_the_rows_that_it_has_not_pinned() {
    let mut open = Open::start(SETUP, "group").await;
    open.fill().await;
    open.job().await;
    open.cluster.objects.pop();
    open.cluster.rows.truncate(open.cluster.rows.len() - ROWS_PER_FILE);
    assert_eq!(counted(&open.cluster.run("combine").await, "reused"), 7 * 8 * ROWS_PER_FILE as u64 * 12);
}

#[tokio::test(start_paused = true)]
async fn a_later_schedule_gives_up_its_own_rounds_for_a_lender() {
    let mut open = Open::start(SETUP, "group").await;
    let later = |open: &mut Open| open.later_spec("group");
    let (background, mut stages) = (open.cluster.boxes[0].worker.in_background(), Vec::new());
    for _ in 0..2 {
        let spec = later(&mut open);
        background.round(spec.clone()).await.unwrap();
        background.release(spec.key);
        sleep(Duration::from_secs(1)).await;
        open.round().await;
        sleep(Duration::from_secs(1)).await;
        stages.push(open.cluster.boxes[3].worker.stages_kept());
        open.deliver(0..16, 800).await;
    }
    assert_eq!(stages, [2, 1]);
    open.job().await;
    let spec = later(&mut open);
    let stats = open.cluster.check(0, "group", spec).await;
    assert_eq!((counted(&stats, "reused"), counted(&stats, "cross_segment")), (3 * 16 * ROWS_PER_FILE as u64 * 12, 0));
}

#[tokio::test(start_paused = true)]
async fn a_later_schedule_reduces_settled_minutes_in_rounds_and_misses_no_change() {
    for event in ["nothing", "late rows", "late rows in a round", "lost owner", "withdrawal", "other query"] {
        let mut open = Open::start(Setup { rows_per_box: 0, ..SETUP }, "group").await;
        open.rows_per_file = 400;
        for minute in 1..10 {
            open.deliver_keys(0..16, &minutes(&[minute - 1, minute])).await;
            open.round().await;
            open.later_round("combine").await;
        }
        match event {
            "late rows" | "late rows in a round" => open.deliver_keys([4], &minutes(&[2])).await,
            "lost owner" => open.cluster.kill(15),
            "withdrawal" => {
                open.cluster.objects.pop();
                open.cluster.rows.truncate(open.cluster.rows.len() - open.rows_per_file);
            }
            _ => {}
        }
        sleep(Duration::from_secs(3)).await;
        if event != "late rows" {
            open.round().await;
        }
        if event == "lost owner" {
            open.later_round("combine").await;
        }
        open.deliver_keys(0..15, &minutes(&[10])).await;
        if event != "late rows" {
            open.job().await;
        }
        let stats = open.later_job(if event == "other query" { "rekey" } else { "combine" }).await;
        let [reused, reduced] = ["results_reused", "results_reduced"].map(|name| counted(&stats, name));
        let is_afresh = event == "other query";
        assert!(if is_afresh { reused == 0 } else { reused > reduced }, "{event}: {stats:#?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_borrower_does_not_wait_for_a_charter_that_its_lender_has_given_up() {
    for delay_ms in [20, 60, 100, 140] {
        let mut open = Open::wide().await;
        open.cluster.network.set_round_trip_between_segments(Duration::from_millis(100));
        open.verb = "filter";
        let (spec, cluster, began) = (open.spec(), &open.cluster, Instant::now());
        let borrow = async {
            sleep(Duration::from_millis(delay_ms)).await;
            cluster.run("combine").await;
        };
        tokio::join!(cluster.boxes[0].worker.round(spec), borrow).0.unwrap();
        assert!(began.elapsed() < Duration::from_secs(10), "{delay_ms}: {:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_row_that_fails_the_lenders_map_does_not_fail_the_borrower() {
    let mut open = Open::start(SETUP, "group").await;
    open.fill().await;
    // The toy's map cannot fail, so each order gets the answer that it would if it did.
    let failed = wire::encode(&(1u8, 1u8, JobError::Query("cannot cast 'x'".to_owned())));
    for node in open.cluster.network.grid().nodes() {
        open.cluster.network.intercept(node, |service, handler| {
            let failed = failed.clone();
            if service.0 == 26 { Arc::new(move |_, _| Box::pin(std::future::ready(failed.clone()))) } else { handler }
        });
    }
    assert_eq!(counted(&open.cluster.run("combine").await, "reused"), 0);
}

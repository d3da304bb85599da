//! When a window that has a result runs again.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::sleep;
use xorcast_catalog::{Intake, input};
use xorcast_model::NodeId;
use xorcast_node::api::JobState;

use crate::ingest;
use crate::site::*;

#[tokio::test(start_paused = true)]
async fn a_result_that_lacks_most_boxes_is_replaced_as_soon_as_they_deliver() {
    let site = Site::small().await;
    site.until_after_close(5_000).await;
    site.deliver(0..5, 0).await;
    site.deliver(0..5, -1).await;
    site.deliver(0..1, -2).await;
    site.schedule(-2).await;
    assert_eq!(site.job(-2, "", 30).await.missing_boxes.len(), 4);
    site.deliver(1..3, -2).await;
    site.assert_output(&site.job(-2, ".2", 5).await, 0..3).await;
    // Other late rows of an older window wait.
    site.deliver(3..4, -2).await;
    sleep(Duration::from_secs(60)).await;
    assert_eq!(site.nodes[0].jobs(None, 10).await.unwrap().len(), 4);
    site.deliver(4..5, -2).await;
    assert!(!site.job(-2, ".3", 2).await.provisional);
}

#[tokio::test(start_paused = true)]
async fn of_older_windows_a_final_result_goes_before_a_provisional_one() {
    let site = Site::small().await;
    for index in -4..0 {
        site.deliver(0..3, index).await;
    }
    site.schedule(-4).await;
    site.job(-4, "", 30).await;
    site.nodes[0].remove_schedule("test", "s".into()).await.unwrap();
    site.deliver(3..5, -4).await;
    site.deliver(3..4, -3).await;
    site.deliver(3..4, -1).await;
    sleep(Duration::from_secs(310)).await;
    site.schedule(-4).await;
    site.job(-3, ".2", 30).await;
    let jobs = site.nodes[0].jobs(None, 3).await.unwrap();
    let order: Vec<_> = jobs.iter().rev().map(|job| (job.windows[0].clone(), job.provisional)).collect();
    assert_eq!(order, [(-1, true), (-4, false), (-3, true)].map(|(index, it)| (window(index).to_string(), it)));
}

#[tokio::test(start_paused = true)]
async fn a_correction_gives_a_provisional_result_and_its_receipt_a_final_one() {
    let (site, correction) = (Site::small().await, [(7, 3), (7, 4)]);
    site.deliver(0..5, -1).await;
    site.schedule(-1).await;
    let first = site.job(-1, "", 5).await;
    ingest(&site.nodes[2], window(-1), "correction", &correction).await.unwrap();
    assert!(site.job(-1, ".2", 10).await.provisional);
    let served = site.nodes[1].result("s", None, false).await.unwrap().job;
    assert_eq!((served.job_id, served.later_rows), (first.job_id, Some(2)));
    site.vouch(2, -1, &correction).await;
    assert!(!site.job(-1, ".3", 1).await.provisional);

    let (node, file) = (NodeId(2), "correction".into());
    let intake = Intake::Withdraw { whom: input::Whom::Box(node), window: window(-1), file, by: Default::default() };
    site.propose(input::Command::Intake { table: "t".into(), intake }).await;
    let last = site.job(-1, ".4", 1).await;
    assert_eq!(site.nodes[1].result("s", None, false).await.unwrap().job.job_id, last.job_id);
    site.assert_output(&last, 0..5).await;
    let slots = site.nodes[1].slots().await.unwrap();
    assert!(slots[0].runs.iter().map(|run| run.ended_s >= Some(run.submitted_s)).eq([true; 4]), "{slots:?}");
}

#[tokio::test(start_paused = true)]
async fn a_provisional_revision_that_has_just_begun_makes_way_for_the_final_one() {
    let site = Site::small().await;
    site.schedule(0).await;
    site.deliver(0..4, 0).await;
    site.job(0, "", 30).await;
    site.ingest(4, 0, "a").await;
    site.cpus.iter().for_each(|cpu| cpu.set_simulated_costs(Duration::ZERO, Duration::from_secs(3)));
    site.until_after_close(7_500).await;
    site.vouch(4, 0, &rows(4)).await;
    assert_eq!(site.job(0, ".2", 1).await.state, JobState::Cancelled);
    let job = site.job(0, ".3", 30).await;
    assert!(started_after_close_ms(&job) < 8_000 && !job.provisional, "{job:?}");
    site.assert_output(&job, 0..5).await;
}

#[tokio::test(start_paused = true)]
async fn old_windows_are_corrected_at_once_but_those_that_keep_changing_take_turns_in_a_tenth_of_the_time() {
    let site = Site::small().await;
    for index in -12..0 {
        site.deliver(0..5, index).await;
    }
    site.schedule(-12).await;
    site.job(-12, "", 60).await;
    site.cpus.iter().for_each(|cpu| cpu.set_simulated_costs(Duration::ZERO, Duration::from_secs(4)));
    // Every old window changes, and is final again.
    let correct_all = async |round| {
        for index in -12..-2 {
            let late = [(round, i64::unsigned_abs(index))];
            site.vouch(0, index, &late).await;
            ingest(&site.nodes[0], window(index), &format!("late {round}"), &late).await.unwrap();
        }
    };
    for round in 0..7 {
        correct_all(round).await;
        sleep(Duration::from_secs(250)).await;
        for index in -12..-2 {
            let result = site.nodes[0].result("s", Some(window(index)), false).await.unwrap();
            assert_eq!(result.job.later_rows, Some(0), "window {index} in round {round}");
        }
    }
    let (began, earlier) = (tokio::time::Instant::now(), site.nodes[0].jobs(None, 1).await.unwrap()[0].position);
    for round in 7..19 {
        correct_all(round).await;
        sleep(Duration::from_secs(100)).await;
    }
    let elapsed_ms = began.elapsed().as_millis() as i64;
    let jobs = site.nodes[0].jobs(None, 1_000).await.unwrap();
    let reruns = jobs.iter().filter(|job| job.position > earlier && job.state == JobState::Committed);
    let busy_ms: i64 = reruns.clone().map(|job| job.ended_unix_ms.unwrap() - job.submitted_unix_ms).sum();
    // The first window's worth of the share may be used at once.
    assert!((elapsed_ms / 20..(elapsed_ms + 900_000) / 10).contains(&busy_ms), "{busy_ms} of {elapsed_ms} ms");
    assert_eq!(BTreeSet::from_iter(reruns.map(|job| &job.windows)).len(), 10);
}

#[tokio::test(start_paused = true)]
async fn a_late_box_is_taken_in_beside_a_dead_one_though_other_reruns_have_spent_the_share() {
    let site = Site::small().await;
    let set_cost = |s| site.cpus.iter().for_each(|cpu| cpu.set_simulated_costs(Duration::ZERO, Duration::from_secs(s)));
    for index in -4..0 {
        site.deliver(0..if index == -3 { 3 } else { 4 }, index).await;
    }
    site.schedule(-4).await;
    site.job(-4, "", 60).await;
    set_cost(50);
    ingest(&site.nodes[0], window(-4), "late", &[(7, 1)]).await.unwrap();
    let rerun = site.job(-4, ".2", 900).await;
    assert!(rerun.ended_unix_ms.unwrap() - rerun.submitted_unix_ms > 90_000);
    set_cost(0);
    site.deliver(3..4, -3).await;
    site.assert_output(&site.job(-3, ".2", 90).await, 0..4).await;
}

#[tokio::test(start_paused = true)]
async fn a_late_box_that_was_taken_in_holds_no_other_rerun_back() {
    let site = Site::small().await;
    let set_cost = |s| site.cpus.iter().for_each(|cpu| cpu.set_simulated_costs(Duration::ZERO, Duration::from_secs(s)));
    for index in -4..0 {
        site.deliver(0..if index == -3 { 3 } else { 4 }, index).await;
    }
    site.schedule(-4).await;
    site.job(-4, "", 60).await;
    set_cost(50);
    site.deliver(3..4, -3).await;
    let filled = site.job(-3, ".2", 900).await;
    assert!(filled.ended_unix_ms.unwrap() - filled.submitted_unix_ms > 90_000);
    set_cost(0);
    ingest(&site.nodes[0], window(-4), "late", &[(7, 1)]).await.unwrap();
    site.job(-4, ".2", 300).await;
}

#[tokio::test(start_paused = true)]
async fn a_window_whose_last_job_was_held_up_is_corrected_in_its_turn() {
    let site = Site::small().await;
    let set_cost = |s| site.cpus.iter().for_each(|cpu| cpu.set_simulated_costs(Duration::ZERO, Duration::from_secs(s)));
    let correct = async |index, round| {
        let late = [(round, 1)];
        site.vouch(0, index, &late).await;
        ingest(&site.nodes[0], window(index), &format!("late {round}"), &late).await.unwrap();
    };
    for index in -4..0 {
        site.deliver(0..5, index).await;
    }
    site.schedule(-3).await;
    site.job(-3, "", 60).await;
    // Its first job, which is no rerun, takes longer than a whole window's share.
    set_cost(50);
    site.schedule(-4).await;
    let first = site.job(-4, "", 900).await;
    assert!(first.ended_unix_ms.unwrap() - first.submitted_unix_ms > 90_000);
    set_cost(1);
    correct(-3, 0).await;
    sleep(Duration::from_secs(400)).await;
    correct(-4, 0).await;
    sleep(Duration::from_secs(400)).await;
    let newest = site.nodes[0].result("s", Some(window(-4)), false).await.unwrap();
    assert_ne!(newest.job.job_id, first.job_id);
}

#[tokio::test(start_paused = true)]
async fn a_withdrawal_runs_an_old_window_at_once_though_as_many_rows_have_come() {
    let site = Site::small().await;
    for index in -3..0 {
        site.deliver(0..5, index).await;
    }
    site.until_after_close(5_000).await;
    site.schedule(-3).await;
    let first = site.job(-3, "", 10).await;
    ingest(&site.nodes[2], window(-3), "mended", &[(7, 1); 20]).await.unwrap();
    let intake = Intake::Withdraw {
        whom: input::Whom::Box(NodeId(2)),
        window: window(-3),
        file: "a".into(),
        by: Default::default(),
    };
    site.propose(input::Command::Intake { table: "t".into(), intake }).await;
    assert!(site.nodes[1].result("s", Some(window(-3)), true).await.unwrap().job.provisional);
    assert!(site.nodes[1].result("s", Some(window(-3)), false).await.is_err());
    assert!(!site.job(-3, ".2", 2).await.withdrawn_input);
    let first = site.ended(&first.job_id, 0).await;
    assert!(first.withdrawn_input && !first.provisional);
}

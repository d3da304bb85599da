//! Schedules, provisional results and retention. Windows last 900 s.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use xorcast_catalog::{Command, Intake};
use xorcast_model::{Grid, NodeId, SegmentId, Window};
use xorcast_node::api::{Backfill, JobState, Phase, ResultQuery, SetRetention, Submit};
use xorcast_node::{Delivery, ErrorKind, Node};

use crate::site::*;
use crate::{ingest, output};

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
async fn input_does_not_expire_while_its_window_waits_for_its_turn() {
    let site = Site::small().await;
    for index in -6..0 {
        site.deliver(0..5, index).await;
    }
    site.cpus.iter().for_each(|cpu| cpu.set_simulated_cost(Duration::from_millis(300)));
    site.schedule(-6).await;
    site.propose(Command::SetRetention { table: "t".into(), retention_s: Some(1), by: Default::default() }).await;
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
    site.propose(Command::SetRetention { table: "t".into(), retention_s: Some(1), by: Default::default() }).await;
    sleep(Duration::from_secs(30)).await;
    (10..15).for_each(|node| site.network.heal(NodeId(node)));
    site.assert_output(&site.job(-1, ".2", 30).await, 0..15).await;
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_is_cut_off_is_left_out_until_it_is_back() {
    for cut_after_close_ms in [-5_000, 150] {
        let site = Site::start(Grid::uniform(3, 5), 2, |_| 0).await;
        site.deliver(0..15, -1).await;
        site.schedule(-1).await;
        site.deliver(0..15, 0).await;
        site.until_after_close(cut_after_close_ms.min(-200)).await;
        site.cpus.iter().for_each(|cpu| cpu.set_simulated_cost(Duration::from_millis(100)));
        site.until_after_close(cut_after_close_ms).await;
        let cut: Vec<_> = site.nodes[0].link.grid().nodes_on(SegmentId(2)).collect();
        cut.iter().for_each(|&node| site.network.cut(node));
        let (partial, whole) = if cut_after_close_ms < 0 { ("", ".2") } else { (".2", ".3") };
        let job = site.job(0, partial, 30).await;
        assert_eq!(
            (job.state, &job.left_out_segments[..], job.missing_boxes.len()),
            (JobState::Committed, &[2][..], 5)
        );
        site.assert_output(&job, 0..10).await;
        assert!(site.shares().await.contains(&("12".into(), Some(1.0))));
        cut.iter().for_each(|&node| site.network.heal(node));
        let job = site.job(0, whole, 30).await;
        assert!(!job.provisional);
        site.assert_output(&job, 0..15).await;
        site.nodes.iter().for_each(Node::shut_down);
    }
}

#[tokio::test(start_paused = true)]
async fn a_window_of_which_nothing_can_be_read_has_no_result_until_it_can() {
    let site = Site::start(Grid::uniform(3, 5), 2, |_| 0).await;
    site.deliver(0..15, -1).await;
    site.schedule(-1).await;
    let earlier = site.job(-1, "", 30).await;
    site.deliver(10..15, 0).await;
    (10..15).for_each(|node| site.network.cut(NodeId(node)));
    site.until_after_close(30_000).await;
    assert_eq!(site.nodes[0].result("s", None, true).await.unwrap().job.job_id, earlier.job_id);
    assert_eq!(site.nodes[0].jobs(None, 10).await.unwrap().len(), 1);
    assert!(!site.nodes[0].slots().await.unwrap()[0].has_result(), "the alerts must see a missed slot");
    (10..15).for_each(|node| site.network.heal(NodeId(node)));
    site.assert_output(&site.job(0, "", 10).await, 10..15).await;
}

#[tokio::test(start_paused = true)]
async fn analysts_jobs_stop_for_a_new_window_and_then_finish() {
    let site = Site::small().await;
    site.schedule(0).await;
    site.deliver(0..5, 0).await;
    site.until_after_close(-1_000).await;
    site.cpus.iter().for_each(|cpu| cpu.set_simulated_cost(Duration::from_millis(200)));
    let windows = vec![window(0).to_string()];
    let request =
        |id: &str| Submit { job_id: id.into(), sql: "rekey t".into(), windows: windows.clone(), ..Submit::default() };
    join_all(["a", "b", "c"].map(|id| site.nodes[1].submit("analyst", request(id)))).await;
    site.until_after_close(500).await;
    for (id, phase) in [("a", Some(Phase::Suspended)), ("b", Some(Phase::Suspended)), ("c", None)] {
        let job = site.nodes[1].job(id, Duration::ZERO).await.unwrap();
        assert_eq!((job.state, job.phase), (JobState::Running, phase));
    }
    let scheduled = site.job(0, "", 30).await;
    for id in ["a", "b", "c"] {
        let job = site.nodes[1].job(id, Duration::from_secs(120)).await.unwrap();
        assert!(job.state == JobState::Committed && job.ended_unix_ms > scheduled.ended_unix_ms, "{job:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn input_expires_but_results_stay_and_a_straggler_cannot_replace_them() {
    let site = Site::small().await;
    site.deliver(0..5, -1).await;
    site.schedule(-1).await;
    let job = site.job(-1, "", 30).await;
    let retention = |retention_s| site.nodes[0].set_retention("test", SetRetention { table: "t".into(), retention_s });
    assert_eq!(retention(60).await.unwrap_err().kind, ErrorKind::Invalid);
    site.propose(Command::SetRetention { table: "t".into(), retention_s: Some(60), by: Default::default() }).await;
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
async fn a_correction_gives_a_provisional_result_and_its_receipt_a_final_one() {
    let (site, correction) = (Site::small().await, [(7, 3), (7, 4)]);
    site.deliver(0..5, -1).await;
    site.schedule(-1).await;
    let first = site.job(-1, "", 5).await;
    ingest(&site.nodes[2], window(-1), "correction", &correction).await.unwrap();
    assert!(site.job(-1, ".2", 10).await.provisional);
    let served = site.nodes[1].result("s", None, false).await.unwrap().job;
    assert_eq!((served.job_id, served.later_rows), (first.job_id, 2));
    site.vouch(2, -1, &correction).await;
    assert!(!site.job(-1, ".3", 1).await.provisional);

    let (node, file) = (NodeId(2), "correction".into());
    let intake = Intake::Withdraw { node, window: window(-1), file, by: Default::default() };
    site.propose(Command::Intake { table: "t".into(), intake }).await;
    let last = site.job(-1, ".4", 1).await;
    assert_eq!(site.nodes[1].result("s", None, false).await.unwrap().job.job_id, last.job_id);
    site.assert_output(&last, 0..5).await;
    let slots = site.nodes[1].slots().await.unwrap();
    assert!(slots[0].runs.iter().map(|run| run.ended_s >= Some(run.submitted_s)).eq([true; 4]), "{slots:?}");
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
async fn a_final_result_shows_a_meter_that_its_collector_lost() {
    let site = Site::small().await;
    site.deliver(0..5, -2).await;
    site.deliver(0..4, -1).await;
    ingest(&site.nodes[4], window(-1), "a", &[(100, 1); 10]).await.unwrap();
    site.vouch(4, -1, &[(100, 1); 10]).await;
    site.schedule(-2).await;
    site.job(-2, "", 10).await;
    let result = site.nodes[1].result("s", None, false).await.unwrap();
    assert_eq!((result.job.provisional, result.missing.missing_share), (false, Some(0.1)));
    let short = site.shares().await.into_iter().filter(|(_, share)| *share != Some(0.0));
    assert_eq!(Vec::from_iter(short), [("4".into(), Some(1.0))]);
}

#[tokio::test(start_paused = true)]
async fn a_window_keeps_its_query_until_a_backfill_which_outlives_its_leader() {
    let site = Site::small().await;
    for index in -4..0 {
        site.deliver(0..5, index).await;
    }
    site.schedule(-3).await;
    site.job(-3, "", 30).await;
    site.set("s", "group t", -3, None).await;
    site.ingest(2, -1, "late").await;
    assert_eq!(site.job(-1, ".2", 10).await.sql, "sort t");

    let leader = site.nodes[0].catalog.leader().borrow().unwrap();
    site.cpus.iter().for_each(|cpu| cpu.set_simulated_cost(Duration::from_millis(200)));
    let request = Backfill { name: "s".into(), from: window(-4).to_string(), to: Some(window(-1).to_string()) };
    assert_eq!(site.nodes[0].backfill("test", request).await.unwrap().windows.len(), 3);
    site.network.cut(leader);
    sleep(Duration::from_secs(60)).await;
    site.network.heal(leader);
    sleep(Duration::from_secs(5)).await;
    let all = Vec::from_iter((0..5).flat_map(rows));
    for (index, revision) in [(-2, ".2"), (-3, ".2"), (-4, "")] {
        let job = site.job(index, revision, 1).await;
        assert_eq!(output(&site.nodes[0], &job.job_id, 0).await, xorcast_toy::reference("group", &all));
    }

    site.set("s", "rekey t", -3, None).await;
    site.ingest(2, -2, "late").await;
    site.ingest(2, -1, "later").await;
    assert_eq!([site.job(-2, ".3", 30).await.sql, site.job(-1, ".3", 30).await.sql], ["group t", "sort t"]);
}

#[tokio::test(start_paused = true)]
async fn a_backfill_says_which_windows_have_expired() {
    let site = Site::small().await;
    site.deliver(0..5, -2).await;
    site.schedule(-2).await;
    site.propose(Command::SetRetention { table: "t".into(), retention_s: Some(20), by: Default::default() }).await;
    sleep(Duration::from_secs(40)).await;
    site.deliver(0..4, -1).await;
    site.ingest(1, -2, "straggler").await;
    let request = Backfill { name: "s".into(), from: window(-9).to_string(), to: None };
    let answer = site.nodes[1].backfill("test", request).await.unwrap();
    let lists = [answer.windows, answer.provisional_windows, answer.expired_windows];
    assert_eq!(lists, [-1, -1, -2].map(|index| vec![window(index).to_string()]));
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

/// Every map and every reduce takes 4 s. The others are at work on an earlier window when the first one's closes.
async fn first_result_after_close_ms(others: &[&str]) -> i64 {
    let site = Site::small().await;
    site.deliver(0..5, -1).await;
    site.deliver(0..5, 0).await;
    site.until_after_close(-6_000).await;
    site.cpus.iter().for_each(|cpu| cpu.set_simulated_costs(Duration::ZERO, Duration::from_secs(4)));
    for name in others {
        site.set(name, "rekey t", -1, None).await;
    }
    site.set("s", "sort t", 0, Some(1)).await;
    let first = site.job(0, "", 60).await;
    site.assert_output(&first, 0..5).await;
    let (mut last_unix_ms, all) = (first.ended_unix_ms, Vec::from_iter((0..5).flat_map(rows)));
    for name in others {
        let job = site.ended(&format!("{name}@{}", window(0)), 300).await;
        assert!(job.ended_unix_ms > std::mem::replace(&mut last_unix_ms, job.ended_unix_ms), "{job:?}");
    }
    for name in others {
        let job = site.ended(&format!("{name}@{}", window(-1)), 300).await;
        assert_eq!(output(&site.nodes[0], &job.job_id, 0).await, xorcast_toy::reference("rekey", &all));
    }
    site.nodes.iter().for_each(Node::shut_down);
    first.ended_unix_ms.unwrap() - CLOSE_UNIX_MS
}

#[tokio::test(start_paused = true)]
async fn slow_schedules_do_not_delay_the_first_and_end_in_their_order() {
    let (alone_ms, beside_ms) =
        (first_result_after_close_ms(&[]).await, first_result_after_close_ms(&["z", "a"]).await);
    assert!(beside_ms - alone_ms <= 300, "{alone_ms} ms alone, and {beside_ms} ms beside others");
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
async fn a_window_in_which_every_source_had_nothing_has_a_final_empty_result() {
    let site = Site::small().await;
    site.schedule(-1).await;
    for node in 0..5 {
        sleep(Duration::from_secs(1)).await;
        assert!(site.nodes[0].jobs(None, 1).await.unwrap().is_empty());
        site.send_receipt(NodeId(node), -1, Vec::new()).await;
    }
    site.assert_output(&site.job(-1, "", 1).await, []).await;
    assert!(site.nodes[1].result("s", Some(window(-1)), false).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn nothing_starves_behind_a_schedule_that_is_slower_than_its_windows() {
    let site = Site::small().await;
    site.deliver(0..5, -1).await;
    site.nodes[0].create_table("test", "fast 5".into()).await.unwrap();
    let first = Window { start_unix_s: CLOSE_UNIX_MS / 1000 };
    for index in 0..30 {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, xorcast_toy::file(&[(1, index)])).unwrap();
        let delivery = Delivery { name: "a".into(), path: file.path().into(), content: None };
        let window = Window { start_unix_s: first.start_unix_s + 5 * index as i64 };
        site.nodes[1].ingest("test", "fast", Some(window), vec![delivery]).await.unwrap();
    }
    site.cpus.iter().for_each(|cpu| cpu.set_simulated_costs(Duration::ZERO, Duration::from_secs(3)));
    site.set("slow", "rekey fast", 1, None).await;
    site.until_after_close(30_000).await;
    site.set("s", "sort t", -1, None).await;
    let windows = vec![window(-1).to_string()];
    let request = Submit { job_id: "query".into(), sql: "sort t".into(), windows, ..Submit::default() };
    site.nodes[1].submit("analyst", request).await.unwrap();
    let (lower, query) = tokio::join!(site.job(-1, "", 110), site.ended("query", 110));
    site.assert_output(&lower, 0..5).await;
    site.assert_output(&query, 0..5).await;
    let running = site.nodes[0].jobs(None, 100).await.unwrap().into_iter().filter(|job| job.state == JobState::Running);
    assert!((1..=4).contains(&running.count()), "it is still behind, by a bounded number of jobs");
    for index in 0..30 {
        let window = Window { start_unix_s: first.start_unix_s + 5 * index };
        assert_eq!(site.ended(&format!("slow@{window}"), 900).await.state, JobState::Committed);
    }
}

#[tokio::test(start_paused = true)]
async fn a_provisional_job_that_has_just_begun_makes_way_for_the_final_one() {
    let site = Site::small().await;
    site.schedule(0).await;
    site.deliver(0..4, 0).await;
    site.ingest(4, 0, "a").await;
    site.cpus.iter().for_each(|cpu| cpu.set_simulated_costs(Duration::ZERO, Duration::from_secs(3)));
    site.until_after_close(4_500).await;
    site.vouch(4, 0, &rows(4)).await;
    assert_eq!(site.job(0, "", 1).await.state, JobState::Cancelled);
    let job = site.job(0, ".2", 30).await;
    assert!(started_after_close_ms(&job) < 5_000 && !job.provisional, "{job:?}");
    site.assert_output(&job, 0..5).await;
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
            assert_eq!(result.job.later_rows, 0, "window {index} in round {round}");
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
    let intake = Intake::Withdraw { node: NodeId(2), window: window(-3), file: "a".into(), by: Default::default() };
    site.propose(Command::Intake { table: "t".into(), intake }).await;
    assert!(site.nodes[1].result("s", Some(window(-3)), true).await.unwrap().job.provisional);
    assert!(site.nodes[1].result("s", Some(window(-3)), false).await.is_err());
    assert!(!site.job(-3, ".2", 2).await.withdrawn_input);
    let first = site.ended(&first.job_id, 0).await;
    assert!(first.withdrawn_input && !first.provisional);
}

#[tokio::test(start_paused = true)]
async fn a_window_waits_past_its_retention_for_a_source_that_owes_it() {
    let site = Site::small().await;
    site.propose(Command::SetRetention { table: "t".into(), retention_s: Some(10), by: Default::default() }).await;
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
async fn a_backfill_that_is_given_up_does_not_swallow_a_change_that_it_pinned() {
    let site = Site::small().await;
    site.deliver(0..4, -1).await;
    site.schedule(-1).await;
    assert!(site.job(-1, "", 10).await.provisional);
    // With the schedule out of the way, the backfill's job is the first to see the last box's rows.
    site.nodes[0].remove_schedule("test", "s".into()).await.unwrap();
    site.deliver(4..5, -1).await;
    let (id, windows, tables) = (format!("s@{}.2", window(-1)), [window(-1)].into(), ["t".into()].into());
    let (sql, schedule) = ("no such query".into(), Some("s".into()));
    site.propose(Command::Submit(xorcast_catalog::Submission {
        id,
        sql,
        windows,
        tables,
        schedule,
        ..Default::default()
    }))
    .await;
    assert!(site.job(-1, ".2", 10).await.reason.is_some());
    site.schedule(-1).await;
    site.assert_output(&site.job(-1, ".3", 10).await, 0..5).await;
}

#[tokio::test(start_paused = true)]
async fn a_withdrawal_reaches_the_log_when_its_box_has_left_the_grid() {
    let (site, gone) = (Site::small().await, NodeId(9));
    site.vouch(9, -1, &[]).await;
    let intake = Intake::StopFeeding { node: gone, source: None, by: Default::default() };
    site.propose(Command::Intake { table: "t".into(), intake }).await;
    let (table, node, window) = ("t".into(), gone.to_string(), window(-1).to_string());
    let request = xorcast_node::api::Withdraw { table, node, window, file: "b".into() };
    let refusal = site.nodes[0].withdraw("test", request).await.unwrap_err();
    assert!(refusal.message.contains("has no file"), "the log was not asked: {refusal}");
}

#[tokio::test(start_paused = true)]
async fn nobody_vouches_for_a_window_that_is_still_to_come() {
    let site = Site::small().await;
    let (table, text) = (|| "t".to_owned(), "none".into());
    let receipt = xorcast_node::api::SendReceipt { table: table(), window: window(2).to_string(), text };
    assert!(site.nodes[0].push_receipt(receipt).await.unwrap_err().message.contains("has not begun"));
    let (node, window) = (NodeId(1).to_string(), Some(window(0).to_string()));
    let lost = xorcast_node::api::DeclareLost { table: table(), node, source: None, window };
    assert!(site.nodes[0].declare_lost("test", lost).await.unwrap_err().message.contains("has not closed"));
}

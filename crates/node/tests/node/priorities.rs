//! Which jobs have the grid, and that none starves.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all};
use tokio::time::timeout;
use xorcast_model::{Cpu, Grid, Window};
use xorcast_net::sim::Network;
use xorcast_node::api::{JobState, Phase, SetSchedule, Submit};
use xorcast_node::{Delivery, Node, Parts};

use crate::site::*;
use crate::{ingest, output, parts, start_all};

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

/// Each step of the first window's job takes 12 s, and those of the windows that follow every 5 s take none.
#[tokio::test(start_paused = true)]
async fn a_job_that_is_longer_than_a_window_ends_behind_its_own_schedule() {
    let site = Site::small().await;
    site.nodes[0].create_table("test", "fast 5".into()).await.unwrap();
    let nth = |index: i64| Window { start_unix_s: CLOSE_UNIX_MS / 1000 + 5 * index };
    for index in 0..60 {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, xorcast_toy::file(&[(1, index as u64)])).unwrap();
        let delivery = Delivery { name: "a".into(), path: file.path().into(), content: None };
        site.nodes[1].ingest("test", "fast", Some(nth(index)), vec![delivery]).await.unwrap();
    }
    site.set("s", "sort fast", 1, None).await;
    let lead = site.nodes.iter().find_map(|it| it.catalog.leading()).unwrap();
    let cost =
        |seconds| site.cpus.iter().for_each(|it| it.set_simulated_costs(Duration::ZERO, Duration::from_secs(seconds)));
    // Only one job runs at a time, so the cost can follow it.
    let first = format!("s@{}", nth(0));
    for _ in 0..250_000 {
        let is_alone = |state: &xorcast_catalog::State| state.running_jobs().map(|it| &it.id).eq([&first]);
        cost(if lead.state(is_alone) { 12 } else { 0 });
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    assert_eq!(site.ended(&first, 0).await.state, JobState::Committed);
}

#[tokio::test(start_paused = true)]
async fn a_setting_that_loses_a_race_with_another_is_not_confirmed() {
    let site = Site::small().await;
    let request = || SetSchedule { name: "s".into(), sql: "sort t".into(), ..Default::default() };
    site.nodes[0].set_schedule("test", request()).await.unwrap();
    let (ranked, graced) = tokio::join!(
        site.nodes[1].set_schedule("test", SetSchedule { priority: Some(7), ..request() }),
        site.nodes[2].set_schedule("test", SetSchedule { grace_s: Some(9.0), ..request() }),
    );
    let stored = &site.nodes[0].schedules().await.unwrap()[0];
    assert_eq!((ranked.is_ok(), graced.is_ok()), (stored.priority == 7, stored.grace_s == 9.0));
}

/// The first schedule's map takes 20 s, and the second's job would take no time.
#[tokio::test(start_paused = true)]
async fn a_quick_job_does_not_wait_for_a_long_one() {
    let site = Site::small().await;
    site.deliver(0..5, -1).await;
    site.cpus.iter().for_each(|cpu| cpu.set_simulated_costs(Duration::ZERO, Duration::from_secs(20)));
    site.set("s", "rekey t", -1, None).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    site.cpus.iter().for_each(|cpu| cpu.set_simulated_cost(Duration::ZERO));
    site.set("forecast", "sort t", -1, None).await;
    let quick = site.ended(&format!("forecast@{}", window(-1)), 3).await;
    site.assert_output(&quick, 0..5).await;
    assert!(site.job(-1, "", 120).await.ended_unix_ms > quick.ended_unix_ms);
}

#[tokio::test(start_paused = true)]
async fn a_schedule_keeps_its_deadline_while_a_higher_one_waits_for_a_busy_box() {
    let site = Site::small().await;
    site.schedule(0).await;
    let (name, sql, from) = ("quick".into(), "group t".into(), Some(window(0).to_string()));
    let quick = SetSchedule { name, sql, from, deadline_s: Some(20.0), ..Default::default() };
    site.nodes[0].set_schedule("test", quick).await.unwrap();
    site.deliver(0..4, 0).await;
    let _storing = site.nodes[4].vault.hold_puts();
    site.until_after_close(20_000).await;
    assert_eq!(site.ended(&format!("quick@{}", window(0)), 0).await.state, JobState::Committed);
    assert!(started_after_close_ms(&site.job(0, "", 20).await) >= 29_000);
}

#[tokio::test(start_paused = true)]
async fn known_issue_a_query_is_suspended_while_the_first_schedule_waits_for_a_busy_box() {
    let site = Site::small().await;
    site.schedule(0).await;
    site.deliver(0..5, -1).await;
    site.deliver(0..4, 0).await;
    let _storing = site.nodes[4].vault.hold_puts();
    site.until_after_close(1_000).await;
    let windows = vec![window(-1).to_string()];
    let request = Submit { job_id: "query".into(), sql: "sort t".into(), windows, ..Submit::default() };
    site.nodes[1].submit("analyst", request).await.unwrap();
    let ended_ms = site.ended("query", 60).await.ended_unix_ms.unwrap() - CLOSE_UNIX_MS;
    assert!(ended_ms >= 25_000, "{ended_ms}");
}

/// On real threads, since simulated work has no queues.
#[tokio::test]
async fn no_request_of_a_client_takes_the_first_schedules_threads() {
    let network = Network::new(Grid::uniform(1, 3), 0);
    let cpus = [(); 3].map(|()| Cpu::with_threads(1));
    let nodes =
        start_all(&network, |id| Parts { cpu: cpus[usize::from(id.0)].clone(), ..parts(&network, id, 1) }).await;
    ingest(&nodes[0], window(0), "a", &rows(0)).await.unwrap();
    let windows = vec![window(0).to_string()];
    let job = Submit { job_id: "j".into(), sql: "sort t".into(), windows, provisional: true, ..Submit::default() };
    let gate = Arc::new(OnceLock::new());
    let wait = || {
        let gate = gate.clone();
        move || *gate.wait()
    };
    let held = join_all(cpus.iter().map(|cpu| join(cpu.planning(wait()), cpu.heavy(wait()))));
    let requests = async {
        nodes[1].submit("analyst", job).await.unwrap();
        for node in &nodes {
            node.metrics().await.unwrap();
            node.slots().await.unwrap();
            node.jobs(None, 10).await.unwrap();
            node.job("j", Duration::from_millis(10)).await.unwrap();
            node.result("s", None, true).await.unwrap_err();
        }
    };
    let (_, answered) = join(held, timeout(Duration::from_secs(30), requests).inspect(|_| gate.set(()).unwrap())).await;
    answered.expect("a request waits for the first schedule's threads");
}

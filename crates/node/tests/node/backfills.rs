//! Backfills, and the query that a window keeps.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tokio::time::{Instant, sleep};
use xorcast_catalog::{Command, input};
use xorcast_model::{Cpu, Work};
use xorcast_net::Service;
use xorcast_node::api::{Backfill, DismissRefusals};

use crate::output;
use crate::site::*;

const RUN_BATCH: Service = Service(141);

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
    let request = Backfill {
        name: "s".into(),
        from: window(-4).to_string(),
        to: Some(window(-1).to_string()),
        accept_fewer_rows: false,
    };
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
    site.propose(input::Command::SetRetention { table: "t".into(), retention_s: Some(20), by: Default::default() })
        .await;
    sleep(Duration::from_secs(40)).await;
    site.deliver(0..4, -1).await;
    site.ingest(1, -2, "straggler").await;
    let request = Backfill { name: "s".into(), from: window(-9).to_string(), to: None, accept_fewer_rows: false };
    let answer = site.nodes[1].backfill("test", request).await.unwrap();
    let lists = [answer.windows, answer.provisional_windows, answer.expired_windows];
    assert_eq!(lists, [-1, -1, -2].map(|index| vec![window(index).to_string()]));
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
async fn a_window_that_is_filled_again_keeps_the_query_of_its_backfill() {
    let site = Site::small().await;
    let backfill = async |index| {
        let (from, to) = (window(index).to_string(), Some(window(index + 1).to_string()));
        site.nodes[0]
            .backfill("test", Backfill { name: "s".into(), from, to, accept_fewer_rows: false })
            .await
            .unwrap();
        site.job(index, ".2", 30).await
    };
    let keep_for =
        |retention_s| input::Command::SetRetention { table: "t".into(), retention_s, by: Default::default() };
    site.deliver(0..5, -4).await;
    site.schedule(-4).await;
    site.job(-4, "", 30).await;
    site.set("s", "group t", -4, None).await;
    backfill(-4).await;
    site.propose(keep_for(Some(1))).await;
    sleep(Duration::from_secs(20)).await;
    site.propose(keep_for(None)).await;
    site.deliver(0..5, -1).await;
    site.job(-1, "", 30).await;
    backfill(-1).await;

    site.deliver(0..5, -4).await;
    let request = DismissRefusals { table: "t".into(), window: window(-4).to_string(), ..Default::default() };
    site.nodes[0].dismiss_refusals("test", request).await.unwrap();
    sleep(Duration::from_secs(30)).await;
    let result = site.nodes[0].result("s", Some(window(-4)), true).await.unwrap().job;
    assert!(result.job_id.ends_with(".2") && !result.outdated, "the same files are no change");
    site.vouch(0, -4, &[(7, 1)]).await;
    crate::ingest(&site.nodes[0], window(-4), "late", &[(7, 1)]).await.unwrap();
    assert_eq!(site.job(-4, ".3", 30).await.sql, "group t");
    sleep(Duration::from_secs(10)).await;
    let job = site.nodes[0].result("s", Some(window(-4)), false).await.unwrap().job;
    assert_eq!((&*job.sql, job.input["t"].rows), ("group t", 101));
}

#[tokio::test(start_paused = true)]
async fn a_backlog_runs_many_windows_at_once_and_takes_no_stale_input() {
    const WINDOWS: i64 = 100;
    let site = Site::small().await;
    let own_rows = |index: i64| Vec::from_iter((0..9).map(|key| (key, index.unsigned_abs())));
    for index in -WINDOWS..0 {
        crate::ingest(&site.nodes[0], window(index), "a", &own_rows(index)).await.unwrap();
    }
    site.cpus.iter().for_each(|cpu| cpu.set_simulated_costs(Duration::ZERO, Duration::from_millis(700)));
    site.until_after_close(70_000).await;
    let (asked, mut is_asked) = tokio::sync::watch::channel(false);
    for node in site.network.grid().nodes() {
        site.network.intercept(node, |service, handler| {
            let asked = asked.clone();
            Arc::new(move |from, request| {
                asked.send_if_modified(|it| service == RUN_BATCH && !std::mem::replace(it, true));
                handler(from, request)
            })
        });
    }
    site.schedule(-WINDOWS).await;
    is_asked.wait_for(|&it| it).await.unwrap();
    sleep(Duration::from_millis(100)).await;
    site.ingest(0, -WINDOWS, "late").await;
    // One at a time, they would take over two minutes.
    sleep(Duration::from_secs(40)).await;
    site.cpus.iter().for_each(|cpu| cpu.set_simulated_cost(Duration::ZERO));
    for index in (-WINDOWS..-30).rev() {
        let job = site.job(index, "", if index == -WINDOWS { 60 } else { 0 }).await;
        let all = [own_rows(index), if index == -WINDOWS { rows(0) } else { Vec::new() }].concat();
        assert_eq!(output(&site.nodes[1], &job.job_id, 0).await, xorcast_toy::reference("sort", &all), "{index}");
    }
}

/// How long the leader waits for the first batch if this befalls its runner, and whether it gets an answer.
async fn first_batch(trouble: fn(&Cpu)) -> (u64, bool) {
    const WINDOWS: i64 = 40;
    let site = Site::small().await;
    for index in -WINDOWS..0 {
        site.ingest(0, index, "a").await;
    }
    site.cpus.iter().for_each(|cpu| cpu.set_simulated_costs(Duration::ZERO, Duration::from_millis(1_500)));
    site.until_after_close(25_000).await;
    let (begin, mut begun) = tokio::sync::mpsc::unbounded_channel();
    for (node, cpu) in site.network.grid().nodes().zip(&site.cpus) {
        site.network.intercept(node, |service, handler| {
            let (begin, cpu) = (begin.clone(), cpu.clone());
            if service != RUN_BATCH {
                return handler;
            }
            Arc::new(move |from, request| {
                let (answer, answered) = tokio::sync::oneshot::channel();
                trouble(&cpu);
                _ = begin.send(answered);
                handler(from, request).inspect(|_| _ = answer.send(())).boxed()
            })
        });
    }
    site.schedule(-WINDOWS).await;
    let (answered, began) = (begun.recv().await.unwrap(), Instant::now());
    let is_answered = answered.await.is_ok();
    (began.elapsed().as_secs(), is_answered)
}

#[tokio::test(start_paused = true)]
async fn a_backlog_leaves_a_runner_that_hangs() {
    let (waited_s, _) = first_batch(|cpu| cpu.set_simulated_hang(Some(Work::Planning))).await;
    assert!(waited_s < 40, "{waited_s}");
}

#[tokio::test(start_paused = true)]
async fn a_backlog_waits_for_a_runner_that_is_slow() {
    let (waited_s, is_answered) = first_batch(|cpu| cpu.set_simulated_cost(Duration::from_millis(1_500))).await;
    assert!(is_answered && waited_s > 40, "{waited_s}");
}

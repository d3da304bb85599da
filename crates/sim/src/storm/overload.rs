//! Every box is slow at once, and dashboards ask far more than the grid can answer. It must do less, and not more: keep its
//! leader, give each window few jobs, keep the queries out of the log, and be itself again once the load has gone.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use rand::Rng;
use tokio::time::{sleep, timeout};
use xorcast_catalog::{Role, is_query_id, window_after};
use xorcast_model::{Digest, Grid, NodeId, Window};
use xorcast_node::{Delivery, api};

use super::oracle::Oracle;
use super::{DEADLINE_MS, SCHEDULE, TABLE, WHO, WINDOW_S, begin, collect, insist, until};
use crate::engine::rows_of;
use crate::nemesis::set_speed;
use crate::world::World;
use crate::{Promise, Scenario};

/// By the seed. Each box runs half of the time, and stalls for up to this long.
const STALLS_MS: [u64; 4] = [0, 500, 1_200, 2_500];
const SLOW_CPU_COST: Duration = Duration::from_millis(50);
const SLOW_SYNC: Duration = Duration::from_millis(100);
const PANELS: usize = 200;
/// From each box. So many make a query too large for the box that is asked.
const OLD_FILES: usize = 14;
const PANEL_PATIENCE: Duration = Duration::from_secs(20);
/// The voters learn only from silences that they have sat through.
const ELECTIONS_MAX: usize = 2;
const JOBS_PER_WINDOW_MAX: usize = 5;
const QUERIES_IN_LOG_MAX: usize = 16;
const RECOVERY_TIME_MAX: Duration = Duration::from_secs(60);

pub fn scenario(seed: u64) -> Scenario {
    Scenario { grid: Grid::uniform(3, 5), ..super::scenario(seed) }
}

pub async fn run(world: &World<'_>) {
    let (windows, verb) = begin(world).await;
    let (oracle, nodes) = (Oracle::new(world, verb), Vec::from_iter(world.scenario.grid.nodes()));
    let stall = Duration::from_millis(STALLS_MS[world.scenario.seed as usize % STALLS_MS.len()]);
    let count = |what: &str| world.history.count(format!("stalls of {:4} ms: {what}", stall.as_millis()));
    let check = |is_kept: bool, what: String| {
        if !is_kept {
            world.history.broke(Promise::Progress, what)
        }
    };
    let (terms, most_queries) = (RefCell::new(BTreeSet::new()), Cell::new(0));

    let large = window_after(windows[0], -i64::from(WINDOW_S));
    let load = async {
        nodes.iter().for_each(|&node| set_speed(world, node, SLOW_CPU_COST, SLOW_SYNC..=SLOW_SYNC));
        let stalls = join_all(nodes.iter().filter(|_| !stall.is_zero()).map(|&node| keep_stalling(world, node, stall)));
        let panels = join_all(
            (0..PANELS).map(|it| keep_asking(world, verb, if it % 10 == 0 { windows[0] } else { large }, &count)),
        );
        tokio::join!(biased; stalls, panels, watch_log(world, &terms, &most_queries));
    };
    let late = Cell::new(0);
    let results = async {
        for &window in &windows[1..] {
            until(world, window.close_unix_ms(WINDOW_S)).await;
            let is_on_time = timeout(Duration::from_millis(DEADLINE_MS as u64), result(world, NodeId(0), window, true))
                .await
                .is_ok();
            count(if is_on_time { "results by the deadline" } else { "results after it" });
            late.update(|it| it + usize::from(!is_on_time));
        }
    };
    let judge = async {
        join_all(nodes.iter().map(|&node| fill(world, node, large))).await;
        until(world, windows[0].close_unix_ms(WINDOW_S) + 5_000).await;
        tokio::select! { biased; () = results => {}, () = load => {} }
        for &node in &nodes {
            world.network.resume(node);
            set_speed(world, node, world.scenario.cpu_cost, world.scenario.sync_latency.clone());
        }
        let finals =
            timeout(RECOVERY_TIME_MAX, join_all(windows.iter().map(|&it| result(world, NodeId(0), it, false)))).await;
        check(finals.is_ok(), "the windows have not become final since the overload".into());
        for (job, &window) in finals.iter().flatten().zip(&windows) {
            let lacking = oracle.readable_files_lacking(job, window, NodeId(0), |_| false).await;
            check(lacking.is_empty(), format!("{} lacks {lacking:?}", job.job_id));
        }
        let jobs = insist(world, NodeId(0), async |node| node.jobs(None, 1_000).await).await;
        let (jobs, elections) = (jobs.iter().filter(|it| it.schedule.is_some()).count(), terms.borrow().len() - 1);
        count("runs");
        (0..jobs).for_each(|_| count("scheduled jobs"));
        (0..elections).for_each(|_| count("elections"));
        check(elections <= ELECTIONS_MAX, format!("{elections} elections"));
        check(jobs <= windows.len() * JOBS_PER_WINDOW_MAX, format!("{} windows took {jobs} jobs", windows.len()));
        check(most_queries.get() <= QUERIES_IN_LOG_MAX, format!("{} queries were in the log", most_queries.get()));
        check(late.get() == 0, format!("{} windows missed their deadlines", late.get()));
    };
    let collectors = async {
        let oracle = &oracle;
        join_all(nodes.iter().flat_map(|&node| windows.iter().map(move |&it| collect(world, oracle, node, it)))).await;
        std::future::pending().await
    };
    tokio::select! { biased; () = judge => {}, () = collectors => {} }
}

async fn fill(world: &World<'_>, node: NodeId, window: Window) {
    let names = (0..).map(|it| format!("old-{node}-{it}")).filter(|it| (1..=10).contains(&rows_of(it).len()));
    let delivery =
        |name: String| Delivery { content: Some(Digest::of(name.as_bytes())), path: name.clone().into(), name };
    let files = Vec::from_iter(names.take(OLD_FILES).map(delivery));
    insist(world, node, async |it| it.ingest(WHO, TABLE, Some(window), files.clone()).await).await;
}

async fn keep_stalling(world: &World<'_>, node: NodeId, longest: Duration) {
    let a_while = || sleep(longest.mul_f64(world.random(|rng| rng.random())));
    loop {
        a_while().await;
        world.network.pause(node);
        a_while().await;
        world.network.resume(node);
    }
}

async fn keep_asking(world: &World<'_>, verb: &str, window: Window, count: &impl Fn(&str)) {
    let (sql, windows) = (format!("{verb} {TABLE}"), vec![window.to_string()]);
    let request = api::Sql { sql, windows, provisional: true, ..Default::default() };
    loop {
        sleep(PANEL_PATIENCE.mul_f64(world.random(|rng| rng.random_range(0.0..0.25)))).await;
        match world.ask(world.any_box(), PANEL_PATIENCE, async |node| node.answer(WHO, request.clone()).await).await {
            Some(Ok(_)) => count(&format!("queries answered over {window}")),
            Some(Err(error)) if error.kind == xorcast_node::ErrorKind::Invalid => {
                world.history.broke(Promise::Progress, format!("a query was refused: {error}"))
            }
            _ => count("queries given up"),
        }
    }
}

pub async fn watch_log(world: &World<'_>, terms: &RefCell<BTreeSet<u128>>, most_queries: &Cell<usize>) {
    loop {
        for process in world.with_role(Role::Leader).into_iter().filter_map(|it| world.process(it)) {
            let Some(lead) = process.node.catalog.lead().now_or_never() else { continue };
            terms.borrow_mut().insert(lead.term());
            let queries = lead.state(|state| state.running_jobs().filter(|job| is_query_id(&job.id)).count());
            most_queries.set(most_queries.get().max(queries));
        }
        sleep(Duration::from_millis(100)).await;
    }
}

pub async fn result(world: &World<'_>, via: NodeId, window: Window, provisional: bool) -> api::Job {
    let (schedule, window) = (SCHEDULE.into(), Some(window.to_string()));
    let query = api::ResultQuery { schedule, window, provisional, wait_ms: 60_000, ..Default::default() };
    insist(world, via, async |node| node.await_result(&query).await).await.job
}

//! One window of the main job, with processor time charged and files of their real sizes. Every result is checked.

mod engine;
mod figures;
mod meters;
mod options;
mod runs;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::time::Duration;

use futures::future::join_all;
use futures::{FutureExt, TryStreamExt};
use rand::Rng;
use rand::seq::SliceRandom;
use ring::digest::{SHA256, digest};
use tokio::time::{Instant, sleep, timeout};
use xorcast_model::{Digest, NodeId, Window};
use xorcast_net::Airtime;
use xorcast_node::{Delivery, Node, api};

pub use self::engine::Readings;
use self::engine::Worked;
pub use self::figures::Figures;
use self::meters::Meters;
pub use self::options::MainJob;
use crate::Promise;
use crate::storm::{insist_for, until};
use crate::world::World;

const TABLE: &str = "meters";
const SCHEDULE: &str = "load";
const WHO: &str = "simulator";
const TRUE_WINDOW_S: u32 = 900;
const TRUE_FILE_GAP_S: u32 = 60;
const FAULT_SPAN: Duration = Duration::from_millis(500);
const SLOW_SHARE: f64 = 0.1;
const STALLED_SHARE: f64 = 0.05;
const STALL_TIME: Duration = Duration::from_secs(2);
const LOOK_INTERVAL: Duration = Duration::from_millis(50);
/// Long enough that a client's retries add no load, as a spool's do not.
const REQUEST_WAIT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug)]
enum Harm {
    Kill,
    Pause,
    Slow,
    Cut,
}

struct Trial<'a> {
    world: &'a World<'a>,
    job: &'a MainJob,
    readings: &'a Readings,
    figures: &'a RefCell<Figures>,
    window: Window,
    close_unix_ms: i64,
    /// No fault is aimed at it.
    client: NodeId,
    harms: RefCell<BTreeMap<NodeId, Harm>>,
    struck: RefCell<BTreeSet<NodeId>>,
    /// By term.
    leaders: RefCell<BTreeMap<u128, NodeId>>,
    job_ids: RefCell<BTreeSet<String>>,
}

pub async fn run(world: &World<'_>, job: &MainJob, figures: &RefCell<Figures>) {
    let now_unix_s = world.unix_ms() / 1000;
    let (window, window_s) = match job.file_gap {
        TRUE_FILE_GAP_S => (Window::containing(now_unix_s, TRUE_WINDOW_S), TRUE_WINDOW_S),
        // The first files come once the grid has settled.
        gap => (Window { start_unix_s: 0 }, now_unix_s as u32 + 5 + (job.files - 1) * gap),
    };
    let mut nodes = Vec::from_iter(world.scenario.grid.nodes());
    world.random(|rng| nodes.shuffle(rng));
    let is_voter =
        |&node: &NodeId| world.process(node).is_some_and(|it| it.node.catalog.status().voters.contains(&node));
    let client = nodes.remove(nodes.iter().position(|it| !is_voter(it)).unwrap_or(0));
    let kinds = [Harm::Kill, Harm::Pause, Harm::Slow, Harm::Cut].into_iter().cycle();
    let harms = RefCell::new(nodes.into_iter().zip(kinds).take(job.faults).collect());
    let (readings, close_unix_ms) = (world.readings.as_ref().expect("it has the job"), window.close_unix_ms(window_s));
    let (struck, leaders, job_ids) = Default::default();
    let trial = Trial { world, job, readings, figures, window, close_unix_ms, client, harms, struck, leaders, job_ids };

    let (name, sql, from) = (SCHEDULE.into(), format!("load {TABLE}"), Some(window.to_string()));
    let schedule = api::SetSchedule { name, sql, from, lookback_s: Some(0), ..Default::default() };
    trial.insist(client, async |node| node.create_table(WHO, format!("{TABLE} {window_s}")).await).await;
    trial.insist(client, async |node| node.set_schedule(WHO, schedule.clone()).await).await;
    world.processors.values().for_each(|it| it.set_cores(job.cores));
    let beside = async {
        let collectors = join_all(world.scenario.grid.nodes().map(|node| trial.collect(node)));
        let stalls = join_all(job.stall_leader.iter().map(|&before_s| trial.stall_leader(before_s)));
        tokio::join!(biased; collectors, stalls, trial.watch_leaders());
    };
    tokio::select! { biased; () = trial.judge() => {}, () = beside => {} }
}

impl Trial<'_> {
    async fn insist<T>(&self, node: NodeId, request: impl AsyncFn(&Node) -> xorcast_node::Result<T>) -> T {
        insist_for(self.world, node, REQUEST_WAIT, request).await
    }

    fn since_close(&self) -> Duration {
        Duration::from_millis((self.world.unix_ms() - self.close_unix_ms).try_into().unwrap_or(0))
    }

    fn note(&self, event: impl std::fmt::Display) {
        let at_s = (self.world.unix_ms() - self.close_unix_ms) as f64 / 1e3;
        self.world.history.note(format_args!("[close {at_s:+.2}] {event}"));
    }

    fn leader(&self) -> Option<NodeId> {
        self.leaders.borrow().values().next_back().copied()
    }

    /// One box's files, and with the last its receipt.
    async fn collect(&self, node: NodeId) {
        let (world, job) = (self.world, self.job);
        let names = Vec::from_iter((0..job.files).map(|minute| Meters::file_name(node, minute)));
        let sha256 = |name: &str| digest(&SHA256, name.as_bytes());
        let files = async {
            for (files_after, name) in (0..job.files).rev().zip(&names) {
                until(world, self.close_unix_ms - i64::from(files_after * job.file_gap) * 1000).await;
                let content = sha256(name).as_ref().first_chunk().copied().map(Digest);
                let delivery = Delivery { name: name.clone(), path: name.into(), content };
                self.insist(node, async |it| it.ingest(WHO, TABLE, Some(self.window), vec![delivery.clone()]).await)
                    .await;
            }
        };
        let receipt = async {
            until(world, self.close_unix_ms).await;
            let text = names.iter().map(|name| format!("{}  {name}\n", hex::encode(sha256(name)))).collect();
            let (table, window, now) = (TABLE.into(), self.window.to_string(), Some(world.unix_ms()));
            let receipt =
                api::SendReceipt { table, source: None, window, text, written_unix_ms: now, sent_unix_ms: now };
            self.insist(node, async |it| it.push_receipt(receipt.clone()).await).await;
        };
        tokio::join!(biased; files, receipt);
        let Some(harm) = self.harms.borrow().get(&node).copied() else { return };
        sleep(FAULT_SPAN.mul_f64(world.random(|rng| rng.random()))).await;
        if self.leader() == Some(node) {
            self.note(format_args!("the leader is struck: {harm:?}"));
        }
        self.struck.borrow_mut().insert(node);
        match harm {
            Harm::Kill => world.crash(node),
            Harm::Pause => world.network.pause(node),
            Harm::Slow => world.processors[&node].set_cores(job.cores * SLOW_SHARE),
            Harm::Cut => world.network.cut(node),
        }
    }

    async fn stall_leader(&self, before_close_s: u32) {
        until(self.world, self.close_unix_ms - i64::from(before_close_s) * 1000).await;
        let Some(leader) = self.leader() else { return };
        self.note(format_args!("{leader} stalls"));
        self.world.processors[&leader].set_cores(self.job.cores * STALLED_SHARE);
        sleep(STALL_TIME).await;
        self.world.processors[&leader].set_cores(self.job.cores);
    }

    async fn watch_leaders(&self) {
        let (world, mut catalogs) = (self.world, Vec::new());
        catalogs.extend(world.scenario.grid.nodes().filter_map(|it| Some((it, world.process(it)?.node.catalog))));
        let catalogs = Vec::from_iter(catalogs.into_iter().map(|(node, it)| (node, it.leader(), it)));
        let mut counted = None;
        loop {
            for (node, _, catalog) in catalogs.iter().filter(|(node, leader, _)| *leader.borrow() == Some(*node)) {
                let Some(lead) = catalog.lead().now_or_never() else { continue };
                let (before, running) =
                    (self.leader(), lead.state(|state| Vec::from_iter(state.running_jobs().map(|it| it.id.clone()))));
                if self.leaders.borrow_mut().insert(lead.term(), *node).is_none() {
                    self.note(format_args!("{node} leads"));
                    let mut figures = self.figures.borrow_mut();
                    figures.terms += 1;
                    figures.needless_changes +=
                        usize::from(before.is_some_and(|it| !self.struck.borrow().contains(&it)));
                }
                for id in running.into_iter().filter(|id| self.job_ids.borrow_mut().insert(id.clone())) {
                    self.note(format_args!("{id} is pinned"));
                }
            }
            let bytes_of = |node| world.network.unicast_bytes(node);
            self.figures.borrow_mut().leader_bytes += counted.map_or(0, |(node, bytes)| bytes_of(node) - bytes);
            counted = self.leader().map(|node| (node, bytes_of(node)));
            sleep(LOOK_INTERVAL).await;
        }
    }

    fn air(&self) -> Vec<Airtime> {
        self.world.scenario.grid.segments().into_iter().map(|it| self.world.network.traffic(it).by_class).collect()
    }

    fn cpu(&self) -> Duration {
        self.world.processors.values().map(|it| it.used()).sum()
    }

    async fn judge(&self) {
        let world = self.world;
        until(world, self.close_unix_ms).await;
        let (air_at_close, cpu_before_close) = (self.air(), self.cpu());
        if let Some(leader) = self.leader().filter(|_| self.job.strike_leader) {
            self.harms.borrow_mut().insert(leader, Harm::Kill);
        }
        let mut results = Vec::new();
        _ = timeout(Duration::from_secs(self.job.patience.into()), self.hear_results(&mut results)).await;

        let air = self.air();
        let busiest = |bytes_of: fn(Airtime) -> u64| {
            let most = air.iter().zip(&air_at_close).map(|(now, then)| bytes_of(now.since(then))).max().unwrap_or(0);
            Duration::from_micros(most * 8 / self.job.mbit)
        };
        let so_far = self.figures.take();
        let Worked { parsed, reduced_again } = self.readings.tally.lock().bytes;
        self.figures.replace(Figures {
            jobs: self.job_ids.borrow().len(),
            shuffled_bytes: air.iter().map(|it| it.coded + it.plain).sum(),
            bytes_reduced_again: reduced_again,
            control_air: busiest(|it| it.control),
            rows_air: busiest(|it| it.total() - it.control),
            cpu_before_close,
            cpu_after_close: self.cpu() - cpu_before_close,
            input_bytes: parsed,
            ..so_far
        });
        if results.last().is_some_and(|it| !it.provisional) {
            self.check_all(results.pop()).await;
            self.figures.borrow_mut().last_byte = Some(self.since_close());
        }
        self.check_all(results).await;
    }

    /// Ends with the final one.
    async fn hear_results(&self, results: &mut Vec<api::Job>) {
        while results.last().is_none_or(|it| it.provisional) {
            let (schedule, window) = (SCHEDULE.into(), Some(self.window.to_string()));
            let (after, shares) = (results.last().map(|it| it.job_id.clone()), Some(false));
            let query = api::ResultQuery { schedule, window, provisional: true, after, wait_ms: 4_000, shares };
            let job = self.insist(self.client, async |node| node.await_result(&query).await).await.job;
            let (id, left_out) = (&job.job_id, &job.left_out_segments);
            self.note(format_args!("{id} is heard of: provisional {}, without {left_out:?}", job.provisional));
            self.note(format_args!("{:.2?} {:?} {:?}", job.seconds, job.counts, job.bytes));
            let mut figures = self.figures.borrow_mut();
            figures.first_result.get_or_insert(self.since_close());
            figures.final_result = (!job.provisional).then(|| self.since_close());
            self.job_ids.borrow_mut().insert(id.clone());
            results.push(job);
        }
    }

    async fn check_all(&self, results: impl IntoIterator<Item = api::Job>) {
        for job in results {
            if timeout(REQUEST_WAIT, self.check(&job)).await.is_err() {
                self.world.history.broke(Promise::Durable, format!("{} cannot be read", job.job_id));
                return pending().await;
            }
        }
    }

    /// A final result must have every file, whatever the grid says that it has read.
    async fn check(&self, job: &api::Job) {
        let (id, grid, history) = (&job.job_id, &self.world.scenario.grid, &self.world.history);
        let output = async |node: &Node| Ok(node.output(id, 0).await?.pieces.try_collect::<Vec<_>>().await?.concat());
        let output = self.insist(self.client, output).await;
        let names_of = |node| (0..self.job.files).map(move |minute| Meters::file_name(node, minute));
        let mut read = BTreeSet::from_iter(grid.nodes().flat_map(names_of));
        if job.provisional {
            let pinned =
                async |node: &Node| Ok(node.catalog.pinned_input(id.clone(), Instant::now() + REQUEST_WAIT).await??);
            read = self.insist(self.client, pinned).await.files.into_values().flatten().map(|it| it.name).collect();
        }
        if output != self.readings.meters.reference(read.iter().map(String::as_str)) {
            history.broke(Promise::RightBytes, format!("{id} differs from the reference run"));
        }
    }
}

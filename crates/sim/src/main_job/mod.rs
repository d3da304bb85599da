//! One window of the main job, with processor time charged and files of their real sizes. Every result is checked.

mod engine;
mod faults;
mod figures;
mod meters;
mod options;
mod runs;
mod timeline;
mod topics;
mod traffic;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use ring::digest::{SHA256, digest};
use tokio::time::{Instant, sleep, timeout};
use xorcast_catalog::window_after;
use xorcast_model::{Digest, NodeId, Window};
use xorcast_net::{Airtime, Class};
use xorcast_node::{Delivery, Node, api};

pub use self::engine::Readings;
use self::engine::Worked;
use self::faults::Harm;
pub use self::figures::Figures;
use self::meters::Meters;
pub use self::options::MainJob;
use self::timeline::Step;
use self::traffic::Traffic;
use crate::Promise;
use crate::storm::{insist_for, until};
use crate::world::World;

const TABLE: &str = "meters";
const SCHEDULE: &str = "load";
const WHO: &str = "simulator";
const TRUE_WINDOW_S: u32 = 900;
const TRUE_FILE_GAP_S: u32 = 60;
const LOOK_INTERVAL: Duration = Duration::from_millis(10);
/// Long enough that a client's retries add no load, as a spool's do not.
const REQUEST_WAIT: Duration = Duration::from_secs(120);

struct Trial<'a> {
    world: &'a World<'a>,
    job: &'a MainJob,
    readings: &'a Readings,
    figures: &'a RefCell<Figures>,
    traffic: Arc<Mutex<Traffic>>,
    window_s: u32,
    /// The last one.
    window: Window,
    close_unix_ms: i64,
    /// No fault is aimed at it.
    client: NodeId,
    harms: RefCell<BTreeMap<NodeId, Harm>>,
    struck: RefCell<BTreeSet<NodeId>>,
    /// Those of them whose files may be out of reach.
    stormbound: RefCell<BTreeSet<NodeId>>,
    /// By term.
    leaders: RefCell<BTreeMap<u128, NodeId>>,
    job_ids: RefCell<BTreeSet<String>>,
}

pub async fn run(world: &World<'_>, job: &MainJob, figures: &RefCell<Figures>) {
    let now_unix_s = world.unix_ms() / 1000;
    let (first, window_s) = match job.file_gap {
        TRUE_FILE_GAP_S => (Window::containing(now_unix_s, TRUE_WINDOW_S), TRUE_WINDOW_S),
        gap if job.windows > 1 => (Window::containing(now_unix_s, job.files * gap), job.files * gap),
        // The first files come once the grid has settled.
        gap => (Window { start_unix_s: 0 }, now_unix_s as u32 + 5 + (job.files - 1) * gap),
    };
    let (grid, window) = (&world.scenario.grid, window_after(first, i64::from(job.windows - 1) * i64::from(window_s)));
    let mut nodes = Vec::from_iter(grid.nodes());
    world.random(|rng| nodes.shuffle(rng));
    let is_near_the_log = |&node: &NodeId| {
        let Some(status) = world.process(node).map(|it| it.node.catalog.status()) else { return true };
        let is_beside_leader = status.leader.is_some_and(|it| grid.segment_of(it) == grid.segment_of(node));
        status.voters.contains(&node) || job.has_storm() && is_beside_leader
    };
    let client = nodes.remove(nodes.iter().position(|it| !is_near_the_log(it)).unwrap_or(0));
    let kinds = [Harm::Kill, Harm::Pause, Harm::Slow, Harm::Cut].into_iter().cycle();
    let trial = Trial {
        world,
        job,
        readings: world.readings.as_ref().expect("it has the job"),
        figures,
        traffic: Arc::new(Mutex::new(Traffic::new(grid))),
        window_s,
        window,
        close_unix_ms: window.close_unix_ms(window_s),
        client,
        harms: RefCell::new(nodes.into_iter().zip(kinds).take(job.faults.of(grid.members.len())).collect()),
        struck: RefCell::default(),
        stormbound: RefCell::default(),
        leaders: RefCell::default(),
        job_ids: RefCell::default(),
    };

    let (name, sql, from) = (SCHEDULE.into(), format!("load {TABLE}"), Some(first.to_string()));
    let schedule =
        api::SetSchedule { name, sql, from, lookback_s: Some(0), deadline_s: job.deadline, ..Default::default() };
    trial.insist(client, async |node| node.create_table(WHO, format!("{TABLE} {window_s}")).await).await;
    trial.insist(client, async |node| node.set_schedule(WHO, schedule.clone()).await).await;
    world.processors.values().for_each(|it| it.set_cores(job.cores));
    trial.tap();
    let beside = async {
        let collectors = FuturesUnordered::from_iter(grid.nodes().map(|node| trial.collect(node))).count();
        let stalls = join_all(job.stall_leader.iter().map(|&before_s| trial.stall_leader(before_s)));
        tokio::join!(biased; collectors, stalls, trial.storm(), trial.watch_leaders());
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

    fn step(&self, step: Step) {
        self.readings.tally.lock().timeline.note(step, 1);
    }

    fn tap(&self) {
        let (traffic, tally) = (self.traffic.clone(), self.readings.tally.clone());
        self.world.network.tap(move |frame| {
            let timeline = &mut tally.lock().timeline;
            traffic.lock().note(&frame, timeline.since_close());
            match frame.class {
                Class::Coded => timeline.note(Step::Coded, frame.bytes),
                Class::Plain => timeline.note(Step::Plain, frame.bytes),
                Class::Output => timeline.note(Step::Written, frame.bytes),
                _ => {}
            }
        });
    }

    fn names(&self, node: NodeId, window: u32) -> impl Iterator<Item = String> + use<> {
        (0..self.job.files).map(move |minute| Meters::file_name(node, window, minute))
    }

    async fn collect(&self, node: NodeId) {
        for index in 0..self.job.windows {
            let back_s = i64::from(self.job.windows - 1 - index) * i64::from(self.window_s);
            self.collect_window(node, window_after(self.window, -back_s), Vec::from_iter(self.names(node, index)))
                .await;
        }
        self.harm(node).await;
    }

    /// One box's files, and with the last its receipt.
    async fn collect_window(&self, node: NodeId, window: Window, names: Vec<String>) {
        let (world, job, close_unix_ms) = (self.world, self.job, window.close_unix_ms(self.window_s));
        let sha256 = |name: &str| digest(&SHA256, name.as_bytes());
        let files = async {
            for (files_after, name) in (0..job.files).rev().zip(&names) {
                until(world, close_unix_ms - i64::from(files_after * job.file_gap) * 1000).await;
                let content = sha256(name).as_ref().first_chunk().copied().map(Digest);
                let delivery = Delivery { name: name.clone(), path: name.into(), content };
                self.insist(node, async |it| it.ingest(WHO, TABLE, Some(window), vec![delivery.clone()]).await).await;
                self.step(Step::Listed);
            }
        };
        let receipt = async {
            until(world, close_unix_ms).await;
            let text = names.iter().map(|name| format!("{}  {name}\n", hex::encode(sha256(name)))).collect();
            let (table, window, now) = (TABLE.into(), window.to_string(), Some(world.unix_ms()));
            let receipt =
                api::SendReceipt { table, source: None, window, text, written_unix_ms: now, sent_unix_ms: now };
            self.insist(node, async |it| it.push_receipt(receipt.clone()).await).await;
            self.step(Step::Receipt);
        };
        tokio::join!(biased; files, receipt);
    }

    async fn watch_leaders(&self) {
        let (world, mut catalogs) = (self.world, Vec::new());
        catalogs.extend(world.scenario.grid.nodes().filter_map(|it| Some((it, world.process(it)?.node.catalog))));
        let catalogs = Vec::from_iter(catalogs.into_iter().map(|(node, it)| (node, it.leader(), it)));
        let mut running = BTreeSet::new();
        loop {
            for (node, _, catalog) in catalogs.iter().filter(|(node, leader, _)| *leader.borrow() == Some(*node)) {
                let Some(lead) = catalog.lead().now_or_never() else { continue };
                let before = self.leader();
                if self.leaders.borrow_mut().insert(lead.term(), *node).is_none() {
                    self.note(format_args!("{node} leads"));
                    self.step(Step::Elected);
                    let mut figures = self.figures.borrow_mut();
                    figures.terms += 1;
                    figures.needless_changes +=
                        usize::from(before.is_some_and(|it| !self.struck.borrow().contains(&it)));
                }
                if self.leader() == Some(*node) {
                    let now = lead.state(|state| BTreeSet::from_iter(state.running_jobs().map(|it| it.id.clone())));
                    self.note_jobs(&std::mem::replace(&mut running, now), &running);
                }
            }
            self.traffic.lock().leader = self.leader();
            sleep(LOOK_INTERVAL).await;
        }
    }

    fn note_jobs(&self, before: &BTreeSet<String>, running: &BTreeSet<String>) {
        for id in before.difference(running) {
            self.note(format_args!("{id} has ended"));
            self.step(Step::Ended);
        }
        for id in running.difference(before) {
            self.note(format_args!("{id} is pinned"));
            self.step(Step::Pinned);
            self.job_ids.borrow_mut().insert(id.clone());
        }
    }

    fn air(&self) -> Vec<Airtime> {
        self.world.scenario.grid.segments().into_iter().map(|it| self.world.network.traffic(it).by_class).collect()
    }

    fn cpu(&self) -> Vec<Duration> {
        self.world.processors.values().map(|it| it.used()).collect()
    }

    async fn judge(&self) {
        let world = self.world;
        // The window before has had until the first files of this one.
        until(world, self.close_unix_ms - i64::from((self.job.files - 1) * self.job.file_gap) * 1000).await;
        let (air_at_start, cpu_at_start) = (self.air(), self.cpu());
        self.traffic.lock().begin_window();
        self.readings.tally.lock().bytes = Worked::default();
        self.job_ids.take();

        until(world, self.close_unix_ms).await;
        let (air_at_close, cpu_at_close) = (self.air(), self.cpu());
        self.readings.tally.lock().timeline.begin();
        if let Some(leader) = self.leader().filter(|_| self.job.strike_leader && !self.job.has_storm()) {
            self.harms.borrow_mut().insert(leader, Harm::Kill);
        }
        let mut results = Vec::new();
        _ = timeout(Duration::from_secs(self.job.patience.into()), self.hear_results(&mut results)).await;

        let air_since =
            |then: &[Airtime]| Vec::from_iter(self.air().into_iter().zip(then).map(|(now, then)| now.since(then)));
        let (air, segments) = (air_since(&air_at_close), world.scenario.grid.segments());
        let busiest = |bytes_of: fn(&Airtime) -> u64| {
            let (bytes, &segment) = air.iter().map(bytes_of).zip(&segments).max().expect("there are segments");
            (Duration::from_micros(bytes * 8 / self.job.mbit), segment)
        };
        let (control_air, most_controlled) = busiest(|it| it.control);
        let cpu = Vec::from_iter(self.cpu().into_iter().zip(&cpu_at_close).map(|(now, then)| now - *then));
        let so_far = self.figures.take();
        let Worked { parsed, reduced_again } = self.readings.tally.lock().bytes;
        self.figures.replace(Figures {
            jobs: self.job_ids.borrow().len(),
            shuffled_bytes: air_since(&air_at_start).iter().map(|it| it.coded + it.plain).sum(),
            bytes_reduced_again: reduced_again,
            control_air,
            rows_air: busiest(|it| it.total() - it.control).0,
            cpu_before_close: cpu_at_close.iter().zip(cpu_at_start).map(|(now, then)| *now - then).sum(),
            cpu_after_close: cpu.iter().sum(),
            busiest_cpu: cpu.into_iter().max().unwrap_or_default(),
            input_bytes: parsed,
            timeline: self.readings.tally.lock().timeline.clone(),
            traffic: self.traffic.lock().account(most_controlled),
            ..so_far
        });
        if results.last().is_some_and(|it| self.is_last(it)) {
            self.check_all(results.pop()).await;
            self.figures.borrow_mut().last_byte = Some(self.since_close());
        }
        self.check_all(results).await;
    }

    /// It is final, or says that it lacks only what the storm has struck.
    fn is_last(&self, job: &api::Job) -> bool {
        let excused = BTreeSet::from_iter(self.stormbound.borrow().iter().map(NodeId::to_string));
        !job.provisional || !excused.is_empty() && job.missing_boxes.iter().all(|it| excused.contains(it))
    }

    async fn hear_results(&self, results: &mut Vec<api::Job>) {
        while results.last().is_none_or(|it| !self.is_last(it)) {
            let (schedule, window) = (SCHEDULE.into(), Some(self.window.to_string()));
            let (after, shares) = (results.last().map(|it| it.job_id.clone()), Some(false));
            let query = api::ResultQuery { schedule, window, provisional: true, after, wait_ms: 4_000, shares };
            let job = self.insist(self.client, async |node| node.await_result(&query).await).await.job;
            let (id, left_out) = (&job.job_id, &job.left_out_segments);
            self.note(format_args!("{id} is heard of: provisional {}, without {left_out:?}", job.provisional));
            self.note(format_args!("{:.2?} {:?} {:?}", job.seconds, job.counts, job.bytes));
            self.step(Step::Heard);
            let mut figures = self.figures.borrow_mut();
            figures.first_result.get_or_insert(self.since_close());
            figures.final_result = self.is_last(&job).then(|| self.since_close());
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
        let names_of = |node| self.names(node, self.job.windows - 1);
        let mut read = BTreeSet::from_iter(grid.nodes().flat_map(names_of));
        if job.provisional {
            let pinned =
                async |node: &Node| Ok(node.catalog.pinned_input(id.clone(), Instant::now() + REQUEST_WAIT).await??);
            read = self.insist(self.client, pinned).await.files.into_values().flatten().map(|it| it.name).collect();
        }
        let is_named = |node: &NodeId| job.missing_boxes.contains(&node.to_string());
        if let Some(name) = grid.nodes().filter(|it| !is_named(it)).flat_map(names_of).find(|it| !read.contains(it)) {
            history.broke(Promise::Final, format!("{id} lacks {name}, and does not say so"));
        }
        if output != self.readings.meters.reference(read.iter().map(String::as_str)) {
            history.broke(Promise::RightBytes, format!("{id} differs from the reference run"));
        }
    }
}

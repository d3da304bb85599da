//! Windows of the main job, with processor time charged and files of their real sizes. The last one's results are checked.

mod client;
mod counting;
mod engine;
mod faults;
mod figures;
mod lockstep;
mod meters;
mod options;
mod part;
mod runs;
mod spools;
mod timeline;
mod topics;
mod traffic;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use itertools::Itertools;
use parking_lot::MutexGuard;
use rand::seq::SliceRandom;
use ring::digest::{SHA256, digest};
use tokio::time::sleep;
use xorcast_catalog::window_after;
use xorcast_model::{Digest, NodeId, Window};
use xorcast_node::{Delivery, Node, api};

pub use self::engine::Readings;
use self::faults::Harm;
pub use self::figures::Figures;
use self::lockstep::{Lockstep, News};
use self::meters::Meters;
pub use self::options::MainJob;
pub use self::part::Part;
use self::part::{Board, Plan, Whole};
use self::timeline::Step;
use crate::service::Spool;
use crate::storm::{insist_for, until};
use crate::world::World;
use crate::{Outcome, Scenario};

const TABLE: &str = "meters";
const SCHEDULE: &str = "load";
const WHO: &str = "simulator";
const TRUE_WINDOW_S: u32 = 900;
const TRUE_FILE_GAP_S: u32 = 60;
/// Long enough that a client's retries add no load, as a spool's do not.
const REQUEST_WAIT: Duration = Duration::from_secs(120);
const NEWS_INTERVAL: Duration = Duration::from_millis(5);
const STACK_BYTES: usize = 64 << 20;

struct Trial<'a> {
    world: &'a World<'a>,
    part: &'a Part,
    job: &'a MainJob,
    readings: &'a Readings,
    plan: Plan,
    close_unix_ms: i64,
    /// The boxes whose files may be out of reach.
    stormbound: RefCell<BTreeSet<NodeId>>,
    spools: BTreeMap<NodeId, Spool>,
}

/// The figures are those so far, if a promise is broken.
pub fn run_main_job(job: &MainJob, seed: u64) -> (Outcome, Figures) {
    let scenario = job.scenario(seed);
    let lockstep = Lockstep::new(job.threads(), scenario.round_trip_between_segments / 2);
    let (meters, board, results) = (Meters::new(job, seed), Default::default(), Default::default());
    let whole = Arc::new(Whole { job: job.clone(), meters, lockstep, board, results });
    let run_part = |index| {
        let part = Part { index, whole: whole.clone() };
        let scenario = Scenario { main_job: Some(part.clone()), ..scenario.clone() };
        let (outcome, panic) = crate::simulate(&scenario, async |world| run(world, &part).await);
        whole.lockstep.end();
        Outcome { violation: panic.or(outcome.violation), ..outcome }
    };
    let outcomes = std::thread::scope(|scope| {
        let spawn =
            |index| std::thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, move || run_part(index));
        let threads = Vec::from_iter((0..job.threads()).map(|index| spawn(index).expect("a thread can start")));
        Vec::from_iter(threads.into_iter().map(|it| it.join().expect("a run catches its panics")))
    });
    let mut outcomes = outcomes.into_iter();
    let mut outcome = outcomes.next().expect("there is a part");
    for other in outcomes {
        outcome.violation = outcome.violation.or(other.violation);
        outcome.events.extend(other.events);
    }
    // Each begins with its time.
    outcome.events.sort_by(|a, b| a[..9].cmp(&b[..9]));
    let board = whole.board.lock();
    let (terms, needless_changes) = (board.leaders.len(), board.needless_changes());
    (outcome, Figures { terms, needless_changes, ..board.counts.figures(job) })
}

async fn run(world: &World<'_>, part: &Part) {
    if part.index == 0 {
        let plan = set_up(world, &part.whole.job).await;
        part.whole.board.lock().plan = Some(news(world, plan));
    }
    let (job, plan) = (&part.whole.job, await_news(world, part, |board| board.plan.clone()).await);
    let (readings, close_unix_ms) =
        (world.readings.as_ref().expect("it has the job"), plan.window.close_unix_ms(plan.window_s));
    let spools = if job.spools { spools::open(world) } else { BTreeMap::new() };
    let trial = Trial { world, part, job, readings, plan, close_unix_ms, stormbound: RefCell::default(), spools };
    world.processors.keys().for_each(|&node| trial.set_share(node, 1.0));
    let beside = async {
        let collectors = FuturesUnordered::from_iter(world.disks.keys().map(|&node| trial.collect(node))).count();
        let stalls = join_all(job.stall_leader.iter().map(|&before_s| trial.stall_leader(before_s)));
        let hiccups = join_all(world.scenario.grid.segments().into_iter().map(|segment| trial.hiccup(segment)));
        tokio::join!(biased; trial.count(), collectors, stalls, hiccups, trial.storm(), trial.hang(), trial.withdraw(), trial.watch_leaders());
    };
    let client = async { if part.index == 0 { trial.judge().await } else { pending().await } };
    tokio::select! { biased; () = beside => {}, () = client => {} }
}

async fn set_up(world: &World<'_>, job: &MainJob) -> Plan {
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
    // Best is one that does not vote, and that a storm on the leader's segment spares.
    let unfitness = |&(_, &node): &(usize, &NodeId)| {
        let Some(status) = world.process(node).map(|it| it.node.catalog.status()) else { return (true, true, true) };
        let is_beside_leader = status.leader.is_some_and(|it| grid.segment_of(it) == grid.segment_of(node));
        (false, job.has_storm() && is_beside_leader, status.voters.contains(&node))
    };
    let client = nodes.remove(nodes.iter().enumerate().min_by_key(unfitness).expect("there are boxes").0);
    let kinds = [Harm::Kill, Harm::Pause, Harm::Slow, Harm::Cut].into_iter().cycle();
    let leader = world.process(client).and_then(|it| it.node.catalog.status().leader);
    let spared = [Some(client), leader].map(|it| grid.segment_of(it?));
    let others = nodes.iter().rev().filter_map(|&it| grid.segment_of(it)).filter(|&it| !spared.contains(&Some(it)));
    let starved = others.unique().take(job.starved).collect();
    let harms = nodes.into_iter().zip(kinds).take(job.faults.of(grid.members.len())).collect();

    let (name, sql, from) = (SCHEDULE.into(), format!("load {TABLE}"), Some(first.to_string()));
    let schedule =
        api::SetSchedule { name, sql, from, lookback_s: Some(0), deadline_s: job.deadline, ..Default::default() };
    insist_for(world, client, REQUEST_WAIT, async |node| node.create_table(WHO, format!("{TABLE} {window_s}")).await)
        .await;
    if !job.no_schedule {
        insist_for(world, client, REQUEST_WAIT, async |node| node.set_schedule(WHO, schedule.clone()).await).await;
    }
    Plan { window_s, window, client, harms, starved }
}

/// A file's bytes are its name.
fn sha256(name: &str) -> ring::digest::Digest {
    digest(&SHA256, name.as_bytes())
}

fn news<T>(world: &World<'_>, what: T) -> News<T> {
    News { at: world.elapsed(), what }
}

fn has_come<T>(world: &World<'_>, part: &Part, news: &News<T>) -> bool {
    news.at + part.whole.lockstep.news_delay() <= world.elapsed()
}

async fn await_news<T>(world: &World<'_>, part: &Part, look: impl Fn(&Board) -> Option<News<T>>) -> T {
    loop {
        if let Some(news) = look(&part.whole.board.lock()).filter(|it| has_come(world, part, it)) {
            return news.what;
        }
        sleep(NEWS_INTERVAL).await;
    }
}

impl Trial<'_> {
    fn board(&self) -> MutexGuard<'_, Board> {
        self.part.whole.board.lock()
    }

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

    fn step(&self, step: Step) {
        self.readings.tally.lock().timeline.note(step, 1);
    }

    fn leader_and_voters(&self) -> Option<(NodeId, BTreeSet<NodeId>)> {
        self.board().leaders.values().rfind(|it| has_come(self.world, self.part, it)).map(|it| it.what.clone())
    }

    fn leader(&self) -> Option<NodeId> {
        self.leader_and_voters().map(|it| it.0)
    }

    fn names(&self, node: NodeId, window: u32) -> impl Iterator<Item = String> + use<> {
        (0..self.job.files).map(move |minute| Meters::file_name(node, window, minute))
    }

    async fn collect(&self, node: NodeId) {
        let windows = async {
            for index in 0..self.job.windows {
                let back_s = i64::from(self.job.windows - 1 - index) * i64::from(self.plan.window_s);
                let names = Vec::from_iter(self.names(node, index));
                self.collect_window(node, window_after(self.plan.window, -back_s), names).await;
            }
        };
        let windows = async {
            tokio::select! { biased; () = windows => {}, () = self.lag(node) => {} }
            self.set_share(node, 1.0);
        };
        if let ((), Some(harm)) = tokio::join!(biased; windows, self.harm_for(node)) {
            self.harm(node, harm).await;
        }
    }

    /// One box's files, and with the last its receipt.
    async fn collect_window(&self, node: NodeId, window: Window, names: Vec<String>) {
        let (world, job, close_unix_ms) = (self.world, self.job, window.close_unix_ms(self.plan.window_s));
        let is_late = (node, window) == (self.plan.client, self.plan.window);
        let last_unix_ms = close_unix_ms + if is_late { i64::from(job.late_by) * 1000 } else { 0 };
        let files = async {
            for (files_after, name) in (0..job.files).rev().zip(&names) {
                let due_unix_ms = close_unix_ms - i64::from(files_after * job.file_gap) * 1000;
                until(world, if files_after == 0 { last_unix_ms } else { due_unix_ms }).await;
                if job.spools {
                    self.spool(node, name, name, Step::Listed).await;
                    continue;
                }
                let content = sha256(name).as_ref().first_chunk().copied().map(Digest);
                let delivery = Delivery { name: name.clone(), path: name.into(), content };
                self.insist(node, async |it| it.ingest(WHO, TABLE, Some(window), vec![delivery.clone()]).await).await;
                self.step(Step::Listed);
            }
        };
        let receipt = async {
            until(world, last_unix_ms).await;
            let named = names.iter().filter(|&it| Some(it) != self.withdrawn_name().as_ref());
            let text = named.map(|name| format!("{}  {name}\n", hex::encode(sha256(name)))).collect::<String>();
            if job.spools {
                return self.spool(node, &format!("{window}.receipt"), &text, Step::Receipt).await;
            }
            let (table, window, now) = (TABLE.into(), window.to_string(), Some(world.unix_ms()));
            let receipt =
                api::SendReceipt { table, source: None, window, text, written_unix_ms: now, sent_unix_ms: now };
            self.insist(node, async |it| it.push_receipt(receipt.clone()).await).await;
            self.step(Step::Receipt);
        };
        tokio::join!(biased; files, receipt);
    }
}

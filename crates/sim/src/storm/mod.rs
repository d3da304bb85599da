//! A schedule runs through a storm that strikes whole segments and the routes between them. Every window must have a
//! result by its deadline, and a final one once the storm is over.

pub mod backlog;
pub mod cut_leader;
pub mod islands;
mod live_oracle;
pub mod lossy_uplink;
mod oracle;
pub mod overload;
pub mod struck_close;
mod weather;

use std::time::Duration;

use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;
use xorcast_model::{Grid, Member, NodeId, SegmentId, Window};
use xorcast_node::{Delivery, ErrorKind, Node, Policy, api};

use self::oracle::Oracle;
use self::weather::Weather;
use crate::scenario::{exactly, pick};
use crate::world::World;
use crate::{Promise, Regime, Scenario};

const TABLE: &str = "meters";
const SCHEDULE: &str = "load";
const WHO: &str = "simulator";
const WINDOW_S: u32 = 30;
const WINDOW_MS: i64 = WINDOW_S as i64 * 1000;
/// The default for such windows.
const DEADLINE_MS: i64 = WINDOW_MS / 2;
/// The storm begins in the second, and lasts until the last one's deadline.
const WINDOWS: i64 = 4;
const FILES_PER_WINDOW: i64 = 2;
const REQUEST_WAIT: Duration = Duration::from_secs(10);

pub fn scenario(seed: u64) -> Scenario {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let sizes = Vec::from_iter((0..pick(rng, &[3, 4, 5, 6, 7, 12])).map(|_| pick(rng, &[3, 5, 5, 6, 8])));
    let segments = (0..).zip(sizes).flat_map(|(segment, size)| (0..size).map(move |_| SegmentId(segment)));
    let member = |(node, segment)| (node, Member { name: NodeId::to_string(&node), segment });
    Scenario {
        regime: Regime::Storm,
        grid: Grid { members: (0..).map(NodeId).zip(segments).map(member).collect() },
        policy: Policy { faults_max: rng.random_range(2..=4), ..Policy::default() },
        bits_per_second: pick(rng, &[20_000_000, 200_000_000]),
        conditions: Default::default(),
        sync_latency: exactly(Duration::from_millis(5)),
        cpu_cost: Duration::from_millis(1),
        memory_bytes: 256 << 20,
        compaction_entries: 2_000,
        replace_voters_after: Duration::from_secs(20),
        ..Scenario::from_seed(seed)
    }
}

/// Sets the schedule. Gives its windows, and what its query does.
async fn begin(world: &World<'_>) -> (Vec<Window>, &'static str) {
    let first = Window::containing(world.unix_ms() / 1000, WINDOW_S);
    let windows = Vec::from_iter((0..WINDOWS).map(|it| xorcast_catalog::window_after(first, it * i64::from(WINDOW_S))));
    let verb = world.pick(&["group", "group", "rekey", "combine", "sort"]);
    let (name, sql, from) = (SCHEDULE.into(), format!("{verb} {TABLE}"), Some(first.to_string()));
    let schedule = api::SetSchedule { name, sql, from, ..Default::default() };
    world.history.note(&schedule.sql);
    insist(world, NodeId(0), async |node| node.create_table(WHO, format!("{TABLE} {WINDOW_S}")).await).await;
    insist(world, NodeId(0), async |node| node.set_schedule(WHO, schedule.clone()).await).await;
    (windows, verb)
}

pub async fn run(world: &World<'_>) {
    let (windows, verb) = begin(world).await;
    let oracle = Oracle::new(world, verb);
    let collect = async |node| join_all(windows.iter().map(|&window| collect(world, &oracle, node, window))).await;
    let judge = async {
        let weather = Weather::new(world);
        let strike = async {
            let before_close_ms = world.pick(&[-100, 0, 300, 3_000, 10_000, 14_000]);
            until(world, windows[1].close_unix_ms(WINDOW_S) - before_close_ms).await;
            weather.strike().await;
        };
        let check = async {
            for &window in &windows {
                // By then it is known which boxes the storm spares.
                until(world, window.close_unix_ms(WINDOW_S) + 200).await;
                oracle.check_first_result(window, &weather).await;
            }
        };
        tokio::join!(biased; strike, check);
        weather.clear().await;
        for &window in windows.iter().rev() {
            oracle.check_last_result(window, &weather).await;
        }
        oracle.check_that_jobs_are_few(windows.len(), &weather).await;
    };
    let collectors = async {
        join_all(world.scenario.grid.nodes().map(collect)).await;
        std::future::pending().await
    };
    tokio::select! { biased; () = judge => {}, () = collectors => {} }
}

/// One box's files of a window, and then its receipt.
async fn collect(world: &World<'_>, oracle: &Oracle<'_>, node: NodeId, window: Window) {
    let mut text = String::new();
    for index in 1..=FILES_PER_WINDOW {
        until(world, window.start_unix_s * 1000 + index * WINDOW_MS / FILES_PER_WINDOW).await;
        let name = format!("{}-{node}-{}-{index}", world.scenario.seed, window.start_unix_s);
        // The rows follow from the name. The bytes only give the receipt something to name.
        let file = tempfile::NamedTempFile::new().expect("there is a temporary folder");
        std::fs::write(&file, &name).expect("it has room");
        let delivery = Delivery { name: name.clone(), path: file.path().into(), content: None };
        insist(world, node, async |it| it.ingest(WHO, TABLE, Some(window), vec![delivery.clone()]).await).await;
        text += &format!("{}  {name}\n", hex::encode(ring::digest::digest(&ring::digest::SHA256, name.as_bytes())));
        oracle.note_acknowledged(window, node, name);
    }
    let now = Some(world.unix_ms());
    let (table, window) = (TABLE.into(), window.to_string());
    let receipt = api::SendReceipt { table, source: None, window, text, written_unix_ms: now, sent_unix_ms: now };
    insist(world, node, async |it| it.push_receipt(receipt.clone()).await).await;
}

pub async fn insist<T>(world: &World<'_>, node: NodeId, request: impl AsyncFn(&Node) -> xorcast_node::Result<T>) -> T {
    insist_for(world, node, REQUEST_WAIT, request).await
}

pub async fn insist_for<T>(
    world: &World<'_>,
    node: NodeId,
    patience: Duration,
    request: impl AsyncFn(&Node) -> xorcast_node::Result<T>,
) -> T {
    loop {
        match world.ask(node, patience, &request).await {
            Some(Ok(answer)) => return answer,
            Some(Err(error)) if error.kind == ErrorKind::Invalid => {
                world.history.broke(Promise::Progress, format!("{node} refused: {error}"))
            }
            _ => {}
        }
        sleep(Duration::from_millis(500)).await;
    }
}

pub async fn until(world: &World<'_>, unix_ms: i64) {
    sleep(Duration::from_millis((unix_ms - world.unix_ms()).try_into().unwrap_or(0))).await;
}

//! The outside check `outages lossy`: a third of the frames between segments are lost, and each segment always has up
//! to two faulty boxes, often the leader. No job may take long.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use futures::future::join_all;
use rand::Rng;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep};
use xorcast_catalog::Role;
use xorcast_model::{Grid, NodeId, SegmentId, Window};
use xorcast_net::sim::Cable;
use xorcast_node::api::JobState;
use xorcast_node::{ErrorKind, Node, Policy};

use crate::clients::{self, Request, TABLE};
use crate::nemesis::{self, Fault, Images};
use crate::script::{self, PROGRESS_LIMIT};
use crate::world::World;
use crate::{Promise, Regime, Scenario, scenario};

const JOB_TIME_MAX: Duration = Duration::from_secs(15);
const JOBS: u32 = 40;
const JOB_PERIOD: Duration = Duration::from_millis(1_500);
const JOBS_PER_WINDOW: u32 = 4;
const FILES_PER_JOB: u32 = 10;
const FAULTY_PER_SEGMENT: usize = 2;
const SETTLE: Duration = Duration::from_secs(1);

pub fn scenario(seed: u64) -> Scenario {
    Scenario {
        regime: Regime::Storm,
        grid: Grid::uniform(3, 5),
        policy: Policy { faults_max: 7, ..Policy::default() },
        bits_per_second: 200_000_000,
        conditions: Default::default(),
        sync_latency: scenario::exactly(Duration::from_millis(5)),
        cpu_cost: Duration::from_millis(1),
        memory_bytes: 256 << 20,
        other_release_share: 0.0,
        compaction_entries: 2_000,
        ..Scenario::from_seed(seed)
    }
}

fn lose_a_third(world: &World<'_>) {
    world.network.set_cable_between_segments(Cable { loss: 1.0 / 3.0, ..Cable::default() });
}

pub async fn strike_at_random(world: &World<'_>) {
    lose_a_third(world);
    let window = |job| Window { start_unix_s: 900 * i64::from(job / JOBS_PER_WINDOW) };
    let file = async |index| {
        sleep(JOB_PERIOD * index / FILES_PER_JOB).await;
        let (node, window) = (world.box_for_attempt(2), window(index / FILES_PER_JOB));
        clients::ingest(world, node, window, &format!("file{index}"), Instant::now()).await;
    };
    let job = async |index| {
        sleep(JOB_PERIOD * (index + 1)).await;
        time_job(world, &Request { id: format!("job{index}"), sql: format!("group {TABLE}"), window: window(index) })
            .await;
    };
    let work =
        async { tokio::join!(biased; join_all((0..JOBS * FILES_PER_JOB).map(file)), join_all((0..JOBS).map(job))) };
    tokio::select! { biased;
        _ = work => {}
        _ = join_all(world.scenario.grid.segments().into_iter().map(|it| harass(world, it))) => {}
    }
}

/// One job, of which each leader has only `term`. At most three boxes are away at once.
pub async fn strike_each_leader(world: &World<'_>, term: Duration, is_lossy: bool) {
    let window = Window { start_unix_s: 0 };
    for &node in world.disks.keys() {
        clients::ingest(world, node, window, &format!("file{node}"), Instant::now()).await;
    }
    is_lossy.then(|| lose_a_third(world));
    let strike = async {
        let mut cut = VecDeque::new();
        loop {
            sleep(Duration::from_millis(10)).await;
            if let Some(leader) = script::healthy_with_role(world, Role::Leader) {
                sleep(term).await;
                if cut.len() == 3 {
                    nemesis::relieve(world, Fault::Cut, cut.pop_front().as_slice()).await;
                }
                nemesis::inflict(world, Fault::Cut, &[leader], false, &Images::new());
                cut.push_back(leader);
            }
        }
    };
    let request = Request { id: "job".into(), sql: format!("group {TABLE}"), window };
    tokio::select! { biased;
        () = time_job(world, &request) => {}
        () = strike => {}
    }
}

/// From the first word that the log has the job.
async fn time_job(world: &World<'_>, request: &Request) {
    let (id, pause) = (&request.id, Duration::from_millis(200));
    let submit = async |node: &Node| clients::submit(world, node, request).await;
    let asked_at = Instant::now();
    while let answer @ (None | Some(Err(_))) = world.ask(world.box_for_attempt(2), SETTLE, submit).await {
        match answer {
            // Its window has no file, since the clients of those gave up.
            Some(Err(error)) if error.kind == ErrorKind::NotNow => return,
            _ if asked_at.elapsed() > PROGRESS_LIMIT => {
                return world.history.broke(Promise::Progress, format!("{id} was not taken: {answer:?}"));
            }
            _ => sleep(pause).await,
        }
    }
    world.history.note(format_args!("{id} is submitted"));
    let (began, look) =
        (Instant::now(), async |node: &Node| node.job(id, pause).await.map(|job| (job.state, job.reason)));
    let ending = loop {
        match world.ask(world.box_for_attempt(2), SETTLE, look).await {
            Some(Ok((state, reason))) if state != JobState::Running => break Some((state, reason)),
            _ if began.elapsed() > PROGRESS_LIMIT => break None,
            _ => sleep(pause / 4).await,
        }
    };
    let what = format!("{id} took {:.1} s: {ending:?}", began.elapsed().as_secs_f64());
    world.history.note(&what);
    if !matches!(ending, Some((JobState::Committed, _))) || began.elapsed() > JOB_TIME_MAX {
        world.history.broke(Promise::Progress, what);
    }
}

async fn harass(world: &World<'_>, segment: SegmentId) -> ! {
    let mut faulty = BTreeMap::<NodeId, Fault>::new();
    loop {
        while faulty.len() < FAULTY_PER_SEGMENT {
            let mut victims =
                Vec::from_iter(world.scenario.grid.nodes_on(segment).filter(|it| !faulty.contains_key(it)));
            world.random(|rng| victims.shuffle(rng));
            if world.chance(0.4) {
                victims.sort_by_key(|node| !world.with_role(Role::Leader).contains(node));
            }
            victims.truncate(world.random(|rng| rng.random_range(1..=FAULTY_PER_SEGMENT - faulty.len())));
            let fault = world.pick(&[Fault::Crash, Fault::Pause, Fault::Slow, Fault::Cut]);
            nemesis::inflict(world, fault, &victims, false, &Images::new());
            faulty.extend(victims.into_iter().map(|node| (node, fault)));
        }
        sleep(Duration::from_millis(world.random(|rng| rng.random_range(1_000..3_000)))).await;
        let node = world.pick(&Vec::from_iter(faulty.keys().copied()));
        nemesis::relieve(world, faulty.remove(&node).expect("it is faulty"), &[node]).await;
        sleep(SETTLE).await;
    }
}

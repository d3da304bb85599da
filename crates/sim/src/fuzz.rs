//! Three fuzz targets: a small cluster, with a script that meddles in the calls of a job, of a schedule's rounds, or of its log.
//!
//! Calls that are held, lost or repeated, and boxes that fail on getting one, must break no promise. A garbled call stands
//! for a box of another release, or with a bug. Boxes trust each other, so that may spoil the job or the log that it is
//! about, and a handler may panic. But it must not hang a box, exhaust its memory, or spoil a later job.

mod rounds;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::mpsc;
use futures::future::join_all;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use xorcast_model::{Grid, NodeId, Window, wire};
use xorcast_net::Service;
use xorcast_net::sim::{Conditions, Handler};
use xorcast_node::Policy;

use crate::clients::{self, Request, TABLE};
use crate::nemesis::{self, Fault, Images};
use crate::script::{self, PROGRESS_LIMIT, VERBS};
use crate::world::{JOB_SERVICES, World};
use crate::{Regime, Scenario};

const WINDOW: Window = Window { start_unix_s: 0 };
const FILES: u16 = 6;
const MEDDLING_TIME_MAX: Duration = Duration::from_secs(8);
/// The only box that may lose its disk: more would be beyond what five voters promise.
const FORGETFUL: NodeId = NodeId(0);

#[derive(Clone, Copy, PartialEq)]
pub enum Subject {
    Jobs,
    Rounds,
    Log,
}

#[derive(Serialize, Deserialize)]
struct Step {
    /// The calls that pass untouched first, of which only the low bits count.
    after: u8,
    deed: Deed,
}

#[derive(Serialize, Deserialize)]
enum Deed {
    HoldRequest(Delay),
    HoldReply(Delay),
    LoseRequest,
    LoseReply,
    Repeat(Delay),
    /// The receiver fails for a while, once it has answered.
    Strike(u8, Delay),
    GarbleRequest(Splice),
    GarbleReply(Splice),
}

/// Up to 4 s, with finer steps at the short end.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Delay(u8);

#[derive(Serialize, Deserialize)]
struct Splice {
    at: u16,
    removed: u8,
    inserted: Vec<u8>,
}

type Blow = (NodeId, u8, Delay);

struct Meddler {
    services: Vec<u8>,
    steps: Mutex<VecDeque<Step>>,
    blows: mpsc::UnboundedSender<Blow>,
}

/// The first byte chooses the job, and the rest are steps. Returns how many of those were taken, and how many were not.
pub fn run(subject: Subject, input: &[u8]) -> (usize, usize) {
    let (&seed, script) = input.split_first().unwrap_or((&0, &[]));
    let steps = parse(script);
    let (count, garbles) = (steps.len(), steps.iter().any(|step| step.deed.garbles()));
    let owes_promises = !(garbles && subject == Subject::Log);
    let services = match subject {
        Subject::Log => (16..26).collect(),
        _ => JOB_SERVICES.chain(26..32).chain([20, 42, 45, 46]).chain(110..120).collect(),
    };
    let (blows, struck) = mpsc::unbounded();
    let (meddler, mut left) = (Arc::new(Meddler { services, steps: Mutex::new(steps), blows }), count);
    let (outcome, panic) = crate::simulate(&scenario(seed), async |world| {
        ingest(world).await;
        let meddled = request("meddled", seed);
        let work = async {
            match garbles {
                _ if subject == Subject::Rounds => rounds::feed_a_schedule(world, seed).await,
                true => clients::submit_and_wait(world, &meddled).await,
                false => _ = clients::run_job(world, &meddled, Instant::now() + MEDDLING_TIME_MAX).await,
            }
            while subject == Subject::Log && !meddler.steps.lock().is_empty() {
                sleep(Duration::from_millis(100)).await;
            }
        };
        let meddle = async {
            world.scenario.grid.nodes().for_each(|node| meddler.intercept(world, node));
            _ = timeout(MEDDLING_TIME_MAX, work).await;
            left = std::mem::take(&mut *meddler.steps.lock()).len();
            meddler.blows.close_channel();
        };
        tokio::join!(biased; meddle, deal_blows(world, &meddler, struck));
        if owes_promises {
            script::recover_from_outage(world).await;
            if subject == Subject::Rounds && !garbles {
                rounds::check_results(world).await;
            }
            script::must_end_well(world, &if garbles { request("later", 0) } else { meddled }).await;
        }
    });
    // Only a panic that no task has caught leaves no events.
    let panic = panic.filter(|_| !garbles || outcome.events.is_empty());
    if let Some(violation) = panic.or(outcome.violation.filter(|_| owes_promises)) {
        panic!("{violation}\n{}", outcome.events.join("\n"));
    }
    (count - left, left)
}

/// Scripts that do every deed, for each kind of job. The first of each pair garbles nothing.
pub fn seeds() -> Vec<Vec<u8>> {
    // A fuzzer seldom hits on a large number by itself, as that takes several bytes in a row with their high bit set.
    let splice = |at, bytes| Splice { at, removed: 1, inserted: [vec![0xff; bytes], vec![9]].concat() };
    let seed = |seed: u8| {
        let mut deeds = vec![Deed::HoldRequest(Delay(60)), Deed::Repeat(Delay(20)), Deed::LoseReply];
        deeds.extend([Deed::HoldReply(Delay(90)), Deed::Strike(seed, Delay(160)), Deed::LoseRequest]);
        if seed % 2 == 1 {
            deeds.extend([Deed::GarbleRequest(splice(seed.into(), 4)), Deed::GarbleReply(splice(1, 0))]);
        }
        let steps = deeds.into_iter().flat_map(|deed| wire::encode(&Step { after: seed % 3, deed }));
        [seed].into_iter().chain(steps).collect()
    };
    (0..2 * VERBS.len() as u8).map(seed).collect()
}

fn parse(mut script: &[u8]) -> VecDeque<Step> {
    let mut steps = VecDeque::new();
    while let Ok((step, rest)) = wire::decode_front::<Step>(script) {
        steps.push_back(Step { after: step.after % 32, ..step });
        script = rest;
    }
    steps
}

/// Five voters and a spare, with frequent snapshots and changes of voters.
fn scenario(seed: u8) -> Scenario {
    Scenario {
        seed: seed.into(),
        regime: Regime::Storm,
        grid: Grid::uniform(2, 3),
        policy: Policy { faults_max: 2, r: Some(2), ..Policy::default() },
        bits_per_second: 200_000_000,
        conditions: Conditions::default(),
        sync_latency: crate::scenario::exactly(Duration::from_millis(2)),
        round_trip_between_segments: Duration::ZERO,
        cpu_cost: Duration::from_millis(1),
        memory_bytes: 256 << 20,
        other_release_share: 0.0,
        compaction_entries: 3,
        replace_voters_after: Duration::from_secs(1),
        windows: 1,
        is_service: false,
        main_job: None,
    }
}

fn request(id: &str, seed: u8) -> Request {
    Request { id: id.into(), sql: format!("{} {TABLE}", VERBS[usize::from(seed / 2) % VERBS.len()]), window: WINDOW }
}

async fn ingest(world: &World<'_>) {
    let file =
        async |i| clients::ingest(world, NodeId(i), WINDOW, &format!("f{i}"), Instant::now() + PROGRESS_LIMIT).await;
    assert!(join_all((0..FILES).map(file)).await.into_iter().all(|is_acknowledged| is_acknowledged));
}

async fn deal_blows(world: &World<'_>, meddler: &Arc<Meddler>, blows: mpsc::UnboundedReceiver<Blow>) {
    let images: Images = [(FORGETFUL, world.disks[&FORGETFUL].snapshot())].into();
    let deal = async |(node, kind, delay): Blow| {
        let faults = [Fault::Crash, Fault::Cut, Fault::Deaf, Fault::Pause, Fault::Wipe, Fault::RollBack];
        let fault = faults[usize::from(kind) % if node == FORGETFUL { faults.len() } else { 4 }];
        if world.healthy().contains(&node) {
            nemesis::inflict(world, fault, &[node], false, &images);
            let has_stopped = world.process(node).is_none();
            delay.pass().await;
            nemesis::relieve(world, fault, &[node]).await;
            if has_stopped {
                meddler.intercept(world, node);
            }
        }
    };
    blows.for_each_concurrent(None, deal).await;
}

impl Meddler {
    fn intercept(self: &Arc<Self>, world: &World<'_>, node: NodeId) {
        world.network.intercept(node, |Service(service), handler| {
            let meddler = self.clone();
            match self.services.contains(&service) {
                true => {
                    Arc::new(move |from, request| meddler.clone().handle(node, handler.clone(), from, request).boxed())
                }
                false => handler,
            }
        });
    }

    fn next_deed(&self) -> Option<Deed> {
        let mut steps = self.steps.lock();
        let step = steps.front_mut()?;
        match step.after.checked_sub(1) {
            Some(after) => step.after = after,
            None => return steps.pop_front().map(|step| step.deed),
        }
        None
    }

    /// No reply is empty, so an empty one is a failed call.
    async fn handle(self: Arc<Self>, node: NodeId, handler: Handler, from: NodeId, request: Bytes) -> Bytes {
        let answer = || handler(from, request.clone());
        match self.next_deed() {
            None => answer().await,
            Some(Deed::HoldRequest(delay)) => delay.pass().then(|()| answer()).await,
            Some(Deed::HoldReply(delay)) => answer().then(|reply| delay.pass().map(|()| reply)).await,
            Some(Deed::LoseRequest) => Bytes::new(),
            Some(Deed::LoseReply) => answer().map(|_| Bytes::new()).await,
            Some(Deed::Repeat(delay)) => {
                let (handler, request) = (handler.clone(), request.clone());
                tokio::spawn(timeout(MEDDLING_TIME_MAX, delay.pass().then(move |()| handler(from, request))));
                answer().await
            }
            Some(Deed::Strike(kind, delay)) => {
                answer().inspect(|_| _ = self.blows.unbounded_send((node, kind, delay))).await
            }
            Some(Deed::GarbleRequest(splice)) => handler(from, splice.apply(&request)).await,
            Some(Deed::GarbleReply(splice)) => splice.apply(&answer().await),
        }
    }
}

impl Deed {
    fn garbles(&self) -> bool {
        matches!(self, Self::GarbleRequest(_) | Self::GarbleReply(_))
    }
}

impl Delay {
    async fn pass(self) {
        sleep(Duration::from_millis(u64::from(self.0).pow(2) / 16)).await;
    }
}

impl Splice {
    fn apply(&self, message: &[u8]) -> Bytes {
        let (before, after) = message.split_at(usize::from(self.at) % (message.len() + 1));
        [before, &self.inserted, after.get(self.removed.into()..).unwrap_or_default()].concat().into()
    }
}

#[test]
fn every_step_of_the_seeds_meets_a_call() {
    for (subject, seed) in [Subject::Jobs, Subject::Rounds, Subject::Log]
        .into_iter()
        .flat_map(|it| seeds().into_iter().map(move |seed| (it, seed)))
    {
        let (taken, left) = run(subject, &seed);
        assert!(taken >= 6 && left == 0, "{taken} of the steps of {seed:?} were taken, and {left} were not");
    }
}

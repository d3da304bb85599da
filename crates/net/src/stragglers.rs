//! Tells when a box that we wait for has stopped keeping pace, long before the roll call finds it down.
//!
//! A box is pinged for as long as anyone waits for it. It gets a strike whenever it is silent for twice as long as its
//! neighbours take to answer, and a prompt answer clears them. So a busy segment accuses nobody. A box that only runs now
//! and then finds that out by its own clock, and says so in its answer. All this only ever decides whom else to ask.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, WeakShared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use xorcast_model::{NodeId, SegmentId, wire};

use crate::lateness::Records;
use crate::naps::{Naps, STALL_MEMORY};
use crate::{Class, Link, Service};

pub(crate) const PING: Service = Service(8);
/// So that a lost frame or two accuse nobody.
const STRIKES_MAX: u32 = 3;
/// Under this, a healthy box's scheduling would earn it strikes.
const STRIKE_TIME_MIN: Duration = Duration::from_millis(25);
const ROUND_TRIPS_KEPT: usize = 7;
/// Some of the neighbours that are asked may be faulty too.
const NEIGHBOURS_ASKED: usize = 2;
/// How long a round trip says something about its segment, and how long a straggler is avoided.
const MEMORY: Duration = Duration::from_secs(2);

/// With its answer.
const PING_BYTES: u64 = 160;
/// The pings of a segment's boxes take this part of its share. As many may come from other segments.
const SHARE_ONE_IN: u64 = 20;
/// Few boxes watch more than this many, so the rest of theirs need not leave room for their neighbours'.
const COMMON_WATCHES_MAX: u64 = 16;

/// A box that is fast or has a wide link to itself still has to map and to write what it sends.
const BYTES_PER_S_MAX: f64 = 1e6;

pub(crate) fn serve(link: &Link) {
    crate::absences::watch(link);
    let naps = link.paces().lock().naps.clone();
    link.serve(PING, move |_, _| {
        let naps = naps.clone();
        async move { wire::encode(&naps.has_stalled()) }
    });
}

/// Keeps [`Link::keeps_pace`] up to date for some boxes, by pinging them.
#[derive(Default)]
pub struct Watches(BTreeMap<NodeId, AbortOnDropHandle<()>>);

impl Watches {
    /// From now on, these boxes and no others.
    pub fn set(&mut self, link: &Link, nodes: &BTreeSet<NodeId>) {
        self.0.retain(|node, _| nodes.contains(node));
        let keep_watching = async |link: Link, node| {
            loop {
                link.straggles(node).await;
                sleep(MEMORY / 2).await;
            }
        };
        for &node in nodes {
            self.0
                .entry(node)
                .or_insert_with(|| AbortOnDropHandle::new(tokio::spawn(keep_watching(link.clone(), node))));
        }
    }
}

#[derive(Default)]
pub(crate) struct Paces {
    segments: BTreeMap<Option<SegmentId>, SegmentPace>,
    pub straggled_at: BTreeMap<NodeId, Instant>,
    pub absences: crate::absences::Absences,
    watches: BTreeMap<NodeId, WeakShared<BoxFuture<'static, ()>>>,
    /// Each watch holds a clone.
    watching: Arc<()>,
    pub records: Records,
    pub hedges: crate::hedges::Hedges,
    naps: Naps,
}

#[derive(Default)]
struct SegmentPace {
    /// Newest first, each with the time of its answer.
    round_trips: VecDeque<(Duration, Instant)>,
    probed_at: Option<Instant>,
    /// The probes that are under way. Each doubles the pause before the next.
    probing: u32,
    probes: usize,
}

impl SegmentPace {
    fn note(&mut self, round_trip: Duration) {
        self.round_trips.truncate(ROUND_TRIPS_KEPT - 1);
        self.round_trips.retain(|(_, at)| at.elapsed() < MEMORY);
        self.round_trips.push_front((round_trip, Instant::now()));
    }

    fn is_known(&self) -> bool {
        self.round_trips.front().is_some_and(|(_, at)| at.elapsed() < MEMORY)
    }

    /// Whether a box that was asked no sooner has answered. If none has, the delay may be in our own queue.
    fn has_overtaken(&self, asked_at: Instant) -> bool {
        self.round_trips.iter().any(|&(round_trip, at)| at >= asked_at + round_trip)
    }

    /// The latest round trip counts at once if it is longer, since a queue builds up faster than a median moves.
    fn strike_time(&self) -> Duration {
        let mut sorted = Vec::from_iter(self.round_trips.iter().map(|it| it.0));
        let latest = sorted.first().copied().unwrap_or_default();
        sorted.sort_unstable();
        STRIKE_TIME_MIN.max(sorted.get(sorted.len() / 2).map_or(latest, |&median| latest.max(median)) * 2)
    }
}

impl Link {
    /// Resolves once the box is down, or stops answering as promptly as its neighbours. Race it against a call.
    pub fn straggles(&self, node: NodeId) -> impl Future<Output = ()> + Send + use<> {
        let mut paces = self.paces().lock();
        let running = paces.watches.get(&node).and_then(WeakShared::upgrade).filter(|watch| watch.peek().is_none());
        running.unwrap_or_else(|| {
            let watch = watch(self.clone(), node).boxed().shared();
            paces.watches.extend(watch.downgrade().map(|weak| (node, weak)));
            watch
        })
    }

    /// Resolves once the box has straggled twice, so far apart that one stall of a busy box is not the cause of both.
    pub fn keeps_straggling(&self, node: NodeId) -> impl Future<Output = ()> + Send + use<> {
        let link = self.clone();
        async move {
            link.straggles(node).await;
            sleep(STALL_MEMORY).await;
            link.straggles(node).await;
        }
    }

    /// Up, and not lately found straggling.
    pub fn keeps_pace(&self, node: NodeId) -> bool {
        self.is_up(node) && self.paces().lock().straggled_at.get(&node).is_none_or(|at| at.elapsed() > MEMORY)
    }

    /// How long `bytes` may take to come from a healthy box, if all of its segment send at once.
    pub fn transfer_time(&self, node: NodeId, bytes: u64) -> Duration {
        let (grid, least) = (self.grid(), Duration::from_secs_f64(bytes as f64 / BYTES_PER_S_MAX));
        let senders = self.neighbours_of(node).len();
        let round_trip = self.pace_around(node, |pace| pace.is_known().then(|| pace.strike_time() / 2));
        least.max(self.airtime(grid.segment_of(node), bytes) * senders as u32) + round_trip.unwrap_or_default()
    }

    /// The box itself is among them.
    fn neighbours_of(&self, node: NodeId) -> Vec<NodeId> {
        let topology = self.shared().topology.read();
        topology.grid.segment_of(node).map(|it| topology.segments[&it].members.clone()).unwrap_or_default()
    }

    fn pace_around<T>(&self, node: NodeId, with: impl FnOnce(&mut SegmentPace) -> T) -> T {
        let segment = self.grid().segment_of(node);
        with(self.paces().lock().segments.entry(segment).or_default())
    }

    /// Whether the box answers, and has not stalled.
    fn ping(&self, node: NodeId) -> impl Future<Output = bool> + Send + use<> {
        self.call(node, PING, Class::Control, Bytes::new()).map(|answer| answer == Ok(wire::encode(&false)))
    }

    /// The least pause between two pings to a box that gives no cause for doubt.
    fn ping_pause(&self) -> Duration {
        let watches = Arc::strong_count(&self.paces().lock().watching) as u64 - 1;
        let (own, boxes) = (self.grid().segment_of(self.id()), self.neighbours_of(self.id()).len() as u64);
        self.airtime(own, PING_BYTES * SHARE_ONE_IN * watches.max(watches.min(COMMON_WATCHES_MAX) * boxes))
    }

    /// Times the box's neighbours, unless that has just begun.
    fn probe_around(&self, node: NodeId) {
        let begin = |pace: &mut SegmentPace| {
            let pause = pace.strike_time() * (1 << pace.probing.saturating_sub(1).min(6));
            pace.probed_at.is_none_or(|at| at.elapsed() >= pause).then(|| {
                (pace.probes, pace.probed_at) = (pace.probes + NEIGHBOURS_ASKED, Some(Instant::now()));
                pace.probing += 1;
                pace.probes
            })
        };
        let Some(turn) = self.pace_around(node, begin) else { return };
        let (link, asked_at) = (self.clone(), Instant::now());
        let is_other = |it: &NodeId| ![node, self.id()].contains(it) && self.keeps_pace(*it);
        let others = Vec::from_iter(self.neighbours_of(node).into_iter().filter(is_other));
        let asked = others.iter().cycle().skip((turn + usize::from(self.id().0)) % others.len().max(1));
        let pings: FuturesUnordered<_> =
            asked.take(NEIGHBOURS_ASKED.min(others.len())).map(|&it| self.ping(it)).collect();
        tokio::spawn(async move {
            let is_answered = pings.any(std::future::ready).await;
            link.pace_around(node, |pace| {
                pace.probing -= 1;
                is_answered.then(|| pace.note(asked_at.elapsed()))
            });
        });
    }
}

async fn watch(link: Link, node: NodeId) {
    if node == link.id() {
        return std::future::pending().await;
    }
    let _watching = link.paces().lock().watching.clone();
    let mut strikes = strikes_after_ping(&link, node, 0).await;
    while link.is_up(node) && strikes < STRIKES_MAX {
        let strike_time = link.pace_around(node, |pace| pace.strike_time());
        sleep(if strikes == 0 { link.ping_pause().max(4 * strike_time) } else { strike_time }).await;
        strikes = strikes_after_ping(&link, node, strikes).await;
    }
    link.paces().lock().straggled_at.insert(node, Instant::now());
}

/// A box that is itself paused gives at most one strike for that.
async fn strikes_after_ping(link: &Link, node: NodeId, before: u32) -> u32 {
    let (mut pings, mut strikes, mut asked_at) =
        (FuturesUnordered::from_iter([link.ping(node)]), before, Instant::now());
    let look = || link.pace_around(node, |pace| (pace.is_known(), pace.strike_time()));
    if !look().0 {
        link.probe_around(node);
    }
    while link.is_up(node) && strikes < STRIKES_MAX {
        match timeout(look().1, pings.next()).await {
            Ok(Some(true)) if strikes == before => {
                link.pace_around(node, |pace| {
                    (asked_at.elapsed() < pace.strike_time()).then(|| pace.note(asked_at.elapsed()))
                });
                return 0;
            }
            Ok(Some(true)) => break,
            Ok(_) => return STRIKES_MAX,
            Err(_) => {}
        }
        if link.pace_around(node, |pace| pace.has_overtaken(asked_at) && asked_at.elapsed() >= pace.strike_time()) {
            (strikes, asked_at) = (strikes + 1, Instant::now());
            pings.push(link.ping(node));
        }
        link.probe_around(node);
    }
    strikes
}

//! Tells when a box that we wait for has stopped keeping pace, long before the roll call finds it down.
//!
//! A box is pinged for as long as anyone waits for it. It straggles once it has been silent several times as long as
//! boxes of its segment usually take to answer. That only ever decides whom else to ask.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, WeakShared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep, timeout};
use xorcast_model::{NodeId, SegmentId};

use crate::{Class, Link, Service};

pub(crate) const PING: Service = Service(8);
const USUAL_TIMES_WAITED: u32 = 4;
/// Under a busy segment's usual jitter, a healthy box would be called a straggler.
const PATIENCE_MIN: Duration = Duration::from_millis(80);
/// Until some box of the segment has answered.
const FIRST_PATIENCE: Duration = Duration::from_millis(250);
/// So that one lost frame accuses nobody.
const PINGS_PER_PATIENCE: u32 = 3;
const ROUND_TRIPS_KEPT: usize = 15;
const MEMORY: Duration = Duration::from_secs(2);

/// The round trips to each segment, and the boxes that were last found straggling.
#[derive(Default)]
pub(crate) struct Paces {
    round_trips: BTreeMap<Option<SegmentId>, VecDeque<Duration>>,
    straggled_at: BTreeMap<NodeId, Instant>,
    watches: BTreeMap<NodeId, WeakShared<BoxFuture<'static, ()>>>,
}

impl Paces {
    fn note(&mut self, segment: Option<SegmentId>, round_trip: Duration) {
        let recent = self.round_trips.entry(segment).or_default();
        recent.truncate(ROUND_TRIPS_KEPT - 1);
        recent.push_front(round_trip);
    }

    fn patience(&self, segment: Option<SegmentId>) -> Duration {
        let Some(recent) = self.round_trips.get(&segment) else { return FIRST_PATIENCE };
        let mut sorted = Vec::from_iter(recent.iter().copied());
        sorted.sort_unstable();
        PATIENCE_MIN.max(sorted[sorted.len() / 2] * USUAL_TIMES_WAITED)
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

    /// Up, and not lately found straggling.
    pub fn keeps_pace(&self, node: NodeId) -> bool {
        self.is_up(node) && self.paces().lock().straggled_at.get(&node).is_none_or(|at| at.elapsed() > MEMORY)
    }

    /// How long a box of this one's segment may be silent before it straggles.
    pub fn patience(&self, node: NodeId) -> Duration {
        let segment = self.grid().segment_of(node);
        self.paces().lock().patience(segment)
    }
}

async fn watch(link: Link, node: NodeId) {
    if node == link.id() {
        return std::future::pending().await;
    }
    // Most calls have ended by the first ping.
    while link.is_up(node) {
        sleep(link.patience(node).min(PATIENCE_MIN) / 2).await;
        if !answers_in_time(&link, node).await {
            break;
        }
    }
    link.paces().lock().straggled_at.insert(node, Instant::now());
}

/// A box that was itself paused has not sent its further pings yet, and so blames nobody.
async fn answers_in_time(link: &Link, node: NodeId) -> bool {
    let (segment, mut pings) = (link.grid().segment_of(node), FuturesUnordered::new());
    for _ in 0..PINGS_PER_PATIENCE {
        let pinger = link.clone();
        // An answer is a sample even if it comes too late, or patience could never grow.
        pings.push(tokio::spawn(async move {
            let sent_at = Instant::now();
            let answer = pinger.call(node, PING, Class::Control, Bytes::new()).await;
            answer.is_ok().then(|| pinger.paces().lock().note(segment, sent_at.elapsed()))
        }));
        if let Ok(answer) = timeout(link.patience(node) / PINGS_PER_PATIENCE, pings.next()).await {
            return matches!(answer, Some(Ok(Some(()))));
        }
    }
    false
}

//! Tells a full segment from a failing uplink or port. All three make the leader slow to reach the voters, but only a
//! full segment also keeps its *neighbours* waiting for each other. They time that while the leader times its reach.

use std::future::ready;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout};
use xorcast_model::{NodeId, SegmentId};
use xorcast_net::{Class, Link};

use crate::context::Context;
use crate::message::{NoAnswer, Request};
use crate::reach;

/// Some may be faulty, so the best answer counts.
pub const WATCHERS: usize = 3;
const ECHOES_AT_ONCE: usize = 2;
/// Beyond the calm round trip. The calendar's own bursts add less, and a full queue twice as much.
const QUEUE_MIN: Duration = Duration::from_millis(50);
/// For all slow echoes together. It is half of what makes a reach fail.
const WAITED_MAX: Duration = Duration::from_millis(150);
const PAUSE: Duration = Duration::from_millis(40);
/// An answer may have to pass a port that loses most frames.
const ANSWER_WAIT: Duration = Duration::from_secs(2);

/// Whether a neighbour finds the segment clear for so long from now on. Silence does not say so.
pub async fn is_clear(context: &Context, calm: Duration, time: Duration) -> bool {
    let watchers = neighbours(&context.link, None, WATCHERS);
    let (request, limit) = (Request::WatchSegment { calm, time }, time + context.pace.stretch(ANSWER_WAIT));
    let ask = |&node| context.call_within::<bool>(limit, node, Class::Control, &request);
    // 0.7.0 cannot tell, and nor can a lone neighbour.
    let says_clear = |answer| ready(matches!(answer, Ok(true) | Err(NoAnswer::Malformed)));
    watchers.len() < 2 || FuturesUnordered::from_iter(watchers.iter().map(ask)).any(says_clear).await
}

/// A neighbour's answer to that.
pub async fn watch(context: &Context, leader: NodeId, calm: Duration, time: Duration) -> bool {
    let (link, class, pace) = (context.link.clone(), context.class_of_consensus(), context.pace);
    let watch = async move {
        let (others, ends_at) = (neighbours(&link, Some(leader), ECHOES_AT_ONCE), Instant::now() + time);
        let (limit, mut waited) = (calm + pace.stretch(WAITED_MAX), Duration::ZERO);
        while Instant::now() < ends_at && waited < pace.stretch(WAITED_MAX) {
            match quickest_echo(&link, &others, class, limit).await.saturating_sub(calm) {
                wait if wait >= pace.stretch(QUEUE_MIN) => waited += wait,
                _ => sleep(pace.stretch(PAUSE).min(ends_at - Instant::now())).await,
            }
        }
        waited < pace.stretch(WAITED_MAX)
    };
    context.link.on_own_thread(watch).await
}

/// To the neighbours, as it is now. The least of these is the calm one.
pub async fn round_trip(context: &Context) -> Duration {
    let (link, class, limit) = (context.link.clone(), context.class_of_consensus(), context.pace.stretch(ANSWER_WAIT));
    let echo = async move { quickest_echo(&link, &neighbours(&link, None, WATCHERS), class, limit).await };
    context.link.on_own_thread(echo).await
}

/// Whether the segment has other boxes, and none of a few answers at all.
pub async fn is_silent(context: &Context, segment: SegmentId) -> bool {
    let (link, class, limit) = (context.link.clone(), context.class_of_consensus(), context.pace.stretch(ANSWER_WAIT));
    let has_others = link.grid().nodes_on(segment).any(|node| node != link.id());
    let echo = async move { quickest_echo(&link, &boxes_up_on(&link, segment, None, WATCHERS), class, limit).await };
    has_others && context.link.on_own_thread(echo).await >= limit
}

async fn quickest_echo(link: &Link, nodes: &[NodeId], class: Class, limit: Duration) -> Duration {
    let echoes = FuturesUnordered::from_iter(nodes.iter().map(|&node| reach::echo(link, node, class, &[])));
    let began = Instant::now();
    if timeout(limit, echoes.any(ready)).await == Ok(true) { began.elapsed() } else { limit }
}

fn neighbours(link: &Link, except: Option<NodeId>, count: usize) -> Vec<NodeId> {
    link.grid().segment_of(link.id()).map_or_else(Vec::new, |own| boxes_up_on(link, own, except, count))
}

/// Those that follow this box, so that different boxes choose different ones.
pub fn boxes_up_on(link: &Link, segment: SegmentId, except: Option<NodeId>, count: usize) -> Vec<NodeId> {
    let (mut others, me) = (Vec::from_iter(link.grid().nodes_on(segment)), link.id());
    others.retain(|&node| node != me && Some(node) != except && link.is_up(node));
    others.sort_by_key(|&node| (node < me, node));
    others.truncate(count);
    others
}

//! Which box of its segment a box has gather for it, and when it turns to the next.
//!
//! **A box leaves its gatherer for silence, and not for being busy.** Where one box is busy at a close, so are its neighbours.
//! A further gatherer then sends batches of its own to every voter, and the leader applies the commands twice.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::ready;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use xorcast_model::NodeId;
use xorcast_net::Class;

use crate::context::Context;
use crate::message::Request;
use crate::{Release, reach};

/// Before a box is its own gatherer. If all were, the leader and each voter would get a call from every box.
const TRIED_MAX: usize = 4;
/// A gatherer is silent once the boxes that would follow it have answered so many times, each after a pause.
const OVERTAKINGS: u32 = 3;
const ECHO_PAUSE: Duration = Duration::from_millis(30);
/// After so many, an echo is not answer enough.
const ECHO_HEARTBEATS: u32 = 8;
/// Of those boxes, one may be faulty too.
const SUCCESSORS_ASKED: usize = 2;
const AVOIDED_FOR: Duration = Duration::from_secs(2);
/// The pause between pings doubles up to so many heartbeats.
const PING_HEARTBEATS_MAX: u32 = 4;

/// When each gatherer was last found so.
pub type Silent = watch::Sender<BTreeMap<NodeId, Instant>>;

fn is_avoided(silent: &BTreeMap<NodeId, Instant>, node: NodeId) -> bool {
    silent.get(&node).is_some_and(|at| at.elapsed() < AVOIDED_FOR)
}

/// From the segment's last box down to this one. Its first boxes are its monitor and its voters.
pub fn in_order(context: &Context, leader: NodeId) -> Vec<NodeId> {
    let (link, grid, me) = (&context.link, context.link.grid(), context.link.id());
    let (segment, silent) = (grid.segment_of(me), context.lanes.silent.borrow());
    let mut gatherers = Vec::from_iter(segment.into_iter().flat_map(|it| grid.nodes_on(it)));
    gatherers.retain(|&node| node >= me && link.is_up(node) && !is_avoided(&silent, node));
    gatherers.extend((grid.segment_of(leader) == segment).then_some(leader));
    gatherers.into_iter().rev().take(TRIED_MAX).collect()
}

/// It asks nothing for as long as an answer usually takes, unless other work has found that the gatherer straggles.
pub async fn until_silent(context: &Context, gatherer: NodeId, successors: &[NodeId], usual: Duration) {
    let (link, heartbeat, mut silent) = (&context.link, context.pace.heartbeat, context.lanes.silent.subscribe());
    // The link's own thread answers the first, however busy its box is. The second shows a box whose tasks hang.
    let echo = |node| reach::echo(link, node, Class::Control, &[]);
    let task = |node| context.call::<Release>(node, Class::Control, &Request::Release).map(|it| it.is_ok());
    let find_out = async {
        sleep(if link.keeps_pace(gatherer) { usual } else { Duration::ZERO }).await;
        let (began, mut pause) = (Instant::now(), heartbeat);
        while match began.elapsed() < heartbeat * ECHO_HEARTBEATS {
            true => answers(echo, gatherer, successors, context.pace.stretch(ECHO_PAUSE)).await,
            false => answers(task, gatherer, successors, heartbeat).await,
        } {
            pause = (2 * pause).min(PING_HEARTBEATS_MAX * heartbeat);
            sleep(pause).await;
        }
        context.lanes.silent.send_modify(|silent| {
            silent.retain(|_, at| at.elapsed() < AVOIDED_FOR);
            silent.insert(gatherer, Instant::now());
        });
    };
    let mut health = link.health();
    tokio::select! { biased;
        _ = health.wait_for(|it| it.down.contains(&gatherer)) => {}
        // Another errand may find that out sooner.
        _ = silent.wait_for(|it| is_avoided(it, gatherer)) => {}
        () = find_out => {}
    }
}

/// Whether the gatherer does before it is overtaken.
async fn answers<F: Future<Output = bool>>(
    ping: impl Fn(NodeId) -> F,
    gatherer: NodeId,
    successors: &[NodeId],
    pause: Duration,
) -> bool {
    let overtaken = async {
        for _ in 0..OVERTAKINGS {
            sleep(pause).await;
            let asked = FuturesUnordered::from_iter(successors.iter().copied().take(SUCCESSORS_ASKED).map(&ping));
            asked.any(ready).await;
        }
    };
    tokio::select! { biased; has_answered = ping(gatherer) => has_answered, () = overtaken => false }
}

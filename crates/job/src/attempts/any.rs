//! One question that any of several boxes can answer.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use xorcast_model::{JobError, NodeId, SegmentId};
use xorcast_net::{Class, Lateness, Link};

use super::{Attempt, Race};
use crate::protocol::*;

/// Whoever gave the order gives up sooner if that segment has failed. So this only ends work that nobody waits for.
const UNKNOWN_TIME_MAX: Duration = Duration::from_secs(120);
const FAILURES_MAX: usize = 8;
/// A box that stalls so often has failed.
const STALLS_MAX: u32 = 3;

/// Asks the first box, and the next too if that fails, or straggles once `is_due` has resolved. `None` if none could answer.
pub async fn ask_any<T, A: Future<Output = Outcome<T>>, D: Future>(
    link: &Link,
    boxes: Vec<NodeId>,
    is_due: impl Fn() -> D,
    ask: impl Fn(NodeId) -> A,
) -> Outcome<Option<(NodeId, T)>> {
    let race = Race::in_turn(link, vec![boxes.into()], true);
    Ok(race.run_pinging_after(is_due, |Attempt { node, .. }, _| ask(node)).await?.done.pop().flatten())
}

/// Asks one box of the segment, and the next too if that fails or `lags`. Those whose reply is not accepted have no answer
/// yet, and are asked again in their turn.
pub async fn ask_segment<R: Request, T, L: Future>(
    link: &Link,
    segment: SegmentId,
    request: &R,
    lags: impl Fn(NodeId) -> L,
    accept: impl Fn(R::Reply) -> Option<T>,
) -> Outcome<(NodeId, T)> {
    let mut boxes = Vec::from_iter(link.grid().nodes_on(segment));
    let turn = (usize::from(link.id().0) + usize::from(link.id().0) / boxes.len().max(1)) % boxes.len().max(1);
    boxes.rotate_left(turn);
    let (boxes, failed, began) = (Mutex::new(boxes), Mutex::new(Vec::new()), Instant::now());
    let stalls = AtomicU32::new(0);
    let ask = async |node| {
        // To keep a question that has stalled would keep its neighbours from being asked again.
        let reply = link.unless_stalled(stalls.load(Relaxed), call(link, node, Class::Plain, request)).await;
        let has_failed = reply.as_ref().map_or_else(|| stalls.fetch_add(1, Relaxed) + 1 >= STALLS_MAX, Result::is_err);
        reply.is_none().then(|| link.note_late(node, Lateness::Severe));
        boxes.lock().retain(|&it| it != node);
        if has_failed { &failed } else { &boxes }.lock().push(node);
        accept(reply.ok_or_else(Failure::stalled)??).ok_or_else(|| Failure::of_box("the box has no answer yet"))
    };
    while failed.lock().len() < FAILURES_MAX && began.elapsed() < UNKNOWN_TIME_MAX {
        // To give up on one that has only stalled would have every owner ask it.
        link.outwait_stall(segment).await;
        let mut up = Vec::from_iter(boxes.lock().iter().copied().filter(|&it| link.is_up(it)));
        up.sort_by_cached_key(|&node| link.is_avoided(node));
        if up.is_empty() {
            break;
        }
        let race = Race::in_turn(link, vec![up.into()], true);
        if let Some(answer) = race.run_watching(&lags, |Attempt { node, .. }, _| ask(node)).await?.done.pop().flatten()
        {
            return Ok(answer);
        }
    }
    let (reason, nodes) = ("no box could give some of the input".into(), failed.into_inner());
    Err(Failure::Job(JobError::Unavailable { reason, nodes }))
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::sync::Arc;
    use std::sync::atomic::AtomicUsize;

    use tokio::time::{sleep, timeout};
    use xorcast_model::{Digest, Grid};
    use xorcast_net::sim::Network;

    use super::*;

    /// How many boxes are asked in the place of one that is paused, after so many hedges against its neighbours.
    async fn boxes_asked(hedges: u16) -> usize {
        let (network, asked) = (Network::new(Grid::uniform(2, 8), 0), Arc::new(AtomicUsize::new(0)));
        let links = Vec::from_iter((0..16).map(|node| network.attach(NodeId(node))));
        for link in &links {
            let asked = asked.clone();
            link.serve(WhichCharters::SERVICE, move |_, _| {
                asked.fetch_add(1, Relaxed);
                pending()
            });
        }
        sleep(Duration::from_secs(10)).await;
        (12..12 + hedges).for_each(|node| assert!(links[0].may_hedge(NodeId(node))));
        network.pause(NodeId(8));
        let request = WhichCharters(Digest::of(b"series"));
        drop(
            timeout(
                Duration::from_millis(300),
                ask_segment(&links[0], SegmentId(1), &request, |it| links[0].straggles(it), Some),
            )
            .await,
        );
        asked.load(Relaxed)
    }

    #[tokio::test(start_paused = true)]
    async fn a_second_box_is_asked_only_within_the_budget() {
        assert_eq!([boxes_asked(3).await, boxes_asked(4).await], [1, 0]);
    }
}

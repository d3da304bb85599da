//! Sends an output to another segment once, where one of its keepers multicasts it to the others.

use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use tokio::time::{Instant, sleep, timeout};
use xorcast_model::{NodeId, wire};
use xorcast_net::{Class, Lateness, Link};

use crate::keeper::{Kept, reply, serve_typed};
use crate::outputs::spares_among;
use crate::{KEEP_CHUNKS, RELAY, Vault};

/// For fewer boxes, a copy each takes no more air.
pub const BOXES_MIN: usize = 3;
/// After the latest answer, beyond the time that all before it took.
const GRACE: Duration = Duration::from_millis(100);
/// Most relays of a short request have answered before they are pinged.
const UNWATCHED_TIME: Duration = Duration::from_millis(30);
/// A request that takes longer is given to a second relay if the first fails. A copy for each box would take far more air.
const SHORT_AIRTIME_MAX: Duration = Duration::from_millis(10);

pub fn serve(vault: &Vault) {
    let inner = std::sync::Arc::downgrade(&vault.0);
    serve_typed(&vault.0.link, RELAY, move |(boxes, class, request): (Vec<NodeId>, Class, Bytes)| {
        let link = inner.upgrade().map(|it| it.link.clone());
        async move { Some(pass_on(&link?, &boxes, class, request).await) }
    });
}

/// It does not wait for the spares.
async fn pass_on(link: &Link, boxes: &[NodeId], class: Class, request: Bytes) -> Vec<(NodeId, Kept)> {
    let spares = spares_among(boxes.len(), request.len() as u64);
    let (mut replies, began) = (link.multicall(boxes, KEEP_CHUNKS, class, request), Instant::now());
    let (mut answers, mut patience) = (Vec::<(NodeId, Kept)>::new(), Duration::MAX);
    while answers.iter().filter(|(_, kept)| kept.is_ok()).count() + spares < boxes.len()
        && let Ok(Some((node, kept))) = timeout(patience, replies.next()).await
    {
        let kept: Kept = reply(kept).flatten();
        // The call to a dead box fails while the multicast may still be queueing.
        if node != link.id() && kept.is_ok() {
            patience = GRACE + began.elapsed();
        }
        answers.push((node, kept));
    }
    answers
}

/// Has the first of `boxes` pass a `KeepChunks` on. Gives each box's answer, unless the relay failed, or did not wait for it.
pub async fn ask(link: &Link, boxes: Vec<NodeId>, class: Class, request: Bytes) -> Vec<(NodeId, Option<Kept>)> {
    let airtime = link.airtime(link.grid().segment_of(boxes[0]), request.len() as u64);
    let mut answers = ask_first(link, &boxes, class, &request, airtime).await;
    if answers.is_none() && airtime > SHORT_AIRTIME_MAX {
        answers = ask_first(link, &boxes[1..], class, &request, airtime).await;
    }
    let answers = answers.unwrap_or_default();
    boxes.into_iter().map(|node| (node, answers.iter().find(|it| it.0 == node).map(|it| it.1))).collect()
}

async fn ask_first(
    link: &Link,
    boxes: &[NodeId],
    class: Class,
    request: &Bytes,
    airtime: Duration,
) -> Option<Vec<(NodeId, Kept)>> {
    let relay = boxes[0];
    let straggles = async {
        if airtime <= SHORT_AIRTIME_MAX {
            sleep(UNWATCHED_TIME + 3 * airtime).await;
        }
        link.straggles(relay).await;
    };
    let answers: Option<Vec<(NodeId, Kept)>> = tokio::select! { biased;
        answers = link.call(relay, RELAY, class, wire::encode(&(boxes, class, request))) => reply(answers).ok().flatten(),
        () = straggles => None,
    };
    if answers.is_none() {
        link.note_late(relay, Lateness::Costly);
    }
    answers
}

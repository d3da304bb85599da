//! Asks many boxes through one box of each segment, so that the caller's traffic grows with segments.
//!
//! A relay keeps nothing. It multicasts the request, and returns the replies that come soon. The caller asks the rest again.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout, timeout_at};
use xorcast_model::{NodeId, wire};

use crate::{CallError, Class, Link, Service};

const RELAY: Service = Service(9);
/// Fewer are cheaper to call one by one.
const BOXES_MIN: usize = 4;
/// A relay that has any reply holds it no longer.
const HOLD_MAX: Duration = Duration::from_millis(150);
/// Once half have replied, the rest get as long again, and this.
const GRACE: Duration = Duration::from_millis(15);
/// Before another relay is asked too. It doubles each time, so a grid that is slow everywhere is not flooded.
const PATIENCE: Duration = Duration::from_millis(250);
const FAILED_RELAYS_MAX: usize = 2;
/// A handler that is cut short may have to begin again.
const STRAGGLER_WAIT_MAX: Duration = Duration::from_secs(10);

type Replies = BoxStream<'static, (NodeId, Result<Bytes, CallError>)>;
/// Each reply, with the boxes that gave it.
type Merged = Vec<(Vec<u8>, Vec<NodeId>)>;

#[derive(Clone, Serialize, Deserialize)]
struct Order {
    boxes: Vec<NodeId>,
    service: u8,
    class: Class,
}

pub(crate) fn serve(link: &Link) {
    let own = link.downgrade();
    link.serve(RELAY, move |_, request| {
        let replies = own().zip(wire::decode_front(&request).ok()).map(|(link, (order, rest))| {
            let Order { boxes, service, class } = order;
            let replies = link.multicall(&boxes, Service(service), class, request.slice_ref(rest));
            collect(replies, boxes.len(), link.slowness())
        });
        futures::future::OptionFuture::from(replies).map(|merged| wire::encode_compressed(&merged.unwrap_or_default()))
    });
}

async fn collect(mut replies: Replies, asked: usize, slowness: f64) -> Merged {
    let (began, mut merged, mut ended) = (Instant::now(), BTreeMap::<_, Vec<_>>::new(), 0);
    let mut due = began + HOLD_MAX.mul_f64(slowness);
    loop {
        let next = if merged.is_empty() { Ok(replies.next().await) } else { timeout_at(due, replies.next()).await };
        match next {
            Ok(Some((node, reply))) => reply.into_iter().for_each(|it| merged.entry(it).or_default().push(node)),
            Ok(None) => break,
            Err(_) => {
                tokio::spawn(timeout(STRAGGLER_WAIT_MAX, replies.count()));
                break;
            }
        }
        ended += 1;
        if 2 * ended >= asked {
            due = due.min(Instant::now() + began.elapsed() + GRACE.mul_f64(slowness));
        }
    }
    merged.values_mut().for_each(|boxes| boxes.sort_unstable());
    merged.into_iter().map(|(reply, boxes)| (reply.into(), boxes)).collect()
}

impl Link {
    /// Like [`Link::multicall`], but the request goes to each other segment once, and equal replies come back as one. A
    /// handler may run more than once, and may see another box as its caller.
    pub fn multicall_by_segment(&self, peers: &[NodeId], service: Service, class: Class, request: Bytes) -> Replies {
        let grid = self.grid();
        let mut far = BTreeMap::<_, Vec<_>>::new();
        for &node in peers {
            let segment =
                grid.segment_of(node).filter(|&it| Some(it) != grid.segment_of(self.id()) && self.is_up(node));
            far.entry(segment).or_default().push(node);
        }
        let (link, request) = (self.whole(), self.tagged(request));
        let near = link.multicall(&far.remove(&None).unwrap_or_default(), service, class, request.clone());
        let order = |boxes| Order { boxes, service: service.0, class };
        let far = far.into_values().map(|boxes| ask(link.clone(), order(boxes), request.clone()));
        stream::select_all(far.chain([near])).boxed()
    }
}

fn ask(link: Link, mut order: Order, request: Bytes) -> Replies {
    let (service, class) = (Service(order.service), order.class);
    let replies = async move {
        let merged = if order.boxes.len() < BOXES_MIN { None } else { through_a_relay(&link, &order, &request).await };
        let mut heard = Vec::new();
        for (reply, boxes) in merged.unwrap_or_default() {
            let reply = Bytes::from(reply);
            heard.extend(order.boxes.extract_if(.., |it| boxes.contains(it)).map(|node| (node, Ok(reply.clone()))));
        }
        match heard.is_empty() {
            true => link.multicall(&order.boxes, service, class, request),
            false => stream::iter(heard).chain(ask(link, order, request)).boxed(),
        }
    };
    replies.flatten_stream().boxed()
}

async fn through_a_relay(link: &Link, order: &Order, request: &Bytes) -> Option<Merged> {
    let message = Bytes::from([&wire::encode(order)[..], request].concat());
    // The first boxes of a segment are its monitor and its voters.
    let mut relays = order.boxes.clone();
    relays.sort_by_cached_key(|&node| (link.keeps_pace(node), node));
    let (mut calls, mut patience, mut failed) = (FuturesUnordered::new(), PATIENCE.mul_f64(link.slowness()), 0);
    while failed < FAILED_RELAYS_MAX {
        calls.push(link.call(relays.pop()?, RELAY, order.class, message.clone()));
        match timeout(patience, calls.next()).await {
            Ok(Some(Ok(reply))) => return wire::decode_compressed(&reply).ok(),
            Ok(_) => failed += 1,
            Err(_) => patience *= 2,
        }
    }
    None
}

//! The interface that the rest of a box uses.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::AbortHandle;
use xorcast_model::motion::{self, Waiting};
use xorcast_model::precedence::Precedence;
use xorcast_model::{Grid, NodeId, SegmentId};

use crate::driver::{self, Addresses};
use crate::kin::{self, Kind};
use crate::protocol::{Endpoint, Identity, Order, Spray, Ticket, Topology};
use crate::pump::{Reply, Shared, ShutDownOnDrop};
use crate::stalls::HOW_LONG_STILL;
use crate::stragglers::{self, PING, Paces};
use crate::{
    CallError, Class, ConfigError, Counters, Health, Incarnation, KeyRing, MESSAGE_BYTES_MAX, NarrowPath,
    NetworkConfig, SPRAY_BYTES_MAX, Service, Urgency,
};

/// Added to the link's thread, where that is allowed, so that it keeps its slots and answers its roll call under load.
const NICENESS: i32 = -10;

/// One box's connection to all others. Clones are cheap, and the link stops when the last one is dropped.
#[derive(Clone)]
pub struct Link(pub(crate) Arc<Owner>, pub(crate) Option<Kind>);

pub(crate) struct Owner {
    pub strangers: RwLock<BTreeSet<NodeId>>,
    shared: ShutDownOnDrop,
    addresses: Addresses,
    paces: Mutex<Paces>,
}

impl Link {
    /// Joins the network by real UDP or through the segment's emulator, as `config` says.
    ///
    /// The protocol gets a thread of its own, so that a busy runtime does not look like a dead box. Handlers run on
    /// the runtime that calls this.
    pub async fn open(config: &NetworkConfig, keys: &KeyRing, id: NodeId) -> io::Result<Self> {
        let unix_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let incarnation = Incarnation::new(unix_ms, rand::random());
        let identity = Identity { node: id, incarnation, first_counter: rand::random::<u64>() >> 1 };
        let topology = Arc::new(config.topology()?);
        let addresses = Addresses::default();
        addresses.replace(config);
        let shared = Shared::new(identity, topology, keys)?;
        let link = Self::new(shared.clone(), addresses.clone());

        let (config, (opened, outcome)) = (config.clone(), oneshot::channel());
        let precedence = Precedence::default();
        let (resting, waking) = (precedence.clone(), precedence.clone());
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .on_thread_park(move || resting.set_resting(true))
            .on_thread_unpark(move || waking.set_resting(false))
            .build()?;
        _ = shared.own_runtime.set(runtime.handle().clone());
        let run = move || {
            let _vital = xorcast_model::vital::Guard;
            precedence.raise_this_thread(NICENESS);
            runtime.block_on(driver::run(shared, &config, addresses, opened));
        };
        std::thread::Builder::new().name("link".into()).spawn(run)?;
        outcome.await.map_err(io::Error::other)??;
        Ok(link)
    }

    pub(crate) fn new(shared: Arc<Shared>, addresses: Addresses) -> Self {
        let (shared, strangers) = (ShutDownOnDrop(shared), RwLock::default());
        let link = Self(Arc::new(Owner { strangers, shared, addresses, paces: Mutex::default() }), None);
        stragglers::serve(&link);
        crate::relay::serve(&link);
        crate::overdue::serve(&link);
        crate::stalls::serve(&link);
        link
    }

    /// For the link's own handlers, which must not keep it running.
    pub(crate) fn downgrade(&self) -> impl Fn() -> Option<Self> + Send + Sync + use<> {
        let owner = Arc::downgrade(&self.0);
        move || owner.upgrade().map(|owner| Self(owner, None))
    }

    pub(crate) fn paces(&self) -> &Mutex<Paces> {
        &self.0.paces
    }

    pub(crate) fn shared(&self) -> &Arc<Shared> {
        &self.0.shared.0
    }

    /// Replaces the peers, shares and keys while running. This box's own address and segment stay as they are.
    pub fn reconfigure(&self, config: &NetworkConfig, keys: &KeyRing) -> Result<(), ConfigError> {
        let topology: Arc<Topology> = Arc::new(config.topology()?);
        self.shared().input(|endpoint| {
            endpoint.reconfigure(topology.clone(), keys)?;
            self.0.addresses.replace(config);
            *self.shared().topology.write() = topology;
            Ok(())
        })?;
        // Those who watch the grid's health care about its members too.
        self.shared().health.send_modify(|_| {});
        Ok(())
    }

    /// No box runs 0.7.0 any more. Until then, all replies and handlers count as [`Urgency::Due`].
    pub fn note_peers_are_upgraded(&self) {
        self.shared().post(Endpoint::note_peers_are_upgraded);
    }

    /// Stops the link and its handlers, and drops those. Calls then fail with `Closed`.
    pub fn shut_down(&self) {
        self.shared().shut_down();
    }

    pub fn id(&self) -> NodeId {
        self.shared().id
    }

    pub fn grid(&self) -> Arc<Grid> {
        self.shared().topology.read().grid.clone()
    }

    pub fn share_bits_per_second(&self, segment: SegmentId) -> Option<u64> {
        Some(self.shared().topology.read().segments.get(&segment)?.share_bits_per_second)
    }

    /// How long `bytes` would take with our share of `segment` to themselves. Zero for a segment that is not known.
    pub fn airtime(&self, segment: Option<SegmentId>, bytes: u64) -> Duration {
        let share = segment.and_then(|segment| self.share_bits_per_second(segment));
        Duration::from_micros(bytes.saturating_mul(8_000_000).checked_div(share.unwrap_or(0)).unwrap_or(0))
    }

    /// Runs the peer's handler at most once, and waits for as long as the peer shows signs of life. A handler that hangs
    /// does not end that, so see [`Self::unless_stalled`].
    ///
    /// The call starts when the future is first polled, and stops when it is dropped. Calls may overtake each other.
    pub fn call(
        &self,
        peer: NodeId,
        service: Service,
        class: Class,
        request: Bytes,
    ) -> BoxFuture<'static, Result<Bytes, CallError>> {
        let link = self.clone();
        async move {
            let mut replies = link.start_calls(BTreeSet::from([peer]), service, class, request);
            replies.next().await.map_or(Err(CallError::Closed), |(_, reply)| reply)
        }
        .boxed()
    }

    /// Like a `call` to each peer, but the request crosses our own segment once. Replies come as they are ready.
    pub fn multicall(
        &self,
        peers: &[NodeId],
        service: Service,
        class: Class,
        request: Bytes,
    ) -> BoxStream<'static, (NodeId, Result<Bytes, CallError>)> {
        let (link, peers) = (self.clone(), peers.iter().copied().collect());
        stream::once(async move { link.start_calls(peers, service, class, request) }).flatten().boxed()
    }

    fn start_calls(&self, peers: BTreeSet<NodeId>, service: Service, class: Class, request: Bytes) -> Replies {
        let (me, (sender, channel), request) = (self.id(), mpsc::unbounded_channel(), self.tagged(request));
        let (urgency, is_work) = (Urgency::current(), ![PING, HOW_LONG_STILL].contains(&service));
        let awaited = peers.into_iter().map(|it| (it, is_work.then(|| Waiting::for_call(it, service.0)))).collect();
        let mut replies = Replies { link: self.clone(), ticket: None, channel, awaited, own_handler: None };
        if request.len() > MESSAGE_BYTES_MAX {
            replies.awaited.keys().for_each(|&peer| _ = sender.send((peer, Err(CallError::TooLarge))));
            return replies;
        }
        if replies.awaited.contains_key(&me) && !self.shared().stop.is_cancelled() {
            let mut own = OwnReply { link: self.clone(), sender: sender.clone(), reply: Err(CallError::NotServed) };
            let task = self.shared().spawn_handler(me, service, urgency, request.clone(), move |reply| own.set(reply));
            replies.own_handler = Some(task.handle.clone());
            self.shared().note_own_handler(task);
        }
        let peers: Vec<_> = replies.awaited.keys().copied().filter(|&peer| peer != me).collect();
        if !peers.is_empty() {
            let order = move |ticket| Order { ticket, peers, service, class, urgency, request };
            replies.ticket = self.issue_ticket(sender, move |endpoint, ticket| endpoint.call(order(ticket)));
        }
        replies
    }

    fn issue_ticket(
        &self,
        replies: mpsc::UnboundedSender<Reply>,
        start: impl FnOnce(&mut Endpoint, Ticket) + Send + 'static,
    ) -> Option<Ticket> {
        let mut tickets = self.shared().tickets.lock();
        if self.shared().stop.is_cancelled() {
            return None;
        }
        let ticket = tickets.next;
        tickets.next += 1;
        tickets.open.insert(ticket, replies);
        drop(tickets);
        self.shared().post(move |endpoint| start(endpoint, ticket));
        Some(ticket)
    }

    /// Multicasts frames on our segment, unreliably. Bit i of a frame's mask says that it is for `boxes[i]`. Unless
    /// the segment's boxes have up to 32 consecutive numbers, a few others may get it too.
    ///
    /// The segment's sprays with the lowest `sequence` get most of the air, shared so that they end together.
    ///
    /// It returns when the last frame is on the wire, so whatever is sent next arrives after it.
    ///
    /// # Panics
    /// If there are more than 64 boxes, or a frame is longer than [`SPRAY_BYTES_MAX`].
    pub async fn spray(
        &self,
        service: Service,
        class: Class,
        sequence: u32,
        boxes: &[NodeId],
        frames: Vec<(u64, Bytes)>,
    ) {
        assert!(boxes.len() <= 64 && frames.iter().all(|(_, frame)| frame.len() <= SPRAY_BYTES_MAX));
        if let Some(own_bit) = boxes.iter().position(|&node| node == self.id()) {
            for (_, frame) in frames.iter().filter(|(mask, _)| mask >> own_bit & 1 == 1) {
                self.shared().deliver_spray(self.id(), service, frame.clone());
            }
        }
        if frames.is_empty() {
            return;
        }
        let (sender, channel) = mpsc::unbounded_channel();
        let (urgency, boxes, frames) = (Urgency::current(), boxes.to_vec(), frames.into());
        let spray = Spray { service, class, urgency, sequence, boxes, frames };
        let ticket = self.issue_ticket(sender, |endpoint, ticket| endpoint.spray(ticket, spray));
        let mut sending = Replies { link: self.clone(), ticket, channel, awaited: BTreeMap::new(), own_handler: None };
        motion::bounded(sending.channel.recv()).await;
    }

    /// `handler` runs on the link's own thread, so it must be quick.
    pub fn on_spray(&self, service: Service, handler: impl Fn(NodeId, Bytes) + Send + Sync + 'static) {
        let mut handlers = self.shared().handlers.write();
        if !self.shared().stop.is_cancelled() {
            handlers.sprays.insert(service, Arc::new(handler));
        }
    }

    /// Each request runs as a task, which is aborted if its caller gives up, restarts, or is silent for 7 s.
    pub fn serve<F>(&self, service: Service, handler: impl Fn(NodeId, Bytes) -> F + Send + Sync + 'static)
    where
        F: Future<Output = Bytes> + Send + 'static,
    {
        let mut handlers = self.shared().handlers.write();
        if !self.shared().stop.is_cancelled() {
            let kind = self.1;
            let answer = move |from, request| match kin::untagged(kind, request) {
                Some(request) => handler(from, request).boxed(),
                None => std::future::ready(Bytes::new()).boxed(),
            };
            let had_one = handlers.calls.insert(service, Arc::new(answer)).is_some();
            handlers.replaced.extend(had_one.then_some(service));
        }
    }

    /// For tests: numbers that two parts of a box have taken. Only the later part is answered.
    #[doc(hidden)]
    pub fn services_served_twice(&self) -> Vec<Service> {
        self.shared().handlers.read().replaced.clone()
    }

    pub fn is_up(&self, node: NodeId) -> bool {
        let is_member = self.shared().topology.read().grid.segment_of(node).is_some();
        is_member
            && !self.shared().health.borrow().down.contains(&node)
            && !(self.1.is_some() && self.is_stranger(node))
    }

    pub fn health(&self) -> watch::Receiver<Arc<Health>> {
        self.shared().health.subscribe()
    }

    /// The latest that we have heard of.
    pub fn incarnation(&self, node: NodeId) -> Option<Incarnation> {
        self.shared().endpoint().incarnation_of(node)
    }

    /// Some boxes of our segment get a copy of their own of each frame, since multicast is limited or does not reach them.
    pub fn multicast_is_failing(&self) -> bool {
        self.shared().endpoint().multicast_is_failing()
    }

    /// How many of these boxes of our segment get such a copy.
    pub fn missed_by_multicast(&self, nodes: impl IntoIterator<Item = NodeId>) -> usize {
        let (nodes, endpoint) = (Vec::from_iter(nodes), self.shared().endpoint());
        nodes.into_iter().filter(|&node| endpoint.multicast_misses(node)).count()
    }

    /// A switch of our segment lets only a little multicast through, so all its boxes send unicast.
    pub fn multicast_is_limited(&self) -> bool {
        self.shared().endpoint().multicast_is_limited()
    }

    /// A switch has lately dropped some of this box's multicast, but too little for unicast to take over.
    pub fn multicast_is_thinned(&self) -> bool {
        self.shared().endpoint().multicast_is_thinned()
    }

    /// The boxes of the whole grid that are up, but have lately missed a fifth or more of their roll calls.
    pub fn lossy(&self) -> BTreeSet<NodeId> {
        let lossy = self.shared().endpoint().lossy().clone();
        lossy.into_iter().filter(|&node| self.is_up(node)).collect()
    }

    /// The ways from this box that have been found to drop long packets. Only long messages can show that.
    pub fn narrow_paths(&self) -> Vec<NarrowPath> {
        self.shared().endpoint().paths().narrow()
    }

    pub(crate) fn is_searching_paths(&self) -> bool {
        self.shared().endpoint().paths().is_searching()
    }

    /// How many times longer than usual the link's timeouts are. It is 1 unless some segment's share is below 5 Mbit/s.
    pub fn slowness(&self) -> f64 {
        self.shared().topology.read().slowness
    }

    pub fn counters(&self) -> Counters {
        self.shared().endpoint().counters()
    }
}

/// Something under way, which stops when this is dropped.
struct Replies {
    link: Link,
    ticket: Option<Ticket>,
    channel: mpsc::UnboundedReceiver<Reply>,
    awaited: BTreeMap<NodeId, Option<Waiting>>,
    own_handler: Option<AbortHandle>,
}

impl Stream for Replies {
    type Item = Reply;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Reply>> {
        let Some(&first) = self.awaited.keys().next() else { return Poll::Ready(None) };
        let reply = ready!(self.channel.poll_recv(context)).unwrap_or((first, Err(CallError::Closed)));
        self.awaited.remove(&reply.0).flatten().into_iter().for_each(Waiting::end);
        if self.awaited.is_empty() {
            self.ticket.take().map(|ticket| self.link.shared().tickets.lock().open.remove(&ticket));
        }
        Poll::Ready(Some(reply))
    }
}

impl Drop for Replies {
    fn drop(&mut self) {
        self.own_handler.as_ref().inspect(|task| task.abort());
        let shared = self.link.shared();
        if let Some(ticket) = self.ticket.filter(|ticket| shared.tickets.lock().open.remove(ticket).is_some()) {
            shared.post(move |endpoint| endpoint.cancel(ticket));
        }
    }
}

/// Answers a call to ourselves however its handler ends.
struct OwnReply {
    link: Link,
    sender: mpsc::UnboundedSender<Reply>,
    reply: Result<Bytes, CallError>,
}

impl OwnReply {
    fn set(&mut self, reply: Result<Bytes, CallError>) {
        self.reply = reply;
    }
}

impl Drop for OwnReply {
    fn drop(&mut self) {
        let reply = if self.link.shared().stop.is_cancelled() { Err(CallError::Closed) } else { self.reply.clone() };
        _ = self.sender.send((self.link.id(), reply));
    }
}

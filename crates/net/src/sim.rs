//! An in-memory network, for tests under tokio's paused clock. It runs the real protocol over the emulator's model
//! of a segment, and one seed gives one history.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustc_hash::{FxBuildHasher, FxHashMap};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};
use xorcast_model::processor::{Priority, Processor};
use xorcast_model::{Grid, NodeId, SegmentId};

use crate::channel::Channel;
use crate::driver::{Addresses, Driver, Received};
use crate::protocol::{
    Audience, DATAGRAM_BYTES_MAX, Datagram, FRAMING_BYTES, Header, IP_AND_UDP_BYTES, Identity, Time, Topology, Wiretap,
};
pub use crate::protocol::{Part, Subject};
pub use crate::pump::Handler;
use crate::pump::Shared;
use crate::{Class, ClusterKey, Incarnation, KeyRing, Link, SegmentTraffic, Service};

/// What waits for a paused box, like its socket's buffer.
const INBOX_FRAMES_MAX: usize = 1400;

// What frames cost a box that has a `Processor`. journal/charging-for-processors.md says where these come from.
const FRAME_NS: u64 = 3_000;
const LINK_NS_PER_BYTE: u64 = 2;
/// Hashing, working out a shard and writing it.
const STORING_NS_PER_BYTE: u64 = 5;
/// Decoding a message and acting on it.
const CONTROL_NS_PER_BYTE: u64 = 30;

/// What the network does to frames. The shares are for each receiver, independently.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Conditions {
    pub loss: f64,
    pub duplication: f64,
    pub corruption: f64,
    /// On top of the time in the segments' queues, and up to a millisecond.
    pub delay: Duration,
    /// A random extra delay of up to this much, which reorders frames.
    pub jitter: Duration,
}

/// What a cable or tunnel does to the frames that pass it, either way.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Cable {
    pub loss: f64,
    /// Longer IP packets vanish without a word.
    pub mtu: usize,
}

impl Default for Cable {
    fn default() -> Self {
        Self { loss: 0.0, mtu: DATAGRAM_BYTES_MAX + IP_AND_UDP_BYTES }
    }
}

impl Cable {
    fn drops(&self, datagram: &[u8], random: &mut SmallRng) -> bool {
        datagram.len() + IP_AND_UDP_BYTES > self.mtu || happens(random, self.loss)
    }
}

/// Storm control: in each interval, a switch passes only so many multicast frames from each box.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct MulticastLimit {
    pub frames: u32,
    pub interval: Duration,
}

/// One that carries less than its segment, both ways together.
struct Uplink {
    bits_per_second: u64,
    free_at: Time,
}

impl Uplink {
    const QUEUE_TIME: Duration = Duration::from_millis(200);

    fn admit(&mut self, at: Time, datagram: &[u8]) -> Option<Time> {
        let bits = 8 * (datagram.len() + IP_AND_UDP_BYTES) as u64;
        (self.free_at <= at + Self::QUEUE_TIME).then(|| {
            self.free_at = self.free_at.max(at) + Duration::from_micros(bits * 1_000_000 / self.bits_per_second);
            self.free_at
        })
    }
}

fn happens(random: &mut SmallRng, share: f64) -> bool {
    share > 0.0 && random.random_bool(share)
}

/// A frame that a segment carries.
pub struct Tapped<'a> {
    pub segment: SegmentId,
    /// It comes from another segment, which has carried it too.
    pub is_far: bool,
    pub from: NodeId,
    /// `None` for multicast.
    pub to: Option<NodeId>,
    pub class: Class,
    /// With its framing.
    pub bytes: u64,
    pub subject: Subject<'a>,
}

/// A frame on its way to a segment that another [`Network`] simulates.
#[derive(Clone)]
pub struct Crossing {
    pub to_segment: SegmentId,
    to: NodeId,
    at: Time,
    datagram: Bytes,
}

type Listener = Box<dyn FnMut(Tapped<'_>) + Send>;

enum Hop {
    /// Into the queue of the receiver's segment.
    Enter(NodeId, Bytes),
    Arrive(NodeId, Bytes),
}

struct Port {
    incarnation: Incarnation,
    link: Weak<Shared>,
    inbox: Vec<(Bytes, Instant)>,
    paused: bool,
    is_dozing: bool,
    /// For something in its inbox.
    is_woken: bool,
    wakes: u64,
    wake: Arc<Notify>,
}

struct State {
    topology: Arc<Topology>,
    started: Instant,
    random: SmallRng,
    conditions: Conditions,
    /// One way, between any two segments.
    far_delay: Duration,
    far_cable: Cable,
    cables: BTreeMap<NodeId, Cable>,
    /// The share that is lost on the way from one segment to another.
    route_losses: BTreeMap<(SegmentId, SegmentId), f64>,
    uplinks: BTreeMap<SegmentId, Uplink>,
    channels: BTreeMap<SegmentId, Channel>,
    ports: FxHashMap<NodeId, Port>,
    /// By the millisecond in which they are due, since tokio's timers are no finer.
    hops: BTreeMap<u64, Vec<Hop>>,
    wake: Arc<Notify>,
    deafened: BTreeSet<NodeId>,
    muted: BTreeSet<NodeId>,
    /// From one box to another.
    blocked: BTreeSet<(NodeId, NodeId)>,
    side: BTreeSet<NodeId>,
    side_is_heard: bool,
    multicast_blocked: BTreeSet<SegmentId>,
    multicast_limit: Option<MulticastLimit>,
    /// The number of the limit's interval in which each box last sent, and how many frames.
    multicast_sent: BTreeMap<NodeId, (u128, u32)>,
    multicast_buffer_frames: Option<usize>,
    /// Stands in for the wall clock in incarnations.
    boots: u64,
    recording: Option<Vec<(NodeId, Bytes)>>,
    digest: u64,
    tap: Option<(Wiretap, Listener)>,
    elsewhere: BTreeSet<SegmentId>,
    departures: Vec<Crossing>,
}

#[derive(Clone)]
pub struct Network(Arc<Mutex<State>>);

impl Network {
    /// Segments of 200 Mbit/s without faults. Call it inside a runtime.
    pub fn new(grid: Grid, seed: u64) -> Self {
        Self::with_rate(grid, seed, 200_000_000)
    }

    pub fn with_rate(grid: Grid, seed: u64, bits_per_second: u64) -> Self {
        Self::with_share(grid, seed, bits_per_second, bits_per_second)
    }

    /// The boxes are told that they may use `share_bits_per_second`, whatever the wire can carry.
    pub fn with_share(grid: Grid, seed: u64, wire_bits_per_second: u64, share_bits_per_second: u64) -> Self {
        let channels = grid.segments().into_iter().map(|id| (id, Channel::new(wire_bits_per_second))).collect();
        let wake = Arc::new(Notify::new());
        let state = Arc::new(Mutex::new(State {
            topology: Arc::new(Topology::new(grid, |_| share_bits_per_second)),
            started: Instant::now(),
            random: SmallRng::seed_from_u64(seed),
            conditions: Conditions::default(),
            far_delay: Duration::ZERO,
            far_cable: Cable::default(),
            cables: BTreeMap::new(),
            route_losses: BTreeMap::new(),
            uplinks: BTreeMap::new(),
            channels,
            ports: FxHashMap::default(),
            hops: BTreeMap::new(),
            wake: wake.clone(),
            deafened: BTreeSet::new(),
            muted: BTreeSet::new(),
            blocked: BTreeSet::new(),
            side: BTreeSet::new(),
            side_is_heard: false,
            multicast_blocked: BTreeSet::new(),
            multicast_limit: None,
            multicast_sent: BTreeMap::new(),
            multicast_buffer_frames: None,
            boots: 1 << 30,
            recording: None,
            digest: 0,
            tap: None,
            elsewhere: BTreeSet::new(),
            departures: Vec::new(),
        }));
        tokio::spawn(carry(Arc::downgrade(&state), wake));
        Self(state)
    }

    pub fn grid(&self) -> Arc<Grid> {
        self.0.lock().topology.grid.clone()
    }

    /// The keys with which every box is attached.
    pub fn keys() -> KeyRing {
        KeyRing::single(ClusterKey { name: "simulation".into(), secret: [0; 32] })
    }

    /// Starts a new incarnation of the box, and ends any earlier one.
    ///
    /// # Panics
    /// If the box is not in the grid.
    pub fn attach(&self, node: NodeId) -> Link {
        self.detach(node);
        let mut state = self.0.lock();
        state.boots += 1;
        let incarnation = Incarnation::new(state.boots, state.random.random());
        let identity = Identity { node, incarnation, first_counter: state.random.random::<u64>() >> 1 };
        let shared = Shared::new(identity, state.topology.clone(), &Self::keys()).expect("the box is in the grid");
        let (link, wake) = (Arc::downgrade(&shared), Arc::new(Notify::new()));
        let (inbox, paused, is_dozing, is_woken, wakes) = Default::default();
        state
            .ports
            .insert(node, Port { incarnation, link, inbox, paused, is_dozing, is_woken, wakes, wake: wake.clone() });
        let processor = Processor::current();
        tokio::spawn(shared.clone().pump(Memory { network: self.clone(), node, incarnation, wake, processor }));
        Link::new(shared, Addresses::default())
    }

    /// A crash: the box's link shuts down without a word.
    pub fn detach(&self, node: NodeId) {
        let port = self.0.lock().ports.remove(&node);
        port.and_then(|port| port.link.upgrade()).inspect(|link| link.shut_down());
    }

    /// Boxes that are attached from now on believe that the time is earlier than it ever was.
    pub fn set_clocks_back(&self) {
        self.0.lock().boots /= 2;
    }

    pub fn cut(&self, node: NodeId) {
        self.deafen(node);
        self.mute(node);
    }

    /// The box can still send, as behind a firewall that drops what comes in.
    pub fn deafen(&self, node: NodeId) {
        self.0.lock().deafened.insert(node);
    }

    /// The box can still receive.
    pub fn mute(&self, node: NodeId) {
        self.0.lock().muted.insert(node);
    }

    /// Nothing gets from the first boxes to the second, as with a firewall or a lost route.
    pub fn block(&self, from: &[NodeId], to: &[NodeId]) {
        self.0.lock().blocked.extend(itertools::iproduct!(from.iter().copied(), to.iter().copied()));
    }

    pub fn heal(&self, node: NodeId) {
        let mut state = self.0.lock();
        state.muted.remove(&node);
        state.deafened.remove(&node);
        state.blocked.retain(|&(from, to)| from != node && to != node);
    }

    /// Freezes the box's link. Its other tasks are the caller's business.
    pub fn pause(&self, node: NodeId) {
        self.0.lock().ports.entry(node).and_modify(|port| port.paused = true);
    }

    pub fn resume(&self, node: NodeId) {
        if let Some(port) = self.0.lock().ports.get_mut(&node) {
            port.paused = false;
            port.wake.notify_one();
        }
    }

    /// Parts `side` from all other boxes, in place of any earlier partition. An empty side ends it.
    pub fn partition(&self, side: &[NodeId]) {
        let mut state = self.0.lock();
        (state.side, state.side_is_heard) = (side.iter().copied().collect(), false);
    }

    /// Like `partition`, but what `side` sends still reaches the others.
    pub fn partition_one_way(&self, side: &[NodeId]) {
        self.partition(side);
        self.0.lock().side_is_heard = true;
    }

    pub fn set_conditions(&self, conditions: Conditions) {
        self.0.lock().conditions = conditions;
    }

    /// A frame takes half of it from one segment to another, on top of the conditions.
    pub fn set_round_trip_between_segments(&self, round_trip: Duration) {
        self.0.lock().far_delay = round_trip / 2;
    }

    pub fn set_cable_between_segments(&self, cable: Cable) {
        self.0.lock().far_cable = cable;
    }

    /// One way. With a loss of 1 there is no route.
    pub fn set_route_loss(&self, from: SegmentId, to: SegmentId, loss: f64) {
        self.0.lock().route_losses.insert((from, to), loss);
    }

    /// On every route to and from the segment.
    pub fn set_uplink_loss(&self, segment: SegmentId, loss: f64) {
        for other in self.grid().segments() {
            self.set_route_loss(segment, other, loss);
            self.set_route_loss(other, segment, loss);
        }
    }

    /// Limits what passes between the segment and all others, which its boxes are not told.
    pub fn set_uplink_rate(&self, segment: SegmentId, bits_per_second: Option<u64>) {
        let uplinks = &mut self.0.lock().uplinks;
        uplinks.remove(&segment);
        uplinks
            .extend(bits_per_second.map(|bits_per_second| (segment, Uplink { bits_per_second, free_at: Time::ZERO })));
    }

    /// Between the box and its segment.
    pub fn set_cable_of(&self, node: NodeId, cable: Cable) {
        self.0.lock().cables.insert(node, cable);
    }

    pub fn set_multicast_blocked(&self, segment: SegmentId, blocked: bool) {
        let segments = &mut self.0.lock().multicast_blocked;
        _ = if blocked { segments.insert(segment) } else { segments.remove(&segment) };
    }

    pub fn set_multicast_limit(&self, limit: Option<MulticastLimit>) {
        self.0.lock().multicast_limit = limit;
    }

    /// A box for which this many multicast frames wait drops further ones, as when that socket is full.
    pub fn set_multicast_buffer_frames(&self, frames: usize) {
        self.0.lock().multicast_buffer_frames = Some(frames);
    }

    pub fn traffic(&self, segment: SegmentId) -> SegmentTraffic {
        self.0.lock().channels.get(&segment).map_or_else(SegmentTraffic::default, |channel| channel.traffic)
    }

    /// How often the box's link has run.
    pub fn wakes(&self, node: NodeId) -> u64 {
        self.0.lock().ports.get(&node).map_or(0, |port| port.wakes)
    }

    /// Of every frame that has been sent, with its time.
    pub fn digest(&self) -> u64 {
        self.0.lock().digest
    }

    /// Shows it every frame. Call it before any box is attached. It must not use the network.
    pub fn tap(&self, listener: impl FnMut(Tapped<'_>) + Send + 'static) {
        self.0.lock().tap = Some((Wiretap::new(&Self::keys().keys[0]), Box::new(listener)));
    }

    /// Other networks of the same grid and age simulate these. Frames for them become departures.
    pub fn set_segments_elsewhere(&self, segments: BTreeSet<SegmentId>) {
        self.0.lock().elsewhere = segments;
    }

    pub fn take_departures(&self) -> Vec<Crossing> {
        std::mem::take(&mut self.0.lock().departures)
    }

    pub fn admit(&self, arrivals: Vec<Crossing>) {
        let mut state = self.0.lock();
        arrivals.into_iter().for_each(|it| state.schedule(it.at, Hop::Enter(it.to, it.datagram)));
    }

    /// Returns the datagrams that have arrived anywhere since the last such call, and goes on recording.
    pub fn record(&self) -> Vec<(NodeId, Bytes)> {
        self.0.lock().recording.replace(Vec::new()).unwrap_or_default()
    }

    /// Hands a box any bytes, as if they had come off the wire.
    pub fn inject(&self, node: NodeId, datagram: Bytes) {
        self.0.lock().arrive(node, datagram);
    }

    /// Replaces each handler that the box has now by what `wrap` makes of it.
    pub fn intercept(&self, node: NodeId, wrap: impl Fn(Service, Handler) -> Handler) {
        let Some(link) = self.0.lock().ports.get(&node).and_then(|port| port.link.upgrade()) else { return };
        for (&service, handler) in &mut link.handlers.write().calls {
            *handler = wrap(service, handler.clone());
        }
    }
}

/// Moves frames along, for as long as the network or any of its links exists.
async fn carry(state: Weak<Mutex<State>>, wake: Arc<Notify>) {
    while let Some(due) = state.upgrade().map(|state| state.lock().advance()) {
        match due {
            Some(at) => tokio::select! { biased; () = wake.notified() => {}, () = sleep_until(at) => {} },
            None => wake.notified().await,
        }
    }
}

impl Drop for State {
    fn drop(&mut self) {
        self.wake.notify_one();
    }
}

impl State {
    fn advance(&mut self) -> Option<Instant> {
        let now = self.started.elapsed();
        while let Some(due) = self.hops.first_entry().filter(|due| Duration::from_millis(*due.key()) <= now) {
            for hop in due.remove() {
                match hop {
                    Hop::Arrive(node, datagram) => self.arrive(node, datagram),
                    Hop::Enter(node, datagram) => {
                        self.cross_segment_of(node, Some(node), &datagram)
                            .inspect(|&at| self.approach(at, node, &datagram));
                    }
                }
            }
        }
        self.hops.first_key_value().map(|(&due, _)| self.started + Duration::from_millis(due))
    }

    fn schedule(&mut self, at: Time, hop: Hop) {
        let due = at.as_millis() as u64 + 1;
        if self.hops.first_key_value().is_none_or(|(&first, _)| due < first) {
            self.wake.notify_one();
        }
        self.hops.entry(due).or_default().push(hop);
    }

    fn cross_segment_of(&mut self, node: NodeId, to: Option<NodeId>, datagram: &[u8]) -> Option<Time> {
        let segment = self.topology.grid.segment_of(node)?;
        let at = self.channels.get_mut(&segment)?.admit(self.started.elapsed(), datagram)?;
        if let Some((wiretap, listener)) = &mut self.tap
            && let Some((Header { sender: from, class, .. }, _)) = Header::read(datagram)
        {
            let subject = wiretap.read(to, datagram).unwrap_or(Subject::Link("other"));
            let bytes = (datagram.len() + FRAMING_BYTES) as u64;
            listener(Tapped { segment, is_far: from != node, from, to, class, bytes, subject });
        }
        Some(at)
    }

    /// When a frame that leaves its segment at `at` has passed both uplinks, if it does.
    fn pass_route(&mut self, at: Time, from: SegmentId, to: SegmentId, datagram: &[u8]) -> Option<Time> {
        if happens(&mut self.random, self.route_losses.get(&(from, to)).copied().unwrap_or(0.0)) {
            return None;
        }
        [from, to].iter().try_fold(at, |at, end| match self.uplinks.get_mut(end) {
            Some(uplink) => uplink.admit(at, datagram),
            None => Some(at),
        })
    }

    fn cable_drops(&mut self, node: NodeId, datagram: &[u8]) -> bool {
        self.cables.get(&node).is_some_and(|cable| cable.drops(datagram, &mut self.random))
    }

    fn exceeds_multicast_limit(&mut self, from: NodeId, at: Time) -> bool {
        let Some(limit) = self.multicast_limit else { return false };
        let (interval, sent) =
            (at.as_nanos() / limit.interval.as_nanos(), self.multicast_sent.entry(from).or_default());
        *sent = (interval, if sent.0 == interval { sent.1 + 1 } else { 1 });
        sent.1 > limit.frames
    }

    fn send(&mut self, from: NodeId, Datagram { to, bytes, .. }: Datagram) {
        // A frame ends with its tag, which depends on all of it.
        let tag = bytes.last_chunk().copied().map_or(0, u64::from_le_bytes);
        self.digest = FxBuildHasher.hash_one((self.digest, tag, self.started.elapsed()));
        if self.muted.contains(&from) || self.cable_drops(from, &bytes) {
            return;
        }
        let Some(at) = self.cross_segment_of(from, to, &bytes) else { return };
        let (topology, datagram) = (self.topology.clone(), Bytes::from(bytes));
        let segment = topology.grid.members[&from].segment;
        let joined = |state: &Self, node| {
            let is_from_side = state.side.contains(&from);
            (is_from_side == state.side.contains(&node) || is_from_side && state.side_is_heard)
                && !state.blocked.contains(&(from, node))
        };
        match to {
            Some(node) if !joined(self, node) => {}
            Some(node) if topology.grid.segment_of(node) == Some(segment) => self.approach(at, node, &datagram),
            Some(_) if self.far_cable.drops(&datagram, &mut self.random) => {}
            Some(to) => {
                let Some(to_segment) = topology.grid.segment_of(to) else { return };
                let Some(at) = self.pass_route(at, segment, to_segment, &datagram).map(|at| at + self.far_delay) else {
                    return;
                };
                match self.elsewhere.contains(&to_segment) {
                    true => self.departures.push(Crossing { to_segment, to, at, datagram }),
                    false => self.schedule(at, Hop::Enter(to, datagram)),
                }
            }
            None if self.multicast_blocked.contains(&segment) || self.exceeds_multicast_limit(from, at) => {}
            None => {
                let audience =
                    Header::read(&datagram).and_then(|(header, _)| header.audience).unwrap_or(Audience::EVERYONE);
                for &node in &topology.segments[&segment].members {
                    if node != from && audience.admits(node) && joined(self, node) {
                        self.approach(at, node, &datagram);
                    }
                }
            }
        }
    }

    /// Applies the conditions to a frame that leaves its last queue at `at`.
    fn approach(&mut self, at: Time, node: NodeId, datagram: &Bytes) {
        let Conditions { loss, duplication, corruption, delay, jitter } = self.conditions;
        if happens(&mut self.random, loss) || self.cable_drops(node, datagram) {
            return;
        }
        for _ in 0..=u8::from(happens(&mut self.random, duplication)) {
            let mut datagram = datagram.clone();
            if happens(&mut self.random, corruption) {
                let mut bytes = datagram.to_vec();
                bytes[self.random.random_range(0..datagram.len())] ^= self.random.random_range(1..=u8::MAX);
                datagram = bytes.into();
            }
            let extra = if jitter.is_zero() { jitter } else { jitter.mul_f64(self.random.random()) };
            self.schedule(at + delay + extra, Hop::Arrive(node, datagram));
        }
    }

    fn arrive(&mut self, node: NodeId, datagram: Bytes) {
        let hears = !self.deafened.contains(&node);
        let Some(port) = self.ports.get_mut(&node).filter(|_| hears) else { return };
        if let Some(recording) = &mut self.recording {
            recording.push((node, datagram.clone()));
        }
        if !(port.is_woken || port.paused || port.is_dozing && Header::may_wait(&datagram)) {
            port.is_woken = true;
            port.wake.notify_one();
        }
        let is_full = |frames| port.inbox.iter().filter(|it| Header::is_multicast(&it.0)).count() >= frames;
        let overflows = self.multicast_buffer_frames.is_some_and(is_full) && Header::is_multicast(&datagram);
        if port.inbox.len() < INBOX_FRAMES_MAX && !overflows {
            port.inbox.push((datagram, Instant::now()));
        }
    }
}

struct Memory {
    network: Network,
    node: NodeId,
    incarnation: Incarnation,
    wake: Arc<Notify>,
    processor: Option<Arc<Processor>>,
}

fn link_ns(datagram: &[u8]) -> u64 {
    FRAME_NS + LINK_NS_PER_BYTE * datagram.len() as u64
}

fn charge_for_arrival(processor: &Processor, datagram: &[u8]) {
    processor.charge(Priority::Link, link_ns(datagram));
    let bytes = datagram.len() as u64;
    match Header::read(datagram).map(|(header, _)| (header.class, header.audience)) {
        Some((Class::Control, None)) => processor.charge(Priority::Tasks, CONTROL_NS_PER_BYTE * bytes),
        Some((Class::Ingest | Class::Output | Class::Repair, _)) => {
            processor.charge(Priority::Brief, STORING_NS_PER_BYTE * bytes)
        }
        _ => {}
    }
}

impl Memory {
    fn port<'a>(&self, state: &'a mut State) -> Option<&'a mut Port> {
        state.ports.get_mut(&self.node).filter(|port| port.incarnation == self.incarnation)
    }
}

impl Driver for Memory {
    async fn readable(&mut self) {
        self.wake.notified().await;
    }

    async fn receive(&mut self, datagrams: &mut Vec<Received>) {
        if let Some(processor) = &self.processor {
            processor.catch_up(Priority::Link).await;
        }
        loop {
            if let Some(port) = self.port(&mut self.network.0.lock()).filter(|port| !port.paused) {
                if let Some(processor) = &self.processor {
                    port.inbox.iter().for_each(|(datagram, _)| charge_for_arrival(processor, datagram));
                }
                (port.is_woken, port.wakes) = (false, port.wakes + 1);
                let received = |(datagram, at): (_, Instant)| Received { datagram, waited: at.elapsed() };
                return datagrams.extend(port.inbox.drain(..).map(received));
            }
            self.wake.notified().await;
        }
    }

    fn set_dozing(&mut self, is_dozing: bool) {
        if let Some(port) = self.port(&mut self.network.0.lock()) {
            port.is_dozing = is_dozing;
        }
    }

    fn room_frames(&self) -> usize {
        self.network.0.lock().multicast_buffer_frames.unwrap_or(INBOX_FRAMES_MAX)
    }

    async fn send(&mut self, datagrams: Vec<Datagram>) {
        if datagrams.is_empty() {
            return;
        }
        let mut state = self.network.0.lock();
        if self.port(&mut state).is_some() {
            if let Some(processor) = &self.processor {
                processor.charge(Priority::Link, datagrams.iter().map(|it| link_ns(&it.bytes)).sum());
            }
            datagrams.into_iter().for_each(|datagram| state.send(self.node, datagram));
        }
    }
}

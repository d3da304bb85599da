//! Seals and opens datagrams, and follows each peer from one incarnation to the next.
//!
//! There is no handshake before a call. A frame names its receiver's incarnation, which the health service spreads,
//! and that proves that it is no recording from before the receiver started. Only a box that gets a frame which it
//! cannot open or trust says `Hello`.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ring::hkdf::Prk;
use rustc_hash::FxHashMap;
use xorcast_model::{NodeId, SegmentId};

use super::clock::{Clock, Time};
use super::frame::{CallId, Frame, urgency_of};
use super::header::{Audience, DATAGRAM_BYTES_MAX, FRAMING_BYTES, Header, Introduction, SHORT_COUNTER_BITS};
use super::paths::Paths;
use super::pieces::{self, PIECE_BYTES_MAX};
use super::ration::Ration;
use super::replay::Novelty;
use super::session::{Binding, FrameKey, Session, TAG_BYTES, extract};
use super::topology::{Segment, Topology};
use crate::{Class, ConfigError, Counters, Incarnation, KeyRing, Urgency};

const HELLO_INTERVAL_MIN: Duration = Duration::from_millis(25);
/// Every box hears a roll call or its answers more often than this, and no monitor reaches a verdict sooner.
const ISOLATED_AFTER: Duration = Duration::from_millis(320);
/// A peer that has missed this many of our frames might misread a short counter.
const SHORT_FRAMES_MAX: u64 = 1 << (SHORT_COUNTER_BITS - 3);
/// Frames that no later one would show to be lost are sent twice, for this long after we last saw a loss.
const LOSS_MEMORY: Duration = Duration::from_secs(60);
/// Only those that take no longer: any frame at 200 Mbit/s, and none below 10.
const COPY_AIRTIME_MAX_US: u64 = 64;
/// With a queue this long, a frame was most likely lost for lack of room, and copies would take more.
const LONG_QUEUE: Duration = Duration::from_millis(25);
/// Such a loss may come to light only when the queue has drained.
const LONG_QUEUE_MEMORY: Duration = Duration::from_secs(2);
/// Or when it was another segment's. Where frames get lost at all often, another is lost before these are used up.
const COPIES_PER_LOSS: u32 = 500;
/// Routers and tunnels lose packets in bursts, so a copy for another segment keeps its distance.
const FAR_COPY_DELAY: Duration = Duration::from_millis(5);
/// Of bulk, only those that are this short, and only while the segment has room.
const BULK_COPY_BYTES_MAX: usize = 256;
/// Long enough for the answer to the one before.
const PROBE_INTERVAL: Duration = Duration::from_millis(60);

#[derive(Clone, Copy)]
pub struct Identity {
    pub node: NodeId,
    pub incarnation: Incarnation,
    /// Random, so that nonces differ even if a box with a broken clock repeats an incarnation.
    pub first_counter: u64,
}

#[derive(Clone)]
pub struct Datagram {
    /// `None` for multicast.
    pub to: Option<NodeId>,
    pub class: Class,
    pub bytes: Vec<u8>,
}

/// An authentic frame that has not been seen before.
pub struct Arrival<'a> {
    pub from: NodeId,
    /// The real time when it reached this box, which may be long before it is read.
    pub at: Time,
    pub class: Class,
    pub counter: u64,
    pub multicast: bool,
    /// It was certainly sent after we started.
    pub fresh: bool,
    /// Its sender had heard no box lately, or had given us up.
    pub isolated: bool,
    /// It makes up for a frame that seemed lost.
    pub is_repair: bool,
    pub payload: &'a [u8],
}

/// A peer turned out to have a new incarnation, or has left the grid.
pub struct Change {
    pub node: NodeId,
    /// From this real time on, no earlier incarnation that we knew of can have received anything.
    pub since: Time,
    /// What we believed before, and what we believe now.
    pub incarnations: Option<[Incarnation; 2]>,
}

#[derive(Default)]
struct Peer {
    incarnation: Option<Incarnation>,
    /// Incarnations rise unless a clock is set back. One that does not must answer a `Hello` to be believed.
    highest: u64,
    /// Our counter when we came to believe in `incarnation`.
    believed_from: u64,
    session: Option<Box<Session>>,
    /// It can open our short frames.
    knows_us: bool,
    introduced_at_counter: u64,
    greeted_at: Option<Time>,
    heard_at: Option<Time>,
    /// The same, whether or not it could hear.
    sounded_at: Option<Time>,
}

pub struct Courier {
    pub me: NodeId,
    pub segment: SegmentId,
    pub incarnation: Incarnation,
    pub topology: Arc<Topology>,
    pub clock: Clock,
    pub counters: Counters,
    /// All airtime on our segment that this box answers for: what it sends, and what other segments send to it.
    pub cost_bytes: i64,
    pub outbox: Vec<Datagram>,
    pub changes: Vec<Change>,
    /// The boxes of other segments that are down.
    pub written_off: BTreeSet<NodeId>,
    pub paths: Paths,
    pub segment_is_busy: bool,
    /// How long a frame waits on our segment, on the awake clock.
    pub queue: Duration,
    /// The numbers of 0.7.0's calls say nothing of their urgency.
    pub has_older_peers: bool,
    own_segment: Segment,
    long_queue_at: Option<Time>,
    lost_at: Option<Time>,
    copies_left: u32,
    /// Their airtime is paid for. Each leaves at its time.
    far_copies: VecDeque<(Time, Datagram)>,
    probe_ration: Ration,
    cluster_keys: Vec<Prk>,
    key: FrameKey,
    counter: u64,
    heard_any_at: Time,
    peers: FxHashMap<NodeId, Peer>,
}

impl Courier {
    pub fn new(identity: Identity, topology: Arc<Topology>, keys: &KeyRing) -> Result<Self, ConfigError> {
        let Identity { node: me, incarnation, first_counter } = identity;
        let segment = topology.grid.segment_of(me).ok_or_else(|| ConfigError(format!("there is no box {me}")))?;
        Ok(Self {
            me,
            segment,
            own_segment: topology.segments[&segment].clone(),
            incarnation,
            clock: Clock::new(topology.slowness),
            topology,
            counters: Counters::default(),
            cost_bytes: 0,
            outbox: Vec::new(),
            changes: Vec::new(),
            written_off: BTreeSet::new(),
            paths: Paths::default(),
            segment_is_busy: false,
            queue: Duration::ZERO,
            has_older_peers: true,
            long_queue_at: None,
            lost_at: None,
            copies_left: 0,
            far_copies: VecDeque::new(),
            probe_ration: Ration::default(),
            cluster_keys: keys.keys.iter().map(extract).collect(),
            key: FrameKey::derive(&extract(keys.sending_key()?), me, incarnation),
            counter: first_counter,
            heard_any_at: Time::ZERO,
            peers: FxHashMap::default(),
        })
    }

    pub fn reconfigure(&mut self, topology: Arc<Topology>, keys: &KeyRing) -> Result<(), ConfigError> {
        if topology.grid.segment_of(self.me) != Some(self.segment) {
            return Err(ConfigError(format!("{} cannot leave its segment while it runs", self.me)));
        }
        self.key = FrameKey::derive(&extract(keys.sending_key()?), self.me, self.incarnation);
        self.cluster_keys = keys.keys.iter().map(extract).collect();
        for node in self.topology.grid.nodes() {
            if !topology.grid.members.contains_key(&node) {
                self.changes.push(Change { node, since: Time::MAX, incarnations: None });
            }
            if let Some(Peer { incarnation: Some(incarnation), session: Some(session), .. }) = self.peers.get_mut(&node)
            {
                session.rekey(&self.cluster_keys, node, *incarnation);
            }
        }
        self.clock.slowness = topology.slowness;
        self.paths.retain(|node| topology.grid.members.contains_key(&node));
        self.own_segment = topology.segments[&self.segment].clone();
        self.topology = topology;
        Ok(())
    }

    pub fn now(&self) -> Time {
        self.clock.awake
    }

    pub fn own_segment(&self) -> &Segment {
        &self.own_segment
    }

    pub fn is_member(&self, node: NodeId) -> bool {
        self.topology.grid.segment_of(node).is_some()
    }

    pub fn is_local(&self, node: NodeId) -> bool {
        self.topology.grid.segment_of(node) == Some(self.segment)
    }

    /// Of a call that another box has made.
    pub fn urgency_of_served(&self, call: CallId) -> Urgency {
        if self.has_older_peers { Urgency::Due } else { urgency_of(call) }
    }

    pub fn incarnation_of(&self, node: NodeId) -> Option<Incarnation> {
        if node == self.me { Some(self.incarnation) } else { self.peers.get(&node)?.incarnation }
    }

    /// When the last frame came that cannot have been a recording, and whose sender could hear.
    pub fn heard_at(&self, node: NodeId) -> Option<Time> {
        self.peers.get(&node)?.heard_at
    }

    /// Takes another box's word for a peer's incarnation.
    pub fn learn(&mut self, node: NodeId, incarnation: Incarnation) {
        if node != self.me && self.is_member(node) && incarnation.0 > self.peers.entry(node).or_default().highest {
            self.believe(node, incarnation, Time::MAX);
        }
    }

    fn believe(&mut self, node: NodeId, incarnation: Incarnation, born_by: Time) {
        let peer = self.peers.entry(node).or_default();
        let incarnations = peer.incarnation.map(|before| [before, incarnation]);
        self.changes.push(Change {
            node,
            since: if incarnations.is_some() { born_by } else { Time::ZERO },
            incarnations,
        });
        let highest = peer.highest.max(incarnation.0);
        *peer = Peer { incarnation: Some(incarnation), highest, believed_from: self.counter, ..Peer::default() };
    }

    /// Makes sure that a peer can open the multicast frames that follow.
    pub fn introduce(&mut self, node: NodeId) {
        if !self.peers.entry(node).or_default().knows_us {
            self.greet(node);
        }
    }

    pub fn greet(&mut self, node: NodeId) {
        let now = self.now();
        let peer = self.peers.entry(node).or_default();
        if peer.greeted_at.is_none_or(|at| now >= at + HELLO_INTERVAL_MIN) {
            peer.greeted_at = Some(now);
            self.send(node, Class::Control, &Frame::Hello(self.counter));
        }
    }

    pub fn send(&mut self, to: NodeId, class: Class, frame: &Frame) {
        self.send_with(to, class, frame, [&[], &[]]);
    }

    /// For a frame whose loss only a timer would mend.
    pub fn send_surely(&mut self, to: NodeId, class: Class, frame: &Frame) {
        self.send(to, class, frame);
        self.copy_last(!class.is_bulk());
    }

    /// Only for a frame that was lost, not late: copies would add to the load that delayed it.
    pub fn note_loss(&mut self) {
        if self.long_queue_at.is_none_or(|at| self.now() >= at + LONG_QUEUE_MEMORY) {
            (self.lost_at, self.copies_left) = (Some(self.now()), COPIES_PER_LOSS);
        }
    }

    pub fn note_queue(&mut self, queue: Duration) {
        self.queue = queue;
        self.long_queue_at = if queue >= LONG_QUEUE { Some(self.now()) } else { self.long_queue_at };
    }

    pub fn has_seen_loss(&self) -> bool {
        self.lost_at.is_some_and(|at| self.now() < at + LOSS_MEMORY)
    }

    /// Sends the latest datagram again, if packets get lost and that is cheap. The receiver drops the second to arrive.
    pub fn copy_last(&mut self, is_urgent: bool) {
        let Some(last) =
            self.outbox.last().filter(|_| self.has_seen_loss() && self.copies_left > 0 && self.queue < LONG_QUEUE)
        else {
            return;
        };
        let airtime_bytes_max = self.own_segment().share_bits_per_second / 8 * COPY_AIRTIME_MAX_US / 1_000_000;
        let has_room = is_urgent || !self.segment_is_busy && last.bytes.len() <= BULK_COPY_BYTES_MAX;
        if has_room && (last.bytes.len() + FRAMING_BYTES) as u64 <= airtime_bytes_max {
            let copy = last.clone();
            self.copies_left -= 1;
            if copy.to.is_some_and(|node| !self.is_local(node)) {
                self.charge(&copy);
                self.far_copies.push_back((self.now() + FAR_COPY_DELAY, copy));
            } else {
                self.post(copy);
            }
        }
    }

    pub fn next_copy_at(&self) -> Option<Time> {
        self.far_copies.front().map(|&(at, _)| at)
    }

    pub fn send_due_copies(&mut self) {
        let now = self.now();
        while let Some((_, copy)) = self.far_copies.pop_front_if(|(at, _)| *at <= now) {
            self.outbox.push(copy);
        }
    }

    pub fn suspect_path(&mut self, to: NodeId) {
        self.topology.grid.segment_of(to).inspect(|&segment| self.paths.suspect(segment, to, self.clock.awake));
    }

    pub fn next_probe_at(&self) -> Option<Time> {
        Some(self.paths.next_timer()?.max(self.probe_ration.free_at()))
    }

    pub fn send_probes(&mut self) {
        while self.next_probe_at().is_some_and(|at| at <= self.now())
            && let Some((to, len)) = self.paths.next_probe(self.now(), PROBE_INTERVAL)
        {
            let probe = Frame::Probe(len as u16);
            let padding = len - Header::len(false, false) - xorcast_model::wire::encode(&probe).len() - TAG_BYTES;
            let binding = Binding { receiver: to, tag: self.incarnation_of(to).map_or(0, Incarnation::tag) };
            self.seal(
                Recipient::One(binding),
                None,
                Class::Control,
                &probe,
                [&[0; DATAGRAM_BYTES_MAX][..padding], &[]],
            );
            self.probe_ration.spend(&self.clock, len as u64, &self.own_segment);
        }
    }

    /// Returns the frame's counter.
    pub fn send_with(&mut self, to: NodeId, class: Class, frame: &Frame, payload: [&[u8]; 2]) -> u64 {
        let peer = self.peers.entry(to).or_default();
        let tag = peer.incarnation.map_or(0, Incarnation::tag);
        let acquainted = peer.session.as_ref().is_some_and(|session| session.fresh_from.is_some());
        let mut long = frame.needs_introduction()
            || !peer.knows_us
            || self.counter - peer.introduced_at_counter > SHORT_FRAMES_MAX;
        let room = DATAGRAM_BYTES_MAX - Header::len(false, true) - TAG_BYTES - 14;
        if long && payload[0].len() + payload[1].len() > room {
            self.greet(to);
            long = false;
        } else if long {
            peer.introduced_at_counter = self.counter;
        }
        let introduction = long.then(|| self.introduction(tag, acquainted));
        self.seal(Recipient::One(Binding { receiver: to, tag }), introduction, class, frame, payload)
    }

    pub fn multicast(&mut self, audience: Audience, class: Class, frame: &Frame, payload: [&[u8]; 2]) -> u64 {
        let introduction = frame.needs_introduction().then(|| self.introduction(0, false));
        self.seal(Recipient::Many(audience), introduction, class, frame, payload)
    }

    /// It does not wake boxes that doze.
    pub fn multicast_unhurried(&mut self, audience: Audience, class: Class, frame: &Frame, payload: &[u8]) {
        self.seal(Recipient::Many(audience), Some(self.introduction(0, true)), class, frame, [payload, &[]]);
    }

    fn introduction(&self, receiver_tag: u32, flag: bool) -> Introduction {
        let age_ms = self.clock.real.as_millis().try_into().unwrap_or(u16::MAX);
        Introduction { incarnation: self.incarnation, age_ms, receiver_tag, flag }
    }

    /// A whole segment that can send but not receive still hears itself. It shows in having written off all others.
    fn is_isolated_from(&self, to: Option<NodeId>) -> bool {
        let heard_at = match to.filter(|node| self.written_off.contains(node)) {
            Some(node) => self.peers.get(&node).and_then(|peer| peer.sounded_at),
            None => Some(self.heard_any_at),
        };
        heard_at.is_none_or(|at| self.now() >= at + ISOLATED_AFTER)
    }

    fn seal(
        &mut self,
        recipient: Recipient,
        introduction: Option<Introduction>,
        class: Class,
        frame: &Frame,
        payload: [&[u8]; 2],
    ) -> u64 {
        let (to, binding, audience) = match recipient {
            Recipient::One(binding) => (Some(binding.receiver), binding, None),
            Recipient::Many(audience) => (None, Binding::default(), Some(audience)),
        };
        let counter = self.counter;
        self.counter += 1;
        let mut bytes = Vec::with_capacity(payload[0].len() + payload[1].len() + 80);
        let isolated = self.is_isolated_from(to);
        let header = Header { class, sender: self.me, is_piece: false, isolated, audience, counter, introduction };
        header.write(&mut bytes);
        let header_len = bytes.len();
        let mut bytes = postcard::to_extend(frame, bytes).expect("postcard can write every frame");
        payload.iter().for_each(|part| bytes.extend_from_slice(part));
        self.key.seal(counter, binding, &mut bytes, header_len);
        assert!(bytes.len() <= DATAGRAM_BYTES_MAX, "a frame outgrew the MTU");
        let fits = || bytes.len() <= self.paths.bytes_max(|| self.topology.grid.segment_of(to.unwrap_or(self.me)));
        if bytes.len() <= PIECE_BYTES_MAX || matches!(frame, Frame::Probe(_)) || fits() {
            self.post(Datagram { to, class, bytes });
        } else {
            pieces::split(header, &bytes).into_iter().for_each(|bytes| self.post(Datagram { to, class, bytes }));
        }
        counter
    }

    fn post(&mut self, datagram: Datagram) {
        self.charge(&datagram);
        self.outbox.push(datagram);
    }

    fn charge(&mut self, datagram: &Datagram) {
        let airtime = datagram.bytes.len() + FRAMING_BYTES;
        self.counters.sent[datagram.class] += airtime as u64;
        self.cost_bytes += airtime as i64;
    }

    /// Decrypts into `plain`. Whatever is dropped is counted, unless it is for other boxes.
    pub fn open<'a>(&mut self, datagram: &[u8], at: Time, plain: &'a mut Vec<u8>) -> Option<(Frame, Arrival<'a>)> {
        let outcome = self.try_open(datagram, at, plain);
        let counters = &mut self.counters;
        match outcome {
            Ok(opened) => return Some(opened),
            Err(Dropped::NotOurs) => {}
            Err(Dropped::Late) => counters.late += 1,
            Err(Dropped::Repeated) => counters.repeated += 1,
            Err(Dropped::Damaged) => counters.damaged += 1,
            Err(Dropped::Forged) => counters.forged += 1,
        }
        None
    }

    fn try_open<'a>(
        &mut self,
        datagram: &[u8],
        at: Time,
        plain: &'a mut Vec<u8>,
    ) -> Result<(Frame, Arrival<'a>), Dropped> {
        let (header, header_len) = Header::read(datagram).ok_or(Dropped::Damaged)?;
        let (from, isolated, multicast) = (header.sender, header.isolated, header.audience.is_some());
        if from == self.me || header.audience.is_some_and(|audience| !audience.admits(self.me)) {
            return Err(Dropped::NotOurs);
        }
        if datagram.len() <= header_len + TAG_BYTES || datagram.len() > DATAGRAM_BYTES_MAX {
            return Err(Dropped::Damaged);
        }
        if !self.is_member(from) {
            return Err(Dropped::Forged);
        }
        let tag = header.introduction.map_or(self.incarnation.tag(), |introduction| introduction.receiver_tag);
        let binding = if multicast { Binding::default() } else { Binding { receiver: self.me, tag } };
        let (counter, stranger) = self.authenticate(&header, binding, datagram.split_at(header_len), plain)?;
        let (frame, payload) = postcard::take_from_bytes(plain).map_err(|_| Dropped::Damaged)?;
        let names_us = !multicast && tag == self.incarnation.tag();
        if let (Some(session), Some(introduction)) = (stranger, header.introduction) {
            self.meet(from, introduction, session, &frame, names_us)?;
        }

        let peer = self.peers.get_mut(&from).expect("the peer was entered above");
        let session = peer.session.as_mut().expect("the session was entered above");
        match session.window.record(counter) {
            Novelty::New => {}
            Novelty::Repeated => {
                self.cost_bytes += if self.is_local(from) { 0 } else { (datagram.len() + FRAMING_BYTES) as i64 };
                return Err(Dropped::Repeated);
            }
            Novelty::Late => return Err(Dropped::Late),
        }
        if names_us {
            session.fresh_from = Some(session.fresh_from.map_or(counter, |first| first.min(counter)));
            peer.knows_us |= header.introduction.is_none_or(|introduction| introduction.flag);
        }
        let fresh = session.fresh_from.is_some_and(|first| counter >= first);
        if fresh {
            (self.heard_any_at, peer.sounded_at) = (self.clock.awake, Some(self.clock.awake));
        }
        if fresh && !isolated {
            peer.heard_at = Some(self.clock.awake);
        }
        match frame {
            Frame::Hello(number) => self.send(from, Class::Control, &Frame::Welcome(number)),
            Frame::Probe(len) => self.send(from, Class::Control, &Frame::Probed(len)),
            Frame::Probed(len) if fresh => self.paths.note_passed(from, len.into()),
            _ => {}
        }
        if !multicast && !names_us {
            self.greet(from);
            return Err(if tag == 0 { Dropped::NotOurs } else { Dropped::Late });
        }
        let is_repair = matches!(frame, Frame::Resent(_) | Frame::Parity(_));
        Ok((frame, Arrival { from, at, class: header.class, counter, multicast, fresh, isolated, is_repair, payload }))
    }

    /// Returns the whole counter, and a new session if the frame is not from the one that we have.
    fn authenticate(
        &mut self,
        header: &Header,
        binding: Binding,
        sealed: (&[u8], &[u8]),
        plain: &mut Vec<u8>,
    ) -> Result<(u64, Option<Box<Session>>), Dropped> {
        let peer = self.peers.entry(header.sender).or_default();
        let same = header.introduction.is_none_or(|introduction| Some(introduction.incarnation) == peer.incarnation);
        match (peer.session.as_mut().filter(|_| same), header.introduction) {
            (Some(session), introduction) => {
                let counter =
                    if introduction.is_some() { header.counter } else { session.window.widen(header.counter) };
                session.open(counter, binding, sealed, plain).then_some((counter, None)).ok_or(Dropped::Forged)
            }
            (None, Some(Introduction { incarnation, .. })) => {
                let mut session = Session::new(&self.cluster_keys, header.sender, incarnation, header.counter);
                let authentic = session.open(header.counter, binding, sealed, plain);
                authentic.then(|| (header.counter, Some(Box::new(session)))).ok_or(Dropped::Forged)
            }
            (None, None) => {
                self.greet(header.sender);
                Err(Dropped::Late)
            }
        }
    }

    /// Decides whether an incarnation for which we have no session is the peer's present one.
    fn meet(
        &mut self,
        node: NodeId,
        introduction: Introduction,
        session: Box<Session>,
        frame: &Frame,
        names_us: bool,
    ) -> Result<(), Dropped> {
        let (peer, incarnation) = (&self.peers[&node], introduction.incarnation);
        if peer.incarnation != Some(incarnation) {
            let outlived_the_last = names_us && matches!(*frame, Frame::Welcome(hello) if hello >= peer.believed_from);
            if incarnation.0 <= peer.highest && !outlived_the_last {
                self.greet(node);
                return Err(Dropped::Late);
            }
            let age = Duration::from_millis(introduction.age_ms.into());
            self.believe(node, incarnation, self.clock.real.saturating_sub(age));
        }
        self.peers.entry(node).or_default().session = Some(session);
        Ok(())
    }
}

enum Recipient {
    One(Binding),
    Many(Audience),
}

enum Dropped {
    NotOurs,
    Late,
    Repeated,
    Damaged,
    Forged,
}

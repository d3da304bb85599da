//! What an emulator does with frames: queue them, charge them, lose some, and sort the rest by where they go.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, SystemTime};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use xorcast_model::{NodeId, SegmentId};

use super::control::Command;
use super::port::Port;
use super::record::{HEAD_BYTES, RECORDS_V1, Record};
use super::troubles::Troubles;
use crate::SegmentTraffic;
use crate::channel::Channel;
use crate::protocol::{Audience, DATAGRAM_BYTES_MAX, Header, Time};

/// The most that one UDP datagram takes to another emulator.
const BUNDLE_BYTES_MAX: usize = 32 << 10;

/// With less than this to carry, frames are passed on as they come.
const BUSY_TIME_MIN: Duration = Duration::from_micros(500);

/// Two seconds' worth at 200 Mbit/s.
const APPROACHING_FRAMES_MAX: usize = 32 << 10;

struct Queued {
    leaves_at: Time,
    from: Option<NodeId>,
    record: Record,
}

pub struct Segment {
    pub id: SegmentId,
    channel: Channel,
    queue: VecDeque<Queued>,
    /// Added to every frame's time in the queue.
    delay: Duration,
    /// How long a frame from another segment takes to reach the queue.
    pub far_delay: Duration,
    /// Such frames, each with the time when it gets there.
    approaching: VecDeque<(Time, Record)>,
    /// The last two ticks of a busy channel. A wire does not stall when its emulator does, so a frame that is read late
    /// may use the airtime since then.
    ticks: Option<[Time; 2]>,
    loss: f64,
    random: SmallRng,
    cut: BTreeSet<NodeId>,
    multicast_blocked: bool,
    uplink_loss: f64,
    /// One for each attached box.
    pub ports: BTreeMap<NodeId, Port>,
    pub bundle_bytes_max: usize,
    /// The UDP datagrams that wait for each other emulator.
    pub bundles: BTreeMap<SegmentId, Vec<Vec<u8>>>,
    pub troubles: Troubles,
}

impl Segment {
    pub fn new(id: SegmentId, bits_per_second: u64, loss: f64) -> Self {
        let (queue, delay, far_delay, approaching, cut, ports, bundles) = Default::default();
        let (channel, random) = (Channel::new(bits_per_second), SmallRng::from_os_rng());
        Self {
            id,
            channel,
            queue,
            delay,
            far_delay,
            approaching,
            ticks: None,
            loss,
            random,
            cut,
            multicast_blocked: false,
            uplink_loss: 0.0,
            ports,
            bundle_bytes_max: BUNDLE_BYTES_MAX,
            bundles,
            troubles: Troubles::default(),
        }
    }

    pub fn obey(&mut self, command: Command) -> SegmentTraffic {
        match command {
            Command::Report => {}
            Command::Cut(node, true) => _ = self.cut.insert(node),
            Command::Cut(node, false) => _ = self.cut.remove(&node),
            Command::BlockMulticast(blocked) => self.multicast_blocked = blocked,
            Command::UplinkLossPercent(percent) => self.uplink_loss = f64::from(percent.min(100)) / 100.0,
            Command::DelayMs(ms) => self.delay = Duration::from_millis(ms.into()),
        }
        self.channel.traffic
    }

    pub fn report(&mut self) {
        self.troubles.report(self.channel.traffic);
    }

    /// `from` is `None` for a frame that another emulator has passed on.
    pub fn offer(&mut self, now: Time, from: Option<NodeId>, record: Record) {
        if from.is_none() && record.to.is_none() {
            self.troubles.note_stamp(now, record);
        } else if from.is_some() || self.far_delay.is_zero() {
            self.enqueue(now, from, record);
        } else if self.approaching.len() < APPROACHING_FRAMES_MAX {
            self.approaching.push_back((now + self.far_delay, record));
        }
    }

    fn enqueue(&mut self, now: Time, from: Option<NodeId>, record: Record) {
        let allowed = from.map_or(record.segment == self.id && record.to.is_some(), |node| !self.cut.contains(&node));
        if allowed
            && (from.is_some() || !self.random.random_bool(self.uplink_loss))
            && record.datagram.len() <= DATAGRAM_BYTES_MAX
            && let Some(leaves_at) =
                self.channel.admit_late(self.ticks.map_or(now, |[before, _]| before), now, &record.datagram)
        {
            self.queue.push_back(Queued { leaves_at: leaves_at + self.delay, from, record });
        }
    }

    /// While it is, `depart` must be called every few milliseconds.
    pub fn is_busy(&self) -> bool {
        self.ticks.is_some() || !self.queue.is_empty() || !self.approaching.is_empty()
    }

    /// Moves the frames that have crossed the channel by now to `ports` and `bundles`.
    pub fn depart(&mut self, now: Time, wall_clock: SystemTime) {
        while let Some((_, record)) = self.approaching.pop_front_if(|(due_at, _)| *due_at <= now) {
            self.enqueue(now, None, record);
        }
        let last = self.ticks.map_or(now, |[_, last]| last);
        self.troubles.note_stall(now - last);
        self.ticks = self.channel.is_busy(last + BUSY_TIME_MIN).then_some([last, now]);
        while let Some(Queued { from, record, .. }) = self.queue.pop_front_if(|queued| queued.leaves_at <= now) {
            let is_lost_on_uplink = record.segment != self.id && self.random.random_bool(self.uplink_loss);
            let mut deliver = |node: NodeId, port: &mut Port, is_for_everyone: bool| {
                let lost = self.cut.contains(&node) || self.loss > 0.0 && self.random.random_bool(self.loss);
                if !lost {
                    port.push(&record, is_for_everyone, wall_clock);
                }
            };
            match record.to {
                Some(node) if record.segment == self.id => {
                    _ = self.ports.get_mut(&node).map(|port| deliver(node, port, false))
                }
                Some(_) if is_lost_on_uplink => {}
                Some(_) => {
                    let bundles = self.bundles.entry(record.segment).or_default();
                    if bundles
                        .last()
                        .is_none_or(|last| last.len() + HEAD_BYTES + record.datagram.len() > self.bundle_bytes_max)
                    {
                        bundles.push(vec![RECORDS_V1]);
                    }
                    record.write(bundles.last_mut().expect("there is a bundle with room"));
                }
                None if self.multicast_blocked => {}
                None => {
                    // On a real segment, each box's kernel applies this filter.
                    let audience = Header::read(&record.datagram).and_then(|(header, _)| header.audience);
                    let audience = audience.unwrap_or(Audience::EVERYONE);
                    for (&node, port) in &mut self.ports {
                        if Some(node) == from {
                            port.note_multicast(now);
                        } else if audience.admits(node) {
                            deliver(node, port, audience == Audience::EVERYONE);
                        }
                    }
                }
            }
        }
    }
}

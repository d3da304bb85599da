//! An experiment: like frames go by multicast and by unicast, mixed, and a few witnesses count what arrives.
//!
//! A bad cable or a full queue drops both kinds alike. A switch's limit drops only multicast, and for every witness.

use std::collections::BTreeMap;
use std::time::Duration;

use xorcast_model::NodeId;

use super::bulk::BulkLane;
use super::clock::Time;
use super::courier::{Arrival, Courier};
use super::frame::{FRAGMENT_BYTES, FULL_FRAME_BYTES, Frame, Tally};
use super::header::Audience;
use super::schedule::Lane;
use crate::Class;
use crate::Urgency;

/// Of each kind.
pub const SAMPLES: usize = 64;
pub const WITNESSES_MAX: usize = 4;
const CLASS: Class = Class::Repair;
const ASK_INTERVAL: Duration = Duration::from_millis(25);
const ASKS_MAX: u32 = 16;
/// A socket that was full this shortly before a trial may have been so during it.
const SWAMPED_TIME: Duration = Duration::from_millis(10);

pub struct Trial {
    number: u32,
    witnesses: Vec<(NodeId, Option<Tally>)>,
    /// Frames that go ahead of the samples. They are for no box, so only the switch feels them.
    load_left: usize,
    samples_left: usize,
    ask_at: Option<Time>,
    asks: u32,
}

impl Trial {
    pub const LANE: Lane = Lane::Bulk(BulkLane::Calls, Urgency::Due);

    pub fn new(witnesses: &[NodeId], load_frames: usize, courier: &mut Courier) -> Self {
        witnesses.iter().for_each(|&node| courier.introduce(node));
        Self {
            number: courier.clock.real.as_millis() as u32,
            witnesses: witnesses.iter().map(|&node| (node, None)).collect(),
            load_left: load_frames,
            samples_left: 2 * SAMPLES,
            ask_at: None,
            asks: 0,
        }
    }

    pub fn backlog_bytes(&self) -> usize {
        (self.load_left + self.samples_left) * FULL_FRAME_BYTES
    }

    pub fn take_turn(&mut self, cost_bytes_max: i64, courier: &mut Courier) {
        // A limit in bytes would let short frames through.
        let (frame, padding) = (Frame::Sample(self.number), [&[0; FRAGMENT_BYTES][..], &[]]);
        while self.load_left > 0 && courier.cost_bytes < cost_bytes_max {
            self.load_left -= 1;
            courier.multicast(Audience::of([]), CLASS, &frame, padding);
        }
        while self.samples_left > 0 && courier.cost_bytes < cost_bytes_max {
            self.samples_left -= 1;
            // One of each pair, but without a period, since a full queue may drop just every other frame.
            if self.samples_left.count_ones().is_multiple_of(2) {
                courier.multicast(Audience::of(self.witnesses.iter().map(|&(node, _)| node)), CLASS, &frame, padding);
            } else {
                let (witness, _) = self.witnesses[self.samples_left / 2 % self.witnesses.len()];
                courier.send_with(witness, CLASS, &frame, padding);
            }
        }
        self.ask_at = (self.samples_left == 0).then(|| courier.now() + ASK_INTERVAL);
    }

    pub fn next_timer(&self) -> Option<Time> {
        self.ask_at
    }

    /// Asks for the tallies that are missing, if that is due.
    pub fn ask(&mut self, courier: &mut Courier) {
        if self.ask_at.is_some_and(|at| at <= courier.now()) {
            (self.ask_at, self.asks) = (Some(courier.now() + ASK_INTERVAL), self.asks + 1);
            for &(node, _) in self.witnesses.iter().filter(|(_, tally)| tally.is_none()) {
                courier.send(node, CLASS, &Frame::AskTally(self.number));
            }
        }
    }

    pub fn handle_tally(&mut self, from: NodeId, tally: Tally) {
        if let Some(witness) = self.witnesses.iter_mut().find(|(node, _)| *node == from && tally.trial == self.number) {
            witness.1 = Some(tally);
        }
    }

    pub fn is_over(&self) -> bool {
        self.asks >= ASKS_MAX || self.witnesses.iter().all(|(_, tally)| tally.is_some())
    }

    /// The unicast that came, the most multicast that any witness got, and whether all their sockets may have been full.
    fn counts(&self) -> Option<(usize, usize, bool)> {
        let tallies: Vec<_> = self.witnesses.iter().map(|&(_, tally)| tally).collect::<Option<_>>()?;
        let unicast = tallies.iter().map(|tally| usize::from(tally.unicast)).sum();
        let multicast = tallies.iter().map(|tally| usize::from(tally.multicast)).max()?;
        Some((unicast, multicast, tallies.iter().all(|tally| tally.was_swamped)))
    }

    /// Whether multicast was dropped while next to no unicast was, however much of it passed.
    pub fn shows_drops(&self) -> bool {
        self.counts().is_some_and(|(unicast, multicast, were_swamped)| {
            16 * unicast >= 15 * SAMPLES && 8 * multicast < 7 * unicast && !were_swamped
        })
    }

    /// Of a limit that makes unicast worth its air. `None` if it shows neither that there is one nor that there is none.
    pub fn shows_limit(&self) -> Option<bool> {
        let (unicast, multicast, were_swamped) = self.counts()?;
        if unicast < SAMPLES / 2 {
            None
        } else if 8 * multicast >= 7 * unicast {
            Some(false)
        } else {
            (2 * multicast < unicast && !were_swamped).then_some(true)
        }
    }
}

/// Our count of each neighbour's latest trial, with the time of its first frame.
#[derive(Default)]
pub struct Witness {
    tallies: BTreeMap<NodeId, (Time, Tally)>,
    pub swamped_at: Option<Time>,
}

impl Witness {
    fn tally(&mut self, from: NodeId, trial: u32, now: Time) -> &mut (Time, Tally) {
        let empty = (now, Tally { trial, ..Tally::default() });
        let entry = self.tallies.entry(from).or_insert(empty);
        if entry.1.trial != trial {
            *entry = empty;
        }
        entry
    }

    pub fn count(&mut self, trial: u32, arrival: &Arrival, now: Time) {
        let (_, tally) = self.tally(arrival.from, trial, now);
        let count = if arrival.multicast { &mut tally.multicast } else { &mut tally.unicast };
        *count = count.saturating_add(1);
    }

    pub fn answer(&mut self, from: NodeId, trial: u32, courier: &mut Courier) {
        let (began_at, tally) = *self.tally(from, trial, courier.now());
        let was_swamped = self.swamped_at.is_some_and(|at| at + SWAMPED_TIME >= began_at);
        courier.send(from, Class::Control, &Frame::Tally(Tally { was_swamped, ..tally }));
    }
}

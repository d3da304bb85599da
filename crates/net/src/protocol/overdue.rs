//! Remembers the boxes of other segments to which a message has lately been overdue, and why. It sends nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use xorcast_model::{NodeId, SegmentId};

use super::clock::Time;
use super::courier::Courier;
use crate::Overdue;

/// A box answers a poll at once, however busy its segment. So this much beyond two round trips means lost frames, or a stall.
const SILENCE_MIN: Duration = Duration::from_millis(240);
const TRANSFER_TIME_MIN: Duration = Duration::from_secs(2);
const MEMORY: Duration = Duration::from_secs(8);
/// The longest that a site may have.
pub const ROUND_TRIP_MAX: Duration = Duration::from_millis(500);
/// So that a route which has become longer for good is accepted.
const ROUND_TRIP_LASTS: Duration = Duration::from_secs(300);

#[derive(Default)]
pub struct Delays {
    /// The least, since queues, loss and handlers only ever add to it, and when it was seen.
    round_trips: BTreeMap<SegmentId, (Duration, Time)>,
    overdue_at: BTreeMap<(NodeId, Overdue), Time>,
}

impl Delays {
    /// A request has brought its first sign of a reply.
    pub fn note_answer(&mut self, segment: SegmentId, took: Duration, now: Time) {
        let least = self.round_trips.entry(segment).or_insert((ROUND_TRIP_MAX, now));
        if took <= least.0 || now >= least.1 + ROUND_TRIP_LASTS {
            *least = (took.min(ROUND_TRIP_MAX), now);
        }
    }

    pub fn round_trip(&self, segment: SegmentId) -> Option<Duration> {
        self.round_trips.get(&segment).map(|it| it.0)
    }

    /// Polls have brought no frame from the box for so long.
    pub fn note_silence(&mut self, node: NodeId, silence: Duration, courier: &Courier) {
        self.note(node, Overdue::Unanswered, silence, SILENCE_MIN, courier);
    }

    /// The box has just said that it still lacks some of a message of this age.
    pub fn note_unfinished(&mut self, node: NodeId, age: Duration, courier: &Courier) {
        self.note(node, Overdue::Unfinished, age.div_f64(courier.clock.slowness), TRANSFER_TIME_MIN, courier);
    }

    fn note(&mut self, node: NodeId, why: Overdue, waited: Duration, least: Duration, courier: &Courier) {
        let Some(segment) = courier.topology.grid.segment_of(node).filter(|&it| it != courier.segment) else { return };
        if waited >= least + 2 * self.round_trip(segment).unwrap_or(ROUND_TRIP_MAX).div_f64(courier.clock.slowness) {
            self.overdue_at.insert((node, why), courier.now());
        }
    }

    /// Each with the time since it last was, the latest first.
    pub fn overdue(&mut self, now: Time) -> Vec<(Duration, NodeId, Overdue)> {
        self.overdue_at.retain(|_, at| now < *at + MEMORY);
        let mut overdue = Vec::from_iter(self.overdue_at.iter().map(|(&(node, why), &at)| (now - at, node, why)));
        overdue.sort_unstable();
        overdue
    }
}

//! The frames that wait for one box, and when it is woken for them.
//!
//! Real boxes hear a frame in parallel, but an emulator wakes them one by one, and waking hundreds for each claim would
//! make it the slowest part of its segment. So on a large segment a bystander gets the frames that are for everyone in
//! batches, as from a network card that moderates its interrupts. No frame is lost, reordered or made earlier by that.

use std::time::{Duration, SystemTime};

use bytes::{Buf, BytesMut};
use xorcast_model::NodeId;

use super::record::Record;
use crate::protocol::{Header, Time};

/// What waits for a box that is not reading, like its socket's buffer.
const BACKLOG_BYTES_MAX: usize = 2 << 20;
/// On a segment of up to this many boxes, none is a bystander.
const PROMPT_BOXES_MAX: usize = 32;
/// A box that has multicast this lately is competing for the air, and needs its news at once.
const SENDER_TIME: Duration = Duration::from_millis(150);
/// Bystanders are woken at different intervals in this range, so that they do not all fall due together.
const BYSTANDER_INTERVALS_MS: std::ops::Range<u64> = 25..45;

pub struct Port {
    backlog: BytesMut,
    /// Some frame of the backlog is for this box in particular.
    is_addressed: bool,
    /// Some frame of the backlog may not wait.
    pub rings: bool,
    /// The box is told when frames arrive.
    pub is_timed: bool,
    timed_at: Option<SystemTime>,
    bystander_interval: Duration,
    written_at: Option<Time>,
    multicast_at: Option<Time>,
}

impl Port {
    pub fn new(node: NodeId) -> Self {
        let std::ops::Range { start, end } = BYSTANDER_INTERVALS_MS;
        let bystander_interval = Duration::from_millis(start + u64::from(node.0) % (end - start));
        let (backlog, is_addressed, rings, is_timed, timed_at, written_at, multicast_at) = Default::default();
        Self { backlog, is_addressed, rings, is_timed, timed_at, bystander_interval, written_at, multicast_at }
    }

    pub fn push(&mut self, record: &Record, is_for_everyone: bool, arrives_at: SystemTime) {
        // A real box has a socket for unicast, which multicast cannot fill.
        if self.backlog.len() < BACKLOG_BYTES_MAX << usize::from(record.to.is_some()) {
            if self.is_timed && self.timed_at.replace(arrives_at) != Some(arrives_at) {
                Record::of_arrival_time(arrives_at).write(&mut self.backlog);
            }
            record.write(&mut self.backlog);
            self.rings |= !Header::may_wait(&record.datagram);
            self.is_addressed |= !is_for_everyone;
        }
    }

    pub fn note_multicast(&mut self, now: Time) {
        self.multicast_at = Some(now);
    }

    pub fn is_empty(&self) -> bool {
        self.backlog.is_empty()
    }

    /// What is to be written to the box now, on a segment of so many boxes.
    pub fn due(&self, now: Time, boxes: usize) -> Option<&[u8]> {
        let is_within = |since: Option<Time>, span| since.is_some_and(|since| now < since + span);
        let is_bystander = boxes > PROMPT_BOXES_MAX && !self.is_addressed && !is_within(self.multicast_at, SENDER_TIME);
        let may_wait = is_bystander && is_within(self.written_at, self.bystander_interval);
        (!self.is_empty() && !may_wait).then_some(&self.backlog)
    }

    pub fn note_written(&mut self, now: Time, bytes: usize) {
        self.backlog.advance(bytes);
        self.is_addressed &= !self.is_empty();
        self.rings &= !self.is_empty();
        self.written_at = Some(now);
    }
}

#[cfg(test)]
mod tests {
    use xorcast_model::SegmentId;

    use super::*;

    #[test]
    fn only_a_bystander_on_a_large_segment_waits() {
        let record = Record { to: None, segment: SegmentId(0), datagram: "claim".into() };
        let (mut port, at) = (Port::new(NodeId(0)), Time::from_millis);
        let take = |port: &mut Port, now| port.note_written(now, port.due(now, 400).expect("it is due").len());
        port.push(&record, true, SystemTime::UNIX_EPOCH);
        take(&mut port, at(0));

        port.push(&record, true, SystemTime::UNIX_EPOCH);
        assert!(port.due(at(24), 400).is_none() && port.due(at(1), 32).is_some());
        take(&mut port, at(25));

        port.push(&record, true, SystemTime::UNIX_EPOCH);
        port.push(&record, false, SystemTime::UNIX_EPOCH);
        take(&mut port, at(26));

        port.push(&record, true, SystemTime::UNIX_EPOCH);
        assert!(port.due(at(27), 400).is_none());
        port.note_multicast(at(27));
        take(&mut port, at(27));
    }
}

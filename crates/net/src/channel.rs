//! The model of one half-duplex broadcast segment, for the emulator and the in-memory network.
//!
//! It follows Linux's token bucket filter: one queue for all frames, each charged once with its framing.

use std::time::Duration;

use crate::SegmentTraffic;
use crate::protocol::{FRAMING_BYTES, Header, Time};

const QUEUE_TIME: Duration = Duration::from_millis(50);
/// How much an idle channel lets through at once.
const BURST_TIME: Duration = Duration::from_millis(5);

pub struct Channel {
    bits_per_second: u64,
    /// When the frames so far will have been carried, without the burst.
    free_at: Time,
    pub traffic: SegmentTraffic,
}

impl Channel {
    pub fn new(bits_per_second: u64) -> Self {
        Self { bits_per_second, free_at: Time::ZERO, traffic: SegmentTraffic::default() }
    }

    /// Returns when the datagram leaves the queue, or `None` if the queue is full.
    pub fn admit(&mut self, now: Time, datagram: &[u8]) -> Option<Time> {
        self.admit_late(now, now, datagram)
    }

    pub fn is_busy(&self, now: Time) -> bool {
        self.free_at > now
    }

    /// For a datagram that may have been waiting `since` some time, because we were kept from running.
    pub fn admit_late(&mut self, since: Time, now: Time, datagram: &[u8]) -> Option<Time> {
        let bytes = (datagram.len() + FRAMING_BYTES) as u64;
        let free_at = self.free_at.max(since) + Duration::from_nanos(bytes * 8_000_000_000 / self.bits_per_second);
        if free_at > now + BURST_TIME + QUEUE_TIME {
            self.traffic.queue_drops += 1;
            return None;
        }
        self.free_at = free_at;
        self.traffic.frames += 1;
        self.traffic.bytes += bytes;
        if let Some((header, _)) = Header::read(datagram) {
            self.traffic.by_class[header.class] += bytes;
        }
        Some(free_at.saturating_sub(BURST_TIME).max(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_fills_the_burst_and_the_queue_and_is_then_dropped() {
        let mut channel = Channel::new(200_000_000);
        let departures: Vec<_> = (0..2000).filter_map(|_| channel.admit(Time::ZERO, &[0; 1458])).collect();
        assert_eq!(departures.len(), 25_000 * 55 / 1500);
        assert_eq!((departures[0], departures[departures.len() - 1].as_millis()), (Time::ZERO, 49));
        assert_eq!(channel.traffic.queue_drops + channel.traffic.frames, 2000);
        assert_eq!(channel.traffic.bytes, channel.traffic.frames * 1500);
    }
}

//! Datagrams that have been read but not yet opened.
//!
//! A slow box can fall far behind on a segment full of multicast. It must then still answer its roll call, so control
//! frames overtake bulk, but only then: otherwise a call must not get ahead of the spray that was sent before it.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use crate::Class;
use crate::protocol::{Header, Time};

const BULK_WAIT_MAX: Duration = Duration::from_millis(50);
/// For each queue: 4 MB, or 175 ms at 200 Mbit/s.
const FRAMES_MAX: usize = 2900;
/// The room that a longer backlog took is given back once it has been worked off.
pub const IDLE_ROOM_FRAMES: usize = 128;

/// With the time when it reached this box.
type Arrived = (Bytes, Time);

#[derive(Default)]
pub struct Inbox {
    /// It goes first, and a flood of the others leaves it room.
    consensus: VecDeque<Arrived>,
    /// Each with its place among all arrivals.
    control: VecDeque<(u64, Arrived)>,
    bulk: VecDeque<(u64, Time, Arrived)>,
    arrivals: u64,
}

impl Inbox {
    pub fn push(&mut self, now: Time, datagram: Arrived) {
        self.arrivals += 1;
        match Header::read(&datagram.0).map(|(header, _)| header.class) {
            Some(Class::Consensus) if self.consensus.len() < FRAMES_MAX => self.consensus.push_back(datagram),
            Some(Class::Control) if self.control.len() < FRAMES_MAX => {
                self.control.push_back((self.arrivals, datagram))
            }
            Some(Class::Consensus | Class::Control) => {}
            _ if self.bulk.len() < FRAMES_MAX => self.bulk.push_back((self.arrivals, now, datagram)),
            _ => {}
        }
    }

    pub fn pop(&mut self, now: Time) -> Option<Arrived> {
        if self.is_empty() {
            self.consensus.shrink_to(IDLE_ROOM_FRAMES);
            self.control.shrink_to(IDLE_ROOM_FRAMES);
            self.bulk.shrink_to(IDLE_ROOM_FRAMES);
        }
        if let Some(datagram) = self.consensus.pop_front() {
            return Some(datagram);
        }
        let bulk_is_next = match (self.control.front(), self.bulk.front()) {
            (Some((control, _)), Some((bulk, read_at, _))) => bulk < control && now < *read_at + BULK_WAIT_MAX,
            (control, _) => control.is_none(),
        };
        match bulk_is_next {
            true => self.bulk.pop_front().map(|(_, _, datagram)| datagram),
            false => self.control.pop_front().map(|(_, datagram)| datagram),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.consensus.is_empty() && self.control.is_empty() && self.bulk.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn control_overtakes_only_bulk_that_has_waited() {
        let datagram = |class| {
            let mut bytes = Vec::new();
            Header {
                class,
                sender: Default::default(),
                is_piece: false,
                isolated: false,
                audience: None,
                counter: 0,
                introduction: None,
            }
            .write(&mut bytes);
            (Bytes::from(bytes), Time::ZERO)
        };
        let (bulk, control, mut inbox) = (datagram(Class::Coded), datagram(Class::Control), Inbox::default());
        for (now, expected) in [(Time::ZERO, [&bulk, &control]), (BULK_WAIT_MAX, [&control, &bulk])] {
            inbox.push(Time::ZERO, bulk.clone());
            inbox.push(Time::ZERO, control.clone());
            assert_eq!([inbox.pop(now), inbox.pop(now)], expected.map(|datagram| Some(datagram.clone())));
            assert!(inbox.is_empty());
        }
    }
}

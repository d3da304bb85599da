//! The order in which one box spends its airtime.

use std::collections::VecDeque;

use super::caller::Ticket;
use super::receiving::IncomingKey;
use super::sending::OutgoingKey;

#[derive(Clone, Copy)]
pub enum Work {
    Send(OutgoingKey),
    /// Lets a box of another segment send more to us.
    Credit(IncomingKey),
    Spray(Ticket),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    Control,
    /// Bulk for which another segment has already set airtime aside.
    Awaited,
    Credit,
    Bulk,
    /// One after another, since every receiver must find room for all that the segment's boxes have begun.
    Multicast,
}

/// Lanes in order of rank, except that the last three take turns. Inside a lane, all work takes turns.
#[derive(Default)]
pub struct Schedule {
    lanes: [VecDeque<Work>; 5],
    turn: usize,
}

impl Schedule {
    pub fn push(&mut self, lane: Lane, work: Work) {
        self.lanes[lane as usize].push_back(work);
    }

    /// Ahead of the rest of its lane.
    pub fn push_first(&mut self, lane: Lane, work: Work) {
        self.lanes[lane as usize].push_front(work);
    }

    pub fn pop(&mut self) -> Option<Work> {
        self.lanes[Lane::Control as usize].pop_front().or_else(|| self.pop_bulk())
    }

    pub fn pop_bulk(&mut self) -> Option<Work> {
        let [_, awaited, equals @ ..] = &mut self.lanes;
        awaited.pop_front().or_else(|| {
            (0..equals.len()).find_map(|_| {
                self.turn = (self.turn + 1) % equals.len();
                equals[self.turn].pop_front()
            })
        })
    }

    pub fn has_control(&self) -> bool {
        !self.lanes[Lane::Control as usize].is_empty()
    }

    /// All work, by rank, with whether it is control traffic.
    pub fn iter(&self) -> impl Iterator<Item = (bool, Work)> + '_ {
        self.lanes.iter().enumerate().flat_map(|(lane, queue)| queue.iter().map(move |&work| (lane == 0, work)))
    }
}

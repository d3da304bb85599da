//! One message on its way in.

use std::collections::BTreeMap;

use bytes::Bytes;
use xorcast_model::NodeId;

use super::clock::Time;
use super::courier::Courier;
use super::crowd;
use super::frame::{FRAGMENT_BYTES, MessageId, Runs, Status, fragments_in};
use super::parity::{BLOCK_FRAGMENTS, Places, Solver, block_range};
use crate::{Class, Urgency};

/// How far a sender may run ahead of our first gap: 120 ms at 200 Mbit/s, enough for a few rounds of repair.
const WINDOW_FRAGMENTS: usize = 2048;
const WANTED_BYTES_MAX: usize = 600;
const CONTROL_OPENING_MAX: usize = 4;

/// How many fragments may be sent before the receiver has answered. Both sides work it out.
pub fn opening_limit(class: Class, remote: bool, receiver: NodeId, courier: &Courier) -> usize {
    match (remote, class) {
        (false, _) => WINDOW_FRAGMENTS / 2,
        (true, Class::Control) if !courier.has_older_peers => {
            crowd::frames_from_each_segment(receiver, courier).clamp(1, CONTROL_OPENING_MAX)
        }
        (true, Class::Control | Class::Consensus) => CONTROL_OPENING_MAX,
        (true, _) => 1,
    }
}

pub struct Incoming {
    pub class: Class,
    pub urgency: Urgency,
    pub len: usize,
    pub heard_at: Time,
    /// It waits in the schedule for airtime to give as credit.
    pub scheduled: bool,
    /// Its lost fragments are asked for only in its turn, like credit.
    pub awaits_repair: bool,
    /// For a sender on another segment, the fragments that it may send.
    credit: Option<usize>,
    opening: usize,
    buffer: Vec<u8>,
    have: Vec<bool>,
    first_gap: usize,
    /// One more than the highest index so far.
    reach: usize,
    seen: u64,
    /// For the blocks of which we have parity.
    solvers: BTreeMap<usize, Solver>,
}

impl Incoming {
    pub fn new(class: Class, urgency: Urgency, len: usize, from: NodeId, courier: &Courier) -> Self {
        let (fragments, remote) = (fragments_in(len), !courier.is_local(from));
        let opening = opening_limit(class, remote, courier.me, courier);
        Self {
            class,
            urgency,
            len,
            heard_at: Time::ZERO,
            scheduled: false,
            awaits_repair: false,
            credit: remote.then(|| opening.min(fragments)),
            opening,
            buffer: vec![0; fragments * FRAGMENT_BYTES],
            have: vec![false; fragments],
            first_gap: 0,
            reach: 0,
            seen: 0,
            solvers: BTreeMap::new(),
        }
    }

    pub fn is_remote(&self) -> bool {
        self.credit.is_some()
    }

    pub fn is_complete(&self) -> bool {
        self.first_gap == self.have.len()
    }

    pub fn has_gap(&self) -> bool {
        self.first_gap < self.reach
    }

    pub fn reach(&self) -> usize {
        self.reach
    }

    pub fn into_message(mut self) -> Bytes {
        self.buffer.truncate(self.len);
        self.buffer.into()
    }

    pub fn note_frame(&mut self, now: Time, counter: u64) {
        self.heard_at = now;
        self.seen = self.seen.max(counter);
    }

    /// Returns whether the fragment was new. Its index and size have been checked.
    pub fn add_data(&mut self, index: usize, payload: &[u8]) -> bool {
        if self.have[index] {
            return false;
        }
        self.reach = self.reach.max(index + 1);
        if self.solvers.contains_key(&(index / BLOCK_FRAGMENTS)) {
            self.solve(index / BLOCK_FRAGMENTS, Places::only(index % BLOCK_FRAGMENTS), payload);
        } else {
            self.buffer[index * FRAGMENT_BYTES..][..payload.len()].copy_from_slice(payload);
            self.have[index] = true;
            self.close_gaps();
        }
        true
    }

    pub fn add_parity(&mut self, index: usize, payload: &[u8]) {
        let block = index / BLOCK_FRAGMENTS;
        if self.have[block_range(block, self.have.len())].contains(&false) {
            self.solve(block, Places::of_parity(index % BLOCK_FRAGMENTS), payload);
        }
    }

    fn solve(&mut self, block: usize, places: Places, payload: &[u8]) {
        let range = block_range(block, self.have.len());
        let bytes = &mut self.buffer[range.start * FRAGMENT_BYTES..range.end * FRAGMENT_BYTES];
        if self.solvers.entry(block).or_default().add(places, payload, bytes, &mut self.have[range]) {
            self.solvers.remove(&block);
            self.close_gaps();
        }
    }

    fn close_gaps(&mut self) {
        self.first_gap += self.have[self.first_gap..].iter().take_while(|&&have| have).count();
    }

    fn window_end(&self) -> usize {
        (self.first_gap + WINDOW_FRAGMENTS).min(self.have.len())
    }

    /// The fragments of credit that would bring those outstanding up to `window`, once half of it is used.
    pub fn credit_wanted(&self, window: usize) -> usize {
        match self.credit {
            Some(credit) if credit <= self.reach + window / 2 => {
                (self.reach + window).min(self.window_end()).saturating_sub(credit)
            }
            _ => 0,
        }
    }

    /// The payload bytes of the next `fragments` of credit.
    pub fn bytes_of_credit(&self, fragments: usize) -> usize {
        let start = self.credit.unwrap_or(0) * FRAGMENT_BYTES;
        (fragments * FRAGMENT_BYTES).min(self.len.saturating_sub(start))
    }

    /// It has had credit, and needs no more than this to end.
    pub fn is_nearly_granted(&self, fragments_max: usize) -> bool {
        self.credit.is_some_and(|credit| credit > self.opening && credit + fragments_max >= self.have.len())
    }

    pub fn needs_credit_beyond(&self, window: usize) -> bool {
        self.is_remote() && self.reach + window < self.have.len()
    }

    pub fn add_credit(&mut self, fragments: usize) {
        self.credit = self.credit.map(|credit| credit + fragments);
    }

    /// Of those that it may have sent.
    pub fn fragments_lacking(&self) -> usize {
        self.have[self.first_gap..self.credit.unwrap_or(0).max(self.first_gap)].iter().filter(|&&have| !have).count()
    }

    /// For each useful parity fragment that we hold, one gap in its block goes unmentioned.
    pub fn status(&self, message: MessageId) -> Status {
        let limit = self.credit.unwrap_or(self.window_end());
        let is_covered = |index| {
            self.solvers.get(&(index / BLOCK_FRAGMENTS)).is_some_and(|solver| solver.covers(index % BLOCK_FRAGMENTS))
        };
        let wanted =
            (self.first_gap..limit).filter(|&index| !self.awaits_repair && !self.have[index] && !is_covered(index));
        let wanted = Runs::new(wanted.map(|index| index as u16), WANTED_BYTES_MAX);
        Status { message, seen: self.seen as u32, limit: limit as u16, wanted }
    }
}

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
    Trial,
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
    Spray,
    /// Control calls to much of the grid at once. They share the control lane, behind all else in it.
    Survey,
    /// Consensus that fits one frame.
    Heartbeat,
    /// The rest of it, which must not hold that up.
    Entries,
}

/// The two lanes of a pair take turns. The pairs get equal bytes, or a spray would take a whole slot for each short call.
const PAIRS: [[Lane; 2]; 2] = [[Lane::Credit, Lane::Bulk], [Lane::Multicast, Lane::Spray]];

/// Lanes in order of rank, except for the `PAIRS`. Inside a lane, all work takes turns.
#[derive(Default)]
pub struct Schedule {
    lanes: [VecDeque<Work>; 6],
    /// How many at the front of the control lane are no surveys.
    before_surveys: usize,
    consensus: [VecDeque<Work>; 2],
    /// What consensus has had beyond its reserve, less what control has had, since both have had work.
    consensus_ahead_bytes: i64,
    is_serving_consensus: bool,
    /// For each pair, which lane went last.
    turns: [usize; 2],
    /// What each pair has had since both have had work.
    spent_bytes: [i64; 2],
    /// The pair of the latest work.
    serving: Option<usize>,
}

impl Schedule {
    pub fn push(&mut self, lane: Lane, work: Work) {
        match lane {
            Lane::Control => {
                self.lanes[lane as usize].insert(self.before_surveys, work);
                self.before_surveys += 1;
            }
            Lane::Survey => self.lanes[Lane::Control as usize].push_back(work),
            Lane::Heartbeat => self.consensus[0].push_back(work),
            Lane::Entries => self.consensus[1].push_back(work),
            _ => self.lanes[lane as usize].push_back(work),
        }
    }

    /// Ahead of the rest of its lane, which is one of bulk.
    pub fn push_first(&mut self, lane: Lane, work: Work) {
        self.lanes[lane as usize].push_front(work);
    }

    pub fn pop_consensus(&mut self) -> Option<Work> {
        self.consensus.iter_mut().find_map(VecDeque::pop_front)
    }

    pub fn pop(&mut self) -> Option<Work> {
        self.serving = None;
        if !self.has_consensus() || self.lanes[Lane::Control as usize].is_empty() {
            self.consensus_ahead_bytes = 0;
        }
        self.is_serving_consensus = self.has_consensus() && self.consensus_ahead_bytes <= 0;
        if self.is_serving_consensus {
            return self.pop_consensus();
        }
        self.before_surveys = self.before_surveys.saturating_sub(1);
        self.lanes[Lane::Control as usize].pop_front().or_else(|| self.pop_bulk())
    }

    pub fn pop_bulk(&mut self) -> Option<Work> {
        (self.serving, self.is_serving_consensus) = (None, false);
        if let Some(work) = self.lanes[Lane::Awaited as usize].pop_front() {
            return Some(work);
        }
        let has_work = PAIRS.map(|pair| pair.iter().any(|&lane| !self.lanes[lane as usize].is_empty()));
        if has_work.contains(&false) {
            self.spent_bytes = [0; 2];
        }
        let pair = (0..PAIRS.len()).filter(|&pair| has_work[pair]).min_by_key(|&pair| self.spent_bytes[pair])?;
        self.serving = Some(pair);
        (0..2).find_map(|_| {
            self.turns[pair] ^= 1;
            self.lanes[PAIRS[pair][self.turns[pair]] as usize].pop_front()
        })
    }

    /// Says what the latest work has cost.
    pub fn charge(&mut self, bytes: i64) {
        self.serving.inspect(|&pair| self.spent_bytes[pair] += bytes);
        if self.serving.is_none() {
            self.consensus_ahead_bytes += if self.is_serving_consensus { bytes } else { -bytes };
        }
    }

    pub fn has_consensus(&self) -> bool {
        self.consensus.iter().any(|queue| !queue.is_empty())
    }

    /// Consensus is control too.
    pub fn has_control(&self) -> bool {
        self.has_consensus() || !self.lanes[Lane::Control as usize].is_empty()
    }

    /// All work, by rank, with whether it is control traffic.
    pub fn iter(&self) -> impl Iterator<Item = (bool, Work)> + '_ {
        let lanes = self.lanes.iter().enumerate().map(|(lane, queue)| (lane == 0, queue));
        let queues = self.consensus.iter().map(|queue| (true, queue)).chain(lanes);
        queues.flat_map(|(is_control, queue)| queue.iter().map(move |&work| (is_control, work)))
    }
}

//! The order in which one box spends its airtime.

use std::collections::VecDeque;

use super::bulk::{Bulk, BulkLane};
use super::caller::Ticket;
use super::receiving::IncomingKey;
use super::sending::OutgoingKey;
use crate::Urgency;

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
    /// Consensus that fits one frame.
    Heartbeat,
    /// The rest of it, which must not hold that up.
    Entries,
    Control,
    /// Control calls to much of the grid at once, behind all others.
    Survey,
    Bulk(BulkLane, Urgency),
}

/// Consensus and control take turns, and go ahead of bulk. Inside a lane, all work takes turns.
#[derive(Default)]
pub struct Schedule {
    consensus: [VecDeque<Work>; 2],
    control: [VecDeque<Work>; 2],
    bulk: Bulk,
    /// What consensus has had beyond its reserve, less what control has had, since both have had work.
    consensus_ahead_bytes: i64,
    serving: Serving,
}

#[derive(Default)]
enum Serving {
    Consensus,
    #[default]
    Control,
    Bulk,
}

fn pop_first(lanes: &mut [VecDeque<Work>]) -> Option<Work> {
    lanes.iter_mut().find_map(VecDeque::pop_front)
}

fn has_work(lanes: &[VecDeque<Work>]) -> bool {
    lanes.iter().any(|lane| !lane.is_empty())
}

impl Schedule {
    fn lane(&mut self, lane: Lane) -> &mut VecDeque<Work> {
        match lane {
            Lane::Heartbeat => &mut self.consensus[0],
            Lane::Entries => &mut self.consensus[1],
            Lane::Control => &mut self.control[0],
            Lane::Survey => &mut self.control[1],
            Lane::Bulk(lane, urgency) => self.bulk.lane(lane, urgency),
        }
    }

    pub fn push(&mut self, lane: Lane, work: Work) {
        self.lane(lane).push_back(work);
    }

    /// Ahead of the rest of its lane.
    pub fn push_first(&mut self, lane: Lane, work: Work) {
        self.lane(lane).push_front(work);
    }

    pub fn pop_consensus(&mut self) -> Option<Work> {
        pop_first(&mut self.consensus)
    }

    pub fn pop(&mut self) -> Option<Work> {
        if !self.has_consensus() || !has_work(&self.control) {
            self.consensus_ahead_bytes = 0;
        }
        if self.has_consensus() && self.consensus_ahead_bytes <= 0 {
            self.serving = Serving::Consensus;
            return self.pop_consensus();
        }
        self.serving = Serving::Control;
        pop_first(&mut self.control).or_else(|| self.pop_bulk())
    }

    pub fn pop_bulk(&mut self) -> Option<Work> {
        self.serving = Serving::Bulk;
        self.bulk.pop()
    }

    /// Says what the latest work has cost.
    pub fn charge(&mut self, bytes: i64) {
        match self.serving {
            Serving::Consensus => self.consensus_ahead_bytes += bytes,
            Serving::Control => self.consensus_ahead_bytes -= bytes,
            Serving::Bulk => self.bulk.charge(bytes),
        }
    }

    pub fn has_consensus(&self) -> bool {
        has_work(&self.consensus)
    }

    /// Consensus is control too.
    pub fn has_control(&self) -> bool {
        self.has_consensus() || has_work(&self.control)
    }

    /// All work, by rank. Control traffic has no urgency.
    pub fn iter(&self) -> impl Iterator<Item = (Option<Urgency>, Work)> + '_ {
        let control = self.consensus.iter().chain(&self.control).flatten().map(|&work| (None, work));
        control.chain(self.bulk.iter().map(|(urgency, work)| (Some(urgency), work)))
    }
}

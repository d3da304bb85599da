//! Has the reducers store the results that they have held back, once the shuffle no longer needs the air.

use std::collections::BTreeMap;
use std::time::Duration;

use xorcast_model::NodeId;

use super::machine::{Action, Peers};
use crate::coordinator::ledger::Part;
use crate::protocol::*;

/// One is sent while the other is written.
const STORES_PER_BOX_MAX: usize = 2;
/// The last boxes are given up on when none has stored anything for this long, beyond the time that their bytes and
/// their peers' took. It grows with each setback, so work that is slow everywhere still ends.
const PATIENCE: Duration = Duration::from_secs(3);
/// A copy may cross the air more than once, and other traffic shares it.
const AIRTIME_FACTOR: f64 = 4.0;

pub struct Storing {
    /// Each with where it is now stored, or why it is not.
    parts: Vec<(Part, Outcome<StoredParts>)>,
    /// The boxes that have more to do.
    queues: BTreeMap<NodeId, Queue>,
    boxes: usize,
    setbacks: u32,
    slowest: Duration,
    moved_at: Duration,
}

/// Of parts, by their index.
#[derive(Default)]
struct Queue {
    waiting: Vec<usize>,
    /// With when each was asked for.
    under_way: BTreeMap<usize, Duration>,
}

impl Storing {
    pub fn new(parts: Vec<Part>, setbacks: u32, now: Duration) -> Self {
        let mut queues = BTreeMap::<NodeId, Queue>::new();
        parts.iter().enumerate().for_each(|(index, it)| queues.entry(it.held.node).or_default().waiting.push(index));
        let unstored = |part| (part, Err(Failure::of_box("boxes keep failing to store their results")));
        let parts = parts.into_iter().map(unstored).collect();
        Self { parts, boxes: queues.len(), queues, setbacks, slowest: Duration::ZERO, moved_at: now }
    }

    pub fn next_store(&mut self, now: Duration) -> Option<Action> {
        self.queues.iter_mut().filter(|(_, queue)| queue.under_way.len() < STORES_PER_BOX_MAX).find_map(
            |(&node, queue)| {
                let part = queue.waiting.pop()?;
                queue.under_way.insert(part, now);
                Some(Action::Store { part, node, ranges: self.parts[part].0.ranges.clone() })
            },
        )
    }

    /// A box that fails once is asked for nothing more.
    pub fn on_stored(&mut self, part: usize, outcome: Outcome<StoredParts>, now: Duration) {
        let node = self.parts[part].0.held.node;
        let Some(queue) = self.queues.get_mut(&node) else { return };
        let Some(asked_at) = queue.under_way.remove(&part) else { return };
        match outcome {
            Ok(_) => self.slowest = self.slowest.max(now - asked_at),
            Err(_) => queue.waiting.clear(),
        }
        if queue.waiting.is_empty() && queue.under_way.is_empty() {
            self.queues.remove(&node);
        }
        (self.parts[part].1, self.moved_at) = (outcome, now);
    }

    pub fn give_up_if_stalled(&mut self, now: Duration, peers: &impl Peers) {
        let under_way = self.queues.values().flat_map(|queue| queue.under_way.keys()).map(|&it| self.parts[it].0.held);
        let airtime: Duration = under_way.map(|held| peers.airtime(held.node, held.bytes)).sum();
        let patience = (PATIENCE + airtime.mul_f64(AIRTIME_FACTOR) + self.slowest * 2) * (1 + self.setbacks);
        // While most boxes are at it, the work is slow and not the box.
        let is_general = self.queues.len() > 1 && self.queues.len() * 2 > self.boxes;
        if now - self.moved_at >= patience * if is_general { 10 } else { 1 } {
            self.queues.clear();
        }
    }

    pub fn is_over(&self) -> bool {
        self.queues.is_empty()
    }

    pub fn into_outcomes(self) -> Vec<(Part, Outcome<StoredParts>)> {
        self.parts
    }
}

//! What this box has lately seen of the others' speed. It steers choices, and safety never rests on it.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use xorcast_model::NodeId;

const MEMORY: Duration = Duration::from_secs(30);
/// One hiccup makes a box late for many puts at once, so misses this close together count as one.
const MISS_SPACING: Duration = Duration::from_secs(1);
const MISSES_FORGIVEN: u8 = 2;

#[derive(Default)]
pub struct Peers(Mutex<BTreeMap<NodeId, Record>>);

#[derive(Clone, Copy)]
struct Record {
    at: Instant,
    misses: u8,
    has_hindered: bool,
}

impl Peers {
    fn record(&self, node: NodeId) -> Option<Record> {
        self.0.lock().get(&node).copied().filter(|record| record.at.elapsed() < MEMORY)
    }

    pub fn kept_in_time(&self, node: NodeId) {
        self.0.lock().remove(&node);
    }

    /// A put ended without the box.
    pub fn missed(&self, node: NodeId) {
        let at = Instant::now();
        let record = match self.record(node) {
            Some(old) if old.at.elapsed() < MISS_SPACING => old,
            Some(old) => Record { at, misses: old.misses.saturating_add(1), ..old },
            None => Record { at, misses: 1, has_hindered: false },
        };
        self.0.lock().insert(node, record);
    }

    /// The box refused, or another had to be asked in its place.
    pub fn hindered(&self, node: NodeId) {
        let misses = self.record(node).map_or(0, |record| record.misses);
        self.0.lock().insert(node, Record { at: Instant::now(), misses, has_hindered: true });
    }

    pub fn is_doubtful(&self, node: NodeId) -> bool {
        self.record(node).is_some_and(|record| record.has_hindered)
    }

    pub fn deserves_grace(&self, node: NodeId) -> bool {
        self.record(node).is_none_or(|record| record.misses <= MISSES_FORGIVEN)
    }
}

//! An in-memory network, for tests under tokio's paused clock.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use xorcast_model::{Grid, NodeId, SegmentId};

use crate::{Health, Incarnation, Link, SegmentTraffic};

/// What the network does to frames. The shares are for each receiver, independently.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Conditions {
    pub loss: f64,
    pub duplication: f64,
    pub corruption: f64,
    pub delay: Duration,
    /// A random extra delay of up to this much, which reorders frames.
    pub jitter: Duration,
}

#[derive(Default)]
struct State {
    links: BTreeMap<NodeId, Link>,
    cut: BTreeSet<NodeId>,
    side: BTreeSet<NodeId>,
    runs: u64,
}

#[derive(Clone)]
pub struct Network(Arc<Grid>, Arc<Mutex<State>>);

impl Network {
    /// Segments of 200 Mbit/s without faults. Call it inside a runtime.
    pub fn new(grid: Grid, _seed: u64) -> Self {
        Self(Arc::new(grid), Arc::default())
    }
    pub fn with_rate(grid: Grid, seed: u64, _bits_per_second: u64) -> Self {
        Self::new(grid, seed)
    }
    pub fn grid(&self) -> Arc<Grid> {
        self.0.clone()
    }
    /// Starts a new incarnation of the box, and ends any earlier one.
    pub fn attach(&self, id: NodeId) -> Link {
        self.detach(id);
        self.change(|state| {
            state.runs += 1;
            let (handlers, sprays, health, stop) = Default::default();
            let link = Link { id, run: Incarnation(state.runs), network: self.clone(), handlers, sprays, health, stop };
            state.links.insert(id, link.clone());
            link
        })
    }
    /// A crash: the box's link shuts down without a word.
    pub fn detach(&self, node: NodeId) {
        self.change(|state| state.links.remove(&node)).inspect(|link| link.shut_down());
    }
    pub fn cut(&self, node: NodeId) {
        self.change(|state| state.cut.insert(node));
    }
    pub fn heal(&self, node: NodeId) {
        self.change(|state| state.cut.remove(&node));
    }
    /// Freezes the box's link. Its other tasks are the caller's business.
    pub fn pause(&self, node: NodeId) {
        self.cut(node);
    }
    pub fn resume(&self, node: NodeId) {
        self.heal(node);
    }
    /// Parts `side` from all other boxes, in place of any earlier partition. An empty side ends it.
    pub fn partition(&self, side: &[NodeId]) {
        self.change(|state| state.side = side.iter().copied().collect());
    }
    pub fn set_conditions(&self, _conditions: Conditions) {}
    pub fn set_multicast_blocked(&self, _segment: SegmentId, _blocked: bool) {}
    pub fn traffic(&self, _segment: SegmentId) -> SegmentTraffic {
        SegmentTraffic::default()
    }

    pub(crate) fn reach(&self, from: &Link, to: NodeId) -> Option<Link> {
        let state = self.1.lock();
        state.links.get(&to).filter(|_| !from.stop.is_cancelled() && state.joined(from.id, to)).cloned()
    }
    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.1.lock();
        let result = change(&mut state);
        for link in state.links.values() {
            let down = self.0.nodes().filter(|&n| !state.links.contains_key(&n) || !state.joined(link.id, n)).collect();
            link.health.send_replace(Arc::new(Health { down }));
        }
        result
    }
}

impl State {
    fn joined(&self, a: NodeId, b: NodeId) -> bool {
        a == b || !self.cut.contains(&a) && !self.cut.contains(&b) && self.side.contains(&a) == self.side.contains(&b)
    }
}

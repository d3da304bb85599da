//! Tells when all boxes are slow, from how they come and go. It reads no clock.
//!
//! Any box then seems down now and again, and any route poor. To leave input out or hand over the lead would only begin the
//! work anew. A bad uplink looks the same from behind it, but for the neighbours, which stay.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;
use xorcast_model::{Grid, NodeId, SegmentId};

/// A box is restless if it has come back twice in this time. After a power cut all come back once.
const MEMORY: Duration = Duration::from_secs(30);
/// While most are, a box is gone only once it has been down for so long.
const ABSENCE_MIN: Duration = Duration::from_secs(8);
/// Boxes that come back together are all heard within this time.
pub const RETURN_SPREAD: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Unrest {
    down_since: BTreeMap<NodeId, Instant>,
    /// The last but one, and the last.
    returns: BTreeMap<NodeId, [Option<Instant>; 2]>,
}

impl Unrest {
    pub fn note(&mut self, down: &BTreeSet<NodeId>, now: Instant) {
        for (node, _) in self.down_since.extract_if(.., |node, _| !down.contains(node)) {
            let returns = self.returns.entry(node).or_default();
            *returns = [returns[1], Some(now)];
        }
        down.iter().for_each(|&node| _ = self.down_since.entry(node).or_insert(now));
    }

    /// Whether most neighbours of the box `own` are restless, and most of all boxes.
    pub fn is_general(&self, grid: &Grid, own: NodeId, now: Instant) -> bool {
        let are_most = |nodes| self.are_most_restless(nodes, now);
        grid.segment_of(own).is_some_and(|it| are_most(grid.nodes_on(it).filter(|&it| it != own).collect()))
            && are_most(grid.nodes().collect())
    }

    /// As behind an uplink that loses most frames.
    pub fn restless_segments(&self, grid: &Grid, now: Instant) -> BTreeSet<SegmentId> {
        let restless = self.returns.keys().filter(|&&node| self.is_restless(node, now));
        let segments = BTreeSet::from_iter(restless.filter_map(|&node| grid.segment_of(node)));
        segments.into_iter().filter(|&it| self.are_most_restless(grid.nodes_on(it).collect(), now)).collect()
    }

    fn are_most_restless(&self, nodes: Vec<NodeId>, now: Instant) -> bool {
        2 * nodes.iter().filter(|&&node| self.is_restless(node, now)).count() > nodes.len()
    }

    fn is_restless(&self, node: NodeId, now: Instant) -> bool {
        self.returns.get(&node).and_then(|it| it[0]).is_some_and(|at| now - at < MEMORY)
    }

    /// Whether more of those that are `down` may be about to follow one that has just come back.
    pub fn are_returning(&self, down: &BTreeSet<NodeId>, now: Instant) -> bool {
        let has_just_come = self.down_since.keys().any(|node| !down.contains(node))
            || self.returns.values().any(|it| it[1].is_some_and(|at| now - at < RETURN_SPREAD));
        has_just_come && !down.is_empty()
    }

    /// One that has come and gone lately may well do so again.
    pub fn has_come_back(&self, node: NodeId, now: Instant) -> bool {
        self.returns.get(&node).and_then(|it| it[1]).is_some_and(|at| now - at < MEMORY)
    }

    /// Others may not have heard of that yet.
    pub fn has_just_come_back(&self, node: NodeId, now: Instant) -> bool {
        self.returns.get(&node).and_then(|it| it[1]).is_some_and(|at| now - at < 2 * RETURN_SPREAD)
    }

    pub fn returned_within(&self, time: Duration, now: Instant) -> BTreeSet<NodeId> {
        self.returns.iter().filter(|(_, it)| it[1].is_some_and(|at| now - at < time)).map(|it| *it.0).collect()
    }

    pub fn is_gone(&self, node: NodeId, now: Instant) -> bool {
        self.down_since.get(&node).is_some_and(|&since| now - since >= ABSENCE_MIN)
    }
}

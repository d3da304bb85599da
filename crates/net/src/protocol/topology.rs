//! The grid, arranged for the protocol's questions.

use std::collections::BTreeMap;
use std::sync::Arc;

use xorcast_model::{Grid, NodeId, SegmentId};

pub struct Topology {
    pub grid: Arc<Grid>,
    pub segments: BTreeMap<SegmentId, Segment>,
}

pub struct Segment {
    /// In ascending order, and never empty.
    pub members: Vec<NodeId>,
    pub share_bits_per_second: u64,
}

impl Topology {
    pub fn new(grid: Grid, share_of: impl Fn(SegmentId) -> u64) -> Self {
        let mut segments = BTreeMap::new();
        for (&node, member) in &grid.members {
            let empty = || Segment { members: Vec::new(), share_bits_per_second: share_of(member.segment) };
            segments.entry(member.segment).or_insert_with(empty).members.push(node);
        }
        Self { grid: Arc::new(grid), segments }
    }
}

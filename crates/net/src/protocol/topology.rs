//! The grid, arranged for the protocol's questions.

use std::collections::BTreeMap;
use std::sync::Arc;

use xorcast_model::{Grid, NodeId, SegmentId};

/// The link's timeouts suit a share of this much. On less, roll calls and polls would crowd out all else.
const FULL_PACE_BITS_PER_SECOND: f64 = 5e6;

pub struct Topology {
    pub grid: Arc<Grid>,
    pub segments: BTreeMap<SegmentId, Segment>,
    /// How many times longer all timeouts are. Boxes must agree on it, so it follows the thinnest share of the grid.
    pub slowness: f64,
}

#[derive(Clone)]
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
        let slowness_of = |segment: &Segment| FULL_PACE_BITS_PER_SECOND / segment.share_bits_per_second as f64;
        let slowness = segments.values().map(slowness_of).fold(1.0, f64::max);
        Self { grid: Arc::new(grid), segments, slowness }
    }
}

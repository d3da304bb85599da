//! How many boxes must note a job before it commits, and how many must answer before a log starts without a running
//! majority. Any two such sets share a box, so no start can miss that a job's ID has been used.

use std::collections::BTreeSet;

use xorcast_model::{Grid, NodeId};

use crate::raft::election::three_quarters;

/// From this cluster version on, every box that can start a log waits for [`span_most_segments`] too.
pub const SEGMENTS_COUNT_FROM: crate::ClusterVersion = 3;

pub fn exceed_a_quarter(boxes: &BTreeSet<NodeId>, grid: &Grid) -> bool {
    boxes.len() > grid.members.len() - three_quarters(grid.members.len())
}

/// Most boxes of most segments. Voters are spread by segment, so on an uneven grid such boxes may have the log, and yet be few.
/// They must be more than s, or s faults could hold up a start.
pub fn span_most_segments(boxes: &BTreeSet<NodeId>, grid: &Grid, s: u16) -> bool {
    let is_held = |&&segment: &&_| {
        2 * grid.nodes_on(segment).filter(|it| boxes.contains(it)).count() > grid.nodes_on(segment).count()
    };
    let segments = grid.segments();
    boxes.len() > s.into() && 2 * segments.iter().filter(is_held).count() > segments.len()
}

/// How many boxes must answer at the least, if those that do not could have witnessed a job by themselves.
pub fn needed_for_a_start(has_answered: impl Fn(&NodeId) -> bool, grid: &Grid, s: u16) -> Option<usize> {
    let (silent, boxes) = (BTreeSet::from_iter(grid.nodes().filter(|it| !has_answered(it))), grid.members.len());
    (exceed_a_quarter(&silent, grid) || span_most_segments(&silent, grid, s))
        .then(|| three_quarters(boxes).max(boxes - silent.len() + 1))
}

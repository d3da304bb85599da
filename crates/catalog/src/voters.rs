//! Which boxes should vote.

use std::collections::{BTreeMap, BTreeSet};

use xorcast_model::{Grid, NodeId, SegmentId};

/// 2s+1, as far as the grid allows. At least three, so that no commit rests on one disk.
fn count(grid: &Grid, s: u16) -> usize {
    let odd_boxes = grid.members.len().saturating_sub(1) | 1;
    (2 * usize::from(s) + 1).max(3).min(odd_boxes)
}

pub fn founders(grid: &Grid, s: u16) -> BTreeSet<NodeId> {
    choose(grid, s, &BTreeSet::new(), |_| true)
}

/// Prefers healthy boxes, then an even spread over the segments, then the boxes that vote already. A voter that is
/// away stays if there is no one to take its place.
pub fn choose(grid: &Grid, s: u16, current: &BTreeSet<NodeId>, is_fit: impl Fn(NodeId) -> bool) -> BTreeSet<NodeId> {
    let mut boxes: Vec<_> = grid.nodes().map(|node| (!is_fit(node), !current.contains(&node), node)).collect();
    boxes.retain(|&(is_unfit, is_new, _)| !(is_unfit && is_new));
    boxes.sort();
    let mut taken: BTreeMap<Option<SegmentId>, usize> = BTreeMap::new();
    let rank = |(is_unfit, is_new, node)| {
        let earlier_on_segment = taken.entry(grid.segment_of(node)).or_default();
        *earlier_on_segment += 1;
        (is_unfit, *earlier_on_segment, is_new, node)
    };
    let mut ranked: Vec<_> = boxes.into_iter().map(rank).collect();
    ranked.sort();
    ranked.into_iter().take(count(grid, s)).map(|(.., node)| node).collect()
}

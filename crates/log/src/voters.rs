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

#[cfg(test)]
mod tests {
    use super::*;

    fn ids<const N: usize>(ids: [u16; N]) -> BTreeSet<NodeId> {
        ids.map(NodeId).into()
    }

    #[test]
    fn voters_spread_to_a_new_segment_and_leave_with_their_boxes() {
        let mut grid = Grid::uniform(2, 5);
        assert_eq!(choose(&grid, 2, &ids([0, 1, 2, 3, 4]), |_| true), ids([0, 1, 2, 5, 6]));
        grid.members.remove(&NodeId(1));
        assert_eq!(choose(&grid, 2, &ids([0, 1, 4, 8, 9]), |_| true), ids([0, 2, 4, 8, 9]));
    }

    #[test]
    fn a_sound_choice_is_left_alone() {
        let current = ids([3, 4, 7, 8, 9]);
        assert_eq!(choose(&Grid::uniform(2, 5), 2, &current, |_| true), current);
    }

    #[test]
    fn an_absent_voter_stays_unless_a_fit_box_can_take_its_place() {
        let grid = Grid::uniform(1, 5);
        assert_eq!(choose(&grid, 1, &ids([0, 1, 2]), |node| [0, 1].contains(&node.0)), ids([0, 1, 2]));
        assert_eq!(choose(&grid, 1, &ids([0, 1, 2]), |node| [0, 1, 4].contains(&node.0)), ids([0, 1, 4]));
    }
}

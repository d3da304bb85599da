//! Which boxes should vote.

use std::collections::{BTreeMap, BTreeSet};

use xorcast_model::{Grid, NodeId};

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
///
/// Neighbouring segments fail together. So seats that do not go round are dealt to as many bands of neighbours.
pub fn choose(grid: &Grid, s: u16, current: &BTreeSet<NodeId>, is_fit: impl Fn(NodeId) -> bool) -> BTreeSet<NodeId> {
    let mut boxes: Vec<_> = grid.nodes().map(|node| (!is_fit(node), !current.contains(&node), node)).collect();
    boxes.retain(|&(is_unfit, is_new, _)| !(is_unfit && is_new));
    boxes.sort();
    let (seats, segments) = (count(grid, s), grid.segments());
    let (mut on_segment, mut in_band) = (BTreeMap::new(), BTreeMap::new());
    let rank = |(is_unfit, is_new, node)| {
        let own = grid.segment_of(node);
        let place = segments.partition_point(|&segment| Some(segment) < own);
        let round = take_number(&mut on_segment, place);
        let bands = seats.saturating_sub(round * segments.len()).clamp(1, segments.len());
        (is_unfit, round, take_number(&mut in_band, (round, place * bands / segments.len())), is_new, node)
    };
    let mut ranked: Vec<_> = boxes.into_iter().map(rank).collect();
    ranked.sort();
    ranked.into_iter().take(seats).map(|(.., node)| node).collect()
}

/// How many have come before with this key.
fn take_number<K: Ord>(counts: &mut BTreeMap<K, usize>, key: K) -> usize {
    let count = counts.entry(key).or_default();
    std::mem::replace(count, *count + 1)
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
    fn no_sixth_of_the_segments_in_a_row_has_a_quarter_of_the_voters() {
        for segments in [16, 30, 48, 80] {
            let grid = Grid::uniform(segments, 25);
            let crowded = (0..25).map(|seat| NodeId(seat % segments * 25 + seat / segments)).collect();
            for voters in [founders(&grid, 12), choose(&grid, 12, &crowded, |_| true)] {
                assert_eq!((voters.len(), &choose(&grid, 12, &voters, |_| true)), (25, &voters));
                let lost =
                    |first| voters.iter().filter(|it| (first..first + segments / 6).contains(&(it.0 / 25))).count();
                assert!((0..segments).all(|first| lost(first) <= 5), "{segments} segments: {voters:?}");
            }
        }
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

//! Which boxes get an output's whole copies. It owns no clock and no socket.
//!
//! They must outlast any s boxes, and also any one segment with s/4 more boxes. Each further segment costs airtime, so they go
//! to as few segments as that allows, which take turns.

use std::collections::BTreeMap;

use itertools::Itertools;
use xorcast_model::{Grid, NodeId, SegmentId};

use crate::plan::spares_wanted;

/// What a pack takes of a disk at least.
const BLOCK_BYTES: u64 = 4 << 10;

/// Spares for so small an output cost less than waiting to see whether they are needed.
pub const SMALL_BYTES_MAX: u64 = 512 << 10;

/// Beside the boxes that one multicast must reach. Some of those may have failed a moment ago, and some sync slowly.
fn spares_beside(needed: usize, bytes: u64) -> usize {
    if bytes <= SMALL_BYTES_MAX { needed.div_ceil(3) } else { spares_wanted(needed) }
}

/// How many of the boxes of one multicast are spares.
pub fn spares_among(boxes: usize, bytes: u64) -> usize {
    (0..boxes).rev().find(|&needed| needed + spares_beside(needed, bytes) <= boxes).map_or(0, |needed| boxes - needed)
}

/// How many of `copies` must be left after the loss of any one segment.
pub fn far_copies(copies: usize) -> usize {
    1 + copies.saturating_sub(1) / 4
}

fn by_segment(grid: &Grid, boxes: &[NodeId]) -> BTreeMap<Option<SegmentId>, Vec<NodeId>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    boxes.iter().for_each(|&node| groups.entry(grid.segment_of(node)).or_default().push(node));
    groups
}

/// The segment with most of the keepers, and how many are on others.
fn fullest(grid: &Grid, keepers: &[NodeId]) -> (Option<SegmentId>, usize) {
    let fullest = by_segment(grid, keepers).into_iter().max_by_key(|(_, boxes)| boxes.len());
    fullest.map_or((None, 0), |(segment, boxes)| (segment, keepers.len() - boxes.len()))
}

/// Whether the keepers are spread as far as the boxes that are `is_usable` allow.
pub fn is_spread(grid: &Grid, keepers: &[NodeId], copies: usize, is_usable: impl Fn(NodeId) -> bool) -> bool {
    let (segment, elsewhere) = fullest(grid, keepers);
    elsewhere >= far_copies(copies)
        || !grid.nodes().any(|it| grid.segment_of(it) != segment && !keepers.contains(&it) && is_usable(it))
}

/// The first of the candidates that make up for what the keepers lack, and spares. `None` if they cannot.
pub fn top_up(
    grid: &Grid,
    keepers: &[NodeId],
    mut candidates: Vec<NodeId>,
    copies: usize,
    spares: usize,
) -> Option<Vec<NodeId>> {
    let mut all = keepers.to_vec();
    let with_spares = |has, needed| if has < needed { needed + spares } else { 0 };
    let (wanted, wanted_far) = (with_spares(all.len(), copies), with_spares(fullest(grid, &all).1, far_copies(copies)));
    while !candidates.is_empty() {
        let (segment, elsewhere) = fullest(grid, &all);
        let far = candidates.iter().position(|&it| grid.segment_of(it) != segment).filter(|_| elsewhere < wanted_far);
        let Some(next) = far.or((all.len() < wanted).then_some(0)) else { break };
        all.push(candidates.remove(next));
    }
    (all.len() >= copies && all.len() > keepers.len()).then(|| all.split_off(keepers.len()))
}

/// The bytes of results that this box has given each other one, since it started.
#[derive(Default)]
pub struct Dealt(BTreeMap<NodeId, u64>);

impl Dealt {
    pub fn note(&mut self, boxes: &[NodeId], bytes: u64) {
        boxes.iter().for_each(|&node| *self.0.entry(node).or_default() += bytes + BLOCK_BYTES);
    }

    /// Puts the segments that have had least first, and on each of them the boxes that have.
    pub fn sort(&self, grid: &Grid, candidates: &mut [NodeId]) {
        let bytes = |node: &NodeId| self.0.get(node).copied().unwrap_or(0);
        let mean = |(segment, boxes): (_, Vec<_>)| (segment, boxes.iter().map(bytes).sum::<u64>() / boxes.len() as u64);
        let means = BTreeMap::from_iter(by_segment(grid, candidates).into_iter().map(mean));
        candidates.sort_by_cached_key(|node| (means[&grid.segment_of(*node)], bytes(node)));
    }
}

/// Orders the segments for the far copies of this box's small outputs. A result's writers store theirs all at once, so no two
/// segments have the same first choice. It is far away in the grid's list, as neighbours there may share a storm, unless
/// another has been `chosen`.
pub fn turn_as_partner(grid: &Grid, writer: NodeId, chosen: Option<NodeId>) -> impl Fn(NodeId) -> usize {
    let segments = grid.segments();
    let count = segments.len();
    let place = move |node| grid.segment_of(node).and_then(|it| segments.binary_search(&it).ok()).unwrap_or(0);
    let first = chosen.map_or((place(writer) + count / 2 + 1) % count, &place);
    move |node| (place(node) + count - first) % count
}

/// The boxes to ask first, from the segments in the order of their first candidates. Those of one segment get one
/// multicast, so spares cost no air there. A lone copy gets one only if it is small.
pub fn choose(grid: &Grid, candidates: &[NodeId], copies: usize, bytes: u64) -> Vec<NodeId> {
    let (groups, far) = (by_segment(grid, candidates), far_copies(copies));
    let (mut targets, mut counted) = (Vec::new(), 0);
    for segment in candidates.iter().map(|&node| grid.segment_of(node)).unique() {
        let boxes = &groups[&segment];
        let most = copies - far.min(candidates.len() - boxes.len());
        let needed = most.min(copies - counted).min(boxes.len());
        let has_spares = needed > 1 || counted == 0 || bytes <= SMALL_BYTES_MAX;
        let spares = if has_spares { spares_beside(needed, bytes) } else { 0 };
        targets.extend(boxes.iter().take(needed + spares));
        counted += needed;
    }
    targets
}

/// A forced recovery finds a job beside its output, and follows the loss of the voters. So these make way for others of
/// their segment, if that leaves too few of them to hold all the copies.
pub fn outlast_voters(
    grid: &Grid,
    targets: &mut Vec<NodeId>,
    others: &[NodeId],
    copies: usize,
    is_voter: impl Fn(NodeId) -> bool,
) {
    let (mut changed, voters) = (targets.clone(), Vec::from_iter(targets.iter().copied().positions(&is_voter)));
    let mut surplus = (voters.len() + 1).saturating_sub(copies);
    for index in voters.into_iter().rev() {
        let segment = grid.segment_of(changed[index]);
        let fits = |it: &NodeId| grid.segment_of(*it) == segment && !is_voter(*it) && !changed.contains(it);
        if surplus > 0
            && let Some(other) = others.iter().copied().find(fits)
        {
            (changed[index], surplus) = (other, surplus - 1);
        }
    }
    if surplus == 0 {
        *targets = changed;
    }
}

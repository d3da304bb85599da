//! The arithmetic of placement: which boxes, which `k`, and how many losses the result survives.

use std::cmp::Reverse;

use itertools::Itertools;
use serde::Serialize;
use xorcast_coding::{CELL_MEMBERS_MAX, Layout, Mask};
use xorcast_model::{Cell, Design, Grid, NodeId, Object, Placement, SegmentId, wire};

use crate::{Purpose, VaultConfig};

/// The cell of a segment that is too large to be one.
const ROTATING_CELL_MEMBERS: usize = 25;
/// A rebuild asks `k` boxes, and the shards of a chunk shrink towards the size of their framing.
pub const K_MAX: usize = 16;
/// Shards may store this many hundredths of the object. With 3 copies and the packs' headers, that is within 6 times.
const SHARDS_PERCENT_MAX: usize = 285;
/// Where further boxes can stand in for late ones, a third spare would save a rare 0.1 s and cost 3% of all flash.
const SPARES_BESIDE_TOP_UPS_MAX: usize = 2;

pub fn hash(value: &impl Serialize) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&wire::encode(value))
}

pub fn cell(grid: &Grid, segment: SegmentId, purpose: Purpose, config: &VaultConfig) -> Option<Cell> {
    let mut members: Vec<_> = grid.nodes_on(segment).collect();
    if members.len() > CELL_MEMBERS_MAX {
        let first = hash(&purpose) % members.len() as u64;
        members.rotate_left(first as usize);
        members.truncate(ROTATING_CELL_MEMBERS);
        members.sort();
    }
    let forced = config.design.filter(|&design| Layout::new(design, members.len()).is_some());
    (!members.is_empty()).then(|| Cell { design: forced.unwrap_or(Layout::choose(members.len(), config.r)), members })
}

/// Says which keepers have a chunk whole.
pub struct Holding<'a> {
    placement: &'a Placement,
    layout: Option<Layout>,
}

impl<'a> Holding<'a> {
    pub fn of(placement: &'a Placement) -> Self {
        Self { placement, layout: Layout::of(&placement.cell) }
    }

    fn holders(&self, chunk: u32) -> Mask {
        let slot = self.placement.first_slot.wrapping_add(chunk);
        self.layout.map_or(0, |layout| layout.holders(layout.batch_of_slot(slot)))
    }

    pub fn whole_on(&self, chunk: u32) -> impl Fn(NodeId) -> bool {
        let holders = self.holders(chunk);
        move |node| {
            let members = &self.placement.cell.members;
            self.placement.k == 1 || xorcast_coding::members_of(holders).any(|i| members[usize::from(i)] == node)
        }
    }

    pub fn is_whole(&self, chunk: u32, node: NodeId) -> bool {
        self.whole_on(chunk)(node)
    }
}

/// Whether keepers may leave copies out of their packs: only where the cell's shards outlast the copies anyway.
pub fn may_be_lean(Placement { cell, k, .. }: &Placement) -> bool {
    let (Design::Subsets { r } | Design::Resolvable { r }) = cell.design;
    *k > 1 && r > 1 && cell.members.len() + 1 >= usize::from(*k) + usize::from(r)
}

/// Says which member's lean pack has a chunk whole.
pub fn with_one_holder(placement: &Placement) -> Placement {
    let mut placement = placement.clone();
    placement.cell.design = Design::Subsets { r: 1 };
    placement
}

/// How many more boxes can be lost, whichever they are, with every chunk still readable. Negative if one may not be now.
pub fn margin(object: &Object, is_lost: impl Fn(NodeId) -> bool) -> i32 {
    let placement = &object.placement;
    let keepers = || placement.keepers.iter().map(|keeper| keeper.node).filter(|&node| !is_lost(node));
    // The worst losses take a chunk's holders first and its shards next, so each keeper counts as one shard.
    let by_shards = keepers().count() as i32 - i32::from(placement.k);
    let holding = Holding::of(placement);
    // No chunk has more than r whole copies, so most objects need no look at their chunks.
    if may_be_lean(placement) || holding.layout.is_some_and(|layout| by_shards + 1 >= layout.r().into()) {
        return by_shards;
    }
    let place = |node| placement.cell.members.iter().position(|&member| member == node);
    let kept = keepers().filter_map(place).fold(0, |mask: Mask, i| mask | 1 << i);
    let copies_min = (0..object.chunks).map(|chunk| (holding.holders(chunk) & kept).count_ones()).min().unwrap_or(0);
    by_shards.max(copies_min as i32 - 1)
}

/// False only if no read can succeed. Unlike [`margin`], it counts the whole copies that a keeper may or may not have.
pub fn may_be_readable(object: &Object, is_lost: impl Fn(NodeId) -> bool) -> bool {
    if margin(object, &is_lost) >= 0 {
        return true;
    }
    let (placement, one_holder) = (&object.placement, with_one_holder(&object.placement));
    let left = placement.keepers.iter().map(|keeper| keeper.node).filter(|&node| !is_lost(node)).collect_vec();
    let holdings = [Holding::of(placement), Holding::of(&one_holder)];
    may_be_lean(placement)
        && !left.is_empty()
        && (0..object.chunks).all(|chunk| holdings.iter().any(|it| left.iter().copied().any(it.whole_on(chunk))))
}

/// The boxes that an object can be placed on.
#[derive(Clone, Copy, Debug)]
pub struct Supply {
    /// Members of the cell. They are sent to in any case, because they are to map.
    pub members: usize,
    /// Members that are sent to as well, but are not expected to answer in time.
    pub doubtful_members: usize,
    /// Boxes that hear the multicast, the members included.
    pub near: usize,
    pub all: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Code {
    pub k: u8,
    /// Boxes to send to, not counting the doubtful.
    pub keepers: usize,
}

/// Boxes sent to beyond need, so that the slowest are not waited for.
pub fn spares_wanted(keepers: usize) -> usize {
    (keepers / 8).clamp(1, 3)
}

/// The code that costs least airtime within the bound on storage. `None` if there are no s + 1 boxes.
pub fn choose_code(supply: Supply, s: usize, r: usize, k_max: usize) -> Option<Code> {
    let codes = (1..=k_max).cartesian_product(0..=3).map(|(k, spares)| (k, supply.members.max(k + s + spares)));
    let cost = |&(k, keepers): &(usize, usize)| {
        let shards_percent = (keepers + supply.doubtful_members).saturating_sub(r) * 100 / k;
        let spares = keepers - k - s;
        let unicast_percent = keepers.saturating_sub(supply.near) * 100 / k;
        let outsiders = keepers > supply.members;
        let spares_max = if supply.all > keepers + s { SPARES_BESIDE_TOP_UPS_MAX } else { usize::MAX };
        let spares_lacking = spares_wanted(keepers).min(spares_max).saturating_sub(spares);
        (shards_percent.max(SHARDS_PERCENT_MAX), spares == 0, unicast_percent, spares_lacking, outsiders, Reverse(k))
    };
    let (k, keepers) = codes.filter(|&(_, keepers)| keepers <= supply.all.min(u8::MAX.into())).min_by_key(cost)?;
    Some(Code { k: k as u8, keepers })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn code(near: usize, all: usize, s: usize) -> Option<(u8, usize)> {
        let supply = Supply { members: near, doubtful_members: 0, near, all };
        choose_code(supply, s, 3, K_MAX).map(|code| (code.k, code.keepers))
    }

    #[test]
    fn k_falls_before_shards_leave_the_segment() {
        assert_eq!(code(25, 25, 12), Some((10, 25)));
        assert_eq!(code(25, 400, 12), Some((11, 25)));
        assert_eq!(code(22, 400, 12), Some((8, 22)));
        assert_eq!(code(19, 400, 12), Some((6, 19)));
        assert_eq!(code(18, 400, 12), Some((6, 19)));
        assert_eq!(code(8, 32, 12), Some((16, 29)));
        assert_eq!(code(13, 13, 12), Some((1, 13)));
        assert_eq!(code(12, 12, 12), None);
        assert_eq!(code(1, 1, 0), Some((1, 1)));
    }

    #[test]
    fn storage_is_bounded_whenever_17_boxes_are_up() {
        for (near, all) in (1..=32).cartesian_product(17..60).filter(|(near, all)| near <= all) {
            let (k, keepers) = code(near, all, 12).unwrap();
            assert!(keepers >= usize::from(k) + 12 && (keepers - 3) * 100 <= usize::from(k) * 285, "{near} of {all}");
        }
    }
}

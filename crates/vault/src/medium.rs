//! What this box's segment can carry. Where multicast fails, as on LTE, the link sends a copy to each receiver, and so a keeper
//! is better sent only its own pack. See journal/no-multicast.md.

use xorcast_model::{Cell, Design, Keeper, NodeId, Object};

use crate::Vault;
use crate::plan::Holding;

/// Each further copy takes as much air as the object itself, and XOR saves none.
const UNICAST_DESIGN: Design = Design::Subsets { r: 1 };

impl Vault {
    /// A cell of this box's segment, with the design that suits it now, unless the operator has fixed one.
    pub(crate) fn suited(&self, cell: Cell) -> Cell {
        let is_free = self.0.config.r.is_none() && self.0.config.design.is_none();
        if is_free && self.lacks_multicast(&cell.members) { Cell { design: UNICAST_DESIGN, ..cell } } else { cell }
    }

    pub(crate) fn has_share_under(&self, bits_per_second: u64) -> bool {
        let link = &self.0.link;
        let share = link.grid().segment_of(link.id()).and_then(|it| link.share_bits_per_second(it));
        share.is_some_and(|it| it < bits_per_second)
    }

    /// To most of those of `nodes` that are near and up.
    pub(crate) fn lacks_multicast(&self, nodes: &[NodeId]) -> bool {
        let (link, is_near) = (&self.0.link, self.is_near());
        let near = Vec::from_iter(nodes.iter().copied().filter(|&node| is_near(node) && link.is_up(node)));
        2 * link.missed_by_multicast(near.iter().copied()) > near.len()
    }

    /// Whether the packs of these keepers of our segment add up to more than a multicall of the object to them.
    pub(crate) fn is_multicast_cheaper(&self, object: &Object, keepers: &[Keeper]) -> bool {
        let (holding, k) = (Holding::of(&object.placement), u64::from(object.placement.k));
        let kths = |chunk| {
            let is_whole = holding.whole_on(chunk);
            keepers.iter().map(|keeper| if is_whole(keeper.node) { k } else { 1 }).sum::<u64>()
        };
        let missed = self.0.link.missed_by_multicast(keepers.iter().map(|keeper| keeper.node));
        let copies = (missed + 1).min(keepers.len()).max(1) as u64;
        (0..object.chunks).map(kths).sum::<u64>() >= u64::from(object.chunks) * k * copies
    }
}

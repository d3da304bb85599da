//! A file is known by its box. When a box has left the grid, its collector may send the same files through another.

use std::collections::BTreeSet;

use xorcast_model::{Digest, NodeId};

use super::content::{Content, Progress};
use super::tables::TableData;
use super::{Position, State};

impl State {
    /// The boxes that have fed tables and are not in the `grid`, unless the log has just those.
    pub fn newly_departed(&self, grid: &BTreeSet<NodeId>) -> Option<BTreeSet<NodeId>> {
        let feeders = self.tables.values().flat_map(|data| data.ledger.boxes().map(|(node, _)| node));
        Some(feeders.filter(|node| !grid.contains(node)).collect()).filter(|it| *it != self.additions.departed)
    }

    /// What other boxes that have left knew of these bytes.
    fn departed_copies(&self, table: &str, node: NodeId, digests: [Digest; 2]) -> Vec<(NodeId, Digest, Content)> {
        let others = self.additions.departed.iter().copied().filter(|&other| other != node);
        let ledgers = others.filter_map(|other| Some((other, self.tables.get(table)?.ledger.of(other)?)));
        ledgers.flat_map(|(other, ledger)| digests.map(|it| Some((other, it, ledger.content(it)?)))).flatten().collect()
    }

    pub(super) fn was_withdrawn_from_departed(&self, table: &str, node: NodeId, digests: [Digest; 2]) -> bool {
        self.departed_copies(table, node, digests).iter().any(|(.., it)| it.progress == Progress::Withdrawn)
    }

    /// A file has just been listed. In its windows, it takes the place of the same bytes from a box that has left.
    pub(super) fn succeed_departed(&mut self, table: &str, node: NodeId, digests @ [sha256, _]: [Digest; 2]) {
        for (other, key, content) in self.departed_copies(table, node, digests) {
            let data = self.tables.get_mut(table).expect("it has the copy");
            data.hand_over(other, key, &content, (node, sha256), self.position);
        }
    }
}

impl TableData {
    fn hand_over(&mut self, from: NodeId, key: Digest, old: &Content, (to, sha256): (NodeId, Digest), now: Position) {
        let Some(new) = self.ledger.of(to).and_then(|ledger| ledger.content(sha256)) else { return };
        let windows = BTreeSet::from_iter(new.windows);
        self.retire(&self.of_box_in(&windows, from, |file| old.is_listed_as(file)), now);
        self.ledger.of_mut(from).hand_over(key, &windows);
    }
}

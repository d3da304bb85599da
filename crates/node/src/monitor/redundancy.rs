//! Whether what is stored would still survive s more faults, without the boxes that are down or gone.

use serde::{Deserialize, Serialize};
use xorcast_catalog::State;
use xorcast_model::NodeId;

use crate::Node;
use crate::upkeep::protection_of;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Redundancy {
    pub objects: u64,
    /// Short of copies, by the log's lists. It does not ask the boxes whether they still have theirs.
    pub exposed: u64,
    /// Voters that are down or gone, and whose place no other box has taken yet.
    pub voters_away: u64,
}

pub(super) fn count(node: &Node, state: &State, voters: &[NodeId]) -> Redundancy {
    let voters_away = voters.iter().filter(|&&voter| !node.link.is_up(voter)).count() as u64;
    let mut redundancy = Redundancy { voters_away, ..Redundancy::default() };
    for (owner, mut object) in state.objects() {
        object.placement.keepers.retain(|keeper| node.link.is_up(keeper.node));
        redundancy.objects += 1;
        redundancy.exposed += u64::from(!node.vault.is_protected(&object, protection_of(&owner), |_| false));
    }
    redundancy
}

//! Input is acknowledged only once a box that does not vote has witnessed it. So where a large part of the grid is out of
//! reach, one of the boxes that are left must do without a seat.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::Instant;
use xorcast_model::{Grid, NodeId};

/// Whether input waits for a witness, if so many boxes do not vote. Fewer may all be faulty, or unheard at a start.
pub fn is_required(grid: &Grid, s: u16, witnesses: usize) -> bool {
    witnesses > usize::from(s).max(grid.members.len() / 4)
}

pub struct SpareWitness {
    leader: NodeId,
    s: u16,
    /// For the witnesses to come back, before a voter gives up its seat.
    patience: Duration,
    lacking_since: Option<Instant>,
}

impl SpareWitness {
    pub fn new(leader: NodeId, s: u16, patience: Duration) -> Self {
        Self { leader, s, patience, lacking_since: None }
    }

    /// The `wanted` voters, less one if they would leave no witness up. A voter that is away keeps that seat, or else it
    /// stays empty. Either way a majority has s + 1 boxes.
    pub fn keep_out(
        &mut self,
        grid: &Grid,
        current: &BTreeSet<NodeId>,
        wanted: BTreeSet<NodeId>,
        is_up: impl Fn(NodeId) -> bool,
        now: Instant,
    ) -> BTreeSet<NodeId> {
        let lacks_witness = |voters: &BTreeSet<NodeId>| {
            let witnesses = Vec::from_iter(grid.nodes().filter(|node| !voters.contains(node)));
            is_required(grid, self.s, witnesses.len()) && !witnesses.into_iter().any(&is_up)
        };
        self.lacking_since = lacks_witness(current).then(|| self.lacking_since.unwrap_or(now));
        if !lacks_witness(&wanted) {
            return wanted;
        }
        let may_unseat = self.lacking_since.is_some_and(|since| now - since >= self.patience);
        let others = wanted.iter().copied().filter(|&node| node != self.leader && is_up(node));
        let Some(spare) =
            others.filter(|it| may_unseat || !current.contains(it)).max_by_key(|it| !current.contains(it))
        else {
            return wanted;
        };
        let mut voters = wanted.clone();
        voters.remove(&spare);
        voters.extend(current.difference(&wanted).find(|node| grid.members.contains_key(node)));
        let has_majority = 2 * voters.iter().filter(|&&node| is_up(node)).count() > voters.len();
        if has_majority && voters.len() >= 2 * usize::from(self.s.max(1)) { voters } else { wanted }
    }
}

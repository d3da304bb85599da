//! Chooses the segment that the leader should be on. It owns no clock.
//!
//! Every file and receipt is copied from the leader to each voter. At a close that takes about a quarter as much airtime
//! as a segment's own files, so a leader on a busy segment would hold up the result.

use std::collections::BTreeMap;
use std::time::Duration;

use xorcast_model::NodeId;

/// A change of leader is over long before this.
pub(crate) const CLOSE_DISTANCE_MS_MIN: i64 = 15_000;
pub(crate) const EARLY_FILES_PER_BOX_MAX: usize = 3;
/// A smaller gain is within the noise of the collectors' timing.
const GAIN_DIVISOR: u32 = 8;
/// With less input than this, the air is not what a result waits for.
const AIRTIME_MIN: Duration = Duration::from_millis(500);

/// `airtimes` has each voter that could lead, with the airtime that the window's files have taken on its segment.
pub(crate) fn better_leader(leader: NodeId, airtimes: &BTreeMap<NodeId, Duration>) -> Option<NodeId> {
    let own = airtimes.get(&leader).copied().filter(|&own| own >= AIRTIME_MIN)?;
    let (&idlest, &least) = airtimes.iter().min_by_key(|(_, airtime)| **airtime)?;
    (least < own - own / GAIN_DIVISOR).then_some(idlest)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_leader_moves_only_for_a_clear_gain() {
        let better = |ms: [u64; 3]| {
            better_leader(NodeId(0), &(0..).map(NodeId).zip(ms.map(Duration::from_millis)).collect()).map(|it| it.0)
        };
        assert_eq!([[1200, 900, 800], [1200, 1100, 1300], [400, 100, 0]].map(better), [Some(2), None, None]);
    }
}

//! The one budget for asking a second box to do what a late one owes.
//!
//! Such a *hedge* adds load, which may be why the first box is late. So all work on a box together may hedge against
//! only some boxes of each segment. A box that is down needs no hedge: its work is simply given to another.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use xorcast_model::{NodeId, SegmentId};

use crate::Link;

/// So few are always allowed.
const LATE_MIN: usize = 2;
/// Shared among the other segments. Each of them pulls from all others, so their hedges add up on a slow one.
const FAR_LATE_MAX: usize = 192;
/// A box counts against the budget for so long after the last hedge, so work that waits for it still ends.
const LASTS: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Hedges(BTreeMap<SegmentId, BTreeMap<NodeId, Instant>>);

impl Hedges {
    fn admit(&mut self, segment: SegmentId, late: NodeId, late_max: usize, until: Instant, now: Instant) -> bool {
        let counted = self.0.entry(segment).or_default();
        counted.retain(|_, until| now < *until);
        let is_admitted = counted.contains_key(&late) || counted.len() < late_max;
        counted.extend(is_admitted.then_some((late, until)));
        is_admitted
    }
}

impl Link {
    /// Whether another box may now be asked for what this one owes. If so, it counts.
    pub fn may_hedge(&self, late: NodeId) -> bool {
        let (grid, now) = (self.grid(), Instant::now());
        let Some(segment) = grid.segment_of(late).filter(|_| self.is_up(late)) else { return true };
        let is_near = grid.segment_of(self.id()) == Some(segment);
        let share = if is_near { usize::MAX } else { FAR_LATE_MAX / self.segment_count() };
        let late_max = (grid.nodes_on(segment).count() / 2).min(share).max(LATE_MIN);
        self.paces().lock().hedges.admit(segment, late, late_max, now + LASTS.mul_f64(self.slowness()), now)
    }

    pub async fn until_may_hedge(&self, late: NodeId) {
        while !self.may_hedge(late) {
            sleep(RETRY_INTERVAL).await;
        }
    }

    fn segment_count(&self) -> usize {
        self.shared().topology.read().segments.len()
    }
}

#[cfg(test)]
mod tests {
    use xorcast_model::Grid;

    use super::*;
    use crate::sim::Network;

    #[tokio::test(start_paused = true)]
    async fn half_of_a_segment_may_be_hedged_against_and_fewer_of_each_of_many() {
        for (segments, near, far) in [(4, 12, 12), (32, 12, 6), (80, 12, 2)] {
            let link = Network::new(Grid::uniform(segments, 25), 0).attach(NodeId(0));
            let admitted = |nodes: std::ops::Range<u16>| nodes.filter(|&it| link.may_hedge(NodeId(it))).count();
            assert_eq!([admitted(0..25), admitted(25..50), admitted(25..50)], [near, far, far]);
        }
    }

    #[test]
    fn a_box_that_is_no_longer_hedged_against_makes_room() {
        let (mut hedges, start) = (Hedges::default(), Instant::now());
        let mut admit =
            |(node, after)| hedges.admit(SegmentId(0), NodeId(node), 1, start + after + LASTS, start + after);
        assert_eq!([(1, Duration::ZERO), (2, LASTS / 2), (2, LASTS)].map(&mut admit), [true, false, true]);
    }
}

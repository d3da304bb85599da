//! Tells a segment that has stalled from one that is gone.
//!
//! Both seem down after a second. To do a segment's work elsewhere costs far more than a short wait, and would be in its way
//! when it comes back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::{Instant, timeout_at};
use xorcast_model::{NodeId, SegmentId};

use crate::Link;

/// A segment that has seemed down for less may only have been late with its news.
pub const ABSENCE_MIN: Duration = Duration::from_millis(1_500);

pub(crate) type Absences = BTreeMap<NodeId, Absence>;

#[derive(Clone, Copy)]
pub(crate) struct Absence {
    since: Instant,
    /// All of its segment has seemed down meanwhile. Its boxes come back one by one.
    was_dark: bool,
}

pub(crate) fn watch(link: &Link) {
    let (own, mut health) = (link.downgrade(), link.health());
    tokio::spawn(async move {
        while let Some(link) = health.changed().await.ok().and_then(|()| own()) {
            let (down, topology) = (health.borrow_and_update().down.clone(), link.shared().topology.read());
            let segments = topology.segments.values().filter(|it| it.members.iter().all(|node| down.contains(node)));
            let dark = BTreeSet::from_iter(segments.flat_map(|it| it.members.iter().copied()));
            drop(topology);
            let absences = &mut link.paces().lock().absences;
            absences.retain(|node, _| down.contains(node));
            for node in down {
                let new = Absence { since: Instant::now(), was_dark: false };
                absences.entry(node).or_insert(new).was_dark |= dark.contains(&node);
            }
        }
    });
}

impl Link {
    /// Whether all of its boxes seem down.
    pub fn is_dark(&self, segment: SegmentId) -> bool {
        !self.grid().nodes_on(segment).any(|node| self.is_up(node))
    }

    /// Whether the box went down with all of its segment, and not for longer than a stall explains.
    pub fn may_have_stalled(&self, node: NodeId) -> bool {
        if self.is_up(node) || !self.health().borrow().down.contains(&node) {
            return false;
        }
        let known = self.paces().lock().absences.get(&node).copied();
        let Absence { since, was_dark } = known.unwrap_or(Absence { since: Instant::now(), was_dark: false });
        since.elapsed() < ABSENCE_MIN.mul_f64(self.slowness())
            && (was_dark || self.grid().segment_of(node).is_some_and(|it| self.is_dark(it)))
    }

    /// Resolves once the segment is not dark, or has been so for longer than a stall explains.
    pub async fn outwait_stall(&self, segment: SegmentId) {
        if !self.is_dark(segment) {
            return;
        }
        let since = |node| self.paces().lock().absences.get(&node).map_or_else(Instant::now, |it| it.since);
        let down = self.health().borrow().clone();
        let Some(since) = self.grid().nodes_on(segment).filter(|it| down.down.contains(it)).map(since).max() else {
            return;
        };
        _ = timeout_at(since + ABSENCE_MIN.mul_f64(self.slowness()), self.until_back(segment)).await;
    }

    /// Resolves once most of the segment's boxes are up.
    pub async fn until_back(&self, segment: SegmentId) {
        let (grid, mut health) = (self.grid(), self.health());
        while 2 * grid.nodes_on(segment).filter(|&it| self.is_up(it)).count() <= grid.nodes_on(segment).count() {
            if health.changed().await.is_err() {
                std::future::pending().await
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;
    use xorcast_model::Grid;

    use super::*;
    use crate::sim::Network;

    #[tokio::test(start_paused = true)]
    async fn a_segment_that_is_gone_is_waited_for_only_once() {
        let network = Network::new(Grid::uniform(2, 3), 0);
        let links = Vec::from_iter((0..6).map(|node| network.attach(NodeId(node))));
        sleep(Duration::from_secs(10)).await;
        (3..6).for_each(|node| network.pause(NodeId(node)));
        while !links[0].is_dark(SegmentId(1)) {
            links[0].health().changed().await.unwrap();
        }
        let began = Instant::now();
        for _ in 0..2 {
            links[0].outwait_stall(SegmentId(1)).await;
            assert_eq!(began.elapsed(), ABSENCE_MIN);
        }
    }
}

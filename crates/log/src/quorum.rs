//! How many boxes must note a job before it commits, and how many must answer before a log starts without a running
//! majority. Any two such sets share a box, so no start can miss that a job's ID has been used.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{Stream, StreamExt};
use itertools::Itertools;
use tokio::time::{Instant, timeout_at};
use xorcast_model::{Grid, NodeId, SegmentId};

use crate::raft::election::three_quarters;

/// From this cluster version on, every box that can start a log waits for [`Witnesses::span_most_segments`] too.
pub const SEGMENTS_COUNT_FROM: crate::ClusterVersion = 3;

/// Boxes that have noted something. Adding one takes no walk over the grid.
pub struct Witnesses<'a> {
    grid: &'a Grid,
    s: u16,
    counts_segments: bool,
    boxes: BTreeSet<NodeId>,
    /// How many more each segment needs for most of its boxes to be among them.
    lacking: BTreeMap<SegmentId, usize>,
    held_segments: usize,
}

impl<'a> Witnesses<'a> {
    pub fn new(grid: &'a Grid, s: u16, counts_segments: bool) -> Self {
        let sizes = grid.members.values().map(|it| it.segment).counts();
        let lacking = sizes.into_iter().map(|(segment, boxes)| (segment, boxes / 2 + 1)).collect();
        Self { grid, s, counts_segments, boxes: BTreeSet::new(), lacking, held_segments: 0 }
    }

    fn add(&mut self, node: NodeId) {
        if self.boxes.insert(node)
            && let Some(lacking) = self.grid.segment_of(node).and_then(|it| self.lacking.get_mut(&it))
        {
            self.held_segments += usize::from(*lacking == 1);
            *lacking = lacking.saturating_sub(1);
        }
    }

    fn exceed_a_quarter(&self) -> bool {
        self.boxes.len() > self.grid.members.len() - three_quarters(self.grid.members.len())
    }

    /// Most boxes of most segments. Voters are spread by segment, so on an uneven grid such boxes may have the log, and yet be few.
    /// They must be more than s, or s faults could hold up a start.
    fn span_most_segments(&self) -> bool {
        self.boxes.len() > self.s.into() && 2 * self.held_segments > self.lacking.len()
    }

    fn are_heard_by_any_start(&self) -> bool {
        self.exceed_a_quarter() || (self.counts_segments && self.span_most_segments())
    }

    /// Takes replies until any start would hear of them, and they are most of the prompt boxes. Counting those is a walk over
    /// the grid, so it is done once in an `interval`, and not for each reply.
    pub async fn come_to_suffice(
        mut self,
        mut replies: impl Stream<Item = NodeId> + Unpin,
        count_prompt: impl Fn() -> usize,
        interval: Duration,
    ) -> bool {
        let mut has_ended = false;
        loop {
            let (prompt, recount_at) = (count_prompt(), Instant::now() + interval);
            loop {
                let suffice = self.boxes.len() > prompt / 2 && self.are_heard_by_any_start();
                if suffice || has_ended {
                    return suffice;
                }
                match timeout_at(recount_at, replies.next()).await {
                    Ok(Some(node)) => self.add(node),
                    end_or_timeout => break has_ended = end_or_timeout.is_ok(),
                }
            }
        }
    }
}

/// How many boxes must answer at the least, if those that do not could have witnessed a job by themselves.
pub fn needed_for_a_start(has_answered: impl Fn(&NodeId) -> bool, grid: &Grid, s: u16) -> Option<usize> {
    let (mut silent, boxes) = (Witnesses::new(grid, s, true), grid.members.len());
    grid.nodes().filter(|it| !has_answered(it)).for_each(|it| silent.add(it));
    silent.are_heard_by_any_start().then(|| three_quarters(boxes).max(boxes - silent.boxes.len() + 1))
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::stream;

    use super::*;

    const INTERVAL: Duration = Duration::from_millis(100);

    #[tokio::test(start_paused = true)]
    async fn the_prompt_boxes_are_not_counted_for_each_reply() {
        let (grid, counts) = (Grid::uniform(80, 25), Cell::new(0));
        let count = || {
            counts.set(counts.get() + 1);
            grid.members.len()
        };
        let mut replies = stream::iter(grid.nodes());
        assert!(Witnesses::new(&grid, 2, true).come_to_suffice(&mut replies, count, INTERVAL).await);
        assert_eq!((counts.get(), replies.count().await), (1, 999));
    }

    #[tokio::test(start_paused = true)]
    async fn boxes_that_turn_late_meanwhile_are_not_waited_for() {
        let (grid, began) = (Grid::uniform(2, 5), Instant::now());
        let count = || if began.elapsed() < INTERVAL { 10 } else { 4 };
        for (replies, suffice) in [(3, true), (2, false)] {
            let replies = stream::iter(grid.nodes().take(replies)).chain(stream::pending());
            let wait = Witnesses::new(&grid, 2, true).come_to_suffice(replies, count, INTERVAL);
            assert_eq!(tokio::time::timeout(3 * INTERVAL, wait).await.is_ok(), suffice);
        }
    }
}

//! Looks for ways that drop long packets, before a job has to find them.

use std::time::Duration;

use futures::StreamExt;
use tokio::time::{sleep, timeout};
use xorcast_model::NodeId;

use crate::stragglers::PING;
use crate::{Class, Link, NarrowPath};

/// Three full frames, which go to another segment unasked.
const REQUEST_BYTES: usize = 4400;
const SURVEY_TIME_MAX: Duration = Duration::from_secs(2);
const LOOK_INTERVAL: Duration = Duration::from_millis(50);

impl Link {
    /// Sends long frames to one neighbour and to one box elsewhere, and then returns all narrow paths that we know.
    /// When every box does so, every cable and every segment's way in and out has been tried.
    pub async fn survey_paths(&self) -> Vec<NarrowPath> {
        let survey = async {
            self.multicall(&self.boxes_to_try(), PING, Class::Control, vec![0; REQUEST_BYTES].into()).count().await;
            while self.is_searching_paths() {
                sleep(LOOK_INTERVAL).await;
            }
        };
        _ = timeout(SURVEY_TIME_MAX, survey).await;
        self.narrow_paths()
    }

    fn boxes_to_try(&self) -> Vec<NodeId> {
        let (grid, me) = (self.grid(), self.id());
        let (before, after): (Vec<_>, Vec<_>) = grid.nodes().filter(|&node| self.is_up(node)).partition(|&it| it <= me);
        let is_near = |node: &NodeId| grid.segment_of(*node) == grid.segment_of(me);
        let place = before.iter().copied().filter(is_near).count();
        let (near, far): (Vec<_>, Vec<_>) = after.into_iter().chain(before).partition(is_near);
        // The boxes of a segment spread their tries over the rest of the grid.
        let elsewhere = far.get(place.saturating_sub(1) * far.len() / near.len().max(1));
        near.first().into_iter().chain(elsewhere).copied().collect()
    }
}

//! When the leader's survey may ask its next questions. They all cross the leader's segment, which jobs need too.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use xorcast_catalog::{Leadership, Position, State};
use xorcast_schedule::is_first_schedule_pressed;

use crate::Node;

/// A survey takes one part in so many of the air, or in the second number once it has found that repair is due.
const SHARE_DIVISORS: [u32; 2] = [10, 2];
/// Of a question about a pack, and its answer.
const BYTES_PER_PACK: u64 = 9;
/// For one survey. Jobs that never end must not keep losses from being found.
const YIELDING_MAX: Duration = Duration::from_secs(30);
/// While jobs run, a survey rests for at least three times each page's time, up to this.
const PAGE_REST_MAX: Duration = Duration::from_millis(500);
/// Pages that nobody waits for are short, as one that has begun goes on through a close.
const OBJECTS_PER_PAGE: usize = 2048;
const OBJECTS_PER_AWAITED_PAGE: usize = 8192;
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

/// Of one survey. None of it holds up a survey that somebody waits for.
pub(super) struct Pacing<'a> {
    node: &'a Node,
    lead: &'a Leadership,
    /// The jobs that ran when this box began to lead.
    inherited: &'a BTreeSet<Position>,
    yielded: Duration,
}

pub(super) fn running_jobs(state: &State) -> BTreeSet<Position> {
    state.running_jobs().map(|job| job.pin.position).collect()
}

impl<'a> Pacing<'a> {
    pub fn new(node: &'a Node, lead: &'a Leadership, inherited: &'a BTreeSet<Position>) -> Self {
        Self { node, lead, inherited, yielded: Duration::ZERO }
    }

    pub fn objects_per_page(&self) -> usize {
        if self.node.copies.is_awaited() { OBJECTS_PER_AWAITED_PAGE } else { OBJECTS_PER_PAGE }
    }

    /// Waits for the first schedule's close and its job, and for the jobs that the last leader left.
    pub async fn yield_to_jobs(&mut self) {
        let is_pressed = |state: &State| {
            is_first_schedule_pressed(state, self.node.best_unix_ms())
                || !running_jobs(state).is_disjoint(self.inherited)
        };
        while self.yielded < YIELDING_MAX && !self.node.copies.is_awaited() && self.lead.state(is_pressed) {
            sleep(LOOK_INTERVAL).await;
            self.yielded += LOOK_INTERVAL;
        }
    }

    /// After a page that `began` then, and asked about so many `packs`.
    pub async fn rest(&mut self, began: Instant, packs: usize, is_repair_due: bool) {
        tokio::task::yield_now().await;
        let link = &self.node.link;
        let airtime = link.airtime(link.grid().segment_of(link.id()), packs as u64 * BYTES_PER_PACK);
        let mut end = began + airtime * SHARE_DIVISORS[usize::from(is_repair_due)];
        if super::has_running_jobs(self.lead) {
            end = end.max(Instant::now() + PAGE_REST_MAX.min(3 * began.elapsed()));
        }
        while Instant::now() < end && !self.node.copies.is_awaited() {
            sleep(LOOK_INTERVAL.min(end - Instant::now())).await;
        }
        self.yield_to_jobs().await;
    }
}

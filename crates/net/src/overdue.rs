//! Asks every box which of its messages to other segments are overdue. That is real traffic, but for a few empty calls from
//! the boxes of a segment that is on trial.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use xorcast_model::{NodeId, SegmentId, wire};

use crate::protocol::ROUND_TRIP_MAX;
use crate::stragglers::PING;
use crate::{CallError, Class, Link, Service};

const WHAT_IS_OVERDUE: Service = Service(10);
/// The latest of each box. Together they still name most boxes of any segment that many wait for.
const NAMED_MAX: usize = 32;
/// Each beyond three round trips. Relays get the first wait. They may be faulty, so a box that is not heard is then asked by itself.
const ANSWER_WAITS: [Duration; 2] = [Duration::from_millis(200), Duration::from_millis(400)];
/// If more are not heard, and over a fifth of all, the grid is overloaded. To call each would add to that.
const UNHEARD_MAX: usize = 400;
/// A wait that was noted longer ago may be for a fault that has ended.
const PRESENT: Duration = Duration::from_millis(500);
/// A trial's calls go on until they are overdue themselves. Its outcome is known before the next question, and kept for that.
const TRIAL_TIME_MAX: Duration = Duration::from_secs(5);
const TRIAL_WAIT: Duration = Duration::from_millis(400);
const TRIAL_COUNTS_FOR: Duration = Duration::from_millis(1_500);
/// Just under what one lost frame costs a call.
const REPAIR_TIME: Duration = Duration::from_millis(45);
const PINGS: usize = 3;
const PING_WAIT_MAX: Duration = Duration::from_millis(800);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Overdue {
    /// Its whole segment seems down from here. One of its boxes is named, and another by each of our neighbours.
    Unreached,
    /// Frames do not get through.
    Unanswered,
    /// It has been on its way for seconds, for whatever reason.
    Unfinished,
}

/// The boxes of other segments that one box has waited for.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Waits {
    /// In the last few seconds.
    pub lately: Vec<(NodeId, Overdue)>,
    /// Just now, or in the trial that the last question began.
    pub now: Vec<(NodeId, Overdue)>,
    /// The box itself is often kept from running.
    pub is_halting: bool,
}

/// Each segment on trial, with those that its boxes are to call.
pub type Trials = BTreeMap<SegmentId, Vec<SegmentId>>;

/// When a box's last trial began, and the boxes that were late in it.
type LastTrial = Arc<Mutex<Option<(Instant, Vec<NodeId>)>>>;

pub(crate) fn serve(link: &Link) {
    let (own, trial) = (link.downgrade(), LastTrial::default());
    link.serve_on_own_thread(WHAT_IS_OVERDUE, move |_, trials| {
        let Some(link) = own() else { return Bytes::new() };
        let (waits, mut trials) = (waits(&link, &trial), wire::decode::<Trials>(&trials).unwrap_or_default());
        if let Some(called) = link.grid().segment_of(link.id()).and_then(|it| trials.remove(&it)) {
            tokio::spawn(timeout(TRIAL_TIME_MAX, try_out(link, called, trial.clone())));
        }
        wire::encode(&waits)
    });
}

fn waits(link: &Link, trial: &LastTrial) -> Waits {
    let (overdue, unreached, slowness) = (link.shared().endpoint().overdue(), unreached(link), link.slowness());
    let within = |age_max: Duration| {
        let young = overdue.iter().take(NAMED_MAX).filter(|it| it.0 <= age_max).map(|&(_, node, why)| (node, why));
        Vec::from_iter(young.chain(unreached.iter().copied().take(NAMED_MAX)))
    };
    let mut now = within(PRESENT.mul_f64(slowness));
    if let Some((_, late)) = trial.lock().as_ref().filter(|it| it.0.elapsed() < TRIAL_COUNTS_FOR.mul_f64(slowness)) {
        now.extend(late.iter().map(|&node| (node, Overdue::Unanswered)));
    }
    Waits { lately: within(Duration::MAX), now, is_halting: link.is_halting() }
}

/// Calls to neighbours are the yardstick: a full segment or a starved box makes those as late, and a bad uplink does not.
async fn try_out(link: Link, called: Vec<SegmentId>, outcome: LastTrial) {
    let (grid, me, began) = (link.grid(), link.id(), Instant::now());
    let some_of = |segment| {
        let mut boxes = Vec::from_iter(grid.nodes_on(segment).filter(|&node| node != me && link.is_up(node)));
        let turn = usize::from(me.0) % boxes.len().max(1);
        boxes.rotate_left(turn);
        boxes.into_iter().enumerate().take(PINGS)
    };
    let far = called.into_iter().flat_map(some_of).sorted_by_key(|it| it.0).map(|it| it.1).take(PINGS).collect_vec();
    let near = grid.segment_of(me).into_iter().flat_map(some_of).map(|it| it.1).collect_vec();
    let round_trip = |node| grid.segment_of(node).and_then(|it| link.round_trip(it));
    let wait =
        TRIAL_WAIT.mul_f64(link.slowness()) + far.iter().filter_map(|&it| round_trip(it)).max().unwrap_or_default();
    let mut replies = link.multicall(&far, PING, Class::Control, Bytes::new());
    let far_times = replies.by_ref().take_until(sleep(wait)).filter(|it| std::future::ready(it.1.is_ok()));
    let far_times = far_times.map(|it| (it.0, began.elapsed())).collect::<BTreeMap<_, _>>();
    let (far_times, near_time) = tokio::join!(biased; far_times, link.middle_time_of_pings(near, wait));
    let grace = 2 * near_time.unwrap_or_default() + REPAIR_TIME.mul_f64(link.slowness());
    let is_late = |node: &NodeId| *far_times.get(node).unwrap_or(&wait) > round_trip(*node).unwrap_or_default() + grace;
    *outcome.lock() = Some((began, far.iter().copied().filter(is_late).collect()));
    replies.count().await;
}

fn unreached(link: &Link) -> Vec<(NodeId, Overdue)> {
    let (grid, health) = (link.grid(), link.health().borrow().clone());
    let mut down = BTreeMap::<_, Vec<_>>::new();
    health.down.iter().for_each(|&node| down.entry(grid.segment_of(node)).or_default().push(node));
    let is_whole = |segment: SegmentId| grid.nodes_on(segment).all(|node| health.down.contains(&node));
    down.retain(|segment, _| segment.is_some_and(is_whole));
    down.values().map(|boxes| (boxes[usize::from(link.id().0) % boxes.len()], Overdue::Unreached)).collect()
}

impl Link {
    /// What each box that is up has found overdue. A box whose answer is overdue itself has `None`. If too many are late with
    /// it, or most keep stalling, there is no answer at all.
    pub async fn ask_what_is_overdue(&self, trials: &Trials) -> Option<BTreeMap<NodeId, Option<Waits>>> {
        let (link, grid) = (self.whole(), self.grid());
        let mut answers = BTreeMap::<_, Option<Waits>>::from_iter(
            grid.nodes().filter(|&node| link.is_up(node)).map(|node| (node, None)),
        );
        let longest = answers.keys().filter_map(|&node| self.round_trip(grid.segment_of(node)?)).max();
        let (ways, asked_max) =
            ([Link::multicall_by_segment, Link::multicall], [usize::MAX, UNHEARD_MAX.max(answers.len() / 5)]);
        for (wait, ask, asked_max) in itertools::izip!(ANSWER_WAITS, ways, asked_max) {
            let unheard = Vec::from_iter(answers.iter().filter(|it| it.1.is_none()).map(|it| *it.0));
            if unheard.len() > asked_max {
                return None;
            }
            let wait = wait.mul_f64(self.slowness()) + 3 * longest.unwrap_or(ROUND_TRIP_MAX);
            let replies =
                ask(&link, &unheard, WHAT_IS_OVERDUE, Class::Control, wire::encode(trials)).take_until(sleep(wait));
            let read = |(node, reply): (_, Result<Bytes, _>)| match reply {
                Ok(reply) => (node, wire::decode(&reply).ok()),
                // Release 0.7.0 keeps no such record.
                Err(CallError::NotServed) => (node, Some(Waits::default())),
                Err(_) => (node, None),
            };
            answers.extend(replies.map(read).collect::<Vec<_>>().await);
        }
        let halting = answers.values().flatten().filter(|it| it.is_halting).count();
        (2 * halting <= answers.values().flatten().count()).then_some(answers)
    }

    /// Whether this box has lately had polls to another segment go unanswered.
    pub fn has_had_unanswered(&self) -> bool {
        !self.unanswering_segments().is_empty()
    }

    /// Those to which they went, the latest first.
    pub fn unanswering_segments(&self) -> Vec<SegmentId> {
        let (overdue, grid) = (self.shared().endpoint().overdue(), self.grid());
        let unanswered = overdue.into_iter().filter(|&(_, node, why)| why == Overdue::Unanswered && self.is_up(node));
        unanswered.filter_map(|(_, node, _)| grid.segment_of(node)).unique().collect()
    }

    /// The least that a call to another segment has lately taken, if there has been any.
    pub fn round_trip(&self, segment: SegmentId) -> Option<Duration> {
        self.shared().endpoint().round_trip(segment)
    }

    /// The middle one of three fresh round trips to other segments, if any is up. It waits for less than a second.
    pub async fn time_far_round_trip(&self) -> Option<Duration> {
        let (grid, me) = (self.grid(), self.id());
        let is_far = |&node: &NodeId| grid.segment_of(node) != grid.segment_of(me) && self.is_up(node);
        let (far, wait) = (Vec::from_iter(grid.nodes().filter(is_far)), PING_WAIT_MAX.mul_f64(self.slowness()));
        let nth = |index: usize| far[(usize::from(me.0) + index * far.len() / PINGS) % far.len()];
        self.middle_time_of_pings((0..PINGS.min(far.len())).map(nth).collect(), wait).await
    }

    /// Whether most calls to other segments get no answer, while those to neighbours are prompt. `None` if that cannot be told.
    pub async fn fails_only_afar(&self) -> Option<bool> {
        let (grid, me, wait) = (self.grid(), self.id(), PING_WAIT_MAX.mul_f64(self.slowness()));
        let near = grid.nodes_on(grid.segment_of(me)?).filter(|&node| node != me && self.is_up(node)).take(PINGS);
        let near = self.middle_time_of_pings(near.collect(), wait);
        let (far, near) = tokio::join!(biased; self.time_far_round_trip(), near);
        Some(far? >= wait && near.unwrap_or_default() < wait / 8)
    }

    async fn middle_time_of_pings(&self, boxes: Vec<NodeId>, wait: Duration) -> Option<Duration> {
        let time = async |node| {
            let began = Instant::now();
            let answer = timeout(wait, self.call(node, PING, Class::Control, Bytes::new())).await;
            if matches!(answer, Ok(Ok(_))) { began.elapsed() } else { wait }
        };
        let mut times = join_all(Vec::from_iter(boxes.into_iter().map(time))).await;
        times.sort_unstable();
        times.get(times.len() / 2).copied()
    }
}

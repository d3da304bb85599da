//! Asks every box which of its messages to other segments have lately been overdue. That is real traffic, but for a few
//! empty calls on a route that has had too little to judge by.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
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
const TRIAL_TIME_MAX: Duration = Duration::from_secs(5);
const PINGS: usize = 3;
const PING_WAIT_MAX: Duration = Duration::from_millis(800);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Overdue {
    /// Its whole segment seems down from here. One of its boxes is named, and another by each of our neighbours.
    Unreached,
    /// Frames do not get through. A busy segment never looks like this.
    Unanswered,
    /// It has been on its way for seconds, for whatever reason.
    Unfinished,
}

pub(crate) fn serve(link: &Link) {
    let own = link.downgrade();
    link.serve_on_own_thread(WHAT_IS_OVERDUE, move |_, doubted| {
        own().inspect(|link| try_out(link, wire::decode(&doubted).unwrap_or_default()));
        let mut overdue = own().map(|link| link.shared().endpoint().overdue()).unwrap_or_default();
        overdue.truncate(NAMED_MAX);
        overdue.extend(own().iter().flat_map(unreached).take(NAMED_MAX));
        wire::encode(&overdue)
    });
}

/// The next question finds out whether these calls were overdue.
fn try_out(link: &Link, doubted: Vec<[SegmentId; 2]>) {
    let (grid, me) = (link.grid(), link.id());
    for [_, to] in doubted.into_iter().filter(|&[from, _]| grid.segment_of(me) == Some(from)) {
        let boxes = Vec::from_iter(grid.nodes_on(to).filter(|&node| link.is_up(node)));
        let called = Vec::from_iter(boxes.iter().cycle().skip(me.0.into()).take(PINGS).copied());
        tokio::spawn(timeout(TRIAL_TIME_MAX, link.multicall(&called, PING, Class::Control, Bytes::new()).count()));
    }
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
    /// What each box that is up has found overdue. A box whose answer is overdue itself has `None`. The boxes at the
    /// start of each `doubted` route then try it out.
    pub async fn ask_what_is_overdue(
        &self,
        doubted: &[[SegmentId; 2]],
    ) -> BTreeMap<NodeId, Option<Vec<(NodeId, Overdue)>>> {
        let (link, grid) = (self.whole(), self.grid());
        let mut answers = BTreeMap::from_iter(grid.nodes().filter(|&node| link.is_up(node)).map(|node| (node, None)));
        let longest = answers.keys().filter_map(|&node| self.round_trip(grid.segment_of(node)?)).max();
        for (wait, ask) in ANSWER_WAITS.into_iter().zip([Link::multicall_by_segment, Link::multicall]) {
            let unheard = Vec::from_iter(answers.iter().filter(|it| it.1.is_none()).map(|it| *it.0));
            let wait = wait.mul_f64(self.slowness()) + 3 * longest.unwrap_or(ROUND_TRIP_MAX);
            let replies =
                ask(&link, &unheard, WHAT_IS_OVERDUE, Class::Control, wire::encode(&doubted)).take_until(sleep(wait));
            let read = |(node, reply): (_, Result<Bytes, _>)| match reply {
                Ok(reply) => (node, wire::decode(&reply).ok()),
                // Release 0.7.0 keeps no such record.
                Err(CallError::NotServed) => (node, Some(Vec::new())),
                Err(_) => (node, None),
            };
            answers.extend(replies.map(read).collect::<Vec<_>>().await);
        }
        answers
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
        let time = async |index: usize| {
            let node = far[(usize::from(me.0) + index * far.len() / PINGS) % far.len()];
            let began = Instant::now();
            let answer = timeout(wait, self.call(node, PING, Class::Control, Bytes::new())).await;
            if matches!(answer, Ok(Ok(_))) { began.elapsed() } else { wait }
        };
        let mut times = join_all(Vec::from_iter((0..PINGS.min(far.len())).map(time))).await;
        times.sort_unstable();
        times.get(times.len() / 2).copied()
    }
}

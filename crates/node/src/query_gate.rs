//! Queries wait here, on the box that was asked, until the leader has room for them in the log.
//!
//! Each box asks for one query at a time, so the leader has at most a call from each, however many queries wait.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};
use xorcast_catalog::{Leadership, Submission};
use xorcast_model::{NodeId, wire};
use xorcast_net::Class;
use xorcast_schedule::is_first_schedule_pressed;

use crate::queries::Following;
use crate::services::ADMIT_QUERY;
use crate::{Error, Node, Result};

/// Of those whose clients wait. Two run, and the others are ready to.
const ATTACHED_MAX: usize = 4;
/// Admitted, and not yet in the log.
const TICKETS_MAX: usize = 4;
/// By then the log has refused the query, or its box is gone.
const TICKET_TIME: Duration = Duration::from_secs(1);
/// Between two admissions, from just before the first schedule's close until its result.
const PRESSED_INTERVAL: Duration = Duration::from_millis(500);
const CALL_TIME: Duration = Duration::from_secs(10);
const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// On one box. A query counts for its SQL and `QUERY_BYTES`.
const WAITING_BYTES_MAX: usize = 16 << 20;
const QUERY_BYTES: usize = 8 << 10;
/// Once the oldest has waited so long, the newest go first. Otherwise each would start just before its client gives up.
const OVERLOAD_WAIT: Duration = Duration::from_secs(5);
/// So that the oldest does not wait for ever.
const OLDEST_EVERY: usize = 4;

/// One box's queries. One of them has the turn.
#[derive(Default)]
pub(crate) struct Line(Mutex<Waiting>);

#[derive(Default)]
struct Waiting {
    queries: VecDeque<Waiter>,
    is_taken: bool,
    turns: usize,
}

struct Waiter {
    since: Instant,
    bytes: usize,
    wake: oneshot::Sender<Turn>,
}

/// Keep it until the log has answered.
pub(crate) struct Turn(Option<Arc<Line>>);

impl Line {
    async fn turn(self: &Arc<Self>, bytes: usize) -> Result<Turn> {
        let (wake, woken) = oneshot::channel();
        {
            let mut waiting = self.0.lock();
            if !std::mem::replace(&mut waiting.is_taken, true) {
                return Ok(Turn(Some(self.clone())));
            }
            waiting.queries.retain(|it| !it.wake.is_closed());
            if waiting.queries.iter().map(|it| it.bytes).sum::<usize>() + bytes > WAITING_BYTES_MAX {
                let count = waiting.queries.len();
                return Err(Error::unavailable(format!("{count} queries are waiting on this box: try again later")));
            }
            waiting.queries.push_back(Waiter { since: Instant::now(), bytes, wake });
        }
        woken.await.map_err(|_| Error::unavailable("this box is shutting down"))
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let Some(line) = self.0.take() else { return };
        let mut waiting = line.0.lock();
        waiting.queries.retain(|it| !it.wake.is_closed());
        waiting.turns += 1;
        let takes_newest = !waiting.turns.is_multiple_of(OLDEST_EVERY)
            && waiting.queries.front().is_some_and(|it| it.since.elapsed() > OVERLOAD_WAIT);
        while let Some(next) = if takes_newest { waiting.queries.pop_back() } else { waiting.queries.pop_front() } {
            match next.wake.send(Turn(Some(line.clone()))) {
                Ok(()) => return,
                Err(mut unwanted) => unwanted.0 = None,
            }
        }
        waiting.is_taken = false;
    }
}

/// A box has a line for each way of following, so that a query that needs no place waits behind none that does.
#[derive(Default)]
pub(crate) struct Lines {
    lines: [Arc<Line>; 2],
    /// On the leader: the jobs that wait for boxes, and so take no place.
    pub stuck_jobs: Mutex<BTreeSet<String>>,
}

impl Node {
    pub(crate) async fn admit_query(&self, submission: &Submission) -> Result<Turn> {
        let line = &self.query_lines.lines[usize::from(Following::Attached.fits(&submission.id))];
        let (turn, mut deadline) = (line.turn(QUERY_BYTES + submission.sql.len()).await?, self.deadline());
        loop {
            let leader = *self.catalog.leader().borrow();
            let ask = async {
                let call = self.link.call(leader?, ADMIT_QUERY, Class::Control, wire::encode(&submission.id));
                wire::decode::<Option<bool>>(&timeout(CALL_TIME * 2, call).await.ok()?.ok()?).ok()?
            };
            match ask.await {
                Some(true) => return Ok(turn),
                Some(false) => deadline = self.deadline(),
                None if Instant::now() < deadline => sleep(LOOK_INTERVAL).await,
                None => {
                    // Its error says why there is no leader.
                    self.catalog.position(self.deadline()).await?;
                    deadline = self.deadline();
                }
            }
        }
    }
}

/// The leader's side, for one term.
#[derive(Default)]
struct Gate {
    /// Boxes take turns, in each kind of line.
    turns: [tokio::sync::Mutex<()>; 2],
    /// By box and kind: the query, and when it was admitted.
    tickets: Mutex<BTreeMap<(NodeId, bool), (String, Instant)>>,
    admitted_at: Mutex<Option<Instant>>,
}

impl Gate {
    async fn admit(&self, node: &Node, mut lead: Leadership, from: NodeId, id: String) {
        let is_attached = Following::Attached.fits(&id);
        self.tickets.lock().remove(&(from, is_attached));
        let _turn = self.turns[usize::from(is_attached)].lock().await;
        while !self.has_room(node, &lead, is_attached) {
            _ = timeout(LOOK_INTERVAL, lead.changed()).await;
        }
        *self.admitted_at.lock() = Some(Instant::now());
        self.tickets.lock().insert((from, is_attached), (id, Instant::now()));
    }

    fn has_room(&self, node: &Node, lead: &Leadership, is_attached: bool) -> bool {
        let (mut tickets, now_unix_ms) = (self.tickets.lock(), node.best_unix_ms());
        let is_soon = self.admitted_at.lock().is_some_and(|at| at.elapsed() < PRESSED_INTERVAL);
        lead.state(|state| {
            tickets.retain(|_, (id, at)| at.elapsed() < TICKET_TIME && !state.has_job(id));
            // One whose client has not been heard from in this term does not run.
            let stuck = node.query_lines.stuck_jobs.lock();
            let is_wanted =
                |id: &str| Following::Attached.fits(id) && !stuck.contains(id) && !lead.interest.is_unclaimed(id);
            let attached = || state.running_jobs().filter(|job| is_wanted(&job.id)).count();
            tickets.len() < TICKETS_MAX
                && !(is_attached && attached() + tickets.keys().filter(|it| it.1).count() >= ATTACHED_MAX)
                && !(is_soon && is_first_schedule_pressed(state, now_unix_ms))
        })
    }
}

/// The answer is `None` from a box that does not lead, and `false` if there has been no room for a while.
pub(crate) fn serve(node: &Node) {
    let term = Arc::new(Mutex::new(None::<(Leadership, Arc<Gate>)>));
    let (own, current) = (node.clone(), term.clone());
    node.link.serve(ADMIT_QUERY, move |from, request| {
        let (node, term) = (own.clone(), current.lock().clone());
        async move {
            let admit = async {
                let ((lead, gate), id) = (term?, wire::decode(&request).ok()?);
                tokio::select! { biased;
                    () = lead.lost() => None,
                    waited = timeout(CALL_TIME, gate.admit(&node, lead.clone(), from, id)) => Some(waited.is_ok()),
                }
            };
            wire::encode(&admit.await)
        }
    });
    let catalog = node.catalog.clone();
    node.spawn(async move {
        loop {
            let lead = catalog.lead().await;
            *term.lock() = Some((lead.clone(), Arc::default()));
            lead.lost().await;
            *term.lock() = None;
        }
    });
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_long_line_serves_the_newest_first_forgets_those_that_left_and_has_a_limit() {
        for (wait, expected) in [(Duration::ZERO, [0, 1, 2, 3, 4]), (OVERLOAD_WAIT * 2, [4, 3, 2, 0, 1])] {
            let (line, order) = (Arc::new(Line::default()), Mutex::new(Vec::new()));
            let first = line.turn(1).await.unwrap();
            assert!(line.turn(WAITING_BYTES_MAX).now_or_never().is_none());
            let query = async |index| line.turn(1).await.map(|_turn| order.lock().push(index)).unwrap();
            let release = async {
                assert!(line.turn(WAITING_BYTES_MAX).await.is_err());
                sleep(wait).await;
                drop(first);
            };
            tokio::join!(biased; futures::future::join_all((0..5).map(query)), release);
            assert_eq!(*order.lock(), expected);
            assert!(line.turn(1).now_or_never().is_some());
        }
    }
}

//! A leader's link speaks for it whenever a heartbeat is overdue, and the voter's link hears it. So neither side takes
//! a busy box for a dead one, and voters need no patience for load.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use xorcast_model::NodeId;
use xorcast_net::Service;

use crate::context::Context;

const PULSE: Service = Service(18);
const FOLLOWS: Bytes = Bytes::from_static(&[1]);
/// In heartbeats.
const OVERDUE_AFTER: f64 = 1.4;
const ANSWER_WAIT: u32 = 8;
const NAP: Duration = Duration::from_millis(20);
/// A nap that takes longer was two thirds a stall.
const NAP_MAX: Duration = Duration::from_millis(60);
/// A box is frozen if its last naps have together ended so late. A starved one may have many short stalls, and no long one.
const FROZEN_LATENESS: Duration = Duration::from_millis(200);
const NAPS_JUDGED: usize = 12;
/// One that would take its place must do far better.
const TRIAL_NAPS: usize = 5;
const TRIAL_LATENESS_MAX: Duration = Duration::from_millis(60);

pub fn serve(context: &Arc<Context>) {
    let own = Arc::downgrade(context);
    context.link.serve_on_own_thread(PULSE, move |from, _| {
        if own.upgrade().is_some_and(|it| it.hear_pulse(from)) { FOLLOWS } else { Bytes::new() }
    });
}

#[derive(Clone, Default)]
pub struct Pulse(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    voters: Vec<NodeId>,
    /// Each one's next pulse.
    due_at: BTreeMap<NodeId, Instant>,
    answered_at: BTreeMap<NodeId, Instant>,
    naps: Naps,
    handed_over_at: Option<Instant>,
}

/// How late the last ones ended, newest first.
#[derive(Default)]
struct Naps(VecDeque<Duration>);

impl Naps {
    /// One long pause freezes no box.
    fn note(&mut self, took: Duration) {
        self.0.truncate(NAPS_JUDGED - 1);
        self.0.push_front(took.min(NAP_MAX).saturating_sub(NAP));
    }

    fn are_frozen(&self) -> bool {
        self.0.iter().sum::<Duration>() >= FROZEN_LATENESS
    }
}

impl Pulse {
    pub fn set_voters(&self, voters: Vec<NodeId>) {
        self.0.lock().voters = voters;
    }

    pub fn note_call(&self, node: NodeId, sent_at: Instant, heartbeat: Duration) {
        let due_at = sent_at + heartbeat.mul_f64(OVERDUE_AFTER);
        self.0.lock().due_at.entry(node).and_modify(|it| *it = due_at.max(*it)).or_insert(due_at);
    }

    pub fn note_answer(&self, node: NodeId) {
        self.0.lock().answered_at.insert(node, Instant::now());
    }

    /// Raft's heartbeats stop then. The pulse goes on, so that no other voter gets in the successor's way.
    pub fn note_hand_over(&self) {
        self.0.lock().handed_over_at.get_or_insert_with(Instant::now);
    }

    pub fn hand_over_age(&self) -> Option<Duration> {
        self.0.lock().handed_over_at.map(|at| at.elapsed())
    }

    pub fn is_frozen(&self) -> bool {
        self.0.lock().naps.are_frozen()
    }

    /// In the last quarter of a second that it ran as leader.
    pub fn has_stalled(&self) -> bool {
        self.0.lock().naps.0.contains(&(NAP_MAX - NAP))
    }

    /// Since most voters answered.
    pub fn age(&self, me: NodeId) -> Duration {
        let state = self.0.lock();
        let age =
            |node| if node == me { Some(Duration::ZERO) } else { state.answered_at.get(&node).map(Instant::elapsed) };
        let mut ages = Vec::from_iter(state.voters.iter().filter_map(|&node| age(node)));
        ages.sort_unstable();
        ages.get(state.voters.len() / 2).copied().unwrap_or(Duration::MAX)
    }

    /// For one term.
    pub async fn beat(&self, context: &Context) -> ! {
        *self.0.lock() = State::default();
        let (pulse, link, heartbeat) = (self.clone(), context.link.clone(), context.pace.heartbeat);
        let version = context.version.subscribe();
        let beat = async move {
            let _vigil = xorcast_model::precedence::Vigil::keep();
            let mut calls = FuturesUnordered::new();
            loop {
                let mut nap = std::pin::pin!(take_a_nap());
                let took = loop {
                    tokio::select! { biased;
                        took = &mut nap => break took,
                        Some((node, answer)) = calls.next() => if answer == Ok(Ok(FOLLOWS)) { pulse.note_answer(node) },
                    }
                };
                for node in pulse.take_overdue(took, heartbeat) {
                    if node != link.id() && link.is_up(node) {
                        let call =
                            link.call(node, PULSE, crate::version::class_of_consensus(*version.borrow()), Bytes::new());
                        calls.push(async move { (node, timeout(heartbeat * ANSWER_WAIT, call).await) });
                    }
                }
            }
        };
        context.link.on_own_thread(beat).await
    }

    fn take_overdue(&self, nap: Duration, heartbeat: Duration) -> Vec<NodeId> {
        let (State { voters, due_at, naps, .. }, now) = (&mut *self.0.lock(), Instant::now());
        naps.note(nap);
        let is_overdue = |node: &NodeId| {
            let at = due_at.entry(*node).or_insert(now + heartbeat.mul_f64(OVERDUE_AFTER));
            let is_overdue = now >= *at;
            *at = if is_overdue { now + heartbeat - NAP / 2 } else { *at };
            is_overdue
        };
        voters.iter().copied().filter(is_overdue).collect()
    }
}

async fn take_a_nap() -> Duration {
    let began = Instant::now();
    sleep(NAP).await;
    began.elapsed()
}

pub async fn naps_on_time() -> bool {
    take_a_nap().await <= NAP_MAX
}

/// Whether this box's link has none of the stalls that would make a leader frozen.
pub async fn runs_on_time(context: &Context) -> bool {
    let naps = futures::stream::iter(0..TRIAL_NAPS).then(|_| take_a_nap()).collect::<Vec<_>>();
    let naps = context.link.on_own_thread(naps).await;
    let lateness: Duration = naps.iter().map(|it| it.saturating_sub(NAP)).sum();
    lateness <= TRIAL_LATENESS_MAX && naps.iter().all(|&it| it <= NAP_MAX) && !context.link.is_starved()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn freezes(pattern_ms: &[u64]) -> bool {
        let mut naps = Naps::default();
        pattern_ms.iter().cycle().take(100).any(|&ms| {
            naps.note(Duration::from_millis(ms));
            naps.are_frozen()
        })
    }

    #[test]
    fn a_box_that_runs_a_third_of_the_time_is_frozen_however_short_its_stalls() {
        assert!(freezes(&[50]) && freezes(&[20, 80]) && freezes(&[200]));
        assert!(!freezes(&[25, 35]) && !freezes(&[&[21; 11][..], &[5_000]].concat()));
    }
}

//! A leader's link speaks for it whenever a heartbeat is overdue, and the voter's link hears it. So neither side takes
//! a busy box for a dead one, and voters need no patience for load.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use xorcast_model::NodeId;
use xorcast_net::Service;

use super::rest::{Rest, Wakefulness};
use crate::context::Context;

const PULSE: Service = Service(18);
const FOLLOWS: Bytes = Bytes::from_static(&[1]);
/// In heartbeats.
const OVERDUE_AFTER: f64 = 1.4;
const ANSWER_WAIT: u32 = 8;
const NAP: Duration = Duration::from_millis(20);
/// A nap that takes longer was two thirds a stall.
const NAP_MAX: Duration = Duration::from_millis(60);
const STALLS_OF_A_FROZEN_BOX: u32 = 5;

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
    stalls_in_a_row: u32,
    handed_over_at: Option<Instant>,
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
        self.0.lock().stalls_in_a_row >= STALLS_OF_A_FROZEN_BOX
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
    pub async fn beat(&self, context: &Context, rest: &Rest) -> ! {
        *self.0.lock() = State::default();
        let mut state = rest.state.subscribe();
        loop {
            tokio::select! { biased;
                _ = state.wait_for(|it| *it == Wakefulness::Resting).map(drop) => {}
                never = self.beat_while_awake(context) => never,
            }
            state.wait_for(|it| *it != Wakefulness::Resting).map(drop).await;
            self.0.lock().due_at.clear();
        }
    }

    async fn beat_while_awake(&self, context: &Context) -> ! {
        let (pulse, link, heartbeat) = (self.clone(), context.link.clone(), context.pace.heartbeat);
        let version = context.version.subscribe();
        let beat = async move {
            let _vigil = xorcast_model::precedence::Vigil::keep();
            let mut calls = FuturesUnordered::new();
            loop {
                let mut nap = std::pin::pin!(naps_on_time());
                let is_on_time = loop {
                    tokio::select! { biased;
                        is_on_time = &mut nap => break is_on_time,
                        Some((node, answer)) = calls.next() => if answer == Ok(Ok(FOLLOWS)) { pulse.note_answer(node) },
                    }
                };
                for node in pulse.take_overdue(is_on_time, heartbeat) {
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

    fn take_overdue(&self, is_on_time: bool, heartbeat: Duration) -> Vec<NodeId> {
        let (State { voters, due_at, stalls_in_a_row, .. }, now) = (&mut *self.0.lock(), Instant::now());
        *stalls_in_a_row = if is_on_time { 0 } else { stalls_in_a_row.saturating_add(1) };
        let is_overdue = |node: &NodeId| {
            let at = due_at.entry(*node).or_insert(now + heartbeat.mul_f64(OVERDUE_AFTER));
            let is_overdue = now >= *at;
            *at = if is_overdue { now + heartbeat - NAP / 2 } else { *at };
            is_overdue
        };
        voters.iter().copied().filter(is_overdue).collect()
    }
}

pub async fn naps_on_time() -> bool {
    let began = Instant::now();
    sleep(NAP).await;
    began.elapsed() <= NAP_MAX
}

/// Whether this box's link has none of the stalls that would make a leader frozen.
pub async fn runs_on_time(context: &Context) -> bool {
    let naps = futures::stream::iter(0..STALLS_OF_A_FROZEN_BOX).all(|_| naps_on_time());
    context.link.on_own_thread(naps).await && !context.link.is_starved()
}

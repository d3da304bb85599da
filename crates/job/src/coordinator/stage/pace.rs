//! Times the tasks: which of them lag their peers, and which have been silent for too long. These are only guesses.

use std::collections::BTreeMap;
use std::time::Duration;

use xorcast_model::NodeId;
use xorcast_net::{Cohort, Incarnation, Tolerance};

use super::machine::Peers;
use crate::coordinator::ledger::{Running, TaskId};

/// Many late tasks are more likely waiting for one faulty source than slow themselves.
const FOR_MANY: Tolerance = Tolerance { awaited_percent: 50, factor: 6.0, grace: Duration::from_millis(2_400) };
const FOR_FEW: Tolerance = Tolerance { awaited_percent: 20, factor: 1.5, grace: Duration::from_millis(800) };
/// In an idle cell a hedge costs nothing, so it is made sooner.
const FOR_MANY_IF_IDLE: Tolerance = Tolerance { factor: 3.75, grace: Duration::from_millis(750), ..FOR_MANY };
const FOR_FEW_IF_IDLE: Tolerance = Tolerance { factor: 1.1, grace: Duration::from_millis(250), ..FOR_FEW };
/// With no peer to compare with, a task is late after this, beyond the time for its bytes.
const LONE_GRACE: Duration = Duration::from_secs(3);
const PEERS_MIN: usize = 3;
/// Each hedge of a bucket multiplies the time allowed, so work that is slow everywhere still ends.
const BACK_OFF: u32 = 3;
/// A task that has not reported for this long is asked whether it still exists.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Pace {
    running: BTreeMap<TaskId, Task>,
    waves: BTreeMap<u32, Wave>,
}

struct Task {
    bytes: u64,
    /// Of its box, when it began or was last probed.
    incarnation: Option<Incarnation>,
    probed_at: Duration,
}

#[derive(Default)]
struct Wave {
    /// Only a task's own speed counts from then on.
    closed_at: Option<Duration>,
    tasks: Cohort,
}

impl Pace {
    pub fn start(&mut self, id: TaskId, bytes: u64, incarnation: Option<Incarnation>) {
        self.running.insert(id, Task { bytes, incarnation, probed_at: Duration::ZERO });
        self.waves.entry(id.wave).or_default().tasks.join();
    }

    pub fn close_wave(&mut self, wave: u32, now: Duration) {
        self.waves.entry(wave).or_default().closed_at = Some(now);
    }

    pub fn finish(&mut self, id: TaskId, now: Duration) {
        if let Some((task, wave)) = self.running.remove(&id).zip(self.waves.get_mut(&id.wave)) {
            wave.tasks.finish(now - wave.closed_at.unwrap_or(now), task.bytes);
        }
    }

    /// The task will give no result, and says nothing about the others.
    pub fn forget(&mut self, id: TaskId) {
        if let Some((_, wave)) = self.running.remove(&id).zip(self.waves.get_mut(&id.wave)) {
            wave.tasks.leave();
        }
    }

    /// `hedges` gives how often the task's buckets have been hedged before.
    pub fn is_late(
        &self,
        task: &Running,
        is_idle: bool,
        hedges: impl Fn() -> u32,
        now: Duration,
        peers: &impl Peers,
    ) -> bool {
        let Wave { closed_at: Some(closed_at), tasks } = &self.waves[&task.id.wave] else { return false };
        let [for_many, mut for_few] = if is_idle { [FOR_MANY_IF_IDLE, FOR_FEW_IF_IDLE] } else { [FOR_MANY, FOR_FEW] };
        // One is few, however small the wave.
        for_few.awaited_percent = for_few.awaited_percent.max(100_usize.div_ceil(tasks.size()));
        let by_peers = |bytes| tasks.allowance(bytes, &[for_many, for_few]);
        let alone = || LONE_GRACE + peers.transfer_time(task.id.node, task.bytes) * 2;
        let allowance = match by_peers(task.bytes).zip(by_peers(0)) {
            // Next to much smaller tasks, whose time is mostly fixed cost, the ratio of sizes says little.
            Some((scaled, unscaled)) => Some(scaled.min(unscaled + alone())),
            None => (tasks.size() < PEERS_MIN).then(alone),
        };
        let straggles = tasks.has_few_left() && !peers.keeps_pace(task.id.node) && hedges() == 0;
        let lag = now - *closed_at;
        straggles || allowance.is_some_and(|it| lag > it && lag > it * BACK_OFF.pow(hedges().min(12)))
    }

    /// Those with the last few tasks of a wave.
    pub fn last_boxes(&self) -> impl Iterator<Item = NodeId> {
        let is_last = |wave: &Wave| wave.closed_at.is_some() && wave.tasks.has_few_left();
        self.running.keys().filter(move |id| is_last(&self.waves[&id.wave])).map(|id| id.node)
    }

    /// A probe finds a task that was lost with a restart, or whose report was.
    pub fn due_probes(&mut self, now: Duration, peers: &impl Peers) -> Vec<TaskId> {
        let mut due = Vec::new();
        for (&id, task) in &mut self.running {
            let Some(closed_at) = self.waves[&id.wave].closed_at.filter(|_| peers.is_up(id.node)) else { continue };
            // A box can be back before anyone has found it down.
            let incarnation = peers.incarnation(id.node);
            if incarnation != task.incarnation || now - closed_at.max(task.probed_at) >= PROBE_INTERVAL {
                (task.incarnation, task.probed_at) = (incarnation, now);
                due.push(id);
            }
        }
        due
    }
}

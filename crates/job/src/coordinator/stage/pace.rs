//! Times the tasks: which of them lag their peers, and which have been silent for too long. These are only guesses.

use std::collections::BTreeMap;
use std::time::Duration;

use xorcast_net::Incarnation;

use super::machine::Peers;
use crate::coordinator::ledger::{Running, TaskId};

/// A task is late when it has taken so many times as long as its peers for its size, and this much more.
const LATENESS: (f64, Duration) = (2.0, Duration::from_millis(800));
/// In an idle cell a second copy costs nothing, so it is made sooner.
const IDLE_LATENESS: (f64, Duration) = (1.25, Duration::from_millis(250));
/// With no finished peer to compare with, a task is late after this, beyond its bytes at the slowest speed.
const LONE_LATENESS: Duration = Duration::from_secs(3);
const SLOWEST_BYTES_PER_S: f64 = 500e3;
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
    tasks: usize,
    /// The time from the close to its report, and its bytes, for each finished task.
    finished: Vec<(Duration, u64)>,
}

impl Pace {
    pub fn start(&mut self, id: TaskId, bytes: u64, incarnation: Option<Incarnation>) {
        self.running.insert(id, Task { bytes, incarnation, probed_at: Duration::ZERO });
        self.waves.entry(id.wave).or_default().tasks += 1;
    }

    pub fn close_wave(&mut self, wave: u32, now: Duration) {
        self.waves.entry(wave).or_default().closed_at = Some(now);
    }

    pub fn finish(&mut self, id: TaskId, now: Duration) {
        if let Some((task, wave)) = self.running.remove(&id).zip(self.waves.get_mut(&id.wave)) {
            wave.finished.push((now - wave.closed_at.unwrap_or(now), task.bytes));
        }
    }

    /// The task will give no result, and says nothing about the others.
    pub fn forget(&mut self, id: TaskId) {
        if let Some((_, wave)) = self.running.remove(&id).zip(self.waves.get_mut(&id.wave)) {
            wave.tasks -= 1;
        }
    }

    pub fn is_late(&self, task: &Running, is_idle: bool, hedges: impl Fn() -> u32, now: Duration) -> bool {
        let (wave, lateness) = (&self.waves[&task.id.wave], if is_idle { IDLE_LATENESS } else { LATENESS });
        let lag = now - wave.closed_at.unwrap_or(now);
        lag > lateness.1
            && wave.allowance(task.bytes, lateness).is_some_and(|it| lag > it * BACK_OFF.pow(hedges().min(12)))
    }

    /// A probe finds a task that was lost with a restart, or whose report was.
    pub fn due_probes(&mut self, now: Duration, peers: &impl Peers) -> Vec<TaskId> {
        let mut due = Vec::new();
        for (&id, task) in &mut self.running {
            let Some(closed_at) = self.waves[&id.wave].closed_at else { continue };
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

impl Wave {
    /// `None` while most of the tasks are unfinished: then the work is slow, not the box.
    fn allowance(&self, bytes: u64, (factor, grace): (f64, Duration)) -> Option<Duration> {
        const PEERS_MIN: usize = 3;
        if self.finished.len() * 2 >= self.tasks {
            let lag = median(self.finished.iter().map(|&(lag, _)| lag))?;
            let peer_bytes = median(self.finished.iter().map(|&(_, bytes)| bytes))?;
            let by_peers = lag.mul_f64(factor * (bytes as f64 / peer_bytes.max(1) as f64).max(1.0)) + grace;
            // Next to much smaller tasks, whose time is mostly fixed cost, the ratio says little.
            let allowance = by_peers.min(lag * 2 + lone_allowance(bytes));
            // Many late tasks are more likely waiting for one faulty source than slow themselves.
            let unfinished = self.tasks - self.finished.len();
            return Some(if unfinished > 1 && unfinished * 5 > self.tasks { allowance * 3 } else { allowance });
        }
        (self.tasks < PEERS_MIN).then(|| lone_allowance(bytes))
    }
}

fn lone_allowance(bytes: u64) -> Duration {
    LONE_LATENESS + Duration::from_secs_f64(bytes as f64 / SLOWEST_BYTES_PER_S)
}

fn median<T: Ord>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    let middle = values.len() / 2;
    values.into_iter().nth(middle)
}

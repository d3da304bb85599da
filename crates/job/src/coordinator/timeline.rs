//! The figures and the timeline of one attempt.

use tokio::time::Instant;
use xorcast_model::{Digest, Grid, JobStats, NodeId, TimelineEvent};

use super::registry::{Phase, Registry};
use crate::protocol::{Load, Mishap, TaskTraffic};

/// The timeline goes into the log with the commit.
const EVENTS_MAX: usize = 280;
/// The rest is kept for what went wrong.
const ROUTINE_EVENTS_MAX: usize = 200;

pub struct Timeline<'a> {
    registry: &'a Registry,
    job: Digest,
    pub began: Instant,
    phase: (Phase, Instant),
    stats: JobStats,
}

impl<'a> Timeline<'a> {
    pub fn begin(registry: &'a Registry, job: Digest) -> Self {
        let began = Instant::now();
        registry.set_phase(job, Some(Phase::Plan));
        Self { registry, job, began, phase: (Phase::Plan, began), stats: JobStats::default() }
    }

    pub fn enter(&mut self, phase: Phase) {
        if phase != self.phase.0 {
            self.charge_phase(phase);
            self.registry.set_phase(self.job, Some(phase));
            self.note(phase.name(), Vec::new(), String::new());
        }
    }

    pub fn note(&mut self, kind: &str, nodes: Vec<NodeId>, detail: String) {
        let at_s = self.began.elapsed().as_secs_f64();
        tracing::info!(job = %self.job, at_s, kind, ?nodes, detail);
        let is_routine = kind.starts_with("wave") && nodes.is_empty();
        if self.stats.timeline.len() < if is_routine { ROUTINE_EVENTS_MAX } else { EVENTS_MAX } {
            self.stats.timeline.push(TimelineEvent { at_s, kind: kind.to_owned(), nodes, detail });
        }
    }

    /// `moved` is the count to which stand-ins are added.
    pub fn note_mishaps(&mut self, grid: &Grid, mishaps: Vec<Mishap>, moved: &str) {
        for mishap in mishaps {
            match mishap {
                Mishap::StandIn { owner, node } => {
                    self.count(moved, 1);
                    self.note("straggler", vec![owner], format!("{} stands in", grid.name(node)));
                }
                Mishap::Failed { node, reason } => self.note("task_failed", vec![node], reason),
            }
        }
    }

    pub fn add_bytes(&mut self, name: &str, bytes: u64) {
        *self.stats.bytes.entry(name.to_owned()).or_default() += bytes;
    }

    /// Of its own waves so far. Repairs count as sent, since a plain shuffle would not have needed them.
    fn load(&self) -> Load {
        Load {
            sent_bytes: self.bytes("shuffle_sent") + self.bytes("repaired"),
            delivered_bytes: self.bytes("shuffle_delivered"),
        }
    }

    /// The rounds that came before the job, and their waves.
    pub fn add_rounds(&mut self, rounds: u32, load: Load) {
        self.count_at_least("rounds", rounds.into());
        self.add_bytes("rounds_sent", load.sent_bytes);
        self.add_bytes("rounds_delivered", load.delivered_bytes);
    }

    fn bytes(&self, name: &str) -> u64 {
        self.stats.bytes.get(name).copied().unwrap_or(0)
    }

    pub fn add_tasks(&mut self, tasks: u64, traffic: &TaskTraffic) {
        self.count("tasks", tasks);
        self.count("streams_rejected", traffic.streams_rejected);
        self.add_bytes("held", traffic.held);
        self.add_bytes("decoded", traffic.decoded);
        self.add_bytes("repaired", traffic.repaired);
        self.add_bytes("pulled_in_cell", traffic.pulled_in_cell);
        self.add_bytes("cross_segment", traffic.pulled_across);
        self.add_bytes("rebuilt", traffic.rebuilt);
    }

    pub fn count(&mut self, name: &str, count: u64) {
        *self.stats.counts.entry(name.to_owned()).or_default() += count;
    }

    pub fn count_at_least(&mut self, name: &str, count: u64) {
        if count > self.stats.counts.get(name).copied().unwrap_or(0) {
            self.stats.counts.insert(name.to_owned(), count);
        }
    }

    pub fn end(mut self) -> JobStats {
        self.charge_phase(self.phase.0);
        let delivered = self.bytes("shuffle_delivered") + self.bytes("rounds_delivered");
        if delivered > 0 {
            self.add_bytes("xor_saved", delivered.saturating_sub(self.load().sent_bytes + self.bytes("rounds_sent")));
        }
        std::mem::take(&mut self.stats)
    }

    fn charge_phase(&mut self, next: Phase) {
        let (phase, since) = std::mem::replace(&mut self.phase, (next, Instant::now()));
        *self.stats.seconds.entry(phase.name().to_owned()).or_default() += since.elapsed().as_secs_f64();
    }
}

impl Drop for Timeline<'_> {
    fn drop(&mut self) {
        self.registry.set_phase(self.job, None);
    }
}

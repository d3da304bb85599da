//! Runs the parts of a grid on a thread each. No frame reaches another segment within a step, so the parts swap their frames
//! once in each step, and a seed still fixes everything.

use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use tokio::time::{Instant, sleep};
use xorcast_model::SegmentId;
use xorcast_net::sim::{Crossing, Network};

pub struct Lockstep {
    pub parts: usize,
    step: Duration,
    gate: Mutex<Gate>,
    opened: Condvar,
}

#[derive(Default)]
struct Gate {
    steps: u64,
    waiting: usize,
    is_closed: bool,
    /// By sender.
    posted: Vec<Vec<Crossing>>,
    /// By receiver, from the step before.
    sorted: Vec<Vec<Crossing>>,
}

/// What one part tells the others. They all see it from the same moment on, however their threads run.
#[derive(Clone)]
pub struct News<T> {
    pub at: Duration,
    pub what: T,
}

impl Lockstep {
    pub fn new(parts: usize, least_delay_between_segments: Duration) -> Self {
        let step = least_delay_between_segments.max(Duration::from_millis(1));
        let gate = Gate { posted: vec![Vec::new(); parts], sorted: vec![Vec::new(); parts], ..Gate::default() };
        Self { parts, step, gate: gate.into(), opened: Condvar::new() }
    }

    pub fn part_of(&self, segment: SegmentId) -> usize {
        usize::from(segment.0) % self.parts
    }

    /// A part can be almost this far ahead of another.
    pub fn news_delay(&self) -> Duration {
        2 * self.step
    }

    /// Returns once any part has ended.
    pub async fn keep_step(&self, part: usize, network: &Network) {
        if self.parts == 1 {
            return std::future::pending().await;
        }
        let mut due = Instant::now();
        while let Some(arrivals) = self.swap(part, network.take_departures()) {
            network.admit(arrivals);
            due += self.step;
            sleep(due - Instant::now()).await;
        }
    }

    fn swap(&self, part: usize, departures: Vec<Crossing>) -> Option<Vec<Crossing>> {
        let mut gate = self.gate.lock();
        let step = gate.steps;
        gate.posted[part] = departures;
        gate.waiting += 1;
        if gate.waiting == self.parts {
            let Gate { posted, sorted, .. } = &mut *gate;
            posted.iter_mut().flat_map(std::mem::take).for_each(|it| sorted[self.part_of(it.to_segment)].push(it));
            (gate.steps, gate.waiting) = (step + 1, 0);
            self.opened.notify_all();
        }
        self.opened.wait_while(&mut gate, |gate| gate.steps == step && !gate.is_closed);
        (gate.steps > step).then(|| std::mem::take(&mut gate.sorted[part]))
    }

    pub fn end(&self) {
        self.gate.lock().is_closed = true;
        self.opened.notify_all();
    }
}

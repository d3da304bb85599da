//! For a wire that gives us less than our share: the boxes book more time for each byte, until its queue is short.

use super::calendar::Micros;

const STEERING_INTERVAL: Micros = 100_000;
/// Above what the calendar's own bursts cause, and well below a queue of 50 ms.
const DELAY_TARGET: Micros = 15_000;
const DELAY_MAX: Micros = 55_000;
const FACTOR_MAX: f64 = 10.0;

pub struct Stretch {
    factor: f64,
    /// The least of an interval, since a busy processor only ever adds to the delay.
    least_delay: Micros,
    /// What it was in the interval before.
    last_delay: Micros,
    empty_intervals: u8,
    steered_at: Micros,
}

impl Default for Stretch {
    fn default() -> Self {
        Self { factor: 1.0, least_delay: 0, last_delay: 0, empty_intervals: 0, steered_at: 0 }
    }
}

impl Stretch {
    pub fn factor(&self) -> f64 {
        self.factor
    }

    pub fn observe(&mut self, now: Micros, delay: Micros) {
        self.least_delay = self.least_delay.min(delay);
        let elapsed = now - self.steered_at;
        if elapsed >= STEERING_INTERVAL {
            // After a gap there is too little to go by.
            if elapsed < 2 * STEERING_INTERVAL {
                // The growth of the queue says how much too fast we are, and its length how much there is to drain.
                let delay = self.least_delay.min(DELAY_MAX);
                let (growth, excess) = ((delay - self.last_delay) as f64, (delay - DELAY_TARGET) as f64);
                if excess > 0.0 || self.factor > 1.0 {
                    // A queue that is full, or stays empty, hides how far off we are.
                    self.empty_intervals =
                        if delay < DELAY_TARGET / 4 { self.empty_intervals.saturating_add(1) } else { 0 };
                    let urgency = if delay > 2 * DELAY_TARGET || self.empty_intervals > 2 { 0.7 } else { 0.2 };
                    let correction = (0.7 * growth + urgency * excess) / STEERING_INTERVAL as f64;
                    self.factor = (self.factor * (1.0 + correction)).clamp(1.0, FACTOR_MAX);
                }
                self.last_delay = delay;
            }
            (self.least_delay, self.steered_at) = (Micros::MAX, now);
        }
    }
}

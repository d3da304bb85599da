//! For a wire that gives us less than our share: the boxes book more time for each byte, until its queue is short.
//!
//! This is a proportional-integral controller on the delay of claims. It does nothing while the wire keeps up.

use super::calendar::Micros;

/// Above what the calendar's own bursts cause, and well below a queue of 50 ms.
const DELAY_TARGET: Micros = 15_000;
const DELAY_MAX: Micros = 55_000;
/// A delay this far above the target halves our rate at once.
const PROPORTIONAL_SPAN: f64 = 80_000.0;
/// An error that lasts this long has as much effect again, for good.
const INTEGRAL_TIME: f64 = 400_000.0;
/// A longer gap between measurements is idleness.
const STEP_MAX: Micros = 50_000;
const FACTOR_MAX: f64 = 10.0;

#[derive(Default)]
pub struct Stretch {
    /// The least of these counts, since a busy processor only ever adds to a delay.
    delays: [Micros; 4],
    observed_at: Micros,
    /// The logarithm of the lasting part of the factor.
    integral: f64,
}

impl Stretch {
    fn error(&self) -> f64 {
        (self.delays.into_iter().fold(DELAY_MAX, Micros::min) - DELAY_TARGET) as f64 / PROPORTIONAL_SPAN
    }

    pub fn factor(&self) -> f64 {
        (self.integral.exp() * (1.0 + self.error())).max(1.0)
    }

    pub fn observe(&mut self, now: Micros, delay: Micros) {
        self.delays.rotate_left(1);
        self.delays[0] = delay;
        let step = (now - std::mem::replace(&mut self.observed_at, now)).min(STEP_MAX);
        self.integral = (self.integral + self.error() * step as f64 / INTEGRAL_TIME).clamp(0.0, FACTOR_MAX.ln());
    }
}

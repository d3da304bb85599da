//! For a wire that gives us less than our share: the boxes book more time for each byte, until its queue is short.
//!
//! This is a proportional-integral controller on the delay of claims. It does nothing while the wire keeps up.
//!
//! A longer path looks just like a queue, but only a queue drains. So when a delay will not go, the boxes, which all see
//! it at once, leave their slots unused for a moment. What is left of the delay then belongs to the path.

use super::calendar::Micros;

/// Above what the calendar's own bursts cause, and well below a queue of 50 ms.
const DELAY_TARGET: Micros = 15_000;
const EXCESS_MAX: Micros = 40_000;
/// A delay this far above the target halves our rate at once.
const PROPORTIONAL_SPAN: f64 = 80_000.0;
/// An error that lasts this long has as much effect again, for good.
const INTEGRAL_TIME: f64 = 400_000.0;
/// Beyond this the queue may be full, and so hide how far we are over. The lasting part then grows twice as fast.
const LONG_DELAY: Micros = 35_000;
/// A longer gap between measurements is idleness.
const STEP_MAX: Micros = 50_000;
const FACTOR_MAX: f64 = 10.0;
/// A passing queue leaves less.
const SLOW_WIRE_FACTOR: f64 = 1.15;
/// The queue is drained once the delay has been above its target for this long.
const DRAIN_AFTER: Micros = 300_000;
const DRAIN_TIME_MAX: Micros = 150_000;
/// After a queue has drained, the controller is left alone to learn the wire's rate.
const LEARNING_TIME: Micros = 2_000_000;

#[derive(Default)]
pub struct Stretch {
    /// The least of these counts, since a busy processor only ever adds to a delay.
    delays: [Micros; 4],
    observed_at: Micros,
    /// The logarithm of the lasting part of the factor.
    integral: f64,
    /// For how long the delay has been above its target, and the integral before that.
    excess: Option<(Micros, f64)>,
    /// When a delay last turned out to be a queue.
    drained_at: Option<Micros>,
}

impl Stretch {
    fn delay(&self) -> Micros {
        self.delays.into_iter().fold(Micros::MAX, Micros::min)
    }

    fn error(&self) -> f64 {
        (self.delay() - DELAY_TARGET).min(EXCESS_MAX) as f64 / PROPORTIONAL_SPAN
    }

    /// As last seen, if that was lately.
    pub fn queue(&self, now: Micros) -> Micros {
        if now < self.observed_at + 4 * STEP_MAX { self.delay().min(DELAY_TARGET + EXCESS_MAX) } else { 0 }
    }

    pub fn factor(&self) -> f64 {
        let lasting = if self.integral == 0.0 { 1.0 } else { self.integral.exp() };
        (lasting * (1.0 + self.error())).max(1.0)
    }

    pub fn is_wire_slow(&self) -> bool {
        self.integral > SLOW_WIRE_FACTOR.ln()
    }

    pub fn is_draining(&self, now: Micros) -> bool {
        self.excess.is_some_and(|(lasted, _)| lasted >= DRAIN_AFTER) && now < self.observed_at + 2 * STEP_MAX
    }

    /// Returns by how much the path has turned out to be longer.
    pub fn observe(&mut self, now: Micros, delay: Micros) -> Option<Micros> {
        self.delays.rotate_left(1);
        self.delays[0] = delay;
        let step = (now - std::mem::replace(&mut self.observed_at, now)).clamp(0, STEP_MAX);
        let (lasted, integral_before) = self.excess.unwrap_or((0, self.integral));
        let haste = if self.delay() > LONG_DELAY { 2.0 } else { 1.0 };
        self.integral =
            (self.integral + haste * self.error() * step as f64 / INTEGRAL_TIME).clamp(0.0, FACTOR_MAX.ln());
        if lasted >= DRAIN_AFTER && self.error() <= 0.0 {
            self.drained_at = Some(now);
        }
        let is_learning = self.drained_at.is_some_and(|at| now < at + LEARNING_TIME);
        self.excess = (self.error() > 0.0 && !is_learning).then_some((lasted + step, integral_before));
        if self.excess.is_none() || lasted < DRAIN_AFTER + DRAIN_TIME_MAX {
            return None;
        }
        let lengthening = self.delay();
        *self = Self { observed_at: now, integral: integral_before, ..Self::default() };
        Some(lengthening)
    }
}

//! Decides when a voter gives up on its leader, or on the candidate that it voted for. It reads no clock.
//!
//! A voter waits a little longer than the longest silence of that box which it has lately seen end well. So it is quick on a
//! sound link, and patient where frames get lost. Load teaches it nothing, since a busy leader's [`super::pulse`] ends the
//! silence. Nor is waiting for its own disk silence.

use std::time::Duration;

use tokio::time::Instant;
use xorcast_model::NodeId;

/// In heartbeats. Two in a row may be lost.
const PATIENCE_MIN: f64 = 3.5;
/// The link finds a box down in about this time. On a thin link that is sooner, so its word is waited for.
const LINK_VERDICT: Duration = Duration::from_millis(600);
const PATIENCE_IF_THIN: f64 = 20.0;
/// A leader that needs more is behind a link that fails.
const PATIENCE_MAX: f64 = 10.0;
/// A shorter silence that a pulse ends is the mere wait for that.
const WAIT_FOR_A_PULSE: f64 = 2.8;
/// A silence is remembered for one or two of these.
const MEMORY: Duration = Duration::from_secs(30);
/// A leader that has sent nothing but pulses for so long is not busy, but stuck.
pub const BUSY_MAX: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub struct Silence {
    heartbeat: Duration,
    last: Option<NodeId>,
    since: Instant,
    requests_open: usize,
    requested_at: Instant,
    /// The box that it waited for has said that it neither leads nor stands.
    is_released: bool,
    /// Its last request said that it rests.
    is_resting: bool,
    /// In the previous period of `MEMORY`, and in the present one.
    longest: [Duration; 2],
    period_began: Instant,
}

impl Silence {
    pub fn new(heartbeat: Duration, now: Instant) -> Self {
        let (requests_open, is_released, longest) = Default::default();
        Self {
            heartbeat,
            last: None,
            since: now,
            requests_open,
            requested_at: now,
            is_released,
            is_resting: false,
            longest,
            period_began: now,
        }
    }

    /// The box that it waits for.
    pub fn awaited(&self) -> Option<NodeId> {
        self.last
    }

    /// A request of a leader or candidate has come. `request_ended` must follow.
    pub fn request_began(&mut self, from: NodeId, now: Instant) {
        self.learn(0.0, now);
        if self.last.replace(from) != Some(from) {
            self.longest = Default::default();
        }
        (self.requests_open, self.is_released, self.since) = (self.requests_open + 1, false, now);
        self.is_resting = false;
    }

    /// Until its next request. It sends no pulses meanwhile, so it gets as long as a busy one.
    pub fn note_rest(&mut self, from: NodeId) -> bool {
        self.is_resting = self.last == Some(from);
        self.is_resting
    }

    fn busy_max(&self) -> Duration {
        BUSY_MAX.max(self.heartbeat.mul_f64(PATIENCE_IF_THIN))
    }

    /// Returns whether it is the box that this one waits for.
    pub fn hear_pulse(&mut self, from: NodeId, now: Instant) -> bool {
        let is_awaited =
            self.last == Some(from) && (self.requests_open > 0 || now - self.requested_at < self.busy_max());
        if is_awaited {
            self.learn(WAIT_FOR_A_PULSE, now);
            self.since = now;
        }
        is_awaited
    }

    /// A silence has ended. It counts from so many heartbeats on.
    fn learn(&mut self, least: f64, now: Instant) {
        if now - self.period_began > MEMORY {
            (self.longest, self.period_began) = ([self.longest[1], Duration::ZERO], now);
        }
        // A longer one was an outage, and says nothing about the next heartbeat.
        let ended =
            Some(self.length(now)).filter(|it| (least..PATIENCE_MAX).contains(&it.div_duration_f64(self.heartbeat)));
        self.longest[1] = self.longest[1].max(ended.filter(|_| !self.is_resting).unwrap_or_default());
    }

    /// Only a box that neither leads nor stands canvasses, so it is not worth waiting for, although it is up.
    pub fn canvassed_by(&mut self, from: NodeId) {
        self.is_released |= self.last.take_if(|last| *last == from).is_some();
    }

    pub fn request_ended(&mut self, now: Instant) {
        // A sync that is shorter than a heartbeat has held up none.
        self.since += (now - self.since).saturating_sub(self.heartbeat);
        (self.requests_open, self.requested_at) = (self.requests_open - 1, now);
    }

    /// How much longer it waits, if nothing comes.
    pub fn patience_left(&self, is_down: bool, now: Instant) -> Duration {
        if self.is_released {
            return Duration::ZERO;
        }
        if self.is_resting && !is_down {
            return self.busy_max().saturating_sub(self.length(now));
        }
        let learned = self.longest[0].max(self.longest[1]).mul_f64(1.5) + self.heartbeat;
        let least = self.heartbeat.mul_f64(PATIENCE_MIN);
        let least = if is_down || least < LINK_VERDICT { least } else { self.heartbeat.mul_f64(PATIENCE_IF_THIN) };
        learned.min(self.heartbeat.mul_f64(PATIENCE_MAX)).max(least).saturating_sub(self.length(now))
    }

    pub fn length(&self, now: Instant) -> Duration {
        if self.requests_open > 0 { Duration::ZERO } else { now - self.since }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patience_follows_the_silences_of_one_leader_for_a_while() {
        let (began, ms) = (Instant::now(), Duration::from_millis);
        let mut silence = Silence::new(ms(100), began);
        let mut hear = |node, at, is_down| {
            silence.request_began(NodeId(node), began + at);
            silence.request_ended(began + at);
            silence.patience_left(is_down, began + at).as_millis()
        };
        assert_eq!([hear(1, ms(0), false), hear(1, ms(100), false), hear(2, ms(3_000), false)], [350; 3]);
        assert_eq!([hear(2, ms(3_400), false), hear(2, ms(4_200), false)], [700, 1_000]);
        assert_eq!([hear(2, MEMORY * 2, false), hear(2, MEMORY * 4, false)], [1_000, 350]);
    }

    #[test]
    fn pulses_excuse_a_busy_leader_for_a_while_and_teach_no_patience() {
        let (began, ms) = (Instant::now(), Duration::from_millis);
        let mut silence = Silence::new(ms(100), began);
        silence.request_began(NodeId(1), began);
        silence.request_ended(began);
        assert!(!silence.hear_pulse(NodeId(2), began));
        let heard = (1..).take_while(|beat| silence.hear_pulse(NodeId(1), began + ms(150 * beat))).count();
        assert_eq!((heard, silence.patience_left(false, began + ms(3_000))), (19, ms(200)));
    }

    #[test]
    fn a_request_that_waits_for_the_disk_is_not_silence() {
        let (began, second) = (Instant::now(), Duration::from_secs(1));
        let mut silence = Silence::new(second / 10, began);
        silence.request_began(NodeId(1), began);
        assert!(!silence.patience_left(false, began + second).is_zero());
        silence.request_ended(began + second);
        assert!(silence.patience_left(false, began + 2 * second).is_zero());
    }
}

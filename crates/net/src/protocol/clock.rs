//! Two readings of time, so that a box that was paused does not blame the silence on others.

use std::time::Duration;

/// Time since the link started.
pub type Time = Duration;

/// A box that runs a tenth of the time is late by less than this, and keeps its pace.
const LATENESS_MAX: Duration = Duration::from_millis(100);

pub struct Clock {
    /// For airtime, which passes whether we run or not.
    pub real: Time,
    /// For timeouts. It stands still while we are kept from running, and is slow on a thin link.
    pub awake: Time,
    /// When we asked to be woken, on the awake clock.
    alarm: Time,
    /// Real time for each unit of awake time.
    pub slowness: f64,
}

impl Clock {
    pub fn new(slowness: f64) -> Self {
        Self { real: Time::ZERO, awake: Time::ZERO, alarm: Time::ZERO, slowness }
    }

    pub fn advance(&mut self, real: Time) {
        let real = real.max(self.real);
        self.awake = (self.awake + (real - self.real).div_f64(self.slowness)).min(self.alarm + LATENESS_MAX);
        self.real = real;
    }

    /// Takes a time on the awake clock, and gives it on the real one.
    pub fn set_alarm(&mut self, alarm: Time) -> Time {
        self.alarm = alarm.max(self.awake);
        self.real + (self.alarm - self.awake).mul_f64(self.slowness)
    }
}

//! Time as seconds from a window's close, by the wall clock, which all machines and threads share.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

#[derive(Clone, Copy, Debug)]
pub struct Close {
    pub unix_s: i64,
}

impl Close {
    pub fn now_s(self) -> f64 {
        SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64() - self.unix_s as f64
    }

    pub fn seconds_to(self, unix_ms: i64) -> f64 {
        (unix_ms - self.unix_s * 1000) as f64 / 1e3
    }

    /// Zero once that time has passed.
    pub fn time_until(self, at_s: f64) -> Duration {
        Duration::from_secs_f64((at_s - self.now_s()).max(0.0))
    }
}

//! The tenth of the air that belongs to consensus.
//!
//! It is used without a slot, so neither this box's debts nor a full calendar hold it up. The next claim books it, like all
//! that could not wait, and other traffic moves back. Beyond it, consensus takes turns with control.

use std::time::Duration;

use super::clock::Time;
use super::topology::Segment;

const SHARE_ONE_IN: u64 = 10;
/// So much may be saved up. It is enough for a round of heartbeats, and a fifth of a switch's queue.
const BURST: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Reserve {
    used_until: Time,
}

impl Reserve {
    pub fn free_at(&self) -> Time {
        self.used_until.saturating_sub(BURST)
    }

    pub fn spend(&mut self, now: Time, bytes: u64, segment: &Segment) {
        let lasts = Duration::from_secs_f64((bytes * 8 * SHARE_ONE_IN) as f64 / segment.share_bits_per_second as f64);
        self.used_until = self.used_until.max(now) + lasts;
    }
}

//! Limits the frames that timers send without a slot.
//!
//! Each call polls at its own pace, and faster when it gets no answer. With enough calls the polls alone would fill the
//! wire, lose each other's answers, and so keep it full.

use std::time::Duration;

use super::calendar::BUSY_BOXES_MAX;
use super::clock::{Clock, Time};
use super::topology::Segment;

/// With their answers, the polls of all boxes take about twice this part of the share.
const SHARE_ONE_IN: u64 = 8;
/// So much of the ration may be used at once.
const BURST: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Ration {
    used_until: Time,
}

impl Ration {
    pub fn free_at(&self) -> Time {
        self.used_until.saturating_sub(BURST)
    }

    pub fn spend(&mut self, clock: &Clock, bytes: u64, segment: &Segment) {
        self.spend_among(segment.members.len().min(BUSY_BOXES_MAX), clock, bytes, segment);
    }

    /// As one of so many boxes that may use theirs at once.
    pub fn spend_among(&mut self, boxes: usize, clock: &Clock, bytes: u64, segment: &Segment) {
        let parts = SHARE_ONE_IN * boxes as u64;
        let lasts = Duration::from_secs_f64((bytes * 8 * parts) as f64 / segment.share_bits_per_second as f64);
        self.used_until = self.used_until.max(clock.awake) + lasts.div_f64(clock.slowness);
    }
}

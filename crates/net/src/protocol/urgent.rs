//! Short slots for control traffic, which go ahead of all others in the segment's calendar.
//!
//! They have a calendar of their own, in which each counts twice. So bulk keeps half of the air whatever happens.

use super::calendar::Micros;

const WEIGHT: Micros = 2;

#[derive(Clone, Copy)]
pub struct UrgentSlot {
    pub claimed_at: Micros,
    pub starts_at: Micros,
    pub bytes: i64,
}

#[derive(Default)]
pub struct Urgent {
    full_until: Micros,
    pub slot: Option<UrgentSlot>,
}

impl Urgent {
    /// Enters a neighbour's claim. `precedes` says whether it goes ahead of one that we made at the given time.
    pub fn hear(&mut self, at: Micros, airtime: Micros, precedes: impl Fn(Micros) -> bool) {
        self.full_until = self.full_until.max(at) + WEIGHT * airtime;
        if let Some(slot) = self.slot.as_mut().filter(|slot| precedes(slot.claimed_at)) {
            slot.starts_at += WEIGHT * airtime;
        }
    }

    /// It is booked no further ahead than `latest`, which is when an ordinary slot would start.
    pub fn book(&mut self, now: Micros, latest: Micros, bytes: i64, airtime: Micros) {
        let starts_at = self.full_until.min(latest).max(now);
        self.full_until = starts_at + WEIGHT * airtime;
        self.slot = Some(UrgentSlot { claimed_at: now, starts_at, bytes });
    }
}

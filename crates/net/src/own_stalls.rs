//! Whether this box keeps being kept from running, by how late its own timers fire. Loss and delay never cause that.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use crate::Link;

/// A box that runs a tenth of the time in short slices is late by less than this.
const STALL_MIN: Duration = Duration::from_millis(150);
const MEMORY: Duration = Duration::from_secs(20);
/// One is a hiccup.
const STALLS_MIN: usize = 2;
/// Of what is remembered. Hiccups add up to far less.
const LOST_TIME_MAX: Duration = Duration::from_secs(4);

/// When each ended and how long it was, oldest first.
#[derive(Default)]
pub(crate) struct OwnStalls(VecDeque<(Instant, Duration)>);

impl OwnStalls {
    pub fn note(&mut self, due: Instant, now: Instant) {
        if now - due < STALL_MIN {
            return;
        }
        // Several timers show the same stall.
        let overlapping = self.0.pop_back_if(|&mut (ended, _)| due < ended);
        let began = overlapping.map_or(due, |(ended, length)| due.min(ended - length));
        self.0.retain(|&(ended, _)| now - ended < MEMORY);
        self.0.push_back((now, now - began));
    }

    fn usual(&self, now: Instant) -> Duration {
        self.recent(now).max().filter(|_| self.recent(now).count() >= STALLS_MIN).unwrap_or_default()
    }

    fn recent(&self, now: Instant) -> impl Iterator<Item = Duration> {
        self.0.iter().filter(move |&&(ended, _)| now - ended < MEMORY).map(|&(_, length)| length)
    }
}

impl Link {
    /// The longest of this box's recent stalls, if it keeps having them, and else zero.
    pub fn usual_stall(&self) -> Duration {
        self.shared().own_stalls.lock().usual(Instant::now())
    }

    /// Whether even the link's own thread keeps having such stalls, which this box's own work does not cause.
    pub fn is_starved(&self) -> bool {
        !self.shared().link_stalls.lock().usual(Instant::now()).is_zero()
    }

    /// Whether those stalls take so much of its time that any of its messages may be overdue.
    pub(crate) fn is_halting(&self) -> bool {
        self.is_starved() && self.shared().link_stalls.lock().recent(Instant::now()).sum::<Duration>() > LOST_TIME_MAX
    }

    /// Sleeps, and notes if it wakes late. The link's own thread may be served well while others are not.
    pub async fn nap(&self, time: Duration) {
        let due = Instant::now() + time;
        tokio::time::sleep_until(due).await;
        xorcast_model::processor::turn().await;
        self.shared().own_stalls.lock().note(due, Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_stalls_that_recur_count_and_only_for_a_while() {
        let (began, mut stalls) = (Instant::now(), OwnStalls::default());
        let mut usual_after = |due, woken| {
            let at = |ms| began + Duration::from_millis(ms);
            stalls.note(at(due), at(woken));
            stalls.usual(at(woken)).as_millis()
        };
        assert_eq!([usual_after(0, 900), usual_after(100, 901), usual_after(2_000, 2_100)], [0; 3]);
        assert_eq!([usual_after(3_000, 3_200), usual_after(22_000, 22_000)], [901, 0]);
    }
}

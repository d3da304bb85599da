//! Nobody reads a follower's state, and at a close its box has files to store. So it rests between the gatherers' batches,
//! for as long as it hears its leader. The slower the box, the longer it rests. See journal/way-to-the-pin.md.

use std::time::Duration;

use tokio::time::Instant;

const RESTS_PER_BATCH: u32 = 4;
/// It does not notice meanwhile that the leader has gone.
const REST_MAX: Duration = Duration::from_millis(200);
/// Until it has caught up. So it lags by no more than this, however long the load lasts.
const RESTS_MAX: Duration = Duration::from_secs(6);
/// With no batch for so long, it has.
const CAUGHT_UP_AFTER: Duration = Duration::from_millis(500);

#[derive(Clone, Default)]
pub struct Leisure {
    rested: Duration,
    ready_at: Option<Instant>,
}

impl Leisure {
    pub fn rest_after(&mut self, began: Instant, ended: Instant) -> Duration {
        if self.ready_at.is_some_and(|at| began >= at + CAUGHT_UP_AFTER) {
            self.rested = Duration::ZERO;
        }
        let rest = ((ended - began) * RESTS_PER_BATCH).min(REST_MAX).min(RESTS_MAX - self.rested);
        (self.rested, self.ready_at) = (self.rested + rest, Some(ended + rest));
        rest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rests_end_under_lasting_load_and_begin_again_once_it_has_caught_up() {
        let (mut leisure, mut now, work) = (Leisure::default(), Instant::now(), Duration::from_millis(10));
        for _ in 0..2 {
            let apply = |_| {
                let rest = leisure.rest_after(now, now + work);
                now += work + rest;
                rest
            };
            let rests = Vec::from_iter((0..1_000).map(apply));
            assert_eq!((rests[0], rests[999], rests.iter().sum()), (4 * work, Duration::ZERO, RESTS_MAX));
            now += CAUGHT_UP_AFTER;
        }
    }
}

//! Finds out whether this box gets to run, by taking short naps and seeing how late it wakes.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::Link;

const NAP: Duration = Duration::from_millis(15);
/// A nap that takes longer is a stall.
const NAP_MAX: Duration = Duration::from_millis(60);
/// Each look is followed by this many, so a box that nobody asks about sleeps.
const NAPS: u32 = 20;
/// How long a box says that it has stalled.
pub(crate) const STALL_MEMORY: Duration = NAP.saturating_mul(NAPS);

#[derive(Clone, Default)]
pub(crate) struct Naps(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    left: u32,
    /// Of the nap that is under way.
    began: Option<Instant>,
    stalled_at: Option<Instant>,
    stalls_in_a_row: u32,
}

pub(crate) struct Look {
    /// In the last few tenths of a second.
    pub has_stalled: bool,
    stalls_in_a_row: u32,
}

impl State {
    fn is_stalling(&self) -> bool {
        self.began.is_some_and(|at| at.elapsed() > NAP_MAX)
    }
}

impl Naps {
    pub fn look(&self) -> Look {
        let mut state = self.0.lock();
        state.left = NAPS;
        if state.began.is_none() {
            (state.began, state.stalls_in_a_row) = (Some(Instant::now()), 0);
            tokio::spawn(self.clone().take());
        }
        Look {
            has_stalled: state.is_stalling() || state.stalled_at.is_some_and(|at| at.elapsed() < STALL_MEMORY),
            stalls_in_a_row: state.stalls_in_a_row + u32::from(state.is_stalling()),
        }
    }

    async fn take(self) {
        loop {
            sleep(NAP).await;
            xorcast_model::processor::turn().await;
            let mut state = self.0.lock();
            state.stalls_in_a_row = if state.is_stalling() { state.stalls_in_a_row + 1 } else { 0 };
            state.stalled_at = state.is_stalling().then(Instant::now).or(state.stalled_at);
            state.left -= 1;
            state.began = (state.left > 0).then(Instant::now);
            if state.left == 0 {
                return;
            }
        }
    }
}

impl Link {
    /// Resolves once this box has stalled so many times in a row, each for 60 ms or more.
    pub async fn stalls(&self, times: u32) {
        let naps = self.paces().lock().naps.clone();
        while naps.look().stalls_in_a_row < times {
            sleep(NAP_MAX).await;
        }
    }
}

//! Finds out whether this box gets to run, by taking short naps and seeing how late it wakes.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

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
}

impl State {
    fn is_stalling(&self) -> bool {
        self.began.is_some_and(|at| at.elapsed() > NAP_MAX)
    }
}

impl Naps {
    /// In the last few tenths of a second.
    pub fn has_stalled(&self) -> bool {
        let mut state = self.0.lock();
        state.left = NAPS;
        if state.began.is_none() {
            state.began = Some(Instant::now());
            tokio::spawn(self.clone().take());
        }
        state.is_stalling() || state.stalled_at.is_some_and(|at| at.elapsed() < STALL_MEMORY)
    }

    async fn take(self) {
        loop {
            sleep(NAP).await;
            xorcast_model::processor::turn().await;
            let mut state = self.0.lock();
            state.stalled_at = state.is_stalling().then(Instant::now).or(state.stalled_at);
            state.left -= 1;
            state.began = (state.left > 0).then(Instant::now);
            if state.left == 0 {
                return;
            }
        }
    }
}

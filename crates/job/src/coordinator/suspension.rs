//! How a job makes way for a more urgent one, and still ends.
//!
//! A suspension ends a try at a stage. Finished tasks are kept, and transfers under way are lost. So a job that has lost
//! more than it kept begins its later tries with small waves. If even those give nothing and it runs in the background, it
//! stays on for one try, until it has finished as much as it has under way.

use std::convert::Infallible;
use std::sync::Arc;

use futures::{FutureExt, future};
use tokio::sync::{Mutex, watch};
use xorcast_model::Digest;

use super::registry::Phase;
use crate::protocol::Release;
use crate::worker::Shared;

const FRUITLESS_TRIES_MAX: u32 = 4;
const MAPS_CUT_SHORT_MAX: u32 = 2;

/// How far one try has come, in tasks.
#[derive(Clone, Copy, Default)]
pub struct Headway {
    /// From earlier tries.
    pub adopted: usize,
    /// Storing a result that was held back counts as a task.
    pub finished: usize,
    pub running: usize,
}

impl Headway {
    pub fn loses_most(&self) -> bool {
        self.running > self.finished
    }

    fn is_worth_keeping(&self) -> bool {
        self.finished > 0 && !self.loses_most()
    }
}

/// What suspensions have cost one stage. It owns no clock and no socket.
#[derive(Default)]
pub struct Setbacks {
    kept_max: usize,
    fruitless_in_a_row: u32,
    maps_cut_short: u32,
}

impl Setbacks {
    pub fn note(&mut self, phase: Option<Phase>, headway: Headway) {
        // Boxes go on mapping.
        if phase == Some(Phase::Map) {
            self.maps_cut_short += 1;
            return;
        }
        let has_gained = headway.finished > 0 || headway.adopted > self.kept_max;
        self.fruitless_in_a_row = if has_gained { 0 } else { self.fruitless_in_a_row + 1 };
        self.kept_max = self.kept_max.max(headway.adopted + headway.finished);
    }

    /// Its side inputs may take longer to send than the time between two suspensions.
    pub fn keeps_losing_maps(&self) -> bool {
        self.maps_cut_short >= MAPS_CUT_SHORT_MAX
    }

    fn must_stay_on(&self) -> bool {
        self.fruitless_in_a_row >= FRUITLESS_TRIES_MAX
    }
}

/// When a job makes way: once it is suspended, unless it stays on.
#[derive(Clone)]
pub struct Yielding {
    is_suspended: watch::Receiver<bool>,
    /// Only on threads that yield to the urgent job's.
    may_stay_on: bool,
    /// Locked while the job stays on.
    hold: Arc<Mutex<()>>,
}

impl Yielding {
    pub fn new(is_suspended: watch::Receiver<bool>, may_stay_on: bool) -> Self {
        Self { is_suspended, may_stay_on, hold: Arc::default() }
    }

    /// Runs beside one try, and returns when that must end.
    pub async fn end_of_try(mut self, setbacks: &Setbacks, mut headway: watch::Receiver<Headway>) {
        if self.may_stay_on && setbacks.must_stay_on() {
            let _held = self.hold.lock().await;
            _ = headway.wait_for(Headway::is_worth_keeping).await;
        }
        self.until_due().await;
    }

    /// Apart from the stages, because the boxes hold a stage's memory after its end too.
    pub async fn announce(mut self, worker: &Shared, job: Digest) -> Infallible {
        loop {
            self.until_due().await;
            // A box that has not heard by the time the job goes on need not hear.
            let telling = worker.tell_all(Release::Suspended(job)).then(|()| future::pending());
            tokio::select! { biased;
                () = self.is_suspended.wait_for(|&it| !it).map(drop) => {}
                () = telling => {}
            }
        }
    }

    pub async fn until_due(&mut self) {
        while self.is_suspended.wait_for(|&it| it).await.is_ok() {
            drop(self.hold.lock().await);
            if *self.is_suspended.borrow() {
                return;
            }
        }
        future::pending().await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tasks_that_an_earlier_try_finished_are_no_gain() {
        let mut setbacks = Setbacks::default();
        setbacks.note(Some(Phase::Shuffle), Headway { adopted: 0, finished: 3, running: 1 });
        for _ in 0..FRUITLESS_TRIES_MAX {
            assert!(!setbacks.must_stay_on());
            setbacks.note(Some(Phase::Shuffle), Headway { adopted: 3, finished: 0, running: 1 });
        }
        assert!(setbacks.must_stay_on());
    }
}

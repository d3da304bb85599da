//! A box that has been away may still have tokens that were withdrawn. This holds for every port.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::{Error, Result};

const LOOK_INTERVAL: Duration = Duration::from_millis(10);
const WAIT_MAX: Duration = Duration::from_secs(20);

/// Whether a box may go by its tokens.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Trust {
    /// They are as new as any that it can reach.
    Current,
    /// It can reach the leader again, and is asking.
    Checking,
    /// It has reached no other box since it started.
    Alone,
}

/// A local cluster's has no judge, since its tokens do not change.
#[derive(Clone, Default)]
pub struct Gate(Arc<OnceLock<Box<dyn Fn() -> Trust + Send + Sync>>>);

impl Gate {
    pub fn judge_by(&self, judge: impl Fn() -> Trust + Send + Sync + 'static) {
        _ = self.0.set(Box::new(judge));
    }

    pub fn check_is_in_touch(&self) -> Result<()> {
        match self.is(Trust::Alone) {
            true => {
                Err(Error::unavailable("it has reached no other box since it started, so its keys may be out of date"))
            }
            false => Ok(()),
        }
    }

    /// A client's work stands still while the box checks, even if it began while the box was cut off.
    pub async fn pass<T>(&self, work: impl Future<Output = T>) -> Result<T> {
        let mut work = pin!(work);
        loop {
            let step =
                poll_fn(
                    |cx| if self.is(Trust::Checking) { Poll::Ready(None) } else { work.as_mut().poll(cx).map(Some) },
                );
            if let Some(done) = step.await {
                return Ok(done);
            }
            let since = Instant::now();
            while self.is(Trust::Checking) {
                if since.elapsed() > WAIT_MAX {
                    return Err(Error::unavailable("it cannot compare its keys with the leader's"));
                }
                sleep(LOOK_INTERVAL).await;
            }
        }
    }

    fn is(&self, trust: Trust) -> bool {
        self.0.get().is_some_and(|judge| judge() == trust)
    }
}

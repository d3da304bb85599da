//! Limits the pulls that a box has under way for all its tasks, and learns how long one takes.
//!
//! Pulls share the air equally. Without a limit, all of a box's tasks would end together and late, and the air would
//! idle while they are reduced. With one, they end in turn.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

/// Small pulls must be many, to hide their round trips.
pub const PULLS_MAX: usize = 48;
/// A pull counts as one more for each so many bytes that recent ones brought.
const BYTES_PER_PLACE: f64 = 6e3;
pub const PULLS_MIN: usize = 6;
const NEWEST_WEIGHT: f64 = 1.0 / 8.0;

pub struct PullWindow {
    /// A pull's size is judged when its turn comes.
    turn: tokio::sync::Mutex<()>,
    places: Semaphore,
    /// Moving averages of bytes and seconds.
    recent: Mutex<(f64, f64)>,
}

impl PullWindow {
    pub fn new() -> Self {
        Self { turn: Default::default(), places: Semaphore::new(PULLS_MAX), recent: Mutex::default() }
    }

    /// First come, first served.
    pub async fn enter(&self) -> SemaphorePermit<'_> {
        let _turn = self.turn.lock().await;
        let places = (1 + (self.recent.lock().0 / BYTES_PER_PLACE) as usize).min(PULLS_MAX / PULLS_MIN);
        self.places.acquire_many(places as u32).await.expect("the semaphore is never closed")
    }

    pub fn note(&self, page_bytes: usize, took: Duration) {
        let (bytes, seconds) = &mut *self.recent.lock();
        *bytes += (page_bytes as f64 - *bytes) * NEWEST_WEIGHT;
        *seconds += (took.as_secs_f64() - *seconds) * NEWEST_WEIGHT;
    }

    pub fn usual_time(&self) -> Duration {
        Duration::from_secs_f64(self.recent.lock().1)
    }
}

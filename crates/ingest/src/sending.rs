//! Bounds the bytes that a box is putting at once. Each member of its cell holds them too, beside those of all other members.

use tokio::sync::{Semaphore, SemaphorePermit};
use xorcast_net::Urgency;

/// Of the memory for rows. That is one full object on a box of 128 MiB, and six with the default of 512.
const MEMORY_DIVISOR: usize = 15;
const PERMITS: usize = 1 << 12;

/// A queue for each urgency, since a backlog's objects yield the air, and can take long.
pub(crate) struct Sending([Semaphore; 3]);

impl Default for Sending {
    fn default() -> Self {
        Self([(); 3].map(|()| Semaphore::new(PERMITS)))
    }
}

impl Sending {
    /// An object that is larger than the bound goes alone.
    pub async fn turn_for(&self, bytes: usize, row_memory_bytes: usize) -> SemaphorePermit<'_> {
        let permits = bytes.div_ceil((row_memory_bytes / MEMORY_DIVISOR / PERMITS).max(1)).min(PERMITS);
        self.0[Urgency::current() as usize].acquire_many(permits as u32).await.expect("it is never closed")
    }
}

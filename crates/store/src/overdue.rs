//! Notices a disk that hangs. Such a disk gives no error.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

const PATIENCE: Duration = Duration::from_secs(10);
const BYTES_PER_S_MIN: f64 = 1e6;

/// How many changes and reads are under way, by when they are due.
#[derive(Default)]
pub struct Deadlines(Mutex<BTreeMap<Instant, usize>>);

impl Deadlines {
    /// It counts until [`Self::meet`].
    pub fn set(&self, bytes: u64) -> Instant {
        let due =
            Instant::now() + PATIENCE + Duration::from_secs_f64(bytes.min(u32::MAX.into()) as f64 / BYTES_PER_S_MIN);
        *self.0.lock().entry(due).or_default() += 1;
        due
    }

    pub fn meet(&self, due: Instant) {
        self.0.lock().retain(|&at, changes| {
            *changes -= usize::from(at == due);
            *changes > 0
        });
    }

    pub fn is_one_missed(&self) -> bool {
        self.0.lock().first_key_value().is_some_and(|(&due, _)| due < Instant::now())
    }
}

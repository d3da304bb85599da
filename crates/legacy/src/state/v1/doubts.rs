//! The seconds whose readings may have been lost with a spool. Only a listing or an admin cleared them.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::seconds::Seconds;

const RANGES_MAX: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Doubts {
    /// Accounted for to the second, since the last mark.
    settled: Seconds,
    pub doubted: Seconds,
}

impl Doubts {
    /// They were listed, given up, or have expired.
    pub fn clear(&mut self, seconds: Range<i64>) {
        self.doubted.remove(&seconds);
        self.vouch_for(seconds);
    }

    /// The present spool has nothing more for these seconds. It cannot speak for an earlier one.
    pub fn vouch_for(&mut self, seconds: Range<i64>) {
        self.settled.insert(seconds);
        // Both limits err towards doubt.
        self.settled.shrink_to(RANGES_MAX);
        self.doubted.bridge_to(RANGES_MAX);
    }

    pub fn note_mark(&mut self, end_unix_s: i64) {
        self.settled.remove(&(i64::MIN..end_unix_s));
    }

    pub fn note_loss(&mut self, unmarked: impl IntoIterator<Item = Range<i64>>) {
        let mut lost = Seconds::from_iter(unmarked);
        self.settled.iter().for_each(|seconds| lost.remove(seconds));
        lost.iter().for_each(|seconds| self.doubted.insert(seconds.clone()));
        self.doubted.bridge_to(RANGES_MAX);
    }
}

//! How long a round trip from this box to each segment takes in calm times. A far segment is not a poor one.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use xorcast_model::SegmentId;

/// So that a route which has become longer for good is accepted in the end.
const ROUND_TRIPS_KEPT: usize = 32;
/// The longest that a site may have.
const ROUND_TRIP_MAX: Duration = Duration::from_millis(500);

#[derive(Clone, Default)]
pub struct Distances(Arc<Mutex<BTreeMap<SegmentId, VecDeque<Duration>>>>);

impl Distances {
    pub fn note(&self, segment: SegmentId, round_trip: Duration) {
        let mut all = self.0.lock();
        let own = all.entry(segment).or_default();
        own.truncate(ROUND_TRIPS_KEPT - 1);
        own.push_front(round_trip.min(ROUND_TRIP_MAX));
    }

    /// The least counts, since queues and loss only ever add to it. Zero for a segment that has never answered.
    pub fn to(&self, segment: SegmentId) -> Duration {
        self.0.lock().get(&segment).and_then(|it| it.iter().min().copied()).unwrap_or_default()
    }

    pub fn longest(&self) -> Duration {
        self.0.lock().values().filter_map(|it| it.iter().min().copied()).max().unwrap_or_default()
    }
}

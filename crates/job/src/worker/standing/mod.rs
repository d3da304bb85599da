//! What a box keeps for standing jobs from one round to the next. All of it is a cache: losing any costs only time.

pub mod bundles;
pub mod cell;
mod checkpoints;
mod maps;
mod streams;
pub mod update;
pub mod writing;

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::OnceCell;
use xorcast_model::engine::Stage;
use xorcast_model::{Cache, Digest, Scratch};

use self::bundles::Bundles;
pub use self::checkpoints::CHECKPOINT_BYTES_MAX;
use self::checkpoints::Checkpoints;
pub use self::maps::{MapCache, Mapping, OVERHEARD_OBJECTS_MAX, Overheard, UnitKey};
pub use self::streams::KeptStreams;
use super::lookups::Lookups;

/// Shares of the box's memory budget, in sixteenths. The rest is for the tasks that run.
const MAPS_SIXTEENTHS: usize = 2;
const STREAMS_SIXTEENTHS: usize = 3;
const OVERHEARD_SIXTEENTHS: usize = 10;

type Planned = Arc<OnceCell<Arc<dyn Stage>>>;

/// Everything is filed under the key of its standing stage, and goes when the box has no stage with that key left.
pub struct Caches {
    pub maps: MapCache,
    pub overheard: Overheard,
    pub streams: KeptStreams,
    pub bundles: Bundles,
    pub checkpoints: Checkpoints,
    /// These alone outlast their stages.
    pub lookups: Lookups,
    engines: Mutex<BTreeMap<(Digest, Option<Digest>), Planned>>,
}

pub fn overheard_bytes_max(budget_bytes: usize) -> usize {
    budget_bytes / 16 * OVERHEARD_SIXTEENTHS
}

impl Caches {
    pub fn new(scratch: &Scratch) -> Arc<Self> {
        let (budget, budget_bytes) = (scratch.budget(), scratch.budget().limit_bytes());
        let caches = Arc::new(Self {
            lookups: Lookups::new(scratch),
            maps: MapCache::new(budget_bytes / 16 * MAPS_SIXTEENTHS),
            overheard: Overheard::new(overheard_bytes_max(budget_bytes)),
            streams: KeptStreams::new(budget_bytes / 16 * STREAMS_SIXTEENTHS),
            bundles: Bundles::default(),
            checkpoints: Checkpoints::default(),
            engines: Mutex::default(),
        });
        budget.add_cache(Cache::MapOutput, &caches, |caches, bytes| caches.maps.evict(bytes));
        budget.add_cache(Cache::Overheard, &caches, |caches, bytes| caches.overheard.evict_covered(bytes));
        budget.add_cache(Cache::OwnedRows, &caches, |caches, bytes| caches.streams.evict(bytes));
        caches
    }

    /// Planning takes tens of milliseconds, and every round has the same plan.
    pub fn engine(&self, key: Digest, borrower: Option<Digest>) -> Planned {
        self.engines.lock().entry((key, borrower)).or_default().clone()
    }

    pub fn retain(&self, is_live: impl Fn(&Digest) -> bool) {
        self.engines.lock().retain(|(key, _), _| is_live(key));
        self.maps.retain(&is_live);
        self.overheard.retain(|(key, ..)| is_live(key));
        self.streams.retain(&is_live);
        self.bundles.retain(&is_live);
        self.checkpoints.retain(&is_live);
    }
}

//! A box's part in standing stages. All that it keeps for them is a cache, and is named by content: losing any costs only time.
//!
//! ```text
//! Order --> delegate: cut the new files into a layer (`layers`), Announce it, and run its wave       (`cell`)
//!           importers: Ask each other segment for its layers, and multicast the Deliveries           (`exchange`)
//!           owners:   take in the layers that they lack (`rows`), and reduce the slots that changed  (`update`)
//!           delegate: bundle the results, and leave a copy with every member                         (`bundles`)
//! ```
//!
//! At the close a segment gives itself that order (`closing`), so the job mostly finds its results made.

pub mod bundles;
mod cell;
mod closing;
mod exchange;
mod layers;
mod maps;
mod owners;
mod parcels;
pub mod rows;
mod state;
mod update;
mod writing;

use std::sync::Arc;

use xorcast_model::{Cache, Digest, Scratch};

use self::bundles::Bundles;
pub use self::maps::{MapCache, Mapping, Overheard, UnitKey};
use self::parcels::Parcels;
pub use self::state::{Standing, Standings};
use super::Shared;
use super::lookups::Lookups;
use crate::protocol::*;

/// Shares of the box's memory budget, in sixteenths. The rest is for the tasks that run.
const MAPS_SIXTEENTHS: usize = 2;
const ROWS_SIXTEENTHS: usize = 3;
const OVERHEARD_SIXTEENTHS: usize = 10;

/// Everything is filed under a standing stage's key or its charter, and goes with that.
pub struct Caches {
    pub maps: MapCache,
    overheard: Overheard,
    parcels: Parcels,
    bundles: Bundles,
    /// These alone outlast their stages.
    pub lookups: Lookups,
}

pub fn overheard_bytes_max(budget_bytes: usize) -> usize {
    budget_bytes / 16 * OVERHEARD_SIXTEENTHS
}

/// Of the rows of a box's own shares.
pub fn kept_bytes_max(budget_bytes: usize) -> usize {
    budget_bytes / 16 * ROWS_SIXTEENTHS
}

impl Caches {
    pub fn new(scratch: &Scratch, standings: &Arc<Standings>) -> Arc<Self> {
        let (budget, budget_bytes) = (scratch.budget(), scratch.budget().limit_bytes());
        let caches = Arc::new(Self {
            lookups: Lookups::new(scratch),
            maps: MapCache::new(budget_bytes / 16 * MAPS_SIXTEENTHS),
            overheard: Overheard::new(overheard_bytes_max(budget_bytes)),
            parcels: Parcels::new(kept_bytes_max(budget_bytes)),
            bundles: Bundles::default(),
        });
        budget.add_cache(Cache::MapOutput, standings, Standings::evict_answers);
        budget.add_cache(Cache::MapOutput, &caches, |caches, bytes| caches.maps.evict(bytes));
        budget.add_cache(Cache::Overheard, &caches, |caches, bytes| caches.overheard.evict_covered(bytes));
        budget.add_cache(Cache::OwnedRows, &caches, |caches, bytes| caches.parcels.evict(bytes));
        caches
    }

    pub fn retain(&self, is_live: impl Fn(&Digest) -> bool) {
        self.maps.retain(&is_live);
        self.overheard.retain(|(key, ..)| is_live(key));
        self.parcels.retain(&is_live);
        self.bundles.retain(&is_live);
    }
}

pub(super) fn serve(shared: &Arc<Shared>) {
    shared.serve(cell::serve);
    shared.serve(state::hear);
    shared.serve(async |worker: Arc<Shared>, _, request| state::recall(&worker, request).await);
    shared.serve(async |worker: Arc<Shared>, _, WhichCharters(series)| {
        Ok(worker.standings.of_series(series).iter().map(|it| it.id).collect())
    });
    shared.serve(|worker, _, request| exchange::answer(worker, request));
    shared.serve(exchange::bring);
    shared.serve(exchange::receive);
    shared.serve(|worker, _, request| rows::serve(worker, request));
    shared.serve(update::serve);
    shared.serve(async |worker: Arc<Shared>, _, request| bundles::receive(&worker, request));
    shared.serve(async |worker: Arc<Shared>, _, FetchBundle(id)| worker.caches.bundles.content(id));
    shared.serve(|worker, _, request| writing::write_part(worker, request));
    shared.serve(|worker, _, request| writing::map_bundle(worker, request));
    shared.serve(|worker, _, request| writing::pull(worker, request));
    let (worker, runtime) = (Arc::downgrade(shared), tokio::runtime::Handle::current());
    shared.env.vault.overhear(move |broadcast| {
        let _runtime = runtime.enter();
        worker.upgrade().inspect(|worker| layers::overhear(worker, &broadcast));
    });
}

//! Lets small packs of input share a file. Each would otherwise cost two fsyncs and whole blocks, on every keeper.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};
use xorcast_model::{NodeId, ObjectId};
use xorcast_store::{Disk, is_damage};

use super::bundle::{self, BundleId};
use super::{PackInfo, Place, Shelf};
use crate::keeper::Refusal;
use crate::pack::PREFIX_BYTES;

pub const PACK_BYTES_MAX: u64 = 64 << 10;
const BUNDLE_BYTES_MAX: u64 = 1 << 20;
/// Writes keep this far apart for each further box that is sending. So a lone sender never waits for company.
const GAP_PER_ORIGIN: Duration = Duration::from_millis(3);
/// Well within the patience of a put.
const GAP_MAX: Duration = Duration::from_millis(100);
const ORIGIN_MEMORY: Duration = Duration::from_secs(2);

type Written = Result<Place, Refusal>;
/// A pack, and who waits for it to be written.
type Waiting = ((PackInfo, Bytes), oneshot::Sender<Written>);

/// Packs that wait for the next write. The link bounds them, as requests that are not answered yet.
#[derive(Default)]
pub struct Queue {
    waiting: Mutex<Vec<Waiting>>,
    origins: Mutex<BTreeMap<NodeId, Instant>>,
    /// Whoever holds it writes for all. It has the start of the last write.
    turn: tokio::sync::Mutex<Option<Instant>>,
}

impl Queue {
    fn gap(&self) -> Duration {
        let origins = &mut *self.origins.lock();
        origins.retain(|_, heard_at| heard_at.elapsed() < ORIGIN_MEMORY);
        GAP_MAX.min(GAP_PER_ORIGIN * origins.len().saturating_sub(1) as u32)
    }

    fn take(&self) -> (Vec<(PackInfo, Bytes)>, Vec<oneshot::Sender<Written>>) {
        let (waiting, mut bytes) = (&mut *self.waiting.lock(), 0);
        let fits = |((info, _), _): &&((PackInfo, _), _)| {
            bytes += info.bytes;
            bytes <= BUNDLE_BYTES_MAX
        };
        let count = waiting.iter().take_while(fits).count();
        waiting.drain(..count).unzip()
    }
}

/// A bundle's file.
pub struct Shared {
    pub bytes: u64,
    /// Of the packs that are still read from it. A restart brings the others back, until the next sweeps.
    pub packs: BTreeSet<ObjectId>,
}

/// A bundle whose header is damaged is left alone, and its packs count as lost.
pub async fn read_contents(disk: &dyn Disk, bundle: BundleId) -> io::Result<Vec<(PackInfo, u64)>> {
    let read = async {
        let prefix = disk.read_at(&bundle.name(), 0, PREFIX_BYTES).await?;
        let Some(bytes) = bundle::bytes_needed(&prefix) else { return Ok(None) };
        Ok::<_, io::Error>(bundle::contents(&disk.read_at(&bundle.name(), 0, bytes).await?))
    };
    let contents = read.await.or_else(|error| if is_damage(&error) { Ok(None) } else { Err(error) })?;
    if contents.is_none() {
        tracing::warn!(bundle = bundle.name(), "a bundle of packs is damaged");
    }
    Ok(contents.unwrap_or_default())
}

impl Shelf {
    /// It must be run to its end, since it may be writing for others.
    pub(super) async fn write_in_company(&self, origin: NodeId, info: PackInfo, pack: Bytes) -> Written {
        let (queue, (sender, mut receiver)) = (&self.queue, oneshot::channel());
        queue.origins.lock().insert(origin, Instant::now());
        queue.waiting.lock().push(((info, pack), sender));
        loop {
            let mut last_write = tokio::select! { biased;
                written = &mut receiver => return written.unwrap_or(Err(Refusal::Silent)),
                turn = queue.turn.lock() => turn,
            };
            while let Some(due) = last_write.map(|at| at + queue.gap()).filter(|&due| Instant::now() < due) {
                sleep_until(due).await;
            }
            *last_write = Some(Instant::now());
            let (packs, senders) = queue.take();
            let written = self.write_together(&packs).await;
            for (index, sender) in senders.into_iter().enumerate() {
                _ = sender.send(written.as_ref().map(|places| places[index]).map_err(|&refusal| refusal));
            }
        }
    }

    async fn write_together(&self, packs: &[(PackInfo, Bytes)]) -> Result<Vec<Place>, Refusal> {
        let bundle = match packs {
            [] => return Ok(Vec::new()),
            [(info, pack)] => return self.write(&info.name(), pack.clone()).await.map(|()| vec![Place::Alone]),
            [(first, _), ..] => BundleId(first.id),
        };
        // The same request may come again after its pack was removed. Its bundle must not be written over.
        if self.state.lock().bundles.contains_key(&bundle) {
            return Err(Refusal::Silent);
        }
        let content = bundle::build(packs);
        let contents = bundle::contents(&content).expect("it has just been built");
        let shared = Shared { bytes: content.len() as u64, packs: packs.iter().map(|(info, _)| info.id).collect() };
        self.write(&bundle.name(), content).await?;
        self.state.lock().bundles.insert(bundle, shared);
        Ok(contents.into_iter().map(|(_, offset)| Place::Bundled { bundle, offset }).collect())
    }

    /// Whether the next start would find the pack. Only a start needs the header of its bundle.
    pub(super) async fn would_be_found(&self, id: ObjectId) -> bool {
        let place = || self.with_entry(id, |entry| entry.place);
        let known @ Some(Place::Bundled { bundle, offset }) = place() else { return true };
        let contents = read_contents(&*self.disk, bundle).await.unwrap_or_default();
        contents.iter().any(|&(info, at)| (info.id, at) == (id, offset)) || place() != known
    }

    /// The pack is no longer read from there. The last one takes the file with it.
    pub(super) async fn leave(&self, place: Place, id: ObjectId) {
        let Place::Bundled { bundle, .. } = place else { return };
        let is_empty =
            self.state.lock().bundles.get_mut(&bundle).is_some_and(|it| it.packs.remove(&id) && it.packs.is_empty());
        if is_empty {
            self.remove_bundle(bundle).await;
        }
    }

    async fn remove_bundle(&self, bundle: BundleId) {
        match self.disk.remove(&bundle.name()).await {
            Ok(()) => drop(self.state.lock().bundles.remove(&bundle)),
            Err(error) => tracing::warn!(bundle = bundle.name(), %error, "cannot remove a bundle of packs"),
        }
    }

    /// Frees bundles that are mostly unused, as where tables differ in retention. Their packs get files of their own.
    pub async fn dissolve_sparse_bundles(self: &Arc<Self>) {
        let sparse = {
            let state = self.state.lock();
            // A pack that is only being entered counts as the largest.
            let bytes_of = |id: &ObjectId| state.entries.get(id).map_or(BUNDLE_BYTES_MAX, |entry| entry.info.bytes);
            let is_sparse = |it: &Shared| 2 * it.packs.iter().map(bytes_of).sum::<u64>() < it.bytes;
            Vec::from_iter(state.bundles.iter().filter(|it| is_sparse(it.1)).map(|(&id, it)| (id, it.packs.clone())))
        };
        for (bundle, packs) in sparse {
            if packs.is_empty() {
                self.remove_bundle(bundle).await;
            }
            for id in packs {
                let shelf = self.clone();
                self.change(id, async move { shelf.set_apart(id).await }).await;
            }
        }
    }

    async fn set_apart(&self, id: ObjectId) -> Option<()> {
        let (info, place) = self.with_entry(id, |entry| (entry.info, entry.place)).filter(|it| it.1 != Place::Alone)?;
        let pack = self.read(id).await.filter(|pack| pack.len() as u64 == info.bytes)?;
        self.write(&info.name(), pack).await.ok()?;
        self.with_entry(id, |entry| entry.place = Place::Alone);
        self.leave(place, id).await;
        Some(())
    }
}

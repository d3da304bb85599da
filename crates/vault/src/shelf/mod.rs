//! The packs on this box's disk.

mod bundle;
mod sharing;

use std::collections::{BTreeMap, BTreeSet, VecDeque, btree_map};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;
use xorcast_model::{Cpu, Digest, DiskReserve, NodeId, ObjectId};
use xorcast_store::{Disk, Reader};

use self::bundle::BundleId;
use self::sharing::{Queue, Shared};
use crate::VaultConfig;
use crate::damage::DamageList;
use crate::keeper::{KeepPack, Refusal};
use crate::lean::PackPolicy;
use crate::pack::{Index, PREFIX_BYTES};

const FOLDER: &str = "packs";
const LEAN_SUFFIX: &str = ".lean";
/// At 29 bytes a chunk, the cached indexes take about 12 MB.
const CACHED_CHUNKS_MAX: usize = 400_000;
/// What an index takes by itself, in chunks.
const INDEX_OVERHEAD_CHUNKS: usize = 8;
const SLOW_WRITE_MEMORY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PackInfo {
    pub id: ObjectId,
    /// The job whose intermediate result this is.
    pub job: Option<Digest>,
    /// It leaves out the copies that this box is to map.
    pub is_lean: bool,
    pub bytes: u64,
}

impl PackInfo {
    fn name(&self) -> String {
        let job = self.job.map(|job| format!("-{job}")).unwrap_or_default();
        format!("{FOLDER}/{:016x}{job}{}", self.id.0, if self.is_lean { LEAN_SUFFIX } else { "" })
    }

    fn parse(name: &str, bytes: u64) -> Option<Self> {
        let stem = name.strip_suffix(LEAN_SUFFIX);
        let mut parts = stem.unwrap_or(name).strip_prefix(FOLDER)?.strip_prefix('/')?.split('-');
        let id = ObjectId(u64::from_str_radix(parts.next()?, 16).ok()?);
        let job = parts.next().map(|job| u128::from_str_radix(job, 16)).transpose().ok()?;
        Some(Self { id, job: job.map(|job| Digest(job.to_be_bytes())), is_lean: stem.is_some(), bytes })
            .filter(|pack| pack.name() == name)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Place {
    Alone,
    Bundled { bundle: BundleId, offset: u64 },
}

pub struct Entry {
    pub info: PackInfo,
    place: Place,
    /// When a sweep first found that nothing refers to the pack.
    pub unreferenced_since: Option<Instant>,
    /// Known once the pack has been written, or its header read, in this run.
    shard: Option<u8>,
    index: Option<Arc<Index>>,
}

impl Entry {
    fn new(info: PackInfo, place: Place) -> Self {
        Self { info, place, unreferenced_since: None, shard: None, index: None }
    }

    /// Its file, and its offset there.
    fn location(&self) -> (String, u64) {
        match self.place {
            Place::Alone => (self.info.name(), 0),
            Place::Bundled { bundle, offset } => (bundle.name(), offset),
        }
    }
}

#[derive(Default)]
struct State {
    entries: BTreeMap<ObjectId, Entry>,
    bundles: BTreeMap<BundleId, Shared>,
    /// Packs being written or removed. One change at a time keeps `entries` true to the disk.
    /// Each closes when the change has ended.
    changing: BTreeMap<ObjectId, watch::Sender<()>>,
    /// Cached indexes with their weights, the oldest first.
    cached: VecDeque<(ObjectId, usize)>,
    cached_chunks: usize,
    /// How often a pack has been found damaged or gone.
    losses: u64,
    /// Of the packs that have been admitted, and that the disk may not count yet.
    writing_bytes: u64,
    has_write_failed: bool,
    is_unlistable: bool,
    /// When the slowest recent write ended, and how long it took.
    slow_write: Option<(Instant, Duration)>,
}

pub struct Shelf {
    disk: Arc<dyn Disk>,
    state: Mutex<State>,
    queue: Queue,
    damaged: DamageList,
    pub reserve: Mutex<DiskReserve>,
    pub policy: PackPolicy,
}

impl Shelf {
    pub async fn open(disk: Arc<dyn Disk>, config: &VaultConfig) -> io::Result<Self> {
        let files = disk.list(FOLDER).await?;
        let packs = files.iter().filter_map(|file| PackInfo::parse(&file.name, file.bytes));
        let mut entries: BTreeMap<_, _> = packs.map(|info| (info.id, Entry::new(info, Place::Alone))).collect();
        let mut bundles = BTreeMap::new();
        for (bundle, bytes) in files.iter().filter_map(|file| Some((BundleId::parse(&file.name)?, file.bytes))) {
            for (info, offset) in sharing::read_contents(&*disk, bundle).await? {
                let shared = bundles.entry(bundle).or_insert(Shared { bytes, packs: BTreeSet::new() });
                // A pack's own file is the later one.
                entries.entry(info.id).or_insert_with(|| {
                    shared.packs.insert(info.id);
                    // So a pack that is cut short fails the check of its length.
                    let info = PackInfo { bytes: info.bytes.min(bytes.saturating_sub(offset)), ..info };
                    Entry::new(info, Place::Bundled { bundle, offset })
                });
            }
        }
        let damaged = DamageList::open(disk.clone(), |id| entries.contains_key(id)).await;
        let state = Mutex::new(State { entries, bundles, ..State::default() });
        Ok(Self {
            disk,
            state,
            queue: Queue::default(),
            damaged,
            reserve: Mutex::default(),
            policy: PackPolicy::new(config),
        })
    }

    pub fn has(&self, id: ObjectId) -> bool {
        self.state.lock().entries.contains_key(&id) && !self.damaged.contains(id)
    }

    /// Whether this box has a pack of the object, but not the copies that it is to map.
    pub fn lacks_copies(&self, id: ObjectId) -> bool {
        self.with_entry(id, |entry| entry.info.is_lean) == Some(true) && !self.policy.memory().has(id)
    }

    /// The shard in an undamaged pack, if that is known without reading it.
    pub fn known_shard(&self, id: ObjectId) -> Option<u8> {
        self.state.lock().entries.get(&id).filter(|_| !self.damaged.contains(id))?.shard
    }

    pub fn losses(&self) -> u64 {
        self.state.lock().losses
    }

    pub fn has_write_failed(&self) -> bool {
        self.state.lock().has_write_failed
    }

    /// Whether the last look at the disk failed. Such a box confirms no pack, and so must not be listed for one.
    pub fn is_unlistable(&self) -> bool {
        self.state.lock().is_unlistable
    }

    /// Counts as damaged every pack whose file something else has removed or cut short.
    pub async fn notice_vanished_packs(&self) -> io::Result<()> {
        // These are taken first, so that a pack that is written meanwhile is not missed in the folder.
        let expected = {
            let state = self.state.lock();
            let file_bytes = |entry: &Entry| match entry.place {
                Place::Alone => entry.info.bytes,
                Place::Bundled { offset, .. } => offset + entry.info.bytes,
            };
            let sound = state.entries.iter().filter(|&(&id, _)| !self.damaged.contains(id));
            Vec::from_iter(sound.map(|(&id, entry)| (id, entry.place, entry.location().0, file_bytes(entry))))
        };
        let files = self.disk.list(FOLDER).await;
        self.state.lock().is_unlistable = files.is_err();
        let files = BTreeMap::from_iter(files?.into_iter().map(|file| (file.name, file.bytes)));
        for (id, place, name, end) in expected {
            let is_there = files.get(&name).is_some_and(|&bytes| bytes == end || place != Place::Alone && bytes > end);
            if !is_there && self.with_entry(id, |entry| entry.place) == Some(place) {
                self.set_damaged(id, true);
            }
        }
        Ok(())
    }

    pub fn packs(&self) -> Vec<PackInfo> {
        self.state.lock().entries.values().map(|entry| entry.info).collect()
    }

    pub fn damaged_packs(&self) -> Vec<PackInfo> {
        self.damaged.ids().into_iter().filter_map(|id| self.with_entry(id, |entry| entry.info)).collect()
    }

    pub fn slowest_recent_write(&self) -> Duration {
        let recent = self.state.lock().slow_write.filter(|(at, _)| at.elapsed() < SLOW_WRITE_MEMORY);
        recent.map_or(Duration::ZERO, |(_, took)| took)
    }

    pub fn with_entry<T>(&self, id: ObjectId, change: impl FnOnce(&mut Entry) -> T) -> Option<T> {
        self.state.lock().entries.get_mut(&id).map(change)
    }

    /// Stores a pack durably, and returns its shard's number. An intact pack of the object is never replaced, since
    /// the log may list it: then the number is that pack's.
    ///
    /// With its `unhurried_origin`, it is new input that may wait a moment for others to share a file with.
    pub async fn keep(
        self: &Arc<Self>,
        request: KeepPack,
        unhurried_origin: Option<NodeId>,
        cpu: &Cpu,
    ) -> Result<u8, Refusal> {
        let KeepPack { job, is_lean, pack } = request;
        let index = Index::parse(&pack).filter(|index| index.pack_bytes() == pack.len() as u64);
        let index = index.ok_or(Refusal::Malformed)?;
        let (id, shard) = (index.header.id, index.header.shard);
        let (shelf, cpu) = (self.clone(), cpu.clone());
        let store = async move {
            if shelf.is_unlistable() {
                return Err(Refusal::DiskFailed);
            }
            if let Some(old) = shelf.scrub(id, &cpu).await {
                let is_same = old.digest == index.digest && old.header.k == index.header.k;
                return if is_same { Ok(old.header.shard) } else { Err(Refusal::Malformed) };
            }
            // A damaged pack is written over, under its name.
            let old = shelf.with_entry(id, |entry| (entry.info.is_lean, entry.place));
            let info = PackInfo { id, job, is_lean: old.map_or(is_lean, |old| old.0), bytes: pack.len() as u64 };
            let may_share = old.is_none() && job.is_none() && info.bytes <= sharing::PACK_BYTES_MAX;
            let place = match unhurried_origin.filter(|_| may_share) {
                Some(origin) => shelf.write_in_company(origin, info, pack).await?,
                None => shelf.write(&info.name(), pack).await.map(|()| Place::Alone)?,
            };
            shelf.state.lock().entries.insert(id, Entry { shard: Some(shard), ..Entry::new(info, place) });
            if let Some((_, old_place)) = old {
                shelf.leave(old_place, id).await;
            }
            shelf.damaged.set(id, false);
            Ok(shard)
        };
        // A relay may have stopped waiting for the same pack.
        let under_way = || self.state.lock().changing.get(&id).map(watch::Sender::subscribe);
        while let Some(mut earlier) = under_way() {
            _ = earlier.changed().await;
        }
        self.change(id, store).await.unwrap_or(Err(Refusal::Silent))
    }

    async fn write(&self, name: &str, content: Bytes) -> Result<(), Refusal> {
        let bytes = content.len() as u64;
        let writing_bytes = {
            let state = &mut *self.state.lock();
            state.writing_bytes += bytes;
            state.writing_bytes
        };
        let written = self.write_within_reserve(name, content, writing_bytes).await;
        self.state.lock().writing_bytes -= bytes;
        written
    }

    async fn write_within_reserve(&self, name: &str, content: Bytes, writing_bytes: u64) -> Result<(), Refusal> {
        let reserve = self.reserve.lock().clone();
        let free_bytes = if reserve.looks_at_the_disk() { u64::MAX } else { self.disk.free_bytes().await? };
        reserve.admit_within(free_bytes, writing_bytes).map_err(|_| Refusal::DiskFull)?;
        let began = Instant::now();
        let written = self.disk.put(name, content).await.map_err(Refusal::from);
        self.state.lock().has_write_failed = written == Err(Refusal::DiskFailed);
        if written.is_ok() && began.elapsed() >= self.slowest_recent_write() {
            self.state.lock().slow_write = Some((Instant::now(), began.elapsed()));
        }
        written
    }

    /// Returns the bytes freed.
    pub async fn remove(self: &Arc<Self>, id: ObjectId) -> u64 {
        let shelf = self.clone();
        let remove = async move {
            let Entry { info, place, .. } = shelf.state.lock().entries.remove(&id)?;
            shelf.policy.memory().remove(id);
            shelf.leave(place, id).await;
            if place == Place::Alone
                && let Err(error) = shelf.disk.remove(&info.name()).await
            {
                tracing::warn!(pack = info.name(), %error, "cannot remove a pack");
                shelf.state.lock().entries.insert(id, Entry::new(info, place));
                return None;
            }
            shelf.damaged.set(id, false);
            Some(info.bytes)
        };
        self.change(id, remove).await.flatten().unwrap_or(0)
    }

    /// Runs `work` to its end even if the caller gives up. `None` if the pack is being changed already.
    async fn change<T: Send + 'static>(
        self: &Arc<Self>,
        id: ObjectId,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Option<T> {
        match self.state.lock().changing.entry(id) {
            btree_map::Entry::Vacant(place) => _ = place.insert(watch::Sender::default()),
            btree_map::Entry::Occupied(_) => return None,
        }
        let shelf = self.clone();
        let task = tokio::spawn(async move {
            let result = work.await;
            shelf.state.lock().changing.remove(&id);
            result
        });
        task.await.ok()
    }

    /// Reads and checks a whole pack. `None` if it is missing or damaged.
    pub async fn scrub(&self, id: ObjectId, cpu: &Cpu) -> Option<Index> {
        self.with_entry(id, |_| ())?;
        let pack = if self.would_be_found(id).await { self.read(id).await.unwrap_or_default() } else { Bytes::new() };
        let index = cpu.brief(move || Index::verify(&pack)).await.filter(|index| index.header.id == id);
        self.set_damaged(id, index.is_none());
        index
    }

    async fn read(&self, id: ObjectId) -> Option<Bytes> {
        loop {
            let (place, (name, offset), bytes) = self.with_entry(id, |it| (it.place, it.location(), it.info.bytes))?;
            let bytes = if place == Place::Alone { usize::MAX } else { bytes as usize };
            let content = self.disk.read_at(&name, offset, bytes).await.ok();
            if content.is_some() || self.with_entry(id, |entry| entry.place)? == place {
                return content;
            }
        }
    }

    /// A part of a pack, which may be leaving its bundle just now. It blocks.
    fn read_part(&self, id: ObjectId, offset: u64, bytes: usize) -> Option<Bytes> {
        loop {
            let (place, (name, start)) = self.with_entry(id, |entry| (entry.place, entry.location()))?;
            let content = self.disk.read_at_blocking(&name, start + offset, bytes).ok();
            if content.is_some() || self.with_entry(id, |entry| entry.place)? == place {
                return content;
            }
        }
    }

    fn set_damaged(&self, id: ObjectId, is_damaged: bool) {
        if self.with_entry(id, |_| self.damaged.set(id, is_damaged)) == Some(true) && is_damaged {
            self.state.lock().losses += 1;
            tracing::warn!(object = format!("{:016x}", id.0), "a pack is damaged or cannot be read");
        }
    }

    /// Reads a pack's header, passing by the cache. It blocks.
    pub fn read_index(&self, id: ObjectId) -> Option<Index> {
        let info = self.with_entry(id, |entry| entry.info)?;
        let read = |bytes| self.read_part(id, 0, bytes);
        let index = read(PREFIX_BYTES)
            .and_then(|prefix| Index::parse(&read(Index::bytes_needed(&prefix)?)?))
            .filter(|index| index.header.id == id);
        if index.as_ref().is_none_or(|index| index.pack_bytes() != info.bytes) {
            self.set_damaged(id, true);
        }
        let index = index?;
        self.with_entry(id, |entry| entry.shard = Some(index.header.shard));
        Some(index)
    }

    /// It blocks if the index is not cached.
    pub fn index(&self, id: ObjectId) -> Option<Arc<Index>> {
        if let Some(index) = self.with_entry(id, |entry| entry.index.clone())? {
            return Some(index);
        }
        let index = Arc::new(self.read_index(id)?);
        let state = &mut *self.state.lock();
        state.entries.get_mut(&id)?.index = Some(index.clone());
        let weight = index.header.pieces.len() + INDEX_OVERHEAD_CHUNKS;
        state.cached.push_back((id, weight));
        state.cached_chunks += weight;
        while state.cached_chunks > CACHED_CHUNKS_MAX {
            let (oldest, weight) = state.cached.pop_front()?;
            state.cached_chunks -= weight;
            state.entries.entry(oldest).and_modify(|entry| entry.index = None);
        }
        Some(index)
    }

    pub fn forget_indexes(&self) {
        let state = &mut *self.state.lock();
        for (id, _) in std::mem::take(&mut state.cached) {
            state.entries.entry(id).and_modify(|entry| entry.index = None);
        }
        state.cached_chunks = 0;
    }

    /// It blocks.
    pub fn reader(&self, id: ObjectId) -> Option<Reader> {
        let (name, start) = self.with_entry(id, |entry| entry.location())?;
        let read = self.disk.clone().reader(name).ok()?;
        Some(Arc::new(move |offset, bytes| read(start + offset, bytes)))
    }

    /// The whole chunk or this box's shard of it, checked. It blocks.
    pub fn read_piece(&self, index: &Index, chunk: u32) -> Option<Bytes> {
        let (piece, range) = index.piece(chunk)?;
        let content = self.read_part(index.header.id, range.start as u64, range.len());
        let content = content.filter(|content| piece.matches(content));
        if content.is_none() {
            self.set_damaged(index.header.id, true);
        }
        content
    }

    pub fn read_whole(&self, id: ObjectId, digest: Digest, chunk: u32) -> Option<Bytes> {
        if let Some(copy) = self.policy.read(id, digest, chunk) {
            return Some(copy);
        }
        let index = self.index(id).filter(|index| index.digest == digest)?;
        index.piece(chunk)?.0.is_whole.then(|| self.read_piece(&index, chunk))?
    }
}

impl From<io::Error> for Refusal {
    fn from(error: io::Error) -> Self {
        tracing::warn!(%error, "cannot store a pack");
        match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => Self::DiskFull,
            _ => Self::DiskFailed,
        }
    }
}

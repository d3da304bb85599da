//! Map output that outlives its round: of the batches that this box holds, and of whole objects that it has overheard.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use xorcast_model::engine::{EngineError, Mapped, SLOTS, Slots, Stage};
use xorcast_model::{Cpu, Digest};

use crate::Env;

const OVERHEARD_OBJECTS_MAX: usize = 512;
/// Between two rounds. Every box of a cell would decode the same rows, and beyond this a coded wave is quicker.
const DECODED_BYTES_MAX: usize = 1 << 20;
/// Where those bytes take so long to come, a box decodes files as fast as it hears them.
const SLOW_AIRTIME_MIN: Duration = Duration::from_millis(250);

/// A thin link's last files are decoded whatever their size: that overlaps their broadcasts, and a wave would follow those.
/// Further schedules would multiply the work.
pub fn decoded_bytes_max(Env { link, cpu, .. }: &Env, has_closed: bool) -> usize {
    let is_thin = link.airtime(link.grid().segment_of(link.id()), DECODED_BYTES_MAX as u64) >= SLOW_AIRTIME_MIN;
    if has_closed && is_thin && !cpu.is_background() { usize::MAX } else { DECODED_BYTES_MAX }
}

/// The output of one call of the map.
#[derive(Clone)]
pub struct Mapping {
    pub output: Arc<dyn Mapped>,
    /// It has no rows in the others.
    pub slots: Slots,
    pub bytes: usize,
}

impl Mapping {
    pub fn unweighed(output: Arc<dyn Mapped>) -> Self {
        Self { output, slots: Slots::MAX, bytes: 0 }
    }

    pub fn weighed(output: Arc<dyn Mapped>, has_slots: bool) -> Result<Self, EngineError> {
        let (mut slots, mut bytes) = (0, 0);
        output.weigh(&mut |token, weight| {
            slots |= 1 << if has_slots { token as usize % SLOTS } else { 0 };
            bytes += weight as usize;
        })?;
        Ok(Self { output, slots, bytes })
    }
}

/// A standing stage's key, and a digest of the chunks that were mapped.
pub type UnitKey = (Digest, Digest);

/// The oldest output goes first.
pub struct MapCache {
    bytes_max: usize,
    units: Mutex<Units>,
}

#[derive(Default)]
struct Units {
    by_key: BTreeMap<UnitKey, Arc<OnceCell<Mapping>>>,
    order: VecDeque<(UnitKey, usize)>,
    bytes: usize,
}

impl MapCache {
    pub fn new(bytes_max: usize) -> Self {
        Self { bytes_max, units: Mutex::default() }
    }

    pub async fn get_or_map<E>(
        &self,
        key: UnitKey,
        map: impl Future<Output = Result<Mapping, E>>,
    ) -> Result<Mapping, E> {
        let cell = self.units.lock().by_key.entry(key).or_default().clone();
        cell.get_or_try_init(async || map.await.inspect(|mapping| self.note(key, mapping))).await.cloned()
    }

    fn note(&self, key: UnitKey, mapping: &Mapping) {
        let units = &mut *self.units.lock();
        if !units.by_key.contains_key(&key) {
            return;
        }
        units.order.push_back((key, mapping.bytes));
        units.bytes += mapping.bytes;
        units.shrink_to(self.bytes_max);
    }

    pub fn evict(&self, bytes: usize) -> usize {
        let units = &mut *self.units.lock();
        let before = units.bytes;
        units.shrink_to(before.saturating_sub(bytes));
        before - units.bytes
    }

    pub fn retain(&self, is_live: impl Fn(&Digest) -> bool) {
        let units = &mut *self.units.lock();
        units.by_key.retain(|(key, _), _| is_live(key));
        units.order.retain(|((key, _), _)| is_live(key));
        units.bytes = units.order.iter().map(|(_, bytes)| bytes).sum();
    }
}

impl Units {
    fn shrink_to(&mut self, bytes_max: usize) {
        while self.bytes > bytes_max
            && let Some((oldest, bytes)) = self.order.pop_front()
        {
            self.bytes -= bytes;
            self.by_key.remove(&oldest);
        }
    }
}

/// A standing stage's key, one of its inputs, and an object's digest.
pub type ObjectKey = (Digest, u16, Digest);

/// Every box of a cell hears each file's broadcast. If it maps what it hears, its own cell's rows need no shuffle, and it
/// can give another cell all of them. The newest stay after a round has covered them, for when it must stand in for a neighbour.
pub struct Overheard {
    bytes_max: usize,
    /// Since the last round.
    decoded_bytes: Arc<AtomicUsize>,
    /// Oldest first.
    objects: Mutex<VecDeque<(ObjectKey, Arc<Heard>)>>,
}

pub struct Heard {
    bytes: usize,
    is_covered: AtomicBool,
    /// Until they are mapped.
    chunks: Mutex<Vec<Bytes>>,
    /// `None` if it would have cost too much.
    mapping: OnceCell<Option<Mapping>>,
    decoded_bytes: Arc<AtomicUsize>,
}

impl Overheard {
    pub fn new(bytes_max: usize) -> Self {
        Self { bytes_max, decoded_bytes: Arc::default(), objects: Mutex::default() }
    }

    pub fn add(&self, key: ObjectKey, chunks: Vec<Bytes>) -> Arc<Heard> {
        let bytes = chunks.iter().map(Bytes::len).sum();
        let heard = Arc::new(Heard {
            bytes,
            is_covered: AtomicBool::new(false),
            chunks: Mutex::new(chunks),
            mapping: OnceCell::new(),
            decoded_bytes: self.decoded_bytes.clone(),
        });
        let mut objects = self.objects.lock();
        if let Some((_, known)) = objects.iter().find(|(known, _)| *known == key) {
            return known.clone();
        }
        objects.push_back((key, heard.clone()));
        let mut bytes: usize = objects.iter().map(|(_, heard)| heard.bytes).sum();
        while bytes > self.bytes_max || objects.len() > OVERHEARD_OBJECTS_MAX {
            bytes -= objects.pop_front().map_or(0, |(_, oldest)| oldest.bytes);
        }
        heard
    }

    pub fn get(&self, key: ObjectKey) -> Option<Arc<Heard>> {
        let heard = self.objects.lock().iter().find(|(known, _)| *known == key).map(|(_, heard)| heard.clone());
        heard.filter(|heard| heard.mapping.get().is_none_or(Option::is_some))
    }

    pub fn cover(&self, is_covered: impl Fn(&ObjectKey) -> bool) {
        self.decoded_bytes.store(0, Relaxed);
        let objects = self.objects.lock();
        objects.iter().filter(|(key, _)| is_covered(key)).for_each(|(_, heard)| heard.is_covered.store(true, Relaxed));
    }

    pub fn evict_covered(&self, bytes: usize) -> usize {
        let mut freed = 0;
        self.objects.lock().retain(|(_, heard)| {
            let goes = freed < bytes && heard.is_covered.load(Relaxed);
            freed += if goes { heard.bytes } else { 0 };
            !goes
        });
        freed
    }

    pub fn retain(&self, is_wanted: impl Fn(&ObjectKey) -> bool) {
        self.objects.lock().retain(|(key, _)| is_wanted(key));
    }
}

impl Heard {
    pub async fn map(
        &self,
        cpu: &Cpu,
        stage: Arc<dyn Stage>,
        input: u16,
        has_slots: bool,
        decoded_bytes_max: usize,
    ) -> Result<Mapping, EngineError> {
        let map = async || {
            let (chunks, decoded_bytes) = (self.chunks.lock().clone(), self.decoded_bytes.clone());
            let map = move || {
                let bytes = stage.bytes_to_decode(input.into(), &chunks)?;
                let is_cheap = bytes == 0 || decoded_bytes.fetch_add(bytes, Relaxed) + bytes <= decoded_bytes_max;
                is_cheap.then(|| Mapping::weighed(stage.map(input.into(), &chunks)?, has_slots)).transpose()
            };
            cpu.heavy(map).await
        };
        let mapping = self.mapping.get_or_try_init(map).await?.clone();
        self.chunks.lock().clear();
        mapping.ok_or_else(|| EngineError::Local("a file is too costly for every box to map".into()))
    }
}

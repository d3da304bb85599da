//! The rows of the keys that this box owns, slot by slot.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use xorcast_model::engine::{SLOTS, Slots};
use xorcast_model::{Blob, Digest};
use xxhash_rust::xxh3::xxh3_64;

use crate::protocol::WaveId;

/// The slots that so many of the latest tasks have touched will be needed again with the next files.
const RECENT_TASKS: u64 = 4;
/// They may take this many times the limit, as each round would otherwise gather them again.
const RECENT_TIMES_LIMIT: usize = 2;

/// Streams that stay for minutes, with a digest that is checked before each use.
#[derive(Clone)]
pub struct Rows {
    pub blob: Blob,
    digest: u64,
}

impl Rows {
    pub fn new(blob: Blob) -> Self {
        Self { digest: blob.in_memory().map_or(0, xxh3_64), blob }
    }

    fn is_intact(&self) -> bool {
        self.blob.in_memory().is_some_and(|bytes| xxh3_64(bytes) == self.digest)
    }
}

/// For each slot all its rows so far, or `None` if this box does not have them all.
pub type BySlot = [Option<Vec<Rows>>; SLOTS];

/// What each task has left behind, under its ID. The coordinator names the ones that a later task builds on.
pub struct KeptStreams {
    bytes_max: usize,
    kept: Mutex<Kept>,
}

#[derive(Default)]
struct Kept {
    by_key: BTreeMap<Digest, Shelf>,
    /// Counts the tasks, to tell which slot was touched longest ago.
    tasks: u64,
}

#[derive(Default)]
struct Shelf {
    by_task: BTreeMap<WaveId, (u32, BySlot)>,
    touched_at: [u64; SLOTS],
}

impl KeptStreams {
    pub fn new(bytes_max: usize) -> Self {
        Self { bytes_max, kept: Mutex::default() }
    }

    /// The rows of these tasks together. A task that follows none knows nothing of the past.
    pub fn get(&self, key: Digest, tasks: &[WaveId], wanted: Slots) -> BySlot {
        let found: Option<Vec<BySlot>> = {
            let kept = self.kept.lock();
            tasks.iter().map(|task| Some(kept.by_key.get(&key)?.by_task.get(task)?.1.clone())).collect()
        };
        std::array::from_fn(|slot| {
            let parts = found.as_ref().filter(|found| !found.is_empty())?.iter().map(|rows| rows[slot].clone());
            let rows = parts.collect::<Option<Vec<_>>>()?.concat();
            (wanted >> slot & 1 == 0 || rows.iter().all(Rows::is_intact)).then_some(rows)
        })
    }

    /// Rows that have spilled are not kept: to fetch them again costs less than the wear on the flash.
    pub fn put(
        &self,
        key: Digest,
        task: WaveId,
        generations: std::ops::RangeInclusive<u32>,
        mut rows: BySlot,
        touched: Slots,
    ) {
        let is_spilled = |rows: &mut Vec<Rows>| rows.iter().any(|rows| rows.blob.in_memory().is_none());
        rows.iter_mut().for_each(|rows| _ = rows.take_if(is_spilled));
        let kept = &mut *self.kept.lock();
        kept.tasks += 1;
        let shelf = kept.by_key.entry(key).or_default();
        shelf.by_task.retain(|_, (generation, _)| *generation >= *generations.start());
        shelf.by_task.insert(task, (*generations.end(), rows));
        crate::slots::each(touched).for_each(|slot| shelf.touched_at[slot] = kept.tasks);
        let recent = (0..SLOTS).filter(|&slot| shelf.touched_at[slot] + RECENT_TASKS > kept.tasks);
        let recent_bytes: usize = recent.map(|slot| shelf.bytes(slot)).sum();
        let bytes_max = recent_bytes.clamp(self.bytes_max, self.bytes_max.saturating_mul(RECENT_TIMES_LIMIT));
        kept.shrink(|bytes| bytes.saturating_sub(bytes_max));
    }

    pub fn evict(&self, bytes: usize) -> usize {
        self.kept.lock().shrink(|_| bytes)
    }

    pub fn retain(&self, is_live: impl Fn(&Digest) -> bool) {
        self.kept.lock().by_key.retain(|key, _| is_live(key));
    }
}

impl Kept {
    /// `excess` says how many of all the bytes must go. Gives how many did.
    fn shrink(&mut self, excess: impl FnOnce(usize) -> usize) -> usize {
        let mut slots = Vec::new();
        for (&key, shelf) in &self.by_key {
            slots.extend((0..SLOTS).map(|slot| (shelf.touched_at[slot], key, slot, shelf.bytes(slot))));
        }
        slots.sort_unstable();
        let (excess, mut freed) = (excess(slots.iter().map(|&(.., bytes)| bytes).sum()), 0);
        for (_, key, slot, bytes) in slots.into_iter().filter(|&(.., bytes)| bytes > 0) {
            if freed >= excess {
                break;
            }
            freed += bytes;
            self.by_key.entry(key).or_default().by_task.values_mut().for_each(|(_, rows)| rows[slot] = None);
        }
        freed
    }
}

impl Shelf {
    /// Tasks share the rows of those that they follow.
    fn bytes(&self, slot: usize) -> usize {
        let rows = self.by_task.values().flat_map(|(_, rows)| rows[slot].iter().flatten());
        BTreeMap::from_iter(rows.map(|rows| (rows.digest, rows.blob.len()))).into_values().sum()
    }
}

#[cfg(test)]
mod tests {
    use xorcast_model::Scratch;

    use super::*;

    #[test]
    fn only_recently_touched_slots_may_pass_the_limit() {
        let (kept, key, task) = (KeptStreams::new(250), Digest::default(), WaveId { attempt: 0, number: 0 });
        let rows = |slot: usize| {
            Vec::from_iter((slot < 6).then(|| Rows::new(Scratch::unlimited().keep(vec![1; 100]).unwrap())))
        };
        let slots_left = |touched| {
            kept.put(key, task, 0..=0, std::array::from_fn(|slot| Some(rows(slot))), touched);
            kept.get(key, &[task], 0).iter().flatten().flatten().count()
        };
        assert_eq!([0b111111, 1, 1, 1, 1, 0b1111].map(slots_left), [5, 5, 5, 5, 2, 4]);
    }
}

//! All the values of one group, in bounded memory: as they came, then counted, then in sorted runs in scratch.

use datafusion::common::Result;
use itertools::{Either, Itertools};
use xorcast_model::{Blob, Scratch};

use super::fold::{from_bytes, to_bytes};
use super::key::Key;

/// Reading holds one page of every spilled run.
const PAGE_ENTRIES: usize = 1024;
const PAGE_BYTES_MAX: usize = 32 << 10;

#[derive(Debug, Default)]
pub struct Bag<K> {
    loose: Vec<K>,
    counted: Vec<(K, u64)>,
    spilled: Vec<Vec<Blob>>,
    keys_heap_bytes: usize,
    len: u64,
}

impl<K: Key> Bag<K> {
    #[inline]
    pub fn extend(&mut self, keys: impl Iterator<Item = K>) {
        let start = self.loose.len();
        self.loose.extend(keys);
        self.keys_heap_bytes += self.loose[start..].iter().map(K::heap_bytes).sum::<usize>();
        self.len += (self.loose.len() - start) as u64;
    }

    pub fn len(&self) -> u64 {
        self.len
    }

    pub fn heap_bytes(&self) -> usize {
        self.loose.capacity() * size_of::<K>() + self.counted.capacity() * size_of::<(K, u64)>() + self.keys_heap_bytes
    }

    /// Counts their values, and spills them if that leaves more than `heap_bytes_max`.
    pub fn shrink_all(bags: &mut [Self], heap_bytes_max: usize, scratch: &Scratch) -> Result<()> {
        bags.iter_mut().for_each(Self::compact);
        if bags.iter().map(Self::heap_bytes).sum::<usize>() > heap_bytes_max {
            bags.iter_mut().try_for_each(|bag| bag.spill(scratch))?;
        }
        Ok(())
    }

    /// Leaves each value that is in memory there once, in order.
    fn compact(&mut self) {
        self.counted.append(&mut K::tally(std::mem::take(&mut self.loose)));
        // A stable sort finds the sorted runs and merges them.
        self.counted.sort_by(|a, b| a.0.cmp(&b.0));
        self.counted.dedup_by(|next, kept| {
            let is_same = next.0 == kept.0;
            kept.1 += if is_same { next.1 } else { 0 };
            is_same
        });
        self.counted.shrink_to_fit();
        self.keys_heap_bytes = self.counted.iter().map(|(key, _)| key.heap_bytes()).sum();
    }

    /// Follows `compact`. Less than a page stays where it is.
    fn spill(&mut self, scratch: &Scratch) -> Result<()> {
        let entries = (PAGE_BYTES_MAX * self.counted.len() / self.keys_heap_bytes.max(1)).clamp(1, PAGE_ENTRIES);
        if self.counted.len() >= entries {
            let keep = |page: &[(K, u64)]| -> Result<Blob> { Ok(scratch.keep(encode(page.iter().cloned())?)?) };
            self.spilled.push(self.counted.chunks(entries).map(keep).try_collect()?);
            (self.counted, self.keys_heap_bytes) = (Vec::new(), 0);
        }
        Ok(())
    }

    /// Gives `read` the distinct values in order, with their counts.
    pub fn read<T>(&mut self, read: impl FnOnce(&mut dyn Iterator<Item = (K, u64)>) -> T) -> Result<T> {
        self.compact();
        if self.spilled.is_empty() {
            return Ok(read(&mut self.counted.iter().cloned()));
        }
        let read_page = |page: &Blob| decode::<K>(&page.read_all()?);
        let spilled = self.spilled.iter().map(|run| Either::Left(run.iter().map(read_page).flatten_ok()));
        let runs = spilled.chain([Either::Right(self.counted.iter().cloned().map(Ok))]);
        let merged = runs.kmerge_by(|a, b| if let (Ok(a), Ok(b)) = (a, b) { a.0 < b.0 } else { a.is_err() });
        merged.process_results(|entries| {
            read(&mut entries.coalesce(|a, b| if a.0 == b.0 { Ok((a.0, a.1 + b.1)) } else { Err((a, b)) }))
        })
    }

    /// The value that sorting would put at `rank`.
    pub fn select(&mut self, rank: u64) -> Result<Option<K>> {
        if self.loose.len() as u64 == self.len && rank < self.len {
            return Ok(Some(K::select(&mut self.loose, rank as usize)));
        }
        let mut seen = 0;
        self.read(|entries| {
            entries
                .filter_map(|(key, count)| {
                    seen += count;
                    (seen > rank).then_some(key)
                })
                .next()
        })
    }

    pub fn encode(&mut self) -> Result<Vec<u8>> {
        self.read(|entries| encode(entries))?
    }

    pub fn merge(&mut self, encoded: &[u8]) -> Result<()> {
        for (key, count) in decode::<K>(encoded)? {
            self.add_counted(key, count);
        }
        Ok(())
    }

    pub fn add_counted(&mut self, key: K, count: u64) {
        self.len = self.len.saturating_add(count);
        self.keys_heap_bytes += key.heap_bytes();
        self.counted.push((key, count));
    }
}

fn encode<K: Key>(entries: impl Iterator<Item = (K, u64)>) -> Result<Vec<u8>> {
    let mut previous = K::default();
    let gaps = entries.map(|(key, count)| {
        let gap = key.gap_from(&previous);
        previous = key;
        (gap, count)
    });
    to_bytes(&gaps.collect_vec())
}

fn decode<K: Key>(encoded: &[u8]) -> Result<Vec<(K, u64)>> {
    let mut entries: Vec<(K, u64)> = from_bytes(encoded)?;
    for at in 1..entries.len() {
        let gap = std::mem::take(&mut entries[at].0);
        entries[at].0 = entries[at - 1].0.after_gap(gap);
    }
    Ok(entries)
}

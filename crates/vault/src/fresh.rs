//! The whole copies of fresh input, in memory. They make jobs fast, and never count towards surviving a fault.
//!
//! A copy that a job may need is never dropped. When memory is short it moves to a spill file.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use xorcast_model::{Blob, Digest, ObjectId};
use xxhash_rust::xxh3::xxh3_64;

/// Input that no job has read yet is about to be, if it came this recently.
const UNREAD_PATIENCE: Duration = Duration::from_secs(120);
/// A job that has read a window this recently may need it again.
const IN_USE_TIME: Duration = Duration::from_secs(10);
/// So that one file with a date in the future holds its memory no longer.
const OPEN_TIME_MAX: Duration = Duration::from_secs(3600);
/// What a copy and an object take besides their bytes.
const COPY_OVERHEAD_BYTES: usize = 48;
const OBJECT_OVERHEAD_BYTES: usize = 512;

/// A table's window, and how much longer it is open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Freshness {
    pub topic: Digest,
    pub open_for: Duration,
}

struct Held {
    topic: Digest,
    digest: Digest,
    bytes: usize,
    /// One for the object, so that its copies pin nothing else, and are freed together.
    block: Block,
    /// By chunk: its place in the block, and its checksum.
    copies: Vec<(u32, Range<usize>, u64)>,
}

#[derive(Clone)]
enum Block {
    Memory(Bytes),
    Spilled(Blob),
}

/// A copy that can be read once the lock is released.
pub struct Found {
    block: Block,
    place: Range<usize>,
    checksum: u64,
}

impl Found {
    /// `None` if it is damaged. It may block.
    pub fn read(self) -> Option<Bytes> {
        let copy = match self.block {
            Block::Memory(bytes) => bytes.slice(self.place),
            Block::Spilled(blob) => blob.read(self.place).ok()?,
        };
        (xxh3_64(&copy) == self.checksum).then_some(copy)
    }
}

struct Topic {
    /// Oldest first.
    objects: VecDeque<ObjectId>,
    written: Instant,
    read: Option<Instant>,
    open_until: Instant,
}

impl Topic {
    fn is_needed(&self, now: Instant) -> bool {
        now < self.open_until || (self.read.is_none() && now < self.written + UNREAD_PATIENCE)
    }

    fn last_used(&self) -> Instant {
        self.read.map_or(self.written, |read| read.max(self.written))
    }
}

pub struct FreshCopies {
    bytes_max: usize,
    bytes: usize,
    objects: BTreeMap<ObjectId, Held>,
    topics: BTreeMap<Digest, Topic>,
}

impl FreshCopies {
    pub fn new(bytes_max: usize) -> Self {
        Self { bytes_max, bytes: 0, objects: BTreeMap::new(), topics: BTreeMap::new() }
    }

    /// Makes room at the cost of the closed windows that were used longest ago. False if there is none to make.
    pub fn add(
        &mut self,
        id: ObjectId,
        digest: Digest,
        fresh: Freshness,
        chunks: &[(u32, Bytes)],
        now: Instant,
    ) -> bool {
        let Freshness { topic, open_for } = fresh;
        let bytes = chunks.iter().map(|(_, chunk)| chunk.len() + COPY_OVERHEAD_BYTES).sum::<usize>();
        let bytes = bytes + OBJECT_OVERHEAD_BYTES;
        self.remove(id);
        while self.bytes + bytes > self.bytes_max {
            let spare = self.topics.iter().filter(|(name, it)| **name != topic && !it.is_needed(now));
            let Some((_, stalest)) = spare.min_by_key(|(_, it)| it.last_used()) else { return false };
            // Part of a window is of little use, and would hold its memory until the next close.
            stalest.objects.clone().into_iter().for_each(|id| _ = self.remove(id));
        }
        let (block, mut end) = (Vec::from_iter(chunks.iter().map(|(_, chunk)| &chunk[..])).concat(), 0);
        let copies = chunks.iter().map(|(number, chunk)| {
            end += chunk.len();
            (*number, end - chunk.len()..end, xxh3_64(chunk))
        });
        self.objects
            .insert(id, Held { topic, digest, bytes, block: Block::Memory(block.into()), copies: copies.collect() });
        self.bytes += bytes;
        let new = Topic { objects: VecDeque::new(), written: now, read: None, open_until: now };
        let topic = self.topics.entry(topic).or_insert(new);
        (topic.written, topic.open_until) = (now, now + open_for.min(OPEN_TIME_MAX));
        topic.objects.push_back(id);
        true
    }

    pub fn has(&self, id: ObjectId) -> bool {
        self.objects.contains_key(&id)
    }

    pub fn find(&mut self, id: ObjectId, digest: Digest, chunk: u32, now: Instant) -> Option<Found> {
        let held = self.objects.get(&id).filter(|held| held.digest == digest)?;
        let (_, place, checksum) = held.copies[held.copies.binary_search_by_key(&chunk, |it| it.0).ok()?].clone();
        self.topics.get_mut(&held.topic)?.read = Some(now);
        Some(Found { block: held.block.clone(), place, checksum })
    }

    /// Gives the bytes of memory that this frees.
    pub fn remove(&mut self, id: ObjectId) -> usize {
        let Some(Held { topic, bytes, block, .. }) = self.objects.remove(&id) else { return 0 };
        self.bytes -= bytes;
        let objects = &mut self.topics.get_mut(&topic).expect("it has this object").objects;
        objects.remove(objects.iter().position(|&it| it == id).expect("it has this object"));
        if objects.is_empty() {
            self.topics.remove(&topic);
        }
        if matches!(block, Block::Memory(_)) { bytes } else { 0 }
    }

    /// Drops closed windows, but for the one that was used last: its job may be running. Gives the memory freed.
    pub fn drop_idle(&mut self, now: Instant) -> usize {
        let mut closed = Vec::from_iter(self.topics.values().filter(|topic| now >= topic.open_until));
        closed.sort_by_cached_key(|topic| topic.last_used());
        let is_any_open = closed.len() < self.topics.len();
        closed.pop_if(|last| !is_any_open || last.read.is_none_or(|read| now < read + IN_USE_TIME));
        let idle = Vec::from_iter(closed.into_iter().flat_map(|topic| topic.objects.clone()));
        idle.into_iter().map(|id| self.remove(id)).sum()
    }

    /// Drops the closed windows that have been neither read nor added to for this long.
    pub fn drop_stale(&mut self, unused_for: Duration, now: Instant) {
        let stale = self.topics.values().filter(|it| !it.is_needed(now) && now - it.last_used() > unused_for);
        for id in Vec::from_iter(stale.flat_map(|topic| topic.objects.clone())) {
            self.remove(id);
        }
    }

    /// The blocks that are in memory, each window's oldest first, until they come to so many bytes.
    pub fn to_spill(&self, mut bytes: usize) -> Vec<(ObjectId, Bytes)> {
        let in_memory = |&id: &ObjectId| match &self.objects[&id].block {
            Block::Memory(block) => Some((id, block.clone())),
            Block::Spilled(_) => None,
        };
        let blocks = self.topics.values().flat_map(|topic| &topic.objects).filter_map(in_memory);
        let is_wanted = |(_, block): &(ObjectId, Bytes)| {
            let left = bytes.saturating_sub(block.len());
            std::mem::replace(&mut bytes, left) > 0
        };
        blocks.take_while(is_wanted).collect()
    }

    pub fn note_spilled(&mut self, id: ObjectId, blob: Blob) {
        let is_same = |held: &&mut Held| matches!(&held.block, Block::Memory(block) if block.len() == blob.len());
        if let Some(held) = self.objects.get_mut(&id).filter(is_same) {
            held.block = Block::Spilled(blob);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE: Duration = Duration::from_secs(60);
    const DIGEST: Digest = Digest([0; 16]);

    /// Three of these fit.
    fn add(copies: &mut FreshCopies, id: u64, topic: u8, open_for: Duration, now: Instant) -> bool {
        let fresh = Freshness { topic: Digest([topic; 16]), open_for };
        copies.add(ObjectId(id), DIGEST, fresh, &[(4, vec![id as u8; 10_000].into())], now)
    }

    #[test]
    fn only_closed_windows_make_room_and_the_one_used_longest_ago_first() {
        let (copies, start) = (&mut FreshCopies::new(35_000), Instant::now());
        let held = |copies: &FreshCopies| Vec::from_iter(copies.objects.keys().map(|id| id.0));
        assert!(add(copies, 1, 1, Duration::ZERO, start) && add(copies, 2, 2, Duration::ZERO, start));
        assert!(add(copies, 3, 3, 15 * MINUTE, start));
        assert!(!add(copies, 4, 4, Duration::ZERO, start + MINUTE), "a job is about to read the first two");
        let copy = copies.find(ObjectId(1), DIGEST, 4, start + MINUTE).and_then(Found::read);
        assert_eq!(copy.unwrap(), vec![1; 10_000]);
        assert!(add(copies, 4, 3, 10 * MINUTE, start + 5 * MINUTE));
        assert_eq!(held(copies), [1, 3, 4]);
        assert!(add(copies, 5, 3, 10 * MINUTE, start + 5 * MINUTE));
        assert!(!add(copies, 6, 3, 5 * MINUTE, start + 10 * MINUTE), "a window never drops its own");
        assert!(!add(copies, 7, 1, Duration::ZERO, start + 14 * MINUTE), "nor does a backlog drop the open one");
        assert!(add(copies, 8, 5, 14 * MINUTE, start + 16 * MINUTE));
        assert_eq!(held(copies), [8], "a closed window goes whole");
    }

    #[test]
    fn a_closed_window_that_nobody_uses_goes_though_there_is_room() {
        let (copies, start) = (&mut FreshCopies::new(35_000), Instant::now());
        assert!(add(copies, 1, 1, Duration::ZERO, start) && add(copies, 2, 2, Duration::ZERO, start));
        assert!(add(copies, 3, 3, 60 * MINUTE, start));
        assert!(copies.find(ObjectId(2), DIGEST, 4, start + 20 * MINUTE).is_some());
        copies.drop_stale(30 * MINUTE, start + 40 * MINUTE);
        assert_eq!([1, 2, 3].map(|id| copies.has(ObjectId(id))), [false, true, true]);
        copies.drop_stale(30 * MINUTE, start + 70 * MINUTE);
        assert_eq!((copies.bytes, copies.topics.len()), (0, 0));
    }
}

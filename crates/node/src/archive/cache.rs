//! What this box has lately read of volumes, and has had sifted. All is named by its content, so nothing here can be stale.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use xorcast_archive::Index;
use xorcast_model::{Digest, MemoryBudget, Object};
use xorcast_vault::Contents;

const BYTES_MAX: usize = 24 << 20;
const UNUSED_TIME_MAX: Duration = Duration::from_secs(30 * 60);
/// Most members are only the neighbours of one that was asked for, and serve a reader who goes on at once.
const UNUSED_MEMBER_TIME_MAX: Duration = Duration::from_secs(30);
const ENTRY_BYTES: usize = 128;
/// With its lists of boxes.
const OBJECT_BYTES: usize = 384;

pub(crate) type Pages = BTreeMap<Digest, Arc<[Object]>>;

/// Unless stated, the digest is that of an object, or of a volume's first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Key {
    Index(Digest),
    Contents(Digest),
    Member(Digest, u32),
    /// Of some tables and windows.
    Pages(Digest),
    /// Of an object and the values that were looked for.
    Sifted(Digest),
}

#[derive(Clone)]
pub(crate) enum Value {
    Index(Arc<Index>),
    Contents(Contents),
    Member(Bytes),
    /// Those that were last listed, each under its own digest.
    Pages(Pages),
    Sifted(Arc<[Bytes]>),
}

#[derive(Default)]
pub(crate) struct Cache {
    entries: Mutex<Entries>,
    /// To unpack a member takes its whole volume, so a box does one at a time.
    pub(super) unpacking: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Entries {
    values: BTreeMap<Key, (Value, Instant)>,
    by_use: std::collections::BTreeSet<(Instant, Key)>,
    bytes: usize,
}

impl Value {
    fn bytes(&self) -> usize {
        ENTRY_BYTES
            + match self {
                Self::Index(index) => index.bytes_in_memory(),
                Self::Contents(contents) => contents.bytes_in_memory(),
                Self::Member(bytes) => bytes.len(),
                Self::Pages(pages) => pages.values().map(|it| it.len() * OBJECT_BYTES).sum(),
                Self::Sifted(chunks) => chunks.iter().map(|it| it.len() + size_of::<Bytes>()).sum(),
            }
    }
}

impl Entries {
    fn take(&mut self, key: Key) -> Option<Value> {
        let (value, used_at) = self.values.remove(&key)?;
        self.by_use.remove(&(used_at, key));
        self.bytes -= value.bytes();
        Some(value)
    }

    fn put(&mut self, key: Key, value: Value) {
        let now = Instant::now();
        self.bytes += value.bytes();
        self.by_use.insert((now, key));
        self.values.insert(key, (value, now));
    }

    fn drop_while(&mut self, is_due: impl Fn(usize, Instant) -> bool) {
        while let Some(&(_, key)) = self.by_use.first().filter(|(used_at, _)| is_due(self.bytes, *used_at)) {
            self.take(key);
        }
    }
}

impl Cache {
    pub(crate) fn get(&self, key: Key) -> Option<Value> {
        let entries = &mut *self.entries.lock();
        entries.take(key).inspect(|value| entries.put(key, value.clone()))
    }

    pub(crate) fn put(&self, key: Key, value: Value) {
        let entries = &mut *self.entries.lock();
        entries.take(key);
        if value.bytes() <= BYTES_MAX / 2 {
            entries.put(key, value);
            entries.drop_while(|bytes, _| bytes > BYTES_MAX);
        }
    }

    /// It gives way when the box is short of memory, and forgets what is no longer used.
    pub(super) async fn keep_within(self: Arc<Self>, budget: MemoryBudget) {
        budget.add_cache(xorcast_model::Cache::IdleCopies, &self, Self::evict);
        loop {
            sleep(UNUSED_MEMBER_TIME_MAX / 2).await;
            let entries = &mut *self.entries.lock();
            entries.drop_while(|_, used_at| used_at.elapsed() > UNUSED_TIME_MAX);
            let unused = entries.by_use.iter().take_while(|(used_at, _)| used_at.elapsed() > UNUSED_MEMBER_TIME_MAX);
            for key in Vec::from_iter(unused.map(|it| it.1).filter(|it| matches!(it, Key::Member(..)))) {
                entries.take(key);
            }
        }
    }

    fn evict(&self, bytes: usize) -> usize {
        let entries = &mut *self.entries.lock();
        let before = entries.bytes;
        entries.drop_while(|left, _| before - left < bytes);
        before - entries.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn members_lapse_soon_and_all_gives_way_to_a_shortage() {
        let (cache, budget) = (Arc::<Cache>::default(), MemoryBudget::new(0));
        let (member, sifted) = (Key::Member(Digest::default(), 0), Key::Sifted(Digest::default()));
        tokio::spawn(cache.clone().keep_within(budget.clone()));
        cache.put(member, Value::Member("text".into()));
        cache.put(sifted, Value::Sifted(["rows".into()].into()));
        sleep(2 * UNUSED_MEMBER_TIME_MAX).await;
        assert!(cache.get(member).is_none() && cache.get(sifted).is_some());
        assert!(budget.reclaim_spares(1) > 0 && cache.get(sifted).is_none());
    }
}

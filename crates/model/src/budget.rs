//! A box's memory budget. Work reserves bytes from it, and caches give theirs up when work needs them.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use parking_lot::RwLock;

/// What a box keeps only to save time or flash, in the order in which it is given up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cache {
    /// Whole copies of closed windows that no job reads. They are dropped.
    IdleCopies,
    /// The other whole copies. They move to the disk, which costs writes and no time.
    Copies,
    /// Of a standing job's earlier rounds.
    MapOutput,
    /// Overheard files that a round has covered.
    Overheard,
    /// The rows of the keys that the box owns.
    OwnedRows,
}

impl Cache {
    /// Whether it gives way before a job spills. The others do only when the whole process is short of memory: copies
    /// hold no reservation, and owned rows cost airtime to get back.
    fn yields_to_reservations(self) -> bool {
        matches!(self, Self::MapOutput | Self::Overheard)
    }
}

/// Gives up about so many bytes, and says how many it did.
type Shrink = Box<dyn Fn(usize) -> usize + Send + Sync>;

#[derive(Clone)]
pub struct MemoryBudget(Arc<Account>);

struct Account {
    limit_bytes: usize,
    used_bytes: AtomicUsize,
    is_full: AtomicBool,
    caches: RwLock<Vec<(Cache, Shrink)>>,
}

/// Gives its bytes back when dropped.
#[derive(Debug)]
pub struct Reservation {
    budget: MemoryBudget,
    bytes: usize,
}

impl MemoryBudget {
    pub fn new(limit_bytes: usize) -> Self {
        let (used_bytes, is_full, caches) = Default::default();
        Self(Arc::new(Account { limit_bytes, used_bytes, is_full, caches }))
    }

    pub fn limit_bytes(&self) -> usize {
        self.0.limit_bytes
    }

    pub fn used_bytes(&self) -> usize {
        self.0.used_bytes.load(Relaxed)
    }

    /// `shrink` gives up about so many bytes, and says how many it did. It runs on any thread that reserves, so the
    /// cache must not reserve while it holds a lock that `shrink` takes.
    pub fn add_cache<T: Send + Sync + 'static>(&self, kind: Cache, cache: &Arc<T>, shrink: fn(&T, usize) -> usize) {
        let (cache, mut caches) = (Arc::downgrade(cache), self.0.caches.write());
        caches.push((kind, Box::new(move |bytes| cache.upgrade().map_or(0, |cache| shrink(&cache, bytes)))));
        caches.sort_by_key(|&(kind, _)| kind);
    }

    /// `None` if there is no room, even without the caches that yield.
    pub fn try_reserve(&self, bytes: usize) -> Option<Reservation> {
        let limit_bytes = (!self.is_full() && bytes <= self.0.limit_bytes).then_some(self.0.limit_bytes)?;
        let fits = |used: usize| used.checked_add(bytes).filter(|&total| total <= limit_bytes);
        while let Err(used_bytes) = self.0.used_bytes.fetch_update(Relaxed, Relaxed, fits) {
            // What a cache gives up may still be in use, and so free nothing.
            if self.shrink(used_bytes - (limit_bytes - bytes), Cache::yields_to_reservations) == 0 {
                return None;
            }
        }
        Some(Reservation { budget: self.clone(), bytes })
    }

    /// Has the caches give up about so many bytes, and says how many they did. It may block for the disk.
    pub fn reclaim(&self, bytes: usize) -> usize {
        self.shrink(bytes, |_| true)
    }

    /// The same, of only those whose loss costs no time unless a box fails.
    pub fn reclaim_spares(&self, bytes: usize) -> usize {
        self.shrink(bytes, |kind| kind < Cache::OwnedRows)
    }

    fn shrink(&self, bytes: usize, is_asked: impl Fn(Cache) -> bool) -> usize {
        let caches = self.0.caches.read();
        let asked = caches.iter().filter(|(kind, _)| is_asked(*kind));
        asked.fold(0, |freed, (_, shrink)| if freed < bytes { freed + shrink(bytes - freed) } else { freed })
    }

    /// Says whether the process is at its limit even without its caches. While it is, nothing can be reserved.
    pub fn set_full(&self, is_full: bool) {
        self.0.is_full.store(is_full, Relaxed);
    }

    pub fn is_full(&self) -> bool {
        self.0.is_full.load(Relaxed)
    }
}

impl fmt::Debug for MemoryBudget {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} of {} bytes", self.used_bytes(), self.limit_bytes())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.budget.0.used_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;

    use super::*;

    /// Three entries of ten bytes.
    fn cache(budget: &MemoryBudget, kind: Cache) -> Arc<Mutex<Vec<Reservation>>> {
        let entries = Arc::new(Mutex::new(Vec::from_iter((0..3).map(|_| budget.try_reserve(10).unwrap()))));
        budget.add_cache(kind, &entries, |entries, bytes| {
            (0..bytes.div_ceil(10)).map_while(|_| entries.lock().pop()).map(|entry| entry.bytes).sum()
        });
        entries
    }

    #[test]
    fn caches_yield_in_order_and_no_more_than_is_needed() {
        let budget = MemoryBudget::new(100);
        let caches = [Cache::OwnedRows, Cache::Overheard, Cache::MapOutput].map(|kind| cache(&budget, kind));
        let entries = || caches.each_ref().map(|cache| cache.lock().len());
        assert!(budget.try_reserve(101).is_none());
        assert_eq!(entries(), [3, 3, 3], "what can never fit evicts nothing");
        let _work = budget.try_reserve(45).unwrap();
        assert_eq!(entries(), [3, 2, 0]);
        assert!(budget.try_reserve(30).is_none());
        assert_eq!(entries(), [3, 0, 0]);
        assert_eq!((budget.reclaim(15), entries()), (20, [1, 0, 0]));
        budget.set_full(true);
        assert!(budget.try_reserve(1).is_none());
        budget.set_full(false);
        assert!(budget.try_reserve(45).is_some());
    }

    #[test]
    fn all_caches_but_the_owned_rows_are_spares() {
        let budget = MemoryBudget::new(200);
        let kinds = [Cache::OwnedRows, Cache::Overheard, Cache::MapOutput, Cache::Copies];
        let caches = kinds.map(|kind| cache(&budget, kind));
        assert_eq!(budget.reclaim_spares(200), 90);
        assert_eq!(caches.map(|cache| cache.lock().len()), [3, 0, 0, 0]);
    }
}

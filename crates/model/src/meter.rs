//! Counts what each thread allocates, so that a query which takes too much can be told from those beside it.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread::{self, Thread};
use std::time::Duration;

/// Engines keep to their share only roughly, so a call is stopped at a multiple of it.
const SHARES_ALLOWED: usize = 3;
const ALLOWED_BYTES_MIN: usize = 48 << 20;
/// A thread that has taken this much more ends a [`rest`]. It is a power of two.
const STEP_BYTES: usize = 1 << 20;

static IS_MEMORY_SHORT: AtomicBool = AtomicBool::new(false);
static SPARE_BYTES: AtomicUsize = AtomicUsize::new(usize::MAX);
static RESTER: OnceLock<Thread> = OnceLock::new();

thread_local! {
    /// These may wrap.
    static TAKEN: Cell<usize> = const { Cell::new(0) };
    static GIVEN_UP: Cell<usize> = const { Cell::new(0) };
    /// The most that it has held, since [`peak_of`] began.
    static PEAK: Cell<usize> = const { Cell::new(0) };
    /// What the thread held when its call began, and how much more the call may take.
    static CALL: Cell<Option<(usize, usize)>> = const { Cell::new(None) };
}

/// Nothing is counted unless this is the global allocator.
pub struct Metered;

// SAFETY: every call goes to the system's allocator unchanged, and counting neither allocates nor panics.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Metered {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        note_taken(layout.size());
        unsafe { System.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        note_taken(layout.size());
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        note_given_up(layout.size());
        unsafe { System.dealloc(block, layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        note_taken(bytes.saturating_sub(layout.size()));
        note_given_up(layout.size().saturating_sub(bytes));
        unsafe { System.realloc(block, layout, bytes) }
    }
}

#[inline]
fn note_taken(bytes: usize) {
    let before = TAKEN.replace(TAKEN.get().wrapping_add(bytes));
    if before ^ TAKEN.get() >= STEP_BYTES {
        RESTER.get().inspect(|it| it.unpark());
    }
    if held_bytes().wrapping_sub(PEAK.get()).cast_signed() > 0 {
        PEAK.set(held_bytes());
    }
}

/// Sleeps until some thread has allocated about a megabyte since the last rest, or for `longest`. Only one thread may use it.
pub fn rest(longest: Duration) {
    RESTER.get_or_init(thread::current);
    thread::park_timeout(longest);
}

/// Also for bytes that a budget has taken over.
#[inline]
pub(crate) fn note_given_up(bytes: usize) {
    GIVEN_UP.set(GIVEN_UP.get().wrapping_add(bytes));
}

/// All that this thread has ever allocated. Only differences mean anything, and they wrap.
pub fn taken_bytes() -> usize {
    TAKEN.get()
}

/// Leaves out of [`taken_bytes`] what `work` takes and gives up again.
pub fn counting_what_stays<T>(work: impl FnOnce() -> T) -> T {
    let (taken, given_up) = (TAKEN.get(), GIVEN_UP.get());
    let result = work();
    let passing = TAKEN.get().wrapping_sub(taken).min(GIVEN_UP.get().wrapping_sub(given_up));
    TAKEN.set(TAKEN.get().wrapping_sub(passing));
    GIVEN_UP.set(GIVEN_UP.get().wrapping_sub(passing));
    result
}

/// The most that `work` holds at once. Calls must not nest.
pub fn peak_of<T>(work: impl FnOnce() -> T) -> (T, usize) {
    let before = held_bytes();
    PEAK.set(before);
    (work(), PEAK.get().wrapping_sub(before))
}

fn held_bytes() -> usize {
    TAKEN.get().wrapping_sub(GIVEN_UP.get())
}

/// Whether the process is at its limit, with nothing left to give back.
pub fn set_memory_short(is_short: bool) {
    IS_MEMORY_SHORT.store(is_short, Ordering::Relaxed);
}

/// What the process can still take, if its caches give way.
pub fn set_spare_bytes(bytes: usize) {
    SPARE_BYTES.store(bytes, Ordering::Relaxed);
}

/// Runs one call of an engine, whose share of the memory is `share_bytes`.
pub fn metered<T>(share_bytes: usize, call: impl FnOnce() -> T) -> T {
    struct Restore(Option<(usize, usize)>);
    impl Drop for Restore {
        fn drop(&mut self) {
            CALL.set(self.0);
        }
    }
    let allowed_bytes = share_bytes.saturating_mul(SHARES_ALLOWED).max(ALLOWED_BYTES_MIN);
    let _restore = Restore(CALL.replace(Some((held_bytes(), allowed_bytes))));
    call()
}

/// What this thread's call was allowed, if with `more_bytes` it would hold more, and the process cannot spare them.
pub fn overrun(more_bytes: usize) -> Option<usize> {
    let is_short = || IS_MEMORY_SHORT.load(Ordering::Relaxed) || more_bytes > SPARE_BYTES.load(Ordering::Relaxed);
    excess(more_bytes).filter(|_| is_short())
}

fn excess(more_bytes: usize) -> Option<usize> {
    let (before, allowed_bytes) = CALL.get()?;
    let grown_bytes = usize::try_from(held_bytes().wrapping_sub(before).cast_signed()).unwrap_or(0);
    (grown_bytes.saturating_add(more_bytes) > allowed_bytes).then_some(allowed_bytes)
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;

    use super::*;
    use crate::Scratch;

    #[global_allocator]
    static ALLOCATOR: Metered = Metered;

    #[test]
    fn a_call_answers_only_for_what_it_still_holds() {
        let block = || black_box(vec![0_u8; ALLOWED_BYTES_MIN + 1]);
        let _earlier = block();
        metered(0, || {
            drop(block());
            assert_eq!(excess(0), None);
            let held = block();
            assert_eq!((excess(0), overrun(0)), (Some(ALLOWED_BYTES_MIN), None));
            drop(held);
        });
        metered(0, || {
            let scratch = Scratch::unlimited();
            let _kept = [scratch.keep(block()).unwrap(), scratch.keep(block()).unwrap()];
            assert_eq!(excess(0), None);
        });
    }
}

//! Counts the work that this thread has done on jobs and results, so that tests can show how it grows. No rule reads it.

use std::cell::Cell;

/// To unpack a job takes about as long as to pass so many windows.
pub(crate) const OF_A_JOB: usize = 64;

thread_local! {
    static SPENT: Cell<usize> = const { Cell::new(0) };
}

pub(crate) fn spend(windows: usize) {
    SPENT.set(SPENT.get().wrapping_add(windows));
}

/// What `work` gives, and its cost in windows passed.
pub fn effort_of<T>(work: impl FnOnce() -> T) -> (T, usize) {
    let before = SPENT.get();
    (work(), SPENT.get().wrapping_sub(before))
}

//! Lets a function that works long within one step of DataFusion see that its run has been cancelled.

use std::sync::atomic::AtomicBool;

use xorcast_model::engine::{self, Result};

scoped_tls::scoped_thread_local!(static CANCELLED: AtomicBool);

/// `work` must run on this thread.
pub fn unless_cancelled<T>(cancelled: &AtomicBool, work: impl FnOnce() -> T) -> T {
    CANCELLED.set(cancelled, work)
}

pub fn check_may_go_on() -> Result<()> {
    if CANCELLED.is_set() { CANCELLED.with(engine::check_may_go_on) } else { engine::check_memory() }
}

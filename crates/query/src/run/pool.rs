//! Shares a call's memory among DataFusion's operators.

use std::fmt;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use datafusion::common::{Result, resources_err};
use datafusion::execution::memory_pool::{MemoryPool, MemoryReservation};

/// With less, DataFusion cannot hold the few batches that it needs in order to spill.
const POOL_BYTES_MIN: usize = 24 << 20;
/// A sort needs as much again to merge what it holds, and only asks for that once it is full.
const POOL_BYTES_PER_SPILLABLE_BYTE: usize = 3;
/// For a plan in which several sorts hold rows at once.
const FRUGAL_DIVISOR: usize = 3;

/// DataFusion's own pools let one operator that can spill take everything, and then fail the spill itself.
#[derive(Debug)]
pub struct Pool {
    bytes_max: usize,
    spillable_bytes_max: usize,
    used_bytes: AtomicUsize,
}

impl Pool {
    pub fn new(bytes_max: usize, is_frugal: bool) -> Self {
        let bytes_max = bytes_max.max(POOL_BYTES_MIN);
        let spillable_bytes_max =
            bytes_max / POOL_BYTES_PER_SPILLABLE_BYTE / if is_frugal { FRUGAL_DIVISOR } else { 1 };
        Self { bytes_max, spillable_bytes_max, used_bytes: AtomicUsize::new(0) }
    }
}

impl fmt::Display for Pool {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} MiB", self.bytes_max >> 20)
    }
}

impl MemoryPool for Pool {
    fn name(&self) -> &str {
        "task"
    }

    fn grow(&self, reservation: &MemoryReservation, bytes: usize) {
        if is_counted(reservation) {
            self.used_bytes.fetch_add(bytes, Relaxed);
        }
    }

    fn shrink(&self, reservation: &MemoryReservation, bytes: usize) {
        if is_counted(reservation) {
            self.used_bytes.fetch_sub(bytes, Relaxed);
        }
    }

    fn try_grow(&self, reservation: &MemoryReservation, bytes: usize) -> Result<()> {
        let (operator, held) = (reservation.consumer(), reservation.size());
        // One that holds nothing has nothing to spill.
        let should_spill = operator.can_spill() && held > 0 && held + bytes > self.spillable_bytes_max;
        if is_counted(reservation) && (should_spill || self.reserved() + bytes > self.bytes_max) {
            return resources_err!("{} needs more than the {self} that a task may use", operator.name());
        }
        self.grow(reservation, bytes);
        Ok(())
    }

    fn reserved(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }
}

/// An aggregate with no groups reports what it gains but not what it spills. A median keeps to its own limit.
fn is_counted(reservation: &MemoryReservation) -> bool {
    !reservation.consumer().name().starts_with("AggregateStream")
}

//! Learns how long a run's rows are. Operators make batches by the number of rows, so long ones need a second try.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use datafusion::common::{Result, resources_err};
use datafusion::logical_expr::LogicalPlan;

use crate::sql::{USUAL_ROW_BYTES_MAX, copied_constant_bytes};

/// A sort can merge many batches of this size.
pub const SMALL_BATCH_BYTES: usize = 512 << 10;
/// A sort gives thousands of rows in one batch. So it may take only this much in batches of long rows.
const SORTED_LONG_BYTES_MAX: usize = 64 << 20;
const SORTED_LONG_ROW_BYTES_MIN: usize = 16 << 10;

#[derive(Debug, Default)]
pub struct Width {
    longest_row_bytes: AtomicUsize,
    may_copy_long_rows: AtomicBool,
    sorted_long_bytes: AtomicUsize,
    /// Rows have been given, or this is the second try.
    must_go_on: AtomicBool,
}

impl Width {
    /// A constant is copied to every row.
    pub fn of_constants(plan: &LogicalPlan) -> Self {
        let width = Self::default();
        width.note(copied_constant_bytes(plan), true);
        width
    }

    /// From now on the run cannot begin again. Says whether it could until now.
    pub fn go_on(&self) -> bool {
        !self.must_go_on.swap(true, Relaxed)
    }

    pub fn note(&self, row_bytes: usize, may_be_copied: bool) {
        self.longest_row_bytes.fetch_max(row_bytes, Relaxed);
        self.may_copy_long_rows.fetch_or(may_be_copied && row_bytes > USUAL_ROW_BYTES_MAX, Relaxed);
    }

    pub fn note_sorted(&self, rows: usize, bytes: usize) {
        if bytes > rows * SORTED_LONG_ROW_BYTES_MIN {
            self.sorted_long_bytes.fetch_add(bytes, Relaxed);
        }
    }

    /// A join may copy one long value to every row of a batch, in one step that nothing can stop.
    pub fn check(&self) -> Result<()> {
        let sorts_long_rows = self.sorted_long_bytes.load(Relaxed) > SORTED_LONG_BYTES_MAX;
        if (sorts_long_rows || self.may_copy_long_rows.load(Relaxed)) && !self.must_go_on.load(Relaxed) {
            return resources_err!("these rows need smaller batches");
        }
        Ok(())
    }

    /// How many rows like the longest so far make a small batch.
    pub fn rows_of_small_batch(&self) -> usize {
        (SMALL_BATCH_BYTES / self.longest_row_bytes.load(Relaxed).max(1)).max(1)
    }
}

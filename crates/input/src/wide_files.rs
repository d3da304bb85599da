//! Each window of a file takes room in every voter. A sender with wild times could fill them with a few writes.

use crate::table::TableData;
use crate::{Delivery, Input};

/// A write, or a stream's file, is wide if it has rows of so many windows.
pub const WIDE_WINDOWS_MIN: usize = 64;
/// Of a table's kept windows, counted once for each wide file of a stream that has rows of them.
pub const WIDE_PARTS_MAX: u64 = 200_000;

impl TableData {
    /// Call it for a delivery with new rows.
    pub fn count_if_wide(&mut self, delivery: &Delivery) {
        if delivery.word.is_some() && (delivery.parts.len() >= WIDE_WINDOWS_MIN || delivery.listed_from.is_some()) {
            delivery.parts.iter().for_each(|&(window, _)| *self.window_mut(window).wide_files.get_or_insert(0) += 1);
        }
    }
}

impl Input {
    /// The log refuses no rows that a box has answered for, so a box asks this before it takes a wide write.
    pub fn room_for_wide_writes(&self, table: &str) -> u64 {
        let windows = self.data(table).into_iter().flat_map(|data| data.windows.values());
        // A window that has only refused rows takes room too.
        let parts =
            windows.map(|it| it.wide_files.unwrap_or(0) + u64::from(it.skipped.is_some() && it.changed_at == 0));
        WIDE_PARTS_MAX.saturating_sub(parts.sum())
    }
}

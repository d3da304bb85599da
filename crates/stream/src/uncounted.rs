//! The rows of line-protocol writes that had no good one. Their sender drops them, so a result must count them.

use std::collections::BTreeMap;

use crate::STREAMS_MAX;

/// By table and source. A count reaches the log only with rows, so it waits here for the next.
#[derive(Default)]
pub(crate) struct Uncounted(BTreeMap<(u64, String), u64>);

impl Uncounted {
    pub fn add(&mut self, table_id: u64, source: &str, rows: u64) {
        *self.0.entry((table_id, source.into())).or_default() += rows;
        if self.0.len() > STREAMS_MAX {
            self.0.pop_first();
        }
    }

    pub fn take(&mut self, table_id: u64, source: &str) -> u64 {
        self.0.remove(&(table_id, source.into())).unwrap_or(0)
    }
}

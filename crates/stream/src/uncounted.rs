//! The rows of line-protocol writes that had no good one. Their sender drops them, so a result must count them.
//! A count reaches the log only with rows, so it waits on the disk for the table's next, from any source.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use xorcast_catalog::{Table, TableId};
use xorcast_store::Disk;

use crate::journal::{frame, frames};

const FILE: &str = "stream-counts/uncounted";

/// By a table's name.
type Counts = BTreeMap<String, (TableId, u64)>;

pub(crate) struct Uncounted {
    counts: Mutex<Counts>,
    /// Its lock keeps saves in order.
    disk: tokio::sync::Mutex<Arc<dyn Disk>>,
}

impl Uncounted {
    pub async fn open(disk: Arc<dyn Disk>) -> Self {
        let saved = disk.read(FILE).await.ok().and_then(|bytes| frames::<Counts>(&bytes).0.pop());
        Self { counts: saved.unwrap_or_default().into(), disk: disk.into() }
    }

    pub fn add(&self, table: &Table, rows: u64) {
        let counts = &mut *self.counts.lock();
        let rows = rows + remove(counts, table);
        counts.extend((rows > 0).then(|| (table.name.clone(), (table.created_at, rows))));
    }

    pub fn take(&self, table: &Table) -> u64 {
        remove(&mut self.counts.lock(), table)
    }

    /// A failure is no write's, or its sender would repeat the bad lines in front of all others.
    pub async fn save(&self) {
        let disk = self.disk.lock().await;
        let counts = frame(&*self.counts.lock());
        if let Err(error) = disk.put(FILE, counts.into()).await {
            tracing::warn!(%error, "the count of refused lines could not be saved");
        }
    }
}

/// That of an earlier table of its name goes with that table.
fn remove(counts: &mut Counts, table: &Table) -> u64 {
    counts.remove(&table.name).filter(|it| it.0 == table.created_at).map_or(0, |it| it.1)
}

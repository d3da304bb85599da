//! Takes in files, whether they come through the API or from the spool.
//!
//! A file is parsed into chunks, its chunks are stored as objects while the parsing goes on, and then one entry in the
//! log lists them. Only that entry makes any of it count, so a file that fails at its last line leaves nothing but
//! orphans for the sweep.

mod by_time;
mod error;
mod first_reading;
mod history;
mod late_rows;
mod listing;
mod notes;
mod older;
mod packer;
mod receipt;
mod sending;
mod store;
mod unlisted;

use std::collections::BTreeSet;
use std::sync::Arc;

use async_trait::async_trait;
use tokio::sync::{Mutex, Semaphore, SemaphorePermit};
use tokio::time::Instant;
use xorcast_catalog::{Applied, Catalog, Command, Position, Refusal, Rule, Table};
use xorcast_live::Live;
use xorcast_model::engine::{Engine, TableInfo};
use xorcast_model::{Cpu, Design, Digest, ObjectId, Scratch, Window, wire};
use xorcast_net::Link;
use xorcast_vault::Vault;

pub use by_time::{Pass, Tally, TimedFile};
pub use error::{Error, Result};
pub use history::Lane;
pub use listing::Digests;
pub use notes::unread_columns_advice;
pub use packer::{Filled, Packer};
pub use receipt::{RECEIPT_BYTES_MAX, Receipt, ReceiptDate, check_start, plausible_windows};
pub use store::{Delivery, PUTS_AT_ONCE_MAX, StoredFile};

/// Enough for one file's broadcast and log entry to hide behind the parsing of the next.
pub const FILES_AT_ONCE_MAX: usize = 4;
/// In the definition of every table that reads local times.
const ZONE_OPTION: &str = "time_zone";

/// What an ingest asks of the box that it runs on.
#[async_trait]
pub trait Host: Send + Sync {
    /// The grid's time if it is known, and otherwise this box's own. It does not wait.
    fn unix_ms(&self) -> i64;
    /// By the clock that dates this box's files.
    fn own_unix_ms(&self) -> i64;
    /// The time that the grid agrees on.
    async fn grid_unix_ms(&self) -> Result<i64>;
    /// Those that the leader has recorded.
    async fn grid_zone_rules(&self) -> Result<Option<String>>;
    /// How this box's segment places a window. `None` leaves it to the vault.
    async fn design_for(&self, window: Window) -> Result<Option<Design>>;
}

/// Bounds the files that one box works on at once. All its ingesters share one.
pub struct Turns {
    files: Semaphore,
    history: Semaphore,
    parsing: Arc<Mutex<()>>,
    sending: sending::Sending,
    old_packed_files: older::OldPackedByTable,
    unlisted: unlisted::Unlisted,
}

impl Default for Turns {
    fn default() -> Self {
        Self {
            files: Semaphore::new(FILES_AT_ONCE_MAX),
            history: Semaphore::new(1),
            parsing: Arc::default(),
            sending: Default::default(),
            old_packed_files: Default::default(),
            unlisted: Default::default(),
        }
    }
}

#[derive(Clone)]
pub struct Ingester {
    pub link: Link,
    pub vault: Vault,
    pub catalog: Catalog,
    pub cpu: Cpu,
    pub engine: Arc<dyn Engine>,
    pub scratch: Scratch,
    pub turns: Arc<Turns>,
    pub host: Arc<dyn Host>,
    pub live: Live,
    /// What it stores is only for live results, and goes under this key.
    pub passing: Option<Digest>,
    /// See [`Self::reading_as`].
    pub repeat: Option<first_reading::Repeat>,
    /// See [`Self::for_outputs`].
    pub definition_for_outputs: Option<String>,
}

impl Ingester {
    /// Waits until the box has room for another file.
    pub async fn admit(&self, lane: Lane) -> SemaphorePermit<'_> {
        let places = if lane == Lane::Live { &self.turns.files } else { &self.turns.history };
        places.acquire().await.expect("it is never closed")
    }

    /// As in SQL, a name may be given in any letter case.
    pub async fn table(&self, name: &str) -> Result<Table> {
        for spelling in [name.to_owned(), name.to_lowercase()] {
            if let Some(table) = self.catalog.table(spelling, self.catalog.deadline()).await? {
                return Ok(table);
            }
        }
        Err(Refusal::NoTable(name.to_owned()).into())
    }

    /// In this order, so that the log refuses what is stored by this definition once the table has another.
    pub async fn position_and_table(&self, name: &str) -> Result<(Position, Table)> {
        if self.catalog.rules().has(Rule::ShortPath) {
            let (position, table) = self.catalog.position_and_table(name.to_owned(), self.catalog.deadline()).await?;
            return Ok((position, table.ok_or_else(|| Refusal::NoTable(name.to_owned()))?));
        }
        loop {
            let (position, table) = (self.catalog.position(self.catalog.deadline()).await?, self.table(name).await?);
            // Otherwise it was made between the two reads, and the position is of no use with it.
            if table.created_at <= position {
                return Ok((position, table));
            }
        }
    }

    /// All boxes must give a local time the same meaning. So one whose rules are not the leader's takes no such file.
    pub async fn check_zone_rules(&self, table: &TableInfo) -> Result<()> {
        let Some(ours) = self.engine.zone_rules().filter(|_| table.definition.contains(ZONE_OPTION)) else {
            return Ok(());
        };
        match self.host.grid_zone_rules().await? {
            Some(theirs) if theirs != ours => Err(Error::unavailable(format!(
                "this box has the time-zone rules {ours}, and the leader has {theirs}: install one program on all boxes"
            ))),
            _ => Ok(()),
        }
    }

    pub async fn table_info(&self, statement: String) -> Result<TableInfo> {
        let engine = self.engine.clone();
        Ok(self.cpu.brief(move || engine.parse_table(&statement)).await?)
    }

    /// `objects` are those of the files that the command is about.
    async fn propose(&self, command: Command, objects: &BTreeSet<ObjectId>) -> Result<Applied> {
        let (now, unlisted) = (Instant::now(), &self.turns.unlisted);
        let deadline = now + (self.catalog.deadline() - now) * unlisted.patience(objects);
        let verdict = self.catalog.propose(command, deadline).await;
        if matches!(verdict, Err(xorcast_catalog::Error::Refused(_))) {
            unlisted.forget(objects);
        }
        Ok(verdict?)
    }
}

/// What a file's broadcast is filed under, so that boxes know which of their standing stages reads it.
pub fn topic(table: &str, window: Window) -> Digest {
    Digest::of(&wire::encode(&(table, window)))
}

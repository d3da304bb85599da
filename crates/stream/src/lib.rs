//! Streams: rows that a sender writes straight to a box, in place of files and receipts.
//!
//! ```text
//! request --rows--> desk --synced--> journal        with ack=box, this is answered
//!                    |  cuts
//!                    v
//!                  outbox --> courier --> a file, stored and listed as any other, with the box's word
//! ```
//!
//! The table's key makes a row count once, however its sender retries. The log makes receipts of the boxes' words: see
//! `input/src/stream.rs`. `front` and `cutter` decide what a word may say.

mod admission;
mod adrift;
mod collected;
mod courier;
mod custody;
mod cutter;
mod desk;
mod front;
mod hand_over;
mod inbox;
mod inbox_file;
mod journal;
mod older;
mod original;
mod outbox;
mod peers;
mod request;
mod skips;
mod stream;
mod tables;
mod whole_messages;
mod witness;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use xorcast_ingest::{self as ingest, Ingester, unread_columns_advice};
use xorcast_model::engine::TableInfo;
use xorcast_model::vital;
use xorcast_store::Disk;

pub use crate::hand_over::HandOver;
pub use crate::inbox::{INBOX_BEGINNING, INBOX_FILE_BYTES_MAX, INBOX_FOLDER, INBOX_LOSS, OWN_SOURCE};
pub use crate::inbox_file::inbox_file_name;
use crate::journal::Journal;
pub use crate::request::{Ack, Error, Request, Taken};
use crate::stream::{Event, Stream};
use crate::tables::{Known, Tables};
pub use crate::whole_messages::{takes_whole_messages, twin_with_whole_messages};

/// For the writes that are not yet synced or listed.
const MEMORY_BYTES: usize = 32 << 20;
/// Pairs of a table and a source, on one box.
const STREAMS_MAX: usize = 1_024;
const WRITES_READ_AT_ONCE_MAX: usize = 3;
const UNREAD_COLUMNS_MAX: usize = 100;

/// All of one box's.
#[derive(Clone)]
pub struct Streams(Arc<Shared>);

struct Shared {
    ingester: Ingester,
    journal: Journal,
    /// For marks.
    run: u64,
    last_serial: AtomicU64,
    testimony: tokio::sync::Mutex<witness::Testimony>,
    /// It takes no writes until then.
    closed_until: Mutex<Option<Instant>>,
    /// Where collectors on this box leave their messages.
    inbox: OnceLock<std::path::PathBuf>,
    tables: Tables,
    older: older::Answers,
    /// By table and source. Each is owned by its task.
    streams: Mutex<BTreeMap<(String, String), Weak<Stream>>>,
    memory: Arc<Semaphore>,
    turns: [tokio::sync::Mutex<()>; WRITES_READ_AT_ONCE_MAX],
    unread_columns: Mutex<BTreeMap<String, BTreeSet<String>>>,
    /// By folder, its table and why its files cannot be taken now.
    inbox_errors: Mutex<BTreeMap<std::path::PathBuf, (String, String)>>,
    stop: CancellationToken,
}

impl Streams {
    /// Goes on with what the disk has, until `stop`. `seed` must differ from one start of a box to the next.
    pub async fn start(
        ingester: Ingester,
        disk: Arc<dyn Disk>,
        seed: u64,
        stop: CancellationToken,
    ) -> ingest::Result<Self> {
        witness::serve(&ingester.link, disk.clone()).await?;
        let (journal, kept) = Journal::open(disk, ingester.scratch.disk_reserve().clone()).await?;
        let (tables, memory) = (Tables::new(ingester.clone()), Arc::new(Semaphore::new(MEMORY_BYTES)));
        let (streams, turns, unread_columns, inbox_errors, last_serial, testimony, closed_until, inbox) =
            Default::default();
        let shared = Arc::new(Shared {
            ingester,
            journal,
            run: seed,
            last_serial,
            testimony,
            closed_until,
            inbox,
            tables,
            older: Default::default(),
            streams,
            memory,
            turns,
            unread_columns,
            inbox_errors,
            stop,
        });
        for (head, pages) in kept {
            let (known, source) = (
                shared.tables.recall(head.table.clone(), head.spellings.clone().unwrap_or_default()).await?,
                head.source.clone(),
            );
            let key = (known.table.name.clone(), source.clone());
            shared.streams.lock().insert(key, Stream::start(&shared, known, &source, Some((head, pages))));
        }
        peers::serve(&shared);
        hand_over::serve(&shared);
        shared.spawn(shared.clone().report_lost_streams());
        Ok(Self(shared))
    }

    /// By table, why some stream's rows cannot be listed now.
    pub fn errors(&self) -> BTreeMap<String, String> {
        let error = |it: Arc<Stream>| {
            let trouble = it.outbox.trouble().map(|it| it.to_string()).or_else(|| it.disk.borrow().trouble())?;
            Some((it.table.clone(), format!("stream {}: {trouble}", it.source.name)))
        };
        self.0.all_streams().into_iter().filter_map(error).chain(self.0.inbox_errors.lock().values().cloned()).collect()
    }

    /// By table, the names in its writes that are no columns, since the box started or the table last changed.
    pub fn unread_columns(&self) -> BTreeMap<String, BTreeSet<String>> {
        self.0.unread_columns.lock().clone()
    }
}

impl Shared {
    fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.stop.clone().run_until_cancelled_owned(vital::task(work)));
    }

    /// Starts the stream if need be.
    fn send(self: &Arc<Self>, known: Arc<Known>, source: &str, event: Event) -> ingest::Result<()> {
        let mut streams = self.streams.lock();
        let is_full = streams.len() >= STREAMS_MAX;
        let stream = match streams.entry((known.table.name.clone(), source.to_owned())) {
            Entry::Occupied(stream) => stream.into_mut(),
            Entry::Vacant(_) if is_full => {
                return Err(ingest::Error::unavailable(format!("a box takes {STREAMS_MAX} streams: write to another")));
            }
            Entry::Vacant(place) => place.insert(Stream::start(self, known, source, None)),
        };
        stream
            .upgrade()
            .and_then(|it| it.events.send(event).ok())
            .ok_or_else(|| ingest::Error::unavailable("this box is shutting down"))
    }

    fn all_streams(&self) -> Vec<Arc<Stream>> {
        self.streams.lock().values().filter_map(Weak::upgrade).collect()
    }

    fn trouble(&self, table: &str, source: &str) -> Option<ingest::Error> {
        self.streams.lock().get(&(table.to_owned(), source.to_owned()))?.upgrade()?.outbox.trouble()
    }

    fn note_unread(&self, table: &str, columns: &[String]) {
        let mut all = self.unread_columns.lock();
        let is_new = |name: &&String| {
            let known = all.entry(table.to_owned()).or_default();
            known.len() < UNREAD_COLUMNS_MAX && known.insert(String::clone(name))
        };
        let new = Vec::from_iter(columns.iter().filter(is_new));
        if !new.is_empty() {
            tracing::warn!(table, "{}", unread_columns_advice(new));
        }
    }
}

/// Resolves while this box knows of no leader.
async fn until_cut_off(ingester: &Ingester) {
    _ = ingester.catalog.leader().wait_for(Option::is_none).await;
}

fn no_log() -> ingest::Error {
    ingest::Error::unavailable("this box cannot reach the log")
}

fn check_takes_writes(table: &TableInfo) -> ingest::Result<()> {
    let problem = match (table.is_lookup, table.has_key) {
        (true, _) => "is a lookup table, and is loaded whole with `xorcast ingest`",
        (_, false) => "needs a PRIMARY KEY, so that a write which is sent again counts once",
        _ => return Ok(()),
    };
    Err(ingest::Error::invalid(format!("table {:?} {problem}", table.name)))
}

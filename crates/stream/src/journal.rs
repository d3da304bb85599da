//! The rows that this box has answered for, until the log lists them.
//!
//! ```text
//! streams/STREAM.head     its table and source, and whether the log knows that this box holds rows
//! streams/STREAM.SERIAL   the writes for one file, each as: length, digest, record
//! ```

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use minicbor::{Decode, Encode};
use parking_lot::Mutex;
use xorcast_catalog::Table;
use xorcast_catalog::input::{Mark, Marks, SkipCounts, Spans};
use xorcast_model::{Digest, DiskReserve, NodeId, cbor};
use xorcast_store::{Disk, is_damage};

use crate::front::Past;
use crate::original;

const FOLDER: &str = "streams";
const REFUSED_FOLDER: &str = "refused-streams";
const HEAD: &str = "head";
/// Over three days of 17,000 meters that report each minute.
const BYTES_MAX: u64 = 1 << 30;
const FRAME_HEAD_BYTES: usize = size_of::<u32>() + size_of::<Digest>();

pub(crate) struct Journal {
    disk: Arc<dyn Disk>,
    reserve: DiskReserve,
    held: Mutex<Held>,
    /// Since the start, or since a witness last had a mark.
    is_renewed: AtomicBool,
}

#[derive(Default)]
struct Held {
    bytes: u64,
    by_page: BTreeMap<String, u64>,
}

impl Held {
    fn set(&mut self, page: &str, bytes: u64) {
        self.bytes = self.bytes + bytes - self.by_page.remove(page).unwrap_or(0);
        self.by_page.extend((bytes > 0).then(|| (page.to_owned(), bytes)));
    }
}

#[derive(Clone, Encode, Decode)]
pub(crate) struct Head {
    /// So that the box goes on taking writes if it restarts while it is cut off.
    #[n(0)]
    pub table: Table,
    #[n(1)]
    pub source: String,
    #[n(2)]
    pub is_held: bool,
    /// Those of the pages that are gone.
    #[n(3)]
    pub marks: Marks,
    /// The name under which neighbours remember its marks.
    #[n(4)]
    pub began: Mark,
    /// Tells its pages from those of an earlier head, which a crash may bring back.
    #[n(5)]
    pub id: Option<Mark>,
    /// The boxes that its next marks go to first.
    #[n(6)]
    pub witnesses: Option<Vec<NodeId>>,
    /// The names in writes that have meant this table.
    #[n(7)]
    pub spellings: Option<Vec<String>>,
    /// It was found in a copy of the data folder, and the log has not heard that yet.
    #[n(8)]
    pub is_copy: Option<bool>,
    /// Stands in for the log's, after a restart on an island.
    #[n(9)]
    pub past: Option<Past>,
}

/// One write.
#[derive(Clone, Default, Encode, Decode)]
pub(crate) struct Record {
    #[cbor(n(0), with = "cbor::shared")]
    pub rows: Bytes,
    #[n(1)]
    pub row_count: u64,
    #[n(2)]
    pub refused_rows: u64,
    #[n(3)]
    pub spans: Spans,
    #[n(4)]
    pub front_unix_ms: Option<i64>,
    /// So much of its file had been synced before it. That tells damage from what a crash has torn.
    #[n(5)]
    pub synced_bytes: u64,
    #[n(6)]
    pub marks: Marks,
    #[n(7)]
    pub chain: Option<Chain>,
    /// The log had just confirmed its table, so the rows were not meant for a later one of that name.
    #[n(8)]
    pub was_confirmed: Option<bool>,
    /// Against which windows its refused rows count. 0.7.0 does not say.
    #[n(9)]
    pub skips: Option<SkipCounts>,
}

/// Ties the records of one sync to those before, so that none can be missing unnoticed.
#[derive(Clone, Copy, Encode, Decode)]
pub(crate) struct Chain {
    #[n(0)]
    pub head: Option<Mark>,
    #[n(1)]
    pub previous: Option<Mark>,
    #[n(2)]
    pub records: usize,
}

/// A file of records.
#[derive(Clone, Debug)]
pub(crate) struct Page {
    pub name: String,
    pub bytes: u64,
    /// Those that were answered, if this run of the box wrote them.
    pub records: usize,
    /// Those of its last record, once that is known.
    pub marks: Marks,
}

pub(crate) struct Contents {
    pub records: Vec<Record>,
    pub has_lost_rows: bool,
}

fn stem(table: &str, source: &str) -> String {
    format!("{FOLDER}/{}", Digest::of(&cbor::encode(&(table, source))))
}

impl Page {
    pub fn new(table: &str, source: &str, serial: u64) -> Self {
        Self { name: format!("{}.{serial:020}", stem(table, source)), bytes: 0, records: 0, marks: Marks::default() }
    }

    pub fn serial(&self) -> u64 {
        self.name.rsplit('.').next().and_then(|it| it.parse().ok()).unwrap_or(0)
    }
}

impl Journal {
    /// Also gives each stream that it has, with its pages in order.
    pub async fn open(disk: Arc<dyn Disk>, reserve: DiskReserve) -> io::Result<(Self, Vec<(Head, Vec<Page>)>)> {
        let (mut heads, mut pages, mut is_damaged) = (Vec::new(), BTreeMap::<_, Vec<_>>::new(), false);
        for file in disk.list(FOLDER).await? {
            match file.name.rsplit_once('.') {
                Some((_, HEAD)) => match read_whole::<Head>(&*disk, &file.name).await? {
                    Some(head) => heads.push(head),
                    None => {
                        is_damaged = true;
                        disk.remove(&file.name).await?;
                    }
                },
                Some((stem, _)) => {
                    let page = Page { name: file.name.clone(), bytes: file.bytes, records: 0, marks: Marks::default() };
                    pages.entry(stem.to_owned()).or_default().push(page);
                }
                None => {}
            }
        }
        let is_copy = original::is_copy(&*disk).await;
        let with_pages = |head: Head| {
            let own = pages.remove(&stem(&head.table.name, &head.source)).unwrap_or_default();
            (Head { is_copy: head.is_copy.or(is_copy.then_some(true)), ..head }, own)
        };
        let streams = Vec::from_iter(heads.into_iter().map(with_pages));
        let journal = Self { disk, reserve, held: Mutex::default(), is_renewed: AtomicBool::new(false) };
        streams.iter().flat_map(|(_, pages)| pages).for_each(|page| journal.held.lock().set(&page.name, page.bytes));
        // Without damage, these were listed, and a crash has undone their removal.
        for page in pages.into_values().flatten() {
            if is_damaged {
                journal.set_aside(&page).await?;
            }
            journal.disk.remove(&page.name).await?;
        }
        if is_copy || !streams.is_empty() {
            // A box with a full disk must start too. It then finds the copy again at its next start.
            _ = journal.adopt(streams.iter().map(|it| &it.0).filter(|_| is_copy).collect()).await;
        }
        Ok((journal, streams))
    }

    async fn adopt(&self, copied: Vec<&Head>) -> io::Result<()> {
        for head in copied {
            self.save_head(head).await?;
        }
        self.outdate_copies().await
    }

    /// Before an answer that no usual witness has heard of.
    pub async fn outdate_copies(&self) -> io::Result<()> {
        if self.is_renewed.swap(true, Ordering::Relaxed) {
            return Ok(());
        }
        original::renew(&*self.disk).await.inspect_err(|_| self.is_renewed.store(false, Ordering::Relaxed))
    }

    pub fn note_witnessed(&self) {
        self.is_renewed.store(false, Ordering::Relaxed);
    }

    pub async fn save_head(&self, head: &Head) -> io::Result<()> {
        self.disk.put(&format!("{}.{HEAD}", stem(&head.table.name, &head.source)), frame(head).into()).await
    }

    pub async fn remove_head(&self, table: &str, source: &str) -> io::Result<()> {
        self.disk.remove(&format!("{}.{HEAD}", stem(table, source))).await
    }

    pub fn is_empty(&self) -> bool {
        self.held.lock().bytes == 0
    }

    pub async fn check_room(&self, bytes: u64) -> io::Result<()> {
        if self.held.lock().bytes + bytes > BYTES_MAX {
            let problem = format!("this box holds {} GiB of rows that the grid has not taken yet", BYTES_MAX >> 30);
            return Err(io::Error::new(io::ErrorKind::StorageFull, problem));
        }
        self.reserve.admit_within(self.disk.free_bytes().await?, bytes)
    }

    /// Returns once they are synced. After an error, nothing more may be added to the page.
    pub async fn append(&self, page: &mut Page, records: Vec<Record>, marks: Marks) -> io::Result<()> {
        let (count, synced_bytes) = (records.len(), page.bytes);
        let frames =
            Vec::from_iter(records.into_iter().map(|it| frame(&Record { synced_bytes, marks: marks.clone(), ..it })))
                .concat();
        page.bytes += frames.len() as u64;
        self.held.lock().set(&page.name, page.bytes);
        self.disk.append(&page.name, frames.into()).await?;
        self.disk.sync(&page.name).await.map(|()| (page.records, page.marks) = (page.records + count, marks))
    }

    pub async fn read(&self, page: &Page) -> io::Result<Contents> {
        let bytes = match self.disk.read(&page.name).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Bytes::new(),
            Err(error) if is_damage(&error) => return Ok(Contents { records: Vec::new(), has_lost_rows: true }),
            bytes => bytes?,
        };
        let (records, first_bad) = frames::<Record>(&bytes);
        let is_damaged = first_bad.is_some_and(|bad| records.iter().any(|it| it.synced_bytes > bad));
        Ok(Contents { has_lost_rows: is_damaged || records.len() < page.records, records })
    }

    pub async fn remove(&self, page: &Page) {
        self.held.lock().set(&page.name, 0);
        // If it stays, it is listed again after a restart, and its rows count once.
        _ = self.disk.remove(&page.name).await;
    }

    /// Keeps a copy of rows that no table will take.
    pub async fn set_aside(&self, page: &Page) -> io::Result<()> {
        match self.disk.read(&page.name).await {
            Ok(bytes) => self.disk.put(&page.name.replacen(FOLDER, REFUSED_FOLDER, 1), bytes).await,
            Err(error) if is_damage(&error) || error.kind() == io::ErrorKind::NotFound => Ok(()),
            Err(error) => Err(error),
        }
    }
}

/// `None` if it is damaged.
async fn read_whole<T: cbor::Cbor>(disk: &dyn Disk, name: &str) -> io::Result<Option<T>> {
    match disk.read(name).await {
        Err(error) if is_damage(&error) => Ok(None),
        bytes => Ok(unframe(&bytes?).map(|(value, _)| value)),
    }
}

/// Also gives where the first bad frame begins.
pub(crate) fn frames<T: cbor::Cbor>(bytes: &[u8]) -> (Vec<T>, Option<u64>) {
    let (mut values, mut first_bad, mut offset) = (Vec::new(), None, 0);
    // After a bad frame, the next good one may begin anywhere.
    while offset < bytes.len() {
        let found = unframe(&bytes[offset..]);
        first_bad = first_bad.or(found.is_none().then_some(offset as u64));
        offset += found.as_ref().map_or(1, |(_, length)| *length);
        values.extend(found.map(|(value, _)| value));
    }
    (values, first_bad)
}

pub(crate) fn frame(value: &impl cbor::Cbor) -> Vec<u8> {
    let body = cbor::encode(value);
    [&(body.len() as u32).to_le_bytes()[..], &Digest::of(&body).0, &body].concat()
}

/// With its length. The value is tried before the digest, since most places that are no frame fail that at once.
fn unframe<T: cbor::Cbor>(bytes: &[u8]) -> Option<(T, usize)> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (digest, rest) = rest.split_first_chunk()?;
    let body = rest.get(..u32::from_le_bytes(*length) as usize)?;
    let value = cbor::decode(body).ok()?;
    (Digest::of(body).0 == *digest).then_some((value, FRAME_HEAD_BYTES + body.len()))
}

#[cfg(test)]
mod tests {
    use xorcast_store::MemoryDisk;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_page_that_is_removed_twice_leaves_room() {
        let (journal, _) = Journal::open(MemoryDisk::new(1).mount(), DiskReserve::default()).await.unwrap();
        let mut page = Page::new("t", "@s", 1);
        journal.append(&mut page, vec![Record::default()], Marks::default()).await.unwrap();
        futures::join!(journal.remove(&page), journal.remove(&page));
        journal.check_room(1).await.unwrap();
    }

    #[tokio::test]
    async fn a_copy_of_the_data_folder_is_known_at_every_start_and_its_streams_alone_may_be_carried_over() {
        let folder = tempfile::tempdir().unwrap();
        let open = async |name: &str| {
            let disk = Arc::new(xorcast_store::RealDisk::open(folder.path().join(name)).unwrap());
            Journal::open(disk, DiskReserve::default()).await.unwrap()
        };
        let (table, source, is_held, marks, id, witnesses, spellings, is_copy) = Default::default();
        let head = Head {
            table,
            source,
            is_held,
            marks,
            began: Mark { run: 1, serial: 1 },
            id,
            witnesses,
            spellings,
            is_copy,
            past: None,
        };
        let (journal, _) = open("first").await;
        futures::try_join!(journal.outdate_copies(), journal.save_head(&head)).unwrap();
        drop(journal);
        // Times of birth go by the kernel's tick.
        let copy = "sleep 0.05 && cp -a first copy && mkdir new && cp -a first/streams new";
        assert!(std::process::Command::new("sh").args(["-c", copy]).current_dir(&folder).status().unwrap().success());
        let keeps_births = folder.path().metadata().unwrap().created().is_ok();
        for (name, is_copy) in [("first", false), ("copy", keeps_births), ("copy", keeps_births), ("new", false)] {
            assert_eq!(open(name).await.1[0].0.is_copy.is_some(), is_copy, "{name}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_torn_end_loses_nothing_that_was_answered_and_damage_is_noticed() {
        let disk = MemoryDisk::new(1).mount();
        let (journal, _) = Journal::open(disk.clone(), DiskReserve::default()).await.unwrap();
        let mut page = Page::new("t", "@s", 1);
        for row_count in 1..=3 {
            journal.append(&mut page, vec![Record { row_count, ..Record::default() }], Marks::default()).await.unwrap();
        }
        let (whole, restarted) = (disk.read(&page.name).await.unwrap(), Page { records: 0, ..page.clone() });
        let read_with = async |at: usize, page: &Page| {
            let mut bytes = whole.to_vec();
            bytes[at] ^= 1;
            disk.put(&page.name, bytes.into()).await.unwrap();
            let Contents { records, has_lost_rows } = journal.read(page).await.unwrap();
            (Vec::from_iter(records.iter().map(|it| it.row_count)), has_lost_rows)
        };
        assert_eq!(read_with(whole.len() - 1, &restarted).await, (vec![1, 2], false));
        assert_eq!(read_with(whole.len() - 1, &page).await, (vec![1, 2], true));
        assert_eq!(read_with(0, &restarted).await, (vec![2, 3], true));
    }
}

//! The Raft log: all in memory, and on disk as one file of changes that is rewritten after each compaction.
//!
//! One task writes, in order, and syncs once for all that queued up meanwhile. Any prefix of the file is a state
//! that the log once had. So damage anywhere reads as an old disk, which [`super::standing`] deals with.

use std::collections::VecDeque;
use std::fmt::Debug;
use std::io;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;
use std::time::Duration;

use openraft::storage::{IOFlushed, LogState, RaftLogReader, RaftLogStorage};
use openraft::{EntryPayload, OptionalSend};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use xorcast_model::wire;
use xorcast_store::Disk;

use super::{Entry, LogId, Types, Vote, record};

pub const FILE: &str = "catalog/log";
const RETRY: Duration = Duration::from_millis(500);

#[derive(Serialize, Deserialize)]
enum Change {
    Vote(Vote),
    Append(Entry),
    TruncateAfter(Option<LogId>),
    PurgeThrough(LogId),
}

#[derive(Default)]
struct Content {
    vote: Option<Vote>,
    purged: Option<LogId>,
    entries: VecDeque<Entry>,
}

impl Content {
    fn apply(&mut self, change: Change) {
        match change {
            Change::Vote(vote) => self.vote = Some(vote),
            Change::Append(entry) => {
                self.entries.truncate(self.offset(entry.log_id.index));
                self.entries.push_back(entry);
            }
            Change::TruncateAfter(last) => self.entries.truncate(last.map_or(0, |last| self.offset_after(last.index))),
            Change::PurgeThrough(last) => {
                self.entries.drain(..self.offset_after(last.index));
                self.purged = Some(last);
            }
        }
    }

    /// The number of entries before `index`.
    fn offset(&self, index: u64) -> usize {
        self.entries.partition_point(|entry| entry.log_id.index < index)
    }

    fn offset_after(&self, index: u64) -> usize {
        self.entries.partition_point(|entry| entry.log_id.index <= index)
    }

    fn last(&self) -> Option<LogId> {
        self.entries.back().map(|entry| entry.log_id).or(self.purged)
    }

    fn encode(&self) -> Vec<u8> {
        let head = self.vote.map(Change::Vote).into_iter().chain(self.purged.map(Change::PurgeThrough));
        let mut bytes = Vec::new();
        for change in head.chain(self.entries.iter().cloned().map(Change::Append)) {
            bytes.extend_from_slice(&record::frame(wire::encode(&change)));
        }
        bytes
    }
}

#[derive(Default)]
struct Inner {
    content: Content,
    unwritten: Vec<u8>,
    must_rewrite: bool,
    callbacks: Vec<IOFlushed<Types>>,
    changes: u64,
}

impl Inner {
    fn add(&mut self, change: Change) {
        self.must_rewrite |= matches!(change, Change::PurgeThrough(_));
        self.unwritten.extend_from_slice(&record::frame(wire::encode(&change)));
        self.content.apply(change);
    }
}

#[derive(Clone, Copy, Default)]
struct Progress {
    changes_synced: u64,
    is_failing: bool,
    is_closed: bool,
}

#[derive(Clone, Default)]
pub struct Log {
    inner: Arc<Mutex<Inner>>,
    wake: Arc<Notify>,
    progress: watch::Sender<Progress>,
    /// Of one replication message.
    batch_bytes: Option<usize>,
}

impl Log {
    /// `snapshot` is the last entry that the snapshot on the same disk covers.
    pub async fn load(disk: &dyn Disk, snapshot: Option<LogId>) -> io::Result<Self> {
        let mut bytes = record::read_or_empty(disk, FILE).await?;
        if !bytes.is_empty() {
            // Raft acknowledges what it finds here without writing it, and a killed process may not have synced it.
            disk.sync(FILE).await?;
        }
        let mut content = Content::default();
        while let Some(change) = record::take(&mut bytes)? {
            content.apply(record::decode(&change)?);
        }
        if content.purged > snapshot {
            tracing::error!("the catalog's snapshot is damaged or missing, so this box starts again without a log");
            content = Content::default();
        }
        if let Some(last) = snapshot.filter(|last| !content.entries.iter().any(|entry| entry.log_id == *last))
            && content.purged != snapshot
        {
            // The snapshot was installed over a shorter or conflicting log, and the purge did not reach the disk.
            content.entries.clear();
            content.purged = Some(last);
        }
        // Damage may have taken the vote, which is never behind the log.
        if let Some(leader) = content.last().map(|last| last.leader_id)
            && content.vote.is_none_or(|vote| vote.leader_id < leader)
        {
            content.vote = Some(Vote::new(leader.term, leader.node_id));
        }
        let inner = Inner { content, must_rewrite: true, ..Inner::default() };
        Ok(Self { inner: Arc::new(Mutex::new(inner)), ..Self::default() })
    }

    pub fn with_batches_of(self, bytes: usize) -> Self {
        Self { batch_bytes: Some(bytes), ..self }
    }

    pub fn vote(&self) -> Option<Vote> {
        self.inner.lock().content.vote
    }

    pub fn last(&self) -> Option<LogId> {
        self.inner.lock().content.last()
    }

    /// What has been purged was committed, and so is the same in every log.
    pub fn has(&self, id: LogId) -> bool {
        let content = &self.inner.lock().content;
        content.purged.is_some_and(|purged| id.index <= purged.index)
            || content.entries.get(content.offset(id.index)).is_some_and(|entry| entry.log_id == id)
    }

    /// Begins a log that has nothing in it. Like `raise_vote`, it is only for a box that is about to stand, while Raft is
    /// not running. Its vote for itself then syncs both.
    pub fn found(&self, first: Entry) {
        self.change_later(Change::Append(first));
    }

    pub fn raise_vote(&self, vote: Vote) {
        if self.vote().is_none_or(|known| known.leader_id < vote.leader_id) {
            self.change_later(Change::Vote(vote));
        }
    }

    /// Whether the last write failed. The log then acknowledges nothing, and keeps trying.
    pub fn is_failing(&self) -> bool {
        self.progress.borrow().is_failing
    }

    pub fn is_writing(&self) -> bool {
        self.progress.borrow().changes_synced < self.inner.lock().changes
    }

    /// Waits until every change so far is on the disk.
    pub async fn synced(&self) -> io::Result<()> {
        let changes = self.inner.lock().changes;
        _ = self.progress.subscribe().wait_for(|it| it.changes_synced >= changes || it.is_closed).await;
        if self.progress.borrow().is_closed { Err(io::Error::other("the log is closed")) } else { Ok(()) }
    }

    /// Says that `write_for_ever` has been dropped.
    pub fn close(&self) {
        self.progress.send_modify(|progress| progress.is_closed = true);
    }

    pub async fn write_for_ever(&self, disk: &dyn Disk) -> ! {
        loop {
            self.wake.notified().await;
            while let Err(error) = self.write(disk).await {
                if !self.is_failing() {
                    tracing::error!(%error, "cannot write the catalog's log");
                }
                self.progress.send_modify(|progress| progress.is_failing = true);
                // The file may now end in half a record, and a failed sync may have dropped earlier ones.
                self.inner.lock().must_rewrite = true;
                tokio::time::sleep(RETRY).await;
            }
        }
    }

    async fn write(&self, disk: &dyn Disk) -> io::Result<()> {
        let (bytes, is_whole, changes_synced, callbacks) = {
            let inner = &mut *self.inner.lock();
            let (unwritten, is_whole) = (std::mem::take(&mut inner.unwritten), std::mem::take(&mut inner.must_rewrite));
            (if is_whole { inner.content.encode() } else { unwritten }, is_whole, inner.changes, inner.callbacks.len())
        };
        if is_whole {
            disk.put(FILE, bytes.into()).await?;
        } else if !bytes.is_empty() {
            disk.append(FILE, bytes.into()).await?;
            disk.sync(FILE).await?;
        }
        self.inner.lock().callbacks.drain(..callbacks).for_each(|callback| callback.io_completed(Ok(())));
        self.progress.send_replace(Progress { changes_synced, is_failing: false, is_closed: false });
        Ok(())
    }

    fn change(&self, changes: impl IntoIterator<Item = Change>, callback: Option<IOFlushed<Types>>) {
        let inner = &mut *self.inner.lock();
        changes.into_iter().for_each(|change| inner.add(change));
        inner.callbacks.extend(callback);
        inner.changes += 1;
        self.wake.notify_one();
    }

    /// It is written with the next change, and before it.
    fn change_later(&self, change: Change) {
        self.inner.lock().add(change);
    }

    fn entries(&self, range: impl RangeBounds<u64>, bytes_max: usize) -> Vec<Entry> {
        let content = &self.inner.lock().content;
        let first = match range.start_bound() {
            Bound::Included(&index) => content.offset(index),
            Bound::Excluded(&index) => content.offset_after(index),
            Bound::Unbounded => 0,
        };
        let mut bytes = 0;
        let fits = |entry: &&Entry| {
            let fits = bytes < bytes_max && range.contains(&entry.log_id.index);
            if let EntryPayload::Normal(proposal) = &entry.payload {
                bytes += proposal.command.len();
            }
            fits
        };
        content.entries.range(first..).take_while(fits).cloned().collect()
    }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + OptionalSend,
    {
        Ok(self.entries(range, usize::MAX))
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        Ok(self.entries(start..end, self.batch_bytes.unwrap_or(usize::MAX)))
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.vote())
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let content = &self.inner.lock().content;
        Ok(LogState { last_purged_log_id: content.purged, last_log_id: content.last() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        // That a vote has won promises nothing new, and goes to the disk with the winner's first entry.
        if vote.committed && self.vote().is_some_and(|saved| saved.leader_id == vote.leader_id) {
            self.change_later(Change::Vote(*vote));
            return Ok(());
        }
        self.change([Change::Vote(*vote)], None);
        self.synced().await
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + OptionalSend,
    {
        self.change(entries.into_iter().map(Change::Append), Some(callback));
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.change([Change::TruncateAfter(last)], None);
        Ok(())
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        self.change([Change::PurgeThrough(last)], None);
        Ok(())
    }
}

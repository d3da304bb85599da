//! The Raft log: all in memory, and on disk as one file of changes that is rewritten after each compaction, room allowing.
//!
//! One task writes, in order, and syncs once for all that queued up meanwhile. Any prefix of the file is a state
//! that the log once had. So damage anywhere reads as an old disk, which [`super::standing`] deals with.

use std::collections::VecDeque;
use std::fmt::Debug;
use std::io;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use openraft::storage::{IOFlushed, LogState, RaftLogReader, RaftLogStorage};
use openraft::{EntryPayload, OptionalSend};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;
use xorcast_model::{NodeId, cbor};
use xorcast_store::Disk;

use super::ahead::Ahead;
use super::record_file::RecordFile;
use super::{Entry, LogId, Types, Vote, foreign, record};

/// An entry that is only named takes next to no room in a message. But a voter may lack it after all.
const NAMED_ENTRY_DIVISOR: usize = 8;
pub const FILE: &str = "catalog/log";
const RETRY: Duration = Duration::from_millis(500);
/// A write that takes longer than this, and than its bytes take at the rate below, has met a disk that hangs.
const WRITE_TIME_MAX: Duration = Duration::from_secs(10);
const WRITTEN_BYTES_PER_S_MIN: f64 = 1e6;

/// `Deserialize` reads the records of 0.5.0 and earlier.
#[derive(serde::Deserialize, Encode, Decode)]
#[cbor(flat)]
pub(super) enum Change {
    #[n(0)]
    Vote(#[cbor(n(0), with = "foreign")] Vote),
    #[n(1)]
    Append(#[cbor(n(0), with = "foreign")] Entry),
    #[n(2)]
    TruncateAfter(#[cbor(n(0), with = "foreign")] Option<LogId>),
    #[n(3)]
    PurgeThrough(#[cbor(n(0), with = "foreign")] LogId),
}

#[derive(Default)]
struct Content {
    vote: Option<Vote>,
    purged: Option<LogId>,
    entries: VecDeque<Entry>,
    /// The last entry is a candidate's nomination of voters. It counts, and is stored, only once another follows it.
    is_last_tentative: bool,
}

fn bytes_of(entry: &Entry) -> usize {
    if let EntryPayload::Normal(proposal) = &entry.payload { proposal.command.len() } else { 0 }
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

    fn firm_entries(&self) -> impl DoubleEndedIterator<Item = &Entry> {
        self.entries.range(..self.entries.len() - usize::from(self.is_last_tentative))
    }

    /// A file that was removed under a running box begins again in the middle.
    fn has_hole(&self) -> bool {
        let first = self.purged.map_or(0, |purged| purged.index.saturating_add(1));
        self.entries.iter().zip(first..=u64::MAX).any(|(entry, index)| entry.log_id.index != index)
    }

    fn encode(&self) -> Bytes {
        let head = self.vote.map(Change::Vote).into_iter().chain(self.purged.map(Change::PurgeThrough));
        let mut bytes = Vec::new();
        for change in head.chain(self.firm_entries().cloned().map(Change::Append)) {
            bytes.extend_from_slice(&record::frame(cbor::encode(&change)));
        }
        bytes.into()
    }
}

#[derive(Default)]
struct Inner {
    content: Content,
    unwritten: Vec<u8>,
    wants_rewrite: bool,
    callbacks: Vec<IOFlushed<Types>>,
    changes: u64,
    /// The number of the change with this box's latest vote for itself.
    candidacy: u64,
    /// When the write that is under way should have ended.
    write_due: Option<Instant>,
}

impl Inner {
    fn add(&mut self, change: Change) {
        let tentative = match (self.take_tentative(), &change) {
            (Some(entry), Change::Append(next)) if next.log_id.index > entry.log_id.index => {
                self.add(Change::Append(entry));
                None
            }
            (Some(entry), Change::PurgeThrough(last)) if last.index < entry.log_id.index => Some(entry),
            (entry, change) => entry.filter(|_| matches!(change, Change::Vote(_))),
        };
        self.wants_rewrite |= matches!(change, Change::PurgeThrough(_));
        self.unwritten.extend_from_slice(&record::frame(cbor::encode(&change)));
        self.content.apply(change);
        self.put_tentative(tentative);
    }

    fn put_tentative(&mut self, entry: Option<Entry>) {
        self.content.is_last_tentative = entry.is_some();
        self.content.entries.extend(entry);
    }

    fn take_tentative(&mut self) -> Option<Entry> {
        std::mem::take(&mut self.content.is_last_tentative).then(|| self.content.entries.pop_back()).flatten()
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
    ahead: Ahead,
    owner: Option<NodeId>,
}

impl Log {
    /// `snapshot` is the last entry that the snapshot on the same disk covers. The file is for [`Self::write_for_ever`].
    pub async fn load(disk: &dyn Disk, snapshot: Option<LogId>) -> io::Result<(Self, RecordFile)> {
        let mut bytes = record::read_or_empty(disk, FILE).await?;
        let (mut inner, file_bytes) = (Inner::default(), bytes.len());
        while let Some(change) = record::take(&mut bytes)? {
            inner.content.apply(change.decode()?);
        }
        let mut file = RecordFile::found(FILE, file_bytes - bytes.len());
        if inner.content.purged > snapshot || inner.content.has_hole() && snapshot.is_none() {
            tracing::error!("a part of the catalog's log or its snapshot is missing, so this box starts again without");
            (inner, file) = (Inner::default(), RecordFile::found(FILE, 0));
        }
        let content = &inner.content;
        let has = |last: LogId| content.purged == Some(last) || content.entries.iter().any(|it| it.log_id == last);
        if let Some(last) = snapshot.filter(|&last| !has(last) || content.has_hole()) {
            // The snapshot was installed over a shorter or conflicting log, and the purge did not reach the disk.
            inner.add(Change::TruncateAfter(None));
            inner.add(Change::PurgeThrough(last));
        } else if snapshot.is_none() && content.last().is_some_and(|last| last.index == 0) {
            // A founding or a recovery that got nowhere. Its entry would outrank real logs.
            inner.add(Change::TruncateAfter(None));
        }
        // Damage may have taken the vote, which is never behind the log.
        if let Some(leader) = inner.content.last().map(|last| last.leader_id)
            && inner.content.vote.is_none_or(|vote| vote.leader_id < leader)
        {
            inner.add(Change::Vote(Vote::new(leader.term, leader.node_id)));
        }
        let log = Self { inner: Arc::new(Mutex::new(inner)), ..Self::default() };
        // Raft acknowledges what it finds here without writing it.
        if file_bytes > 0
            && let Err(error) = file.settle(disk).await
        {
            log.fail(&error);
            log.wake.notify_one();
        }
        Ok((log, file))
    }

    pub fn owned_by(self, owner: NodeId, batch_bytes: usize, ahead: Ahead) -> Self {
        Self { owner: Some(owner), batch_bytes: Some(batch_bytes), ahead, ..self }
    }

    pub fn vote(&self) -> Option<Vote> {
        self.inner.lock().content.vote
    }

    pub fn last(&self) -> Option<LogId> {
        let content = &self.inner.lock().content;
        content.firm_entries().next_back().map(|entry| entry.log_id).or(content.purged)
    }

    /// What has been purged was committed, and so is the same in every log.
    pub fn has(&self, id: LogId) -> bool {
        let content = &self.inner.lock().content;
        content.purged.is_some_and(|purged| id.index <= purged.index)
            || content.entries.get(content.offset(id.index)).is_some_and(|entry| entry.log_id == id)
    }

    /// Adds an entry that names the voters, or with `None` takes that back if no other has followed it. Like
    /// `raise_vote`, it is only for a box that is about to stand, while Raft is not running.
    pub fn set_tentative(&self, entry: Option<Entry>) {
        let inner = &mut *self.inner.lock();
        inner.take_tentative();
        inner.put_tentative(entry);
    }

    pub fn has_tentative(&self) -> bool {
        self.inner.lock().content.is_last_tentative
    }

    /// The newest entry that must go, for those that are left up to `last` to have at most this many bytes.
    pub fn excess_before(&self, last: LogId, bytes_max: usize) -> Option<LogId> {
        let (content, mut bytes) = (&self.inner.lock().content, 0);
        let is_excess = |entry: &&Entry| {
            bytes += bytes_of(entry);
            bytes > bytes_max
        };
        content.entries.range(..content.offset_after(last.index)).rev().find(is_excess).map(|entry| entry.log_id)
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

    /// Whether it is failing, or a write is long overdue.
    pub fn is_stuck(&self) -> bool {
        self.is_failing() || self.inner.lock().write_due.is_some_and(|due| due < Instant::now())
    }

    pub fn is_writing(&self) -> bool {
        let changes = self.inner.lock().changes;
        self.progress.borrow().changes_synced < changes
    }

    /// Waits until every change so far is on the disk.
    pub async fn synced(&self) -> io::Result<()> {
        let changes = self.inner.lock().changes;
        self.synced_through(changes).await
    }

    /// A candidate asks for votes while it syncs its own. It must wait for this before it counts one, or sends an entry.
    pub async fn candidacy_synced(&self) -> io::Result<()> {
        let changes = self.inner.lock().candidacy;
        self.synced_through(changes).await
    }

    async fn synced_through(&self, changes: u64) -> io::Result<()> {
        _ = self.progress.subscribe().wait_for(|it| it.changes_synced >= changes || it.is_closed).await;
        if self.progress.borrow().is_closed { Err(io::Error::other("the log is closed")) } else { Ok(()) }
    }

    /// Says that `write_for_ever` has been dropped.
    pub fn close(&self) {
        self.progress.send_modify(|progress| progress.is_closed = true);
    }

    pub async fn write_for_ever(&self, disk: &dyn Disk, mut file: RecordFile) -> ! {
        loop {
            self.wake.notified().await;
            while let Err(error) = self.write(disk, &mut file).await {
                self.fail(&error);
                tokio::time::sleep(RETRY).await;
            }
        }
    }

    fn fail(&self, error: &io::Error) {
        if !self.is_failing() {
            tracing::error!(%error, "cannot write the catalog's log");
        }
        self.progress.send_modify(|progress| progress.is_failing = true);
        // That may free room, and leaves bad sectors behind.
        self.inner.lock().wants_rewrite = true;
    }

    async fn write(&self, disk: &dyn Disk, file: &mut RecordFile) -> io::Result<()> {
        let (new, whole, changes_synced, callbacks) = {
            let inner = &mut *self.inner.lock();
            let whole = std::mem::take(&mut inner.wants_rewrite).then(|| inner.content.encode());
            let bytes = whole.as_ref().map_or(inner.unwritten.len(), Bytes::len) as f64;
            let time = WRITE_TIME_MAX + Duration::from_secs_f64(bytes / WRITTEN_BYTES_PER_S_MIN);
            inner.write_due = Some(Instant::now() + time);
            (Bytes::from(std::mem::take(&mut inner.unwritten)), whole, inner.changes, inner.callbacks.len())
        };
        let outcome = file.write(disk, new.clone(), whole).await;
        let inner = &mut *self.inner.lock();
        inner.write_due = None;
        outcome.inspect_err(|_| _ = inner.unwritten.splice(..0, new))?;
        inner.callbacks.drain(..callbacks).for_each(|callback| callback.io_completed(Ok(())));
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
            bytes += bytes_of(entry) / if self.ahead.can_name(entry) { NAMED_ENTRY_DIVISOR } else { 1 };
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
        if !vote.committed && Some(vote.leader_id.node_id) == self.owner {
            let inner = &mut *self.inner.lock();
            inner.candidacy = inner.changes;
            return Ok(());
        }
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

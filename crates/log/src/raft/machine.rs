//! Applies committed entries to the [`Replica`], and keeps its snapshot.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftSnapshotBuilder, RaftStateMachine};
use openraft::type_config::alias::StoredMembershipOf;
use openraft::{EntryPayload, OptionalSend, StoredMembership};
use tokio::sync::{Mutex, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use xorcast_model::Cpu;
use xorcast_store::Disk;

use super::leisure::Leisure;
use super::record::Content;
use super::{Entry, Kind, LogId, Replica, Snapshot, SnapshotMeta, Types, record};
use crate::{Application, StateMachine};

pub const FILE: &str = "catalog/snapshot";
const RETRY: Duration = Duration::from_millis(500);
const RETRY_MAX: Duration = Duration::from_secs(8);
/// Other tasks get a turn after this many entries, this many bytes of them, or this long.
const ENTRIES_PER_TURN: usize = 32;
const BYTES_PER_TURN: u64 = 64 << 10;
const TIME_PER_TURN: Duration = Duration::from_millis(10);

/// What the snapshot file covers, and its content for as long as it is being sent to anyone.
struct Saved {
    meta: SnapshotMeta,
    content: Weak<Bytes>,
}

struct Shared(Arc<Bytes>);

impl AsRef<[u8]> for Shared {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

#[derive(Clone)]
pub struct Machine {
    pub replica: watch::Sender<Replica>,
    application: Arc<dyn Application>,
    disk: Arc<dyn Disk>,
    cpu: Cpu,
    stop: CancellationToken,
    /// The lock is held while the file is read or replaced.
    saved: Arc<Mutex<Option<Saved>>>,
    snapshot_bytes: Arc<AtomicU64>,
    /// Of the commands that were applied after the snapshot.
    later_bytes: Arc<AtomicU64>,
    /// Which instance of Raft this handle belongs to, and which is the latest.
    instance: u64,
    latest_instance: Arc<AtomicU64>,
    hears_a_leader: Arc<dyn Fn() -> bool + Send + Sync>,
    leisure: Leisure,
}

/// `None` if there is none, or it is damaged.
async fn read_snapshot(disk: &dyn Disk) -> io::Result<Option<Bytes>> {
    Ok(record::take(&mut record::read_or_empty(disk, FILE).await?)?.map(|content| match content {
        Content::Postcard(snapshot) => Replica::wrap_unversioned(&snapshot),
        Content::Cbor(snapshot) => snapshot,
    }))
}

impl Machine {
    pub async fn load(
        application: Arc<dyn Application>,
        disk: Arc<dyn Disk>,
        cpu: Cpu,
        stop: CancellationToken,
    ) -> io::Result<Self> {
        let reader = application.clone();
        let replica = match read_snapshot(&*disk).await? {
            Some(content) => cpu.brief(move || Replica::from_snapshot(&*reader, &content)).await?,
            None => Replica::new(&*application),
        };
        let saved = replica.meta.last_log_id.map(|_| Saved { meta: replica.meta.clone(), content: Weak::new() });
        Ok(Self {
            replica: watch::Sender::new(replica),
            application,
            disk,
            cpu,
            stop,
            saved: Arc::new(Mutex::new(saved)),
            snapshot_bytes: Arc::default(),
            later_bytes: Arc::default(),
            instance: 0,
            latest_instance: Arc::default(),
            hears_a_leader: Arc::new(|| false),
            leisure: Leisure::default(),
        })
    }

    /// It then applies at [leisure](super::leisure).
    pub fn following_while(self, hears_a_leader: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self { hears_a_leader: Arc::new(hears_a_leader), ..self }
    }

    /// Raft's worker outlives its shutdown, and may be in the middle of a conversion. It applies nothing from now on.
    pub fn for_new_instance(&self) -> Self {
        Self { instance: self.latest_instance.fetch_add(1, Ordering::SeqCst) + 1, ..self.clone() }
    }

    pub fn bytes_after_snapshot(&self) -> u64 {
        self.later_bytes.load(Ordering::Relaxed)
    }

    /// Whether another is worth the wear on the flash.
    pub fn is_snapshot_worthwhile(&self) -> bool {
        self.bytes_after_snapshot() >= self.snapshot_bytes.load(Ordering::Relaxed) / 2
    }

    pub fn applied(&self) -> Option<LogId> {
        self.replica.borrow().meta.last_log_id
    }

    fn freeze(&self) -> Frozen {
        Frozen { replica: Arc::new(self.replica.borrow().clone()), machine: self.clone() }
    }

    /// Waits out a full disk, because an error would stop Raft.
    async fn save(&self, meta: &SnapshotMeta, file: Bytes) -> io::Result<()> {
        let put = async {
            let mut pause = RETRY;
            while let Err(error) = self.try_to_save(meta, file.clone()).await {
                tracing::warn!(%error, "cannot write the catalog's snapshot");
                tokio::time::sleep(pause).await;
                pause = RETRY_MAX.min(pause * 2);
            }
        };
        self.stop.run_until_cancelled(put).await.ok_or_else(|| io::Error::other("the catalog is shut down"))
    }

    async fn try_to_save(&self, meta: &SnapshotMeta, file: Bytes) -> io::Result<()> {
        let (mut saved, bytes) = (self.saved.lock().await, file.len() as u64);
        if saved.as_ref().is_none_or(|saved| saved.meta.last_log_id <= meta.last_log_id) {
            // A try that is bound to fail would take, for a moment, the room that the log appends in.
            if self.disk.free_bytes().await? < bytes {
                return Err(io::ErrorKind::StorageFull.into());
            }
            self.disk.put(FILE, file).await?;
            *saved = Some(Saved { meta: meta.clone(), content: Weak::new() });
            self.snapshot_bytes.store(bytes, Ordering::Relaxed);
            self.later_bytes.store(0, Ordering::Relaxed);
        }
        Ok(())
    }

    /// The new state, if the entry ends an unversioned log. That takes seconds, in which heartbeats must go on.
    async fn convert_at(&self, entry: &Entry) -> Option<Box<dyn StateMachine>> {
        let EntryPayload::Normal(proposal) = &entry.payload else { return None };
        let ended = self.replica.borrow().ended_by(proposal)?;
        tracing::info!(index = entry.log_id.index, "converting the catalog of an earlier release");
        Some(self.cpu.heavy(move || ended.convert()).await)
    }

    fn apply_entry(
        &self,
        replica: &mut Replica,
        entry: Entry,
        converted: Option<Box<dyn StateMachine>>,
    ) -> io::Result<Bytes> {
        if self.instance != self.latest_instance.load(Ordering::SeqCst) {
            return Err(io::Error::other("another instance of Raft has taken over"));
        }
        let (LogId { leader_id, index }, mut verdict) = (entry.log_id, Bytes::new());
        let version = replica.lineage.version;
        match entry.payload {
            EntryPayload::Blank => {}
            EntryPayload::Normal(proposal) => {
                self.later_bytes.fetch_add(proposal.command.len() as u64, Ordering::Relaxed);
                verdict = replica.apply(&*self.application, &proposal)?;
            }
            EntryPayload::Membership(membership) => {
                replica.meta.last_membership = StoredMembership::new(Some(entry.log_id), membership);
            }
        }
        if converted.is_some() || version > 0 && version < replica.lineage.version {
            replica.lineage.converted_at = Some(index);
            // The next snapshot is worthwhile at once.
            self.snapshot_bytes.store(0, Ordering::Relaxed);
        }
        if let Some(state) = converted {
            (replica.state, replica.unversioned) = (state, None);
            replica.state.begin_version(replica.lineage.version);
        }
        replica.lineage.terms.note_entry(index, (leader_id.term, leader_id.node_id));
        replica.meta.last_log_id = Some(entry.log_id);
        Ok(verdict)
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Bytes;
    type SnapshotBuilder = Frozen;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        let meta = self.replica.borrow().meta.clone();
        Ok((meta.last_log_id, meta.last_membership))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + OptionalSend,
    {
        let (mut applied, mut bytes_before, mut turn_began) = (0, self.bytes_after_snapshot(), Instant::now());
        while let Some((entry, responder)) = entries.try_next().await? {
            // The stream never waits, and after a restart it has the whole log.
            if applied == ENTRIES_PER_TURN
                || self.bytes_after_snapshot().abs_diff(bytes_before) > BYTES_PER_TURN
                || turn_began.elapsed() > TIME_PER_TURN
            {
                tokio::task::yield_now().await;
                (applied, bytes_before, turn_began) = (0, self.bytes_after_snapshot(), Instant::now());
            }
            applied += 1;
            let (converted, mut verdict) = (self.convert_at(&entry).await, Ok(Bytes::new()));
            let is_batch = matches!(&entry.payload, EntryPayload::Normal(it) if it.kind == Kind::Gathered);
            let began = Instant::now();
            self.replica.send_modify(|replica| verdict = self.apply_entry(replica, entry, converted));
            let verdict = verdict?;
            if let Some(responder) = responder {
                responder.send(verdict);
            } else if is_batch && (self.hears_a_leader)() {
                let rest = self.leisure.rest_after(began, Instant::now());
                if !rest.is_zero() {
                    tokio::time::sleep(rest).await;
                }
            }
        }
        Ok(())
    }

    async fn try_create_snapshot_builder(&mut self, force: bool) -> Option<Frozen> {
        (force || self.is_snapshot_worthwhile()).then(|| self.freeze())
    }

    async fn get_snapshot_builder(&mut self) -> Frozen {
        self.freeze()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, content: Bytes) -> io::Result<()> {
        let application = self.application.clone();
        let read = move || (Replica::from_snapshot(&*application, &content), record::frame(content));
        let (replica, file) = self.cpu.brief(read).await;
        let replica = replica?;
        if replica.meta != *meta {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a snapshot does not cover what its sender said"));
        }
        self.save(meta, file).await?;
        self.replica.send_replace(replica);
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let mut guard = self.saved.lock().await;
        let Some(saved) = &mut *guard else { return Ok(None) };
        let content = match saved.content.upgrade() {
            Some(content) => Some(content),
            None => read_snapshot(&*self.disk).await?.map(Arc::new),
        };
        if let Some(content) = content {
            saved.content = Arc::downgrade(&content);
            return Ok(Some(Snapshot { meta: saved.meta.clone(), snapshot: Bytes::from_owner(Shared(content)) }));
        }
        tracing::warn!("the catalog's snapshot is damaged, and is being made again");
        drop(guard);
        // No entry is applied meanwhile, so this does not wait for room.
        let (meta, file) = self.freeze().encode().await;
        _ = self.try_to_save(&meta, file.clone()).await;
        Ok(Some(Snapshot { meta, snapshot: file.slice(record::HEADER_BYTES..) }))
    }
}

/// The replica as it was when Raft asked for a snapshot, which must not cover more than Raft knows to be applied.
pub struct Frozen {
    replica: Arc<Replica>,
    machine: Machine,
}

impl Frozen {
    async fn encode(&self) -> (SnapshotMeta, Bytes) {
        let replica = self.replica.clone();
        (replica.meta.clone(), self.machine.cpu.heavy(move || record::frame(replica.to_snapshot())).await)
    }
}

impl RaftSnapshotBuilder<Types> for Frozen {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let (meta, file) = self.encode().await;
        self.machine.save(&meta, file.clone()).await?;
        Ok(Snapshot { meta, snapshot: file.slice(record::HEADER_BYTES..) })
    }
}

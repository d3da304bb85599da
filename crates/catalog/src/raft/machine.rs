//! Applies committed entries to the [`Replica`], and keeps its snapshot.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftSnapshotBuilder, RaftStateMachine};
use openraft::type_config::alias::StoredMembershipOf;
use openraft::{EntryPayload, OptionalSend, StoredMembership};
use tokio::sync::{Mutex, watch};
use tokio_util::sync::CancellationToken;
use xorcast_model::Cpu;
use xorcast_store::Disk;

use super::{LogId, Proposal, Replica, Snapshot, SnapshotMeta, Types, record};
use crate::Applied;
use crate::state::Verdict;

pub const FILE: &str = "catalog/snapshot";
const RETRY: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub struct Machine {
    pub replica: watch::Sender<Replica>,
    disk: Arc<dyn Disk>,
    cpu: Cpu,
    stop: CancellationToken,
    /// What the snapshot file covers. The lock is held while the file is read or replaced.
    saved: Arc<Mutex<Option<SnapshotMeta>>>,
    /// The bytes of commands still to be applied before another snapshot is worth the wear on the flash.
    bytes_until_snapshot: Arc<AtomicU64>,
}

impl Machine {
    pub async fn load(disk: Arc<dyn Disk>, cpu: Cpu, stop: CancellationToken) -> io::Result<Self> {
        let content = record::take(&mut record::read_or_empty(&*disk, FILE).await?)?;
        let replica: Replica = match content {
            Some(content) => cpu.brief(move || Replica::from_snapshot(&content)).await?,
            None => Replica::default(),
        };
        let saved = Arc::new(Mutex::new(replica.meta.last_log_id.map(|_| replica.meta.clone())));
        Ok(Self { replica: watch::Sender::new(replica), disk, cpu, stop, saved, bytes_until_snapshot: Arc::default() })
    }

    pub fn applied(&self) -> Option<LogId> {
        self.replica.borrow().meta.last_log_id
    }

    fn freeze(&self) -> Frozen {
        Frozen { replica: Arc::new(self.replica.borrow().clone()), machine: self.clone() }
    }

    /// Waits out a full disk, because an error would stop Raft.
    async fn save(&self, meta: &SnapshotMeta, file: Bytes) -> io::Result<()> {
        let mut saved = self.saved.lock().await;
        if saved.as_ref().is_some_and(|saved| saved.last_log_id > meta.last_log_id) {
            return Ok(());
        }
        let put = async {
            while let Err(error) = self.disk.put(FILE, file.clone()).await {
                tracing::warn!(%error, "cannot write the catalog's snapshot");
                tokio::time::sleep(RETRY).await;
            }
        };
        self.stop.run_until_cancelled(put).await.ok_or_else(|| io::Error::other("the catalog is shut down"))?;
        *saved = Some(meta.clone());
        self.bytes_until_snapshot.store(file.len() as u64 / 2, Ordering::Relaxed);
        Ok(())
    }

    fn apply_proposal(&self, replica: &mut Replica, proposal: &Proposal) -> io::Result<Verdict> {
        let left = self.bytes_until_snapshot.load(Ordering::Relaxed);
        self.bytes_until_snapshot.store(left.saturating_sub(proposal.command.len() as u64), Ordering::Relaxed);
        Ok(replica.apply_once(proposal.id, record::decode(&proposal.command)?))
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
        while let Some((entry, responder)) = entries.try_next().await? {
            let mut verdict = Ok(Ok(Applied::Unchanged));
            self.replica.send_modify(|replica| {
                match entry.payload {
                    EntryPayload::Blank => {}
                    EntryPayload::Normal(proposal) => verdict = self.apply_proposal(replica, &proposal),
                    EntryPayload::Membership(membership) => {
                        replica.meta.last_membership = StoredMembership::new(Some(entry.log_id), membership);
                    }
                }
                if verdict.is_ok() {
                    let LogId { leader_id, index } = entry.log_id;
                    replica.state.note_entry(index, (leader_id.term, leader_id.node_id));
                    replica.meta.last_log_id = Some(entry.log_id);
                }
            });
            let verdict = verdict?;
            if let Some(responder) = responder {
                responder.send(verdict);
            }
        }
        Ok(())
    }

    async fn try_create_snapshot_builder(&mut self, force: bool) -> Option<Frozen> {
        (force || self.bytes_until_snapshot.load(Ordering::Relaxed) == 0).then(|| self.freeze())
    }

    async fn get_snapshot_builder(&mut self) -> Frozen {
        self.freeze()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, content: Bytes) -> io::Result<()> {
        let (replica, file) = self.cpu.brief(move || (Replica::from_snapshot(&content), record::frame(content))).await;
        let replica = replica?;
        if replica.meta != *meta {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a snapshot does not cover what its sender said"));
        }
        self.save(meta, file).await?;
        self.replica.send_replace(replica);
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let saved = self.saved.lock().await;
        let Some(meta) = saved.clone() else { return Ok(None) };
        match record::take(&mut record::read_or_empty(&*self.disk, FILE).await?)? {
            Some(snapshot) => Ok(Some(Snapshot { meta, snapshot })),
            None => {
                tracing::warn!("the catalog's snapshot is damaged, and is being made again");
                drop(saved);
                self.freeze().build_snapshot().await.map(Some)
            }
        }
    }
}

/// The replica as it was when Raft asked for a snapshot, which must not cover more than Raft knows to be applied.
pub struct Frozen {
    replica: Arc<Replica>,
    machine: Machine,
}

impl RaftSnapshotBuilder<Types> for Frozen {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let (replica, meta) = (self.replica.clone(), self.replica.meta.clone());
        let file = self.machine.cpu.heavy(move || record::frame(replica.to_snapshot())).await;
        self.machine.save(&meta, file.clone()).await?;
        Ok(Snapshot { meta, snapshot: file.slice(record::HEADER_BYTES..) })
    }
}

//! The log's part of two fuzz targets: its file, a witness's files, and snapshots.

use bytes::Bytes;
use futures::FutureExt;
use openraft::entry::RaftEntry;
use xorcast_model::{NodeId, cbor};
use xorcast_store::MemoryDisk;

use super::log::{self, Change, Log};
use super::{Entry, Kind, LogId, Proposal, Replica, Vote, record};
use crate::witness::Record;
use crate::{Application, LogIdentity, check_data_folder};

pub const SEPARATOR: u8 = 0xfe;

/// The input as a log's file and as a witness's. A fuzzer cannot guess a digest, so its parts also get the right ones.
pub fn load_records(bytes: &[u8]) {
    let parts = || bytes.split(|&byte| byte == SEPARATOR).map(Bytes::copy_from_slice);
    let framed = |version| parts().flat_map(|part| record::frame_as(version, part)).collect();
    for file in [Bytes::copy_from_slice(bytes), framed(record::POSTCARD), framed(record::CBOR)] {
        let disk = MemoryDisk::new(0).mount();
        let load = async {
            for name in ["catalog/joined", "catalog/witness"] {
                disk.put(name, file.clone()).await?;
                _ = check_data_folder(&*disk, LogIdentity::default()).await;
            }
            disk.put(log::FILE, file).await?;
            Log::load(&*disk, None).await
        };
        if let Ok((log, _)) = load.now_or_never().expect("a simulated disk has no latency unless it is given one") {
            assert!(log.last().is_none_or(|last| log.vote().is_some_and(|vote| vote.leader_id >= last.leader_id)));
        }
    }
}

/// Seeds for [`load_records`].
pub fn record_seeds() -> [Vec<u8>; 2] {
    let vote = Vote::new(1, NodeId(0));
    let id = LogId::new(vote.leader_id, 0);
    let changes = [Change::Vote(vote), Change::Append(Entry::new_blank(id)), Change::TruncateAfter(Some(id))];
    let notes = [Record::Identity(LogIdentity::default()), Record::Entry(id), Record::JobStarted("job".into())];
    [changes.map(|it| cbor::encode(&it)).join(&SEPARATOR), notes.map(|it| cbor::encode(&it)).join(&SEPARATOR)]
}

/// Whatever is taken for a snapshot must give one that comes back the same.
pub fn load_snapshot(application: &dyn Application, bytes: &[u8]) {
    let contents = [Bytes::copy_from_slice(bytes), Replica::wrap_unversioned(bytes)];
    for replica in contents.iter().filter_map(|content| Replica::from_snapshot(application, content).ok()) {
        let snapshot = replica.to_snapshot();
        assert!(Replica::from_snapshot(application, &snapshot).unwrap().to_snapshot() == snapshot);
    }
}

pub fn snapshot_after(application: &dyn Application, commands: impl Iterator<Item = Bytes>) -> Bytes {
    let mut replica = Replica::new(application);
    for (nonce, command) in (0..).zip(commands) {
        _ = replica.apply(application, &Proposal::new(Kind::Command, command, nonce));
    }
    replica.to_snapshot()
}

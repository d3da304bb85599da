//! Two fuzz targets: the log's file, the commands in it, the snapshot that they make and reads of that; and the other files.

use bytes::Bytes;
use futures::FutureExt;
use xorcast_model::{Output, wire};
use xorcast_store::MemoryDisk;

use super::Replica;
use super::log::{self, Log};
use super::record;
use crate::reads::Read;
use crate::{Command, Intake, JobFilter, LogIdentity, PAGE_ITEMS_MAX, State, check_data_folder, held_results};

pub fn run(bytes: &[u8]) {
    load_log(Bytes::copy_from_slice(bytes));
    // A fuzzer cannot guess a digest, so each part of the input also gets the right one.
    let parts = || bytes.split(|&byte| byte == SEPARATOR);
    load_log(parts().flat_map(|part| record::frame(Bytes::copy_from_slice(part))).collect());
    let state = apply(parts().filter_map(|part| wire::decode(part).ok()));
    parts().filter_map(|part| wire::decode::<Read>(part).ok()).for_each(|read| drop(read.answer(&state)));
}

pub const SEPARATOR: u8 = 0xfe;

/// The input as a snapshot, as a held result and as a witness's file, each time with the right digests.
pub fn load_files(bytes: &[u8]) {
    if let Ok(replica) = Replica::from_snapshot(bytes) {
        let snapshot = replica.to_snapshot();
        assert!(Replica::from_snapshot(&snapshot).unwrap().to_snapshot() == snapshot);
    }
    let (disk, frame) = (MemoryDisk::new(0).mount(), |part| record::frame(Bytes::copy_from_slice(part)));
    let load = async {
        disk.put("results/0", frame(bytes)).await?;
        if let Some(job) = held_results::read(&*disk, "results/0").await? {
            let restore = crate::RecoveryChange::Restore { committed: vec![job], started: Vec::new() };
            apply([Command::Recovery(restore)].into_iter());
        }
        for name in ["catalog/joined", "catalog/witness"] {
            disk.put(name, bytes.split(|&byte| byte == SEPARATOR).flat_map(frame).collect()).await?;
            _ = check_data_folder(&*disk, LogIdentity::default()).await;
        }
        std::io::Result::Ok(())
    };
    load.now_or_never().expect("the disk has no latency").unwrap();
}

/// Seeds for [`load_files`].
pub fn files_after(commands: Vec<Command>) -> Vec<Vec<u8>> {
    let mut replica = Replica::default();
    (0..).zip(commands).for_each(|(id, command)| _ = replica.apply_once(id, command));
    let jobs = replica.state.jobs(&JobFilter::default(), None, PAGE_ITEMS_MAX);
    let witness = [wire::encode(&(0u8, LogIdentity::default())), wire::encode(&[1u8; 4]), wire::encode(&(2u8, "job"))];
    let files = jobs.iter().map(|job| wire::encode(&(1u8, job)).to_vec());
    files.chain([replica.to_snapshot().to_vec(), witness.join(&SEPARATOR)]).collect()
}

fn load_log(file: Bytes) {
    let disk = MemoryDisk::new(0).mount();
    let load = async {
        disk.put(log::FILE, file).await?;
        Log::load(&*disk, None).await
    };
    if let Ok((log, _)) = load.now_or_never().expect("a simulated disk has no latency unless it is given one") {
        assert!(log.last().is_none_or(|last| log.vote().is_some_and(|vote| vote.leader_id >= last.leader_id)));
    }
}

/// No command may undo a commit or change a pinned input, and a snapshot must hold the whole state.
fn apply(commands: impl Iterator<Item = Command>) -> State {
    let mut replica = Replica::default();
    let digests = |output: &Output| Vec::from_iter(output.parts.iter().map(|part| part.object.digest));
    let contents = |state: &State, id: &str| {
        let files = state.pinned_input(id).ok()?.files;
        Some(Vec::from_iter(files.values().flatten().map(|file| file.content)))
    };
    for command in commands {
        let (before, is_forgetting) = (replica.state.clone(), matches!(command, Command::ForgetQueries { .. }));
        // A lost file that comes again may be stored in other bytes. A job that pinned the lost one then fails.
        let replaces =
            matches!(&command, Command::Intake { intake: Intake::Deliver(it), .. } if !it.replaces.is_empty());
        _ = replica.apply_once(before.position(), command.clone());
        let state = &replica.state;
        for job in before.jobs(&JobFilter::default(), None, PAGE_ITEMS_MAX) {
            let Some(now) = state.job(&job.id) else {
                assert!(is_forgetting && !job.is_running(), "only a query that has ended is ever forgotten");
                continue;
            };
            assert!(job.output().is_none() || job.output().map(digests) == now.output().map(digests));
            let input = contents(state, &job.id);
            let pinned = contents(&before, &job.id);
            assert!(
                input == pinned
                    || input.is_none() && !now.is_running()
                    || replaces && input.is_none() != pinned.is_none(),
                "{command:?}: {pinned:?} became {input:?}"
            );
        }
        assert!(state.unlisted(&Vec::from_iter(state.objects().map(|(_, object)| object.id))).is_empty());
    }
    let snapshot = replica.to_snapshot();
    let restored = Replica::from_snapshot(&snapshot).unwrap();
    assert!(restored.to_snapshot() == snapshot);
    restored.state
}

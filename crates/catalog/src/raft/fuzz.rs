//! A fuzz target: the log's file, the commands in it, the snapshot that they make, and reads of that.

use bytes::Bytes;
use futures::FutureExt;
use xorcast_model::{Output, wire};
use xorcast_store::MemoryDisk;

use super::Replica;
use super::log::{self, Log};
use super::record;
use crate::reads::Read;
use crate::{Command, JobFilter, PAGE_ITEMS_MAX, State};

pub fn run(bytes: &[u8]) {
    load_log(Bytes::copy_from_slice(bytes));
    // A fuzzer cannot guess a digest, so each part of the input also gets the right one.
    let parts = || bytes.split(|&byte| byte == SEPARATOR);
    load_log(parts().flat_map(|part| record::frame(Bytes::copy_from_slice(part))).collect());
    let state = apply(parts().filter_map(|part| wire::decode(part).ok()));
    parts().filter_map(|part| wire::decode::<Read>(part).ok()).for_each(|read| drop(read.answer(&state)));
}

pub const SEPARATOR: u8 = 0xfe;

fn load_log(file: Bytes) {
    let disk = MemoryDisk::new(0).mount();
    let load = async {
        disk.put(log::FILE, file).await?;
        Log::load(&*disk, None).await
    };
    if let Ok(log) = load.now_or_never().expect("a simulated disk has no latency unless it is given one") {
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
        let before = replica.state.clone();
        _ = replica.apply_once(before.position(), command);
        let state = &replica.state;
        for job in before.jobs(&JobFilter::default(), None, PAGE_ITEMS_MAX) {
            let now = state.job(&job.id).expect("a job is never forgotten");
            assert!(job.output().is_none() || job.output().map(digests) == now.output().map(digests));
            let input = contents(state, &job.id);
            assert!(input == contents(&before, &job.id) || input.is_none() && !now.is_running());
        }
        assert!(state.unlisted(&Vec::from_iter(state.objects().map(|(_, object)| object.id))).is_empty());
    }
    let snapshot = replica.to_snapshot();
    let restored = Replica::from_snapshot(&snapshot).unwrap();
    assert!(restored.to_snapshot() == snapshot);
    restored.state
}

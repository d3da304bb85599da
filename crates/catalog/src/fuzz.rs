//! Two fuzz targets: the log's file, the commands in it, the snapshot that they make and reads of that; and the other files.

use bytes::Bytes;
use futures::FutureExt;
pub use xorcast_log::fuzz::{SEPARATOR, record_seeds};
use xorcast_log::fuzz::{load_records, load_snapshot, snapshot_after};
use xorcast_log::record;
use xorcast_model::{Output, cbor};
use xorcast_store::MemoryDisk;

use crate::application::Hooks;
use crate::reads::Read;
use crate::{Applier, Command, Intake, JobFilter, PAGE_ITEMS_MAX, State, held_results, input};

pub fn run(bytes: &[u8]) {
    load_records(bytes);
    let parts = || bytes.split(|&byte| byte == SEPARATOR);
    let state = apply(parts().filter_map(|part| crate::entry::decode(part).ok()));
    parts()
        .filter_map(|part| cbor::decode::<Read>(part).ok())
        .for_each(|read| drop(state.with_files(|it| read.answer(it))));
}

/// The input as a snapshot, as a held result and as a witness's file, each time with the right digests.
pub fn load_files(bytes: &[u8]) {
    load_snapshot(&Hooks::default(), bytes);
    load_records(bytes);
    let disk = MemoryDisk::new(0).mount();
    let load = async {
        disk.put("results/0", record::frame(Bytes::copy_from_slice(bytes))).await?;
        held_results::read(&*disk, "results/0").await
    };
    if let Ok(Some(crate::Holding::Output(job))) = load.now_or_never().expect("the disk has no latency") {
        let restore = crate::RecoveryChange::Restore { committed: vec![*job], started: Vec::new() };
        apply([Command::Recovery(restore)].into_iter());
    }
}

/// Seeds for [`load_files`].
pub fn files_after(commands: Vec<Command>) -> Vec<Vec<u8>> {
    let snapshot = snapshot_after(&Hooks::default(), commands.iter().map(cbor::encode));
    let jobs = apply(commands.into_iter()).jobs(&JobFilter::default(), None, PAGE_ITEMS_MAX);
    jobs.iter().map(cbor::encode).chain([snapshot]).map(Vec::from).collect()
}

/// No command may undo a commit or change a pinned input, and a snapshot must hold the whole state.
fn apply(commands: impl Iterator<Item = Command>) -> State {
    let mut state = State::default();
    let digests = |output: &Output| Vec::from_iter(output.parts.iter().map(|part| part.object.digest));
    let contents = |state: &State, id: &str| {
        let (input, missed) = state.with_files(|it| it.pinned_input(id));
        let files = input.ok().filter(|_| missed.is_empty())?.files;
        Some(Vec::from_iter(files.values().flatten().map(|file| file.content)))
    };
    for command in commands {
        let (before, is_forgetting) = (state.clone(), matches!(command, Command::ForgetQueries { .. }));
        // A lost file that comes again may be stored in other bytes. A job that pinned the lost one then fails.
        let replaces = matches!(&command, Command::Input(input::Command::Intake { intake: Intake::Deliver(it), .. }) if !it.replaces.is_empty());
        _ = Applier::default().apply(&mut state, command.clone());
        for job in before.jobs(&JobFilter::default(), None, PAGE_ITEMS_MAX) {
            let Some(now) = state.job(&job.id) else {
                assert!(is_forgetting && !job.is_running(), "only a query that has ended is ever forgotten");
                continue;
            };
            assert!(job.output().is_none() || job.output().map(digests) == now.output().map(digests));
            let input = contents(&state, &job.id);
            let pinned = contents(&before, &job.id);
            assert!(
                input == pinned
                    || before.input().manifests().chain(state.input().manifests()).next().is_some()
                    || input.is_none() && !now.is_running()
                    || replaces && input.is_none() != pinned.is_none(),
                "{command:?}: {pinned:?} became {input:?}"
            );
        }
        assert!(state.unlisted(&Vec::from_iter(state.objects().map(|(_, object)| object.id))).is_empty());
    }
    let snapshot = cbor::encode(&state);
    let restored = cbor::decode(&snapshot).unwrap();
    assert!(cbor::encode(&restored) == snapshot);
    restored
}

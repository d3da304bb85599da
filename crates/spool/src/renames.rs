//! Which files came into their folder by a rename. A file's times cannot show that: `chmod` leaves the same trace.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use tokio::io::unix::AsyncFd;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use crate::folder::{TAKING, is_draft};

/// Further files wait to settle, as if they had been written in place.
const RENAMED_MAX: usize = 10_000;
/// ext4, XFS, Btrfs, F2FS, UBIFS, ZFS and tmpfs, as `statfs` names them. Others may be changed behind this kernel's back.
const LOCAL_FILE_SYSTEMS: [u32; 7] =
    [0xef53, 0x5846_5342, 0x9123_683e, 0xf2f5_2010, 0x2405_1905, 0x2fc1_2fc1, 0x0102_1994];

pub(crate) struct Renames {
    shared: Arc<Shared>,
    _listener: AbortOnDropHandle<()>,
}

struct Shared {
    events: AsyncFd<OwnedFd>,
    seen: Mutex<Seen>,
    arrivals: watch::Sender<()>,
    stirs: watch::Sender<()>,
}

#[derive(Default)]
struct Seen {
    folders: BTreeMap<i32, PathBuf>,
    renamed: BTreeSet<PathBuf>,
    /// Some folder could not be watched, or may change without an event.
    may_miss_changes: bool,
}

impl Renames {
    #[expect(unsafe_code)]
    pub fn start() -> io::Result<Self> {
        let events = inotify::init(CreateFlags::NONBLOCK | CreateFlags::CLOEXEC)?;
        // SAFETY: the descriptor is owned, and is neither closed nor replaced while it is registered.
        let events = unsafe { AsyncFd::register(events) }?;
        let (seen, arrivals, stirs) = Default::default();
        let shared = Arc::new(Shared { events, seen, arrivals, stirs });
        let listener = shared.clone();
        let listen = async move {
            while let Ok(mut ready) = listener.events.readable().await {
                ready.clear_ready();
                listener.read_events(&mut listener.seen.lock());
            }
        };
        Ok(Self { shared, _listener: AbortOnDropHandle::new(tokio::spawn(listen)) })
    }

    /// Watching again changes nothing, unless the folder has been replaced.
    pub fn watch(&self, folder: &Path) {
        let comings = WatchFlags::MOVED_TO | WatchFlags::CREATE | WatchFlags::CLOSE_WRITE;
        let goings = WatchFlags::MOVED_FROM | WatchFlags::DELETE | WatchFlags::MOVE_SELF;
        let mut seen = self.shared.seen.lock();
        let tells_all = match folder.file_name() {
            // Only the box itself changes that one.
            Some(name) if is_draft(name) => name == TAKING,
            _ => match inotify::add_watch(&self.shared.events, folder, comings | goings) {
                Ok(id) => seen.folders.insert(id, folder.to_owned()).is_some() || is_local(folder),
                Err(error) => error == rustix::io::Errno::NOENT,
            },
        };
        if !tells_all && !std::mem::replace(&mut seen.may_miss_changes, true) {
            self.shared.stirs.send_replace(());
        }
    }

    pub fn has(&self, path: &Path) -> bool {
        let mut seen = self.shared.seen.lock();
        self.shared.read_events(&mut seen);
        seen.renamed.contains(path)
    }

    pub fn arrival(&self) -> BoxFuture<'static, ()> {
        let mut arrivals = self.shared.arrivals.subscribe();
        Box::pin(async move { _ = arrivals.changed().await })
    }

    pub fn stir(&self) -> BoxFuture<'static, ()> {
        let mut stirs = self.shared.stirs.subscribe();
        if self.shared.seen.lock().may_miss_changes {
            stirs.mark_changed();
        }
        Box::pin(async move { _ = stirs.changed().await })
    }
}

fn is_local(folder: &Path) -> bool {
    rustix::fs::statfs(folder).is_ok_and(|it| LOCAL_FILE_SYSTEMS.contains(&(it.f_type as u32)))
}

impl Shared {
    fn read_events(&self, seen: &mut Seen) {
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut events = inotify::Reader::new(&self.events, &mut buffer);
        while let Ok(event) = events.next() {
            self.stirs.send_replace(());
            let (what, name) = (event.events(), event.file_name().map(|name| OsStr::from_bytes(name.to_bytes())));
            if what.contains(ReadFlags::QUEUE_OVERFLOW) {
                seen.renamed.clear();
            } else if what.contains(ReadFlags::IGNORED) {
                seen.folders.remove(&event.wd());
            } else if let Some((folder, name)) = seen.folders.get(&event.wd()).zip(name.filter(|it| !is_draft(it))) {
                match what.contains(ReadFlags::MOVED_TO) && seen.renamed.len() < RENAMED_MAX {
                    true => seen.renamed.insert(folder.join(name)),
                    false => seen.renamed.remove(&folder.join(name)),
                };
                if !what.intersects(ReadFlags::MOVED_FROM | ReadFlags::DELETE) {
                    self.arrivals.send_replace(());
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn drafts_and_removals_stir_and_only_a_local_folder_is_ever_still() {
        let (folder, renames) =
            (tempfile::TempDir::with_prefix_in("spool", "/dev/shm").unwrap(), Renames::start().unwrap());
        renames.watch(folder.path());
        let draft = folder.path().join("a.tmp");
        for change in [|path: &Path| std::fs::create_dir(path), |path: &Path| std::fs::remove_dir(path)] {
            let (mut stir, arrival) = (renames.stir(), renames.arrival());
            assert!(timeout(Duration::from_millis(50), &mut stir).await.is_err());
            change(&draft).unwrap();
            timeout(Duration::from_secs(60), stir).await.unwrap();
            assert!(arrival.now_or_never().is_none());
        }
        for untold in [Path::new("/proc/self"), &draft] {
            let renames = Renames::start().unwrap();
            renames.watch(untold);
            assert!(renames.stir().now_or_never().is_some());
        }
    }
}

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

use crate::folder::is_draft;

/// Further files wait to settle, as if they had been written in place.
const RENAMED_MAX: usize = 10_000;

pub(crate) struct Renames {
    shared: Arc<Shared>,
    _listener: AbortOnDropHandle<()>,
}

struct Shared {
    events: AsyncFd<OwnedFd>,
    seen: Mutex<Seen>,
    arrivals: watch::Sender<()>,
}

#[derive(Default)]
struct Seen {
    folders: BTreeMap<i32, PathBuf>,
    renamed: BTreeSet<PathBuf>,
}

impl Renames {
    #[expect(unsafe_code)]
    pub fn start() -> io::Result<Self> {
        let events = inotify::init(CreateFlags::NONBLOCK | CreateFlags::CLOEXEC)?;
        // SAFETY: the descriptor is owned, and is neither closed nor replaced while it is registered.
        let events = unsafe { AsyncFd::register(events) }?;
        let shared = Arc::new(Shared { events, seen: Mutex::default(), arrivals: watch::Sender::new(()) });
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
        let mut seen = self.shared.seen.lock();
        if !folder.file_name().is_some_and(is_draft)
            && let Ok(id) =
                inotify::add_watch(&self.shared.events, folder, comings | WatchFlags::MOVED_FROM | WatchFlags::DELETE)
        {
            seen.folders.insert(id, folder.to_owned());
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
}

impl Shared {
    fn read_events(&self, seen: &mut Seen) {
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut events = inotify::Reader::new(&self.events, &mut buffer);
        while let Ok(event) = events.next() {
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

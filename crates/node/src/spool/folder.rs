//! One table's folder in the spool.
//!
//! ```text
//! NAME --claim--> .taking/NAME --acknowledged--> removed
//!                              --refused-------> refused/NAME~DIGEST, beside NAME~DIGEST.why
//! ```
//!
//! A claim keeps a collector that reuses a name from replacing a file between its reading and its removal. Neither a
//! claim nor a removal is synced: a file that comes back after a crash is recognised by its name and content.

use std::ffi::{OsStr, OsString};
use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use nix::libc;
use xorcast_model::{Blob, Window};

const TAKING: &str = ".taking";
const REFUSED: &str = "refused";
const DRAFT_ENDINGS: [&str; 6] = [".tmp", ".part", ".partial", ".filepart", ".crdownload", "~"];
/// For a file that was written in place, because some programs close a file between writes.
const QUIET: Duration = Duration::from_secs(1);
/// The same, where the system will not say whether the file is open. Longer than a collector takes over a file.
const BLIND_QUIET: Duration = Duration::from_secs(90);

#[derive(Clone)]
pub(super) struct Folder(pub PathBuf);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Readiness {
    Claimed,
    Whole,
    /// It will be whole unless it changes soon.
    Settling,
    Open,
}

#[derive(Clone, Debug)]
pub(super) struct Entry {
    pub name: OsString,
    pub readiness: Readiness,
    /// The window that it ends, if it is an empty file named `WINDOW.end`.
    pub ends: Option<Window>,
    pub since_created: Duration,
    pub since_modified: Duration,
    pub modified: Option<SystemTime>,
}

impl Folder {
    pub fn was_used(&self) -> bool {
        self.0.join(TAKING).exists()
    }

    pub fn begin_use(&self) -> io::Result<()> {
        fs::create_dir(self.0.join(TAKING)).or_else(ignore(io::ErrorKind::AlreadyExists))
    }

    /// Oldest first.
    pub fn scan(&self) -> io::Result<Vec<Entry>> {
        let mut entries = Vec::new();
        for (dir, is_claimed) in [(self.0.join(TAKING), true), (self.0.clone(), false)] {
            for entry in fs::read_dir(&dir)? {
                let name = entry?.file_name();
                let (path, text) = (dir.join(&name), name.to_string_lossy());
                if text.starts_with('.') || text == REFUSED || DRAFT_ENDINGS.iter().any(|it| text.ends_with(it)) {
                    continue;
                }
                let Some(metadata) = fs::symlink_metadata(&path).ok().filter(|it| !it.is_dir()) else { continue };
                let marker = text.strip_suffix(".end").filter(|_| metadata.is_file() && metadata.len() == 0);
                entries.push(Entry {
                    ends: marker.and_then(|window| window.parse().ok()),
                    readiness: if is_claimed { Readiness::Claimed } else { readiness(&path, &metadata) },
                    since_created: age(metadata.created().or(metadata.modified())),
                    since_modified: age(metadata.modified()),
                    modified: metadata.modified().ok(),
                    name,
                });
            }
        }
        entries.sort_by(|a, b| (a.modified, &a.name).cmp(&(b.modified, &b.name)));
        Ok(entries)
    }

    /// False if an earlier file of this name is still being taken.
    pub fn claim(&self, name: &OsStr) -> io::Result<bool> {
        let is_free = self.claimed(name).symlink_metadata().is_err();
        if is_free { fs::rename(self.0.join(name), self.claimed(name)).map(|()| true) } else { Ok(false) }
    }

    pub fn claimed(&self, name: &OsStr) -> PathBuf {
        self.0.join(TAKING).join(name)
    }

    pub fn remove(&self, name: &OsStr) -> io::Result<()> {
        fs::remove_file(self.claimed(name))
    }

    pub fn refuse(&self, name: &OsStr, label: &str, reason: &str) -> io::Result<()> {
        let dir = self.explain(label, reason)?;
        fs::rename(self.claimed(name), dir.join(label))?;
        self.sync_refused()
    }

    /// Returns once the rows are safe, so that the file they came from may go.
    pub fn set_aside(&self, label: &str, pieces: &[Blob], reason: &str) -> io::Result<()> {
        let dir = self.explain(label, reason)?;
        let mut file = File::create(dir.join(label))?;
        pieces.iter().try_for_each(|piece| file.write_all(&piece.read_all()?))?;
        file.sync_all()?;
        self.sync_refused()
    }

    /// The folder may itself be new.
    fn sync_refused(&self) -> io::Result<()> {
        [&self.0.join(REFUSED), &self.0].into_iter().try_for_each(|dir| File::open(dir)?.sync_all())
    }

    fn explain(&self, label: &str, reason: &str) -> io::Result<PathBuf> {
        let dir = self.0.join(REFUSED);
        fs::create_dir_all(&dir)?;
        fs::write(dir.join(format!("{label}.why")), format!("{reason}\n"))?;
        Ok(dir)
    }

    /// Once a mended file has been moved back and taken.
    pub fn forget_reason(&self, label: &str) -> io::Result<()> {
        fs::remove_file(self.0.join(REFUSED).join(format!("{label}.why"))).or_else(ignore(io::ErrorKind::NotFound))
    }
}

fn ignore(kind: io::ErrorKind) -> impl FnOnce(io::Error) -> io::Result<()> {
    move |error| if error.kind() == kind { Ok(()) } else { Err(error) }
}

/// A time in the future counts too, or a file would wait for a clock that was set back.
fn age(time: io::Result<SystemTime>) -> Duration {
    time.map_or(Duration::ZERO, |time| time.elapsed().unwrap_or_else(|ahead| ahead.duration()))
}

fn readiness(path: &Path, metadata: &Metadata) -> Readiness {
    // A rename changes a file's status without changing its content.
    let was_moved_in = (metadata.ctime(), metadata.ctime_nsec()) != (metadata.mtime(), metadata.mtime_nsec());
    let is_quiet = |quiet| was_moved_in || age(metadata.modified()) >= quiet;
    // Anything else is refused when it is taken.
    match if metadata.is_file() { is_open_for_writing(path) } else { Some(false) } {
        Some(true) => Readiness::Open,
        Some(false) if is_quiet(QUIET) => Readiness::Whole,
        Some(false) => Readiness::Settling,
        None if is_quiet(BLIND_QUIET) => Readiness::Whole,
        None => Readiness::Open,
    }
}

/// Linux refuses a read lease on a file that any process may write to. Asking takes the file's owner or `CAP_LEASE`.
#[expect(unsafe_code)]
fn is_open_for_writing(path: &Path) -> Option<bool> {
    let Ok(file) = File::open(path) else { return Some(false) };
    // SAFETY: the descriptor is open, and this command takes an integer. The lease ends when the file is closed.
    if unsafe { libc::fcntl(file.as_raw_fd(), libc::F_SETLEASE, libc::F_RDLCK) } == 0 {
        return Some(false);
    }
    (io::Error::last_os_error().kind() == io::ErrorKind::WouldBlock).then_some(true)
}

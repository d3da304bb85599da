//! The file system that holds a spool, real or simulated.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::future::BoxFuture;
use nix::libc;
use tokio::signal::unix::{SignalKind, signal};
use xorcast_model::checked::{CheckedPath, Mismatch};

use crate::renames::Renames;

/// NFS, CIFS and SMB2, as `statfs` names them. They refuse a lease whenever the server has delegated none, so their answer
/// says nothing of writers.
const NETWORK_FILE_SYSTEMS: [u32; 3] = [0x6969, 0xff53_4d42, 0xfe53_4d42];
const READ_ERRORS_PATIENCE: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileKind {
    File,
    Folder,
    /// A symbolic link that leads to a folder, or to nothing that the box can see.
    LinkToFolder,
    /// Such as a link to a file.
    Other,
}

/// Differs after any change to a file's content.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileStatus {
    pub kind: FileKind,
    pub inode: u64,
    pub bytes: u64,
    /// Of its content, as its writer says.
    pub modified_ns: i128,
    /// Of its content, its name or its mode.
    pub changed_ns: i128,
}

pub trait SpoolDisk: Send + Sync {
    fn list(&self, folder: &Path) -> io::Result<Vec<OsString>>;
    /// Does not follow a link.
    fn status(&self, path: &Path) -> io::Result<FileStatus>;
    /// `None` if the file system does not keep it.
    fn made_at(&self, _path: &Path) -> Option<SystemTime> {
        None
    }
    /// `None` if the system will not say.
    fn is_open_for_writing(&self, path: &Path) -> Option<bool>;
    /// Whether it was seen to come by a rename, and has not been written to since. Only known in a listed folder.
    fn was_renamed_in(&self, path: &Path) -> bool;
    /// Resolves when something may have come into a listed folder since the call. It need not notice everything.
    fn arrival(&self) -> BoxFuture<'static, ()>;
    /// Resolves once any name in a listed folder may have come or gone since the call: at once, if the system might not tell.
    fn stir(&self) -> BoxFuture<'static, ()> {
        Box::pin(std::future::ready(()))
    }
    fn open(&self, path: &CheckedPath) -> io::Result<Box<dyn Read + Send>>;
    /// Makes the folder of `to` if need be. It is not synced.
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;
    fn remove(&self, path: &Path) -> io::Result<()>;
    /// Makes the file's folder if need be, and returns once the content is synced.
    fn write(&self, path: &Path, pieces: &mut dyn Iterator<Item = io::Result<Bytes>>) -> io::Result<()>;
    /// It holds no thread that computes, since every file needs it.
    fn sync_file(&self, path: &Path) -> BoxFuture<'static, io::Result<()>>;
    fn sync_folder(&self, folder: &Path) -> io::Result<()>;
}

pub struct RealDisk {
    renames: Option<Renames>,
}

impl RealDisk {
    pub fn open(root: &Path) -> io::Result<Self> {
        fs::create_dir_all(root)?;
        // A writer that opens a file during our brief lease on it sends this signal, which would end the process.
        drop(signal(SignalKind::io())?);
        let warn = |error: &io::Error| tracing::warn!(%error, "cannot watch the spool, so every file waits to settle");
        Ok(Self { renames: Renames::start().inspect_err(warn).ok() })
    }
}

impl SpoolDisk for RealDisk {
    fn list(&self, folder: &Path) -> io::Result<Vec<OsString>> {
        self.renames.iter().for_each(|renames| renames.watch(folder));
        fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name())).collect()
    }

    fn status(&self, path: &Path) -> io::Result<FileStatus> {
        let metadata = fs::symlink_metadata(path)?;
        let nanoseconds = |seconds: i64, rest: i64| i128::from(seconds) * 1_000_000_000 + i128::from(rest);
        Ok(FileStatus {
            kind: match metadata.file_type() {
                kind if kind.is_file() => FileKind::File,
                kind if kind.is_dir() => FileKind::Folder,
                kind if kind.is_symlink() && fs::metadata(path).map_or(true, |it| it.is_dir()) => {
                    FileKind::LinkToFolder
                }
                _ => FileKind::Other,
            },
            inode: metadata.ino(),
            bytes: metadata.len(),
            modified_ns: nanoseconds(metadata.mtime(), metadata.mtime_nsec()),
            changed_ns: nanoseconds(metadata.ctime(), metadata.ctime_nsec()),
        })
    }

    fn made_at(&self, path: &Path) -> Option<SystemTime> {
        fs::metadata(path).and_then(|it| it.created()).ok()
    }

    /// Linux refuses a read lease on a file that any process may write to. Asking takes the file's owner or `CAP_LEASE`.
    #[expect(unsafe_code)]
    fn is_open_for_writing(&self, path: &Path) -> Option<bool> {
        let file = File::open(path).ok()?;
        if NETWORK_FILE_SYSTEMS.contains(&(rustix::fs::fstatfs(&file).ok()?.f_type as u32)) {
            return None;
        }
        // SAFETY: the descriptor is open, and this command takes an integer. The lease ends when the file is closed.
        if unsafe { libc::fcntl(file.as_raw_fd(), libc::F_SETLEASE, libc::F_RDLCK) } == 0 {
            return Some(false);
        }
        (io::Error::last_os_error().kind() == io::ErrorKind::WouldBlock).then_some(true)
    }

    fn was_renamed_in(&self, path: &Path) -> bool {
        self.renames.as_ref().is_some_and(|renames| renames.has(path))
    }

    fn arrival(&self) -> BoxFuture<'static, ()> {
        self.renames.as_ref().map_or_else(|| Box::pin(std::future::pending()) as _, Renames::arrival)
    }

    fn stir(&self) -> BoxFuture<'static, ()> {
        self.renames.as_ref().map_or_else(|| Box::pin(std::future::ready(())) as _, Renames::stir)
    }

    fn open(&self, path: &CheckedPath) -> io::Result<Box<dyn Read + Send>> {
        Ok(Box::new(path.open()?))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, with_folder(to)?)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn write(&self, path: &Path, pieces: &mut dyn Iterator<Item = io::Result<Bytes>>) -> io::Result<()> {
        let mut file = File::create(with_folder(path)?)?;
        for piece in pieces {
            file.write_all(&piece?)?;
        }
        xorcast_store::timed_sync(|| file.sync_all())
    }

    fn sync_file(&self, path: &Path) -> BoxFuture<'static, io::Result<()>> {
        let path = path.to_owned();
        let sync = move || xorcast_store::timed_sync(|| File::open(path)?.sync_data());
        Box::pin(async move { tokio::task::spawn_blocking(sync).await? })
    }

    fn sync_folder(&self, folder: &Path) -> io::Result<()> {
        xorcast_store::timed_sync(|| File::open(folder)?.sync_all())
    }
}

/// Makes one level only, so that a source's folder that was removed stays so.
fn with_folder(path: &Path) -> io::Result<PathBuf> {
    match path.parent().map_or(Ok(()), fs::create_dir) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
        _ => Ok(path.to_owned()),
    }
}

/// Whether the box is at fault, and only for now. Any other error would come again, and hold up the folder for ever. So
/// would a bad sector, which is what a read error means once the file has been `failing_for` long.
pub(crate) fn is_passing(error: &io::Error, failing_for: Duration) -> bool {
    matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM | libc::EAGAIN | libc::ETIMEDOUT))
        || Mismatch::is_cause_of(error)
        || (error.raw_os_error() == Some(libc::EIO) && failing_for < READ_ERRORS_PATIENCE)
}

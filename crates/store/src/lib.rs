//! Durable files, on a real disk or a simulated one.

mod memory;
mod overdue;
mod real;

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use rustix::io::Errno;

pub use memory::{DiskImage, MemoryDisk};
pub use real::{RealDisk, make_empty_folder, slow_down_syncs, timed_sync};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileInfo {
    /// With its folder, as the other calls take it.
    pub name: String,
    pub bytes: u64,
}

/// Reads one file as [`Disk::read_at_blocking`] does. Once the file has changed, it may give the old content or fail.
pub type Reader = Arc<dyn Fn(u64, usize) -> io::Result<Bytes> + Send + Sync>;

/// One box's files. A name is `folder/file`, and folders appear as they are needed.
///
/// A missing file is `ErrorKind::NotFound`, and a full disk `ErrorKind::StorageFull`. Callers make one change to a
/// file at a time. A change whose future is dropped may still happen, but before any later change or `read` of the file.
#[async_trait]
pub trait Disk: Send + Sync + 'static {
    /// Creates or replaces a file, durably. A crash leaves the old content or the new.
    async fn put(&self, name: &str, content: Bytes) -> io::Result<()>;

    /// Adds to a file, creating it if need be. A crash before `sync` may lose or garble what was added. After an
    /// error the file may end in a part of `content`.
    async fn append(&self, name: &str, content: Bytes) -> io::Result<()>;

    /// Makes the file, and all that was appended to it, durable.
    async fn sync(&self, name: &str) -> io::Result<()>;

    /// Cuts a file to its first `bytes`, and makes those durable even if an earlier `sync` failed. It needs no room.
    async fn keep_prefix(&self, name: &str, bytes: u64) -> io::Result<()>;

    /// Up to `bytes` from `offset`: fewer if the file ends first.
    async fn read_at(&self, name: &str, offset: u64, bytes: usize) -> io::Result<Bytes>;

    /// `read_at` for threads that may block.
    fn read_at_blocking(&self, name: &str, offset: u64, bytes: usize) -> io::Result<Bytes>;

    /// For many reads of a file. It blocks.
    fn reader(self: Arc<Self>, name: String) -> io::Result<Reader> {
        Ok(reader_by_name(self, name))
    }

    async fn read(&self, name: &str) -> io::Result<Bytes> {
        self.read_at(name, 0, usize::MAX).await
    }

    /// A copy of the file has a later one. `None` if the disk does not keep it.
    async fn made_at(&self, _name: &str) -> Option<std::time::SystemTime> {
        None
    }

    /// A folder's files, sorted by name. Those that were `put` are durable, whichever process wrote them.
    async fn list(&self, folder: &str) -> io::Result<Vec<FileInfo>>;

    /// Removing a missing file succeeds. A crash may bring the file back.
    async fn remove(&self, name: &str) -> io::Result<()>;

    async fn free_bytes(&self) -> io::Result<u64>;

    /// Whether a change or a read is long overdue.
    fn is_stuck(&self) -> bool {
        false
    }
}

/// Whether a read met a bad sector, or a checksum of the file system that is wrong.
pub fn is_damage(error: &io::Error) -> bool {
    Errno::from_io_error(error).is_some_and(|errno| [Errno::IO, Errno::BADMSG].contains(&errno))
}

/// Of bytes or of inodes.
pub fn is_lack_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

fn reader_by_name(disk: Arc<impl Disk + ?Sized>, name: String) -> Reader {
    Arc::new(move |offset, bytes| disk.read_at_blocking(&name, offset, bytes))
}

fn folder_of(name: &str) -> io::Result<&str> {
    let is_plain = |part: &str| !part.is_empty() && !part.starts_with('.') && !part.contains('/');
    match name.split_once('/') {
        Some((folder, file)) if is_plain(folder) && is_plain(file) => Ok(folder),
        _ => Err(io::Error::new(io::ErrorKind::InvalidInput, format!("{name:?} is not of the form folder/file"))),
    }
}

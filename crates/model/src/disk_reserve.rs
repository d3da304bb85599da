//! The part of a box's disk that only the replicated log may use. A log that cannot write cannot drop or expire anything
//! either, so every other writer asks here first.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::fs::StatVfs;

const RESERVED_BYTES_MIN: u64 = 64 << 20;
/// For what the log gains while one of its files is written anew.
const GROWTH_BYTES: u64 = 32 << 20;
/// Each rewrite of the log and each snapshot is a new file. The rest is for writers that ask at the same moment.
const RESERVED_INODES: u64 = 64;

/// Clones share it. The default one has no folder, and knows only what it is told of the disk.
#[derive(Clone, Debug, Default)]
pub struct DiskReserve {
    folder: Option<Arc<PathBuf>>,
    log_bytes: Arc<AtomicU64>,
}

impl DiskReserve {
    /// For the file system that has `folder`.
    pub fn on(folder: PathBuf) -> Self {
        Self { folder: Some(Arc::new(folder)), log_bytes: Arc::default() }
    }

    /// Of the log's largest file. Each is written anew beside the old one, so it needs its size again.
    pub fn note_log_bytes(&self, bytes: u64) {
        self.log_bytes.store(bytes, Ordering::Relaxed);
    }

    pub fn looks_at_the_disk(&self) -> bool {
        self.folder.is_some()
    }

    /// 0 once only the log's inodes are left. A disk that will not say is left to fail the write itself.
    pub fn free_bytes(&self) -> u64 {
        let Some(disk) = self.folder.as_ref().and_then(|it| rustix::fs::statvfs(&**it).ok()) else { return u64::MAX };
        usable_bytes(&disk)
    }

    /// Fails as a full disk does if writing `bytes` more would eat into the reserve.
    pub fn admit(&self, bytes: usize) -> io::Result<()> {
        self.admit_within(u64::MAX, bytes as u64)
    }

    /// The same, on a disk that says it has no more than `free_bytes`.
    pub fn admit_within(&self, free_bytes: u64, bytes: u64) -> io::Result<()> {
        let reserved_bytes = RESERVED_BYTES_MIN.max(self.log_bytes.load(Ordering::Relaxed) + GROWTH_BYTES);
        if free_bytes.min(self.free_bytes()) < reserved_bytes + bytes {
            return Err(io::Error::new(
                io::ErrorKind::StorageFull,
                "the disk is full, but for what is kept for the log",
            ));
        }
        Ok(())
    }
}

fn usable_bytes(disk: &StatVfs) -> u64 {
    // A file system that makes inodes as it needs them counts none.
    let has_inodes = disk.f_files == 0 || disk.f_favail > RESERVED_INODES;
    if has_inodes { disk.f_bavail.saturating_mul(disk.f_frsize) } else { 0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_with_only_the_logs_inodes_left_is_full() {
        let usable = |f_files, f_favail| {
            usable_bytes(&StatVfs {
                f_files,
                f_favail,
                f_bavail: 10,
                f_frsize: 4096,
                ..rustix::fs::statvfs("/").unwrap()
            })
        };
        assert_eq!([usable(1000, RESERVED_INODES + 1), usable(1000, RESERVED_INODES), usable(0, 0)], [40960, 0, 40960]);
    }

    #[test]
    fn the_reserve_grows_with_the_log() {
        let reserve = DiskReserve::default();
        assert!(reserve.admit_within(100 << 20, 1 << 20).is_ok());
        reserve.note_log_bytes(69 << 20);
        assert!(reserve.admit_within(100 << 20, 1 << 20).is_err());
    }
}

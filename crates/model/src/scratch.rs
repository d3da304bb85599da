//! Bytes that stay in memory while the budget lasts, and go to disk when it does not. Reads from the disk are checked.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::fs::FallocateFlags;

use crate::checked::Sums;
use crate::{CheckedWriter, DiskReserve, MemoryBudget, Reservation};

/// Makes [`Blob`]s. Its spill file has no name, so the system frees it even after a crash.
#[derive(Clone, Debug)]
pub struct Scratch(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    budget: MemoryBudget,
    dir: PathBuf,
    reserve: DiskReserve,
    file: Mutex<Option<Arc<File>>>,
    spilled_bytes: AtomicU64,
}

impl Scratch {
    pub fn new(budget: MemoryBudget, dir: PathBuf) -> Self {
        Self::within(budget, dir.clone(), DiskReserve::on(dir))
    }

    fn within(budget: MemoryBudget, dir: PathBuf, reserve: DiskReserve) -> Self {
        Self(Arc::new(Shared { budget, dir, reserve, file: Mutex::default(), spilled_bytes: AtomicU64::new(0) }))
    }

    pub fn unlimited() -> Self {
        Self::within(MemoryBudget::new(usize::MAX), std::env::temp_dir(), DiskReserve::default())
    }

    /// The same budget and folder, with a spill file of its own that goes when its last blob does.
    pub fn for_job(&self) -> Self {
        self.with_budget(self.0.budget.clone())
    }

    /// For a reader that needs a whole file.
    pub fn new_file(&self) -> io::Result<CheckedWriter> {
        CheckedWriter::new_in(&self.0.dir, self.0.reserve.clone())
    }

    pub fn with_budget(&self, budget: MemoryBudget) -> Self {
        Self::within(budget, self.0.dir.clone(), self.0.reserve.clone())
    }

    pub fn disk_reserve(&self) -> &DiskReserve {
        &self.0.reserve
    }

    pub fn budget(&self) -> &MemoryBudget {
        &self.0.budget
    }

    /// It is emptied when the box starts.
    pub fn dir(&self) -> &std::path::Path {
        &self.0.dir
    }

    pub fn spilled_bytes(&self) -> u64 {
        self.0.spilled_bytes.load(Ordering::Relaxed)
    }

    pub fn keep(&self, bytes: impl Into<Bytes>) -> io::Result<Blob> {
        let bytes = bytes.into();
        if let Some(reservation) = self.0.budget.try_reserve(bytes.len()) {
            crate::meter::note_given_up(bytes.len());
            return Ok(Blob(Arc::new(Place::Memory { bytes, _reservation: reservation })));
        }
        self.spill(&bytes)
    }

    /// Keeps the bytes on the disk, whatever room the budget has.
    pub fn spill(&self, bytes: &[u8]) -> io::Result<Blob> {
        let named =
            |error: io::Error| io::Error::new(error.kind(), format!("cannot spill to the data folder: {error}"));
        self.0.reserve.admit(bytes.len()).map_err(named)?;
        let file = self.spill_file().map_err(named)?;
        let offset = self.0.spilled_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        file.write_all_at(bytes, offset).map_err(named)?;
        Ok(Blob(Arc::new(Place::Disk { file, offset, len: bytes.len(), sums: Sums::of(bytes) })))
    }

    fn spill_file(&self) -> io::Result<Arc<File>> {
        let mut file = self.0.file.lock();
        match &*file {
            Some(file) => Ok(file.clone()),
            None => Ok(file.insert(Arc::new(tempfile::tempfile_in(&self.0.dir)?)).clone()),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Blob(Arc<Place>);

#[derive(Debug)]
enum Place {
    Memory { bytes: Bytes, _reservation: Reservation },
    Disk { file: Arc<File>, offset: u64, len: usize, sums: Sums },
}

impl Blob {
    pub fn len(&self) -> usize {
        match &*self.0 {
            Place::Memory { bytes, .. } => bytes.len(),
            Place::Disk { len, .. } => *len,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Does not copy unless the blob is on disk.
    pub fn read(&self, range: Range<usize>) -> io::Result<Bytes> {
        assert!(range.start <= range.end && range.end <= self.len());
        match &*self.0 {
            Place::Memory { bytes, .. } => Ok(bytes.slice(range)),
            Place::Disk { file, offset, len, sums } => {
                sums.read(file, *offset..offset + *len as u64, range.start as u64..range.end as u64)
            }
        }
    }

    pub fn read_all(&self) -> io::Result<Bytes> {
        self.read(0..self.len())
    }

    /// Whether a read has found it so. Whoever keeps it for later should then let it go.
    pub fn is_damaged(&self) -> bool {
        matches!(&*self.0, Place::Disk { sums, .. } if sums.check().is_err())
    }

    /// The bytes, unless they are on disk.
    pub fn in_memory(&self) -> Option<&[u8]> {
        match &*self.0 {
            Place::Memory { bytes, .. } => Some(bytes),
            Place::Disk { .. } => None,
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        if let Self::Disk { file, offset, len, .. } = self {
            // Where holes are not supported, the space comes back when the file is closed.
            _ = rustix::fs::fallocate(
                &**file,
                FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE,
                *offset,
                *len as u64,
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blobs_past_the_budget_go_to_disk_and_read_the_same() {
        let scratch = Scratch::new(MemoryBudget::new(10), std::env::temp_dir());
        let blobs = [b"12345678", b"abcdefgh", b"ABCDEFGH"].map(|bytes| scratch.keep(bytes.to_vec()).unwrap());
        assert_eq!((scratch.budget().used_bytes(), scratch.spilled_bytes()), (8, 16));
        let [first, second, third] = blobs;
        assert_eq!(second.read(2..4).unwrap(), "cd");
        drop((first, second));
        assert_eq!(third.read_all().unwrap(), "ABCDEFGH");
        assert_eq!(scratch.budget().used_bytes(), 0);
    }

    #[test]
    fn a_flipped_bit_fails_the_reads_of_its_blob_alone() {
        let scratch = Scratch::new(MemoryBudget::new(0), std::env::temp_dir());
        let blobs = [[1; 5_000], [2; 5_000]].map(|bytes| scratch.spill(&bytes).unwrap());
        scratch.spill_file().unwrap().write_all_at(&[3], 9_999).unwrap();
        assert!(blobs[1].read(4_500..4_501).is_err() && blobs[1].is_damaged());
        assert!(blobs[0].read_all().is_ok() && !blobs[0].is_damaged());
    }

    #[test]
    fn a_jobs_spills_leave_the_log_its_room() {
        let scratch = Scratch::new(MemoryBudget::new(0), std::env::temp_dir());
        let of_job = scratch.for_job();
        assert!(of_job.keep("rows").is_ok());
        scratch.disk_reserve().note_log_bytes(1 << 60);
        assert_eq!(of_job.keep("rows").unwrap_err().kind(), io::ErrorKind::StorageFull);
    }
}

//! Every read of a file that has no checksums of its own is checked, page by page, against sums that stay in memory.
//!
//! What the box writes gets its sums before it goes to the disk. Somebody else's file gets them at the first read, so
//! the read that is parsed is the one that is hashed.

use std::fs::{File, Metadata};
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::{Buf, Bytes};
use futures::{Stream, TryStreamExt};
use parking_lot::Mutex;
use tempfile::{NamedTempFile, TempPath};
use tokio::task::spawn_blocking;
use xxhash_rust::xxh3::xxh3_64;

use crate::DiskReserve;

/// The sums take a thousandth of a file's size.
const PAGE_BYTES: usize = 4 << 10;
const READ_AHEAD_BYTES_MAX: usize = 256 << 10;
const WRITE_BUFFER_BYTES: usize = 16 * PAGE_BYTES;
const UNKNOWN: u32 = 0;

static DAMAGED_FILES: AtomicU64 = AtomicU64::new(0);

/// How many have given back other bytes than they had, since the program started.
pub fn damaged_files() -> u64 {
    DAMAGED_FILES.load(Ordering::Relaxed)
}

/// Another try may succeed, so it is never the fault of a file's content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    #[error("this box's disk gave back other bytes than it had")]
    Damaged,
    #[error("it changed while it was read: send it again")]
    Changed,
}

impl Mismatch {
    pub fn is_cause_of(error: &io::Error) -> bool {
        error.get_ref().is_some_and(|it| it.is::<Self>())
    }
}

/// Of some bytes in a file. After one mismatch, every read fails.
#[derive(Debug, Default)]
pub(crate) struct Sums {
    pages: Mutex<Vec<u32>>,
    /// For somebody else's file, whose sums are learnt.
    first_status: Option<OnceLock<Status>>,
    mismatch: OnceLock<Mismatch>,
}

type Status = (u64, u64, i64, i64);

fn status_of(file: &Metadata) -> Status {
    (file.ino(), file.len(), file.ctime(), file.ctime_nsec())
}

fn sums_of(bytes: &[u8]) -> impl Iterator<Item = u32> {
    bytes.chunks(PAGE_BYTES).map(|page| (xxh3_64(page) as u32).max(UNKNOWN + 1))
}

impl Sums {
    pub fn of(bytes: &[u8]) -> Self {
        Self { pages: Mutex::new(sums_of(bytes).collect()), ..Self::default() }
    }

    pub fn check(&self) -> io::Result<()> {
        self.mismatch.get().map_or(Ok(()), |&it| Err(io::Error::other(it)))
    }

    /// The `wanted` part of the bytes that lie at `place` in the file. It is shorter if those end first.
    pub fn read(&self, file: &File, place: Range<u64>, wanted: Range<u64>) -> io::Result<Bytes> {
        let (page_bytes, len) = (PAGE_BYTES as u64, place.end - place.start);
        let (start, end) = (wanted.start.min(len), wanted.end.min(len));
        let first = start - start % page_bytes;
        let mut pages = vec![0; (end.next_multiple_of(page_bytes).min(len) - first) as usize];
        let has_all = match file.read_exact_at(&mut pages, place.start + first) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => false,
            outcome => outcome.map(|()| true)?,
        };
        if !has_all || !self.agree((first / page_bytes) as usize, &pages) {
            self.note_mismatch(file);
        }
        self.check()?;
        Ok(Bytes::from(pages).slice((start - first) as usize..(end - first) as usize))
    }

    fn agree(&self, first_page: usize, pages: &[u8]) -> bool {
        let found = Vec::from_iter(sums_of(pages));
        let (mut known, end) = (self.pages.lock(), first_page + found.len());
        if known.len() < end {
            known.resize(end, UNKNOWN);
        }
        let is_learnt = |known: &u32| *known == UNKNOWN && self.first_status.is_some();
        known[first_page..].iter_mut().zip(found).all(|(known, found)| {
            *known = if is_learnt(known) { found } else { *known };
            *known == found
        })
    }

    fn note_mismatch(&self, file: &File) {
        let first = self.first_status.as_ref().and_then(OnceLock::get);
        let has_changed = first.is_some_and(|first| file.metadata().is_ok_and(|now| status_of(&now) != *first));
        if self.mismatch.set(if has_changed { Mismatch::Changed } else { Mismatch::Damaged }).is_ok() && !has_changed {
            DAMAGED_FILES.fetch_add(1, Ordering::Relaxed);
        }
    }
}

/// A file whose every read is checked. Clones share the sums, and hold no descriptor.
#[derive(Clone, Debug)]
pub struct CheckedPath(Arc<Named>);

#[derive(Debug)]
struct Named {
    path: PathBuf,
    sums: Sums,
    /// If the box wrote it, its length, and what removes it with the last clone.
    written: Option<(u64, TempPath)>,
}

impl<P: Into<PathBuf>> From<P> for CheckedPath {
    /// For a file that somebody else wrote.
    fn from(path: P) -> Self {
        let sums = Sums { first_status: Some(OnceLock::new()), ..Sums::default() };
        Self(Arc::new(Named { path: path.into(), sums, written: None }))
    }
}

impl From<&Self> for CheckedPath {
    fn from(path: &Self) -> Self {
        path.clone()
    }
}

impl CheckedPath {
    /// Not for reading the file.
    pub fn as_path(&self) -> &Path {
        &self.0.path
    }

    /// Fails if any read has. Call it after work that may take a failed read for bad content, or pass over one.
    pub fn check(&self) -> io::Result<()> {
        self.0.sums.check()
    }

    pub fn open(&self) -> io::Result<CheckedFile> {
        let file = File::open(&self.0.path)?;
        let now = file.metadata()?;
        if now.is_dir() {
            return Err(rustix::io::Errno::ISDIR.into());
        } else if !now.is_file() {
            return Err(io::Error::new(io::ErrorKind::NotSeekable, "it is not a regular file"));
        }
        let first = self.0.sums.first_status.as_ref().map(|it| *it.get_or_init(|| status_of(&now)));
        let len = self.0.written.as_ref().map(|it| it.0).or(first.map(|it| it.1)).expect("it is of either kind");
        if len != now.len() {
            self.0.sums.note_mismatch(&file);
        }
        self.check().map(|()| CheckedFile {
            path: self.clone(),
            file: Arc::new(file),
            len,
            next: 0,
            ahead: Bytes::new(),
        })
    }
}

/// Clones share the descriptor, and each reads on from where it is.
#[derive(Clone, Debug)]
pub struct CheckedFile {
    path: CheckedPath,
    file: Arc<File>,
    len: u64,
    /// Where `ahead` ends.
    next: u64,
    ahead: Bytes,
}

impl CheckedFile {
    pub fn size(&self) -> u64 {
        self.len
    }

    /// Fewer if the file ends first.
    pub fn read_at(&self, start: u64, bytes: usize) -> io::Result<Bytes> {
        self.path.0.sums.read(&self.file, 0..self.len, start..start.saturating_add(bytes as u64))
    }

    pub fn reading_from(&self, start: u64) -> Self {
        Self { next: start, ahead: Bytes::new(), ..self.clone() }
    }
}

impl Read for CheckedFile {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        if self.ahead.is_empty() {
            if self.next == self.len && self.file.read_at(&mut [0], self.len)? > 0 {
                self.path.0.sums.note_mismatch(&self.file);
            }
            let skipped = (self.next % PAGE_BYTES as u64) as usize;
            let pages_bytes = (skipped + out.len().min(READ_AHEAD_BYTES_MAX)).next_multiple_of(PAGE_BYTES);
            self.ahead = self.read_at(self.next, pages_bytes - skipped)?;
            self.next += self.ahead.len() as u64;
        }
        let count = out.len().min(self.ahead.len());
        self.ahead.copy_to_slice(&mut out[..count]);
        Ok(count)
    }
}

/// Writes a temporary file, and leaves the log its room.
pub struct CheckedWriter {
    file: NamedTempFile,
    reserve: DiskReserve,
    sums: Vec<u32>,
    len: u64,
    /// Only whole pages are written before the end.
    waiting: Vec<u8>,
}

impl CheckedWriter {
    pub fn new_in(folder: &Path, reserve: DiskReserve) -> io::Result<Self> {
        reserve.admit(0)?;
        Ok(Self { file: NamedTempFile::new_in(folder)?, reserve, sums: Vec::new(), len: 0, waiting: Vec::new() })
    }

    pub fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        for piece in bytes.chunks(WRITE_BUFFER_BYTES) {
            self.waiting.extend_from_slice(piece);
            if self.waiting.len() >= WRITE_BUFFER_BYTES {
                self.write_out(self.waiting.len() - self.waiting.len() % PAGE_BYTES)?;
            }
        }
        Ok(())
    }

    /// Writes all of them and finishes, on threads that may block.
    pub async fn write_stream<E: From<io::Error>>(
        mut self,
        pieces: impl Stream<Item = Result<Bytes, E>>,
    ) -> Result<CheckedPath, E> {
        let mut pieces = std::pin::pin!(pieces);
        while let Some(piece) = pieces.try_next().await? {
            self = spawn_blocking(move || self.write(&piece).map(|()| self)).await.map_err(io::Error::from)??;
        }
        Ok(spawn_blocking(|| self.finish()).await.map_err(io::Error::from)??)
    }

    fn write_out(&mut self, count: usize) -> io::Result<()> {
        self.reserve.admit(count)?;
        self.sums.extend(sums_of(&self.waiting[..count]));
        self.file.write_all(&self.waiting[..count])?;
        self.len += count as u64;
        self.waiting.drain(..count);
        Ok(())
    }

    pub fn finish(mut self) -> io::Result<CheckedPath> {
        self.write_out(self.waiting.len())?;
        let (path, sums) = (self.file.into_temp_path(), Sums { pages: Mutex::new(self.sums), ..Sums::default() });
        Ok(CheckedPath(Arc::new(Named { path: path.to_path_buf(), sums, written: Some((self.len, path)) })))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn content(len: usize) -> Vec<u8> {
        (0..len).map(|it| (it % 251) as u8).collect()
    }

    fn written(content: &[u8]) -> CheckedPath {
        let mut writer = CheckedWriter::new_in(&std::env::temp_dir(), DiskReserve::default()).unwrap();
        content.chunks(70_001).for_each(|piece| writer.write(piece).unwrap());
        writer.finish().unwrap()
    }

    fn read_all(path: &CheckedPath) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        path.open()?.read_to_end(&mut bytes).map(|_| bytes)
    }

    fn for_writing(path: &CheckedPath) -> File {
        File::options().write(true).open(path.as_path()).unwrap()
    }

    #[test]
    fn every_part_reads_back_whoever_wrote_it() {
        for len in [0, 1, PAGE_BYTES - 1, PAGE_BYTES, PAGE_BYTES + 1, 300_000] {
            let (content, own) = (content(len), written(&content(len)));
            for path in [CheckedPath::from(own.as_path()), own.clone()] {
                for (start, bytes) in
                    [(0, 0), (1, 2), (4_095, 2), (len / 2, 9_000), (len, 5), (len + 9_000, usize::MAX)]
                {
                    let expected = &content[start.min(len)..start.saturating_add(bytes).min(len)];
                    assert_eq!(path.open().unwrap().read_at(start as u64, bytes).unwrap(), expected);
                }
                assert_eq!(read_all(&path).unwrap(), content);
            }
        }
    }

    #[test]
    fn a_flipped_bit_or_a_lost_end_fails_that_read_and_all_later_ones() {
        let harms: [fn(File); 2] =
            [|it| it.write_all_at(&[0x80], 9_036).unwrap(), |it| it.set_len(2 * PAGE_BYTES as u64).unwrap()];
        for harm in harms {
            let (path, before) = (written(&content(10_000)), damaged_files());
            let file = path.open().unwrap();
            harm(for_writing(&path));
            assert!(file.read_at(0, 100).is_ok());
            assert!(Mismatch::is_cause_of(&file.read_at(9_990, 1).unwrap_err()));
            assert!(file.read_at(0, 100).is_err() && path.check().is_err() && damaged_files() > before);
        }
    }

    #[test]
    fn two_reads_of_anothers_file_must_agree() {
        let harms: [fn(File); 2] =
            [|it| it.write_all_at(&[0x80], 5).unwrap(), |it| it.write_all_at(b"more", 99).unwrap()];
        for harm in harms {
            let own = written(&content(99));
            let path = CheckedPath::from(own.as_path());
            read_all(&path).unwrap();
            harm(for_writing(&path));
            assert!(Mismatch::is_cause_of(&read_all(&path).unwrap_err()));
        }
    }

    #[test]
    fn a_written_file_goes_with_its_last_reader() {
        let file = written(b"rows").open().unwrap();
        let path = file.path.as_path().to_owned();
        assert!(path.exists());
        drop(file);
        assert!(!path.exists());
    }
}

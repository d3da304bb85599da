//! DataFusion's spill files, as blobs on the disk. So they leave the log its room, and their reads are checked.

use std::io::{self, Write};
use std::pin::Pin;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::common::Result;
use datafusion::execution::disk_manager::{DiskManager, DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::{SpillFile, SpillWriter, TempFileFactory};
use futures::{Stream, stream};
use parking_lot::Mutex;
use xorcast_model::{Blob, Scratch};

/// A merge holds one of each file.
const PIECE_BYTES: usize = 64 << 10;

pub fn in_folder_of(scratch: &Scratch) -> DiskManagerBuilder {
    DiskManager::builder().with_mode(DiskManagerMode::Custom(Arc::new(Files(scratch.for_job()))))
}

struct Files(Scratch);

#[derive(Clone)]
struct Pieces {
    scratch: Scratch,
    blobs: Arc<Mutex<Vec<Blob>>>,
}

struct Writer {
    file: Pieces,
    waiting: Vec<u8>,
}

impl TempFileFactory for Files {
    fn create_temp_file(&self, _description: &str) -> Result<Arc<dyn SpillFile>> {
        self.0.disk_reserve().admit(0)?;
        Ok(Arc::new(Pieces { scratch: self.0.clone(), blobs: Arc::default() }))
    }
}

impl SpillFile for Pieces {
    fn size(&self) -> Option<u64> {
        Some(self.blobs.lock().iter().map(|it| it.len() as u64).sum())
    }

    /// A file may still grow while it is read.
    fn read_stream(&self) -> Result<Pin<Box<dyn Stream<Item = Result<Bytes>> + Send>>> {
        let blobs = self.blobs.clone();
        let pieces = (0..).map_while(move |index| blobs.lock().get(index).cloned());
        Ok(Box::pin(stream::iter(pieces.map(|blob| Ok(blob.read_all()?)))))
    }

    fn open_writer(&self) -> Result<Box<dyn SpillWriter>> {
        Ok(Box::new(Writer { file: self.clone(), waiting: Vec::new() }))
    }
}

impl Write for Writer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.waiting.len() == PIECE_BYTES {
            self.flush()?;
        }
        let count = bytes.len().min(PIECE_BYTES - self.waiting.len());
        self.waiting.extend_from_slice(&bytes[..count]);
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        if !self.waiting.is_empty() {
            let blob = self.file.scratch.spill(&self.waiting)?;
            self.file.blobs.lock().push(blob);
            self.waiting.clear();
        }
        Ok(())
    }
}

impl SpillWriter for Writer {
    fn finish(&mut self) -> Result<()> {
        Ok(self.flush()?)
    }
}

#[cfg(test)]
mod tests {
    use futures::TryStreamExt;
    use xorcast_model::MemoryBudget;
    use xorcast_model::engine::EngineError;

    use super::*;

    #[test]
    fn a_spill_stops_at_the_disks_reserve() {
        let scratch = Scratch::new(MemoryBudget::new(0), std::env::temp_dir());
        let files = Arc::new(in_folder_of(&scratch).build().unwrap());
        let file = files.create_tmp_file("a test").unwrap();
        let mut writer = file.open_writer().unwrap();
        let mut write = |bytes| writer.write_all(bytes).and_then(|()| writer.flush());
        write(b"rows").unwrap();
        scratch.disk_reserve().note_log_bytes(1 << 60);
        assert_eq!(write(b"more").unwrap_err().kind(), io::ErrorKind::StorageFull);
        assert_eq!(file.size(), Some(4));
        assert!(files.create_tmp_file("a test").is_err());
    }

    #[tokio::test]
    async fn a_damaged_spill_is_the_boxs_fault() {
        let (folder, rows) = (tempfile::tempdir().unwrap(), Vec::from_iter((0..200_000).map(|it| it as u8)));
        let scratch = Scratch::new(MemoryBudget::new(0), folder.path().into());
        let file = Arc::new(in_folder_of(&scratch).build().unwrap()).create_tmp_file("a test").unwrap();
        let mut writer = file.open_writer().unwrap();
        writer.write_all(&rows).unwrap();
        writer.finish().unwrap();
        let read = async || file.read_stream().unwrap().try_collect::<Vec<_>>().await;
        assert_eq!(read().await.unwrap().concat(), rows);
        let mut open = std::fs::read_dir("/proc/self/fd").unwrap().map(|it| it.unwrap().path());
        let spilled = open.find(|it| it.read_link().is_ok_and(|it| it.starts_with(&folder))).unwrap();
        std::fs::File::options().write(true).open(spilled).unwrap().write_all(&[1]).unwrap();
        assert!(matches!(crate::error::failed(read().await.unwrap_err()), EngineError::Local(_)));
    }
}

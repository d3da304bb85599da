//! DataFusion's spill files, with every write asking the disk's reserve first.

use std::io::{self, Write};
use std::path::Path;
use std::pin::Pin;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::common::Result;
use datafusion::execution::disk_manager::{DiskManager, DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::{SpillFile, SpillWriter, TempFileFactory};
use futures::Stream;
use xorcast_model::{DiskReserve, Scratch};

pub fn in_folder_of(scratch: &Scratch) -> Result<DiskManagerBuilder> {
    let folder = DiskManagerMode::Directories(vec![scratch.dir().to_owned()]);
    let plain = DiskManager::builder().with_mode(folder).with_max_temp_directory_size(u64::MAX).build()?;
    let files = Gated(Arc::new(plain), scratch.disk_reserve().clone());
    Ok(DiskManager::builder().with_mode(DiskManagerMode::Custom(Arc::new(files))))
}

struct Gated<T>(T, DiskReserve);

impl TempFileFactory for Gated<Arc<DiskManager>> {
    fn create_temp_file(&self, description: &str) -> Result<Arc<dyn SpillFile>> {
        self.1.admit(0)?;
        Ok(Arc::new(Gated(self.0.create_tmp_file(description)?, self.1.clone())))
    }
}

impl SpillFile for Gated<Arc<dyn SpillFile>> {
    fn path(&self) -> Option<&Path> {
        self.0.path()
    }

    fn size(&self) -> Option<u64> {
        self.0.size()
    }

    fn read_stream(&self) -> Result<Pin<Box<dyn Stream<Item = Result<Bytes>> + Send>>> {
        self.0.read_stream()
    }

    fn open_writer(&self) -> Result<Box<dyn SpillWriter>> {
        Ok(Box::new(Gated(self.0.open_writer()?, self.1.clone())))
    }
}

impl Write for Gated<Box<dyn SpillWriter>> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.1.admit(bytes.len())?;
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

impl SpillWriter for Gated<Box<dyn SpillWriter>> {
    fn finish(&mut self) -> Result<()> {
        self.0.finish()
    }
}

#[cfg(test)]
mod tests {
    use xorcast_model::MemoryBudget;

    use super::*;

    #[test]
    fn a_spill_stops_at_the_disks_reserve() {
        let scratch = Scratch::new(MemoryBudget::new(0), std::env::temp_dir());
        let files = Arc::new(in_folder_of(&scratch).unwrap().build().unwrap());
        let file = files.create_tmp_file("a test").unwrap();
        let mut writer = file.open_writer().unwrap();
        writer.write_all(b"rows").unwrap();
        scratch.disk_reserve().note_log_bytes(1 << 60);
        assert_eq!(writer.write_all(b"more").unwrap_err().kind(), io::ErrorKind::StorageFull);
        assert_eq!(file.size(), Some(4));
        assert!(files.create_tmp_file("a test").is_err());
    }
}

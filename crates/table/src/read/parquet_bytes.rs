//! Lets the Parquet library read a checked file.

use bytes::Bytes;
use parquet::errors::{ParquetError, Result};
use parquet::file::reader::{ChunkReader, Length};
use xorcast_model::CheckedFile;

pub struct ParquetBytes(pub CheckedFile);

impl Length for ParquetBytes {
    fn len(&self) -> u64 {
        self.0.size()
    }
}

impl ChunkReader for ParquetBytes {
    type T = CheckedFile;

    fn get_read(&self, start: u64) -> Result<CheckedFile> {
        Ok(self.0.reading_from(start))
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes> {
        let bytes = Some(self.0.read_at(start, length)?).filter(|it| it.len() == length);
        bytes.ok_or_else(|| ParquetError::EOF("the file ends too soon".into()))
    }
}

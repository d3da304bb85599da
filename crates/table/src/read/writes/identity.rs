//! What makes two files of writes the same one.

use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use xorcast_model::Digest;
use xorcast_model::engine::Result;

use super::failed;
use crate::Table;

impl Table {
    /// Of their values. Last columns that have none do not count, as they may have been added since the rows first came.
    pub fn digest_of_writes(writes: &[Bytes]) -> Result<Digest> {
        let mut digest = Digest::default();
        for rows in writes {
            for batch in StreamReader::try_new(zstd::Decoder::with_buffer(&rows[..])?, None).map_err(failed)? {
                let batch = batch.map_err(failed)?;
                let Some(last) = batch.columns().iter().rposition(|it| it.null_count() < it.len()) else { continue };
                let batch = batch.project(&Vec::from_iter(0..=last)).map_err(failed)?;
                let mut writer = StreamWriter::try_new(digest.0.to_vec(), &batch.schema()).map_err(failed)?;
                writer.write(&batch).map_err(failed)?;
                digest = Digest::of(writer.get_ref());
            }
        }
        Ok(digest)
    }
}

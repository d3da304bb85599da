//! Refuses Parquet files that were joined end to end. The last footer's offsets would point into the first.

use std::io::{self, Read};

use parquet::file::metadata::ParquetMetaData;
use xorcast_model::CheckedFile;

use super::Fault;

const MAGIC: &[u8] = b"PAR1";
/// The footer's length and the magic number.
const TAIL_BYTES: u64 = 8;
/// The end of a footer, the tail, and the next file's magic number.
const SEAM_BYTES: usize = 13;
const PIECE_BYTES: u64 = 1 << 20;

pub fn check_is_one_file(file: &CheckedFile, metadata: &ParquetMetaData) -> Result<(), Fault> {
    let (tail, mut footer_bytes) = (file.size().saturating_sub(TAIL_BYTES), [0; 4]);
    file.reading_from(tail).read_exact(&mut footer_bytes)?;
    let footer = tail.saturating_sub(u32::from_le_bytes(footer_bytes).into());
    // All that stands before the last file is among these bytes. So is what some writers leave out of their footers.
    let unexplained = footer.saturating_sub(end_of_contents(metadata));
    if unexplained > 0 && (file.read_at(unexplained, MAGIC.len())? == MAGIC || has_seam(file, unexplained)?) {
        return Err(Fault::whole("it is several Parquet files joined together; send them as separate files"));
    }
    Ok(())
}

fn end_of_contents(metadata: &ParquetMetaData) -> u64 {
    let pieces = metadata.row_groups().iter().flat_map(|group| group.columns()).flat_map(|chunk| {
        let start = chunk.dictionary_page_offset().filter(|&at| at > 0).unwrap_or(chunk.data_page_offset());
        [
            Some((start, chunk.compressed_size())),
            chunk.column_index_offset().zip(chunk.column_index_length().map(i64::from)),
            chunk.offset_index_offset().zip(chunk.offset_index_length().map(i64::from)),
            chunk.bloom_filter_offset().zip(chunk.bloom_filter_length().map(i64::from)),
        ]
    });
    let ends = pieces.flatten().map(|(start, bytes)| start.saturating_add(bytes).unsigned_abs());
    ends.fold(MAGIC.len() as u64, u64::max)
}

fn has_seam(file: &CheckedFile, before: u64) -> io::Result<bool> {
    for start in (0..before).step_by(PIECE_BYTES as usize) {
        let piece = file.read_at(start, PIECE_BYTES.min(before - start) as usize + SEAM_BYTES)?;
        // A footer ends in a zero, and is shorter than 16 MiB.
        if piece.windows(SEAM_BYTES).any(|it| matches!(it, [0, _, _, _, 0, marks @ ..] if marks == b"PAR1PAR1")) {
            return Ok(true);
        }
    }
    Ok(false)
}

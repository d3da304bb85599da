//! Finds out how much memory a Parquet column takes to read. Its footer does not tell, so its pages are looked at.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arrow::datatypes::DataType;
use bytes::Bytes;
use itertools::Itertools;
use parquet::arrow::arrow_reader::ArrowReaderMetadata;
use parquet::basic::{Encoding, Type};
use parquet::column::page::PageReader;
use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::ByteArrayType;
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::reader::{ChunkReader, Length};
use parquet::file::serialized_reader::SerializedPageReader;
use xorcast_model::CheckedFile;

use super::ParquetBytes;
use crate::limits::PARQUET_PAGE_BYTES_MAX;

pub const LARGE_PAGE: &str = "a page is over the limit";
/// A column of a row group that is no larger counts as one page.
const SMALL_CHUNK_BYTES: u64 = 3 << 20;
/// Texts that share their beginnings are measured about so many bytes at a time.
const PIECE_BYTES: u64 = 4 << 20;
/// Batches have 1, 2, 4 and so on rows, in this many sizes.
const BATCH_SIZES: usize = 26;

/// Of one column, in the row group where each is largest.
#[derive(Default)]
pub struct Size {
    /// Its dictionary, as read and decoded, and a page.
    pub open_bytes: u64,
    /// On average.
    pub row_bytes: u64,
    rows: u64,
    /// For each size of batch: the bytes that the texts of the last batch keep alive, and the most of any.
    held: [(u64, u64); BATCH_SIZES],
}

impl Size {
    pub fn of(file: &CheckedFile, found: &ArrowReaderMetadata, root: usize) -> Result<Self> {
        let leaves = found.parquet_schema();
        let leaf = (0..leaves.num_columns()).find(|&leaf| leaves.get_column_root_idx(leaf) == root);
        let row_bytes = match found.schema().field(root).data_type() {
            DataType::FixedSizeBinary(bytes) => bytes.unsigned_abs().into(),
            other => other.primitive_width().unwrap_or(size_of::<u128>()) as u64,
        };
        let (mut size, file) = (Self { row_bytes, ..Self::default() }, Arc::new(CheckedPages::new(file)));
        for chunk in found.metadata().row_groups().iter().filter_map(|group| group.columns().get(leaf?)) {
            size.add_chunk(&file, chunk)?;
        }
        Ok(size)
    }

    /// About what the worst batch of so many rows holds, beyond the pages at its two ends.
    pub fn text_bytes(&self, batch_rows: u64) -> u64 {
        self.held[(batch_rows.ilog2() as usize).min(BATCH_SIZES - 1)].1.saturating_sub(2 * self.held[0].1)
    }

    fn add_chunk(&mut self, file: &Arc<CheckedPages>, chunk: &ColumnChunkMetaData) -> Result<()> {
        let (rows, mut bytes) = (chunk.num_values().unsigned_abs(), chunk.uncompressed_size().unsigned_abs());
        let is_text = chunk.column_type() == Type::BYTE_ARRAY;
        let shares_prefixes = is_text && chunk.encodings().contains(&Encoding::DELTA_BYTE_ARRAY);
        let pages = || SerializedPageReader::new(file.clone(), chunk, rows as usize, None);
        let (mut dictionary_bytes, mut page_bytes_max) = (0, 0);
        let mut add_page = |rows, bytes| {
            page_bytes_max = page_bytes_max.max(bytes);
            if is_text && !shares_prefixes {
                self.add_texts(rows, bytes);
            }
        };
        if bytes <= SMALL_CHUNK_BYTES {
            add_page(rows, bytes);
        } else {
            let (mut pages, mut uncounted) = (pages()?, 0);
            while let Some(page) = pages.peek_next_page()? {
                uncounted += file.last_page_bytes.load(Ordering::Relaxed);
                match page.num_levels {
                    Some(rows) if !page.is_dict => add_page(rows as u64, std::mem::take(&mut uncounted)),
                    _ => dictionary_bytes = uncounted,
                }
                pages.skip_next_page()?;
            }
        }
        self.open_bytes = self.open_bytes.max(dictionary_bytes + page_bytes_max);
        if shares_prefixes {
            let reader = ColumnReaderImpl::new(chunk.column_descr_ptr(), Box::new(pages()?));
            bytes = self.add_decoded(reader, page_bytes_max)?;
        }
        self.row_bytes = self.row_bytes.max(bytes / rows.max(1)).min(u32::MAX.into());
        Ok(())
    }

    /// Each of these texts may be as long as its whole page, so only decoding them tells. Gives their bytes.
    fn add_decoded(&mut self, mut reader: ColumnReaderImpl<ByteArrayType>, page_bytes_max: u64) -> Result<u64> {
        let step = (PIECE_BYTES / page_bytes_max.max(1)).clamp(1, 1024) as usize;
        let (mut levels, mut texts, mut all_bytes) = (Vec::new(), Vec::new(), 0);
        while let (rows @ 1.., ..) = reader.read_records(step, Some(&mut levels), None, &mut texts)? {
            let bytes = texts.drain(..).map(|text| text.len() as u64).sum();
            self.add_texts(rows as u64, bytes);
            all_bytes += bytes;
            levels.clear();
        }
        Ok(all_bytes)
    }

    /// Any batch that has one of the next `rows` holds these `bytes`.
    fn add_texts(&mut self, rows: u64, bytes: u64) {
        let end = self.rows.saturating_add(rows);
        for (power, (last, most)) in self.held.iter_mut().enumerate() {
            *last = last.saturating_add(bytes);
            *most = (*most).max(*last);
            if end >> power != self.rows >> power {
                *last = if end.is_multiple_of(1 << power) { 0 } else { bytes };
            }
        }
        self.rows = end;
    }
}

/// The library inflates a page of any size. It asks for a reader at the start of each, so the size is checked there.
pub struct CheckedPages {
    file: ParquetBytes,
    last_page_bytes: AtomicU64,
}

impl CheckedPages {
    pub fn new(file: &CheckedFile) -> Self {
        Self { file: ParquetBytes(file.clone()), last_page_bytes: AtomicU64::new(0) }
    }
}

impl Length for CheckedPages {
    fn len(&self) -> u64 {
        self.file.len()
    }
}

impl ChunkReader for CheckedPages {
    type T = CheckedFile;

    fn get_read(&self, start: u64) -> Result<Self::T> {
        const NEXT_INTEGER: u8 = 0x15;
        let header = self.file.0.read_at(start, 8)?;
        // In Thrift's compact form: the page's type, and then twice its inflated size, seven bits to a byte.
        if let [NEXT_INTEGER, _, NEXT_INTEGER, size @ ..] = &header[..] {
            let groups = size.iter().take_while_inclusive(|&&byte| byte >= 0x80).zip((0..).step_by(7));
            let bytes = groups.map(|(&byte, shift)| u64::from(byte & 0x7f) << shift).sum::<u64>() / 2;
            self.last_page_bytes.store(bytes, Ordering::Relaxed);
            if bytes > PARQUET_PAGE_BYTES_MAX {
                return Err(ParquetError::General(LARGE_PAGE.into()));
            }
        }
        self.file.get_read(start)
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes> {
        if length as u64 > 2 * PARQUET_PAGE_BYTES_MAX {
            return Err(ParquetError::General(LARGE_PAGE.into()));
        }
        self.file.get_bytes(start, length)
    }
}

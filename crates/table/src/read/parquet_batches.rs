//! Reads a Parquet file's columns in bounded memory, however wide it is and however well its text was packed.

use std::fs::File;
use std::io::BufReader;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::{cast, concat};
use arrow::datatypes::{DataType, Field, Schema};
use bytes::Bytes;
use itertools::Itertools;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder,
};
use parquet::errors::ParquetError;
use parquet::file::reader::{ChunkReader, Length};

use super::Fault;
use super::parquet::guarded;
use crate::limits::{PARQUET_PAGE_BYTES_MAX, PARQUET_ROW_BYTES_MAX};

const BATCH_ROWS_MAX: u64 = 8192;
const BATCH_BYTES: u64 = 1 << 20;
/// What an open column holds at most, if its writer kept to the usual sizes: a dictionary, as read and decoded, and a page.
const OPEN_COLUMN_BYTES: u64 = 3 << 20;
/// For the columns that are open at once.
const OPEN_BYTES_MAX: u64 = 96 << 20;
/// The rows that are put together at once, where the columns take turns.
const SLAB_BYTES: u64 = 32 << 20;
pub const LARGE_PAGE: &str = "a page is over the limit";

pub struct Batches {
    file: CheckedPages,
    found: ArrowReaderMetadata,
    /// The file's columns, in sets that can be open at once.
    turns: Vec<Vec<usize>>,
    /// With a single turn, its columns stay open.
    open: Option<ParquetRecordBatchReader>,
    batch_rows: usize,
    rows_read: usize,
    /// Rows that have been read and not given yet. Their texts are views, which repeated ones share.
    waiting: Vec<ArrayRef>,
}

impl Batches {
    /// Gives the columns `roots`, which rise, as the types that `retype` gives them.
    pub fn new(
        file: &Arc<File>,
        found: &ArrowReaderMetadata,
        roots: &[usize],
        retype: impl Fn(usize) -> Option<DataType>,
    ) -> Result<Self, Fault> {
        let fields = found.schema().fields().iter().enumerate().map(|(root, field)| {
            let wanted = retype(root).unwrap_or_else(|| match field.data_type() {
                DataType::Utf8 => DataType::Utf8View,
                DataType::Binary => DataType::BinaryView,
                other => other.clone(),
            });
            Field::clone(field).with_data_type(wanted)
        });
        let options = ArrowReaderOptions::new().with_schema(Arc::new(Schema::new(fields.collect_vec())));
        let found = guarded("its footer", || ArrowReaderMetadata::try_new(found.metadata().clone(), options))?;
        let (mut turns, mut open_bytes, mut row_bytes) = (vec![Vec::new()], 0, 1);
        for &root in roots {
            let size = Size::of(&found, root);
            row_bytes += size.row_bytes;
            open_bytes += size.open_bytes;
            if open_bytes > OPEN_BYTES_MAX {
                turns.push(Vec::new());
                open_bytes = size.open_bytes;
            }
            turns.last_mut().expect("it starts with one").push(root);
        }
        let batch_rows = match turns.len() {
            1 => (BATCH_BYTES / row_bytes).clamp(1, BATCH_ROWS_MAX),
            _ => (SLAB_BYTES / row_bytes).max(1),
        };
        let (file, batch_rows) = (CheckedPages(file.clone()), batch_rows as usize);
        Ok(Self { file, found, turns, open: None, batch_rows, rows_read: 0, waiting: Vec::new() })
    }

    /// About a batch's worth of rows, as arrays of plain types.
    pub fn next(&mut self) -> Result<Option<Vec<ArrayRef>>, Fault> {
        if !self.fill()? {
            return Ok(None);
        }
        let (mut count, mut bytes) = (0, 0);
        let texts = self.waiting.iter().filter_map(views).collect_vec();
        while count < self.waiting[0].len().min(BATCH_ROWS_MAX as usize) && bytes < BATCH_BYTES {
            // A view begins with its length.
            let text_bytes: u64 = texts.iter().map(|views| u64::from(views[count] as u32)).sum();
            if text_bytes > PARQUET_ROW_BYTES_MAX {
                let row = self.rows_read - self.waiting[0].len() + count + 1;
                let problem = format!("its text is over the limit of {} MiB a row", PARQUET_ROW_BYTES_MAX >> 20);
                return Err(Fault::at(format!("row {row}"), problem));
            }
            (count, bytes) = (count + 1, bytes + text_bytes + self.waiting.len() as u64);
        }
        self.take(count).map(Some)
    }

    /// Just this many rows, unless the file ends.
    pub fn next_exactly(&mut self, mut count: usize) -> Result<Vec<ArrayRef>, Fault> {
        let mut pieces = Vec::new();
        while count > 0 && self.fill()? {
            let taken = count.min(self.waiting[0].len());
            pieces.push(self.take(taken)?);
            count -= taken;
        }
        let column = |index: usize| concat(&pieces.iter().map(|piece| &*piece[index]).collect_vec());
        guarded("a page", || (0..self.turns.concat().len()).map(column).collect())
    }

    fn take(&mut self, count: usize) -> Result<Vec<ArrayRef>, Fault> {
        let take = |array: &mut ArrayRef| {
            let taken = array.slice(0, count);
            *array = array.slice(count, array.len() - count);
            match taken.data_type() {
                DataType::Utf8View => cast(&taken, &DataType::Utf8),
                DataType::BinaryView => cast(&taken, &DataType::Binary),
                _ => Ok(taken),
            }
        };
        guarded("a page", || self.waiting.iter_mut().map(take).collect())
    }

    /// False at the end of the file.
    fn fill(&mut self) -> Result<bool, Fault> {
        if self.waiting.first().is_some_and(|array| !array.is_empty()) {
            return Ok(true);
        }
        self.waiting.clear();
        for roots in &self.turns {
            let mut reader = self.open.take().map_or_else(|| self.reader(roots), Ok)?;
            let Some(batch) = guarded("a page", || reader.next().transpose())? else { return Ok(false) };
            self.waiting.extend_from_slice(batch.columns());
            self.open = (self.turns.len() == 1).then_some(reader);
        }
        if !self.waiting.iter().map(|array| array.len()).all_equal() {
            return Err(Fault::damaged("its columns have different lengths"));
        }
        self.rows_read += self.waiting[0].len();
        Ok(true)
    }

    /// From the first row that has not been read.
    fn reader(&self, roots: &[usize]) -> Result<ParquetRecordBatchReader, Fault> {
        let (groups, mut first, mut offset) = (self.found.metadata().row_groups(), 0, self.rows_read);
        while let Some(rest) = groups.get(first).and_then(|it| offset.checked_sub(it.num_rows() as usize)) {
            (first, offset) = (first + 1, rest);
        }
        let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(self.file.clone(), self.found.clone())
            .with_projection(ProjectionMask::roots(self.found.parquet_schema(), roots.iter().copied()))
            .with_row_groups((first..groups.len()).collect())
            .with_batch_size(self.batch_rows);
        guarded("its footer", || if offset == 0 { builder } else { builder.with_offset(offset) }.build())
    }
}

fn views(array: &ArrayRef) -> Option<&[u128]> {
    let texts = array.as_string_view_opt().map(|it| &it.views()[..]);
    texts.or_else(|| array.as_binary_view_opt().map(|it| &it.views()[..]))
}

/// Of one column, in the row group where each is largest.
struct Size {
    open_bytes: u64,
    row_bytes: u64,
}

impl Size {
    fn of(found: &ArrowReaderMetadata, root: usize) -> Self {
        let leaves = found.parquet_schema();
        let leaf = (0..leaves.num_columns()).find(|&leaf| leaves.get_column_root_idx(leaf) == root);
        let chunks = found.metadata().row_groups().iter().filter_map(|group| group.columns().get(leaf?));
        let sizes = chunks.map(|it| (it.uncompressed_size().unsigned_abs(), it.num_values().unsigned_abs().max(1)));
        let decoded_bytes = match found.schema().field(root).data_type() {
            DataType::FixedSizeBinary(bytes) => bytes.unsigned_abs().into(),
            other => other.primitive_width().unwrap_or(size_of::<u128>()) as u64,
        };
        Self {
            open_bytes: sizes.clone().map(|(bytes, _)| bytes.min(OPEN_COLUMN_BYTES)).max().unwrap_or(0),
            row_bytes: sizes.map(|(bytes, rows)| bytes / rows).max().unwrap_or(0).clamp(decoded_bytes, u32::MAX.into()),
        }
    }
}

/// The library inflates a page of any size. It asks for a reader at the start of each, so the size is checked there.
#[derive(Clone)]
struct CheckedPages(Arc<File>);

impl Length for CheckedPages {
    fn len(&self) -> u64 {
        Length::len(&*self.0)
    }
}

impl ChunkReader for CheckedPages {
    type T = BufReader<File>;

    fn get_read(&self, start: u64) -> Result<Self::T, ParquetError> {
        const NEXT_INTEGER: u8 = 0x15;
        let mut header = [0; 8];
        self.0.read_at(&mut header, start)?;
        // In Thrift's compact form: the page's type, and then twice its inflated size, seven bits to a byte.
        if let [NEXT_INTEGER, _, NEXT_INTEGER, size @ ..] = header {
            let groups = size.iter().take_while_inclusive(|&&byte| byte >= 0x80).zip((0..).step_by(7));
            if groups.map(|(&byte, shift)| u64::from(byte & 0x7f) << shift).sum::<u64>() / 2 > PARQUET_PAGE_BYTES_MAX {
                return Err(ParquetError::General(LARGE_PAGE.into()));
            }
        }
        self.0.get_read(start)
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        if length as u64 > 2 * PARQUET_PAGE_BYTES_MAX {
            return Err(ParquetError::General(LARGE_PAGE.into()));
        }
        self.0.get_bytes(start, length)
    }
}

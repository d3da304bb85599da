//! Reads a Parquet file's columns in bounded memory, however wide it is and however well its text was packed.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, GenericByteViewArray};
use arrow::compute::{cast, concat};
use arrow::datatypes::{ByteViewType, DataType, Field, Schema};
use itertools::Itertools;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder,
};
use xorcast_model::CheckedFile;

use super::Fault;
use super::parquet::guarded;
use super::parquet_sizes::{CheckedPages, Size};
use crate::limits::PARQUET_ROW_BYTES_MAX;

const BATCH_ROWS_MAX: u64 = 8192;
const BATCH_BYTES: u64 = 1 << 20;
/// For the columns that are open at once.
const OPEN_BYTES_MAX: u64 = 96 << 20;
/// The rows that are put together at once, where the columns take turns.
const SLAB_BYTES: u64 = 32 << 20;

pub struct Batches {
    file: CheckedFile,
    found: ArrowReaderMetadata,
    /// The file's columns, in sets that can be open at once.
    turns: Vec<Vec<usize>>,
    /// With a single turn, its columns stay open.
    open: Option<ParquetRecordBatchReader>,
    batch_rows: usize,
    /// The dictionary and the largest page of every column.
    pub pages_bytes: u64,
    rows_read: usize,
    /// Rows that have been read and not given yet. Their texts are views, which repeated ones share.
    waiting: Vec<ArrayRef>,
}

impl Batches {
    /// Gives the columns `roots`, which rise, as the types that `retype` gives them.
    pub fn new(
        file: &CheckedFile,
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
        let sizes: Vec<_> = guarded("a page", || roots.iter().map(|&root| Size::of(file, &found, root)).collect())?;
        let (mut turns, mut open_bytes) = (Vec::<Vec<usize>>::new(), 0);
        for (&root, size) in roots.iter().zip(&sizes) {
            open_bytes += size.open_bytes;
            if turns.is_empty() || open_bytes > OPEN_BYTES_MAX {
                turns.push(Vec::new());
                open_bytes = size.open_bytes;
            }
            turns.last_mut().expect("one was pushed").push(root);
        }
        let row_bytes = 1 + sizes.iter().map(|size| size.row_bytes).sum::<u64>();
        // Each slab inflates its pages anew, so large pages need large slabs.
        let slab_bytes =
            sizes.iter().map(|size| 2 * size.open_bytes).max().unwrap_or(0).clamp(SLAB_BYTES, OPEN_BYTES_MAX);
        let usual_rows = match turns.len() {
            1 => (BATCH_BYTES / row_bytes).clamp(1, BATCH_ROWS_MAX),
            _ => (slab_bytes / row_bytes).max(1),
        };
        // Long texts may come in a run.
        let fits =
            |&rows: &u64| sizes.iter().map(|size| size.text_bytes(rows)).fold(0, u64::saturating_add) <= slab_bytes;
        let batch_rows =
            std::iter::successors(Some(usual_rows), |rows| (*rows > 1).then_some(rows / 2)).find(fits).unwrap_or(1);
        let (file, batch_rows) = (file.clone(), batch_rows as usize);
        let pages_bytes = sizes.iter().map(|size| size.open_bytes).sum();
        Ok(Self { file, found, turns, open: None, pages_bytes, batch_rows, rows_read: 0, waiting: Vec::new() })
    }

    /// About a batch's worth of rows, as arrays of plain types.
    pub fn next(&mut self) -> Result<Option<Vec<ArrayRef>>, Fault> {
        if !self.fill()? {
            return Ok(None);
        }
        let (mut count, mut bytes) = (0, 0);
        let texts = self.waiting.iter().filter_map(views).collect_vec();
        let fixed = self.waiting.iter().filter_map(|array| array.as_fixed_size_binary_opt());
        let fixed_bytes: u64 = fixed.map(|array| u64::from(array.value_length().unsigned_abs())).sum();
        while count < self.waiting[0].len().min(BATCH_ROWS_MAX as usize) && bytes < BATCH_BYTES {
            // A view begins with its length.
            let text_bytes = fixed_bytes + texts.iter().map(|views| u64::from(views[count] as u32)).sum::<u64>();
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
            let own = |array: &ArrayRef| if self.turns.len() == 1 { array.clone() } else { without_pages(array) };
            self.waiting.extend(batch.columns().iter().map(own));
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
        let builder =
            ParquetRecordBatchReaderBuilder::new_with_metadata(CheckedPages::new(&self.file), self.found.clone())
                .with_projection(ProjectionMask::roots(self.found.parquet_schema(), roots.iter().copied()))
                .with_row_groups((first..groups.len()).collect())
                .with_batch_size(self.batch_rows);
        guarded("its footer", || if offset == 0 { builder } else { builder.with_offset(offset) }.build())
    }
}

/// Views keep their whole pages alive. The texts are copied out, unless they repeat so often that this takes more.
fn without_pages(array: &ArrayRef) -> ArrayRef {
    fn copied<T: ByteViewType>(texts: &GenericByteViewArray<T>) -> Option<ArrayRef> {
        let page_bytes: usize = texts.data_buffers().iter().map(|buffer| buffer.len()).sum();
        (texts.total_buffer_bytes_used() < page_bytes).then(|| Arc::new(texts.gc()) as ArrayRef)
    }
    let texts = array.as_string_view_opt().and_then(copied);
    texts.or_else(|| array.as_binary_view_opt().and_then(copied)).unwrap_or_else(|| array.clone())
}

fn views(array: &ArrayRef) -> Option<&[u128]> {
    let texts = array.as_string_view_opt().map(|it| &it.views()[..]);
    texts.or_else(|| array.as_binary_view_opt().map(|it| &it.views()[..]))
}

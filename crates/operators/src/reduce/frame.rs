//! A few thousand rows on their way through the operators.

use std::cell::LazyCell;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, BooleanBufferBuilder, Int64Array, RecordBatch, RecordBatchOptions,
    UInt32Array,
};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{FilterBuilder, concat, take};
use arrow::datatypes::{DataType, Field, Int64Type, Schema, SchemaRef};
use datafusion::common::{DFSchema, Result};
use itertools::Itertools;
use xorcast_codec::Spelling;

use super::external;
use super::head::Head;
use crate::kernels::compress;
use crate::narrow::{is_lossless, widen};

/// With a NULL in so many rows or more, they are best moved one by one.
const FEW_NULLS_RATIO: usize = 32;

#[derive(Clone, Debug)]
pub enum Column {
    Head(Arc<Head>),
    /// One value for each row, either in the column's own type or narrowed.
    Rows(ArrayRef),
    /// Text, as a number for each row. It is spelled out only for what needs more than to tell names apart.
    Numbered(ArrayRef, Arc<Names>),
}

#[derive(Debug)]
pub struct Names {
    pub spelling: Spelling,
    pub data_type: DataType,
}

impl Names {
    fn of(&self, numbers: &ArrayRef) -> Result<ArrayRef> {
        self.spelling.spell(numbers.as_primitive(), &self.data_type).map_err(external)
    }
}

impl Column {
    /// What it holds for each row.
    fn held(&self) -> Option<&ArrayRef> {
        if let Self::Rows(array) | Self::Numbered(array, _) = self { Some(array) } else { None }
    }

    /// The same column for other rows.
    fn holding(&self, array: ArrayRef) -> Self {
        if let Self::Numbered(_, names) = self { Self::Numbered(array, names.clone()) } else { Self::Rows(array) }
    }
}

/// The rows that are left of one of the task's runs. There is at least one.
#[derive(Clone, Copy, Debug)]
pub struct Run {
    pub id: u32,
    pub end: u32,
}

#[derive(Clone, Debug)]
pub struct Frame {
    pub columns: Vec<Column>,
    pub runs: Vec<Run>,
}

impl Frame {
    /// Rows that no longer come from runs. Only a constant can be a head of theirs, so any run will do.
    pub fn of_arrays(arrays: Vec<ArrayRef>, rows: usize) -> Self {
        let runs = if rows == 0 { vec![] } else { vec![Run { id: 0, end: rows as u32 }] };
        Self { columns: arrays.into_iter().map(Column::Rows).collect(), runs }
    }

    pub fn rows(&self) -> usize {
        self.runs.last().map_or(0, |run| run.end as usize)
    }

    pub fn bytes(&self) -> usize {
        let bytes = |column: &Column| column.held().map_or(0, |array| array.get_buffer_memory_size());
        self.columns.iter().map(bytes).sum::<usize>() + size_of_val(&self.runs[..])
    }

    pub fn run_ids(&self) -> impl Iterator<Item = u32> {
        self.runs.iter().map(|run| run.id)
    }

    pub fn rows_of(&self, run: usize) -> Range<usize> {
        run.checked_sub(1).map_or(0, |previous| self.runs[previous].end as usize)..self.runs[run].end as usize
    }

    /// Repeats each run's value for each of its rows.
    pub fn spread<T: Clone>(&self, of_runs: impl Iterator<Item = T>) -> Vec<T> {
        let mut of_rows = Vec::with_capacity(self.rows());
        self.runs.iter().zip(of_runs).for_each(|(run, value)| of_rows.resize(run.end as usize, value));
        of_rows
    }

    /// One value for each row, perhaps narrowed.
    pub fn array(&self, column: &Column) -> Result<ArrayRef> {
        let head = match column {
            Column::Rows(array) => return Ok(array.clone()),
            Column::Numbered(numbers, names) => return names.of(numbers),
            Column::Head(head) => head,
        };
        let classes = self.run_ids().map(|run| head.classes.of_run[run as usize]);
        Ok(match head.values.as_primitive_opt::<Int64Type>() {
            Some(values) if values.null_count() == 0 && values.len() == 1 => {
                Arc::new(Int64Array::from_value(values.value(0), self.rows()))
            }
            Some(values) if values.null_count() == 0 => {
                Arc::new(Int64Array::from(self.spread(classes.map(|class| values.value(class as usize)))))
            }
            _ => take(&head.values, &UInt32Array::from(self.spread(classes)), None)?,
        })
    }

    /// The values of these rows, which rise.
    pub fn pick(&self, column: &Column, rows: &UInt32Array) -> Result<ArrayRef> {
        let mut run = 0;
        let run_of = |&row: &u32| {
            while self.runs[run].end <= row {
                run += 1;
            }
            self.runs[run].id
        };
        match column {
            Column::Rows(array) => Ok(take(array, rows, None)?),
            Column::Numbered(numbers, names) => names.of(&take(numbers, rows, None)?),
            Column::Head(head) => head.of_runs(rows.values().iter().map(run_of)),
        }
    }

    pub fn filter(self, keep: BooleanBuffer) -> Result<Self> {
        if keep.count_set_bits() == self.rows() {
            return Ok(self);
        }
        let mut end = 0;
        let shorten = |index: usize| {
            let rows = self.rows_of(index);
            let kept = keep.inner().count_set_bits_offset(keep.offset() + rows.start, rows.len()) as u32;
            end += kept;
            (kept > 0).then_some(Run { id: self.runs[index].id, end })
        };
        let runs = (0..self.runs.len()).filter_map(shorten).collect();
        let filter = LazyCell::new(|| FilterBuilder::new(&BooleanArray::new(keep.clone(), None)).optimize().build());
        let columns = self.columns.into_iter().map(|column| {
            let Some(array) = column.held() else { return Ok(column) };
            match array.as_primitive_opt::<Int64Type>() {
                Some(integers) if integers.null_count() * FEW_NULLS_RATIO <= integers.len() => {
                    Ok(column.holding(Arc::new(filter_integers(integers, &keep))))
                }
                _ => filter.filter(array).map(|kept| column.holding(kept)),
            }
        });
        Ok(Self { columns: columns.try_collect()?, runs })
    }

    pub fn concat(mut frames: Vec<Self>) -> Result<Option<Self>> {
        if frames.len() < 2 {
            return Ok(frames.pop());
        }
        let mut runs: Vec<Run> = vec![];
        for frame in &frames {
            let start = runs.last().map_or(0, |run| run.end);
            runs.extend(frame.runs.iter().map(|run| Run { id: run.id, end: start + run.end }));
        }
        let join = |(index, column): (usize, &Column)| -> Result<Column> {
            let arrays = frames.iter().filter_map(|frame| frame.columns[index].held().cloned()).collect_vec();
            Ok(if arrays.is_empty() { column.clone() } else { column.holding(concat_arrays(&arrays)?) })
        };
        Ok(Some(Self { columns: frames[0].columns.iter().enumerate().map(join).try_collect()?, runs }))
    }
}

/// Arrow copies each stretch of kept rows by itself, which is slow where a row in a hundred goes.
fn filter_integers(array: &Int64Array, keep: &BooleanBuffer) -> Int64Array {
    let values = compress(array.values(), keep);
    let nulls = array.nulls().map(|valid| {
        let mut kept = BooleanBufferBuilder::new(values.len());
        kept.append_n(values.len(), true);
        let (mut counted, mut place) = (0, 0);
        for row in (keep & &!valid.inner()).set_indices() {
            place += keep.inner().count_set_bits_offset(keep.offset() + counted, row - counted);
            counted = row;
            kept.set_bit(place, false);
        }
        kept.finish().into()
    });
    Int64Array::new(values.into(), nulls)
}

pub fn concat_arrays(arrays: &[ArrayRef]) -> Result<ArrayRef> {
    Ok(concat(&arrays.iter().map(|array| array.as_ref()).collect_vec())?)
}

/// Undoes the narrowing, if there was any.
pub fn typed(array: ArrayRef, data_type: &DataType) -> Result<ArrayRef> {
    match array.as_primitive_opt::<Int64Type>() {
        Some(narrow) if is_lossless(data_type) => widen(narrow, data_type),
        _ => Ok(array),
    }
}

/// A NULL counts as false.
pub fn truths(array: &ArrayRef) -> BooleanBuffer {
    let Some(array) = array.as_boolean_opt() else { return BooleanBuffer::new_unset(array.len()) };
    array.nulls().map_or_else(|| array.values().clone(), |valid| array.values() & valid.inner())
}

/// Logical plans are not always right about which columns may be NULL.
pub fn nullable(schema: &DFSchema) -> SchemaRef {
    let fields = schema.fields().iter().map(|field| Field::new(field.name(), field.data_type().clone(), true));
    Arc::new(Schema::new(fields.collect_vec()))
}

pub fn batch_of(frame: &Frame, schema: &SchemaRef) -> Result<RecordBatch> {
    let columns = frame.columns.iter().zip(schema.fields());
    let arrays = columns.map(|(column, field)| typed(frame.array(column)?, field.data_type())).try_collect()?;
    relabel(arrays, frame.rows(), schema)
}

pub fn relabel(arrays: Vec<ArrayRef>, rows: usize, schema: &SchemaRef) -> Result<RecordBatch> {
    let options = RecordBatchOptions::new().with_row_count(Some(rows)).with_match_field_names(false);
    Ok(RecordBatch::try_new_with_options(schema.clone(), arrays, &options)?)
}

//! Between Arrow arrays and lanes.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use arrow::array::{
    Array, ArrayData, ArrayRef, AsArray, BooleanArray, BooleanBufferBuilder, LargeBinaryArray, RecordBatch,
    RecordBatchOptions, StringArray, make_array,
};
use arrow::buffer::{Buffer, NullBuffer, OffsetBuffer};
use arrow::compute::cast;
use arrow::datatypes::{ArrowNativeType, DataType, Schema, SchemaRef};
use arrow::error::ArrowError;
use arrow::row::{RowConverter, SortField};
use fearless_simd::{Level, dispatch};
use xorcast_model::engine::{EngineError, Result};

use crate::Damaged;
use crate::lane::{Kind, Lane};

fn arrow_error(error: ArrowError) -> EngineError {
    EngineError::Local(format!("cannot convert a column: {error}"))
}

fn row_converter(data_type: &DataType) -> std::result::Result<RowConverter, ArrowError> {
    RowConverter::new(vec![SortField::new(data_type.clone())])
}

fn is_text(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Utf8 | DataType::LargeUtf8 | DataType::Utf8View)
}

fn is_binary(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Binary | DataType::LargeBinary | DataType::BinaryView)
}

fn natives<T: ArrowNativeType>(data: &ArrayData) -> impl Iterator<Item = T> {
    data.buffer::<T>(0)[..data.len()].iter().copied()
}

/// Returns whether that has cut any of them.
fn append_low_halves(wide: &[i128], values: &mut Vec<i64>) -> bool {
    let (start, mut cut) = (values.len(), 0);
    values.resize(start + wide.len(), 0);
    dispatch!(Level::new(), _ => for (value, &wide) in values[start..].iter_mut().zip(wide) {
        *value = wide as i64;
        cut |= (wide >> 64) as i64 ^ *value >> 63;
    });
    cut != 0
}

impl Lane {
    pub(crate) fn append(&mut self, array: &ArrayRef) -> Result<()> {
        match array.data_type() {
            DataType::Utf8 if array.null_count() == 0 => self.append_text(array.as_string()),
            DataType::Utf8 => self.append_bytes(array.as_string::<i32>().iter()),
            DataType::LargeUtf8 => self.append_bytes(array.as_string::<i64>().iter()),
            DataType::Utf8View => self.append_bytes(array.as_string_view().iter()),
            DataType::Binary => self.append_bytes(array.as_binary::<i32>().iter()),
            DataType::LargeBinary => self.append_bytes(array.as_binary::<i64>().iter()),
            DataType::BinaryView => self.append_bytes(array.as_binary_view().iter()),
            other if Kind::of(other) == Kind::Bytes => {
                let rows = row_converter(other).and_then(|rows| rows.convert_columns(std::slice::from_ref(array)));
                self.append_bytes(rows.map_err(arrow_error)?.iter().map(Some))
            }
            _ => return self.append_numbers(array),
        }
        Ok(())
    }

    fn append_text(&mut self, text: &StringArray) {
        let offsets = text.value_offsets();
        let moved_by = self.bytes.len() as i64 - i64::from(offsets[0]);
        self.values.extend(offsets[1..].iter().map(|&end| i64::from(end) + moved_by));
        self.bytes.extend_from_slice(&text.value_data()[offsets[0] as usize..offsets[text.len()] as usize]);
    }

    fn append_bytes(&mut self, values: impl Iterator<Item = Option<impl AsRef<[u8]>>>) {
        for value in values {
            match value {
                Some(value) => self.push_bytes(value.as_ref()),
                None => self.push_null(Kind::Bytes),
            }
        }
    }

    fn append_numbers(&mut self, array: &ArrayRef) -> Result<()> {
        let (start, data) = (self.len(), array.to_data());
        let (data_type, values) = (array.data_type(), &mut self.values);
        let mut has_high = false;
        let high = |value: i128| (value.wrapping_sub((value as i64).into()) >> 64) as i64;
        match (data_type, data_type.primitive_width()) {
            (DataType::Boolean, _) => values.extend(array.as_boolean().values().iter().map(i64::from)),
            (DataType::UInt8, _) => values.extend(natives::<u8>(&data).map(i64::from)),
            (DataType::UInt16, _) => values.extend(natives::<u16>(&data).map(i64::from)),
            (DataType::UInt32, _) => values.extend(natives::<u32>(&data).map(i64::from)),
            (_, Some(1)) => values.extend(natives::<i8>(&data).map(i64::from)),
            (_, Some(2)) => values.extend(natives::<i16>(&data).map(i64::from)),
            (_, Some(4)) => values.extend(natives::<i32>(&data).map(i64::from)),
            (_, Some(8)) => values.extend(natives::<i64>(&data)),
            _ => has_high = append_low_halves(&data.buffer(0)[..data.len()], values),
        }
        let is_wide = Kind::of(data_type) == Kind::Wide;
        if is_wide {
            self.high.extend(natives(&data).map(high));
        } else if has_high && natives(&data).enumerate().any(|(row, value)| high(value) != 0 && array.is_valid(row)) {
            return Err(EngineError::Query(format!("a value overflows its type, {data_type}")));
        }
        if let Some(valid) = array.nulls() {
            for row in (!valid.inner()).set_indices().map(|row| start + row) {
                self.nulls.push(row as u32);
                self.values[row] = 0;
                if is_wide {
                    self.high[row] = 0;
                }
            }
        }
        Ok(())
    }

    pub fn null_buffer(&self) -> Option<NullBuffer> {
        (!self.nulls.is_empty()).then(|| {
            let mut valid = BooleanBufferBuilder::new(self.len());
            valid.append_n(self.len(), true);
            self.nulls.iter().for_each(|&row| valid.set_bit(row as usize, false));
            NullBuffer::new(valid.finish())
        })
    }

    /// `data_type` must be that of the column that the lane was decoded from.
    pub fn to_array(&self, data_type: &DataType) -> Result<ArrayRef> {
        let nulls = self.null_buffer();
        match Kind::of(data_type) {
            Kind::Bytes if is_text(data_type) || is_binary(data_type) => self.to_byte_array(data_type, nulls),
            Kind::Bytes => catch_unwind(AssertUnwindSafe(|| self.to_other_array(data_type))).map_err(|_| Damaged)?,
            _ => self.to_number_array(data_type, nulls),
        }
        .map_err(arrow_error)
    }

    fn to_number_array(&self, data_type: &DataType, nulls: Option<NullBuffer>) -> ArrayResult {
        let values = self.values.iter().copied();
        let buffer = match data_type.primitive_width() {
            None => return Ok(Arc::new(BooleanArray::new(values.map(|value| value != 0).collect(), nulls))),
            Some(1) => Buffer::from_vec(values.map(|value| value as i8).collect()),
            Some(2) => Buffer::from_vec(values.map(|value| value as i16).collect()),
            Some(4) => Buffer::from_vec(values.map(|value| value as i32).collect()),
            Some(8) => Buffer::from_vec(self.values.clone()),
            Some(_) if self.high.is_empty() => Buffer::from_vec(values.map(i128::from).collect()),
            Some(_) => {
                let whole = |(low, &high): (i64, &i64)| (i128::from(high) << 64).wrapping_add(low.into());
                Buffer::from_vec(values.zip(&self.high).map(whole).collect())
            }
        };
        ArrayData::builder(data_type.clone()).len(self.len()).add_buffer(buffer).nulls(nulls).build().map(make_array)
    }

    fn to_byte_array(&self, data_type: &DataType, nulls: Option<NullBuffer>) -> ArrayResult {
        let (ends, bytes) = ([0].iter().chain(&self.values), Buffer::from(self.bytes.as_slice()));
        if is_text(data_type) && i32::try_from(bytes.len()).is_ok() {
            let offsets = OffsetBuffer::new(ends.map(|&end| end as i32).collect());
            cast(&StringArray::try_new(offsets, bytes, nulls)?, data_type)
        } else {
            cast(&LargeBinaryArray::try_new(OffsetBuffer::new(ends.copied().collect()), bytes, nulls)?, data_type)
        }
    }

    /// Arrow's row format panics on damaged bytes.
    fn to_other_array(&self, data_type: &DataType) -> ArrayResult {
        let converter = row_converter(data_type)?;
        let parser = converter.parser();
        // A row that a lookup did not match has no bytes.
        let null = converter.convert_columns(&[arrow::array::new_null_array(data_type, 1)])?;
        let bytes_at = |row| Some(self.bytes_at(row)).filter(|bytes| !bytes.is_empty()).unwrap_or(null.row(0).data());
        let arrays = converter.convert_rows((0..self.len()).map(|row| parser.parse(bytes_at(row))))?;
        arrays[0].to_data().validate_full()?;
        // Dictionaries come back as their values.
        cast(&arrays[0], data_type)
    }
}

type ArrayResult = std::result::Result<ArrayRef, ArrowError>;

/// Rows in memory.
#[derive(Default)]
pub(crate) struct Rows {
    pub lanes: Vec<Lane>,
    pub len: usize,
}

impl Rows {
    pub fn new(columns: usize) -> Self {
        Self { lanes: Lane::many(columns), len: 0 }
    }

    pub fn of(schema: &Schema, batch: &RecordBatch) -> Result<Self> {
        let mut rows = Self::new(schema.fields().len());
        rows.append(schema, batch).map(|()| rows)
    }

    pub fn clear(&mut self) {
        self.lanes.iter_mut().for_each(Lane::clear);
        self.len = 0;
    }

    pub fn take(&mut self) -> Self {
        std::mem::replace(self, Self::new(self.lanes.len()))
    }

    pub fn memory_bytes(&self) -> usize {
        // Sorting and cutting take some words for each row, even if it has no columns.
        16 * self.len + self.lanes.iter().map(Lane::memory_bytes).sum::<usize>()
    }

    pub fn append(&mut self, schema: &Schema, batch: &RecordBatch) -> Result<()> {
        let expected = schema.fields().iter().map(|field| field.data_type());
        let alike =
            |(a, b): (&DataType, &ArrayRef)| a.equals_datatype(b.data_type()) || is_text(a) && is_text(b.data_type());
        if batch.num_columns() != expected.len() || !expected.zip(batch.columns()).all(alike) {
            return Err(EngineError::Query(format!("expected the columns {schema}, not {}", batch.schema())));
        }
        self.len += batch.num_rows();
        self.lanes.iter_mut().zip(batch.columns()).try_for_each(|(lane, array)| lane.append(array))
    }

    pub fn project(mut self, columns: &[usize]) -> Self {
        let lanes = columns.iter().enumerate().map(|(at, column)| match columns[at + 1..].contains(column) {
            true => self.lanes[*column].clone(),
            false => std::mem::take(&mut self.lanes[*column]),
        });
        Self { lanes: lanes.collect(), len: self.len }
    }

    pub fn to_batch(&self, schema: &Schema, columns: &[usize]) -> Result<RecordBatch> {
        batch_of(project(schema, columns)?, columns.iter().map(|&column| &self.lanes[column]), self.len)
    }
}

pub(crate) fn project(schema: &Schema, columns: &[usize]) -> Result<SchemaRef> {
    schema.project(columns).map(Arc::new).map_err(arrow_error)
}

pub(crate) fn batch_of<'a>(
    schema: SchemaRef,
    lanes: impl Iterator<Item = &'a Lane>,
    rows: usize,
) -> Result<RecordBatch> {
    let arrays = lanes.zip(schema.fields()).map(|(lane, field)| lane.to_array(field.data_type()));
    let arrays = arrays.collect::<Result<_>>()?;
    RecordBatch::try_new_with_options(schema, arrays, &RecordBatchOptions::new().with_row_count(Some(rows)))
        .map_err(arrow_error)
}

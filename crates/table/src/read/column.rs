//! Turns one column of cells into an Arrow array.

use std::hash::BuildHasher;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, NullBufferBuilder, PrimitiveArray, StringArray};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Date32Type, Decimal128Type, Field, Float32Type, Float64Type, Int8Type, Int16Type,
    Int32Type, Int64Type, Time64MicrosecondType, TimestampMicrosecondType,
};
use rustc_hash::FxBuildHasher;

use super::advice::{MISSING, NOT_UTF8, explain};
use super::markers::Markers;
use super::number::Numbers;
use super::rows::{self, Span};
use super::time::{Reading, Times};
use crate::options::Options;
use crate::{DAY_US, excerpt};

/// Every `width`th span, from `position` on.
#[derive(Clone, Copy)]
pub struct Cells<'a> {
    pub text: &'a [u8],
    pub spans: &'a [Span],
    pub position: usize,
    pub width: usize,
    pub quoting: Quoting,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Quoting {
    Csv,
    /// Spaces around bare text are not part of it.
    PaddedCsv,
}

impl<'a> Cells<'a> {
    #[inline]
    pub fn iter(self) -> impl ExactSizeIterator<Item = &'a [u8]> {
        self.spans().map(move |span| span.of(self.text))
    }

    #[inline]
    fn spans(self) -> impl ExactSizeIterator<Item = Span> {
        self.spans.chunks_exact(self.width).map(move |row| row[self.position])
    }
}

pub struct BadCell {
    pub row: usize,
    pub problem: String,
}

/// Why a cell is not a value of its column's type.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Misfit {
    Malformed,
    OutOfRange,
    TooPrecise,
    SubMicrosecond,
}

pub struct Converted {
    pub array: ArrayRef,
    /// Which timestamps are still local times. It is empty unless the table has a zone.
    pub is_local: Vec<bool>,
}

impl From<ArrayRef> for Converted {
    fn from(array: ArrayRef) -> Self {
        Self { array, is_local: Vec::new() }
    }
}

impl Converted {
    fn timestamps(readings: &[Reading], nulls: Option<NullBuffer>, field: &Field, options: &Options) -> Self {
        let instants = readings.iter().map(|reading| reading.instant_us()).collect();
        let array = PrimitiveArray::<TimestampMicrosecondType>::new(instants, nulls);
        let is_local = options.time_zone.map(|_| readings.iter().map(|reading| reading.offset_s.is_none()).collect());
        Self {
            array: Arc::new(array.with_data_type(field.data_type().clone())),
            is_local: is_local.unwrap_or_default(),
        }
    }
}

#[derive(Clone, Copy)]
pub struct Column<'a> {
    pub cells: Cells<'a>,
    pub field: &'a Field,
    pub options: &'a Options,
    pub numbers: Numbers,
    pub markers: &'a Markers,
}

impl<'a> Column<'a> {
    pub fn convert(&self) -> Result<Converted, BadCell> {
        let Self { field, options, numbers, .. } = *self;
        let mut times = Times::new(options);
        let array = match *field.data_type() {
            DataType::Int8 => self.integers::<Int8Type>(),
            DataType::Int16 => self.integers::<Int16Type>(),
            DataType::Int32 => self.integers::<Int32Type>(),
            DataType::Int64 => self.integers::<Int64Type>(),
            DataType::Float32 => self.primitive::<Float32Type>(|_| None, |cell| numbers.float(cell)),
            DataType::Float64 => self.primitive::<Float64Type>(|_| None, |cell| numbers.float(cell)),
            DataType::Decimal128(precision, scale) => {
                let limit = 10u128.pow(precision.into());
                let (text, shape) = (self.cells.text, numbers.usual_shape(scale as usize));
                let usual = |span| shape?.read(text, span).map(i128::from).filter(|it| it.unsigned_abs() < limit);
                self.primitive::<Decimal128Type>(usual, |cell| numbers.decimal(cell, scale as usize, limit))
            }
            DataType::Date32 => self.primitive::<Date32Type>(|_| None, remembered(|cell| times.date(cell))),
            DataType::Time64(_) => self.primitive::<Time64MicrosecondType>(|_| None, |cell| times.time(cell)),
            DataType::Timestamp(..) if options.timestamp_format.is_some() || options.time_zone.is_some() => {
                let (readings, nulls) = self.values(|_| None, remembered(|cell| times.timestamp(cell)))?;
                return Ok(Converted::timestamps(&readings, nulls, field, options));
            }
            DataType::Timestamp(..) => self
                .primitive::<TimestampMicrosecondType>(|_| None, |cell| times.timestamp(cell).map(Reading::instant_us)),
            DataType::Boolean => {
                let (values, nulls) = self.values(|_| None, boolean)?;
                Ok(Arc::new(BooleanArray::new(values.into(), nulls)) as ArrayRef)
            }
            _ => self.text(),
        };
        array.map(Converted::from)
    }

    /// Takes these cells for the dates of timestamps, and `times_of_day` for the rest.
    pub fn convert_with_times(&self, times_of_day: Cells<'a>) -> Result<Converted, BadCell> {
        let Self { field, options, .. } = *self;
        let times = Times::new(options);
        let mut day_of = remembered(|cell| times.date(cell));
        let (mut readings, mut null_rows) = (Vec::new(), Vec::new());
        let pairs = self.cells.iter().map(rows::content).zip(times_of_day.iter().map(rows::content));
        for (row, (date, time)) in pairs.enumerate() {
            let joined = || [date, time].join(&b' ');
            let bad = |misfit, cell: &[u8], data_type: &DataType| BadCell {
                row,
                problem: explain(misfit, cell, data_type, options),
            };
            let reading = if self.is_null(date) {
                None
            } else if options.timestamp_format.is_some() {
                let reading = times.reading(&joined(), &options.timestamp_format);
                Some(reading.map_err(|misfit| bad(misfit, &joined(), field.data_type()))?)
            } else {
                let day = day_of(date).map_err(|misfit| bad(misfit, date, &DataType::Date32))?;
                let reading = times.time_with_offset(time);
                let reading = reading.map_err(|misfit| bad(misfit, time, &Time64MicrosecondType::DATA_TYPE))?;
                Some(Reading { clock_us: i64::from(day) * DAY_US + reading.clock_us, ..reading })
            };
            let reading = reading.filter(|&reading| !self.markers.has_timestamp(reading));
            null_rows.extend(reading.is_none().then_some(row));
            let reading = reading.unwrap_or_default().checked();
            readings.push(reading.map_err(|misfit| bad(misfit, &joined(), field.data_type()))?);
        }
        Ok(Converted::timestamps(&readings, self.nulls(&null_rows)?, field, options))
    }

    fn integers<T: ArrowPrimitiveType<Native: TryFrom<i64> + TryFrom<i128>>>(&self) -> Result<ArrayRef, BadCell> {
        let (text, shape) = (self.cells.text, self.numbers.usual_shape(0));
        self.primitive::<T>(|span| shape?.read(text, span)?.try_into().ok(), |cell| self.numbers.integer(cell))
    }

    fn primitive<T: ArrowPrimitiveType>(
        &self,
        usual: impl FnMut(Span) -> Option<T::Native>,
        parse: impl FnMut(&'a [u8]) -> Result<T::Native, Misfit>,
    ) -> Result<ArrayRef, BadCell> {
        let (values, nulls) = self.values(usual, parse)?;
        Ok(Arc::new(PrimitiveArray::<T>::new(values.into(), nulls).with_data_type(self.field.data_type().clone())))
    }

    /// `usual` is a short cut for cells as programs write them. It gives what `parse` would, or nothing.
    #[inline(never)]
    fn values<T: Default>(
        &self,
        mut usual: impl FnMut(Span) -> Option<T>,
        mut parse: impl FnMut(&'a [u8]) -> Result<T, Misfit>,
    ) -> Result<(Vec<T>, Option<NullBuffer>), BadCell> {
        let (mut null_rows, mut first_bad) = (Vec::new(), None);
        let may_be_marker = !self.markers.is_empty();
        let values = self.cells.spans().enumerate().map(|(row, span)| {
            if !may_be_marker && let Some(value) = usual(span) {
                return value;
            }
            let cell = span.of(self.cells.text);
            let is_bare = |byte: &u8| (b'#'..=b'z').contains(byte);
            let is_bare = cell.first().is_some_and(is_bare) && cell.last().is_some_and(is_bare);
            let cell = if is_bare { cell } else { rows::content(cell) };
            if self.is_null(cell) {
                null_rows.extend(first_bad.is_none().then_some(row));
                return T::default();
            }
            parse(cell).unwrap_or_else(|misfit| {
                first_bad.get_or_insert((row, cell, misfit));
                T::default()
            })
        });
        // A loop with no early exit fills the vector without checking its capacity.
        let (values, nulls) = (values.collect(), self.nulls(&null_rows)?);
        match first_bad {
            None => Ok((values, nulls)),
            Some((row, cell, misfit)) => {
                Err(BadCell { row, problem: explain(misfit, cell, self.field.data_type(), self.options) })
            }
        }
    }

    #[inline(never)]
    fn text(&self) -> Result<ArrayRef, BadCell> {
        /// Copying a fixed size and cutting back is faster than copying a short cell's own length.
        const STRIDE: usize = 16;
        let Cells { text, quoting, .. } = self.cells;
        let byte_count: u32 = self.cells.spans().map(|span| span.end - span.start).sum();
        let (mut bytes, mut end) = (vec![0; byte_count as usize + STRIDE], 0);
        let mut offsets = vec![0; self.cells.spans().len() + 1];
        let (mut null_rows, mut unquoted) = (Vec::new(), Vec::new());
        let is_plain = quoting == Quoting::Csv && self.markers.is_empty();
        for (row, (span, offset)) in self.cells.spans().zip(&mut offsets[1..]).enumerate() {
            let length = (span.end - span.start) as usize;
            match text[span.start as usize..].first_chunk::<STRIDE>() {
                Some(wide) if is_plain && (1..=STRIDE).contains(&length) && wide[0] > b'"' && wide[0] != b'=' => {
                    bytes[end..][..STRIDE].copy_from_slice(wide);
                    end += length;
                }
                _ => {
                    let value = unquote(span.of(text), quoting, &mut unquoted).ok_or_else(|| BadCell {
                        row,
                        problem: format!("{} has a stray quote; double those inside quotes", excerpt(span.of(text))),
                    })?;
                    if self.is_null(value) {
                        null_rows.push(row);
                    } else {
                        bytes[end..][..value.len()].copy_from_slice(value);
                        end += value.len();
                    }
                }
            }
            *offset = end as i32;
        }
        bytes.truncate(end);
        let nulls = self.nulls(&null_rows)?;
        let has_zero = memchr::memchr(0, &bytes).is_some();
        match StringArray::try_new(OffsetBuffer::new(offsets.into()), bytes.into(), nulls) {
            Ok(array) if !has_zero => Ok(Arc::new(array)),
            _ => Err(self.first_binary_cell()),
        }
    }

    fn first_binary_cell(&self) -> BadCell {
        let is_binary = |(_, cell): &(usize, &[u8])| cell.contains(&0) || str::from_utf8(cell).is_err();
        let (row, cell) = self.cells.iter().enumerate().find(is_binary).unwrap_or_default();
        let problem = match cell.contains(&0) {
            true => "has a zero byte, so the file is damaged",
            false => NOT_UTF8,
        };
        BadCell { row, problem: format!("{} {problem}", excerpt(cell)) }
    }

    #[inline]
    fn is_null(&self, cell: &[u8]) -> bool {
        cell.is_empty() || (!self.markers.is_empty() && self.markers.has(cell, self.numbers, self.options))
    }

    fn nulls(&self, null_rows: &[usize]) -> Result<Option<NullBuffer>, BadCell> {
        if let (Some(&row), false) = (null_rows.first(), self.field.is_nullable()) {
            return Err(BadCell { row, problem: MISSING.into() });
        }
        let row_count = self.cells.iter().len();
        let mut nulls = NullBufferBuilder::new(row_count);
        nulls.append_n_non_nulls(row_count);
        null_rows.iter().for_each(|&row| nulls.set_bit(row, false));
        Ok(nulls.finish())
    }
}

/// Patterns are slow to apply, but neighbouring rows share a few times, so recent results are kept.
fn remembered<'a, T: Copy>(
    mut parse: impl FnMut(&[u8]) -> Result<T, Misfit>,
) -> impl FnMut(&'a [u8]) -> Result<T, Misfit> {
    let mut recent: [Option<(&[u8], T)>; 64] = [None; 64];
    move |cell| {
        let slot = FxBuildHasher.hash_one(cell) as usize % recent.len();
        match recent[slot] {
            Some((known, value)) if known == cell => Ok(value),
            _ => Ok(recent[slot].insert((cell, parse(cell)?)).1),
        }
    }
}

/// A text cell's value, unless its quotes are broken. `buffer` holds it if it has doubled quotes.
fn unquote<'a>(cell: &'a [u8], quoting: Quoting, buffer: &'a mut Vec<u8>) -> Option<&'a [u8]> {
    let trimmed = cell.trim_ascii();
    if !trimmed.starts_with(b"\"") {
        return Some(rows::unguarded(trimmed).unwrap_or(if quoting == Quoting::PaddedCsv { trimmed } else { cell }));
    }
    let mut rest = rows::between_quotes(cell)?;
    buffer.clear();
    while let Some(at) = memchr::memchr(b'"', rest) {
        buffer.extend_from_slice(&rest[..=at]);
        rest = rest[at + 1..].strip_prefix(b"\"")?;
    }
    if buffer.is_empty() {
        return Some(rest);
    }
    buffer.extend_from_slice(rest);
    Some(rows::unguarded(buffer).unwrap_or(buffer))
}

fn boolean(cell: &[u8]) -> Result<bool, Misfit> {
    let is_any = |words: [&str; 5]| words.iter().any(|word| word.as_bytes().eq_ignore_ascii_case(cell));
    let is_true = is_any(["true", "t", "yes", "y", "1"]);
    if is_true || is_any(["false", "f", "no", "n", "0"]) { Ok(is_true) } else { Err(Misfit::Malformed) }
}

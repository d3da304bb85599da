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
    pub fn timestamps(readings: &[Reading], nulls: Option<NullBuffer>, field: &Field, options: &Options) -> Self {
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
            DataType::Int8 => self.primitive::<Int8Type>(|cell| numbers.integer(cell)),
            DataType::Int16 => self.primitive::<Int16Type>(|cell| numbers.integer(cell)),
            DataType::Int32 => self.primitive::<Int32Type>(|cell| numbers.integer(cell)),
            DataType::Int64 => self.primitive::<Int64Type>(|cell| numbers.integer(cell)),
            DataType::Float32 => self.primitive::<Float32Type>(|cell| numbers.float(cell)),
            DataType::Float64 => self.primitive::<Float64Type>(|cell| numbers.float(cell)),
            DataType::Decimal128(precision, scale) => {
                let limit = 10u128.pow(precision.into());
                self.primitive::<Decimal128Type>(|cell| numbers.decimal(cell, scale as usize, limit))
            }
            DataType::Date32 => self.primitive::<Date32Type>(remembered(|cell| times.date(cell))),
            DataType::Time64(_) => self.primitive::<Time64MicrosecondType>(|cell| times.time(cell)),
            DataType::Timestamp(..) if options.timestamp_format.is_some() || options.time_zone.is_some() => {
                let (readings, nulls) = self.values(remembered(|cell| times.timestamp(cell)))?;
                return Ok(Converted::timestamps(&readings, nulls, field, options));
            }
            DataType::Timestamp(..) => {
                self.primitive::<TimestampMicrosecondType>(|cell| times.timestamp(cell).map(Reading::instant_us))
            }
            DataType::Boolean => {
                let (values, nulls) = self.values(boolean)?;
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

    fn primitive<T: ArrowPrimitiveType>(
        &self,
        parse: impl FnMut(&'a [u8]) -> Result<T::Native, Misfit>,
    ) -> Result<ArrayRef, BadCell> {
        let (values, nulls) = self.values(parse)?;
        Ok(Arc::new(PrimitiveArray::<T>::new(values.into(), nulls).with_data_type(self.field.data_type().clone())))
    }

    #[inline(never)]
    fn values<T: Default>(
        &self,
        mut parse: impl FnMut(&'a [u8]) -> Result<T, Misfit>,
    ) -> Result<(Vec<T>, Option<NullBuffer>), BadCell> {
        let mut values = Vec::with_capacity(self.cells.iter().len());
        let mut null_rows = Vec::new();
        for (row, cell) in self.cells.iter().enumerate() {
            let is_bare = |byte: &u8| (b'#'..=b'z').contains(byte);
            let is_bare = cell.first().is_some_and(is_bare) && cell.last().is_some_and(is_bare);
            let cell = if is_bare { cell } else { rows::content(cell) };
            values.push(if self.is_null(cell) {
                null_rows.push(row);
                T::default()
            } else {
                match parse(cell) {
                    Ok(value) => value,
                    Err(misfit) => {
                        self.nulls(&null_rows)?;
                        let problem = explain(misfit, cell, self.field.data_type(), self.options);
                        return Err(BadCell { row, problem });
                    }
                }
            });
        }
        Ok((values, self.nulls(&null_rows)?))
    }

    #[inline(never)]
    fn text(&self) -> Result<ArrayRef, BadCell> {
        /// Copying a fixed size and cutting back is faster than copying a short cell's own length.
        const STRIDE: usize = 16;
        let Cells { text, quoting, .. } = self.cells;
        let byte_count: u32 = self.cells.spans().map(|span| span.end - span.start).sum();
        let mut bytes = Vec::with_capacity(byte_count as usize + STRIDE);
        let mut offsets = Vec::with_capacity(self.cells.spans().len() + 1);
        let mut null_rows = Vec::new();
        offsets.push(0);
        for (row, span) in self.cells.spans().enumerate() {
            let (cell, start) = (span.of(text), bytes.len());
            match text[span.start as usize..].first_chunk::<STRIDE>() {
                Some(wide) if cell.len() <= STRIDE && wide[0] > b'"' && wide[0] != b'=' && quoting == Quoting::Csv => {
                    bytes.extend_from_slice(wide);
                    bytes.truncate(start + cell.len());
                }
                _ => unquote(cell, quoting, &mut bytes).ok_or_else(|| BadCell {
                    row,
                    problem: format!("{} has a stray quote; double those inside quotes", excerpt(cell)),
                })?,
            }
            if self.is_null(&bytes[start..]) {
                bytes.truncate(start);
                null_rows.push(row);
            }
            offsets.push(bytes.len() as i32);
        }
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

/// Appends a text cell's value, unless its quotes are broken.
fn unquote(cell: &[u8], quoting: Quoting, out: &mut Vec<u8>) -> Option<()> {
    if !cell.trim_ascii_start().starts_with(b"\"") {
        let text = if quoting == Quoting::PaddedCsv { cell.trim_ascii() } else { cell };
        out.extend_from_slice(rows::unguarded(cell.trim_ascii()).unwrap_or(text));
        return Some(());
    }
    let start = out.len();
    let mut rest = rows::between_quotes(cell)?;
    while let Some(at) = memchr::memchr(b'"', rest) {
        out.extend_from_slice(&rest[..=at]);
        rest = rest[at + 1..].strip_prefix(b"\"")?;
    }
    out.extend_from_slice(rest);
    if rows::unguarded(&out[start..]).is_some() {
        out.pop();
        out.drain(start..start + 2);
    }
    Some(())
}

fn boolean(cell: &[u8]) -> Result<bool, Misfit> {
    let is_any = |words: [&str; 5]| words.iter().any(|word| word.as_bytes().eq_ignore_ascii_case(cell));
    let is_true = is_any(["true", "t", "yes", "y", "1"]);
    if is_true || is_any(["false", "f", "no", "n", "0"]) { Ok(is_true) } else { Err(Misfit::Malformed) }
}

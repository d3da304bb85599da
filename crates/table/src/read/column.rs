//! Turns one column of cells into an Arrow array.

use std::cell::LazyCell;
use std::hash::BuildHasher;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, NullBufferBuilder, PrimitiveArray, StringArray};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::nullif;
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Date32Type, Decimal128Type, Field, Float32Type, Float64Type, Int8Type, Int16Type,
    Int32Type, Int64Type, Time64MicrosecondType, TimestampMicrosecondType,
};
use fearless_simd::{Level, dispatch};
use rustc_hash::FxBuildHasher;

use super::advice::{MISSING, NOT_UTF8, ZERO_BYTE, explain};
use super::interval_labels::Labels;
use super::markers::Markers;
use super::number::{self, Numbers, Shape};
use super::rows::{self, Span};
use super::time::{Reading, Times};
use crate::options::Options;
use crate::{DAY_US, excerpt};

/// Copying so many bytes and cutting back is faster than copying a short cell's own length.
const SHORT_BYTES: usize = 16;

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
    pub fn len(self) -> usize {
        self.spans.len() / self.width
    }

    #[inline]
    pub fn spans(self) -> impl ExactSizeIterator<Item = Span> {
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
    /// A whole number that was written as a float, which may not have held it.
    LostDigits,
}

#[derive(Clone)]
pub struct Converted {
    pub array: ArrayRef,
    /// Which timestamps are still local times. It is empty unless the table has a zone.
    pub is_local: Vec<bool>,
    pub labels: Labels,
}

impl From<ArrayRef> for Converted {
    fn from(array: ArrayRef) -> Self {
        Self { array, is_local: Vec::new(), labels: Labels::default() }
    }
}

/// `None` if it has none.
fn nans(array: &ArrayRef) -> Option<BooleanArray> {
    let is_nan = match array.data_type() {
        DataType::Float32 => BooleanArray::from_unary(array.as_primitive::<Float32Type>(), f32::is_nan),
        DataType::Float64 => BooleanArray::from_unary(array.as_primitive::<Float64Type>(), f64::is_nan),
        _ => return None,
    };
    (is_nan.true_count() > 0).then_some(is_nan)
}

pub fn nans_as_null(array: &ArrayRef) -> ArrayRef {
    nans(array).map_or_else(|| array.clone(), |is_nan| nullif(array, &is_nan).expect("the lengths are equal"))
}

impl Converted {
    /// A NaN is a sensor's word that it has no value. It is read as NULL, so that no count takes it for a reading.
    pub fn without_nans(self, field: &Field, options: &Options) -> Result<Self, BadCell> {
        match nans(&self.array).filter(|_| !options.keeps_nans_in.contains(field.name())) {
            None => Ok(self),
            Some(_) if field.is_nullable() => Ok(nans_as_null(&self.array).into()),
            Some(is_nan) => {
                let row = is_nan.iter().position(|it| it == Some(true)).unwrap_or(0);
                Err(BadCell { row, problem: format!("NaN is read as NULL: {MISSING}") })
            }
        }
    }

    fn timestamps(readings: &[Reading], nulls: Option<NullBuffer>, field: &Field, options: &Options) -> Self {
        let instants = readings.iter().map(|reading| reading.instant_us()).collect();
        let array = PrimitiveArray::<TimestampMicrosecondType>::new(instants, nulls);
        let is_local = options.time_zone.map(|_| readings.iter().map(|reading| reading.offset_s.is_none()).collect());
        Self {
            array: Arc::new(array.with_data_type(field.data_type().clone())),
            is_local: is_local.unwrap_or_default(),
            labels: Labels::default(),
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
        match self.field.data_type() {
            DataType::Timestamp(..) => Ok(Converted { labels: self.labels(self.cells)?, ..self.by_type()? }),
            kind if kind.is_floating() => self.by_type()?.without_nans(self.field, self.options),
            _ => self.by_type(),
        }
    }

    fn by_type(&self) -> Result<Converted, BadCell> {
        let Self { field, options, numbers, .. } = *self;
        let mut times = Times::new(options);
        let array = match *field.data_type() {
            DataType::Int8 => self.integers::<Int8Type>(i8::MAX.into(), |it| it as i8),
            DataType::Int16 => self.integers::<Int16Type>(i16::MAX.into(), |it| it as i16),
            DataType::Int32 => self.integers::<Int32Type>(i32::MAX.into(), |it| it as i32),
            DataType::Int64 => self.integers::<Int64Type>(i64::MAX, |it| it),
            DataType::Float32 => self.primitive::<Float32Type>(|cell| numbers.float(cell)),
            DataType::Float64 => self.primitive::<Float64Type>(|cell| numbers.float(cell)),
            DataType::Decimal128(precision, scale) => {
                let limit = 10u128.pow(precision.into());
                let most = (limit - 1).min(i64::MAX as u128) as i64;
                let parse = |cell| numbers.decimal(cell, scale as usize, limit);
                self.numbers::<Decimal128Type>(scale as usize, most, i128::from, parse)
            }
            DataType::Date32 => self.primitive::<Date32Type>(remembered(|cell| times.date(cell))),
            DataType::Time64(_) => self.primitive::<Time64MicrosecondType>(|cell| times.time(cell)),
            DataType::Timestamp(..) if options.timestamp_format.is_some() || options.time_zone.is_some() => {
                let (readings, nulls) = self.all_values(remembered(|cell| times.timestamp(cell)))?;
                return Ok(Converted::timestamps(&readings, nulls, field, options));
            }
            DataType::Timestamp(..) => self.instants(times),
            DataType::Boolean => {
                let (values, nulls) = self.all_values(boolean)?;
                Ok(Arc::new(BooleanArray::new(values.into(), nulls)) as ArrayRef)
            }
            _ => self.text(),
        };
        array.map(Converted::from)
    }

    /// Takes these cells for the dates of timestamps, and `times_of_day` for the rest.
    pub fn convert_with_times(&self, times_of_day: Cells<'a>) -> Result<Converted, BadCell> {
        let Self { field, options, .. } = *self;
        let labels = self.labels(times_of_day)?;
        let times = Times::new(options);
        let mut day_of = remembered(|cell| times.date_with_offset(cell));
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
                let (day, offset_s) = day_of(date).map_err(|misfit| bad(misfit, date, &DataType::Date32))?;
                let reading = times.time_with_offset(time);
                let reading = reading.map_err(|misfit| bad(misfit, time, &Time64MicrosecondType::DATA_TYPE))?;
                if reading.offset_s.is_none() && options.time_zone.is_none() && offset_s.is_some_and(|it| it != 0) {
                    let problem = "has an offset, which may not hold all day; put it on the time, or declare time_zone";
                    return Err(BadCell { row, problem: format!("{} {problem}", excerpt(date)) });
                }
                Some(Reading { clock_us: i64::from(day) * DAY_US + reading.clock_us, ..reading })
            };
            let reading = reading.filter(|&reading| !self.markers.has_timestamp(reading));
            null_rows.extend(reading.is_none().then_some(row));
            let reading = reading.unwrap_or_default().checked();
            readings.push(reading.map_err(|misfit| bad(misfit, &joined(), field.data_type()))?);
        }
        Ok(Converted { labels, ..Converted::timestamps(&readings, self.nulls(&null_rows)?, field, options) })
    }

    /// A pattern that has an offset says that the file's times do.
    fn labels(&self, cells: Cells<'_>) -> Result<Labels, BadCell> {
        let mut patterns = self.options.timestamp_format.iter().chain(&self.options.time_format);
        if patterns.any(|it| it.text.contains('z')) { Ok(Labels::default()) } else { Labels::of(cells) }
    }

    /// ISO times in a table without a zone.
    #[inline(never)]
    fn instants(&self, mut times: Times<'_>) -> Result<ArrayRef, BadCell> {
        let (mut values, mut count) = (vec![0; self.cells.len()], 0);
        let bare = if self.markers.is_empty() { &mut values[..] } else { &mut [] };
        for (value, cell) in bare.iter_mut().zip(self.cells.iter()) {
            let Ok(reading) = times.timestamp(cell) else { break };
            (*value, count) = (reading.instant_us(), count + 1);
        }
        let nulls =
            self.fill(&mut values, count..self.cells.len(), |cell| times.timestamp(cell).map(Reading::instant_us))?;
        Ok(self.array::<TimestampMicrosecondType>(values, nulls))
    }

    fn integers<T: ArrowPrimitiveType<Native: TryFrom<i128>>>(
        &self,
        most: i64,
        native: impl Fn(i64) -> T::Native,
    ) -> Result<ArrayRef, BadCell> {
        self.numbers::<T>(0, most, native, |cell| self.numbers.integer(cell))
    }

    /// Cells of the usual shape whose size is at most `most` are spared `parse`.
    fn numbers<T: ArrowPrimitiveType>(
        &self,
        scale: usize,
        most: i64,
        native: impl Fn(i64) -> T::Native,
        parse: impl FnMut(&'a [u8]) -> Result<T::Native, Misfit>,
    ) -> Result<ArrayRef, BadCell> {
        let shape = self.numbers.usual_shape(scale).filter(|_| self.markers.is_empty());
        let Some(usual) = shape.map(|shape| shape.read_all(self.cells)) else { return self.primitive::<T>(parse) };
        let fits = |value: i64| value.unsigned_abs() <= most as u64;
        debug_assert!(!fits(Shape::UNUSUAL));
        let (mut values, mut unusual) = (Vec::from_iter(usual.iter().map(|&value| native(value))), Vec::new());
        dispatch!(Level::new(), _ => for (start, some) in (0..).step_by(64).zip(usual.chunks(64)) {
            if !some.iter().fold(true, |all, &value| all & fits(value)) {
                unusual.extend((start..start + some.len()).filter(|&row| !fits(usual[row])));
            }
        });
        let nulls = self.fill(&mut values, unusual.into_iter(), parse)?;
        Ok(self.array::<T>(values, nulls))
    }

    fn array<T: ArrowPrimitiveType>(&self, values: Vec<T::Native>, nulls: Option<NullBuffer>) -> ArrayRef {
        Arc::new(PrimitiveArray::<T>::new(values.into(), nulls).with_data_type(self.field.data_type().clone()))
    }

    fn primitive<T: ArrowPrimitiveType>(
        &self,
        parse: impl FnMut(&'a [u8]) -> Result<T::Native, Misfit>,
    ) -> Result<ArrayRef, BadCell> {
        self.all_values(parse).map(|(values, nulls)| self.array::<T>(values, nulls))
    }

    fn all_values<T: Copy + Default>(
        &self,
        parse: impl FnMut(&'a [u8]) -> Result<T, Misfit>,
    ) -> Result<(Vec<T>, Option<NullBuffer>), BadCell> {
        let mut values = vec![T::default(); self.cells.len()];
        self.fill(&mut values, 0..self.cells.len(), parse).map(|nulls| (values, nulls))
    }

    /// Parses the cells of these rows, which rise. No other row is NULL.
    #[inline(never)]
    fn fill<T: Default>(
        &self,
        values: &mut [T],
        rows: impl Iterator<Item = usize>,
        mut parse: impl FnMut(&'a [u8]) -> Result<T, Misfit>,
    ) -> Result<Option<NullBuffer>, BadCell> {
        let (Cells { text, spans, position, width, .. }, mut null_rows) = (self.cells, Vec::new());
        let keeps_digits = LazyCell::new(|| self.cells.iter().any(number::has_all_digits));
        let exponent_min = match self.field.data_type() {
            DataType::Int64 | DataType::Decimal128(_, 0) => 11,
            DataType::Timestamp(..) => 9,
            _ => u8::MAX,
        };
        for row in rows {
            let cell = spans[row * width + position].of(text);
            let is_bare = |byte: &u8| (b'#'..=b'z').contains(byte);
            let is_bare = cell.first().is_some_and(is_bare) && cell.last().is_some_and(is_bare);
            let cell = if is_bare { cell } else { rows::content(cell) };
            if self.is_null(cell) {
                null_rows.push(row);
                values[row] = T::default();
                continue;
            }
            let is_rounded = number::may_be_rounded(cell, exponent_min) && !*keeps_digits;
            match parse(cell).and_then(|value| if is_rounded { Err(Misfit::LostDigits) } else { Ok(value) }) {
                Ok(value) => values[row] = value,
                Err(misfit) => {
                    // A missing value in an earlier row comes first.
                    self.nulls(&null_rows)?;
                    return Err(BadCell { row, problem: explain(misfit, cell, self.field.data_type(), self.options) });
                }
            }
        }
        self.nulls(&null_rows)
    }

    #[inline(never)]
    fn text(&self) -> Result<ArrayRef, BadCell> {
        let Cells { text, quoting, width, .. } = self.cells;
        let (mut bytes, mut offsets) = (vec![0; (self.cells.len() + 1) * SHORT_BYTES], vec![0; self.cells.len() + 1]);
        let (mut null_rows, mut unquoted, mut row) = (Vec::new(), Vec::new(), 0);
        let is_plain = quoting == Quoting::Csv && self.markers.is_empty();
        loop {
            let rest = Cells { spans: &self.cells.spans[row * width..], ..self.cells };
            let copied = if is_plain { copy_short_texts(rest, &mut bytes, &mut offsets[row..]) } else { 0 };
            let Some(span) = rest.spans().nth(copied) else { break };
            row += copied;
            let value = unquote(span.of(text), quoting, &mut unquoted).ok_or_else(|| BadCell {
                row,
                problem: format!("{} has a stray quote; double those inside quotes", excerpt(span.of(text))),
            })?;
            let value = if self.is_null(value) { &[] } else { value };
            null_rows.extend(value.is_empty().then_some(row));
            let (start, end) = (offsets[row] as usize, offsets[row] as usize + value.len());
            if bytes.len() < end + SHORT_BYTES {
                bytes.resize(2 * (end + SHORT_BYTES), 0);
            }
            bytes[start..end].copy_from_slice(value);
            row += 1;
            offsets[row] = end as i32;
        }
        bytes.truncate(offsets[offsets.len() - 1] as usize);
        let nulls = self.nulls(&null_rows)?;
        let is_damaged = memchr::memchr(0, &bytes).is_some() || self.was_undecodable(&bytes);
        match StringArray::try_new(OffsetBuffer::new(offsets.into()), bytes.into(), nulls) {
            Ok(array) if !is_damaged => Ok(Arc::new(array)),
            _ => Err(self.first_binary_cell()),
        }
    }

    /// The decoder gives this character for bytes that its encoding does not have.
    fn was_undecodable(&self, text: &[u8]) -> bool {
        self.options.encoding.is_some() && memchr::memmem::find(text, "\u{fffd}".as_bytes()).is_some()
    }

    fn first_binary_cell(&self) -> BadCell {
        let is_binary = |cell: &[u8]| cell.contains(&0) || str::from_utf8(cell).is_err() || self.was_undecodable(cell);
        let (row, cell) = self.cells.iter().enumerate().find(|(_, cell)| is_binary(cell)).unwrap_or_default();
        let problem = match self.options.encoding {
            _ if cell.contains(&0) => ZERO_BYTE.into(),
            Some(encoding) => format!("has bytes that are not {}, or is cut short; check encoding", encoding.name()),
            None => NOT_UTF8.into(),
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
        let row_count = self.cells.len();
        let mut nulls = NullBufferBuilder::new(row_count);
        nulls.append_n_non_nulls(row_count);
        null_rows.iter().for_each(|&row| nulls.set_bit(row, false));
        Ok(nulls.finish())
    }
}

/// Copies cells for as long as they are short and bare, and there is room. `offsets` begins with where the first goes.
/// Returns how many it copied.
#[inline]
fn copy_short_texts(cells: Cells<'_>, bytes: &mut [u8], offsets: &mut [i32]) -> usize {
    let (mut end, mut count) = (offsets[0] as usize, 0);
    for (span, offset) in cells.spans().zip(&mut offsets[1..]) {
        let length = (span.end - span.start) as usize;
        let (start, room) = (span.start as usize, bytes.get_mut(end..end + SHORT_BYTES));
        let Some((wide, room)) = cells.text.get(start..start + SHORT_BYTES).zip(room) else { break };
        if !(1..=SHORT_BYTES).contains(&length) || wide[0] <= b'"' || wide[0] == b'=' {
            break;
        }
        room.copy_from_slice(wide);
        end += length;
        (*offset, count) = (end as i32, count + 1);
    }
    count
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

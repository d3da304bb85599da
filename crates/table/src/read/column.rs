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

use super::number::Numbers;
use super::rows::{self, Span};
use super::time::Times;
use crate::definition::type_name;
use crate::excerpt;
use crate::options::Options;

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
    SkippedHour,
    RepeatedHour,
}

pub const MISSING: &str = "the value is missing, but the column is NOT NULL";

pub fn convert(cells: Cells, field: &Field, options: &Options) -> Result<ArrayRef, BadCell> {
    let column = Column { cells, field, options };
    let (numbers, mut times) = (Numbers::new(options), Times::new(options));
    match *field.data_type() {
        DataType::Int8 => column.primitive::<Int8Type>(|cell| numbers.integer(cell)),
        DataType::Int16 => column.primitive::<Int16Type>(|cell| numbers.integer(cell)),
        DataType::Int32 => column.primitive::<Int32Type>(|cell| numbers.integer(cell)),
        DataType::Int64 => column.primitive::<Int64Type>(|cell| numbers.integer(cell)),
        DataType::Float32 => column.primitive::<Float32Type>(|cell| numbers.float(cell)),
        DataType::Float64 => column.primitive::<Float64Type>(|cell| numbers.float(cell)),
        DataType::Decimal128(precision, scale) => {
            let limit = 10u128.pow(precision.into());
            column.primitive::<Decimal128Type>(|cell| numbers.decimal(cell, scale as usize, limit))
        }
        DataType::Date32 => column.primitive::<Date32Type>(remembered(|cell| times.date(cell))),
        DataType::Time64(_) => column.primitive::<Time64MicrosecondType>(|cell| times.time(cell)),
        DataType::Timestamp(..) if options.timestamp_format.is_some() || options.time_zone.is_some() => {
            column.primitive::<TimestampMicrosecondType>(remembered(|cell| times.timestamp(cell)))
        }
        DataType::Timestamp(..) => column.primitive::<TimestampMicrosecondType>(|cell| times.timestamp(cell)),
        DataType::Boolean => {
            let (values, nulls) = column.values(boolean)?;
            Ok(Arc::new(BooleanArray::new(values.into(), nulls)))
        }
        _ => column.text(),
    }
}

struct Column<'a> {
    cells: Cells<'a>,
    field: &'a Field,
    options: &'a Options,
}

impl<'a> Column<'a> {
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
                        return Err(BadCell { row, problem: explain(misfit, cell, self.field, self.options) });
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
                Some(wide) if cell.len() <= STRIDE && wide[0] > b'"' && quoting == Quoting::Csv => {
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
            false => "is not UTF-8; declare the file's encoding, such as encoding = 'windows-1252'",
        };
        BadCell { row, problem: format!("{} {problem}", excerpt(cell)) }
    }

    #[inline]
    fn is_null(&self, cell: &[u8]) -> bool {
        let markers = &self.options.nulls;
        cell.is_empty() || (!markers.is_empty() && markers.iter().any(|marker| marker.as_bytes() == cell))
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

/// Patterns and zones are slow to apply, but neighbouring rows share a few times, so recent results are kept.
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
        out.extend_from_slice(if quoting == Quoting::PaddedCsv { cell.trim_ascii() } else { cell });
        return Some(());
    }
    let mut rest = rows::between_quotes(cell)?;
    while let Some(at) = memchr::memchr(b'"', rest) {
        out.extend_from_slice(&rest[..=at]);
        rest = rest[at + 1..].strip_prefix(b"\"")?;
    }
    out.extend_from_slice(rest);
    Some(())
}

fn boolean(cell: &[u8]) -> Result<bool, Misfit> {
    let is_any = |words: [&str; 5]| words.iter().any(|word| word.as_bytes().eq_ignore_ascii_case(cell));
    let is_true = is_any(["true", "t", "yes", "y", "1"]);
    if is_true || is_any(["false", "f", "no", "n", "0"]) { Ok(is_true) } else { Err(Misfit::Malformed) }
}

#[cold]
pub fn explain(misfit: Misfit, cell: &[u8], field: &Field, options: &Options) -> String {
    let (value, kind) = (excerpt(cell), type_name(field.data_type()));
    let zone = options.time_zone.map_or("UTC", |zone| zone.name());
    match misfit {
        Misfit::OutOfRange => format!("{value} is out of range for {kind}"),
        Misfit::TooPrecise if field.data_type().is_numeric() => format!(
            "{value} has more decimal places than {kind} holds; declare a DECIMAL with more, or DOUBLE{}",
            if cell.len() > 4 && !cell[cell.len() - 4].is_ascii_digit() { ", or else thousands_mark" } else { "" }
        ),
        Misfit::TooPrecise => format!("{value} is more precise than {kind} holds"),
        Misfit::SkippedHour => format!("{value} never happened in {zone}, as the clocks went forward; check time_zone"),
        Misfit::RepeatedHour => format!(
            "{value} happened twice in {zone}, as the clocks went back; write its UTC offset in the file, or declare \
             repeated_hour = 'earlier' or 'later'"
        ),
        Misfit::Malformed => format!("{value} is not a valid {kind}{}", cure(cell, field, options)),
    }
}

fn cure(cell: &[u8], field: &Field, options: &Options) -> String {
    let (option, format, example) = match field.data_type() {
        _ if !cell.iter().any(u8::is_ascii_digit) && cell.len() <= 16 => {
            return format!("; if it marks a missing value, declare null = '{}'", cell.escape_ascii());
        }
        DataType::Date32 => ("date_format", &options.date_format, "'%d/%m/%Y' or '%m/%d/%Y'"),
        DataType::Time64(_) => ("time_format", &options.time_format, "'%I:%M %p'"),
        DataType::Timestamp(..) => {
            ("timestamp_format", &options.timestamp_format, "'%d/%m/%Y %H:%M', '%m/%d/%Y %H:%M' or '%s'")
        }
        number if number.is_numeric() && cell.iter().any(|byte| b",.' \xa0\xaf".contains(byte)) => {
            return "; if that is how the file writes numbers, declare decimal_mark or thousands_mark".into();
        }
        _ => return String::new(),
    };
    match format {
        Some(format) => format!(" in {option} = '{}'", format.text),
        None => format!(" in ISO 8601; for another form declare {option}, such as {example}"),
    }
}

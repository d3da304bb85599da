//! Converts a Parquet column to the table's type, if no value changes.

use std::fmt::Write;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringArray, TimestampMicrosecondArray};
use arrow::buffer::NullBuffer;
use arrow::compute::{cast, cast_with_options};
use arrow::datatypes::{
    DataType, Date32Type, Decimal128Type, Field, Float64Type, Int64Type, Time64MicrosecondType, TimeUnit,
};
use arrow::util::display::{ArrayFormatter, FormatOptions, array_value_to_string};
use itertools::Itertools;

use super::advice::{ZERO_BYTE, explain};
use super::column::{BadCell, Cells, Column, Converted, Misfit, Quoting};
use super::markers::Markers;
use super::number::Numbers;
use super::rows::{self, Span};
use super::time::{self, Reading};
use crate::definition::type_name;
use crate::options::Options;
use crate::{CHECKED_CAST, DAY_US, SECOND_US, excerpt};

/// The table's column that an array is read into.
pub struct Target<'a> {
    pub field: &'a Field,
    pub options: &'a Options,
    pub markers: &'a Markers,
    /// These are a table's stored rows, whose text and NaNs are left as they are.
    pub is_stored: bool,
}

impl Target<'_> {
    pub fn convert(&self, array: &ArrayRef) -> Result<Converted, BadCell> {
        let converted = self.by_type(array)?;
        if self.is_stored { Ok(converted) } else { converted.without_nans(self.field, self.options) }
    }

    fn by_type(&self, array: &ArrayRef) -> Result<Converted, BadCell> {
        let array = &decoded(array)?;
        match (array.data_type(), self.field.data_type()) {
            (DataType::Timestamp(unit, zone), DataType::Timestamp(..)) => self.timestamps(array, *unit, zone.is_some()),
            (DataType::Utf8, DataType::Utf8) => self.texts(array).map(Converted::from),
            (from, DataType::Utf8) if from.is_numeric() => self.numbers_as_text(array).map(Converted::from),
            // Its shortest text would be another double.
            (DataType::Float32, DataType::Float64) => self.by_type(&doubles(array)),
            (from, to) if from.is_floating() && (to.is_integer() || to.is_decimal()) => self.exact_numbers(array),
            (DataType::Float32, to) if to.is_temporal() => refuse_lost_digits(array, self.through_text(array)?),
            (from, to) if from != to && from.is_numeric() && to.is_floating() => self.nearest_floats(array),
            (DataType::Decimal128(..), DataType::Decimal128(precision, _))
                if array.as_primitive::<Decimal128Type>().validate_decimal_precision(*precision).is_err() =>
            {
                self.through_text(array)
            }
            (from, to)
                if is_lossless(from, to) && !self.markers.has_values() && !has_impossible_date_or_time(array) =>
            {
                // The slow way finds the row that is out of range.
                cast_with_options(array, to, &CHECKED_CAST).map(Converted::from).or_else(|_| self.through_text(array))
            }
            _ => self.through_text(array),
        }
    }

    pub fn convert_date_and_time(&self, dates: &ArrayRef, times: &ArrayRef) -> Result<Converted, BadCell> {
        let mut options = self.options.clone();
        if dates.data_type().is_temporal() {
            (options.timestamp_format, options.date_format) = (None, None);
        }
        if times.data_type().is_temporal() {
            (options.timestamp_format, options.time_format) = (None, None);
        }
        let (dates, times) = (Printed::new(&decoded(dates)?)?, Printed::new(&decoded(times)?)?);
        self.column(&dates, &options, Numbers::PLAIN).convert_with_times(times.cells())
    }

    fn texts(&self, array: &ArrayRef) -> Result<ArrayRef, BadCell> {
        let texts = array.as_string::<i32>();
        if self.is_stored {
            return Ok(array.clone());
        }
        let has_guards = memchr::memmem::find(texts.value_data(), b"=\"").is_some();
        let has_zeros = memchr::memchr(0, texts.value_data()).is_some();
        if self.markers.is_empty() && !has_guards && !has_zeros && !texts.iter().contains(&Some("")) {
            return Ok(array.clone());
        }
        let values = texts.iter().map(Option::unwrap_or_default).enumerate().map(|(row, text)| {
            let text = rows::unguarded(text.as_bytes()).map_or(text, |inner| &text[2..][..inner.len()]);
            if text.contains('\0') {
                return Err(BadCell { row, problem: format!("{} {ZERO_BYTE}", excerpt(text.as_bytes())) });
            }
            Ok(Some(text).filter(|text| !text.is_empty() && !self.markers.has_text(text.as_bytes())))
        });
        Ok(Arc::new(values.collect::<Result<StringArray, _>>()?))
    }

    /// A float's shortest text is what was meant by 0.1, but pads a long number with zeros. So a value that fits is kept.
    fn exact_numbers(&self, array: &ArrayRef) -> Result<Converted, BadCell> {
        let places = if let DataType::Decimal128(_, scale) = self.field.data_type() { *scale as usize } else { 0 };
        let (floats, is_narrow) = (doubles(array), *array.data_type() == DataType::Float32);
        let (floats, shortest) = (floats.as_primitive::<Float64Type>(), Printed::new(array)?);
        let digits_kept = if is_narrow { f32::DIGITS } else { f64::DIGITS } as usize;
        let mut printed = Printed::default();
        for (value, cell) in floats.iter().zip(shortest.cells().iter()) {
            let digits = cell.iter().take_while(|&&byte| byte != b'e').filter(|byte| byte.is_ascii_digit());
            let is_long = digits.skip_while(|&&digit| digit == b'0').count() > digits_kept;
            match value {
                Some(_) if self.markers.has_values() && self.markers.has(cell, Numbers::PLAIN, self.options) => {
                    printed.push("")
                }
                Some(value)
                    if (is_long || value.fract() == 0.0) && (value * 2f64.powi(places as i32)).fract() == 0.0 =>
                {
                    printed.push(&format!("{value:.places$}"));
                }
                _ => printed.push(&String::from_utf8_lossy(cell)),
            }
        }
        let numbers = if is_narrow { Numbers::OF_REALS } else { Numbers::PLAIN };
        let converted = self.column(&printed, self.options, numbers).convert()?;
        if places == 0 { refuse_lost_digits(array, converted) } else { Ok(converted) }
    }

    /// A fraction becomes the nearest float, as in CSV. A whole number may be an ID or a count, and must stay itself.
    fn nearest_floats(&self, array: &ArrayRef) -> Result<Converted, BadCell> {
        let (converted, printed) = (self.through_text(array)?, Printed::new(array)?);
        let floats = doubles(&converted.array);
        let has_changed = |(float, cell): (Option<f64>, &[u8])| {
            let is_whole =
                !cell.contains(&b'e') && !cell.iter().skip_while(|&&it| it != b'.').skip(1).any(|&it| it != b'0');
            let whole = is_whole.then(|| Numbers::PLAIN.integer::<i128>(cell).ok()).flatten();
            float.zip(whole).is_some_and(|(float, whole)| float as i128 != whole)
        };
        match floats.as_primitive::<Float64Type>().iter().zip(printed.cells().iter()).position(has_changed) {
            Some(row) => {
                Err(printed.refuse(row, &format!("has more digits than {} holds", type_name(self.field.data_type()))))
            }
            None => Ok(converted),
        }
    }

    /// Data frames turn a column of IDs into floats when one is missing, so a whole float has no fraction as text.
    fn numbers_as_text(&self, array: &ArrayRef) -> Result<ArrayRef, BadCell> {
        let exact_max = exact_max(array);
        let floats = cast(array, &DataType::Float64).ok().filter(|_| array.data_type().is_floating());
        let (printed, markers) = (Printed::new(array)?, Markers::new(self.options, array.data_type()));
        let texts = printed.cells().iter().enumerate().map(|(row, cell)| {
            if cell.is_empty() || markers.has(cell, Numbers::PLAIN, self.options) {
                return Ok(None);
            }
            match floats.as_ref().map(|floats| floats.as_primitive::<Float64Type>().value(row)) {
                Some(value) if value.is_finite() && value.abs() >= exact_max => {
                    let problem = "is stored as a float, which has lost its last digits; write the column as text";
                    Err(BadCell { row, problem: format!("{} {problem}", excerpt(cell)) })
                }
                Some(value) if value.fract() == 0.0 => Ok(Some((value as i64).to_string())),
                _ => Ok(Some(String::from_utf8_lossy(cell).into_owned())),
            }
        });
        Ok(Arc::new(texts.collect::<Result<StringArray, _>>()?))
    }

    fn timestamps(&self, array: &ArrayRef, unit: TimeUnit, is_utc: bool) -> Result<Converted, BadCell> {
        let reading = |clock_us| Reading { clock_us, offset_s: is_utc.then_some(0) };
        let in_microseconds = |count: i64| {
            let clock_us = match unit {
                TimeUnit::Second => count.saturating_mul(SECOND_US),
                TimeUnit::Millisecond => count.saturating_mul(1000),
                TimeUnit::Microsecond => count,
                TimeUnit::Nanosecond => time::whole_microseconds(count.into(), 1000, self.options.sub_microsecond)?,
            };
            time::in_range(clock_us)
        };
        let mut first_bad = None;
        let clocks = Vec::from_iter(counts(array).values().iter().enumerate().map(|(row, &count)| {
            in_microseconds(count).unwrap_or_else(|misfit| {
                first_bad = first_bad.or(array.is_valid(row).then_some((row, misfit)));
                0
            })
        }));
        if let Some((row, misfit)) = first_bad {
            let value = array_value_to_string(array, row).ok().filter(|_| misfit != Misfit::OutOfRange);
            let problem = value.map(|value| explain(misfit, value.as_bytes(), self.field.data_type(), self.options));
            return Err(problem.map_or_else(|| out_of_range(row), |problem| BadCell { row, problem }));
        }
        let unmarked =
            self.markers.has_values().then(|| clocks.iter().map(|&it| !self.markers.has_timestamp(reading(it))));
        let nulls = NullBuffer::union(array.nulls(), unmarked.map(NullBuffer::from_iter).as_ref());
        let is_local = if self.options.time_zone.is_some() { vec![!is_utc; clocks.len()] } else { Vec::new() };
        let array = TimestampMicrosecondArray::new(clocks.into(), nulls).with_data_type(self.field.data_type().clone());
        Ok(Converted { array: Arc::new(array), is_local, labels: Default::default() })
    }

    /// Reads the values' text as CSV cells, so that both formats accept and refuse the same.
    fn through_text(&self, array: &ArrayRef) -> Result<Converted, BadCell> {
        let mut options = self.options.clone();
        if array.data_type().is_temporal() {
            (options.timestamp_format, options.date_format, options.time_format) = (None, None, None);
        }
        let numbers = match array.data_type() {
            DataType::Utf8 => Numbers::new(&options),
            _ => Numbers::PLAIN,
        };
        self.column(&Printed::new(array)?, &options, numbers).convert()
    }

    fn column<'a>(&'a self, printed: &'a Printed, options: &'a Options, numbers: Numbers) -> Column<'a> {
        Column { cells: printed.cells(), field: self.field, options, numbers, markers: self.markers }
    }
}

fn refuse_lost_digits(floats: &ArrayRef, converted: Converted) -> Result<Converted, BadCell> {
    const PROBLEM: &str = "is stored as a float, which has lost its last digits; write it as an integer";
    let values = doubles(floats);
    let is_too_large = |row| values.as_primitive::<Float64Type>().value(row).abs() >= exact_max(floats);
    match (0..floats.len()).find(|&row| converted.array.is_valid(row) && is_too_large(row)) {
        Some(row) => Err(Printed::new(floats)?.refuse(row, PROBLEM)),
        None => Ok(converted),
    }
}

/// An array's values as cells.
#[derive(Default)]
struct Printed {
    text: String,
    spans: Vec<Span>,
}

impl Printed {
    fn new(array: &ArrayRef) -> Result<Self, BadCell> {
        let unprintable = |_| BadCell { row: 0, problem: "its values are of a type that cannot be read".into() };
        let formatter = ArrayFormatter::try_new(array, &FormatOptions::new()).map_err(unprintable)?;
        let ends_of_day = match array.data_type() {
            DataType::Time32(unit) | DataType::Time64(unit) => Some((counts(array), day_length(*unit))),
            _ => None,
        };
        let (mut text, mut spans) = (String::new(), Vec::with_capacity(array.len()));
        for row in 0..array.len() {
            let start = text.len() as u32;
            match &ends_of_day {
                // Arrow has no text for it.
                Some((counts, day)) if counts.is_valid(row) && counts.value(row) == *day => text.push_str("24:00:00"),
                _ => formatter.value(row).write(&mut text).map_err(|_| out_of_range(row))?,
            }
            spans.push(Span { start, end: text.len() as u32 });
        }
        Ok(Self { text, spans })
    }

    fn push(&mut self, cell: &str) {
        let start = self.text.len() as u32;
        self.text.push_str(cell);
        self.spans.push(Span { start, end: self.text.len() as u32 });
    }

    fn refuse(&self, row: usize, problem: &str) -> BadCell {
        BadCell { row, problem: format!("{} {problem}", excerpt(self.spans[row].of(self.text.as_bytes()))) }
    }

    fn cells(&self) -> Cells<'_> {
        Cells { text: self.text.as_bytes(), spans: &self.spans, position: 0, width: 1, quoting: Quoting::Csv }
    }
}

/// From here on, floats of this width leave out some whole numbers.
fn exact_max(floats: &ArrayRef) -> f64 {
    2f64.powi(if *floats.data_type() == DataType::Float32 { f32::MANTISSA_DIGITS } else { f64::MANTISSA_DIGITS } as i32)
}

fn doubles(floats: &ArrayRef) -> ArrayRef {
    cast(floats, &DataType::Float64).expect("the wider float holds every value")
}

fn day_length(unit: TimeUnit) -> i64 {
    match unit {
        TimeUnit::Second => DAY_US / SECOND_US,
        TimeUnit::Millisecond => DAY_US / 1000,
        TimeUnit::Microsecond => DAY_US,
        TimeUnit::Nanosecond => DAY_US * 1000,
    }
}

fn out_of_range(row: usize) -> BadCell {
    BadCell { row, problem: "it is out of range: dates are of the years 1 to 9999, and times up to 24:00".into() }
}

fn counts(times: &ArrayRef) -> arrow::array::Int64Array {
    cast(times, &DataType::Int64).expect("times are stored as counts").as_primitive::<Int64Type>().clone()
}

/// Bytes are text that the writer did not mark as such.
fn decoded(array: &ArrayRef) -> Result<ArrayRef, BadCell> {
    let text = |(row, bytes): (usize, Option<_>)| {
        let not_text = |_| BadCell { row, problem: "it holds bytes that are not UTF-8 text".into() };
        bytes.map(str::from_utf8).transpose().map_err(not_text)
    };
    let texts: Result<StringArray, _> = match array.data_type() {
        DataType::Binary => array.as_binary::<i32>().iter().enumerate().map(text).collect(),
        DataType::FixedSizeBinary(_) => array.as_fixed_size_binary().iter().enumerate().map(text).collect(),
        DataType::Float16 => return Ok(cast(array, &DataType::Float32).expect("the wider float holds every value")),
        _ => return Ok(array.clone()),
    };
    Ok(Arc::new(texts?))
}

/// In the usual spelling: lower case, with hyphens.
pub fn uuids(array: &ArrayRef) -> ArrayRef {
    let spell = |bytes: &[u8]| {
        bytes.iter().enumerate().fold(String::new(), |mut text, (index, byte)| {
            _ = write!(text, "{}{byte:02x}", if matches!(index, 4 | 6 | 8 | 10) { "-" } else { "" });
            text
        })
    };
    let Some(uuids) = array.as_fixed_size_binary_opt() else { return array.clone() };
    Arc::new(uuids.iter().map(|bytes| bytes.map(spell)).collect::<StringArray>())
}

/// `nanoseconds` may have wrapped round, but its last digits still hold.
pub fn int96_times(
    milliseconds: &ArrayRef,
    nanoseconds: &ArrayRef,
    is_local: bool,
    options: &Options,
) -> Result<ArrayRef, BadCell> {
    let (milliseconds, nanoseconds) = (counts(milliseconds), counts(nanoseconds));
    let instants = milliseconds.iter().zip(nanoseconds.values()).enumerate().map(|(row, (whole_ms, wrapped_ns))| {
        let Some(whole_ms) = whole_ms else { return Ok(None) };
        let rest_ns = wrapped_ns.wrapping_sub(whole_ms.wrapping_mul(1_000_000));
        let instant_ns = i128::from(whole_ms) * 1_000_000 + i128::from(rest_ns);
        match time::whole_microseconds(instant_ns, 1000, options.sub_microsecond).and_then(time::in_range) {
            Ok(instant_us) => Ok(Some(instant_us)),
            Err(Misfit::OutOfRange) => Err(out_of_range(row)),
            Err(misfit) => {
                let time = chrono::DateTime::from_timestamp_millis(whole_ms).ok_or_else(|| out_of_range(row))?;
                let value = (time + chrono::TimeDelta::nanoseconds(rest_ns)).to_string();
                let data_type = DataType::Timestamp(TimeUnit::Microsecond, None);
                Err(BadCell { row, problem: explain(misfit, value.as_bytes(), &data_type, options) })
            }
        }
    });
    let times = instants.collect::<Result<TimestampMicrosecondArray, _>>()?;
    Ok(Arc::new(if is_local { times } else { times.with_timezone_utc() }))
}

fn has_impossible_date_or_time(array: &ArrayRef) -> bool {
    let is_impossible = |day: i32| time::in_range(i64::from(day).saturating_mul(DAY_US)).is_err();
    let (days, times) = (array.as_primitive_opt::<Date32Type>(), array.as_primitive_opt::<Time64MicrosecondType>());
    days.into_iter().flatten().flatten().any(is_impossible)
        || times.into_iter().flatten().flatten().any(|time_us| !(0..=DAY_US).contains(&time_us))
}

/// Whether Arrow's cast keeps every value that it does not refuse.
fn is_lossless(from: &DataType, to: &DataType) -> bool {
    match (from, to) {
        (DataType::Decimal128(_, from_scale), DataType::Decimal128(_, to_scale)) => from_scale <= to_scale,
        _ => from == to || (from.is_integer() && (to.is_integer() || matches!(to, DataType::Decimal128(..)))),
    }
}

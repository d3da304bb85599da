//! The text of each type of value.

use std::io::Write;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, StringBuilder};
use arrow::compute::cast;
use arrow::datatypes::{
    DataType, Decimal128Type, Float32Type, Float64Type, Int64Type, IntervalMonthDayNanoType, IntervalUnit, TimeUnit,
};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use chrono::NaiveDate;
use xorcast_model::engine::Result;

use super::end_of_day::EndOfDay;
use super::unwritable;

const SECOND_NS: i64 = 1_000_000_000;
const DAY_S: i64 = 86_400;

/// Appends the value in a row that is not NULL. Gives `None` for a date that no calendar has.
pub type Printer<'a> = Box<dyn FnMut(usize, &mut Vec<u8>) -> Option<()> + 'a>;

/// `array` has a [`super::plain_type`].
pub fn printer(array: &ArrayRef) -> Result<Printer<'_>> {
    fn infallible<'a>(mut print: impl FnMut(usize, &mut Vec<u8>) + 'a) -> Printer<'a> {
        Box::new(move |row, out| {
            print(row, out);
            Some(())
        })
    }
    let counts = || -> Result<Int64Array> {
        Ok(cast(array, &DataType::Int64).map_err(unwritable)?.as_primitive::<Int64Type>().clone())
    };
    Ok(match *array.data_type() {
        DataType::Utf8 => {
            let texts = array.as_string::<i32>();
            infallible(move |row, out| out.extend_from_slice(texts.value(row).as_bytes()))
        }
        DataType::Boolean => {
            let flags = array.as_boolean();
            infallible(move |row, out| out.extend_from_slice(if flags.value(row) { b"True" } else { b"False" }))
        }
        ref integer if integer.is_signed_integer() => {
            let values = counts()?;
            infallible(move |row, out| out.extend_from_slice(itoa::Buffer::new().format(values.value(row)).as_bytes()))
        }
        DataType::Decimal128(_, scale) if scale >= 0 => {
            let units = array.as_primitive::<Decimal128Type>();
            infallible(move |row, out| decimal(units.value(row), scale as usize, out))
        }
        DataType::Float32 => {
            let values = array.as_primitive::<Float32Type>();
            infallible(move |row, out| float(values.value(row), out))
        }
        DataType::Float64 => {
            let values = array.as_primitive::<Float64Type>();
            infallible(move |row, out| float(values.value(row), out))
        }
        DataType::Date32 => {
            let (days, mut calendar) = (counts()?, Calendar::default());
            Box::new(move |row, out| calendar.date(days.value(row), out))
        }
        DataType::Timestamp(unit, _) => {
            let (counts, mut calendar) = (counts()?, Calendar::default());
            Box::new(move |row, out| {
                let (seconds, nanoseconds) = split(counts.value(row), unit);
                calendar.date(seconds.div_euclid(DAY_S), out)?;
                out.push(b'T');
                clock(seconds.rem_euclid(DAY_S), nanoseconds, out);
                out.push(b'Z');
                Some(())
            })
        }
        DataType::Time32(unit) | DataType::Time64(unit) => {
            let counts = counts()?;
            Box::new(move |row, out| {
                let (seconds, nanoseconds) = split(counts.value(row), unit);
                (0..=DAY_S).contains(&seconds).then(|| clock(seconds, nanoseconds, out))
            })
        }
        DataType::Duration(unit) => {
            let counts = counts()?;
            Box::new(move |row, out| {
                let (seconds, nanoseconds) = split(counts.value(row), unit);
                duration(0, seconds, nanoseconds, out)
            })
        }
        DataType::Interval(_) => {
            let spans = cast(array, &DataType::Interval(IntervalUnit::MonthDayNano)).map_err(unwritable)?;
            Box::new(move |row, out| {
                let span = spans.as_primitive::<IntervalMonthDayNanoType>().value(row);
                let (seconds, nanoseconds) = split(span.nanoseconds, TimeUnit::Nanosecond);
                duration(span.months, i64::from(span.days) * DAY_S + seconds, nanoseconds, out)
            })
        }
        _ => {
            const OPTIONS: FormatOptions = FormatOptions::new()
                .with_null("NULL")
                .with_timestamp_format(Some("%Y-%m-%dT%H:%M:%S%.fZ"))
                .with_formatter_factory(Some(&EndOfDay))
                .with_display_error(false);
            let formatter = ArrayFormatter::try_new(array, &OPTIONS).map_err(unwritable)?;
            let mut text = String::new();
            Box::new(move |row, out| {
                text.clear();
                formatter.value(row).write(&mut text).ok().map(|()| out.extend_from_slice(text.as_bytes()))
            })
        }
    })
}

/// Each value as CSV has it. `array` has a [`super::plain_type`].
pub fn texts(array: &ArrayRef, name: &str) -> Result<ArrayRef> {
    let (mut print, mut texts, mut text) = (printer(array)?, StringBuilder::new(), Vec::new());
    let nulls = array.logical_nulls();
    for row in 0..array.len() {
        let is_valid = nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
        text.clear();
        if is_valid {
            print(row, &mut text).ok_or_else(|| unwritable(format!("column {name:?} is out of range")))?;
        }
        texts.append_option(is_valid.then(|| String::from_utf8_lossy(&text)));
    }
    Ok(Arc::new(texts.finish()))
}

fn decimal(units: i128, scale: usize, out: &mut Vec<u8>) {
    if units < 0 {
        out.push(b'-');
    }
    if let (Ok(mut rest), 1..8) = (u32::try_from(units.unsigned_abs()), scale) {
        // Most values are this small. Their digits go straight to their places.
        let (start, digit_count) = (out.len(), (rest.max(1).ilog10() as usize).max(scale) + 1);
        out.extend_from_slice(&[b'.'; 16]);
        out.truncate(start + digit_count + 1);
        for place in 0..digit_count {
            out[start + digit_count - place - usize::from(place >= scale)] = b'0' + (rest % 10) as u8;
            rest /= 10;
        }
        return;
    }
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(units.unsigned_abs());
    let (whole, fraction) = digits.as_bytes().split_at(digits.len().saturating_sub(scale));
    out.extend_from_slice(if whole.is_empty() { b"0" } else { whole });
    if scale > 0 {
        out.push(b'.');
        out.resize(out.len() + scale - fraction.len(), b'0');
        out.extend_from_slice(fraction);
    }
}

/// Lays out the shortest digits as Python does: plainly from 0.0001 to below 1e+16, and else as 1.5e-05.
fn float(value: impl zmij::Float + Into<f64>, out: &mut Vec<u8>) {
    let mut buffer = zmij::Buffer::new();
    let shortest = buffer.format(value);
    if (1e-3..1e12).contains(&value.into().abs()) {
        return out.extend_from_slice(shortest.as_bytes());
    }
    let unsigned = shortest.trim_start_matches('-');
    if !unsigned.contains('e') && !unsigned.starts_with("0.0000") {
        return out.extend_from_slice(if unsigned == "NaN" { b"nan" } else { shortest.as_bytes() });
    }
    let (mantissa, exponent) = unsigned.split_once('e').unwrap_or((unsigned, "0"));
    let all_digits = mantissa.replace('.', "");
    let digits = all_digits.trim_start_matches('0');
    let exponent = exponent.parse::<i32>().expect("zmij wrote it") - (all_digits.len() - digits.len()) as i32;
    let sign = &shortest[..shortest.len() - unsigned.len()];
    let text = match (usize::try_from(exponent), digits.split_at(1)) {
        (Ok(zeros @ 0..16), _) => format!("{sign}{digits:0<width$}.0", width = zeros + 1),
        (_, (first, "")) => format!("{sign}{first}e{exponent:+03}"),
        (_, (first, rest)) => format!("{sign}{first}.{rest}e{exponent:+03}"),
    };
    out.extend_from_slice(text.as_bytes());
}

/// Whole seconds, rounded down, and the nanoseconds left.
fn split(count: i64, unit: TimeUnit) -> (i64, i64) {
    let by = |per_second: i64| (count.div_euclid(per_second), count.rem_euclid(per_second) * (SECOND_NS / per_second));
    match unit {
        TimeUnit::Second => by(1),
        TimeUnit::Millisecond => by(1000),
        TimeUnit::Microsecond => by(1_000_000),
        TimeUnit::Nanosecond => by(SECOND_NS),
    }
}

/// Remembers the last day's text, as neighbouring rows mostly share it.
#[derive(Default)]
struct Calendar {
    last: Option<(i64, String)>,
}

impl Calendar {
    fn date(&mut self, day: i64, out: &mut Vec<u8>) -> Option<()> {
        let last = match self.last.take() {
            Some(last) if last.0 == day => last,
            _ => (day, NaiveDate::from_epoch_days(day.try_into().ok()?)?.to_string()),
        };
        out.extend_from_slice(self.last.insert(last).1.as_bytes());
        Some(())
    }
}

fn clock(seconds: i64, nanoseconds: i64, out: &mut Vec<u8>) {
    let pair = |value: u32| [b'0' + (value / 10) as u8, b'0' + (value % 10) as u8];
    let seconds = seconds as u32;
    let (hour, minute, second) = (pair(seconds / 3600), pair(seconds / 60 % 60), pair(seconds % 60));
    out.extend_from_slice(&[hour[0], hour[1], b':', minute[0], minute[1], b':', second[0], second[1]]);
    if nanoseconds != 0 {
        let mut buffer = itoa::Buffer::new();
        let padded = buffer.format(SECOND_NS + nanoseconds).as_bytes();
        out.push(b'.');
        out.extend_from_slice(if nanoseconds % 1000 == 0 { &padded[1..7] } else { &padded[1..] });
    }
}

/// `0:00:08` or `2 days, 3:00:00`. Only months and days carry a sign.
fn duration(months: i32, seconds: i64, nanoseconds: i64, out: &mut Vec<u8>) -> Option<()> {
    for (count, unit) in [(months.into(), "month"), (seconds.div_euclid(DAY_S), "day")] {
        if count != 0 {
            write!(out, "{count} {unit}{}, ", if count.abs() == 1 { "" } else { "s" }).ok()?;
        }
    }
    let start = out.len();
    clock(seconds.rem_euclid(DAY_S), nanoseconds, out);
    if out[start] == b'0' {
        out.remove(start);
    }
    Some(())
}

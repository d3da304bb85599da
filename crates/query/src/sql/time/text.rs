//! Casts of text to dates, timestamps, times of day and intervals.

use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{ArrayRef, ArrowNativeTypeOp, AsArray, IntervalMonthDayNanoArray};
use arrow::compute::cast;
use arrow::compute::kernels::cast_utils::{IntervalParseConfig, IntervalUnit, parse_interval_month_day_nano_config};
use arrow::datatypes::{DataType, IntervalMonthDayNano, TimeUnit};
use arrow::error::ArrowError;
use chrono::{NaiveDate, NaiveTime};
use datafusion::common::{Result, exec_err};

use super::clock::{self, DAY_US, Repeated};
use super::{INTERVAL, TIME, of_type, zone_in};

const DATES: [&str; 3] = ["%Y-%m-%d", "%Y/%m/%d", "%Y%m%d"];
const CLOCKS: [&str; 4] = ["%I:%M:%S%.f %p", "%I:%M %p", "%H:%M:%S%.f", "%H:%M"];

type Read = fn(&str, Option<Tz>) -> Option<i64>;

/// `None` if `to` is not one of the types that are read here.
pub fn read_all(texts: &ArrayRef, to: &DataType, or_null: bool) -> Option<Result<ArrayRef>> {
    let (example, read): (_, Read) = match to {
        _ if !texts.data_type().is_string() => return None,
        &INTERVAL => return Some(intervals(texts, or_null)),
        DataType::Date32 => ("a date such as '2027-01-05'", |text, _| Some(parts(text)?.0)),
        DataType::Timestamp(TimeUnit::Microsecond, _) => ("a timestamp such as '2027-01-05 10:15:00'", instant),
        &TIME => ("a time such as '10:15:00'", |text, _| time_of_day(text)),
        _ => return None,
    };
    let all = || {
        let (texts, zone) = (cast(texts, &DataType::Utf8)?, zone_in(to)?);
        let one = |text: Option<&str>| match (text, text.and_then(|text| read(text, zone))) {
            (Some(text), None) if !or_null => exec_err!("'{text}' is not {example}"),
            (_, time) => Ok(time),
        };
        of_type(texts.as_string::<i32>().iter().map(one).collect::<Result<_>>()?, to)
    };
    Some(all())
}

/// Counts of units, then perhaps a clock such as `26:30:00`, then perhaps `ago`.
pub fn read_interval(text: &str) -> Result<IntervalMonthDayNano, ArrowError> {
    let (length, is_ago) = text.trim().strip_suffix(" ago").map_or((text.trim(), false), |length| (length, true));
    let (counts, last) = length.rsplit_once(' ').unwrap_or(("", length));
    let in_seconds = clock_seconds(last).map(|seconds| format!("{} {seconds} seconds", counts.trim_end_matches(',')));
    // A number with no unit counts seconds. Arrow's cast would count months.
    let config = IntervalParseConfig::new(IntervalUnit::Second);
    let span = parse_interval_month_day_nano_config(in_seconds.as_deref().unwrap_or(length).trim_start(), config)?;
    if is_ago { span.neg_checked() } else { Ok(span) }
}

/// From `-01:30:00.5` to `-5400.5`.
fn clock_seconds(clock: &str) -> Option<String> {
    let (sign, clock) = clock.strip_prefix('-').map_or(("", clock), |clock| ("-", clock));
    let (whole, fraction) = clock.split_once('.').unwrap_or((clock, "0"));
    let parts: Vec<u32> = whole.split(':').map(|part| part.parse().ok()).collect::<Option<_>>()?;
    let (hours, minutes, seconds) = match parts[..] {
        [hours, minutes @ ..60] if whole == clock => (hours, minutes, 0),
        [hours, minutes @ ..60, seconds @ ..60] => (hours, minutes, seconds),
        _ => return None,
    };
    Some(format!("{sign}{}.{fraction}", u64::from(hours) * 3600 + u64::from(minutes * 60 + seconds)))
}

fn intervals(texts: &ArrayRef, or_null: bool) -> Result<ArrayRef> {
    let one = |text: Option<_>| {
        text.map(read_interval).transpose().or_else(|error| if or_null { Ok(None) } else { Err(error) })
    };
    let texts = cast(texts, &DataType::Utf8)?;
    Ok(Arc::new(texts.as_string::<i32>().iter().map(one).collect::<Result<IntervalMonthDayNanoArray, _>>()?))
}

pub fn names_a_zone(text: &str) -> bool {
    parts(text).is_some_and(|(.., zone)| zone.is_some())
}

pub fn is_time(text: &str) -> bool {
    parts(text).is_some()
}

/// `zone` holds for text that names none.
pub fn instant(text: &str, zone: Option<Tz>) -> Option<i64> {
    let (day, time, named) = parts(text)?;
    clock::instant(named.or(zone), day + time, Repeated::Later).ok()
}

fn time_of_day(text: &str) -> Option<i64> {
    let alone = leading_clock(text.trim())
        .filter(|(_, rest)| matches!(*rest, "" | "Z") || clock::zone(rest).is_ok())
        .map(|(time, _)| time);
    alone.or_else(|| Some(parts(text).filter(|_| text.contains(':'))?.1)).filter(|time| *time <= DAY_US)
}

/// The day, the time of day and the zone, as written.
fn parts(text: &str) -> Option<(i64, i64, Option<Tz>)> {
    // A year has four digits, or else 05/01/27 would be read as the year 5.
    let text = Some(text.trim()).filter(|text| text.bytes().take_while(u8::is_ascii_digit).count() >= 4)?;
    let patterns = &DATES[..if text.bytes().take_while(u8::is_ascii_digit).count() == 8 { 3 } else { 2 }];
    let (day, rest) = patterns.iter().find_map(|pattern| NaiveDate::parse_and_remainder(text, pattern).ok())?;
    let day = clock::count(day.and_time(NaiveTime::MIN));
    if rest.is_empty() {
        return Some((day, 0, None));
    }
    let rest = rest.strip_prefix(['T', 't', ' '])?.trim_start();
    let compact = || rest.get(..6).filter(|digits| digits.bytes().all(|digit| digit.is_ascii_digit()));
    let (time, rest) = leading_clock(rest).or_else(|| compact().and_then(|_| clock_as(rest, "%H%M%S%.f")))?;
    match rest.trim_start() {
        "" => Some((day, time, None)),
        "Z" | "z" => Some((day, time, Some(clock::zone("+00:00").ok()?))),
        name => Some((day, time, Some(clock::zone(name).ok()?))),
    }
}

fn leading_clock(text: &str) -> Option<(i64, &str)> {
    if let Some(rest) = text.strip_prefix("24") {
        let rest = rest.strip_prefix(":00")?;
        return Some((DAY_US, rest.trim_start_matches([':', '.', '0'])));
    }
    let patterns = &CLOCKS[if text.contains(['M', 'm']) { 0 } else { 2 }..];
    patterns.iter().find_map(|pattern| clock_as(text, pattern))
}

fn clock_as<'a>(text: &'a str, pattern: &str) -> Option<(i64, &'a str)> {
    let (time, rest) = NaiveTime::parse_and_remainder(text, pattern).ok()?;
    Some((clock::count(NaiveDate::default().and_time(time)), rest))
}

//! Writes and reads times by patterns of % codes.

use std::fmt::Write;
use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{ArrayRef, StringArray};
use arrow::datatypes::{DataType, Float64Type};
use chrono::format::{Fixed, Item, Numeric, Parsed, StrftimeItems, parse_and_remainder};
use chrono::{TimeZone, Utc, Weekday};
use datafusion::common::{DFSchema, Result, exec_datafusion_err, exec_err};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Expr, ExprSchemable};
use itertools::Itertools;

use super::clock::{self, DAY_US, Repeated, SECOND_US};
use super::{TIME, TIMESTAMP, as_text, as_timestamp, as_timestamp_or_time, timestamp_in_utc};
use crate::sql::kernel::{Args, Kernel, Types};

/// What PostgreSQL, Oracle and Spark write for the parts of a time. Here they would be copied as plain text.
const FOREIGN_CODES: [&str; 16] =
    ["YYYY", "yyyy", "YY", "yy", "MM", "mm", "DD", "dd", "HH", "hh", "MI", "mi", "SS", "ss", "WW", "IW"];
/// With patterns, these drop an hour that has no minutes, and know zones by other rules than ours.
const OTHER_PARSERS: [&str; 7] = [
    "to_date",
    "to_time",
    "to_unixtime",
    "to_timestamp_seconds",
    "to_timestamp_millis",
    "to_timestamp_micros",
    "to_timestamp_nanos",
];

const FORMAT: Kernel = Kernel { name: "strftime", takes: "a time and a pattern", types: format_types, compute: format };
const PARSE: Kernel =
    Kernel { name: "strptime", takes: "text and a pattern", types: parse_types, compute: |args| parse(args, false) };
const TO_TIMESTAMP: Kernel = Kernel {
    name: "to_timestamp",
    takes: "Unix seconds, or text and perhaps patterns",
    types: conversion_types,
    compute: convert,
};
pub const KERNELS: [Kernel; 6] = [
    FORMAT,
    Kernel { name: "to_char", ..FORMAT },
    Kernel { name: "date_format", ..FORMAT },
    PARSE,
    Kernel { name: "try_strptime", compute: |args| parse(args, true), ..PARSE },
    TO_TIMESTAMP,
];

/// Leaves the patterns of DataFusion's other parsers to ours.
pub fn with_our_parser(call: &ScalarFunction, schema: &DFSchema) -> Option<Expr> {
    let has_patterns = call.args.len() > 1 && call.args[0].get_type(schema).is_ok_and(|first| first.is_string());
    (has_patterns && OTHER_PARSERS.contains(&call.name())).then(|| call.func.call(vec![PARSE.call(call.args.clone())]))
}

fn items(pattern: &str) -> Result<Vec<Item<'static>>> {
    let advice = "write % codes, such as '%Y-%m-%d %H:%M:%S'";
    let Ok(items) = StrftimeItems::new(pattern).parse_to_owned() else {
        return exec_err!("the pattern '{pattern}' has an unknown code: {advice}");
    };
    let texts = items.iter().filter_map(|item| if let Item::OwnedLiteral(text) = item { Some(&**text) } else { None });
    let is_foreign = |word: &str| {
        let rest = FOREIGN_CODES.iter().fold(word.to_owned(), |rest, code| rest.replace(code, ""));
        rest.is_empty() && !word.is_empty()
    };
    let foreign = texts.flat_map(|text| text.split(|letter: char| !letter.is_alphabetic())).any(is_foreign);
    if foreign || !items.iter().any(|item| matches!(item, Item::Numeric(..) | Item::Fixed(_))) {
        return exec_err!("the pattern '{pattern}' would be copied as plain text: {advice}");
    }
    Ok(items)
}

fn format_types(args: &[DataType]) -> Types {
    let [time, pattern] = args else { return None };
    Some((vec![as_timestamp_or_time(time)?, as_text(pattern)?], DataType::Utf8))
}

fn format(args: &Args) -> Result<ArrayRef> {
    let (times, patterns, zone) = (args.times(0)?, args.parsed(1, items)?, args.zone_of(0)?);
    let one = |time: i64, items: &[Item]| {
        let is_end_of_day = time == DAY_US && args.data_type(0) == Some(&TIME);
        let items = items.iter().map(|item| match item {
            Item::Numeric(Numeric::Hour, _) if is_end_of_day => &Item::Literal("24"),
            other => other,
        });
        let (time, mut text) = (clock::calendar(time)?, String::new());
        let written = match zone {
            Some(zone) => write!(text, "{}", zone.from_utc_datetime(&time).format_with_items(items)),
            None => write!(text, "{}", Utc.from_utc_datetime(&time).format_with_items(items)),
        };
        written.map(|()| text).map_err(|_| exec_datafusion_err!("the pattern has a code that only reads times"))
    };
    Ok(Arc::new(args.each::<_, StringArray>(|row| Some(one(*times.get(row)?, patterns.get(row)?)))?))
}

struct Reader {
    pattern: String,
    items: Vec<Item<'static>>,
    ends_with_zone: bool,
}

impl Reader {
    fn new(pattern: &str) -> Result<Self> {
        const ZONE: Item = Item::Fixed(Fixed::TimezoneName);
        // Chrono's own %f would read ".25" as 25 nanoseconds.
        let fractions = |part: &str| part.replace(".%f", "%.f").replace("%f", "%6f");
        let mut items = items(&pattern.split("%%").map(fractions).join("%%"))?;
        if items.iter().any(|item| matches!(item, Item::Numeric(Numeric::Nanosecond, _))) {
            return exec_err!("write .%f for the fraction in the pattern '{pattern}'");
        }
        let ends_with_zone = items.pop_if(|last| *last == ZONE).is_some();
        if items.contains(&ZONE) {
            return exec_err!("%Z must be last in the pattern '{pattern}'");
        }
        // It also takes Z and +01.
        let offsets = items.iter_mut().filter(|item| **item == Item::Fixed(Fixed::TimezoneOffset));
        offsets.for_each(|item| *item = StrftimeItems::new("%#z").next().unwrap_or(Item::Error));
        Ok(Self { pattern: pattern.to_owned(), items, ends_with_zone })
    }

    /// What the pattern leaves out is as in 1900-01-01 00:00:00.
    fn read(&self, text: &str) -> Option<i64> {
        let mut parts = Parsed::new();
        let rest = parse_and_remainder(&mut parts, text.trim(), self.items.iter()).ok()?;
        let zone: Option<Tz> = match (self.ends_with_zone, rest.trim()) {
            (true, name) => Some(clock::zone(name).ok()?),
            (false, "") => None,
            (false, _) => return None,
        };
        if parts.timestamp().is_some() {
            return parts.to_naive_datetime_with_offset(0).ok().map(clock::count);
        }
        // A part that was read keeps its value: setting it again fails.
        if parts.year_mod_100() == Some(69) && parts.year().is_none() {
            _ = parts.set_year_div_100(19);
        }
        if parts.year_mod_100().is_none() && parts.isoyear().is_none() {
            _ = parts.set_year(1900);
        }
        if [parts.isoweek(), parts.week_from_mon(), parts.week_from_sun()].iter().any(Option::is_some) {
            let first = if parts.week_from_sun().is_some() { Weekday::Sun } else { Weekday::Mon };
            _ = parts.day().is_some() || parts.set_weekday(first).is_ok();
        } else if parts.ordinal().is_none() {
            _ = (parts.set_month(1), parts.set_day(1));
        }
        let is_noon = parts.hour_mod_12() == Some(0);
        _ = (parts.set_ampm(is_noon), parts.set_hour12(12), parts.set_minute(0), parts.set_second(0));
        let reading = clock::count(parts.to_naive_date().ok()?.and_time(parts.to_naive_time().ok()?));
        match parts.offset() {
            Some(offset) => Some(reading - i64::from(offset) * SECOND_US),
            None => clock::instant(zone, reading, Repeated::Later).ok(),
        }
    }
}

fn parse_types(args: &[DataType]) -> Types {
    Some((args.iter().map(as_text).collect::<Option<_>>().filter(|_| args.len() > 1)?, TIMESTAMP))
}

/// The first pattern that fits is taken.
fn parse(args: &Args, or_null: bool) -> Result<ArrayRef> {
    let texts = args.parsed(0, |text| Ok(text.to_owned()))?;
    let readers: Vec<_> = (1..args.arrays.len()).map(|index| args.parsed(index, Reader::new)).try_collect()?;
    args.each_time(|row| {
        let (text, mut readers) = (texts.get(row)?, readers.iter().filter_map(|readers| readers.get(row)));
        match readers.clone().find_map(|reader| reader.read(text)) {
            Some(time) => Some(Ok(time)),
            None if or_null => None,
            None => Some(exec_err!("'{text}' does not fit the pattern '{}'", readers.next_back()?.pattern)),
        }
    })
}

fn conversion_types(args: &[DataType]) -> Types {
    let args = match args {
        [seconds] if seconds.is_numeric() => vec![DataType::Float64],
        [time] => vec![as_timestamp(time)?],
        _ => parse_types(args)?.0,
    };
    Some((args, timestamp_in_utc()))
}

fn convert(args: &Args) -> Result<ArrayRef> {
    if args.arrays.len() > 1 {
        return parse(args, false);
    }
    let times = if args.data_type(0) == Some(&DataType::Float64) {
        args.values::<Float64Type>(0)?.try_map(|seconds| {
            // Apart, as their product with a million is too long for a float.
            let whole = (seconds.trunc() as i64).checked_mul(SECOND_US).filter(|_| seconds.is_finite());
            let time = whole.map(|whole| whole.saturating_add((seconds.fract() * 1e6).round_ties_even() as i64));
            time.filter(|time| clock::calendar(*time).is_ok()).ok_or_else(clock::out_of_range)
        })?
    } else {
        args.times(0)?
    };
    args.each_time(|row| times.get(row).copied().map(Ok))
}

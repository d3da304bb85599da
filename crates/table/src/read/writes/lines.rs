//! InfluxDB's line protocol. The measurement is the table, and tags and fields are columns.

use std::borrow::Cow;
use std::collections::BTreeMap;

use arrow::datatypes::DataType;
use influxdb_line_protocol::{FieldValue, ParsedLine, parse_lines, split_lines};
use xorcast_model::engine::{EngineError, Result};
use xorcast_model::writes::Refusals;

use super::Intake;
use super::records::Records;
use crate::excerpt;
use crate::options::TimeFormat;

const MEASUREMENTS_MAX: usize = 256;
/// A double keeps any number of up to 15 digits.
const EXACT_UNITS_MAX: f64 = 1e15;

/// Each with the number of its first line, and its measurement.
fn lines(text: &str) -> impl Iterator<Item = (u64, &str, &str)> {
    let numbered = split_lines(text).scan(1, |next, line| {
        let number = std::mem::replace(next, *next + 1 + memchr::memchr_iter(b'\n', line.as_bytes()).count() as u64);
        Some((number, line.trim_ascii()))
    });
    // A table's name has nothing that would be escaped.
    let named = |(number, line)| (number, str::split(line, [',', ' ']).next().unwrap_or_default(), line);
    numbered.filter(|(_, line)| !line.is_empty() && !line.starts_with('#')).map(named)
}

pub fn measurements(body: &[u8]) -> Result<BTreeMap<String, Refusals>> {
    let (text, mut all) = (String::from_utf8_lossy(body), BTreeMap::<&str, Refusals>::new());
    for (number, name, _) in lines(&text) {
        all.entry(name).or_default().add(|| format!("line {number}, measurement {}", excerpt(name.as_bytes())));
        if all.len() > MEASUREMENTS_MAX {
            return Err(EngineError::Memory(format!("a write may have {MEASUREMENTS_MAX} measurements")));
        }
    }
    Ok(all.into_iter().map(|(name, lines)| (name.to_owned(), lines)).collect())
}

pub fn read(intake: &mut Intake, measurement: &str, tick_ns: i64) -> Result<()> {
    let text = String::from_utf8_lossy(&intake.write.body);
    let mut records = Records::new(intake, "line");
    records.time_options.timestamp_format = TimeFormat::parse(TimeFormat::UNIX_NS).ok();
    for (number, _, line) in lines(&text).filter(|&(_, name, _)| name == measurement) {
        let outcome = match parse_lines(line).next() {
            _ if matches!(text, Cow::Owned(_)) && line.contains(char::REPLACEMENT_CHARACTER) => {
                Err("it is not UTF-8".into())
            }
            Some(Ok(parsed)) => fill(&mut records, &parsed, line, tick_ns),
            _ => Err(match line.lines().count() - 1 {
                0 => format!("{} is not `table,tag=value field=value time`", excerpt(line.as_bytes())),
                more => format!("a quote is left open, and takes the next {more} lines with it"),
            }),
        };
        match outcome {
            Ok(()) => records.keep(number)?,
            Err(problem) => records.refuse(number, problem),
        }
    }
    records.finish()
}

fn fill(records: &mut Records, line: &ParsedLine, text: &str, tick_ns: i64) -> std::result::Result<(), String> {
    let ticks = line.timestamp.ok_or("it has no time, so it would count twice if it were sent again")?;
    for (name, value) in line.series.tag_set.iter().flatten() {
        records.column(name).into_iter().for_each(|column| records.set_text(column, value));
    }
    for (name, value) in &line.field_set {
        let Some(column) = records.column(name) else { continue };
        match value {
            FieldValue::I64(number) => records.set_word(column, itoa::Buffer::new().format(*number)),
            FieldValue::U64(number) => records.set_word(column, itoa::Buffer::new().format(*number)),
            FieldValue::F64(number) if is_precise_enough(*number, records.data_type(column)) => {
                records.set_number(column, zmij::Buffer::new().format(*number).trim_end_matches(".0"))
            }
            FieldValue::F64(number) => {
                let unclear = || format!("{} is written in two ways: put it in quotes", excerpt(name.as_bytes()));
                records.set_number(column, as_written(text, name, *number).ok_or_else(unclear)?)
            }
            FieldValue::Boolean(flag) => records.set_word(column, if *flag { "true" } else { "false" }),
            FieldValue::String(text) => records.set_text(column, text),
        }
    }
    records.set_word(records.time_column(), itoa::Buffer::new().format(i128::from(ticks) * i128::from(tick_ns)));
    Ok(())
}

fn is_precise_enough(number: f64, column: &DataType) -> bool {
    match column {
        DataType::Decimal128(_, scale) => number.abs() * 10f64.powi((*scale).into()) < EXACT_UNITS_MAX,
        _ => column.is_floating() || (column.is_integer() && number.abs() < EXACT_UNITS_MAX),
    }
}

/// The digits of a field, which the parser gives only as a float. Of a name with escapes, the last piece is compared.
fn as_written<'a>(line: &'a str, name: &str, number: f64) -> Option<&'a str> {
    let pairs = line.split([',', ' ', '\t']).filter_map(|pair| pair.rsplit_once('='));
    let mut found = pairs.filter(|(key, digits)| name.ends_with(key) && digits.parse() == Ok(number)).map(|it| it.1);
    found.next().filter(|first| found.all(|other| other == *first))
}

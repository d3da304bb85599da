//! What a file cannot say for itself, declared in `WITH (...)`.

use std::collections::BTreeSet;

use chrono::format::{Fixed, Item, StrftimeItems};
use chrono_tz::Tz;
use encoding_rs::Encoding;
use itertools::Itertools;
use sqlparser::ast::{Expr, SqlOption, Value};

use crate::definition::match_key;
use crate::excerpt;

pub(crate) const DEFAULT_WINDOW_S: u32 = 15 * 60;

#[derive(Clone, Debug, Default)]
pub(crate) struct Options {
    /// Cells that mean NULL, besides the empty one.
    pub nulls: BTreeSet<String>,
    pub timestamp_format: Option<TimeFormat>,
    pub date_format: Option<TimeFormat>,
    pub time_format: Option<TimeFormat>,
    /// The zone of timestamps that have no offset. `None` is UTC.
    pub time_zone: Option<Tz>,
    pub repeated_hour: Option<RepeatedHour>,
    pub decimal_mark: Option<char>,
    pub thousands_mark: Option<char>,
    pub delimiter: Option<u8>,
    pub encoding: Option<&'static Encoding>,
    pub requires_line_end: bool,
    pub is_lookup: bool,
    pub time_column: Option<String>,
    /// `None` is [`DEFAULT_WINDOW_S`].
    pub window_s: Option<u32>,
}

/// Which of two instants a local time means on the night when the clocks go back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RepeatedHour {
    Earlier,
    Later,
}

#[derive(Clone, Debug)]
pub(crate) struct TimeFormat {
    pub text: String,
    pub items: Vec<Item<'static>>,
}

impl TimeFormat {
    pub const UNIX_MS: &str = "unix_ms";

    fn parse(text: &str) -> Result<Self, String> {
        // chrono's own %f would read ".5" as five nanoseconds.
        let items = StrftimeItems::new(&text.replace(".%f", "%.f").replace("%f", "%6f")).parse_to_owned();
        let items = items.ok().filter(|_| text.contains('%') || text == Self::UNIX_MS);
        let items = items.ok_or("expected a pattern such as '%d/%m/%Y %H:%M'")?;
        if items.contains(&Item::Fixed(Fixed::TimezoneName)) {
            return Err("%Z is ambiguous; use %z, or spell out the letters and declare time_zone".into());
        }
        Ok(Self { text: text.into(), items })
    }
}

impl Options {
    pub fn parse(list: &[SqlOption]) -> Result<Self, String> {
        let mut options = Self::default();
        let mut seen = BTreeSet::new();
        for option in list {
            let SqlOption::KeyValue { key, value } = option else {
                return Err("options go in WITH (name = 'value', ...)".into());
            };
            let name = key.value.to_ascii_lowercase();
            let values = match value {
                Expr::Tuple(values) => values.as_slice(),
                value => std::slice::from_ref(value),
            };
            for value in values {
                if !seen.insert(name.clone()) && name != "null" {
                    return Err(format!("option {name} is given twice"));
                }
                let outcome = literal(value, name == "window_seconds").and_then(|text| options.set(&name, &text));
                outcome.map_err(|problem| format!("option {}: {problem}", excerpt(name.as_bytes())))?;
            }
        }
        if options.thousands_mark == Some(options.decimal_mark.unwrap_or('.')) {
            return Err("thousands_mark is the same as decimal_mark, which is '.' unless declared".into());
        }
        Ok(options)
    }

    fn set(&mut self, name: &str, value: &str) -> Result<(), String> {
        let one_of = |allowed: &str| {
            let found = value.chars().exactly_one().ok().filter(|mark| allowed.contains(*mark));
            found.ok_or_else(|| format!("expected one of {:?}", allowed.chars().collect_vec()))
        };
        let flag = || value.to_ascii_lowercase().parse::<bool>().map_err(|_| "expected true or false");
        match name {
            "null" => self.nulls.extend(Some(value.trim().to_owned()).filter(|marker| !marker.is_empty())),
            "timestamp_format" => self.timestamp_format = Some(TimeFormat::parse(value)?),
            "date_format" => self.date_format = Some(TimeFormat::parse(value)?),
            "time_format" => self.time_format = Some(TimeFormat::parse(value)?),
            "time_zone" => {
                let zone = value.parse().map_err(|_| "expected a zone's name, such as 'Europe/Paris'")?;
                self.time_zone = Some(zone).filter(|zone| *zone != Tz::UTC);
            }
            "repeated_hour" => {
                self.repeated_hour = Some(match value {
                    "earlier" => RepeatedHour::Earlier,
                    "later" => RepeatedHour::Later,
                    _ => return Err("expected 'earlier' or 'later'".into()),
                });
            }
            "decimal_mark" => self.decimal_mark = Some(one_of(".,")?),
            "thousands_mark" => self.thousands_mark = Some(one_of(",. '")?),
            "delimiter" if value == "\\t" => self.delimiter = Some(b'\t'),
            "delimiter" => self.delimiter = Some(one_of(",;\t|:~^ ")? as u8),
            "encoding" => {
                let encoding = Encoding::for_label_no_replacement(value.as_bytes());
                let encoding = encoding.ok_or("expected an encoding's name, such as 'windows-1252'")?;
                self.encoding = Some(encoding).filter(|encoding| *encoding != encoding_rs::UTF_8);
            }
            "require_line_end" => self.requires_line_end = flag()?,
            "lookup" => self.is_lookup = flag()?,
            "time_column" => self.time_column = Some(match_key(value)),
            "window_seconds" => {
                let seconds = value.parse::<std::num::NonZeroU32>().map_err(|_| "expected a whole number above 0")?;
                self.window_s = Some(seconds.get()).filter(|&seconds| seconds != DEFAULT_WINDOW_S);
            }
            _ => {
                return Err("unknown; the options are null, timestamp_format, date_format, time_format, time_zone, \
                            repeated_hour, decimal_mark, thousands_mark, delimiter, encoding, require_line_end, \
                            lookup, time_column and window_seconds"
                    .into());
            }
        }
        Ok(())
    }

    /// Whether a marker such as -999 or NaN may look like a number.
    pub fn has_numeric_null(&self) -> bool {
        self.nulls.iter().any(|marker| marker.replace(',', ".").parse::<f64>().is_ok())
    }

    /// The `WITH` clause in a fixed order and without defaults, or nothing.
    pub fn canonical(&self) -> String {
        let pattern = |format: &Option<TimeFormat>| format.as_ref().map(|format| format.text.clone());
        let singles = [
            ("timestamp_format", pattern(&self.timestamp_format)),
            ("date_format", pattern(&self.date_format)),
            ("time_format", pattern(&self.time_format)),
            ("time_zone", self.time_zone.map(|zone| zone.name().into())),
            ("repeated_hour", self.repeated_hour.map(|choice| format!("{choice:?}").to_lowercase())),
            ("decimal_mark", self.decimal_mark.map(String::from)),
            ("thousands_mark", self.thousands_mark.map(String::from)),
            ("delimiter", self.delimiter.map(|byte| char::from(byte).into())),
            ("encoding", self.encoding.map(|encoding| encoding.name().into())),
            ("window_seconds", self.window_s.map(|seconds| seconds.to_string())),
            ("require_line_end", self.requires_line_end.then(|| "true".into())),
            ("lookup", self.is_lookup.then(|| "true".into())),
            ("time_column", self.time_column.clone()),
        ];
        let list = (self.nulls.iter().map(|marker| ("null", Some(marker.clone()))).chain(singles))
            .filter_map(|(name, value)| Some(format!("{name} = '{}'", value?.replace('\'', "''"))))
            .join(", ");
        if list.is_empty() { list } else { format!(" WITH ({list})") }
    }
}

fn literal(value: &Expr, is_number: bool) -> Result<String, String> {
    match value {
        Expr::Nested(inner) => literal(inner, is_number),
        Expr::Value(value) => match &value.value {
            Value::SingleQuotedString(text) => Ok(text.clone()),
            Value::Number(digits, _) if is_number => Ok(digits.to_string()),
            Value::Boolean(flag) => Ok(flag.to_string()),
            _ => Err("put the value in single quotes".into()),
        },
        _ => Err("put the value in single quotes".into()),
    }
}

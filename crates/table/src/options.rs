//! What a file cannot say for itself, declared in `WITH (...)`.

use std::collections::BTreeSet;
use std::num::NonZeroU32;

use arrow::array::timezone::Tz;
use chrono::format::{Fixed, Item, StrftimeItems};
use encoding_rs::Encoding;
use itertools::Itertools;
use sqlparser::ast::{Expr, SqlOption, Value};
use xorcast_model::{IntakeRules, Patience, SpoolSources};

use crate::definition::match_key;
use crate::{excerpt, literal};

pub(crate) const DEFAULT_WINDOW_S: u32 = 15 * 60;
const PPM_PER_PERCENT: f64 = 10_000.0;
/// Longer than Telegraf's default interval.
const DEFAULT_SILENCE_S_MIN: u32 = 15;
/// The options that take several values.
/// Begins the comment of [`Options::hides_ignored_columns`].
pub const HIDDEN: &str = " From cluster version 3 on: ";
const LISTS: [&str; 7] = ["null", "optional", "comment", "footer", "series", "timestamp_columns", "ignored_columns"];

#[derive(Clone, Debug, Default)]
pub(crate) struct Options {
    /// Cells that mean NULL, besides the empty one.
    pub nulls: BTreeSet<String>,
    /// The match keys of the columns that a file may lack, and which are then NULL.
    pub optional: Vec<String>,
    pub timestamp_format: Option<TimeFormat>,
    pub date_format: Option<TimeFormat>,
    pub time_format: Option<TimeFormat>,
    /// The zone of timestamps that have no offset. `None` is UTC.
    pub time_zone: Option<Tz>,
    pub repeated_hour: Option<RepeatedHour>,
    /// The input has a repeated hour only once, so a file need not show which pass it holds.
    pub is_single_pass: bool,
    /// The table has one file, which so has all that the source recorded.
    pub is_only_file: bool,
    pub skipped_hour: Option<SkippedHour>,
    /// The columns that tell one series of readings from another, as match keys.
    pub series: Vec<String>,
    pub sub_microsecond: Option<SubMicrosecond>,
    /// The match keys of the file's date and time columns, which together give the time column.
    pub timestamp_columns: Vec<String>,
    /// The file's times mark the ends of intervals this long, and their starts are stored.
    pub interval_end_s: Option<u32>,
    pub decimal_mark: Option<char>,
    pub thousands_mark: Option<char>,
    pub delimiter: Option<u8>,
    pub encoding: Option<&'static Encoding>,
    /// `None` is a header that names the columns.
    pub header: Option<Headless>,
    /// How the lines to skip begin.
    pub comments: Vec<String>,
    /// How the first line below the rows begins.
    pub footers: Vec<String>,
    /// Rows that have one cell more than the header end in a delimiter, and do not begin with a name.
    pub has_trailing_delimiter: bool,
    pub short_rows: Option<ShortRows>,
    pub requires_line_end: bool,
    pub trusts_last_line: bool,
    /// The rows may come again with any others, so none may get its time by its neighbours. No table declares it.
    pub is_any_batch: bool,
    /// The rows are of several messages, so one in a repeated hour refuses them all. No table declares it.
    pub has_many_messages: bool,
    /// The rows are read only to find their times. No table declares it.
    pub minds_only_times: bool,
    /// See [`xorcast_model::writes::Write::ignores_unknown_fields`]. No table declares it.
    pub ignores_unknown_fields: bool,
    /// The columns whose NaNs stay for [`crate::Reader::with_nans`]. No table declares it.
    pub keeps_nans_in: Vec<String>,
    pub is_lookup: bool,
    pub time_column: Option<String>,
    /// `None` is [`DEFAULT_WINDOW_S`].
    pub window_s: Option<u32>,
    /// The match keys of the columns of the `PRIMARY KEY`.
    pub key: Vec<String>,
    pub version_column: Option<String>,
    pub conflicts: Option<Conflicts>,
    /// The match keys of fields that senders give, and that are no misspelt columns.
    pub ignored_columns: Vec<String>,
    /// They were set before an upgrade from 0.7.0 was finalized, so they stand in a comment, which that release skips.
    pub hides_ignored_columns: bool,
    pub equal_files: Option<EqualFiles>,
    pub sources: Option<SpoolSources>,
    pub lone_writes: Option<LoneWrites>,
    /// Of a million rows.
    pub bad_rows_ppm: u32,
    pub lateness_s: Option<u32>,
    pub silence_s: Option<u32>,
    pub give_up_after_s: Option<u32>,
    pub survives_segment: bool,
}

impl Options {
    /// Without those that say how a file spells its rows.
    pub fn without_spellings(&self) -> Self {
        Self {
            nulls: BTreeSet::new(),
            timestamp_format: None,
            date_format: None,
            time_format: None,
            time_zone: None,
            repeated_hour: None,
            is_single_pass: false,
            is_only_file: false,
            skipped_hour: None,
            series: Vec::new(),
            timestamp_columns: Vec::new(),
            interval_end_s: None,
            decimal_mark: None,
            thousands_mark: None,
            delimiter: None,
            encoding: None,
            header: None,
            comments: Vec::new(),
            footers: Vec::new(),
            has_trailing_delimiter: false,
            short_rows: None,
            ..self.clone()
        }
    }
}

/// An option whose value is one of a few words.
trait Choice: Copy + PartialEq + 'static {
    const WORDS: &[(&str, Self)];

    fn parse(value: &str) -> Result<Option<Self>, String> {
        let found = Self::WORDS.iter().find(|(word, _)| *word == value).map(|&(_, choice)| Some(choice));
        found.ok_or_else(|| format!("expected {}", Self::WORDS.iter().map(|(word, _)| literal(word)).format(" or ")))
    }

    fn word(choice: Option<Self>) -> Option<String> {
        Self::WORDS.iter().find(|(_, other)| Some(*other) == choice).map(|&(word, _)| word.into())
    }
}

/// Which of two instants a local time means on the night when the clocks go back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RepeatedHour {
    Earlier,
    Later,
    InOrder,
}

impl Choice for RepeatedHour {
    const WORDS: &[(&str, Self)] = &[("earlier", Self::Earlier), ("later", Self::Later), ("in_order", Self::InOrder)];
}

/// What becomes of a row whose local time the clocks skipped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SkippedHour {
    /// It is dropped if it has no reading.
    Filler,
    Drop,
    Shift,
}

impl Choice for SkippedHour {
    const WORDS: &[(&str, Self)] = &[("filler", Self::Filler), ("drop", Self::Drop), ("shift", Self::Shift)];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SubMicrosecond {
    Round,
    Truncate,
}

impl Choice for SubMicrosecond {
    const WORDS: &[(&str, Self)] = &[("round", Self::Round), ("truncate", Self::Truncate)];
}

/// What holds for equal files of two sources, so that no operator is asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum EqualFiles {
    Count,
}

impl Choice for EqualFiles {
    const WORDS: &[(&str, Self)] = &[("count", Self::Count)];
}

/// Which of two values counts, if rows with one key and version differ. With it their window is final with no operator.
/// It is off because the other value may be the right one. Turn it on if either will do: see `journal/merged-rows.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Conflicts {
    Greatest,
}

impl Choice for Conflicts {
    const WORDS: &[(&str, Self)] = &[("greatest", Self::Greatest)];
}

/// What becomes of a row that ends before its last columns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ShortRows {
    Pad,
}

impl Choice for ShortRows {
    const WORDS: &[(&str, Self)] = &[("pad", Self::Pad)];
}

/// What becomes of a write to a box that hears no other. With it a sender can go on. It is off because those rows would
/// be lost unnoticed if the box were put back on an image of its disk. Turn it on for senders that cannot keep their
/// rows: see `journal/proved-streams.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LoneWrites {
    Accept,
}

impl Choice for LoneWrites {
    const WORDS: &[(&str, Self)] = &[("accept", Self::Accept)];
}

impl Choice for SpoolSources {
    const WORDS: &[(&str, Self)] = &[("every_box", Self::EveryBox), ("announced", Self::Announced)];
}

/// Why a CSV file's columns are taken by position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Headless {
    Absent,
    Ignored,
}

impl Choice for Headless {
    const WORDS: &[(&str, Self)] = &[("none", Self::Absent), ("ignored", Self::Ignored)];
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct TimeFormat {
    pub text: String,
    pub items: Vec<Item<'static>>,
    /// The offset that it spells out.
    pub offset_s: Option<i32>,
}

impl TimeFormat {
    pub const UNIX_MS: &str = "unix_ms";
    pub const UNIX_US: &str = "unix_us";
    pub const UNIX_NS: &str = "unix_ns";

    pub fn parse(text: &str) -> Result<Self, String> {
        // chrono's own %f would read ".5" as five nanoseconds.
        let pattern = text.replace(".%f", "%.f").replace(",%f", "%.f").replace("%f", "%6f");
        let items = StrftimeItems::new(&pattern).parse_to_owned();
        let items =
            items.ok().filter(|_| text.contains('%') || [Self::UNIX_MS, Self::UNIX_US, Self::UNIX_NS].contains(&text));
        let items = items.ok_or("expected a pattern such as '%d/%m/%Y %H:%M'")?;
        if items.contains(&Item::Fixed(Fixed::TimezoneName)) {
            return Err("%Z is ambiguous; use %z, or spell out the letters and declare time_zone".into());
        }
        Ok(Self { text: text.into(), offset_s: crate::spelled_offset::of(&items), items })
    }
}

impl Options {
    pub fn parse(list: &[SqlOption]) -> Result<Self, String> {
        Self::default().with(list)
    }

    /// Markers, comments and footers are added to those that it has, since files may still have them.
    pub fn with(self, list: &[SqlOption]) -> Result<Self, String> {
        let mut options = self;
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
            match name.as_str() {
                _ if seen.contains(&name) => {}
                "series" => options.series.clear(),
                "timestamp_columns" => options.timestamp_columns.clear(),
                _ => {}
            }
            for value in values {
                if !seen.insert(name.clone()) && !LISTS.contains(&name.as_str()) {
                    return Err(format!("option {name} is given twice"));
                }
                let outcome = text_of(value, name.ends_with("_seconds") || name.ends_with("_percent"))
                    .and_then(|text| options.set(&name, &text));
                outcome.map_err(|problem| format!("option {}: {problem}", excerpt(name.as_bytes())))?;
            }
        }
        if options.thousands_mark == Some(options.decimal_mark.unwrap_or('.')) {
            return Err("thousands_mark is the same as decimal_mark, which is '.' unless declared".into());
        }
        if options.is_single_pass && !options.maps_one_way() {
            return Err("single_pass needs repeated_hour = 'earlier' or 'later'".into());
        }
        if options.give_up_after_s.is_some_and(|seconds| Some(seconds) <= options.lateness_s) {
            return Err("give_up_after_seconds must be longer than lateness_seconds".into());
        }
        if options.requires_line_end && options.trusts_last_line {
            return Err("require_line_end and trust_last_line contradict each other".into());
        }
        if !matches!(&options.timestamp_columns[..], [] | [_, _]) || !options.timestamp_columns.iter().all_unique() {
            return Err("timestamp_columns takes the date's column and the time's, such as ('Date', 'Time')".into());
        }
        Ok(options)
    }

    pub fn intake_rules(&self) -> IntakeRules {
        let window_s = self.window_s.unwrap_or(DEFAULT_WINDOW_S);
        let usual_s = (window_s / 10).max(DEFAULT_SILENCE_S_MIN.min(window_s.div_ceil(2)));
        let silence_s = self.silence_s.unwrap_or(usual_s.saturating_add(self.interval_end_s.unwrap_or(0)));
        let patience = Patience { lateness_s: self.lateness_s, silence_s };
        IntakeRules {
            patience,
            give_up_after_s: self.give_up_after_s,
            bad_rows_ppm: self.bad_rows_ppm,
            survives_segment: self.survives_segment,
            sources: self.sources,
            accepts_lone_writes: self.lone_writes.is_some(),
            third_version_option: self.third_version_option(),
            sighting_lag_ms: self.interval_end_s.map_or(0, |seconds| i64::from(seconds) * 1000 - 1),
        }
    }

    fn third_version_option(&self) -> Option<&'static str> {
        let options = [
            ("conflicts", self.conflicts.is_some()),
            ("sources", self.sources.is_some()),
            ("lone_writes", self.lone_writes.is_some()),
            ("short_rows", self.short_rows.is_some()),
        ];
        options.into_iter().find_map(|(name, is_declared)| is_declared.then_some(name))
    }

    pub fn maps_one_way(&self) -> bool {
        matches!(self.repeated_hour, Some(RepeatedHour::Earlier | RepeatedHour::Later))
    }

    fn set(&mut self, name: &str, value: &str) -> Result<(), String> {
        let one_of = |allowed: &str| {
            let found = value.chars().exactly_one().ok().filter(|mark| allowed.contains(*mark));
            let spelled = |mark: char| if mark == '\t' { "a tab".into() } else { literal(&mark.to_string()) };
            found.ok_or_else(|| format!("expected one of {}", allowed.chars().map(spelled).format(", ")))
        };
        let flag = || value.to_ascii_lowercase().parse::<bool>().map_err(|_| "expected true or false");
        let seconds = || value.parse().map(NonZeroU32::get).map_err(|_| "expected a whole number above 0");
        let words = || Some(value.trim().to_owned()).filter(|text| !text.is_empty()).ok_or("expected some text");
        match name {
            "null" => self.nulls.extend(Some(value.trim().to_owned()).filter(|marker| !marker.is_empty())),
            "timestamp_format" => self.timestamp_format = Some(TimeFormat::parse(value)?),
            "date_format" => self.date_format = Some(TimeFormat::parse(value)?),
            "time_format" => self.time_format = Some(TimeFormat::parse(value)?),
            "time_zone" => {
                let zone = value.parse().map_err(|_| "expected a zone's name, such as 'Europe/Paris'")?;
                self.time_zone = Some(zone).filter(|_| value != "UTC");
            }
            "repeated_hour" => self.repeated_hour = Choice::parse(value)?,
            "single_pass" => self.is_single_pass = flag()?,
            "only_file" => self.is_only_file = flag()?,
            "skipped_hour" => self.skipped_hour = Choice::parse(value)?,
            "optional" => self.optional.push(match_key(&words()?)),
            "series" => self.series.push(match_key(&words()?)),
            "sub_microsecond" => self.sub_microsecond = Choice::parse(value)?,
            "timestamp_columns" => self.timestamp_columns.push(match_key(&words()?)),
            "interval_end_seconds" => self.interval_end_s = Some(seconds()?),
            "header" if flag().is_ok() => self.header = (!flag()?).then_some(Headless::Absent),
            "header" => self.header = Choice::parse(value)?,
            "comment" => self.comments.extend(Some(words()?).filter(|it| !self.comments.contains(it))),
            "footer" => self.footers.extend(Some(words()?).filter(|it| !self.footers.contains(it))),
            "trailing_delimiter" => self.has_trailing_delimiter = flag()?,
            "short_rows" => self.short_rows = Choice::parse(value)?,
            "trust_last_line" => self.trusts_last_line = flag()?,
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
            "version_column" => self.version_column = Some(match_key(value)),
            "equal_files" => self.equal_files = Choice::parse(value)?,
            "conflicts" => self.conflicts = Choice::parse(value)?,
            "ignored_columns" => {
                self.ignored_columns.extend(Some(match_key(&words()?)).filter(|it| !self.ignored_columns.contains(it)))
            }
            "sources" => self.sources = Choice::parse(value)?,
            "lone_writes" => self.lone_writes = Choice::parse(value)?,
            "bad_rows_percent" => {
                let percent = value.parse::<f64>().ok().filter(|it| (0.0..=100.0).contains(it));
                self.bad_rows_ppm =
                    f64::round(percent.ok_or("expected a number from 0 to 100")? * PPM_PER_PERCENT) as u32;
            }
            "survive" => {
                let word = ["boxes", "segment"].iter().position(|it| *it == value);
                self.survives_segment = word.ok_or("expected 'boxes' or 'segment'")? == 1;
            }
            "lateness_seconds" => self.lateness_s = Some(value.parse().map_err(|_| "expected a whole number")?),
            "silence_seconds" => self.silence_s = Some(seconds()?),
            "give_up_after_seconds" => self.give_up_after_s = Some(seconds()?),
            "window_seconds" => self.window_s = Some(seconds()?).filter(|&seconds| seconds != DEFAULT_WINDOW_S),
            _ => {
                return Err("unknown; the options are null, timestamp_format, date_format, time_format, time_zone, \
                            repeated_hour, single_pass, only_file, skipped_hour, series, sub_microsecond, \
                            timestamp_columns, interval_end_seconds, decimal_mark, thousands_mark, delimiter, encoding, \
                            header, comment, footer, trailing_delimiter, require_line_end, trust_last_line, optional, \
                            lookup, time_column, window_seconds, version_column, conflicts, ignored_columns, \
                            equal_files, sources, lone_writes, short_rows, bad_rows_percent, \
                            lateness_seconds, silence_seconds, give_up_after_seconds and survive"
                    .into());
            }
        }
        Ok(())
    }

    /// The `WITH` clause in a fixed order and without defaults, or nothing.
    pub fn canonical(&self) -> String {
        let pattern = |format: &Option<TimeFormat>| format.as_ref().map(|format| format.text.clone());
        let singles = [
            ("timestamp_format", pattern(&self.timestamp_format)),
            ("date_format", pattern(&self.date_format)),
            ("time_format", pattern(&self.time_format)),
            ("time_zone", self.time_zone.map(|zone| zone.to_string())),
            ("repeated_hour", Choice::word(self.repeated_hour)),
            ("decimal_mark", self.decimal_mark.map(String::from)),
            ("thousands_mark", self.thousands_mark.map(String::from)),
            ("delimiter", self.delimiter.map(|byte| char::from(byte).into())),
            ("encoding", self.encoding.map(|encoding| encoding.name().into())),
            ("window_seconds", self.window_s.map(|seconds| seconds.to_string())),
            ("require_line_end", self.requires_line_end.then(|| "true".into())),
            ("lookup", self.is_lookup.then(|| "true".into())),
            ("time_column", self.time_column.clone()),
            ("skipped_hour", Choice::word(self.skipped_hour)),
            ("sub_microsecond", Choice::word(self.sub_microsecond)),
            ("interval_end_seconds", self.interval_end_s.map(|seconds| seconds.to_string())),
            ("header", Choice::word(self.header)),
            ("single_pass", self.is_single_pass.then(|| "true".into())),
            ("only_file", self.is_only_file.then(|| "true".into())),
            ("trust_last_line", self.trusts_last_line.then(|| "true".into())),
            ("version_column", self.version_column.clone()),
            ("equal_files", Choice::word(self.equal_files)),
            ("trailing_delimiter", self.has_trailing_delimiter.then(|| "true".into())),
            (
                "bad_rows_percent",
                (self.bad_rows_ppm > 0).then(|| (f64::from(self.bad_rows_ppm) / PPM_PER_PERCENT).to_string()),
            ),
            ("lateness_seconds", self.lateness_s.map(|seconds| seconds.to_string())),
            ("silence_seconds", self.silence_s.map(|seconds| seconds.to_string())),
            ("give_up_after_seconds", self.give_up_after_s.map(|seconds| seconds.to_string())),
            ("survive", self.survives_segment.then(|| "segment".into())),
            ("conflicts", Choice::word(self.conflicts)),
            ("sources", Choice::word(self.sources)),
            ("lone_writes", Choice::word(self.lone_writes)),
            ("short_rows", Choice::word(self.short_rows)),
        ];
        let lists = [
            ("series", &self.series),
            ("timestamp_columns", &self.timestamp_columns),
            ("comment", &self.comments),
            ("footer", &self.footers),
            ("optional", &self.optional),
        ];
        let spell = |(name, values): (&str, &Vec<String>)| {
            let list = values.iter().map(|value| literal(value)).format(", ");
            (!values.is_empty()).then(|| format!("{name} = ({list})"))
        };
        let mut ignored = spell(("ignored_columns", &self.ignored_columns));
        let comment = ignored.take_if(|_| self.hides_ignored_columns).map(|it| format!(" --{HIDDEN}{it}"));
        let lists = lists.into_iter().filter_map(spell).chain(ignored);
        let list = (self.nulls.iter().map(|marker| ("null", Some(marker.clone()))).chain(singles))
            .filter_map(|(name, value)| Some(format!("{name} = {}", literal(&value?))))
            .chain(lists)
            .join(", ");
        (if list.is_empty() { list } else { format!(" WITH ({list})") }) + &comment.unwrap_or_default()
    }
}

fn text_of(value: &Expr, is_number: bool) -> Result<String, String> {
    match value {
        Expr::Nested(inner) => text_of(inner, is_number),
        Expr::Value(value) => match &value.value {
            Value::SingleQuotedString(text) => Ok(text.clone()),
            Value::Number(digits, _) if is_number => Ok(digits.to_string()),
            Value::Boolean(flag) => Ok(flag.to_string()),
            _ => Err("put the value in single quotes".into()),
        },
        _ => Err("put the value in single quotes".into()),
    }
}

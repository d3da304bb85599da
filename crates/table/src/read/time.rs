//! Reads dates and times: ISO 8601, or a declared pattern. The order of day and month is never guessed.

use chrono::format::{Parsed, parse};
use chrono::{DateTime, Datelike, LocalResult, NaiveDate, NaiveTime, TimeZone, Timelike};

use super::column::Misfit;
use crate::options::{Options, RepeatedHour, TimeFormat};
use crate::{DAY_US, SECOND_US};

/// The years 1 to 9999, which all of the output formats can show.
const INSTANTS_US: std::ops::Range<i64> = -62_135_596_800 * SECOND_US..253_402_300_800 * SECOND_US;

pub struct Times<'a> {
    options: &'a Options,
    /// Neighbouring rows mostly share their minute, so the last `YYYY-MM-DDTHH:MM` is kept with its value.
    last_minute: Option<([u8; 16], i64)>,
}

/// A clock's reading, in microseconds since 1970, and how far that clock is ahead of UTC, if the text says.
struct Reading {
    clock_us: i64,
    offset_s: Option<i64>,
}

impl<'a> Times<'a> {
    pub fn new(options: &'a Options) -> Self {
        Self { options, last_minute: None }
    }

    #[inline(always)]
    pub fn timestamp(&mut self, cell: &[u8]) -> Result<i64, Misfit> {
        let reading = match (&self.options.timestamp_format, self.last_minute, cell.split_first_chunk()) {
            (None, Some((minute, minute_us)), Some((head, [b':', tens, ones, zone @ ..])))
                if *head == minute && matches!((tens, ones, zone), (b'0'..=b'5', b'0'..=b'9', [] | b"Z")) =>
            {
                let second = i64::from((tens - b'0') * 10 + (ones - b'0'));
                Reading { clock_us: minute_us + second * SECOND_US, offset_s: (!zone.is_empty()).then_some(0) }
            }
            _ => self.any_timestamp(cell)?,
        };
        match reading.offset_s {
            Some(offset_s) => in_range(reading.clock_us - offset_s * SECOND_US),
            None => local_to_utc(reading.clock_us, self.options),
        }
    }

    #[inline(never)]
    fn any_timestamp(&mut self, cell: &[u8]) -> Result<Reading, Misfit> {
        let reading = read(cell, &self.options.timestamp_format, patterned_timestamp, iso_timestamp)?;
        if let Some((head, [b':', ..])) = cell.split_first_chunk::<16>()
            && matches!(head[10..], [b'T' | b' ', b'0'..=b'2', b'0'..=b'9', b':', _, _])
            && head[11..13] != *b"24"
            && self.last_minute.is_none_or(|(minute, _)| minute != *head)
        {
            self.last_minute = iso_timestamp(head).ok().map(|minute| (*head, minute.clock_us));
        }
        Ok(reading)
    }

    pub fn date(&self, cell: &[u8]) -> Result<i32, Misfit> {
        // Spreadsheets and data frames write a date as its midnight.
        let Reading { clock_us, .. } = read(cell, &self.options.date_format, patterned_timestamp, iso_timestamp)?;
        if in_range(clock_us)? % DAY_US == 0 { Ok((clock_us / DAY_US) as i32) } else { Err(Misfit::TooPrecise) }
    }

    pub fn time(&self, cell: &[u8]) -> Result<i64, Misfit> {
        let patterned = |cell: &str, format: &TimeFormat| patterned_time(&mut fields(cell, format)?);
        read(cell, &self.options.time_format, patterned, |cell| {
            let mut rest = Scanner(cell);
            let time_us = rest.time()?;
            if rest.0.is_empty() && time_us < DAY_US { Ok(time_us) } else { Err(Misfit::Malformed) }
        })
    }
}

/// A table with a pattern still takes ISO 8601, unless the two could be confused.
fn read<T>(
    cell: &[u8],
    format: &Option<TimeFormat>,
    patterned: impl Fn(&str, &TimeFormat) -> Result<T, Misfit>,
    iso: impl Fn(&[u8]) -> Result<T, Misfit>,
) -> Result<T, Misfit> {
    let Some(format) = format else { return iso(cell) };
    match patterned(str::from_utf8(cell).map_err(|_| Misfit::Malformed)?, format) {
        Err(Misfit::Malformed) if format.text.get(3..5) != Some("%d") || !format.text.starts_with("%Y") => iso(cell),
        outcome => outcome,
    }
}

pub fn in_range(instant_us: i64) -> Result<i64, Misfit> {
    if INSTANTS_US.contains(&instant_us) { Ok(instant_us) } else { Err(Misfit::OutOfRange) }
}

#[inline]
pub fn local_to_utc(clock_us: i64, options: &Options) -> Result<i64, Misfit> {
    let Some(zone) = options.time_zone else { return in_range(clock_us) };
    let clock = DateTime::from_timestamp_micros(in_range(clock_us)?).ok_or(Misfit::OutOfRange)?.naive_utc();
    match (zone.from_local_datetime(&clock), options.repeated_hour) {
        (LocalResult::Single(instant), _)
        | (LocalResult::Ambiguous(instant, _), Some(RepeatedHour::Earlier))
        | (LocalResult::Ambiguous(_, instant), Some(RepeatedHour::Later)) => in_range(instant.timestamp_micros()),
        (LocalResult::Ambiguous(..), None) => Err(Misfit::RepeatedHour),
        (LocalResult::None, _) => Err(Misfit::SkippedHour),
    }
}

fn fields(cell: &str, format: &TimeFormat) -> Result<Parsed, Misfit> {
    let mut parsed = Parsed::new();
    parse(&mut parsed, cell, format.items.iter()).map_err(|_| Misfit::Malformed)?;
    Ok(parsed)
}

fn patterned_timestamp(cell: &str, format: &TimeFormat) -> Result<Reading, Misfit> {
    if format.text == TimeFormat::UNIX_MS {
        let unix_ms: i64 = cell.parse().map_err(|_| Misfit::Malformed)?;
        return Ok(Reading { clock_us: unix_ms.saturating_mul(1000), offset_s: Some(0) });
    }
    let mut parsed = fields(cell, format)?;
    if let Some(unix_s) = parsed.timestamp() {
        let fraction_us = whole_microseconds(parsed.nanosecond().unwrap_or(0))?;
        return Ok(Reading { clock_us: in_range(unix_s.saturating_mul(SECOND_US))? + fraction_us, offset_s: Some(0) });
    }
    // %Y would take 24 for the year 24.
    let date = parsed.to_naive_date().ok().filter(|_| parsed.year().is_none_or(|year| (1000..10_000).contains(&year)));
    let midnight_us = midnight_us(date.ok_or(Misfit::Malformed)?);
    let has_time = parsed.hour_mod_12().or(parsed.minute()).or(parsed.second()).is_some();
    let time_us = if has_time { patterned_time(&mut parsed)? } else { 0 };
    Ok(Reading { clock_us: midnight_us + time_us, offset_s: parsed.offset().map(i64::from) })
}

fn patterned_time(parsed: &mut Parsed) -> Result<i64, Misfit> {
    if parsed.minute().is_none() {
        parsed.set_minute(0).map_err(|_| Misfit::Malformed)?;
    }
    let time = parsed.to_naive_time().map_err(|_| Misfit::Malformed)?;
    Ok(i64::from(time.num_seconds_from_midnight()) * SECOND_US + whole_microseconds(time.nanosecond())?)
}

fn whole_microseconds(nanoseconds: u32) -> Result<i64, Misfit> {
    match nanoseconds {
        // This is how chrono shows a leap second.
        1_000_000_000.. => Err(Misfit::OutOfRange),
        _ if nanoseconds.is_multiple_of(1000) => Ok(i64::from(nanoseconds / 1000)),
        _ => Err(Misfit::TooPrecise),
    }
}

fn midnight_us(date: NaiveDate) -> i64 {
    date.and_time(NaiveTime::MIN).and_utc().timestamp() * SECOND_US
}

fn iso_timestamp(cell: &[u8]) -> Result<Reading, Misfit> {
    let mut rest = Scanner(cell);
    let midnight_us = midnight_us(rest.date()?);
    if rest.0.is_empty() {
        return Ok(Reading { clock_us: midnight_us, offset_s: None });
    }
    rest.expect(b"Tt ")?;
    Ok(Reading { clock_us: midnight_us + rest.time()?, offset_s: rest.offset_s()? })
}

/// The text that is still to be read.
struct Scanner<'a>(&'a [u8]);

impl Scanner<'_> {
    fn expect(&mut self, any_of: &[u8]) -> Result<u8, Misfit> {
        let (&byte, rest) = self.0.split_first().filter(|(byte, _)| any_of.contains(byte)).ok_or(Misfit::Malformed)?;
        self.0 = rest;
        Ok(byte)
    }

    fn number(&mut self, digits_min: usize, digits_max: usize, value_max: u32) -> Result<u32, Misfit> {
        let count = self.0.iter().take(digits_max).take_while(|byte| byte.is_ascii_digit()).count();
        let value = self.0[..count].iter().fold(0, |value, byte| value * 10 + u32::from(byte - b'0'));
        self.0 = &self.0[count..];
        if count >= digits_min && value <= value_max { Ok(value) } else { Err(Misfit::Malformed) }
    }

    fn date(&mut self) -> Result<NaiveDate, Misfit> {
        let start = self.0;
        self.year_first_date().or_else(|misfit| {
            // A month's name leaves no doubt either.
            let text = str::from_utf8(start).map_err(|_| misfit)?;
            let patterns = ["%d %B %Y", "%d-%B-%Y", "%B %d, %Y"].into_iter();
            let mut readings = patterns.filter_map(|pattern| NaiveDate::parse_and_remainder(text, pattern).ok());
            let (date, rest) = readings.find(|(date, _)| date.year() >= 1000).ok_or(misfit)?;
            self.0 = rest.as_bytes();
            Ok(date)
        })
    }

    fn year_first_date(&mut self) -> Result<NaiveDate, Misfit> {
        let year = self.number(4, 4, 9999)?;
        let separator = self.expect(b"-/.")?;
        let month = self.number(1, 2, 12)?;
        self.expect(&[separator])?;
        NaiveDate::from_ymd_opt(year as i32, month, self.number(1, 2, 31)?).ok_or(Misfit::Malformed)
    }

    /// Up to 24:00, which interval meters write for the end of the day.
    fn time(&mut self) -> Result<i64, Misfit> {
        let mut hour = self.number(1, 2, 24)?;
        self.expect(b":")?;
        let minute = self.number(2, 2, 59)?;
        let (mut second, mut fraction_us) = (0, 0);
        if self.expect(b":").is_ok() {
            second = self.number(2, 2, 59)?;
            if self.expect(b".,").is_ok() {
                let length = self.0.len();
                fraction_us = self.number(1, 6, u32::MAX)? * 10u32.pow((6 - (length - self.0.len())) as u32);
                while let Ok(digit) = self.expect(b"0123456789") {
                    if digit != b'0' {
                        return Err(Misfit::TooPrecise);
                    }
                }
            }
        }
        if let [half @ (b'A' | b'a' | b'P' | b'p'), b'M' | b'm', rest @ ..] = self.0.trim_ascii_start()
            && (1..=12).contains(&hour)
        {
            hour = hour % 12 + if half.eq_ignore_ascii_case(&b'p') { 12 } else { 0 };
            self.0 = rest;
        }
        let time_us = i64::from((hour * 60 + minute) * 60 + second) * SECOND_US + i64::from(fraction_us);
        if time_us <= DAY_US { Ok(time_us) } else { Err(Misfit::Malformed) }
    }

    fn offset_s(mut self) -> Result<Option<i64>, Misfit> {
        self.0 = self.0.trim_ascii_start();
        match self.0 {
            [] => return Ok(None),
            b"Z" | b"z" | b"UTC" | b"GMT" => return Ok(Some(0)),
            _ => {}
        }
        let sign = if self.expect(b"+-")? == b'-' { -1 } else { 1 };
        let hours = self.number(2, 2, 18)?;
        let minutes = if self.expect(b":").is_ok() || !self.0.is_empty() { self.number(2, 2, 59)? } else { 0 };
        if self.0.is_empty() { Ok(Some(sign * i64::from(hours * 60 + minutes) * 60)) } else { Err(Misfit::Malformed) }
    }
}

//! Reads dates and times: ISO 8601, or a declared pattern. The order of day and month is never guessed.

use std::borrow::Cow;

use chrono::format::{Fixed, Item, Numeric, Pad, Parsed, parse, parse_and_remainder};
use chrono::{Datelike, NaiveDate, NaiveTime, Timelike};

use super::column::Misfit;
use super::number::{self, Numbers};
use crate::options::{Options, SubMicrosecond, TimeFormat};
use crate::{DAY_US, SECOND_US};

/// The years 1 to 9999, which all of the output formats can show.
const INSTANTS_US: std::ops::Range<i64> = -62_135_596_800 * SECOND_US..253_402_300_800 * SECOND_US;

pub struct Times<'a> {
    options: &'a Options,
    /// Neighbouring rows mostly share their minute, so some `YYYY-MM-DDTHH:MM` are kept with their values, by their last digit.
    minutes: [Option<([u8; 16], i64)>; 16],
}

/// A clock's reading, in microseconds since 1970, and how far that clock is ahead of UTC, if the text says.
#[derive(Clone, Copy, Default)]
pub struct Reading {
    pub clock_us: i64,
    pub offset_s: Option<i32>,
}

impl Reading {
    /// Without an offset it is the clock's reading, to which the table's zone has yet to be applied.
    #[inline]
    pub fn instant_us(self) -> i64 {
        self.clock_us.saturating_sub(i64::from(self.offset_s.unwrap_or(0)) * SECOND_US)
    }

    #[inline]
    pub fn checked(self) -> Result<Self, Misfit> {
        in_range(self.instant_us()).map(|_| self)
    }
}

/// A timestamp before its time of day is added, which at 24:00 would change its date. A Unix time has all in the first.
struct DayAndTime(Reading, i64);

impl DayAndTime {
    fn joined(self) -> Reading {
        Reading { clock_us: self.0.clock_us + self.1, ..self.0 }
    }
}

impl<'a> Times<'a> {
    pub fn new(options: &'a Options) -> Self {
        Self { options, minutes: [None; _] }
    }

    #[inline(always)]
    pub fn timestamp(&mut self, cell: &[u8]) -> Result<Reading, Misfit> {
        if let Some((head, [b':', tens @ b'0'..=b'5', ones @ b'0'..=b'9', zone @ ..])) = cell.split_first_chunk::<16>()
            && matches!(zone, [] | b"Z")
            && let Some((minute, minute_us)) = &self.minutes[usize::from(head[15] % 16)]
            && minute == head
        {
            let second = i64::from((tens - b'0') * 10 + (ones - b'0'));
            return Ok(Reading { clock_us: minute_us + second * SECOND_US, offset_s: (!zone.is_empty()).then_some(0) });
        }
        self.new_minute(cell)
    }

    #[inline(never)]
    fn new_minute(&mut self, cell: &[u8]) -> Result<Reading, Misfit> {
        let reading = self.reading(cell, &self.options.timestamp_format)?.checked()?;
        if self.options.timestamp_format.is_none()
            && let Some((head, [b':', ..])) = cell.split_first_chunk::<16>()
            && matches!(head[10..], [b'T' | b' ', b'0'..=b'2', b'0'..=b'9', b':', _, _])
            && head[11..13] != *b"24"
            && let kept = &mut self.minutes[usize::from(head[15] % 16)]
            && kept.is_none_or(|(minute, _)| minute != *head)
        {
            let minute = iso_timestamp(head, None).map(DayAndTime::joined).and_then(Reading::checked);
            *kept = minute.ok().map(|minute| (*head, minute.clock_us));
        }
        Ok(reading)
    }

    pub fn reading(&self, cell: &[u8], format: &Option<TimeFormat>) -> Result<Reading, Misfit> {
        self.day_and_time(cell, format).map(DayAndTime::joined)
    }

    fn day_and_time(&self, cell: &[u8], format: &Option<TimeFormat>) -> Result<DayAndTime, Misfit> {
        let finer = self.options.sub_microsecond;
        read(cell, format, |cell, format| patterned_timestamp(cell, format, finer), |cell| iso_timestamp(cell, finer))
    }

    pub fn date(&self, cell: &[u8]) -> Result<i32, Misfit> {
        self.date_with_offset(cell).map(|(day, _)| day)
    }

    pub fn date_with_offset(&self, cell: &[u8]) -> Result<(i32, Option<i32>), Misfit> {
        // Spreadsheets and data frames write a date as its midnight.
        let DayAndTime(Reading { clock_us, offset_s }, time_us) = self.day_and_time(cell, &self.options.date_format)?;
        if time_us == 0 && in_range(clock_us)? % DAY_US == 0 {
            Ok(((clock_us / DAY_US) as i32, offset_s))
        } else {
            Err(Misfit::TooPrecise)
        }
    }

    /// From 00:00 to 24:00.
    pub fn time(&self, cell: &[u8]) -> Result<i64, Misfit> {
        let Reading { clock_us, offset_s } = self.time_with_offset(cell)?;
        // A time of day has no place for an offset.
        let is_plain = offset_s.is_none_or(|offset_s| offset_s == 0 && self.options.time_format.is_some());
        if is_plain { Ok(clock_us) } else { Err(Misfit::Malformed) }
    }

    pub fn time_with_offset(&self, cell: &[u8]) -> Result<Reading, Misfit> {
        let finer = self.options.sub_microsecond;
        let patterned = |cell: &str, format: &TimeFormat| {
            let mut fields = Fields::parse(cell, format)?;
            Ok(Reading { clock_us: fields.time_us(finer)?, offset_s: fields.parsed.offset().or(format.offset_s) })
        };
        read(cell, &self.options.time_format, patterned, |cell| {
            let mut rest = Scanner(cell);
            Ok(Reading { clock_us: rest.time(finer)?, offset_s: rest.offset_s()? })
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
        Err(Misfit::Malformed) if !swaps_iso_dates(format) || cell.get(2) == Some(&b' ') => iso(cell),
        outcome => outcome,
    }
}

/// Of dates in another form, such a table takes only those like `05 Jan 2027`.
pub fn swaps_iso_dates(format: &TimeFormat) -> bool {
    format.text.starts_with("%Y") && format.text.get(3..5) == Some("%d")
}

pub fn in_range(instant_us: i64) -> Result<i64, Misfit> {
    if INSTANTS_US.contains(&instant_us) { Ok(instant_us) } else { Err(Misfit::OutOfRange) }
}

/// A count of which `per_us` make a microsecond, in microseconds.
pub fn whole_microseconds(count: i128, per_us: i128, finer: Option<SubMicrosecond>) -> Result<i64, Misfit> {
    let count = match finer {
        Some(SubMicrosecond::Round) => count.saturating_add(per_us / 2),
        None if count % per_us != 0 => return Err(Misfit::SubMicrosecond),
        _ => count,
    };
    count.div_euclid(per_us).try_into().map_err(|_| Misfit::OutOfRange)
}

/// What a pattern found in a cell.
struct Fields {
    parsed: Parsed,
    /// The hour was 24, which `parsed` cannot hold, and has 0 for.
    is_end_of_day: bool,
}

impl Fields {
    fn parse(cell: &str, format: &TimeFormat) -> Result<Self, Misfit> {
        let cell = &*with_leading_zeros(cell, &format.items).ok_or(Misfit::Malformed)?;
        let cell = &*with_point(cell, &format.items).map_or(Cow::Borrowed(cell), Cow::Owned);
        let mut parsed = Parsed::new();
        match parse(&mut parsed, cell, format.items.iter()) {
            Ok(()) => Ok(Self { parsed, is_end_of_day: false }),
            Err(_) => Self::with_hour_24(cell, &format.items).ok_or(Misfit::Malformed),
        }
    }

    /// Some exporters write midnight as the date alone. It would lack the offset that the other times have.
    fn of_date_alone(cell: &str, items: &[Item]) -> Option<Self> {
        let hour = items.iter().position(|it| matches!(it, Item::Numeric(Numeric::Hour | Numeric::Hour12, _)))?;
        let is_filler = |it: &Item| !matches!(it, Item::Numeric(..) | Item::Fixed(_));
        let date = &items[..=items[..hour].iter().rposition(|it| !is_filler(it))?];
        let is_clock = |it: &Item| {
            use {Fixed::*, Numeric::*};
            matches!(
                it,
                Item::Numeric(Hour | Hour12 | Minute | Second, _)
                    | Item::Fixed(LowerAmPm | UpperAmPm | Fixed::Nanosecond | Nanosecond3 | Nanosecond6 | Nanosecond9)
            )
        };
        let mut parsed = Parsed::new();
        parse(&mut parsed, &with_leading_zeros(cell, date)?, date.iter()).ok()?;
        let lacks_only_clock = date.len() < hour && items[hour..].iter().all(|it| is_filler(it) || is_clock(it));
        lacks_only_clock.then_some(Self { parsed, is_end_of_day: false })
    }

    fn with_hour_24(cell: &str, items: &[Item]) -> Option<Self> {
        let hour = items.iter().position(|item| matches!(item, Item::Numeric(Numeric::Hour, _)))?;
        let mut parsed = Parsed::new();
        let rest = parse_and_remainder(&mut parsed, cell, items[..hour].iter()).ok()?;
        parse(&mut parsed, rest.trim_start().strip_prefix("24")?, items[hour + 1..].iter()).ok()?;
        parsed.set_hour(0).ok()?;
        Some(Self { parsed, is_end_of_day: true })
    }

    fn time_us(&mut self, finer: Option<SubMicrosecond>) -> Result<i64, Misfit> {
        if self.parsed.minute().is_none() {
            self.parsed.set_minute(0).map_err(|_| Misfit::Malformed)?;
        }
        let time = self.parsed.to_naive_time().map_err(|_| Misfit::Malformed)?;
        match time.nanosecond() {
            _ if self.is_end_of_day => (time == NaiveTime::MIN).then_some(DAY_US).ok_or(Misfit::Malformed),
            // This is how chrono shows a leap second.
            1_000_000_000.. => Err(Misfit::OutOfRange),
            nanoseconds => Ok(i64::from(time.num_seconds_from_midnight()) * SECOND_US
                + whole_microseconds(nanoseconds.into(), 1000, finer)?),
        }
    }
}

/// For a cell with a comma before its fraction of a second, which chrono does not take.
fn with_point(cell: &str, items: &[Item]) -> Option<String> {
    let fraction = items.iter().position(|it| *it == Item::Fixed(Fixed::Nanosecond))?;
    let (before, after) = cell.rsplit_once(',')?;
    let is_in_place = parse(&mut Parsed::new(), before, items[..fraction].iter()).is_ok()
        || Fields::with_hour_24(before, &items[..fraction]).is_some();
    (is_in_place && after.starts_with(|it: char| it.is_ascii_digit())).then(|| format!("{before}.{after}"))
}

/// Where a pattern's numbers touch, only their widths tell them apart, and chrono would take one digit for the last.
/// Gives `None` if digits are missing. A time or date that is one number may have lost its leading zeros, and gets them back.
fn with_leading_zeros<'a>(cell: &'a str, items: &[Item]) -> Option<Cow<'a, str>> {
    let width = |item: &Item| match item {
        Item::Numeric(Numeric::Year | Numeric::IsoYear, _) => Some(4),
        Item::Numeric(Numeric::Ordinal, _) => Some(3),
        Item::Numeric(Numeric::Quarter | Numeric::NumDaysFromSun | Numeric::WeekdayFromMon, _) => Some(1),
        Item::Numeric(Numeric::Nanosecond | Numeric::Timestamp, _) => None,
        Item::Numeric(..) => Some(2),
        _ => None,
    };
    let (mut cell, mut done) = (Cow::Borrowed(cell), 0);
    for run in items.chunk_by(|a, b| width(a).and(width(b)).is_some()) {
        if run.len() > 1 {
            let rest = parse_and_remainder(&mut Parsed::new(), &cell, items[..done].iter()).map(str::trim_start);
            let Ok(rest) = rest else { return Some(cell) };
            let digits = rest.bytes().take_while(u8::is_ascii_digit).count();
            let missing = run.iter().filter_map(width).sum::<usize>().saturating_sub(digits);
            let is_padded = |item: &Item| !matches!(item, Item::Numeric(_, Pad::None));
            let is_one_number = run.len() == items.len() && digits == cell.len() && run.iter().all(is_padded);
            let is_date = matches!(run[0], Item::Numeric(Numeric::Day | Numeric::Month, _));
            let is_time = matches!(run[0], Item::Numeric(Numeric::Hour, _)) && run.len() <= 3;
            match missing {
                0 => {}
                // No day or month is 0, so a date has lost one zero at most. `15` is 00:15.
                _ if is_one_number && digits > 0 && ((is_date && missing == 1) || is_time) => {
                    cell = Cow::Owned("0".repeat(missing) + &cell);
                }
                _ => return None,
            }
        }
        done += run.len();
    }
    Some(cell)
}

/// A count since 1970, whose fraction has `places_us` places down to the microsecond.
fn unix_time(cell: &str, places_us: usize, finer: Option<SubMicrosecond>) -> Result<DayAndTime, Misfit> {
    const FURTHER_PLACES: u32 = 18;
    if number::is_shortened_time(cell) {
        return Err(Misfit::LostDigits);
    }
    let count = |places| Numbers::PLAIN.decimal(cell.as_bytes(), places, u128::MAX);
    let clock_us = match count(places_us) {
        Err(Misfit::TooPrecise) => {
            whole_microseconds(count(places_us + FURTHER_PLACES as usize)?, 10i128.pow(FURTHER_PLACES), finer)?
        }
        count_us => count_us?.try_into().map_err(|_| Misfit::OutOfRange)?,
    };
    Ok(DayAndTime(Reading { clock_us, offset_s: Some(0) }, 0))
}

/// Whoever declares nanoseconds knows that they have more digits than a timestamp holds.
fn unix_nanoseconds(cell: &str, finer: Option<SubMicrosecond>) -> Result<DayAndTime, Misfit> {
    let count =
        cell.parse().map_err(|_| if cell.contains(['e', 'E']) { Misfit::LostDigits } else { Misfit::Malformed })?;
    let clock_us = whole_microseconds(count, 1000, finer.or(Some(SubMicrosecond::Truncate)))?;
    Ok(DayAndTime(Reading { clock_us, offset_s: Some(0) }, 0))
}

fn patterned_timestamp(cell: &str, format: &TimeFormat, finer: Option<SubMicrosecond>) -> Result<DayAndTime, Misfit> {
    match format.text.as_str() {
        "%s" | "%s%.f" | "%s.%f" => return unix_time(cell, 6, finer),
        TimeFormat::UNIX_MS => return unix_time(cell, 3, finer),
        TimeFormat::UNIX_US => return unix_time(cell, 0, finer),
        TimeFormat::UNIX_NS => return unix_nanoseconds(cell, finer),
        _ => {}
    }
    let mut fields =
        Fields::parse(cell, format).or_else(|misfit| Fields::of_date_alone(cell, &format.items).ok_or(misfit))?;
    let parsed = &fields.parsed;
    if let Some(unix_s) = parsed.timestamp() {
        // MySQL writes `%s` for the seconds of a minute.
        if parsed.day().or(parsed.hour_mod_12()).or(parsed.minute()).is_some() {
            let offset_s = parsed.offset().or(format.offset_s).unwrap_or(0);
            parsed.to_naive_datetime_with_offset(offset_s).map_err(|_| Misfit::Malformed)?;
        }
        let fraction_us = whole_microseconds(parsed.nanosecond().unwrap_or(0).into(), 1000, finer)?;
        let clock_us = in_range(unix_s.saturating_mul(SECOND_US))?;
        return Ok(DayAndTime(Reading { clock_us, offset_s: Some(0) }, fraction_us));
    }
    // %Y would take 24 for the year 24.
    let date = parsed.to_naive_date().ok().filter(|_| parsed.year().is_none_or(|year| (1000..10_000).contains(&year)));
    let (midnight_us, offset_s) = (midnight_us(date.ok_or(Misfit::Malformed)?), parsed.offset().or(format.offset_s));
    let has_time = parsed.hour_mod_12().or(parsed.minute()).or(parsed.second()).is_some();
    let time_us = if has_time { fields.time_us(finer)? } else { 0 };
    Ok(DayAndTime(Reading { clock_us: midnight_us, offset_s }, time_us))
}

fn midnight_us(date: NaiveDate) -> i64 {
    date.and_time(NaiveTime::MIN).and_utc().timestamp() * SECOND_US
}

fn iso_timestamp(cell: &[u8], finer: Option<SubMicrosecond>) -> Result<DayAndTime, Misfit> {
    let mut rest = Scanner(cell);
    let midnight_us = midnight_us(rest.date()?);
    if rest.0.is_empty() {
        return Ok(DayAndTime(Reading { clock_us: midnight_us, offset_s: None }, 0));
    }
    rest.expect(b"Tt ")?;
    let time_us = rest.time(finer)?;
    Ok(DayAndTime(Reading { clock_us: midnight_us, offset_s: rest.offset_s()? }, time_us))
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
    fn time(&mut self, finer: Option<SubMicrosecond>) -> Result<i64, Misfit> {
        let mut hour = self.number(1, 2, 24)?;
        self.expect(b":")?;
        let minute = self.number(2, 2, 59)?;
        let (mut second, mut fraction_us) = (0, 0);
        if self.expect(b":").is_ok() {
            second = self.number(2, 2, 59)?;
            if self.expect(b".,").is_ok() {
                let length = self.0.len();
                let mut nanoseconds = self.number(1, 9, u32::MAX)? * 10u32.pow((9 - (length - self.0.len())) as u32);
                while let Ok(digit) = self.expect(b"0123456789") {
                    // All that matters of further digits is whether they are zeros.
                    nanoseconds |= u32::from(digit != b'0');
                }
                fraction_us = whole_microseconds(nanoseconds.into(), 1000, finer)?;
            }
        }
        if let [half @ (b'A' | b'a' | b'P' | b'p'), b'M' | b'm', rest @ ..] = self.0.trim_ascii_start()
            && (1..=12).contains(&hour)
        {
            hour = hour % 12 + if half.eq_ignore_ascii_case(&b'p') { 12 } else { 0 };
            self.0 = rest;
        }
        let time_us = i64::from((hour * 60 + minute) * 60 + second) * SECOND_US + fraction_us;
        if time_us <= DAY_US { Ok(time_us) } else { Err(Misfit::Malformed) }
    }

    fn offset_s(mut self) -> Result<Option<i32>, Misfit> {
        self.0 = self.0.trim_ascii_start();
        match self.0 {
            [] => return Ok(None),
            b"Z" | b"z" | b"UTC" | b"GMT" => return Ok(Some(0)),
            _ => {}
        }
        let sign = if self.expect(b"+-")? == b'-' { -1 } else { 1 };
        let hours = self.number(2, 2, 18)?;
        let minutes = if self.expect(b":").is_ok() || !self.0.is_empty() { self.number(2, 2, 59)? } else { 0 };
        if self.0.is_empty() { Ok(Some(sign * (hours * 60 + minutes) as i32 * 60)) } else { Err(Misfit::Malformed) }
    }
}

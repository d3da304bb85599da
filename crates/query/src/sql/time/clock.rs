//! Calendar arithmetic on microseconds since 1970. A zone of `None` is UTC.

use arrow::array::timezone::Tz;
use arrow::datatypes::IntervalMonthDayNano;
use chrono::{DateTime, Datelike, LocalResult, Months, NaiveDate, NaiveDateTime, NaiveTime, Offset, TimeZone};
use datafusion::common::{DataFusionError, Result, exec_datafusion_err};

pub const SECOND_US: i64 = 1_000_000;
pub const DAY_US: i64 = 86_400 * SECOND_US;

pub fn out_of_range() -> DataFusionError {
    exec_datafusion_err!("a time is beyond the calendar")
}

pub fn zone(name: &str) -> Result<Tz> {
    name.parse().map_err(|_| exec_datafusion_err!("there is no time zone '{name}': write one such as 'Europe/Paris'"))
}

pub fn calendar(time: i64) -> Result<NaiveDateTime> {
    DateTime::from_timestamp_micros(time).map(|time| time.naive_utc()).ok_or_else(out_of_range)
}

pub fn count(time: NaiveDateTime) -> i64 {
    time.and_utc().timestamp_micros()
}

fn offset(zone: Tz, instant: i64) -> Result<i64> {
    Ok(i64::from(zone.offset_from_utc_datetime(&calendar(instant)?).fix().local_minus_utc()) * SECOND_US)
}

/// What the zone's clocks show at an instant.
pub fn reading(zone: Option<Tz>, instant: i64) -> Result<i64> {
    zone.map_or(Ok(instant), |zone| Ok(instant + offset(zone, instant)?))
}

/// Which instant a reading means if the clocks showed it twice.
#[derive(Clone, Copy)]
pub enum Repeated {
    Earlier,
    Later,
}

/// When the zone's clocks show `reading`. If they skipped it, they are taken not to have changed yet: 02:30 is 03:30.
pub fn instant(zone: Option<Tz>, reading: i64, repeated: Repeated) -> Result<i64> {
    let Some(zone) = zone else { return Ok(reading) };
    match (zone.from_local_datetime(&calendar(reading)?), repeated) {
        (LocalResult::Single(time), _)
        | (LocalResult::Ambiguous(time, _), Repeated::Earlier)
        | (LocalResult::Ambiguous(_, time), Repeated::Later) => Ok(time.timestamp_micros()),
        (LocalResult::None, _) => Ok(reading - offset(zone, reading - DAY_US)?),
    }
}

/// Counts from January of the year 0.
pub fn month_of(time: i64) -> Result<i64> {
    calendar(time).map(|time| i64::from(time.year()) * 12 + i64::from(time.month0()))
}

pub fn start_of_month(month: i64) -> Result<i64> {
    let year = i32::try_from(month.div_euclid(12)).ok();
    let day = year.and_then(|year| NaiveDate::from_ymd_opt(year, month.rem_euclid(12) as u32 + 1, 1));
    day.map(|day| count(day.and_time(NaiveTime::MIN))).ok_or_else(out_of_range)
}

/// The 31st becomes the last day of a shorter month.
pub fn add_months(time: i64, months: i64) -> Result<i64> {
    let (time, by) = (calendar(time)?, Months::new(months.unsigned_abs().try_into().map_err(|_| out_of_range())?));
    let moved = if months < 0 { time.checked_sub_months(by) } else { time.checked_add_months(by) };
    moved.map(count).ok_or_else(out_of_range)
}

/// Months and days move the zone's calendar and keep the time of day. Hours and less are time that passes.
pub fn add(zone: Option<Tz>, mut time: i64, span: IntervalMonthDayNano) -> Result<i64> {
    if span.months != 0 {
        time = instant(zone, add_months(reading(zone, time)?, span.months.into())?, Repeated::Later)?;
    }
    if span.days != 0 {
        let start = reading(zone, time)?;
        let moved = i64::from(span.days).checked_mul(DAY_US).and_then(|length| start.checked_add(length));
        let moved = moved.ok_or_else(out_of_range)?;
        let (earlier, later) = (instant(zone, moved, Repeated::Earlier)?, instant(zone, moved, Repeated::Later)?);
        time = if moved - earlier == start - time { earlier } else { later };
    }
    let time = time.checked_add(span.nanoseconds / 1000).ok_or_else(out_of_range)?;
    calendar(time).map(|_| time)
}

//! Functions that lay a grid over time: `date_trunc`, `time_bucket`, `date_bin` and `date_diff`.

use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{ArrayRef, Int64Array};
use arrow::datatypes::{DataType, IntervalMonthDayNano, IntervalMonthDayNanoType};
use chrono::Datelike;
use datafusion::common::{DFSchema, Result, ScalarValue, exec_err};
use datafusion::functions::datetime::expr_fn::date_trunc;
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Expr, ExprSchemable};

use super::clock::{self, DAY_US, Repeated, SECOND_US};
use super::{INTERVAL, TIME, TIMESTAMP, as_interval, as_text, as_timestamp_or_time, text};
use crate::sql::kernel::{Args, Kernel, Types, Values};

const WEEK_US: i64 = 7 * DAY_US;
/// 2000-01-03, where DuckDB's and TimescaleDB's buckets start.
const MONDAY_US: i64 = 10_959 * DAY_US;

const TRUNCATE: Kernel =
    Kernel { name: "date_trunc", takes: "a unit in quotes and a time", types: truncate_types, compute: truncate };
const DIFFERENCE: Kernel =
    Kernel { name: "date_diff", takes: "a unit in quotes and two times", types: difference_types, compute: difference };
pub const KERNELS: [Kernel; 6] = [
    TRUNCATE,
    Kernel { name: "datetrunc", ..TRUNCATE },
    DIFFERENCE,
    Kernel { name: "datediff", ..DIFFERENCE },
    Kernel {
        name: "time_bucket",
        takes: "an interval, a time, and perhaps an origin, an offset or a zone",
        types: bucket_types,
        compute: bucket,
    },
    Kernel { name: "date_bin", takes: "an interval, a time, and perhaps an origin", types: bin_types, compute: bin },
];

#[derive(Clone, Copy, PartialEq, Hash)]
pub enum Step {
    Microseconds(i64),
    Months(i64),
    IsoYear,
}

impl Step {
    pub fn of_unit(unit: &str) -> Result<Self> {
        Ok(match unit.to_lowercase().as_str() {
            "microsecond" | "microseconds" | "us" => Self::Microseconds(1),
            "millisecond" | "milliseconds" | "ms" => Self::Microseconds(1000),
            "second" | "seconds" | "sec" | "secs" | "s" => Self::Microseconds(SECOND_US),
            "minute" | "minutes" | "min" | "mins" | "m" => Self::Microseconds(60 * SECOND_US),
            "hour" | "hours" | "hr" | "hrs" | "h" => Self::Microseconds(3600 * SECOND_US),
            "day" | "days" | "d" => Self::Microseconds(DAY_US),
            "week" | "weeks" | "w" => Self::Microseconds(WEEK_US),
            "month" | "months" | "mon" => Self::Months(1),
            "quarter" | "quarters" => Self::Months(3),
            "year" | "years" | "yr" | "y" => Self::Months(12),
            "decade" | "decades" => Self::Months(120),
            "century" | "centuries" => Self::Months(1200),
            "isoyear" => Self::IsoYear,
            _ => return exec_err!("'{unit}' is no unit of time: write one such as 'minute', 'day' or 'month'"),
        })
    }

    fn of_width(width: IntervalMonthDayNano) -> Result<Self> {
        let length = i64::from(width.days).checked_mul(DAY_US).and_then(|it| it.checked_add(width.nanoseconds / 1000));
        match (width.months, length) {
            (0, Some(length @ 1..)) => Ok(Self::Microseconds(length)),
            (months @ 1.., Some(0)) => Ok(Self::Months(months.into())),
            _ => exec_err!("the width must be above zero, and cannot mix months with days or less"),
        }
    }

    fn is_below_a_day(self) -> bool {
        matches!(self, Self::Microseconds(length) if length < DAY_US)
    }

    /// The last line of the grid through `origin` that is not after `time`.
    fn floor(self, time: i64, origin: i64) -> Result<i64> {
        match self {
            Self::Microseconds(length) => {
                let past = time.checked_sub(origin).map(|since| since.rem_euclid(length));
                past.and_then(|past| time.checked_sub(past)).ok_or_else(clock::out_of_range)
            }
            Self::Months(months) => {
                let since = (clock::month_of(time)? - clock::month_of(origin)?).div_euclid(months) * months;
                let line = clock::add_months(origin, since)?;
                if line <= time { Ok(line) } else { clock::add_months(origin, since - months) }
            }
            Self::IsoYear => {
                let year = clock::calendar(time)?.iso_week().year();
                let january_4th = clock::start_of_month(i64::from(year) * 12)? + 3 * DAY_US;
                Self::Microseconds(WEEK_US).floor(january_4th, MONDAY_US)
            }
        }
    }

    /// Weeks start on Monday, and months on the first.
    fn origin(self) -> i64 {
        if matches!(self, Self::Months(_)) { MONDAY_US - 2 * DAY_US } else { MONDAY_US }
    }

    /// Where the step that holds `instant` began, by the zone's calendar.
    fn floor_in(self, zone: Option<Tz>, instant: i64) -> Result<i64> {
        let reading = clock::reading(zone, instant)?;
        let start = self.floor(reading, self.origin())?;
        // The two passes of a repeated hour stay apart.
        if self.is_below_a_day() {
            Ok(instant - (reading - start))
        } else {
            clock::instant(zone, start, Repeated::Earlier)
        }
    }
}

/// The time and the step, if `expr` rounds a time down on a grid with its usual origin, which is a midnight.
pub fn rounding(expr: &Expr) -> Option<(&Expr, Step)> {
    let Expr::ScalarFunction(call) = expr else { return None };
    let [width, time] = &call.args[..] else { return None };
    let step = match (call.name(), width.as_literal()?) {
        ("date_trunc" | "datetrunc", unit) => Step::of_unit(unit.try_as_str()??),
        ("date_bin" | "time_bucket", ScalarValue::IntervalMonthDayNano(width)) => Step::of_width((*width)?),
        _ => return None,
    };
    Some((time, step.ok()?))
}

/// Whether `expr` rounds a time down to a whole number of minutes.
pub fn is_whole_minutes(expr: &Expr) -> bool {
    rounding(expr).is_some_and(|(_, step)| match step {
        Step::Microseconds(length) => length % (60 * SECOND_US) == 0,
        Step::Months(_) | Step::IsoYear => true,
    })
}

fn units(args: &Args) -> Result<Values<Step>> {
    args.parsed(0, |unit| match Step::of_unit(unit)? {
        step if args.data_type(1) == Some(&TIME) && !step.is_below_a_day() => exec_err!("a TIME has no '{unit}'"),
        step => Ok(step),
    })
}

fn truncate_types(args: &[DataType]) -> Types {
    let [unit, time] = args else { return None };
    Some((vec![as_text(unit)?, as_timestamp_or_time(time)?], as_timestamp_or_time(time)?))
}

fn truncate(args: &Args) -> Result<ArrayRef> {
    let (units, times, zone) = (units(args)?, args.times(1)?, args.zone_of(1)?);
    args.each_time(|row| Some(units.get(row)?.floor_in(zone, *times.get(row)?)))
}

/// DataFusion's own function, where it is right in any year. Shuffle keys are made with it, and its optimizer knows it.
pub fn plain_truncation(call: &ScalarFunction, schema: &DFSchema) -> Option<Expr> {
    let ("date_trunc" | "datetrunc", [unit, time]) = (call.name(), &call.args[..]) else { return None };
    let name = unit.as_literal()?.try_as_str()??.to_lowercase();
    let is_plain =
        ["second", "minute", "hour", "day"].contains(&name.as_str()) && time.get_type(schema).ok()? == TIMESTAMP;
    is_plain.then(|| date_trunc(unit.clone(), time.clone()))
}

fn difference_types(args: &[DataType]) -> Types {
    let [unit, start, end] = args else { return None };
    let (start, end) = (as_timestamp_or_time(start)?, as_timestamp_or_time(end)?);
    ((start == TIME) == (end == TIME)).then_some((vec![as_text(unit)?, start, end], DataType::Int64))
}

/// How many lines of the grid lie between two times. As in DuckDB, weeks are whole sevens of days.
fn difference(args: &Args) -> Result<ArrayRef> {
    let (units, starts, ends) = (units(args)?, args.times(1)?, args.times(2)?);
    let zone = args.zone_of(1)?.or(args.zone_of(2)?);
    let between = |unit: Step, start: i64, end: i64| {
        let place = |time| match unit {
            Step::Microseconds(length) if unit.is_below_a_day() => Ok(unit.floor_in(zone, time)?.div_euclid(length)),
            Step::Microseconds(_) => Ok(clock::reading(zone, time)?.div_euclid(DAY_US)),
            Step::Months(months) => Ok(clock::month_of(clock::reading(zone, time)?)?.div_euclid(months)),
            Step::IsoYear => clock::calendar(clock::reading(zone, time)?).map(|time| time.iso_week().year().into()),
        };
        let lines = place(end)?.checked_sub(place(start)?).ok_or_else(clock::out_of_range)?;
        Ok(if unit == Step::Microseconds(WEEK_US) { lines / 7 } else { lines })
    };
    let counts: Int64Array = args.each(|row| Some(between(*units.get(row)?, *starts.get(row)?, *ends.get(row)?)))?;
    Ok(Arc::new(counts))
}

fn bucket_types(args: &[DataType]) -> Types {
    let [width, time, rest @ ..] = args else { return None };
    let stays_a_date = *time == DataType::Date32 && !matches!(rest, [DataType::Timestamp(..)]);
    let time = if stays_a_date { time.clone() } else { as_timestamp_or_time(time)? };
    let third = match rest {
        [] => None,
        [third] if third.is_string() || *third == DataType::Date32 => Some(third.clone()),
        [third] => Some(as_interval(third).or_else(|| as_timestamp_or_time(third))?),
        _ => return None,
    };
    Some(([as_interval(width)?, time.clone()].into_iter().chain(third).collect(), time))
}

#[derive(Clone, Copy)]
enum Anchor {
    Origin(i64),
    Offset(IntervalMonthDayNano),
    Zone(Option<Tz>),
}

fn bucket(args: &Args) -> Result<ArrayRef> {
    let (widths, times) = (args.values::<IntervalMonthDayNanoType>(0)?, args.times(1)?);
    let origin_or_zone = |text: &str| match text::instant(text, None) {
        Some(origin) => Ok(Anchor::Origin(origin)),
        None => clock::zone(text).map(|zone| Anchor::Zone(Some(zone))),
    };
    let anchors = match args.data_type(2) {
        None => [Some(Anchor::Zone(args.zone_of(1)?))].into_iter().collect(),
        Some(&INTERVAL) => args.values::<IntervalMonthDayNanoType>(2)?.map(Anchor::Offset),
        Some(text) if text.is_string() => args.parsed(2, origin_or_zone)?,
        Some(_) => args.times(2)?.map(Anchor::Origin),
    };
    let start = |width: IntervalMonthDayNano, step: Step, time, anchor| match (anchor, step) {
        (Anchor::Origin(_) | Anchor::Offset(_), _) if !step.is_below_a_day() && has_own_zone(args) => ignores_zone(),
        (Anchor::Origin(origin), Step::Months(_)) => step.floor(time, clock::start_of_month(clock::month_of(origin)?)?),
        (Anchor::Origin(origin), _) => step.floor(time, origin),
        (Anchor::Offset(offset), _) => {
            let moved = clock::add(None, time, offset.checked_neg().ok_or_else(clock::out_of_range)?)?;
            clock::add(None, step.floor(moved, step.origin())?, offset)
        }
        (Anchor::Zone(zone), _) if width.nanoseconds == 0 => step.floor_in(zone, time),
        (Anchor::Zone(zone), _) => step.floor(time, clock::instant(zone, MONDAY_US, Repeated::Earlier)?),
    };
    let steps = widths.try_map(|width| Ok((width, Step::of_width(width)?)))?;
    args.each_time(|row| {
        let (width, step) = *steps.get(row)?;
        let start = start(width, step, *times.get(row)?, *anchors.get(row)?);
        // A time of day may fall into a bucket that began the day before.
        Some(start.map(|start| if args.result == TIME && start < 0 { start.rem_euclid(DAY_US) } else { start }))
    })
}

fn has_own_zone(args: &Args) -> bool {
    args.data_type(1).is_some_and(super::zones::has_own_zone)
}

fn ignores_zone<T>() -> Result<T> {
    exec_err!(
        "these days or months would not be those of the instant's zone: write time_bucket(width, instant), or take its \
         clock reading first, with AT TIME ZONE"
    )
}

fn bin_types(args: &[DataType]) -> Types {
    let ([width, time] | [width, time, _]) = args else { return None };
    let times: Option<Vec<_>> = args[1..].iter().map(as_timestamp_or_time).collect();
    Some(([vec![as_interval(width)?], times?].concat(), as_timestamp_or_time(time)?))
}

/// Without an origin, bins start with 1970. That was a Thursday, so bins of whole weeks start on a Monday instead.
fn bin(args: &Args) -> Result<ArrayRef> {
    let (steps, times) = (args.values::<IntervalMonthDayNanoType>(0)?.try_map(Step::of_width)?, args.times(1)?);
    let origins = args.data_type(2).map(|_| args.times(2)).transpose()?;
    args.each_time(|row| {
        let step = *steps.get(row)?;
        let origin = match (&origins, step) {
            // As in PostgreSQL, days from an origin have 24 hours each.
            (None, _) | (_, Step::Months(_)) if !step.is_below_a_day() && has_own_zone(args) => {
                return Some(ignores_zone());
            }
            (Some(origins), _) => *origins.get(row)?,
            (None, Step::Microseconds(length)) if length % WEEK_US == 0 => MONDAY_US,
            (None, _) => 0,
        };
        Some(step.floor(*times.get(row)?, origin))
    })
}

/// A cast to `TIMESTAMP(digits)`.
pub const ROUND: Kernel = Kernel {
    name: "#round_time",
    compute: |args| {
        let (times, digits) = (args.times(0)?, args.values::<arrow::datatypes::Int64Type>(1)?);
        args.each_time(|row| {
            let (time, unit) = (*times.get(row)?, 10_i64.pow(6 - *digits.get(row)?.min(&6) as u32));
            Some(Ok(time.saturating_add(time.signum() * (unit / 2)) / unit * unit))
        })
    },
    ..crate::sql::kernel::IDENTITY
};

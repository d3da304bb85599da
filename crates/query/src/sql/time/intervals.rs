//! Compares, scales and adds intervals.
//!
//! Arrow compares months, then days, then nanoseconds, so 36 hours would be shorter than a day.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array, IntervalMonthDayNanoArray};
use arrow::datatypes::{DataType, Float64Type, IntervalMonthDayNano, IntervalMonthDayNanoType};
use datafusion::common::{DFSchema, Result, ScalarValue, exec_err, plan_err};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator, binary_expr, lit};
use itertools::Itertools;

use super::clock::{self, DAY_US};
use super::{DURATION, INTERVAL, TIMESTAMP};
use crate::sql::kernel::{Args, Kernel, Types};
use crate::sql::planner::quoted;

/// As in DuckDB and PostgreSQL.
const MONTH_DAYS: i64 = 30;

pub const IN_DAYS: Kernel =
    Kernel { name: "in_days", takes: "an interval", types: |args| Some((args.to_vec(), INTERVAL)), compute: in_days };
/// For an aggregate that would give the days in place of the interval.
pub const IN_SURE_DAYS: Kernel = Kernel {
    name: "a percentile or DISTINCT aggregate",
    compute: |args| {
        if args.values::<IntervalMonthDayNanoType>(0)?.into_iter().flatten().any(|span| span.months != 0) {
            return exec_err!("an interval has months, which would become 30 days each: use epoch()");
        }
        in_days(args)
    },
    ..IN_DAYS
};
pub const LONGEST: Kernel = Kernel { name: "longest", compute: |args| extreme(args, -1), ..IN_DAYS };
pub const SHORTEST: Kernel = Kernel { name: "shortest", compute: |args| extreme(args, 1), ..IN_DAYS };
const LENGTH: Kernel = Kernel {
    name: "length_of",
    types: |args| Some((args.to_vec(), DURATION)),
    compute: |args| {
        let spans = args.values::<IntervalMonthDayNanoType>(0)?;
        args.each_time(|row| Some(length_us(spans.get(row)?).try_into().map_err(|_| clock::out_of_range())))
    },
    ..IN_DAYS
};
/// As in DuckDB and PostgreSQL, twelve months count as 365.25 days here.
const EPOCH: Kernel = Kernel {
    name: "epoch",
    types: |args| Some((args.to_vec(), DataType::Float64)),
    compute: |args| {
        let seconds =
            |span: &IntervalMonthDayNano| length_us(span) as f64 / 1e6 + f64::from(span.months / 12) * 5.25 * 86_400.0;
        let spans = args.values::<IntervalMonthDayNanoType>(0)?;
        Ok(Arc::new(args.each::<_, Float64Array>(|row| spans.get(row).map(seconds).map(Ok))?))
    },
    ..IN_DAYS
};
const SHIFT: Kernel = Kernel {
    name: "date_add",
    takes: "a timestamp and an interval",
    types: |args| Some((args.to_vec(), args.first()?.clone())),
    compute: shift,
};
pub const MULTIPLY: Kernel = Kernel {
    name: "interval multiplication",
    takes: "an interval and a number",
    types: scale_types,
    compute: |args| scale(args, false),
};
pub const DIVIDE: Kernel = Kernel { name: "interval division", compute: |args| scale(args, true), ..MULTIPLY };

/// Microseconds that are too many for Arrow's nanoseconds become days.
fn interval(months: i128, days: i128, microseconds: i128) -> Result<IntervalMonthDayNano> {
    let carried = if i64::try_from(microseconds * 1000).is_ok() { 0 } else { microseconds / i128::from(DAY_US) };
    let nanoseconds = ((microseconds - carried * i128::from(DAY_US)) * 1000) as i64;
    match (months.try_into(), (days + carried).try_into()) {
        (Ok(months), Ok(days)) => Ok(IntervalMonthDayNano::new(months, days, nanoseconds)),
        _ => exec_err!("an interval is too long"),
    }
}

fn each_interval(args: &Args, row: impl FnMut(usize) -> Option<Result<IntervalMonthDayNano>>) -> Result<ArrayRef> {
    Ok(Arc::new(args.each::<_, IntervalMonthDayNanoArray>(row)?))
}

/// An interval becomes whole days and less than a day more, so that Arrow compares it by its length. The difference of
/// two times becomes days and a rest of the same sign, as in DuckDB.
fn in_days(args: &Args) -> Result<ArrayRef> {
    if args.data_type(0) != Some(&INTERVAL) {
        let lengths = args.times(0)?;
        return each_interval(args, |row| {
            lengths.get(row).map(|length| interval(0, (length / DAY_US).into(), (length % DAY_US).into()))
        });
    }
    lengths_in_days(args.arrays[0].as_primitive())
}

pub fn lengths_in_days(spans: &IntervalMonthDayNanoArray) -> Result<ArrayRef> {
    let day = i128::from(DAY_US);
    let one = |span| interval(0, length_us(&span).div_euclid(day), length_us(&span).rem_euclid(day));
    Ok(Arc::new(spans.try_unary::<_, IntervalMonthDayNanoType, _>(one)?))
}

fn length_us(span: &IntervalMonthDayNano) -> i128 {
    let days = i64::from(span.months) * MONTH_DAYS + i64::from(span.days);
    i128::from(days) * i128::from(DAY_US) + i128::from(span.nanoseconds / 1000)
}

/// The argument whose length times `sign` is least. As in DuckDB, a month counts for a little more than 30 days.
fn extreme(args: &Args, sign: i128) -> Result<ArrayRef> {
    let all: Vec<_> =
        (0..args.arrays.len()).map(|index| args.values::<IntervalMonthDayNanoType>(index)).try_collect()?;
    each_interval(args, |row| {
        all.iter()
            .filter_map(|spans| spans.get(row))
            .min_by_key(|span| [length_us(span), span.months.into(), span.days.into()].map(|part| sign * part))
            .copied()
            .map(Ok)
    })
}

fn scale_types(args: &[DataType]) -> Types {
    let span = match args {
        [DataType::Duration(_), _] => DURATION,
        [DataType::Interval(_), _] => INTERVAL,
        _ => return None,
    };
    (args[1].is_numeric() || args[1].is_null()).then(|| (vec![span.clone(), DataType::Float64], span))
}

/// The fraction of a month goes to the days, and that of a day to the time, as in DuckDB and PostgreSQL.
fn scale(args: &Args, divides: bool) -> Result<ArrayRef> {
    let factors = args.values::<Float64Type>(1)?;
    let scaled = |count: i64, factor: f64| match if divides { count as f64 / factor } else { count as f64 * factor } {
        _ if divides && factor == 0.0 => exec_err!("division by zero"),
        result if result.abs() < 9e18 => Ok(result),
        _ => exec_err!("an interval is too long"),
    };
    // A float has too few digits for the microseconds of centuries.
    let length = |count: i64, factor: f64, extra: f64| {
        let rounded = (scaled(count, factor)? + extra).round_ties_even() as i64;
        let is_exact = !divides && factor.fract() == 0.0;
        Ok(count.checked_mul(factor as i64).filter(|_| is_exact).unwrap_or(rounded))
    };
    if args.result == DURATION {
        let lengths = args.times(0)?;
        return args.each_time(|row| Some(length(*lengths.get(row)?, *factors.get(row)?, 0.0)));
    }
    let one = |span: IntervalMonthDayNano, factor| {
        let to_millionths = |value: f64| (value * 1e6).round_ties_even() / 1e6;
        let (months, days) = (scaled(span.months.into(), factor)?, scaled(span.days.into(), factor)?);
        let more_days = to_millionths(months.fract() * MONTH_DAYS as f64);
        let seconds = to_millionths((days.fract() + more_days.fract()) * 86_400.0);
        let days = days.trunc() + more_days.trunc() + (seconds / 86_400.0).trunc();
        interval(
            months as i128,
            days as i128,
            length(span.nanoseconds / 1000, factor, seconds % 86_400.0 * 1e6)?.into(),
        )
    };
    let spans = args.values::<IntervalMonthDayNanoType>(0)?;
    each_interval(args, |row| Some(one(*spans.get(row)?, *factors.get(row)?)))
}

fn shift(args: &Args) -> Result<ArrayRef> {
    let (times, spans, zone) = (args.times(0)?, args.values::<IntervalMonthDayNanoType>(1)?, args.zone_of(0)?);
    args.each_time(|row| Some(clock::add(zone, *times.get(row)?, *spans.get(row)?)))
}

/// Rewrites the top of `expr`, whose operands must have been given their types.
pub fn rewrite(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    match expr {
        // Arrow's cast counts nanoseconds, which end at 292 years.
        Expr::Cast(cast) if *cast.field.data_type() == INTERVAL && has_type(&cast.expr, &DURATION, schema) => {
            Ok(IN_DAYS.call(vec![*cast.expr]))
        }
        Expr::BinaryExpr(sum) if matches!(sum.op, Operator::Plus | Operator::Minus) => Ok(shifted(sum, schema)),
        Expr::Cast(cast) if *cast.field.data_type() == DURATION && has_type(&cast.expr, &INTERVAL, schema) => {
            Ok(LENGTH.call(vec![*cast.expr]))
        }
        Expr::ScalarFunction(mut call) if call.name() == "date_part" => {
            check_part(&call.args, schema)?;
            let is_epoch = quoted(&call.args[0]).is_some_and(|part| part.eq_ignore_ascii_case("epoch"));
            if is_epoch && has_type(&call.args[1], &INTERVAL, schema) {
                return Ok(EPOCH.call(call.args.split_off(1)));
            }
            Ok(Expr::ScalarFunction(call))
        }
        other => Ok(other),
    }
}

fn has_type(expr: &Expr, data_type: &DataType, schema: &DFSchema) -> bool {
    expr.get_type(schema).is_ok_and(|found| found == *data_type)
}

/// For the minutes of 90 minutes, Arrow gives 90 and DuckDB 30.
fn check_part(args: &[Expr], schema: &DFSchema) -> Result<()> {
    let part = args[0].as_literal().and_then(|part| part.try_as_str().flatten());
    let is_whole = part.is_some_and(|part| ["epoch", "day"].contains(&part.to_lowercase().as_str()));
    if !is_whole && matches!(args[1].get_type(schema), Ok(DataType::Duration(_))) {
        return plan_err!(
            "this part of a difference of times means different things in different dialects: use epoch() or date_diff()"
        );
    }
    Ok(())
}

fn shifted(sum: BinaryExpr, schema: &DFSchema) -> Expr {
    let (time, span) =
        if has_type(&sum.left, &INTERVAL, schema) { (&sum.right, &sum.left) } else { (&sum.left, &sum.right) };
    match (time.get_type(schema), span.as_literal()) {
        // Without months or a zone, a time moves by a fixed length. Arrow would go through the calendar for every row.
        (Ok(TIMESTAMP), Some(ScalarValue::IntervalMonthDayNano(Some(span))))
            // A longer one could leave the calendar, which must still fail.
            if span.months == 0 && span.days.unsigned_abs() < 100_000 && span.nanoseconds % 1_000 == 0 =>
        {
            let length = i64::from(span.days) * DAY_US + span.nanoseconds / 1_000;
            binary_expr(*time.clone(), sum.op, lit(ScalarValue::DurationMicrosecond(Some(length))))
        }
        // Arrow fails where the clocks skipped or repeated the time of day.
        (Ok(DataType::Timestamp(arrow::datatypes::TimeUnit::Microsecond, Some(_))), _) if has_type(span, &INTERVAL, schema) => {
            let span = if sum.op == Operator::Minus { Expr::Negative(span.clone()) } else { *span.clone() };
            SHIFT.call(vec![*time.clone(), span])
        }
        _ => Expr::BinaryExpr(sum),
    }
}

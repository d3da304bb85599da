//! `AT TIME ZONE`, which turns a clock reading into an instant, and an instant into a clock reading.

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, TimeUnit, TimestampMicrosecondType};
use datafusion::common::utils::{base_type, list_ndims};
use datafusion::common::{DFSchema, Result, ScalarValue, exec_err, plan_err};
use datafusion::logical_expr::planner::RawScalarExpr;
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, LogicalPlan, Operator, TryCast, cast, lit};
use itertools::Itertools;
use xorcast_model::engine::{ColumnNote, NO_ZONE};

use super::clock::{self, Repeated};
use super::text::{self, names_a_zone, read_all};
use super::{INTERVAL, TIMESTAMP, as_text, as_timestamp, timestamp_in_utc};
use crate::rewrite::{aliased, columns, project};
use crate::sql::kernel::{Args, IDENTITY, Kernel, Types, Values};
use crate::sql::names::NAMED;
use crate::sql::planner::quoted;

/// They read the calendar or the clock of their argument's zone.
const READ_CLOCKS: [&str; 14] = [
    "date_part",
    "date_trunc",
    "datetrunc",
    "date_diff",
    "datediff",
    "date_bin",
    "time_bucket",
    "strftime",
    "to_char",
    "date_format",
    "to_date",
    "to_time",
    "to_local_time",
    "generate_series",
];

/// With a zone in quotes, which the type of an instant remembers.
pub const TIMEZONE: Kernel = Kernel { name: "timezone", takes: "a zone's name and a timestamp", types, compute };
/// With a zone that may differ from row to row. Its instants have no one zone.
pub const AT_ZONE: Kernel = Kernel {
    name: "at_time_zone",
    types: |args| types(args).map(|(args, result)| (args, if result == TIMESTAMP { result } else { in_no_zone() })),
    ..TIMEZONE
};

/// It stands around a cast to `TIMESTAMPTZ`, which the planner has no other way to see.
pub const TO_INSTANT: Kernel = Kernel { name: "#to_instant", ..IDENTITY };

/// The call, if it would otherwise forget its argument's zone or the one that it names.
pub fn kept_by(call: &RawScalarExpr, schema: &DFSchema) -> Result<Option<Expr>> {
    let whole = || call.func.call(call.args.clone());
    Ok(match (call.func.name(), &call.args[..]) {
        (name, [value]) if name == TO_INSTANT.name => Some(without_idle_cast(value.clone(), schema)),
        (name, [time]) if name.starts_with("to_timestamp") => {
            time.get_type(schema).ok().filter(has_own_zone).map(|own| cast(whole(), own))
        }
        ("time_bucket", [width, time, zone]) if zone.get_type(schema).is_ok_and(|it| it.is_string()) => {
            let names_an_origin = quoted(zone).is_some_and(|it| text::instant(it, None).is_some());
            let name = quoted(zone).map_or(Ok(NO_ZONE), |it| clock::zone(it).map(|_| it));
            if names_an_origin
                || time.get_type(schema).is_ok_and(|it| it.is_temporal() && as_timestamp(&it) != Some(it))
            {
                return Ok(None);
            }
            // As a plain time it does not ask for a zone of its own.
            let width = if width.get_type(schema)?.is_string() { cast(width.clone(), INTERVAL) } else { width.clone() };
            let buckets = call.func.call(vec![width, cast(time.clone(), TIMESTAMP), zone.clone()]);
            Some(cast(buckets, DataType::Timestamp(TimeUnit::Microsecond, Some(name?.into()))))
        }
        _ => None,
    })
}

fn without_idle_cast(mut value: Expr, schema: &DFSchema) -> Expr {
    match &mut value {
        Expr::ScalarFunction(mark) if mark.name() == NAMED.name => {
            mark.args[0] = without_idle_cast(std::mem::take(&mut mark.args[0]), schema);
        }
        Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field }) => {
            let is_idle =
                |from: DataType| has_own_zone(&base_type(&from)) && list_ndims(&from) == list_ndims(field.data_type());
            if expr.get_type(schema).is_ok_and(is_idle) {
                return std::mem::take(expr);
            }
        }
        _ => {}
    }
    value
}

/// A date's start in the zone of an instant. If that has none, [`check`] refuses the cast.
pub fn midnight(date: Expr, instant: &DataType) -> Expr {
    match instant {
        DataType::Timestamp(_, Some(zone)) if &**zone != NO_ZONE => TIMEZONE.call(vec![lit(&**zone), date]),
        _ => cast(cast(date, DataType::Date32), in_no_zone()),
    }
}

pub fn has_own_zone(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Timestamp(_, Some(zone)) if !matches!(&**zone, "UTC" | "+00:00"))
}

/// Results are stored in UTC.
pub fn note(data_type: &DataType) -> Option<ColumnNote> {
    let DataType::Timestamp(_, Some(zone)) = data_type else { return None };
    has_own_zone(data_type).then(|| ColumnNote::Zone(zone.to_string()))
}

fn types(args: &[DataType]) -> Types {
    let [zone, time] = args else { return None };
    let read = as_timestamp(time)?;
    let result = if read == TIMESTAMP { timestamp_in_utc() } else { TIMESTAMP };
    Some((vec![as_text(zone)?, if time.is_string() { DataType::Utf8 } else { read }], result))
}

/// Text in quotes that has an offset is an instant, and no clock reading.
pub fn with_quoted_instant(mut args: Vec<Expr>) -> Vec<Expr> {
    if let [_, time] = &mut args[..]
        && quoted(time).is_some_and(names_a_zone)
    {
        *time = cast(std::mem::take(time), timestamp_in_utc());
    }
    args
}

/// Other text is taken for clock readings before its values are known.
fn times(args: &Args) -> Result<Values<i64>> {
    let Some(readings) = read_all(&args.arrays[1], &TIMESTAMP, false) else { return args.times(1) };
    if let Some(text) = args.texts(1).into_iter().flatten().find(|text| names_a_zone(text)) {
        return exec_err!("'{text}' has a zone of its own: cast it to TIMESTAMPTZ first");
    }
    Ok(readings?.as_primitive::<TimestampMicrosecondType>().iter().collect())
}

fn compute(args: &Args) -> Result<ArrayRef> {
    let (zones, times, gives_readings) = (args.parsed(0, clock::zone)?, times(args)?, args.result == TIMESTAMP);
    args.each_time(|row| {
        let (zone, time) = (Some(*zones.get(row)?), *times.get(row)?);
        Some(if gives_readings { clock::reading(zone, time) } else { clock::instant(zone, time, Repeated::Later) })
    })
}

fn in_no_zone() -> DataType {
    DataType::Timestamp(TimeUnit::Microsecond, Some(NO_ZONE.into()))
}

pub fn is_instant(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Timestamp(_, Some(_)))
}

/// The type for timestamps of these types in one column, if their zones differ.
pub fn of_mixture(types: &[DataType]) -> Option<DataType> {
    let mut zones = types.iter().filter_map(|it| match it {
        DataType::Timestamp(_, zone) => Some(zone.as_deref().filter(|zone| !matches!(*zone, "UTC" | "+00:00"))),
        _ => None,
    });
    (!zones.all_equal()).then(in_no_zone)
}

/// Refuses the top of `expr`, if it needs the zone of an instant that has none.
pub fn check(expr: &Expr, schema: &DFSchema) -> Result<()> {
    let has_none = |expr: &Expr| expr.get_type(schema).is_ok_and(|it| it == in_no_zone());
    let moves_days = |span: &Expr| match span.as_literal() {
        Some(ScalarValue::IntervalMonthDayNano(Some(span))) => span.months != 0 || span.days != 0,
        _ => span.get_type(schema).is_ok_and(|it| it == INTERVAL),
    };
    let needs_zone = match expr {
        Expr::ScalarFunction(call) if READ_CLOCKS.contains(&call.name()) || call.name() == "range" => {
            let is_epoch = call.args.first().and_then(quoted).is_some_and(|part| part.eq_ignore_ascii_case("epoch"));
            !is_epoch && call.args.iter().any(has_none)
        }
        Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field }) => match field.data_type() {
            DataType::Date32 | DataType::Time32(_) | DataType::Time64(_) => has_none(expr),
            to if *to == in_no_zone() => {
                let is_reading = expr.get_type(schema).is_ok_and(|from| from.is_string() || from == DataType::Date32);
                is_reading && !quoted(expr).is_some_and(names_a_zone)
            }
            _ => false,
        },
        Expr::BinaryExpr(sum) if matches!(sum.op, Operator::Plus | Operator::Minus) => {
            (moves_days(&sum.right) && has_none(&sum.left)) || (has_none(&sum.right) && moves_days(&sum.left))
        }
        _ => false,
    };
    if needs_zone {
        return plan_err!(
            "this needs the zone of an instant whose zone differs from row to row, or from result to result: \
             take its clock reading first, with AT TIME ZONE"
        );
    }
    Ok(())
}

/// Readers of the output are given a zone that they know.
pub fn in_output(plan: LogicalPlan) -> Result<LogicalPlan> {
    let schema = plan.schema().clone();
    let has_none = schema.fields().iter().map(|field| *field.data_type() == in_no_zone()).collect_vec();
    if !has_none.contains(&true) {
        return Ok(plan);
    }
    let in_utc = |(column, has_none)| if has_none { cast(column, timestamp_in_utc()) } else { column };
    project(plan, aliased(columns(&schema).into_iter().zip(has_none).map(in_utc).collect(), &schema))
}

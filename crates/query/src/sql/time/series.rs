//! `generate_series` and `range` as lists, whose bounds may differ from row to row.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, ListArray};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{DataType, Field, Int64Type, IntervalMonthDayNanoType};
use datafusion::common::{Result, exec_err, resources_err};

use super::{TIMESTAMP, as_interval, as_timestamp, clock, of_type, timestamp_in_utc, zones};
use crate::sql::kernel::{Args, Kernel, Types, Values};

const SERIES_ROWS_MAX: usize = 10_000_000;
/// For the series of one batch together.
const BATCH_ROWS_MAX: usize = SERIES_ROWS_MAX;

const SERIES: Kernel = Kernel {
    name: "generate_series",
    takes: "up to three integers, or two times and an interval",
    types,
    compute: |args| compute(args, true),
};
pub const KERNELS: [Kernel; 2] = [SERIES, Kernel { name: "range", compute: |args| compute(args, false), ..SERIES }];

fn types(args: &[DataType]) -> Types {
    let args = match args {
        [_] | [_, _] | [_, _, _] if args.iter().all(|arg| arg.is_integer() || arg.is_null()) => {
            vec![DataType::Int64; args.len()]
        }
        [start, end, step] => {
            let start = as_timestamp(start)?;
            let start = if start == TIMESTAMP && zones::is_instant(end) { timestamp_in_utc() } else { start };
            vec![start, as_timestamp(end)?, as_interval(step)?]
        }
        _ => return None,
    };
    let result = DataType::new_list(args[0].clone(), true);
    Some((args, result))
}

fn compute(args: &Args, has_end: bool) -> Result<ArrayRef> {
    if args.data_type(0) != Some(&DataType::Int64) {
        let (steps, zone) = (args.values::<IntervalMonthDayNanoType>(2)?, args.zone_of(0)?);
        let steps = steps.try_map(|step| {
            let signs = [step.months.into(), step.days.into(), step.nanoseconds / 1000].map(i64::signum);
            let is_mixed = signs.contains(&1) && signs.contains(&-1);
            Ok((step, if is_mixed { 0 } else { signs.iter().sum() }))
        })?;
        let next = |time, step| clock::add(zone, time, step).ok();
        return lists(args, [args.times(0)?, args.times(1)?], &steps, next, has_end);
    }
    let (number, constant) = (|index| args.values::<Int64Type>(index), |value| Values::from_iter([Some(value)]));
    let (bounds, steps) = match args.arrays.len() {
        1 => ([constant(0), number(0)?], constant(1)),
        2 => ([number(0)?, number(1)?], constant(1)),
        _ => ([number(0)?, number(1)?], number(2)?),
    };
    lists(args, bounds, &steps.map(|step| (step, step)), i64::checked_add, has_end)
}

/// Each step comes with a number that has its sign.
fn lists<Step: Copy>(
    args: &Args,
    [starts, ends]: [Values<i64>; 2],
    steps: &Values<(Step, i64)>,
    next: impl Fn(i64, Step) -> Option<i64>,
    has_end: bool,
) -> Result<ArrayRef> {
    let mut values = Vec::new();
    let lengths: Vec<Option<usize>> = args.each(|row| {
        let (start, end, (step, sign), before) = (*starts.get(row)?, *ends.get(row)?, *steps.get(row)?, values.len());
        if sign == 0 {
            return Some(exec_err!("the step must go either up or down"));
        }
        let is_inside = |value: &i64| end.cmp(value) == sign.cmp(&0) || (has_end && *value == end);
        let series = std::iter::successors(Some(start), |value| next(*value, step)).take_while(is_inside);
        values.extend(series.take(SERIES_ROWS_MAX + 1));
        Some(match values.len() - before {
            length if length > SERIES_ROWS_MAX => exec_err!("a series gave more than {SERIES_ROWS_MAX} rows"),
            _ if values.len() > BATCH_ROWS_MAX => resources_err!("one batch's series have over {BATCH_ROWS_MAX} rows"),
            length => Ok(length),
        })
    })?;
    let item = Arc::new(Field::new_list_field(args.arrays[0].data_type().clone(), true));
    let values = of_type(Int64Array::from(values), item.data_type())?;
    let offsets = OffsetBuffer::from_lengths(lengths.iter().map(|length| length.unwrap_or(0)));
    Ok(Arc::new(ListArray::try_new(item, offsets, values, Some(lengths.iter().map(Option::is_some).collect()))?))
}

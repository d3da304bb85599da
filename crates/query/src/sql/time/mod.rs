//! Dates, times and intervals. Every time counts microseconds, so the years 1 to 9999 fit.

mod clock;
pub mod dated;
pub mod end_of_day;
mod grid;
pub mod intervals;
pub mod microseconds;
mod patterns;
mod series;
mod text;
pub mod zones;

use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::compute::{cast, cast_with_options};
use arrow::datatypes::{DataType, Date32Type, Int64Type, IntervalUnit, TimeUnit};
use datafusion::common::Result;
use datafusion::common::format::DEFAULT_CAST_OPTIONS;
use datafusion::logical_expr::ScalarUDF;

use super::kernel::{Args, Kernel, Values};
use clock::DAY_US;
pub use grid::{ROUND, Step, is_whole_minutes, plain_truncation, rounding};
pub use patterns::with_our_parser;
pub use text::{is_time, read_all, read_interval};

pub use zones::{AT_ZONE, TIMEZONE};

pub const TIMESTAMP: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);
pub const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);
pub const TIME: DataType = DataType::Time64(TimeUnit::Microsecond);
/// The difference of two times.
pub const DURATION: DataType = DataType::Duration(TimeUnit::Microsecond);

/// They replace DataFusion's functions of the same names.
pub fn functions() -> impl Iterator<Item = ScalarUDF> {
    [&grid::KERNELS[..], &patterns::KERNELS, &series::KERNELS, &[TIMEZONE, AT_ZONE]]
        .concat()
        .into_iter()
        .map(Kernel::udf)
}

pub fn timestamp_in_utc() -> DataType {
    DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()))
}

/// The type in which a function reads an argument that should be a date or a timestamp.
fn as_timestamp(data_type: &DataType) -> Option<DataType> {
    match data_type {
        DataType::Timestamp(_, zone) => Some(DataType::Timestamp(TimeUnit::Microsecond, zone.clone())),
        DataType::Date32 | DataType::Date64 => Some(TIMESTAMP),
        other => as_text(other).map(|_| TIMESTAMP),
    }
}

fn as_timestamp_or_time(data_type: &DataType) -> Option<DataType> {
    if matches!(data_type, DataType::Time32(_) | DataType::Time64(_)) { Some(TIME) } else { as_timestamp(data_type) }
}

fn as_interval(data_type: &DataType) -> Option<DataType> {
    (matches!(data_type, DataType::Interval(_) | DataType::Duration(_)) || as_text(data_type).is_some())
        .then_some(INTERVAL)
}

fn as_text(data_type: &DataType) -> Option<DataType> {
    if data_type.is_null() { Some(DataType::Utf8) } else { data_type.is_string().then(|| data_type.clone()) }
}

impl Args {
    /// Microseconds since 1970, or for a TIME since midnight.
    pub fn times(&self, index: usize) -> Result<Values<i64>> {
        let array = &self.arrays[index];
        let in_us = as_timestamp_or_time(array.data_type()).unwrap_or(DURATION);
        let counts = cast(&cast_with_options(array, &in_us, &DEFAULT_CAST_OPTIONS)?, &DataType::Int64)?;
        Ok(counts.as_primitive::<Int64Type>().iter().collect())
    }

    /// The zone that an argument's type names.
    fn zone_of(&self, index: usize) -> Result<Option<Tz>> {
        zone_in(self.arrays[index].data_type())
    }

    fn each_time(&self, row: impl FnMut(usize) -> Option<Result<i64>>) -> Result<ArrayRef> {
        of_type(self.each(row)?, &self.result)
    }
}

fn zone_in(data_type: &DataType) -> Result<Option<Tz>> {
    if let DataType::Timestamp(_, Some(zone)) = data_type { clock::zone(zone).map(Some) } else { Ok(None) }
}

fn of_type(microseconds: Int64Array, data_type: &DataType) -> Result<ArrayRef> {
    Ok(match data_type {
        DataType::Date32 => Arc::new(microseconds.unary::<_, Date32Type>(|time| time.div_euclid(DAY_US) as i32)),
        _ => cast(&microseconds, data_type)?,
    })
}

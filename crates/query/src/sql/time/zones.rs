//! `AT TIME ZONE`, which turns a clock reading into an instant, and an instant into a clock reading.

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use datafusion::common::Result;

use super::clock::{self, Repeated};
use super::{TIMESTAMP, as_text, as_timestamp, timestamp_in_utc};
use crate::sql::kernel::{Args, Kernel, Types};

/// With a zone in quotes, which the type of an instant remembers.
pub const TIMEZONE: Kernel = Kernel { name: "timezone", takes: "a zone's name and a timestamp", types, compute };
/// With a zone that may differ from row to row. Its instants are in UTC.
pub const AT_ZONE: Kernel = Kernel { name: "at_time_zone", ..TIMEZONE };

fn types(args: &[DataType]) -> Types {
    let [zone, time] = args else { return None };
    let time = as_timestamp(time)?;
    let result = if time == TIMESTAMP { timestamp_in_utc() } else { TIMESTAMP };
    Some((vec![as_text(zone)?, time], result))
}

fn compute(args: &Args) -> Result<ArrayRef> {
    let (zones, times, gives_readings) = (args.parsed(0, clock::zone)?, args.times(1)?, args.result == TIMESTAMP);
    args.each_time(|row| {
        let (zone, time) = (Some(*zones.get(row)?), *times.get(row)?);
        Some(if gives_readings { clock::reading(zone, time) } else { clock::instant(zone, time, Repeated::Later) })
    })
}

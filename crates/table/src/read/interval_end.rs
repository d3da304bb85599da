//! Turns the times that end intervals into their starts.

use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{Array, ArrayRef, AsArray, TimestampMicrosecondArray};
use arrow::datatypes::TimestampMicrosecondType;
use chrono::{Offset, TimeZone};

use super::column::BadCell;
use super::local_time::clock;
use super::time;
use crate::{DAY_US, SECOND_US, Table};

/// A change of the clocks takes out or repeats whole intervals up to this long. It stretches or shrinks a longer one.
const CLOCK_CHANGE_US: i64 = 3_600 * SECOND_US;

pub struct IntervalEnd {
    pub column: usize,
    length_us: i64,
    zone: Option<Tz>,
}

impl IntervalEnd {
    pub fn new(table: &Table) -> Option<Self> {
        let length_us = i64::from(table.options.interval_end_s?) * SECOND_US;
        let zone = table.options.time_zone.filter(|_| length_us > CLOCK_CHANGE_US);
        Some(Self { column: table.time_column()?, length_us, zone })
    }

    /// `was_local` says which times the file gave without an offset.
    pub fn starts(&self, ends: &ArrayRef, was_local: &[bool]) -> Result<ArrayRef, BadCell> {
        let start = |(row, end_us): (usize, Option<i64>)| {
            let too_early = |_| BadCell { row, problem: "its interval starts before the year 1".into() };
            let start = |end_us| {
                let start_us = time::in_range(end_us - self.length_us)?;
                let on_clock = |zone| self.start_on_clock(zone, end_us, was_local.get(row) == Some(&true));
                time::in_range(self.zone.and_then(on_clock).unwrap_or(start_us))
            };
            end_us.map(start).transpose().map_err(too_early)
        };
        let starts = ends.as_primitive::<TimestampMicrosecondType>().iter().enumerate().map(start);
        Ok(Arc::new(starts.collect::<Result<TimestampMicrosecondArray, _>>()?.with_data_type(ends.data_type().clone())))
    }

    /// For an interval that spans a change, and follows the local clock: a day is then 23 or 25 hours long.
    fn start_on_clock(&self, zone: Tz, end_us: i64, was_local: bool) -> Option<i64> {
        let offset_us =
            |at_us| i64::from(zone.offset_from_utc_datetime(&clock(at_us)).fix().local_minus_utc()) * SECOND_US;
        let start_us = end_us - self.length_us;
        let is_on_grid = |at_us: i64| {
            [at_us - 1, at_us].into_iter().any(|it| (at_us + offset_us(it)) % self.length_us.min(DAY_US) == 0)
        };
        // The change may also lie between the two candidates for the start.
        let shift_us = offset_us(end_us - 1) - offset_us(start_us - CLOCK_CHANGE_US);
        let follows_clock = is_on_grid(end_us) || (was_local && self.length_us % DAY_US == 0);
        if shift_us == 0 || !follows_clock || is_on_grid(start_us) {
            return None;
        }
        let on_clock = zone.from_local_datetime(&clock(start_us + offset_us(end_us - 1))).earliest();
        Some(on_clock.map_or(start_us + shift_us, |it| it.timestamp_micros()))
    }
}

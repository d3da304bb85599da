//! Turns the times that end intervals into their starts.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{Array, ArrayRef, AsArray, TimestampMicrosecondArray};
use arrow::datatypes::TimestampMicrosecondType;
use chrono::{Offset, TimeZone};
use itertools::Itertools;

use super::column::BadCell;
use super::local_time::clock;
use super::time;
use crate::limits::REPEATED_HOUR_ENTRIES_MAX;
use crate::{DAY_US, SECOND_US, Table};

/// A change of the clocks takes out or repeats whole intervals up to this long. It stretches or shrinks a longer one.
const CLOCK_CHANGE_US: i64 = 3_600 * SECOND_US;

pub struct IntervalEnd {
    pub column: usize,
    length_us: i64,
    zone: Option<Tz>,
    is_any_batch: bool,
    /// The file's ends so far at which an interval that spans a change could start.
    ends_before_change: BTreeSet<i64>,
}

impl IntervalEnd {
    pub fn new(table: &Table) -> Option<Self> {
        let length_us = i64::from(table.options.interval_end_s?) * SECOND_US;
        let zone = table.options.time_zone.filter(|_| length_us > CLOCK_CHANGE_US);
        Some(Self {
            column: table.time_column()?,
            length_us,
            zone,
            is_any_batch: table.options.is_any_batch,
            ends_before_change: BTreeSet::new(),
        })
    }

    /// `was_local` says which times the file gave without an offset.
    pub fn starts(&mut self, ends: &ArrayRef, was_local: &[bool]) -> Result<ArrayRef, BadCell> {
        if let Some(zone) = self.zone {
            let ends = ends.as_primitive::<TimestampMicrosecondType>().iter().flatten().dedup();
            let later = |end_us: i64| time::in_range(end_us + self.length_us + CLOCK_CHANGE_US).unwrap_or(end_us);
            let before_change = ends.filter(|&it| offset_us(zone, it - CLOCK_CHANGE_US) != offset_us(zone, later(it)));
            let room = REPEATED_HOUR_ENTRIES_MAX - self.ends_before_change.len();
            self.ends_before_change.extend(before_change.take(room));
        }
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
        let start_us = end_us - self.length_us;
        let grid_us = self.length_us.min(DAY_US);
        // At the very change, either clock may have stamped it.
        let offset_on_grid = |at_us: i64| {
            [at_us - 1, at_us].into_iter().map(|it| offset_us(zone, it)).find(|offset| (at_us + offset) % grid_us == 0)
        };
        let end_offset_us = offset_on_grid(end_us).unwrap_or_else(|| offset_us(zone, end_us - 1));
        // The change may also lie between the two candidates for the start.
        let shift_us = end_offset_us - offset_us(zone, start_us - CLOCK_CHANGE_US);
        if shift_us == 0 || offset_on_grid(start_us).is_some() {
            return None;
        }
        let on_clock = zone.from_local_datetime(&clock(start_us + end_offset_us)).earliest();
        let on_clock_us = on_clock.map_or(start_us + shift_us, |it| it.timestamp_micros());
        let is_on_grid = offset_on_grid(end_us).is_some();
        let follows_clock = match [on_clock_us, start_us].map(|it| self.ends_before_change.contains(&it)) {
            _ if was_local => is_on_grid || self.length_us % DAY_US == 0,
            _ if self.is_any_batch => is_on_grid,
            // An instant does not say which clock its meter keeps, but the end of the interval before it does.
            [on_clock, fixed] if on_clock != fixed => on_clock && (is_on_grid || self.length_us % DAY_US == 0),
            _ => is_on_grid && end_us % grid_us != 0,
        };
        follows_clock.then_some(on_clock_us)
    }
}

fn offset_us(zone: Tz, at_us: i64) -> i64 {
    i64::from(zone.offset_from_utc_datetime(&clock(at_us)).fix().local_minus_utc()) * SECOND_US
}

//! Turns local times into instants, also on the nights when the clocks change.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{Array, ArrayRef, AsArray, TimestampMicrosecondArray};
use arrow::datatypes::{DataType, FieldRef, TimestampMicrosecondType};
use arrow::util::display::array_value_to_string;
use chrono::{DateTime, LocalResult, NaiveDateTime, Offset, TimeZone};
use itertools::Itertools;
use rustc_hash::FxBuildHasher;

use super::assemble::BadValue;
use super::column::{BadCell, Converted};
use super::one_pass::{Doubt, Evidence, OnePass, Series};
use super::spring_ends::{Readings, SpringEnds, Stamp};
use super::time;
use crate::definition::match_key;
use crate::limits::REPEATED_HOUR_ENTRIES_MAX;
use crate::options::{RepeatedHour, SkippedHour};
use crate::{DAY_US, SECOND_US, Table};

const OFFSETS_OR_SERIES: &str =
    "write UTC offsets in the file or, if these rows are of different meters, name their ID in series = ('meter_id')";

pub struct LocalTimes {
    zone: Tz,
    repeated_hour: Option<RepeatedHour>,
    skipped_hour: Option<SkippedHour>,
    /// The column that says when a row happened: the time column, or else the first TIMESTAMP.
    main_column: usize,
    /// The length of the intervals whose ends it marks.
    interval_us: Option<i64>,
    series_columns: Vec<usize>,
    /// What tells rows of one time apart, where a repeated hour is mapped one way.
    key_columns: Vec<usize>,
    /// Those of them that cannot be mere counts of rows.
    certain_series_columns: Vec<usize>,
    reading_columns: Vec<usize>,
    /// A zone's rules are slow to search, but neighbouring rows share a few times.
    recent: [Option<(i64, LocalResult<i64>)>; 64],
    /// The main column's last instant outside a repeated hour.
    previous_us: Option<i64>,
    /// Where a repeated hour is mapped one way, and the rows are readings.
    one_pass: Option<OnePass>,
    /// By column, night and series, where a repeated hour is read in order.
    passes: BTreeMap<(usize, i64, Series), Pass>,
    /// By series, its last instant shortly before or after a repeated hour that is read in order.
    last_beside: BTreeMap<Series, i64>,
    /// Where times mark ends, and the skipped hour is not shifted.
    pub spring_ends: Option<SpringEnds>,
    /// The integers that are taken for IDs, though neither the key nor `series` says so.
    assumed_id_columns: Vec<usize>,
    has_many_messages: bool,
}

/// How far a series has come through a repeated hour.
struct Pass {
    /// It is -1 if its newest rows come first. Its instants are multiplied by that, so they rise either way.
    direction: i64,
    clock_us: i64,
    instant_us: i64,
    change: Option<Change>,
    /// The longest time between two of its rows, from the last before the hour on, but for the change.
    step_us: Option<i64>,
    /// How many more of its steps are long than are short, with the one that leaves the hour.
    long_steps_ahead: i64,
    has_left: bool,
}

/// Where a series' clock went back.
#[derive(Clone, Copy)]
struct Change {
    /// The time between the rows on its two sides.
    gap_us: i64,
    length_us: i64,
}

struct Cell<'a> {
    arrays: &'a [ArrayRef],
    column: usize,
    row: usize,
    clock_us: i64,
}

impl LocalTimes {
    pub fn new(table: &Table) -> Option<Self> {
        let (schema, options) = (table.schema(), &table.options);
        let fields = schema.fields();
        let first_timestamp = fields.iter().position(|field| matches!(field.data_type(), DataType::Timestamp(..)));
        // Where a table has fractional numbers, those are its readings, and its integers are IDs and
        // revisions. A column that files may lack changes nothing about the others.
        let is_optional = |field: &FieldRef| options.optional.contains(&match_key(field.name()));
        let is_fraction = |field: &FieldRef| field.data_type().is_numeric() && !field.data_type().is_integer();
        let has_fractions = fields.iter().any(|it| is_fraction(it) && !is_optional(it));
        let is_id = |field: &FieldRef| field.data_type().is_integer() && has_fractions && !is_optional(field);
        let series_columns = fields.iter().positions(|field| match options.series.is_empty() {
            true => *field.data_type() == DataType::Utf8 || is_id(field),
            false => options.series.contains(&match_key(field.name())),
        });
        let series_columns = series_columns.collect_vec();
        let numeric_columns = fields.iter().positions(|field| field.data_type().is_numeric());
        // A register has each meter once, and any of its integers may be the ID.
        let is_register = options.is_lookup && options.series.is_empty();
        let is_key = |column: &usize| {
            series_columns.contains(column) || (is_register && fields[*column].data_type().is_integer())
        };
        let key_columns = (0..fields.len()).filter(is_key).collect_vec();
        let is_certain =
            |&column: &usize| is_register || !options.series.is_empty() || !fields[column].data_type().is_integer();
        let shifts = options.skipped_hour == Some(SkippedHour::Shift);
        let is_earlier = options.repeated_hour == Some(RepeatedHour::Earlier);
        let is_declared = |column: &usize| {
            !options.series.is_empty()
                || table.key().is_some_and(|it| it.columns.contains(column) || it.version == Some(*column))
        };
        let assumed =
            series_columns.iter().copied().filter(|it| fields[*it].data_type().is_integer() && !is_declared(it));
        Some(Self {
            assumed_id_columns: assumed.collect(),
            has_many_messages: options.has_many_messages,
            zone: options.time_zone?,
            repeated_hour: options.repeated_hour,
            skipped_hour: options.skipped_hour,
            main_column: table.time_column().or(first_timestamp)?,
            interval_us: options.interval_end_s.map(|seconds| i64::from(seconds) * SECOND_US),
            reading_columns: numeric_columns.filter(|column| !series_columns.contains(column)).collect(),
            certain_series_columns: key_columns.iter().copied().filter(is_certain).collect(),
            key_columns,
            series_columns,
            recent: [None; 64],
            previous_us: None,
            // A lookup table's rows are no series of readings, so none has a row to show its pass by.
            one_pass: options.maps_one_way().then(|| match options.is_single_pass || options.is_lookup {
                true => OnePass::new(is_earlier, Evidence::Declared),
                false if options.is_only_file => OnePass::new(is_earlier, Evidence::OnlyFile),
                false => OnePass::new(is_earlier, Evidence::Needed),
            }),
            passes: BTreeMap::new(),
            last_beside: BTreeMap::new(),
            spring_ends: (!shifts && options.interval_end_s.is_some()).then(SpringEnds::default),
        })
    }

    /// Gives the columns with instants in place of local times, and the rows to drop, in order.
    pub fn settle(&mut self, columns: Vec<Converted>) -> Result<(Vec<ArrayRef>, Vec<usize>), BadValue> {
        let arrays = columns.iter().map(|column| column.array.clone()).collect_vec();
        let (mut settled, mut dropped) = (arrays.clone(), Vec::new());
        for (column, Converted { array, is_local, .. }) in columns.iter().enumerate() {
            let Some(clocks) = array.as_primitive_opt::<TimestampMicrosecondType>() else { continue };
            let mut instants = clocks.values().to_vec();
            for row in (0..is_local.len()).filter(|&row| is_local[row] && clocks.is_valid(row)) {
                let cell = Cell { arrays: &arrays, column, row, clock_us: instants[row] };
                let bad = |problem| {
                    let problem = format!("\"{}\" {problem}", clock(cell.clock_us));
                    BadValue { column, cell: BadCell { row, problem } }
                };
                let instant = self.instant(&cell).map_err(bad)?;
                match instant {
                    Some(instant_us) => {
                        instants[row] = time::in_range(instant_us).map_err(|_| bad("is out of range".into()))?;
                    }
                    None => {
                        self.check_has_no_whole_reading(&cell).map_err(bad)?;
                        dropped.push(row);
                    }
                }
            }
            let instants = TimestampMicrosecondArray::new(instants.into(), clocks.nulls().cloned());
            settled[column] = Arc::new(instants.with_data_type(array.data_type().clone()));
        }
        Ok((settled, dropped))
    }

    /// Whether the row's time is in or at the edge of an hour that the clocks skipped.
    pub fn may_drop(&self, columns: &[Converted], row: usize) -> bool {
        let Converted { array, is_local, .. } = &columns[self.main_column];
        let clock_us = array.as_primitive::<TimestampMicrosecondType>().value(row);
        let is_skipped = |clock_us| self.zone.from_local_datetime(&clock(clock_us)).earliest().is_none();
        array.is_valid(row) && is_local.get(row) == Some(&true) && (is_skipped(clock_us) || is_skipped(clock_us - 1))
    }

    /// No other row can show whether a whole number is an ID or a reading.
    fn check_has_no_whole_reading(&self, filler: &Cell) -> Result<(), String> {
        let is_set = |&column: &usize| !matches!(&*filler.text(column), "" | "0");
        if self.skipped_hour == Some(SkippedHour::Filler) && self.assumed_id_columns.iter().any(is_set) {
            return Err(
                "looks like a filler for the hour that the clocks skipped, but has a whole number that may be a \
                        reading; name the columns that are IDs in series = ('meter_id'), or declare skipped_hour = \
                        'drop' or 'shift'"
                    .into(),
            );
        }
        Ok(())
    }

    /// A series that does not show which pass of a repeated hour its rows are in.
    pub fn unsettled(&self) -> Option<(usize, String)> {
        if let Some(one_pass) = &self.one_pass {
            let side = if one_pass.outward_us < 0 { "before" } else { "after" };
            let (clock_us, problem) = match one_pass.doubt()? {
                Doubt::BothPasses(clock_us) => (clock_us, twice()),
                Doubt::WhichPass(clock_us) => {
                    let problem = format!(
                        "its series has no row {side} that hour in this file, so it may be either pass; write UTC \
                         offsets in the file or, if the source records that hour only once, declare single_pass = \
                         true. If other columns than the meter's ID vary, name that ID in series = ('meter_id')"
                    );
                    (clock_us, problem)
                }
            };
            return Some((self.main_column, format!("\"{}\" {}", clock(clock_us), self.happened_twice(&problem))));
        }
        // Only the main column shows which way the rows go.
        let has_newest_first = self.passes.values().any(|pass| pass.direction < 0);
        if let Some(&(column, ..)) = self.passes.keys().find(|it| has_newest_first && it.0 != self.main_column) {
            return Some((column, self.happened_twice(&disorder())));
        }
        let (&(column, ..), pass) = self.passes.iter().find(|(_, pass)| !pass.shows_both())?;
        let problem = format!(
            "\"{}\" happened twice in {}, but its series has only one pass of that hour, or a long gap between the two, \
             so order cannot tell which; write UTC offsets in the file or, if other columns than the meter's ID vary, \
             name that ID in series = ('meter_id')",
            clock(pass.clock_us),
            self.zone
        );
        Some((column, problem))
    }

    /// `None` if the row is to be dropped.
    fn instant(&mut self, cell: &Cell) -> Result<Option<i64>, String> {
        let is_main = cell.column == self.main_column;
        let mut instants = self.instants(cell.clock_us);
        if let Some(interval_us) = self.interval_us.filter(|_| is_main) {
            // An interval that ends just as the clocks change may be stamped by the old clock or by the new.
            let by_old_clock = self.instants(cell.clock_us - 1).map(|instant_us| instant_us + 1);
            if self.spring_ends.is_some() && self.is_filler_end(cell, interval_us, by_old_clock, instants)? {
                return Ok(None);
            }
            instants = match (by_old_clock, instants) {
                (LocalResult::None, by_new_clock) => by_new_clock,
                (_, both @ LocalResult::Ambiguous(..)) if self.repeated_hour == Some(RepeatedHour::InOrder) => both,
                _ => by_old_clock,
            };
        }
        match instants {
            LocalResult::Single(instant_us) => {
                if is_main {
                    self.previous_us = Some(instant_us);
                    self.check_not_back_before(cell, instant_us)?;
                    self.note_if_anchor(cell, instant_us);
                    self.note_if_beside(cell, instant_us);
                }
                Ok(Some(instant_us))
            }
            LocalResult::Ambiguous(earlier_us, later_us) => self.repeated(cell, earlier_us, later_us).map(Some),
            LocalResult::None => self.skipped(cell),
        }
    }

    fn is_filler_end(
        &mut self,
        cell: &Cell,
        interval_us: i64,
        by_old_clock: LocalResult<i64>,
        by_new_clock: LocalResult<i64>,
    ) -> Result<bool, String> {
        let next_us = time::in_range(cell.clock_us + interval_us).unwrap_or(cell.clock_us);
        let (change_us, stamp) = match (by_old_clock, by_new_clock) {
            (LocalResult::Single(at_us), LocalResult::None) => (at_us, Stamp::OldClock(self.readings(cell))),
            (LocalResult::None, LocalResult::Single(at_us)) => (at_us, Stamp::NewClock(self.readings(cell))),
            (LocalResult::Single(_), _)
                if [next_us, next_us - 1].iter().any(|&it| self.instants(it) == LocalResult::None) =>
            {
                (self.by_old_clock(next_us), Stamp::Previous)
            }
            _ => return Ok(false),
        };
        let key = (change_us.div_euclid(DAY_US), cell.series(&self.series_columns));
        let is_reading = matches!(stamp, Stamp::OldClock(Readings::Real) | Stamp::NewClock(Readings::Real));
        let may_be_filler = self.skipped_hour.is_some();
        let Some(ends) = self.spring_ends.as_mut().filter(|_| is_reading || may_be_filler) else { return Ok(false) };
        let is_filler = ends.is_filler(key, stamp).ok_or_else(too_many)?;
        if is_reading && ends.has_two_readings(key) {
            return Err(format!(
                "ends the interval in which the clocks of {} went forward, and its series has a reading for that by \
                 both clocks; check time_zone, or {OFFSETS_OR_SERIES}",
                self.zone
            ));
        }
        Ok(is_filler)
    }

    fn readings(&self, cell: &Cell) -> Readings {
        let of = |&column: &usize| match cell.text(column).parse::<f64>() {
            Ok(value) if value != 0.0 => Readings::Real,
            Ok(_) => Readings::Zero,
            Err(_) => Readings::Empty,
        };
        self.reading_columns.iter().map(of).max().unwrap_or(Readings::Empty)
    }

    fn by_old_clock(&self, clock_us: i64) -> i64 {
        let offset_before = self.zone.offset_from_utc_datetime(&clock(clock_us - DAY_US)).fix();
        clock_us - i64::from(offset_before.local_minus_utc()) * SECOND_US
    }

    /// Notes a row within a day of a night when the clocks go back, since its side of that hour tells of the series' pass.
    fn note_if_anchor(&mut self, cell: &Cell, instant_us: i64) {
        let Some(outward_us) = self.one_pass.as_ref().map(|it| it.outward_us) else { return };
        for side_us in [outward_us, -outward_us] {
            let Ok(across) = time::in_range(cell.clock_us - side_us).map(|it| self.instants(it)) else { continue };
            let is_long_day =
                [across.earliest(), across.latest()].iter().flatten().any(|it| (it - instant_us).abs() > DAY_US);
            if let Some(one_pass) = self.one_pass.as_mut().filter(|_| is_long_day) {
                one_pass.add_anchor(cell.series(&self.series_columns), cell.clock_us, side_us);
            }
        }
    }

    /// A series leaves the hour on the other side than it has entered.
    fn check_not_back_before(&mut self, cell: &Cell, instant_us: i64) -> Result<(), String> {
        if self.passes.is_empty() {
            return Ok(());
        }
        match self.passes.get_mut(&(cell.column, night(cell.clock_us), cell.series(&self.series_columns))) {
            Some(pass) if instant_us * pass.direction < pass.instant_us => {
                Err(format!("follows the repeated hour, so {}", disorder()))
            }
            Some(pass) if !pass.has_left => {
                pass.long_steps_ahead += vote(instant_us * pass.direction - pass.instant_us);
                pass.has_left = true;
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn note_if_beside(&mut self, cell: &Cell, instant_us: i64) {
        const SOON_US: i64 = 3_600 * SECOND_US;
        if self.repeated_hour == Some(RepeatedHour::InOrder)
            && self.last_beside.len() < REPEATED_HOUR_ENTRIES_MAX
            && [SOON_US, -SOON_US, -SOON_US - 1]
                .iter()
                .any(|it| matches!(self.instants(cell.clock_us + it), LocalResult::Ambiguous(..)))
        {
            self.last_beside.insert(cell.series(&self.series_columns), instant_us);
        }
    }

    fn instants(&mut self, clock_us: i64) -> LocalResult<i64> {
        let slot = &mut self.recent[FxBuildHasher.hash_one(clock_us) as usize % 64];
        match *slot {
            Some((known_us, instants)) if known_us == clock_us => instants,
            _ => {
                let instants = self.zone.from_local_datetime(&clock(clock_us)).map(|it| it.timestamp_micros());
                slot.insert((clock_us, instants)).1
            }
        }
    }

    fn skipped(&self, cell: &Cell) -> Result<Option<i64>, String> {
        let cure = match self.skipped_hour {
            None => "declare skipped_hour = 'filler' if the file has rows without readings for that hour",
            Some(rule) if rule == SkippedHour::Shift || cell.column != self.main_column => {
                return Ok(Some(self.by_old_clock(cell.clock_us)));
            }
            Some(rule) if rule == SkippedHour::Drop || self.readings(cell) < Readings::Real => return Ok(None),
            Some(_) => "as this row has a reading, declare skipped_hour = 'drop' or 'shift'",
        };
        Err(format!("never happened in {}, as the clocks went forward; check time_zone or {cure}", self.zone))
    }

    fn repeated(&mut self, cell: &Cell, earlier_us: i64, later_us: i64) -> Result<i64, String> {
        let entries = self.one_pass.as_ref().map_or(self.passes.len(), OnePass::rows);
        let is_new = (self.one_pass.as_mut().filter(|_| cell.column == self.main_column)).is_none_or(|it| {
            it.add_row(cell.series(&self.key_columns), cell.series(&self.certain_series_columns), cell.clock_us)
        });
        let outcome = match self.repeated_hour.filter(|_| !self.has_many_messages) {
            None => {
                Err("write its UTC offset in the file, or declare repeated_hour = 'in_order' if the file has both \
                         passes in order, or 'earlier' or 'later' if it has only that one"
                    .into())
            }
            Some(_) if entries >= REPEATED_HOUR_ENTRIES_MAX => Err(too_many()),
            Some(RepeatedHour::InOrder) => self.in_order(cell, earlier_us, later_us),
            Some(_) if !is_new => Err(twice()),
            Some(RepeatedHour::Earlier) => Ok(earlier_us),
            Some(RepeatedHour::Later) => Ok(later_us),
        };
        outcome.map_err(|problem| self.happened_twice(&problem))
    }

    fn happened_twice(&self, problem: &str) -> String {
        format!("happened twice in {}, as the clocks went back; {problem}", self.zone)
    }

    /// Within each pass a series' clock only goes one way, so the one place where it does not is the change.
    fn in_order(&mut self, cell: &Cell, earlier_us: i64, later_us: i64) -> Result<i64, String> {
        let clock_us = cell.clock_us;
        let key = (cell.column, night(clock_us), cell.series(&self.series_columns));
        let Some(pass) = self.passes.get_mut(&key) else {
            let is_main = cell.column == self.main_column;
            let beside = self.last_beside.get(&key.2).filter(|&it| is_main && (it - earlier_us).abs() < DAY_US);
            let (direction, first_us) = if beside > Some(&later_us) { (-1, later_us) } else { (1, earlier_us) };
            if is_main && direction > 0 && self.previous_us > Some(later_us) {
                return Err(disorder());
            }
            let step_us = beside.map(|it| (first_us - it) * direction).filter(|&step_us| step_us > 0);
            let (instant_us, long_steps_ahead) = (first_us * direction, step_us.map_or(0, vote));
            let pass =
                Pass { direction, clock_us, instant_us, change: None, step_us, long_steps_ahead, has_left: false };
            self.passes.insert(key, pass);
            return Ok(first_us);
        };
        let (earlier_us, later_us) = if pass.direction > 0 { (earlier_us, later_us) } else { (-later_us, -earlier_us) };
        let instant_us = [earlier_us, later_us].into_iter().find(|&it| it > pass.instant_us).ok_or_else(disorder)?;
        let (has_gone_back, gap_us) = (instant_us == later_us, instant_us - pass.instant_us);
        if has_gone_back && pass.change.is_none() {
            pass.change = Some(Change { gap_us, length_us: later_us - earlier_us });
        } else {
            pass.step_us = pass.step_us.max(Some(gap_us));
            pass.long_steps_ahead += vote(gap_us);
        }
        *pass = Pass { clock_us, instant_us, ..*pass };
        Ok(instant_us * pass.direction)
    }
}

impl Pass {
    /// A row that is sent twice, or two that are swapped, would look like the change too. But they would leave a gap of
    /// about an hour in a series whose steps are much shorter.
    fn shows_both(&self) -> bool {
        let Some(Change { gap_us, length_us }) = self.change else { return false };
        let is_sparse = match self.step_us {
            Some(step_us) => gap_us <= step_us * 3 / 2 && self.long_steps_ahead > 0,
            // One time twice, and nothing else, is an hourly meter's only if it is on the hour.
            None if !self.has_left => gap_us < length_us || self.clock_us.rem_euclid(length_us) < 60 * SECOND_US,
            None => gap_us < length_us || self.long_steps_ahead > 0,
        };
        gap_us <= length_us / 2 || is_sparse
    }
}

/// No shorter step explains a gap of over half an hour.
fn vote(step_us: i64) -> i64 {
    if step_us > 1_200 * SECOND_US { 1 } else { -1 }
}

impl Cell<'_> {
    fn series(&self, columns: &[usize]) -> Series {
        let mut hasher = DefaultHasher::new();
        columns.iter().for_each(|&column| self.text(column).hash(&mut hasher));
        hasher.finish()
    }

    /// Another column's value in the same row, which is empty for NULL.
    fn text(&self, column: usize) -> String {
        array_value_to_string(&self.arrays[column], self.row).unwrap_or_default()
    }
}

/// Some zones repeat the hour around midnight, and none the one around noon.
fn night(clock_us: i64) -> i64 {
    (clock_us + DAY_US / 2).div_euclid(DAY_US)
}

fn disorder() -> String {
    format!("the rows of its series are not in order of time; {OFFSETS_OR_SERIES}")
}

fn too_many() -> String {
    format!("the file is over the limit of {REPEATED_HOUR_ENTRIES_MAX} such rows, so split it or write UTC offsets")
}

fn twice() -> String {
    format!(
        "the file has it twice, and both passes would get the same time; declare repeated_hour = 'in_order', \
         {OFFSETS_OR_SERIES}"
    )
}

pub fn clock(clock_us: i64) -> NaiveDateTime {
    DateTime::from_timestamp_micros(clock_us).expect("times are within a day of the years 1 to 9999").naive_utc()
}

//! A whole number beside fractions may be an ID or a reading. A row that has one is a filler only if the file shows which.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;

use super::one_pass::Series;
use crate::limits::REPEATED_HOUR_ENTRIES_MAX;

pub const DOUBT: &str = "looks like a filler for the hour that the clocks skipped, but has a whole number that may be a \
                         reading; name the columns that are IDs in series = ('meter_id'), or declare skipped_hour = \
                         'drop' or 'shift'";

#[derive(Default)]
pub struct FillerNumbers {
    /// The integers that are taken for IDs, though neither the key nor `series` says so.
    pub columns: Vec<usize>,
    /// Some row has a fraction that is not zero, so the file's readings are there.
    pub has_seen_reading: bool,
    /// These have a row within an hour of the skipped one. A series includes the integers.
    beside: BTreeMap<Series, Neighbour>,
    /// With the clock of their first dropped row.
    dropped: BTreeMap<Series, i64>,
}

struct Neighbour {
    /// Its series without the integers.
    owner: Series,
    first_clock_us: i64,
    has_more_rows: bool,
}

impl FillerNumbers {
    pub fn new(columns: Vec<usize>) -> Option<Self> {
        (!columns.is_empty()).then(|| Self { columns, ..Self::default() })
    }

    pub fn note_beside(&mut self, series: Series, owner: Series, clock_us: i64) {
        if let Some(known) = self.beside.get_mut(&series) {
            known.has_more_rows = true;
        } else if self.beside.len() < REPEATED_HOUR_ENTRIES_MAX {
            self.beside.insert(series, Neighbour { owner, first_clock_us: clock_us, has_more_rows: false });
        }
    }

    /// `None` if the file has too many series.
    pub fn note_dropped(&mut self, series: Series, clock_us: i64) -> Option<()> {
        self.dropped.entry(series).or_insert(clock_us);
        (self.dropped.len() <= REPEATED_HOUR_ENTRIES_MAX).then_some(())
    }

    /// Once all is read: the clock of a dropped row whose numbers may be readings.
    pub fn doubt(&self) -> Option<i64> {
        let with_readings = self.owners_of_readings();
        let is_id = |series| self.beside.get(series).is_some_and(|it| !with_readings.contains(&it.owner));
        self.dropped.iter().find(|&(series, _)| !self.has_seen_reading || !is_id(series)).map(|it| *it.1)
    }

    /// Those that have a number which comes only once, and no two that tell rows of one time apart.
    fn owners_of_readings(&self) -> BTreeSet<Series> {
        let lone = self.beside.iter().filter(|(series, it)| !it.has_more_rows && !self.dropped.contains_key(series));
        let told_apart = self.beside.values().map(|it| (it.owner, it.first_clock_us)).duplicates();
        &BTreeSet::from_iter(lone.map(|(_, it)| it.owner)) - &told_apart.map(|it| it.0).collect()
    }
}

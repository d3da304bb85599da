//! A whole number beside fractions may be an ID or a reading. A row that has one is a filler only if the file shows which.

use std::collections::{BTreeMap, BTreeSet};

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
    beside: BTreeSet<Series>,
    /// With the clock of their first dropped row.
    dropped: BTreeMap<Series, i64>,
}

impl FillerNumbers {
    pub fn new(columns: Vec<usize>) -> Option<Self> {
        (!columns.is_empty()).then(|| Self { columns, ..Self::default() })
    }

    pub fn note_beside(&mut self, series: Series) {
        self.beside.extend((self.beside.len() < REPEATED_HOUR_ENTRIES_MAX).then_some(series));
    }

    /// `None` if the file has too many series.
    pub fn note_dropped(&mut self, series: Series, clock_us: i64) -> Option<()> {
        self.dropped.entry(series).or_insert(clock_us);
        (self.dropped.len() <= REPEATED_HOUR_ENTRIES_MAX).then_some(())
    }

    /// Once all is read: the clock of a dropped row whose numbers may be readings.
    pub fn doubt(&self) -> Option<i64> {
        self.dropped.iter().find(|(series, _)| !self.has_seen_reading || !self.beside.contains(series)).map(|it| *it.1)
    }
}

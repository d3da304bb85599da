//! `10:00-10:15` names an interval, but is also ISO 8601 for 10:00 at an offset of -10:15.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;

use super::column::{BadCell, Cells};
use super::rows::content;
use crate::excerpt;

const PROBLEM: &str = "may name an interval, and not an offset from UTC; write its start alone, or for an offset \
    declare a timestamp_format with %z";
/// The zones west of Greenwich that are or lately were off the hour: Newfoundland, Venezuela and the Marquesas.
const HALF_HOUR_OFFSETS: [u32; 4] = [2 * 60 + 30, 3 * 60 + 30, 4 * 60 + 30, 9 * 60 + 30];

/// In minutes of the day.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Label {
    start: u32,
    end: u32,
    /// A `T` joins it to its date, and ISO 8601 writes no interval so.
    is_iso: bool,
}

impl Label {
    fn of(cell: &[u8]) -> Option<Self> {
        let (before, [b'-', end @ ..]) = cell.split_last_chunk::<6>()? else { return None };
        let before = before.trim_ascii_end();
        let start = before.rsplit(|byte| b"Tt ".contains(byte)).next()?;
        let is_iso = matches!(before[..before.len() - start.len()], [.., b'T' | b't']);
        let minutes = |clock: &[u8]| {
            let (hour, minute) = str::from_utf8(clock).ok()?.split_once(':')?;
            Some(u32::from(hour.parse::<u8>().ok()?) * 60 + u32::from(minute.parse::<u8>().ok()?))
        };
        Some(Self { start: minutes(start)?, end: minutes(end)?, is_iso })
    }

    /// A meter's intervals cut the day evenly.
    fn is_usual_interval(&self) -> bool {
        const DAY: u32 = 24 * 60;
        let length = (self.end + DAY - self.start % DAY) % DAY;
        !self.is_iso && DAY.is_multiple_of(length) && self.start.is_multiple_of(length)
    }

    fn could_be_offset(&self) -> bool {
        (self.end.is_multiple_of(60) && self.end <= 12 * 60) || HALF_HOUR_OFFSETS.contains(&self.end)
    }
}

/// A column's cells that could be either.
#[derive(Clone, Default)]
pub struct Labels {
    /// With its row in its batch.
    first: Option<(usize, String)>,
    all: BTreeSet<Label>,
    /// Those of one batch, until its rows have been compared.
    rows: Vec<(usize, Label)>,
    /// One meter has two that end alike.
    has_overlap: bool,
}

impl Labels {
    /// Refuses those that cannot be offsets.
    pub fn of(cells: Cells<'_>) -> Result<Self, BadCell> {
        // Nearly every cell ends otherwise, or has seconds.
        let may_be = |cell: &[u8]| match cell {
            [.., b':', _, _, b':', _, _, b'-', _, _, b':', _, _] => false,
            [.., b'-', _, _, b':', _, _] => true,
            _ => cell.last().is_some_and(|last| !last.is_ascii_alphanumeric()),
        };
        let cells = cells.iter().enumerate().filter(|(_, cell)| may_be(cell)).map(|(row, cell)| (row, content(cell)));
        let mut labels = Self::default();
        for (row, cell, label) in cells.filter_map(|(row, cell)| Some((row, cell, Label::of(cell)?))) {
            if !label.could_be_offset() {
                return Err(BadCell { row, problem: format!("{} {PROBLEM}", excerpt(cell)) });
            }
            labels.first.get_or_insert_with(|| (row, excerpt(cell)));
            labels.all.insert(label.clone());
            labels.rows.push((row, label));
        }
        Ok(labels)
    }

    pub fn add(&mut self, later: Self) {
        self.first = self.first.take().or(later.first);
        self.all.extend(later.all);
        self.rows.extend(later.rows);
    }

    /// After each batch. `meter_of` gives all in a row that may tell its meter.
    pub fn compare_rows(&mut self, meter_of: impl Fn(usize) -> Vec<String>) {
        let (mut rows, mut starts) = (std::mem::take(&mut self.rows).into_iter(), BTreeMap::new());
        self.has_overlap = self.has_overlap
            || rows.any(|(row, it)| *starts.entry((meter_of(row), it.end)).or_insert(it.start) != it.start);
    }

    pub fn first(&self) -> Option<BadCell> {
        self.first.as_ref().map(|(row, cell)| BadCell { row: *row, problem: format!("{cell} {PROBLEM}") })
    }

    /// For a whole file. Times that differ and end alike show an offset, unless all could be of meters with other paces.
    pub fn problem(&self) -> Option<String> {
        let differ = |alike: &Vec<&Label>| !alike.iter().map(|it| it.start).all_equal();
        let by_end = self.all.iter().into_group_map_by(|it| it.end);
        let shows_offset =
            self.has_overlap || by_end.into_values().filter(differ).flatten().any(|it| !it.is_usual_interval());
        let is_one_iso_time = self.all.iter().all(|it| it.is_iso) && self.all.iter().map(|it| it.start).all_equal();
        self.first().filter(|_| !shows_offset && !is_one_iso_time).map(|cell| cell.problem)
    }
}

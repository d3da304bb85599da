//! `10:00-10:15` names an interval, but is also ISO 8601 for 10:00 at an offset of -10:15.

use std::collections::BTreeSet;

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

    fn could_be_offset(&self) -> bool {
        (self.end.is_multiple_of(60) && self.end <= 12 * 60) || HALF_HOUR_OFFSETS.contains(&self.end)
    }
}

/// A column's cells that could be either.
#[derive(Clone, Default)]
pub struct Labels {
    first: Option<String>,
    all: BTreeSet<Label>,
}

impl Labels {
    /// Refuses those that cannot be offsets.
    pub fn of(cells: Cells<'_>) -> Result<Self, BadCell> {
        let filled = cells.iter().map(content).enumerate().filter(|(_, cell)| cell.iter().any(u8::is_ascii_digit));
        let mut labels = Self::default();
        for (row, cell, label) in filled.map_while(|(row, cell)| Some((row, cell, Label::of(cell)?))) {
            if !label.could_be_offset() {
                return Err(BadCell { row, problem: format!("{} {PROBLEM}", excerpt(cell)) });
            }
            labels.first.get_or_insert_with(|| excerpt(cell));
            labels.all.insert(label);
        }
        Ok(labels)
    }

    pub fn add(&mut self, later: Self) {
        self.first = self.first.take().or(later.first);
        self.all.extend(later.all);
    }

    /// For a whole file. Times that differ and end alike show an offset, since a meter's intervals do not overlap.
    pub fn problem(&self) -> Option<String> {
        let shows_offset = !self.all.iter().map(|it| (it.end, it.start)).unique().map(|(end, _)| end).all_unique();
        let is_one_iso_time = self.all.iter().all(|it| it.is_iso) && self.all.iter().map(|it| it.start).all_equal();
        self.first.as_ref().filter(|_| !shows_offset && !is_one_iso_time).map(|cell| format!("{cell} {PROBLEM}"))
    }
}

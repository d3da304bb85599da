//! `10:00-10:15` names an interval, but is also ISO 8601 for 10:00 at an offset of -10:15.

use itertools::Itertools;

use super::column::{BadCell, Cells};
use super::rows::content;
use crate::excerpt;

const PROBLEM: &str = "may name an interval, and not an offset from UTC; write its start alone, or for an offset \
    declare a timestamp_format with %z";
const DAY_MINUTES: u32 = 24 * 60;
/// The zones west of Greenwich that are or lately were off the hour: Newfoundland, Venezuela and the Marquesas.
const HALF_HOUR_OFFSETS: [u32; 4] = [2 * 60 + 30, 3 * 60 + 30, 4 * 60 + 30, 9 * 60 + 30];

/// In minutes of the day.
struct Label {
    start: u32,
    end: u32,
}

impl Label {
    fn of(cell: &[u8]) -> Option<Self> {
        let (before, [b'-', end @ ..]) = cell.split_last_chunk::<6>()? else { return None };
        let start = before.trim_ascii_end().rsplit(|byte| b"Tt ".contains(byte)).next()?;
        let minutes = |clock: &[u8]| {
            let (hour, minute) = str::from_utf8(clock).ok()?.split_once(':')?;
            Some(u32::from(hour.parse::<u8>().ok()?) * 60 + u32::from(minute.parse::<u8>().ok()?))
        };
        Some(Self { start: minutes(start)?, end: minutes(end)? })
    }

    fn length(&self) -> u32 {
        (self.end + DAY_MINUTES - self.start % DAY_MINUTES) % DAY_MINUTES
    }

    fn could_be_offset(&self) -> bool {
        (self.end.is_multiple_of(60) && self.end <= 12 * 60) || HALF_HOUR_OFFSETS.contains(&self.end)
    }
}

pub fn check(cells: Cells<'_>) -> Result<(), BadCell> {
    let filled = cells.iter().map(content).enumerate().filter(|(_, cell)| cell.iter().any(u8::is_ascii_digit));
    let labels = filled.map_while(|(row, cell)| Some((row, cell, Label::of(cell)?))).collect_vec();
    let all = || labels.iter().map(|(.., label)| label);
    // Under one offset, other times would give other lengths.
    let are_labels = all().map(Label::length).all_equal() && !all().map(|it| it.start).all_equal();
    match labels.iter().find(|(.., label)| are_labels || !label.could_be_offset()) {
        Some(&(row, cell, _)) => Err(BadCell { row, problem: format!("{} {PROBLEM}", excerpt(cell)) }),
        None => Ok(()),
    }
}

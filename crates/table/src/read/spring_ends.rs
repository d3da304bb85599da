//! The interval that ends as the clocks go forward has two stamps, such as 02:00 and 03:00. A source that writes fillers
//! has a row for both, and only one of them is the reading.

use std::collections::BTreeMap;

use super::one_pass::Series;
use crate::limits::REPEATED_HOUR_ENTRIES_MAX;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Readings {
    Empty,
    Zero,
    Real,
}

#[derive(Clone, Copy)]
pub enum Stamp {
    /// That of the interval before.
    Previous,
    OldClock(Readings),
    NewClock(Readings),
}

/// A day on which the clocks go forward, and a series.
pub type Key = (i64, Series);

#[derive(Default)]
pub struct SpringEnds {
    seen: BTreeMap<Key, Seen>,
    /// Reads the whole file, for the rows that are yet to come.
    look_ahead: Option<Box<dyn FnOnce() -> Option<Self> + Send>>,
    /// This is that reading. It keeps no row that is in doubt, since an empty one might end it.
    pub is_looking_ahead: bool,
}

#[derive(Clone, Copy, Default)]
struct Seen {
    has_previous: bool,
    by_old_clock: Option<Readings>,
    by_new_clock: Option<Readings>,
}

impl SpringEnds {
    pub fn look_ahead_with(&mut self, read: impl FnOnce() -> Option<Self> + Send + 'static) {
        self.look_ahead = Some(Box::new(read));
    }

    pub fn has_two_readings(&self, key: Key) -> bool {
        self.seen.get(&key).is_some_and(|it| [it.by_old_clock, it.by_new_clock] == [Some(Readings::Real); 2])
    }

    /// `None` if the file has too many series.
    pub fn is_filler(&mut self, key: Key, stamp: Stamp) -> Option<bool> {
        let is_in_doubt = matches!(stamp, Stamp::OldClock(it) | Stamp::NewClock(it) if it < Readings::Real);
        if let Some(whole) = self.look_ahead.take_if(|_| is_in_doubt).and_then(|read| read()) {
            self.seen = whole.seen;
        }
        if self.seen.len() >= REPEATED_HOUR_ENTRIES_MAX && !self.seen.contains_key(&key) {
            return None;
        }
        let seen = self.seen.entry(key).or_default();
        let is_spare = match stamp {
            Stamp::Previous => {
                seen.has_previous = true;
                false
            }
            Stamp::OldClock(readings) => {
                seen.by_old_clock = seen.by_old_clock.max(Some(readings));
                seen.by_new_clock > Some(readings)
            }
            // Without the interval before, the row by the old clock may be in another file.
            Stamp::NewClock(readings) => {
                seen.by_new_clock = seen.by_new_clock.max(Some(readings));
                seen.by_old_clock.map_or(readings == Readings::Empty || !seen.has_previous, |old| old >= readings)
            }
        };
        Some(is_in_doubt && (is_spare || self.is_looking_ahead))
    }
}

//! The time that a job is for, which its SQL reads as `window_start()` and `window_end()`.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::Window;
use crate::engine::{RESULTS_PREFIX, TableInfo};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum OwnWindow {
    #[n(0)]
    Between(#[n(0)] Range<Window>),
    /// From the first of these to the close of the last, which the job's tables tell.
    #[n(1)]
    OfTables(#[n(0)] RangeInclusive<Window>),
}

impl OwnWindow {
    /// A job is for the windows that it names, and otherwise for its range. A schedule's range also has its lookback.
    pub fn of_job(named: &BTreeSet<Window>, range: Option<&Range<Window>>, is_scheduled: bool) -> Option<Self> {
        match (named.first().zip(named.last()), range) {
            (Some((&first, _)), Some(range)) if is_scheduled => Some(Self::Between(first..range.end)),
            (Some((&Window::UNTIMED, _)), _) if !is_scheduled => None,
            (Some((&first, &last)), _) => Some(Self::OfTables(first..=last)),
            (None, range) => range.cloned().map(Self::Between),
        }
    }

    /// `None` if it takes the length of a window, and the tables do not agree on one.
    pub fn span(&self, tables: impl IntoIterator<Item = TableInfo>) -> Option<Range<Window>> {
        let named = match self {
            Self::Between(span) => return Some(span.clone()),
            Self::OfTables(named) => named,
        };
        let readings = tables.into_iter().filter(|it| !it.is_lookup && !it.name.starts_with(RESULTS_PREFIX));
        let lengths = BTreeSet::from_iter(readings.map(|it| it.window_s));
        let &window_s = lengths.first().filter(|_| lengths.len() == 1)?;
        Some(*named.start()..Window { start_unix_s: named.end().start_unix_s.saturating_add(window_s.into()) })
    }
}

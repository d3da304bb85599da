//! Checks that a file whose repeated hour is mapped one way has the pass that was declared, and only that one.
//!
//! Each file is read by itself, and the other pass may be in the next. So a series must run into the hour from before it
//! if it is the earlier pass, or on past its end if it is the later. No file of the other pass can do that.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;

use crate::DAY_US;
use crate::limits::REPEATED_HOUR_ENTRIES_MAX;

/// A hash of the values that tell a series from the others.
pub type Series = u64;

pub struct OnePass {
    /// A day back if the pass is the earlier, and a day on if it is the later.
    pub outward_us: i64,
    evidence: Evidence,
    /// By series and local time in a repeated hour: the series without the columns that may only count rows.
    rows: BTreeMap<(Series, i64), Series>,
    /// By day and side, the series that have a row beside a repeated hour.
    anchors: BTreeSet<(Series, i64, i64)>,
}

/// What shows that a series' rows are of the declared pass.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Evidence {
    /// A row on that side of the hour.
    Needed,
    /// No other file can have the other pass, so it is enough that no row is on the other side alone.
    OnlyFile,
    /// The source records that hour only once.
    Declared,
}

/// Each with a local time that shows it.
pub enum Doubt {
    WhichPass(i64),
    BothPasses(i64),
}

impl OnePass {
    pub fn new(is_earlier: bool, evidence: Evidence) -> Self {
        let outward_us = if is_earlier { -DAY_US } else { DAY_US };
        Self { outward_us, evidence, rows: BTreeMap::new(), anchors: BTreeSet::new() }
    }

    pub fn rows(&self) -> usize {
        self.rows.len()
    }

    /// False if the series has had this time already.
    pub fn add_row(&mut self, series: Series, certain_series: Series, clock_us: i64) -> bool {
        self.rows.insert((series, clock_us), certain_series).is_none()
    }

    /// Forgetting one can only cause a refusal.
    pub fn add_anchor(&mut self, series: Series, clock_us: i64, side_us: i64) {
        if self.anchors.len() < REPEATED_HOUR_ENTRIES_MAX {
            self.anchors.insert((series, clock_us.div_euclid(DAY_US), side_us));
        }
    }

    /// At the end of the file.
    pub fn doubt(&self) -> Option<Doubt> {
        let has_row = |series: Series, clock_us: i64, side_us: i64| {
            [clock_us, clock_us + side_us]
                .iter()
                .any(|it| self.anchors.contains(&(series, it.div_euclid(DAY_US), side_us)))
        };
        let loose = self.rows.iter().filter(|&(&(series, clock_us), _)| !has_row(series, clock_us, self.outward_us));
        let may_be_other_pass = |&&(series, clock_us): &&(Series, i64)| match self.evidence {
            Evidence::Needed => true,
            Evidence::OnlyFile => {
                has_row(series, clock_us, -self.outward_us) || self.anchors.len() == REPEATED_HOUR_ENTRIES_MAX
            }
            Evidence::Declared => false,
        };
        if let Some(&(_, clock_us)) = loose.clone().map(|(key, _)| key).find(may_be_other_pass) {
            return Some(Doubt::WhichPass(clock_us));
        }
        // A number that occurs once may count rows, and so does not tell two meters apart.
        let occurs_once = |series: Series| self.rows.range((series, i64::MIN)..=(series, i64::MAX)).nth(1).is_none();
        let lone = loose.filter(|&(&(series, _), _)| occurs_once(series));
        let twice = lone.map(|(&(_, clock_us), &certain_series)| (certain_series, clock_us)).duplicates().next();
        twice.map(|(_, clock_us)| Doubt::BothPasses(clock_us))
    }
}

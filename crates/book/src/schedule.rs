//! What a schedule is.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use minicbor::{Decode, Encode};
use xorcast_input::Position;
use xorcast_model::Window;
use xorcast_model::engine::OutputFormat;

use crate::ranges::{readers, steps};
use crate::{JobOptions, window_after};

/// Stands for the schedules in the audit trail. It cancels a job only to run it later.
pub const SCHEDULER: &str = "(scheduler)";

/// A named query that runs after every window.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Schedule {
    #[n(0)]
    pub sql: String,
    #[n(1)]
    pub tables: BTreeSet<String>,
    #[n(2)]
    pub format: OutputFormat,
    #[n(3)]
    pub options: JobOptions,
    /// The first window that it covers, and the length of each.
    #[n(4)]
    pub from: Window,
    #[n(5)]
    pub window_s: u32,
    /// How long after a window's close it waits for receipts.
    #[n(6)]
    pub grace_ms: u32,
    #[n(7)]
    pub coverage: Option<Coverage>,
    /// How long after a close the window must have a result, if only a provisional one. `None` is the default.
    #[n(8)]
    pub deadline_ms: Option<u32>,
    /// How long after a window's close its outputs are kept. `None` is for ever.
    #[n(9)]
    pub keep_s: Option<u64>,
    #[n(10)]
    pub alert: Option<crate::Alert>,
}

/// The columns of a schedule's output by which results are compared, to judge what one lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Coverage {
    #[n(0)]
    pub key: String,
    /// The number of input rows behind a row of output.
    #[n(1)]
    pub count: String,
    /// The number that should be behind it. No other result is then needed. From cluster version 3 on, as is the next.
    #[n(2)]
    pub expected: Option<String>,
    #[n(3)]
    pub key_origin: Option<xorcast_model::engine::KeyOrigin>,
}

/// Decides which of two schedules goes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Rank {
    #[n(0)]
    pub priority: i32,
    #[n(1)]
    pub made_at: Position,
    /// Unknown for a schedule of release 0.5.0 or before.
    #[n(2)]
    pub made_unix_ms: Option<i64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct RankedSchedule {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub schedule: Schedule,
    #[n(2)]
    pub rank: Rank,
    #[n(3)]
    pub reach: Reach,
}

/// What a schedule's jobs read, if that is not just one window of its tables.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Reach {
    #[n(0)]
    pub lookback_s: u32,
    /// The length of its tables' shortest windows, if that is not the schedule's.
    #[n(1)]
    pub step_s: Option<u32>,
    /// The columns of each table of results, as they were when the schedule was set.
    #[n(2)]
    pub results: BTreeMap<String, Vec<String>>,
    /// Cluster version 1 does not record it.
    #[n(3)]
    pub given_lookback: Option<GivenLookback>,
    /// How far beyond its window's close, if the operator said. From cluster version 3 on.
    #[n(4)]
    pub lookahead_s: Option<u32>,
    /// `Some(true)` if what lies ahead are [forecasts](crate::Forecasts).
    #[n(5)]
    pub reads_forecasts: Option<bool>,
    /// The inputs for which its SQL gives NULL or a short count where they lack too much, if its author has said which. Only
    /// warnings go by it. From cluster version 4 on.
    #[n(6)]
    pub handled_gaps: Option<BTreeSet<String>>,
}

/// The seconds that the operator gave. Without any, an earlier release may have worked them out from the SQL.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct GivenLookback(#[n(0)] pub Option<u32>);

impl Reach {
    pub fn is_one_window(&self) -> bool {
        self.beyond_s() == 0 && self.step_s.is_none() && self.results.is_empty()
    }

    /// The time after the close that a final result has whole.
    pub fn ahead_s(&self) -> u32 {
        self.lookahead_s.filter(|_| self.reads_forecasts != Some(true)).unwrap_or(0)
    }

    pub fn forecast_s(&self) -> Option<u32> {
        self.lookahead_s.filter(|_| self.reads_forecasts == Some(true))
    }

    /// All that a job reads beside its own window.
    pub fn beyond_s(&self) -> u32 {
        self.lookback_s.saturating_add(self.lookahead_s.unwrap_or(0))
    }
}

impl RankedSchedule {
    /// The range that the job of a window reads, unless it reads just that window.
    pub fn range(&self, window: Window) -> Option<Range<Window>> {
        let (back_s, on_s) = (i64::from(self.reach.lookback_s), i64::from(self.schedule.window_s));
        let end = window_after(window, on_s + i64::from(self.reach.ahead_s()));
        (!self.reach.is_one_window()).then(|| window_after(window, -back_s)..end)
    }

    /// The windows whose jobs read this one of a table: its own, and those that look back or ahead over it.
    pub fn jobs_that_read(&self, window: Window) -> Range<Window> {
        readers(window..window_after(window, 1), self.schedule.window_s, self.reach.lookback_s, self.reach.ahead_s())
    }

    /// Those that start in a range, up to one more than a job may read.
    pub fn windows_in(&self, range: Range<Window>) -> impl Iterator<Item = Window> + use<> {
        steps(range, self.schedule.window_s)
    }
}

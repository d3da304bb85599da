//! Which of a schedule's earlier results lack rows that are on their way. A box that returns sends its newest window first.

use std::collections::BTreeSet;

use xorcast_catalog::{Schedule, State, WindowShortfalls, scheduled_id, window_after};
use xorcast_model::{NodeId, Window};

pub(super) struct Backlog<'a> {
    state: &'a State,
    name: &'a str,
    schedule: Option<Schedule>,
    /// The newest result lacks these too, so its own counts hold their keys.
    still_away: BTreeSet<NodeId>,
}

impl<'a> Backlog<'a> {
    /// `read` has the windows and revisions that a job read of this schedule.
    pub fn of(state: &'a State, name: &'a str, read: &[(Window, u32)]) -> Self {
        let newest = read.iter().max().and_then(|&(window, revision)| state.job(&scheduled_id(name, window, revision)));
        let schedule = state.schedules().remove(name);
        Self { state, name, schedule, still_away: newest.map(|it| it.pin.gaps.missing_boxes).unwrap_or_default() }
    }

    /// Whether that result lacks rows that the grid has, or that a box which is back still owes.
    pub fn may_add_to(&self, window: Window, revision: u32) -> bool {
        let Some(job) = self.state.job(&scheduled_id(self.name, window, revision)) else { return true };
        let is_back = |via: Option<NodeId>| via.is_none_or(|it| !self.still_away.contains(&it));
        let is_owed = |it: &WindowShortfalls| {
            it.sources.iter().any(|(_, then)| is_back(then.via))
                && self
                    .state
                    .input()
                    .wholeness(&it.table, it.window, true)
                    .shortfalls
                    .iter()
                    .any(|now| is_back(now.1.via))
        };
        let gaps = &job.pin.gaps;
        job.since_pin.later_rows > 0 || gaps.leaves_out_files() || gaps.shortfalls.iter().any(is_owed)
    }

    /// Whether a window that had no result is to get one.
    pub fn has_rows_for(&self, window: Window) -> bool {
        self.schedule.as_ref().filter(|it| it.from <= window).is_some_and(|it| {
            let span = window..window_after(window, it.window_s.into());
            it.tables.iter().any(|table| self.state.input().first_filled(table, span.clone()).is_some())
        })
    }
}

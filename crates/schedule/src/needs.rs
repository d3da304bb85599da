//! Which input stays past its retention: what a source may yet complete, and all that a window reads which will run again.
//!
//! A window will run again if it is owed a job, or if its own query reads input or results that have yet to settle.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use xorcast_catalog::{DEFAULT_RETENTION_S, RankedSchedule, Spared, State, schedule_behind, window_after};
use xorcast_model::{NodeId, Window};

use crate::due::{is_owed_a_job, span};
use crate::history::{History, Query};

/// Of the windows that are past their time. `up_for` says how long a box has been up without a break.
pub fn needed_input(state: &State, now_unix_ms: i64, up_for: &dyn Fn(NodeId) -> Option<Duration>) -> Spared {
    let (overdue, schedules) =
        (state.input().overdue_windows(now_unix_ms, DEFAULT_RETENTION_S), state.ranked_schedules());
    let now = Window { start_unix_s: now_unix_ms / 1000 };
    let (awaited, waiting) = Default::default();
    let mut needs = Needs { state, schedules: &schedules, overdue: &overdue, now, up_for, awaited, waiting };
    let mut going = overdue.clone();
    going.iter_mut().for_each(|(table, windows)| *windows = &*windows - needs.awaited(table));
    for of in &schedules {
        needs.spare_what_waiting_windows_read(of, &mut going);
    }
    let needed = overdue.iter().map(|(table, windows)| (table.clone(), windows - &going[table]));
    needed.filter(|(_, windows)| !windows.is_empty()).collect()
}

/// Works out each answer only if some input depends on it, and then once.
struct Needs<'a> {
    state: &'a State,
    schedules: &'a [RankedSchedule],
    overdue: &'a Spared,
    now: Window,
    up_for: &'a dyn Fn(NodeId) -> Option<Duration>,
    /// By table.
    awaited: Spared,
    waiting: BTreeMap<(&'a str, Window), bool>,
}

impl<'a> Needs<'a> {
    fn spare_what_waiting_windows_read(&mut self, of: &'a RankedSchedule, going: &mut Spared) {
        if going.values().all(BTreeSet::is_empty) {
            return;
        }
        let mut windows = BTreeSet::new();
        for (table, input) in going.iter() {
            let mut next = Window::EARLIEST;
            for readers in input.iter().filter_map(|&window| self.state.windows_reading(&of.name, table, window)) {
                windows.extend(of.windows_in(readers.start.max(next)..readers.end));
                next = readers.end;
            }
        }
        // Newest first, since one that waits spares its lookback too.
        for window in windows.into_iter().rev() {
            let history = History::new(self.state, of, window);
            let Some(Query { tables, range, .. }) = history.presumed_query() else { continue };
            let read = span(window, range.as_ref());
            let is_at_stake = |table: &String| going.get(table).is_some_and(|it| has_any(it, &read));
            if tables.iter().any(is_at_stake) && self.waits(of, window) {
                for (_, windows) in going.iter_mut().filter(|(table, _)| tables.contains(*table)) {
                    windows.retain(|it| !read.contains(it));
                }
            }
        }
    }

    /// It ends, since a schedule reads only those that were made before it. An old query may not, so the answer is
    /// noted first.
    fn waits(&mut self, of: &'a RankedSchedule, window: Window) -> bool {
        if let Some(&known) = self.waiting.get(&(&*of.name, window)) {
            return known;
        }
        self.waiting.insert((&of.name, window), false);
        let (history, has_begun) = (History::new(self.state, of, window), self.has_begun(of, window));
        let waits = history.presumed_query().filter(|_| has_begun || window >= of.schedule.from).is_some_and(|query| {
            let read = span(window, query.range.as_ref());
            query.tables.iter().any(|table| self.is_unsettled(table, &read))
                || (has_begun && (history.awaits_lost_change() || is_owed_a_job(self.state, of, window)))
        });
        self.waiting.insert((&of.name, window), waits);
        waits
    }

    fn is_unsettled(&mut self, table: &str, read: &Range<Window>) -> bool {
        match schedule_behind(table).and_then(|name| self.schedules.iter().find(|it| it.name == name)) {
            Some(source) => source.windows_in(read.clone()).any(|window| self.waits(source, window)),
            None => has_any(self.awaited(table), read),
        }
    }

    fn awaited(&mut self, table: &str) -> &BTreeSet<Window> {
        let Self { state, overdue, now, up_for, .. } = *self;
        let work_out =
            || state.input().windows_awaited(table, overdue.get(table).unwrap_or(&BTreeSet::new()), now, up_for);
        self.awaited.entry(table.to_owned()).or_insert_with(work_out)
    }

    /// The open window may have.
    fn has_begun(&self, of: &RankedSchedule, window: Window) -> bool {
        window <= self.now && self.state.scheduled_windows(of, window..window_after(window, 1)).next().is_some()
    }
}

fn has_any(windows: &BTreeSet<Window>, range: &Range<Window>) -> bool {
    windows.range(range.clone()).next().is_some()
}

#[cfg(test)]
mod tests;

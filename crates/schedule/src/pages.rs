//! Which of a schedule's older windows one look checks. It costs the same however many there are.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use xorcast_catalog::{RankedSchedule, State};
use xorcast_model::Window;

/// Of a schedule's tables, in each of a look's two pages.
const PAGE_WINDOWS: usize = 200;
/// So many windows of results cost as much to check as one of readings.
const RESULTS_PER_WINDOW: usize = 100;

/// By schedule, the last window that was checked in its turn.
#[derive(Default)]
pub(crate) struct Pages(Mutex<BTreeMap<String, Window>>);

impl Pages {
    /// The newest of the windows that may need a job, and the next page of the rest. Newest first.
    pub fn turn(&self, state: &State, of: &RankedSchedule, before: Window) -> Vec<Window> {
        let (size, mut bookmarks) = ((PAGE_WINDOWS / checking_cost(of)).max(1), self.0.lock());
        let mut windows = Vec::from_iter(state.unsettled_windows(of, before).take(size));
        let bookmark = bookmarks.remove(&of.name);
        if let Some(&end) = windows.get(size - 1) {
            windows.extend(state.unsettled_windows(of, bookmark.map_or(end, |it| it.min(end))).take(size));
            bookmarks.extend(windows.get(2 * size - 1).map(|&last| (of.name.clone(), last)));
        }
        windows
    }
}

/// What it takes to check one of a schedule's windows, in windows of readings.
fn checking_cost(RankedSchedule { schedule, reach, .. }: &RankedSchedule) -> usize {
    let windows =
        (schedule.window_s.saturating_add(reach.lookback_s) / reach.step_s.unwrap_or(schedule.window_s)) as usize;
    if schedule.tables.len() == reach.results.len() { windows.div_ceil(RESULTS_PER_WINDOW) } else { windows }
}

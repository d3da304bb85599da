//! Which of a schedule's older windows one look checks. It costs the same however many there are.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use xorcast_catalog::{RankedSchedule, State};
use xorcast_model::Window;

/// In each of a look's two pages.
const PAGE_WINDOWS: usize = 200;
/// Of their results. A dozen that look back over four weeks of quarter hours would weigh more.
const PAGE_WEIGHT_MAX: usize = 20_000;

/// By schedule, for those that have more than one page.
#[derive(Default)]
pub(crate) struct Pages(Mutex<BTreeMap<String, Bookmark>>);

#[derive(Clone, Copy)]
struct Bookmark {
    /// The oldest window of the first page.
    first_end: Window,
    /// The last that was checked in its turn, unless it was the oldest of all.
    last: Option<Window>,
    has_been_through: bool,
}

impl Pages {
    /// The newest of the windows that may need a job, and the next page of the rest. Newest first.
    pub fn turn(&self, state: &State, of: &RankedSchedule, before: Window) -> Vec<Window> {
        let size = (PAGE_WEIGHT_MAX / state.weight_of_a_result(&of.name)).clamp(1, PAGE_WINDOWS);
        let mut bookmarks = self.0.lock();
        let mut windows = Vec::from_iter(state.unsettled_windows(of, before).take(size));
        let earlier = bookmarks.remove(&of.name);
        if let Some(&first_end) = windows.get(size - 1) {
            let before = earlier.and_then(|it| it.last).map_or(first_end, |last| last.min(first_end));
            windows.extend(state.unsettled_windows(of, before).take(size));
            let last = windows.get(2 * size - 1).copied();
            let has_been_through = last.is_none() || earlier.is_some_and(|it| it.has_been_through);
            bookmarks.insert(of.name.clone(), Bookmark { first_end, last, has_been_through });
        }
        windows
    }

    /// This window gets a job. Its neighbours probably need one too, and should not wait for the page's next turn.
    pub fn go_on_after(&self, of: &RankedSchedule, window: Window) {
        if let Some(bookmark) = self.0.lock().get_mut(&of.name).filter(|it| window < it.first_end) {
            bookmark.last = Some(window);
        }
    }

    /// Looks until something is found, or every page has had its turn.
    pub fn until_found<T>(&self, look: impl Fn() -> Vec<T>) -> Vec<T> {
        loop {
            let found = look();
            if !found.is_empty() || self.0.lock().values().all(|it| it.has_been_through) {
                return found;
            }
        }
    }
}

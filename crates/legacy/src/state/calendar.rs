//! A table's windows by its calendar. One without a record is not empty: it is owed, given up, or gone.

use xorcast_model::Window;

use super::PAGE_ITEMS_MAX;
use super::ranges::starts;
use super::results::LATEST;
use super::tables::TableData;

impl TableData {
    /// The first and the last window that it has or has had.
    pub fn recorded(&self) -> Option<(Window, Window)> {
        let kept = self.windows.keys().next().copied().zip(self.windows.keys().next_back().copied());
        let expired = self.tombstones.runs().next().into_iter().chain(self.tombstones.runs().next_back());
        kept.into_iter().chain(expired).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))
    }

    /// The newest windows without a record that start `before`, and that its sources should have vouched for.
    fn unrecorded(&self, before: Window) -> Vec<Window> {
        let Some((first, _)) = self.recorded().filter(|_| self.ledger.expects_receipts()) else { return Vec::new() };
        let first = self.ledger.first_receipt().unwrap_or(first);
        let calendar = starts(first, LATEST, &(Window::EARLIEST..before), self.window_s).take(PAGE_ITEMS_MAX);
        calendar.filter(|it| !self.windows.contains_key(it) && !self.tombstones.has(*it)).collect()
    }

    /// The same, without those between the last window of a history and the time when it was loaded: no collector ran then.
    pub fn silent_windows(&self, before: Window) -> Vec<Window> {
        let dates = self.windows.values().map(|it| if it.is_dated { it.keep_from_unix_ms / 1000 } else { i64::MAX });
        let fed_since = Window { start_unix_s: dates.min().unwrap_or(i64::MIN) };
        let last = self.recorded().map(|(_, last)| last);
        self.unrecorded(before).into_iter().filter(|&it| Some(it) < last || it >= fed_since).collect()
    }
}

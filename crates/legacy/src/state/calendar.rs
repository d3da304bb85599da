//! A table's windows by its calendar. One without a record is not empty: it is owed, given up, or gone.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use xorcast_model::{NodeId, Window};

use super::ranges::starts;
use super::results::LATEST;
use super::tables::TableData;
use super::{PAGE_ITEMS_MAX, State, Table};
use crate::DEFAULT_RETENTION_S;

impl TableData {
    /// The first and the last window that it has or has had.
    pub fn recorded(&self) -> Option<(Window, Window)> {
        let kept = self.windows.keys().next().copied().zip(self.windows.keys().next_back().copied());
        let expired = self.tombstones.runs().next().into_iter().chain(self.tombstones.runs().next_back());
        kept.into_iter().chain(expired).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))
    }

    /// The newest window in a range that lies between others, and that an operator has given up for every source.
    pub fn last_given_up(&self, range: Range<Window>) -> Option<Window> {
        let (end, (first, last)) = (self.ledger.given_up_before()?.min(range.end), self.recorded()?);
        starts(first, last, &(range.start..end), self.window_s).next().filter(|&window| !self.tombstones.has(window))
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

    /// The newest windows that a source may yet complete. No schedule looks further back.
    ///
    /// A collector writes no receipt for a window that it missed in part. So a source that is up is not waited for once its
    /// receipt for a later window is `overdue` too, nor in a table that has had no receipt. A box that returns sends its
    /// newest receipts first, so it has a whole retention for the older ones.
    fn awaited(
        &self,
        overdue: &BTreeSet<Window>,
        now: Window,
        up_for: impl Fn(NodeId) -> Option<Duration>,
    ) -> BTreeSet<Window> {
        let retention = Duration::from_secs(self.table.retention_s.unwrap_or(DEFAULT_RETENTION_S));
        let (mut awaited, has_receipts) = (BTreeSet::new(), self.ledger.first_receipt().is_some());
        let newest = self.windows.iter().rev().take(PAGE_ITEMS_MAX).filter(|_| self.ledger.expects_receipts());
        let has_input = newest.filter(|(window, files)| files.changed_at > 0 || self.ledger.has_receipt(**window));
        let mut windows = Vec::from_iter(has_input.map(|(&window, _)| window).filter(|&it| !self.tombstones.has(it)));
        windows.extend(self.unrecorded(now));
        let last_expired = self.tombstones.runs().next_back().map(|(_, last)| last);
        for (node, ledger) in self.ledger.boxes().filter(|&(node, _)| has_receipts || up_for(node).is_none()) {
            for source in ledger.sources() {
                let last_overdue = overdue.iter().rev().copied().find(|&window| source.has_sent_receipt(window));
                let has_had_time = up_for(node) >= Some(retention);
                let moved_on =
                    last_overdue.max(last_expired.min(source.receipts.map(|(_, last)| last))).filter(|_| has_had_time);
                awaited.extend(windows.extract_if(.., |&mut window| {
                    source.shortfall(window).is_some_and(|it| {
                        // A later window's receipt may name a file with late rows.
                        let may_be_named = it.unnamed_files > 0 && !has_had_time;
                        (it.lacks_receipt && Some(window) > moved_on) || it.awaited_files > 0 || may_be_named
                    })
                }));
            }
        }
        awaited.extend(self.ledger.refused_rows.windows_in_doubt().chain(self.ledger.equal_files.windows_in_doubt()));
        awaited
    }
}

impl State {
    /// The newest windows of a table that a source may yet complete. `up_for` says how long a box has been up without a break.
    pub fn windows_awaited(
        &self,
        table: &str,
        overdue: &BTreeSet<Window>,
        now: Window,
        up_for: impl Fn(NodeId) -> Option<Duration>,
    ) -> BTreeSet<Window> {
        self.tables.get(table).map(|data| data.awaited(overdue, now, up_for)).unwrap_or_default()
    }

    /// The tables of release 0.3.0 that have had no file since, so that the log does not know their calendar.
    pub fn tables_without_calendar(&self) -> Vec<Table> {
        let tables = self.tables.values().filter(|data| data.window_s == 0 && data.recorded().is_some());
        tables.map(|data| data.table.clone()).collect()
    }
}

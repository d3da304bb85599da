//! Windows that are filled again after they expired, or went with their table. An operator may call one whole by mistake,
//! since the same command dismisses refused files. So part of its rows must not pass for all.

use std::collections::BTreeSet;

use xorcast_model::Window;

use super::{RANGE_WINDOWS_MAX, Rules, State};

impl State {
    /// Whether a window has expired, has fewer rows than it had then, and only an operator vouches for it.
    pub(super) fn is_short_refill(&self, table: &str, window: Window) -> bool {
        let data = &self.tables[table];
        let is_refill = self.follows(Rules::Second) && data.tombstones.has_had(window);
        // What 0.3.0 kept lies among its expired windows.
        let Some(files) = data.windows.get(&window).filter(|it| is_refill && !it.may_spill_anywhere) else {
            return false;
        };
        let had_rows = self.additions.expired_rows.get(table).and_then(|rows| rows.get(&window));
        // Where its size is not known, `dismiss` is too easily meant otherwise. An operator can declare the rest lost.
        let is_in_doubt =
            || data.ledger.expects_receipts() || (self.follows(Rules::Third) && !data.ledger.has_receipt(window));
        had_rows.map_or_else(is_in_doubt, |&rows| files.totals.rows < rows)
            && !data.ledger.boxes().any(|(_, ledger)| ledger.has_own_receipt(window))
    }

    pub(super) fn note_expiring_windows(&mut self, table: &str, windows: &BTreeSet<Window>) {
        let is_short = |&window: &Window| self.follows(Rules::Third) && self.is_short_refill(table, window);
        let windows = Vec::from_iter(windows.iter().copied().filter(|it| !is_short(it)));
        let (data, noted) = (&self.tables[table], self.additions.expired_rows.entry(table.to_owned()).or_default());
        for window in windows {
            // Stragglers that expire in their turn say nothing of what the window once had.
            if !data.tombstones.has(window) {
                // A file that no receipt names may be half written, and not come again.
                let is_in_doubt = data.ledger.expects_receipts()
                    && data.ledger.shortfalls(window).any(|(_, it)| it.unnamed_files > 0);
                let (rows, most) = (data.windows[&window].totals.rows, noted.entry(window).or_default());
                *most = (*most).max(if is_in_doubt { 0 } else { rows });
            }
        }
        (RANGE_WINDOWS_MAX..noted.len()).for_each(|_| _ = noted.pop_first());
    }

    /// An operator says that a window is whole again, after it expired or went with its table.
    pub(super) fn accept_refill(&mut self, table: &str, window: Window) -> bool {
        let mut results = self.results_over(&[window].into());
        results.retain(|job| self.follows(Rules::Second) && job.pin.tables.contains_key(table));
        let Some(data) = self.tables.get_mut(table).filter(|data| data.windows.contains_key(&window)) else {
            return false;
        };
        let replaces_dropped = results.iter().any(|job| job.pin.position < data.table.created_at);
        let is_new = replaces_dropped && self.additions.refilled.entry(table.to_owned()).or_default().insert(window);
        is_new | data.tombstones.lift(window) | self.accept_lost_input(table, window)
    }
}

//! A loader's word that nothing is missing between two times.

use std::ops::Range;

use xorcast_model::Window;

use crate::table::TableData;
use crate::window_after;

impl TableData {
    /// It pays for the files that have been withdrawn from its windows.
    pub fn note_older_span(&mut self, span: Range<Window>) {
        let window_s = self.table.window_s;
        self.loaders.get_or_insert_default();
        let kept = Vec::from_iter(self.windows.range(span.clone()).map(|it| *it.0));
        let expired = Vec::from_iter(self.expiries.0.range(span.clone()).map(|it| *it.0));
        let awaiting = Vec::from_iter(kept.into_iter().chain(expired).filter(|&it| self.awaits_replacement(it)));
        for window in &awaiting {
            self.windows.get_mut(window).into_iter().for_each(|it| it.replacements = None);
            self.expiries.0.get_mut(window).into_iter().for_each(|it| _ = it.linked.get_or_insert_default());
        }
        self.touch_around(awaiting);
        self.touch_between([(window_after(span.start, -i64::from(window_s)), span.end)]);
        let [start_ms, end_ms] = [span.start, span.end].map(|it| it.start_unix_s.saturating_mul(1000));
        self.stated.get_or_insert_default().add((start_ms, end_ms), 0);
    }

    pub fn stated_spans(&self) -> impl DoubleEndedIterator<Item = Range<Window>> {
        let at = |unix_ms: i64| Window { start_unix_s: unix_ms / 1000 };
        self.stated.iter().flat_map(|it| it.iter()).map(move |(start_ms, end_ms)| at(start_ms)..at(end_ms))
    }

    pub fn is_stated(&self, window: Window) -> bool {
        self.stated_spans().any(|it| it.contains(&window))
            && !self.loaded_around(window).any(|it| self.awaits_replacement(it))
    }
}

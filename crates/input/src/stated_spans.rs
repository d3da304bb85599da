//! A loader's word that nothing is missing between two times.

use std::ops::Range;

use xorcast_model::Window;

use crate::table::TableData;
use crate::{Refusal, Verdict, changed, window_after};

/// Past the present and the last loaded window. The word cannot be taken back, and would make the future final and empty.
const AHEAD_S_MAX: i64 = 86_400;

impl TableData {
    /// It holds for the windows that lie wholly inside, and pays for the files that have been withdrawn from them.
    pub fn vouch_for_span(&mut self, span: Range<Window>, unix_ms: i64) -> Verdict {
        let window_s = self.table.window_s;
        let span = self.first_window_from(span.start)..Window::containing(span.end.start_unix_s, window_s);
        let last = self.windows.iter().rfind(|(_, it)| it.is_loaded).map_or(Window::EARLIEST, |it| *it.0);
        let present = window_after(last, window_s.into()).max(Window { start_unix_s: unix_ms / 1000 });
        if span.is_empty() {
            return Err(Refusal::Invalid("no whole window lies between these times".into()));
        } else if span.end > window_after(present, AHEAD_S_MAX) {
            return Err(Refusal::Invalid(format!("{} is over a day after both now and the last loaded row", span.end)));
        }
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
        changed(true)
    }

    pub fn stated_spans(&self) -> impl DoubleEndedIterator<Item = Range<Window>> {
        let at = |unix_ms: i64| Window { start_unix_s: unix_ms / 1000 };
        self.stated.iter().flat_map(|it| it.iter()).map(move |(start_ms, end_ms)| at(start_ms)..at(end_ms))
    }

    pub fn is_stated(&self, window: Window) -> bool {
        self.stated_spans().any(|it| it.contains(&window))
            && !self.loaded_around(window).any(|it| self.awaits_replacement(it))
    }

    pub fn first_window_from(&self, time: Window) -> Window {
        Window::containing(window_after(time, i64::from(self.table.window_s) - 1).start_unix_s, self.table.window_s)
    }
}

//! Which windows loads vouch for.
//!
//! A load vouches for the windows that it has rows of. An empty stretch is whole if the files at its ends reach each other
//! (`links`), or if a loader has said so (`stated_spans`). Any other may be that of a file that never came.

use std::collections::BTreeSet;
use std::ops::Range;

use itertools::Itertools;
use xorcast_model::{Digest, Window};

use crate::effect::Note;
use crate::links::STEP_INSIDE_FILE_S_MAX;
use crate::source::SourceFacts;
use crate::table::TableData;
use crate::window::WindowFacts;
use crate::{Input, PAGE_ITEMS_MAX, Rule, Rules, Source, window_after};

/// Of the windows that have been begun inside a stretch since its load. Past them it needs an operator.
const WINDOWS_SEARCHED_MAX: usize = 64;

/// Each is a window that a file reaches, with the key of the file whose withdrawal takes that word back.
pub(crate) type Links = BTreeSet<(Window, Digest)>;

impl WindowFacts {
    /// Rows that were written off were right, unlike those that were withdrawn.
    pub fn has_standing_load(&self) -> bool {
        self.is_loaded
            && self.replacements.is_none()
            && (self.stored().totals.rows > 0 || self.notes.keys().any(|(_, note)| *note == Note::GivenUp))
    }

    /// The first and the last window that its files reach.
    pub fn linked(&self) -> impl Iterator<Item = Window> {
        self.links.iter().flat_map(|links| [links.first(), links.last()]).flatten().map(|it| it.0)
    }
}

impl TableData {
    pub fn has_had_loads(&self) -> bool {
        self.loaded != Default::default() || self.loaders.is_some()
    }

    pub fn is_owed_receipts(&self) -> bool {
        self.sources.values().any(SourceFacts::is_owed)
    }

    pub fn is_loaded(&self, window: Window) -> bool {
        self.windows.get(&window).is_some_and(|facts| facts.has_standing_load())
            || (self.windows.get(&window).is_none_or(|facts| facts.replacements.is_none())
                && (self.is_between_links(window) || self.is_inside_old_load(window) || self.is_stated(window)))
    }

    /// The windows before this one that have had loads, nearest first.
    pub fn loaded_before(&self, window: Window) -> impl Iterator<Item = Window> {
        let kept = self.windows.range(..window).rev().take(WINDOWS_SEARCHED_MAX).filter(|it| it.1.is_loaded);
        let expired = self.expiries.0.range(..window).rev().take(WINDOWS_SEARCHED_MAX).filter(|it| it.1.had_begun);
        kept.map(|it| *it.0).merge_by(expired.map(|it| *it.0), |a, b| a > b).dedup()
    }

    /// The same from this one on.
    pub fn loaded_from(&self, window: Window) -> impl Iterator<Item = Window> {
        let kept = self.windows.range(window..).take(WINDOWS_SEARCHED_MAX).filter(|it| it.1.is_loaded);
        let expired = self.expiries.0.range(window..).take(WINDOWS_SEARCHED_MAX).filter(|it| it.1.had_begun);
        kept.map(|it| *it.0).merge(expired.map(|it| *it.0)).dedup()
    }

    /// It has loaded rows, or had them when it expired.
    pub fn load_stands(&self, window: Window) -> bool {
        self.windows.get(&window).is_some_and(|facts| facts.has_standing_load())
            || self.expiries.get(window).is_some_and(|expiry| expiry.linked.is_some())
    }

    /// How far back and forth its files speak for empty windows, or did when it expired.
    pub fn reach_of(&self, window: Window) -> (Window, Window) {
        let expired = self.expiries.get(window).into_iter().flat_map(|expiry| &expiry.linked).flatten().copied();
        let linked = self.windows.get(&window).into_iter().flat_map(|facts| facts.linked()).chain(expired);
        linked.fold((window, window), |(back, forth), it| (back.min(it), forth.max(it)))
    }

    pub fn is_between_links(&self, window: Window) -> bool {
        let starts = self.loaded_before(window).take_while(|&it| window < window_after(it, STEP_INSIDE_FILE_S_MAX));
        starts.filter(|&start| self.load_stands(start)).any(|start| {
            let (_, forth) = self.reach_of(start);
            let ends = || self.loaded_from(window_after(window, 1)).take_while(|&end| end <= forth);
            window < forth && ends().any(|end| self.load_stands(end) && self.reach_of(end).0 <= start)
        })
    }

    /// The start of the empty stretch that ends at this kept window, if an expired one lies before it.
    pub fn after_expired(&self, window: Window) -> Window {
        let expired = self.expiries.0.range(..window).rfind(|(_, expiry)| expiry.had_begun);
        expired.map_or(window, |(&it, _)| window_after(it, self.table.window_s.into()))
    }

    fn old_span(&self, window: Window) -> Option<(i64, i64)> {
        self.loaded.containing(window.start_unix_s.saturating_mul(1000))
    }

    /// Version 1 noted only a load's span, and left it there after a withdrawal.
    fn is_inside_old_load(&self, window: Window) -> bool {
        let Some(span) = self.old_span(window) else { return false };
        let earlier = self.windows.range(..=window).rev().take(WINDOWS_SEARCHED_MAX).find(|it| it.1.is_loaded);
        let later = self.windows.range(window..).take(WINDOWS_SEARCHED_MAX).find(|it| it.1.is_loaded);
        [earlier, later]
            .iter()
            .all(|end| end.is_some_and(|(&end, facts)| facts.has_standing_load() && self.old_span(end) == Some(span)))
    }

    /// Whether loads, or an operator in their place, vouch for a window that no source owes.
    pub fn is_covered(&self, window: Window) -> bool {
        self.has_had_loads() && !self.is_owed_receipts() && self.has_word_on_loads(window)
    }

    pub fn has_word_on_loads(&self, window: Window) -> bool {
        self.is_loaded(window) || self.given_up_loaders(window).next().is_some()
    }

    /// Whether it may lack a load. Where sources owe receipts, that is so only in the history that was loaded for the time
    /// before their first. To excuse them for that time says nothing of the loads.
    pub fn is_left_to_loads(&self, window: Window) -> bool {
        if !self.is_owed_receipts() {
            return true;
        }
        let end = match self.windows.get(&window) {
            Some(facts) if facts.replacements.is_some() => Some(window),
            Some(facts) if facts.changed_at > 0 => None,
            _ => self.loaded_before(window).next().and_then(|_| self.loaded_from(window).next()),
        };
        end.is_some_and(|end| self.sources.values().filter_map(|it| it.receipts).all(|(first, _)| end < first))
    }

    pub fn lacks_load(&self, window: Window) -> bool {
        self.has_had_loads() && self.is_left_to_loads(window) && !self.has_word_on_loads(window)
    }

    pub fn is_sourceless(&self, window: Window, rules: Rules) -> bool {
        match (rules.has(Rule::LoadSpans), self.is_owed_receipts()) {
            (true, true) => self.lacks_load(window) && !self.is_expired(window),
            (true, false) => !self.is_covered(window),
            (false, true) => false,
            (false, false) => {
                !self.windows.get(&window).is_some_and(|it| it.is_loaded) && self.old_span(window).is_none()
            }
        }
    }

    /// Of the times that somebody has stated, or given up.
    pub fn ends_of_words(&self) -> impl Iterator<Item = Window> {
        self.loads_given_up_before().chain(self.stated_spans().map(|it| it.end))
    }

    fn starts_of_gaps(&self, range: Range<Window>) -> Option<impl Iterator<Item = Window>> {
        self.starts_of_gaps_between(range, WindowFacts::has_standing_load)
    }

    fn starts_of_gaps_between(
        &self,
        range: Range<Window>,
        is_end: fn(&WindowFacts) -> bool,
    ) -> Option<impl Iterator<Item = Window>> {
        let loaded = || self.windows.iter().filter(|(_, facts)| is_end(facts)).map(|(&window, _)| window);
        let start = self.first_window_from(range.start.max(self.after_expired(loaded().next()?)));
        let end = range.end.min(loaded().next_back()?);
        // A stretch is vouched for as a whole, or up to where somebody's word ends.
        let kept = self.windows.range(start..).flat_map(|(&it, _)| [it, window_after(it, self.table.window_s.into())]);
        let words = self.ends_of_words().map(|it| self.first_window_from(it)).filter(|&it| it > start).sorted();
        let firsts = [start].into_iter().chain(kept).merge(words).dedup().take_while(move |&it| it < end);
        Some(firsts.filter(|&it| self.lacks_load(it) && !self.has_ever_expired(it)))
    }
}

impl Input {
    /// As [`Self::gap_between_loads`], where a withdrawn load still shows how far the history goes.
    pub(crate) fn gap_in_history(&self, table: &str, range: Range<Window>) -> Option<Window> {
        let is_end = |facts: &WindowFacts| facts.has_standing_load() || facts.replacements.is_some();
        self.fed_by_loads(table)?.starts_of_gaps_between(range, is_end)?.next()
    }

    /// The first window in a range that lies between loads, and that nobody vouches for.
    pub fn gap_between_loads(&self, table: &str, range: Range<Window>) -> Option<Window> {
        self.fed_by_loads(table)?.starts_of_gaps(range)?.next()
    }

    /// All such stretches, and the windows that wait for the replacement of a withdrawn file. The newest come first.
    pub fn gaps_of_loads(&self, table: &str) -> Vec<Range<Window>> {
        let Some(data) = self.fed_by_loads(table) else { return Vec::new() };
        let between = data.starts_of_gaps(Window::EARLIEST..Window { start_unix_s: i64::MAX }).into_iter().flatten();
        let awaiting = data.windows.keys().copied().filter(|&it| data.awaits_replacement(it) && data.lacks_load(it));
        let gaps = between.merge(awaiting).dedup().map(|start| {
            let next = window_after(start, data.table.window_s.into());
            let kept = data.windows.range(next..).next().map(|it| *it.0).filter(|_| data.lacks_load(next));
            let others = data.loaded_from(next).take(1).chain(data.stated_spans().map(|it| it.start));
            start..kept.map_or(next, |kept| others.filter(|&it| it >= next).fold(kept, Window::min))
        });
        let gaps = gaps.coalesce(|a, b| if b.start <= a.end { Ok(a.start..a.end.max(b.end)) } else { Err((a, b)) });
        Vec::from_iter(gaps).into_iter().rev().take(PAGE_ITEMS_MAX).collect()
    }

    fn fed_by_loads(&self, table: &str) -> Option<&TableData> {
        self.data(table).filter(|it| self.rules.has(Rule::LoadSpans) && it.has_had_loads())
    }
}

/// A load's source belongs to no box, so its name will do.
pub(crate) fn key_of(source: &Source, sha256: Digest) -> Digest {
    Digest::of(&[&sha256.0, source.name.as_bytes()].concat())
}

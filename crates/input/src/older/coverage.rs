//! Which windows loads seem to vouch for.
//!
//! A load vouches for the windows that it has rows of. An empty stretch is whole if the files at its ends reach each other
//! (`links`), or if a loader has said so (`stated_spans`). Any other may be that of a file that never came.

use std::collections::BTreeSet;
use std::ops::Range;

use itertools::Itertools;
use xorcast_model::{Digest, Window};

use super::links::STEP_INSIDE_FILE_S_MAX;
use crate::effect::Note;
use crate::table::TableData;
use crate::times::ALL_TIME;
use crate::window::WindowFacts;
use crate::{Rules, Source, starts, window_after};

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
    pub fn has_had_older_loads(&self) -> bool {
        self.loaded != Default::default() || self.loaders.is_some()
    }

    pub fn seems_loaded(&self, window: Window) -> bool {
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

    /// Whether it may lack a load. Where sources owe receipts, that is so only in the history that was loaded for the time
    /// before their first. To excuse them for that time says nothing of the loads.
    pub fn seems_left_to_loads(&self, window: Window) -> bool {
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

    pub fn is_in_load_of_version_1(&self, window: Window) -> bool {
        self.windows.get(&window).is_some_and(|it| it.is_loaded) || self.old_span(window).is_some()
    }

    /// Of the times that somebody has stated, or given up.
    pub fn ends_of_words(&self) -> impl Iterator<Item = Window> {
        self.loads_given_up_before().chain(self.stated_spans().map(|it| it.end))
    }

    pub fn last_seemingly_covered(&self, range: Range<Window>) -> Option<Window> {
        let (&(first, _), &(last, _)) = self.windows.get_min().zip(self.windows.get_max())?;
        let stated = self.stated_spans().filter(|_| self.loaded_before(first).next().is_none());
        let first = stated.map(|it| it.start).fold(self.after_expired(first).unwrap_or(first), Window::min);
        let last = self.stated_spans().map(|it| window_after(it.end, -1)).fold(last, Window::max);
        let befores = self.ends_of_words().chain([range.end]);
        befores
            .filter_map(|before| starts(first, last, &(range.start..before.min(range.end)), self.table.window_s).next())
            .filter(|&window| self.is_covered(window) && !self.is_expired(window))
            .max()
    }

    fn starts_of_gaps_between(
        &self,
        range: Range<Window>,
        is_end: fn(&WindowFacts) -> bool,
    ) -> Option<impl Iterator<Item = Window>> {
        let loaded = || self.windows.iter().filter(|(_, facts)| is_end(facts)).map(|(&window, _)| window);
        let first = loaded().next()?;
        let start = self.first_window_from(range.start.max(self.after_expired(first).unwrap_or(first)));
        let end = range.end.min(loaded().next_back()?);
        // A stretch is vouched for as a whole, or up to where somebody's word ends.
        let kept = self.windows.range(start..).flat_map(|(&it, _)| [it, window_after(it, self.table.window_s.into())]);
        let words = self.ends_of_words().map(|it| self.first_window_from(it)).filter(|&it| it > start).sorted();
        let firsts = [start].into_iter().chain(kept).merge(words).dedup().take_while(move |&it| it < end);
        Some(firsts.filter(|&it| self.lacks_load(it) && !self.has_ever_expired(it)))
    }

    /// A withdrawn load still shows how far the history goes.
    pub fn first_seeming_gap(&self, range: Range<Window>) -> Option<Window> {
        let is_end = |facts: &WindowFacts| facts.has_standing_load() || facts.replacements.is_some();
        let is_withdrawn = |&it: &Window| self.awaits_replacement(it) && self.is_sourceless(it, Rules::V2);
        let gap = self.starts_of_gaps_between(range.clone(), is_end).and_then(|mut it| it.next());
        gap.or_else(|| self.windows.range(range).map(|it| *it.0).find(is_withdrawn))
    }

    pub fn first_seeming_gap_between_loads(&self, range: Range<Window>) -> Option<Window> {
        self.starts_of_gaps_between(range, WindowFacts::has_standing_load)?.next()
    }

    /// With the windows that wait for the replacement of a withdrawn file.
    pub fn seeming_gaps(&self) -> Vec<Range<Window>> {
        let between = self.starts_of_gaps_between(ALL_TIME, WindowFacts::has_standing_load).into_iter().flatten();
        let awaiting = self.windows.keys().copied().filter(|&it| self.awaits_replacement(it) && self.lacks_load(it));
        let gaps = between.merge(awaiting).dedup().map(|start| {
            let next = window_after(start, self.table.window_s.into());
            let kept = self.windows.range(next..).next().map(|it| *it.0).filter(|_| self.lacks_load(next));
            let others = self.loaded_from(next).take(1).chain(self.stated_spans().map(|it| it.start));
            start..kept.map_or(next, |kept| others.filter(|&it| it >= next).fold(kept, Window::min))
        });
        gaps.coalesce(|a, b| if b.start <= a.end { Ok(a.start..a.end.max(b.end)) } else { Err((a, b)) }).collect()
    }
}

/// A load's source belongs to no box, so its name will do.
pub(crate) fn key_of(source: &Source, sha256: Digest) -> Digest {
    Digest::of(&[&sha256.0, source.name.as_bytes()].concat())
}

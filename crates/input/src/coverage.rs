//! Which windows loads vouch for, in a table that no source owes receipts.
//!
//! A load vouches for the windows that it has rows of. An empty stretch is whole if it lies inside a file, or if the readings
//! keep their pace across it. Any other may be that of a file that never came, and needs an operator.

use std::collections::BTreeSet;
use std::ops::Range;

use itertools::Itertools;
use xorcast_model::{Digest, Window};

use crate::effect::Note;
use crate::links::{DAY_S, length_s};
use crate::source::SourceFacts;
use crate::table::TableData;
use crate::window::WindowFacts;
use crate::{Input, Rules, Source, window_after};

/// Of the windows that have been begun inside a stretch since its load. Past them it needs an operator.
const WINDOWS_SEARCHED_MAX: usize = 64;
/// On each side of a stretch, so many steps between loaded windows show the pace.
pub(crate) const STEPS_COMPARED: usize = 4;
/// Rows that are so many times fewer than those of a withdrawn file may only be its corrections, or late.
const ROWS_PER_CORRECTION_MIN: u64 = 10;

/// Each is a load's previous or next window, with the key of the file whose withdrawal takes that word back.
pub(crate) type Links = BTreeSet<(Window, Digest)>;

impl WindowFacts {
    /// Rows that were written off were right, unlike those that were withdrawn.
    pub fn has_standing_load(&self) -> bool {
        let rows_min = self.withdrawn_rows.unwrap_or(0) / ROWS_PER_CORRECTION_MIN + 1;
        self.is_loaded
            && (self.stored().totals.rows >= rows_min || self.notes.keys().any(|(_, note)| *note == Note::GivenUp))
    }

    /// Each once, however many files name it.
    pub fn linked(&self) -> impl Iterator<Item = Window> {
        let from = |first| Some(self.links.as_ref()?.range((first, Digest::default())..).next()?.0);
        let first = from(Window::EARLIEST).filter(|_| self.has_standing_load());
        std::iter::successors(first, move |&last| from(window_after(last, 1)).filter(|&it| it > last))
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
            || self.is_between_links(window)
            || self.is_inside_old_load(window)
            || self.is_in_step(window)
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

    /// Whether it lies in a step between loaded windows that is as long as the shortest other one nearby, and a pace that
    /// meters are read at: a part of a day, a day, a week or a month.
    fn is_in_step(&self, window: Window) -> bool {
        let mut earlier = Vec::from_iter(self.loaded_before(window).take(STEPS_COMPARED + 1));
        let mut later = Vec::from_iter(self.loaded_from(window).take(STEPS_COMPARED + 1));
        // If enough others keep their pace without it, it was loaded by mistake.
        if let Ok(withdrawn) =
            earlier.iter().chain(&later).copied().filter(|&it| !self.load_stands(it)).exactly_one().map_err(drop)
            && earlier.len() + later.len() > STEPS_COMPARED
        {
            [&mut earlier, &mut later].into_iter().for_each(|side| side.retain(|&it| it != withdrawn));
        }
        let Some((&start, &end)) = earlier.first().zip(later.first()) else { return false };
        let steps = [&earlier, &later].into_iter().flat_map(|side| side.iter().copied().tuple_windows());
        // Months, and days on which the clocks change, are not quite equal.
        let is_alike = |pace_s: i64| (length_s((start, end)) - pace_s).abs() <= pace_s / 8;
        end != window
            && (DAY_S % length_s((start, end)) == 0 || [1, 7, 30].into_iter().any(|days| is_alike(days * DAY_S)))
            && self.load_stands(start)
            && self.load_stands(end)
            && steps.map(length_s).min().is_some_and(is_alike)
    }

    /// The windows that the standing loads of this one name, or named when it expired.
    pub fn linked_to(&self, window: Window) -> impl Iterator<Item = Window> {
        let expired = self.expiries.get(window).into_iter().flat_map(|expiry| &expiry.linked).flatten().copied();
        self.windows.get(&window).into_iter().flat_map(|facts| facts.linked()).chain(expired)
    }

    fn is_between_links(&self, window: Window) -> bool {
        let kept = self.windows.range(..window).rev().map(|(&start, _)| start);
        let starts = kept.merge_by(self.expiries.0.range(..window).rev().map(|(&start, _)| start), |a, b| a > b);
        starts
            .take(WINDOWS_SEARCHED_MAX)
            .any(|start| self.linked_to(start).any(|end| end > window && self.linked_to(end).contains(&start)))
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
        self.has_had_loads()
            && !self.is_owed_receipts()
            && (self.is_loaded(window) || self.given_up_loaders(window).next().is_some())
    }

    pub fn is_sourceless(&self, window: Window, rules: Rules) -> bool {
        let is_covered = match rules.has_v2() {
            true => self.is_covered(window),
            false => self.windows.get(&window).is_some_and(|it| it.is_loaded) || self.old_span(window).is_some(),
        };
        !is_covered && !self.is_owed_receipts()
    }
}

impl Input {
    /// The first window in a range that lies between loads, and that nobody vouches for.
    pub fn gap_between_loads(&self, table: &str, range: Range<Window>) -> Option<Window> {
        let data = self.data(table).filter(|it| self.rules.has_v2() && it.has_had_loads() && !it.is_owed_receipts())?;
        let loaded = || data.windows.iter().filter(|(_, facts)| facts.has_standing_load()).map(|(&window, _)| window);
        let start = range.start.max(data.after_expired(loaded().next()?));
        let (end, window_s) = (range.end.min(loaded().next_back()?), data.table.window_s);
        let round_up =
            |it: Window| Window::containing(window_after(it, i64::from(window_s) - 1).start_unix_s, window_s);
        let start = round_up(start);
        // A stretch is vouched for as a whole, or up to where an operator's word ends.
        let kept = data.windows.range(start..);
        let firsts = [start].into_iter().chain(kept.map(|(&window, _)| window_after(window, window_s.into())));
        let firsts = firsts.merge(data.loads_given_up_before().map(round_up).filter(|&it| it > start).sorted());
        firsts.take_while(|&window| window < end).find(|&it| !data.is_covered(it) && !data.has_ever_expired(it))
    }
}

/// A load's source belongs to no box, so its name will do.
pub(crate) fn key_of(source: &Source, sha256: Digest) -> Digest {
    Digest::of(&[&sha256.0, source.name.as_bytes()].concat())
}

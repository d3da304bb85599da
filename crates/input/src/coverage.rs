//! Which windows loads vouch for, in a table that no source owes receipts.
//!
//! A load vouches for the windows that it has rows of, and says of each which come before and after it. An empty stretch is
//! whole if the windows at its ends name each other. Any other may be that of a load that never came, and needs an operator.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use itertools::Itertools;
use xorcast_model::{Digest, Window};

use crate::effect::Note;
use crate::source::SourceFacts;
use crate::table::TableData;
use crate::window::{Voucher, WindowFacts};
use crate::{Delivery, Input, Rules, Source, window_after};

/// Of the windows that have been begun inside a stretch since its load. Past them it needs an operator.
const WINDOWS_SEARCHED_MAX: usize = 64;
/// Rows that lie so many times their own extent away from the rest of their load may be late, or misdated.
const STRAY_DISTANCE_MIN: i64 = 3;

/// Each is a load's previous or next window, with the key of the file whose withdrawal takes that word back.
pub(crate) type Links = BTreeSet<(Window, Digest)>;

impl WindowFacts {
    /// Rows that were written off were right, unlike those that were withdrawn.
    fn has_standing_load(&self) -> bool {
        self.is_loaded && (self.stored().totals.rows > 0 || self.notes.keys().any(|(_, note)| *note == Note::GivenUp))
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

    fn is_owed_receipts(&self) -> bool {
        self.sources.values().any(SourceFacts::is_owed)
    }

    /// Call it before the load's files are listed.
    pub fn link_windows(&mut self, load: &[Delivery]) {
        self.loaders.get_or_insert_default();
        let mut files = BTreeMap::<Window, Vec<Digest>>::new();
        for Delivery { source, sha256, parts, .. } in load {
            let key = key_of(source, *sha256);
            parts.iter().for_each(|(window, _)| files.entry(*window).or_default().push(key));
        }
        for (start, end) in self.stretches_of(&Vec::from_iter(files.keys().copied())) {
            for (own, other) in [(start, end), (end, start)] {
                for &key in files.get(&own).into_iter().flatten() {
                    self.window_mut(own).links.get_or_insert_default().insert((other, key));
                }
            }
        }
    }

    /// The ends of the empty stretches that a load with rows of these windows, in order, speaks for.
    fn stretches_of(&self, windows: &[Window]) -> Vec<(Window, Window)> {
        let length_s = |(start, end): (Window, Window)| end.start_unix_s.saturating_sub(start.start_unix_s);
        let steps = || windows.iter().copied().tuple_windows();
        let (Some(pace_s), &[first, .., last]) = (steps().map(length_s).min(), windows) else { return Vec::new() };
        let leads_to_strays = |(start, end)| {
            let side_s = length_s((first, start)).min(length_s((end, last))).saturating_add(pace_s);
            length_s((start, end)) - pace_s >= side_s.saturating_mul(STRAY_DISTANCE_MIN)
        };
        // This load is then not all of that time: it has late rows, or corrections.
        let meets_another_load = |(start, end)| {
            self.windows.range(start..=end).any(|(&window, facts)| {
                let steps_alike =
                    |other| length_s((window, other)).unsigned_abs() == length_s((start, end)).unsigned_abs();
                facts.has_standing_load() && !facts.linked().any(steps_alike)
            })
        };
        // Two loads that go on from each other, both at their closest pace, leave no room for a third.
        let seams = [(window_after(first, -pace_s), first), (last, window_after(last, pace_s))];
        let has_room = |step: &(Window, Window)| length_s(*step) > self.table.window_s.into();
        let inner = steps().filter(has_room).filter(|&step| !leads_to_strays(step) && !meets_another_load(step));
        inner.chain(seams.into_iter().filter(has_room)).collect()
    }

    pub fn unlink_windows(&mut self, source: &Source, sha256: Digest, windows: impl Iterator<Item = Window>) {
        let key = key_of(source, sha256);
        for window in windows {
            self.expiries.0.get_mut(&window).into_iter().for_each(|expiry| expiry.linked = None);
            let links = self.windows.get_mut(&window).and_then(|facts| facts.links.as_mut());
            links.into_iter().for_each(|links| links.retain(|link| link.1 != key));
        }
    }

    pub fn is_loaded(&self, window: Window) -> bool {
        self.windows.get(&window).is_some_and(|facts| facts.has_standing_load())
            || self.is_between_links(window)
            || self.is_inside_old_load(window)
    }

    /// The windows that the standing loads of this one name, or named when it expired.
    fn linked_to(&self, window: Window) -> impl Iterator<Item = Window> {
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

    /// An operator says that no load will come for one window, or for any that starts `before` a time.
    pub fn give_up_loads(&mut self, source: &Source, only: Option<Window>, before: Window) -> bool {
        let has_loaded = source.node.is_none() && self.sources.get(source).is_some_and(|it| it.own_files > 0);
        let is_missing = |window: Window| {
            window == Window::containing(window.start_unix_s, self.table.window_s) && !self.is_loaded(window)
        };
        if !has_loaded || !self.has_had_loads() || !only.is_none_or(is_missing) {
            return false;
        }
        let given_up_before = self.loaders.get_or_insert_default().entry(source.clone()).or_insert(Window::EARLIEST);
        match only {
            None => *given_up_before = before.max(*given_up_before),
            Some(window) => {
                self.renew(window, true);
                self.window_mut(window).vouchers.insert(source.clone(), Voucher::Operator);
            }
        }
        true
    }

    /// The sources whose loads the window does without, by an operator's word.
    pub fn given_up_loaders(&self, window: Window) -> impl Iterator<Item = &Source> {
        let loaders = self.loaders.iter().flatten().filter(move |&(source, &before)| {
            (window < before || self.voucher(source, window) == Some(Voucher::Operator))
                && !self.is_owed_receipts()
                && !self.is_loaded(window)
        });
        loaders.map(|(source, _)| source)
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
        let given_up_before = data.loaders.iter().flat_map(|it| it.values().copied());
        let start = given_up_before.fold(range.start.max(data.after_expired(loaded().next()?)), Window::max);
        let (end, window_s) = (range.end.min(loaded().next_back()?), data.table.window_s);
        let start = Window::containing(start.start_unix_s.saturating_add(i64::from(window_s) - 1), window_s);
        // A stretch is vouched for as a whole, so its first window stands for it.
        let kept = data.windows.range(start..);
        let firsts = [start].into_iter().chain(kept.map(|(&window, _)| window_after(window, window_s.into())));
        firsts.take_while(|&window| window < end).find(|&it| !data.is_covered(it) && !data.has_ever_expired(it))
    }
}

/// A load's source belongs to no box, so its name will do.
fn key_of(source: &Source, sha256: Digest) -> Digest {
    Digest::of(&[&sha256.0, source.name.as_bytes()].concat())
}

//! A loaded file that is withdrawn takes its word for its windows with it.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use itertools::Itertools;
use minicbor::{Decode, Encode};
use xorcast_model::{Digest, Window, cbor};

use super::coverage::key_of;
use super::links::RowsByWindow;
use crate::coverage::TOUCHED_WINDOWS_MAX;
use crate::file::FileFacts;
use crate::table::TableData;
use crate::{Position, Source, window_after};

/// A withdrawn file that some windows wait to have replaced.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub(crate) struct Replacement {
    #[n(0)]
    pub source: Source,
    #[n(1)]
    namesake: Digest,
    /// How many wait, and the rows that it had of them.
    #[n(2)]
    windows: usize,
    #[n(3)]
    rows: u64,
    #[n(4)]
    pub sha256: Digest,
    #[n(5)]
    windows_in_all: usize,
}

/// The same for files with one name, and one first and last window.
fn namesake_of(name: &str, rows: &RowsByWindow) -> Digest {
    Digest::of(&cbor::encode(&(name, rows.keys().next(), rows.keys().next_back())))
}

fn total<'a>(rows: impl IntoIterator<Item = &'a u64>) -> u64 {
    rows.into_iter().copied().fold(0, u64::saturating_add)
}

impl TableData {
    /// Nothing says whether the rows that stay are all. So its windows wait, but for those in which a copy of it counts,
    /// and those that are now empty, as other files say they are.
    pub fn take_back_load(&mut self, file: &FileFacts, with_copy: &BTreeSet<Window>) {
        let rows = RowsByWindow::from_iter(file.parts().map(|part| (part.window, part.rows)));
        let key = key_of(&file.source, file.sha256);
        for window in rows.keys() {
            if let Some(expiry) = self.expiries.0.get_mut(window) {
                expiry.linked = expiry.linked.take().filter(|_| expiry.known.totals.rows > 0);
            }
            let links = self.windows.get_mut(window).and_then(|facts| facts.links.as_mut());
            links.into_iter().for_each(|links| links.retain(|it| it.1 != key));
        }
        let is_owed = self.sources.get(&file.source).is_some_and(|it| it.is_owed());
        let mut waiting = rows.clone();
        waiting.retain(|window, _| {
            let facts = self.windows.get(window).filter(|it| it.is_loaded && !is_owed && !with_copy.contains(window));
            facts.is_some_and(|it| it.stored().totals.rows > 0 || !self.is_between_links(*window))
        });
        let replacement = Replacement {
            source: file.source.clone(),
            namesake: namesake_of(file.names.last().map_or("", |it| it), &rows),
            sha256: file.sha256,
            windows: waiting.len(),
            rows: total(waiting.values()),
            windows_in_all: rows.len(),
        };
        for window in waiting.into_keys() {
            self.window_mut(window).replacements.get_or_insert_default().insert(replacement.clone());
        }
        self.touch_around(rows.into_keys().collect());
    }

    /// In each window, a new file of a load replaces one that was withdrawn from its source: its namesake, or else one of
    /// whose windows it has all, with no fewer rows in them or just as many in all.
    pub fn note_replacement(&mut self, source: &Source, name: &str, rows: &RowsByWindow) {
        let Some((&first, &last)) = rows.keys().next().zip(rows.keys().next_back()) else { return };
        let mut waiting = BTreeMap::<_, Vec<_>>::new();
        for (&window, facts) in self.losses.range(first..=last).filter_map(|it| self.windows.get_key_value(it.0)) {
            for awaited in facts.replacements.iter().flatten().filter(|it| it.source == *source) {
                waiting.entry(awaited.clone()).or_default().push(window);
            }
        }
        let (namesake, own_rows, mut used) = (namesake_of(name, rows), total(rows.values()), BTreeSet::new());
        for (old, windows) in waiting.into_iter().sorted_by_key(|(it, _)| (it.namesake == namesake, it.rows)).rev() {
            let shared = Vec::from_iter(windows.iter().filter_map(|it| rows.get(it)));
            let has_its_windows = shared.len() == old.windows && rows.len() >= old.windows_in_all;
            let is_as_large = has_its_windows && (total(shared) >= old.rows || own_rows == old.rows);
            if (old.namesake == namesake || is_as_large) && !windows.iter().any(|it| used.contains(it)) {
                for window in windows {
                    self.window_mut(window).replacements.take_if(|it| it.remove(&old) && it.is_empty());
                    used.insert(window);
                }
            }
        }
    }

    /// Also if it expired while it did.
    pub fn awaits_replacement(&self, window: Window) -> bool {
        match self.windows.get(&window) {
            Some(facts) => facts.replacements.is_some(),
            None => !self.load_stands(window) && self.has_withdrawal_since(window, 0),
        }
    }

    /// Call it when these windows are vouched for. The void results beside those that were withdrawn may be final again.
    pub fn revive_results(&mut self, windows: Vec<Window>) {
        self.touch_around(windows.into_iter().filter(|&it| self.has_withdrawal_since(it, 0)).collect());
    }

    /// These windows, and the empty stretches beside them.
    pub fn touch_around(&mut self, windows: Vec<Window>) {
        let mut stretches = BTreeSet::new();
        for &window in &windows {
            stretches.extend(self.loaded_before(window).next().map(|start| (start, window)));
            stretches.extend(self.loaded_from(window_after(window, 1)).next().map(|end| (window, end)));
        }
        self.touch_between(stretches);
        self.touched.extend(windows);
    }

    pub fn touch_between(&mut self, stretches: impl IntoIterator<Item = (Window, Window)>) {
        let next = |window: &Window| Some(window_after(*window, self.table.window_s.into()));
        let empty = stretches
            .into_iter()
            .flat_map(|(start, end)| successors(next(&start), next).take_while(move |&it| it < end));
        self.touched.extend(empty.take(TOUCHED_WINDOWS_MAX));
    }

    /// The window itself if it has had a load, and otherwise the nearest on each side that have.
    pub fn loaded_around(&self, window: Window) -> impl Iterator<Item = Window> {
        let later = self.loaded_from(window).next();
        self.loaded_before(window).next().filter(|_| later != Some(window)).into_iter().chain(later)
    }

    pub fn has_withdrawal_since(&self, window: Window, position: Position) -> bool {
        self.losses.get(&window).is_some_and(|it| it.withdrawn_at > position)
    }

    /// If it is empty and nobody vouches for it, when a load beside it was last withdrawn.
    pub fn cover_seems_lost_at(&self, window: Window) -> Option<Position> {
        let is_bare = self.content(window).totals.rows == 0
            && !self.has_ever_expired(window)
            && self.windows.get(&window).is_none_or(|it| it.vouchers.is_empty());
        let ends = is_bare.then(|| self.loaded_around(window))?;
        let at = ends.filter_map(|end| self.losses.get(&end)).map(|it| it.withdrawn_at).max();
        at.filter(|&at| at > 0 && !self.has_any_word(window))
    }

    /// Call it before the table is dropped. Its void results outlive it.
    pub fn note_older_lost_covers(&mut self) {
        self.touch_around(self.losses.keys().copied().collect());
        let window_s = self.table.window_s.into();
        let lost =
            self.touched.iter().filter_map(|&it| Some((it..window_after(it, window_s), self.cover_seems_lost_at(it)?)));
        let runs =
            lost.coalesce(
                |a, b| if (a.0.end, a.1) == (b.0.start, b.1) { Ok((a.0.start..b.0.end, a.1)) } else { Err((a, b)) },
            );
        for (run, at) in Vec::from_iter(runs) {
            self.lost_covers.get_or_insert_default().insert((self.table.created_at, run.start), (run.end, at));
        }
    }
}

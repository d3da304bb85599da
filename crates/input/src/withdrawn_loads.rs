//! A loaded file that is withdrawn takes its word for its windows with it.

use std::collections::BTreeSet;
use std::iter::successors;

use xorcast_model::{Digest, Window, cbor};

use crate::coverage::key_of;
use crate::file::FileFacts;
use crate::table::TableData;
use crate::{Input, Position, Reading, Source, window_after};

/// Whose results one withdrawal has judged anew: four years of quarter hours.
const EMPTY_WINDOWS_MAX: usize = 140_000;

/// A file replaces a withdrawn one that had its source, its name, and its first and last window.
fn replacement_of(source: &Source, name: &str, windows: &BTreeSet<Window>) -> Digest {
    Digest::of(&cbor::encode(&(&source.name, name, windows.first(), windows.last())))
}

impl TableData {
    /// Nothing says whether the rows that stay are all. So its windows wait, but for those in which a copy of it counts.
    pub fn take_back_load(&mut self, file: &FileFacts, with_copy: &BTreeSet<Window>) {
        let windows = BTreeSet::from_iter(file.parts().map(|part| part.window));
        let key = key_of(&file.source, file.sha256);
        let replacement = replacement_of(&file.source, file.names.last().map_or("", |it| it), &windows);
        for window in &windows {
            if let Some(expiry) = self.expiries.0.get_mut(window) {
                expiry.linked = expiry.linked.take().filter(|_| expiry.known.totals.rows > 0);
            }
            let Some(facts) = self.windows.get_mut(window).filter(|it| it.is_loaded) else { continue };
            if !with_copy.contains(window) {
                facts.replacements.get_or_insert_default().insert(replacement);
            }
            facts.links.iter_mut().for_each(|links| links.retain(|it| it.1 != key));
        }
        self.touch_around(windows.into_iter().collect());
    }

    /// Call it for each new file of a load.
    pub fn note_replacement(&mut self, source: &Source, name: &str, windows: &BTreeSet<Window>) {
        let Some((&first, &last)) = windows.first().zip(windows.last()) else { return };
        let own = replacement_of(source, name, windows);
        for window in Vec::from_iter(self.losses.range(first..=last).map(|it| *it.0)) {
            if let Some(facts) = self.windows.get_mut(&window) {
                facts.replacements.take_if(|it| it.remove(&own) && it.is_empty());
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
        let has_fallen =
            |window: &Window| self.windows.get(window).is_some_and(|it| it.is_loaded && !it.has_standing_load());
        self.touch_around(windows.into_iter().filter(has_fallen).collect());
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
        self.touched.extend(empty.take(EMPTY_WINDOWS_MAX));
    }

    /// The window itself if it has had a load, and otherwise the nearest on each side that have.
    pub fn loaded_around(&self, window: Window) -> impl Iterator<Item = Window> {
        let later = self.loaded_from(window).next();
        self.loaded_before(window).next().filter(|_| later != Some(window)).into_iter().chain(later)
    }

    pub fn has_withdrawal_since(&self, window: Window, position: Position) -> bool {
        self.losses.get(&window).is_some_and(|it| it.withdrawn_at > position)
    }
}

impl Input {
    /// Whether a job read an empty window for which only a load vouched that has been withdrawn since.
    pub fn has_lost_cover(&self, table: &str, reading: &Reading, windows: &BTreeSet<Window>) -> bool {
        let data = self.data(table).filter(|it| self.rules.has_v2() && it.table.created_at == reading.table);
        data.filter(|it| it.has_had_loads() && !it.losses.is_empty() && !it.is_owed_receipts()).is_some_and(|data| {
            windows.iter().any(|&window| {
                data.content(window).totals.rows == 0
                    && !data.has_ever_expired(window)
                    && data.windows.get(&window).is_none_or(|it| it.vouchers.is_empty())
                    && data.loaded_around(window).any(|end| data.has_withdrawal_since(end, reading.position))
                    && !data.is_covered(window)
            })
        })
    }
}

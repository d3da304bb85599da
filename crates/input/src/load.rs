//! Loads: history, corrections and forecasts. A load vouches for its own rows, and its source owes nothing for it.

use itertools::Itertools;
use xorcast_model::{Digest, Window};

use crate::source::Standing;
use crate::table::TableData;
use crate::{Delivered, Delivery, Position, Refusal, Route, Rules, Source};

/// Counting a window once for each file that has rows of it. One entry of the log lists them all.
pub const LOAD_PARTS_MAX: usize = 40_000;
/// On each side. If all of those files are withdrawn, empty windows are no longer vouched for.
const LOAD_ENDS_MAX: usize = 512;

impl TableData {
    /// All of them count, or none.
    pub fn load(&mut self, deliveries: Vec<Delivery>, rules: Rules, now: Position) -> Result<Delivered, Refusal> {
        let windows = || deliveries.iter().flat_map(|it| &it.parts).map(|&(window, _)| window);
        if windows().count() > LOAD_PARTS_MAX {
            return Err(too_large());
        }
        let before = self.clone();
        if let Some((first, last)) = windows().min().zip(windows().max()).filter(|_| !rules.has_v2()) {
            self.loaded.add((first.start_unix_s * 1000, last.close_unix_ms(self.table.window_s) - 1), 1);
        }
        if rules.has_v2() {
            self.note_load_ends(&deliveries);
        }
        let (mut is_new, mut last_file) = (false, None);
        let mut deliveries = deliveries.into_iter().peekable();
        while let Some(delivery) = deliveries.next() {
            let identity = |it: &Delivery| (it.source.clone(), it.sha256, it.blake3, it.unpacked);
            let is_inside_a_file =
                last_file.replace(identity(&delivery)) == last_file && deliveries.peek().map(identity) == last_file;
            let delivered = self.deliver(Delivery { route: Route::Loaded, ..delivery }, rules, now);
            is_new |= delivered.inspect_err(|_| self.clone_from(&before))?.is_new;
            // Only then can the next entry find this file, which may be its own or an equal one.
            if !is_inside_a_file {
                self.shelf.settle(now);
            }
        }
        Ok(Delivered { is_new, ..Delivered::default() })
    }

    /// Its source must be known, so that an operator can withdraw its files.
    pub fn note_loaded(&mut self, Delivery { source, via, parts, .. }: &Delivery) {
        if !self.sources.contains_key(source) {
            let facts = self.source_mut(source);
            (facts.standing, facts.via) = (Standing::ABSENT, Some(*via));
        }
        parts.iter().for_each(|&(window, _)| self.window_mut(window).is_loaded = true);
    }

    /// A window whose rows have all been withdrawn is like one that no load has reached.
    pub fn forget_emptied_loads(&mut self, windows: &[Window]) {
        for &window in windows {
            if self.windows.get(&window).is_some_and(|it| it.is_loaded) && self.content(window).totals.rows == 0 {
                self.window_mut(window).is_loaded = false;
            }
        }
    }

    fn note_load_ends(&mut self, deliveries: &[Delivery]) {
        let windows = deliveries
            .iter()
            .flat_map(|it| std::iter::repeat(key_of(&it.source, it.sha256)).zip(it.parts.iter().map(|part| part.0)));
        let ends = self.load_ends.get_or_insert_default();
        for (key, span) in windows.into_grouping_map().minmax() {
            ends.extend(span.into_option().into_iter().flat_map(|(first, last)| [(first, key), (last, key)]));
        }
        let (inner, mut places) = (LOAD_ENDS_MAX..ends.len().saturating_sub(LOAD_ENDS_MAX), 0..);
        ends.retain(|_| places.next().is_none_or(|place| !inner.contains(&place)));
    }

    /// From the first to the last window of the loaded files that have not been withdrawn.
    pub fn loaded_span(&self) -> Option<(Window, Window)> {
        let ends = self.load_ends.as_ref()?;
        Some((ends.first()?.0, ends.last()?.0))
    }

    pub fn is_between_loads(&self, window: Window) -> bool {
        self.loaded_span().is_some_and(|(first, last)| first < window && window < last)
    }

    /// Whether loads have rows of the window, or on both sides of it.
    pub fn is_loaded(&self, window: Window) -> bool {
        self.windows.get(&window).is_some_and(|facts| facts.is_loaded)
            || self.is_between_loads(window)
            || self.loaded.containing(window.start_unix_s.saturating_mul(1000)).is_some()
    }
}

/// A load's source belongs to no box, so its name will do.
pub(crate) fn key_of(source: &Source, sha256: Digest) -> Digest {
    Digest::of(&[&sha256.0, source.name.as_bytes()].concat())
}

pub fn too_large() -> Refusal {
    Refusal::Invalid(format!(
        "a load may have {LOAD_PARTS_MAX} windows, counted once for each file that has rows of them: load fewer at a time"
    ))
}

//! The empty stretches that a loaded file speaks for. The windows at the ends of each note how far they reach.

use std::collections::BTreeMap;

use itertools::Itertools;
use xorcast_model::{Digest, Window};

use super::coverage::key_of;
use crate::table::TableData;
use crate::{Delivery, Position, Refusal, Rule, Rules, window_after};

/// Rows that are further apart may be late or misdated, with a daily file missing between them.
pub(super) const STEP_INSIDE_FILE_S_MAX: i64 = 86_400;
const STEP_BETWEEN_FILES_S_MAX: i64 = 3_600;

pub(crate) type RowsByWindow = BTreeMap<Window, u64>;

/// From one window with rows to the next.
type Step = (Window, Window);

fn length_s((start, end): Step) -> i64 {
    end.start_unix_s.saturating_sub(start.start_unix_s).saturating_abs()
}

/// The windows of each file, by its key.
fn windows_by_file(load: &[Delivery]) -> BTreeMap<Digest, RowsByWindow> {
    let mut files = BTreeMap::<_, RowsByWindow>::new();
    for Delivery { source, sha256, parts, .. } in load {
        files
            .entry(key_of(source, *sha256))
            .or_default()
            .extend(parts.iter().map(|(window, file)| (*window, file.rows)));
    }
    files
}

impl TableData {
    /// Gives whether any file is new.
    pub fn load_by_guesses(&mut self, deliveries: Vec<Delivery>, rules: Rules, now: Position) -> Result<bool, Refusal> {
        let files = windows_by_file(&deliveries);
        if rules.has(Rule::LoadSpans) {
            self.link_windows(&files);
        } else if let Some((first, last)) = files.values().flat_map(|it| it.keys()).minmax().into_option() {
            self.loaded.add((first.start_unix_s * 1000, last.close_unix_ms(self.table.window_s) - 1), 1);
        }
        let new_files = self.list_loaded(deliveries, rules, now)?;
        for (source, sha256, name) in &new_files {
            self.note_replacement(source, name, &files[&key_of(source, *sha256)]);
        }
        if rules.has(Rule::LoadSpans) {
            self.revive_results(files.into_values().flat_map(|it| it.into_keys()).collect());
        }
        Ok(!new_files.is_empty())
    }

    /// Call it before the load's files are listed.
    fn link_windows(&mut self, files: &BTreeMap<Digest, RowsByWindow>) {
        self.loaders.get_or_insert_default();
        let lengths_s = i64::from(self.table.window_s) + 1..=STEP_INSIDE_FILE_S_MAX;
        let mut earlier = RowsByWindow::new();
        for (&key, windows) in files.iter().sorted_by_key(|(_, windows)| windows.keys().next_back().copied()) {
            let steps = windows.keys().copied().tuple_windows().filter(|&it| lengths_s.contains(&length_s(it)));
            let steps = Vec::from_iter(steps.filter(|&it| !self.meets_another_file(it, windows, &earlier)));
            let short_s = steps.iter().map(|&it| length_s(it)).filter(|&it| it <= STEP_BETWEEN_FILES_S_MAX).max();
            let ends = [(windows.keys().next(), -1), (windows.keys().next_back(), 1)].into_iter();
            let outward = ends.filter_map(|(end, sign)| Some((*end?, window_after(*end?, sign * short_s?))));
            for (own, other) in steps.into_iter().flat_map(|it| [it, (it.1, it.0)]).chain(outward) {
                self.window_mut(own).links.get_or_insert_default().insert((other, key));
            }
            earlier.extend(windows);
        }
    }

    /// Whether earlier files that skip less have rows at both its ends, more rows at one, or rows there that are closer
    /// together. The new one may then have only corrections, or late rows.
    fn meets_another_file(&self, step @ (start, end): Step, own: &RowsByWindow, earlier: &RowsByWindow) -> bool {
        let with_rows = |first: Window, last: Window| {
            let kept = self.windows.range(first..=last).filter(|(_, it)| it.is_loaded && it.stored().totals.rows > 0);
            let expired = self.expiries.0.range(first..=last).filter(|(_, it)| it.known.totals.rows > 0);
            kept.map(|it| it.0).chain(expired.map(|it| it.0)).chain(earlier.range(first..=last).map(|it| it.0)).copied()
        };
        let skips_less = |&window: &Window| {
            let (back, forth) = self.reach_of(window);
            length_s((back, window)).max(length_s((window, forth))) < length_s(step)
        };
        let near_s = length_s(step) - 1;
        let is_crowded = |own| with_rows(window_after(own, -near_s), window_after(own, near_s)).any(|it| it != own);
        let has_both_ends = [start, end].into_iter().all(|it| with_rows(it, it).next().is_some());
        let has_more = |it| {
            own.get(&it).is_some_and(|rows| earlier.get(&it).max(Some(&self.content(it).totals.rows)) > Some(rows))
        };
        with_rows(start, end)
            .filter(skips_less)
            .any(|it| is_crowded(it) || has_more(it) || (has_both_ends && (it == start || it == end)))
    }
}

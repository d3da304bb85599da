//! A loaded file that is withdrawn takes its word for its windows with it.

use std::collections::BTreeSet;
use std::iter::successors;

use itertools::Itertools;
use xorcast_model::Window;

use crate::coverage::key_of;
use crate::file::FileFacts;
use crate::table::TableData;
use crate::{Input, Position, Reading, window_after};

/// Whose results one withdrawal has judged anew: four years of quarter hours.
const EMPTY_WINDOWS_MAX: usize = 140_000;

impl TableData {
    pub fn take_back_load(&mut self, file: &FileFacts) {
        let (key, parts) =
            (key_of(&file.source, file.sha256), Vec::from_iter(file.parts().filter(|_| self.has_had_loads())));
        let Some((first, last)) = parts.iter().map(|part| part.window).minmax().into_option() else { return };
        for part in &parts {
            if let Some(expiry) = self.expiries.0.get_mut(&part.window) {
                expiry.linked = expiry.linked.take().filter(|_| expiry.known.totals.rows > 0);
            }
            let Some(facts) = self.windows.get_mut(&part.window).filter(|it| it.is_loaded) else { continue };
            // Those that join it to other files hold again for its mended copy.
            facts.links.iter_mut().for_each(|links| links.retain(|it| it.1 != key || !(first..=last).contains(&it.0)));
            facts.withdrawn_rows = facts.withdrawn_rows.max(Some(part.rows));
        }
        self.touch_around(parts.iter().map(|part| part.window).collect());
    }

    /// Call it when these windows are vouched for. The void results beside those that were withdrawn may be final again.
    pub fn revive_results(&mut self, windows: Vec<Window>) {
        let has_fallen =
            |window: &Window| self.windows.get(window).is_some_and(|it| it.is_loaded && !it.has_standing_load());
        self.touch_around(windows.into_iter().filter(has_fallen).collect());
    }

    /// These windows, and the empty stretches beside them.
    fn touch_around(&mut self, windows: Vec<Window>) {
        let mut stretches = BTreeSet::new();
        for &window in &windows {
            stretches.extend(self.loaded_before(window).next().map(|start| (start, window)));
            stretches.extend(self.loaded_from(window_after(window, 1)).next().map(|end| (window, end)));
        }
        let next = |window: &Window| Some(window_after(*window, self.table.window_s.into()));
        let empty = stretches
            .into_iter()
            .flat_map(|(start, end)| successors(next(&start), next).take_while(move |&it| it < end));
        self.touched.extend(empty.take(EMPTY_WINDOWS_MAX).chain(windows));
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

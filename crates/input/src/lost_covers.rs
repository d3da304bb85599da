//! A result is void while its window has lost the word that made it final, even if it holds no withdrawn row.

use std::collections::{BTreeMap, BTreeSet};

use rangemap::RangeMap;
use xorcast_model::Window;

use crate::table::TableData;
use crate::{Input, Position, Reading, Rule, TableId};

/// By table and the start of each such stretch: its end, and when it lost its word.
pub(crate) type LostCovers = BTreeMap<(TableId, Window), (Window, Position)>;

impl TableData {
    pub fn has_any_word(&self, window: Window) -> bool {
        let is_excused = || self.sources.keys().any(|source| self.voucher(source, window).is_some());
        self.has_word_on_loads(window) || (!self.lacks_load(window) && !self.is_in_debt(window) && is_excused())
    }

    /// Call it before the table is dropped. Its debts go with it, but its void results outlive it.
    pub fn note_lost_covers(&mut self) {
        let Some(coverage) = &self.coverage else { return self.note_older_lost_covers() };
        let (table, covers) = (self.table.created_at, self.lost_covers.get_or_insert_default());
        let noted = covers.extract_if(.., |key, _| key.0 == table).map(|((_, start), (end, at))| (start..end, at));
        let owed = coverage.debts.iter().flat_map(|debt| debt.owed.runs().map(|run| (run, debt.at)));
        let runs = RangeMap::from_iter(noted.chain(owed));
        covers.extend(runs.into_iter().map(|(run, at)| ((table, run.start), (run.end, at))));
    }

    /// In any table that has had this name, unless the present one vouches for the window.
    fn cover_lost_at(&self, table: TableId, window: Window) -> Option<Position> {
        let noted =
            self.lost_covers.as_ref().and_then(|it| it.range((table, Window::EARLIEST)..=(table, window)).next_back());
        let noted = noted.filter(|(_, (end, _))| window < *end && !self.has_any_word(window)).map(|(_, &(_, at))| at);
        match &self.coverage {
            _ if table != self.table.created_at => noted,
            Some(coverage) => coverage.owed_for(window).map(|it| it.at).chain(noted).max(),
            None => self.has_had_loads().then(|| self.cover_seems_lost_at(window))?,
        }
    }
}

impl Input {
    /// Whether a job read a window whose word a withdrawal has taken since, or that has become a gap between loads.
    pub fn has_lost_cover(&self, table: &str, reading: &Reading, windows: &BTreeSet<Window>) -> bool {
        let data = self.legacies.get(table).or(self.tables.get(table));
        let may_have =
            |it: &TableData| !it.losses.is_empty() || (it.lost_covers.is_some() && self.rules.has(Rule::PinnedDoubts));
        data.filter(|_| self.rules.has(Rule::LoadSpans)).filter(|it| may_have(it)).is_some_and(|data| {
            windows.iter().filter_map(|&it| data.cover_lost_at(reading.table, it)).any(|at| at > reading.position)
        })
    }
}

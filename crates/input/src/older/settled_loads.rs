//! What version 2 has settled about loads stays settled: the times that it vouched for count as stated.

use std::collections::BTreeMap;

use itertools::Itertools;
use xorcast_model::Window;

use crate::coverage::Coverage;
use crate::debts::Debt;
use crate::persistent::Shared;
use crate::shelf::hint_of_bytes;
use crate::table::TableData;
use crate::times::{ALL_TIME, Times, time_of};

impl TableData {
    pub(super) fn settle_guesses_about_loads(&mut self) {
        self.note_older_lost_covers();
        let (mut coverage, mut unvouched, mut debts) = (Coverage::default(), Times::default(), BTreeMap::new());
        for (window, end) in self.edges_of_words().into_iter().tuple_windows() {
            let time = || [window..end];
            let facts = self.windows.get(&window);
            if self.load_stands(window) || (facts.is_some_and(|it| it.is_loaded) && self.has_rows(window)) {
                coverage.loaded.add(time());
            }
            let replacements = facts.into_iter().flat_map(|it| &it.replacements).flatten();
            if self.lacks_load(window) {
                unvouched.add(time());
                replacements
                    .for_each(|it| debts.entry((&it.source, it.sha256)).or_insert_with(Times::default).add(time()));
            } else if self.seems_loaded(window) && !coverage.loaded.contains(&window) {
                coverage.stated.add(time());
            }
            for source in self.older_given_up_loaders(window) {
                coverage.lost.entry(source.clone()).or_default().add(time());
            }
        }
        let debts = Vec::from_iter(debts.into_iter().map(|((source, sha256), owed)| {
            // A sealed file goes by its digest.
            let blocks = self.shelf.unsealed_blocks_with(hint_of_bytes(sha256)).map(|(id, _)| id);
            let file = self.files_in(blocks).map(|(_, it)| it).find(|it| it.sha256 == sha256);
            let name = file.as_ref().and_then(|it| it.names.last().cloned()).unwrap_or(sha256.to_string());
            let withdrawals = owed.runs().filter_map(|it| self.losses.get(&it.start)).map(|it| it.withdrawn_at);
            let (source, at, content) =
                (source.clone(), withdrawals.max().unwrap_or(0), file.map_or(sha256, |it| it.content()));
            Debt { source, name, sha256, content, at, owed, ..Debt::default() }
        }));
        // A stated time that waits beside a debt holds again once that is paid.
        coverage.stated.add(self.stated_spans());
        self.coverage = Some(Shared::new(coverage));
        debts.into_iter().for_each(|debt| self.add_debt(debt));
        let (history, coverage) = (self.history(), self.coverage_mut());
        let mut vouched = Times::from_iter([ALL_TIME]);
        vouched.take_out(unvouched.runs());
        for debt in &mut coverage.debts {
            debt.owed.take_out(vouched.runs());
            unvouched.take_out(debt.owed.runs());
        }
        // Excusing the collectors was enough for these.
        coverage.stated.add(coverage.gaps(history).runs());
        coverage.stated.take_out(unvouched.runs());
        self.forget_guesses_about_loads();
    }

    /// Between two of these, version 2 says the same of every window.
    fn edges_of_words(&self) -> Vec<Window> {
        let recorded = self.windows.keys().chain(self.expiries.0.keys()).map(|&it| time_of(it, self.table.window_s));
        let edges = recorded.chain(self.stated_spans()).flat_map(|it| [it.start, it.end]);
        let edges =
            edges.chain(self.loads_given_up_before()).chain(self.first_receipt()).map(|it| self.first_window_from(it));
        edges.chain([Window::EARLIEST]).sorted().dedup().collect()
    }

    fn forget_guesses_about_loads(&mut self) {
        for window in Vec::from_iter(self.windows.iter().filter(|it| it.1.is_loaded).map(|it| *it.0)) {
            let facts = &mut *self.windows[&window];
            (facts.links, facts.replacements) = (None, None);
        }
        for window in Vec::from_iter(self.expiries.0.iter().filter(|it| it.1.linked.is_some()).map(|it| *it.0)) {
            self.expiries.0[&window].linked = None;
        }
        (self.loaders, self.stated) = (None, None);
        self.touched.clear();
    }
}

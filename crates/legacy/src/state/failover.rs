//! A collector may turn to another box before its own has left the grid, or before the log has heard of that.
//!
//! Its departure takes a file for a copy only if a result was final before that came, the first box has delivered nothing
//! since, and the two had no equal files before. A push never gives way to a file that was listed in part. Any other pair is
//! left to an operator: see `equal_files`. If only the first of those three is not so, the results that have both are withheld.

use std::collections::{BTreeMap, BTreeSet};

use xorcast_model::{NodeId, Window};

use super::content::{Content, Progress, start_of};
use super::departed::DepartedCopy;
use super::tables::TableData;
use super::withdrawn_input::{Holding, Holdings};
use super::{File, Position, Rules, Source, State, Verdict, changed};

/// The same bytes as a departed box's, on a box that is still there.
struct LaterCopy {
    heir: NodeId,
    content: Content,
    added_at: Position,
    first: DepartedCopy,
}

impl State {
    pub(super) fn note_departed(&mut self, nodes: BTreeSet<NodeId>) -> Verdict {
        let before = std::mem::replace(&mut self.additions.departed, nodes.clone());
        let tables = Vec::from_iter(self.tables.keys().filter(|_| self.follows(Rules::Third)).cloned());
        for (table, &node) in itertools::iproduct!(&tables, nodes.difference(&before)) {
            self.doubt_files_of_ended_sources(table, node);
            for copy in self.tables[table].later_copies(node, &nodes, self.rules()) {
                let (equal_files, key) = (&self.tables[table].ledger.equal_files, copy.first.key);
                if !self.follows(Rules::Fourth) || equal_files.is_unowed_copy((copy.heir, key), (node, key)) {
                    self.count_once(table, copy);
                } else if equal_files.is_in_doubt((node, key)) {
                    self.mark_holders(table, &self.tables[table].doubled_by(&copy, self.position));
                }
            }
            self.tables.get_mut(table).expect("it was just named").ledger.review_equal_files(|_| true);
            self.review_after_move(table, node);
        }
        self.pack_idle_windows();
        changed(before != nodes)
    }

    /// As if the copy had come after the departure. The jobs in between have its rows twice.
    fn count_once(&mut self, table: &str, copy: LaterCopy) {
        let (data, now) = (self.tables.get_mut(table).expect("it has the copy"), self.position);
        let (holdings, [own, old]) = (data.doubled_by(&copy, now), data.listings_of_both(&copy));
        let LaterCopy { heir, content, first: first @ DepartedCopy { key, .. }, .. } = copy;
        // A spool's copy has the rows in their own windows.
        let (node, source, gone) = match (content.is_split, first.content.is_split) {
            (false, true) => (heir, content.source, own),
            (true, false) => (first.node, first.content.source, old),
            _ => (first.node, first.content.source, matching(&old, &own)),
        };
        data.retire(&gone, now);
        data.ledger.of_mut(node).update(key, source, |it| gone.iter().for_each(|&(window, _)| it.unlist(window)));
        if node == heir {
            self.inherit(table, &Source::new(heir, Source::INGEST), &[key], first);
        } else {
            self.pass_on_guards(table, (node, key), (heir, key));
        }
        self.mark_holders(table, &holdings);
    }
}

impl TableData {
    /// The copy's, and the first file's.
    fn listings_of_both(&self, LaterCopy { heir, content, first, .. }: &LaterCopy) -> [Vec<(Window, File)>; 2] {
        [(*heir, content), (first.node, &first.content)]
            .map(|(node, it)| self.of_box_in(&it.windows.iter().copied().collect(), node, |file| it.is_listed_as(file)))
    }

    /// Where jobs have both files.
    fn doubled_by(&self, copy: &LaterCopy, now: Position) -> Holdings {
        let [own, old] = self.listings_of_both(copy);
        let is_twin = !copy.content.is_split && !copy.first.content.is_split;
        let doubled = if is_twin { matching(&old, &own) } else { [own, old].concat() };
        doubled.iter().map(|&(window, _)| (window, vec![Holding { pins: copy.added_at..now, segment: None }])).collect()
    }

    fn later_copies(&self, node: NodeId, departed: &BTreeSet<NodeId>, rules: Rules) -> Vec<LaterCopy> {
        let listed = self.ledger.of(node).into_iter().flat_map(|it| it.contents());
        let mut firsts = BTreeMap::from_iter(listed.filter(|(_, it)| !it.windows.is_empty()));
        let (mut copies, mut last_added_at) = (Vec::new(), None);
        for (heir, ledger) in self.ledger.boxes().filter(|(it, _)| !departed.contains(it)) {
            if firsts.is_empty() {
                break;
            }
            let same = Vec::from_iter(
                ledger.contents().filter(|(key, it)| firsts.contains_key(key) && !it.windows.is_empty()),
            );
            let mut dates = BTreeMap::new();
            self.listed_by(heir, &same.iter().flat_map(|(_, it)| it.windows.clone()).collect(), |it| {
                let date = dates.entry(start_of(it.file.content)).or_insert(it.added_at);
                *date = it.added_at.min(*date);
            });
            let equal = BTreeSet::from_iter(same.iter().map(|(_, it)| it.blake3_start()));
            dates.retain(|it, _| rules < Rules::Fourth || equal.contains(it));
            if dates.values().any(|&it| it < *last_added_at.get_or_insert_with(|| self.last_added_at(node))) {
                continue;
            }
            for (key, content) in same {
                let is_whole = firsts[&key].progress == Progress::Acknowledged;
                if let Some(&added_at) = dates.get(&content.blake3_start()).filter(|_| is_whole || content.is_split) {
                    let first = DepartedCopy { node, key, content: firsts.remove(&key).expect("it was there") };
                    copies.push(LaterCopy { heir, content, added_at, first });
                }
            }
        }
        copies
    }

    fn last_added_at(&self, node: NodeId) -> Position {
        let mut last = 0;
        self.listed_by(node, &self.windows.keys().copied().collect(), |it| last = it.added_at.max(last));
        last
    }
}

/// In each window, as many of the `old` listings as there are `new` ones.
fn matching(old: &[(Window, File)], new: &[(Window, File)]) -> Vec<(Window, File)> {
    let mut left = itertools::Itertools::counts(new.iter().map(|&(window, _)| window));
    let mut has_match = |window| left.get_mut(&window).filter(|it| **it > 0).map(|it| *it -= 1).is_some();
    old.iter().filter(|&&(window, _)| has_match(window)).cloned().collect()
}

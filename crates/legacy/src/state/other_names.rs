//! A file is its content, and is listed under the name by which it came first. An operator may know it by another.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use xorcast_model::{Digest, NodeId};

use super::{Label, Rules, State};

/// Of one table. Past this, the oldest are known by their digests.
const NAMES_MAX: usize = 8_192;

/// By table, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct FileNames(BTreeMap<String, VecDeque<(NodeId, Digest, String)>>);

impl FileNames {
    pub fn add(&mut self, table: &str, node: NodeId, sha256: Digest, name: String) {
        let (names, entry) = (self.0.entry(table.to_owned()).or_default(), (node, sha256, name));
        if !names.contains(&entry) {
            names.drain(..names.len().saturating_sub(NAMES_MAX - 1));
            names.push_back(entry);
        }
    }

    pub fn of_box(&self, table: &str, node: NodeId) -> impl Iterator<Item = (Digest, &String)> {
        self.0.get(table).into_iter().flatten().filter(move |it| it.0 == node).map(|(_, sha256, name)| (*sha256, name))
    }

    pub fn forget_table(&mut self, table: &str) {
        self.0.remove(table);
    }
}

impl State {
    /// The same bytes have come under both `labels`.
    pub(super) fn note_names(&mut self, table: &str, node: NodeId, sha256: Digest, labels: [&str; 2]) {
        let names = labels.map(Label::bare);
        if self.follows(Rules::Third) && names[0] != names[1] {
            names.into_iter().for_each(|name| self.additions.other_names.add(table, node, sha256, name));
        }
    }

    /// Those of a box's files with several names that have this one.
    pub(super) fn also_called(&self, table: &str, node: NodeId, text: &str) -> BTreeSet<Digest> {
        let names = self.additions.other_names.of_box(table, node);
        names.filter(|&(sha256, name)| Label::stands_for(text, name, sha256)).map(|(sha256, _)| sha256).collect()
    }

    pub(super) fn forget_names_of_expired(&mut self, table: &str) {
        let ledger = &self.tables[table].ledger;
        if let Some(names) = self.additions.other_names.0.get_mut(table) {
            names.retain(|&(node, sha256, _)| {
                ledger.of(node).is_some_and(|it| it.content(sha256).is_some() || it.rejection(sha256).is_some())
            });
        }
    }
}

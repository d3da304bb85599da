//! Knows a file that one source of a box has delivered when it comes from another with other bytes, as it does if a
//! collector keeps compressed copies in a folder inside its spool, or sends them after its box has left. The same rows give the same chunks.

use std::collections::BTreeSet;

use xorcast_model::{NodeId, Window};

use super::tables::TableData;
use super::{Delivery, File, Label, Rules, Source, State};

impl State {
    /// The name of the file of which this is a copy.
    pub(super) fn original_of(&self, table: &str, Delivery { source, sha256, parts, .. }: &Delivery) -> Option<String> {
        let (data, ledger) = (&self.tables[table], self.tables[table].ledger.of(source.node));
        let is_listed = || ledger.and_then(|it| it.content(*sha256)).is_some_and(|it| !it.windows.is_empty());
        let is_other_folder = |name: &str| name != source.name && name != Source::INGEST;
        let own = ledger.filter(|it| it.source_names().any(is_other_folder));
        let departed = self.departed_besides(source.node).filter(|_| self.follows(Rules::Third));
        let departed = Vec::from_iter(departed.filter(|&node| data.ledger.of(node).is_some()));
        let has_rivals = own.is_some() || !departed.is_empty();
        if !self.follows(Rules::Second) || source.name == Source::INGEST || !has_rivals || is_listed() {
            return None;
        }
        let in_other_folder = own.and_then(|ledger| {
            data.with_same_rows(source.node, parts).find(|file| ledger.source_of(file).is_some_and(is_other_folder))
        });
        let original =
            in_other_folder.or_else(|| departed.iter().find_map(|&it| data.with_same_rows(it, parts).next()));
        original.map(|file| Label::bare(&file.name))
    }
}

impl TableData {
    /// A box's files that have other bytes than these parts, and the same rows.
    fn with_same_rows(&self, node: NodeId, parts: &[(Window, File)]) -> impl Iterator<Item = File> {
        let alike = parts.last().into_iter().flat_map(move |(newest, part)| {
            let others = self.of_box_in(&[*newest].into(), node, |file| file.content != part.content);
            others.into_iter().map(|(_, file)| file).filter(move |file| size(file) == size(part))
        });
        alike.filter(move |file| {
            let windows = BTreeSet::from_iter(parts.iter().map(|&(window, _)| window));
            have_same_rows(parts, &self.of_box_in(&windows, node, |it| it.content == file.content))
        })
    }
}

fn size(file: &File) -> (u64, u64) {
    (file.rows, file.objects.iter().map(|object| object.bytes).sum())
}

/// Which late rows share an object depends on when their file was taken. Parts can be compared only if they were packed alike.
fn have_same_rows(parts: &[(Window, File)], others: &[(Window, File)]) -> bool {
    let packing = |file: &File| Vec::from_iter(file.objects.iter().map(|object| object.whole().bytes));
    let digests = |file: &File| Vec::from_iter(file.objects.iter().map(|object| object.whole().digest));
    let pairs = parts.iter().zip(others).map(|((_, part), (_, other))| (part, other));
    let mut comparable = pairs.clone().filter(|(part, other)| packing(part) == packing(other)).peekable();
    parts.len() == others.len()
        && pairs.clone().all(|(part, other)| size(part) == size(other))
        && comparable.peek().is_some()
        && comparable.all(|(part, other)| digests(part) == digests(other))
}

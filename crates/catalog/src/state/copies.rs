//! Knows a file that one source of a box has delivered when it comes from another with other bytes, as it does if a
//! collector keeps compressed copies in a folder inside its spool. The same rows give the same chunks.

use std::collections::BTreeSet;

use xorcast_model::Window;

use super::tables::TableData;
use super::{Delivery, File, Label, Source};

impl TableData {
    /// The name of the file of which this is a copy.
    pub(super) fn original_of(&self, Delivery { source, sha256, parts, .. }: &Delivery) -> Option<String> {
        let (ledger, (newest, part)) = (self.ledger.of(source.node)?, parts.last()?);
        let is_other_folder = |name: &str| name != source.name && name != Source::INGEST;
        let is_listed = || ledger.content(*sha256).is_some_and(|content| !content.windows.is_empty());
        if source.name == Source::INGEST || !ledger.source_names().any(is_other_folder) || is_listed() {
            return None;
        }
        let others = self.of_box_in(&[*newest].into(), source.node, |file| file.content != part.content);
        let original = others.into_iter().filter(|(_, file)| size(file) == size(part)).find(|(_, file)| {
            let windows = BTreeSet::from_iter(parts.iter().map(|&(window, _)| window));
            have_same_rows(parts, &self.of_box_in(&windows, source.node, |it| it.content == file.content))
                && ledger.source_of(file).is_some_and(is_other_folder)
        });
        original.map(|(_, file)| Label::bare(&file.name))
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

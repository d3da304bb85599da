//! Knows a file that one source of a box has delivered when it comes from another with other bytes, as it does if a
//! collector keeps compressed copies in a folder inside its spool, or sends them after its box has left. The same rows give the same chunks.

use std::collections::BTreeSet;

use xorcast_model::{Digest, NodeId, Window};

use super::content::{Content, Progress};
use super::equal_files::Cause;
use super::tables::TableData;
use super::{Delivery, File, Label, Refusal, Rules, Source, State};

impl State {
    /// Refuses a copy. What came first is not taken for the original if it may be from an archive: gives any such file.
    pub(super) fn check_is_no_copy(
        &self,
        table: &str,
        Delivery { source, sha256, parts, .. }: &Delivery,
    ) -> Result<Option<Digest>, Refusal> {
        let (data, ledger) = (&self.tables[table], self.tables[table].ledger.of(source.node));
        let is_listed = || ledger.and_then(|it| it.content(*sha256)).is_some_and(|it| !it.windows.is_empty());
        let is_other_folder = |name: &str| name != source.name && name != Source::INGEST;
        let own = ledger.filter(|it| it.source_names().any(is_other_folder));
        let departed = self.departed_besides(source.node).filter(|_| self.follows(Rules::Third));
        let departed = Vec::from_iter(departed.filter(|&node| data.ledger.of(node).is_some()));
        let has_rivals = own.is_some() || !departed.is_empty();
        if !self.follows(Rules::Second) || source.name == Source::INGEST || !has_rivals || is_listed() {
            return Ok(None);
        }
        let (refusal, mut archived) = (|file: File| Refusal::Copy { original: Label::bare(&file.name) }, None);
        for (ledger, file) in
            own.into_iter().flat_map(|it| data.with_same_rows(source.node, parts).map(move |file| (it, file)))
        {
            let Some((key, content)) = ledger.listed_as(&file) else { continue };
            if !is_other_folder(&ledger.source(content.source).name) {
                continue;
            }
            if !(self.follows(Rules::Fourth) && is_unclaimed(&content) && ledger.may_be_archive(content.source)) {
                return Err(refusal(file));
            }
            archived = Some(key);
        }
        departed.iter().find_map(|&it| data.with_same_rows(it, parts).next()).map(refusal).map_or(Ok(archived), Err)
    }

    /// Of two files with the same rows, one that may be from an archive gives way once the other is known to be a
    /// collector's. It is then as if the original had come first.
    pub(super) fn replace_archived_copies(&mut self, table: &str, node: NodeId) -> Result<(), Refusal> {
        let ledger = &self.tables[table].ledger;
        let pairs = ledger.equal_files.of_box(node).filter(|(_, it)| it.cause == Cause::SameRows);
        let pairs = Vec::from_iter(pairs.flat_map(|(key, it)| [(key, it.other), (it.other, key)]));
        let Some(of_box) = ledger.of(node).filter(|_| !pairs.is_empty()) else { return Ok(()) };
        let archives = BTreeSet::from_iter(of_box.all_sources().map(|it| it.0).filter(|&it| of_box.may_be_archive(it)));
        for (original, key @ (_, sha256)) in pairs {
            let whole = |key| self.tables[table].ledger.content(key).filter(|it| it.progress == Progress::Acknowledged);
            let Some((original, copy)) = whole(original).zip(whole(key)) else { continue };
            let windows = BTreeSet::from_iter(copy.windows.iter().copied());
            let is_archived = is_unclaimed(&copy) && archives.contains(&copy.source) && copy.expired.is_empty();
            if !is_archived || archives.contains(&original.source) {
                continue;
            }
            let [kept, gone] = [&original, &copy].map(|it| self.listings(table, node, it, &windows));
            if have_same_rows(&kept, &gone) {
                self.take_back(table, &gone, &[])?;
                let ledger = &mut self.windowed_mut(table)?.ledger;
                ledger.of_mut(node).update(sha256, copy.source, |it| *it = Content::of_source(copy.source));
                ledger.review_equal_files(|it| it == sha256);
                self.review_refused_rows(table, node, windows);
            }
        }
        Ok(())
    }
}

/// Neither a receipt nor an operator has vouched for it.
fn is_unclaimed(content: &Content) -> bool {
    content.named_through.is_none() && content.excused_through.is_none()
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

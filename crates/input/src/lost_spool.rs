//! A folder that is lost may take files and their receipt with it. A further receipt, for a correction alone, then looks
//! just like a whole one. So a window of which nothing came through the old folder needs an operator's word too.
//!
//! A source with `@` may go on through another box. There it is in doubt only if it shows less than the grid knew of.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};
use xorcast_model::{NodeId, Window};

use crate::source::{SourceFacts, Standing};
use crate::table::TableData;
use crate::window::Voucher;
use crate::{Line, Position, Rule, Rules, Source};

/// Tells each source's folder on a box from any that takes its place, be it a copy.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct FolderIds {
    #[n(0)]
    pub by_source: BTreeMap<String, u64>,
    #[n(1)]
    pub now_unix_ms: i64,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct KnownFolder {
    #[n(0)]
    id: u64,
    /// When it was found to have taken another's place.
    #[n(1)]
    replaced: Option<(Position, i64)>,
    /// Its source was stopped, and has delivered nothing since. So it may have been removed on purpose.
    #[cbor(n(2), default)]
    pub is_retired: bool,
    /// The ID of the table's folder, while this one is undecided. From version 4 on.
    #[n(3)]
    parent: Option<u64>,
}

impl SourceFacts {
    fn folder_on(&self, node: NodeId) -> Option<&KnownFolder> {
        self.folder.as_ref().or_else(|| self.folders.as_ref()?.get(&node))
    }

    fn set_folder(&mut self, source: &Source, node: NodeId, folder: Option<KnownFolder>) {
        match (source.node, folder) {
            (Some(_), folder) => self.folder = folder,
            (None, Some(folder)) => _ = self.folders.get_or_insert_default().insert(node, folder),
            (None, None) => self.folders.iter_mut().for_each(|it| _ = it.remove(&node)),
        }
    }

    /// An undecided folder that had files, and has not merely been removed from the table's own.
    pub(crate) fn was_lost_on(&self, node: NodeId) -> bool {
        self.folder_on(node).is_some_and(|it| it.parent.is_some() && it.replaced.is_some())
    }
}

impl TableData {
    fn undecided_on(&self, node: NodeId) -> Vec<(Source, bool)> {
        let all = self.sources_of(Some(node)).chain(self.sources_of(None));
        Vec::from_iter(all.filter_map(|(source, facts)| match &facts.standing {
            Standing::Undecided(boxes) => Some((source.clone(), *boxes.get(&node)?)),
            _ => None,
        }))
    }

    /// Call it before the folders that have gone are forgotten, and before any becomes a source.
    pub fn note_lost_undecided(&mut self, node: NodeId, ids: &FolderIds, now: Position) {
        for (source, _) in self.undecided_on(node) {
            let facts = self.source_mut(&source);
            let is_lost = |it: &&KnownFolder| {
                let differs = |name: &str, id| ids.by_source.get(name).is_some_and(|&it| Some(it) != id);
                it.replaced.is_none() && (differs(Source::SPOOL, it.parent) || differs(&source.name, Some(it.id)))
            };
            if let Some(known) = facts.folder_on(node).filter(is_lost) {
                let lost = KnownFolder { replaced: Some((now, ids.now_unix_ms)), ..known.clone() };
                facts.set_folder(&source, node, Some(lost));
            }
        }
    }

    /// One without files has nothing to lose.
    pub fn note_undecided(&mut self, node: NodeId, ids: &FolderIds) {
        for (source, has_files) in self.undecided_on(node) {
            let both = ids.by_source.get(&source.name).zip(ids.by_source.get(Source::SPOOL)).filter(|_| has_files);
            let known =
                both.map(|(&id, &parent)| KnownFolder { id, replaced: None, is_retired: false, parent: Some(parent) });
            let facts = self.source_mut(&source);
            if !facts.was_lost_on(node) {
                facts.set_folder(&source, node, known);
            }
        }
    }

    pub fn note_folders(&mut self, node: NodeId, ids: FolderIds, rules: Rules, now: Position) {
        for (name, id) in ids.by_source {
            let source = Source::new(node, &name);
            let Some(facts) = self.sources.get_mut(&source).filter(|it| it.standing == Standing::Feeding) else {
                continue;
            };
            let new = KnownFolder { id, replaced: None, is_retired: false, parent: None };
            let known = match source.node {
                Some(_) => facts.folder.get_or_insert(new.clone()),
                None if rules.has(Rule::DeclaredSources) => {
                    facts.folders.get_or_insert_default().entry(node).or_insert(new.clone())
                }
                None => continue,
            };
            if known.id != id || known.is_retired {
                // A standby's folder has nothing to lose.
                let was_in_use = !known.is_retired && (source.node.is_some() || facts.via == Some(node));
                *known = KnownFolder { replaced: was_in_use.then_some((now, ids.now_unix_ms)), ..new };
            }
        }
    }

    /// What a receipt is worth. Call it once its source has been heard from, and before its files are named.
    pub(crate) fn voucher_by_receipt(&self, source: &Source, window: Window, lines: &[Line], rules: Rules) -> Voucher {
        let voucher = self.voucher_by_folder(source, window);
        let may_fail_over = source.node.is_none() && rules.has(Rule::DeclaredSources);
        let earlier = self.windows.get(&window).and_then(|it| it.vouchers.get(source));
        if !may_fail_over || earlier.is_none() || voucher == Voucher::UnprovenReceipt {
            return voucher;
        }
        // A collector that has kept its list only ever adds to it, so of two receipts one has all of the other's files.
        let (mut new, mut omits, mut omits_from_elsewhere) =
            (BTreeSet::from_iter(lines.iter().map(|it| it.0)), false, false);
        for (_, file) in self.files_in(self.blocks_in([window], |holder| holder == source)) {
            if file.claims.iter().any(|it| it.window == window) && !new.remove(&file.sha256) {
                let mut boxes = file.live_parts(&self.expiries).map(|it| Some(it.head.node)).peekable();
                omits |= boxes.peek().is_some();
                omits_from_elsewhere |= boxes.any(|it| it != self.box_of(source));
            }
        }
        match earlier {
            _ if omits_from_elsewhere && !new.is_empty() => Voucher::PartialReceipt,
            Some(Voucher::PartialReceipt) if !omits => Voucher::Receipt,
            Some(doubted @ (Voucher::PartialReceipt | Voucher::AcceptedReceipt)) => doubted,
            _ => voucher,
        }
    }

    fn voucher_by_folder(&self, source: &Source, window: Window) -> Voucher {
        let folder = self.sources.get(source).and_then(|it| it.folder_on(source.node.or(it.via)?));
        let replaced = folder.and_then(|it| it.replaced);
        let Some((replaced_at, unix_ms)) = replaced else { return Voucher::Receipt };
        // Such a file holds its window back until a receipt names it, which shows that the collector has kept its list.
        // One with later rows proves nothing, as a later window's receipt names it anyway.
        let has_earlier_file = || {
            self.files_in(self.blocks_in([window], |holder| holder == source)).any(|(_, file)| {
                file.live_parts(&self.expiries)
                    .max_by_key(|it| it.window)
                    .is_some_and(|it| it.window == window && it.head.added_at < replaced_at)
                    && file.named_through < Some(window)
            })
        };
        let began_later = window.start_unix_s.saturating_mul(1000) >= unix_ms;
        // A window that is filled again is judged by what it had.
        let is_sound = || began_later || self.has_ever_expired(window) || has_earlier_file();
        match self.windows.get(&window).and_then(|it| it.vouchers.get(source)) {
            None | Some(Voucher::Operator) if is_sound() => Voucher::Receipt,
            None => Voucher::UnprovenReceipt,
            Some(Voucher::Operator) => Voucher::AcceptedReceipt,
            Some(receipt) => receipt,
        }
    }
}

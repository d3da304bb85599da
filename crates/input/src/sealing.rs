//! Moves blocks into manifests, and back. Neither changes any fact or sum.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use minicbor::{Decode, Encode};
use xorcast_model::{Object, SegmentId, Window, cbor};

use crate::effect::Effect;
use crate::expiry::EXPIRED_LISTINGS_MAX;
use crate::file::FileFacts;
use crate::manifest::{Sealed, SealedBlock, Summary};
use crate::shelf::BlockId;
use crate::table::TableData;
use crate::{
    Content, Input, Manifest, Mended, Position, Refusal, Removal, Rule, Rules, Stored, Verdict, changed,
    was_recovered_between,
};

/// About 200 kB, unless they have late rows.
const BLOCKS_PER_MANIFEST_MAX: usize = 128;

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[cbor(flat)]
pub enum Sealing {
    /// It is refused if any of the blocks has changed since the bytes were made. So rivals do no harm.
    #[n(0)]
    Seal(#[n(0)] Draft, #[n(1)] Stored),
    /// The bytes are checked against the manifest's digest.
    #[n(1)]
    Unseal(#[n(0)] Position, #[cbor(n(1), with = "minicbor::bytes")] Vec<u8>),
    /// It is refused if the manifest has been mended or unsealed meanwhile.
    #[n(2)]
    Mend(#[n(0)] Mended),
    /// An operator's word that the manifest is lost. Its files no longer count, and their windows wait to be called whole.
    #[n(3)]
    GiveUp(#[n(0)] Position),
}

/// Blocks that could be one manifest, as they were at `seen`.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Draft {
    #[n(0)]
    pub table: String,
    #[n(1)]
    pub window: Window,
    #[n(2)]
    pub segment: SegmentId,
    #[n(3)]
    blocks: Vec<BlockId>,
    #[n(4)]
    seen: Position,
}

impl Sealing {
    pub(crate) fn object(&self) -> Option<&Object> {
        match self {
            Self::Seal(_, stored) | Self::Mend(Mended { stored, .. }) => Some(&stored.object),
            Self::Unseal(..) | Self::GiveUp(_) => None,
        }
    }
}

/// The expiry of a window must be able to do without a look at it.
fn may_be_sealed(file: &FileFacts) -> bool {
    !file.is_shared && file.listings.len() <= EXPIRED_LISTINGS_MAX
}

impl TableData {
    fn mentions_of(&self, ids: &[BlockId], home: Window) -> BTreeMap<BlockId, BTreeMap<Window, bool>> {
        let mut left: u32 = ids.iter().map(|id| self.shelf.blocks[id].windows).sum();
        let mut mentions = BTreeMap::from_iter(ids.iter().map(|&id| (id, BTreeMap::new())));
        for (&window, facts) in self.windows.range(..home).rev().interleave(self.windows.range(home..)) {
            for (id, own) in &mut mentions {
                own.extend(facts.blocks.get(id).map(|&is_visited| (window, is_visited)).inspect(|_| left -= 1));
            }
            if left == 0 {
                break;
            }
        }
        mentions
    }

    fn seal(&mut self, draft: Draft, stored: Stored, rules: Rules, now: Position) -> Verdict {
        let own = BTreeSet::from_iter(self.shelf.all_begun_in(draft.window));
        let is_as_seen = |id| own.contains(id) && self.shelf.blocks[id].changed_at <= draft.seen;
        let are_as_seen = draft.blocks.is_sorted_by(|a, b| a < b) && draft.blocks.iter().all(is_as_seen);
        let last = draft.blocks.last().filter(|_| are_as_seen && !was_recovered_between(draft.seen, now));
        let &block = last.ok_or(Refusal::ObjectMoved)?;
        let files = Vec::from_iter(self.files_in(draft.blocks.iter().copied()).map(|(_, file)| file));
        if !files.iter().all(may_be_sealed) {
            return Err(Refusal::ObjectMoved);
        }
        let (mut summary, mut segments) = (Summary::default(), BTreeSet::new());
        for file in &files {
            for part in file.parts() {
                segments.insert(part.head.segment);
                if part.rows > 0 {
                    let at = summary.listed_at.entry(part.window).or_default();
                    *at = part.head.added_at.max(*at);
                }
            }
            for (window, effect) in file.effects(&self.expiries) {
                if rules.has(Rule::KnownResends) {
                    summary
                        .holders_by_window
                        .get_or_insert_default()
                        .entry(window)
                        .or_default()
                        .insert(file.source.holder());
                }
                match effect {
                    Effect::Stored(segment, _, content) => {
                        *summary.totals.entry((window, segment)).or_default() += content
                    }
                    Effect::Note(source, note) => summary.notes.push((window, source, note)),
                    Effect::SetAside { segment, previous, rows } => {
                        let sum = summary.set_aside_rows.entry((window, segment, previous)).or_default();
                        *sum = sum.wrapping_add(rows);
                    }
                    Effect::Mention { .. } | Effect::Known(_) | Effect::Removal(_) => {}
                }
            }
        }
        summary.holders = draft.blocks.iter().map(|id| self.shelf.blocks[id].holder.clone()).collect();

        let mut windows = BTreeSet::new();
        for (id, mentions) in self.mentions_of(&draft.blocks, draft.window) {
            mentions.keys().for_each(|window| _ = self.windows[window].blocks.remove(&id));
            windows.extend(mentions.into_keys());
        }
        windows.iter().for_each(|window| _ = self.windows[window].blocks.insert(block, false));
        let segments = [draft.segment].into_iter().chain(segments).unique().collect();
        let (Draft { table, window, blocks, .. }, summary) = (draft, cbor::encode_compressed(&summary));
        let summary = bytes::Bytes::copy_from_slice(&summary);
        let manifest = Manifest { id: now, stored, table, window, segments, block, objects: 0, summary };
        self.shelf.seal(&blocks, manifest, windows.len() as u32);
        changed(true)
    }

    fn unseal(&mut self, manifest: &Manifest, Sealed(blocks): Sealed, now: Position) {
        let once = BTreeSet::from_iter(blocks.iter().flat_map(|it| it.mentions.keys().copied()));
        let mut kept = once.clone();
        kept.retain(|window| {
            self.windows.get_mut(window).is_some_and(|it| it.blocks.remove(&manifest.block).is_some())
        });
        self.spent.remove(&manifest.block);
        self.shelf.drop_manifest(manifest.id);
        for SealedBlock { id, mut block, mut mentions } in blocks {
            mentions.retain(|window, _| kept.contains(window));
            mentions.iter().for_each(|(window, &is_visited)| _ = self.windows[window].blocks.insert(id, is_visited));
            block.windows = mentions.len() as u32;
            self.spent.extend(mentions.is_empty().then_some(id));
            self.shelf.put_back(id, block, Some(manifest.window).filter(|it| kept.contains(it)));
            if kept != once {
                self.visit(id, now);
            }
        }
    }

    fn give_up_manifest(&mut self, manifest: &Manifest, now: Position, rules: Rules) {
        let Summary { totals, listed_at, notes, set_aside_rows, holders, holders_by_window } = manifest.summary();
        let own = self.windows.iter().filter(|(_, facts)| facts.blocks.contains_key(&manifest.block));
        for window in Vec::from_iter(own.map(|(&window, _)| window)) {
            let facts = self.window_mut(window);
            facts.blocks.remove(&manifest.block);
            for (&(_, segment), &content) in totals.iter().filter(|it| it.0.0 == window) {
                facts.segments.entry(segment).or_default().content -= content;
            }
            for (_, source, note) in notes.iter().filter(|it| it.0 == window).cloned() {
                self.tally(window, manifest.block, Effect::Note(source, note), false);
            }
            for (&(_, segment, previous), &rows) in set_aside_rows.iter().filter(|it| it.0.0 == window) {
                self.tally(window, manifest.block, Effect::SetAside { segment, previous, rows }, false);
            }
            if let Some(&from) = listed_at.get(&window).filter(|_| rules.has(Rule::KnownResends)) {
                // What their receipts named is gone, so they owe them again, or an operator's word that names them.
                let holders = holders_by_window.as_ref().and_then(|it| it.get(&window)).unwrap_or(&holders);
                holders.iter().for_each(|holder| self.window_mut(window).vouchers.remove_of(holder));
                for (&(_, segment), &Content { totals, digest }) in totals.iter().filter(|it| it.0.0 == window) {
                    let removal = Removal { from, until: now, segment, rows: totals.rows, withdrawn_at: None, digest };
                    self.tally(window, manifest.block, Effect::Removal(removal), true);
                }
            }
            self.relisted.insert(window);
            self.losses.entry(window).or_default().is_lost = true;
        }
        listed_at.keys().for_each(|&window| _ = self.expiries.0.entry(window).or_default());
        self.spent.remove(&manifest.block);
        self.forget_block(manifest.block, now);
    }
}

impl Input {
    pub(crate) fn change_sealing(&mut self, change: Sealing, now: Position) -> Verdict {
        let rules = self.rules;
        match change {
            Sealing::Seal(draft, stored) => return self.data_mut(&draft.table)?.seal(draft, stored, rules, now),
            Sealing::Unseal(id, bytes) => {
                let Some(manifest) = self.manifest(id).cloned() else { return changed(false) };
                let sealed = Sealed::open(&manifest.stored, &bytes).map_err(|it| Refusal::Invalid(it.to_string()))?;
                self.unseal(&manifest, sealed, now);
            }
            Sealing::Mend(Mended { manifest, stored, objects }) => {
                let manifest = self.manifest(manifest).filter(|it| it.objects > 0).ok_or(Refusal::ObjectMoved)?.clone();
                self.home_of(&manifest).shelf.renew_manifest(manifest.id, stored, objects, now);
            }
            Sealing::GiveUp(id) => {
                let Some(manifest) = self.manifest(id).cloned() else { return changed(false) };
                let data = self.home_of(&manifest);
                data.give_up_manifest(&manifest, now, rules);
                data.shelf.settle(now);
            }
        }
        changed(true)
    }

    /// Also for a copy of the state that is to be read.
    pub fn unseal(&mut self, manifest: &Manifest, sealed: Sealed, now: Position) {
        let data = self.home_of(manifest);
        data.unseal(manifest, sealed, now);
        data.shelf.settle(now);
    }

    /// A dropped table leaves its manifests to the next of its name.
    pub(crate) fn home_of(&mut self, manifest: &Manifest) -> &mut TableData {
        let is_dropped = self.legacies.contains_key(&manifest.table);
        &mut (if is_dropped { &mut self.legacies } else { &mut self.tables })[&manifest.table]
    }

    pub(crate) fn shelves(&self) -> impl Iterator<Item = &crate::shelf::Shelf> {
        self.tables.values().chain(self.legacies.values()).map(|data| &data.shelf)
    }

    pub fn manifests(&self) -> impl Iterator<Item = &Manifest> {
        self.shelves().flat_map(|shelf| shelf.manifests.values().map(|it| &**it))
    }

    pub fn manifest(&self, id: Position) -> Option<&Manifest> {
        self.shelves().find_map(|shelf| shelf.manifests.get(&id)).map(|it| &**it)
    }

    /// Those that have files of a window.
    pub fn manifests_in(&self, table: &str, window: Window) -> Vec<Manifest> {
        crate::needed_by(|| self.data(table).map(|data| data.blocks_in([window], |_| true))).1
    }

    /// Those whose own window has expired, but not all others. They must come back to let go of their objects.
    pub fn outlived_manifests(&self) -> impl Iterator<Item = &Manifest> {
        let has_expired = |it: &Manifest| {
            let facts = self.data(&it.table).and_then(|data| data.windows.get(&it.window));
            facts.is_none_or(|facts| !facts.blocks.contains_key(&it.block))
        };
        self.manifests().filter(move |it| it.objects > 0 && has_expired(it))
    }

    /// Of kept windows, and in the voters' memory.
    pub fn unsealed_files(&self) -> usize {
        let blocks = self.tables.values().flat_map(|data| data.shelf.blocks.values());
        blocks.filter(|it| it.is_in_use()).map(|it| it.files as usize).sum()
    }

    /// What could be sealed of the windows that got their last file before a time, oldest first, but for the blocks that
    /// have changed after `quiet_since`. This unpacks them.
    pub fn drafts(&self, before_unix_ms: i64, quiet_since: Position, seen: Position) -> impl Iterator<Item = Draft> {
        let windows = self.tables.values().flat_map(|data| {
            let dated =
                |facts: &crate::window::WindowFacts| if facts.is_dated { facts.keep_from_unix_ms } else { i64::MAX };
            data.windows.iter().map(move |(&window, facts)| (dated(facts), window, data))
        });
        let windows = windows.filter(move |it| it.0 <= before_unix_ms).sorted_by_key(|it| (it.0, it.1));
        windows.flat_map(move |(_, window, data)| {
            let quiet = data.shelf.all_begun_in(window).filter(|id| data.shelf.blocks[id].changed_at <= quiet_since);
            let mut by_segment = BTreeMap::<_, Vec<_>>::new();
            for id in quiet.sorted() {
                let files = data.shelf.files(id);
                let segment = files.iter().flat_map(|it| it.parts()).next().map(|part| part.head.segment);
                if files.iter().all(|it| may_be_sealed(it)) {
                    by_segment.entry(segment.unwrap_or_default()).or_default().push(id);
                }
            }
            let drafts = by_segment.iter().flat_map(|(&segment, blocks)| {
                let draft = move |blocks: &[_]| Draft {
                    table: data.table.name.clone(),
                    window,
                    segment,
                    blocks: blocks.to_vec(),
                    seen,
                };
                blocks.chunks(BLOCKS_PER_MANIFEST_MAX).map(draft)
            });
            Vec::from_iter(drafts)
        })
    }

    /// Of a draft that was made from this very state.
    pub fn contents_of(&self, draft: &Draft) -> Sealed {
        let Some(data) = self.data(&draft.table) else { return Sealed::default() };
        let sealed = |(id, mentions)| SealedBlock { id, block: data.shelf.blocks[&id].clone(), mentions };
        Sealed(data.mentions_of(&draft.blocks, draft.window).into_iter().map(sealed).collect())
    }
}

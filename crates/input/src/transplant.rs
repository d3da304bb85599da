//! Fits a copy of the input to another grid, whose boxes have other numbers and keep its objects elsewhere.
//!
//! No digest covers a box or a place, so every result is as current as it was. A file keeps the number of the segment
//! that took it in, as it does when that segment leaves a grid: jobs that left it out go by that number.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use xorcast_model::{Digest, NodeId, Object, ObjectId, Window};

use crate::expiry::FILES_REMEMBERED_MAX;
use crate::file::FileFacts;
use crate::source::{SourceFacts, Standing};
use crate::table::TableData;
use crate::{Cause, Input, Position, Rule, Shortfall, Source, Touched, Unvouched};

#[derive(Default)]
pub struct Transplant {
    /// Other boxes keep their numbers. No two may end with the same.
    pub boxes: BTreeMap<NodeId, NodeId>,
    /// Each is whole. Others are lost.
    pub objects: BTreeMap<ObjectId, Object>,
}

impl Transplant {
    pub fn node(&self, old: NodeId) -> NodeId {
        self.boxes.get(&old).copied().unwrap_or(old)
    }

    pub fn source(&self, old: Source) -> Source {
        Source { node: old.node.map(|it| self.node(it)), ..old }
    }

    pub fn object(&self, slot: &mut Object) {
        match self.objects.get(&slot.id) {
            Some(whole) => *slot = slot.within(whole),
            None => slot.placement.keepers.clear(),
        }
    }

    pub fn shortfall(&self, shortfall: &mut Shortfall) {
        shortfall.via = shortfall.via.map(|it| self.node(it));
        if let Some(Unvouched::HeldBy(node)) = &mut shortfall.unvouched {
            *node = self.node(*node);
        }
        for doubt in &mut shortfall.doubts {
            if let Cause::EqualTo(source) | Cause::CopiedBy(source) = &mut doubt.cause {
                *source = self.source(take(source));
            }
        }
    }

    pub(crate) fn file(&self, file: &mut FileFacts) {
        let claimants = file.claims.iter_mut().map(|claim| &mut claim.source);
        claimants.chain([&mut file.source]).for_each(|source| *source = self.source(take(source)));
        for listing in &mut file.listings {
            listing.head.node = self.node(listing.head.node);
            listing.objects.iter_mut().for_each(|object| self.object(object));
        }
    }

    fn by_box<T>(&self, map: &mut BTreeMap<NodeId, T>) {
        *map = take(map).into_iter().map(|(node, it)| (self.node(node), it)).collect();
    }

    fn source_facts(&self, mut facts: SourceFacts, unix_ms: i64) -> SourceFacts {
        facts.via = facts.via.map(|it| self.node(it));
        // Collectors send their outboxes again to a restored grid.
        (facts.folder, facts.folders) = (None, None);
        if let Standing::Undecided(boxes) = &mut facts.standing {
            self.by_box(boxes);
        }
        // The rows that boxes held of a stream went with them, and so did all that came after the backup.
        if let Some(stream) = &mut facts.stream {
            stream.after_amnesia(unix_ms, &BTreeSet::new());
            stream.holders.clear();
        }
        facts
    }
}

impl TableData {
    /// Whether it had not begun by this time, and has only rows of streams that a restore keeps from vouching for it.
    fn has_only_early_rows(&self, window: Window, unix_ms: i64) -> bool {
        let is_distrusted = |source: Source| {
            let stream = self.sources.get(&source).filter(|it| it.is_owed()).and_then(|it| it.stream.clone());
            stream.is_some_and(|mut stream| {
                stream.after_amnesia(unix_ms, &BTreeSet::new());
                stream.obstacle(window, self.table.window_s) == Some(Unvouched::Untrusted)
            })
        };
        window.start_unix_s.saturating_mul(1000) >= unix_ms
            && !self.has_ever_expired(window)
            && self.files_in(self.blocks_in([window], |_| true)).all(|(_, file)| is_distrusted(file.source))
    }

    fn transplant(&mut self, to: &Transplant, unix_ms: i64) {
        self.shelf.transplant(to);
        self.forget_beginnings();
        let sources = take(&mut self.sources).into_iter();
        self.sources = sources.map(|(source, facts)| (to.source(source), to.source_facts(facts, unix_ms))).collect();
        let withdrawn = take(&mut self.withdrawn).into_iter();
        self.withdrawn = withdrawn.map(|((digest, holder), table)| ((digest, to.source(holder)), table)).collect();
        let shared = take(&mut self.shared).into_iter();
        self.shared =
            shared.map(|(likeness, by_time, holder, sha256)| (likeness, by_time, to.source(holder), sha256)).collect();
        for window in Vec::from_iter(self.windows.keys().copied()) {
            let facts = &mut *self.windows[&window];
            facts.vouchers.renumber(|node| to.node(node));
            facts.segments.values_mut().for_each(|part| to.by_box(&mut part.files_by_box));
            facts.notes =
                take(&mut facts.notes).into_iter().map(|((it, note), n)| ((to.source(it), note), n)).collect();
            // Retention starts again, or the input of an old backup would go as soon as it had come.
            facts.is_dated = false;
        }
        for version in Vec::from_iter(self.versions.keys().copied()) {
            for file in &mut self.versions[&version].loaded.files {
                file.node = to.node(file.node);
                file.objects.iter_mut().for_each(|object| to.object(object));
            }
        }
    }
}

impl crate::Files<'_> {
    /// Those that count in a window, each with its source, its SHA-256, and whether it is listed by time.
    pub fn identified_files(&self, table: &str, window: Window) -> Vec<(Source, Digest, bool, crate::File)> {
        let Some(data) = self.data(table) else { return Vec::new() };
        let mut files = Vec::new();
        for (_, file) in data.files_in(data.blocks_in([window], |_| true)) {
            let parts = file.live_parts(&data.expiries).filter(|part| part.window == window);
            files.extend(parts.map(|it| (file.source.clone(), file.sha256, it.head.is_by_time, it.file(file.blake3))));
        }
        files
    }
}

impl Input {
    /// Every box that a table, or a dropped one, has a source on or has heard one through.
    pub fn boxes(&self) -> BTreeSet<NodeId> {
        let sources = self.tables.values().chain(self.legacies.values()).flat_map(|data| &data.sources);
        sources.flat_map(|(source, facts)| [source.node, facts.via]).flatten().collect()
    }

    /// The sources that owe receipts and belong to a box, each with its table.
    pub fn sources_of_boxes(&self) -> impl Iterator<Item = (&str, &Source)> {
        self.tables.iter().flat_map(|(table, data)| {
            let owed = data.sources.iter().filter(|(source, facts)| source.node.is_some() && facts.is_owed());
            owed.map(|(source, _)| (table.as_str(), source))
        })
    }

    pub fn drop_holders(&mut self, boxes: &[NodeId], unix_ms: i64) {
        for name in self.names_where(|data| data.table.has_key) {
            for &node in boxes {
                self.tables[&name].change_streams(|stream| stream.drop_holder(node, unix_ms, self.rules));
            }
        }
    }

    /// Expires every window that has had a file. Nothing may be sealed.
    ///
    /// One that only fast meters had reached when the backup was `taken` just loses its rows. It waits for an operator's word
    /// on their streams, as it would if those rows had come a moment after the backup.
    pub fn shed_readings(&mut self, taken_unix_ms: Option<i64>, now: Position) -> Touched {
        for name in self.names_where(|data| !data.table.is_lookup) {
            let data = &mut *self.tables[&name];
            let filled = data.windows.iter().filter(|(_, facts)| facts.changed_at > 0).map(|(&window, _)| window);
            let filled = BTreeSet::from_iter(filled);
            let is_early = |&window: &Window| {
                self.rules.has(Rule::RestoreDoubts)
                    && taken_unix_ms.is_some_and(|it| data.has_only_early_rows(window, it))
            };
            let early = Vec::from_iter(filled.iter().copied().filter(is_early));
            data.expire(&filled, FILES_REMEMBERED_MAX, self.rules, now);
            early.into_iter().for_each(|window| data.expiries.0[&window].had_begun = false);
        }
        self.settle(now)
    }

    /// Nothing may be sealed. Each box of the `grid` is then counted on, until it has said which sources it has.
    pub fn transplant(&mut self, to: &Transplant, grid: &BTreeSet<NodeId>, unix_ms: i64, now: Position) {
        for tables in [&mut self.tables, &mut self.legacies] {
            for name in Vec::from_iter(tables.keys().cloned()) {
                if self.rules.has(Rule::RestoreDoubts) {
                    tables[&name].note_restore();
                }
                tables[&name].transplant(to, unix_ms);
                tables[&name].settle(now);
            }
        }
        self.call_the_roll(grid);
        if self.rules.has(Rule::RestoreDoubts) {
            self.distrust_streams(unix_ms, &BTreeSet::new());
        }
        // It is for tables that a forced recovery has lost.
        self.roll.clear();
    }
}

//! Compressed files whose content the log does not know: 0.5.0 kept no digest of it, and a receipt gives none.
//! A file that looks like one of them may be a copy in another packing, and is in doubt.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use xorcast_model::{Digest, Window, cbor};

use crate::file::{FileFacts, Progress};
use crate::shelf::Place;
use crate::table::TableData;
use crate::{Delivery, Input, Label, Source};

/// They are never forgotten, and take about 3 MB.
const OLD_LOOKS_MAX: usize = 1 << 15;
/// No file has this name.
const ANY_NAME: &str = "";
const ENDINGS: [&str; 4] = [".gz", ".gzip", ".zst", ".zstd"];
pub(crate) const NAMED_AS_UNSEEN: &str = "is named like a withdrawn file that never came, and may be the only copy of its rows \
    (if they are right, keep them with `table dismiss --keep-rows`)";

fn stem_if_packed(name: &str) -> Option<&str> {
    ENDINGS.iter().find_map(|ending| name.strip_suffix(ending))
}

fn stem(name: &str) -> &str {
    stem_if_packed(name).unwrap_or(name)
}

fn newest_part(file: &FileFacts) -> Option<(Window, u64)> {
    file.parts().filter(|part| part.rows > 0).map(|part| (part.window, part.rows)).max()
}

/// Who has a compressed file of 0.5.0, by the newest window of its rows and their number there.
pub type OldPackedFiles = BTreeMap<(Window, u64), Source>;

/// Every box asks for them, and finding them reads all files. None comes later, so a state's clones share one answer.
#[derive(Clone, Debug, Default)]
pub(crate) struct OldPackedCache(Arc<OnceLock<OldPackedFiles>>);

impl PartialEq for OldPackedCache {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Input {
    pub fn old_packed_files(&self, table: &str) -> OldPackedFiles {
        let cached = |data: &TableData| data.old_packed.0.get_or_init(|| data.old_packed_files()).clone();
        self.data(table).map(cached).unwrap_or_default()
    }
}

/// It completes "a file, which".
pub fn like_old_packed_file_of(holder: &Source) -> String {
    format!("may be a copy of a compressed file of {holder}, which release 0.5.0 took with as many rows")
}

/// The looks of the compressed files that an import brings: those that were withdrawn, and then the newest.
#[derive(Default)]
pub(crate) struct OldLooks(BTreeSet<(bool, Window, Digest, Source)>);

impl OldLooks {
    /// The file is kept with those of `home`.
    pub fn add(&mut self, data: &TableData, file: &FileFacts, home: Window) {
        let is_withdrawn = file.progress == Progress::Withdrawn;
        let newest = newest_part(file).map(|(window, rows)| (window, Some(rows)));
        let Some((window, rows)) =
            newest.or(is_withdrawn.then_some((home, None))).filter(|_| data.minds_copies_of(file))
        else {
            return;
        };
        for name in file.names.iter().filter(|name| stem_if_packed(name).is_some()) {
            self.0.insert((is_withdrawn, window, data.look(name, window, rows, None), file.source.holder()));
            if self.0.len() > OLD_LOOKS_MAX {
                self.0.pop_first();
            }
        }
    }

    pub fn note_in(self, data: &mut TableData) {
        self.0.into_iter().for_each(|(.., look, holder)| data.note_look(look, holder));
    }
}

impl TableData {
    /// Stands for any file of this name and window, and with these rows or of this holder if they are given.
    fn look(&self, name: &str, window: Window, rows: Option<u64>, holder: Option<Source>) -> Digest {
        Digest::of(&cbor::encode(&(self.table.created_at, stem(name), window, rows, holder)))
    }

    /// Looks lie among the tombstones, which 0.6.0 keeps too. They are of no table, so none passes for a withdrawal.
    fn note_look(&mut self, look: Digest, holder: Source) {
        self.withdrawn.insert((look, holder), 0);
    }

    /// From version 3 on, a copy of a file that an import has brought is doubted under any name.
    pub fn note_nameless_looks(&mut self) {
        for ((window, rows), holder) in self.old_packed_files() {
            self.note_look(self.look(ANY_NAME, window, Some(rows), None), holder);
        }
    }

    fn old_packed_files(&self) -> OldPackedFiles {
        let unsealed = self.shelf.blocks.iter().filter(|(_, block)| block.manifest.is_none()).map(|(&id, _)| id);
        let is_packed = |file: &FileFacts| file.names.iter().any(|name| stem_if_packed(name).is_some());
        self.files_in(unsealed)
            .filter(|(_, file)| file.unpacked.is_none() && is_packed(file) && self.minds_copies_of(file))
            .filter_map(|(_, file)| Some((newest_part(&file)?, file.source.holder())))
            .collect()
    }

    fn minds_copies_of(&self, file: &FileFacts) -> bool {
        file.progress == Progress::Withdrawn || !(self.table.has_key || self.table.counts_equal_files)
    }

    /// Call it for a file that has been withdrawn. If it never came, this gives its source's files that may be its copies.
    pub fn namesakes_of_unseen(&mut self, file: &FileFacts) -> Vec<Place> {
        let mut namesakes = Vec::new();
        for claim in file.claims.iter().filter(|_| file.names.is_empty()) {
            for name in claim.names.iter().filter(|name| stem_if_packed(name).is_some()) {
                self.note_look(self.look(name, claim.window, None, Some(file.source.holder())), file.source.holder());
                let own = self.files_in(self.blocks_in([claim.window], |it| *it == file.source.holder()));
                let is_alike = |it: &FileFacts| {
                    it.names.iter().any(|it| stem(it) == stem(name))
                        && it.live_parts(&self.expiries).any(|part| part.window == claim.window)
                };
                namesakes.extend(own.filter(|(_, it)| is_alike(it)).map(|(place, _)| place));
            }
        }
        namesakes
    }

    /// Why a new file is in doubt. It completes "a file, which".
    pub fn namesake(&self, delivery: &Delivery) -> Option<String> {
        let &(window, ref file) = delivery.parts.last().filter(|it| it.1.rows > 0 && !self.withdrawn.is_empty())?;
        let name = Label::bare(&file.name);
        let holder_of = |name, rows, holder| {
            let look = self.look(name, window, rows, holder);
            self.withdrawn.range((look, Source::default())..).next().filter(|it| it.0.0 == look).map(|it| &it.0.1)
        };
        if holder_of(&name, None, Some(delivery.source.holder())).is_some() {
            return Some(NAMED_AS_UNSEEN.into());
        }
        if let Some(holder) = holder_of(&name, Some(file.rows), None).or(holder_of(&name, None, None)) {
            return Some(format!(
                "may be a copy of a compressed file of that name, which {holder} had or which was withdrawn from it"
            ));
        }
        holder_of(ANY_NAME, Some(file.rows), None).map(like_old_packed_file_of)
    }
}

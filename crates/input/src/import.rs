//! Builds a table from facts that were kept elsewhere. Every sum and index is derived, as it is by a command.

use std::collections::{BTreeMap, BTreeSet};

use xorcast_model::{Digest, Window};

pub use crate::file::{Claim, FileFacts, Progress};
pub use crate::listing::{Head, Listing};
use crate::namesakes::OldLooks;
pub use crate::source::{SourceFacts, Standing};
use crate::table::{TableData, Version};
pub use crate::untraced::Untraced;
pub use crate::window::{Expiry, Voucher};
use crate::{Input, LookupVersion, Position, Source, Spills, Table, TableId};

/// All that is known of a table, but for its files.
#[derive(Default)]
pub struct TableImport {
    pub table: Table,
    /// Then it is only what the next table of its name starts with.
    pub is_dropped: bool,
    pub replaced_definitions: BTreeMap<Position, String>,
    /// Each with the time at which the leader first saw it.
    pub versions: BTreeMap<Position, (LookupVersion, Option<i64>)>,
    pub sources: BTreeMap<Source, SourceFacts>,
    pub windows: BTreeMap<Window, WindowImport>,
    pub expiries: BTreeMap<Window, Expiry>,
    pub expired_runs: BTreeMap<Window, Window>,
    pub untraced: Option<Untraced>,
    /// In a forced recovery.
    pub lost: BTreeSet<Window>,
    pub spills: BTreeMap<Window, Spills>,
    /// Besides those of its files.
    pub withdrawn: BTreeMap<(Digest, Source), TableId>,
}

pub struct WindowImport {
    pub vouchers: BTreeMap<Source, Voucher>,
    pub changed_at: Position,
    pub keep_from_unix_ms: i64,
    pub is_dated: bool,
    pub is_called_refilled: bool,
}

impl Input {
    /// Each file comes with the window among whose files it is to be kept.
    pub fn import(&mut self, facts: TableImport, files: impl Iterator<Item = (Window, FileFacts)>, now: Position) {
        let tables = if facts.is_dropped { &mut self.legacies } else { &mut self.tables };
        let data = &mut **tables.entry(facts.table.name.clone()).or_default();
        (data.table, data.replaced_definitions) = (facts.table, facts.replaced_definitions);
        data.expired_runs = facts.expired_runs;
        data.expiries.0.extend(facts.expiries);
        data.spills.extend(facts.spills);
        data.withdrawn.extend(facts.withdrawn);
        facts.lost.into_iter().for_each(|window| data.losses.entry(window).or_default().is_lost = true);
        for (at, (loaded, unix_ms)) in facts.versions {
            **data.versions.entry(at).or_default() = Version { loaded, unix_ms };
        }
        data.import_files(files, now);
        // After the files, which would count among their sources' a second time.
        data.sources.extend(facts.sources);
        for (window, known) in facts.windows {
            let own = data.window_mut(window);
            known.vouchers.into_iter().for_each(|(source, voucher)| _ = own.vouchers.insert(source, voucher));
            own.changed_at = known.changed_at;
            (own.keep_from_unix_ms, own.is_dated) = (known.keep_from_unix_ms, known.is_dated);
            own.is_called_refilled = known.is_called_refilled;
        }
        facts.untraced.into_iter().for_each(|untraced| data.presume_expired(untraced));
        data.settle(now);
    }
}

impl TableData {
    fn import_files(&mut self, files: impl Iterator<Item = (Window, FileFacts)>, now: Position) {
        const UNPACKED_FILES_MAX: usize = 1_024;
        let (mut homes, mut looks) = (BTreeSet::new(), OldLooks::default());
        for (index, (home, file)) in files.enumerate() {
            for (window, at) in file.parts().filter_map(|part| Some((part.window, part.head.withdrawn_at?))) {
                let last = &mut self.losses.entry(window).or_default().withdrawn_at;
                *last = at.max(*last);
            }
            looks.add(self, &file, home);
            let (table, source, sha256) = (self.table.created_at, file.source.clone(), file.sha256);
            let place = self.shelf.add(home, FileFacts { table, source, sha256, ..FileFacts::default() });
            self.edit(place, |blank, _| *blank = FileFacts { table, ..file });
            homes.insert(home);
            if (index + 1) % UNPACKED_FILES_MAX == 0 {
                self.shelf.settle(now);
            }
        }
        looks.note_in(self);
        homes.into_iter().filter(|home| !self.windows.contains_key(home)).for_each(|home| self.shelf.close(home));
        self.spent.extend(self.shelf.blocks.iter().filter(|(_, block)| block.windows == 0).map(|(&id, _)| id));
    }
}

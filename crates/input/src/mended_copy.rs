//! A file that was refused may be read after all, by other options. Without a key, its rows may by then have come twice.

use std::collections::BTreeSet;

use itertools::Itertools;
use xorcast_model::Digest;

use crate::file::FileFacts;
use crate::receipt::HOLDERS_SEARCHED_MAX;
use crate::shelf::hint_of_bytes;
use crate::table::TableData;
use crate::{Delivery, Position, Source};

impl FileFacts {
    fn refused_at(&self) -> Option<Position> {
        self.rejected_in.values().copied().chain(self.first_refused_at).min()
    }

    fn first_named_at(&self) -> Option<Position> {
        self.claims.iter().map(|claim| claim.at).min()
    }

    /// Its first receipt ends the doubt, if that is also the first to name each file that may have mended it.
    pub fn meet_fellows(&mut self, first_named: &BTreeSet<Digest>) {
        if self.possible_menders.take().is_some_and(|files| files.iter().all(|it| first_named.contains(it))) {
            self.suspicion = None;
        }
    }

    /// Their collector named both in one receipt, or both were refused for one cause, before any alteration.
    fn is_fellow_of(&self, refused: &Self, table: &TableData) -> bool {
        let refused_by = |file: &Self| file.refused_at().map(|at| table.definition_at(at));
        (self.first_named_at().is_some() && self.first_named_at() == refused.first_named_at())
            || refused_by(self) == refused_by(refused)
    }
}

impl TableData {
    fn only_loads(&self, source: &Source) -> bool {
        source.node.is_none() && self.sources.get(source).is_none_or(|it| !it.is_owed())
    }

    /// Why a delivery of content that was refused is in doubt, which completes "a file, which". Also gives the files that
    /// may have mended it, if a receipt can still show that none has.
    pub fn mended_copy(&self, delivery: &Delivery) -> Option<(String, Option<Vec<Digest>>)> {
        let is_open = !self.table.has_key && delivery.listed_from.is_none();
        let &(newest, _) = delivery.parts.last().filter(|(_, file)| is_open && file.rows > 0)?;
        let content = delivery.unpacked.unwrap_or(delivery.sha256);
        let is_equal = |file: &FileFacts| file.sha256 == delivery.sha256 || file.content() == content;
        let blocks = [delivery.sha256, content].into_iter().flat_map(|it| self.shelf.blocks_with(hint_of_bytes(it)));
        let blocks = blocks.map(|(id, _)| id).unique().take(HOLDERS_SEARCHED_MAX);
        // Every new file comes here, and few blocks have a refused one.
        let equals = self.files_in(blocks.filter(|&id| self.shelf.files(id).iter().any(|it| it.rejection.is_some())));
        let refused = equals.map(|(_, file)| file).filter(|file| is_equal(file) && file.rejection.is_some());
        let copies = refused.flat_map(|refused| {
            let may_have_mended = |holder: &Source| {
                [&refused.source, &delivery.source].iter().any(|it| it.holder() == *holder) || self.only_loads(holder)
            };
            let windows = BTreeSet::from_iter(delivery.parts.iter().map(|&(window, _)| window));
            let may_mend = |other: &FileFacts| {
                let parts = || other.live_parts(&self.expiries).filter(|part| part.rows > 0);
                parts().any(|part| windows.contains(&part.window))
                    && parts().all(|part| part.window <= newest && Some(part.head.added_at) > refused.refused_at())
            };
            let others = self.files_in(self.blocks_in(windows.iter().copied(), may_have_mended));
            let others = others.map(|(_, file)| file);
            let copies = others.filter(|it| may_mend(it) && !is_equal(it) && !it.is_fellow_of(&refused, self));
            let awaits_receipt =
                |it: &FileFacts| it.claims.is_empty() && it.source.holder() == delivery.source.holder();
            Vec::from_iter(
                copies.map(|it| (it.name(), (awaits_receipt(&it) && awaits_receipt(&refused)).then_some(it.sha256))),
            )
        });
        let (names, digests): (Vec<_>, Vec<_>) = copies.unzip();
        let why = format!("was refused before {:?} came, and that may be its mended copy", names.first()?);
        Some((why, Option::from_iter(digests).filter(|_| delivery.flaw.is_none())))
    }
}

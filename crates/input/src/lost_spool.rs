//! A folder that is lost may take files and their receipt with it. A further receipt, for a correction alone, then looks
//! just like a whole one. So a window of which nothing came through the old folder needs an operator's word too.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};
use xorcast_model::{NodeId, Window};

use crate::source::Standing;
use crate::table::TableData;
use crate::window::Voucher;
use crate::{Position, Source};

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
}

impl TableData {
    /// A source with `@` is not bound to a folder.
    pub fn note_folders(&mut self, node: NodeId, FolderIds { by_source, now_unix_ms }: FolderIds, now: Position) {
        for (name, id) in by_source {
            let facts = self.sources.get_mut(&Source { node: Some(node), name });
            let Some(facts) = facts.filter(|it| it.standing == Standing::Feeding) else { continue };
            let known = facts.folder.get_or_insert(KnownFolder { id, replaced: None, is_retired: false });
            if known.id != id || known.is_retired {
                *known =
                    KnownFolder { id, replaced: (!known.is_retired).then_some((now, now_unix_ms)), is_retired: false };
            }
        }
    }

    /// What a receipt is worth. Call it before its files are named.
    pub(crate) fn voucher_by_receipt(&self, source: &Source, window: Window) -> Voucher {
        let replaced = self.sources.get(source).and_then(|it| it.folder.as_ref()?.replaced);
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

//! What live results need to know of a table's files.

use std::collections::BTreeSet;

use minicbor::{Decode, Encode};
use xorcast_model::{Digest, NodeId, SegmentId, Window};

use crate::listing::Part;
use crate::{Files, Source};

/// A file's rows in one window, as its collector would name it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct NamedFile {
    #[n(0)]
    pub source: Source,
    #[n(1)]
    pub sha256: Digest,
    #[n(2)]
    pub name: String,
    #[n(3)]
    pub node: NodeId,
    #[n(4)]
    pub segment: SegmentId,
    #[n(5)]
    pub rows: u64,
}

/// Files go by their SHA-256 and their [`Source::holder`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Withdrawals {
    #[n(0)]
    pub files: BTreeSet<(Digest, Source)>,
    /// A file that was pushed into the wrong window may count in another.
    #[n(1)]
    pub parts: BTreeSet<(Window, Digest, Source)>,
}

impl Files<'_> {
    /// Those that a job would read now.
    pub fn named_files(&self, table: &str, window: Window) -> Vec<NamedFile> {
        let Some(data) = self.data(table) else { return Vec::new() };
        let mut named = Vec::new();
        for (_, file) in data.files_in(data.blocks_in([window], |_| true)) {
            named.extend(file.live_parts(&data.expiries).filter(|part| part.window == window).map(|part| NamedFile {
                source: file.source.clone(),
                sha256: file.sha256,
                name: part.head.name.clone(),
                node: part.head.node,
                segment: part.head.segment,
                rows: part.rows,
            }));
        }
        named
    }

    /// With the parts of these windows. It walks the files of those that have had a withdrawal.
    pub fn withdrawals(&self, table: &str, windows: impl IntoIterator<Item = Window>) -> Withdrawals {
        let Some(data) = self.data(table) else { return Withdrawals::default() };
        let own = data.withdrawn.iter().filter(|(_, id)| **id == data.table.created_at);
        let mut withdrawals = Withdrawals { files: own.map(|(file, _)| file.clone()).collect(), ..Default::default() };
        for window in windows.into_iter().filter(|&it| self.window(table, it).withdrawn_at > 0) {
            for (_, file) in data.files_in(data.blocks_in([window], |_| true)) {
                let is_own = |part: &Part| part.window == window;
                if file.parts().filter(is_own).any(|part| part.head.withdrawn_at.is_some())
                    && !file.live_parts(&data.expiries).any(|part| is_own(&part))
                {
                    withdrawals.parts.insert((window, file.sha256, file.source.holder()));
                }
            }
        }
        withdrawals
    }
}

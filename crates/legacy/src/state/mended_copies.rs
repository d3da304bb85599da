//! A refused file gives way to another that has every one of its listed rows. The log names the files that might, a box
//! reads their rows, and the log checks that both are still listed as that box saw them.

use serde::{Deserialize, Serialize};
use xorcast_model::{Digest, NodeId, Window};

use super::refused_rows::FileKey;
use super::tables::TableData;
use super::{File, Position, State, Verdict, changed};

/// What one request may have a box read. Past these, an operator decides.
const COMPARED_WINDOWS_MAX: usize = 2_000;

/// A stored format. Each file is its box and the name of its listings.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mending {
    pub sha256: Digest,
    pub refused: (NodeId, String),
    pub copy: (NodeId, String),
    /// The log had come this far when the listings were read.
    pub seen: Position,
}

impl TableData {
    /// A refused file's listings, if all that ever counted of it is still there to compare.
    fn comparable(&self, (node, sha256): FileKey) -> Option<Vec<(Window, File)>> {
        let content = self.ledger.of(node)?.content(sha256).filter(|it| it.is_split && it.expired.is_empty())?;
        let windows = Some(content.windows.iter().copied().collect())
            .filter(|_| content.windows.len() <= COMPARED_WINDOWS_MAX)?;
        Some(self.of_box_in(&windows, node, |file| content.is_listed_as(file))).filter(|it| !it.is_empty())
    }
}

impl State {
    pub(super) fn supersede(&mut self, table: &str, Mending { sha256, refused, copy, seen }: Mending) -> Verdict {
        let data = &self.tables[table];
        let is_as_seen = |window, node, name: &str| data.added_at(window, node, name).is_some_and(|at| at <= seen);
        let has_copy =
            |(at, file): &(Window, File)| is_as_seen(*at, file.node, &file.name) && is_as_seen(*at, copy.0, &copy.1);
        let Some(listings) = data.comparable((refused.0, sha256)).filter(|it| it.iter().all(has_copy)) else {
            return changed(false);
        };
        self.withdraw_listing(table, refused.0, sha256, listings[0].0, &refused.1)?;
        changed(true)
    }
}

//! A refused file gives way to another that has every one of its listed rows. The log names the files that might, a box
//! reads their rows, and the log checks that both are still listed as that box saw them.

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xorcast_model::{Digest, NodeId, Window};

use super::refused_rows::FileKey;
use super::tables::TableData;
use super::{File, Position, State, Verdict, changed};

/// What one request may have a box read. Past these, an operator decides.
const COMPARED_WINDOWS_MAX: usize = 2_000;
const COMPARED_ROWS_MAX: u64 = 20_000_000;
/// Of one file in one window. Each takes 16 bytes of memory.
const HELD_ROWS_MAX: u64 = 4_000_000;

/// A stored format. Each file is its box and the name of its listings.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mending {
    pub sha256: Digest,
    pub refused: (NodeId, String),
    pub copy: (NodeId, String),
    /// The log had come this far when the listings were read.
    pub seen: Position,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PossibleCopy {
    pub mending: Mending,
    /// The table as it is now, and as it was when the refused file was listed.
    pub definition: String,
    pub definition_then: String,
    /// For each window of the refused file, its listing and the other's.
    pub listings: Vec<(File, File)>,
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
    /// For each refused file with rows in the window, the rivals that could be its copy. The newest come first.
    pub fn possible_copies(&self, table: &str, window: Window) -> Vec<PossibleCopy> {
        let Some(data) = self.tables.get(table) else { return Vec::new() };
        let refused = data.ledger.refused_rows.of(window).filter(|(_, guard)| guard.is_refused);
        let pairs = refused.flat_map(|(key, _)| {
            let rivalry = data.rivalry(&self.additions.departed, window, key).into_iter();
            rivalry.flat_map(move |it| {
                let large = it.rivals.into_iter().filter(move |rival| rival.file.rows >= it.refused.file.rows);
                large.enumerate().map(move |(rank, rival)| (rank, key, rival.file))
            })
        });
        let (mut possible, mut windows_read, mut rows_read) = (Vec::new(), 0, 0);
        for (_, key @ (node, sha256), rival) in pairs.sorted_by_key(|&(rank, ..)| rank) {
            let is_unnamed = || data.ledger.of(rival.node).is_some_and(|it| it.is_left_unnamed(&rival));
            let Some(own) = data.comparable(key).filter(|_| !is_unnamed()) else { continue };
            windows_read += own.len();
            if windows_read > COMPARED_WINDOWS_MAX {
                break;
            }
            let added_at = own.iter().filter_map(|(window, file)| data.added_at(*window, node, &file.name)).max();
            let refused = (node, own[0].1.name.clone());
            let with_copy = |(window, file): (Window, File)| {
                let copy = data.file(window, rival.node, &rival.name)?;
                (file.rows..=HELD_ROWS_MAX).contains(&copy.rows).then_some((file, copy))
            };
            let Some(listings) = own.into_iter().map(with_copy).collect::<Option<Vec<_>>>() else { continue };
            rows_read += listings.iter().map(|(file, copy)| file.rows + copy.rows).sum::<u64>();
            if rows_read > COMPARED_ROWS_MAX {
                break;
            }
            possible.push(PossibleCopy {
                mending: Mending { sha256, refused, copy: (rival.node, rival.name), seen: self.position },
                definition: data.table.definition.clone(),
                definition_then: data.definition_at(added_at.unwrap_or(self.position)).to_owned(),
                listings,
            });
        }
        possible
    }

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

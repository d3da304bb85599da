//! A refused file gives way to another that has every one of its listed rows. The log names the files that might, a box
//! reads their rows, and the log checks that both are still listed as that box saw them.

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xorcast_model::{Digest, NodeId, Window};

use super::files::Listed;
use super::refused_rows::{FileKey, Rivalry};
use super::tables::TableData;
use super::{File, Position, State, Verdict, changed};

/// What one request may have a box read. Past these, an operator decides.
const COMPARED_WINDOWS_MAX: usize = 2_000;
const COMPARED_ROWS_MAX: u64 = 20_000_000;
/// Of one file in one window. Each takes 16 bytes of memory.
const HELD_ROWS_MAX: u64 = 4_000_000;
/// For each refused file. A mended copy is among the last files of its window.
const OTHER_BOXES_FILES_MAX: usize = 16;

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
    /// It is from a box that feeds beside the refused file's, and may have the same rows of its own.
    pub needs_operator: bool,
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
    /// For each refused file with rows in the window, the files that could be its copy. Its rivals come first, the newest
    /// before the others.
    pub fn possible_copies(&self, table: &str, window: Window) -> Vec<PossibleCopy> {
        let Some(data) = self.tables.get(table) else { return Vec::new() };
        let refused = data.ledger.refused_rows.of(window).filter(|(_, guard)| guard.is_refused);
        let pairs = refused.flat_map(|(key, guard)| {
            let Some(Rivalry { refused, rivals }) = data.rivalry(&self.additions.departed, window, key) else {
                return Vec::new();
            };
            let is_large = |file: &File| file.rows >= refused.file.rows;
            let mut others = data.listed(window, None, |it| !guard.is_kept() && it.node != key.0 && is_large(it));
            others.sort_by_key(|it| std::cmp::Reverse(it.added_at));
            let others =
                Vec::from_iter(others.into_iter().take(OTHER_BOXES_FILES_MAX).filter(|it| !rivals.contains(it)));
            let ranked = |files: Vec<Listed>, needs_operator| {
                let large = files.into_iter().map(|it| it.file).filter(is_large);
                large.enumerate().map(move |(rank, file)| ((needs_operator, rank), key, file))
            };
            ranked(rivals, false).chain(ranked(others, true)).collect()
        });
        let (mut possible, mut windows_read, mut rows_read) = (Vec::new(), 0, 0);
        for ((needs_operator, _), key @ (node, sha256), rival) in pairs.sorted_by_key(|&(rank, ..)| rank) {
            let is_unnamed =
                || !needs_operator && data.ledger.of(rival.node).is_some_and(|it| it.is_left_unnamed(&rival));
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
                needs_operator,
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

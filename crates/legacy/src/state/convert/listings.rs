//! Sorts a table's listings by file. They were kept by window.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xorcast_model::{NodeId, Window};

use crate::state::content::{Progress, start_of};
use crate::state::files::Listed;
use crate::state::late_files::{pack, unpack};
use crate::state::tables::TableData;
use crate::state::{File, Position};

/// The first bytes of a BLAKE3, by which a box's ledger knew a file's listings.
pub type Print = [u8; 8];

/// A file's rows in one window.
#[derive(Serialize, Deserialize)]
pub struct Part {
    pub window: Window,
    pub file: File,
    pub added_at: Position,
    pub ended_at: Option<Position>,
    /// It has ended, and the same rows count in its place.
    pub was_succeeded: bool,
    pub set_aside_rows: u64,
}

pub struct PartsByBox<'a> {
    data: &'a TableData,
    /// A day of a large grid would not fit into a box's memory unpacked.
    packed: BTreeMap<NodeId, Vec<Bytes>>,
}

impl<'a> PartsByBox<'a> {
    pub fn of(data: &'a TableData) -> Self {
        let contents = data.ledger.boxes().flat_map(|(node, ledger)| ledger.contents().map(move |(_, it)| (node, it)));
        let withdrawn = contents.filter(|(_, it)| it.progress == Progress::Withdrawn);
        let withdrawn = BTreeSet::from_iter(withdrawn.map(|(node, it)| (node, it.blake3_start())));
        let mut packed = BTreeMap::<_, Vec<_>>::new();
        for (&window, files) in &data.windows {
            let listings = files.files();
            let late = files.has_withdrawn().then(|| data.late.listings(window, None, 0)).into_iter().flatten();
            let all = listings.values().filter(|_| files.has_withdrawn()).cloned().chain(late);
            let alike = all.map(|listed| part(data, window, listed)).into_group_map_by(|it| it.file.content);
            let mut by_box = BTreeMap::<_, Vec<_>>::new();
            for mut own in listings.into_owned().into_values().map(|listed| part(data, window, listed)) {
                // It goes with the file that took its place, so that a withdrawal of that reaches the jobs that read it.
                let next = |part: &Part| successor(part, alike.get(&part.file.content)?, &withdrawn);
                let heir = std::iter::successors(next(&own), |part| next(part)).last();
                own.was_succeeded = heir.is_some();
                by_box.entry(heir.unwrap_or(&own).file.node).or_default().push(own);
            }
            by_box.into_iter().for_each(|(node, parts)| packed.entry(node).or_default().push(pack(parts)));
        }
        Self { data, packed }
    }

    pub fn take(&mut self, node: NodeId) -> BTreeMap<Print, Vec<Part>> {
        let kept = self.data.windows.keys().copied().collect();
        let late = self.data.late.listings_in(&kept, node, |_| true).map(|(window, it)| part(self.data, window, it));
        let mut by_file = BTreeMap::<_, Vec<_>>::new();
        for part in self.packed.remove(&node).into_iter().flatten().flat_map(|it| unpack::<Part>(&it)).chain(late) {
            by_file.entry(start_of(part.file.content)).or_default().push(part);
        }
        by_file
    }
}

fn part(data: &TableData, window: Window, Listed { added_at, mut file }: Listed) -> Part {
    let (files, key) = (&data.windows[&window], (file.node, file.name.clone()));
    let ended_at = files.withdrawn_at.get(&key).copied();
    if let Some(name) = ended_at.and_then(|at| key.1.strip_suffix(&format!(" (withdrawn at {at})"))) {
        file.name = name.to_owned();
    }
    let set_aside_rows = files.set_aside_rows.get(&key).copied().unwrap_or(0);
    Part { window, file, added_at, ended_at, was_succeeded: false, set_aside_rows }
}

/// A listing also ended when its file was read again, or gave way to the copy of a box that stayed in the grid.
fn successor<'a>(part: &Part, alike: &'a [Part], withdrawn: &BTreeSet<(NodeId, Print)>) -> Option<&'a Part> {
    let (end, node) = (part.ended_at?, part.file.node);
    let mut counting = alike.iter().filter(|it| it.added_at <= end && it.ended_at.is_none_or(|at| end < at));
    let gave_way = !withdrawn.contains(&(node, start_of(part.file.content)));
    let has_twin = counting.clone().any(|it| it.file.node == node);
    counting.clone().find(|it| it.added_at == end).or_else(|| counting.find(|_| gave_way && !has_twin))
}

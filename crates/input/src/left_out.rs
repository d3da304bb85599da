//! What a provisional job does not read: whole segments, and single files of others.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};
use xorcast_model::{Digest, NodeId, Object, SegmentId, Window};

use crate::file::FileFacts;
use crate::listing::{Head, Part};
use crate::table::TableData;
use crate::window::Removal;
use crate::{Content, Files, Input, Position};

/// A file's rows in one window. It says what they add to the window's sums, so leaving it out takes no look at any file.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct ListedFile {
    #[n(0)]
    pub window: Window,
    #[n(1)]
    pub added_at: Position,
    #[n(2)]
    pub segment: SegmentId,
    #[n(3)]
    pub node: NodeId,
    #[n(4)]
    pub name: String,
    #[n(5)]
    pub content: Content,
}

/// Each file's set-aside rows, under its first part in a job's windows.
pub type SetAsideByFile = BTreeMap<ListedFile, u64>;

/// Of files that have been stored again, each earlier listing with the position at which it stopped counting.
pub type EarlierListings = BTreeMap<ListedFile, Vec<(ListedFile, Position)>>;

/// The files of a window, but for those that are plain.
#[derive(Default)]
pub struct ListedFiles {
    pub files: Vec<(ListedFile, Vec<Object>)>,
    pub earlier: EarlierListings,
    /// Those that have plain files.
    pub plain_segments: BTreeSet<SegmentId>,
}

#[derive(Clone, Copy)]
pub struct LeftOut<'a> {
    pub segments: &'a BTreeSet<SegmentId>,
    /// Of other segments.
    pub files: Option<&'a BTreeSet<ListedFile>>,
}

impl<'a> From<&'a BTreeSet<SegmentId>> for LeftOut<'a> {
    fn from(segments: &'a BTreeSet<SegmentId>) -> Self {
        Self { segments, files: None }
    }
}

impl ListedFile {
    pub(crate) fn of(part: &Part, blake3: Digest) -> Self {
        let Head { added_at, segment, node, ref name, .. } = *part.head;
        Self { window: part.window, added_at, segment, node, name: name.clone(), content: part.content(blake3) }
    }

    fn is_meant_by(&self, window: Window, removal: &Removal) -> bool {
        (self.window, self.added_at, self.segment) == (window, removal.from, removal.segment)
            && self.content.digest == removal.digest
    }
}

impl<'a> LeftOut<'a> {
    pub fn is_empty(self) -> bool {
        self.segments.is_empty() && self.files().next().is_none()
    }

    pub fn files(self) -> impl Iterator<Item = &'a ListedFile> {
        self.files.into_iter().flatten()
    }

    pub fn has(self, file: &ListedFile) -> bool {
        self.segments.contains(&file.segment) || self.files.is_some_and(|files| files.contains(file))
    }

    /// The single files among a file's parts. One that is stored again may take other bytes.
    pub(crate) fn parts_of(self, file: &FileFacts) -> Vec<Part<'_>> {
        let Some(files) = self.files else { return Vec::new() };
        let without_bytes = |mut it: ListedFile| {
            it.content.totals.bytes = 0;
            it
        };
        let is_meant = |part: &Part| {
            let own = without_bytes(ListedFile::of(part, file.blake3));
            let alike = files.range(&own..).take_while(|it| (it.window, it.added_at) == (own.window, own.added_at));
            alike.cloned().map(without_bytes).any(|it| it == own)
        };
        file.parts().filter(is_meant).collect()
    }

    pub(crate) fn has_removed(self, window: Window, removal: &Removal) -> bool {
        self.segments.contains(&removal.segment) || self.files().any(|file| file.is_meant_by(window, removal))
    }
}

impl TableData {
    /// The single files of these windows that have been neither withdrawn nor written off.
    pub fn still_left_out<'a>(
        &'a self,
        windows: &'a BTreeSet<Window>,
        left_out: LeftOut<'a>,
    ) -> impl Iterator<Item = &'a ListedFile> {
        left_out.files().filter(|file| windows.contains(&file.window) && !self.was_removed(file))
    }

    /// A pushed file's twins are other files.
    fn earlier_listings(&self, file: &FileFacts, part: &Part) -> Vec<(ListedFile, Position)> {
        let is_same = |it: &Part| it.window == part.window && (part.head.is_by_time || it.head.name == part.head.name);
        let earlier = file.parts().filter(|it| is_same(it) && it.head.withdrawn_at.is_none());
        earlier.filter_map(|it| self.expiries.end_of(&it).map(|end| (ListedFile::of(&it, file.blake3), end))).collect()
    }

    fn was_removed(&self, file: &ListedFile) -> bool {
        let mut removals = self.losses.get(&file.window).into_iter().flat_map(|it| it.removals.keys());
        removals.any(|it| file.is_meant_by(file.window, it))
    }
}

impl Input {
    /// Those that the windows' sums still have. A file that has gone since it was counted took its own with it.
    pub fn still_set_aside(&self, table: &str, counted: &SetAsideByFile) -> u64 {
        let Some(data) = self.data(table) else { return 0 };
        let is_listed =
            |it: &ListedFile| !data.was_removed(it) && data.expiries.after(it.window, it.added_at).is_none();
        counted.iter().filter(|(file, _)| is_listed(file)).fold(0, |sum, (_, rows)| rows.saturating_add(sum))
    }
}

impl Files<'_> {
    /// Of the single files that are left out of all these windows. The windows' sums have them, as they go by segments.
    pub fn set_aside_rows_of(&self, table: &str, windows: &BTreeSet<Window>, left_out: LeftOut) -> SetAsideByFile {
        let (Some(data), mut rows) = (self.data(table), BTreeMap::new()) else { return BTreeMap::new() };
        for id in data.blocks_in(BTreeSet::from_iter(left_out.files().map(|it| it.window)), |_| true) {
            for file in data.shelf.files(id).iter().filter(|it| it.set_aside_rows > 0) {
                let parts = file.live_parts(&data.expiries).filter(|part| windows.contains(&part.window));
                let parts = Vec::from_iter(parts.map(|part| ListedFile::of(&part, file.blake3)));
                let is_in_sum = parts.first().is_some_and(|it| !left_out.segments.contains(&it.segment));
                if is_in_sum && parts.iter().all(|it| left_out.has(it)) {
                    rows.insert(parts[0].clone(), file.set_aside_rows);
                }
            }
        }
        rows
    }

    /// Those with rows that a job would read now, each with its objects.
    pub fn listed_files(&self, table: &str, window: Window) -> Vec<(ListedFile, Vec<Object>)> {
        self.listed_files_unless(table, window, |_, _| false).files
    }

    /// The same without the files of which every whole object `is_plain`.
    pub fn listed_files_unless(
        &self,
        table: &str,
        window: Window,
        is_plain: impl Fn(SegmentId, &Object) -> bool,
    ) -> ListedFiles {
        let (Some(data), mut listed) = (self.data(table), ListedFiles::default()) else { return Default::default() };
        for id in data.blocks_in([window], |_| true) {
            for file in data.shelf.files(id).iter() {
                for part in file.live_parts(&data.expiries).filter(|part| part.window == window && part.rows > 0) {
                    if part.wholes().map(|it| is_plain(part.head.segment, it)).min() == Some(true) {
                        listed.plain_segments.insert(part.head.segment);
                        continue;
                    }
                    let (own, earlier) = (ListedFile::of(&part, file.blake3), data.earlier_listings(file, &part));
                    listed.earlier.extend((!earlier.is_empty()).then(|| (own.clone(), earlier)));
                    listed.files.push((own, part.file(file.blake3).objects));
                }
            }
        }
        listed
    }
}

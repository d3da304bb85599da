//! What a box's ledger knows of one file, and when that is all that a receipt asks for.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use xorcast_model::{Digest, Window};

use super::File;

/// A place among a box's sources.
pub(super) type SourceIndex = u16;

/// A file that has been delivered, or named by a receipt, or both.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Content {
    pub source: SourceIndex,
    pub progress: Progress,
    /// Its rows went to windows by their time, as a spool puts them.
    pub is_split: bool,
    /// Tells its listings from the box's others in a window.
    blake3_start: [u8; 8],
    /// The window of each listing. Pushed files with the same bytes are twins, and have one each.
    #[serde(with = "super::window_runs")]
    pub windows: Vec<Window>,
    /// It had rows in these too, which have expired.
    #[serde(with = "super::window_runs")]
    pub expired: Vec<Window>,
    /// The last window whose receipt names it.
    pub named_through: Option<Window>,
    /// A window for each name beyond the first that a pusher's receipt gives it there.
    named_twins: Vec<Window>,
    /// An operator has stood in for this window's receipt, which might have named it. That holds until the receipt comes.
    pub excused_through: Option<Window>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Progress {
    /// Some of its rows may be listed.
    #[default]
    Awaited,
    Acknowledged,
    Withdrawn,
}

impl Content {
    pub fn of_source(source: SourceIndex) -> Self {
        Self { source, ..Self::default() }
    }

    pub fn set_blake3(&mut self, blake3: Digest) {
        self.blake3_start = start_of(blake3);
    }

    /// What its listings' digests start with.
    pub fn blake3_start(&self) -> [u8; 8] {
        self.blake3_start
    }

    pub fn is_listed_as(&self, file: &File) -> bool {
        self.has_blake3(file.content)
    }

    pub fn has_blake3(&self, blake3: Digest) -> bool {
        blake3.0.starts_with(&self.blake3_start)
    }

    /// For a file with rows. Its box had left the grid, and another took its listings.
    pub fn has_passed_to_heir(&self) -> bool {
        self.progress == Progress::Acknowledged && self.windows.is_empty() && self.expired.is_empty()
    }

    pub fn unlist(&mut self, window: Window) {
        self.windows.iter().position(|&it| it == window).into_iter().for_each(|index| _ = self.windows.remove(index));
    }

    fn listings_in(&self, window: Window) -> usize {
        count(&self.windows, window)
    }

    pub fn name(&mut self, window: Window, listings: usize) {
        self.named_through = self.named_through.max(Some(window));
        let further = listings.saturating_sub(self.named_in(window));
        self.named_twins.extend(std::iter::repeat_n(window, further));
    }

    pub(super) fn named_in(&self, window: Window) -> usize {
        usize::from(Some(window) <= self.named_through) + count(&self.named_twins, window)
    }

    /// The window of each listing that no receipt accounts for.
    pub fn unnamed(&self) -> impl Iterator<Item = Window> {
        let mut earlier = BTreeMap::<Window, usize>::new();
        self.windows.iter().copied().filter(|&window| Some(window) > self.excused_through).filter(move |&window| {
            let listings = earlier.entry(window).or_default();
            *listings += 1;
            *listings > self.named_in(window)
        })
    }

    /// Whether a receipt for this window that names it has nothing more to wait for. A push puts all of a file into one
    /// window, whatever its rows' times, so it cannot stand in for a spool.
    pub fn settles(&self, window: Window, is_spools_receipt: bool) -> bool {
        match self.progress {
            Progress::Awaited => false,
            Progress::Withdrawn => true,
            Progress::Acknowledged if self.is_split => !self.expired.contains(&window),
            Progress::Acknowledged => !is_spools_receipt && self.listings_in(window) >= self.named_in(window),
        }
    }

    /// Joins what was listed under another digest to what receipts have said of this one.
    pub fn take_over(&mut self, listed: Self) {
        let named_through = self.named_through.max(listed.named_through);
        *self = Self { named_through, named_twins: std::mem::take(&mut self.named_twins), ..listed };
    }

    /// Likewise for what another box has listed.
    pub fn inherit(&mut self, listed: Self) {
        self.take_over(Self { source: self.source, ..listed });
    }

    /// Whether it must be known even without a listing. A withdrawn file always must, or it could come back. A spooled
    /// one must while a further receipt for one of the `kept` windows may name it.
    pub fn matters_to(&self, kept: &BTreeSet<Window>) -> bool {
        let named = self.windows.iter().chain(&self.expired).min().copied().zip(self.named_through);
        match self.progress {
            Progress::Awaited => false,
            Progress::Withdrawn => true,
            Progress::Acknowledged => {
                self.is_split
                    && named.is_some_and(|(first, last)| kept.range(first..).next().is_some_and(|it| *it <= last))
            }
        }
    }

    /// With its last listing gone it is as if it had not come, unless it `is_remembered`.
    pub fn retain_windows(&mut self, is_kept: impl Fn(Window) -> bool, is_remembered: bool) {
        self.expired.extend(self.windows.extract_if(.., |window| !is_kept(*window)));
        self.named_twins.retain(|&window| is_kept(window));
        if self.windows.is_empty() && !self.expired.is_empty() && !is_remembered {
            (self.progress, self.is_split, self.expired) = (Progress::Awaited, false, Vec::new());
        }
    }
}

pub(super) fn start_of(blake3: Digest) -> [u8; 8] {
    std::array::from_fn(|index| blake3.0[index])
}

fn count(windows: &[Window], window: Window) -> usize {
    windows.iter().filter(|&&it| it == window).count()
}

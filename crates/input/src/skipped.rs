//! The rows that boxes have refused of a stream's writes. Their sender goes on without them, so no window may be final that
//! lacks more of them than its table tolerates, until an operator has said so.
//!
//! They are judged by window and source. Where a box happens to end a file must not matter.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};
use xorcast_model::writes::tolerates;
use xorcast_model::{Digest, Window, cbor};

use crate::table::TableData;
use crate::{Cause, Doubt, Mark, MeantFile, Source};

/// Where a file would have its name.
const NAME: &str = "refused rows";

/// One of a box's counts for a window.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct SkipCount {
    /// It begins at 0 under this name, and only rises. So a count that is heard twice adds nothing.
    #[n(0)]
    pub began: Mark,
    /// A row without a time counts against several windows. This is the one before, if any.
    #[n(1)]
    pub previous: Option<Window>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct SkipCounts(#[n(0)] pub BTreeMap<(Window, SkipCount), u64>);

impl SkipCounts {
    pub fn join(&mut self, other: &Self) {
        other.0.iter().for_each(|(&key, &rows)| raise(&mut self.0, key, rows));
    }
}

fn raise<K: Ord>(counts: &mut BTreeMap<K, u64>, key: K, rows: u64) {
    let count = counts.entry(key).or_default();
    *count = rows.max(*count);
}

/// The part of a word that tells of them.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Skips {
    #[n(0)]
    pub counts: SkipCounts,
    /// The table's.
    #[n(1)]
    pub bad_rows_ppm: u32,
}

/// Of one source in one window.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub(crate) struct Skipped {
    #[n(0)]
    counts: BTreeMap<SkipCount, u64>,
    #[n(1)]
    stored_rows: u64,
    /// As it was when the last were refused.
    #[n(2)]
    bad_rows_ppm: u32,
    /// An operator has let the window do without so many.
    #[n(3)]
    dismissed_rows: u64,
}

impl Skipped {
    fn rows(&self) -> u64 {
        self.counts.values().copied().fold(0, u64::saturating_add)
    }

    fn cause_of_doubt(&self) -> Option<Cause> {
        let (rows, all_rows) = (self.rows(), self.rows().saturating_add(self.stored_rows));
        let is_too_many = rows > self.dismissed_rows && !tolerates(self.bad_rows_ppm, rows, all_rows);
        is_too_many.then_some(Cause::Skipped { rows, all_rows })
    }
}

impl Doubt {
    /// What an operator keeps, if this is about refused rows.
    pub(crate) fn as_skipped(&self, source: &Source) -> Option<MeantFile> {
        let Cause::Skipped { rows, .. } = self.cause else { return None };
        Some(MeantFile { source: source.clone(), sha256: self.sha256, name: self.name.clone(), rows })
    }
}

impl TableData {
    fn skipped(&self, window: Window) -> impl Iterator<Item = (&Source, &Skipped)> {
        self.windows.get(&window).into_iter().flat_map(|facts| facts.skipped.iter().flatten())
    }

    fn skipped_mut(&mut self, source: &Source, window: Window) -> &mut Skipped {
        self.window_mut(window).skipped.get_or_insert_default().entry(source.clone()).or_default()
    }

    pub fn hear_skips(&mut self, source: &Source, Skips { counts, bad_rows_ppm }: &Skips) {
        let mut windows = BTreeSet::new();
        for (&(window, count), &rows) in &counts.0 {
            // What has expired gets no new result.
            if self.windows.contains_key(&window) || !self.has_ever_expired(window) {
                let skipped = self.skipped_mut(source, window);
                raise(&mut skipped.counts, count, rows);
                skipped.bad_rows_ppm = *bad_rows_ppm;
                windows.insert(window);
            }
        }
        windows.iter().for_each(|&window| self.renew(window, true));
        self.weigh_skipped(source, windows);
    }

    /// Call it when a stream has got rows in these windows. Sealed files are not fetched, or a dark segment could stop a stream.
    pub fn weigh_skipped(&mut self, source: &Source, windows: impl IntoIterator<Item = Window>) {
        for window in windows {
            if self.skipped(window).all(|it| it.0 != source) {
                continue;
            }
            let is_at_hand = |id: &u32| self.shelf.blocks[id].manifest.is_none();
            let blocks = self.windows[&window].blocks.keys().copied().filter(is_at_hand);
            let files = self.files_in(blocks.filter(|id| self.shelf.blocks[id].holder == source.holder()));
            let rows_of = |(_, file): (_, crate::file::FileFacts)| {
                file.live_parts(&self.expiries).filter(|it| it.window == window).map(|it| it.rows).sum()
            };
            let rows = files.map(rows_of).fold(0, u64::saturating_add);
            let has_all = self.windows[&window].blocks.keys().all(is_at_hand);
            let skipped = self.skipped_mut(source, window);
            skipped.stored_rows = if has_all { rows } else { rows.max(skipped.stored_rows) };
        }
    }

    pub fn doubts_of_skipped(&self, window: Window) -> impl Iterator<Item = (Source, Doubt)> {
        self.skipped(window).filter_map(move |(source, skipped)| {
            let sha256 = Digest::of(&cbor::encode(&(source, window)));
            Some((source.clone(), Doubt { name: NAME.to_owned(), sha256, cause: skipped.cause_of_doubt()? }))
        })
    }

    /// So many `rows` as the operator saw.
    pub fn dismiss_skipped(&mut self, source: &Source, window: Window, rows: u64) {
        if self.skipped(window).any(|it| it.0 == source) {
            let skipped = self.skipped_mut(source, window);
            skipped.dismissed_rows = skipped.dismissed_rows.max(rows);
        }
    }

    /// A row that counts against several of the windows counts once.
    pub fn skipped_rows(&self, windows: &BTreeSet<Window>) -> u64 {
        let counts = windows.iter().flat_map(|&window| self.skipped(window)).flat_map(|it| &it.1.counts);
        let counts = counts.filter(|(count, _)| count.previous.is_none_or(|it| !windows.contains(&it)));
        counts.map(|(_, &rows)| rows).fold(0, u64::saturating_add)
    }
}

//! The rows that this box keeps, by share and layer.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use xorcast_model::engine::Slots;
use xorcast_model::{Blob, Digest, Scratch};
use xxhash_rust::xxh3::xxh3_64;

use crate::contents::Contents;
use crate::protocol::{CharterId, Outcome, ShareId};
use crate::slots;

/// The rows that so many of the latest updates have used will be needed again with the next files.
const RECENT_UPDATES: u64 = 4;
/// They may take this many times the limit, as each round would otherwise gather them again.
const RECENT_TIMES_LIMIT: usize = 2;

/// Every row that one layer has for one share, or for each share of a crew.
#[derive(Clone)]
pub struct Parcel {
    parts: Arc<[Part]>,
    /// Without them it still says which slots they were in.
    rows: Option<Blob>,
}

#[derive(Clone, Copy)]
struct Part {
    start: usize,
    bytes: usize,
    touched: Slots,
    /// Rows stay for minutes, so this is checked before each use.
    digest: u32,
}

/// One share's part of a parcel.
#[derive(Clone)]
pub struct Rows(Part, Option<Blob>);

impl Parcel {
    /// Of split streams. It may block.
    pub fn new(streams: &[impl AsRef<[u8]>], scratch: &Scratch) -> Outcome<Self> {
        let (mut parts, mut all) = (Vec::new(), Vec::with_capacity(streams.iter().map(|it| it.as_ref().len()).sum()));
        for stream in streams.iter().map(AsRef::as_ref) {
            let mut touched = 0;
            slots::visit(stream, |slot, _| touched |= 1 << slot)?;
            parts.push(Part { start: all.len(), bytes: stream.len(), touched, digest: xxh3_64(stream) as u32 });
            all.extend_from_slice(stream);
        }
        Ok(Self { parts: parts.into(), rows: (!all.is_empty()).then(|| scratch.keep(all)).transpose()? })
    }

    pub fn part(&self, number: u16) -> Option<Rows> {
        Some(Rows(*self.parts.get(usize::from(number))?, self.rows.clone()))
    }

    fn bytes(&self) -> usize {
        self.rows.as_ref().map_or(0, Blob::len)
    }
}

impl Rows {
    pub fn touched(&self) -> Slots {
        self.0.touched
    }

    pub fn bytes(&self) -> u64 {
        self.0.bytes as u64
    }

    pub fn are_here(&self) -> bool {
        self.0.bytes == 0 || self.1.is_some()
    }

    /// `None` if they are gone or damaged. It may block.
    pub fn read(&self) -> Option<Bytes> {
        let Self(Part { start, bytes, digest, .. }, rows) = self;
        let stream = if *bytes == 0 { Bytes::new() } else { rows.as_ref()?.read(*start..start + bytes).ok()? };
        (xxh3_64(&stream) as u32 == *digest).then_some(stream)
    }
}

/// A crew, a layer, and a share unless it is for all of them.
type Address = (CharterId, u16, Contents, Option<u16>);

pub struct Parcels {
    bytes_max: usize,
    kept: Mutex<Kept>,
}

#[derive(Default)]
struct Kept {
    /// Each with the count of updates when it was last used.
    parcels: FxHashMap<Address, (Parcel, u64)>,
    updates: u64,
    bytes: usize,
}

impl Parcels {
    pub fn new(bytes_max: usize) -> Self {
        Self { bytes_max, kept: Mutex::default() }
    }

    /// Rows that have spilled are not kept: to fetch them again costs less than the wear on the flash.
    pub fn put(&self, address: Address, mut parcel: Parcel) {
        parcel.rows.take_if(|rows| rows.in_memory().is_none());
        let kept = &mut *self.kept.lock();
        kept.bytes += parcel.bytes();
        kept.bytes -= kept.parcels.insert(address, (parcel, kept.updates)).map_or(0, |it| it.0.bytes());
        kept.shrink_to(self.bytes_max.saturating_mul(RECENT_TIMES_LIMIT), u64::MAX);
    }

    pub fn get(&self, charter: CharterId, ShareId { crew, number }: ShareId, layer: Contents) -> Option<Rows> {
        let kept = self.kept.lock();
        let find = |share, part| kept.parcels.get(&(charter, crew, layer, share))?.0.part(part);
        match find(None, number) {
            Some(rows) if rows.are_here() => Some(rows),
            gone => find(Some(number), 0).or(gone),
        }
    }

    /// Ends an update that has used these layers.
    pub fn note_use(&self, charter: CharterId, ShareId { crew, number }: ShareId, layers: &[Contents]) {
        let kept = &mut *self.kept.lock();
        kept.updates += 1;
        for address in layers.iter().flat_map(|&layer| [None, Some(number)].map(|it| (charter, crew, layer, it))) {
            kept.parcels.entry(address).and_modify(|it| it.1 = kept.updates);
        }
        kept.shrink_to(self.bytes_max, kept.updates.saturating_sub(RECENT_UPDATES));
    }

    pub fn evict(&self, bytes: usize) -> usize {
        let kept = &mut *self.kept.lock();
        let before = kept.bytes;
        kept.shrink_to(before.saturating_sub(bytes), u64::MAX);
        before - kept.bytes
    }

    pub fn retain(&self, is_live: impl Fn(&Digest) -> bool) {
        let kept = &mut *self.kept.lock();
        kept.parcels.retain(|(charter, ..), _| is_live(charter));
        kept.bytes = kept.parcels.values().map(|it| it.0.bytes()).sum();
    }
}

impl Kept {
    /// The rows that were used longest ago go first, and none that were used after `used_at_max`.
    fn shrink_to(&mut self, bytes_max: usize, used_at_max: u64) {
        if self.bytes <= bytes_max {
            return;
        }
        let mut spare = Vec::from_iter(self.parcels.values_mut().filter(|it| it.0.bytes() > 0 && it.1 <= used_at_max));
        spare.sort_by_key(|it| it.1);
        for (parcel, _) in spare {
            if self.bytes > bytes_max {
                self.bytes -= parcel.rows.take().map_or(0, |rows| rows.len());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_recently_used_rows_may_pass_the_limit_and_evicted_ones_keep_their_slots() {
        let (kept, charter, share) = (Parcels::new(250), Digest::default(), ShareId { crew: 0, number: 0 });
        let layers = Vec::from_iter((0..6).map(|input| Contents::of(input, charter)));
        for (slot, &layer) in layers.iter().enumerate() {
            let mut stream = Vec::new();
            slots::write_piece(slot, &mut stream, |out| Ok(std::io::Write::write_all(out, &[1; 96])?)).unwrap();
            kept.put((charter, 0, layer, None), Parcel::new(&[stream], &Scratch::unlimited()).unwrap());
        }
        let rows = || layers.iter().map(|&layer| kept.get(charter, share, layer).unwrap());
        let left_after_using = |used: &[Contents]| {
            kept.note_use(charter, share, used);
            rows().filter_map(|it| it.read()).count()
        };
        let one = &layers[5..];
        assert_eq!([&layers[..], one, one, one, one].map(left_after_using), [5, 5, 5, 5, 2]);
        assert_eq!(Vec::from_iter(rows().map(|it| it.touched())), [1, 2, 4, 8, 16, 32]);
    }
}

//! The rows that this box keeps, by share and layer.

use std::io;
use std::ops::Range;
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

/// A share's streams are joined into portions of about this size, so that a large layer is never in memory whole.
const PORTION_BYTES: usize = 1 << 20;

/// Every row that one layer has for one share, or for each share of a crew.
#[derive(Clone)]
pub struct Parcel {
    /// One for each share of a crew, or the portions of one share.
    parts: Arc<[Part]>,
    is_of_crew: bool,
    /// Without them it still says which slots they were in.
    rows: Option<Arc<[Blob]>>,
}

#[derive(Clone, Copy)]
struct Part {
    blob: u32,
    start: usize,
    bytes: usize,
    touched: Slots,
    /// Rows stay for minutes, so this is checked before each use.
    digest: u32,
}

/// One share's part of a parcel.
#[derive(Clone)]
pub struct Rows(Parcel, Range<usize>);

impl Part {
    fn of(stream: &[u8], blob: usize, start: usize) -> Outcome<Self> {
        let mut touched = 0;
        slots::visit(stream, |slot, _| touched |= 1 << slot)?;
        Ok(Self { blob: blob as u32, start, bytes: stream.len(), touched, digest: xxh3_64(stream) as u32 })
    }
}

impl Parcel {
    /// Of a split stream for each share of a crew. It may block.
    pub fn new(streams: &[impl AsRef<[u8]>], scratch: &Scratch) -> Outcome<Self> {
        let (mut parts, mut all) = (Vec::new(), Vec::with_capacity(streams.iter().map(|it| it.as_ref().len()).sum()));
        for stream in streams.iter().map(AsRef::as_ref) {
            parts.push(Part::of(stream, 0, all.len())?);
            all.extend_from_slice(stream);
        }
        let rows = (!all.is_empty()).then(|| scratch.keep(all)).transpose()?;
        Ok(Self { parts: parts.into(), is_of_crew: true, rows: rows.map(|it| [it].into()) })
    }

    /// Of one share's split streams. It may block.
    pub fn of_share(streams: impl IntoIterator<Item = io::Result<Bytes>>, scratch: &Scratch) -> Outcome<Self> {
        let (mut parts, mut blobs, mut streams) = (Vec::new(), Vec::new(), streams.into_iter());
        loop {
            let (mut joined, mut bytes) = (Vec::new(), 0);
            while bytes < PORTION_BYTES
                && let Some(stream) = streams.next().transpose()?
            {
                bytes += stream.len();
                joined.push(stream);
            }
            if bytes == 0 {
                return Ok(Self { parts: parts.into(), is_of_crew: false, rows: Some(blobs.into()) });
            }
            let portion = std::mem::take(&mut joined).concat();
            parts.push(Part::of(&portion, blobs.len(), 0)?);
            blobs.push(scratch.keep(portion)?);
        }
    }

    /// That of a single share has the number 0.
    pub fn part(&self, number: u16) -> Option<Rows> {
        let number = usize::from(number);
        let parts = if self.is_of_crew { number..number + 1 } else { 0..self.parts.len() };
        (parts.end <= self.parts.len()).then(|| Rows(self.clone(), parts))
    }

    fn bytes(&self) -> usize {
        self.rows.as_deref().map_or(0, bytes_of)
    }
}

fn bytes_of(blobs: &[Blob]) -> usize {
    blobs.iter().map(Blob::len).sum()
}

impl Rows {
    fn parts(&self) -> impl Iterator<Item = &Part> {
        self.0.parts[self.1.clone()].iter()
    }

    pub fn touched(&self) -> Slots {
        self.parts().fold(0, |slots, it| slots | it.touched)
    }

    pub fn bytes(&self) -> u64 {
        self.parts().map(|it| it.bytes as u64).sum()
    }

    pub fn are_here(&self) -> bool {
        self.bytes() == 0 || self.0.rows.is_some()
    }

    /// Split streams. One is `None` if it is gone or damaged. It may block.
    pub fn read(&self) -> impl Iterator<Item = Option<Bytes>> {
        self.parts().filter(|it| it.bytes > 0).map(|&Part { blob, start, bytes, digest, .. }| {
            let stream = self.0.rows.as_ref()?[blob as usize].read(start..start + bytes).ok()?;
            (xxh3_64(&stream) as u32 == digest).then_some(stream)
        })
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
        parcel.rows.take_if(|rows| rows.iter().any(|it| it.in_memory().is_none()));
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
                self.bytes -= parcel.rows.take().map_or(0, |rows| bytes_of(&rows));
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
            rows().flat_map(|it| Vec::from_iter(it.read())).flatten().count()
        };
        let one = &layers[5..];
        assert_eq!([&layers[..], one, one, one, one].map(left_after_using), [5, 5, 5, 5, 2]);
        assert_eq!(Vec::from_iter(rows().map(|it| it.touched())), [1, 2, 4, 8, 16, 32]);
    }

    #[test]
    fn a_shares_large_layer_is_kept_and_read_in_portions() {
        let stream = |slot: usize| {
            let mut stream = Vec::new();
            let rows = vec![slot as u8; PORTION_BYTES / 2];
            slots::write_piece(slot, &mut stream, |out| Ok(io::Write::write_all(out, &rows)?)).unwrap();
            Bytes::from(stream)
        };
        let rows = Parcel::of_share((0..5).map(stream).map(Ok), &Scratch::unlimited()).unwrap().part(0).unwrap();
        let portions = Vec::from_iter(rows.read().map(Option::unwrap));
        assert_eq!((portions.len(), rows.touched()), (3, 0b11111));
        assert!(portions.concat() == Vec::from_iter((0..5).map(stream)).concat());
    }
}

//! A file's rows in some windows, as one entry listed them.
//!
//! A file may have a few late rows for every window of a day, each an excerpt of one object. So the name and the object
//! are kept once, and the windows' numbers in columns, where each takes about two bytes once compressed.

use itertools::{Itertools, izip};
use minicbor::encode::Write;
use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use xorcast_model::{Digest, NodeId, Object, SegmentId, Window};

use crate::{Content, File, Position, Totals};

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub struct Listing {
    #[n(0)]
    pub head: Head,
    /// Each is whole.
    #[n(1)]
    pub objects: Vec<Object>,
    #[n(2)]
    pub slices: Slices,
}

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub struct Head {
    #[n(0)]
    pub node: NodeId,
    #[n(1)]
    pub segment: SegmentId,
    #[n(2)]
    pub name: String,
    /// Otherwise it was pushed into one window.
    #[n(3)]
    pub is_by_time: bool,
    /// Names the definition that it was read by. In version 1 that is only for a file with an added column.
    #[n(4)]
    pub reading: u32,
    #[n(5)]
    pub added_at: Position,
    /// Later jobs do not read it. It stays for earlier ones, until its windows expire.
    #[n(6)]
    pub ended_at: Option<Position>,
    /// It should never have counted.
    #[n(7)]
    pub withdrawn_at: Option<Position>,
    #[n(8)]
    pub is_written_off: bool,
    /// See `FileFacts::suspected_at`.
    #[n(9)]
    pub suspected_at: Option<Position>,
    /// When its bytes were first listed, if that was earlier. It was read by the options of that time.
    #[n(10)]
    pub read_at: Option<Position>,
}

/// In order of window.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Slices(Vec<Slice>);

/// A window's chunks of one object. The first of a window has its rows.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Slice {
    window: Window,
    rows: u64,
    bytes: u64,
    object: Option<u32>,
    /// The first chunk and their number, unless they are all.
    excerpt: Option<(u32, u32)>,
}

/// A listing's rows in one window.
#[derive(Clone, Copy)]
pub struct Part<'a> {
    pub window: Window,
    pub rows: u64,
    pub head: &'a Head,
    objects: &'a [Object],
    slices: &'a [Slice],
}

impl Head {
    pub fn first_read_at(&self) -> Position {
        self.read_at.unwrap_or(self.added_at)
    }

    /// By its text. A count of alterations would name another definition after a forced recovery.
    pub fn reading_by(altered_definition: &str) -> u32 {
        (xxhash_rust::xxh3::xxh3_64(altered_definition.as_bytes()) as u32).max(1)
    }
}

impl Part<'_> {
    pub fn content(&self, blake3: Digest) -> Content {
        let bytes = self.slices.iter().fold(0, |sum: u64, it| sum.wrapping_add(it.bytes));
        let numbers = [self.window.start_unix_s as u64, self.rows, self.head.reading.into()].map(u64::to_le_bytes);
        let suspected_at = self.head.suspected_at.map(u64::to_le_bytes);
        let hash = xxhash_rust::xxh3::xxh3_128(
            &[&blake3.0, numbers.as_flattened(), suspected_at.as_slice().as_flattened()].concat(),
        );
        let digest = if self.rows == 0 { Digest::default() } else { Digest(hash.to_le_bytes()) };
        Content { totals: Totals { files: 1, rows: self.rows, bytes }, digest }
    }

    /// The objects of which it has some chunks.
    pub fn wholes(&self) -> impl Iterator<Item = &Object> {
        self.slices.iter().filter_map(|slice| self.objects.get(slice.object? as usize))
    }

    pub fn file(&self, blake3: Digest) -> File {
        join(&[*self], blake3)
    }

    /// Whether `other` is this part, or took its place when the same rows were stored through another box.
    pub fn lives_on_as(&self, other: &Part) -> bool {
        (self.window, self.rows, &self.head.name, self.head.reading)
            == (other.window, other.rows, &other.head.name, other.head.reading)
            && [Some(self.head.added_at), self.head.ended_at].contains(&Some(other.head.added_at))
    }

    /// Whether `next` has the following chunks of the same object.
    pub fn leads_to(&self, next: &Self) -> bool {
        let ([own], [other]) = (self.slices, next.slices) else { return false };
        std::ptr::eq(self.head, next.head) && own.followed_by(other).is_some()
    }
}

impl Slice {
    fn followed_by(&self, next: &Self) -> Option<Self> {
        let ((first, chunks), (next_first, more)) = (self.excerpt?, next.excerpt?);
        let (excerpt, bytes) = (Some((first, chunks.checked_add(more)?)), self.bytes.checked_add(next.bytes)?);
        (self.object == next.object && first.checked_add(chunks)? == next_first).then_some(Self {
            excerpt,
            bytes,
            ..*self
        })
    }
}

/// Parts that each lead to the next, as one file. A job over a day would otherwise have each late file 96 times.
pub(crate) fn join(parts: &[Part], content: Digest) -> File {
    let Part { head, objects, .. } = parts[0];
    let slices = parts.iter().flat_map(|part| part.slices).copied().coalesce(|a, b| a.followed_by(&b).ok_or((a, b)));
    let objects = slices.filter_map(|slice| {
        let whole = objects.get(slice.object? as usize)?;
        Some(slice.excerpt.map_or_else(|| whole.clone(), |(first, chunks)| whole.excerpt(first, chunks, slice.bytes)))
    });
    let rows = parts.iter().fold(0, |sum: u64, part| sum.saturating_add(part.rows));
    File { node: head.node, segment: head.segment, name: head.name.clone(), content, rows, objects: objects.collect() }
}

impl Listing {
    /// The parts are of one file, in order of window. The first gives the head its box, segment and name.
    pub fn new<'a>(head: Head, parts: impl IntoIterator<Item = &'a (Window, File)>) -> Self {
        let mut listing = Self { head, ..Self::default() };
        for (window, file) in parts {
            if listing.is_empty() {
                listing.head = Head { node: file.node, segment: file.segment, name: file.name.clone(), ..listing.head };
            }
            let mut slice = Slice { window: *window, rows: file.rows, bytes: 0, object: None, excerpt: None };
            listing.slices.0.extend(file.objects.is_empty().then_some(slice));
            for object in &file.objects {
                (slice.bytes, slice.excerpt) = (object.bytes, object.excerpt.map(|it| (it.first_chunk, object.chunks)));
                listing.push(slice, Some(&object.whole()));
                slice.rows = 0;
            }
        }
        listing
    }

    fn push(&mut self, slice: Slice, whole: Option<&Object>) {
        let object = whole.map(|whole| {
            self.objects.iter().rposition(|it| it == whole).unwrap_or_else(|| {
                self.objects.push(whole.clone());
                self.objects.len() - 1
            }) as u32
        });
        self.slices.0.push(Slice { object, excerpt: slice.excerpt.filter(|_| whole.is_some()), ..slice });
    }

    pub fn shrink_to_fit(&mut self) {
        self.objects.shrink_to_fit();
        self.slices.0.shrink_to_fit();
    }

    pub fn is_empty(&self) -> bool {
        self.slices.0.is_empty()
    }

    pub fn parts(&self) -> impl Iterator<Item = Part<'_>> {
        self.slices.0.chunk_by(|a, b| a.window == b.window).map(|slices| Part {
            window: slices[0].window,
            rows: slices[0].rows,
            head: &self.head,
            objects: &self.objects,
            slices,
        })
    }

    /// Takes out the parts that are meant.
    pub fn split_off(&mut self, is_meant: impl Fn(&Part) -> bool) -> Option<Self> {
        self.parts().find(&is_meant)?;
        let meant = self.copy(&is_meant, |_| true);
        *self = self.copy(|part| !is_meant(part), |_| true);
        Some(meant)
    }

    /// The parts that have expired keep only their numbers.
    pub fn release_objects(&mut self, has_expired: impl Fn(&Part) -> bool) {
        if self.parts().any(|part| part.wholes().next().is_some() && has_expired(&part)) {
            *self = self.copy(|_| true, |part| !has_expired(part));
        }
    }

    fn copy(&self, is_meant: impl Fn(&Part) -> bool, keeps_objects: impl Fn(&Part) -> bool) -> Self {
        let mut copy = Self { head: self.head.clone(), ..Self::default() };
        for part in self.parts().filter(is_meant) {
            let objects = if keeps_objects(&part) { part.objects } else { &[] };
            part.slices.iter().for_each(|it| copy.push(*it, it.object.and_then(|index| objects.get(index as usize))));
        }
        copy
    }
}

/// Steps between windows, rows, the low byte of each size and the rest, objects, and steps between excerpts.
type Columns = (Vec<i64>, Vec<u64>, minicbor::bytes::ByteVec, Vec<u64>, Vec<Option<u32>>, Vec<Option<(u32, u32)>>);

impl<C> Encode<C> for Slices {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>, _: &mut C) -> Result<(), encode::Error<W::Error>> {
        let mut columns: Columns = (vec![], vec![], vec![].into(), vec![], vec![], vec![]);
        let (mut start_unix_s, mut chunk) = (0, 0);
        for slice in &self.0 {
            let own = slice.window.start_unix_s;
            columns.0.push(own.wrapping_sub(std::mem::replace(&mut start_unix_s, own)));
            columns.1.push(slice.rows);
            columns.2.push(slice.bytes as u8);
            columns.3.push(slice.bytes >> 8);
            columns.4.push(slice.object);
            let step = |(first, chunks): (u32, u32)| (first.wrapping_sub(std::mem::replace(&mut chunk, first)), chunks);
            columns.5.push(slice.excerpt.map(step));
        }
        encoder.encode(columns)?.ok()
    }
}

impl<'b, C> Decode<'b, C> for Slices {
    fn decode(decoder: &mut Decoder<'b>, _: &mut C) -> Result<Self, decode::Error> {
        let (steps, rows, low, high, objects, excerpts): Columns = decoder.decode()?;
        let (mut start_unix_s, mut chunk) = (0_i64, 0_u32);
        let slices =
            izip!(steps, rows, low.iter(), high, objects, excerpts).map(|(step, rows, &low, high, object, excerpt)| {
                start_unix_s = start_unix_s.wrapping_add(step);
                chunk = chunk.wrapping_add(excerpt.map_or(0, |(step, _)| step));
                let (bytes, excerpt) = (high << 8 | u64::from(low), excerpt.map(|(_, chunks)| (chunk, chunks)));
                Slice { window: Window { start_unix_s }, rows, bytes, object, excerpt }
            });
        Ok(Self(slices.collect()))
    }
}

/// How the log stores a delivery's parts: as listings. They are compressed together with other boxes'.
pub(crate) mod delivered {
    use super::*;

    /// Bounds what a short entry can inflate to.
    const SLICES_MAX: usize = 1 << 16;

    pub fn encode<C, W: Write>(
        parts: &[(Window, File)],
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        let files = parts.chunk_by(|(window, a), (next, b)| {
            window < next && (a.node, a.segment, &a.name, a.content) == (b.node, b.segment, &b.name, b.content)
        });
        let listings = Vec::from_iter(files.map(|parts| (parts[0].1.content, Listing::new(Head::default(), parts))));
        encoder.encode(listings)?.ok()
    }

    pub fn decode<C>(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Vec<(Window, File)>, decode::Error> {
        let listings: Vec<(Digest, Listing)> = decoder.decode()?;
        let are_whole = listings.iter().flat_map(|(_, it)| &it.objects).all(|object| object.excerpt.is_none());
        if !are_whole || listings.iter().map(|(_, it)| it.slices.0.len()).sum::<usize>() > SLICES_MAX {
            return Err(decode::Error::message("a delivery's parts are not those of a file"));
        }
        let parts = listings.iter().flat_map(|(blake3, it)| it.parts().map(|part| (part.window, part.file(*blake3))));
        Ok(parts.collect())
    }
}

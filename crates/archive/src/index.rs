//! A volume's first chunk, and how the others are read by it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use itertools::Itertools;
use minicbor::{Decode, Encode};
use xorcast_model::engine::WantedCells;
use xorcast_model::{Digest, cbor};

use crate::block::{Block, inflate};
use crate::{Damaged, Decoded, csv, ensure};

const MAGIC_AND_VERSION: &[u8] = b"XCV\x01";
/// Longer keys are told apart only inside their blocks.
const BOUND_BYTES_MAX: usize = 64;

#[derive(Debug, Default, Encode, Decode)]
pub struct Index {
    #[n(0)]
    pub(crate) members: Vec<Member>,
    #[n(1)]
    pub(crate) tables: Vec<Table>,
}

#[derive(Debug, Encode, Decode)]
pub(crate) struct Member {
    #[n(0)]
    pub bytes: u64,
    #[n(1)]
    pub digest: Digest,
    /// Without one, its chunks are zstd frames.
    #[n(2)]
    pub table: Option<usize>,
    #[n(3)]
    pub chunks: Range<u32>,
}

#[derive(Debug, Encode, Decode)]
pub struct Table {
    /// With its line's end.
    #[cbor(n(0), with = "minicbor::bytes")]
    pub header: Vec<u8>,
    /// The place of the column by which it is sorted.
    #[n(1)]
    pub(crate) key: usize,
    /// Each key is empty, or an integer in its only plain spelling.
    #[n(2)]
    pub(crate) has_integer_keys: bool,
    #[n(3)]
    pub(crate) first_chunk: u32,
    /// The [`bound`] of each block's first and last key, each behind a byte with its length.
    #[cbor(n(4), with = "minicbor::bytes")]
    pub(crate) bounds: Vec<u8>,
}

/// Rows of several members, as one CSV file.
pub struct Rows {
    pub csv: Vec<u8>,
    /// That of each row.
    pub members: Vec<u32>,
}

pub(crate) fn bound(key: &[u8]) -> &[u8] {
    &key[..key.len().min(BOUND_BYTES_MAX)]
}

fn decompressor() -> Decoded<zstd::bulk::Decompressor<'static>> {
    zstd::bulk::Decompressor::new().map_err(|_| Damaged)
}

impl Index {
    pub fn read(first_chunk: &[u8]) -> Decoded<Self> {
        cbor::decode_compressed(first_chunk.strip_prefix(MAGIC_AND_VERSION).ok_or(Damaged)?).map_err(|_| Damaged)
    }

    pub(crate) fn write(&self) -> Bytes {
        [MAGIC_AND_VERSION, &cbor::encode_compressed(self)].concat().into()
    }

    /// Roughly.
    pub fn bytes_in_memory(&self) -> usize {
        let bounds = self.tables.iter().map(|it| it.header.len() + it.bounds.len());
        self.members.len() * size_of::<Member>() + bounds.sum::<usize>()
    }

    pub fn tables(&self) -> &[Table] {
        &self.tables
    }

    /// Which of [`Self::tables`] has a member's rows. `None` if it can only be unpacked.
    pub fn table_of(&self, member: u32) -> Option<usize> {
        self.members.get(member as usize)?.table
    }

    pub fn bytes_of(&self, member: u32) -> u64 {
        self.members.get(member as usize).map_or(0, |it| it.bytes)
    }

    /// A member, and those nearest to it that are in the same table, as far as they all have so many bytes.
    pub fn with_neighbours(&self, member: u32, bytes_max: u64) -> Vec<u32> {
        let (table, mut bytes) = (self.table_of(member), 0);
        let alike = (0..self.members.len() as u32)
            .filter(|&it| it == member || (table.is_some() && self.table_of(it) == table));
        let fits = |&it: &u32| {
            bytes += self.bytes_of(it);
            it == member || bytes <= bytes_max
        };
        alike.sorted_by_key(|it| it.abs_diff(member)).take_while(fits).collect()
    }

    /// Those that [`Self::unpack`] needs, in order.
    pub fn chunks_of(&self, members: &[u32]) -> Vec<u32> {
        let ranges = members.iter().filter_map(|&it| self.members.get(it as usize)).map(|it| it.chunks.clone());
        ranges.sorted_by_key(|it| (it.start, it.end)).dedup().flatten().collect()
    }

    /// The exact bytes of these members, each checked against its digest.
    pub fn unpack(&self, members: &[u32], chunks: &BTreeMap<u32, Bytes>) -> Decoded<Vec<Vec<u8>>> {
        let info = |member: u32| self.members.get(member as usize).ok_or(Damaged);
        let (chunk, mut decompressor) = (|number| chunks.get(&number).ok_or(Damaged), decompressor()?);
        let mut found = BTreeMap::from_iter(members.iter().map(|&it| (it, Unordered::default())));
        for (&member, own) in &mut found {
            own.text.try_reserve_exact(info(member)?.bytes as usize).map_err(|_| Damaged)?;
        }
        for number in self.chunks_of(&members.iter().copied().filter(|&it| self.table_of(it).is_some()).collect_vec()) {
            let block = Block::read(chunk(number)?, |_| true, &mut decompressor)?;
            let cells = block.cells()?;
            for (row, origin) in block.origins.iter().enumerate() {
                if let Some(Unordered { text, lines }) = found.get_mut(&origin.member) {
                    let start = text.len() as u32;
                    cells.print_line(row, text);
                    lines.push((origin.line, start, text.len() as u32));
                }
            }
        }
        let assemble = |&member: &u32| {
            let (info, Unordered { text, mut lines }) = (info(member)?, found.remove(&member).ok_or(Damaged)?);
            let mut whole = Vec::with_capacity(text.capacity());
            if let Some(table) = info.table {
                whole.extend_from_slice(&self.tables.get(table).ok_or(Damaged)?.header);
                lines.sort_unstable();
                lines.iter().for_each(|&(_, start, end)| whole.extend_from_slice(&text[start as usize..end as usize]));
            } else {
                for number in info.chunks.clone() {
                    whole.extend(inflate(chunk(number)?, &mut decompressor)?);
                }
            }
            ensure(Digest::of(&whole) == info.digest).map(|()| whole)
        };
        members.iter().map(assemble).collect()
    }
}

/// A member's lines in the order of their keys, each with its number, start and end.
#[derive(Default)]
struct Unordered {
    text: Vec<u8>,
    lines: Vec<(u32, u32, u32)>,
}

impl Table {
    /// The only keys that matter. An integer may have other spellings, such as `7.0` from earlier SQL.
    fn keys(&self, wanted: &WantedCells) -> Option<BTreeSet<Vec<u8>>> {
        let values = wanted.values.get(&self.key).filter(|it| !it.are_integers || self.has_integer_keys)?;
        Some(csv::spellings(&values.texts))
    }

    /// Those that [`Self::select`] needs, in order.
    pub fn chunks_with(&self, wanted: &WantedCells) -> Vec<u32> {
        let mut rest = &self.bounds[..];
        let bounds = std::iter::from_fn(|| rest.split_off_first().and_then(|&length| rest.split_off(..length.into())));
        let keys = self.keys(wanted).map(|keys| keys.iter().map(|key| bound(key).to_vec()).collect_vec());
        let may_have = |first: &[u8], last: &[u8]| {
            keys.as_ref()
                .is_none_or(|keys| keys.get(keys.partition_point(|it| **it < *first)).is_some_and(|it| **it <= *last))
        };
        (self.first_chunk..)
            .zip(bounds.tuples())
            .filter(|&(_, (first, last))| may_have(first, last))
            .map(|it| it.0)
            .collect()
    }

    /// The wanted rows of some chunks. Their other cells may be empty.
    pub fn select(&self, chunks: &[Bytes], wanted: &WantedCells, has_member: impl Fn(u32) -> bool) -> Decoded<Rows> {
        let (keys, mut decompressor) = (self.keys(wanted), decompressor()?);
        let is_wanted = |place| wanted.places.contains(&place) || (keys.is_some() && place == self.key);
        let (mut rows, mut key) = (Rows { csv: self.header.clone(), members: Vec::new() }, Vec::new());
        for chunk in chunks {
            let block = Block::read(chunk, is_wanted, &mut decompressor)?;
            let cells = block.cells()?;
            for (row, origin) in block.origins.iter().enumerate().filter(|(_, it)| has_member(it.member)) {
                let has_key = |keys: &BTreeSet<Vec<u8>>| {
                    key.clear();
                    cells.get(self.key, row).print(&mut key);
                    keys.contains(&key)
                };
                if keys.as_ref().is_none_or(has_key) {
                    cells.print_line(row, &mut rows.csv);
                    rows.members.push(origin.member);
                }
            }
        }
        Ok(rows)
    }
}

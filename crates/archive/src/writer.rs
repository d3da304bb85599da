//! Makes a volume, and checks that it gives every member back.

use std::collections::BTreeMap;

use bytes::Bytes;
use itertools::Itertools;
use xorcast_model::{Digest, Window};

use crate::block::{self, Origin};
use crate::cell::Cell;
use crate::index::{Index, Member, Table, bound};
use crate::{Damaged, Decoded, csv};

/// The log lists them in one entry.
pub const MEMBERS_MAX: usize = 1_024;
/// What it takes to sort a row, beside its text.
const ROW_WEIGHT: u64 = 32;
/// Of text. A block ends with its key once it has the first, and anywhere once it has the second. Shorter ones would
/// save a reader less than their entries in the index cost.
const BLOCK_BYTES: [usize; 2] = [48 << 10, 192 << 10];
const FRAME_BYTES: usize = 1 << 20;
const ZSTD_LEVEL: i32 = 3;

/// It holds all members in memory. Their *weight* is about what that takes.
pub struct Writer {
    key: Option<String>,
    weight_max: u64,
    weight: u64,
    outputs: Vec<Output>,
}

struct Output {
    window: Window,
    bytes: Vec<u8>,
    /// The length of its first line, if it goes into a table.
    header_bytes: Option<usize>,
}

#[derive(Clone, Copy)]
struct Row {
    origin: Origin,
    start: u32,
    key_start: u32,
    key_end: u32,
}

impl Writer {
    /// Rows are sorted by the column `key`, and where there is none by the first that is not a time.
    pub fn new(key: Option<String>, weight_max: u64) -> Self {
        Self { key, weight_max: weight_max.min(u32::MAX.into()), weight: 0, outputs: Vec::new() }
    }

    pub fn weight(&self) -> u64 {
        self.weight
    }

    pub fn has_room_for(&self, members: usize, weight: u64) -> bool {
        self.outputs.len() + members <= MEMBERS_MAX && self.weight + weight <= self.weight_max
    }

    /// Adds the next member, unless there is no room for it.
    pub fn push(&mut self, window: Window, bytes: Vec<u8>) -> bool {
        let weight_with = |rows: u64| bytes.len() as u64 + rows * ROW_WEIGHT;
        let shape = shape(&bytes).filter(|&(_, rows)| weight_with(rows) <= self.weight_max);
        let weight = weight_with(shape.map_or(0, |(_, rows)| rows));
        let has_room = self.has_room_for(1, weight);
        if has_room {
            self.weight += weight;
            self.outputs.push(Output { window, bytes, header_bytes: shape.map(|(bytes, _)| bytes) });
        }
        has_room
    }

    pub fn finish(self) -> Decoded<Vec<Bytes>> {
        let chunks = self.write()?;
        let members = (0..self.outputs.len() as u32).collect_vec();
        drop(self);
        Index::read(&chunks[0])?.unpack(&members, &(0..).zip(chunks.iter().cloned()).collect())?;
        Ok(chunks)
    }

    fn write(&self) -> Decoded<Vec<Bytes>> {
        let mut compressor = zstd::bulk::Compressor::new(ZSTD_LEVEL).map_err(|_| Damaged)?;
        let (mut index, mut chunks, mut by_header) =
            (Index::default(), vec![Bytes::new()], BTreeMap::<_, Vec<_>>::new());
        for (member, Output { bytes, header_bytes, .. }) in self.outputs.iter().enumerate() {
            let first = chunks.len() as u32;
            match *header_bytes {
                Some(end) => by_header.entry(&bytes[..end]).or_default().push(member),
                None => {
                    for piece in bytes.chunks(FRAME_BYTES) {
                        chunks.push(Bytes::copy_from_slice(&compressor.compress(piece).map_err(|_| Damaged)?));
                    }
                }
            }
            let (digest, chunks) = (Digest::of(bytes), first..chunks.len() as u32);
            index.members.push(Member { bytes: bytes.len() as u64, digest, table: None, chunks });
        }
        for (header, members) in by_header {
            let table = self.write_table(header, &members, &mut chunks, &mut compressor);
            for member in members {
                let member = &mut index.members[member];
                (member.table, member.chunks) = (Some(index.tables.len()), table.first_chunk..chunks.len() as u32);
            }
            index.tables.push(table);
        }
        chunks[0] = index.write();
        Ok(chunks)
    }

    fn write_table(
        &self,
        header: &[u8],
        members: &[usize],
        chunks: &mut Vec<Bytes>,
        compressor: &mut zstd::bulk::Compressor,
    ) -> Table {
        let width = csv::cells(&header[..header.len() - 1]).count();
        let first_row = members.iter().find_map(|&it| csv::lines(&self.outputs[it].bytes).nth(1));
        let no_time = || csv::cells(first_row?).position(|it| !matches!(Cell::of(it), Cell::Time(_)));
        let key = self.key.as_ref().and_then(|it| csv::place_of(header, it)).or_else(no_time).unwrap_or(0);
        let rows = self.sorted_rows(members, key);
        let is_integer = |row| matches!(Cell::of(self.key_of(row)), Cell::Empty | Cell::Number { scale: 0, .. });
        let (has_integer_keys, first_chunk) = (rows.iter().all(is_integer), chunks.len() as u32);
        let (mut bounds, mut lines, mut bytes) = (Vec::new(), Vec::new(), 0);
        for (at, row) in rows.iter().enumerate() {
            let text = &self.outputs[row.origin.member as usize].bytes[row.start as usize..];
            let line = csv::lines(text).next().unwrap_or_default();
            lines.push((row.origin, line));
            bytes += line.len() + 1;
            let is_last = |next: &Row| bytes >= BLOCK_BYTES[usize::from(self.key_of(next) == self.key_of(row))];
            if lines.len() == block::ROWS_MAX || rows.get(at + 1).is_none_or(is_last) {
                for end in [&rows[at + 1 - lines.len()], row].map(|it| bound(self.key_of(it))) {
                    bounds.extend([end.len() as u8].iter().chain(end));
                }
                chunks.push(block::write(&std::mem::take(&mut lines), width, compressor));
                bytes = 0;
            }
        }
        Table { header: header.to_vec(), key, has_integer_keys, first_chunk, bounds }
    }

    /// By key and window. A window's revisions take turns, so that a row which stayed the same costs next to nothing.
    fn sorted_rows(&self, members: &[usize], key: usize) -> Vec<Row> {
        let mut rows = Vec::new();
        for &member in members.iter().sorted_by_key(|&&it| self.outputs[it].window) {
            let text = &self.outputs[member].bytes;
            let offset = |part: &[u8]| (part.as_ptr().addr() - text.as_ptr().addr()) as u32;
            rows.extend((0..).zip(csv::lines(text).skip(1)).map(|(line, text)| {
                let (origin, key) = (Origin { member: member as u32, line }, csv::cells(text).nth(key).unwrap_or(text));
                Row { origin, start: offset(text), key_start: offset(key), key_end: offset(key) + key.len() as u32 }
            }));
        }
        rows.sort_by(|a, b| self.key_of(a).cmp(self.key_of(b)));
        let group = |row: &Row| (self.outputs[row.origin.member as usize].window, self.key_of(row));
        for revisions in rows.chunk_by_mut(|a, b| group(a) == group(b)) {
            if revisions[0].origin.member != revisions[revisions.len() - 1].origin.member {
                let each = revisions.chunk_by(|a, b| a.origin.member == b.origin.member);
                let ranked = each.flat_map(|own| own.iter().copied().enumerate()).sorted_by_key(|&(rank, _)| rank);
                revisions.iter_mut().set_from(ranked.map(|(_, row)| row));
            }
        }
        rows
    }

    fn key_of(&self, row: &Row) -> &[u8] {
        &self.outputs[row.origin.member as usize].bytes[row.key_start as usize..row.key_end as usize]
    }
}

/// The length of the header and the number of rows, if each has the header's cells. What a lone empty cell means depends
/// on its job, so an output that has one is not mixed with others.
fn shape(output: &[u8]) -> Option<(usize, u64)> {
    let mut lines = csv::lines(str::from_utf8(output).ok()?.as_bytes());
    let header = lines.next()?;
    let (width, mut bytes, mut rows) = (csv::cells(header).count(), header.len() + 1, 0);
    for line in lines {
        if csv::cells(line).count() != width || line == b"\"\"" {
            return None;
        }
        (bytes, rows) = (bytes + line.len() + 1, rows + 1);
    }
    (bytes == output.len()).then_some((header.len() + 1, rows))
}

//! Some rows of a table. Each column is compressed by itself, so that a reader skips those that it does not want.

use std::collections::BTreeMap;

use bytes::Bytes;
use itertools::Itertools;

use crate::cell::Cell;
use crate::column::{self, read_integers, take, write_integers};
use crate::{Damaged, Decoded, csv, ensure};

pub const ROWS_MAX: usize = 1 << 16;
/// Of a column, inflated.
const COLUMN_BYTES_MAX: u64 = 256 << 20;

/// Where a row came from.
#[derive(Clone, Copy)]
pub struct Origin {
    pub member: u32,
    /// Counted from the one after the header.
    pub line: u32,
}

/// A row mostly follows the last one of its member. A member's first is where the one before had its first.
#[derive(Default)]
struct Guesses {
    next: BTreeMap<u32, i64>,
    first: i64,
}

impl Guesses {
    /// `line_of` is given the guess.
    fn follow(&mut self, member: u32, line_of: impl FnOnce(i64) -> i64) -> i64 {
        let guess = self.next.get(&member).copied();
        let line = line_of(guess.unwrap_or(self.first));
        if guess.is_none() {
            self.first = line;
        }
        self.next.insert(member, line.wrapping_add(1));
        line
    }
}

/// The number of rows, and then a zstd frame for their origins and one for each column, each behind its length.
pub fn write(rows: &[(Origin, &[u8])], width: usize, compressor: &mut zstd::bulk::Compressor) -> Bytes {
    let mut block = Vec::from((rows.len() as u32).to_le_bytes());
    let mut add = |plain: &mut Vec<u8>| {
        let frame = compressor.compress(plain).expect("its buffer has the size that zstd asks for");
        block.extend((frame.len() as u32).to_le_bytes().into_iter().chain(frame));
        plain.clear();
    };
    let (mut plain, mut guesses, mut misses) = (Vec::new(), Guesses::default(), Vec::new());
    for &(Origin { member, line }, _) in rows {
        guesses.follow(member, |guess| {
            misses.push(i64::from(line) - guess);
            line.into()
        });
    }
    write_integers(&rows.iter().map(|(origin, _)| origin.member.into()).collect_vec(), &mut plain);
    write_integers(&misses, &mut plain);
    add(&mut plain);
    let mut lines = rows.iter().map(|(_, line)| csv::cells(line)).collect_vec();
    for _ in 0..width {
        column::write(&lines.iter_mut().map(|it| Cell::of(it.next().unwrap_or_default())).collect_vec(), &mut plain);
        add(&mut plain);
    }
    Bytes::copy_from_slice(&block)
}

pub struct Block {
    pub origins: Vec<Origin>,
    /// `None` for those that are not wanted.
    columns: Vec<Option<Vec<u8>>>,
}

/// A block's rows, ready to be printed.
pub struct Cells<'a>(Vec<Option<Vec<Cell<'a>>>>);

impl Block {
    pub fn read(
        mut rest: &[u8],
        is_wanted: impl Fn(usize) -> bool,
        decompressor: &mut zstd::bulk::Decompressor,
    ) -> Decoded<Self> {
        let length =
            |rest: &mut &[u8]| Ok(u32::from_le_bytes(take(rest, 4)?.try_into().map_err(|_| Damaged)?) as usize);
        let (rows, mut frames) = (length(&mut rest)?, Vec::new());
        ensure(rows <= ROWS_MAX)?;
        while !rest.is_empty() {
            let bytes = length(&mut rest)?;
            frames.push(take(&mut rest, bytes)?);
        }
        let (origins, columns) = frames.split_first().ok_or(Damaged)?;
        let origins = inflate(origins, decompressor)?;
        let (mut rest, mut guesses) = (&origins[..], Guesses::default());
        let (members, misses) = (read_integers(&mut rest, rows)?, read_integers(&mut rest, rows)?);
        let origin = |(member, miss): (i64, i64)| Origin {
            member: member as u32,
            line: guesses.follow(member as u32, |guess| guess.wrapping_add(miss)) as u32,
        };
        let origins = members.into_iter().zip(misses).map(origin).collect();
        let column =
            |(place, frame): (usize, &&[u8])| is_wanted(place).then(|| inflate(frame, decompressor)).transpose();
        Ok(Self { origins, columns: columns.iter().enumerate().map(column).try_collect()? })
    }

    pub fn cells(&self) -> Decoded<Cells<'_>> {
        let columns =
            self.columns.iter().map(|it| it.as_ref().map(|it| column::read(it, self.origins.len())).transpose());
        columns.try_collect().map(Cells)
    }
}

impl Cells<'_> {
    pub fn get(&self, place: usize, row: usize) -> Cell<'_> {
        self.0.get(place).and_then(Option::as_ref).map_or(Cell::Empty, |cells| cells[row])
    }

    /// With its end. Cells that were not wanted are empty.
    pub fn print_line(&self, row: usize, out: &mut Vec<u8>) {
        for place in 0..self.0.len() {
            self.get(place, row).print(out);
            out.push(if place + 1 < self.0.len() { b',' } else { b'\n' });
        }
    }
}

pub fn inflate(frame: &[u8], decompressor: &mut zstd::bulk::Decompressor) -> Decoded<Vec<u8>> {
    let bytes = zstd::zstd_safe::get_frame_content_size(frame).ok().flatten().filter(|&it| it <= COLUMN_BYTES_MAX);
    decompressor.decompress(frame, bytes.ok_or(Damaged)? as usize).map_err(|_| Damaged)
}

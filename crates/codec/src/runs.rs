//! Runs of one layout in memory: heads decoded, bodies not.

use std::ops::Range;

use bytes::Bytes;
use fearless_simd::{Level, Simd, dispatch};

use crate::arrays::Rows;
use crate::bits::BitReader;
use crate::block::{self, BlockWriter};
use crate::integers::BLOCK_LEN_MAX;
use crate::lane::{Kind, Lane};
use crate::layout::{Column, Layout, Role, Version};
use crate::terse::{self, Forms};
use crate::{Decoded, ensure};

pub const RUN_ROWS_MAX: usize = BLOCK_LEN_MAX;

pub struct Runs {
    pub layout: Layout,
    /// For each column, a row for each run, or none if the column is not in the head.
    pub heads: Vec<Lane>,
    pub bodies: Bytes,
    /// Where each run's body ends.
    pub ends: Vec<usize>,
}

impl Runs {
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    fn start_of(&self, run: usize) -> usize {
        run.checked_sub(1).map_or(0, |previous| self.ends[previous])
    }

    #[inline]
    pub fn body(&self, run: usize) -> &[u8] {
        &self.bodies[self.start_of(run)..self.ends[run]]
    }

    /// A run's number of rows, and a reader of what follows that in its body.
    #[inline(always)]
    fn open(&self, run: usize) -> Decoded<(usize, BitReader<'_>)> {
        // With the later bodies behind it, the reader seldom meets its end, where it is slow.
        let mut bits = BitReader::new(&self.bodies[self.start_of(run)..]);
        let rows = if self.layout.is_flat { 1 } else { bits.count(RUN_ROWS_MAX - 1)? + 1 };
        Ok((rows, bits))
    }

    pub fn rows(&self, run: usize) -> Decoded<usize> {
        Ok(self.open(run)?.0)
    }

    pub fn row_count(&self) -> Decoded<usize> {
        if self.layout.is_flat { Ok(self.len()) } else { (0..self.len()).map(|run| self.rows(run)).sum() }
    }

    /// Appends the heads, as they are stored, to those of other runs with this layout.
    pub fn append_heads(&self, heads: &mut [Lane]) {
        for (index, column) in self.layout.heads() {
            heads[index].extend(column.stored_kind(), &self.heads[index], 0..self.len());
        }
    }

    /// Appends one column of these runs' heads. For a clock, that is the start of the period.
    pub fn decode_heads(&self, column: usize, runs: Range<usize>, lane: &mut Lane) -> Decoded<()> {
        let (head, column, start) = (&self.heads[column], &self.layout.columns[column], lane.len());
        if let Some(templates) = column.spelling() {
            return templates.render(head, runs, lane);
        }
        lane.extend(column.kind, head, runs);
        if let Role::Clock(clock) = column.role {
            lane.values[start..].iter_mut().for_each(|period| *period = period.saturating_mul(clock.period));
        }
        Ok(())
    }

    /// Appends a run's rows to the lanes that are `wanted`, and returns how many there are.
    #[inline(always)]
    fn decode(&self, simd: impl Simd, run: usize, wanted: &[bool], lanes: &mut [Lane]) -> Decoded<usize> {
        let (rows, mut bits) = self.open(run)?;
        // A column is found only by reading those before it, but those after the last that is wanted are left unread.
        let needed = wanted.iter().rposition(|&is_wanted| is_wanted).map_or(0, |last| last + 1);
        for (index, (column, lane)) in self.layout.columns[..needed].iter().zip(lanes).enumerate() {
            let (start, forms) = (lane.len(), Forms::of(self.layout.version, column, rows));
            if !column.in_body() {
                if wanted[index] {
                    self.decode_heads(index, run..run + 1, lane)?;
                    lane.repeat_last(column.kind, rows - 1);
                }
            } else if !wanted[index] || column.spelling().is_some() {
                block::with_spare_lane(|stored| {
                    read_block(&mut bits, forms, column.stored_kind(), rows, stored)?;
                    let templates = column.spelling().filter(|_| wanted[index]);
                    templates.map_or(Ok(()), |templates| templates.render(stored, 0..rows, lane))
                })?;
            } else {
                terse::read(simd, &mut bits, forms, column.kind, rows, lane)?;
                if let Role::Clock(clock) = column.role {
                    // NULL times have runs of their own, in period 0.
                    let base = self.heads[index].values[run].wrapping_mul(clock.period);
                    for at in &mut lane.values[start..] {
                        *at = base.wrapping_add(at.wrapping_mul(clock.tick));
                    }
                }
            }
        }
        let (read, len) = (bits.align()?, self.ends[run] - self.start_of(run));
        ensure(read == len || (read < len && needed < wanted.len())).map(|()| rows)
    }

    /// Appends several runs, and returns how many rows they have.
    pub fn decode_many(&self, runs: Range<usize>, wanted: &[bool], lanes: &mut [Lane]) -> Decoded<usize> {
        if !self.layout.is_flat {
            let mut rows = 0;
            return dispatch!(Level::new(), simd => {
                for run in runs {
                    rows += self.decode(simd, run, wanted, lanes)?;
                }
                Ok(rows)
            });
        }
        for (index, lane) in lanes.iter_mut().enumerate().filter(|&(index, _)| wanted[index]) {
            self.decode_heads(index, runs.clone(), lane)?;
        }
        Ok(runs.len())
    }

    pub fn decode_all(&self, wanted: &[bool], rows: &mut Rows) -> Decoded<()> {
        rows.len += self.decode_many(0..self.len(), wanted, &mut rows.lanes)?;
        Ok(())
    }

    /// The same rows, each as a run. The lanes of columns that are not `wanted` stay empty.
    pub fn flatten(mut self, wanted: &[bool]) -> Decoded<Self> {
        let flat = |column: &Column| Column { role: Role::Head, ..column.clone() };
        let layout =
            Layout { columns: self.layout.columns.iter().map(flat).collect(), is_flat: true, version: Version::Sparse };
        let mut rows = Rows::new(self.heads.len());
        self.keep_numbers(|_| true);
        self.decode_all(wanted, &mut rows)?;
        Ok(Self { layout, heads: rows.lanes, bodies: Bytes::new(), ends: vec![0; rows.len] })
    }

    /// Has these columns decode as the numbers that their templates give.
    pub fn keep_numbers(&mut self, is_meant: impl Fn(usize) -> bool) {
        for (_, column) in self.layout.columns.iter_mut().enumerate().filter(|&(index, _)| is_meant(index)) {
            column.kind = column.stored_kind();
        }
    }

    /// The runs from `start` that are best decoded together: one, or up to [`RUN_ROWS_MAX`] flat rows.
    pub fn stride(&self, start: usize) -> Range<usize> {
        start..self.len().min(start + if self.layout.is_flat { RUN_ROWS_MAX } else { 1 })
    }

    /// The same runs with only these columns. Bodies are read to find their columns, but numbers are not coded anew.
    pub fn project(self, columns: &[usize]) -> Decoded<Self> {
        if columns.iter().copied().eq(0..self.heads.len()) {
            return Ok(self);
        }
        let layout = self.layout.project(columns);
        let heads = columns.iter().map(|&column| self.heads[column].clone()).collect();
        let kept: Vec<usize> = layout.bodies().map(|(index, _)| columns[index]).collect();
        if kept.iter().copied().eq(self.layout.bodies().map(|(index, _)| index)) {
            return Ok(Self { layout, heads, ..self });
        }
        let needed = kept.iter().max().map_or(0, |last| last + 1);
        let (mut writer, mut ends) = (BlockWriter::default(), Vec::with_capacity(self.len()));
        let (mut lanes, mut spans) = (Lane::many(needed), vec![[BitReader::new(&[]); 2]; needed]);
        for run in 0..self.len() {
            let (rows, mut bits) = self.open(run)?;
            for (index, column) in self.layout.bodies().take_while(|&(index, _)| index < needed) {
                lanes[index].clear();
                spans[index][0] = bits;
                read_block(
                    &mut bits,
                    Forms::of(self.layout.version, column, rows),
                    column.stored_kind(),
                    rows,
                    &mut lanes[index],
                )?;
                spans[index][1] = bits;
            }
            ensure(bits.align()? <= self.body(run).len())?;
            writer.out.count(rows - 1);
            for &index in &kept {
                match self.layout.columns[index].stored_kind() {
                    // Text starts on a whole byte, so it cannot be shifted.
                    Kind::Bytes => writer.write_lane(Kind::Bytes, &lanes[index]),
                    _ => writer.out.copy(spans[index][0], &spans[index][1]),
                }
            }
            ends.push(writer.out.align());
        }
        Ok(Self { layout, heads, bodies: writer.out.finish().into(), ends })
    }
}

pub fn read_block(bits: &mut BitReader<'_>, forms: Forms, kind: Kind, len: usize, lane: &mut Lane) -> Decoded<()> {
    dispatch!(Level::new(), simd => terse::read(simd, bits, forms, kind, len, lane))
}

/// Marks the listed columns out of `count`.
pub fn mask(count: usize, columns: impl IntoIterator<Item = usize>) -> Vec<bool> {
    let mut mask = vec![false; count];
    columns.into_iter().for_each(|column| mask[column] = true);
    mask
}

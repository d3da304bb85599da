//! A long column of numbers, in blocks that each take as few bytes as their numbers need.
//!
//! Sorting a file is bound by fresh pages and memory traffic more than by arithmetic, and most readings fit two bytes.

use fearless_simd::{Level, dispatch};

use crate::lane::{Lane, Numbers};

/// A few blocks of whole numbers fit the nearest cache.
pub const BLOCK_ROWS: usize = 1024;

#[derive(Default)]
pub struct Packed {
    blocks: Vec<Block>,
    /// Less than a block.
    tail: Vec<i64>,
}

struct Block {
    least: i64,
    most: i64,
    distances: Distances,
}

/// From the block's least number.
enum Distances {
    Zero,
    U8(Box<[u8]>),
    U16(Box<[u16]>),
    U32(Box<[u32]>),
    U64(Box<[u64]>),
}

#[inline(always)]
fn bounds(values: impl Iterator<Item = i64>) -> (i64, i64) {
    values.fold((i64::MAX, i64::MIN), |(least, most), value| (least.min(value), most.max(value)))
}

impl Block {
    fn new(values: &[i64]) -> Self {
        #[inline(always)]
        fn narrowed<T: Copy + Default>(values: &[i64], least: i64, narrow: impl Fn(i64) -> T) -> Box<[T]> {
            let mut distances = vec![T::default(); values.len()];
            for (distance, value) in distances.iter_mut().zip(values) {
                *distance = narrow(value.wrapping_sub(least));
            }
            distances.into()
        }
        dispatch!(Level::new(), _ => {
            let (least, most) = bounds(values.iter().copied());
            let distances = match most.abs_diff(least) {
                0 => Distances::Zero,
                1..=0xff => Distances::U8(narrowed(values, least, |it| it as u8)),
                0x100..=0xffff => Distances::U16(narrowed(values, least, |it| it as u16)),
                0x1_0000..=0xffff_ffff => Distances::U32(narrowed(values, least, |it| it as u32)),
                _ => Distances::U64(narrowed(values, least, |it| it as u64)),
            };
            Self { least, most, distances }
        })
    }

    fn expand(&self, values: &mut [i64; BLOCK_ROWS]) {
        #[inline(always)]
        fn widen<T: Copy + Into<u64>>(distances: &[T], least: i64, values: &mut [i64]) {
            for (value, &distance) in values.iter_mut().zip(distances) {
                *value = least.wrapping_add_unsigned(distance.into());
            }
        }
        dispatch!(Level::new(), _ => match &self.distances {
            Distances::Zero => values.fill(self.least),
            Distances::U8(distances) => widen(distances, self.least, values),
            Distances::U16(distances) => widen(distances, self.least, values),
            Distances::U32(distances) => widen(distances, self.least, values),
            Distances::U64(distances) => widen(distances, self.least, values),
        })
    }
}

impl Numbers for Packed {
    fn count(&self) -> usize {
        self.blocks.len() * BLOCK_ROWS + self.tail.len()
    }

    #[inline]
    fn at(&self, row: usize) -> i64 {
        let Some(block) = self.blocks.get(row / BLOCK_ROWS) else {
            return self.tail[row - self.blocks.len() * BLOCK_ROWS];
        };
        let row = row % BLOCK_ROWS;
        block.least.wrapping_add_unsigned(match &block.distances {
            Distances::Zero => 0,
            Distances::U8(distances) => distances[row].into(),
            Distances::U16(distances) => distances[row].into(),
            Distances::U32(distances) => distances[row].into(),
            Distances::U64(distances) => distances[row],
        })
    }
}

impl Packed {
    pub fn of(values: &[i64]) -> Self {
        let mut packed = Self::default();
        packed.extend(values);
        packed
    }

    pub fn extend(&mut self, mut values: &[i64]) {
        if !self.tail.is_empty() {
            let filling = values.split_off(..values.len().min(BLOCK_ROWS - self.tail.len()));
            self.tail.extend_from_slice(filling.expect("it is no longer"));
            if self.tail.len() == BLOCK_ROWS {
                self.blocks.push(Block::new(&self.tail));
                self.tail.clear();
            }
        }
        let (blocks, rest) = values.as_chunks::<BLOCK_ROWS>();
        self.blocks.extend(blocks.iter().map(|block| Block::new(block)));
        self.tail.extend_from_slice(rest);
    }

    pub fn bytes(&self) -> usize {
        let bytes = |block: &Block| match &block.distances {
            Distances::Zero => 0,
            Distances::U8(distances) => size_of_val(&**distances),
            Distances::U16(distances) => size_of_val(&**distances),
            Distances::U32(distances) => size_of_val(&**distances),
            Distances::U64(distances) => size_of_val(&**distances),
        };
        self.blocks.iter().map(bytes).sum::<usize>() + size_of_val(&self.blocks[..]) + size_of_val(&self.tail[..])
    }

    /// The least and the greatest number.
    pub fn bounds(&self) -> (i64, i64) {
        bounds(self.blocks.iter().flat_map(|block| [block.least, block.most]).chain(self.tail.iter().copied()))
    }

    /// The numbers of the block that starts at this row.
    pub fn block_at<'a>(&self, row: usize, buffer: &'a mut [i64; BLOCK_ROWS]) -> &'a mut [i64] {
        let Some(block) = self.blocks.get(row / BLOCK_ROWS) else {
            buffer[..self.tail.len()].copy_from_slice(&self.tail);
            return &mut buffer[..self.tail.len()];
        };
        block.expand(buffer);
        buffer
    }

    /// Gives each block's first row, and a copy of its numbers.
    pub fn for_each_block(&self, mut visit: impl FnMut(usize, &mut [i64])) {
        let mut buffer = [0; BLOCK_ROWS];
        (0..self.count()).step_by(BLOCK_ROWS).for_each(|row| visit(row, self.block_at(row, &mut buffer)));
    }

    fn to_vec(&self) -> Vec<i64> {
        let mut values = Vec::with_capacity(self.count());
        self.for_each_block(|_, block| values.extend_from_slice(block));
        values
    }
}

impl Lane<Packed> {
    pub(crate) fn pack(Lane { values, nulls, high, bytes }: Lane) -> Self {
        Self { values: Packed::of(&values), nulls, high: Packed::of(&high), bytes }
    }

    pub(crate) fn unpack(self) -> Lane {
        Lane { values: self.values.to_vec(), nulls: self.nulls, high: self.high.to_vec(), bytes: self.bytes }
    }

    /// Text is taken as it would be in one lane with this, so `rows` is left changed.
    pub(crate) fn append_lane(&mut self, rows: &mut Lane) {
        let (start, bytes_before) = (self.values.count() as u32, self.bytes.len() as i64);
        if bytes_before > 0 {
            rows.values.iter_mut().for_each(|end| *end += bytes_before);
        }
        self.nulls.extend(rows.nulls.iter().map(|row| start + row));
        self.values.extend(&rows.values);
        self.high.extend(&rows.high);
        self.bytes.extend_from_slice(&rows.bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_of_every_width_come_back() {
        let spans = [0, 1, 0xff, 0x100, 0xffff, 0x1_0000, 0xffff_ffff, 0x1_0000_0000, u64::MAX];
        let block = |span: u64| {
            (0..BLOCK_ROWS as u64)
                .map(move |row| i64::MIN.wrapping_add_unsigned(span >> (row % 64) >> 1 << 1 | span & 1 & !row))
        };
        let values = Vec::from_iter(spans.into_iter().flat_map(block).chain([5, -5]));
        for piece in [1, 1000, BLOCK_ROWS, 5000] {
            let mut packed = Packed::default();
            values.chunks(piece).for_each(|piece| packed.extend(piece));
            assert_eq!(packed.to_vec(), values);
            assert!((0..values.len()).all(|row| packed.at(row) == values[row]));
            assert_eq!(packed.bounds(), (i64::MIN, i64::MAX));
        }
    }
}

//! Bit streams, least significant bit first, and the codes for single numbers.

use std::ops::BitXor;

use crate::{Damaged, Decoded, ensure};

/// The most bits that one unaligned load or store can move.
pub const STEP_BITS_MAX: u32 = 56;

pub fn zigzag(value: i64) -> u64 {
    ((value << 1) ^ (value >> 63)) as u64
}

pub fn unzigzag(code: u64) -> i64 {
    (code >> 1) as i64 ^ -((code & 1) as i64)
}

pub fn width(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

pub fn low_bits(value: u64, count: u32) -> u64 {
    value & ((1 << count) - 1)
}

#[derive(Default)]
pub struct BitWriter {
    /// Longer than `filled`, so that whole words can be stored.
    bytes: Vec<u8>,
    filled: usize,
    pending: u64,
    pending_bits: u32,
}

impl BitWriter {
    #[inline(always)]
    fn make_room(&mut self, bytes: usize) {
        if self.bytes.len() < self.filled + bytes + 8 {
            self.grow(bytes);
        }
    }

    #[cold]
    fn grow(&mut self, bytes: usize) {
        self.bytes.resize(self.filled + self.filled / 2 + bytes + 256, 0);
    }

    /// Writes each `(value, bits)`, where `bits` is at most [`STEP_BITS_MAX`] and covers `value`.
    #[inline(always)]
    pub fn put_each(&mut self, codes: impl Iterator<Item = (u64, u32)>) {
        self.make_room(codes.size_hint().1.expect("a bounded number of codes") * 7);
        let (mut filled, mut pending, mut pending_bits) = (self.filled, self.pending, self.pending_bits);
        let bytes = self.bytes.as_mut_slice();
        for (value, bits) in codes {
            pending |= value << pending_bits;
            pending_bits += bits;
            bytes[filled..filled + 8].copy_from_slice(&pending.to_le_bytes());
            filled += (pending_bits / 8) as usize;
            pending >>= pending_bits & !7;
            pending_bits &= 7;
        }
        (self.filled, self.pending, self.pending_bits) = (filled, pending, pending_bits);
    }

    #[inline(always)]
    pub fn put(&mut self, value: u64, bits: u32) {
        if bits > STEP_BITS_MAX { self.put_long(value, bits) } else { self.put_each(std::iter::once((value, bits))) }
    }

    #[inline(never)]
    fn put_long(&mut self, value: u64, bits: u32) {
        self.put_each([(low_bits(value, 32), 32), (value >> 32, bits - 32)].into_iter());
    }

    #[inline]
    pub fn flag(&mut self, flag: bool) -> bool {
        self.put(flag.into(), 1);
        flag
    }

    /// Elias gamma, for counts that are usually tiny.
    #[inline(always)]
    pub fn count(&mut self, count: usize) {
        let extra = width(count as u64 + 1) - 1;
        let below = low_bits(count as u64 + 1, extra);
        if 2 * extra < STEP_BITS_MAX {
            return self.put((below << 1 | 1) << extra, 2 * extra + 1);
        }
        self.put(1 << extra, extra + 1);
        self.put(below, extra);
    }

    /// A width and then the bits below the highest, for numbers of any size.
    #[inline]
    pub fn number(&mut self, number: u64) {
        match width(number) {
            0 => self.put(0, 1),
            bits @ ..16 => self.put(1 | u64::from(bits) << 1 | low_bits(number, bits - 1) << 5, bits + 4),
            bits => {
                self.put(1 | u64::from(bits - 1) << 5, 11);
                self.put(low_bits(number, bits - 1), bits - 1);
            }
        }
    }

    pub fn signed(&mut self, number: i64) {
        self.number(zigzag(number));
    }

    /// Some ascending positions below `len`, as Rice-coded gaps.
    pub fn positions(&mut self, positions: impl ExactSizeIterator<Item = usize>, len: usize) {
        self.count(positions.len());
        self.gaps(positions, len);
    }

    /// The same, for a reader that knows how many they are.
    pub fn gaps(&mut self, positions: impl ExactSizeIterator<Item = usize>, len: usize) {
        if positions.len() == len {
            return;
        }
        let shift = gap_shift(positions.len(), len);
        let mut next = 0;
        for position in positions {
            let gap = (position - next) as u64;
            self.count((gap >> shift) as usize);
            self.put(low_bits(gap, shift), shift);
            next = position + 1;
        }
    }

    /// Pads to a whole byte, and returns the bytes written so far.
    pub fn align(&mut self) -> usize {
        self.filled += usize::from(self.pending_bits > 0);
        (self.pending, self.pending_bits) = (0, 0);
        self.filled
    }

    pub fn bytes(&mut self, bytes: &[u8]) {
        self.align();
        self.make_room(bytes.len());
        self.bytes[self.filled..][..bytes.len()].copy_from_slice(bytes);
        self.filled += bytes.len();
    }

    /// Copies what `from` would read before it reached `to`.
    pub fn copy(&mut self, mut from: BitReader<'_>, to: &BitReader<'_>) {
        let bits = to.position.saturating_sub(from.position);
        self.copy_bits(&mut from, bits);
    }

    #[inline]
    pub fn copy_bits(&mut self, from: &mut BitReader<'_>, bits: usize) {
        let mut source = *from;
        let steps =
            (0..bits).step_by(STEP_BITS_MAX as usize).map(|done| (bits - done).min(STEP_BITS_MAX as usize) as u32);
        self.put_each(steps.map(|bits| (source.take(bits), bits)));
        *from = source;
    }

    /// Cuts back to a whole byte, and returns the bytes written so far.
    pub fn drop_odd_bits(&mut self) -> usize {
        self.pending_bits = 0;
        self.align()
    }

    /// The bytes so far. It then starts again.
    pub fn drain(&mut self) -> &[u8] {
        self.align();
        &self.bytes[..std::mem::take(&mut self.filled)]
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.align();
        self.bytes.truncate(self.filled);
        self.bytes
    }
}

fn gap_shift(positions: usize, len: usize) -> u32 {
    width(len as u64).saturating_sub(width(positions as u64))
}

/// Reads zeros past its end, which [`Self::bytes`] and [`Self::align`] then report.
#[derive(Clone, Copy)]
pub struct BitReader<'a> {
    bytes: &'a [u8],
    position: usize,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, position: 0 }
    }

    /// The bits read so far.
    pub fn position(&self) -> usize {
        self.position
    }

    /// At least the next [`STEP_BITS_MAX`] bits.
    #[inline(always)]
    pub fn peek(&self) -> u64 {
        word_at(self.bytes, self.position / 8) >> (self.position % 8)
    }

    #[inline(always)]
    pub fn skip(&mut self, bits: u32) {
        self.position += bits as usize;
    }

    #[inline(always)]
    pub fn take(&mut self, bits: u32) -> u64 {
        let mut step = |bits| {
            let value = low_bits(self.peek(), bits);
            self.skip(bits);
            value
        };
        if bits > STEP_BITS_MAX { step(32) | step(bits - 32) << 32 } else { step(bits) }
    }

    #[inline]
    pub fn flag(&mut self) -> bool {
        self.take(1) == 1
    }

    #[inline(always)]
    pub fn count(&mut self, count_max: usize) -> Decoded<usize> {
        let word = self.peek();
        let extra = word.trailing_zeros();
        ensure(extra < 32)?;
        self.skip(extra + 1);
        let below = if 2 * extra < STEP_BITS_MAX { word >> 1 >> extra } else { self.peek() };
        self.skip(extra);
        let count = ((1 << extra | low_bits(below, extra)) - 1) as usize;
        ensure(count <= count_max).map(|()| count)
    }

    #[inline(always)]
    pub fn number(&mut self) -> u64 {
        let word = self.peek();
        if word & 1 == 0 {
            self.skip(1);
            return 0;
        }
        let (below, skipped) = match (word >> 1) as u32 & 15 {
            0 => ((word >> 5) as u32 & 63, 11),
            bits => (bits - 1, 5),
        };
        self.skip(skipped);
        1 << below | self.take(below)
    }

    #[inline(always)]
    pub fn signed(&mut self) -> i64 {
        unzigzag(self.number())
    }

    #[inline(always)]
    pub fn positions(&mut self, len: usize, visit: impl FnMut(usize)) -> Decoded<()> {
        let count = self.count(len)?;
        self.gaps(count, len, visit)
    }

    #[inline(always)]
    pub fn gaps(&mut self, count: usize, len: usize, mut visit: impl FnMut(usize)) -> Decoded<()> {
        if count == len {
            (0..len).for_each(visit);
            return Ok(());
        }
        let shift = gap_shift(count, len);
        let mut next = 0;
        for _ in 0..count {
            next += (self.count(len)? << shift | self.take(shift) as usize) + 1;
            ensure(next <= len)?;
            visit(next - 1);
        }
        Ok(())
    }

    /// Skips to a whole byte, and returns the bytes read so far.
    pub fn align(&mut self) -> Decoded<usize> {
        self.position = self.position.next_multiple_of(8);
        ensure(self.position / 8 <= self.bytes.len()).map(|()| self.position / 8)
    }

    pub fn bytes(&mut self, len: usize) -> Decoded<&'a [u8]> {
        let bytes = self.bytes[self.align()?..].get(..len).ok_or(Damaged)?;
        self.position += len * 8;
        Ok(bytes)
    }
}

/// The eight bytes at `offset`, with zeros for those past the end.
#[inline(always)]
pub fn word_at(bytes: &[u8], offset: usize) -> u64 {
    #[cold]
    fn padded(bytes: &[u8], offset: usize) -> u64 {
        bytes.iter().skip(offset).rev().fold(0, |word, &byte| word << 8 | u64::from(byte))
    }
    match bytes.get(offset..offset.wrapping_add(8)).and_then(<[u8]>::first_chunk) {
        Some(word) => u64::from_le_bytes(*word),
        None => padded(bytes, offset),
    }
}

/// Brings the first `bytes_max` of each part into the cache. The misses overlap here, while a reader would wait for each.
pub fn prefetch<'a, T>(parts: impl Iterator<Item = &'a [T]>, bytes_max: usize)
where
    T: Copy + Default + BitXor<Output = T> + 'a,
{
    let touch = |sum: T, part: &[T]| {
        let part = &part[..part.len().min(bytes_max / size_of::<T>())];
        let ends = part.first().zip(part.last()).map_or(T::default(), |(&first, &last)| first ^ last);
        part.iter().step_by(64 / size_of::<T>()).skip(1).fold(sum ^ ends, |sum, &item| sum ^ item)
    };
    std::hint::black_box(parts.fold(T::default(), touch));
}

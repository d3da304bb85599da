//! Loops over many integers, compiled for each width of vector unit.

use arrow::buffer::BooleanBuffer;
use fearless_simd::{Level, dispatch, i64x8, mask64x8, prelude::*};

/// Shorter slices are not worth the choice of a unit.
const WIDE_LEN_MIN: usize = 16;

#[inline(always)]
fn vectorized<T>(len: usize, work: impl FnOnce() -> T) -> T {
    if len < WIDE_LEN_MIN { work() } else { dispatch!(Level::new(), _ => work()) }
}

#[inline]
pub fn greatest(first: i64, values: &[i64]) -> i64 {
    vectorized(
        values.len(),
        #[inline(always)]
        || values.iter().fold(first, |best, &value| best.max(value)),
    )
}

#[inline]
pub fn least(first: i64, values: &[i64]) -> i64 {
    vectorized(
        values.len(),
        #[inline(always)]
        || values.iter().fold(first, |best, &value| best.min(value)),
    )
}

#[inline]
pub fn sum(values: &[i64]) -> i128 {
    // The halves are summed apart, which cannot overflow for so many.
    let sum_of = |values: &[i64]| {
        let add = |(high, low): (i64, u64), &value: &i64| (high + (value >> 32), low + u64::from(value as u32));
        let (high, low) = vectorized(
            values.len(),
            #[inline(always)]
            || values.iter().fold((0, 0), add),
        );
        (i128::from(high) << 32) + i128::from(low)
    };
    values.chunks(1 << 30).map(sum_of).sum()
}

/// How many at the start are equal to the first.
#[inline]
pub fn leading_same(groups: &[usize]) -> usize {
    const BLOCK: usize = 32;
    let (first, blocks) = (groups[0], groups.as_chunks::<BLOCK>().0);
    let mut whole = 0;
    if blocks.first().is_some_and(|block| block[BLOCK - 1] == first) {
        dispatch!(Level::new(), _ => for block in blocks {
            if block.iter().fold(0, |bits, group| bits | (group ^ first)) != 0 {
                break;
            }
            whole += BLOCK;
        });
    }
    whole + groups[whole..].iter().take_while(|&&group| group == first).count()
}

/// How many keys are below `low`, and those from there up to `high`.
pub fn sift(keys: &[i64], low: i64, high: i64) -> (usize, Vec<i64>) {
    const LANES: usize = 8;
    let (vectors, rest) = keys.as_chunks::<LANES>();
    let mut below = rest.iter().filter(|&&key| key < low).count();
    let mut between = Vec::from_iter(rest.iter().copied().filter(|key| (low..=high).contains(key)));
    dispatch!(Level::new(), simd => for vectors in vectors.chunks(64) {
        let (mut block, mut count) = ([0; 64 * LANES], 0);
        for keys in vectors {
            let keys = i64x8::load_array_ref(simd, keys);
            let is_between = keys.simd_ge(low) & keys.simd_le(high);
            keys.compress(is_between).store_slice(&mut block[count..][..LANES]);
            count += is_between.to_bitmask().count_ones() as usize;
            below += keys.simd_lt(low).to_bitmask().count_ones() as usize;
        }
        between.extend_from_slice(&block[..count]);
    });
    (below, between)
}

/// The values whose bits are set.
pub fn compress(values: &[i64], keep: &BooleanBuffer) -> Vec<i64> {
    const LANES: usize = 8;
    let (mut kept, words) = (Vec::with_capacity(values.len()), keep.bit_chunks());
    let (blocks, rest) = values.as_chunks::<64>();
    dispatch!(Level::new(), simd => for (block, word) in blocks.iter().zip(words.iter()) {
        let (start, mut count) = (kept.len(), 0);
        kept.extend_from_slice(block);
        if word == u64::MAX {
            continue;
        }
        for (values, bits) in block.as_chunks::<LANES>().0.iter().zip(word.to_le_bytes()) {
            let values = i64x8::load_array_ref(simd, values).compress(mask64x8::from_bitmask(simd, bits.into()));
            values.store_slice(&mut kept[start + count..][..LANES]);
            count += bits.count_ones() as usize;
        }
        kept.truncate(start + count);
    });
    kept.extend(
        rest.iter().enumerate().filter(|(at, _)| words.remainder_bits() >> at & 1 == 1).map(|(_, value)| value),
    );
    kept
}

/// Calls `visit` with each place whose value is not above the one before it.
#[inline]
pub fn for_each_fall(values: &[i64], mut visit: impl FnMut(usize)) {
    let Some(later) = values.get(1..) else { return };
    dispatch!(Level::new(), simd => {
        let (vectors, later_vectors) = (values.as_chunks().0, later.as_chunks().0);
        for (start, (vectors, later)) in (1..).step_by(64).zip(vectors.chunks(8).zip(later_vectors.chunks(8))) {
            let mut marks = 0;
            for (at, (before, own)) in vectors.iter().zip(later).enumerate() {
                let falls = i64x8::load_array_ref(simd, own).simd_le(i64x8::load_array_ref(simd, before));
                marks |= falls.to_bitmask() << (8 * at);
            }
            while marks != 0 {
                visit(start + marks.trailing_zeros() as usize);
                marks &= marks - 1;
            }
        }
    });
    (1 + later.len() / 8 * 8..values.len()).filter(|&at| values[at] <= values[at - 1]).for_each(visit);
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use rand::prelude::*;

    use super::*;

    #[test]
    fn each_gives_what_a_plain_loop_does() {
        let rng = &mut StdRng::seed_from_u64(1);
        for len in (0..200).chain([511, 512, 513, 5000]) {
            let choices = [i64::MIN, -1, 0, 1, rng.random(), rng.random(), i64::MAX];
            let values = (0..len).map(|_| *choices.choose(rng).unwrap()).collect_vec();
            assert_eq!(sum(&values), values.iter().map(|&value| i128::from(value)).sum());
            assert_eq!(least(0, &values), values.iter().copied().chain([0]).min().unwrap());
            assert_eq!(greatest(0, &values), values.iter().copied().chain([0]).max().unwrap());
            let (below, between) = sift(&values, -1, 1);
            assert_eq!(below, values.iter().filter(|&&value| value < -1).count());
            assert_eq!(between.iter().counts(), values.iter().filter(|value| (-1..=1).contains(*value)).counts());
            let keep = BooleanBuffer::collect_bool(len, |at| at % 128 < 64 || values[at] > 0);
            assert_eq!(compress(&values, &keep), keep.set_indices().map(|at| values[at]).collect_vec());
            let mut falls = Vec::new();
            for_each_fall(&values, |at| falls.push(at));
            assert_eq!(falls, (1..len).filter(|&at| values[at] <= values[at - 1]).collect_vec());
            assert_eq!(leading_same(&[vec![7; len + 1], vec![8], vec![7; 40]].concat()), len + 1);
        }
    }
}

//! Codes values that say nothing of each other, such as one reading each of many meters: by their distance from the median.
//!
//! A distance has a Rice code, whose quotient goes on as a gamma code. So a few values far out cost little.

use crate::bits::{BitReader, BitWriter, STEP_BITS_MAX, low_bits, unzigzag, width, zigzag};
use crate::integers::BLOCK_LEN_MAX;

/// Quotients from here on have a gamma code.
const UNARY: u32 = 3;
/// So that a code's zeros are in one word. A quotient of this width takes a bit less, which leaves room for a rounded center.
const EXTRA_BITS_MAX: u32 = 40;
const SHIFT_BITS: u32 = 4;
const LONG_SHIFT: u32 = (1 << SHIFT_BITS) - 1;

/// A code's leading zeros, and how many bits follow its one.
#[inline(always)]
fn shape(distance: u64, shift: u32) -> (u32, u32) {
    let quotient = distance >> shift;
    let extra = width(quotient.saturating_sub(u64::from(UNARY) - 1) >> 1);
    (quotient.min(UNARY.into()) as u32 + extra, shift + extra)
}

#[inline(always)]
fn least_with(zeros: u32, shift: u32) -> u64 {
    (u64::from(zeros.min(UNARY)) + (1 << zeros.saturating_sub(UNARY)) - 1) << shift
}

/// The number of low bits that codes some distances best.
#[derive(Clone, Copy)]
pub struct Rice(u32);

impl Rice {
    /// Also gives the bits that they take.
    #[inline(always)]
    pub fn fitting(distances: &[u64]) -> (Self, usize) {
        let (widths, all) = distances.iter().fold((0, 0), |(widths, all), &it| (widths + width(it), all | it));
        let least = (widths / distances.len() as u32).saturating_sub(1).max(width(all).saturating_sub(EXTRA_BITS_MAX));
        let bits =
            |shift| distances.iter().map(|&it| shape(it, shift)).map(|(zeros, rest)| zeros + 1 + rest).sum::<u32>();
        let (bits, shift) = (least..(least + 3).min(u64::BITS)).map(|it| (bits(it), it)).min().expect("a shift");
        (Self(shift), (bits + SHIFT_BITS) as usize)
    }

    pub fn write(self, out: &mut BitWriter) {
        out.put(self.0.min(LONG_SHIFT).into(), SHIFT_BITS);
        if self.0 >= LONG_SHIFT {
            out.put(self.0.into(), 6);
        }
    }

    #[inline(always)]
    pub fn read(bits: &mut BitReader<'_>) -> Self {
        let shift = bits.take(SHIFT_BITS) as u32;
        Self(if shift == LONG_SHIFT { bits.take(6) as u32 } else { shift })
    }

    #[inline(always)]
    pub fn write_each<const LEN_MAX: usize>(self, out: &mut BitWriter, distances: impl Iterator<Item = u64> + Clone) {
        let parts = |distance: u64| {
            let (zeros, rest_bits) = shape(distance, self.0);
            (zeros, distance - least_with(zeros, self.0), rest_bits)
        };
        let (zeros_max, rest_bits_max) = shape(distances.clone().fold(0, |all, it| all | it), self.0);
        if zeros_max + rest_bits_max < STEP_BITS_MAX {
            // A vector unit makes the codes, each with its length in the top byte. Only placing them goes one by one.
            let (mut codes, mut count) = ([0_u64; LEN_MAX], 0);
            for (code, (zeros, rest, bits)) in codes.iter_mut().zip(distances.map(parts)) {
                *code = (rest << 1 | 1) << zeros | u64::from(zeros + 1 + bits) << STEP_BITS_MAX;
                count += 1;
            }
            let split = |&code: &u64| (low_bits(code, STEP_BITS_MAX), (code >> STEP_BITS_MAX) as u32);
            return out.put_each(codes[..count].iter().map(split));
        }
        for (zeros, rest, rest_bits) in distances.map(parts) {
            out.put(1 << zeros, zeros + 1);
            out.put(rest, rest_bits);
        }
    }

    #[inline(always)]
    pub fn read_one(self, bits: &mut BitReader<'_>) -> u64 {
        let word = bits.peek();
        let zeros = (word | 1 << (UNARY + EXTRA_BITS_MAX)).trailing_zeros();
        let rest_bits = self.0 + zeros.saturating_sub(UNARY);
        let rest = if zeros + rest_bits < STEP_BITS_MAX {
            bits.skip(zeros + 1 + rest_bits);
            low_bits(word >> 1 >> zeros, rest_bits)
        } else {
            bits.skip(zeros + 1);
            bits.take(rest_bits.min(u64::BITS))
        };
        least_with(zeros, self.0).wrapping_add(rest)
    }
}

#[derive(Clone, Copy)]
pub struct Plan {
    /// A multiple of [`Plan::center_unit`].
    center: i64,
    rice: Rice,
}

impl Plan {
    /// For at least one value. Also gives about the bits that they take.
    #[inline(always)]
    pub fn fitting(values: &[i64]) -> (Self, usize) {
        let (mut sorted, mut distances) = ([0; BLOCK_LEN_MAX], [0; BLOCK_LEN_MAX]);
        let (sorted, distances) = (&mut sorted[..values.len()], &mut distances[..values.len()]);
        sorted.copy_from_slice(values);
        let median = *sorted.select_nth_unstable(values.len() / 2).1;
        distances.iter_mut().zip(values).for_each(|(distance, value)| *distance = zigzag(value.wrapping_sub(median)));
        let (rice, bits) = Rice::fitting(distances);
        let unit = Self::center_unit(rice);
        let center = median.wrapping_add(1 << unit >> 1) >> unit;
        (Self { center: center << unit, rice }, bits + 4 + width(zigzag(center)) as usize)
    }

    /// In bits. A finer center would gain less than it takes.
    fn center_unit(rice: Rice) -> u32 {
        rice.0.saturating_sub(1)
    }

    #[inline(always)]
    pub fn write(self, out: &mut BitWriter, values: &[i64]) {
        self.rice.write(out);
        out.signed(self.center >> Self::center_unit(self.rice));
        self.rice.write_each::<BLOCK_LEN_MAX>(out, values.iter().map(|value| zigzag(value.wrapping_sub(self.center))));
    }
}

#[inline(always)]
pub fn read(source: &mut BitReader<'_>, values: &mut [i64]) {
    let mut bits = *source;
    let rice = Rice::read(&mut bits);
    let center = bits.signed() << Plan::center_unit(rice);
    // A closure would not be inlined, and so would lack the vector unit's instructions for bits.
    for value in values {
        *value = center.wrapping_add(unzigzag(rice.read_one(&mut bits)));
    }
    *source = bits;
}

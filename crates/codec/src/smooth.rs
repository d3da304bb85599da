//! Codes a noisy level that sometimes jumps, which is what a meter reads: Rice codes of the distance from a moving
//! average that starts afresh after each jump.

use std::hint::select_unpredictable;

use fearless_simd::{i32x16, prelude::*, u32x16};

use crate::bits::{BitReader, BitWriter, STEP_BITS_MAX, low_bits, unzigzag, width, zigzag};
use crate::integers::BLOCK_LEN_MAX;
use crate::{Decoded, ensure};

/// A Rice quotient this large is a jump, and is followed by a number of any size.
const JUMP_QUOTIENT: u32 = 10;
pub const SHIFT_MAX: u32 = STEP_BITS_MAX - JUMP_QUOTIENT;
/// Up to here three codes fit one load, and the average of a whole block fits 32 bits.
const SMALL_SHIFT_MAX: u32 = STEP_BITS_MAX / 3 - JUMP_QUOTIENT;
const READ_AT_ONCE: usize = 64;
/// Fewer are read sooner one by one.
const VECTOR_LEN_MIN: usize = 16;

/// In 256ths, the weight of each new value in the average, by how many have come since a jump.
type Gains = [i32; BLOCK_LEN_MAX];

/// A plain mean, until a value's weight has fallen to `least`.
const fn gains(least: i32) -> Gains {
    let mut gains = [least; BLOCK_LEN_MAX];
    let mut age = 0;
    while 256 / (age + 2) > least {
        gains[age as usize] = 256 / (age + 2);
        age += 1;
    }
    gains
}

/// No memory (plain deltas), a short one for a level that drifts, and a long one for a level that holds.
static MEMORIES: [Gains; 3] = [gains(256), gains(112), gains(16)];

struct Average {
    gains: &'static Gains,
    /// The value at the last jump.
    base: i64,
    /// In 256ths above `base`, plus a half for rounding.
    level: i64,
    age: u8,
}

impl Average {
    #[inline(always)]
    fn new(gains: &'static Gains, base: i64) -> Self {
        Self { gains, base, level: 128, age: 0 }
    }

    #[inline(always)]
    fn expected(&self) -> i64 {
        self.base.wrapping_add(self.level >> 8)
    }

    #[inline(always)]
    fn observe(&mut self, error: i64) {
        self.level = self.level.wrapping_add(error.wrapping_mul(self.gains[usize::from(self.age)].into()));
        self.age = self.age.wrapping_add(1);
    }

    /// The value's distance from the average, which is a jump if its code reaches `jump`.
    #[inline(always)]
    fn error(&mut self, value: i64, jump: u64) -> i64 {
        let error = value.wrapping_sub(self.expected());
        if (error as u64).wrapping_add(jump / 2) < jump {
            self.observe(error);
        } else {
            std::hint::cold_path();
            *self = Self::new(self.gains, value);
        }
        error
    }
}

/// Working space: for the two averages, each value's distance from it.
pub struct Errors(Box<[[i64; BLOCK_LEN_MAX]; 2]>);

impl Default for Errors {
    fn default() -> Self {
        Self(Box::new([[0; _]; _]))
    }
}

/// Which average some values are coded against, and with which Rice parameter.
#[derive(Clone, Copy)]
pub struct Plan {
    pub memory: usize,
    pub shift: u32,
}

impl Plan {
    pub fn write(self, out: &mut BitWriter) {
        out.put(self.memory as u64, 2);
        out.count(self.shift as usize);
    }

    #[inline(always)]
    pub fn read(bits: &mut BitReader<'_>) -> Decoded<Self> {
        let memory = bits.take(2) as usize;
        ensure(memory < MEMORIES.len())?;
        Ok(Self { memory, shift: bits.count(SHIFT_MAX as usize)? as u32 })
    }
}

/// Leaves the plan's errors in `errors`. `rough_shift` need only be within a bit or two of the best Rice parameter.
#[inline(always)]
pub fn plan(values: &[i64], deltas: &[i64], rough_shift: u32, errors: &mut Errors) -> Plan {
    let (first, values, rough_jump) = (values[0], &values[1..], u64::from(JUMP_QUOTIENT) << rough_shift);
    let [of_short, of_long] = errors.0.each_mut().map(|errors| &mut errors[..values.len()]);
    let (mut short, mut long) = (Average::new(&MEMORIES[1], first), Average::new(&MEMORIES[2], first));
    for ((&value, of_short), of_long) in values.iter().zip(&mut *of_short).zip(&mut *of_long) {
        (*of_short, *of_long) = (short.error(value, rough_jump), long.error(value, rough_jump));
    }
    let mut sums = [0; 3];
    for ((&delta, &of_short), &of_long) in deltas.iter().zip(&*of_short).zip(&*of_long) {
        sums[0] += zigzag(delta).min(rough_jump);
        sums[1] += zigzag(of_short).min(rough_jump);
        sums[2] += zigzag(of_long).min(rough_jump);
    }
    let memory = (1..3).fold(0, |best, memory| if sums[memory] < sums[best] { memory } else { best });
    let shift = width((sums[memory] + values.len() as u64 / 2) / (2 * values.len() as u64)).min(SHIFT_MAX);
    if memory == 0 {
        return Plan { memory, shift };
    }

    // The errors stand, unless the two parameters disagree on what is a jump.
    let (jump, errors) = (u64::from(JUMP_QUOTIENT) << shift, if memory == 1 { of_short } else { of_long });
    if errors.iter().fold(false, |any, &error| any | ((zigzag(error) < jump) != (zigzag(error) < rough_jump))) {
        let mut average = Average::new(&MEMORIES[memory], first);
        errors.iter_mut().zip(values).for_each(|(error, &value)| *error = average.error(value, jump));
    }
    Plan { memory, shift }
}

/// Writes all values but the first. Each store's place waits for the one before, so four codes share one if they fit.
#[inline(always)]
pub fn write(out: &mut BitWriter, Plan { memory, shift }: Plan, deltas: &[i64], errors: &Errors) {
    let errors = if memory == 0 { deltas } else { &errors.0[memory - 1][..deltas.len()] };
    let rice = |code: u64| {
        (
            (low_bits(code, shift) << 1 | 1).wrapping_shl((code >> shift) as u32),
            (code >> shift).wrapping_add((1 + shift).into()),
        )
    };
    let jump = u64::from(JUMP_QUOTIENT) << shift;
    for errors in errors.chunks(4) {
        if let Ok(four) = <[i64; 4]>::try_from(errors) {
            let (mut word, mut bits, mut most) = (0, 0_u64, 0);
            for code in four.map(zigzag) {
                let (own, len) = rice(code);
                (word, bits, most) = (word | own.wrapping_shl(bits as u32), bits.wrapping_add(len), most.max(code));
            }
            if most < jump && bits <= STEP_BITS_MAX.into() {
                out.put(word, bits as u32);
                continue;
            }
        }
        for code in errors.iter().map(|&error| zigzag(error)) {
            if code < jump {
                out.put(rice(code).0, rice(code).1 as u32);
            } else {
                out.put(low_bits(code, shift) << JUMP_QUOTIENT, JUMP_QUOTIENT + shift);
                out.number((code - jump) >> shift);
            }
        }
    }
}

/// Fills the `values` that follow `first`.
#[inline(always)]
pub fn read(simd: impl Simd, source: &mut BitReader<'_>, plan: Plan, first: i64, mut values: &mut [i64]) {
    let (mut bits, gains, shift) = (*source, &MEMORIES[plan.memory], plan.shift);
    let mut average = Average::new(gains, first);
    loop {
        let (count, expected) = match shift {
            ..=SMALL_SHIFT_MAX if values.len() >= VECTOR_LEN_MIN => {
                read_small_codes(simd, &mut bits, shift, &average, values)
            }
            _ => read_codes(&mut bits, shift, &average, values),
        };
        let Some((value, rest)) = values[count..].split_first_mut() else { break };
        bits.skip(JUMP_QUOTIENT);
        let remainder = bits.take(shift);
        let quotient = bits.number().wrapping_add(JUMP_QUOTIENT.into());
        *value = expected.wrapping_add(unzigzag(quotient << shift | remainder));
        (average, values) = (Average::new(gains, *value), rest);
    }
    *source = bits;
}

/// Reads up to the next jump. Returns how many values that gave, and what the average then expects.
#[inline(always)]
fn read_codes(bits: &mut BitReader<'_>, shift: u32, fresh: &Average, values: &mut [i64]) -> (usize, i64) {
    let mut average = Average::new(fresh.gains, fresh.base);
    for (count, value) in values.iter_mut().enumerate() {
        let word = bits.peek();
        let quotient = word.trailing_zeros();
        if quotient >= JUMP_QUOTIENT {
            return (count, average.expected());
        }
        let error = unzigzag(u64::from(quotient) << shift | low_bits(word >> 1 >> quotient, shift));
        bits.skip(quotient + 1 + shift);
        *value = average.expected().wrapping_add(error);
        average.observe(error);
    }
    (values.len(), average.expected())
}

/// As `read_codes`. Each code's place waits for the one before, so that is all that is worked out in turn. The average
/// moves by the coded errors alone, and a vector unit does the rest for sixteen values at once.
#[inline(always)]
fn read_small_codes<S: Simd>(
    simd: S,
    bits: &mut BitReader<'_>,
    shift: u32,
    fresh: &Average,
    values: &mut [i64],
) -> (usize, i64) {
    const LANES: usize = 16;
    const PER_LOAD: usize = 4;
    let (mut level, mut done) = (fresh.level as i32, 0);
    for (values, gains) in values.chunks_mut(READ_AT_ONCE).zip(fresh.gains.chunks_exact(READ_AT_ONCE)) {
        let (mut words, mut count) = ([0_u32; READ_AT_ONCE + PER_LOAD], 0);
        while count < values.len() {
            let (mut word, mut used, mut overflows) = (bits.peek(), 0, 0);
            for slot in &mut words[count..count + PER_LOAD] {
                let quotient = word.trailing_zeros();
                (*slot, word) = (word as u32, (word >> (shift + 1)).wrapping_shr(quotient));
                (used, overflows) = (used + quotient + 1 + shift, overflows | (quotient + 16 - JUMP_QUOTIENT));
            }
            if overflows < 16 && used <= STEP_BITS_MAX && count + PER_LOAD <= values.len() {
                bits.skip(used);
                count += PER_LOAD;
                continue;
            }
            // As many as are sure to fit one load.
            let (mut taken, mut goes_on) = (0, true);
            for (at, word) in (count..).zip(&words[count..count + PER_LOAD - 1]) {
                goes_on &= (at < values.len()) & (word.trailing_zeros() < JUMP_QUOTIENT);
                bits.skip(select_unpredictable(goes_on, word.trailing_zeros() + 1 + shift, 0));
                taken += usize::from(goes_on);
            }
            count += taken;
            if !goes_on {
                break;
            }
        }
        let (mut distances, zero) = ([0; READ_AT_ONCE], i32x16::splat(simd, 0));
        for start in (0..count).step_by(LANES) {
            let word = u32x16::from_slice(simd, &words[start..][..LANES]);
            let quotient = (!word & (word - 1) & ((1 << JUMP_QUOTIENT) - 1)).count_ones();
            let code: i32x16<S> = (quotient << shift | word >> 1 >> quotient & ((1 << shift) - 1)).bitcast();
            let is_read = i32x16::from_fn(simd, |lane| lane as i32).simd_lt((count - start) as i32);
            let error = is_read.select(code >> 1 ^ -(code & 1), zero);
            let step = error * i32x16::from_slice(simd, &gains[start..][..LANES]);
            let mut sum = step + zero.slide::<15>(step);
            sum += zero.slide::<14>(sum);
            sum += zero.slide::<12>(sum);
            sum += zero.slide::<8>(sum);
            (((sum - step + level) >> 8) + error).store_slice(&mut distances[start..][..LANES]);
            level += sum[LANES - 1];
        }
        for (value, &distance) in values[..count].iter_mut().zip(&distances) {
            *value = fresh.base.wrapping_add(distance.into());
        }
        done += count;
        if count < values.len() {
            break;
        }
    }
    (done, fresh.base.wrapping_add((level >> 8).into()))
}

#[cfg(test)]
mod tests {
    use fearless_simd::{Level, dispatch};
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn every_vector_unit_reads_any_bits_as_the_plain_loop_does(
            bytes in prop::collection::vec(prop_oneof![any::<u8>(), Just(1), Just(0x80)], 0..500),
            shift in 0..=SMALL_SHIFT_MAX,
            len in 0..BLOCK_LEN_MAX,
            (memory, base) in (0..3_usize, any::<i64>()),
        ) {
            let fresh = Average::new(&MEMORIES[memory], base);
            let (mut bits, mut expected) = (BitReader::new(&bytes), vec![0; len]);
            let outcome = (read_codes(&mut bits, shift, &fresh, &mut expected), bits.peek());
            for level in [Level::new(), Level::baseline()] {
                let (mut bits, mut values) = (BitReader::new(&bytes), vec![0; len]);
                let read = dispatch!(level, simd => read_small_codes(simd, &mut bits, shift, &fresh, &mut values));
                prop_assert_eq!(((read, bits.peek()), &values), (outcome, &expected));
            }
        }
    }
}

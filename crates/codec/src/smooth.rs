//! Codes a noisy level that sometimes jumps, which is what a meter reads: Rice codes of the distance from a moving
//! average that starts afresh after each jump.

use crate::bits::{BitReader, BitWriter, STEP_BITS_MAX, low_bits, unzigzag, width, zigzag};
use crate::integers::BLOCK_LEN_MAX;
use crate::{Damaged, Decoded};

/// A Rice quotient this large is a jump, and is followed by a number of any size.
const JUMP_QUOTIENT: u32 = 10;
pub const SHIFT_MAX: u32 = STEP_BITS_MAX - JUMP_QUOTIENT;

/// In 256ths, the weight of each new value in the average, by how many have come since a jump.
type Gains = [u16; BLOCK_LEN_MAX];

/// A plain mean, until a value's weight has fallen to `least`.
const fn gains(least: u16) -> Gains {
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

    /// The value's distance from the average, which is a jump if it reaches `jump`.
    #[inline(always)]
    fn code(&mut self, value: i64, jump: u64) -> u64 {
        let error = value.wrapping_sub(self.expected());
        if zigzag(error) < jump {
            self.observe(error);
        } else {
            std::hint::cold_path();
            *self = Self::new(self.gains, value);
        }
        zigzag(error)
    }
}

/// Writes the `values` that follow `first`. `rough_shift` need only be within a bit or two of the best Rice parameter.
#[inline(always)]
pub fn write(out: &mut BitWriter, first: i64, values: &[i64], rough_shift: u32) {
    let jump = u64::from(JUMP_QUOTIENT) << rough_shift;
    let (mut last, mut short, mut long) = (first, Average::new(&MEMORIES[1], first), Average::new(&MEMORIES[2], first));
    let mut sums = [0; 3];
    for &value in values {
        sums[0] += zigzag(value.wrapping_sub(last)).min(jump);
        sums[1] += short.code(value, jump).min(jump);
        sums[2] += long.code(value, jump).min(jump);
        last = value;
    }
    let memory = (1..3).fold(0, |best, memory| if sums[memory] < sums[best] { memory } else { best });
    let shift = width((sums[memory] + values.len() as u64 / 2) / (2 * values.len() as u64)).min(SHIFT_MAX);
    out.put(memory as u64, 2);
    out.count(shift as usize);

    let jump = u64::from(JUMP_QUOTIENT) << shift;
    let (mut average, mut values) = (Average::new(&MEMORIES[memory], first), values.iter());
    while values.len() > 0 {
        let mut code = 0;
        out.put_each(values.by_ref().map_while(|&value| {
            code = average.code(value, jump);
            let quotient = (code >> shift) as u32;
            (code < jump).then(|| ((low_bits(code, shift) << 1 | 1) << quotient, quotient + 1 + shift))
        }));
        if code >= jump {
            out.put(low_bits(code, shift) << JUMP_QUOTIENT, JUMP_QUOTIENT + shift);
            out.number((code - jump) >> shift);
        }
    }
}

/// Fills the `values` that follow `first`.
#[inline(always)]
pub fn read(source: &mut BitReader<'_>, first: i64, values: &mut [i64]) -> Decoded<()> {
    let mut bits = *source;
    let gains = MEMORIES.get(bits.take(2) as usize).ok_or(Damaged)?;
    let shift = bits.count(SHIFT_MAX as usize)? as u32;
    let average = Average::new(gains, first);
    if 3 * (JUMP_QUOTIENT + shift) <= STEP_BITS_MAX {
        read_codes::<3>(&mut bits, shift, average, values);
    } else {
        read_codes::<1>(&mut bits, shift, average, values);
    }
    *source = bits;
    Ok(())
}

/// Each code's place waits for the one before, so a load is shared by as many as are sure to fit in it.
#[inline(always)]
fn read_codes<const PER_LOAD: usize>(bits: &mut BitReader<'_>, shift: u32, mut average: Average, values: &mut [i64]) {
    let mut values = values.iter_mut();
    loop {
        let mut word = bits.peek();
        for _ in 0..PER_LOAD {
            let Some(value) = values.next() else { return };
            if low_bits(word, JUMP_QUOTIENT) == 0 {
                std::hint::cold_path();
                bits.skip(JUMP_QUOTIENT + shift);
                let quotient = bits.number().wrapping_add(JUMP_QUOTIENT.into());
                let error = unzigzag(quotient << shift | low_bits(word >> JUMP_QUOTIENT, shift));
                *value = average.expected().wrapping_add(error);
                average = Average::new(average.gains, *value);
                break;
            }
            let quotient = word.trailing_zeros();
            let error = unzigzag(u64::from(quotient) << shift | low_bits(word >> 1 >> quotient, shift));
            word = word >> (shift + 1) >> quotient;
            bits.skip(quotient + 1 + shift);
            *value = average.expected().wrapping_add(error);
            average.observe(error);
        }
    }
}

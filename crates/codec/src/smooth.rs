//! Codes a noisy level that sometimes jumps, which is what a meter reads: Rice codes of the distance from a moving
//! average that starts afresh after each jump.

use crate::Decoded;
use crate::bits::{BitReader, BitWriter, STEP_BITS_MAX, low_bits, unzigzag, width, zigzag};
use crate::integers::BLOCK_LEN_MAX;

/// A quotient this large is taken for a jump.
const JUMP_QUOTIENT: u64 = 8;
/// A quotient this large is written as a number of any size.
const ESCAPE_QUOTIENT: u32 = 10;
pub const SHIFT_MAX: u32 = STEP_BITS_MAX - ESCAPE_QUOTIENT;

/// In 256ths, how much of the average outlives a new value, by the number of values in it. One row for each memory:
/// none (plain deltas), short, and long.
const KEPT: [[u8; 16]; 3] = [
    [0; 16],
    [0, 128, 144, 144, 144, 144, 144, 144, 144, 144, 144, 144, 144, 144, 144, 144],
    [0, 128, 171, 192, 205, 213, 219, 224, 228, 230, 233, 235, 236, 238, 239, 240],
];

struct Predictor {
    kept: &'static [u8; 16],
    /// The average less the last value, in 16ths.
    lead: i64,
    age: usize,
}

impl Predictor {
    fn new(memory: usize) -> Self {
        Self { kept: &KEPT[memory], lead: 0, age: 0 }
    }

    #[inline(always)]
    fn expected_delta(&self) -> i64 {
        self.lead.wrapping_add(8) >> 4
    }

    #[inline(always)]
    fn observe(&mut self, delta: i64, jumped: bool) {
        self.age = if jumped { 0 } else { (self.age + 1).min(15) };
        self.lead = self.lead.wrapping_sub(delta << 4).wrapping_mul(self.kept[self.age].into()) >> 8;
    }

    #[inline(always)]
    fn code(&mut self, delta: i64, shift: u32) -> u64 {
        let code = zigzag(delta.wrapping_sub(self.expected_delta()));
        self.observe(delta, code >= JUMP_QUOTIENT << shift);
        code
    }
}

/// `rough_shift` need only be within a bit or two of the best Rice parameter.
pub fn write(out: &mut BitWriter, deltas: &[i64], rough_shift: u32) {
    let cap = JUMP_QUOTIENT << rough_shift;
    let (mut short, mut long) = (Predictor::new(1), Predictor::new(2));
    let mut sums = [0; 3];
    for &delta in deltas {
        sums[0] += zigzag(delta).min(cap);
        sums[1] += short.code(delta, rough_shift).min(cap);
        sums[2] += long.code(delta, rough_shift).min(cap);
    }
    let memory = (1..3).fold(0, |best, memory| if sums[memory] < sums[best] { memory } else { best });
    let shift = width((sums[memory] + deltas.len() as u64 / 2) / (2 * deltas.len() as u64)).min(SHIFT_MAX);
    out.put(memory as u64, 2);
    out.count(shift as usize);

    let mut predictor = Predictor::new(memory);
    let mut escaped = Vec::new();
    out.put_each(deltas.iter().map(|&delta| {
        let code = predictor.code(delta, shift);
        let quotient = code >> shift;
        if quotient < ESCAPE_QUOTIENT.into() {
            ((low_bits(code, shift) << 1 | 1) << quotient, quotient as u32 + 1 + shift)
        } else {
            escaped.push(code - (u64::from(ESCAPE_QUOTIENT) << shift));
            (0, ESCAPE_QUOTIENT)
        }
    }));
    escaped.into_iter().for_each(|excess| out.number(excess));
}

/// Fills `values`, which follow `value`.
pub fn read(source: &mut BitReader<'_>, mut value: i64, values: &mut [i64]) -> Decoded<()> {
    const ESCAPED: i64 = -1;
    debug_assert!(values.len() <= BLOCK_LEN_MAX);
    let mut bits = *source;
    let memory = bits.take(2) as usize;
    crate::ensure(memory < KEPT.len())?;
    let shift = bits.count(SHIFT_MAX as usize)? as u32;
    for code in values.iter_mut() {
        let word = bits.peek();
        let quotient = word.trailing_zeros();
        if quotient < ESCAPE_QUOTIENT {
            *code = (u64::from(quotient) << shift | low_bits(word >> (quotient + 1), shift)) as i64;
            bits.skip(quotient + 1 + shift);
        } else {
            *code = ESCAPED;
            bits.skip(ESCAPE_QUOTIENT);
        }
    }
    let mut predictor = Predictor::new(memory);
    for slot in values {
        let code = match *slot {
            ESCAPED => bits.number().wrapping_add(u64::from(ESCAPE_QUOTIENT) << shift),
            code => code as u64,
        };
        let delta = unzigzag(code).wrapping_add(predictor.expected_delta());
        predictor.observe(delta, code >= JUMP_QUOTIENT << shift);
        value = value.wrapping_add(delta);
        *slot = value;
    }
    *source = bits;
    Ok(())
}

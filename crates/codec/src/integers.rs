//! Codes a short block of integers, whose length the reader knows, in the cheapest of a few ways.

use std::hint::select_unpredictable;

use fearless_simd::{Level, Simd, dispatch};

use crate::bits::{BitReader, BitWriter, STEP_BITS_MAX, low_bits, unzigzag, width, zigzag};
use crate::{Decoded, scatter, smooth};

pub const BLOCK_LEN_MAX: usize = 256;

/// One delta with a few exceptions: constants, regular times, a switch.
const STEPS: u64 = 0;
/// See [`smooth`].
const SMOOTH: u64 = 1;
/// Fixed-width distances from the least value, with or without a bit for "the same again".
const PACKED: u64 = 2;
/// A power of ten, and then one of the others. Twice over, it stands for [`scatter`], whose power may be 1.
const SCALED: u64 = 3;

const EXPONENT_MAX: u32 = 18;
/// About what the other modes take before their codes.
const OPENING_BITS: usize = 20;

/// Working space, kept between blocks.
#[derive(Default)]
pub struct IntegerWriter {
    /// Only frames of version 3 have [`Mode::Scattered`].
    pub may_scatter: bool,
    deltas: Vec<i64>,
    exceptions: Vec<usize>,
    errors: smooth::Errors,
}

/// How some values are best written.
#[derive(Clone, Copy)]
pub enum Mode {
    /// Two at most.
    Few,
    Scaled(u32),
    Steps(i64),
    Smooth(smooth::Plan),
    Scattered(scatter::Plan),
    Packed {
        least: i64,
        bits: u32,
        repeats: bool,
    },
}

impl IntegerWriter {
    #[inline]
    pub fn write(&mut self, out: &mut BitWriter, values: &[i64]) {
        let mode = self.choose(values, 0);
        self.write_as(out, values, mode);
    }

    /// Leaves in the working space what it takes to write these values.
    #[inline]
    pub fn choose(&mut self, values: &[i64], smooth_saving_bits: usize) -> Mode {
        if values.len() <= 2 {
            self.deltas.clear();
            self.deltas.extend(values.get(1).map(|second| second.wrapping_sub(values[0])));
            return Mode::Few;
        }
        match common_exponent(values) {
            0 => dispatch!(Level::new(), _ => self.cheapest(values, smooth_saving_bits)),
            exponent => Mode::Scaled(exponent),
        }
    }

    /// `mode` must be the last that was chosen.
    pub fn write_as(&mut self, out: &mut BitWriter, values: &[i64], mode: Mode) {
        match mode {
            Mode::Few => values.iter().take(1).chain(&self.deltas).for_each(|&value| out.signed(value)),
            Mode::Scaled(exponent) => {
                // They have no power of ten left.
                let values = Vec::from_iter(values.iter().map(|value| value / 10_i64.pow(exponent)));
                match self.choose(&values, 0) {
                    Mode::Scattered(plan) => write_scattered(out, &values, exponent, plan),
                    mode => {
                        out.put(SCALED, 2);
                        out.count(exponent as usize - 1);
                        self.write_as(out, &values, mode);
                    }
                }
            }
            Mode::Scattered(plan) => write_scattered(out, values, 0, plan),
            Mode::Steps(step) => {
                out.put(STEPS, 2);
                out.signed(values[0]);
                out.signed(step);
                self.write_exceptions(out, step);
            }
            Mode::Smooth(plan) => {
                out.put(SMOOTH, 2);
                out.signed(values[0]);
                plan.write(out);
                self.write_rice(out, plan);
            }
            Mode::Packed { least, bits, repeats } => {
                dispatch!(Level::new(), _ => write_packed(out, values, least, bits, repeats));
            }
        }
    }

    #[inline(always)]
    fn cheapest(&mut self, values: &[i64], smooth_saving_bits: usize) -> Mode {
        self.deltas.resize(values.len() - 1, 0);
        for (delta, (a, b)) in self.deltas.iter_mut().zip(values.iter().zip(&values[1..])) {
            *delta = b.wrapping_sub(*a);
        }
        let deltas = &self.deltas;
        let len = deltas.len();
        let (first, last) = (deltas[0], deltas[len - 1]);
        let step = deltas[len / 2].max(first.min(last)).min(first.max(last));
        let exceptions = deltas.iter().filter(|&&delta| delta != step).count();
        if exceptions * 16 <= len {
            return Mode::Steps(step);
        }

        let (mut least, mut most, mut changes, mut widths) = (values[0], values[0], 0, 0);
        for (&value, &delta) in values[1..].iter().zip(deltas) {
            (least, most) = (least.min(value), most.max(value));
            changes += usize::from(delta != 0);
            widths += width(zigzag(delta)) as usize;
        }
        let span_bits = width(most.wrapping_sub(least) as u64);
        let packed_bits = values.len() * span_bits as usize;
        let repeats_bits = len + (changes + 1) * span_bits as usize;
        let rough_shift = (widths / len).saturating_sub(1) as u32;
        // A Rice code takes about a bit more than its number's width, and many more for a change among repeats.
        let smooth_bits = widths + len + if changes * 2 < len { changes * 8 } else { 0 };
        let smooth_bits = smooth_bits.saturating_sub(smooth_saving_bits);
        let step = if changes < exceptions { 0 } else { step };
        let best_bits = smooth_bits.min(packed_bits).min(repeats_bits);
        if changes.min(exceptions) * 4 <= len * 3 && steps_bits(deltas, step) <= best_bits {
            Mode::Steps(step)
        } else if self.may_scatter
            && let (plan, bits) = scatter::Plan::fitting(values)
            // The guess for a Rice code is low, and this count is exact.
            && bits <= OPENING_BITS + packed_bits.min(repeats_bits).min(smooth_bits + len * 3 / 4)
        {
            Mode::Scattered(plan)
        } else if smooth_bits == best_bits && rough_shift <= smooth::SHIFT_MAX {
            Mode::Smooth(smooth::plan(values, deltas, rough_shift, &mut self.errors))
        } else {
            Mode::Packed { least, bits: span_bits, repeats: repeats_bits < packed_bits }
        }
    }

    /// Of the values for which a mode was last chosen, unless that was `Scaled`.
    pub fn mostly_steps_by(&self, step: i64) -> bool {
        self.deltas.iter().filter(|&&delta| delta == step).count() * 2 > self.deltas.len()
    }

    pub fn write_rice(&self, out: &mut BitWriter, plan: smooth::Plan) {
        dispatch!(Level::new(), _ => smooth::write(out, plan, &self.deltas, &self.errors));
    }

    /// Writes the deltas that are not `step`.
    pub fn write_exceptions(&mut self, out: &mut BitWriter, step: i64) {
        self.exceptions.clear();
        dispatch!(Level::new(), _ => for (start, deltas) in (0..).step_by(64).zip(self.deltas.chunks(64)) {
            let mut marks = 0_u64;
            for (at, &delta) in deltas.iter().enumerate() {
                marks |= u64::from(delta != step) << at;
            }
            while marks != 0 {
                self.exceptions.push(start + marks.trailing_zeros() as usize);
                marks &= marks - 1;
            }
        });
        out.positions(self.exceptions.iter().copied(), self.deltas.len());
        for &at in &self.exceptions {
            // This way round, one missing reading costs one bit.
            out.number(zigzag(step.wrapping_sub(self.deltas[at])) - 1);
        }
    }
}

fn write_scattered(out: &mut BitWriter, values: &[i64], exponent: u32, plan: scatter::Plan) {
    out.put(SCALED, 2);
    out.count(exponent as usize);
    out.put(SCALED, 2);
    dispatch!(Level::new(), _ => plan.write(out, values));
}

fn common_exponent(values: &[i64]) -> u32 {
    let mut exponent = EXPONENT_MAX + 1;
    if values[0] % 10 != 0 || values.iter().all(|&value| value == 0) {
        return 0;
    }
    for &value in values.iter().filter(|&&value| value != 0) {
        if value % 10 != 0 {
            return 0;
        }
        while exponent > EXPONENT_MAX || value % 10_i64.pow(exponent) != 0 {
            exponent -= 1;
        }
    }
    exponent
}

#[inline(always)]
fn steps_bits(deltas: &[i64], step: i64) -> usize {
    let exceptions = deltas.iter().filter(|&&delta| delta != step);
    let (count, widths) = exceptions
        .fold((0, 0), |(count, widths), delta| (count + 1, widths + width(zigzag(step.wrapping_sub(*delta)) - 1)));
    (widths + count * (5 + width(deltas.len() as u64) - width(count.into()))) as usize
}

#[inline(always)]
fn write_packed(out: &mut BitWriter, values: &[i64], least: i64, bits: u32, repeats: bool) {
    out.put(PACKED, 2);
    out.signed(least);
    out.put(u64::from(bits - 1), 6);
    let distances = values.iter().map(|value| value.wrapping_sub(least) as u64);
    let mut last = 0;
    if out.flag(repeats) && bits < STEP_BITS_MAX {
        out.put_each(distances.map(|distance| {
            let is_new = std::mem::replace(&mut last, distance) != distance;
            select_unpredictable(is_new, (distance << 1 | 1, bits + 1), (0, 1))
        }));
    } else if repeats {
        for distance in distances {
            if out.flag(std::mem::replace(&mut last, distance) != distance) {
                out.put(distance, bits);
            }
        }
    } else if bits <= STEP_BITS_MAX {
        out.put_each(distances.map(|distance| (distance, bits)));
    } else {
        distances.for_each(|distance| out.put(distance, bits));
    }
}

/// Fills `values`, of which there are at most [`BLOCK_LEN_MAX`].
#[inline]
pub fn read(bits: &mut BitReader<'_>, values: &mut [i64]) -> Decoded<()> {
    match values {
        [] => {}
        [only] => *only = bits.signed(),
        [first, second] => {
            *first = bits.signed();
            *second = first.wrapping_add(bits.signed());
        }
        _ => match bits.take(2) {
            SCALED => {
                let (count, mode) = (bits.count(EXPONENT_MAX as usize)? as u32, bits.take(2));
                let scale = 10_i64.checked_pow(count + u32::from(mode != SCALED)).ok_or(crate::Damaged)?;
                read_unscaled(bits, mode, values)?;
                values.iter_mut().for_each(|value| *value = value.wrapping_mul(scale));
            }
            mode => read_unscaled(bits, mode, values)?,
        },
    }
    Ok(())
}

fn read_unscaled(bits: &mut BitReader<'_>, mode: u64, values: &mut [i64]) -> Decoded<()> {
    dispatch!(Level::new(), simd => read_by_mode(simd, bits, mode, values))
}

#[inline(always)]
fn read_by_mode(simd: impl Simd, bits: &mut BitReader<'_>, mode: u64, values: &mut [i64]) -> Decoded<()> {
    if mode == SCALED {
        scatter::read(bits, values);
        return Ok(());
    }
    let base = bits.signed();
    values[0] = base;
    match mode {
        STEPS => {
            let step = bits.signed();
            values.iter_mut().zip(0..).for_each(|(value, at)| *value = base.wrapping_add(step.wrapping_mul(at)));
            apply_exceptions(bits, &mut values[1..])
        }
        SMOOTH => {
            let plan = smooth::Plan::read(bits)?;
            smooth::read(simd, bits, plan, base, &mut values[1..]);
            Ok(())
        }
        _ => {
            read_packed(bits, base, values);
            Ok(())
        }
    }
}

#[inline(always)]
fn read_packed(source: &mut BitReader<'_>, least: i64, values: &mut [i64]) {
    let mut bits = *source;
    let (span_bits, repeats) = (bits.take(6) as u32 + 1, bits.flag());
    let mut distance = 0;
    if !repeats {
        values.iter_mut().for_each(|value| *value = least.wrapping_add(bits.take(span_bits) as i64));
    } else if span_bits < STEP_BITS_MAX {
        for value in values {
            let (word, is_new) = (bits.peek() >> 1, bits.peek() & 1 == 1);
            distance = select_unpredictable(is_new, low_bits(word, span_bits), distance);
            bits.skip(select_unpredictable(is_new, span_bits + 1, 1));
            *value = least.wrapping_add(distance as i64);
        }
    } else {
        for value in values {
            distance = if bits.flag() { bits.take(span_bits) } else { distance };
            *value = least.wrapping_add(distance as i64);
        }
    }
    *source = bits;
}

/// `values` go by their usual step. Each exception moves all from its place on.
#[inline(always)]
pub fn apply_exceptions(bits: &mut BitReader<'_>, values: &mut [i64]) -> Decoded<()> {
    if bits.peek() & 1 == 1 {
        // That is a count of none.
        bits.skip(1);
        return Ok(());
    }
    let (mut exceptions, mut count) = ([0_u8; BLOCK_LEN_MAX], 0);
    bits.positions(values.len(), |at| {
        exceptions[count] = at as u8;
        count += 1;
    })?;
    let mut lag = 0_i64;
    for (index, &at) in exceptions[..count].iter().enumerate() {
        lag = lag.wrapping_add(unzigzag(bits.number().wrapping_add(1)));
        let end = exceptions[..count].get(index + 1).map_or(values.len(), |&next| next.into());
        values[at.into()..end].iter_mut().for_each(|value| *value = value.wrapping_sub(lag));
    }
    Ok(())
}

//! The blocks of a body. A run of ten readings is nearly half openings and first values, so in a *terse* layout the usual
//! blocks of integers have short forms. Any other block follows an escape, as it is.

use fearless_simd::{Level, Simd, dispatch};

use crate::bits::BitReader;
use crate::block::{self, BlockWriter};
use crate::integers::{self, Mode};
use crate::lane::{Kind, Lane};
use crate::layout::{Column, Role, Version};
use crate::pattern::Pattern;
use crate::{Decoded, names, scatter, smooth};

/// Fewer values are written with no mode, and so have no opening to spare.
const LEN_MIN: usize = 3;
const SHIFT_BITS: u32 = 3;
/// About what the short form of a moving average saves over an escape.
const SMOOTH_SAVING_BITS: usize = 7;

/// The short forms that a block may have.
#[derive(Clone, Copy)]
pub enum Forms {
    None,
    /// `1` for ticks that mostly go up by one, from a first of so many bits. `0` escapes.
    Ticks(u32),
    /// `1` for a moving average with a small Rice parameter, and `01` for zeros. `00` escapes.
    Values,
    /// The same, but that `1` is for scattered values.
    Scattered,
    /// `1` for ascending [`names`], whose first has so many bits. `0` escapes.
    Names(Option<u32>),
}

impl Forms {
    #[inline]
    pub fn of(version: Version, column: &Column, len: usize) -> Self {
        match (version, column.role, column.stored_kind()) {
            (Version::Terse, Role::Clock(clock), _) => Self::Ticks(clock.tick_bits),
            (Version::Terse, _, Kind::Integer | Kind::Time { .. }) if len >= LEN_MIN => Self::Values,
            (Version::Sparse, Role::Name, Kind::Integer) => Self::Names(column.templates.as_ref().map(Pattern::bits)),
            (Version::Sparse, _, Kind::Integer | Kind::Time { .. }) if len >= LEN_MIN => Self::Scattered,
            _ => Self::None,
        }
    }

    fn escape_bits(self) -> u32 {
        match self {
            Self::None => 0,
            Self::Ticks(_) | Self::Names(_) => 1,
            Self::Values | Self::Scattered => 2,
        }
    }
}

/// Writes all of `lane` as one block.
pub fn write(writer: &mut BlockWriter, forms: Forms, kind: Kind, lane: &Lane) {
    if matches!(forms, Forms::None) || !lane.nulls.is_empty() {
        writer.out.put(0, forms.escape_bits());
        return writer.write(kind, lane, 0..lane.len());
    }
    let (BlockWriter { out, integers, .. }, values) = (writer, &lane.values[..]);
    if let Forms::Names(first_bits) = forms {
        out.put(1, 1);
        return names::write(out, first_bits, values);
    }
    let mode = match (forms, integers.choose(values, SMOOTH_SAVING_BITS)) {
        (Forms::Ticks(_), Mode::Steps(_) | Mode::Smooth(_) | Mode::Packed { .. }) if integers.mostly_steps_by(1) => {
            Mode::Steps(1)
        }
        (_, mode) => mode,
    };
    match (forms, mode) {
        (Forms::Ticks(bits), Mode::Few | Mode::Steps(1)) => {
            out.put(1, 1);
            out.put(values[0] as u64, bits);
            if values.len() > 1 {
                integers.write_exceptions(out, 1);
            }
        }
        (Forms::Values, Mode::Smooth(plan)) if plan.memory > 0 && plan.shift >> SHIFT_BITS == 0 => {
            out.put(1 | (plan.memory as u64 - 1) << 1 | u64::from(plan.shift) << 2, 2 + SHIFT_BITS);
            out.signed(values[0]);
            integers.write_rice(out, plan);
        }
        (Forms::Scattered, Mode::Scattered(plan)) => {
            out.put(1, 1);
            dispatch!(Level::new(), _ => plan.write(out, values));
        }
        (Forms::Values | Forms::Scattered, Mode::Steps(0)) if values.iter().all(|&value| value == 0) => {
            out.put(0b10, 2)
        }
        (_, mode) => {
            // The last zero says that there are no NULLs.
            out.put(0, forms.escape_bits() + 1);
            integers.write_as(out, values, mode);
        }
    }
}

/// Appends `len` rows to `lane`.
#[inline(always)]
pub fn read(
    simd: impl Simd,
    bits: &mut BitReader<'_>,
    forms: Forms,
    kind: Kind,
    len: usize,
    lane: &mut Lane,
) -> Decoded<()> {
    let word = bits.peek();
    match forms {
        Forms::Ticks(first_bits) if word & 1 == 1 => {
            bits.skip(1);
            let first = bits.take(first_bits) as i64;
            let values = append(
                lane,
                len,
                #[inline(always)]
                |at| first.wrapping_add(at as i64),
            );
            if len > 1 {
                integers::apply_exceptions(bits, &mut values[1..])?;
            }
        }
        Forms::Values if word & 1 == 1 => {
            bits.skip(2);
            let plan = smooth::Plan { memory: 1 + (word >> 1 & 1) as usize, shift: bits.take(SHIFT_BITS) as u32 };
            let first = bits.signed();
            smooth::read(simd, bits, plan, first, &mut append(lane, len, |_| first)[1..]);
        }
        Forms::Scattered if word & 1 == 1 => {
            bits.skip(1);
            scatter::read(bits, append(lane, len, |_| 0));
        }
        Forms::Names(first_bits) if word & 1 == 1 => {
            bits.skip(1);
            names::read(bits, first_bits, append(lane, len, |_| 0))?;
        }
        Forms::Values | Forms::Scattered if word & 2 == 2 => {
            bits.skip(2);
            append(lane, len, |_| 0);
        }
        _ => {
            bits.skip(forms.escape_bits());
            block::read(bits, kind, len, lane)?;
        }
    }
    Ok(())
}

/// Writing whole vectors and cutting back takes fewer branches than writing a run's own length.
#[inline(always)]
fn append(lane: &mut Lane, len: usize, value: impl Fn(usize) -> i64) -> &mut [i64] {
    let start = lane.len();
    for first in (0..len).step_by(Lane::SLACK_ROWS) {
        lane.values.extend_from_slice(&std::array::from_fn::<_, { Lane::SLACK_ROWS }, _>(|at| value(first + at)));
    }
    lane.values.truncate(start + len);
    &mut lane.values[start..]
}

//! One column of a block, before it is compressed.

use itertools::Itertools;

use crate::cell::{Cell, DIGITS_MAX};
use crate::{Damaged, Decoded, ensure};

const EMPTY: u8 = 0;
const TEXT: u8 = 1;
const SAME_TEXT: u8 = 2;
const TIME: u8 = 3;
/// Plus its scale.
const NUMBER: u8 = 4;

/// Appends them as offsets from the least, or as steps, whichever is shorter. Their first bytes come first, then their second.
pub fn write_integers(values: &[i64], out: &mut Vec<u8>) {
    let (least, first) = (values.iter().copied().min().unwrap_or(0), values.first().copied().unwrap_or(0));
    let offsets = values.iter().map(|it| it.wrapping_sub(least) as u64).collect_vec();
    let steps = [first].iter().chain(values).zip(values).map(|(last, it)| it.wrapping_sub(*last)).collect_vec();
    let steps = steps.into_iter().map(|step| ((step << 1) ^ (step >> 63)) as u64).collect_vec();
    let bits = |all: &[u64]| all.iter().map(|it| u64::from(u64::BITS - it.leading_zeros())).sum::<u64>();
    let (are_steps, base, stored) = if bits(&steps) < bits(&offsets) { (1, first, steps) } else { (0, least, offsets) };
    let width = (u64::BITS - stored.iter().fold(0, |all, it| all | it).leading_zeros()).div_ceil(8);
    out.extend([are_steps, width as u8].into_iter().chain(base.to_le_bytes()));
    for plane in 0..width {
        out.extend(stored.iter().map(|it| (it >> (8 * plane)) as u8));
    }
}

pub fn read_integers(rest: &mut &[u8], count: usize) -> Decoded<Vec<i64>> {
    let &[are_steps @ 0..=1, width @ 0..=8, ref base @ ..] = take(rest, 10)? else { return Err(Damaged) };
    let (mut base, mut values) = (i64::from_le_bytes(base.try_into().map_err(|_| Damaged)?), vec![0_i64; count]);
    for plane in 0..width {
        values.iter_mut().zip(take(rest, count)?).for_each(|(it, &byte)| *it |= i64::from(byte) << (8 * plane));
    }
    for value in &mut values {
        if are_steps == 1 {
            base = base.wrapping_add((*value as u64 >> 1) as i64 ^ -(*value & 1));
            *value = base;
        } else {
            *value = base.wrapping_add(*value);
        }
    }
    Ok(values)
}

pub fn take<'a>(rest: &mut &'a [u8], count: usize) -> Decoded<&'a [u8]> {
    rest.split_off(..count).ok_or(Damaged)
}

/// What brings a number to the column's scale. One with more places keeps its own.
fn factor(column_scale: u8, scale: u8) -> i64 {
    10_i64.pow(column_scale.saturating_sub(scale).into())
}

/// A common scale, each cell's form, the numbers, the lengths of the texts, and the texts.
pub fn write(cells: &[Cell], out: &mut Vec<u8>) {
    let numbers = || {
        cells
            .iter()
            .filter_map(|cell| if let &Cell::Number { units, scale } = cell { Some((units, scale)) } else { None })
    };
    let fits = |&common: &u8| numbers().all(|(units, scale)| units.checked_mul(factor(common, scale)).is_some());
    let common = numbers().map(|(_, scale)| scale).max().filter(fits).unwrap_or(0);
    let (mut values, mut texts) = (Vec::new(), Vec::new());
    out.push(common);
    for &cell in cells {
        out.push(match cell {
            Cell::Empty => EMPTY,
            Cell::Text(text) if texts.last() == Some(&text) => SAME_TEXT,
            Cell::Text(text) => {
                texts.push(text);
                TEXT
            }
            Cell::Time(count) => {
                values.push(count);
                TIME
            }
            Cell::Number { units, scale } => {
                values.push(units * factor(common, scale));
                NUMBER + scale
            }
        });
    }
    write_integers(&values, out);
    write_integers(&texts.iter().map(|it| it.len() as i64).collect_vec(), out);
    texts.into_iter().for_each(|text| out.extend_from_slice(text));
}

pub fn read(mut rest: &[u8], rows: usize) -> Decoded<Vec<Cell<'_>>> {
    let (common, forms) = (take(&mut rest, 1)?[0], take(&mut rest, rows)?);
    ensure(usize::from(common) <= DIGITS_MAX)?;
    let mut values = read_integers(&mut rest, forms.iter().filter(|&&it| it >= TIME).count())?.into_iter();
    let mut lengths = read_integers(&mut rest, forms.iter().filter(|&&it| it == TEXT).count())?.into_iter();
    let (mut cells, mut text) = (Vec::with_capacity(rows), &[][..]);
    for &form in forms {
        cells.push(match form {
            EMPTY => Cell::Empty,
            TEXT => {
                text = take(&mut rest, lengths.next().ok_or(Damaged)? as usize)?;
                Cell::Text(text)
            }
            SAME_TEXT => Cell::Text(text),
            TIME => Cell::Time(values.next().ok_or(Damaged)?),
            NUMBER.. => {
                let (value, scale) = (values.next().ok_or(Damaged)?, form - NUMBER);
                Cell::Number { units: if scale < common { value / factor(common, scale) } else { value }, scale }
            }
        });
    }
    Ok(cells)
}

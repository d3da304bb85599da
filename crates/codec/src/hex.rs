//! Turns names such as UUIDs and MAC addresses into numbers, when all of a column's have their hex digits in the same places.

use std::ops::Range;

use crate::bits::{BitReader, BitWriter};
use crate::lane::{Kind, Lane};
use crate::{Decoded, ensure};

const LEN_MAX: usize = 64;
/// Shorter text is a word more often than a name.
const DIGITS: std::ops::RangeInclusive<usize> = 8..=32;
const ALPHABETS: [&[u8; 16]; 2] = [b"0123456789abcdef", b"0123456789ABCDEF"];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hex {
    /// The name of number 0.
    zero: Vec<u8>,
    /// Of its digits, in ascending order.
    places: Vec<u8>,
    is_upper: bool,
}

fn is_digit(byte: u8, is_upper: bool) -> bool {
    byte.is_ascii_digit() | (byte.wrapping_sub(if is_upper { b'A' } else { b'a' }) < 6)
}

impl Hex {
    /// The pattern that covers a lane of text, with its rows as numbers.
    pub fn fit(names: &Lane) -> Option<(Self, Lane)> {
        let present = || (0..names.len()).filter(|&row| !names.is_null(row)).map(|row| names.bytes_at(row));
        let first = present().next().filter(|name| (*DIGITS.start()..=LEN_MAX).contains(&name.len()))?;
        // For each place: whether it varies, and whether it has something that is no digit in either case.
        let (mut varies, mut misfits) = ([false; LEN_MAX], [[false; LEN_MAX]; 2]);
        for (row, name) in present().enumerate() {
            (name.len() == first.len()).then_some(())?;
            for (at, (&byte, &firsts)) in name.iter().zip(first).enumerate().take(LEN_MAX) {
                varies[at] |= byte != firsts;
                misfits[0][at] |= !is_digit(byte, false);
                misfits[1][at] |= !is_digit(byte, true);
            }
            // Other text soon shows itself.
            if row.is_power_of_two() && (0..first.len()).any(|at| varies[at] && misfits[0][at] && misfits[1][at]) {
                return None;
            }
        }
        let case = misfits.iter().position(|misfits| (0..first.len()).all(|at| !(varies[at] && misfits[at])))?;
        // A digit that happens not to vary is still a digit, so that files with such names can share frames.
        let mut places = Vec::from_iter((0..first.len() as u8).filter(|&at| !misfits[case][usize::from(at)]));
        while places.len() > *DIGITS.end() {
            places.remove(places.iter().position(|&at| !varies[usize::from(at)])?);
        }
        let mut zero = first.to_vec();
        places.iter().for_each(|&at| zero[usize::from(at)] = b'0');
        let hex = DIGITS.contains(&places.len()).then_some(Self { zero, places, is_upper: case == 1 })?;
        let numbers = hex.parse(names);
        Some((hex, numbers))
    }

    pub fn bits(&self) -> u32 {
        4 * self.places.len() as u32
    }

    fn parse(&self, names: &Lane) -> Lane {
        let mut numbers = Lane { nulls: names.nulls.clone(), ..Lane::default() };
        let (high, low) = self.places.split_at(self.places.len().saturating_sub(16));
        for name in (0..names.len()).map(|row| names.bytes_at(row)) {
            let digit = |&at: &u8| name.get(usize::from(at)).map_or(0, |byte| (byte & 15) + 9 * (byte >> 6));
            let half = |places: &[u8]| places.iter().map(digit).fold(0, |half, digit| half << 4 | i64::from(digit));
            numbers.values.push(half(low));
            numbers.high.extend((!high.is_empty()).then(|| half(high)));
        }
        numbers
    }

    /// Appends the names in these rows of `numbers`.
    pub fn render(&self, numbers: &Lane, rows: Range<usize>, names: &mut Lane) {
        let alphabet = ALPHABETS[usize::from(self.is_upper)];
        let (high, low) = self.places.split_at(self.places.len().saturating_sub(16));
        for row in rows {
            if numbers.is_null(row) {
                names.push_null(Kind::Bytes);
                continue;
            }
            let start = names.bytes.len();
            names.push_bytes(&self.zero);
            for (places, half) in [(low, numbers.values[row]), (high, numbers.high.get(row).copied().unwrap_or(0))] {
                for (&at, shift) in places.iter().rev().zip((0..).step_by(4)) {
                    names.bytes[start + usize::from(at)] = alphabet[(half >> shift & 15) as usize];
                }
            }
        }
    }

    pub fn write(&self, out: &mut BitWriter) {
        out.count(self.zero.len());
        out.flag(self.is_upper);
        for (at, &byte) in (0..).zip(&self.zero) {
            if !out.flag(self.places.contains(&at)) {
                out.put(byte.into(), 8);
            }
        }
    }

    pub fn read(bits: &mut BitReader<'_>) -> Decoded<Self> {
        let (len, is_upper, mut places) = (bits.count(LEN_MAX)? as u8, bits.flag(), Vec::new());
        let byte = |at: u8| {
            let is_digit = bits.flag();
            places.extend(is_digit.then_some(at));
            if is_digit { b'0' } else { bits.take(8) as u8 }
        };
        let zero = (0..len).map(byte).collect();
        ensure(DIGITS.contains(&places.len())).map(|()| Self { zero, places, is_upper })
    }
}

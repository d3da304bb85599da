//! Codes some rows of a lane of any kind: its NULLs, and then the other rows as integers.

use std::cell::RefCell;
use std::ops::Range;

use crate::bits::{BitReader, BitWriter};
use crate::integers::{self, BLOCK_LEN_MAX, IntegerWriter};
use crate::lane::{Kind, Lane};
use crate::{Damaged, Decoded};

/// Each is exact as a float, so dividing by it rounds once, and alike on every machine.
const POWERS_OF_TEN: [f64; 16] = [1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15];

fn float_bits(kind: Kind, digits: i64, decimals: usize) -> i64 {
    let float = digits as f64 / POWERS_OF_TEN[decimals];
    if kind == Kind::Float32 { ((float as f32).to_bits() as i32).into() } else { float.to_bits() as i64 }
}

/// The float times 10^`decimals`, if that gives back the same bits.
fn float_digits(kind: Kind, bits: i64, decimals: usize) -> Option<i64> {
    let float = if kind == Kind::Float32 { f32::from_bits(bits as u32).into() } else { f64::from_bits(bits as u64) };
    let digits = (float * POWERS_OF_TEN[decimals] + 0.5_f64.copysign(float)) as i64;
    (float_bits(kind, digits, decimals) == bits).then_some(digits)
}

/// Working space, kept between blocks.
#[derive(Default)]
pub struct BlockWriter {
    pub out: BitWriter,
    pub integers: IntegerWriter,
    present: Vec<i64>,
}

impl BlockWriter {
    pub fn write_lane(&mut self, kind: Kind, lane: &Lane) {
        for start in (0..lane.len()).step_by(BLOCK_LEN_MAX) {
            self.write(kind, lane, start..lane.len().min(start + BLOCK_LEN_MAX));
        }
    }

    pub fn write(&mut self, kind: Kind, lane: &Lane, rows: Range<usize>) {
        let nulls = lane.nulls_in(&rows);
        if self.out.flag(!nulls.is_empty()) {
            self.out.positions(nulls.iter().map(|&row| row as usize - rows.start), rows.len());
        } else if matches!(kind, Kind::Integer | Kind::Time { .. }) {
            return self.integers.write(&mut self.out, &lane.values[rows]);
        }
        match kind {
            Kind::Bytes => self.select(&rows, nulls, |row| lane.bytes_at(row).len() as i64),
            _ => self.select(&rows, nulls, |row| lane.values[row]),
        }
        if matches!(kind, Kind::Float32 | Kind::Float64) {
            self.turn_floats_to_digits(kind);
        }
        self.integers.write(&mut self.out, &self.present);
        if kind == Kind::Bytes {
            self.out.bytes(&lane.bytes[lane.start_of(rows.start)..lane.start_of(rows.end)]);
        } else if kind == Kind::Wide {
            self.select(&rows, nulls, |row| lane.high[row]);
            self.integers.write(&mut self.out, &self.present);
        }
    }

    fn select(&mut self, rows: &Range<usize>, nulls: &[u32], value: impl Fn(usize) -> i64) {
        self.present.clear();
        let mut start = rows.start;
        for end in nulls.iter().map(|&row| row as usize).chain([rows.end]) {
            self.present.extend((start..end).map(&value));
            start = end + 1;
        }
    }

    /// Floats that were read from text are mostly short decimals.
    fn turn_floats_to_digits(&mut self, kind: Kind) {
        let fewest = |from, &bits| (from..POWERS_OF_TEN.len()).find(|&at| float_digits(kind, bits, at).is_some());
        let decimals = self.present.iter().try_fold(0, fewest);
        let all_digits = |at| self.present.iter().map(|&bits| float_digits(kind, bits, at)).collect::<Option<_>>();
        match decimals.and_then(|decimals| Some((decimals, all_digits(decimals)?))) {
            Some((decimals, digits)) => {
                self.out.count(decimals + 1);
                self.present = digits;
            }
            None => {
                // A float that was once narrower ends in zeros.
                let zeros = self.present.iter().fold(i64::MIN, |all, bits| all | bits).trailing_zeros();
                self.out.count(0);
                self.out.count(zeros as usize);
                self.present.iter_mut().for_each(|bits| *bits >>= zeros);
            }
        }
    }
}

pub fn read_lane(bits: &mut BitReader<'_>, kind: Kind, len: usize) -> Decoded<Lane> {
    let mut lane = Lane { values: Vec::with_capacity(len), ..Lane::default() };
    while lane.len() < len {
        read(bits, kind, BLOCK_LEN_MAX.min(len - lane.len()), &mut lane)?;
    }
    Ok(lane)
}

pub fn skip_lane(bits: &mut BitReader<'_>, kind: Kind, len: usize) -> Decoded<()> {
    (0..len)
        .step_by(BLOCK_LEN_MAX)
        .try_for_each(|start| with_spare_lane(|lane| read(bits, kind, BLOCK_LEN_MAX.min(len - start), lane)))
}

/// Lends an empty lane, for rows that are not to be kept as they are.
pub fn with_spare_lane(work: impl FnOnce(&mut Lane) -> Decoded<()>) -> Decoded<()> {
    thread_local! {
        static LANE: RefCell<Lane> = RefCell::default();
    }
    LANE.with_borrow_mut(|lane| {
        lane.clear();
        work(lane)
    })
}

/// Appends `len` rows to `lane`.
#[inline(always)]
pub fn read(bits: &mut BitReader<'_>, kind: Kind, len: usize, lane: &mut Lane) -> Decoded<()> {
    if !matches!(kind, Kind::Integer | Kind::Time { .. }) || bits.peek() & 1 == 1 {
        return read_any(bits, kind, len, lane);
    }
    bits.skip(1);
    // Half of all runs may be one late reading.
    if len == 1 {
        lane.values.push(bits.signed());
        return Ok(());
    }
    let start = lane.len();
    lane.values.resize(start + len, 0);
    integers::read(bits, &mut lane.values[start..])
}

fn read_any(bits: &mut BitReader<'_>, kind: Kind, len: usize, lane: &mut Lane) -> Decoded<()> {
    let (start, nulls_before) = (lane.len(), lane.nulls.len());
    if bits.flag() {
        bits.positions(len, |row| lane.nulls.push((start + row) as u32))?;
    }
    let nulls = &lane.nulls[nulls_before..];
    let present = len - nulls.len();
    lane.values.resize(start + len, 0);
    let values = &mut lane.values[start..];
    match kind {
        Kind::Float32 | Kind::Float64 => read_floats(bits, kind, &mut values[..present])?,
        _ => integers::read(bits, &mut values[..present])?,
    }
    spread(values, nulls, start);
    if kind == Kind::Bytes {
        let mut end = lane.bytes.len() as i64;
        for value in values {
            end = end.checked_add_unsigned(*value as u64).ok_or(Damaged)?;
            *value = end;
        }
        lane.bytes.extend_from_slice(bits.bytes(end as usize - lane.bytes.len())?);
    } else if kind == Kind::Wide {
        lane.high.resize(start + len, 0);
        integers::read(bits, &mut lane.high[start..][..present])?;
        spread(&mut lane.high[start..], nulls, start);
    }
    Ok(())
}

fn read_floats(bits: &mut BitReader<'_>, kind: Kind, values: &mut [i64]) -> Decoded<()> {
    let decimals = bits.count(POWERS_OF_TEN.len())?.checked_sub(1);
    let zeros = if decimals.is_none() { bits.count(63)? } else { 0 };
    integers::read(bits, values)?;
    for value in values {
        *value = decimals.map_or(*value << zeros, |decimals| float_bits(kind, *value, decimals));
    }
    Ok(())
}

/// Moves the values at the front apart, leaving a 0 at each NULL.
#[inline]
fn spread(values: &mut [i64], nulls: &[u32], first_row: usize) {
    let mut end = values.len();
    for (earlier, &row) in nulls.iter().enumerate().rev() {
        let at = row as usize - first_row;
        values.copy_within(at - earlier..end - earlier - 1, at + 1);
        values[at] = 0;
        end = at;
    }
}

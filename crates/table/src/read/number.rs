//! Reads numbers exactly. A float is rounded to the nearest one, and a float's noise is taken off a decimal.

use std::hint::select_unpredictable;
use std::str::FromStr;

use fearless_simd::{Level, dispatch};

use super::column::{Cells, Misfit};
use super::rows;
use crate::options::Options;

const POWERS_OF_TEN: [i64; 19] = {
    let (mut powers, mut index) = ([1; 19], 1);
    while index < powers.len() {
        powers[index] = powers[index - 1] * 10;
        index += 1;
    }
    powers
};

/// How far a little arithmetic in floats leaves a result from the true one, in units of their relative precision.
const NOISE_EPSILONS: f64 = 4.0;
/// A double has no digits to spare beyond this many units.
const NOISY_UNITS_MAX: u128 = 10u128.pow(15);
const SHORT_FORM_DIGITS: usize = 6;

#[derive(Clone, Copy)]
pub struct Numbers {
    decimal_mark: u8,
    thousands_mark: Option<char>,
    /// The relative precision of the floats that may have been printed.
    epsilon: f64,
}

impl Numbers {
    pub const PLAIN: Self = Self { decimal_mark: b'.', thousands_mark: None, epsilon: f64::EPSILON };
    /// For text that is known to have been printed from 32-bit floats.
    pub const OF_REALS: Self = Self { epsilon: f32::EPSILON as f64, ..Self::PLAIN };
    pub const WITH_COMMA: Self = Self { decimal_mark: b',', ..Self::PLAIN };

    pub fn new(options: &Options) -> Self {
        let decimal_mark = options.decimal_mark.unwrap_or('.') as u8;
        Self { decimal_mark, thousands_mark: options.thousands_mark, ..Self::PLAIN }
    }

    pub fn usual_shape(self, scale: usize) -> Option<Shape> {
        let mark_byte = u64::MAX.checked_shl(8 * (7usize.checked_sub(scale)? as u32))? ^ !(u64::MAX >> (8 * scale));
        Some(match scale {
            0 => Shape { zeros: every_byte(b'0'), mark_byte: 0, whole_bytes: 0, length_min: 1 },
            _ => Shape {
                zeros: every_byte(b'0') & !mark_byte | every_byte(self.decimal_mark) & mark_byte,
                mark_byte,
                whole_bytes: (u64::MAX >> (8 * scale)) & !mark_byte,
                length_min: scale as u64 + 1,
            },
        })
    }

    #[inline]
    pub fn integer<T: TryFrom<i128>>(self, cell: &[u8]) -> Result<T, Misfit> {
        self.decimal(cell, 0, u128::MAX)?.try_into().map_err(|_| Misfit::OutOfRange)
    }

    /// The value times 10^scale, whose size must be below `limit`.
    #[inline]
    pub fn decimal(self, cell: &[u8], scale: usize, limit: u128) -> Result<i128, Misfit> {
        let units = match self.short_decimal(cell, scale) {
            Some(units) => units,
            None => self.any_decimal(cell, scale)?,
        };
        if units.unsigned_abs() < limit { Ok(units) } else { Err(Misfit::OutOfRange) }
    }

    #[inline]
    fn short_decimal(self, cell: &[u8], scale: usize) -> Option<i128> {
        let is_negative = *cell.first()? == b'-';
        let digits = &cell[usize::from(is_negative)..];
        if digits.len() > 18 || !digits.last()?.is_ascii_digit() {
            return None;
        }
        let (mut units, mut places) = (0i64, 0);
        for (index, &byte) in digits.iter().enumerate() {
            if byte.is_ascii_digit() {
                units = units * 10 + i64::from(byte - b'0');
            } else if byte == self.decimal_mark && places == 0 {
                places = digits.len() - index - 1;
            } else {
                return None;
            }
        }
        let factor = *POWERS_OF_TEN.get(scale.checked_sub(places)?)?;
        Some(i128::from(if is_negative { -units } else { units }) * i128::from(factor))
    }

    #[cold]
    fn any_decimal(self, cell: &[u8], scale: usize) -> Result<i128, Misfit> {
        let text = self.standard(cell).ok_or(Misfit::Malformed)?;
        let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((&text, "0"));
        let exponent: i32 = exponent.parse().map_err(|_| Misfit::Malformed)?;
        let unsigned = mantissa.strip_prefix(['-', '+']).unwrap_or(mantissa);
        let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        let digits = [whole, fraction].concat();
        if !is_digits(&digits) {
            return Err(Misfit::Malformed);
        }
        let significant = digits.trim_end_matches('0');
        if significant.is_empty() {
            return Ok(0);
        }
        let shift = scale as i64 + i64::from(exponent) + whole.len() as i64 - significant.len() as i64;
        let units = match u32::try_from(shift) {
            Ok(shift) => (significant.parse::<i128>().ok())
                .and_then(|units| units.checked_mul(10i128.checked_pow(shift)?))
                .ok_or(Misfit::OutOfRange)?,
            Err(_) if shift > 0 => return Err(Misfit::OutOfRange),
            Err(_) => self.without_noise(significant, shift.unsigned_abs()).ok_or(Misfit::TooPrecise)?,
        };
        if scale == 0 && may_have_lost_digits(&text, significant, units) {
            return Err(Misfit::LostDigits);
        }
        Ok(if mantissa.starts_with('-') { -units } else { units })
    }

    /// The whole units in `digits`, if the last `excess` of them are only what computing in floats leaves behind.
    fn without_noise(self, digits: &str, excess: u64) -> Option<i128> {
        let (kept, dropped) = digits.split_at(digits.len().checked_sub(usize::try_from(excess).ok()?)?);
        let carry = match dropped.get(..2)? {
            "00" => 0,
            "99" => 1,
            _ => return None,
        };
        let units = format!("0{kept}").parse::<u128>().ok().filter(|&units| units < NOISY_UNITS_MAX)? + carry;
        let written: f64 = format!("0{kept}.{dropped}").parse().ok()?;
        (units > 0 && is_within_noise(written, units as f64, self.epsilon)).then_some(units as i128)
    }

    #[inline]
    pub fn float<T: FromStr + Into<f64> + Copy>(self, cell: &[u8]) -> Result<T, Misfit> {
        let direct = str::from_utf8(cell).ok().filter(|_| self.decimal_mark == b'.').and_then(|text| text.parse().ok());
        let value: T = direct.or_else(|| self.standard(cell)?.parse().ok()).ok_or(Misfit::Malformed)?;
        let is_lost = match value.into() {
            0.0 => cell.iter().take_while(|byte| !b"eE".contains(byte)).any(|byte| (b'1'..=b'9').contains(byte)),
            value => value.is_infinite() && cell.iter().any(u8::is_ascii_digit),
        };
        if is_lost { Err(Misfit::OutOfRange) } else { Ok(value) }
    }

    /// The number with a point, an ASCII minus and no grouping, if its marks are where they may be.
    fn standard(self, cell: &[u8]) -> Option<String> {
        let text = str::from_utf8(cell).ok()?.replace('\u{2212}', "-").replace(['\u{a0}', '\u{202f}'], " ");
        let (whole, fraction) = match text.split_once(char::from(self.decimal_mark)) {
            Some((whole, fraction)) => (whole, format!(".{fraction}")),
            None => (text.as_str(), String::new()),
        };
        // A space can only be grouping, so it needs no declaring.
        let mark = self.thousands_mark.unwrap_or(' ');
        if let Some((head, groups)) = whole.split_once(mark) {
            let head = head.trim_start_matches(['-', '+']);
            let is_head = is_digits(head) && head.len() <= 3 && !head.starts_with('0');
            if !is_head || !groups.split(mark).all(|group| group.len() == 3 && is_digits(group)) {
                return None;
            }
        }
        let whole = whole.replace(mark, "");
        (!whole.contains('.')).then(|| whole + &fraction)
    }
}

/// A number of up to eight bytes, with exactly its column's places. Each is read as one word, without branches on its
/// length or sign, so that a vector unit reads several at once.
#[derive(Clone, Copy)]
pub struct Shape {
    /// The number 0 in this shape.
    zeros: u64,
    mark_byte: u64,
    /// The bytes before the mark, if there is one.
    whole_bytes: u64,
    length_min: u64,
}

impl Shape {
    /// Stands for a cell of any other shape. No column's range has it.
    pub const UNUSUAL: i64 = i64::MIN;

    /// The cells' values, in units of their last place.
    pub fn read_all(self, cells: Cells<'_>) -> Vec<i64> {
        const AT_ONCE: usize = 256;
        let (mut values, mut words, mut lengths) = (Vec::with_capacity(cells.len()), [0; AT_ONCE], [0; AT_ONCE]);
        dispatch!(Level::new(), _ => for spans in cells.spans.chunks(AT_ONCE * cells.width) {
            let spans = Cells { spans, ..cells };
            for ((word, length), span) in words.iter_mut().zip(&mut lengths).zip(spans.spans()) {
                let bytes = cells.text.get(..span.end as usize).and_then(<[u8]>::last_chunk);
                (*word, *length) = bytes.map_or((0, 0), |it| (u64::from_le_bytes(*it), span.end - span.start));
            }
            let start = values.len();
            values.resize(start + spans.len(), 0);
            for ((value, &word), &length) in values[start..].iter_mut().zip(&words).zip(&lengths) {
                *value = self.read(word, length.into());
            }
        });
        values
    }

    /// The cell is the last `length` bytes of `word`.
    #[inline(always)]
    fn read(self, word: u64, length: u64) -> i64 {
        let shift = |length: u64| length.wrapping_neg().wrapping_mul(8) % 64;
        let is_negative = (word >> shift(length)) & 0xff == u64::from(b'-');
        let unsigned_length = length.wrapping_sub(is_negative.into());
        let digits = (word ^ self.zeros) & (u64::MAX << shift(unsigned_length));
        let is_over_9 = (digits.wrapping_add(every_byte(0x76)) | digits) & every_byte(0x80);
        let fits = (self.length_min <= unsigned_length) & (length.wrapping_sub(1) < 8);
        let is_usual = fits & (is_over_9 | (digits & self.mark_byte) == 0);
        let digits = (digits & self.whole_bytes) << 8 | digits & !self.whole_bytes;
        // Neighbours join: digits into pairs, pairs into fours, and fours into the whole.
        let pairs = (digits.wrapping_mul(10).wrapping_add(digits >> 8)) & 0x00ff_00ff_00ff_00ff;
        let fours = (pairs * 100 + (pairs >> 16)) & 0x0000_ffff_0000_ffff;
        let units = ((fours & 0xffff) * 10_000 + (fours >> 32)) as i64;
        select_unpredictable(is_usual, select_unpredictable(is_negative, -units, units), Self::UNUSUAL)
    }
}

const fn every_byte(byte: u8) -> u64 {
    u64::from_le_bytes([byte; 8])
}

pub fn is_within_noise(written: f64, meant: f64, epsilon: f64) -> bool {
    written == meant || (meant.is_finite() && (written - meant).abs() <= NOISE_EPSILONS * epsilon * meant.abs())
}

/// A data frame writes a long ID that it holds as a double with an exponent. So does a spreadsheet from 12 digits on, and
/// it keeps only six, as in `1.90001E+12`.
fn may_have_lost_digits(text: &str, significant: &str, whole: i128) -> bool {
    let is_shortened = text.contains("E+") && significant.len() <= SHORT_FORM_DIGITS && whole >= 10i128.pow(11);
    is_shortened || (text.contains(['e', 'E']) && whole >= 1 << f64::MANTISSA_DIGITS)
}

/// Whether a Unix time is in that short form. One with all its digits may end in zeros, and a small one is a marker.
pub fn is_shortened_time(text: &str) -> bool {
    let Some((mantissa, exponent)) = text.split_once("E+") else { return false };
    mantissa.bytes().filter(u8::is_ascii_digit).count() <= SHORT_FORM_DIGITS
        && exponent.parse().is_ok_and(|it: u32| it >= 9)
}

/// The same form with a small e, of a size from 10^`exponent_min` on. `%g` rounds to it, and R writes it only if it is exact.
#[inline]
pub fn may_be_rounded(cell: &[u8], exponent_min: u8) -> bool {
    let [mantissa @ .., b'e', b'+', tens @ b'0'..=b'9', ones @ b'0'..=b'9'] = cell else { return false };
    (tens - b'0') * 10 + (ones - b'0') >= exponent_min && !has_all_digits(mantissa)
}

/// `%g` would not write so many.
pub fn has_all_digits(cell: &[u8]) -> bool {
    cell.iter().take_while(|byte| !b"eE:".contains(byte)).filter(|byte| byte.is_ascii_digit()).count()
        > SHORT_FORM_DIGITS
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// A point, if a number has one. A comma, if a number has one that cannot be grouping: `0,523`, `240,1` or `1234,567`.
pub fn decimal_mark_shown<'a>(cells: impl Iterator<Item = &'a [u8]>) -> Option<char> {
    let mut shown = None;
    for cell in cells.map(rows::content).filter(|cell| cell.last().is_some_and(u8::is_ascii_digit)) {
        if cell.contains(&b'.') {
            return Some('.');
        }
        let mut parts = cell.split(|&byte| byte == b',');
        if let (Some(whole), Some(fraction), None) = (parts.next(), parts.next(), parts.next())
            && let mut digits = whole.iter().filter(|byte| byte.is_ascii_digit())
            && (digits.next() == Some(&b'0') || digits.count() >= 3 || fraction.len() != 3)
        {
            shown = Some(',');
        }
    }
    shown
}

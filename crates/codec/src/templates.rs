//! Turns names such as `M000123456` into numbers, when a column has only a few patterns of prefix and digits.

use std::ops::Range;

use fearless_simd::{Level, dispatch};

use crate::bits::{BitReader, BitWriter, low_bits, word_at};
use crate::lane::Lane;
use crate::{Damaged, Decoded};

/// Every frame repeats its templates, so they must stay short.
pub const TEMPLATES_MAX: usize = 8;
const PREFIX_BYTES_MAX: usize = 32;
/// Small enough that the numbers of all templates fit 63 bits together.
const DIGITS_MAX: usize = 18;
const EACH_BYTE: u64 = 0x0101_0101_0101_0101;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Template {
    /// Padded with zeros.
    prefix: [u8; PREFIX_BYTES_MAX],
    prefix_len: usize,
    digits: usize,
    /// How many names fit it.
    names: i64,
}

impl Template {
    fn new(bytes: impl ExactSizeIterator<Item = u8>, digits: usize) -> Self {
        let (mut prefix, prefix_len) = ([0; PREFIX_BYTES_MAX], bytes.len());
        prefix.iter_mut().zip(bytes).for_each(|(slot, byte)| *slot = byte);
        Self { prefix, prefix_len, digits, names: 10_i64.pow(digits as u32) }
    }

    fn prefix(&self) -> &[u8] {
        &self.prefix[..self.prefix_len]
    }

    fn len(&self) -> usize {
        self.prefix_len + self.digits
    }

    /// Writes whole words, so `out` needs room for a padded prefix and a word past the name.
    #[inline(always)]
    fn render(&self, number: u64, out: &mut [u8]) {
        out[..PREFIX_BYTES_MAX].copy_from_slice(&self.prefix);
        let mut at = self.prefix_len;
        let mut put = |number: u64, count: usize| {
            out[at..at + 8].copy_from_slice(&(eight_digits(number % 100_000_000) >> (64 - 8 * count)).to_le_bytes());
            at += count;
        };
        if self.digits > 16 {
            put(number / 10_u64.pow(16), self.digits - 16);
        }
        if self.digits > 8 {
            put(number / 10_u64.pow(8), (self.digits - 8).min(8));
        }
        if self.digits > 0 {
            put(number, self.digits.min(8));
        }
    }

    fn fitting(name: &[u8]) -> Option<Self> {
        let digits = name.iter().rev().take(DIGITS_MAX).take_while(|byte| byte.is_ascii_digit()).count();
        let prefix = &name[..name.len() - digits];
        (prefix.len() <= PREFIX_BYTES_MAX).then(|| Self::new(prefix.iter().copied(), digits))
    }

    /// Goes on from the end of `numbers` for as long as names fit. With one template, the loop has all of it in registers.
    fn parse_each(&self, names: &Lane, numbers: &mut Vec<i64>) {
        self.parse_blocks(names, numbers);
        let (template, mut start) = (self.clone(), names.start_of(numbers.len()));
        let number =
            |&end: &i64| template.parse(&names.bytes, &(std::mem::replace(&mut start, end as usize)..end as usize));
        numbers.extend(names.values[numbers.len()..].iter().map_while(number));
    }

    /// The same for names of up to two words, a block at a time, so that a vector unit parses several at once. It leaves a
    /// block in which some name does not fit.
    fn parse_blocks(&self, names: &Lane, numbers: &mut Vec<i64>) {
        const AT_ONCE: usize = 64;
        let len @ 1..=16 = self.len() else { return };
        // Sixteen bytes that end with the name of number 0, and the most by which each may differ, taken from 0x7f.
        let (mut zero, mut slack) = ([b'0'; 16], [0x7f - 9; 16]);
        zero[16 - len..][..self.prefix_len].copy_from_slice(self.prefix());
        slack[..16 - self.digits].fill(0x7f);
        let halves = |bytes: u128| [bytes as u64, (bytes >> 64) as u64];
        let [zero, slack, mask] =
            [u128::from_le_bytes(zero), u128::from_le_bytes(slack), u128::MAX << (128 - 8 * len)].map(halves);
        // The first names have too few bytes before their ends.
        while numbers.len() < names.len() && names.start_of(numbers.len()) < 16 {
            let Some(number) =
                self.parse(&names.bytes, &(names.start_of(numbers.len())..names.values[numbers.len()] as usize))
            else {
                return;
            };
            numbers.push(number);
        }
        dispatch!(Level::new(), _ => while let Some(ends) = names.values[numbers.len()..].first_chunk::<AT_ONCE>() {
            let start = names.start_of(numbers.len());
            let Some(bytes) = names.bytes.get(start + len - 16..start + AT_ONCE * len) else { return };
            let (mut words, mut values, mut misfits) = ([[0; AT_ONCE]; 2], [0; AT_ONCE], 0);
            for (row, name) in bytes.windows(16).step_by(len).take(AT_ONCE).enumerate() {
                (words[0][row], words[1][row]) = (word_at(name, 0), word_at(name, 8));
            }
            for row in 0..AT_ONCE {
                misfits |= ends[row] as u64 ^ (start + (row + 1) * len) as u64;
                for half in 0..2 {
                    let digits = (words[half][row] ^ zero[half]) & mask[half];
                    misfits |= (digits | digits.wrapping_add(slack[half])) & (0x80 * EACH_BYTE);
                    values[row] = values[row] * 100_000_000 + join_digits(digits);
                }
            }
            if misfits != 0 {
                return;
            }
            numbers.extend_from_slice(&values);
        });
    }

    /// The number of the name at `bytes[name]`. Whole words are read, and what lies past the name is ignored.
    #[inline(always)]
    fn parse(&self, bytes: &[u8], name: &Range<usize>) -> Option<i64> {
        let has_prefix = || match self.prefix_len {
            len @ ..8 => low_bits(word_at(bytes, name.start), 8 * len as u32) == word_at(&self.prefix, 0),
            _ => bytes[name.start..].starts_with(self.prefix()),
        };
        if name.len() != self.len() || !has_prefix() {
            return None;
        }
        let (mut number, mut at) = (0, name.end - self.digits);
        while at < name.end {
            let count = (name.end - at - 1) % 8 + 1;
            number = number * 100_000_000 + parse_digits(word_at(bytes, at), count)?;
            at += count;
        }
        Some(number)
    }
}

/// The text of a number below 10^8, its first digit in the lowest byte. Each step halves all parts at once.
#[inline(always)]
fn eight_digits(number: u64) -> u64 {
    let fours = (number / 10_000) | ((number % 10_000) << 32);
    let hundreds = ((fours * 10_486) >> 20) & 0x0000_007f_0000_007f;
    let pairs = hundreds | ((fours - 100 * hundreds) << 16);
    let tens = ((pairs * 103) >> 10) & 0x000f_000f_000f_000f;
    tens | ((pairs - 10 * tens) << 8) | 0x3030_3030_3030_3030
}

/// The number in a word's first `count` bytes, if they are all digits.
#[inline(always)]
fn parse_digits(word: u64, count: usize) -> Option<i64> {
    let digits = (word ^ (u64::from(b'0') * EACH_BYTE)) << (64 - 8 * count);
    if (digits | digits.wrapping_add(6 * EACH_BYTE)) & (0xf0 * EACH_BYTE) != 0 {
        return None;
    }
    Some(join_digits(digits))
}

/// The number whose eight digits are these bytes, the first in the lowest.
#[inline(always)]
fn join_digits(digits: u64) -> i64 {
    let pairs = digits.wrapping_mul(10).wrapping_add(digits >> 8) & 0x00ff_00ff_00ff_00ff;
    let fours = (pairs * 100 + (pairs >> 16)) & 0x0000_ffff_0000_ffff;
    ((fours & 0xffff) * 10_000 + (fours >> 32)) as i64
}

/// Numbers the names of its first template from 0, and those of each other one after the last.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Templates(Vec<Template>);

impl Templates {
    /// These and the further templates that cover a lane of text, with its rows as numbers.
    pub fn widen(self, names: &Lane) -> Option<(Self, Lane)> {
        let mut templates = self;
        let mut numbers =
            Lane { values: Vec::with_capacity(names.len()), nulls: names.nulls.clone(), ..Lane::default() };
        while numbers.len() < names.len() {
            if let ([only], true) = (&templates.0[..], names.nulls.is_empty()) {
                only.parse_each(names, &mut numbers.values);
            }
            let row = numbers.len();
            if row == names.len() {
                break;
            }
            let name = names.start_of(row)..names.values[row] as usize;
            if name.is_empty() && names.is_null(row) {
                numbers.values.push(0);
            } else if let Some(number) = templates.parse(&names.bytes, &name) {
                numbers.values.push(number);
            } else if templates.0.len() < TEMPLATES_MAX {
                // In sorted order, files with the same patterns get the same numbers and can share frames.
                templates.0.push(Template::fitting(&names.bytes[name])?);
                templates.0.sort();
                numbers.values.clear();
            } else {
                return None;
            }
        }
        Some((templates, numbers))
    }

    pub fn name_count(&self) -> i64 {
        self.0.iter().map(|template| template.names).sum()
    }

    #[inline(always)]
    pub fn number_at(&self, names: &Lane, row: usize) -> Option<i64> {
        self.parse(&names.bytes, &(names.start_of(row)..names.values[row] as usize))
    }

    #[inline(always)]
    fn parse(&self, bytes: &[u8], name: &Range<usize>) -> Option<i64> {
        let mut first = 0;
        for template in &self.0 {
            if let Some(number) = template.parse(bytes, name) {
                return Some(first + number);
            }
            first += template.names;
        }
        None
    }

    /// Appends the names in these rows of `numbers`.
    pub fn render(&self, numbers: &Lane, rows: Range<usize>, names: &mut Lane) -> Decoded<()> {
        let longest = self.0.iter().map(Template::len).max().unwrap_or(0);
        let mut end = names.bytes.len();
        names.bytes.resize(end + rows.len() * longest + PREFIX_BYTES_MAX + 8, 0);
        names.values.reserve(rows.len());
        for row in rows {
            if numbers.is_null(row) {
                names.nulls.push(names.len() as u32);
            } else {
                let mut number = numbers.values[row] as u64;
                let mut templates = self.0.iter();
                let mut template = templates.next().ok_or(Damaged)?;
                while let Some(rest) = number.checked_sub(template.names as u64) {
                    (number, template) = (rest, templates.next().ok_or(Damaged)?);
                }
                template.render(number, &mut names.bytes[end..]);
                end += template.len();
            }
            names.values.push(end as i64);
        }
        names.bytes.truncate(end);
        Ok(())
    }

    pub fn write(&self, out: &mut BitWriter) {
        out.count(self.0.len());
        for template in &self.0 {
            out.count(template.digits);
            out.count(template.prefix_len);
            out.put_each(template.prefix().iter().map(|&byte| (byte.into(), 8)));
        }
    }

    /// What follows their count.
    pub fn read(bits: &mut BitReader<'_>, count: usize) -> Decoded<Self> {
        let templates = (0..count).map(|_| {
            let digits = bits.count(DIGITS_MAX)?;
            Ok(Template::new((0..bits.count(PREFIX_BYTES_MAX)?).map(|_| bits.take(8) as u8), digits))
        });
        templates.collect::<Decoded<_>>().map(Self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn digits_are_those_that_formatting_gives() {
        for number in (0..10_000).flat_map(|four| [four, four * 10_000, four * 10_000 + 9_999]) {
            assert_eq!(eight_digits(number).to_le_bytes(), format!("{number:08}").as_bytes());
        }
        for digits in 1..=DIGITS_MAX {
            let (number, mut name) = (987_654_321_012_345_678 % 10_u64.pow(digits as u32), [0; 64]);
            Template::new(b"ab".iter().copied(), digits).render(number, &mut name);
            assert_eq!(&name[..2 + digits], format!("ab{number:0digits$}").as_bytes());
        }
    }
}

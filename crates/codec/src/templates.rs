//! Turns names such as `M000123456` into numbers, when a column has only a few patterns of prefix and digits.

use std::iter::repeat_n;
use std::ops::Range;

use crate::bits::{BitReader, BitWriter, word_at};
use crate::lane::{Kind, Lane};
use crate::{Damaged, Decoded};

/// Every frame repeats its templates, so they must stay short.
const TEMPLATES_MAX: usize = 8;
const PREFIX_BYTES_MAX: usize = 32;
/// Small enough that the numbers of all templates fit 63 bits together.
const DIGITS_MAX: usize = 18;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Template {
    prefix: Vec<u8>,
    digits: usize,
    /// How many names fit it.
    names: i64,
}

impl Template {
    fn new(prefix: Vec<u8>, digits: usize) -> Self {
        Self { prefix, digits, names: 10_i64.pow(digits as u32) }
    }

    fn fitting(name: &[u8]) -> Option<Self> {
        let digits = name.iter().rev().take(DIGITS_MAX).take_while(|byte| byte.is_ascii_digit()).count();
        let prefix = &name[..name.len() - digits];
        (prefix.len() <= PREFIX_BYTES_MAX).then(|| Self::new(prefix.to_vec(), digits))
    }

    /// The number of the name at `bytes[name]`. Whole words are read, and what lies past the name is ignored.
    #[inline(always)]
    fn parse(&self, bytes: &[u8], name: &Range<usize>) -> Option<i64> {
        if name.len() != self.prefix.len() + self.digits
            || bytes[name.start..].iter().zip(&self.prefix).any(|(a, b)| a != b)
        {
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

/// The number in a word's first `count` bytes, if they are all digits.
#[inline(always)]
fn parse_digits(word: u64, count: usize) -> Option<i64> {
    const EACH_BYTE: u64 = 0x0101_0101_0101_0101;
    let digits = (word ^ (u64::from(b'0') * EACH_BYTE)) << (64 - 8 * count);
    if (digits | digits.wrapping_add(6 * EACH_BYTE)) & (0xf0 * EACH_BYTE) != 0 {
        return None;
    }
    let pairs = (digits.wrapping_mul(10 << 8 | 1) >> 8) & 0x00ff_00ff_00ff_00ff;
    let fours = (pairs.wrapping_mul(100 << 16 | 1) >> 16) & 0x0000_ffff_0000_ffff;
    Some((fours.wrapping_mul(10_000 << 32 | 1) >> 32) as i64)
}

/// Numbers the names of its first template from 0, and those of each other one after the last.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Templates(Vec<Template>);

impl Templates {
    /// The templates that cover a lane of text, with its rows as numbers.
    pub fn fit(names: &Lane) -> Option<(Self, Lane)> {
        let mut templates = Self(Vec::new());
        let mut numbers = Lane { nulls: names.nulls.clone(), ..Lane::default() };
        while numbers.len() < names.len() {
            let row = numbers.len();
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
                numbers.values.reserve(names.len());
            } else {
                return None;
            }
        }
        Some((templates, numbers))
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
        for row in rows {
            if numbers.is_null(row) {
                names.push_null(Kind::Bytes);
                continue;
            }
            let mut number = numbers.values[row] as u64;
            let mut templates = self.0.iter();
            let mut template = templates.next().ok_or(Damaged)?;
            while let Some(rest) = number.checked_sub(template.names as u64) {
                (number, template) = (rest, templates.next().ok_or(Damaged)?);
            }
            names.bytes.extend(template.prefix.iter().copied().chain(repeat_n(b'0', template.digits)));
            names.values.push(names.bytes.len() as i64);
            for digit in names.bytes.iter_mut().rev().take(template.digits) {
                *digit += (number % 10) as u8;
                number /= 10;
            }
        }
        Ok(())
    }

    pub fn write(&self, out: &mut BitWriter) {
        out.count(self.0.len());
        for Template { prefix, digits, .. } in &self.0 {
            out.count(*digits);
            out.count(prefix.len());
            prefix.iter().for_each(|&byte| out.put(byte.into(), 8));
        }
    }

    pub fn read(bits: &mut BitReader<'_>) -> Decoded<Self> {
        let templates = (0..bits.count(TEMPLATES_MAX)?).map(|_| {
            let digits = bits.count(DIGITS_MAX)?;
            Ok(Template::new((0..bits.count(PREFIX_BYTES_MAX)?).map(|_| bits.take(8) as u8).collect(), digits))
        });
        templates.collect::<Decoded<_>>().map(Self)
    }
}

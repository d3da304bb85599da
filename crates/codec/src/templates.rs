//! Turns names such as `M000123456` into numbers, when a column has only a few patterns of prefix and digits.

use crate::bits::{BitReader, BitWriter};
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
}

impl Template {
    fn fitting(name: &[u8]) -> Option<Self> {
        let digits = name.iter().rev().take(DIGITS_MAX).take_while(|byte| byte.is_ascii_digit()).count();
        let prefix = &name[..name.len() - digits];
        (prefix.len() <= PREFIX_BYTES_MAX).then(|| Self { prefix: prefix.to_vec(), digits })
    }

    fn names(&self) -> i64 {
        10_i64.pow(self.digits as u32)
    }

    #[inline]
    fn parse(&self, name: &[u8]) -> Option<i64> {
        if name.len() != self.prefix.len() + self.digits {
            return None;
        }
        let (prefix, digits) = name.split_at(self.prefix.len());
        let mut fits = prefix.iter().zip(&self.prefix).all(|(a, b)| a == b);
        let mut number = 0_i64;
        for digit in digits.iter().map(|byte| byte.wrapping_sub(b'0')) {
            fits &= digit < 10;
            number = number.wrapping_mul(10).wrapping_add(digit.into());
        }
        fits.then_some(number)
    }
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
            let (row, name) = (numbers.len(), names.bytes_at(numbers.len()));
            if name.is_empty() && names.is_null(row) {
                numbers.values.push(0);
            } else if let Some(number) = templates.parse(name) {
                numbers.values.push(number);
            } else if templates.0.len() < TEMPLATES_MAX {
                // In sorted order, files with the same patterns get the same numbers and can share frames.
                templates.0.push(Template::fitting(name)?);
                templates.0.sort();
                numbers.values.clear();
                numbers.values.reserve(names.len());
            } else {
                return None;
            }
        }
        Some((templates, numbers))
    }

    #[inline]
    fn parse(&self, name: &[u8]) -> Option<i64> {
        let mut first = 0;
        for template in &self.0 {
            if let Some(number) = template.parse(name) {
                return Some(first + number);
            }
            first += template.names();
        }
        None
    }

    /// Appends the name in one row of `numbers`, `times` over.
    pub fn render(&self, numbers: &Lane, row: usize, times: usize, names: &mut Lane) -> Decoded<()> {
        if numbers.is_null(row) {
            (0..times).for_each(|_| names.push_null(Kind::Bytes));
            return Ok(());
        }
        let mut number = numbers.values[row] as u64;
        let mut templates = self.0.iter();
        let mut template = templates.next().ok_or(Damaged)?;
        while let Some(rest) = number.checked_sub(template.names() as u64) {
            (number, template) = (rest, templates.next().ok_or(Damaged)?);
        }
        let mut name = [0; PREFIX_BYTES_MAX + DIGITS_MAX];
        let name = &mut name[..template.prefix.len() + template.digits];
        let (prefix, digits) = name.split_at_mut(template.prefix.len());
        prefix.copy_from_slice(&template.prefix);
        for digit in digits.iter_mut().rev() {
            *digit = b'0' + (number % 10) as u8;
            number /= 10;
        }
        (0..times).for_each(|_| names.push_bytes(name));
        Ok(())
    }

    pub fn write(&self, out: &mut BitWriter) {
        out.count(self.0.len());
        for Template { prefix, digits } in &self.0 {
            out.count(*digits);
            out.count(prefix.len());
            prefix.iter().for_each(|&byte| out.put(byte.into(), 8));
        }
    }

    pub fn read(bits: &mut BitReader<'_>) -> Decoded<Self> {
        let templates = (0..bits.count(TEMPLATES_MAX)?).map(|_| {
            let digits = bits.count(DIGITS_MAX)?;
            Ok(Template { digits, prefix: (0..bits.count(PREFIX_BYTES_MAX)?).map(|_| bits.take(8) as u8).collect() })
        });
        templates.collect::<Decoded<_>>().map(Self)
    }
}

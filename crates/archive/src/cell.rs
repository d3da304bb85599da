//! The texts that are stored as numbers. Stored volumes rest on `print`, so it must never change.

/// With more, an `i64` might not hold them.
pub const DIGITS_MAX: usize = 18;
const TIME_PATTERN: &[u8; 20] = b"0000-00-00T00:00:00Z";
/// Each field's place, length and radix. No calendar is needed to print what was read.
const TIME_FIELDS: [(usize, usize, i64); 6] =
    [(0, 4, 10_000), (5, 2, 13), (8, 2, 32), (11, 2, 24), (14, 2, 60), (17, 2, 60)];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cell<'a> {
    Empty,
    Text(&'a [u8]),
    Time(i64),
    /// `scale` of its digits are behind the point.
    Number {
        units: i64,
        scale: u8,
    },
}

impl<'a> Cell<'a> {
    pub fn of(text: &'a [u8]) -> Self {
        if text.is_empty() { Self::Empty } else { number(text).or_else(|| time(text)).unwrap_or(Self::Text(text)) }
    }

    pub fn print(self, out: &mut Vec<u8>) {
        match self {
            Self::Empty => {}
            Self::Text(text) => out.extend_from_slice(text),
            Self::Time(mut count) => {
                let mut text = *TIME_PATTERN;
                for (at, length, radix) in TIME_FIELDS.into_iter().rev() {
                    let mut field = count.rem_euclid(radix);
                    count /= radix;
                    for digit in text[at..at + length].iter_mut().rev() {
                        (*digit, field) = (b'0' + (field % 10) as u8, field / 10);
                    }
                }
                out.extend_from_slice(&text);
            }
            Self::Number { units, scale } => {
                let mut buffer = itoa::Buffer::new();
                let digits = buffer.format(units.unsigned_abs()).as_bytes();
                let (whole, fraction) = digits.split_at(digits.len().saturating_sub(scale.into()));
                if units < 0 {
                    out.push(b'-');
                }
                out.extend_from_slice(if whole.is_empty() { b"0" } else { whole });
                if scale > 0 {
                    out.push(b'.');
                    out.resize(out.len() + usize::from(scale) - fraction.len(), b'0');
                    out.extend_from_slice(fraction);
                }
            }
        }
    }
}

fn add_digits(start: i64, digits: &[u8]) -> Option<i64> {
    digits.iter().try_fold(start, |sum, digit| digit.is_ascii_digit().then(|| sum * 10 + i64::from(digit - b'0')))
}

fn number(text: &[u8]) -> Option<Cell<'static>> {
    let unsigned = text.strip_prefix(b"-").unwrap_or(text);
    let (whole, fraction) = match unsigned.iter().take(DIGITS_MAX).position(|&it| it == b'.') {
        Some(point) => (&unsigned[..point], Some(&unsigned[point + 1..]).filter(|it| !it.is_empty())?),
        None => (unsigned, &[][..]),
    };
    if matches!(whole, [] | [b'0', _, ..]) || whole.len() + fraction.len() > DIGITS_MAX {
        return None;
    }
    let (units, scale) = (add_digits(add_digits(0, whole)?, fraction)?, fraction.len() as u8);
    match unsigned.len() < text.len() {
        true => (units > 0).then_some(Cell::Number { units: -units, scale }),
        false => Some(Cell::Number { units, scale }),
    }
}

fn time(text: &[u8]) -> Option<Cell<'static>> {
    let fits = |(&byte, &wanted): (&u8, &u8)| wanted == b'0' || byte == wanted;
    if text.len() != TIME_PATTERN.len() || !text.iter().zip(TIME_PATTERN).all(fits) {
        return None;
    }
    let add = |count: i64, (at, length, radix): (usize, usize, i64)| {
        Some(count * radix + add_digits(0, &text[at..at + length]).filter(|&it| it < radix)?)
    };
    TIME_FIELDS.into_iter().try_fold(0, add).map(Cell::Time)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_prints_the_same_becomes_a_number() {
        let numbers = ["0", "-1", "0.0", "-0.05", "10.500", "999999999999999999", "2027-01-05T10:15:00Z"];
        let texts = ["-0", "-0.0", "007", "1.", ".5", "+1", "1e+16", "-", "1.2.3", "1000000000000000000"];
        for text in numbers.into_iter().chain(texts).chain(["2027-01-05T24:00:00Z", "2027-01-05 10:15:00Z"]) {
            let (cell, mut printed) = (Cell::of(text.as_bytes()), Vec::new());
            cell.print(&mut printed);
            assert_eq!((&printed[..], !matches!(cell, Cell::Text(_))), (text.as_bytes(), numbers.contains(&text)));
        }
    }
}

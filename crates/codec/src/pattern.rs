//! The two ways in which a column of names is stored as numbers.

use std::ops::Range;

use crate::Decoded;
use crate::bits::{BitReader, BitWriter, width};
use crate::hex::Hex;
use crate::lane::{Kind, Lane};
use crate::templates::{TEMPLATES_MAX, Templates};

/// Stands where the number of templates would.
const HEX_COUNT: usize = TEMPLATES_MAX + 1;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Pattern {
    Decimal(Templates),
    Hex(Hex),
}

impl Pattern {
    /// The one that covers a lane of text, with its rows as numbers.
    pub fn fit(names: &Lane) -> Option<(Self, Lane)> {
        let decimal = Templates::default().widen(names).map(|(templates, numbers)| (Self::Decimal(templates), numbers));
        decimal.or_else(|| Hex::fit(names).map(|(hex, numbers)| (Self::Hex(hex), numbers)))
    }

    pub fn kind(&self) -> Kind {
        if self.bits() > u64::BITS { Kind::Wide } else { Kind::Integer }
    }

    /// Enough for any of its numbers.
    #[inline]
    pub fn bits(&self) -> u32 {
        match self {
            Self::Decimal(templates) => width(templates.name_count() as u64),
            Self::Hex(hex) => hex.bits(),
        }
    }

    /// Appends the names in these rows of `numbers`.
    pub fn render(&self, numbers: &Lane, rows: Range<usize>, names: &mut Lane) -> Decoded<()> {
        match self {
            Self::Decimal(templates) => templates.render(numbers, rows, names)?,
            Self::Hex(hex) => hex.render(numbers, rows, names),
        }
        Ok(())
    }

    pub fn write(&self, out: &mut BitWriter) {
        match self {
            Self::Decimal(templates) => templates.write(out),
            Self::Hex(hex) => {
                out.count(HEX_COUNT);
                hex.write(out);
            }
        }
    }

    pub fn read(bits: &mut BitReader<'_>) -> Decoded<Self> {
        match bits.count(HEX_COUNT)? {
            HEX_COUNT => Hex::read(bits).map(Self::Hex),
            count => Templates::read(bits, count).map(Self::Decimal),
        }
    }
}

//! A short cut past `rows::scan` and the sieve, for rows as programs write them: no quotes, and all of one width.
//! It gives the cells that those two would, and stops short of anything else.

use fearless_simd::{Level, dispatch, prelude::*, u8x64};

use super::rows::Span;

/// So much text is taken or left together. It stays in the nearest cache with its cells.
const STRETCH_BYTES: usize = 8 << 10;
/// A block's marks are written this many at a time, whether it has them or not, which spares a branch for each.
const MARKS_AT_ONCE: usize = 12;

/// What makes a line a row.
#[derive(Clone, Copy)]
pub struct PlainRows<'a> {
    pub delimiter: u8,
    pub width: usize,
    /// The first bytes of lines that may be no rows. Line ends are among them.
    pub is_suspect: &'a [bool; 256],
}

/// Where a stretch's cells end. Place 0 is not used.
type Ends = [u32; STRETCH_BYTES + 1 + MARKS_AT_ONCE];

impl PlainRows<'_> {
    /// Appends the cells of the rows from `start` on, for as long as they are plain. Returns where it stopped.
    pub fn scan(self, text: &[u8], mut start: usize, cells: &mut Vec<Span>) -> usize {
        let mut ends = [0; _];
        dispatch!(Level::new(), simd => while let Some(next) = self.take_stretch(simd, text, start, &mut ends, cells) {
            start = next;
        });
        start
    }

    #[inline(always)]
    fn take_stretch(
        self,
        simd: impl Simd,
        text: &[u8],
        start: usize,
        ends: &mut Ends,
        cells: &mut Vec<Span>,
    ) -> Option<usize> {
        let blocks = text[start..text.len().min(start + STRETCH_BYTES)].as_chunks().0;
        let (count, rows) = self.find_ends(simd, blocks, start as u32, ends)?;
        if rows == 0 || count / self.width != rows {
            return None;
        }
        let (first, ends) = (cells.len(), &ends[..=rows * self.width]);
        cells.extend(ends.iter().zip(&ends[1..]).map(|(before, &end)| Span { start: before + 1, end }));
        // If each row ends at a line end, none of those is left to be inside a row.
        let (mut next, mut is_plain) = (start, true);
        for row in cells[first..].chunks_exact_mut(self.width) {
            let end = row[row.len() - 1].end as usize;
            row[0].start = next as u32;
            is_plain &= (text[end] != self.delimiter) & !self.is_suspect[usize::from(text[next])];
            next = end + 1 + usize::from(text[end..].starts_with(b"\r\n"));
        }
        if !is_plain {
            cells.truncate(first);
        }
        is_plain.then_some(next)
    }

    /// Returns how many cells end in these blocks, and how many lines. There must be no quote.
    #[inline(always)]
    fn find_ends(self, simd: impl Simd, blocks: &[[u8; 64]], start: u32, ends: &mut Ends) -> Option<(usize, usize)> {
        let (mut count, mut lines, mut quotes, mut last_return) = (0, 0, 0, 0);
        for (block, offset) in blocks.iter().zip((start..).step_by(64)) {
            let block = u8x64::load_array_ref(simd, block);
            let (returns, feeds) = (block.simd_eq(b'\r').to_bitmask(), block.simd_eq(b'\n').to_bitmask());
            let line_ends = returns | feeds & !(returns << 1 | last_return);
            let mut marks = line_ends | block.simd_eq(self.delimiter).to_bitmask();
            quotes |= block.simd_eq(b'"').to_bitmask();
            (lines, last_return) = (lines + line_ends.count_ones() as usize, returns >> 63);
            let mut at = count + 1;
            count += marks.count_ones() as usize;
            loop {
                for end in &mut ends[at..at + MARKS_AT_ONCE] {
                    *end = offset + marks.trailing_zeros();
                    marks &= marks.wrapping_sub(1);
                }
                at += MARKS_AT_ONCE;
                if marks == 0 {
                    break;
                }
            }
        }
        (quotes == 0).then_some((count, lines))
    }
}

#[cfg(test)]
mod tests {
    use std::ops::ControlFlow;

    use proptest::prelude::*;

    use super::*;
    use crate::read::rows;

    proptest! {
        #[test]
        fn it_gives_what_the_full_scan_does(
            lines in prop::collection::vec("[a-c][0-9]{0,30},[ 0-9]{0,2},x?(\n|\r\n|\r)", 100..1200),
            oddity in prop::option::of("[\n\r,\"#]{1,3}"),
            place: prop::sample::Index,
        ) {
            let mut text = lines.concat();
            text.insert_str(place.index(text.len()), oddity.as_deref().unwrap_or(""));
            let is_suspect = std::array::from_fn(|byte| !(byte as u8).is_ascii_alphanumeric());
            let (text, mut cells, mut expected) = (text.as_bytes(), Vec::new(), Vec::new());
            let used = PlainRows { delimiter: b',', width: 3, is_suspect: &is_suspect }.scan(text, 0, &mut cells);
            let whole = rows::scan(&text[..used], 0, b',', &mut expected, |cells, first| {
                assert!(cells.len() - first == 3 && !is_suspect[usize::from(text[cells[first].start as usize])]);
                ControlFlow::Continue(())
            });
            prop_assert_eq!((used, cells), (whole, expected));
            prop_assert!(oddity.is_some() || text.len() - used < 128);
        }
    }
}

//! Finds a token range in map output. A box looks up millions of ranges, and most of them are empty.

use std::ops::Range;

use xorcast_model::engine::{Token, TokenRange};

use crate::bits::{STEP_BITS_MAX, low_bits, word_at};

/// It stays in memory, outside the budget.
const BYTES_PER_PRESENCE_BYTE: usize = 24;
/// With fewer it would rule out too little, and more would only fill the processor's cache.
const PRESENCE_BITS_PER_TOKEN: [usize; 2] = [4, 32];

#[derive(Clone, Copy, Default)]
pub struct Page {
    pub first: Token,
    pub last: Token,
    pub offset: u32,
    /// Of its records, if it has only one token.
    pub weight: u32,
}

/// A bit for each value of a token's top bits, set if some run has it. On a wide grid a file has rows for one range in a
/// hundred, and to search a page for each of the others would take longer than all else.
pub struct Presence {
    /// Empty if most bits would be set.
    bits: Vec<u8>,
    shift: u32,
}

impl Presence {
    /// For about `count` different tokens, whose runs take `bytes`.
    pub fn new(tokens: impl Iterator<Item = Token>, count: usize, bytes: usize) -> Self {
        let top_bits = (8 * bytes / BYTES_PER_PRESENCE_BYTE).min(count * PRESENCE_BITS_PER_TOKEN[1]).max(8).ilog2();
        let (len, shift) = (1 << top_bits, Token::BITS - top_bits);
        if len < count * PRESENCE_BITS_PER_TOKEN[0] {
            return Self { bits: Vec::new(), shift };
        }
        let mut bits = vec![0; len / 8];
        tokens.map(|token| (token >> shift) as usize).for_each(|top| bits[top / 8] |= 1 << (top % 8));
        Self { bits, shift }
    }

    #[inline]
    fn rules_out(&self, range: TokenRange) -> bool {
        let (first, last) = (range.first >> self.shift, range.last >> self.shift);
        !self.bits.is_empty()
            && last.wrapping_sub(first) < STEP_BITS_MAX
            && low_bits(word_at(&self.bits, first as usize / 8) >> (first % 8), last - first + 1) == 0
    }
}

pub struct Index {
    presence: Presence,
    /// In token order, and then an empty one at the end of the bytes.
    pages: Vec<Page>,
    /// For each value of a token's top bits, the first page that reaches it.
    directory: Vec<u32>,
    shift: u32,
}

impl Index {
    pub fn new(mut pages: Vec<Page>, len: u32, presence: Presence) -> Self {
        pages.push(Page { first: Token::MAX, last: Token::MAX, offset: len, weight: 0 });
        pages.shrink_to_fit();
        let shift = Token::BITS - (pages.len() / 2).max(2).ilog2();
        let mut page = 0;
        let directory = (0..=1_u64 << (Token::BITS - shift)).map(|top| {
            while page + 1 < pages.len() && u64::from(pages[page].last) < top << shift {
                page += 1;
            }
            page as u32
        });
        Self { presence, directory: directory.collect(), pages, shift }
    }

    /// Each with its bytes.
    pub fn pages(&self) -> impl Iterator<Item = (Page, Range<usize>)> {
        self.pages.windows(2).map(|pair| (pair[0], pair[0].offset as usize..pair[1].offset as usize))
    }

    /// The bytes that hold all of a range's runs, and perhaps a few others.
    #[inline]
    pub fn span(&self, range: TokenRange) -> Range<usize> {
        if self.presence.rules_out(range) { 0..0 } else { self.span_of_pages(range) }
    }

    fn span_of_pages(&self, range: TokenRange) -> Range<usize> {
        let pages = &self.pages;
        let first = self.first_page_reaching(range.first);
        let last_page = pages.len() - 1;
        let end = (first..last_page).find(|&page| pages[page].first > range.last).unwrap_or(last_page);
        pages[first].offset as usize..pages[end].offset as usize
    }

    #[inline]
    fn first_page_reaching(&self, token: Token) -> usize {
        let top = (token >> self.shift) as usize;
        let (start, end) = (self.directory[top] as usize, self.directory[top + 1] as usize);
        start + self.pages[start..end].partition_point(|page| page.last < token)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn most_empty_ranges_are_ruled_out_and_no_other() {
        let tokens = Vec::from_iter((0..1_500_u32).map(|it| it.wrapping_mul(0x9e37_79b9)).chain([Token::MAX]));
        let presence = Presence::new(tokens.iter().copied(), tokens.len(), 130_000);
        for width_bits in [0, 5, 16, 19, 23, 31] {
            let around = |at: Token| TokenRange { first: at, last: at.saturating_add((1 << width_bits) - 1) };
            let ends_at = |at: Token| TokenRange { first: at.saturating_sub((1 << width_bits) - 1), last: at };
            assert!(tokens.iter().all(|&it| !presence.rules_out(around(it)) && !presence.rules_out(ends_at(it))));
        }
        let ranges = (0..1 << 16).map(|it| TokenRange { first: it << 16, last: it << 16 | 0xffff });
        assert!(ranges.filter(|&it| !presence.rules_out(it)).count() <= 2 * tokens.len());
    }
}

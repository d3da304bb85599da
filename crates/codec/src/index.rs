//! Finds a token range in map output. A box looks up millions of ranges, and most of them are empty.

use std::ops::Range;

use xorcast_model::engine::{Token, TokenRange};

#[derive(Clone, Copy, Default)]
pub struct Page {
    pub first: Token,
    pub last: Token,
    pub offset: u32,
    /// Of its records, if it has only one token.
    pub weight: u32,
}

pub struct Index {
    /// In token order, and then an empty one at the end of the bytes.
    pages: Vec<Page>,
    /// For each value of a token's top bits, the first page that reaches it.
    directory: Vec<u32>,
    shift: u32,
}

impl Index {
    pub fn new(mut pages: Vec<Page>, len: u32) -> Self {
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
        Self { directory: directory.collect(), pages, shift }
    }

    /// Each with its bytes.
    pub fn pages(&self) -> impl Iterator<Item = (Page, Range<usize>)> {
        self.pages.windows(2).map(|pair| (pair[0], pair[0].offset as usize..pair[1].offset as usize))
    }

    /// The bytes that hold all of a range's runs, and perhaps a few others.
    #[inline]
    pub fn span(&self, range: TokenRange) -> Range<usize> {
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

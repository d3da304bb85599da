//! Finds the rows and cells of CSV text, 64 bytes at a time, without copying them.

use std::ops::ControlFlow;

/// A cell's place in the text, with its quotes and padding.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Span {
    pub start: u32,
    pub end: u32,
}

impl Span {
    #[inline]
    pub fn of(self, text: &[u8]) -> &[u8] {
        &text[self.start as usize..self.end as usize]
    }
}

/// Appends the cells of each row from `start` on, then calls `end_row` with the index of its first. That may drop cells, or stop the scan.
/// Returns where whole rows end. LF, CRLF and CR all end a row; empty lines are left out.
#[inline]
pub fn scan(
    text: &[u8],
    start: usize,
    delimiter: u8,
    cells: &mut Vec<Span>,
    mut end_row: impl FnMut(&mut Vec<Span>, usize) -> ControlFlow<()>,
) -> usize {
    let (blocks, rest) = text[start..].as_chunks::<64>();
    let mut last_block = [0; 64];
    last_block[..rest.len()].copy_from_slice(rest);
    let (mut row_start, mut cell_start, mut first_cell) = (start, start, cells.len());
    let (mut quoted_cell_start, mut in_quotes) = (usize::MAX, false);
    'text: for (index, block) in blocks.iter().chain([&last_block]).enumerate() {
        let mut marks = special_bytes(block, delimiter);
        while marks != 0 {
            let offset = marks.trailing_zeros() as usize % 64;
            marks &= marks - 1;
            let (at, byte) = (start + index * 64 + offset, block[offset]);
            if byte == b'"' {
                // A quote inside a bare cell, as in 5" pipe, is an ordinary character.
                if quoted_cell_start == cell_start || text[cell_start..at].iter().rev().all(|&byte| byte == b' ') {
                    (quoted_cell_start, in_quotes) = (cell_start, !in_quotes);
                }
                continue;
            }
            if in_quotes {
                continue;
            }
            let cell = Span { start: cell_start as u32, end: at as u32 };
            cell_start = at + 1;
            if byte == delimiter {
                cells.push(cell);
                continue;
            }
            if at > row_start {
                cells.push(cell);
                if end_row(cells, first_cell).is_break() {
                    first_cell = cells.len();
                    break 'text;
                }
            }
            (row_start, first_cell) = (cell_start, cells.len());
        }
    }
    cells.truncate(first_cell);
    row_start
}

/// One bit for each delimiter, quote and line end. Written so that it compiles to vector code on x86 and ARM.
#[inline]
fn special_bytes(block: &[u8; 64], delimiter: u8) -> u64 {
    let mut flags = [0; 64];
    for (flag, &byte) in flags.iter_mut().zip(block) {
        *flag = u8::from((byte == delimiter) | (byte == b'\n') | (byte == b'\r') | (byte == b'"'));
    }
    flags.as_chunks::<8>().0.iter().enumerate().fold(0, |marks, (index, word)| {
        // The product gathers the low bits of eight bytes in its top byte.
        marks | (u64::from_le_bytes(*word).wrapping_mul(0x0102_0408_1020_4080) >> 56) << (8 * index)
    })
}

/// What stands between a cell's quotes, with any quotes inside still doubled. `None` if the cell is bare.
#[inline]
pub fn between_quotes(cell: &[u8]) -> Option<&[u8]> {
    cell.trim_ascii().strip_prefix(b"\"")?.strip_suffix(b"\"")
}

/// Whether a cell that begins with a quote has another that neither closes it nor is doubled.
pub fn has_stray_quote(cell: &[u8]) -> bool {
    let has_odd_run = |inner: &[u8]| inner.split(|&byte| byte != b'"').any(|run| run.len() % 2 == 1);
    between_quotes(cell).is_none_or(has_odd_run)
}

/// What stands in `="5400"`, which portals write so that a spreadsheet keeps an ID's digits.
pub fn unguarded(value: &[u8]) -> Option<&[u8]> {
    value.strip_prefix(b"=\"")?.strip_suffix(b"\"").filter(|inner| !inner.contains(&b'"'))
}

/// A cell without its quotes, guard and padding.
pub fn content(cell: &[u8]) -> &[u8] {
    let inner = match between_quotes(cell) {
        Some(inner) => inner.strip_prefix(b"=\"\"").and_then(|rest| rest.strip_suffix(b"\"\"")).unwrap_or(inner),
        None => unguarded(cell.trim_ascii()).unwrap_or(cell),
    };
    let inner = inner.trim_ascii();
    if inner.is_ascii() { inner } else { str::from_utf8(inner).map_or(inner, |text| text.trim().as_bytes()) }
}

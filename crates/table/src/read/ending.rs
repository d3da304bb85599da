//! Endings that are well-formed CSV, but that would give a wrong answer.

use itertools::Itertools;

use super::rows::{Span, content};

/// Fewer cells than this have the same width by chance.
const WITNESSES_MIN: usize = 5;

/// A last line with no end is legal, but it is also what a cut leaves. Judges its last cell by those above it.
/// `is_read` says whether the table has that column, so that a cut would change the row.
pub fn looks_cut(last_column: &[&[u8]], is_read: bool) -> bool {
    let Some((last, above)) = last_column.split_last() else { return false };
    if last.is_empty() {
        let filled = above.iter().rev().take_while(|cell| !cell.is_empty()).count();
        return if is_read { filled > 0 } else { filled == above.len() && filled >= WITNESSES_MIN };
    }
    // What a program that writes fixed widths keeps constant: the places of a number, or else the whole length.
    let is_mark = |byte: &u8| matches!(byte, b'.' | b',');
    let has_places = above.iter().any(|cell| cell.iter().any(is_mark));
    let width = |cell: &[u8]| match has_places {
        true => cell.iter().rposition(is_mark).map_or(0, |at| cell.len() - at),
        false => cell.len(),
    };
    let widths = above.iter().filter(|cell| !cell.is_empty()).map(|cell| width(cell)).collect_vec();
    !last.ends_with(b"\"") && widths.len() >= WITNESSES_MIN && widths.iter().all_equal() && width(last) < widths[0]
}

/// A spreadsheet's sum starts with the word, and has gaps where nothing could be summed.
pub fn looks_like_total<'a>(mut row: impl Iterator<Item = &'a [u8]>) -> bool {
    row.next().is_some_and(is_total) && row.any(|cell| content(cell).is_empty())
}

pub fn is_total(cell: &[u8]) -> bool {
    let text = content(cell);
    let text = text.strip_suffix(b":").unwrap_or(text).trim_ascii();
    ["total", "totals", "grand total", "sum"].iter().any(|word| word.as_bytes().eq_ignore_ascii_case(text))
}

pub fn is_words(cell: &[u8]) -> bool {
    let text = content(cell);
    text.contains(&b' ') && !text[0].is_ascii_digit()
}

/// How many of the last rows have nothing but words in their first cell, where the rows above have one-word IDs.
pub fn prose_rows(text: &[u8], cells: &[Span], width: usize) -> usize {
    let has_words = |row: &[Span]| is_words(row[0].of(text));
    let is_prose = |row: &&[Span]| has_words(row) && row[1..].iter().all(|cell| content(cell.of(text)).is_empty());
    let rows = cells.chunks_exact(width).rev();
    let count = rows.clone().take_while(is_prose).count();
    if width > 1 && (1..rows.len()).contains(&count) && !rows.skip(count).any(has_words) { count } else { 0 }
}

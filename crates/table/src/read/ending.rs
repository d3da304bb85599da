//! Endings that are well-formed CSV, but that would give a wrong answer.

use itertools::Itertools;

use super::rows::{Span, content};

/// Fewer cells than this have the same width by chance.
const WITNESSES_MIN: usize = 5;

/// A last line with no end is legal, but it is also what a cut leaves. Judges its last cell by those above it.
/// `is_read` says whether the table has that column, so that a cut would change the row.
pub fn looks_cut(last_column: &[&[u8]], is_read: bool) -> bool {
    let Some((last, above)) = last_column.split_last() else { return false };
    if last.trim_ascii().is_empty() {
        let filled = above.iter().rev().take_while(|cell| !cell.trim_ascii().is_empty()).count();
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

const TOTALS: [&str; 5] = ["total", "totals", "grand total", "subtotal", "sum"];
/// These are common names of channels, so they need a gap that some other row fills.
const MEANS: [&str; 3] = ["average", "avg", "mean"];
/// These may be names too, so they show nothing by themselves.
const OTHER_SUMMARIES: [&str; 7] = ["min", "max", "minimum", "maximum", "peak", "count", "median"];
const SUMMARIES_MAX: usize = 12;

/// A spreadsheet's summaries end it. Each begins with its word, and has gaps where nothing could be summed. Gives the
/// index of each such row that is a total, and the place of its word.
pub fn totals(text: &[u8], cells: &[Span], width: usize) -> Vec<(usize, usize)> {
    let summary = |(index, row): (usize, &[Span])| {
        let is_empty = |cell: &Span| content(cell.of(text)).is_empty();
        let place = row.iter().position(|cell| !is_empty(cell)).filter(|_| row.iter().any(is_empty))?;
        let is_among =
            |words: &[&str]| words.iter().any(|it| it.as_bytes().eq_ignore_ascii_case(label(row[place].of(text))));
        let is_filled = |column: usize| !cells[column..].iter().step_by(width).all(is_empty);
        let is_total = (is_among(&TOTALS) && place == 0)
            || ((is_among(&TOTALS) || is_among(&MEANS)) && row.iter().positions(is_empty).any(is_filled));
        [&TOTALS[..], &MEANS, &OTHER_SUMMARIES].into_iter().any(is_among).then(|| is_total.then_some((index, place)))
    };
    cells.chunks_exact(width).enumerate().rev().map_while(summary).flatten().collect()
}

/// The index of a total that summaries of any name follow. What sets them apart is a gap that they all have, and that no
/// row above them has.
pub fn total_above_summaries(text: &[u8], cells: &[Span], width: usize) -> Option<usize> {
    let (rows, is_empty) = (cells.chunks_exact(width), |cell: &Span| content(cell.of(text)).is_empty());
    let word = |row: &[Span]| row.iter().find(|cell| !is_empty(cell)).map_or(&[][..], |cell| label(cell.of(text)));
    (0..width).find_map(|column| {
        let count = rows.clone().rev().take(SUMMARIES_MAX).take_while(|row| is_empty(&row[column])).count();
        let first = rows.len() - count;
        let is_total = |row: &[Span]| TOTALS.iter().any(|it| begins_with_word(word(row), it));
        let total = first + rows.clone().skip(first).position(is_total)?;
        let is_plain_row = |row: &[Span]| !is_empty(&row[column]) && !is_total(row);
        (first > 0 && rows.clone().take(first).all(is_plain_row)).then_some(total)
    })
}

pub fn is_total(cell: &[u8]) -> bool {
    TOTALS.iter().chain(&MEANS).any(|it| begins_with_word(label(cell), it))
}

fn begins_with_word(text: &[u8], word: &str) -> bool {
    let Some((start, rest)) = text.split_at_checked(word.len()) else { return false };
    start.eq_ignore_ascii_case(word.as_bytes()) && matches!(rest, [] | [b' ' | b'(' | b':', ..])
}

pub fn label(cell: &[u8]) -> &[u8] {
    let text = content(cell);
    text.strip_suffix(b":").unwrap_or(text).trim_ascii()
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

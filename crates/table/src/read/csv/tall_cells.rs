//! Tells a note or an address of several lines from rows that two stray quotes have joined into one cell.

use itertools::Itertools;

use super::CsvFile;
use super::hidden_rows::Fit;
use crate::read::rows::{self, Span};
use crate::read::{Fault, advice, header, sieve};

impl CsvFile {
    /// Looks at every cell that spans lines, whether the table reads its column or not.
    pub(super) fn check_swallowed_rows(&self) -> Result<(), Fault> {
        let (text, width) = (&self.text.bytes, self.header.keys.len());
        if memchr::memchr(b'"', text).is_none() {
            return Ok(());
        }
        for row in self.cells.chunks_exact(width) {
            let whole = Span { start: row[0].start, end: row[width - 1].end };
            if !sieve::spans_lines(whole.of(text)) {
                continue;
            }
            let tall = row.iter().filter(|cell| sieve::spans_lines(cell.of(text))).collect_vec();
            if let Some(stray) = tall.iter().find(|cell| rows::has_stray_quote(cell.of(text))) {
                return Err(Fault::at(self.text.line_at(stray.start), advice::STRAY_QUOTE));
            }
            let inner = tall.iter().filter_map(|cell| rows::between_quotes(cell.of(text))).collect_vec();
            let is_padded = self.header.is_padded || row.iter().any(|cell| cell.of(text).starts_with(b" "));
            if self.has_rows(&self.unquoted_lines(whole), &inner, is_padded) {
                let problem = "a quoted cell takes in lines that look like rows; if its quote is part of the text, \
                               put the cell in quotes and double that one";
                return Err(Fault::at(self.text.line_at(tall[0].start), problem));
            }
        }
        Ok(())
    }

    /// Ditto marks and inches can pair up into quotes that are well-formed. `inner` is what stands between each pair.
    fn has_rows(&self, lines: &[Vec<Span>], inner: &[&[u8]], is_padded: bool) -> bool {
        let ([first, middle @ .., last], text) = (lines, &self.text.bytes) else { return false };
        let is_border = |byte: Option<&u8>| byte.is_some_and(|it| [self.header.delimiter, b'\n', b'\r'].contains(it));
        let opens_alone = inner.iter().any(|it| is_border(it.iter().find(|&&byte| byte != b' ')));
        let closes_alone = inner.iter().any(|it| is_border(it.iter().rfind(|&&byte| byte != b' ')));
        let closes_as_inch = inner.iter().any(|it| it.last().is_some_and(u8::is_ascii_digit));
        // Prose has a space after its commas.
        let is_prose = |line: &[Span]| !is_padded && line.get(1).is_some_and(|cell| cell.of(text).starts_with(b" "));
        let fit = |line: &Vec<Span>| if is_prose(line) { Fit::No } else { self.fit(line) };
        let (middle, last_fit) = (middle.iter().map(fit).collect_vec(), fit(last));
        if middle.contains(&Fit::Typed) {
            return true;
        }
        let are_dittos = opens_alone && closes_alone && inner.iter().any(|it| !it.trim_ascii().is_empty());
        let are_mostly_rows = middle.iter().filter(|&&it| it != Fit::No).count() * 2 > middle.len();
        // With one column, any line is a row of text.
        let are_rows_of_text = last.len() > 1 && last_fit == Fit::TextAlone && (closes_as_inch || are_mostly_rows);
        self.has_row_width(first)
            && self.has_row_width(last)
            && (last_fit == Fit::Typed || are_dittos || are_rows_of_text)
    }

    /// The cells that each line of `whole` has by itself, unless it is blank. A quote that it leaves open is an
    /// ordinary character.
    fn unquoted_lines(&self, whole: Span) -> Vec<Vec<Span>> {
        let (text, delimiter) = (&self.text.bytes, self.header.delimiter);
        let lines = header::line_starts(whole.of(text)).map(move |start| {
            let start = whole.start as usize + start;
            let end = memchr::memchr2(b'\n', b'\r', &text[start..]).map_or(text.len(), |length| start + length);
            header::row_at(&text[..text.len().min(end + 1)], start, delimiter).unwrap_or_else(|| {
                let ends = memchr::memchr_iter(delimiter, &text[start..end]).map(|at| start + at).chain([end]);
                let mut next = start;
                ends.map(|end| Span { start: std::mem::replace(&mut next, end + 1) as u32, end: end as u32 }).collect()
            })
        });
        lines.filter(|line| line.iter().any(|cell| !cell.of(text).trim_ascii().is_empty())).collect()
    }
}

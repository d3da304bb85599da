//! Refuses a file in which a row would be skipped: as a title, as part of a footer, or inside another row's quotes.

use arrow::datatypes::DataType;
use itertools::Itertools;

use super::CsvFile;
use crate::read::number::Numbers;
use crate::read::origin::Origin;
use crate::read::rows::{self, Span};
use crate::read::{Fault, advice, ending, header, sieve};

/// How a line's cells suit the table's columns that are not text.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fit {
    No,
    /// They are empty, or the table has none.
    TextAlone,
    Typed,
}

impl CsvFile {
    /// Lines above the header are skipped, so none of them may be a row. Nor may a header whose names are ignored.
    pub(super) fn note_titles(&mut self) -> Result<(), Fault> {
        let (text, header) = (&self.text.bytes, &self.header);
        let titles = &text[..header.span.start as usize];
        for start in header::line_starts(titles) {
            let Some(row) = header::row_at(titles, start, header.delimiter) else { continue };
            let (line, first_cell) = (&text[start..row[row.len() - 1].end as usize], row[0].of(text));
            if sieve::begins_with_any(line, &self.options.comments) {
                continue;
            }
            if header.keys[0].is_empty() && first_cell.starts_with(b"#") && self.fit(&row) != Fit::Typed {
                self.sieve.add_annotation(first_cell);
            } else if self.may_be_row(&row) {
                let problem = "a row of data stands above the header; if it is a title, declare comment";
                return Err(Fault::at(self.text.line_at(start as u32), problem));
            } else if row.len() != header.keys.len() || self.convert(&row).is_err() {
                self.sieve.add_title(line);
            } else if row.iter().any(|cell| !rows::content(cell.of(text)).is_empty()) {
                self.sieve.add_padded_title(line);
            }
        }
        let names = header::row_at(text, header.span.start as usize, header.delimiter).unwrap_or_default();
        if header.headless.is_some() && self.fit(&names) == Fit::Typed {
            let problem = "it is a row of data, not a header to ignore; declare header = 'none'";
            return Err(Fault::at(self.text.line_at(header.span.start), problem));
        }
        Ok(())
    }

    pub(super) fn check_footer(&mut self) -> Result<(), Fault> {
        let cells = std::mem::take(&mut self.sieve.footer_cells);
        match cells.chunks_exact(self.header.keys.len()).find(|row| self.may_be_row(row)) {
            Some(row) => Err(Fault::at(self.text.line_at(row[0].start), "a row of data stands below the footer")),
            None => Ok(()),
        }
    }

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
            let tall = row.iter().positions(|cell| sieve::spans_lines(cell.of(text))).collect_vec();
            if let Some(&stray) = tall.iter().find(|&&position| rows::has_stray_quote(row[position].of(text))) {
                return Err(Fault::at(self.text.line_at(row[stray].start), advice::STRAY_QUOTE));
            }
            // Ditto marks and inches can pair up into quotes that are well-formed.
            let fits = self.unquoted_lines(whole).map(|line| self.fit(&line)).collect_vec();
            let is_read = |position| self.header.origins.iter().any(|it| it.positions().contains(position));
            // The last line of any such cell ends like a row, so by itself that shows nothing.
            let below = &fits[1..fits.len() - usize::from(fits[0] == Fit::No)];
            if below.contains(&Fit::Typed) || !(fits.contains(&Fit::No) || tall.iter().any(is_read)) {
                let problem = "a quoted cell takes in lines that look like rows; if its quote is part of the text, \
                               put the cell in quotes and double that one";
                return Err(Fault::at(self.text.line_at(row[tall[0]].start), problem));
            }
        }
        Ok(())
    }

    /// The cells that each line of `whole` has by itself. A quote that it leaves open is an ordinary character.
    fn unquoted_lines(&self, whole: Span) -> impl Iterator<Item = Vec<Span>> {
        let (text, delimiter) = (&self.text.bytes, self.header.delimiter);
        header::line_starts(whole.of(text)).map(move |start| {
            let start = whole.start as usize + start;
            let end = memchr::memchr2(b'\n', b'\r', &text[start..]).map_or(text.len(), |length| start + length);
            header::row_at(&text[..text.len().min(end + 1)], start, delimiter).unwrap_or_else(|| {
                let ends = memchr::memchr_iter(delimiter, &text[start..end]).map(|at| start + at).chain([end]);
                let mut next = start;
                ends.map(|end| Span { start: std::mem::replace(&mut next, end + 1) as u32, end: end as u32 }).collect()
            })
        })
    }

    /// Whether a line fits the table, and does not read as a title.
    pub(super) fn may_be_row(&self, row: &[Span]) -> bool {
        let cells = row.iter().map(|cell| cell.of(&self.text.bytes));
        match self.fit(row) {
            Fit::No => false,
            Fit::Typed => true,
            Fit::TextAlone if row.len() == self.header.keys.len() && self.convert(row).is_err() => false,
            Fit::TextAlone => {
                cells.clone().all(|cell| !rows::content(cell).is_empty()) || !ending::looks_like_title(cells)
            }
        }
    }

    fn fit(&self, row: &[Span]) -> Fit {
        let width = self.header.keys.len();
        let is_empty = |cell: &Span| rows::content(cell.of(&self.text.bytes)).is_empty();
        let named = self.header.keys.iter().rposition(|key| !key.is_empty()).map_or(0, |last| last + 1);
        if row.len() < named.max(1) || !row.iter().skip(width).all(is_empty) {
            return Fit::No;
        }
        let row = row.iter().copied().chain(std::iter::repeat(Span::default())).take(width).collect_vec();
        let under = |numbers| {
            let types = self.assembler.columns().map(|(field, _)| field.data_type());
            let columns = self.columns(&row, numbers).zip(types).zip(&self.header.origins);
            let typed =
                columns.filter(|((_, kind), origin)| **kind != DataType::Utf8 && !matches!(origin, Origin::Folder(_)));
            let values: Result<Vec<_>, _> =
                typed.map(|((column, _), _)| column.map(|it| it.array.is_valid(0))).collect();
            values.map_or(Fit::No, |values| if values.contains(&true) { Fit::Typed } else { Fit::TextAlone })
        };
        let declared = under(Numbers::new(&self.options));
        if self.options.decimal_mark.is_none() { declared.max(under(Numbers::WITH_COMMA)) } else { declared }
    }
}

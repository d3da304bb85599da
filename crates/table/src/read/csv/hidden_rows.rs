//! Refuses a file in which a row would be skipped as a title or as part of a footer.
//! No rule can tell every title from a row, so the sender is told of each that has a row's cells.

use arrow::datatypes::DataType;
use itertools::Itertools;

use super::CsvFile;
use crate::limits::FOOTER_LINES_MAX;
use crate::read::number::Numbers;
use crate::read::origin::Origin;
use crate::read::rows::{self, Span};
use crate::read::titles::{Line, Neighbours};
use crate::read::{Fault, advice, ending, header, sieve};
use crate::{excerpt, literal};

/// The lines by which a title, a footer or a file's layout is judged.
pub const NEIGHBOURS_MAX: usize = 100;

/// How a line's cells suit the table's columns that are not text.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fit {
    No,
    /// They are empty, or the table has none.
    TextAlone,
    Typed,
}

impl CsvFile {
    pub(super) fn note_neighbours(&mut self, has_header: bool) {
        let (text, Span { start, end }) = (&self.text.bytes, self.header.span);
        if start == 0 && self.options.footers.is_empty() {
            return;
        }
        let delimiter = self.header.delimiter;
        let rows_in = |from: usize, to: usize| {
            let starts = header::line_starts(&text[from..to]).map(move |start| from + start);
            let starts = starts.filter(|&start| !sieve::begins_with_any(&text[start..], &self.options.comments));
            starts.take(NEIGHBOURS_MAX).filter_map(move |start| header::row_at(&text[..to], start, delimiter))
        };
        let above =
            rows_in(0, start as usize).filter(|row| self.fit(row) != Fit::No).map(|row| self.line(&row)).collect_vec();
        let whole = |row: &[Span]| Span { start: row[0].start, end: row[row.len() - 1].end }.of(text);
        let mut below = Vec::new();
        for row in rows_in(if has_header { end } else { start } as usize, text.len()) {
            let is_header = has_header && whole(&row) == self.header.span.of(text);
            if is_header || sieve::begins_with_any(whole(&row), &self.options.footers) {
                // It may be the next part's title.
                below.pop_if(|last: &mut Vec<Span>| {
                    is_header && self.fit(last) == Fit::TextAlone && has_one_cell(text, last)
                });
                break;
            }
            below.push(row);
        }
        let is_filled = |row: &Vec<Span>| row.iter().any(|cell| !rows::content(cell.of(text)).is_empty());
        let rows = below.into_iter().filter(|row| self.has_row_width(row) && is_filled(row)).map(|row| self.line(&row));
        // The titles come again in a joined file.
        let rows = rows.filter(|row| !above.contains(row)).collect();
        let header = self.line(&header::row_at(text, start as usize, delimiter).unwrap_or_default());
        let titles = &text[..start as usize];
        let is_blank = |line: &[u8]| line.iter().all(|&byte| byte.is_ascii_whitespace() || byte == delimiter);
        let has_gap = header::line_starts(titles).last().is_some_and(|last| is_blank(&titles[last..]));
        self.neighbours = Neighbours { above, rows, header, has_gap };
    }

    fn line(&self, row: &[Span]) -> Line {
        Line::new(row.iter().map(|cell| cell.of(&self.text.bytes)), self.named_width())
    }

    /// Lines above the header are skipped, so none of them may be a row. Nor may a header whose names are ignored.
    pub(super) fn note_titles(&mut self) -> Result<(), Fault> {
        let (text, header) = (&self.text.bytes, &self.header);
        let (titles, mut doubtful) = (&text[..header.span.start as usize], Vec::new());
        let mut skipped = Vec::new();
        for start in header::line_starts(titles) {
            let Some(row) = header::row_at(titles, start, header.delimiter) else { continue };
            let (line, first_cell) = (&text[start..row[row.len() - 1].end as usize], row[0].of(text));
            if sieve::begins_with_any(line, &self.options.comments) {
                continue;
            }
            if self.sieve.gives_default(text, header, &row) {
                return Err(Fault::at(self.text.line_at(start as u32), advice::DEFAULT));
            }
            if header.keys[0].is_empty() && first_cell.starts_with(b"#") && self.fit(&row) != Fit::Typed {
                self.sieve.add_annotation(first_cell);
                continue;
            }
            if self.may_be_row(&row) {
                let problem = "a row of data stands above the header; if it is a title, declare comment";
                return Err(Fault::at(self.text.line_at(start as u32), problem));
            }
            skipped.push(start);
            let is_filled = row.iter().any(|cell| !rows::content(cell.of(text)).is_empty());
            if row.len() != header.keys.len() || self.convert(&row).is_err() {
                self.sieve.add_title(line);
            } else if is_filled {
                self.sieve.add_padded_title(line);
            }
            if is_filled && self.has_row_width(&row) && !line.starts_with(b"sep=") {
                doubtful.push(format!("{}, {}", self.text.line_at(start as u32), excerpt(line)));
            }
        }
        self.check_skipped_lines(&skipped, "above the header")?;
        self.doubtful_titles = advice::skipped_titles(&doubtful);
        let names = header::row_at(text, header.span.start as usize, header.delimiter).unwrap_or_default();
        if header.headless.is_some() && self.fit(&names) == Fit::Typed {
            let problem = "it is a row of data, not a header to ignore; declare header = 'none'";
            return Err(Fault::at(self.text.line_at(header.span.start), problem));
        }
        Ok(())
    }

    pub(super) fn check_footer(&mut self) -> Result<(), Fault> {
        let footers = std::mem::take(&mut self.sieve.below_footers);
        footers.iter().try_for_each(|starts| self.check_skipped_lines(starts, "below the footer"))?;
        for row in std::mem::take(&mut self.sieve.footer_rows) {
            let is_declared = sieve::begins_with_any(&self.text.bytes[row[0].start as usize..], &self.options.footers);
            let problem = match is_declared {
                true if self.reads_as_row(&row) => {
                    format!("a row of data begins as the footer does{}", self.skipping_advice(row[0]))
                }
                false if self.reads_as_row(&row) || self.may_be_row(&row) => {
                    "a row of data stands below the footer".into()
                }
                _ => continue,
            };
            return Err(Fault::at(self.text.line_at(row[0].start), problem));
        }
        Ok(())
    }

    /// Whether a line has its values in their places, and has a time or else every cell that is read. One that ends early needs
    /// a time and a number.
    pub(super) fn reads_as_row(&self, line: &[Span]) -> bool {
        let row = line.iter().copied().pad_using(self.header.keys.len(), |_| Span::default()).collect_vec();
        let is_filled = |position: usize| !rows::content(row[position].of(&self.text.bytes)).is_empty();
        let has_number = || self.typed_positions().any(|(position, kind)| kind.is_numeric() && is_filled(position));
        self.fit(&row) == Fit::Typed
            && match self.has_time(&row) {
                true => self.has_row_width(line) || has_number(),
                false => self.read_positions().into_iter().all(is_filled),
            }
    }

    /// How to skip the line that begins with this cell, if that would take no row of the block with it.
    pub(super) fn skipping_advice(&self, first_cell: Span) -> String {
        let (text, at) = (&self.text.bytes, first_cell.start as usize);
        let is_row =
            |start: usize| header::row_at(text, start, self.header.delimiter).is_some_and(|it| self.reads_as_row(&it));
        let rows_that_begin = |words: &String| {
            let is_alike = |start: &usize| sieve::begins_with_any(&text[*start..], std::slice::from_ref(words));
            header::line_starts(text).filter(is_alike).take(NEIGHBOURS_MAX).filter(|&it| is_row(it)).take(2).count()
        };
        let Some(words) = advice::first_words(first_cell.of(text)) else { return String::new() };
        let below = header::line_starts(&text[at..]).skip(1).take(FOOTER_LINES_MAX).collect_vec();
        let is_at_end = below.len() < FOOTER_LINES_MAX && !below.iter().any(|it| is_row(at + it));
        // With its delimiter, it is the start of no longer name.
        let whole_cell = String::from_utf8_lossy(&text[at..=first_cell.end as usize]).into_owned();
        match rows_that_begin(&words) {
            0 if words == "#" => "; if this line is a comment, declare comment = '#'".into(),
            0 if is_at_end => format!("; if this line begins a footer, declare footer = {}", literal(&words)),
            1 if is_row(at) && ending::is_total(first_cell.of(text)) && self.header.delimiter.is_ascii_graphic() => {
                format!("; if no line that begins so is ever a row, declare comment = {}", literal(&whole_cell))
            }
            _ => String::new(),
        }
    }

    /// Whether a line fits the table, and does not read as a title.
    pub(super) fn may_be_row(&self, row: &[Span]) -> bool {
        match self.fit(row) {
            Fit::No => false,
            Fit::Typed => true,
            Fit::TextAlone if row.len() == self.header.keys.len() && self.convert(row).is_err() => false,
            Fit::TextAlone => !self.neighbours.is_title(&self.line(row)),
        }
    }

    /// Without the padding at the header's end.
    fn named_width(&self) -> usize {
        self.header.keys.iter().rposition(|key| !key.is_empty()).map_or(1, |last| last + 1)
    }

    pub(super) fn has_row_width(&self, row: &[Span]) -> bool {
        let is_empty = |cell: &Span| rows::content(cell.of(&self.text.bytes)).is_empty();
        row.len() >= self.named_width() && row.iter().skip(self.header.keys.len()).all(is_empty)
    }

    pub(super) fn fit(&self, row: &[Span]) -> Fit {
        if !self.has_row_width(row) {
            return Fit::No;
        }
        let width = self.header.keys.len();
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

fn has_one_cell(text: &[u8], row: &[Span]) -> bool {
    row.len() > 1 && row[1..].iter().all(|cell| rows::content(cell.of(text)).is_empty())
}

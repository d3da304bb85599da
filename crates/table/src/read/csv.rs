//! Reads CSV a block at a time: first all the block's cells are found, then each column is converted in one loop.

use std::io::Read;
use std::ops::ControlFlow;

use arrow::array::RecordBatch;
use arrow::datatypes::DataType;
use itertools::Itertools;

use super::assemble::{self, Assembler, BadValue};
use super::blocks::Text;
use super::column::{Cells, Column, Converted, Quoting};
use super::header::{self, Header};
use super::number::{self, Numbers};
use super::origin::Origin;
use super::rows::{self, Span};
use super::sieve::{self, Misfit, Sieve};
use super::{Fault, advice, ending};
use crate::limits::FOOTER_LINES_MAX;
use crate::options::{Headless, Options};
use crate::{Table, excerpt};

pub struct CsvFile {
    text: Text,
    /// The table's, and the decimal mark once the file has shown it.
    options: Options,
    header: Header,
    sieve: Sieve,
    assembler: Assembler,
    cells: Vec<Span>,
}

impl CsvFile {
    pub fn open(table: &Table, source: Box<dyn Read + Send>, name: &str) -> Result<Self, Fault> {
        let mut text = Text::new(source);
        let header = loop {
            text.read_block()?;
            if let Some(header) = header::find(table, text.ready(), text.is_all_read, name)? {
                break header;
            }
        };
        let Span { start, end } = header.span;
        if matches!(text.bytes[end as usize..], [b'\r', next, ..] if next != b'\n' && next != b'\r') {
            text.line_end = b'\r';
        }
        let has_header = header.headless != Some(Headless::Absent);
        let sieve = Sieve::new(&table.options, if has_header { header.span.of(&text.bytes) } else { &[] });
        let (options, assembler) = (table.options.clone(), Assembler::new(table));
        let mut file = Self { text, options, header, sieve, assembler, cells: Vec::new() };
        if has_header {
            file.note_titles()?;
        }
        file.text.discard(if has_header { end } else { start } as usize);
        Ok(file)
    }

    /// Lines above the header are skipped, so none of them may be a row. Nor may a header whose names are ignored.
    fn note_titles(&mut self) -> Result<(), Fault> {
        let (text, header) = (&self.text.bytes, &self.header);
        let titles = &text[..header.span.start as usize];
        for start in header::line_starts(titles) {
            let Some(row) = header::row_at(titles, start, header.delimiter) else { continue };
            let (line, first_cell) = (&text[start..row[row.len() - 1].end as usize], row[0].of(text));
            if sieve::begins_with_any(line, &self.options.comments) {
                continue;
            }
            if self.is_data(&row) {
                return Err(Fault::at(self.text.line_at(start as u32), "a row of data stands above the header"));
            }
            if header.keys[0].is_empty() && first_cell.starts_with(b"#") {
                self.sieve.add_annotation(first_cell);
            } else if row.len() != header.keys.len() || self.convert(&row).is_err() {
                self.sieve.add_title(line);
            }
        }
        let names = header::row_at(text, header.span.start as usize, header.delimiter).unwrap_or_default();
        if header.headless.is_some() && self.is_data(&names) {
            let problem = "it is a row of data, not a header to ignore; declare header = 'none'";
            return Err(Fault::at(self.text.line_at(header.span.start), problem));
        }
        Ok(())
    }

    /// Whether a line fits the table, and has more than text.
    fn is_data(&self, row: &[Span]) -> bool {
        let is_typed = |(Converted { array, .. }, origin): (&Converted, &Origin)| {
            array.is_valid(0) && *array.data_type() != DataType::Utf8 && !matches!(origin, Origin::Folder(_))
        };
        row.len() == self.header.keys.len()
            && self.convert(row).is_ok_and(|columns| columns.iter().zip(&self.header.origins).any(is_typed))
    }

    pub fn next_batch(&mut self) -> Result<Option<RecordBatch>, Fault> {
        loop {
            let (used, misfit) = self.find_rows();
            if self.options.decimal_mark.is_none() && !self.cells.is_empty() {
                self.options.decimal_mark = self.decimal_mark_shown();
            }
            if self.text.is_all_read && used == self.text.bytes.len() {
                self.check_ending()?;
            }
            let batch = self.convert(&self.cells).and_then(|columns| self.assembler.assemble(columns));
            let batch = batch.map_err(|bad| self.refuse(bad))?;
            self.check_footer()?;
            if let Some(fault) = misfit {
                return Err(fault);
            }
            self.text.discard(used);
            if !self.text.is_all_read {
                self.text.read_block()?;
            } else if !self.text.bytes.is_empty() {
                return Err(Fault::at(self.text.line_at(0), "a quote is never closed; the file may be cut short"));
            } else if batch.num_rows() == 0 {
                return self.assembler.finish().map(|()| None);
            }
            if batch.num_rows() > 0 {
                return Ok(Some(batch));
            }
        }
    }

    /// Fills `cells` with whole rows, up to the first line that does not fit. Returns the bytes that they took.
    fn find_rows(&mut self) -> (usize, Option<Fault>) {
        let (text, header) = (self.text.ready(), &self.header);
        let mut stop = None;
        self.cells.clear();
        // The last block may have ended between the two bytes of a line end.
        let start = usize::from(text.starts_with(b"\n"));
        let plain = self.sieve.plain_rows(header.delimiter);
        let start = plain.map_or(start, |plain| plain.scan(text, start, &mut self.cells));
        let used = rows::scan(text, start, header.delimiter, &mut self.cells, |cells, first| {
            let Err(misfit) = self.sieve.sift(text, header, cells, first) else { return ControlFlow::Continue(()) };
            stop = Some((misfit, cells[first], cells.len() - first));
            cells.truncate(first);
            ControlFlow::Break(())
        });
        let fault = stop.map(|(misfit, first_cell, count)| {
            let width = header.keys.len();
            let cause = match header.keys.get(count) {
                None if count == width => "the rows above have another number".into(),
                Some(key) => format!("it ends before column {}, so it may be cut short", excerpt(key.as_bytes())),
                None => format!("a value with {} in it needs quotes", advice::delimiter_name(header.delimiter)),
            };
            let model = if header.headless == Some(Headless::Absent) { "table" } else { "header" };
            let problem = match misfit {
                Misfit::Width => format!(
                    "the {model} has {width} cells and this row {count}: {cause}{}",
                    self.skipping_advice(first_cell)
                ),
                Misfit::LongFooter => format!("the footer is over the limit of {FOOTER_LINES_MAX} lines"),
            };
            Fault::at(self.text.line_at(first_cell.start), problem)
        });
        (used, fault)
    }

    fn column<'a>(&'a self, spans: &'a [Span], position: usize) -> Cells<'a> {
        let quoting = if self.header.is_padded { Quoting::PaddedCsv } else { Quoting::Csv };
        Cells { text: &self.text.bytes, spans, position, width: self.header.keys.len(), quoting }
    }

    /// The first block that has marks in its numbers settles the decimal mark for the file.
    fn decimal_mark_shown(&self) -> Option<char> {
        if self.options.thousands_mark.is_some() {
            return Some('.');
        }
        let columns = self.assembler.columns().map(|(field, _)| field.data_type()).zip(&self.header.origins);
        let fractional = columns.filter(|(data_type, _)| data_type.is_numeric() && !data_type.is_integer());
        let cells =
            fractional.flat_map(|(_, origin)| origin.positions()).flat_map(|at| self.column(&self.cells, at).iter());
        // A marker such as -999.9 may have a point among readings with commas.
        let is_marker = |cell: &[u8]| self.options.nulls.iter().any(|it| it.as_bytes() == cell && it.contains('.'));
        number::decimal_mark_shown(cells.filter(|cell| !is_marker(cell)))
    }

    fn check_ending(&self) -> Result<(), Fault> {
        const CUT: &str =
            "the file stops in the middle of a line, so it looks cut short; if it is whole, end that line";
        let (text, width) = (&self.text, self.header.keys.len());
        let last_row = &self.cells[self.cells.len().saturating_sub(width)..];
        let stops_in_row = last_row.last().is_some_and(|span| span.end as usize + 1 == text.bytes.len());
        let is_read = self.header.origins.iter().any(|origin| origin.positions().contains(&(width - 1)));
        let looks_cut = || ending::looks_cut(&self.column(&self.cells, width - 1).iter().collect_vec(), is_read);
        let last_line = || text.line_at(text.bytes.len() as u32 - 1);
        if text.is_end_added && self.options.requires_line_end {
            return Err(Fault::at(last_line(), CUT));
        }
        if text.is_end_added && stops_in_row && !self.options.trusts_last_line && looks_cut() {
            let cures = format!(", or declare trust_last_line = true{}", self.footer_advice(last_row));
            return Err(Fault::at(last_line(), format!("{CUT}{cures}")));
        }
        let first_column = self.column(&self.cells, 0).iter();
        if ending::looks_like_total(last_row.iter().map(|span| span.of(&text.bytes)), first_column) {
            let problem = "the last row looks like a total, which would be counted twice";
            let cure = advice::skipping(last_row[0].of(&text.bytes));
            return Err(Fault::at(text.line_at(last_row[0].start), format!("{problem}{cure}")));
        }
        let prose = &self.cells[self.cells.len() - width * ending::prose_rows(&text.bytes, &self.cells, width)..];
        if let Some(first_cell) = prose.first().filter(|cell| self.follows_blank_line(**cell)) {
            let problem = "it stands apart and has only words, which would be counted as a row";
            let cure = advice::skipping(first_cell.of(&text.bytes));
            return Err(Fault::at(text.line_at(first_cell.start), format!("{problem}{cure}")));
        }
        Ok(())
    }

    fn check_footer(&mut self) -> Result<(), Fault> {
        let cells = std::mem::take(&mut self.sieve.footer_cells);
        match cells.chunks_exact(self.header.keys.len()).find(|row| self.is_data(row)) {
            Some(row) => Err(Fault::at(self.text.line_at(row[0].start), "a row of data stands below the footer")),
            None => Ok(()),
        }
    }

    fn convert(&self, spans: &[Span]) -> Result<Vec<Converted>, BadValue> {
        let (options, numbers) = (&self.options, Numbers::new(&self.options));
        let columns = self.assembler.columns().zip(&self.header.origins).map(|((field, markers), origin)| {
            let column = |position| Column { cells: self.column(spans, position), field, options, numbers, markers };
            match origin {
                Origin::Column(position) => column(*position).convert(),
                Origin::DateAndTime(date, time) => column(*date).convert_with_times(self.column(spans, *time)),
                Origin::Folder(value) => {
                    assemble::constant(value, spans.len() / self.header.keys.len(), field, markers, options)
                }
            }
        });
        assemble::all_or_first_bad(columns)
    }

    fn refuse(&self, BadValue { column, cell }: BadValue) -> Fault {
        let (text, width) = (&self.text.bytes, self.header.keys.len());
        let row = &self.cells[cell.row * width..][..width];
        let position = self.header.origins[column].positions().first().copied();
        let has_digit = row.iter().any(|cell| cell.of(text).iter().any(u8::is_ascii_digit));
        let hint = match position {
            _ if cell.row == 0 && !has_digit && width > 2 && !row[0].of(text).starts_with(b"#") => {
                "; if this row gives units, remove it".into()
            }
            Some(0) if cell.problem.contains("is not a valid") => self.skipping_advice(row[0]),
            _ => self.footer_advice(row),
        };
        let line = self.text.line_at(row[position.unwrap_or(0)].start);
        Fault::at(format!("{line}, {}", self.assembler.column_name(column)), format!("{}{hint}", cell.problem))
    }

    /// For a line of the right width, whose first cell may be an ID.
    fn footer_advice(&self, row: &[Span]) -> String {
        let first_cell = rows::content(row[0].of(&self.text.bytes));
        let stands_out = first_cell.starts_with(b"#") || self.follows_blank_line(row[0]);
        if stands_out { self.skipping_advice(row[0]) } else { String::new() }
    }

    fn skipping_advice(&self, first_cell: Span) -> String {
        let text = &self.text.bytes;
        let lines_below = header::line_starts(&text[first_cell.start as usize..]).take(FOOTER_LINES_MAX + 1).count();
        let is_skippable = first_cell.of(text).starts_with(b"#") || lines_below <= FOOTER_LINES_MAX;
        if is_skippable { advice::skipping(first_cell.of(text)) } else { String::new() }
    }

    fn follows_blank_line(&self, first_cell: Span) -> bool {
        let mut lines = self.text.bytes[..first_cell.start as usize].rsplit(|&byte| byte == self.text.line_end);
        let (Some(above), Some(_)) = (lines.nth(1), lines.next()) else { return false };
        // A line with an odd number of quotes is the end of a cell that spans lines.
        above.iter().all(|&byte| byte.is_ascii_whitespace() || byte == b'"' || byte == self.header.delimiter)
            && above.iter().filter(|&&byte| byte == b'"').count() % 2 == 0
    }
}

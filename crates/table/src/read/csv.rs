//! Reads CSV a block at a time: first all the block's cells are found, then each column is converted in one loop.

mod ends;
mod hidden_rows;
mod other_parts;
mod row_names;
mod tall_cells;

use std::cell::LazyCell;
use std::ops::ControlFlow;

use arrow::array::RecordBatch;

use super::assemble::{self, Assembler, BadValue};
use super::bad_rows::{self, BadRows, Sifted};
use super::blocks::{BLOCK_BYTES, Text};
use super::column::{BadCell, Cells, Column, Converted, Quoting};
use super::header::{self, Header};
use super::number::{self, Numbers};
use super::origin::Origin;
use super::rows::{self, Span};
use super::sieve::{Misfit, Sieve};
use super::text::Decoded;
use super::thousands::{self, Thousands};
use super::titles::Neighbours;
use super::{Fault, advice};
use crate::limits::FOOTER_LINES_MAX;
use crate::options::{Headless, Options};
use crate::{Table, excerpt};

/// A block whose rows have all their cells has half as many. Padding and omitted columns take no text.
const BATCH_CELLS_MAX: usize = 2 * BLOCK_BYTES;

type CellSink<'a> = &'a mut dyn FnMut(&[u8]);

pub struct CsvFile {
    text: Text,
    /// The table's, and the decimal mark once the file has shown it.
    options: Options,
    pub header: Header,
    sieve: Sieve,
    pub assembler: Assembler,
    neighbours: Neighbours,
    cells: Vec<Span>,
    thousands: Thousands,
    /// The last batch has left rows of its block.
    is_block_begun: bool,
    /// What must stand above some of the file's rows for the table to read them as it does here.
    pub head: Vec<u8>,
    pub is_compressed: bool,
    /// Its rows are judged later, each by itself, so a last one that looks like a total is given too.
    pub gives_any_last_row: bool,
    /// What is wrong with the last row so far, should its part end with it.
    odd_ending: Option<ends::OddEnding>,
    /// The last line, if it has no end, and a cut there would have changed a value. It is known once all is read.
    pub open_last_line: Option<String>,
    /// What to tell the sender, if lines above the header were skipped that have the cells of a row.
    pub doubtful_titles: Option<String>,
}

struct FoundRows {
    /// The bytes that they took.
    used: usize,
    /// The block has further rows, for the next batch.
    is_full: bool,
    misfit: Option<Fault>,
}

impl CsvFile {
    pub fn open(table: &Table, source: Decoded, name: &str) -> Result<Self, Fault> {
        let Decoded { text, encoding, is_compressed } = source;
        let mut text = Text::new(text);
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
        let (options, assembler) = (Options { encoding, ..table.options.clone() }, Assembler::new(table));
        let names = if has_header { [header.span.of(&text.bytes), b"\n"].concat() } else { Vec::new() };
        let head = bad_rows::head(table, names);
        let (neighbours, cells, thousands, odd_ending, open_last_line, doubtful_titles) = Default::default();
        let mut file = Self {
            text,
            options,
            header,
            sieve,
            assembler,
            neighbours,
            cells,
            thousands,
            is_block_begun: false,
            head,
            is_compressed,
            gives_any_last_row: false,
            odd_ending,
            open_last_line,
            doubtful_titles,
        };
        file.note_neighbours(has_header);
        if has_header {
            file.note_titles()?;
        }
        file.text.discard(if has_header { end } else { start } as usize)?;
        Ok(file)
    }

    /// Before the first batch: the first cell of this column that is not empty, among the rows at hand.
    pub fn first_cell(&self, position: usize) -> Option<&[u8]> {
        let text = &self.text.bytes;
        let rows = header::line_starts(text).filter_map(|start| header::row_at(text, start, self.header.delimiter));
        rows.filter_map(|row| Some(row.get(position)?.of(text))).find(|cell| !cell.is_empty())
    }

    /// Likewise: whether a column without a name has values, but for the first.
    pub fn has_unnamed_values(&self) -> bool {
        self.header.keys.iter().enumerate().skip(1).any(|(at, key)| key.is_empty() && self.first_cell(at).is_some())
    }

    pub fn next_batch(&mut self, bad_rows: Option<&mut BadRows>) -> Result<Option<RecordBatch>, Fault> {
        self.next_batch_showing(bad_rows, None)
    }

    /// `see` is given each cell of each row, good or bad, as the file has it.
    pub fn next_batch_showing(
        &mut self,
        mut bad_rows: Option<&mut BadRows>,
        mut see: Option<CellSink>,
    ) -> Result<Option<RecordBatch>, Fault> {
        loop {
            let has_had_rows = self.sieve.row_width().is_some();
            let FoundRows { used, is_full, misfit } = self.find_rows();
            if !has_had_rows && !self.cells.is_empty() {
                self.check_row_names()?;
            }
            if self.options.decimal_mark.is_none() && !self.cells.is_empty() {
                self.options.decimal_mark = self.decimal_mark_shown(&self.cells);
                if is_full && !self.is_block_begun {
                    self.note_marks_after(used);
                }
            }
            self.is_block_begun = is_full;
            self.check_swallowed_rows()?;
            if self.may_convert_a_header() {
                self.check_later_headers()?;
            }
            self.check_ends(self.text.is_all_read && used == self.text.bytes.len())?;
            self.check_thousands().map_err(|bad| self.refuse(&bad))?;
            let batch = self.assemble(bad_rows.as_deref_mut())?;
            self.check_footer()?;
            if let Some(fault) = misfit {
                return Err(fault);
            }
            if let Some(see) = &mut see {
                self.cells.iter().for_each(|cell| see(cell.of(&self.text.bytes)));
            }
            self.text.discard(used)?;
            if is_full {
                return Ok(Some(batch));
            } else if !self.text.is_all_read {
                self.text.read_block()?;
            } else if !self.text.bytes.is_empty() {
                return Err(Fault::at(self.text.line_at(0), "a quote is never closed; the file may be cut short"));
            } else if batch.num_rows() == 0 {
                return self.assembler.finish().map(|()| None);
            }
            if !self.cells.is_empty() {
                return Ok(Some(batch));
            }
        }
    }

    fn check_thousands(&mut self) -> Result<(), BadValue> {
        let (text, width) = (&self.text.bytes, self.header.keys.len());
        let spans = if text.contains(&b'.') { &self.cells[..] } else { &[] };
        let has_zeros = LazyCell::new(|| memchr::memmem::find(text, b".000").is_some());
        let cells_of = |column: usize| match self.header.origins[column] {
            Origin::Column(position) if *has_zeros => {
                Some(Cells { text, spans, position, width, quoting: Quoting::Csv }.iter())
            }
            _ => None,
        };
        self.thousands.check(&self.assembler, &self.options, spans.iter().map(|cell| cell.of(text)), cells_of)
    }

    fn assemble(&mut self, bad_rows: Option<&mut BadRows>) -> Result<RecordBatch, Fault> {
        let Some(bad_rows) = bad_rows else {
            let batch = self.convert(&self.cells).and_then(|it| self.assembler.assemble(it));
            return batch.or_else(|bad| self.check_later_headers().and(Err(self.refuse(&bad))));
        };
        let width = self.header.keys.len();
        let sifted = Sifted::of_cells(&self.assembler, &self.cells, width, |spans| self.convert(spans));
        let sifted = sifted.map_err(|bad| self.refuse(&bad))?;
        for bad in &sifted.bad {
            self.check_bad_row(&self.cells[bad.cell.row * width..][..width])?;
            bad_rows.add(self.line_of(bad.cell.row), || self.refuse(bad));
        }
        let (batch, place) = sifted.assemble(&mut self.assembler).map_err(|bad| self.refuse(&bad))?;
        bad_rows.note_strays(&batch, |row| self.line_of(place(row)));
        Ok(batch)
    }

    /// A row of the block, as the file has it.
    fn line_of(&self, row: usize) -> &[u8] {
        let width = self.header.keys.len();
        Span { start: self.cells[row * width].start, end: self.cells[(row + 1) * width - 1].end }.of(&self.text.bytes)
    }

    /// Fills `cells` with whole rows, up to the first line that does not fit.
    fn find_rows(&mut self) -> FoundRows {
        let (text, header) = (self.text.ready(), &self.header);
        let (mut stop, mut is_full) = (None, false);
        let cells_max = BATCH_CELLS_MAX / header.keys.len().max(header.origins.len()) * header.keys.len();
        let cells_max = cells_max.max(header.keys.len());
        self.cells.clear();
        // The last block may have ended between the two bytes of a line end.
        let start = usize::from(text.starts_with(b"\n"));
        let plain = self.sieve.plain_rows(header.delimiter);
        let start = plain.map_or(start, |plain| plain.scan(text, start, &mut self.cells));
        let start = self.cells.get(cells_max).map_or(start, |cell| cell.start as usize);
        self.cells.truncate(cells_max);
        let used = rows::scan(text, start, header.delimiter, &mut self.cells, |cells, first| {
            if first >= cells_max && !self.text.is_in_tail(cells[first].start) {
                is_full = true;
                cells.truncate(first);
                return ControlFlow::Break(());
            }
            let Err(misfit) = self.sieve.sift(&self.text.bytes, header, cells, first) else {
                return ControlFlow::Continue(());
            };
            stop = Some((misfit, cells[first], cells.len() - first));
            cells.truncate(first);
            ControlFlow::Break(())
        });
        let misfit = stop.map(|(misfit, first_cell, count)| {
            let width = header.keys.len();
            let line = header::row_at(&self.text.bytes, first_cell.start as usize, header.delimiter);
            let cure = match line.is_some_and(|it| self.reads_as_row(&it)) {
                true => "; if the file leaves out empty cells at the ends of its rows, declare short_rows = 'pad'",
                false => "",
            };
            let cause = match header.keys.get(count) {
                None if count == width => format!("the rows above have another number{cure}"),
                Some(key) => format!("it ends before column {}, so it may be cut short{cure}", excerpt(key.as_bytes())),
                None => format!("a value with {} in it needs quotes", advice::delimiter_name(header.delimiter)),
            };
            let model = if header.headless == Some(Headless::Absent) { "table" } else { "header" };
            let problem = match misfit {
                Misfit::Width => format!(
                    "the {model} has {width} cells and this row {count}: {cause}{}",
                    self.skipping_advice(first_cell)
                ),
                Misfit::LongFooter => format!("the footer is over the limit of {FOOTER_LINES_MAX} lines"),
                Misfit::Default => advice::DEFAULT.into(),
                Misfit::StrayQuote => advice::STRAY_QUOTE.into(),
            };
            Fault::at(self.text.line_at(first_cell.start), problem)
        });
        FoundRows { used, is_full, misfit }
    }

    fn column<'a>(&'a self, spans: &'a [Span], position: usize) -> Cells<'a> {
        let quoting = if self.header.is_padded { Quoting::PaddedCsv } else { Quoting::Csv };
        Cells { text: &self.text.bytes, spans, position, width: self.header.keys.len(), quoting }
    }

    /// A block's numbers are judged together, into however many batches it is cut. The rest is seen a row at a time.
    fn note_marks_after(&mut self, start: usize) {
        let (mut sieve, mut shown) = (self.sieve.clone(), self.options.decimal_mark);
        let (text, mut thousands) = (&self.text.bytes, std::mem::take(&mut self.thousands));
        rows::scan(self.text.ready(), start, self.header.delimiter, &mut Vec::new(), |row, first| {
            if shown == Some('.') || sieve.sift(text, &self.header, row, first).is_err() {
                return ControlFlow::Break(());
            }
            shown = self.decimal_mark_shown(row).or(shown);
            thousands.note_points(row.iter().map(|cell| cell.of(text)));
            row.clear();
            ControlFlow::Continue(())
        });
        (self.options.decimal_mark, self.thousands) = (shown, thousands);
    }

    /// The first block that has marks in its numbers settles the decimal mark for the file.
    fn decimal_mark_shown(&self, spans: &[Span]) -> Option<char> {
        if self.options.thousands_mark.is_some() {
            return Some('.');
        }
        let columns = self.assembler.columns().map(|(field, _)| field.data_type()).zip(&self.header.origins);
        let fractional = columns.filter(|(data_type, _)| data_type.is_numeric() && !data_type.is_integer());
        let cells = fractional.flat_map(|(data_type, origin)| {
            let cells = origin.positions().into_iter().flat_map(|at| self.column(spans, at).iter());
            cells.filter(|cell| !thousands::is_doubtful(data_type, cell))
        });
        // A marker such as -999.9 may have a point among readings with commas.
        let is_marker = |cell: &[u8]| self.options.nulls.iter().any(|it| it.as_bytes() == cell && it.contains('.'));
        number::decimal_mark_shown(cells.filter(|cell| !is_marker(cell)))
    }

    fn convert(&self, spans: &[Span]) -> Result<Vec<Converted>, BadValue> {
        assemble::all_or_first_bad(self.columns(spans, Numbers::new(&self.options)))
    }

    fn columns(&self, spans: &[Span], numbers: Numbers) -> impl Iterator<Item = Result<Converted, BadCell>> {
        let options = &self.options;
        self.assembler.columns().zip(&self.header.origins).map(move |((field, markers), origin)| {
            let column = |position| Column { cells: self.column(spans, position), field, options, numbers, markers };
            match origin {
                Origin::Column(position) => column(*position).convert(),
                Origin::DateAndTime(date, time) => column(*date).convert_with_times(self.column(spans, *time)),
                Origin::Folder(value) => {
                    assemble::constant(value, spans.len() / self.header.keys.len(), field, markers, options)
                }
            }
        })
    }

    fn refuse(&self, &BadValue { column, ref cell }: &BadValue) -> Fault {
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

    fn follows_blank_line(&self, first_cell: Span) -> bool {
        let mut lines = self.text.bytes[..first_cell.start as usize].rsplit(|&byte| byte == self.text.line_end);
        let (Some(above), Some(_)) = (lines.nth(1), lines.next()) else { return false };
        // A line with an odd number of quotes is the end of a cell that spans lines.
        above.iter().all(|&byte| byte.is_ascii_whitespace() || byte == b'"' || byte == self.header.delimiter)
            && above.iter().filter(|&&byte| byte == b'"').count() % 2 == 0
    }
}

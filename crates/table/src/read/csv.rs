//! Reads CSV a block at a time: first all the block's cells are found, then each column is converted in one loop.

use std::io::Read;
use std::ops::ControlFlow;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, SchemaRef};
use itertools::Itertools;

use super::blocks::Text;
use super::column::{self, BadCell, Cells, Quoting};
use super::ending;
use super::header::{self, Header};
use super::rows::{self, Span};
use super::{Fault, number};
use crate::options::Options;
use crate::{Table, excerpt};

pub struct CsvFile {
    text: Text,
    schema: SchemaRef,
    options: Options,
    header: Header,
    header_first_byte: u8,
    /// The cells in the first row. It differs from the header's if just one of them ends in a delimiter.
    row_width: Option<usize>,
    cells: Vec<Span>,
}

impl CsvFile {
    pub fn open(table: &Table, source: Box<dyn Read + Send>) -> Result<Self, Fault> {
        let mut text = Text::new(source);
        let header = loop {
            text.read_block()?;
            if let Some(header) = header::find(table, text.ready(), text.is_all_read)? {
                break header;
            }
        };
        let header_end = header.span.end as usize;
        if matches!(text.bytes[header_end..], [b'\r', next, ..] if next != b'\n' && next != b'\r') {
            text.line_end = b'\r';
        }
        let header_first_byte = text.bytes[header.span.start as usize];
        let (schema, options) = (table.schema(), table.options.clone());
        let mut file = Self { text, schema, options, header, header_first_byte, row_width: None, cells: Vec::new() };
        file.check_titles()?;
        file.text.discard(header_end);
        Ok(file)
    }

    /// Lines above the header are skipped, so none of them may be a row.
    fn check_titles(&mut self) -> Result<(), Fault> {
        let titles = &self.text.bytes[..self.header.span.start as usize];
        for start in header::line_starts(titles) {
            self.cells = header::row_at(titles, start, self.header.delimiter).unwrap_or_default();
            if self.cells.len() == self.header.keys.len()
                && let Ok(row) = self.convert()
                && row.columns().iter().any(|value| value.is_valid(0) && *value.data_type() != DataType::Utf8)
            {
                return Err(Fault::at(self.text.line_at(start as u32), "a row of data stands above the header"));
            }
        }
        Ok(())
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
            let batch = self.convert()?;
            if let Some(fault) = misfit {
                return Err(fault);
            }
            self.text.discard(used);
            if !self.text.is_all_read {
                self.text.read_block()?;
            } else if !self.text.bytes.is_empty() {
                return Err(Fault::at(self.text.line_at(0), "a quote is never closed; the file may be cut short"));
            } else if batch.num_rows() == 0 {
                return Ok(None);
            }
            if batch.num_rows() > 0 {
                return Ok(Some(batch));
            }
        }
    }

    /// Fills `cells` with whole rows, up to the first one of the wrong width. Returns the bytes that they took.
    fn find_rows(&mut self) -> (usize, Option<Fault>) {
        let (text, header) = (self.text.ready(), &self.header);
        let mut misfit = None;
        self.cells.clear();
        let used = rows::scan(text, header.delimiter, &mut self.cells, |cells, first| {
            let first_byte = text[cells[first].start as usize];
            let is_usual = first_byte.is_ascii_alphanumeric() && first_byte != self.header_first_byte;
            if is_usual && cells.len() - first == header.keys.len() && self.row_width == Some(header.keys.len()) {
                return ControlFlow::Continue(());
            }
            if !tidy_row(text, header, &mut self.row_width, cells, first) {
                misfit = Some((cells[first].start, cells.len() - first));
                cells.truncate(first);
                return ControlFlow::Break(());
            }
            ControlFlow::Continue(())
        });
        let fault = misfit.map(|(start, count)| {
            let width = header.keys.len();
            let cause = match header.keys.get(count) {
                None if count == width => "the rows above have another number".into(),
                Some(key) => format!("it ends before column {}, so it may be cut short", excerpt(key.as_bytes())),
                None => format!("a value with {:?} in it needs quotes", char::from(header.delimiter)),
            };
            Fault::at(self.text.line_at(start), format!("the header has {width} cells and this row {count}: {cause}"))
        });
        (used, fault)
    }

    fn column(&self, position: usize) -> Cells<'_> {
        let quoting = if self.header.is_padded { Quoting::PaddedCsv } else { Quoting::Csv };
        Cells { text: &self.text.bytes, spans: &self.cells, position, width: self.header.keys.len(), quoting }
    }

    /// The first block that has marks in its numbers settles the decimal mark for the file.
    fn decimal_mark_shown(&self) -> Option<char> {
        if self.options.thousands_mark.is_some() {
            return Some('.');
        }
        let columns = self.schema.fields().iter().zip(&self.header.positions);
        let fractional = columns.filter(|(field, _)| field.data_type().is_numeric() && !field.data_type().is_integer());
        number::decimal_mark_shown(fractional.flat_map(|(_, &position)| self.column(position).iter()))
    }

    fn check_ending(&self) -> Result<(), Fault> {
        const CUT: &str =
            "the file stops in the middle of a line, so it looks cut short; if it is whole, end that line";
        const TOTAL: &str = "the last row looks like a total, which would be counted twice; remove it";
        let (text, width) = (&self.text, self.header.keys.len());
        let last_row = &self.cells[self.cells.len().saturating_sub(width)..];
        let stops_in_row = last_row.last().is_some_and(|span| span.end as usize + 1 == text.bytes.len());
        let looks_cut = || stops_in_row && ending::looks_cut(&self.column(width - 1).iter().collect_vec());
        if text.is_end_added && (self.options.requires_line_end || looks_cut()) {
            return Err(Fault::at(text.line_at(text.bytes.len() as u32 - 1), CUT));
        }
        if ending::looks_like_total(last_row.iter().map(|span| span.of(&text.bytes)), self.column(0).iter()) {
            return Err(Fault::at(text.line_at(last_row[0].start), TOTAL));
        }
        Ok(())
    }

    fn convert(&self) -> Result<RecordBatch, Fault> {
        let (arrays, bad): (Vec<_>, Vec<_>) = (self.schema.fields().iter().zip(&self.header.positions))
            .map(|(field, &position)| {
                column::convert(self.column(position), field, &self.options).map_err(|bad| (bad, position, field))
            })
            .partition_result();
        if let Some((BadCell { row, problem }, position, field)) = bad.into_iter().min_by_key(|(bad, ..)| bad.row) {
            let cells = &self.cells[row * self.header.keys.len()..][..self.header.keys.len()];
            let line = self.text.line_at(cells[position].start);
            let has_digit = cells.iter().any(|cell| cell.of(&self.text.bytes).iter().any(u8::is_ascii_digit));
            let may_be_units = row == 0 && !has_digit && cells.len() > 2;
            let hint = if may_be_units { "; if this row gives units, remove it" } else { "" };
            return Err(Fault::at(format!("{line}, column {:?}", field.name()), format!("{problem}{hint}")));
        }
        Ok(RecordBatch::try_new(self.schema.clone(), arrays).expect("the columns were built for this schema"))
    }
}

/// Drops a blank row or a repeated header, and evens out delimiters at the line's end. Says whether the row fits.
fn tidy_row(
    text: &[u8],
    header: &Header,
    usual_width: &mut Option<usize>,
    cells: &mut Vec<Span>,
    first: usize,
) -> bool {
    let row = &cells[first..];
    let filled = row.iter().rposition(|cell| !rows::content(cell.of(text)).is_empty()).map_or(0, |last| last + 1);
    let named = header.keys.iter().rposition(|key| !key.is_empty()).map_or(0, |last| last + 1);
    let is_header = filled == named && row.iter().zip(&header.keys).all(|(cell, key)| is_name(cell.of(text), key));
    if filled == 0 || is_header {
        cells.truncate(first);
        return true;
    }
    // One row with an empty cell too many may have had its values pushed along by an unquoted delimiter.
    let usual = *usual_width.get_or_insert(row.len());
    let fits = row.len() == usual && row.len() >= named && filled <= header.keys.len();
    if fits {
        let end = row[row.len() - 1].end;
        cells.resize(first + header.keys.len(), Span { start: end, end });
    }
    fits
}

fn is_name(cell: &[u8], key: &str) -> bool {
    let content = rows::content(cell);
    // Most cells differ in their first byte or their length, which spares making their key.
    let may_be = !content.is_ascii() || content.len() >= key.len();
    let starts_alike = content
        .first()
        .is_none_or(|&byte| !byte.is_ascii() || key.as_bytes().first() == Some(&byte.to_ascii_lowercase()));
    may_be && starts_alike && header::cell_key(cell) == key
}

//! Tells a CSV file's rows from its other lines: blank ones, repeated headers and titles, comments and the footer.

use super::header::{self, Header};
use super::origin::Origin;
use super::plain_rows::PlainRows;
use super::rows::{self, Span};
use crate::limits::{FOOTER_LINES_MAX, HEADER_LINES_MAX};
use crate::options::Options;

#[derive(Clone)]
pub struct Sieve {
    /// The first bytes of lines that may be no rows.
    is_suspect: [bool; 256],
    /// A line of this many cells is a row, unless its first byte is suspect. It is 0 while every line needs a look.
    plain_width: usize,
    /// The cells in the first row. It differs from the header's if just one of them ends in a delimiter.
    row_width: Option<usize>,
    pads_short_rows: bool,
    /// Lines above the header that cannot be rows. Joined files have them again.
    titles: Vec<Vec<u8>>,
    /// Titles that could also be rows without a reading, as when a spreadsheet has padded them.
    padded_titles: Vec<Vec<u8>>,
    header_line: Vec<u8>,
    /// The first cells of InfluxDB's lines above a header, such as `#datatype`. They differ from block to block.
    annotations: Vec<Vec<u8>>,
    comments: Vec<String>,
    footers: Vec<String>,
    /// The lines of the footer so far. A repeated header ends it.
    footer_lines: usize,
    /// The cells of the footer's lines, for the caller to check and clear.
    pub footer_rows: Vec<Vec<Span>>,
    /// For each footer, where its lines begin that the table does not declare. The caller checks and clears them.
    pub below_footers: Vec<Vec<usize>>,
    /// For each repeated header, the number of cells before it. The caller checks and clears them.
    pub part_ends: Vec<usize>,
}

#[derive(Clone, Copy)]
pub enum Misfit {
    Width,
    LongFooter,
    StrayQuote,
    Default,
}

impl Sieve {
    pub fn new(options: &Options, header_line: &[u8]) -> Self {
        let mut is_suspect = std::array::from_fn(|byte| !(byte as u8).is_ascii_alphanumeric());
        let starts = options.comments.iter().chain(&options.footers).map(String::as_bytes).chain([header_line]);
        starts.filter_map(|start| start.first()).for_each(|&byte| is_suspect[usize::from(byte)] = true);
        Self {
            is_suspect,
            plain_width: 0,
            row_width: None,
            pads_short_rows: options.short_rows.is_some(),
            titles: Vec::new(),
            padded_titles: Vec::new(),
            header_line: header_line.to_vec(),
            annotations: Vec::new(),
            comments: options.comments.clone(),
            footers: options.footers.clone(),
            footer_lines: 0,
            footer_rows: Vec::new(),
            below_footers: Vec::new(),
            part_ends: Vec::new(),
        }
    }

    pub fn add_title(&mut self, line: &[u8]) {
        self.is_suspect[usize::from(line[0])] = true;
        self.titles.push(line.to_vec());
    }

    pub fn add_padded_title(&mut self, line: &[u8]) {
        self.is_suspect[usize::from(line[0])] = true;
        self.padded_titles.push(line.to_vec());
    }

    /// The cells that the file's rows have, before they are padded.
    pub fn row_width(&self) -> Option<usize> {
        self.row_width
    }

    pub fn has_padded_titles(&self) -> bool {
        !self.padded_titles.is_empty()
    }

    pub fn add_annotation(&mut self, first_cell: &[u8]) {
        self.annotations.push(first_cell.to_vec());
    }

    /// The lines that need no sifting, unless all do.
    pub fn plain_rows(&self, delimiter: u8) -> Option<PlainRows<'_>> {
        (self.plain_width > 0).then_some(PlainRows { delimiter, width: self.plain_width, is_suspect: &self.is_suspect })
    }

    /// Leaves the line whose cells start at `first` as a row of the header's width, or drops it.
    #[inline]
    pub fn sift(&mut self, text: &[u8], header: &Header, cells: &mut Vec<Span>, first: usize) -> Result<(), Misfit> {
        if cells.len() - first == self.plain_width && !self.is_suspect[usize::from(text[cells[first].start as usize])] {
            return Ok(());
        }
        let outcome = self.look_closely(text, header, cells, first);
        let is_plain = self.row_width == Some(header.keys.len()) && self.footer_lines == 0;
        self.plain_width = if is_plain { header.keys.len() } else { 0 };
        outcome
    }

    fn look_closely(
        &mut self,
        text: &[u8],
        header: &Header,
        cells: &mut Vec<Span>,
        first: usize,
    ) -> Result<(), Misfit> {
        let (row, width) = (&cells[first..], header.keys.len());
        let end = row[row.len() - 1].end;
        let line = Span { start: row[0].start, end }.of(text);
        let filled = row.iter().rposition(|cell| !rows::content(cell.of(text)).is_empty()).map_or(0, |last| last + 1);
        let named = header.keys.iter().rposition(|key| !key.is_empty()).map_or(0, |last| last + 1);
        // A row that is longer than the header has no cell to spare for the header's last delimiter.
        let filled_max = if row.len() > width { named } else { width };
        // Rows that all end in a delimiter may differ in how many they have.
        let has_padding = |cells: usize| (named + 1..=width).contains(&cells) && filled <= named;
        let has_row_width = |usual| {
            let is_like_others = row.len() == usual || (has_padding(row.len()) && has_padding(usual));
            is_like_others && row.len() >= named && filled <= filled_max
        };
        let padding = Span { start: end, end };
        if filled == named && row.iter().zip(&header.keys).all(|(cell, key)| is_name(cell.of(text), key)) {
            self.footer_lines = 0;
            self.part_ends.push(first);
        } else if self.annotations.iter().any(|it| it == row[0].of(text)) && self.gives_default(text, header, row) {
            return Err(Misfit::Default);
        } else if filled == 0
            || self.is_remark(line, row[0].of(text))
            || self.is_padded_title(line, &text[end as usize..])
        {
            // It holds no row.
        } else if self.footer_lines > 0 || begins_with_any(line, &self.footers) {
            if self.footer_lines == 0 || self.below_footers.is_empty() {
                self.below_footers.push(Vec::new());
            }
            if let Some(starts) = self.below_footers.last_mut().filter(|_| !begins_with_any(line, &self.footers)) {
                starts.push(row[0].start as usize);
            }
            self.footer_lines += 1;
            if self.footer_lines > FOOTER_LINES_MAX {
                return Err(Misfit::LongFooter);
            }
            if row.iter().map(|cell| cell.of(text)).any(|cell| spans_lines(cell) && rows::has_stray_quote(cell)) {
                return Err(Misfit::StrayQuote);
            }
            self.footer_rows.push(row.to_vec());
        } else {
            // One row with an empty cell too many may have had its values pushed along by an unquoted delimiter.
            // A lone cell is more likely a note.
            let is_padded = self.pads_short_rows && (2.min(width - 1)..width).contains(&row.len());
            if !is_padded && !has_row_width(*self.row_width.get_or_insert(row.len())) {
                return Err(Misfit::Width);
            }
            cells.resize(first + width, padding);
            return Ok(());
        }
        cells.truncate(first);
        Ok(())
    }

    /// Whether it is InfluxDB's line that says what the empty cells of a column that is read stand for. Every export
    /// names its result so.
    pub fn gives_default(&self, text: &[u8], header: &Header, row: &[Span]) -> bool {
        let mut cells = header.origins.iter().flat_map(Origin::positions).filter_map(|position| row.get(position));
        row[0].of(text) == b"#default"
            && !begins_with_any(row[0].of(text), &self.comments)
            && cells.any(|cell| !matches!(rows::content(cell.of(text)), b"" | b"_result"))
    }

    fn is_remark(&self, line: &[u8], first_cell: &[u8]) -> bool {
        let is_remark = begins_with_any(line, &self.comments)
            || self.annotations.iter().any(|annotation| annotation == first_cell)
            || self.titles.iter().any(|title| title == line);
        // A quote that a comment leaves open would take rows with it.
        is_remark && !spans_lines(line)
    }

    /// Only if the header follows it, with nothing but titles and blank lines between.
    fn is_padded_title(&self, line: &[u8], below: &[u8]) -> bool {
        let is_padded = |line: &[u8]| self.padded_titles.iter().any(|title| title == line);
        let is_skipped =
            |line: &[u8]| is_padded(line) || self.is_remark(line, line) || !line.iter().any(u8::is_ascii_alphanumeric);
        let mut lines = below.split(|byte| matches!(byte, b'\n' | b'\r')).take(2 * HEADER_LINES_MAX);
        is_padded(line) && lines.find(|line| !is_skipped(line)) == Some(&self.header_line)
    }
}

pub fn spans_lines(text: &[u8]) -> bool {
    memchr::memchr2(b'\n', b'\r', text).is_some()
}

pub fn begins_with_any(line: &[u8], starts: &[String]) -> bool {
    starts.iter().any(|start| {
        let line = &line[line.iter().take_while(|&&byte| byte == b' ').count()..];
        [line, line.strip_prefix(b"\"").unwrap_or(line)].iter().any(|line| line.starts_with(start.as_bytes()))
    })
}

pub fn is_name(cell: &[u8], key: &str) -> bool {
    let content = rows::content(cell);
    // Most cells differ in their first byte or their length, which spares making their key.
    let may_be = !content.is_ascii() || content.len() >= key.len();
    let starts_alike = content
        .first()
        .is_none_or(|&byte| !byte.is_ascii() || key.as_bytes().first() == Some(&byte.to_ascii_lowercase()));
    may_be && starts_alike && header::cell_key(cell) == key
}

//! Finds a CSV file's header and delimiter, and which of its columns are the table's.

use std::ops::ControlFlow;

use itertools::Itertools;

use super::ending::is_words;
use super::origin::{self, Origin};
use super::rows::{self, Span};
use super::{Fault, sieve};
use crate::definition::match_key;
use crate::limits::HEADER_LINES_MAX;
use crate::options::Headless;
use crate::{Table, excerpt};

pub struct Header {
    pub delimiter: u8,
    /// The match key of each of the file's columns.
    pub keys: Vec<String>,
    /// Where each of the table's columns comes from.
    pub origins: Vec<Origin>,
    /// Its names have spaces around them, so the spaces around text below are padding too.
    pub is_padded: bool,
    /// The header's line or, if there is none, the first row.
    pub span: Span,
    /// `None` if the line names the table's columns.
    pub headless: Option<Headless>,
}

/// A line, as one delimiter cuts it.
struct Line {
    number: usize,
    delimiter: u8,
    cells: Vec<Span>,
    keys: Vec<String>,
}

impl Line {
    fn span(&self) -> Span {
        Span { start: self.cells[0].start, end: self.cells[self.cells.len() - 1].end }
    }

    /// Its cells up to the last that is not empty.
    fn filled(&self) -> usize {
        self.keys.iter().rposition(|key| !key.is_empty()).map_or(0, |last| last + 1)
    }

    fn refuse(&self, problem: String) -> Fault {
        Fault::at(format!("line {}", self.number), problem)
    }

    fn into_header(self, text: &[u8], origins: Vec<Origin>, headless: Option<Headless>) -> Header {
        let names = self.cells.iter().map(|cell| cell.of(text));
        let is_padded = names.filter(|name| name.trim_ascii() != *name).count() * 2 >= self.cells.len();
        Header { delimiter: self.delimiter, span: self.span(), keys: self.keys, origins, is_padded, headless }
    }
}

pub fn cell_key(cell: &[u8]) -> String {
    match_key(&String::from_utf8_lossy(rows::content(cell)).replace("\"\"", "\""))
}

/// Gives `None` if `text`, the start of the file `name`, is too short to tell.
pub fn find(table: &Table, text: &[u8], is_all: bool, name: &str) -> Result<Option<Header>, Fault> {
    let (options, wanted) = (&table.options, origin::keys_in_order(table));
    // The order matters only to a header with one column.
    let delimiters = match options.delimiter {
        Some(delimiter) => vec![delimiter],
        None if options.decimal_mark == Some(',') => b";,\t|".to_vec(),
        None => b",;\t|".to_vec(),
    };
    let mut closest: Option<(usize, Line)> = None;
    let mut line_count = 0;
    for start in line_starts(text).take(HEADER_LINES_MAX) {
        line_count += 1;
        let cut = |&delimiter: &u8| {
            let cells = row_at(text, start, delimiter)?;
            let keys = cells.iter().map(|cell| cell_key(cell.of(text))).collect();
            Some(Line { number: line_count, delimiter, cells, keys })
        };
        let cuts = delimiters.iter().filter_map(cut).collect_vec();
        if options.header.is_some() {
            if sieve::begins_with_any(&text[start..], &options.comments) || cuts.iter().any(|it| it.filled() == 0) {
                continue;
            }
            match by_position(table, text, cuts, &wanted)? {
                Some(header) => return Ok(Some(header)),
                None => continue,
            }
        }
        for line in cuts {
            match origin::locate(table, &line.keys, name) {
                Ok(origins) => return Ok(Some(line.into_header(text, origins, None))),
                Err(mismatch) if mismatch.is_ambiguous => {
                    let cure = "to take the columns by position, declare header = 'ignored'";
                    return Err(line.refuse(format!("{}; {cure}", mismatch.problem)));
                }
                Err(_) => {}
            }
            let found = wanted.iter().filter(|key| line.keys.contains(key)).count();
            if closest.as_ref().is_none_or(|(most, _)| found > *most) {
                closest = Some((found, line));
            }
        }
    }
    if text.contains(&0) {
        return Err(Fault::whole(
            "it is not a table in CSV, gzip, zstd or Parquet (for UTF-16 with no byte-order mark, declare \
             encoding = 'utf-16le')",
        ));
    }
    if !is_all && line_count < HEADER_LINES_MAX {
        return Ok(None);
    }
    let Some((found, line)) = closest.filter(|_| !text.trim_ascii().is_empty()) else {
        return Err(Fault::whole(match options.header {
            Some(_) => format!("it is empty or cut short, or no line has the table's {} columns", wanted.len()),
            None => "it is empty or cut short: a file needs a header, even if it has no rows".into(),
        }));
    };
    let missing = origin::locate(table, &line.keys, name).err().map(|mismatch| mismatch.problem).unwrap_or_default();
    let seen = excerpt(line.span().of(text));
    Err(match found {
        0 => Fault::whole(format!(
            "it is not a table with a header: {missing}; line {} is {seen}; to take the columns by position, declare \
             header = 'none', or header = 'ignored' if it has other names",
            line.number
        )),
        _ if str::from_utf8(line.span().of(text)).is_err() => {
            line.refuse(format!("{missing}; it is not UTF-8, so declare encoding"))
        }
        _ => line.refuse(format!("{missing}; the header is {seen}")),
    })
}

/// Takes a line that has as many cells as the table has columns. Gives `None` for a title above an ignored header.
fn by_position(table: &Table, text: &[u8], mut cuts: Vec<Line>, wanted: &[String]) -> Result<Option<Header>, Fault> {
    let (width, headless) = (wanted.len(), table.options.header);
    let is_absent = headless == Some(Headless::Absent);
    let Some(seen) = cuts.first().map(|line| (line.number, excerpt(line.span().of(text)))) else { return Ok(None) };
    let refuse = |problem| Fault::at(format!("line {}", seen.0), format!("{} {problem}", seen.1));
    // A line that names every column is no row, whatever was declared.
    let named = cuts.iter().enumerate().find_map(|(at, line)| Some((at, origin::locate(table, &line.keys, "").ok()?)));
    if let Some((at, origins)) = named.filter(|_| is_absent) {
        return Ok(Some(cuts.swap_remove(at).into_header(text, origins, None)));
    }
    cuts.truncate(if width == 1 { 1 } else { usize::MAX });
    cuts.retain(|line| line.filled() == width || (is_absent && line.filled() < width && line.cells.len() >= width));
    let mut line = match cuts.into_iter().at_most_one() {
        Ok(Some(line)) => line,
        Ok(None) if !is_absent => return Ok(None),
        Ok(None) => {
            return Err(refuse(format!(
                "does not have {width} cells; with header = 'none' the table declares every column, and lines that \
                 are not rows need comment"
            )));
        }
        Err(_) => return Err(refuse("can be cut into cells in more than one way; declare delimiter".into())),
    };
    if is_absent {
        if width > 1 && line.filled() == 1 && is_words(line.cells[0].of(text)) {
            return Err(refuse(
                "has only words, and would be counted as a row; if it is a title, declare comment".into(),
            ));
        }
        line.keys = wanted.to_vec();
    }
    let origins = origin::locate(table, wanted, "").map_err(|mismatch| Fault::whole(mismatch.problem))?;
    Ok(Some(line.into_header(text, origins, headless)))
}

pub fn line_starts(text: &[u8]) -> impl Iterator<Item = usize> {
    let ends = memchr::memchr2_iter(b'\n', b'\r', text).filter(|&at| !text[at..].starts_with(b"\r\n"));
    [0].into_iter().chain(ends.map(|at| at + 1)).filter(|&start| start < text.len())
}

/// The cells of the row that starts here, unless the line is empty or has no end.
pub fn row_at(text: &[u8], start: usize, delimiter: u8) -> Option<Vec<Span>> {
    let mut cells = Vec::new();
    if !matches!(text[start], b'\n' | b'\r') {
        rows::scan(&text[start..], 0, delimiter, &mut cells, |_, _| ControlFlow::Break(()));
    }
    let shift = start as u32;
    let cells = cells.into_iter().map(|cell| Span { start: cell.start + shift, end: cell.end + shift }).collect_vec();
    Some(cells).filter(|cells| !cells.is_empty())
}

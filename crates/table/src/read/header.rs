//! Finds a CSV file's header and delimiter, and which of its columns are the table's.

use std::ops::ControlFlow;

use arrow::datatypes::Schema;
use itertools::Itertools;

use super::Fault;
use super::rows::{self, Span};
use crate::definition::match_key;
use crate::limits::HEADER_LINES_MAX;
use crate::{Table, excerpt};

pub struct Header {
    pub delimiter: u8,
    /// The match key of each of the file's columns.
    pub keys: Vec<String>,
    /// Where each of the table's columns is among them.
    pub positions: Vec<usize>,
    /// Its names have spaces around them, so the spaces around text below are padding too.
    pub is_padded: bool,
    pub span: Span,
}

pub fn cell_key(cell: &[u8]) -> String {
    match_key(&String::from_utf8_lossy(rows::content(cell)).replace("\"\"", "\""))
}

/// Takes the first line that names all the table's columns. Gives `None` if `text` is too short to tell.
pub fn find(table: &Table, text: &[u8], is_all: bool) -> Result<Option<Header>, Fault> {
    let schema = table.schema();
    let wanted = schema.fields().iter().map(|field| match_key(field.name())).collect_vec();
    // The order matters only to a header with one column.
    let delimiters = match table.options.delimiter {
        Some(delimiter) => vec![delimiter],
        None if table.options.decimal_mark == Some(',') => b";,\t|".to_vec(),
        None => b",;\t|".to_vec(),
    };
    let mut closest: Option<(usize, usize, Vec<String>, Span)> = None;
    let mut line_count = 0;
    for (line, start) in line_starts(text).take(HEADER_LINES_MAX).enumerate() {
        line_count += 1;
        for &delimiter in &delimiters {
            let Some(cells) = row_at(text, start, delimiter) else { continue };
            let keys = cells.iter().map(|cell| cell_key(cell.of(text))).collect_vec();
            let span = Span { start: cells[0].start, end: cells[cells.len() - 1].end };
            let found = wanted.iter().filter(|key| keys.contains(key)).count();
            if found == wanted.len() {
                let positions =
                    locate(&schema, &keys).map_err(|problem| Fault::at(format!("line {}", line + 1), problem))?;
                let names = cells.iter().map(|cell| cell.of(text));
                let is_padded = names.filter(|name| name.trim_ascii() != *name).count() * 2 >= cells.len();
                return Ok(Some(Header { delimiter, keys, positions, is_padded, span }));
            }
            if closest.as_ref().is_none_or(|(most, ..)| found > *most) {
                closest = Some((found, line + 1, keys, span));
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
    let Some((found, line, keys, span)) = closest.filter(|_| !text.trim_ascii().is_empty()) else {
        return Err(Fault::whole("it is empty or cut short: a file needs a header, even if it has no rows"));
    };
    let (missing, seen) = (locate(&schema, &keys).err().unwrap_or_default(), excerpt(span.of(text)));
    Err(match found {
        0 => Fault::whole(format!("it is not a table with a header: {missing}; line {line} is {seen}")),
        _ if str::from_utf8(span.of(text)).is_err() => {
            Fault::at(format!("line {line}"), format!("{missing}; it is not UTF-8, so declare encoding"))
        }
        _ => Fault::at(format!("line {line}"), format!("{missing}; the header is {seen}")),
    })
}

/// The place of each of the table's columns among a file's match keys.
pub fn locate(schema: &Schema, keys: &[String]) -> Result<Vec<usize>, String> {
    let (mut positions, mut missing) = (Vec::new(), Vec::new());
    for field in schema.fields() {
        let wanted = match_key(field.name());
        match keys.iter().positions(|key| *key == wanted).at_most_one() {
            Ok(Some(position)) => positions.push(position),
            Ok(None) => missing.push(field.name()),
            Err(_) => return Err(format!("two columns are named {:?}", field.name())),
        }
    }
    match missing.len() {
        0 => Ok(positions),
        1..=8 => Err(format!("no column is named {:?}", missing.iter().format(" or "))),
        count => Err(format!("{count} columns are missing, the first being {:?}", missing[0])),
    }
}

pub fn line_starts(text: &[u8]) -> impl Iterator<Item = usize> {
    let ends = memchr::memchr2_iter(b'\n', b'\r', text).filter(|&at| !text[at..].starts_with(b"\r\n"));
    [0].into_iter().chain(ends.map(|at| at + 1)).filter(|&start| start < text.len())
}

/// The cells of the row that starts here, unless the line is empty or has no end.
pub fn row_at(text: &[u8], start: usize, delimiter: u8) -> Option<Vec<Span>> {
    let mut cells = Vec::new();
    if !matches!(text[start], b'\n' | b'\r') {
        rows::scan(&text[start..], delimiter, &mut cells, |_, _| ControlFlow::Break(()));
    }
    let shift = start as u32;
    let cells = cells.into_iter().map(|cell| Span { start: cell.start + shift, end: cell.end + shift }).collect_vec();
    Some(cells).filter(|cells| !cells.is_empty())
}

//! Cuts a broker's message into rows that stand by themselves, so that many can share a file and a bad one costs no other.
//! It needs no definition: every value stays the text that it was.

use std::io::Cursor;

use arrow::array::AsArray;
use bytes::Bytes;
use itertools::Itertools;
use serde_json::Value;
use serde_json::value::RawValue;

use super::json::{REFUSED, REFUSED_TEXT, items};
use super::line_syntax::{Line, lines};
use super::whole_csv;
use crate::read::blocks::MARK;
use crate::read::csv::CsvFile;
use crate::read::text::Decoded;
use crate::read::{BadRows, Fault, header};
use crate::{Table, excerpt};

/// Each row of CSV is given the header's names, or the reason why it was refused.
const CSV_ROWS_BYTES_MAX: usize = 64 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CsvAs {
    /// One object, which the box cuts by the table's options.
    Whole,
    /// For a box that may go back to 0.6.0. Every line below the first is taken for a row.
    Rows,
}

/// Without its line end.
#[derive(Debug, PartialEq, Eq)]
pub enum MessageRow {
    Json(String),
    LineProtocol(String),
    /// JSON that has the row's text and what is wrong with it, and that a table counts as one bad row.
    Refused(String),
    /// JSON that has all of the message.
    WholeCsv(String),
}

impl MessageRow {
    pub fn text(&self) -> &str {
        let (Self::Json(text) | Self::LineProtocol(text) | Self::Refused(text) | Self::WholeCsv(text)) = self;
        text
    }
}

/// Gives every row of JSON, line protocol or CSV. An error comes before any row.
pub fn message_rows(table: &str, message: &Bytes, csv: CsvAs, each: &mut dyn FnMut(MessageRow)) -> Result<(), String> {
    let text = message.strip_prefix(MARK).unwrap_or(message).trim_ascii_start();
    let is_line = |line: Line| {
        let is_own = line.measurement().eq_ignore_ascii_case(table.as_bytes());
        line.parse(|_, _| ()).is_some_and(|time| is_own || !time.is_empty())
    };
    let is_object = |item: &[u8]| item.starts_with(b"{") && serde_json::from_slice::<&RawValue>(item).is_ok();
    let begins_as_json = matches!(text, [b'{' | b'[', ..]);
    // The first row may be the broken one.
    if !begins_as_json && lines(text).any(is_line) {
        for line in lines(text) {
            each(MessageRow::LineProtocol(standing_alone(&line)));
        }
    } else if begins_as_json || filled_lines(text).any(is_object) {
        for (_, item) in items(text) {
            each(match is_object(item) {
                // No string has a raw line break.
                true => MessageRow::Json(String::from_utf8_lossy(item).replace(['\n', '\r'], " ")),
                false => refused(item, &format!("{} is not a JSON object", excerpt(item))),
            });
        }
    } else if !text.is_empty() {
        // An empty message only clears a topic.
        match csv {
            CsvAs::Whole => each(MessageRow::WholeCsv(whole_csv::wrap(message))),
            CsvAs::Rows => csv_rows(message.slice_ref(text))?.into_iter().for_each(each),
        }
    }
    Ok(())
}

/// A garbled line stays among its neighbours, by which its windows are found. It must not reach into the next, or become sound.
fn standing_alone(line: &Line) -> String {
    match str::from_utf8(line.text) {
        Ok(text) if line.is_sound || !text.contains(['"', '\\']) => text.into(),
        _ => format!(",{}", String::from_utf8_lossy(line.text).replace(['"', '\\'], "'")),
    }
}

fn refused(text: &[u8], problem: &str) -> MessageRow {
    let (problem, text) = (Value::from(problem), Value::from(String::from_utf8_lossy(text)));
    MessageRow::Refused(format!("{{\"{REFUSED}\":{problem},\"{REFUSED_TEXT}\":{text}}}"))
}

pub fn filled_lines(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split(|byte| matches!(byte, b'\n' | b'\r')).filter(|line| !line.trim_ascii().is_empty())
}

/// With commas and a header. As in a file, a fault of the whole refuses every row.
fn csv_rows(text: Bytes) -> Result<Vec<MessageRow>, String> {
    const REASON_BYTES: usize = 256;
    let (first, count) = (filled_lines(&text).next().unwrap_or_default(), filled_lines(&text).count());
    // A name of one letter and its comma become `"a":"",`.
    let names_bytes = 4 * Value::from(String::from_utf8_lossy(first)).to_string().len();
    if count * (names_bytes + REASON_BYTES) > CSV_ROWS_BYTES_MAX {
        return Err(format!("with the header's names, its rows take over {} MiB", CSV_ROWS_BYTES_MAX >> 20));
    } else if count == 1 {
        let problem = format!("{} is not JSON objects, line protocol, or CSV with rows", excerpt(first));
        return Ok(vec![refused(first, &problem)]);
    }
    let refuse = |line: &[u8], problem: &str| refused(&[first, line].join(&b'\n'), problem);
    let refuse_all = |problem: String| filled_lines(&text).skip(1).map(|line| refuse(line, &problem)).collect();
    Ok(objects(first, text.clone(), refuse).unwrap_or_else(refuse_all))
}

fn objects(first: &[u8], text: Bytes, refuse: impl Fn(&[u8], &str) -> MessageRow) -> Result<Vec<MessageRow>, String> {
    let line = [first, b"\n"].concat();
    let cells = header::row_at(&line, 0, b',').ok_or("the message's header has a quote that is never closed")?;
    let mut names = cells.iter().map(|cell| header::cell_key(cell.of(&line))).collect_vec();
    while names.pop_if(|name| name.is_empty()).is_some() {}
    let columns = (0..names.len()).map(|place| format!("c{place} VARCHAR")).join(",");
    let options = "header = 'ignored', delimiter = ',', trust_last_line = true";
    let table = Table::parse(&format!("CREATE TABLE t ({columns}) WITH ({options})"));
    let table = table.map_err(|_| format!("the message's header has {} names", names.len()))?;
    let (source, problem) =
        (Decoded { text: Box::new(Cursor::new(text)), encoding: None, is_compressed: false }, |fault: Fault| {
            fault.in_file("the message").to_string()
        });
    let (mut file, mut rows) = (CsvFile::open(&table, source, "").map_err(problem)?, Vec::new());
    let (names, mut bad) = (names.into_iter().map(Value::from).collect_vec(), BadRows::default());
    file.gives_any_last_row = true;
    while let Some(batch) = file.next_batch(Some(&mut bad)).map_err(problem)? {
        for row in 0..batch.num_rows() {
            let cells = batch.columns().iter().map(|column| Value::from(column.as_string::<i32>().value(row)));
            let pairs = names.iter().zip(cells).map(|(name, cell)| format!("{name}:{cell}"));
            rows.push(MessageRow::Json(format!("{{{}}}", pairs.format(","))));
        }
    }
    rows.extend(filled_lines(&bad.csv).map(|line| refuse(line, "it is not UTF-8, or has a stray quote")));
    Ok(rows)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_message_becomes_whole_lines() {
        let shown = |row| match row {
            MessageRow::Json(text) | MessageRow::WholeCsv(text) => format!("JSON {text}\n"),
            MessageRow::LineProtocol(text) => format!("line {text}\n"),
            MessageRow::Refused(text) => {
                assert!(!text.contains('\n'), "{text}");
                format!("refused {}\n", serde_json::from_str::<Value>(&text).unwrap()["xorcast.text"])
            }
        };
        for (message, expected) in [
            ("{\n\"kw\": 0.10}", "JSON { \"kw\": 0.10}\n"),
            ("[{\"a\":1},{\"a\":2}]\n{\"a\":3}", "JSON {\"a\":1}\nJSON {\"a\":2}\nJSON {\"a\":3}\n"),
            ("a, b\n1,\"x,y\"", "JSON {\"a\":\"1\",\"b\":\"x,y\"}\n"),
            ("t,meter=a kw=1 7", "line t,meter=a kw=1 7\n"),
            ("", ""),
            ("t note=\"open 7", "refused \"t note=\\\"open 7\"\n"),
            ("[[1]]", "refused \"[1]\"\n"),
            ("a,b\n1", "refused \"a,b\\n1\"\n"),
            ("23.5", "refused \"23.5\"\n"),
        ] {
            let mut rows = String::new();
            message_rows("t", &message.into(), CsvAs::Rows, &mut |row| rows += &shown(row)).unwrap();
            assert_eq!(rows, expected, "{message}");
        }
    }
}

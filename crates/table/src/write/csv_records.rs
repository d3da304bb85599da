//! Cuts our own CSV output into cells. The `csv` crate would not tell empty text, which has quotes, from NULL.

use std::io::{self, BufRead};

pub struct Records<R> {
    source: R,
    line: String,
}

impl<R: BufRead> Records<R> {
    pub fn new(source: R) -> Self {
        Self { source, line: String::new() }
    }

    /// Gives `take` each cell of the next record with its place. False at the end of the file.
    pub fn read(&mut self, mut take: impl FnMut(usize, Option<&str>)) -> io::Result<bool> {
        self.line.clear();
        let mut in_quotes = false;
        while let count @ 1.. = self.source.read_line(&mut self.line)? {
            in_quotes ^= memchr::memchr_iter(b'"', &self.line.as_bytes()[self.line.len() - count..]).count() % 2 == 1;
            if !in_quotes {
                break;
            }
        }
        let Some(line) = self.line.strip_suffix('\n') else { return Ok(false) };
        // A NULL that is alone in its row has quotes too, so that the line is not blank.
        let cells = if line == "\"\"" { "" } else { line }.split(|character| {
            in_quotes ^= character == '"';
            character == ',' && !in_quotes
        });
        for (place, cell) in cells.enumerate() {
            match cell.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
                Some(inner) => take(place, Some(&inner.replace("\"\"", "\""))),
                None => take(place, Some(cell).filter(|cell| !cell.is_empty())),
            }
        }
        Ok(true)
    }
}

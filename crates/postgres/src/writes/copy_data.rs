//! Cuts the data of a `COPY` into cells, by PostgreSQL's rules for text and CSV.

/// A line, which in CSV may have line breaks inside quotes.
const LINE_BYTES_MAX: usize = 1 << 20;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Layout {
    pub is_csv: bool,
    /// Only on the way out.
    pub is_binary: bool,
    pub has_header: bool,
    pub must_header_match: bool,
    pub delimiter: Option<u8>,
    pub null: Option<String>,
}

impl Layout {
    pub fn delimiter(&self) -> u8 {
        self.delimiter.unwrap_or(if self.is_csv { b',' } else { b'\t' })
    }

    pub fn null(&self) -> &[u8] {
        self.null.as_deref().unwrap_or(if self.is_csv { "" } else { "\\N" }).as_bytes()
    }
}

pub struct Cutter {
    is_csv: bool,
    delimiter: u8,
    null: Vec<u8>,
    /// What has come of the next line.
    line: Vec<u8>,
    /// In CSV inside quotes, and in text after a backslash.
    is_escaped: bool,
    has_ended: bool,
}

impl Cutter {
    pub fn new(layout: Layout) -> Self {
        let (is_csv, delimiter, null) = (layout.is_csv, layout.delimiter(), layout.null().into());
        Self { is_csv, delimiter, null, line: Vec::new(), is_escaped: false, has_ended: false }
    }

    /// Gives each whole line's cells, each ended by a zero byte, and their number. NULL is an empty cell.
    pub fn push(&mut self, data: &[u8], mut row: impl FnMut(&[u8], usize) -> Result<(), String>) -> Result<(), String> {
        let mut cells = Vec::new();
        for &byte in data {
            if byte == b'\n' && !self.is_escaped {
                let line = self.line.strip_suffix(b"\r").unwrap_or(&self.line);
                let line = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line);
                self.has_ended |= line == b"\\.";
                if !self.has_ended {
                    let count = self.cut(line, &mut cells)?;
                    row(&cells, count)?;
                }
                self.line.clear();
            } else if self.line.len() < LINE_BYTES_MAX {
                self.is_escaped =
                    if self.is_csv { self.is_escaped ^ (byte == b'"') } else { !self.is_escaped && byte == b'\\' };
                self.line.push(byte);
            } else {
                return Err(format!(
                    "it is over the limit of {} MiB, or a quote is never closed",
                    LINE_BYTES_MAX >> 20
                ));
            }
        }
        Ok(())
    }

    /// The last line needs no end.
    pub fn finish(&mut self, row: impl FnMut(&[u8], usize) -> Result<(), String>) -> Result<(), String> {
        match &self.line[..] {
            [] => Ok(()),
            _ if self.is_escaped => Err("a quote is never closed, or the data ends in a backslash".into()),
            _ => self.push(b"\n", row),
        }
    }

    fn cut(&self, line: &[u8], cells: &mut Vec<u8>) -> Result<usize, String> {
        cells.clear();
        let (mut at, mut count) = (0, 0);
        while at <= line.len() {
            let (start, first, mut is_quoted) = (at, cells.len(), false);
            while let Some(&byte) = line.get(at).filter(|&&it| is_quoted || it != self.delimiter) {
                at += 1;
                match byte {
                    b'"' if self.is_csv && is_quoted && line.get(at) == Some(&b'"') => {
                        cells.push(byte);
                        at += 1;
                    }
                    b'"' if self.is_csv => is_quoted = !is_quoted,
                    b'\\' if !self.is_csv => {
                        let (byte, length) = unescape(&line[at..]);
                        cells.push(byte);
                        at += length;
                    }
                    b'\r' if !is_quoted => {
                        return Err("it has a bare carriage return: lines must end in LF or CRLF".into());
                    }
                    _ => cells.push(byte),
                }
            }
            if line[start..at] == self.null {
                cells.truncate(first);
            } else if cells[first..].contains(&0) {
                return Err("it has a zero byte".into());
            }
            cells.push(0);
            (at, count) = (at + 1, count + 1);
        }
        Ok(count)
    }
}

/// The byte that follows a backslash, and how many spell it.
fn unescape(rest: &[u8]) -> (u8, usize) {
    let number = |digits: &[u8], radix: u32, most: usize| {
        let digits = digits.iter().take(most).map_while(|&it| char::from(it).to_digit(radix));
        digits.fold((0_u8, 0), |(value, count), digit| {
            (value.wrapping_mul(radix as u8).wrapping_add(digit as u8), count + 1)
        })
    };
    match *rest {
        [b'0'..=b'7', ..] => number(rest, 8, 3),
        [b'x', digit, ..] if digit.is_ascii_hexdigit() => {
            let (byte, count) = number(&rest[1..], 16, 2);
            (byte, count + 1)
        }
        [letter, ..] => (b"btnvfr".iter().position(|&it| it == letter).map_or(letter, |place| 8 + place as u8), 1),
        [] => (b'\\', 0),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cut(is_csv: bool, data: &str) -> Result<String, String> {
        let (mut cutter, mut all) = (Cutter::new(Layout { is_csv, ..Layout::default() }), String::new());
        let mut row = |cells: &[u8], count| {
            all += &format!("{}{count}", String::from_utf8_lossy(cells).replace('\0', "|"));
            Ok(())
        };
        data.as_bytes().chunks(3).try_for_each(|piece| cutter.push(piece, &mut row))?;
        cutter.finish(&mut row).map(|()| all)
    }

    #[test]
    fn both_formats_are_cut_alike_however_their_data_comes() {
        let expected = Ok("a\t\"b\"\n||\\N|3é|,A|2".to_owned());
        assert_eq!(cut(false, "a\\t\"b\"\\\n\t\\N\t\\\\N\r\né\t\\x2c\\101\n\\.\nmore\n"), expected);
        assert_eq!(cut(true, "\"a\t\"\"b\"\"\n\",,\\N\r\né,\",\"A"), expected);
        assert!(cut(true, "a,\"b\n").is_err() && cut(false, "a\\0\n").is_err());
    }
}

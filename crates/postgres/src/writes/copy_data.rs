//! Cuts the data of a `COPY` into cells, by PostgreSQL's rules for text and CSV. Where those would read CSV otherwise
//! than a file is read, it is refused.

use super::lines::Lines;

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
    /// Whether the header has spaces around its names, so that those around text are padding. `None` until it has come.
    is_padded: Option<bool>,
    lines: Lines,
}

impl Cutter {
    pub fn new(layout: &Layout, lines: Lines) -> Self {
        let (is_csv, delimiter, null) = (layout.is_csv, layout.delimiter(), layout.null().into());
        let is_padded = (!is_csv || !layout.has_header).then_some(false);
        Self { is_csv, delimiter, null, line: Vec::new(), is_escaped: false, has_ended: false, is_padded, lines }
    }

    /// Gives each whole line's cells, each ended by a zero byte, and their number. NULL is an empty cell. They come
    /// without their padding, and then with it.
    pub fn push(
        &mut self,
        data: &[u8],
        mut row: impl FnMut([&[u8]; 2], usize) -> Result<(), String>,
    ) -> Result<(), String> {
        let (mut cells, mut padded) = (Vec::new(), Vec::new());
        for &byte in data {
            if byte == b'\n' && !self.is_escaped {
                let line = self.line.strip_suffix(b"\r").unwrap_or(&self.line);
                let line = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line);
                self.has_ended |= line == b"\\.";
                if !self.has_ended {
                    let is_padded = *self.is_padded.get_or_insert_with(|| {
                        let names = line.split(|&byte| byte == self.delimiter);
                        names.clone().filter(|name| name.trim_ascii() != *name).count() * 2 >= names.count()
                    });
                    let (count, last_cell) = self.cut(line, is_padded, &mut cells)?;
                    self.lines.check(line, &cells, count)?;
                    self.lines.note_last_cell(&line[last_cell..]);
                    if is_padded {
                        self.cut(line, false, &mut padded)?;
                    }
                    row([&cells, if is_padded { &padded } else { &cells }], count)?;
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

    pub fn finish(&mut self, row: impl FnMut([&[u8]; 2], usize) -> Result<(), String>) -> Result<(), String> {
        match &self.line[..] {
            _ if self.has_ended => Ok(()),
            [] | b"\\." => Ok(()),
            _ if self.is_escaped => Err("a quote is never closed, or the data ends in a backslash".into()),
            [.., b'\r'] => self.push(b"\n", row),
            line => {
                let (_, last_cell) = self.cut(line, false, &mut Vec::new())?;
                self.lines.check_open_end(&line[last_cell..], &self.null)?;
                self.push(b"\n", row)
            }
        }
    }

    /// Gives the number of cells, and where the last one starts.
    fn cut(&self, line: &[u8], trims: bool, cells: &mut Vec<u8>) -> Result<(usize, usize), String> {
        cells.clear();
        let (mut at, mut count, mut last_cell) = (0, 0, 0);
        let is_blank = |byte: &&u8| **byte == b' ' && **byte != self.delimiter;
        let ends_cell = |rest: &[u8]| rest.iter().find(|it| !is_blank(it)).is_none_or(|&it| it == self.delimiter);
        while at <= line.len() {
            let (start, first, mut is_quoted) = (at, cells.len(), false);
            while let Some(&byte) = line.get(at).filter(|&&it| is_quoted || it != self.delimiter) {
                at += 1;
                match byte {
                    b'"' if self.is_csv && is_quoted && line.get(at) == Some(&b'"') => {
                        cells.push(byte);
                        at += 1;
                    }
                    b'"' if self.is_csv && is_quoted && ends_cell(&line[at..]) => is_quoted = false,
                    b'"' if self.is_csv && !is_quoted && line[start..at - 1].iter().all(|it| is_blank(&it)) => {
                        is_quoted = true
                    }
                    b'"' if self.is_csv => {
                        return Err("it has a quote in the middle of a cell: use `xorcast load`, or put the cell in \
                                    quotes and double that one"
                            .into());
                    }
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
            let mut cell = &line[start..at];
            if trims {
                let (before, bare) = (cell.len() - cell.trim_ascii_start().len(), cell.trim_ascii());
                cells.truncate(cells.len() - (cell.len() - before - bare.len()));
                cells.drain(first..first + before);
                cell = bare;
            }
            if cell == self.null {
                cells.truncate(first);
            } else if cells[first..].contains(&0) {
                return Err("it has a zero byte".into());
            }
            cells.push(0);
            (at, count, last_cell) = (at + 1, count + 1, start);
        }
        Ok((count, last_cell))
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
    use xorcast_table::Table;

    use super::*;

    fn cut(is_csv: bool, data: &str) -> Result<String, String> {
        cut_for("", Layout { is_csv, ..Layout::default() }, data)
    }

    fn cut_for(options: &str, layout: Layout, data: &str) -> Result<String, String> {
        let table =
            Table::parse(&format!("CREATE TABLE r (ts TIMESTAMP, note VARCHAR, kw INTEGER) {options}")).unwrap();
        let lines = Lines::new(&table.info(), &["ts", "note", "kw"].map(String::from), &layout).unwrap();
        let (mut cutter, mut all) = (Cutter::new(&layout, lines), String::new());
        let mut row = |[cells, _]: [&[u8]; 2], count| {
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
        assert_eq!(cut(true, "\"a\t\"\"b\"\"\n\",,\\N\r\né,\",A\""), expected);
        assert!(cut(true, "é,\",\"A").is_err());
        assert!(cut(true, "a,\"b\n").is_err() && cut(false, "a\\0\n").is_err());
    }

    #[test]
    fn spaces_are_padding_if_the_header_has_them() {
        let cut = |data| cut_for("", Layout { is_csv: true, has_header: true, ..Layout::default() }, data).unwrap();
        assert_eq!(cut("a, b, c\nx , \" y \" ,  \n"), "a|b|c|3x| y ||3");
        assert_eq!(cut("a,b\nx , y\n"), "a|b|2x | y|2");
    }

    #[test]
    fn quotes_swallow_no_rows() {
        let rows = |notes: [&str; 3]| String::from_iter(notes.map(|it| format!("2027-01-05 10:00,{it},5\n")));
        for notes in [["2\" pipe", "ok", "2\" pipe"], ["\"", "ok", "\""], ["\"old", "3\"", "ok"], ["a \"b\"", "", ""]] {
            assert!(cut(true, &rows(notes)).unwrap_err().contains("quote"), "{notes:?}");
        }
        let sound = rows(["\"2\"\" pipe\"", "\"1, High St\n2nd floor, left, 3\nTown\"", " \"a\" "]);
        assert_eq!(cut(true, &sound).unwrap().matches("|5|3").count(), 3);
    }

    #[test]
    fn a_last_line_without_an_end_is_judged_as_in_a_file() {
        for (is_csv, start) in [(true, "t,a,"), (false, "t\ta\t")] {
            let ending = |last: &str| format!("{}{start}{last}", format!("{start}1250\n").repeat(5));
            let is_taken =
                |options, last| cut_for(options, Layout { is_csv, ..Layout::default() }, &ending(last)).is_ok();
            assert!(is_taken("", "1250") && is_taken("", "12\n") && !is_taken("", "12") && !is_taken("", ""));
            assert!(is_taken("WITH (trust_last_line = true)", "12"));
            let strict = "WITH (require_line_end = true)";
            assert!(!is_taken(strict, "1250") && is_taken(strict, "1250\n") && is_taken(strict, "1250\n\\."));
        }
    }
}

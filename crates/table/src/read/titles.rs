//! Tells a title or a note from a row that has only text. No cell's type can, so it goes by the file's other lines.

use itertools::Itertools;

use super::ending::is_words;
use super::rows::content;

/// So many lines with the same cells filled are a list.
const LIST_LINES_MIN: usize = 11;
/// So are this many, if their cells are also of the same kinds.
const TWINS_MIN: usize = 3;
/// An ID has a short prefix, as in `MTR-07`. A longer one is a word, as in `Sheet1`.
const ID_LETTERS_MAX: usize = 4;

/// A line's cells, without their quotes and padding.
#[derive(Default, PartialEq)]
pub struct Line(Vec<Vec<u8>>);

#[derive(Default)]
pub struct Neighbours {
    /// The lines above the header that fit the table.
    pub above: Vec<Line>,
    /// The first rows below it.
    pub rows: Vec<Line>,
    pub header: Line,
    /// A blank line stands just above the header.
    pub has_gap: bool,
}

impl Neighbours {
    pub fn is_title(&self, line: &Line) -> bool {
        let Some((position, first)) = line.filled().next() else { return true };
        let mut others = self.above.iter().chain(&self.rows).map(|other| other.cell(position));
        if is_label(first) || is_id(first) || others.any(|other| differ_in_digits_alone(first, other)) {
            return is_label(first);
        }
        if self.above.contains(line) && !self.has_title_block() && self.belongs_with_rows(line, position) {
            return false;
        }
        let (filled, width) = (line.filled().count(), line.0.len());
        let alike = self.above.iter().filter(|other| line.has_gaps_of(other)).collect_vec();
        let is_list = alike.len() >= LIST_LINES_MIN;
        let is_like = |other: &Line| line.kinds_shared(other) == filled;
        if filled == 1 && width > 1 {
            !is_list || !(self.rows.is_empty() || self.rows.iter().any(is_like))
        } else if self.rows.is_empty() {
            let is_phrase = is_words(first) && !first.iter().any(u8::is_ascii_digit);
            let twins = alike.iter().filter(|other| is_like(other)).count();
            is_phrase && if width == 1 { alike.len() <= 1 } else { filled < width && twins < TWINS_MIN && !is_list }
        } else {
            !self.rows.iter().any(|row| is_like(row) || (line.has_gaps_of(row) && line.kinds_shared(row) > 0))
        }
    }

    fn has_title_block(&self) -> bool {
        let mut firsts = self.above.iter().filter_map(|line| line.filled().next());
        self.has_gap || firsts.any(|(_, first)| is_label(first) || is_date(first))
    }

    /// Whether the file has rows with just these cells filled, or a sort may have put the line where it is.
    fn belongs_with_rows(&self, line: &Line, position: usize) -> bool {
        let (first, filled) = (line.cell(position), line.filled().count());
        let is_heading = is_words(first) && !self.rows.iter().any(|row| row.cell(position).contains(&b' '));
        if filled > 1 {
            return (filled == line.0.len() || !is_heading) && self.rows.iter().any(|row| line.has_gaps_of(row));
        }
        let has_digit = |cell: &[u8]| cell.iter().any(u8::is_ascii_digit);
        let mut alike = self.rows.iter().filter(|row| has_digit(row.cell(position)) == has_digit(first));
        let is_sorted = self.is_sorted();
        let is_only_column = line.0.len() == 1 && !self.rows.is_empty();
        !is_heading && (is_only_column || alike.any(|row| is_sorted || line.has_gaps_of(row)))
    }

    /// With the header among the rows, either way round, and with or without regard to letter case.
    fn is_sorted(&self) -> bool {
        let firsts = self.above.iter().chain([&self.header]).chain(&self.rows).map(|line| line.cell(0));
        let is_sorted_by = |key: fn(&[u8]) -> Vec<u8>| {
            let keys = firsts.clone().map(key).collect_vec();
            keys.is_sorted() || keys.iter().rev().is_sorted()
        };
        // A meter's readings repeat its name, and are in order whatever stands above them.
        let is_register = self.rows.len() > 1 && self.rows.iter().map(|row| row.cell(0)).all_unique();
        is_register && (is_sorted_by(<[u8]>::to_vec) || is_sorted_by(<[u8]>::to_ascii_lowercase))
    }
}

impl Line {
    pub fn new<'a>(cells: impl Iterator<Item = &'a [u8]>, width: usize) -> Self {
        Self(cells.map(|cell| content(cell).to_vec()).pad_using(width, |_| Vec::new()).take(width).collect())
    }

    fn cell(&self, position: usize) -> &[u8] {
        &self.0[position]
    }

    fn filled(&self) -> impl Iterator<Item = (usize, &[u8])> {
        self.0.iter().map(Vec::as_slice).enumerate().filter(|(_, cell)| !cell.is_empty())
    }

    fn has_gaps_of(&self, other: &Self) -> bool {
        self.0.iter().map(Vec::is_empty).eq(other.0.iter().map(Vec::is_empty))
    }

    /// How many of its filled cells have letters, digits and spaces just where the other's have.
    fn kinds_shared(&self, other: &Self) -> usize {
        let kind = |cell: &[u8]| {
            [!cell.is_empty(), cell.iter().any(is_letter), cell.iter().any(u8::is_ascii_digit), cell.contains(&b' ')]
        };
        self.filled().filter(|&(position, cell)| kind(cell) == kind(other.cell(position))).count()
    }
}

fn is_letter(byte: &u8) -> bool {
    byte.is_ascii_alphabetic() || !byte.is_ascii()
}

fn is_label(cell: &[u8]) -> bool {
    cell.ends_with(b":") || (cell.starts_with(b"#") && is_words(cell)) || cell == b"#" || cell == b"sep="
}

fn is_date(cell: &[u8]) -> bool {
    let is_year = |digits: &[u8]| matches!(digits, [b'1', b'9', _, _] | [b'2', b'0', _, _]);
    !cell.iter().any(is_letter) && cell.split(|byte| !byte.is_ascii_digit()).any(is_year)
}

fn is_id(cell: &[u8]) -> bool {
    let has_word = cell.split(|byte| !is_letter(byte)).any(|letters| letters.len() > ID_LETTERS_MAX);
    cell.iter().any(u8::is_ascii_digit) && !cell.contains(&b' ') && !is_date(cell) && !has_word
}

/// As `Meter 9` and `Meter 10` do. Two dates or numbers tell nothing.
fn differ_in_digits_alone(cell: &[u8], other: &[u8]) -> bool {
    let rest = |cell: &[u8]| cell.iter().copied().filter(|byte| !byte.is_ascii_digit()).collect_vec();
    cell != other && cell.iter().any(is_letter) && rest(cell) == rest(other)
}

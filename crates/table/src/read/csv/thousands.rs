//! In a column of whole numbers, `12.000` is 12 to a program that writes three places, and 12000 to a German one. The first
//! would not write `950` in the same column.

use itertools::Itertools;

use super::CsvFile;
use crate::excerpt;
use crate::read::assemble::BadValue;
use crate::read::column::BadCell;
use crate::read::rows::content;

const PROBLEM: &str = "may be thousands, since other cells have no places; declare decimal_mark = ',' and \
    thousands_mark = '.', or else decimal_mark = '.'";

impl CsvFile {
    pub(super) fn check_thousands(&self) -> Result<(), BadValue> {
        if self.options.decimal_mark.is_some() || memchr::memmem::find(&self.text.bytes, b".000").is_none() {
            return Ok(());
        }
        let is_group =
            |it: &[u8]| matches!(it, [b'1'..=b'9', rest @ ..] if rest.len() < 3 && rest.iter().all(u8::is_ascii_digit));
        let is_whole = |it: &[u8]| is_group(it.strip_prefix(b"-").unwrap_or(it));
        for (column, ((field, markers), origin)) in self.assembler.columns().zip(&self.header.origins).enumerate() {
            let (true, &[position]) = (field.data_type().is_integer(), &origin.positions()[..]) else { continue };
            let cells = || self.column(&self.cells, position).iter().map(content);
            let doubtful =
                cells().find_position(|it| it.strip_suffix(b".000").is_some_and(is_whole) && !markers.has_text(it));
            if let Some((row, cell)) = doubtful.filter(|_| cells().any(|it| is_whole(it) && !markers.has_text(it))) {
                return Err(BadValue {
                    column,
                    cell: BadCell { row, problem: format!("{} {PROBLEM}", excerpt(cell)) },
                });
            }
        }
        Ok(())
    }
}

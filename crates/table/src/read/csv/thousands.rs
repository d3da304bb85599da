//! In a column of whole numbers, `12.000` is 12 to a program that writes three places, and 12000 to a German one. The first
//! would not write `950` in the same column. The second would not write `0.000` or `0.5`.

use arrow::datatypes::DataType;
use itertools::Itertools;

use super::CsvFile;
use crate::excerpt;
use crate::read::assemble::BadValue;
use crate::read::column::BadCell;
use crate::read::number::Numbers;
use crate::read::rows::content;

const PROBLEM: &str =
    "may be thousands; declare decimal_mark = ',' and thousands_mark = '.', or else decimal_mark = '.'";

fn is_whole(data_type: &DataType) -> bool {
    data_type.is_integer() || matches!(data_type, DataType::Decimal128(_, 0))
}

fn is_first_group(text: &[u8]) -> bool {
    let digits = text.strip_prefix(b"-").unwrap_or(text);
    matches!(digits, [b'1'..=b'9', rest @ ..] if rest.len() < 3 && rest.iter().all(u8::is_ascii_digit))
}

pub fn is_doubtful(data_type: &DataType, cell: &[u8]) -> bool {
    is_whole(data_type) && content(cell).strip_suffix(b".000").is_some_and(is_first_group)
}

/// Whether it is a number whose point cannot be grouping.
fn is_fraction(cell: &[u8]) -> bool {
    let Some(point) = cell.iter().position(|&byte| byte == b'.') else { return false };
    let (whole, places) = (&cell[..point], cell.len() - point - 1);
    places > 0 && !(places == 3 && is_first_group(whole)) && Numbers::PLAIN.float::<f64>(cell).is_ok()
}

impl CsvFile {
    pub(super) fn check_thousands(&mut self) -> Result<(), BadValue> {
        let text = &self.text.bytes;
        if self.options.decimal_mark.is_some() || !self.assembler.columns().any(|it| is_whole(it.0.data_type())) {
            return Ok(());
        }
        self.has_shown_point = self.has_shown_point
            || (text.contains(&b'.') && self.cells.iter().any(|cell| is_fraction(content(cell.of(text)))));
        if memchr::memmem::find(text, b".000").is_none() {
            return Ok(());
        }
        for (column, ((field, markers), origin)) in self.assembler.columns().zip(&self.header.origins).enumerate() {
            let (true, &[position]) = (is_whole(field.data_type()), &origin.positions()[..]) else { continue };
            let cells = || self.column(&self.cells, position).iter().map(content);
            let is_value = |cell| !markers.has(cell, Numbers::PLAIN, &self.options);
            if let Some((row, cell)) = cells().find_position(|it| is_doubtful(field.data_type(), it) && is_value(*it))
                && (!self.has_shown_point || cells().any(|it| is_first_group(it) && is_value(it)))
            {
                let problem = format!("{} {PROBLEM}", excerpt(cell));
                return Err(BadValue { column, cell: BadCell { row, problem } });
            }
        }
        Ok(())
    }
}

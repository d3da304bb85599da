//! In a column of whole numbers, `12.000` is 12 to a program that writes three places, and 12000 to a German one. The first
//! would not write `950` in the same column. The second would not write `0.000` or `0.5`.

use std::collections::BTreeSet;

use arrow::datatypes::{DataType, Field};
use itertools::Itertools;

use super::assemble::{Assembler, BadValue};
use super::column::BadCell;
use super::markers::Markers;
use super::number::Numbers;
use super::rows::content;
use crate::excerpt;
use crate::options::Options;

const PROBLEM: &str =
    "may be thousands; declare decimal_mark = ',' and thousands_mark = '.', or else decimal_mark = '.'";

pub fn is_whole(data_type: &DataType) -> bool {
    data_type.is_integer() || matches!(data_type, DataType::Decimal128(_, 0))
}

pub fn is_first_group(text: &[u8]) -> bool {
    let digits = text.strip_prefix(b"-").unwrap_or(text);
    matches!(digits, [b'1'..=b'9', rest @ ..] if rest.len() < 3 && rest.iter().all(u8::is_ascii_digit))
}

pub fn is_doubtful(data_type: &DataType, cell: &[u8]) -> bool {
    is_whole(data_type) && content(cell).strip_suffix(b".000").is_some_and(is_first_group)
}

/// Whether it is a number whose point cannot be grouping.
pub fn is_fraction(cell: &[u8]) -> bool {
    let Some(point) = cell.iter().position(|&byte| byte == b'.') else { return false };
    let (whole, places) = (&cell[..point], cell.len() - point - 1);
    places > 0 && !(places == 3 && is_first_group(whole)) && Numbers::PLAIN.float::<f64>(cell).is_ok()
}

#[derive(Default)]
pub struct Thousands {
    /// A number in some column has a point that cannot group thousands.
    has_shown_point: bool,
    /// If rows may be of several senders: the columns in which a number such as `950` came as text. No other tells anything.
    pub small_texts: Option<BTreeSet<usize>>,
}

impl Thousands {
    pub fn note_points<'a>(&mut self, mut cells: impl Iterator<Item = &'a [u8]>) {
        self.has_shown_point = self.has_shown_point || cells.any(|it| it.contains(&b'.') && is_fraction(content(it)));
    }

    /// Those in which a batch has such a number. `cells_of` gives a column's cells, if they are text.
    pub fn doubtful_columns<'a, C: Iterator<Item = &'a [u8]>>(
        &mut self,
        assembler: &Assembler,
        options: &Options,
        all_cells: impl Iterator<Item = &'a [u8]>,
        cells_of: impl Fn(usize) -> Option<C>,
    ) -> Vec<usize> {
        if options.decimal_mark.is_some() || !assembler.columns().any(|it| is_whole(it.0.data_type())) {
            return Vec::new();
        }
        self.note_points(all_cells);
        let is_in_doubt = |(column, (field, markers)): (usize, (&Field, &Markers))| {
            let cells = || cells_of(column).filter(|_| is_whole(field.data_type())).into_iter().flatten();
            let is_small = |cell| is_first_group(cell) && !markers.has(cell, Numbers::PLAIN, options);
            refuse(cells(), field, markers, options).is_err()
                && (!self.has_shown_point
                    || (self.small_texts.as_ref().is_none_or(|it| it.contains(&column))
                        && cells().map(content).any(is_small)))
        };
        assembler.columns().enumerate().positions(is_in_doubt).collect()
    }

    /// For a file, which such a number refuses whole.
    pub fn check<'a, C: Iterator<Item = &'a [u8]>>(
        &mut self,
        assembler: &Assembler,
        options: &Options,
        all_cells: impl Iterator<Item = &'a [u8]>,
        cells_of: impl Fn(usize) -> Option<C>,
    ) -> Result<(), BadValue> {
        let doubtful = self.doubtful_columns(assembler, options, all_cells, &cells_of);
        for (column, (field, markers)) in assembler.columns().enumerate().filter(|it| doubtful.contains(&it.0)) {
            let cells = cells_of(column).into_iter().flatten();
            refuse(cells, field, markers, options).map_err(|cell| BadValue { column, cell })?;
        }
        Ok(())
    }
}

/// The first such number in a column.
pub fn refuse<'a>(
    cells: impl Iterator<Item = &'a [u8]>,
    field: &Field,
    markers: &Markers,
    options: &Options,
) -> Result<(), BadCell> {
    let is_meant = |cell: &&[u8]| is_doubtful(field.data_type(), cell) && !markers.has(cell, Numbers::PLAIN, options);
    let found = cells.map(content).find_position(is_meant);
    found.map_or(Ok(()), |(row, cell)| Err(BadCell { row, problem: format!("{} {PROBLEM}", excerpt(cell)) }))
}

//! R's `write.table` begins each row with a name, and gives that column no heading. If the last column is empty, such a
//! file looks like one whose rows end in a delimiter, and every value would go to the column after its own.

use arrow::datatypes::DataType;
use itertools::Itertools;

use super::CsvFile;
use super::hidden_rows::{Fit, NEIGHBOURS_MAX};
use crate::read::Fault;
use crate::read::rows::{self, Span};

/// A longer number in a file's first rows is an ID, a date or a Unix time.
const ROW_NUMBER_DIGITS_MAX: usize = 6;
const PROBLEM: &str = "the rows have one cell more than the header, so their first cells may be row names; write the \
    file without those (in R, row.names = FALSE), or else end the header in a delimiter too";

impl CsvFile {
    /// For the file's first rows.
    pub(super) fn check_row_names(&self) -> Result<(), Fault> {
        let width = self.header.keys.len();
        if self.header.headless.is_some() || self.sieve.row_width() != Some(width + 1) {
            return Ok(());
        }
        // R numbers the rows unless they were given names, and quotes both unless it is told not to.
        let is_name = |cell: &[u8]| {
            let is_number = cell.len() <= ROW_NUMBER_DIGITS_MAX && cell.iter().all(u8::is_ascii_digit);
            rows::between_quotes(cell).is_some() || (is_number && !cell.starts_with(b"0"))
        };
        let firsts = || self.column(&self.cells, 0).iter();
        let first_rows = || self.cells.chunks_exact(width).take(NEIGHBOURS_MAX);
        let shifted = first_rows().map(|row| self.fit(&[&row[1..], &[Span::default()]].concat())).collect_vec();
        if shifted.contains(&Fit::No) || firsts().any(<[u8]>::is_empty) || !firsts().all_unique() {
            return Ok(());
        }
        let unshifted = first_rows().map(|row| self.fit(row)).collect_vec();
        let reads_better_unshifted = !unshifted.contains(&Fit::No)
            && (unshifted.iter().max() > shifted.iter().max() || self.shift_makes_text_of_values());
        if firsts().all(is_name) || !reads_better_unshifted {
            return Err(Fault::at(self.text.line_at(self.cells[0].start), PROBLEM));
        }
        Ok(())
    }

    /// Whether a time or a fraction would become a name or other text. A whole number may well be an ID.
    fn shift_makes_text_of_values(&self) -> bool {
        let is_text = |position| {
            let mut columns = self.assembler.columns().zip(&self.header.origins);
            let found = columns.find(|(_, origin)| origin.positions().contains(&position));
            found.map(|((field, _), _)| *field.data_type() == DataType::Utf8)
        };
        let is_no_id = |cell: &[u8]| cell.iter().any(u8::is_ascii_digit) && !cell.iter().all(u8::is_ascii_digit);
        let has_values = |position| self.column(&self.cells, position).iter().map(rows::content).any(is_no_id);
        let mut typed = (0..self.header.keys.len()).filter(|&position| is_text(position) == Some(false));
        typed.any(|position| position == 0 || (is_text(position - 1) == Some(true) && has_values(position)))
    }
}

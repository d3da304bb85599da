//! R's `write.table` begins each row with a name, and gives that column no heading. If the last column is empty, such a
//! file looks like one whose rows end in a delimiter, and every value would go to the column after its own.

use itertools::Itertools;

use super::CsvFile;
use super::hidden_rows::Fit;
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
        let fits_without_first = |row: &[Span]| self.fit(&[&row[1..], &[Span::default()]].concat()) != Fit::No;
        let mut rows = self.cells.chunks_exact(width).take(super::hidden_rows::NEIGHBOURS_MAX);
        if firsts().all(|cell| !cell.is_empty() && is_name(cell))
            && firsts().all_unique()
            && rows.all(fits_without_first)
        {
            return Err(Fault::at(self.text.line_at(self.cells[0].start), PROBLEM));
        }
        Ok(())
    }
}

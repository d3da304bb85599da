//! R's `write.table` begins each row with a name, and gives that column no heading. If the last column is empty, such a
//! file looks like one whose rows end in a delimiter, and every value would go to the column after its own.

use itertools::Itertools;

use super::CsvFile;
use super::hidden_rows::{Fit, NEIGHBOURS_MAX};
use crate::read::Fault;
use crate::read::rows::Span;

const PROBLEM: &str = "the rows have one cell more than the header, so their first cells may be row names; write the \
    file without those (in R, row.names = FALSE), or if the rows only end in a delimiter, declare \
    trailing_delimiter = true";

impl CsvFile {
    /// Refuses a file whose first rows would fit the table if they began with names. Those are filled, and all differ.
    pub(super) fn check_row_names(&self) -> Result<(), Fault> {
        let width = self.header.keys.len();
        let is_declared = self.options.has_trailing_delimiter || self.header.headless.is_some();
        if is_declared || self.sieve.row_width() != Some(width + 1) {
            return Ok(());
        }
        let firsts = || self.column(&self.cells, 0).iter();
        let fits_shifted = |row: &[Span]| self.fit(&[&row[1..], &[Span::default()]].concat()) != Fit::No;
        let may_have_names = self.cells.chunks_exact(width).take(NEIGHBOURS_MAX).all(fits_shifted)
            && !firsts().any(<[u8]>::is_empty)
            && firsts().all_unique();
        if may_have_names { Err(Fault::at(self.text.line_at(self.cells[0].start), PROBLEM)) } else { Ok(()) }
    }
}

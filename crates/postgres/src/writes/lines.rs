//! The guards that a file's lines have, for those of a `COPY`: against rows between two quotes, and against a cut.

use std::collections::VecDeque;

use itertools::Itertools;
use pgwire::error::PgWireResult;
use xorcast_model::engine::TableInfo;
use xorcast_table::Table;

use super::Layout;
use crate::{code, error};

/// The rows by which a last cell is judged.
const WITNESSES_MAX: usize = 100;
const WITNESS_BYTES_MAX: usize = 256;

pub struct Lines {
    table: Table,
    /// Only in CSV, and if the statement gives that column.
    time_place: Option<usize>,
    delimiter: u8,
    awaits_header: bool,
    /// As they are spelled.
    last_cells: VecDeque<Vec<u8>>,
}

impl Lines {
    pub fn new(table: &TableInfo, columns: &[String], layout: &Layout) -> PgWireResult<Self> {
        let table = Table::parse(&table.definition).map_err(|problem| error(code::BAD_SQL, problem))?;
        let time_name = table.time_column().filter(|_| layout.is_csv).map(|it| table.schema().field(it).name().clone());
        let time_place = columns.iter().position(|it| Some(it) == time_name.as_ref());
        let (delimiter, awaits_header) = (layout.delimiter(), layout.has_header);
        Ok(Self { table, time_place, delimiter, awaits_header, last_cells: VecDeque::new() })
    }

    /// Ditto marks and inches can pair up into quotes that are well-formed. `cells` are those of `whole`.
    pub fn check(&self, whole: &[u8], cells: &[u8], width: usize) -> Result<(), String> {
        let Some(place) = self.time_place.filter(|&it| it < width && whole.contains(&b'\n')) else { return Ok(()) };
        let time = shape(cells.split(|&byte| byte == 0).nth(place).unwrap_or_default());
        let is_row = |line: &[u8]| {
            let cells = line.split(|&byte| byte == self.delimiter).collect_vec();
            cells.len() == width && shape(cells[place]) == time
        };
        // The row's own time stands on one of its lines.
        if whole.split(|&byte| byte == b'\n').filter(|it| is_row(it)).nth(1).is_some() {
            return Err("a quoted cell takes in lines that look like rows: if its quote is part of the text, put the \
                        cell in quotes and double that one. If they are one text, use FORMAT text"
                .into());
        }
        Ok(())
    }

    pub fn note_last_cell(&mut self, cell: &[u8]) {
        if std::mem::take(&mut self.awaits_header) {
            return;
        }
        let is_full = self.last_cells.len() == WITNESSES_MAX;
        let mut kept = self.last_cells.pop_front_if(|_| is_full).unwrap_or_default();
        cell[..cell.len().min(WITNESS_BYTES_MAX)].clone_into(&mut kept);
        self.last_cells.push_back(kept);
    }

    /// For the last cell of a line that has no end. A whole mark of NULL shows that it was not cut.
    pub fn check_open_end(&self, cell: &[u8], null: &[u8]) -> Result<(), String> {
        let above = self.last_cells.iter().map(Vec::as_slice).filter(|_| cell != null || null.is_empty());
        self.table.check_open_last_line(&above.chain([&cell[..cell.len().min(WITNESS_BYTES_MAX)]]).collect_vec())
    }
}

/// Without quotes and spaces, and with one digit for each number.
fn shape(cell: &[u8]) -> Vec<u8> {
    let bytes = cell.iter().filter(|byte| !byte.is_ascii_whitespace() && **byte != b'"');
    bytes.map(|byte| if byte.is_ascii_digit() { b'0' } else { *byte }).dedup().collect()
}

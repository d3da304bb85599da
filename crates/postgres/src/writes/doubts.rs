//! A query gives a time in UTC, without an offset, and as its interval's start. It gives a number with a point.
//! If the table reads its files in another way, a value that it would move has two meanings, however it is spelled.

use pgwire::error::PgWireResult;
use xorcast_model::engine::TableInfo;
use xorcast_model::writes::Cells;
use xorcast_table::{Rereading, Table};

use super::Layout;
use crate::parameters::has_offset;
use crate::settings::Values;
use crate::{code, error};

/// Of the value that a refusal shows.
const SHOWN_BYTES_MAX: usize = 60;

/// The places among a statement's cells that may have two meanings.
#[derive(Default)]
pub struct Doubts(Vec<Option<Rereading>>);

/// Has the cells read as the session says. Gives what is in doubt if it does not say.
pub fn settle(table: &mut TableInfo, cells: &mut Cells, values: Option<Values>) -> PgWireResult<Doubts> {
    let parsed = Table::parse(&table.definition).map_err(|problem| error(code::BAD_SQL, problem))?;
    let moved = Vec::from_iter(cells.columns.iter().map(|it| parsed.rereading(it)));
    cells.has_sql_numbers |= matches!(values, Some(Values::AsInQueries));
    match values {
        _ if moved.iter().all(Option::is_none) => {}
        Some(Values::AsInFiles) => {}
        Some(Values::AsInQueries) => table.definition = parsed.definition_for_stored_times(),
        None => {
            let is_in_doubt = |it: &Rereading| *it != Rereading::Thousands || !cells.has_sql_numbers;
            return Ok(Doubts(moved.into_iter().map(|it| it.filter(is_in_doubt)).collect()));
        }
    }
    Ok(Doubts::default())
}

impl Doubts {
    pub fn check(&self, cells: &[u8]) -> Result<(), String> {
        for (moved, cell) in self.0.iter().zip(cells.split(|&byte| byte == 0)) {
            let text = || String::from_utf8_lossy(&cell[..cell.len().min(SHOWN_BYTES_MAX)]);
            let (queries, files) = match moved {
                _ if cell.is_empty() => continue,
                Some(Rereading::Thousands) if may_be_fraction(cell) => ("a fraction", "thousands"),
                Some(Rereading::IntervalEnd) => ("its interval's start", "its end"),
                Some(Rereading::LocalTime) if !has_offset(&text()) => ("UTC", "local time"),
                _ => continue,
            };
            return Err(format!(
                "{:?} may be {queries}, as a query gives it, or {files}, as this table's files have it: \
                 SET xorcast.values = as_in_queries, or as_in_files",
                text()
            ));
        }
        Ok(())
    }
}

/// `1.000,5` and `1.000.000` have only one meaning.
fn may_be_fraction(cell: &[u8]) -> bool {
    cell.contains(&b'.') && String::from_utf8_lossy(cell).trim().parse::<f64>().is_ok()
}

/// A line of CSV that the table would skip in a file may as well be a row that a program sends.
pub struct Remarks {
    table: Table,
    delimiter: u8,
}

impl Remarks {
    pub fn new(table: &TableInfo, layout: &Layout, values: Option<Values>) -> Option<Self> {
        let may_be_file = layout.is_csv && values != Some(Values::AsInQueries);
        Some(Self {
            table: Table::parse(&table.definition).ok().filter(|_| may_be_file)?,
            delimiter: layout.delimiter(),
        })
    }

    pub fn check(&self, cells: &[u8]) -> Result<(), String> {
        let line = Vec::from_iter(cells.iter().map(|&byte| if byte == 0 { self.delimiter } else { byte }));
        if self.table.is_remark(&line) {
            return Err(
                "it begins as the table's comment or footer does, and COPY skips no line: use `xorcast load` or, \
                        if it is a row, FORMAT text"
                    .into(),
            );
        }
        Ok(())
    }
}

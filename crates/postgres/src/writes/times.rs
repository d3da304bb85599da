//! A query gives a time in UTC, without an offset, and as its interval's start. If the table reads its files' times in
//! another way, a time that may have come from a query has two meanings.

use pgwire::error::PgWireResult;
use xorcast_model::engine::TableInfo;
use xorcast_table::{MovedTimes, Table};

use crate::parameters::has_offset;
use crate::settings::Times;
use crate::{code, error};

/// With 0 for any digit.
const FORM_IN_ANSWERS: &[u8] = b"0000-00-00 00:00:00.000000";

/// The places among a statement's cells that may have two meanings.
#[derive(Default)]
pub struct Doubts(Vec<Option<MovedTimes>>);

/// Has `table` read times as the session says. Gives what is in doubt if it does not say.
pub fn settle(table: &mut TableInfo, columns: &[String], times: Option<Times>) -> PgWireResult<Doubts> {
    let parsed = Table::parse(&table.definition).map_err(|problem| error(code::BAD_SQL, problem))?;
    let moved = Vec::from_iter(columns.iter().map(|it| parsed.moved_times(it)));
    match times {
        _ if moved.iter().all(Option::is_none) => {}
        Some(Times::AsInFiles) => {}
        Some(Times::AsInQueries) => table.definition = parsed.definition_for_stored_times(),
        None => return Ok(Doubts(moved)),
    }
    Ok(Doubts::default())
}

impl Doubts {
    /// `is_typed` tells the places that the client gave as times, and not as text.
    pub fn check(&self, cells: &[u8], is_typed: impl Fn(usize) -> bool) -> Result<(), String> {
        for (place, (moved, cell)) in self.0.iter().zip(cells.split(|&byte| byte == 0)).enumerate() {
            let text = || String::from_utf8_lossy(&cell[..cell.len().min(2 * FORM_IN_ANSWERS.len())]);
            let (queries, files) = match moved {
                _ if cell.is_empty() || !(is_typed(place) || is_as_in_answers(cell)) => continue,
                Some(MovedTimes::All) => ("its interval's start", "its end"),
                Some(MovedTimes::WithoutOffset) if !has_offset(&text()) => ("UTC", "local time"),
                _ => continue,
            };
            return Err(format!(
                "{:?} may be {queries}, as a query gives it, or {files}, as this table's files have it: \
                 SET xorcast.times = as_in_queries, or as_in_files",
                text()
            ));
        }
        Ok(())
    }
}

fn is_as_in_answers(cell: &[u8]) -> bool {
    cell.iter().map(|&it| if it.is_ascii_digit() { b'0' } else { it }).eq(FORM_IN_ANSWERS.iter().copied())
}

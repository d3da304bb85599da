//! A query gives a time in UTC, and as its interval's start. It gives a number with a point. If the table reads its files
//! in another way, a row whose time has come from a query has two meanings. Any other row is read as a file's.

use arrow::compute::kernels::cast_utils::string_to_datetime;
use chrono::Utc;
use pgwire::error::PgWireResult;
use xorcast_model::engine::TableInfo;
use xorcast_model::writes::Cells;
use xorcast_table::{Rereading, Table};

use crate::answered_times::AnsweredTimes;
use crate::parameters::has_offset;
use crate::settings::Values;
use crate::{code, error};

/// With 0 for any digit.
const FORM_IN_ANSWERS: &[u8] = b"0000-00-00 00:00:00.000000";
const OFFSET_IN_ANSWERS: &[u8] = b"+00";

#[derive(Default)]
pub struct Doubts {
    table: String,
    /// For each place among a statement's cells, what would change a query's value there.
    rereadings: Vec<Option<Rereading>>,
    /// There is none if nothing is in doubt.
    time_place: Option<usize>,
    /// Until a row shows that the client has times of its own.
    answered: Option<AnsweredTimes>,
}

/// Has the cells read as the session says. Gives what is in doubt if it does not say.
pub fn settle(
    table: &mut TableInfo,
    cells: &mut Cells,
    values: Option<Values>,
    answered: AnsweredTimes,
) -> PgWireResult<Doubts> {
    let parsed = Table::parse(&table.definition).map_err(|problem| error(code::BAD_SQL, problem))?;
    cells.has_sql_numbers |= matches!(values, Some(Values::AsInQueries));
    let applies = |it: &Rereading| *it != Rereading::Thousands || !cells.has_sql_numbers;
    let rereadings = Vec::from_iter(cells.columns.iter().map(|it| parsed.rereading(it).filter(applies)));
    match values {
        _ if rereadings.iter().all(Option::is_none) => {}
        Some(Values::AsInFiles) => {}
        Some(Values::AsInQueries) => table.definition = parsed.definition_for_stored_times(),
        None => {
            let time_place =
                cells.columns.iter().position(|it| parsed.schema().index_of(it).ok() == parsed.time_column());
            return Ok(Doubts { table: table.name.clone(), rereadings, time_place, answered: Some(answered) });
        }
    }
    Ok(Doubts::default())
}

impl Doubts {
    /// `is_typed` tells the places that came with a type, whose spelling is a driver's.
    pub fn check(&mut self, cells: &[u8], is_typed: impl Fn(usize) -> bool) -> Result<(), String> {
        let cells = cells.split(|&byte| byte == 0);
        let time = self.time_place.and_then(|place| Some((cells.clone().nth(place)?, is_typed(place))));
        if !time.is_some_and(|(time, is_typed)| (!is_typed && is_as_in_answers(time)) || self.was_answered(time)) {
            return Ok(());
        }
        for (rereading, cell) in self.rereadings.iter().zip(cells).filter(|it| !it.1.is_empty()) {
            let text = String::from_utf8_lossy(&cell[..cell.len().min(2 * FORM_IN_ANSWERS.len())]);
            let (queries, files) = match rereading {
                Some(Rereading::Thousands) if text.contains('.') && text.parse::<f64>().is_ok() => {
                    ("a fraction", "thousands")
                }
                Some(Rereading::IntervalEnd) => ("its interval's start", "its end"),
                Some(Rereading::LocalTime) if !has_offset(&text) => ("UTC", "local time"),
                _ => continue,
            };
            return Err(format!(
                "{text:?} may be {queries}, as a query gave it, or {files}, as this table's files have it: \
                 SET xorcast.values = as_in_queries, or as_in_files"
            ));
        }
        Ok(())
    }

    fn was_answered(&mut self, time: &[u8]) -> bool {
        let Some(answered) = self.answered.as_ref().filter(|_| !time.is_empty()) else { return false };
        let time = string_to_datetime(&Utc, String::from_utf8_lossy(time).trim());
        if !time.is_ok_and(|it| answered.has(&self.table, it.timestamp_micros())) {
            // Its later times may meet an answer's by chance.
            answered.forget(&self.table);
            self.answered = None;
        }
        self.answered.is_some()
    }
}

fn is_as_in_answers(time: &[u8]) -> bool {
    let time = time.strip_suffix(OFFSET_IN_ANSWERS).unwrap_or(time);
    time.iter().map(|&it| if it.is_ascii_digit() { b'0' } else { it }).eq(FORM_IN_ANSWERS.iter().copied())
}

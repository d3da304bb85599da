//! Rows that another protocol has cut into cells.

use xorcast_model::engine::{EngineError, Result};

use super::Intake;
use super::records::Records;
use crate::excerpt;

pub fn read(intake: &mut Intake, names: &[String], first_row: u64) -> Result<()> {
    let (body, mut records) = (&intake.write.body, Records::new(intake, "row"));
    let no_column = |name: &String| EngineError::Invalid(format!("there is no column {}", excerpt(name.as_bytes())));
    let columns =
        names.iter().map(|name| records.column(name).ok_or_else(|| no_column(name))).collect::<Result<Vec<_>>>()?;
    let mut cells =
        body.split_inclusive(|&byte| byte == 0).map(|cell| str::from_utf8(&cell[..cell.len() - 1])).peekable();
    for number in first_row.. {
        if cells.peek().is_none() || columns.is_empty() {
            break;
        }
        let mut is_text = true;
        for (&column, cell) in columns.iter().zip(&mut cells) {
            is_text &= cell.map(|text| records.set_text(column, text)).is_ok();
        }
        if is_text { records.keep(number)? } else { records.refuse(number, "it is not UTF-8") }
    }
    records.finish()
}

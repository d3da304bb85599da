//! Rows that another protocol has cut into cells.

use xorcast_model::engine::{EngineError, Result};
use xorcast_model::writes::Cells;

use super::records::{Format, Records};
use crate::excerpt;

impl Format for Cells {
    fn cut(&self, records: &mut Records) -> Result<()> {
        records.unit = "row";
        let no_column =
            |name: &String| EngineError::Invalid(format!("there is no column {}", excerpt(name.as_bytes())));
        let columns = self.columns.iter().map(|name| records.column(name).ok_or_else(|| no_column(name)));
        let (columns, schema, mut number) = (columns.collect::<Result<Vec<_>>>()?, records.table.schema(), 0);
        let is_number = |column: usize, text: &str| {
            self.has_sql_numbers && schema.field(column).data_type().is_numeric() && text.parse::<f64>().is_ok()
        };
        for piece in &self.pieces {
            let piece = piece.read_all()?;
            let cells = piece.split_inclusive(|&byte| byte == 0).map(|cell| str::from_utf8(&cell[..cell.len() - 1]));
            let mut cells = cells.peekable();
            while cells.peek().is_some() && !columns.is_empty() {
                let mut is_text = true;
                for (&column, cell) in columns.iter().zip(&mut cells) {
                    match cell {
                        Ok(text) if is_number(column, text.trim()) => records.set_number(column, text.trim()),
                        Ok(text) => records.set_text(column, text),
                        Err(_) => is_text = false,
                    }
                }
                number += 1;
                if is_text { records.keep(number)? } else { records.refuse(number, "it is not UTF-8") }
            }
            records.convert(true)?;
        }
        Ok(())
    }
}

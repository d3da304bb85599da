//! A CSV output has the very bytes that a meter could send. Where the table would change its values, only its sender can tell.

use std::path::Path;

use xorcast_model::engine::{Result, Sink};

use super::csv::CsvFile;
use super::origin::Origin;
use crate::{ParquetWriter, Rereading, Table};

impl Table {
    /// Whether the file is spelled as an output, and would not be read as one.
    pub(super) fn would_change(&self, file: &CsvFile) -> bool {
        let schema = self.schema();
        let changes =
            |name: &String| matches!(self.rereading(name), Some(Rereading::IntervalEnd | Rereading::Thousands));
        let is_as_in_outputs = |origin: &Origin| match *origin {
            Origin::Column(position) => file.first_cell(position).is_some_and(is_time_of_an_output),
            _ => false,
        };
        schema.fields().iter().any(|field| changes(field.name()))
            && file.header.delimiter == b','
            && file.header.span.start == 0
            && self.time_column().is_some_and(|it| is_as_in_outputs(&file.header.origins[it]))
    }

    /// Parquet, marked so that the table's options are not applied to an output's rows.
    pub fn keep_values(&self, output: &Path, name: &str, file: Sink<'_>) -> Result<()> {
        let mut writer = ParquetWriter::new(&self.schema())?;
        writer.mark_as_stored(self);
        for batch in self.without_options().read(output, name)? {
            file(writer.write(&batch?)?.into())?;
        }
        file(writer.finish()?.into())
    }
}

fn is_time_of_an_output(cell: &[u8]) -> bool {
    let shape = Vec::from_iter(cell.iter().map(|byte| if byte.is_ascii_digit() { b'0' } else { *byte }));
    matches!(&shape[..], b"0000-00-00T00:00:00Z" | b"0000-00-00T00:00:00.000000Z")
}

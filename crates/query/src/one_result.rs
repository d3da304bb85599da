//! One result as a table of its own.

use std::hash::{DefaultHasher, Hasher};
use std::sync::Arc;

use arrow::datatypes::Schema;
use itertools::Itertools;
use xorcast_model::engine::{ColumnNote, EmptyCell, OutputFormat, Result, ResultFile, Sink};
use xorcast_table::{ParquetWriter, Table, read_result, result_columns, result_schema};

pub fn columns(file: &ResultFile, likely: &[String], is_guess: bool) -> Result<Vec<String>> {
    let own = result_columns(&result_schema(file)?);
    if file.format == OutputFormat::Parquet {
        return Ok(own);
    }
    let typed = |column: &String| {
        let name = column.strip_suffix("VARCHAR");
        ColumnNote::split(likely.iter().find(|it| name.is_some_and(|name| it.starts_with(name))).unwrap_or(column))
            .0
            .to_owned()
    };
    let typed = own.iter().map(typed).collect_vec();
    let table = |columns: &[String]| {
        Table::parse(&format!("CREATE TABLE t ({}) WITH (time_column = 'window_start')", columns.join(", ")))
    };
    let (with_types, as_text) = (table(&typed)?, table(&own)?);
    let fit = |wanted_columns| {
        let file = ResultFile { wanted_columns, lone_empty_cell: EmptyCell::Null, ..file.clone() };
        match is_guess {
            true => spelling(&with_types, &file).ok() == spelling(&as_text, &file).ok(),
            false => read_result(&with_types, &file, &mut |_| Ok(())).is_ok(),
        }
    };
    if fit(None) {
        return Ok(typed);
    }
    Ok((0..own.len()).map(|at| if fit(Some(vec![at])) { &typed[at] } else { &own[at] }).cloned().collect())
}

/// A hash of the rows as CSV, once they have been read into this table.
fn spelling(table: &Table, file: &ResultFile) -> Result<u64> {
    let (mut hasher, mut csv) = (DefaultHasher::new(), Vec::new());
    read_result(table, file, &mut |batch| {
        csv.clear();
        xorcast_table::write_csv_rows(&batch, &mut csv).map(|()| hasher.write(&csv))
    })?;
    Ok(hasher.finish())
}

/// Every column may be NULL, as in a query's output.
pub fn as_parquet(table: &Table, files: &[ResultFile], parquet: Sink<'_>) -> Result<()> {
    let fields = table.schema().fields().iter().map(|it| (**it).clone().with_nullable(true)).collect_vec();
    let schema = Arc::new(Schema::new(fields));
    let mut writer = ParquetWriter::new(&schema)?;
    for file in files {
        read_result(table, file, &mut |batch| parquet(writer.write(&crate::run::relabel(&batch, &schema)?)?.into()))?;
    }
    parquet(writer.finish()?.into())
}

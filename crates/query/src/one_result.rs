//! One result as a table of its own.

use std::sync::Arc;

use arrow::datatypes::Schema;
use itertools::Itertools;
use xorcast_model::engine::{EmptyCell, OutputFormat, Result, ResultFile, Sink};
use xorcast_table::{ParquetWriter, Table, read_result, result_columns, result_schema};

pub fn columns(file: &ResultFile, likely: &[String]) -> Result<Vec<String>> {
    let own = result_columns(&result_schema(file)?);
    if file.format == OutputFormat::Parquet {
        return Ok(own);
    }
    let typed = |column: &String| {
        let name = column.strip_suffix("VARCHAR");
        likely.iter().find(|it| name.is_some_and(|name| it.starts_with(name))).unwrap_or(column).clone()
    };
    let typed = own.iter().map(typed).collect_vec();
    let table = Table::parse(&format!("CREATE TABLE t ({}) WITH (time_column = 'window_start')", typed.join(", ")))?;
    let fit = |wanted_columns| {
        let file = ResultFile { wanted_columns, lone_empty_cell: EmptyCell::Null, ..file.clone() };
        read_result(&table, &file, &mut |_| Ok(())).is_ok()
    };
    if fit(None) {
        return Ok(typed);
    }
    Ok((0..own.len()).map(|at| if fit(Some(vec![at])) { &typed[at] } else { &own[at] }).cloned().collect())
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

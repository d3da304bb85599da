//! Tables that have gained columns.

use std::sync::Arc;

use arrow::array::{Array, RecordBatch, TimestampMicrosecondArray};
use xorcast_table::{Alteration, ParquetWriter, Table};

fn widened(table: &Table) -> Result<Table, String> {
    let alteration = Alteration::parse("ALTER TABLE t ADD COLUMN seen TIMESTAMP").unwrap();
    alteration.apply(table).map_err(|error| error.to_string())
}

#[test]
fn an_export_from_before_the_change_is_not_shifted_a_second_time() {
    let old = Table::parse("CREATE TABLE t (ts TIMESTAMP) WITH (interval_end_seconds = 900)").unwrap();
    let times = Arc::new(TimestampMicrosecondArray::from(vec![1_800_000_000_000_000]));
    let batch = RecordBatch::try_new(old.schema(), vec![times]).unwrap();
    let mut writer = ParquetWriter::new(&old.schema()).unwrap();
    writer.mark_as_stored(&old);
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(file.path(), [writer.write(&batch).unwrap(), writer.finish().unwrap()].concat()).unwrap();

    let read = widened(&old).unwrap().read(file.path(), "a.parquet").unwrap().next().unwrap().unwrap();
    assert_eq!(read.column(0), batch.column(0));
    assert!(read.column(1).is_null(0));
}

#[test]
fn a_table_whose_columns_go_by_position_cannot_gain_one() {
    let table = Table::parse("CREATE TABLE t (v BIGINT) WITH (header = 'none')").unwrap();
    assert!(widened(&table).unwrap_err().contains("by position"));
}

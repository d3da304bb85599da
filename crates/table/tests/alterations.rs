//! Tables that have gained columns or a key.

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

#[test]
fn an_added_key_means_what_a_declared_one_does_and_cannot_change() {
    let alter = |table: &Table, how: &str| Alteration::parse(&format!("ALTER TABLE t {how}"))?.apply(table);
    let columns = "ts TIMESTAMP, \"Meter ID\" VARCHAR, rev INTEGER";
    let key = "PRIMARY KEY (meter_id, ts)";
    let declared = Table::parse(&format!("CREATE TABLE t ({columns}, {key}) WITH (version_column = 'rev')")).unwrap();
    let statement = format!("ADD {key}, SET (version_column = 'rev')");
    let keyed = alter(&Table::parse(&format!("CREATE TABLE t ({columns})")).unwrap(), &statement).unwrap();
    assert_eq!(keyed.info(), declared.info());
    assert_eq!(alter(&keyed, &statement).unwrap().info(), declared.info());
    assert_eq!(
        widened(&keyed).unwrap().key(),
        Some(&xorcast_table::Key { columns: vec![1, 0], version: Some(2), takes_greatest: false })
    );
    for other in ["ADD PRIMARY KEY (ts)", &format!("ADD {key}"), "SET (version_column = 'rev')", "SET (lookup = true)"]
    {
        assert!(alter(&keyed, other).is_err(), "{other}");
    }
}

#[test]
fn a_file_with_an_empty_key_is_refused() {
    let table =
        Table::parse("CREATE TABLE t (ts TIMESTAMP, meter INTEGER, kw INTEGER, PRIMARY KEY (meter, ts))").unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(file.path(), "ts,meter,kw\n2027-01-05 10:00:00,1,\n2027-01-05 10:00:00,,7\n").unwrap();
    let error = table.read(file.path(), "a.csv").unwrap().find_map(Result::err).unwrap().to_string();
    assert!(error.contains("line 3") && error.contains("\"meter\""), "{error}");
}

#[test]
fn a_table_can_still_declare_what_settles_a_file_with_two_meanings() {
    let alter = |table: &Table, set: &str| Alteration::parse(&format!("ALTER TABLE t SET ({set})"))?.apply(table);
    let create = "CREATE TABLE t (ts TIMESTAMP, kwh BIGINT)";
    let set = "decimal_mark = ',', thousands_mark = '.', trailing_delimiter = true, timestamp_format = '%F %R%z'";
    let altered = alter(&Table::parse(create).unwrap(), set).unwrap();
    assert_eq!(altered.info(), Table::parse(&format!("{create} WITH ({set})")).unwrap().info());
    assert_eq!(alter(&altered, set).unwrap().info(), altered.info());
}

#[test]
fn options_change_how_later_files_are_read_and_old_markers_stay() {
    let table =
        |options: &str| Table::parse(&format!("CREATE TABLE t (ts TIMESTAMP, kw INT) WITH ({options})")).unwrap();
    let old = table("null = '-999', timestamp_format = '%s', lateness_seconds = 5");
    let alter = |set: &str| Alteration::parse(&format!("ALTER TABLE t SET ({set})"))?.apply(&old);
    let new = "null = 'nan', timestamp_format = 'unix_ns', lateness_seconds = 0, bad_rows_percent = 0.5";
    assert_eq!(alter(new).unwrap().info(), table(&format!("{new}, null = '-999'")).info());
    for fixed in
        ["window_seconds = 60", "time_column = 'ts'", "optional = 'kw'", "give_up_after_seconds = 5", "no = 'x'"]
    {
        assert!(alter(fixed).is_err(), "{fixed}");
    }
}

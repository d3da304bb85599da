//! Reads bytes as a table, and shows the rows as output CSV without its header.

use xorcast_model::engine::EngineError;
use xorcast_table::{Table, write_csv_rows};

/// `table` is what follows the table's name in its definition.
pub fn read(table: &str, bytes: impl AsRef<[u8]>) -> Result<String, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    let table = Table::parse(&format!("CREATE TABLE t {table}")).unwrap();
    let mut out = Vec::new();
    match table.read(file.path(), "in").and_then(|mut rows| rows.try_for_each(|rows| write_csv_rows(&rows?, &mut out)))
    {
        Ok(()) => Ok(String::from_utf8(out).unwrap()),
        Err(EngineError::Invalid(message)) => Err(message),
        Err(other) => panic!("the file is at fault, yet: {other:?}"),
    }
}

#[track_caller]
pub fn assert_refused(table: &str, bytes: impl AsRef<[u8]>, words: &str) {
    let message = read(table, bytes).unwrap_err();
    assert!(message.contains(words), "{message:?} lacks {words:?}");
}

#[allow(dead_code, reason = "only some of the tests read Parquet")]
pub fn parquet<N: AsRef<str>>(columns: impl IntoIterator<Item = (N, arrow::array::ArrayRef)>) -> Vec<u8> {
    let batch = arrow::array::RecordBatch::try_from_iter(columns).unwrap();
    let mut writer = parquet::arrow::ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}

//! A NaN is read as NULL when it comes in, but 0.8.0 stored it.

use std::sync::Arc;

use arrow::array::{Float64Array, RecordBatch};
use xorcast_query::{Reference, TableFiles, reference};
use xorcast_table::{ParquetWriter, Table};

#[test]
fn known_issue_a_nan_that_a_lookup_table_has_stored_compares_as_a_number() {
    let (dir, definition) = (tempfile::tempdir().unwrap(), "CREATE TABLE r (kw DOUBLE) WITH (lookup = true)");
    let (table, path) = (Table::parse(definition).unwrap(), dir.path().join("r.parquet"));
    let rows = RecordBatch::try_new(table.schema(), vec![Arc::new(Float64Array::from(vec![10.0, f64::NAN]))]);
    let mut writer = ParquetWriter::new(&table.schema()).unwrap();
    writer.mark_as_stored(&table);
    std::fs::write(&path, [writer.write(&rows.unwrap()).unwrap(), writer.finish().unwrap()].concat()).unwrap();
    let job = Reference {
        tables: vec![TableFiles { definition: definition.into(), files: vec![path] }],
        sql: "SELECT kw, 18 > kw AS is_over FROM r ORDER BY kw".into(),
        now_unix_ms: 0,
        window: None,
        format: Default::default(),
        scratch_dir: dir.path().into(),
        memory_bytes_max: 128 << 20,
    };
    let mut output = Vec::new();
    let mut keep = |piece: bytes::Bytes| {
        output.extend(piece);
        Ok(())
    };
    reference(&job, &|_| (), &mut keep).unwrap();
    assert_eq!(String::from_utf8(output).unwrap(), "kw,is_over\n10.0,True\nnan,False\n");
}

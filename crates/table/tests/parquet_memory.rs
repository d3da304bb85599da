//! However a Parquet file was packed, reading it takes bounded memory. One test, since the peak is the process's.

use std::fs::File;
use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, RecordBatch, StringArray};
use parquet::arrow::ArrowWriter;
use parquet::basic::{Compression, Encoding};
use parquet::file::properties::{WriterProperties, WriterPropertiesBuilder};
use xorcast_table::Table;

const GROWTH_MIB_MAX: usize = 280;

fn status_mib(field: &str) -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    status.split(field).nth(1).unwrap().split_whitespace().next().unwrap().parse::<usize>().unwrap() >> 10
}

/// Writes the pieces below each other in each of `width` columns, and reads them back.
fn check(what: &str, kind: &str, width: usize, pieces: &[ArrayRef], properties: WriterPropertiesBuilder) {
    let batch = |piece: &ArrayRef| RecordBatch::try_from_iter((0..width).map(|it| (format!("c{it}"), piece.clone())));
    let properties = properties.set_dictionary_enabled(false).set_compression(Compression::ZSTD(Default::default()));
    let (file, schema) = (tempfile::NamedTempFile::new().unwrap(), batch(&pieces[0]).unwrap().schema());
    let mut writer = ArrowWriter::try_new(File::create(&file).unwrap(), schema, Some(properties.build())).unwrap();
    pieces.iter().for_each(|piece| writer.write(&batch(piece).unwrap()).unwrap());
    writer.close().unwrap();
    let columns = Vec::from_iter((0..width).map(|it| format!("c{it} {kind}"))).join(", ");
    let table = Table::parse(&format!("CREATE TABLE t ({columns})")).unwrap();
    // This starts the peak anew.
    std::fs::write("/proc/self/clear_refs", "5").unwrap();
    let before = status_mib("VmRSS:");
    let rows: usize = table.read(file.path(), "in").unwrap().map(|batch| batch.unwrap().num_rows()).sum();
    let growth = status_mib("VmHWM:").saturating_sub(before);
    assert_eq!(rows, pieces.iter().map(|piece| piece.len()).sum::<usize>());
    assert!(growth < GROWTH_MIB_MAX, "{what}: {growth} MiB");
}

#[test]
fn no_packing_takes_all_memory() {
    let texts = |count, bytes| Arc::new(StringArray::from(vec!["x".repeat(bytes); count])) as ArrayRef;
    let usual = WriterProperties::builder;
    let shared = usual().set_encoding(Encoding::DELTA_BYTE_ARRAY).set_data_page_row_count_limit(usize::MAX);
    check("shared prefixes", "VARCHAR", 1, &vec![texts(100, 100_000); 50], shared);
    let uneven = [vec![texts(1, 1 << 20); 400], vec![texts(1_000_000, 1)]].concat();
    check("uneven texts", "VARCHAR", 1, &uneven, usual());
    let large = || usual().set_data_page_size_limit(1 << 26).set_data_page_row_count_limit(usize::MAX);
    let zeros = Arc::new(Float64Array::from(vec![0.0; 1_000_000])) as ArrayRef;
    check("large pages", "DOUBLE", 40, &[zeros], large());
    check("large pages of text", "VARCHAR", 40, &[texts(10_000, 800)], large());
}

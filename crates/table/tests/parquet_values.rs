//! A Parquet file's values are stored as they are, in bounded memory, or the file is refused.

mod common;

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, Float32Array, Float64Array, Int64Array, IntervalDayTimeArray, RecordBatch, StringArray,
};
use common::{assert_refused, parquet, read};
use xorcast_table::Table;
use xorcast_table::limits::PARQUET_ROW_BYTES_MAX;

fn of(array: impl Array + 'static) -> Vec<u8> {
    parquet([("v", Arc::new(array) as ArrayRef)])
}

#[test]
fn a_float_keeps_its_digits() {
    let registers = of(Float32Array::from(vec![1_234_567.1, 123_456_792.0, 230.7]));
    assert_eq!(read("(v DECIMAL(12, 3))", &registers).as_deref(), Ok("1234567.125\n123456792.000\n230.700\n"));
    assert!(read("(v DECIMAL(38, 18))", &registers).unwrap().ends_with("\n230.700000000000000000\n"));
    assert_eq!(read("(v DOUBLE) WITH (null = '-999')", &registers), read("(v DOUBLE)", &registers));
}

#[test]
fn a_float_that_has_lost_digits_is_no_id() {
    let ids = of(Float64Array::from(vec![7.0, 541_448_800_000_012_345.0]));
    for table in ["(v BIGINT)", "(v DECIMAL(20, 0))"] {
        assert_refused(table, &ids, "row 2, column \"v\": \"5.4144880000001235e17\" is stored as a float");
    }
    assert_eq!(
        read("(v INT) WITH (null = '1e20')", of(Float32Array::from(vec![1e20, 2.0]))).as_deref(),
        Ok("\"\"\n2\n")
    );
}

#[test]
fn a_whole_number_is_not_rounded_into_a_float() {
    assert_refused("(v REAL)", of(Int64Array::from(vec![20_000_001])), "has more digits than REAL holds");
    assert_refused("(v REAL)", of(Float64Array::from(vec![20_000_001.0])), "has more digits than REAL holds");
    assert_refused("(v DOUBLE)", of(Int64Array::from(vec![(1 << 53) + 1])), "has more digits than DOUBLE holds");
    assert_eq!(read("(v REAL)", of(Float64Array::from(vec![0.1, 20_000_002.0]))).as_deref(), Ok("0.1\n20000002.0\n"));
}

#[test]
fn text_follows_the_rules_of_csv() {
    let empty = of(StringArray::from(vec!["a", ""]));
    assert_refused("(v VARCHAR NOT NULL)", &empty, "row 2, column \"v\": the value is missing");
    assert_refused("(v VARCHAR)", of(StringArray::from(vec!["F1\0\0"])), "zero byte");
}

#[test]
fn an_interval_does_not_lose_its_months() {
    assert_refused("(v VARCHAR)", of(IntervalDayTimeArray::new_null(1)), "intervals");
}

#[test]
fn repeated_long_texts_come_a_few_at_a_time() {
    let (text, file) = ("x".repeat(60_000), tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&file, of(StringArray::from(vec![text.as_str(); 300]))).unwrap();
    let batches = Table::parse("CREATE TABLE t (v VARCHAR)").unwrap().read(file.path(), "in").unwrap();
    let rows = Vec::from_iter(batches.map(|batch| batch.unwrap().num_rows()));
    assert_eq!(rows.iter().sum::<usize>(), 300);
    assert!(rows.iter().all(|count| count * text.len() < 2 << 20), "{rows:?}");
}

#[test]
fn a_row_or_a_page_past_its_limit_is_refused() {
    let huge = "x".repeat(PARQUET_ROW_BYTES_MAX as usize + 1);
    assert_refused("(v VARCHAR)", of(StringArray::from(vec!["a", &huge])), "row 2: its text is over the limit");
    let fixed = arrow::array::FixedSizeBinaryArray::try_from_iter([&huge].into_iter()).unwrap();
    assert_refused("(v VARCHAR)", of(fixed), "row 1: its text is over the limit");
    let mut file = of(Int64Array::from(vec![7; 100]));
    // The first page's inflated size.
    file[7..12].copy_from_slice(&[0x80, 0x80, 0x80, 0x80, 0x08]);
    assert_refused("(v INT)", file, "a page is over the limit of 128 MiB");
}

#[test]
fn the_columns_of_a_wide_file_take_turns_and_keep_their_rows() {
    const ROWS: i64 = 110_000;
    let column =
        |number: i64| Arc::new(Int64Array::from_iter_values((0..ROWS).map(|row| row * 1000 + number))) as ArrayRef;
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, parquet((0..100).map(|number| (format!("c{number}"), column(number))))).unwrap();
    let columns = Vec::from_iter((0..100).map(|number| format!("c{number} BIGINT"))).join(", ");
    let mut done = 0;
    for batch in Table::parse(&format!("CREATE TABLE t ({columns})")).unwrap().read(file.path(), "in").unwrap() {
        let batch = batch.unwrap();
        for number in [0, 50, 99] {
            assert!(*batch.column(number) == column(number as i64).slice(done, batch.num_rows()));
        }
        done += batch.num_rows();
    }
    assert_eq!(done, ROWS as usize);
}

#[test]
fn a_large_marker_is_known_in_a_float() {
    for (marker, kind) in [(9.9e37, "INTEGER"), (1e30, "DECIMAL(9, 0)"), (9.96921e36, "DECIMAL(38, 0)")] {
        let table = format!("(v {kind}) WITH (null = '{marker:e}')");
        assert_eq!(read(&table, of(Float64Array::from(vec![marker, 1.0]))).as_deref(), Ok("\"\"\n1\n"));
        assert_eq!(read(&table, of(Float32Array::from(vec![marker as f32, 1.0]))).as_deref(), Ok("\"\"\n1\n"));
    }
}

#[test]
fn files_that_were_joined_are_refused() {
    let part = |values: &[i64]| of(Int64Array::from(values.to_vec()));
    let (first, unfinished) = (part(&[1, 2]), part(&[1, 2]).split_last_chunk::<8>().unwrap().0.to_vec());
    for parts in [[&first, &part(&[3, 4])], [&first, &part(&[])], [&part(&[]), &first], [&unfinished, &first]] {
        assert_refused("(v BIGINT)", parts.map(Vec::as_slice).concat(), "several Parquet files joined");
    }
    assert_eq!(read("(v VARCHAR)", of(StringArray::from(vec!["PAR1PAR1"]))).as_deref(), Ok("PAR1PAR1\n"));
}

#[test]
fn a_count_that_the_writer_gave_a_unit_is_no_number() {
    let months = arrow::datatypes::Field::new("v", arrow::datatypes::DataType::Int64, true)
        .with_metadata(HashMap::from([("ARROW:extension:name".to_owned(), "pandas.period".to_owned())]));
    let schema = Arc::new(arrow::datatypes::Schema::new(vec![months]));
    let mut writer = parquet::arrow::ArrowWriter::try_new(Vec::new(), schema.clone(), None).unwrap();
    writer.write(&RecordBatch::try_new(schema, vec![Arc::new(Int64Array::from(vec![684]))]).unwrap()).unwrap();
    let periods = writer.into_inner().unwrap();
    for table in ["(v BIGINT)", "(v VARCHAR)", "(v TIMESTAMP) WITH (timestamp_format = '%s')"] {
        assert_refused(table, &periods, "it holds periods");
        assert_refused(table, of(arrow::array::DurationNanosecondArray::from(vec![900])), "it holds durations");
    }
    let spans = Arc::new(arrow::array::DurationSecondArray::from(vec![900]));
    let categories = arrow::array::DictionaryArray::new(arrow::array::Int8Array::from(vec![0]), spans);
    assert_refused("(v BIGINT)", of(categories), "it holds durations");
    for (file, kind, value) in [
        (of(arrow::array::TimestampSecondArray::from(vec![900])), "TIMESTAMP", "1970-01-01T00:15:00Z\n"),
        (of(arrow::array::Time32SecondArray::from(vec![900])), "TIME", "00:15:00\n"),
        (of(arrow::array::Date64Array::from(vec![86_400_000])), "DATE", "1970-01-02\n"),
    ] {
        assert_eq!(read(&format!("(v {kind})"), &file).as_deref(), Ok(value));
        assert_refused("(v BIGINT)", file, "is not a valid BIGINT");
    }
}

#[test]
fn a_float_that_has_lost_digits_is_no_time() {
    let unix = "(v TIMESTAMP) WITH (timestamp_format = '%s', null = '1e20')";
    assert_refused(unix, of(Float32Array::from(vec![1_799_143_260.0])), "lost its last digits");
    assert_eq!(read(unix, of(Float32Array::from(vec![1e20]))).as_deref(), Ok("\"\"\n"));
    assert_eq!(read(unix, of(Float64Array::from(vec![1_799_143_260.0]))).as_deref(), Ok("2027-01-05T10:01:00Z\n"));
}

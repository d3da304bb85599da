//! Parquet in, and Parquet out.

mod common;

use std::sync::Arc;

use arrow::array::{
    ArrayRef, BooleanArray, Date32Array, Decimal128Array, DurationSecondArray, Float32Array, Float64Array, Int64Array,
    RecordBatch, StringArray, Time64MicrosecondArray, TimestampMillisecondArray, TimestampNanosecondArray,
};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use common::{assert_refused, read};
use xorcast_table::{ParquetWriter, Table, write_csv_rows};

fn file(batches: impl IntoIterator<Item = RecordBatch>) -> Vec<u8> {
    let mut batches = batches.into_iter().peekable();
    let mut writer = ParquetWriter::new(&batches.peek().unwrap().schema()).unwrap();
    let written: Vec<u8> = batches.flat_map(|batch| writer.write(&batch).unwrap()).collect();
    [written, writer.finish().unwrap()].concat()
}

/// As other programs write it.
fn one_column(array: impl arrow::array::Array + 'static) -> Vec<u8> {
    common::parquet([("V", Arc::new(array) as ArrayRef)])
}

/// Built afresh for each range, so that a range without NULLs has no bitmap.
fn rows(range: std::ops::Range<i64>, text_type: &DataType) -> RecordBatch {
    let values = || range.clone().map(|row| (row % 5003 != 7).then_some(row.wrapping_mul(0x1e37_79b9_7f4a_7c15) >> 1));
    let texts: StringArray = values().map(|value| value.map(|value| format!("{value:x} {}", value / 7))).collect();
    let decimals: Decimal128Array = values().map(|value| value.map(|value| i128::from(value % 1000))).collect();
    let columns: [(_, ArrayRef); 4] = [
        ("n", Arc::new(values().collect::<Int64Array>())),
        ("t", cast(&texts, text_type).unwrap()),
        ("d", Arc::new(decimals.with_precision_and_scale(9, 3).unwrap())),
        ("b", Arc::new(values().map(|value| value.map(|value| value % 3 == 0)).collect::<BooleanArray>())),
    ];
    RecordBatch::try_from_iter(columns).unwrap()
}

#[test]
fn output_does_not_depend_on_batches_or_layout_and_reads_back() {
    const COUNT: i64 = 700_000;
    let whole = rows(0..COUNT, &DataType::Utf8);
    let bytes = file([whole.clone()]);
    assert!(bytes.len() > 17 << 20, "it has several row groups");
    let dictionary = DataType::Dictionary(DataType::Int32.into(), DataType::Utf8.into());
    for (step, text_type) in [(37, DataType::Utf8), (1024, DataType::Utf8View), (50_001, dictionary)] {
        let batches = (0..COUNT).step_by(step).map(|start| rows(start..COUNT.min(start + step as i64), &text_type));
        assert!(file(batches) == bytes, "batches of {step}");
    }
    let mut csv = Vec::new();
    write_csv_rows(&whole, &mut csv).unwrap();
    assert!(read("(n BIGINT, t VARCHAR, d DECIMAL(9, 3), b BOOLEAN)", bytes).unwrap().as_bytes() == csv);
}

#[test]
fn columns_are_matched_by_name() {
    let bytes = file([rows(0..1, &DataType::Utf8)]);
    assert_eq!(read("(B BOOLEAN, n INT)", &bytes).as_deref(), Ok("True,0\n"));
    assert_refused("(x INT)", &bytes, "no column is named \"x\"");
    assert_eq!(read("(n INT)", file([rows(0..0, &DataType::Utf8)])).as_deref(), Ok(""));
    let durations = RecordBatch::try_from_iter([("v", Arc::new(DurationSecondArray::from(vec![8])) as ArrayRef)]);
    assert_eq!(read("(v VARCHAR)", file(durations)).as_deref(), Ok("0:00:08\n"));
}

#[test]
fn another_type_is_converted_only_if_no_value_changes() {
    let floats = one_column(Float64Array::from(vec![Some(0.1), Some(240.25), None]));
    assert_eq!(read("(v DECIMAL(5, 2)) WITH (decimal_mark = ',')", &floats).as_deref(), Ok("0.10\n240.25\n\"\"\n"));
    assert_refused("(v DECIMAL(5, 1))", &floats, "in, row 2, column \"v\": \"240.25\" has more decimal places");
    assert_refused("(v DOUBLE NOT NULL)", &floats, "row 3, column \"v\": the value is missing");

    let integers = one_column(Int64Array::from(vec![-999, 70_000]));
    assert_eq!(read("(v INT) WITH (null = '-999')", &integers).as_deref(), Ok("\"\"\n70000\n"));
    assert_refused("(v SMALLINT)", &integers, "row 2, column \"v\": \"70000\" is out of range");
    assert_refused("(v TIMESTAMP)", &integers, "timestamp_format");

    let decimals = one_column(Decimal128Array::from(vec![1500, 1005]).with_precision_and_scale(9, 3).unwrap());
    assert_eq!(read("(v DECIMAL(5, 4))", &decimals).as_deref(), Ok("1.5000\n1.0050\n"));
    assert_refused("(v DECIMAL(9, 2))", &decimals, "row 2");

    let texts = one_column(StringArray::from(vec!["1/2/2024"]));
    assert_eq!(read("(v DATE) WITH (date_format = '%d/%m/%Y')", texts).as_deref(), Ok("2024-02-01\n"));
}

#[test]
fn only_timestamps_that_are_not_marked_as_instants_are_local() {
    let table = "(v TIMESTAMP) WITH (time_zone = 'Europe/Paris')";
    let noon = TimestampMillisecondArray::from(vec![43_200_000]);
    assert_eq!(read(table, one_column(noon.clone())).as_deref(), Ok("1970-01-01T11:00:00Z\n"));
    assert_eq!(read(table, one_column(noon.with_timezone("+09:00"))).as_deref(), Ok("1970-01-01T12:00:00Z\n"));
    assert_refused(table, one_column(TimestampNanosecondArray::from(vec![1000, 1001])), "row 2");
}

#[test]
fn dates_and_times_that_csv_would_refuse_are_refused() {
    assert_eq!(read("(v DATE)", one_column(Date32Array::from(vec![2_932_896]))).as_deref(), Ok("9999-12-31\n"));
    for day in [2_932_897, -800_000, i32::MAX] {
        assert_refused("(v DATE)", one_column(Date32Array::from(vec![0, day])), "row 2");
    }
    for time_us in [-1, 90_000_000_000] {
        assert_refused("(v TIME)", one_column(Time64MicrosecondArray::from(vec![0, time_us])), "row 2");
    }
}

#[test]
fn a_marker_that_is_spelled_out_in_full_is_known_in_32_bits() {
    let file = one_column(Float32Array::from(vec![9.96921e36, 0.0]));
    for kind in ["REAL", "DOUBLE"] {
        let table = format!("(v {kind}) WITH (null = ('9.969209968386869e+36', '1e-60'))");
        assert_eq!(read(&table, &file).as_deref(), Ok("\"\"\n0.0\n"));
    }
}

#[test]
fn a_null_marker_is_known_in_every_type() {
    let files = [
        one_column(Float64Array::from(vec![-999.9, 2.0])),
        one_column(Float32Array::from(vec![-999.9, 2.0])),
        one_column(Decimal128Array::from(vec![-999_900, 2000]).with_precision_and_scale(9, 3).unwrap()),
    ];
    for (kind, two) in [("DECIMAL(9, 3)", "2.000"), ("INT", "2"), ("DOUBLE", "2.0"), ("REAL", "2.0")] {
        let table = format!("(v {kind}) WITH (null = '-999,9', decimal_mark = ',')");
        files.iter().for_each(|file| assert_eq!(read(&table, file), Ok(format!("\"\"\n{two}\n"))));
    }
    assert_eq!(read("(v VARCHAR) WITH (null = '-999.90')", &files[0]).as_deref(), Ok("\"\"\n2\n"));
    let table =
        |kind| format!("(v {kind}) WITH (null = '1.1.1970', date_format = '%d.%m.%Y', timestamp_format = '%d.%m.%Y')");
    assert_eq!(read(&table("DATE"), one_column(Date32Array::from(vec![0, 1]))).as_deref(), Ok("\"\"\n1970-01-02\n"));
    let times = one_column(TimestampMillisecondArray::from(vec![0, 1000]).with_timezone_utc());
    assert_eq!(read(&table("TIMESTAMP"), &times).as_deref(), Ok("\"\"\n1970-01-01T00:00:01Z\n"));
    assert_refused("(v TIMESTAMP NOT NULL) WITH (null = '1970-01-01')", &times, "row 1, column \"v\": the value is");
}

#[test]
fn an_id_is_spelled_as_in_csv() {
    let table = "(v VARCHAR)";
    assert_eq!(
        read(table, one_column(Float64Array::from(vec![1001.0, 1e15, 1.5]))).as_deref(),
        Ok("1001\n1000000000000000\n1.5\n")
    );
    assert_eq!(read(table, one_column(Float32Array::from(vec![1001.0]))).as_deref(), Ok("1001\n"));
    assert_refused(table, one_column(Float64Array::from(vec![5.4e17])), "has lost its last digits");
    assert_eq!(read(table, one_column(StringArray::from(vec!["=\"054\"", "=1"]))).as_deref(), Ok("054\n=1\n"));
    let ids = include_bytes!("files/ids.parquet");
    assert_eq!(
        read("(uuid VARCHAR, code VARCHAR)", ids).as_deref(),
        Ok("00112233-4455-6677-8899-aabbccddeeff,M007\n,\n")
    );
}

#[test]
fn a_floats_noise_is_taken_off() {
    assert_eq!(read("(v DECIMAL(5, 2))", one_column(Float64Array::from(vec![0.1 + 0.2]))).as_deref(), Ok("0.30\n"));
    assert_eq!(read("(v DECIMAL(5, 2))", one_column(Float32Array::from(vec![0.3 + 0.4]))).as_deref(), Ok("0.70\n"));
    assert_refused("(v DECIMAL(5, 2))", one_column(Float32Array::from(vec![0.70001])), "more decimal places");
}

#[test]
fn int96_is_utc_in_every_year_and_to_the_nanosecond() {
    let file = include_bytes!("files/int96.parquet");
    let rows = "0001-01-01T00:00:00Z\n2026-07-01T10:00:00.000001Z\n\"\"\n9999-12-31T23:59:59.999999Z\n";
    assert_eq!(read("(wide TIMESTAMP) WITH (time_zone = 'Europe/Paris')", file).as_deref(), Ok(rows));
    assert_refused("(wide TIMESTAMP, fine TIMESTAMP)", file, "row 2, column \"fine\": \"1969-12-31 23:59:59.999999400");
    let rows = read("(fine TIMESTAMP) WITH (sub_microsecond = 'round')", file).unwrap();
    assert_eq!(rows, "1970-01-01T00:00:00Z\n1969-12-31T23:59:59.999999Z\n\"\"\n1970-01-01T00:00:00.000002Z\n");
}

#[test]
fn int96_is_local_time_if_impala_wrote_it() {
    use parquet::data_type::{Int96, Int96Type};
    use parquet::file::{properties::WriterProperties, writer::SerializedFileWriter};
    for (writer, instant) in
        [("impala version 4.4.0", "1969-12-31T15:00:00Z\n"), ("parquet-mr", "1970-01-01T00:00:00Z\n")]
    {
        let schema = parquet::schema::parser::parse_message_type("message m { required int96 ts; }").unwrap();
        let properties = WriterProperties::builder().set_created_by(writer.into()).build();
        let mut file = SerializedFileWriter::new(Vec::new(), schema.into(), properties.into()).unwrap();
        let mut group = file.next_row_group().unwrap();
        let mut column = group.next_column().unwrap().unwrap();
        column.typed::<Int96Type>().write_batch(&[Int96::from(vec![0, 0, 2_440_588])], None, None).unwrap();
        column.close().and_then(|()| group.close()).unwrap();
        let rows = read("(ts TIMESTAMP) WITH (time_zone = 'Asia/Tokyo')", file.into_inner().unwrap());
        assert_eq!(rows.as_deref(), Ok(instant));
    }
}

#[test]
fn a_date_and_a_time_make_a_timestamp() {
    let columns: [(_, ArrayRef); 2] = [
        ("day", Arc::new(Date32Array::from(vec![Some(0), Some(0), None]))),
        ("at", Arc::new(Time64MicrosecondArray::from(vec![Some(7_200_000_000), Some(86_400_000_000), None]))),
    ];
    let file = file([RecordBatch::try_from_iter(columns).unwrap()]);
    let table = "(ts TIMESTAMP, at TIME) WITH (timestamp_columns = ('day', 'at'), time_zone = 'Europe/Paris')";
    assert_eq!(read(table, file).as_deref(), Ok("1970-01-01T01:00:00Z,02:00:00\n1970-01-01T23:00:00Z,24:00:00\n,\n"));
}

#[test]
fn a_tables_options_are_not_applied_to_its_own_stored_rows() {
    let table = "(ts TIMESTAMP, id VARCHAR) WITH (interval_end_seconds = 60, timestamp_columns = ('day', 'at'))";
    let columns: [(_, ArrayRef); 2] = [
        ("ts", Arc::new(TimestampMillisecondArray::from(vec![60_000]))),
        ("id", Arc::new(StringArray::from(vec!["=\"7\""]))),
    ];
    let rows = RecordBatch::try_from_iter(columns.clone()).unwrap();
    let mut writer = ParquetWriter::new(&rows.schema()).unwrap();
    writer.mark_as_stored(&Table::parse(&format!("CREATE TABLE t {table}")).unwrap());
    let stored = [writer.write(&rows).unwrap(), writer.finish().unwrap()].concat();
    assert_eq!(read(&table.replace("60,", "60, only_file = true,"), &stored), read(table, &stored));
    assert_eq!(read(table, stored).as_deref(), Ok("1970-01-01T00:01:00Z,\"=\"\"7\"\"\"\n"));
    assert_eq!(read(table, common::parquet(columns)).as_deref(), Ok("1970-01-01T00:00:00Z,7\n"));
    let output = file([rows]);
    assert_eq!(read(table, output).as_deref(), Ok("1970-01-01T00:01:00Z,7\n"));
}

#[test]
fn a_page_must_match_its_checksum() {
    let mut file = include_bytes!("files/checksums.parquet").to_vec();
    assert_eq!(read("(kw DOUBLE)", &file).as_deref(), Ok("1.5\n2.5\n3.5\n"));
    let at = file.windows(8).position(|bytes| bytes == 2.5f64.to_le_bytes()).unwrap();
    file[at + 7] ^= 1;
    assert_refused("(kw DOUBLE)", file, "in: it is damaged: a page fails its checksum");
}

#[test]
fn no_count_in_the_footer_can_change_the_rows() {
    let file = one_column(Int64Array::from_iter_values(0..37));
    // Thrift writes a field that holds 37 as these two bytes.
    let counts = Vec::from_iter((1..file.len()).filter(|&at| file[at - 1..=at] == [0x16, 74]));
    assert_eq!(counts.len(), 3);
    for (at, count) in counts.into_iter().flat_map(|at| [(at, 0), (at, 36), (at, 38)]) {
        let mut wrong = file.clone();
        wrong[at] = count * 2;
        assert_refused("(v INT)", wrong, "its footer gives a row count of");
    }
}

#[test]
fn a_cut_file_is_refused_and_a_damaged_one_causes_no_panic() {
    let table = "(n BIGINT, t VARCHAR, d DECIMAL(9, 3), b BOOLEAN)";
    let bytes = file([rows(0..20, &DataType::Utf8)]);
    (4..bytes.len()).step_by(7).for_each(|cut| assert_refused(table, &bytes[..cut], "cut short"));
    for at in 0..bytes.len() {
        let mut damaged = bytes.clone();
        damaged[at] ^= 0x55;
        assert!(read(table, damaged).map_or(true, |rows| rows.lines().count() >= 20), "byte {at} lost rows silently");
    }
}

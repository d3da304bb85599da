//! An output reads back as the values that were written, in either format.

use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryArray, Int64Array, ListArray, RecordBatch, StringArray, TimestampMicrosecondArray};
use arrow::datatypes::{DataType, DurationSecondType, Int64Type, TimestampMicrosecondType};
use bytes::Bytes;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use xorcast_model::engine::{EmptyCell, OutputFormat, ResultFile};
use xorcast_model::{Scratch, Window};
use xorcast_table::{ParquetWriter, Table, csv_header, read_result, result_columns, write_csv_rows};

fn written(rows: &RecordBatch, format: OutputFormat) -> Bytes {
    if format == OutputFormat::Csv {
        let mut text = csv_header(&rows.schema());
        write_csv_rows(rows, &mut text).unwrap();
        return text.into();
    }
    let mut writer = ParquetWriter::new(&rows.schema()).unwrap();
    [writer.write(rows).unwrap(), writer.finish().unwrap()].concat().into()
}

fn read_back(rows: &RecordBatch, format: OutputFormat, columns: &str) -> Result<RecordBatch, String> {
    let table = Table::parse(&format!("CREATE TABLE t ({columns})")).unwrap();
    let (window, pieces) =
        (Window { start_unix_s: 0 }, vec![Scratch::unlimited().keep(written(rows, format)).unwrap()]);
    let file = ResultFile {
        missing_share: None,
        row_notes: Vec::new(),
        window,
        is_provisional: false,
        format,
        pieces,
        wanted_columns: None,
        dropped_columns: Vec::new(),
        lone_empty_cell: EmptyCell::Either,
    };
    let mut batches = Vec::new();
    let mut keep = |batch| {
        batches.push(batch);
        Ok(())
    };
    read_result(&table, &file, &mut keep).map_err(|error| error.to_string())?;
    Ok(batches.remove(0))
}

#[test]
fn both_formats_give_the_same_table() {
    let rows = RecordBatch::try_from_iter([
        ("text", Arc::new(StringArray::from(vec![Some(""), None, Some("a,\"\nb")])) as ArrayRef),
        ("bytes", Arc::new(BinaryArray::from(vec![&b"\xff\0"[..], b"a", b""]))),
        ("list", Arc::new(ListArray::from_iter_primitive::<Int64Type, _, _>([Some([Some(1), None]), None, None]))),
        ("times", Arc::new(ListArray::from_iter_primitive::<TimestampMicrosecondType, _, _>([Some([Some(1)]); 3]))),
        ("spans", Arc::new(ListArray::from_iter_primitive::<DurationSecondType, _, _>([Some([Some(4)]); 3]))),
        ("ts", Arc::new(TimestampMicrosecondArray::from(vec![1, 2, 3]))),
    ])
    .unwrap();
    let columns = result_columns(&rows.schema()).join(", ");
    let from_csv = read_back(&rows, OutputFormat::Csv, &columns).unwrap();
    assert_eq!((from_csv.column(0), from_csv.column(5)), (rows.column(0), rows.column(5)));
    assert_eq!(read_back(&rows, OutputFormat::Parquet, &columns), Ok(from_csv));
}

#[test]
fn namesakes_of_the_tables_own_columns_keep_their_values() {
    for names in [["provisional"; 3], ["provisional", "provisional_1", "n"], ["N", "n", "n"]] {
        let column = |(name, value)| (name, Arc::new(Int64Array::from(vec![value])) as ArrayRef);
        let rows = RecordBatch::try_from_iter(names.into_iter().zip(1_i64..).map(column)).unwrap();
        let table = read_back(&rows, OutputFormat::Parquet, &result_columns(&rows.schema()).join(", ")).unwrap();
        assert_eq!(&table.columns()[..3], rows.columns(), "{names:?}");
    }
}

#[test]
fn a_value_that_no_longer_fits_its_column_is_not_rounded() {
    for format in [OutputFormat::Csv, OutputFormat::Parquet] {
        let read = |value: i64| {
            let rows = RecordBatch::try_from_iter([("v", Arc::new(Int64Array::from(vec![value])) as ArrayRef)]);
            read_back(&rows.unwrap(), format, "v REAL")
        };
        assert!(read(20_000_001).unwrap_err().contains("does not fit REAL"));
        assert!(read(20_000_002).is_ok());
    }
}

#[test]
fn parquet_marks_its_times_as_utc_and_has_no_name_twice() {
    let times = Arc::new(TimestampMicrosecondArray::from(vec![1])) as ArrayRef;
    let rows = RecordBatch::try_from_iter([("ts", times.clone()), ("ts", times)]).unwrap();
    let reader = ParquetRecordBatchReaderBuilder::try_new(written(&rows, OutputFormat::Parquet)).unwrap();
    assert_eq!(Vec::from_iter(reader.schema().fields().iter().map(|field| field.name().as_str())), ["ts", "ts_1"]);
    assert!(matches!(reader.schema().field(0).data_type(), DataType::Timestamp(_, Some(_))));
}

#[test]
fn the_end_of_the_day_reads_back() {
    let times = arrow::array::Time64MicrosecondArray::from(vec![Some(86_400_000_000), None, Some(1)]);
    let rows = RecordBatch::try_from_iter([("v", Arc::new(times) as ArrayRef)]).unwrap();
    for format in [OutputFormat::Csv, OutputFormat::Parquet] {
        assert_eq!(read_back(&rows, format, "v TIME").unwrap().column(0), rows.column(0));
    }
}

#[test]
fn a_csv_result_of_one_column_is_refused_where_empty_text_and_null_are_alike() {
    let read = |value: ArrayRef, format, columns| {
        let rows = RecordBatch::try_from_iter([("v", value)]).unwrap();
        read_back(&rows, format, columns).map(|back| back.column(0) == rows.column(0))
    };
    let text = |value| Arc::new(StringArray::from(vec![Some("a"), value])) as ArrayRef;
    for value in [Some(""), None] {
        assert!(read(text(value), OutputFormat::Csv, "v VARCHAR").unwrap_err().contains("empty text or NULL"));
        assert_eq!(read(text(value), OutputFormat::Parquet, "v VARCHAR"), Ok(true));
    }
    assert_eq!(read(text(Some("b")), OutputFormat::Csv, "v VARCHAR"), Ok(true));
    assert_eq!(read(Arc::new(Int64Array::from(vec![None])), OutputFormat::Csv, "v BIGINT"), Ok(true));
}

#[test]
fn a_number_is_not_read_back_as_a_time_a_date_or_a_truth_value() {
    for (number, column) in [(13, "v TIME"), (20_270_105, "v DATE"), (1, "v BOOLEAN"), (13, "v TIMESTAMP")] {
        let rows = RecordBatch::try_from_iter([("v", Arc::new(Int64Array::from(vec![number])) as ArrayRef)]).unwrap();
        for format in [OutputFormat::Csv, OutputFormat::Parquet] {
            assert!(read_back(&rows, format, column).is_err(), "{column}");
        }
    }
}

#[test]
fn the_end_of_the_day_is_written_in_a_list_too() {
    let times =
        ListArray::from_iter_primitive::<arrow::datatypes::Time64MicrosecondType, _, _>([Some([Some(86_400_000_000)])]);
    let rows = RecordBatch::try_from_iter([("v", Arc::new(times) as ArrayRef)]).unwrap();
    assert_eq!(written(&rows, OutputFormat::Csv), "v\n[24:00:00]\n");
}

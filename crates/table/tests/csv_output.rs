//! The output's text for each type that a query can return.

use std::sync::Arc;

use arrow::array::*;
use arrow::datatypes::{Int32Type, IntervalMonthDayNano};
use proptest::prelude::*;
use xorcast_table::{csv_header, write_csv_rows};

fn one_column(array: impl Array + 'static) -> RecordBatch {
    RecordBatch::try_from_iter([("v", Arc::new(array) as ArrayRef)]).unwrap()
}

/// The rows, joined by bars.
fn text(array: impl Array + 'static) -> String {
    let mut out = Vec::new();
    write_csv_rows(&one_column(array), &mut out).unwrap();
    String::from_utf8(out).unwrap().trim_end().replace('\n', "|")
}

#[test]
fn quotes_appear_only_where_needed_and_null_is_nothing() {
    let texts = StringArray::from(vec![Some("a b"), Some("a,b"), Some("5\""), Some("x\ry"), Some(""), None]);
    let numbers = Int8Array::from(vec![Some(-1), None, None, None, None, None]);
    let batch =
        RecordBatch::try_from_iter([("f(a, b)", Arc::new(texts) as ArrayRef), ("n", Arc::new(numbers))]).unwrap();
    let mut out = csv_header(&batch.schema());
    write_csv_rows(&batch.slice(0, 1), &mut out).unwrap();
    write_csv_rows(&batch.slice(1, 5), &mut out).unwrap();
    assert_eq!(String::from_utf8(out).unwrap(), "\"f(a, b)\",n\na b,-1\n\"a,b\",\n\"5\"\"\",\n\"x\ry\",\n\"\",\n,\n");
    assert_eq!(text(NullArray::new(1)), "\"\"", "a lone NULL is not an empty line");
}

#[test]
fn numbers() {
    let decimals = |scale| Decimal128Array::from(vec![0, -5, 12_340, -(1 << 70)]).with_precision_and_scale(38, scale);
    assert_eq!(text(decimals(3).unwrap()), "0.000|-0.005|12.340|-1180591620717411303.424");
    assert_eq!(text(decimals(0).unwrap()), "0|-5|12340|-1180591620717411303424");
    assert_eq!(text(Decimal64Array::from(vec![-5]).with_precision_and_scale(12, 9).unwrap()), "-0.000000005");
    let floats = vec![100.0, -0.0, 0.0001, -0.000015, 1e-7, 1e15, 1e16, 1.5e300, f64::NAN, f64::NEG_INFINITY];
    assert_eq!(
        text(Float64Array::from(floats)),
        "100.0|-0.0|0.0001|-1.5e-05|1e-07|1000000000000000.0|1e+16|1.5e+300|nan|-inf"
    );
    assert_eq!(text(Float32Array::from(vec![0.1, 1.5e14, 2e-6])), "0.1|150000000000000.0|2e-06");
    assert_eq!(text(UInt64Array::from(vec![u64::MAX])), "18446744073709551615");
}

#[test]
fn times() {
    let instants = TimestampNanosecondArray::from(vec![0, -1, 1_500_000_000]).with_timezone("Europe/Paris");
    assert_eq!(text(instants), "1970-01-01T00:00:00Z|1969-12-31T23:59:59.999999999Z|1970-01-01T00:00:01.500000Z");
    assert_eq!(text(Date64Array::from(vec![86_400_000])), "1970-01-02");
    assert_eq!(text(Time32SecondArray::from(vec![3661])), "01:01:01");
    assert_eq!(text(DurationMillisecondArray::from(vec![8500, -1000])), "0:00:08.500000|\"-1 day, 23:59:59\"");
    let span = IntervalMonthDayNano::new(1, 2, 36_000_000_000_000);
    assert_eq!(text(IntervalMonthDayNanoArray::from(vec![span])), "\"1 month, 2 days, 10:00:00\"");
    let error = write_csv_rows(&one_column(TimestampSecondArray::from(vec![i64::MAX])), &mut Vec::new()).unwrap_err();
    assert!(error.to_string().contains("column \"v\" has a value out of range"));
}

#[test]
fn other_layouts_and_nested_values() {
    assert_eq!(text(StringViewArray::from(vec!["a,b"])), "\"a,b\"");
    assert_eq!(text(DictionaryArray::<Int32Type>::from_iter(["x", "y", "x"])), "x|y|x");
    assert_eq!(text(BinaryArray::from_vec(vec![b"\0\xff"])), "00ff");
    assert_eq!(text(ListArray::from_iter_primitive::<Int32Type, _, _>([Some([Some(1), None])])), "\"[1, NULL]\"");
}

proptest! {
    #[test]
    fn a_float_reads_back_the_same(double in prop::num::f64::NORMAL | prop::num::f64::SUBNORMAL, single: f32) {
        prop_assert_eq!(text(Float64Array::from(vec![double])).parse(), Ok(double));
        prop_assert_eq!(text(Float32Array::from(vec![single])).parse(), Ok(single));
    }
}

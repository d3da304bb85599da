//! What senders write, and rows that are set aside.

#[allow(dead_code)]
mod common;

use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, StringArray, TimestampNanosecondArray};
use common::{assert_refused, parquet, read};
use xorcast_model::Window;
use xorcast_model::engine::EngineError;
use xorcast_model::writes::{Write, WriteFormat, Written};
use xorcast_table::{Alteration, Table, measurements};

const COLUMNS: &str = "(meter VARCHAR, ts TIMESTAMP, kw DECIMAL(9, 3), note VARCHAR, PRIMARY KEY (meter, ts))";

fn lines(tick_ns: i64) -> WriteFormat {
    WriteFormat::Lines { measurement: "t".into(), tick_ns }
}

fn written(table: &str, format: WriteFormat, body: impl AsRef<[u8]>) -> Result<Written, EngineError> {
    let plausible = Window { start_unix_s: 1_700_000_000 }..=Window { start_unix_s: 1_900_000_000 };
    let write = Write {
        format,
        body: body.as_ref().to_vec().into(),
        plausible,
        folder: std::env::temp_dir(),
        ignores_unknown_fields: false,
        old_backslashes_through_unix_ms: None,
    };
    Table::parse(&format!("CREATE TABLE t {table}")).unwrap().read_write(&write)
}

fn joined(table: &Table, written: &Written) -> Result<Vec<u8>, EngineError> {
    let mut file = Vec::new();
    let mut keep = |piece: bytes::Bytes| {
        file.extend(piece);
        Ok(())
    };
    table.join_writes(&mut std::iter::once(Ok(written.rows.clone())), &mut keep).map(|()| file)
}

/// The rows as they come back from their file, and the reasons for the rest.
fn write(table: &str, format: WriteFormat, body: impl AsRef<[u8]>) -> (String, Vec<String>) {
    let written = written(table, format, body).unwrap();
    let file = joined(&Table::parse(&format!("CREATE TABLE t {table}")).unwrap(), &written).unwrap();
    let rows = read(table, file).unwrap();
    assert_eq!(rows.matches("Z,").count(), written.sightings.len());
    (rows, [written.bad.reasons, written.strays.reasons].concat())
}

#[test]
fn every_format_gives_the_same_row() {
    let columns: [(_, ArrayRef); 4] = [
        ("meter", Arc::new(StringArray::from(vec!["a b,=c"]))),
        ("ts", Arc::new(TimestampNanosecondArray::from(vec![1_800_000_000_123_456_789]))),
        ("kw", Arc::new(Float64Array::from(vec![1.5]))),
        ("note", Arc::new(StringArray::from(vec!["\"é\" \\"]))),
    ];
    let object = r#"{"Meter": "a b,=c", "ts": "2027-01-15T08:00:00.123456789Z", "kw": 1.5, "note": "\"\u00e9\" \\"}"#;
    for (format, body) in [
        (lines(1), r#"t,meter=a\ b\,\=c,host=x kw=1.5,note="\"é\" \\" 1800000000123456789"#.into()),
        (WriteFormat::Json, object.into()),
        (WriteFormat::Json, format!("[\n{}]", object.replace(", ", ",\n")).into_bytes()),
        (WriteFormat::File, "kw,meter,ts,note\n1.5,\"a b,=c\",2027-01-15 08:00:00.123456789,\"\"\"é\"\" \\\"".into()),
        (WriteFormat::File, parquet(columns)),
    ] {
        let row = "\"a b,=c\",2027-01-15T08:00:00.123456Z,1.500,\"\"\"é\"\" \\\"\n";
        assert_eq!(write(COLUMNS, format.clone(), body), (row.into(), Vec::new()), "{format:?}");
    }
}

#[test]
fn a_bad_line_is_named_and_costs_no_other() {
    let body: [&[u8]; 12] = [
        b"# a comment",
        b"t,meter=a kw=1i,note=\"two\nlines\" 1800000000\r",
        b"t,meter=b kw=0.1234 1800000000",
        b"other,meter=c kw=1 1800000000",
        b"t,meter=d kw= 1800000000",
        b"t,meter=e kw=1",
        b"t kw=1 1800000000",
        b"t,meter=f kilowatts=1 1800000000",
        b"t,meter=\xff kw=1 1800000000",
        b"t,meter=g kw=1 18",
        b"t,meter=h kw=true 9223372036854775807",
        b"t,meter=i kw=2u 1800000001",
    ];
    let (rows, mut reasons) = write(COLUMNS, lines(1_000_000_000), body.join(&b'\n'));
    assert_eq!(rows, "a,2027-01-15T08:00:00Z,1.000,\"two\nlines\"\ni,2027-01-15T08:00:01Z,2.000,\n");
    for (line, words) in [
        (4, "more decimal places"),
        (6, "is not `table"),
        (7, "has no time"),
        (8, "is missing"),
        (9, "no value for any column"),
        (10, "not UTF-8"),
        (11, "over a year ago"),
        (12, "out of range"),
    ] {
        let at = reasons.iter().position(|it| it.starts_with(&format!("line {line}")) && it.contains(words));
        reasons.remove(at.unwrap_or_else(|| panic!("line {line} is not among {reasons:?}")));
    }
    assert_eq!(reasons, [""; 0]);
    let counts =
        Vec::from_iter(measurements(&body.join(&b'\n')).unwrap().into_iter().map(|(name, it)| (name, it.rows)));
    assert_eq!(counts, [("other".into(), 1), ("t".into(), 10)]);
}

#[test]
fn json_keeps_every_digit_and_names_what_it_leaves_out() {
    let table =
        "(meter BIGINT, ts TIMESTAMP, kwh DECIMAL(30, 9), PRIMARY KEY (meter, ts)) WITH (timestamp_format = 'unix_ms')";
    let good = r#"{"meter": 9007199254740993, "ts": 1800000000001, "kwh": 123456789012345678.123456789, "x": {}}"#;
    let body = format!("{good}\n\n{{\"meter\": [1]}}\n{{\"meter\"\n");
    let (rows, reasons) = write(table, WriteFormat::Json, &body);
    assert_eq!(rows, "9007199254740993,2027-01-15T08:00:00.001000Z,123456789012345678.123456789\n");
    assert!(
        reasons[0].starts_with("line 3: \"meter\" holds a list") && reasons[1].starts_with("line 4"),
        "{reasons:?}"
    );
    assert_eq!(written(table, WriteFormat::Json, body).unwrap().unread_columns, ["x"]);
}

#[test]
fn the_tables_options_are_applied_once_and_a_column_may_be_added_meanwhile() {
    let table = format!("{COLUMNS} WITH (interval_end_seconds = 900, time_zone = 'Europe/Paris', null = '-1')");
    let body = "t,meter=a kw=-1 1800000000";
    assert_eq!(write(&table, lines(1_000_000_000), body).0, "a,2027-01-15T07:45:00Z,,\n");
    let (old, rows) = (
        Table::parse(&format!("CREATE TABLE t {table}")).unwrap(),
        written(&table, lines(1_000_000_000), body).unwrap(),
    );
    assert_eq!(rows.sightings[0].unix_ms, 1_799_999_999_999);
    let new = Alteration::parse("ALTER TABLE t ADD COLUMN pf REAL").unwrap().apply(&old).unwrap();
    let columns = new.definition().strip_prefix("CREATE TABLE \"t\" ").unwrap();
    assert_eq!(read(columns, joined(&new, &rows).unwrap()).unwrap(), "a,2027-01-15T07:45:00Z,,,\n");
    let other = Table::parse(&format!("CREATE TABLE t {}", COLUMNS.replace("kw", "volts"))).unwrap();
    assert!(matches!(joined(&other, &rows), Err(EngineError::Invalid(_))));
}

#[test]
fn a_write_has_a_limit_on_rows_however_well_they_compress() {
    let body = "meter,ts,kw,note\n".to_owned() + &"a,2027-01-15,,\n".repeat(1_000_001);
    assert!(matches!(written(COLUMNS, WriteFormat::File, body), Err(EngineError::Memory(_))));
}

#[test]
fn a_file_may_have_the_declared_share_of_bad_rows_in_either_format() {
    let values =
        |bad: usize| (0..40_000).map(move |row| if row % 400 == 399 && row / 400 < bad { f64::NAN } else { 1.0 });
    let csv = |bad| {
        format!("kw,padding\n{}", String::from_iter(values(bad).map(|it| format!("{it},a row of some length\n"))))
    };
    let columnar = |bad| parquet([("kw", Arc::new(Float64Array::from_iter_values(values(bad))) as ArrayRef)]);
    let table = "(kw INTEGER) WITH (bad_rows_percent = 0.2)";
    for (file, place) in
        [(&(|bad| csv(bad).into_bytes()) as &dyn Fn(usize) -> Vec<u8>, "line 401"), (&columnar, "row 400")]
    {
        assert_eq!(read(table, file(80)).unwrap(), "1\n".repeat(39_920));
        assert_refused(table, file(81), &format!("in, {place}, column \"kw\""));
        assert_refused(table, file(81), "81 of 40000 rows cannot be read");
        assert_refused("(kw INTEGER)", file(1), place);
    }
}

#[test]
fn files_may_count_in_microseconds_or_nanoseconds() {
    for (unit, count) in [("us", "1800000000123456"), ("ns", "1800000000123456789")] {
        let table = format!("(ts TIMESTAMP) WITH (timestamp_format = 'unix_{unit}')");
        assert_eq!(read(&table, format!("ts\n{count}\n")).unwrap(), "2027-01-15T08:00:00.123456Z\n");
    }
    assert_refused("(ts TIMESTAMP) WITH (timestamp_format = 'unix_ns')", "ts\n1.8e18\n", "lost its last digits");
}

#[test]
fn a_lines_number_keeps_digits_that_a_float_would_lose() {
    let table = "(meter VARCHAR, ts TIMESTAMP, n BIGINT, kwh DECIMAL(30, 9), PRIMARY KEY (meter, ts))";
    let body = "t meter=871687120012345671,n=9007199254740993,kwh=123456789.000000001 1800000000\n\
                t meter=871687120012345688,n=2,kwh=0.30000000000000004 1800000000\n\
                t meter=007 1800000000\n\
                t,meter=01 meter=1 1800000000";
    let (rows, reasons) = write(table, lines(1_000_000_000), body);
    let mut rows = Vec::from_iter(rows.lines());
    rows.sort();
    let expected = [
        "007,2027-01-15T08:00:00Z,,",
        "871687120012345671,2027-01-15T08:00:00Z,9007199254740993,123456789.000000001",
        "871687120012345688,2027-01-15T08:00:00Z,2,0.300000000",
    ];
    assert_eq!(rows, expected);
    assert_eq!(reasons, ["line 4: it has two values for \"meter\"; give one another name"]);
}

#[test]
fn text_is_read_by_the_tables_marks_and_a_bare_number_has_a_point() {
    let table = format!("{COLUMNS} WITH (decimal_mark = ',', thousands_mark = '.')");
    for (sent, stored) in [("\"12.000\"", "12000.000"), ("\"1,5\"", "1.500"), ("12.000", "12.000"), ("1.5", "1.500")] {
        let row = (format!("a,2027-01-15T08:00:00Z,{stored},2.5\n"), Vec::new());
        let object = format!(r#"{{"meter": "a", "ts": "2027-01-15T08:00:00Z", "kw": {sent}, "note": 2.5}}"#);
        assert_eq!(write(&table, WriteFormat::Json, object), row);
        assert_eq!(write(&table, lines(1_000_000_000), format!("t,meter=a kw={sent},note=2.5 1800000000")), row);
    }
}

#[test]
fn a_quote_or_a_comment_takes_no_other_line_with_it() {
    let good = |meter: &str| format!("t,meter={meter} kw=1 1800000000\n");
    for (first, last, bad) in [
        ("# conduit=4\"", "# C:\\logs\\", 0),
        ("t,meter=x note=\"3\" duct\" 1800000000", "", 1),
        ("t,meter=x note=\"3 1800000000", "t,meter=y note=4\" 1800000000", 2),
    ] {
        let body = format!("{first}\n{}{last}\n{}", good("a"), good("b"));
        let (rows, reasons) = write(COLUMNS, lines(1_000_000_000), body);
        assert_eq!((rows.matches("1.000").count(), reasons.len()), (2, bad), "{first}");
    }
}

#[test]
fn lines_are_read_as_their_senders_mean_them() {
    let body = r"t,meter=\\a\b kw=1. 1800000000
                 t,meter=\a\b kw=1.e+3 1800000000
                 t,meter=c kw=1e999 1800000000";
    let (rows, reasons) = write(&COLUMNS.replace("DECIMAL(9, 3)", "DOUBLE"), lines(1_000_000_000), body);
    assert_eq!(rows, "\\\\a\\b,2027-01-15T08:00:00Z,1.0,\n\\a\\b,2027-01-15T08:00:00Z,1000.0,\n");
    assert!(matches!(&reasons[..], [only] if only.starts_with("line 3")), "{reasons:?}");
}

#[test]
fn two_backslashes_in_an_old_rows_tag_are_one_as_they_were_for_0_6_0() {
    let table = Table::parse(&format!("CREATE TABLE t {COLUMNS}")).unwrap();
    let written = table.read_write(&Write {
        format: lines(1_000_000_000),
        body: "t,meter=a\\\\b kw=1 1800000000\nt,meter=a\\\\b kw=1 1800000001".into(),
        plausible: Window::ALL,
        folder: std::env::temp_dir(),
        ignores_unknown_fields: false,
        old_backslashes_through_unix_ms: Some(1_800_000_000_000),
    });
    let rows = read(COLUMNS, joined(&table, written.as_ref().unwrap()).unwrap()).unwrap();
    assert_eq!(Vec::from_iter(rows.lines().filter_map(|it| it.split(',').next())), [r"a\b", r"a\\b"]);
    assert!(written.unwrap().has_doubled_backslash);
}

#[test]
fn no_value_gives_way_to_another_unsaid() {
    let time = r#""meter": "a", "ts": "2027-01-15""#;
    for (format, body, words) in [
        (WriteFormat::Json, format!(r#"{{{time}, "kW": 1, "kw": 2}}"#), "two values"),
        (WriteFormat::Json, format!(r#"{{{time}, "kw": 1, "kw": 2}}"#), "two values"),
        (lines(1_000_000_000), "t,meter=a meter=\"E350\",kw=1 1800000000".into(), "two values"),
        (lines(1_000_000_000), "t,meter=a ts=1799999000,kw=1 1800000000".into(), "the line's time"),
    ] {
        let reasons = write(COLUMNS, format, &body).1;
        assert!(matches!(&reasons[..], [only] if only.contains(words)), "{body}: {reasons:?}");
    }
    let alike = "t,meter=a meter=\"a\",ts=1800000000,kw=1 1800000000\n\
                 t,meter=a ts=\"2027-01-15T08:00:00Z\",note=\"x\" 1800000000";
    assert_eq!(write(COLUMNS, lines(1_000_000_000), alike).1, [""; 0]);
}

#[test]
fn a_row_that_no_file_could_hold_is_bad() {
    let body = format!("t,meter=a note=\"{}\" 1800000000\nt,meter=b kw=1 1800000000", "x".repeat(15 << 20));
    let written = written(COLUMNS, lines(1_000_000_000), body).unwrap();
    assert_eq!((written.sightings.len(), written.bad.rows), (1, 1));
}

#[test]
fn a_line_is_read_once_however_many_fields_it_has() {
    let body = format!("t,meter=a {}kw=1 1800000000", "note=1,".repeat(250_000));
    let (done, reading) = std::sync::mpsc::channel();
    std::thread::spawn(move || done.send(write(COLUMNS, lines(1_000_000_000), body).0));
    // Once for each field, it takes hours.
    assert_eq!(reading.recv_timeout(std::time::Duration::from_secs(120)).unwrap(), "a,2027-01-15T08:00:00Z,1.000,1\n");
}

#[test]
fn an_object_may_give_its_date_and_time_apart() {
    let table = format!("{COLUMNS} WITH (timestamp_columns = ('Date', 'Time'), time_zone = 'Europe/Paris')");
    let body = r#"{"meter": "a", "date": "2027-01-15", "time": "09:00", "kw": 1}
                  {"meter": "b", "ts": "2027-01-15T08:00:00Z", "kw": 1}
                  {"meter": "c", "date": "2027-01-15", "kw": 1}"#;
    let (rows, reasons) = write(&table, WriteFormat::Json, body);
    assert_eq!((&*rows, reasons.len()), ("a,2027-01-15T08:00:00Z,1.000,\nb,2027-01-15T08:00:00Z,1.000,\n", 1));
}

#[test]
fn a_time_that_would_refuse_a_file_costs_a_write_only_its_row() {
    let object = |meter: &str, time: &str| format!("{{\"meter\": \"{meter}\", \"ts\": \"{time}\", \"kw\": 1}}\n");
    for (option, meter, time) in [
        ("", "x", "2027-03-28 02:30"),
        ("", "x", "2027-10-31 02:30"),
        (", repeated_hour = 'in_order'", "x", "2027-10-31 02:30"),
        ("", "x", "2027-01-15 09:00-10:00"),
        (", skipped_hour = 'drop'", "", "2027-01-15 09:00"),
    ] {
        let table = format!("{COLUMNS} WITH (time_zone = 'Europe/Paris'{option})");
        let (rows, reasons) = write(&table, WriteFormat::Json, object(meter, time) + &object("a", "2027-01-15 09:00"));
        assert_eq!((&*rows, reasons.len()), ("a,2027-01-15T08:00:00Z,1.000,\n", 1), "{time}");
    }
}

#[test]
fn a_day_of_25_hours_has_one_start_in_any_batch() {
    let table = format!("{COLUMNS} WITH (time_zone = 'Europe/London', interval_end_seconds = 86400)");
    let [before, long] = [1_792_882_800, 1_792_972_800].map(|end| format!("t,meter=a kw=1 {end}\n"));
    for body in [long.clone(), before + &long] {
        assert!(write(&table, lines(1_000_000_000), body).0.ends_with("a,2026-10-24T23:00:00Z,1.000,\n"));
    }
}

#[test]
fn a_reading_may_be_null_beside_a_name_that_the_table_lacks() {
    let object = r#"{"meter": "a", "ts": "2027-01-15", "kw": null, "signal": 3}"#;
    assert_eq!(write(COLUMNS, WriteFormat::Json, object), ("a,2027-01-15T00:00:00Z,,\n".into(), Vec::new()));
}

#[test]
fn a_correction_whose_field_is_misspelt_is_not_stored() {
    let table = "(meter VARCHAR, ts TIMESTAMP, feeder VARCHAR, kw INT, rev INT, PRIMARY KEY (meter, ts)) \
                 WITH (version_column = 'rev', optional = ('feeder', 'kw'))";
    let stored = |format, body: &str| written(table, format, body).map_or(0, |it| it.sightings.len());
    for (format, body) in [
        (lines(1_000_000_000), "t,meter=a kww=5,rev=2i 1800000000"),
        (lines(1_000_000_000), "t,meter=a,feeder=f,rev=2,host=h kww=5 1800000000"),
        (WriteFormat::Json, r#"{"meter": "a", "ts": "2027-01-15", "kww": 5, "rev": 2}"#),
        (WriteFormat::File, "meter,ts,kww,rev\na,2027-01-15,5,2\n"),
    ] {
        assert_eq!(stored(format.clone(), &body.replace("kww", "kw")), 1, "{body}");
        assert_eq!(stored(format, body), 0, "{body}");
    }
    // The protocol has no NULL, so this is how a reading is emptied on purpose.
    assert_eq!(stored(lines(1_000_000_000), "t,meter=a,host=h rev=2i 1800000000"), 1);
}

#[test]
fn a_correction_that_names_one_value_rightly_is_not_stored_without_a_misspelt_one() {
    let columns = "(meter VARCHAR, ts TIMESTAMP, kw INT, kvar INT, rev BIGINT, PRIMARY KEY (meter, ts))";
    let table = format!("{columns} WITH (version_column = 'rev', optional = 'kvar', ignored_columns = 'Signal')");
    let stored = |name: &str, rev: i64| {
        [
            (lines(1_000_000_000), format!("t,meter=a kw=5,{name}=1,rev={rev}i 1800000000")),
            (WriteFormat::Json, format!(r#"{{"meter": "a", "ts": "2027-01-15", "kw": 5, "{name}": 1, "rev": {rev}}}"#)),
            (WriteFormat::File, format!("meter,ts,kw,{name},rev\na,2027-01-15,5,1,{rev}\n")),
        ]
        .map(|(format, body)| written(&table, format, body).map_or(0, |it| it.sightings.len()))
    };
    assert_eq!(["kvra", "kvar", "signal"].map(|name| stored(name, 2)), [[0; 3], [1; 3], [1; 3]]);
    for (format, body) in [
        (lines(1_000_000_000), "t,meter=a,host=h kw=5,rev=2i 1800000000"),
        (lines(1_000_000_000), "t,meter=a kw=5,kvar=1,other=1,rev=2i 1800000000"),
        (WriteFormat::Json, r#"{"meter": "a", "ts": "2027-01-15", "kw": 5, "kvar": null, "other": 1, "rev": 2}"#),
    ] {
        assert_eq!(written(&table, format, body).unwrap().sightings.len(), 1, "{body}");
    }
    for (header, row, rows) in [("kw,,rev", "5,1,2", 0), ("kw,rev,", "5,2,1", 0), ("kw,rev,", "5,2,", 1)] {
        let body = format!("meter,ts,{header}\na,2027-01-15,{row}\n");
        assert_eq!(written(&table, WriteFormat::File, &body).map_or(0, |it| it.sightings.len()), rows, "{body}");
    }
    let without_version = written(&table, lines(1_000_000_000), "t,meter=a kw=5,kvar=1,revv=2i 1800000000");
    assert_eq!(without_version.unwrap().bad.rows, 1);
    let reasons = write(&table, lines(1_000_000_000), "t,meter=a kw=5,kvra=1,rev=2i 1800000000").1;
    assert!(reasons[0].contains("ALTER TABLE t SET (ignored_columns = 'kvra')"), "{reasons:?}");
}

#[test]
fn a_refused_object_counts_as_all_the_rows_that_it_hides() {
    let rows = vec![r#"{"meter": "a", "ts": "2027-01-15", "kw": 1, "more": {"x": 1}}"#; 50].join(", ");
    let unquoted = rows.replacen("1, ", "1\", ", 1);
    for (message, refused) in [(format!("[{unquoted}]"), 50..=51), (format!("{{\"readings\": [{rows}]}}"), 50..=50)] {
        let mut collected = String::new();
        let mut keep = |row: xorcast_table::MessageRow| collected.extend([row.text(), "\n"]);
        xorcast_table::message_rows("t", &message.clone().into(), xorcast_table::CsvAs::Whole, &mut keep).unwrap();
        for body in [message, collected] {
            let rows = written(COLUMNS, WriteFormat::Json, body).unwrap().refused_rows();
            assert!(refused.contains(&rows), "{rows}");
        }
    }
}

#[test]
fn a_refused_row_has_the_window_of_its_time_if_that_can_be_read() {
    let rows = [("1", "2027-01-15T08:00"), ("x", "2027-01-15T08:01"), ("x", "2027-01-15T07:59"), ("1", "soon")];
    let body = |row: fn(&str, &str) -> String| String::from_iter(rows.map(|(kw, ts)| row(kw, ts) + "\n"));
    for (format, body) in [
        (WriteFormat::File, "meter,ts,kw,note\n".to_owned() + &body(|kw, ts| format!("a,{ts},{kw},"))),
        (WriteFormat::Json, body(|kw, ts| format!(r#"{{"meter": "a", "ts": "{ts}", "kw": "{kw}"}}"#))),
        (
            lines(1_000_000_000),
            "t,meter=a kw=1 1800000000\nt kw=1 1800000060\nt,meter=a kww=1 1799999999\nt,meter=a kw=1".into(),
        ),
    ] {
        let written = written(COLUMNS, format, &body).unwrap();
        let windows = Vec::from_iter(written.refused_by_window.iter().map(|(it, &rows)| (it.start_unix_s, rows)));
        assert_eq!((written.refused_rows(), windows), (3, vec![(1_799_999_100, 1), (1_800_000_000, 1)]), "{body}");
    }
}

#[test]
fn a_reading_that_is_not_null_can_be_neither_misspelt_nor_left_out() {
    let table = "(meter VARCHAR, ts TIMESTAMP, kw INT, kvar INT NOT NULL, PRIMARY KEY (meter, ts))";
    let stored = |fields| written(table, lines(1_000_000_000), format!("t,meter=a {fields} 1800000000")).unwrap();
    assert_eq!(["kw=5,kvar=1", "kw=5,kvra=1", "kw=5"].map(stored).map(|it| it.bad.rows), [0, 1, 1]);
}

#[test]
fn a_message_with_three_places_everywhere_is_read_whatever_comes_with_it() {
    let table = "(m VARCHAR, ts TIMESTAMP, kw DOUBLE, volts INT, PRIMARY KEY (m, ts))";
    let messages = [
        "m,ts,kw,volts\na,2027-01-15,0.500,230.000\nb,2027-01-15,1.500,230.000\n",
        r#"{"m": "c", "ts": "2027-01-15", "kw": "0.500", "volts": "230.000"}"#,
        "m,ts,kw,volts\nd,2027-01-15,1,230\n",
        r#"{"m": "e", "ts": "2027-01-15", "kw": 1, "volts": 230}"#,
    ];
    let counts = |last: &'static str| {
        let mut body = String::new();
        for message in messages.into_iter().chain([last]) {
            let keep = &mut |row: xorcast_table::MessageRow| body.extend([row.text(), "\n"]);
            xorcast_table::message_rows("t", &message.into(), xorcast_table::CsvAs::Whole, keep).unwrap();
        }
        written(table, WriteFormat::Json, body).map(|it| (it.sightings.len(), it.bad.rows)).unwrap()
    };
    assert_eq!(counts(r#"{"m": "f", "ts": "2027-01-15", "kw": "1.500", "volts": "230.000"}"#), (6, 0));
    let grouped =
        r#"[{"m": "f", "ts": "2027-01-15", "volts": "950"}, {"m": "g", "ts": "2027-01-15", "volts": "12.000"}]"#;
    assert_eq!(counts(grouped), (6, 1));
    let beside_others = r#"[{"m": "f", "ts": "2027-01-15", "volts": "950"}, {"m": "4.2", "ts": "2027-01-15", "kw": 0.5, "volts": "12.000"}]"#;
    assert_eq!(counts(beside_others), (6, 1));
}

#[test]
fn a_message_that_shows_decimal_commas_is_read_by_them() {
    let (message, mut body) = ("meter;ts;kw;note\na;2027-01-15;0,5;1,5\nb;2027-01-15;1.234;\n", String::new());
    let keep = &mut |row: xorcast_table::MessageRow| body += row.text();
    xorcast_table::message_rows("t", &message.into(), xorcast_table::CsvAs::Whole, keep).unwrap();
    let (rows, reasons) = write(COLUMNS, WriteFormat::Json, body);
    assert_eq!((&*rows, reasons.len()), ("a,2027-01-15T00:00:00Z,0.500,\"1,5\"\n", 1));
}

#[test]
fn a_comma_among_whole_numbers_costs_a_message_only_its_row() {
    let table = "(m VARCHAR, ts TIMESTAMP, kw DOUBLE, wh INT, PRIMARY KEY (m, ts))";
    let read = |message: &'static str| {
        let mut body = String::new();
        let keep = &mut |row: xorcast_table::MessageRow| body += row.text();
        xorcast_table::message_rows("t", &message.into(), xorcast_table::CsvAs::Whole, keep).unwrap();
        write(table, WriteFormat::Json, body)
    };
    let (rows, reasons) = read("m;ts;kw;wh\na;2027-01-15;1.234;5\nb;2027-01-15;3.456;7,5\n");
    assert_eq!((&*rows, reasons.len()), ("a,2027-01-15T00:00:00Z,1.234,5\n", 1));
}

#[test]
fn an_inner_object_may_begin_a_line_and_a_field_may_repeat_the_time_in_another_unit() {
    let table = format!("{COLUMNS} WITH (timestamp_format = 'unix_ms')");
    let objects = "{\"meter\": \"a\", \"ts\": 1800000000000, \"kw\": 1, \"more\":\n{\"x\": 1}}\n".repeat(2);
    let writes = [(WriteFormat::Json, &*objects), (lines(1_000_000_000), "t,meter=a kw=1,ts=1800000000i 1800000000")];
    assert_eq!(writes.map(|(format, body)| written(&table, format, body).unwrap().sightings.len()), [2, 1]);
}

#[test]
fn tags_may_be_all_of_a_tables_values() {
    let (table, body) = (COLUMNS.replace("kw DECIMAL(9, 3), ", ""), "t,meter=a,note=open value=1 1800000000");
    assert_eq!(write(&table, lines(1_000_000_000), body), ("a,2027-01-15T08:00:00Z,open\n".into(), Vec::new()));
}

#[test]
fn many_long_rows_make_a_file_that_can_be_read() {
    let body = format!("t,meter=a note=\"{}\" 1800000000", "x".repeat(1 << 20));
    let long = |number: usize| {
        written(COLUMNS, lines(1_000_000_000), body.replacen('x', &number.to_string(), 1)).unwrap().rows
    };
    let (table, mut file) =
        (Table::parse(&format!("CREATE TABLE t {COLUMNS}")).unwrap(), tempfile::NamedTempFile::new().unwrap());
    let mut keep = |piece: bytes::Bytes| Ok(std::io::Write::write_all(&mut file, &piece)?);
    table.join_writes(&mut (0..140).map(long).map(Ok), &mut keep).unwrap();
    assert_eq!(table.read(file.path(), "a").unwrap().map(|rows| rows.unwrap().num_rows()).sum::<usize>(), 140);
}

#[test]
fn parquet_may_not_inflate_to_many_long_rows() {
    let columns: [(_, ArrayRef); 2] = [
        ("ts", Arc::new(TimestampNanosecondArray::from(vec![1_800_000_000_000_000_000; 3]))),
        ("note", Arc::new(StringArray::from(vec!["x".repeat(7 << 20); 3]))),
    ];
    let outcome = written("(ts TIMESTAMP, note VARCHAR)", WriteFormat::File, parquet(columns));
    assert!(matches!(outcome, Err(EngineError::Memory(_))));
}

#[test]
fn ignored_columns_have_a_spelling_that_the_release_before_skips() {
    let plain = "CREATE TABLE t (ts TIMESTAMP, kw BIGINT) WITH (comment = ' -- From cluster version 3 on: x'";
    let info = |text: &str| Table::parse(text).unwrap().info();
    let hidden = info(&format!("{plain}, ignored_columns = ('it''s', 'b'))")).definition_for_0_7.unwrap();
    let (read, comment) = hidden.rsplit_once(" --").unwrap();
    assert_eq!((read, &info(&hidden).definition), (info(&format!("{plain})")).definition.as_str(), &hidden));
    assert!(comment.ends_with("ignored_columns = ('it''s', 'b')"), "{comment}");
}

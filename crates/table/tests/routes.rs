//! The same rows, good and bad, give the same table by every route and in any batches.

#[allow(dead_code)]
mod common;

use std::sync::Arc;

use arrow::array::{ArrayRef, StringArray};
use bytes::Bytes;
use itertools::Itertools;
use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::RngSeed;
use serde_json::Value;
use xorcast_model::writes::{Cells, Write, WriteFormat};
use xorcast_model::{Scratch, Window};
use xorcast_table::{CsvAs, MessageRow, Table, measurements, message_rows};

const NAMES: [&str; 4] = ["meter", "ts", "kw", "note"];
const COLUMNS: &str = "(meter VARCHAR, ts TIMESTAMP, kw DECIMAL(9, 3), note VARCHAR, PRIMARY KEY (meter, ts))";
const OPTIONS: [&str; 3] = [
    "",
    ", interval_end_seconds = 900, null = '-1'",
    ", time_zone = 'Europe/Paris', skipped_hour = 'drop', decimal_mark = ','",
];

type Row = [String; 4];

fn row() -> impl Strategy<Value = Row> {
    let text = || "(x[ab ,=\"'\\\\#é{}\\[]{0,5}y)?";
    let kw = select(&["1", "-1", "2.5", "2,5", "1e2", "0.0001", "NaN", "n/a", "99999999", ""][..]);
    (text(), 1_800_000_000..1_800_009_000_i64, kw, text())
        .prop_map(|(meter, time, kw, note)| [meter, time.to_string(), kw.into(), note])
}

fn csv(rows: &[Row]) -> String {
    let line = |row: &Row| row.iter().map(|cell| format!("\"{}\"", cell.replace('"', "\"\""))).join(",") + "\n";
    NAMES.join(",") + "\n" + &String::from_iter(rows.iter().map(line))
}

fn objects(rows: &[Row]) -> Vec<String> {
    let object = |row: &Row| Value::from_iter(NAMES.into_iter().zip(row.clone())).to_string();
    // As Python writes it.
    rows.iter().map(|row| object(row).replace("\"NaN\"", "NaN")).collect()
}

fn lines(rows: &[Row]) -> String {
    let line = |[meter, time, kw, note]: &Row| {
        let meter = meter.replace(',', "\\,").replace('=', "\\=").replace(' ', "\\ ");
        format!("t,meter={meter} kw=\"{kw}\",note=\"{}\" {time}\n", note.replace('\\', "\\\\").replace('"', "\\\""))
    };
    rows.iter().map(line).collect()
}

fn line_format() -> WriteFormat {
    WriteFormat::Lines { measurement: "t".into(), tick_ns: 1_000_000_000 }
}

fn garbled(lines: &[u8]) -> u64 {
    xorcast_table::garbled_lines(lines, &["t".into()])
}

/// What has come by one route.
struct Taken {
    table: Table,
    csv: CsvAs,
    rows: Vec<Bytes>,
    good_rows: usize,
    bad_rows: u64,
}

impl Taken {
    fn new(columns: &str) -> Self {
        let table = Table::parse(&format!("CREATE TABLE t {columns}")).unwrap();
        Self { table, csv: CsvAs::Whole, rows: Vec::new(), good_rows: 0, bad_rows: 0 }
    }

    fn write(&mut self, format: WriteFormat, body: impl Into<Bytes>) {
        let write = Write {
            format,
            body: body.into(),
            plausible: Window::ALL,
            folder: std::env::temp_dir(),
            ignores_unknown_fields: false,
            old_backslashes_through_unix_ms: None,
        };
        let written = self.table.read_write(&write).unwrap();
        self.good_rows += written.sightings.len();
        self.bad_rows += written.bad.rows + written.strays.rows;
        self.rows.push(written.rows);
    }

    /// They share their files, as a collector's do. Gives the number of their rows, by the messages as they were sent.
    fn publish(&mut self, messages: &[impl Into<Bytes> + Clone]) -> usize {
        let (mut json, mut lines, mut sent_lines) = (Vec::new(), Vec::new(), 0);
        for message in messages.iter().cloned().map(Into::into) {
            let before = lines.len();
            let mut keep = |row| match row {
                MessageRow::Json(text) | MessageRow::Refused(text) | MessageRow::WholeCsv(text) => json.push(text),
                MessageRow::LineProtocol(text) => lines.push(text),
            };
            message_rows("t", &message, self.csv, &mut keep).unwrap();
            if lines.len() > before {
                let text = message.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&message).trim_ascii_start();
                sent_lines += garbled(text) + measurements(text).unwrap().get("t").map_or(0, |it| it.rows);
            }
        }
        self.write(WriteFormat::Json, json.join("\n"));
        self.write(line_format(), lines.join("\n"));
        // The box counts these itself, beside those that the table refuses.
        self.bad_rows += garbled(lines.join("\n").as_bytes());
        json.len() + sent_lines as usize
    }

    fn copy(&mut self, rows: &[Row]) {
        let pieces = rows.iter().map(|row| Scratch::unlimited().keep(row.join("\0") + "\0").unwrap()).collect();
        let cells = Cells { columns: NAMES.map(String::from).into(), pieces, has_sql_numbers: false };
        let mut keep = |piece| {
            self.rows.push(piece);
            Ok(())
        };
        self.bad_rows += self.table.read_cells(&cells, &mut keep).unwrap().rows;
    }

    fn file(&self) -> Vec<u8> {
        let mut file = Vec::new();
        let mut keep = |piece: Bytes| {
            file.extend(piece);
            Ok(())
        };
        self.table.join_writes(&mut self.rows.iter().cloned().map(Ok), &mut keep).unwrap();
        file
    }
}

const ROUTES: [fn(&mut Taken, &[Row]); 11] = [
    |to, rows| to.write(WriteFormat::File, csv(rows)),
    |to, rows| {
        let column = |at: usize| Arc::new(StringArray::from_iter_values(rows.iter().map(|row| &row[at]))) as ArrayRef;
        to.write(WriteFormat::File, common::parquet((0..NAMES.len()).map(|at| (NAMES[at], column(at)))));
    },
    |to, rows| to.write(WriteFormat::Json, objects(rows).join("\n")),
    |to, rows| to.write(WriteFormat::Json, format!("[{}]", objects(rows).join(", "))),
    |to, rows| to.write(line_format(), lines(rows)),
    |to, rows| _ = to.publish(&[csv(rows)]),
    |to, rows| {
        to.csv = CsvAs::Rows;
        to.publish(&[csv(rows)]);
    },
    |to, rows| _ = to.publish(&objects(rows)),
    |to, rows| _ = to.publish(&[format!("[\n  {}\n]", objects(rows).join(",\n  "))]),
    |to, rows| _ = to.publish(&[format!("# 4\"\nother uptime=1 1\n{}", lines(rows))]),
    Taken::copy,
];

#[test]
fn a_message_of_csv_has_the_checks_of_a_file() {
    for (message, good, bad) in [
        ("meter,ts,kw,size\na,2027-01-15,1,\"3\"\"\nb,2027-01-15,1,none\n", "", 2),
        ("meter,ts,kw,note\nTotal,2027-01-15,1,\n", "Total,2027-01-15T00:00:00Z,1.000,\n", 0),
        ("meter,ts,kw,kw\na,2027-01-15,1,2\n", "", 1),
        ("ts, meter, kw\n2027-01-15, a, 1\n", "a,2027-01-15T00:00:00Z,1.000,\n", 0),
    ] {
        for csv in [CsvAs::Whole, CsvAs::Rows] {
            let mut taken = Taken { csv, ..Taken::new(COLUMNS) };
            taken.publish(&[message]);
            assert_eq!((&*common::read(COLUMNS, taken.file()).unwrap(), taken.bad_rows), (good, bad), "{message}");
        }
    }
}

#[test]
fn each_garbled_line_of_a_message_is_one_bad_row() {
    let good = "t,meter=a kw=1 1800000000\n";
    for garbled in [&b"t kw"[..], b"t,meter=a note=\"x", b"other", b"other x=\"", b",", b"other,a=\xff x=1 1"] {
        let mut taken = Taken::new(COLUMNS);
        taken.publish(&[[good.as_bytes(), b"other x=1 1\n", garbled].concat(), good.into()]);
        assert_eq!((taken.good_rows, taken.bad_rows), (2, 1), "{}", garbled.escape_ascii());
    }
}

#[test]
fn a_statement_keeps_the_pieces_by_which_a_repeated_request_is_known() {
    let (mut taken, row) = (Taken::new(COLUMNS), ["a", "2027-01-15", "1", ""].map(String::from));
    taken.copy(&[row.clone(), row]);
    assert_eq!(taken.rows.len(), 2);
}

/// Pieces of every format, in any order.
fn garbage() -> impl Strategy<Value = String> {
    let pieces =
        "t|t,meter=a| |,|=|kw=1|note=\"|\"|\\|\n|\n|\r|#| 1800000000|{|}|[|]|\"kw\":|1|NaN|é|\0|\u{feff}|meter,ts,kw\n";
    prop::collection::vec(select(pieces.split('|').collect_vec()), 0..30).prop_map(|pieces| pieces.concat())
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn every_route_gives_the_rows_of_a_file(
        batches in prop::collection::vec(prop::collection::vec(row(), 1..25), 1..4),
        options in select(&OPTIONS[..]),
    ) {
        // An undeclared decimal mark is shown by a file's other rows.
        let mark = if options.contains("decimal_mark") { "" } else { ", decimal_mark = '.'" };
        let table = format!("{COLUMNS} WITH (timestamp_format = '%s', bad_rows_percent = 100{options}{mark})");
        let expected = common::read(&table, csv(&batches.concat())).unwrap();
        let bad_rows = (batches.concat().len() - expected.lines().count()) as u64;
        for (number, route) in ROUTES.iter().enumerate() {
            let mut taken = Taken::new(&table);
            batches.iter().for_each(|rows| route(&mut taken, rows));
            let stored = common::read(&table, taken.file()).unwrap();
            prop_assert_eq!((&stored, taken.bad_rows), (&expected, bad_rows), "route {}", number);
        }
    }

    #[test]
    fn no_message_costs_its_neighbours_a_row(messages in prop::collection::vec(garbage(), 1..8)) {
        let table = format!("{COLUMNS} WITH (timestamp_format = '%s')");
        let (mut taken, good) = (Taken::new(&table), [["good", "1800000000", "1", "x"].map(String::from)]);
        let around = |message: &String| [lines(&good), message.clone(), lines(&good), objects(&good).concat()];
        let (mut whole, all) = (Taken::new(&table), messages.iter().flat_map(around).collect_vec());
        whole.publish(&all);
        prop_assert_eq!(common::read(&table, whole.file()).unwrap().matches("good,").count(), 3 * messages.len());
        taken.csv = CsvAs::Rows;
        let sent = taken.publish(&all);
        prop_assert_eq!(taken.good_rows + taken.bad_rows as usize, sent);
        prop_assert_eq!(common::read(&table, taken.file()).unwrap().matches("good,").count(), 3 * messages.len());
    }

    #[test]
    fn every_line_below_the_header_of_a_whole_message_is_stored_or_counted(
        tails in prop::collection::vec(prop_oneof![garbage(), Just("1".to_owned()), Just("x".to_owned())], 1..6),
    ) {
        let mut taken = Taken::new(&format!("{COLUMNS} WITH (timestamp_format = '%s')"));
        let line = |tail: &String| format!("m,1800000000,{}\n", tail.replace(['\n', '\r'], ""));
        taken.publish(&[format!("meter,ts,kw\n{}", String::from_iter(tails.iter().map(line)))]);
        prop_assert_eq!(taken.good_rows + taken.bad_rows as usize, tails.len());
    }

    #[test]
    fn no_garbage_costs_the_line_below_it(garbage in garbage()) {
        let table = format!("{COLUMNS} WITH (timestamp_format = '%s')");
        let (mut taken, good) = (Taken::new(&table), [["good", "1800000000", "1", "x"].map(String::from)]);
        taken.write(line_format(), format!("{garbage}\n{}{garbage}", lines(&good)));
        taken.write(WriteFormat::Json, format!("{garbage}\n{}\n{garbage}", objects(&good)[0]));
        prop_assert_eq!(common::read(&table, taken.file()).unwrap().matches("good,").count(), 2);
    }
}

#[test]
fn a_message_of_csv_is_read_by_the_options_of_its_table() {
    for (option, message, bad) in [
        ("footer = 'Total'", &b"meter,ts,kw,note\n\xc3\xa9,2027-01-15,3,\nTotal,,3,\n"[..], 0),
        ("comment = '#'", b"# kW\nmeter,ts,kw,note\n\xc3\xa9,2027-01-15,3,\n#b,2027-01-15,999,\n", 0),
        ("header = 'ignored'", b"meter,ts,Power,note\n\xc3\xa9,2027-01-15,3,\n", 0),
        ("header = 'none'", b"\xc3\xa9,2027-01-15,3,", 0),
        ("delimiter = '~'", b"meter~ts~kw\n\xc3\xa9~2027-01-15~3\nb~2027-01-15~x\n", 1),
        ("encoding = 'windows-1252'", b"meter;ts;kw\n\xe9;2027-01-15;3\n", 0),
        // UTF-8 with commas and a header is taken whatever the table's files are like.
        ("delimiter = ';', encoding = 'windows-1252', header = 'ignored'", b"ts,meter,kw\n2027-01-15,\xc3\xa9,3\n", 0),
        ("header = 'ignored'", b"meter,ts,note,kw\n\xc3\xa9,2027-01-15,,3\n", 0),
        ("header = 'ignored'", b"meter,ts,volts,kw\n\xc3\xa9,2027-01-15,230,3\n", 0),
        ("header = 'none'", b"meter,ts,volts,kw\n\xc3\xa9,2027-01-15,230,3\n", 0),
        ("require_line_end = true", b"meter,ts,kw\n\xc3\xa9,2027-01-15,3", 0),
        ("time_zone = 'Europe/London'", b"meter,ts,kw\n\xc3\xa9,2027-01-15,3\nb,2026-10-25 01:30,1\n", 1),
    ] {
        let table = format!("{COLUMNS} WITH ({option})");
        let mut taken = Taken::new(&table);
        taken.publish(&[message]);
        let stored = common::read(&table, taken.file()).unwrap();
        assert_eq!((&*stored, taken.bad_rows), ("é,2027-01-15T00:00:00Z,3.000,\n", bad), "{option}");
    }
}

#[test]
fn a_filler_in_doubt_costs_a_write_only_itself() {
    let mut taken = Taken::new(
        "(ts TIMESTAMP, wh INTEGER, pf DOUBLE, PRIMARY KEY (ts)) WITH (time_zone = 'Europe/Paris', skipped_hour = 'filler')",
    );
    taken.write(WriteFormat::Json, r#"[{"ts":"2026-03-29 01:45","wh":480},{"ts":"2026-03-29 02:15","wh":500}]"#);
    assert_eq!((taken.good_rows, taken.bad_rows), (1, 1));
}

//! What senders write or publish. An input's first byte chooses the table's options.

use std::sync::LazyLock;

use bytes::Bytes;
use xorcast_model::Window;
use xorcast_model::writes::{Write, WriteFormat};
use xorcast_table::{CsvAs, MessageRow, Table, message_rows};

const COLUMNS: &str = "meter VARCHAR, ts TIMESTAMP, kw DECIMAL(9, 3), n INTEGER, note VARCHAR, PRIMARY KEY (meter, ts)";
const OPTIONS: [&str; 4] = [
    "",
    "WITH (time_zone = 'Europe/Paris', repeated_hour = 'in_order', skipped_hour = 'filler', interval_end_seconds = 900)",
    "WITH (footer = 'Total', comment = '#', header = 'ignored', encoding = 'windows-1252')",
    "WITH (timestamp_columns = ('day', 'clock'), decimal_mark = ',', header = 'none')",
];
const GOOD_OBJECT: &str = r#"{"meter":"good","ts":"2027-01-05T10:15:00Z"}"#;
const GOOD_LINE: &str = "t,meter=good note=\"\" 1799144100";

static TABLES: LazyLock<[Table; 4]> =
    LazyLock::new(|| OPTIONS.map(|options| Table::parse(&format!("CREATE TABLE t ({COLUMNS}) {options}")).unwrap()));

/// No row may fail its write, and no message may cost the next one its row.
pub fn run(input: &[u8]) {
    let Some((&options, body)) = input.split_first() else { return };
    let (table, body) = (&TABLES[usize::from(options) % TABLES.len()], Bytes::copy_from_slice(body));
    let lines = || WriteFormat::Lines { measurement: "t".into(), tick_ns: 1_000_000_000 };
    let last_row = |format, body| {
        let write = Write {
            format,
            body,
            plausible: Window::ALL,
            folder: std::env::temp_dir(),
            ignores_unknown_fields: false,
            old_backslashes_through_unix_ms: None,
        };
        table.read_write(&write).unwrap().sightings.pop()
    };
    last_row(WriteFormat::Json, body.clone());
    last_row(lines(), body.clone());
    let (mut objects, mut texts) = (String::new(), String::new());
    for csv in [CsvAs::Whole, CsvAs::Rows] {
        let mut keep = |row| match row {
            MessageRow::Json(text) | MessageRow::Refused(text) | MessageRow::WholeCsv(text) => {
                objects += &(text + "\n")
            }
            MessageRow::LineProtocol(text) => texts += &(text + "\n"),
        };
        // A message that is too large to cut gives no rows.
        _ = message_rows("t", &body, csv, &mut keep);
    }
    for (format, before, good) in [(WriteFormat::Json, objects, GOOD_OBJECT), (lines(), texts, GOOD_LINE)] {
        let alone = last_row(format.clone(), good.into()).expect("it is a good row");
        assert_eq!(last_row(format, (before + good).into()), Some(alone));
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let bodies = [
        "t,meter=a\\ b kw=1.5,n=2i,note=\"x\\\"y\" 1799144100\n# c\nt,meter=c kw=-1e2 1799144160\n",
        r#"[{"meter":"a","ts":"2027-03-28 02:00","kw":0,"n":7},{"meter":"a","ts":"2027-03-28 03:00","kw":1,"n":7}]"#,
        "{\"meter\":\"a\",\"ts\":\"2027-10-31 02:30\",\"kw\":1}\n{\"meter\":\"\\u00e9\",\"day\":\"2027-01-05\",\"clock\":\"10:15\"}",
        "# kW\nmeter,ts,kw,n,note\na,2027-01-05 10:00-05:00,1.5,12.000,\"x,\"\"y\"\nTotal,,1.5,,\n",
        "a;2027-01-05;10:15;0,5;1;x\r\n",
    ];
    (0..4).flat_map(|options| bodies.map(|body| [&[options], body.as_bytes()].concat())).collect()
}

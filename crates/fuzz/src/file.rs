//! The files that users deliver. An input's first byte chooses the table's options.

use std::sync::LazyLock;

use arrow::array::RecordBatch;
use tempfile::NamedTempFile;
use xorcast_model::engine::{EngineError, Result};
use xorcast_table::{ParquetWriter, Table, write_csv_rows};

const COLUMNS: &str = "n BIGINT NOT NULL, d DECIMAL(9, 3), w DECIMAL(38, 10), f DOUBLE, r REAL, b BOOLEAN, day DATE, t TIME, \
                       ts TIMESTAMP, s VARCHAR";
const HEADER: &str = "n,d,w,f,r,b,day,t,ts,s\n";
const OPTIONS: [&str; 4] = [
    "",
    "WITH (null = '?', time_zone = 'Europe/Paris', repeated_hour = 'later', single_pass = true, thousands_mark = ',')",
    "WITH (decimal_mark = ',', timestamp_format = '%d/%m/%Y %H:%M', date_format = '%d.%m.%y', time_format = '%H%M')",
    "WITH (encoding = 'windows-1252', timestamp_format = 'unix_ms', require_line_end = true)",
];

static TABLES: LazyLock<[Table; 4]> =
    LazyLock::new(|| OPTIONS.map(|options| Table::parse(&format!("CREATE TABLE t ({COLUMNS}) {options}")).unwrap()));

fn read(table: &Table, bytes: &[u8]) -> Result<Vec<RecordBatch>> {
    let file = NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    table.read(file.path(), "file")?.collect()
}

fn csv_of(batches: &[RecordBatch]) -> Vec<u8> {
    let mut csv = HEADER.as_bytes().to_vec();
    batches.iter().for_each(|rows| write_csv_rows(rows, &mut csv).unwrap());
    csv
}

/// Whatever is taken must read back the same from our own output. Whatever is not must be blamed on the file.
pub fn run(input: &[u8]) {
    let Some((&options, file)) = input.split_first() else { return };
    match read(&TABLES[usize::from(options) % TABLES.len()], file).map(|rows| csv_of(&rows)) {
        Ok(csv) => assert!(csv_of(&read(&TABLES[0], &csv).unwrap()) == csv),
        Err(error) => assert!(matches!(error, EngineError::Invalid(_)), "{error}"),
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let rows = [
        "1,1.5,-15e-1,1e-7,nan,true,2027-01-05,7:05 PM,2027-01-05T10:15:00.25+01:00,\"a,\"\"b\"\n2,,,,,,,,,\n",
        "\"1,234\",?,1,inf,1,n,5 Jan 2027,07:05:01.25,2027-10-31 02:30, x \r\n",
        "1,\"0,5\",1,\"1,5e3\",2,0,05.01.27,0705,05/01/2027 10:15,é\n",
        "1,1,1,1,1,1,2027/1/5,10:15,1799144100000,x\n",
    ];
    let mut seeds =
        Vec::from_iter((0..).zip(rows).map(|(at, rows)| [&[at], HEADER.as_bytes(), rows.as_bytes()].concat()));
    let (rows, mut writer) =
        (read(&TABLES[0], &seeds[0][1..]).unwrap(), ParquetWriter::new(&TABLES[0].schema()).unwrap());
    seeds.push([vec![0], writer.write(&rows[0]).unwrap(), writer.finish().unwrap()].concat());
    seeds
}

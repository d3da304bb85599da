//! Prints a file as its table reads it: `clean SCHEMA_FILE DATA_FILE`.

use std::error::Error;
use std::io::Write;
use std::process::ExitCode;

use xorcast_table::{Table, csv_header, write_csv_rows};

fn main() -> ExitCode {
    clean().map_or_else(
        |error| {
            eprintln!("{error}");
            ExitCode::from(2)
        },
        |()| ExitCode::SUCCESS,
    )
}

fn clean() -> Result<(), Box<dyn Error>> {
    let [_, schema, data] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: clean SCHEMA_FILE DATA_FILE".into());
    };
    let table = Table::parse(&std::fs::read_to_string(schema)?)?;
    let mut out = csv_header(&table.schema());
    for batch in table.read(data.as_ref(), data)? {
        write_csv_rows(&batch?, &mut out)?;
        std::io::stdout().write_all(&std::mem::take(&mut out))?;
    }
    Ok(std::io::stdout().write_all(&out)?)
}

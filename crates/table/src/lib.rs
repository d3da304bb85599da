//! Table definitions, and the files that go in and come out.
//!
//! A value is read exactly as its file has it, or the whole file is refused with the line, the column and the cure.

mod alteration;
mod definition;
mod key;
pub mod limits;
mod options;
mod read;
mod repeated_file;
mod rereading;
mod spelled_offset;
mod write;

use arrow::array::RecordBatch;
use arrow::compute::CastOptions;
use arrow::util::display::FormatOptions;

pub use alteration::Alteration;
pub use definition::{Table, type_name};
pub use key::Key;
pub use read::{
    BadRows, CsvAs, MESSAGE_END, MessageRow, ParquetBytes, Reader, garbled_lines, infer, measurements, message_rows,
};
pub use rereading::Rereading;
pub use write::{
    ParquetWriter, columns_as_csv, csv_header, has_lone_empty_cell, lacking_column, read_result, result_columns,
    result_places, result_schema, share_column, write_csv_rows,
};

const SECOND_US: i64 = 1_000_000;
const DAY_US: i64 = 86_400 * SECOND_US;

/// Fails where Arrow's default would give NULL.
const CHECKED_CAST: CastOptions = CastOptions { safe: false, format_options: FormatOptions::new() };

/// What our Parquet files say has made them.
const OWN_WRITER: &str = "xorcast";
/// The key, in a Parquet footer, of the definition of the table whose stored rows the file holds.
const STORED_ROWS_KEY: &str = "xorcast.rows_of";

fn value_bytes(rows: &RecordBatch) -> usize {
    rows.columns().iter().map(|it| it.to_data().get_slice_memory_size().unwrap_or(0)).sum()
}

/// Someone's text, made short and harmless enough for a message.
fn excerpt(bytes: &[u8]) -> String {
    const CHARS_MAX: usize = 60;
    let text = String::from_utf8_lossy(&bytes[..bytes.len().min(4 * CHARS_MAX + 1)]);
    let more = if text.chars().count() > CHARS_MAX { "..." } else { "" };
    format!("\"{}\"{more}", text.chars().take(CHARS_MAX).map(visible).collect::<String>())
}

/// Control characters get their pictures, and those that would hide or reorder text are replaced.
fn visible(character: char) -> char {
    match character {
        '\0'..' ' => char::from_u32(0x2400 + u32::from(character)).unwrap_or(char::REPLACEMENT_CHARACTER),
        '\u{7f}'..='\u{9f}'
        | '\u{200b}'..='\u{200f}'
        | '\u{2028}'..='\u{202e}'
        | '\u{2060}'..='\u{2069}'
        | '\u{feff}' => char::REPLACEMENT_CHARACTER,
        _ => character,
    }
}

/// Text as an SQL string.
fn literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

//! Table definitions, and the files that go in and come out.
//!
//! A value is read exactly as its file has it, or the whole file is refused with the line, the column and the cure.

mod definition;
pub mod limits;
mod options;
mod read;
mod write;

use arrow::compute::CastOptions;
use arrow::util::display::FormatOptions;

pub use definition::Table;
pub use read::Reader;
pub use write::{ParquetWriter, csv_header, write_csv_rows};

const SECOND_US: i64 = 1_000_000;
const DAY_US: i64 = 86_400 * SECOND_US;

/// Fails where Arrow's default would give NULL.
const CHECKED_CAST: CastOptions = CastOptions { safe: false, format_options: FormatOptions::new() };

/// Someone's text, made short and harmless enough for a message.
fn excerpt(bytes: &[u8]) -> String {
    const BYTES_MAX: usize = 60;
    let more = if bytes.len() > BYTES_MAX { "..." } else { "" };
    format!("{:?}{more}", String::from_utf8_lossy(&bytes[..bytes.len().min(BYTES_MAX)]))
}

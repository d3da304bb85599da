//! What is refused for its size alone.

/// A `CREATE TABLE` statement.
pub const DEFINITION_BYTES_MAX: usize = 64 << 10;
/// One column or option in it.
pub const CLAUSE_TOKENS_MAX: usize = 64;
pub const TABLE_COLUMNS_MAX: usize = 1_000;
/// A file, before and after decompression.
pub const FILE_BYTES_MAX: u64 = 64 << 30;
/// A CSV row, which may span lines.
pub const ROW_BYTES_MAX: usize = 1 << 20;
/// A declared footer.
pub const FOOTER_LINES_MAX: usize = 100;
/// What is remembered of a file's rows in hours that the clocks repeat.
pub const REPEATED_HOUR_ENTRIES_MAX: usize = 1 << 20;
/// The header is one of this many first lines.
pub const HEADER_LINES_MAX: usize = 100;
/// The text in a Parquet row.
pub const PARQUET_ROW_BYTES_MAX: u64 = 15 << 20;
/// A Parquet page, once inflated. Most writers aim at 1 MiB, and DuckDB at up to 100.
pub const PARQUET_PAGE_BYTES_MAX: u64 = 128 << 20;
/// A Parquet footer, once decoded.
pub const PARQUET_FOOTER_BYTES_MAX: u64 = 128 << 20;
/// Lists and records within each other.
pub const PARQUET_DEPTH_MAX: usize = 100;
/// Bad rows of a wide table are slow to find.
pub const WRITE_READING_MAX: std::time::Duration = std::time::Duration::from_secs(60);
pub const WRITE_ROWS_MAX: u64 = 1_000_000;
/// Parquet may hold far more than its size.
pub const WRITE_VALUE_BYTES_MAX: usize = 128 << 20;
/// A page of each of its columns, once inflated.
pub const WRITE_PAGES_BYTES_MAX: u64 = 32 << 20;

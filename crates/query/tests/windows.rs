//! A file's rows, put in windows by their time.

use std::collections::BTreeMap;

use xorcast_model::Window;
use xorcast_model::engine::{Result, Timed};
use xorcast_table::Table;

const TABLE: &str = "CREATE TABLE t (ts TIMESTAMP, n INT) WITH (timestamp_format = '%s', window_seconds = 10)";
const LAST_PLAUSIBLE: Window = Window { start_unix_s: 50_000 };

#[derive(Debug, Default)]
struct Split {
    /// The rows that each window was said to have, and those in its chunks.
    rows: BTreeMap<i64, (u64, u64)>,
    strays: Vec<u8>,
}

fn split(table: &str, seconds: impl IntoIterator<Item = i64>) -> Result<Split> {
    split_from(Window::EARLIEST, table, seconds)
}

fn split_from(first_wanted: Window, table: &str, seconds: impl IntoIterator<Item = i64>) -> Result<Split> {
    let file = tempfile::NamedTempFile::new()?;
    std::fs::write(&file, seconds.into_iter().fold("ts,n\n".to_owned(), |csv, second| csv + &format!("{second},1\n")))?;
    let (mut split, schema) = (Split::default(), Table::parse(table)?.schema());
    let plausible = Window { start_unix_s: 10 }..=LAST_PLAUSIBLE;
    xorcast_query::engine().read_by_window(
        table,
        &file.path().into(),
        "in",
        plausible,
        first_wanted..=LAST_PLAUSIBLE,
        &mut |piece| {
            if let Timed::Rows(window, rows) = piece {
                split.rows.entry(window.start_unix_s).or_default().0 += rows;
            } else if let Timed::Chunk(window, chunk) = piece {
                let rows = xorcast_codec::read_chunk(&schema, &chunk, &[1])?.num_rows();
                split.rows.get_mut(&window.start_unix_s).unwrap().1 += rows as u64;
            } else if let Timed::Strays(_, csv) = piece {
                split.strays.extend(csv);
            }
            Ok(())
        },
    )?;
    Ok(split)
}

#[test]
fn a_window_has_its_start_and_not_its_close() {
    let split = split(TABLE, [9, 19, 20, 29, 30, 50_009, 50_010]).unwrap();
    assert_eq!(split.rows, [(10, (1, 1)), (20, (2, 2)), (30, (1, 1)), (50_000, (1, 1))].into());
    assert_eq!(split.strays, b"ts,n\n9,1\n50010,1\n");
}

#[test]
fn no_row_is_lost_among_more_windows_than_are_held_at_once() {
    let split = split(TABLE, (0..90_000).map(|row| 10 + row % 3_000 * 10)).unwrap();
    assert!(split.rows.len() == 3_000 && split.rows.values().all(|&rows| rows == (30, 30)));
}

#[test]
fn rows_of_windows_that_are_not_wanted_are_only_counted() {
    let rows = |seconds: &[i64]| split_from(Window { start_unix_s: 30 }, TABLE, seconds.to_vec()).unwrap().rows;
    assert_eq!(rows(&[20, 30, 19, 29]), [(10, (1, 0)), (20, (2, 0)), (30, (1, 1))].into());
    assert_eq!(rows(&[20, 21]), [(20, (2, 0))].into());
}

#[test]
fn a_table_needs_a_time_column() {
    assert!(split("CREATE TABLE t (n INT)", [1]).unwrap_err().to_string().contains("time_column"));
}

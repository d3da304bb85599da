//! Rows as text.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use xorcast_model::Window;
use xorcast_model::engine::{EngineError, Result, Timed, TimedSink};

use crate::{HUGE_KEY, Row, chunks};

/// With its Unix seconds, if it has a time.
pub type TimedRow = (Row, Option<i64>);

pub fn file(rows: &[Row]) -> String {
    rows.iter().map(|&row| line((row, None))).collect()
}

pub fn timed_file(rows: &[TimedRow]) -> String {
    rows.iter().copied().map(line).collect()
}

fn line(((key, value), unix_s): TimedRow) -> String {
    unix_s.map_or_else(|| format!("{key},{value}\n"), |unix_s| format!("{key},{value},{unix_s}\n"))
}

pub fn parse_line(line: &str) -> Option<TimedRow> {
    let mut fields = line.splitn(3, ',');
    let row = (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
    Some((row, fields.next().map(str::parse).transpose().ok()?))
}

fn parse(line: &str, name: &str) -> Result<TimedRow> {
    parse_line(line).ok_or_else(|| EngineError::Invalid(format!("{name} has a line that is not key,value")))
}

pub(crate) fn rows(text: &str, name: &str) -> Result<Vec<Row>> {
    text.lines().map(|line| Ok(parse(line, name)?.0)).collect()
}

/// Like a real reader, it has given the earlier rows' windows by the time that it meets a bad line.
pub fn split_by_window(
    text: &str,
    name: &str,
    window_s: u32,
    plausible: RangeInclusive<Window>,
    wanted: RangeInclusive<Window>,
    sink: TimedSink<'_>,
) -> Result<()> {
    let mut windows = BTreeMap::<Window, Vec<Row>>::new();
    for text in text.lines() {
        let (row, unix_s) = parse(text, name)?;
        match unix_s.map(|it| Window::containing(it, window_s)).filter(|window| plausible.contains(window)) {
            Some(window) => {
                windows.entry(window).or_default().push(row);
                sink(Timed::Rows(window, 1))?;
            }
            None => sink(Timed::Strays(1, line((row, unix_s)).into()))?,
        }
    }
    for (&window, rows) in windows.range(wanted) {
        let huge = rows.iter().find(|row| row.0 == HUGE_KEY).map(|_| vec![0; 64 << 20].into());
        chunks(rows).into_iter().chain(huge).try_for_each(|chunk| sink(Timed::Chunk(window, chunk)))?;
    }
    Ok(())
}

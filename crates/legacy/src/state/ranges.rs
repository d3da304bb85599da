//! What a job reads when it has a range of windows, in which each table has windows of its own length.

use std::collections::BTreeSet;
use std::ops::Range;

use xorcast_model::Window;

use super::{Gaps, Position, Rules, State, schedule_behind};

/// A range may have this many windows of one table. That is a hundred days of quarter hours.
pub const RANGE_WINDOWS_MAX: usize = 10_000;

/// How a table's input in some windows stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InputChange {
    /// `None` for a table of results.
    pub rows: Option<u64>,
    /// When a file was last added or withdrawn, or a result committed.
    pub at: Position,
}

/// Who reads a range. That decides what it asks of the time before a schedule's first window.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Asker {
    Schedule,
    Job,
    Query,
}

pub fn window_after(window: Window, seconds: i64) -> Window {
    Window { start_unix_s: window.start_unix_s.saturating_add(seconds) }
}

/// The windows of this length that start in a range, up to one more than a job may read.
pub(super) fn steps(range: Range<Window>, window_s: u32) -> impl Iterator<Item = Window> {
    all_steps(range, window_s).take(RANGE_WINDOWS_MAX + 1)
}

pub(super) fn all_steps(range: Range<Window>, window_s: u32) -> impl Iterator<Item = Window> {
    let first = Window::containing(window_after(range.start, i64::from(window_s) - 1).start_unix_s, window_s);
    let windows = std::iter::successors(Some(first), move |&window| Some(window_after(window, window_s.into())));
    windows.take_while(move |window| *window < range.end)
}

/// The windows from `last` back to `first` that start in `range`. There are none while their length is not known.
pub(super) fn starts(
    first: Window,
    last: Window,
    range: &Range<Window>,
    window_s: u32,
) -> impl Iterator<Item = Window> + use<> {
    let (first, last) = (first.max(range.start), last.min(window_after(range.end, -1)));
    let newest = (window_s > 0 && first <= last && !range.is_empty())
        .then(|| last.start_unix_s.checked_sub(last.start_unix_s.rem_euclid(window_s.into())))
        .flatten();
    let starts = std::iter::successors(newest, move |start_unix_s| start_unix_s.checked_sub(window_s.into()));
    starts.map(|start_unix_s| Window { start_unix_s }).take_while(move |&window| window >= first)
}

impl State {
    /// `windows`, and those that the table has or should have in the range.
    pub fn windows_read(
        &self,
        table: &str,
        windows: &BTreeSet<Window>,
        range: Option<&Range<Window>>,
    ) -> BTreeSet<Window> {
        let (Some(range), Some(data)) = (range, self.tables.get(table)) else { return windows.clone() };
        let listed = data.windows.range(range.clone()).map(|(&window, _)| window);
        let expected = (data.window_s > 0).then(|| steps(range.clone(), data.window_s)).into_iter().flatten();
        // Without a calendar, one window stands for those that the range may lack.
        let is_blind = data.window_s == 0 && !data.table.is_lookup && self.follows(Rules::Second);
        listed.chain(expected).chain(is_blind.then_some(range.start)).chain(windows.iter().copied()).collect()
    }

    /// A job reads the same windows of all its tables. Those of a table with shorter ones lie inside this table's own.
    fn is_part_of_another(&self, table: &str, window: Window, read: &BTreeSet<Window>) -> bool {
        self.tables.get(table).filter(|data| self.follows(Rules::Second) && data.window_s > 0).is_some_and(|data| {
            let own = Window::containing(window.start_unix_s, data.window_s);
            own != window && read.contains(&own) && !data.windows.contains_key(&window) && !data.tombstones.has(window)
        })
    }

    /// What a job would lack now, be its tables of readings or of results.
    pub fn gaps_in(
        &self,
        tables: &BTreeSet<String>,
        windows: &BTreeSet<Window>,
        range: Option<&Range<Window>>,
        is_scheduled: bool,
    ) -> Gaps {
        self.gaps_for(if is_scheduled { Asker::Schedule } else { Asker::Job }, tables, windows, range)
    }

    pub(super) fn gaps_for(
        &self,
        asker: Asker,
        tables: &BTreeSet<String>,
        windows: &BTreeSet<Window>,
        range: Option<&Range<Window>>,
    ) -> Gaps {
        let (mut all, is_scheduled) = (Gaps::default(), asker == Asker::Schedule);
        for table in tables {
            let Gaps { missing_boxes, refused_files, left_out, shortfalls, expired, sourceless, results } =
                match schedule_behind(table) {
                    Some(_) => self.result_gaps(table, windows, range, asker),
                    None => {
                        let mut read = self.windows_read(table, windows, range);
                        read.retain(|&window| tables.len() == 1 || !self.is_part_of_another(table, window, windows));
                        self.gaps_of(&[table.clone()].into(), &read, is_scheduled)
                    }
                };
            all.missing_boxes.extend(missing_boxes);
            all.refused_files.extend(refused_files);
            all.left_out.extend(left_out);
            all.shortfalls.extend(shortfalls);
            all.expired.extend(expired);
            all.sourceless.extend(sourceless);
            all.results.extend(results);
        }
        all
    }

    /// `None` if no file has ever come for these windows. A table of results counts only if some schedule reads it.
    pub fn input_change(&self, table: &str, windows: Range<Window>) -> Option<InputChange> {
        if let Some(schedule) = schedule_behind(table) {
            let at = self.schedule_book.revised_at.get(schedule)?.range(windows).map(|(_, &at)| at).max()?;
            return Some(InputChange { rows: None, at });
        }
        let filled = self.tables.get(table)?.windows.range(windows).map(|(_, files)| files);
        let at = filled.clone().map(|files| files.changed_at).max().filter(|&at| at > 0)?;
        Some(InputChange { rows: Some(filled.fold(0, |rows, files| rows.saturating_add(files.totals.rows))), at })
    }
}

//! Files of old rows, such as a year's export, which must hold back no live file and fit in memory whatever their order.
//!
//! Every file starts in the live lane, and leaves it as soon as it shows itself as history. History is taken one file at a
//! time, in passes: each reads the whole file, but keeps only some windows' rows. Storing them takes longer than reading.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use xorcast_model::Window;
use xorcast_net::Urgency;

/// A file with rows of more windows is history, since each window costs a round of fsyncs. A live file may well have late rows of all the past day.
const LIVE_WINDOWS_MAX: usize = 256;
/// About two seconds of parsing, and more than any box collects in a minute.
const LIVE_OLD_ROWS_MAX: u64 = 5_000_000;
/// Fewer than the reader holds open at once, so that a window's rows make few chunks.
const WINDOWS_PER_PASS: usize = 900;
/// After its window's close: the default deadline.
const AWAITED_MS_MAX: i64 = 60_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    Live,
    History,
}

/// A file whose newest rows are of this window is part of a backlog once no first result waits for it.
pub fn urgency(newest: Window, now_unix_ms: i64, window_s: u32) -> Urgency {
    let awaited_ms = AWAITED_MS_MAX.min(i64::from(window_s) * 1000);
    let is_live = now_unix_ms < newest.close_unix_ms(window_s).saturating_add(awaited_ms);
    if is_live { Urgency::Due } else { Urgency::Background }
}

/// Watches a file's rows go by.
pub(crate) struct Gauge {
    last_closed: Window,
    old_rows: u64,
}

impl Gauge {
    pub fn new(last_closed: Window) -> Self {
        Self { last_closed, old_rows: 0 }
    }

    /// Counts `rows` more rows of `window`. `windows` is how many different ones the file has had so far.
    pub fn is_history(&mut self, window: Window, rows: u64, windows: usize) -> bool {
        self.old_rows += if window < self.last_closed { rows } else { 0 };
        windows > LIVE_WINDOWS_MAX || self.old_rows > LIVE_OLD_ROWS_MAX
    }
}

/// The windows whose rows the first pass stores. It only counts the rows of earlier ones.
pub(crate) fn first_pass(
    lane: Lane,
    plausible: RangeInclusive<Window>,
    now_unix_s: i64,
    window_s: u32,
) -> RangeInclusive<Window> {
    match lane {
        Lane::Live => plausible,
        Lane::History => {
            // A file that comes again has only the windows that it had.
            let newest_unix_s = now_unix_s.min(plausible.end().start_unix_s);
            Window::containing(newest_unix_s - WINDOWS_PER_PASS as i64 * i64::from(window_s), window_s)
                ..=*plausible.end()
        }
    }
}

/// The windows for the next pass: the newest of those that are not listed yet.
pub(crate) fn next_pass(unlisted: &BTreeMap<Window, u64>) -> RangeInclusive<Window> {
    let mut newest = unlisted.keys().rev().take(WINDOWS_PER_PASS).copied();
    let last = newest.next().expect("some are left");
    newest.last().unwrap_or(last)..=last
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_pass_over_a_file_that_comes_again_takes_its_newest_windows_however_old() {
        let window = |number: i64| Window { start_unix_s: number * 900 };
        let wanted = first_pass(Lane::History, window(0)..=window(2_000), window(10_000).start_unix_s, 900);
        assert_eq!(wanted, window(2_000 - WINDOWS_PER_PASS as i64)..=window(2_000));
    }
}

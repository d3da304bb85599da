//! Says against which windows a stream's refused rows count: a row's own, or else those of the rows beside it and
//! those that late rows may still come for.

use std::collections::BTreeSet;

use xorcast_catalog::input::{Mark, SkipCount, SkipCounts};
use xorcast_model::Window;
use xorcast_model::writes::Written;

/// Then new counts begin.
const COUNTS_MAX: usize = 1_000;

#[derive(Default)]
pub(crate) struct Skipper {
    began: Option<Mark>,
    counts: SkipCounts,
    /// That of the last row so far.
    last_window: Option<Window>,
    /// Rows that came alone and without a time, and the window before them. They also count against the next row's.
    lone_rows: Option<(u64, Window)>,
}

impl Skipper {
    /// `windows` are those of the write's good rows, in their order. The source is `presumed` to be in a window until it has
    /// had a row, and `still_open` are those within its lateness. Gives the counts that have changed.
    pub fn add(
        &mut self,
        written: &Written,
        mut windows: impl DoubleEndedIterator<Item = Window> + Clone,
        presumed: Window,
        still_open: impl Iterator<Item = Window>,
        new_mark: impl Fn() -> Mark,
    ) -> SkipCounts {
        let mut added = Vec::from_iter(written.refused_by_window.iter().map(|(&window, &rows)| (window, None, rows)));
        if let Some((next, (rows, before))) = windows.clone().next().and_then(|it| Some((it, self.lone_rows.take()?))) {
            added.extend((next != before).then_some((next, Some(before), rows)));
        }
        let untimed = written.refused_rows() - written.refused_by_window.values().sum::<u64>();
        if untimed > 0 {
            let mut beside = BTreeSet::from_iter(windows.clone().chain(written.refused_by_window.keys().copied()));
            if beside.is_empty() {
                let (rows, before) = self.lone_rows.get_or_insert((0, self.last_window.unwrap_or(presumed)));
                *rows += untimed;
                beside.insert(*before);
            }
            beside.extend(still_open);
            let mut previous = None;
            added.extend(beside.into_iter().map(|window| (window, previous.replace(window), untimed)));
        }
        self.last_window = windows.next_back().or(self.last_window);
        if self.counts.0.len() >= COUNTS_MAX {
            (self.began, self.counts) = Default::default();
        }
        let count = |(window, previous, rows)| {
            let key = (window, SkipCount { began: *self.began.get_or_insert_with(&new_mark), previous });
            let count = self.counts.0.entry(key).or_default();
            *count += rows;
            (key, *count)
        };
        let mut changed = SkipCounts::default();
        changed.0.extend(added.into_iter().map(count));
        changed
    }
}

#[cfg(test)]
mod tests {
    use xorcast_model::writes::Refusals;

    use super::*;

    /// Each as its window, the one before that shares the rows, and the count.
    fn add(skipper: &mut Skipper, good: &[i64], timed: &[(i64, u64)], untimed: u64) -> Vec<(i64, Option<i64>, u64)> {
        add_while(&[], skipper, good, timed, untimed)
    }

    fn add_while(
        open: &[i64],
        skipper: &mut Skipper,
        good: &[i64],
        timed: &[(i64, u64)],
        untimed: u64,
    ) -> Vec<(i64, Option<i64>, u64)> {
        let window = |start_unix_s| Window { start_unix_s };
        let written = Written {
            bad: Refusals { rows: untimed + timed.iter().map(|it| it.1).sum::<u64>(), reasons: Vec::new() },
            refused_by_window: timed.iter().map(|&(start, rows)| (window(start), rows)).collect(),
            ..Written::default()
        };
        let changed = skipper.add(
            &written,
            good.iter().copied().map(window),
            window(99),
            open.iter().copied().map(window),
            || Mark { run: 1, serial: 1 },
        );
        changed
            .0
            .into_iter()
            .map(|((it, count), rows)| (it.start_unix_s, count.previous.map(|it| it.start_unix_s), rows))
            .collect()
    }

    #[test]
    fn a_row_with_a_time_counts_against_its_own_window_alone_and_counts_only_rise() {
        let skipper = &mut Skipper::default();
        assert_eq!(add(skipper, &[5, 6], &[(1, 2)], 0), [(1, None, 2)]);
        assert_eq!(add(skipper, &[6], &[], 0), []);
        assert_eq!(add(skipper, &[], &[(1, 3)], 0), [(1, None, 5)]);
    }

    #[test]
    fn one_without_counts_against_those_of_its_write_or_else_of_the_rows_before_and_after() {
        let skipper = &mut Skipper::default();
        assert_eq!(add(skipper, &[5, 6], &[], 1), [(5, None, 1), (6, Some(5), 1)]);
        assert_eq!(add(skipper, &[], &[], 2), [(6, None, 2)]);
        assert_eq!(add(skipper, &[7, 8], &[], 0), [(7, Some(6), 2)]);
        assert_eq!(add(skipper, &[9], &[], 0), []);
    }

    #[test]
    fn one_without_also_counts_against_the_windows_that_are_still_open() {
        let skipper = &mut Skipper::default();
        assert_eq!(add_while(&[5], skipper, &[6], &[(6, 1)], 0), [(6, None, 1)]);
        assert_eq!(add_while(&[5], skipper, &[], &[], 20), [(5, None, 20), (6, Some(5), 20)]);
    }
}

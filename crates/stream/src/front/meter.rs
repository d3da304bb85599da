//! When one meter was heard, and at what pace.

use std::collections::VecDeque;

const STEPS_MAX: usize = 5;
const RUNS_MAX: usize = 8;

pub(super) struct Meter {
    pub latest_unix_ms: i64,
    /// By the source's age.
    pub heard_at_ms: i64,
    /// Between its last few rows.
    steps_ms: VecDeque<i64>,
    /// Its rows without a gap, in order.
    runs: Vec<(i64, i64)>,
    /// Where its last write ended.
    written_unix_ms: i64,
    is_ahead_of_clock: bool,
    /// A row that may show its clock to be right, and how far the source had come then.
    reference: Option<(i64, i64)>,
}

impl Meter {
    pub fn new(heard_at_ms: i64, reference: Option<(i64, i64)>) -> Self {
        let (steps_ms, runs, written_unix_ms, is_ahead_of_clock) = Default::default();
        Self { latest_unix_ms: i64::MIN, heard_at_ms, steps_ms, runs, written_unix_ms, is_ahead_of_clock, reference }
    }

    /// `times` are in order.
    pub fn hear(&mut self, times: &[i64], silence_ms: i64) {
        self.written_unix_ms = times[times.len() - 1];
        // A clock that was set right goes back.
        if self.runs.is_empty() || (self.is_ahead_of_clock && self.written_unix_ms + silence_ms < self.latest_unix_ms) {
            self.latest_unix_ms = times[0];
        }
        for &unix_ms in &times[times.partition_point(|&it| it <= self.latest_unix_ms)..] {
            let step_ms = unix_ms - std::mem::replace(&mut self.latest_unix_ms, unix_ms);
            self.heard_at_ms += step_ms.min(silence_ms);
            self.steps_ms.truncate(STEPS_MAX - 1);
            self.steps_ms.push_front(step_ms);
        }
        self.runs.extend(super::runs(times, silence_ms));
        self.runs.sort_unstable();
        self.runs.dedup_by(|later, earlier| {
            let joins = later.0 - earlier.1 <= silence_ms;
            earlier.1 = if joins { earlier.1.max(later.1) } else { earlier.1 };
            joins
        });
    }

    pub fn first_unix_ms(&self) -> i64 {
        self.runs[0].0
    }

    /// The usual time between its rows, once it has come twice.
    pub fn pace_ms(&self) -> Option<i64> {
        let at_most = |step_ms: i64| self.steps_ms.iter().filter(|&&it| it <= step_ms).count();
        self.steps_ms.iter().copied().filter(|&it| 2 * at_most(it) >= self.steps_ms.len()).min()
    }

    /// Only a steady pace shows when the next row comes.
    pub fn owes_nothing_through(&self) -> i64 {
        let steps = self.steps_ms.front().zip(self.steps_ms.get(1)).zip(self.pace_ms());
        let steady = steps
            .filter(|&((last, before), pace_ms)| [last, before].iter().all(|&it| 10 * (it - pace_ms).abs() <= pace_ms));
        self.latest_unix_ms + steady.map_or(0, |((last, before), _)| last.min(before) - 1)
    }

    /// The first and the last moment of each stretch in which it was due, and did not come.
    pub fn absences(&self) -> impl Iterator<Item = (i64, i64)> {
        self.pace_ms().into_iter().flat_map(|pace_ms| {
            let returns = self.runs[1..].iter().map(|it| it.0 - 1).chain([i64::MAX]);
            let later =
                self.runs.iter().map(move |it| it.1 + pace_ms).zip(returns).filter(|(first, last)| first <= last);
            later.chain([(i64::MIN, self.first_unix_ms() - pace_ms)])
        })
    }

    /// A clock that agrees with the source's now, and did so before, was right in between. Gives its rows of that time, which
    /// count even if every other meter was missing.
    pub fn borne_out_by(&mut self, front_unix_ms: i64, silence_ms: i64) -> Vec<(i64, i64)> {
        let error_ms_max = self.pace_ms().unwrap_or(0).min(silence_ms);
        let (agrees, now) =
            (|&(own, all): &(i64, i64)| (own - all).abs() <= error_ms_max, (self.latest_unix_ms, front_unix_ms));
        let Some((from, _)) = agrees(&now).then(|| self.reference.replace(now)).flatten().filter(agrees) else {
            return Vec::new();
        };
        self.runs.iter().map(|it| (it.0.max(from), it.1.min(now.0))).filter(|(first, last)| first < last).collect()
    }

    /// Keeps the newest run, and those that are nearest to where it now writes.
    pub fn tidy(&mut self, now_unix_ms: i64) {
        self.is_ahead_of_clock = self.latest_unix_ms > now_unix_ms;
        if self.runs.len() > RUNS_MAX {
            let newest = self.runs.pop();
            self.runs.sort_unstable_by_key(|it| (it.0 - self.written_unix_ms).max(self.written_unix_ms - it.1));
            self.runs = self.runs[..RUNS_MAX - 1].iter().copied().chain(newest).collect();
            self.runs.sort_unstable();
        }
    }
}

//! Decides what a box may vouch for, from what it has acknowledged and what is left in its folder.

use std::collections::BTreeSet;
use std::ffi::OsString;

use xorcast_model::Window;

use super::folder::{Entry, Readiness};

/// How far a collector's clock may be ahead of the grid's, and still end a window.
const SKEW_S_MAX: i64 = 2;

pub(super) struct Progress {
    window_s: u32,
    pub marked: Window,
    /// The readings have passed this window's end, though some files may be left.
    pub reached: Window,
    /// The files that were left at the first look after `reached` had become `awaited_for`.
    awaited: BTreeSet<OsString>,
    awaited_for: Window,
}

impl Progress {
    pub fn new(window_s: u32, marked: Window) -> Self {
        Self { window_s, marked, reached: Window::EARLIEST, awaited: BTreeSet::new(), awaited_for: Window::EARLIEST }
    }

    /// An acknowledged file or marker goes up to this time.
    pub fn reach(&mut self, unix_s: i64, now_unix_s: i64) {
        self.reached = self.reached.max(self.last_ended_by(unix_s.min(now_unix_s + SKEW_S_MAX)));
    }

    /// The mark to make now, if any. `left` is from a scan that began after the last `reach`.
    pub fn due(&mut self, left: &[Entry], now_unix_s: i64) -> Option<Window> {
        let has_advanced = std::mem::replace(&mut self.awaited_for, self.reached) < self.reached;
        let closed = left.iter().filter(|it| it.readiness != Readiness::Open).map(|it| it.name.clone());
        self.awaited = closed.filter(|it| has_advanced || self.awaited.contains(it)).collect();
        // A file may have rows from when it was begun, whether it is still open or has been closed since.
        let begun = left.iter().map(|it| now_unix_s - it.since_created.as_secs() as i64);
        let through = begun.map(|unix_s| self.last_ended_by(unix_s + SKEW_S_MAX)).fold(self.reached, Window::min);
        (through > self.marked && self.awaited.is_empty()).then_some(through)
    }

    fn last_ended_by(&self, unix_s: i64) -> Window {
        Window::containing(unix_s - i64::from(self.window_s), self.window_s)
    }
}

/// A marker speaks for the files that were written before it, so it waits for them.
pub(super) fn may_take(marker: &Entry, left: &[Entry]) -> bool {
    left.iter().all(|file| file.ends.is_some() || file.modified > marker.modified)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const FIRST: Window = Window { start_unix_s: 0 };

    fn file(readiness: Readiness, age_s: u64) -> Entry {
        let age = Duration::from_secs(age_s);
        Entry { name: "a".into(), readiness, ends: None, since_created: age, since_modified: age, modified: None }
    }

    #[test]
    fn a_file_holds_the_mark_back_though_the_pass_that_reached_the_end_broke_off() {
        let mut progress = Progress::new(60, Window::EARLIEST);
        progress.reach(60, 500);
        progress.reach(60, 501);
        assert_eq!(progress.due(&[file(Readiness::Claimed, 5)], 501), None);
        assert_eq!(progress.due(&[], 502), Some(FIRST));
    }

    #[test]
    fn a_file_that_was_open_holds_the_mark_back_until_it_is_taken() {
        let mut progress = Progress::new(60, Window { start_unix_s: -60 });
        progress.reach(60, 61);
        assert_eq!(progress.due(&[file(Readiness::Open, 20)], 61), None);
        assert_eq!(progress.due(&[file(Readiness::Settling, 21)], 62), None);
        assert_eq!(progress.due(&[file(Readiness::Open, 2)], 63), Some(FIRST), "that one is the next window's");
    }
}

//! A collector whose clock is fast ends a window early, and has its last rows still to deliver. Its receipt shows that: it is
//! dated after the close, and is there before it. A program that knowingly delivers an open window whole has no such date.
//!
//! Such a receipt waits until its collector has written another after the true close, and the files before that are taken.

use std::collections::BTreeMap;

use xorcast_model::Window;

use crate::folder::Entry;
use crate::take_receipt::{is_receipt, window_in};

/// The grid's time is no more exact than this.
const LEAD_MS_MAX: i64 = 2_000;

/// One file of a scan.
pub(crate) struct Dated<'a> {
    source: &'a str,
    /// If it is a receipt.
    window: Option<Window>,
    written_unix_ms: i64,
}

impl<'a> Dated<'a> {
    pub fn of(entry: &'a Entry, window_s: u32) -> Self {
        let window = is_receipt(&entry.name).then(|| window_in(&entry.name.to_string_lossy(), window_s).ok()).flatten();
        Self { source: &entry.folder.source, window, written_unix_ms: (entry.status.modified_ns / 1_000_000) as i64 }
    }
}

#[derive(Clone, Copy)]
struct Sighting {
    window: Window,
    /// By its writer's clock.
    written_unix_ms: i64,
    /// By the grid's.
    seen_unix_ms: i64,
    is_held: bool,
}

#[derive(Default)]
pub(crate) struct FastClocks {
    /// By source, its window and its date.
    receipts: BTreeMap<(String, Window, i64), Sighting>,
    /// By source, the last receipt for the latest window, even if it has been taken.
    latest: BTreeMap<String, Sighting>,
}

impl FastClocks {
    /// `now_unix_ms` must be from after the scan.
    pub fn observe(&mut self, files: &[Dated], now_unix_ms: i64, window_s: u32) {
        let before = std::mem::take(&mut self.receipts);
        let mut oldest_files = BTreeMap::new();
        for &Dated { source, window, written_unix_ms } in files {
            let Some(window) = window else {
                let oldest = oldest_files.entry(source).or_insert(written_unix_ms);
                *oldest = written_unix_ms.min(*oldest);
                continue;
            };
            let (key, close_unix_ms) = ((source.to_owned(), window, written_unix_ms), window.close_unix_ms(window_s));
            let is_held = now_unix_ms + LEAD_MS_MAX < close_unix_ms && close_unix_ms <= written_unix_ms;
            let new = Sighting { window, written_unix_ms, seen_unix_ms: now_unix_ms, is_held };
            if !before.contains_key(&key) && self.latest.get(source).is_none_or(|it| it.window <= window) {
                self.latest.insert(source.to_owned(), new);
            }
            let sighting = before.get(&key).copied().unwrap_or(new);
            self.receipts.insert(key, sighting);
        }
        for ((source, window, _), sighting) in &mut self.receipts {
            let Some(latest) = self.latest.get(source) else { continue };
            let has_files = oldest_files.get(source.as_str()).is_some_and(|&it| it <= latest.written_unix_ms);
            sighting.is_held &= has_files || latest.seen_unix_ms + LEAD_MS_MAX < window.close_unix_ms(window_s);
        }
        // With nothing to release, a receipt for a window far ahead must not hide the later ones.
        self.latest.retain(|source, _| self.receipts.iter().any(|(key, it)| key.0 == *source && it.is_held));
    }

    pub fn holds_back(&self, Dated { source, window, written_unix_ms }: Dated) -> bool {
        window.and_then(|it| self.receipts.get(&(source.to_owned(), it, written_unix_ms))).is_some_and(|it| it.is_held)
    }

    pub fn warning(&self) -> Option<String> {
        let ((source, ..), held) = self.receipts.iter().find(|(_, it)| it.is_held)?;
        let lead_s = held.written_unix_ms.saturating_sub(held.seen_unix_ms) / 1000;
        Some(format!(
            "the clock of source {source:?} is {lead_s} s fast, so each receipt waits for the next: set it right"
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn dated(window_start_s: Option<i64>, written_unix_s: i64) -> Dated<'static> {
        let window = window_start_s.map(|start_unix_s| Window { start_unix_s });
        Dated { source: ".", window, written_unix_ms: written_unix_s * 1000 }
    }

    #[test]
    fn only_a_receipt_that_is_dated_after_the_close_and_comes_before_it_is_held() {
        for (written_unix_s, now_unix_s, is_held) in
            [(900, 840, true), (840, 840, false), (900, 899, false), (990, 930, false)]
        {
            let mut clocks = FastClocks::default();
            clocks.observe(&[dated(Some(0), written_unix_s)], now_unix_s * 1000, 900);
            assert_eq!(
                (clocks.holds_back(dated(Some(0), written_unix_s)), clocks.warning().is_some()),
                (is_held, is_held)
            );
        }
    }

    #[test]
    fn it_waits_for_the_next_receipt_and_the_files_before_that() {
        let (first, tail, second) = (|| dated(Some(0), 900), || dated(None, 1_799), || dated(Some(900), 1_800));
        let mut clocks = FastClocks::default();
        let scans = [
            (840, vec![first()], [true, false]),
            (1_700, vec![first()], [true, false]),
            (1_740, vec![first(), tail(), second()], [true, true]),
            (1_741, vec![first(), second()], [false, true]),
        ];
        for (now_unix_s, files, expected) in scans {
            clocks.observe(&files, now_unix_s * 1000, 900);
            assert_eq!([first(), second()].map(|it| clocks.holds_back(it)), expected, "at {now_unix_s}");
        }
    }
}

//! A collector whose clock is fast ends a window early, and has its last rows still to deliver. Its receipt shows that: it is
//! dated after the close, and was written before it.
//!
//! Such a receipt waits until its collector has written another after the true close, and the files before that are taken.
//! The box writes what it saw into the receipt's name, as in `WINDOW.early-8000ms.receipt`, since no later look could tell.

use std::collections::BTreeMap;

use xorcast_ingest::{ReceiptDate, plausible_windows};
use xorcast_model::Window;

use crate::folder::Entry;
use crate::take_receipt::{ReceiptName, is_receipt};

/// With a longer one, a box does not know when a new file came.
const SCAN_GAP_MS_MAX: i64 = 2_000;

/// One file of a scan.
pub(crate) struct Dated<'a> {
    source: &'a str,
    receipt: Option<ReceiptName>,
    /// By its writer's clock.
    written_unix_ms: i64,
    /// By the box's clock, at the latest. A copy that keeps a file's date does not keep this.
    came_unix_ms: i64,
    /// A box has judged it, and renamed it.
    is_claimed: bool,
    /// Of a receipt's folder, if the file system keeps that.
    folder_made_unix_ms: Option<i64>,
}

impl<'a> Dated<'a> {
    pub fn of(entry: &'a Entry, window_s: u32) -> Self {
        let name = is_receipt(&entry.name).then(|| ReceiptName::parse(&entry.name, window_s).ok());
        let [written_unix_ms, came_unix_ms] =
            [entry.status.modified_ns, entry.status.changed_ns].map(|it| (it / 1_000_000) as i64);
        let folder_made_at = name.flatten().and_then(|_| entry.folder.disk.made_at(&entry.folder.path));
        let folder_made = folder_made_at.and_then(|it| it.duration_since(std::time::UNIX_EPOCH).ok());
        Self {
            source: &entry.folder.source,
            receipt: name.flatten(),
            written_unix_ms,
            came_unix_ms,
            is_claimed: entry.is_claimed,
            folder_made_unix_ms: folder_made.map(|it| it.as_millis() as i64),
        }
    }
}

#[derive(Clone, Copy)]
struct Sighting {
    date: ReceiptDate,
    is_held: bool,
}

#[derive(Default)]
pub(crate) struct FastClocks {
    /// Those in the folder, by source, window and date.
    receipts: BTreeMap<(String, Window, i64), Sighting>,
    /// By source and window, the first sighting of the last receipt, which may release a held one even if it has been taken.
    later: BTreeMap<(String, Window), Sighting>,
    last_scan_unix_ms: Option<i64>,
    /// Those that were copied while the box was not looking, so that nothing shows when they were written. Each waits for a
    /// later receipt of its source, or until this time, if any.
    copied: BTreeMap<(String, Window, i64), Option<i64>>,
}

impl FastClocks {
    /// `now_unix_ms` must be from after the scan. The box's own clock is `lead_ms` fast, which tells of receipts that
    /// were written while it was not looking.
    pub fn observe(&mut self, files: &[Dated], now_unix_ms: i64, lead_ms: i64, window_s: u32) {
        let before = std::mem::take(&mut self.receipts);
        // Its clock may not be the one that dated these files, and must not hold them for long.
        let was_looking =
            self.last_scan_unix_ms.replace(now_unix_ms).is_some_and(|it| now_unix_ms - it <= SCAN_GAP_MS_MAX);
        let lead_ms = if was_looking { 0 } else { lead_ms.min(i64::from(window_s) * 1000) };
        let (mut oldest_files, plausible) = (BTreeMap::new(), plausible_windows(now_unix_ms / 1000, window_s));
        for &Dated { source, receipt, written_unix_ms, came_unix_ms, is_claimed, folder_made_unix_ms } in files {
            let Some(ReceiptName { window, early_ms }) = receipt else {
                let oldest = oldest_files.entry(source).or_insert(written_unix_ms);
                *oldest = written_unix_ms.min(*oldest);
                continue;
            };
            let key = (source.to_owned(), window, written_unix_ms);
            if let Some(&known) = before.get(&key) {
                self.receipts.insert(key, known);
            } else if plausible.contains(&window) && (early_ms.is_some() || !self.receipts.contains_key(&key)) {
                let is_copy = !was_looking && !is_claimed && came_unix_ms - written_unix_ms > SCAN_GAP_MS_MAX;
                if is_copy && early_ms.is_none() && written_unix_ms >= window.close_unix_ms(window_s) {
                    // A collector that sends a receipt again has sent its last files by the next close. If the whole spool
                    // was copied, nothing shows that it has run since.
                    let next_close_unix_ms = window.close_unix_ms(window_s) + i64::from(window_s) * 1000;
                    let came_with_folder = folder_made_unix_ms > Some(written_unix_ms);
                    let needs_another = came_with_folder && written_unix_ms < next_close_unix_ms;
                    self.copied.insert(key.clone(), (!needs_another).then_some(next_close_unix_ms));
                }
                let came_unix_ms = if was_looking { now_unix_ms } else { now_unix_ms.min(came_unix_ms - lead_ms) };
                let date = ReceiptDate::new(written_unix_ms, early_ms.unwrap_or(lead_ms), came_unix_ms);
                let is_held = early_ms.is_some() || date.is_premature(window.close_unix_ms(window_s));
                self.later.insert((source.to_owned(), window), Sighting { date, is_held });
                self.receipts.insert(key, Sighting { date, is_held });
            }
        }
        self.copied.retain(|key @ (source, window, written_unix_ms), until_unix_ms| {
            let has_later =
                || self.receipts.keys().any(|it| it.0 == *source && it.1 >= *window && it.2 > *written_unix_ms);
            self.receipts.contains_key(key) && until_unix_ms.is_none_or(|it| now_unix_ms < it) && !has_later()
        });
        let mut first_held = BTreeMap::new();
        for ((source, window, _), sighting) in self.receipts.iter_mut().filter(|(_, it)| it.is_held) {
            let oldest_file = oldest_files.get(source.as_str());
            let mut later = self.later.range((source.clone(), *window)..).take_while(|(key, _)| key.0 == *source);
            sighting.is_held = !later.any(|((_, its_window), Sighting { date, is_held })| {
                (its_window > window || !is_held)
                    && !date.is_before(window.close_unix_ms(window_s))
                    && oldest_file.is_none_or(|&it| it > date.own_unix_ms)
            });
            if sighting.is_held {
                first_held.entry(source).or_insert(*window);
            }
        }
        self.later.retain(|(source, window), _| first_held.get(source).is_some_and(|first| first <= window));
    }

    pub fn holds_back(&self, file: Dated) -> bool {
        let is_copy =
            |it: ReceiptName| self.copied.contains_key(&(file.source.to_owned(), it.window, file.written_unix_ms));
        self.held(&file).is_some() || file.receipt.is_some_and(is_copy)
    }

    fn held(&self, file: &Dated) -> Option<ReceiptDate> {
        let sighting = self.receipts.get(&(file.source.to_owned(), file.receipt?.window, file.written_unix_ms))?;
        sighting.is_held.then_some(sighting.date)
    }

    /// The name that a held receipt must get, unless it has it.
    pub fn new_name(&self, file: &Dated) -> Option<ReceiptName> {
        let (name, date) = (file.receipt.filter(|it| it.early_ms.is_none())?, self.held(file)?);
        Some(ReceiptName { early_ms: Some(date.own_unix_ms.saturating_sub(date.grid_unix_ms)), ..name })
    }

    pub fn warning(&self) -> Option<String> {
        if let Some(((source, window, _), _)) = self.copied.iter().find(|(_, until_unix_ms)| until_unix_ms.is_none()) {
            return Some(format!(
                "the receipt of source {source:?} for {window} was copied with its folder, so it may be early, and waits \
                 for the next. If it names all the window's files, `touch` it"
            ));
        }
        let ((source, ..), held) = self.receipts.iter().find(|(_, it)| it.is_held)?;
        let lead_s = held.date.lead_s();
        Some(format!(
            "the clock of source {source:?} is {lead_s} s fast, so each receipt waits for the next: set it right"
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn dated(window_start_s: Option<i64>, written_unix_s: i64) -> Dated<'static> {
        let receipt =
            window_start_s.map(|start_unix_s| ReceiptName { window: Window { start_unix_s }, early_ms: None });
        Dated {
            source: ".",
            receipt,
            written_unix_ms: written_unix_s * 1000,
            came_unix_ms: written_unix_s * 1000,
            is_claimed: false,
            folder_made_unix_ms: None,
        }
    }

    #[test]
    fn its_new_name_holds_a_receipt_after_a_restart_whatever_its_dates_are_by_then() {
        let mut clocks = FastClocks::default();
        clocks.observe(&[dated(Some(0), 900)], 840_000, 0, 900);
        let receipt = clocks.new_name(&dated(Some(0), 900));
        for written_unix_s in [900, 990] {
            let (copy, renamed) =
                (|| dated(Some(0), written_unix_s), || Dated { receipt, ..dated(None, written_unix_s) });
            let mut restarted = FastClocks::default();
            restarted.observe(&[copy(), renamed(), copy()], 1_000_000, 0, 900);
            assert!(restarted.holds_back(renamed()) && restarted.holds_back(copy()));
        }
    }

    #[test]
    fn a_receipt_that_was_copied_while_the_box_was_down_waits_for_the_next_or_for_a_window() {
        let copy = || Dated { came_unix_ms: 950_000, ..dated(Some(0), 900) };
        for (now_unix_s, next) in [(1_800, None), (1_100, Some(dated(Some(0), 1_100)))] {
            let mut clocks = FastClocks::default();
            clocks.observe(&[copy()], 1_000_000, 0, 900);
            assert!(clocks.holds_back(copy()));
            clocks.observe(&Vec::from_iter([copy()].into_iter().chain(next)), now_unix_s * 1000, 0, 900);
            assert!(!clocks.holds_back(copy()));
        }
    }

    #[test]
    fn the_last_receipt_of_a_copied_spool_waits_for_the_next_however_long_that_takes() {
        let copy = || Dated { came_unix_ms: 950_000, folder_made_unix_ms: Some(950_000), ..dated(Some(0), 900) };
        let mut clocks = FastClocks::default();
        clocks.observe(&[copy()], 9_000_000, 0, 900);
        assert!(clocks.holds_back(copy()) && clocks.warning().is_some());
        clocks.observe(&[copy(), dated(Some(8_100), 9_001)], 9_001_000, 0, 900);
        assert!(!clocks.holds_back(copy()) && clocks.warning().is_none());
    }

    #[test]
    fn a_box_that_was_down_goes_by_when_a_receipt_was_copied_in() {
        for (came_unix_s, lead_s, is_held) in [(840, 0, true), (901, 0, false), (841, -60, false)] {
            let (mut clocks, copied) =
                (FastClocks::default(), || Dated { came_unix_ms: came_unix_s * 1000, ..dated(Some(0), 900) });
            clocks.observe(&[copied()], 1_000_000, lead_s * 1000, 900);
            assert_eq!(clocks.holds_back(copied()), is_held);
        }
    }

    #[test]
    fn only_a_receipt_that_is_dated_after_the_close_and_comes_before_it_is_held() {
        for (written_unix_s, now_unix_s, is_held) in
            [(900, 840, true), (840, 840, false), (900, 899, false), (990, 930, false)]
        {
            let mut clocks = FastClocks::default();
            clocks.observe(&[dated(Some(0), written_unix_s)], now_unix_s * 1000, 0, 900);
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
            clocks.observe(&files, now_unix_s * 1000, 0, 900);
            assert_eq!([first(), second()].map(|it| clocks.holds_back(it)), expected, "at {now_unix_s}");
        }
    }

    #[test]
    fn a_box_that_first_sees_a_receipt_after_the_close_goes_by_its_own_clock() {
        for (written_unix_s, lead_s, is_held) in
            [(901, 60, true), (959, 60, true), (965, 60, false), (901, 0, false), (901, -60, false)]
        {
            let mut clocks = FastClocks::default();
            clocks.observe(&[dated(Some(0), written_unix_s)], 1_000_000, lead_s * 1000, 900);
            assert_eq!(clocks.holds_back(dated(Some(0), written_unix_s)), is_held);
        }
    }

    #[test]
    fn a_box_that_sees_a_receipt_come_needs_no_clock_of_its_own() {
        let mut clocks = FastClocks::default();
        clocks.observe(&[], 905_000, 60_000, 900);
        clocks.observe(&[dated(Some(0), 905)], 905_250, 60_000, 900);
        assert!(!clocks.holds_back(dated(Some(0), 905)));
    }

    #[test]
    fn a_receipt_from_far_ahead_holds_no_other_back() {
        for (ahead_s, is_held) in [(43_200, true), (31_536_000, false)] {
            let (wild, fast) = (|| dated(Some(ahead_s), ahead_s + 900), || dated(Some(0), 900));
            let mut clocks = FastClocks::default();
            clocks.observe(&[wild()], 1_000, 0, 900);
            clocks.observe(&[wild(), fast()], 840_000, 0, 900);
            assert!(clocks.holds_back(fast()));
            clocks.observe(&[wild(), fast(), dated(Some(900), 1_800)], 1_800_000, 0, 900);
            assert_eq!([wild(), fast()].map(|it| clocks.holds_back(it)), [is_held, false]);
        }
    }
}

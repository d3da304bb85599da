//! Expires input, by the time that the grid agrees on and by no box's own.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use xorcast_model::Window;

use super::tables::TableData;
use super::{LookupVersion, Position, Rules, State, Verdict, changed};

/// Windows by table.
pub type Spared = BTreeMap<String, BTreeSet<Window>>;

/// A window or a lookup version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Part {
    Window(Window),
    Version(Position),
}

/// The windows that have expired. Without them, a straggler that reopened one would pass for all of it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Tombstones {
    /// The first and the last of each run of windows.
    runs: BTreeMap<Window, Window>,
    /// An operator has said that these were filled again, whole.
    lifted: BTreeSet<Window>,
}

impl Tombstones {
    pub fn has_had(&self, window: Window) -> bool {
        self.runs.range(..=window).next_back().is_some_and(|(_, &last)| window <= last)
    }

    pub fn has(&self, window: Window) -> bool {
        self.has_had(window) && !self.lifted.contains(&window)
    }

    /// The first and the last of each.
    pub fn runs(&self) -> impl DoubleEndedIterator<Item = (Window, Window)> {
        self.runs.iter().map(|(&first, &last)| (first, last))
    }

    pub fn lift(&mut self, window: Window) -> bool {
        self.has_had(window) && self.lifted.insert(window)
    }

    pub fn add(&mut self, window: Window, window_s: u32) {
        self.lifted.remove(&window);
        if self.has_had(window) {
            return;
        }
        let next = |window: Window| Window { start_unix_s: window.start_unix_s.saturating_add(window_s.into()) };
        let last = self.runs.remove(&next(window)).unwrap_or(window);
        let joined = self.runs.range(..window).next_back().filter(|(_, last)| next(**last) == window);
        let first = joined.map_or(window, |(&first, _)| first);
        self.runs.retain(|other, _| !(first..=last).contains(other));
        self.runs.insert(first, last);
    }

    pub fn adopt(&mut self, span: RangeInclusive<Window>, whole: impl IntoIterator<Item = Window>) {
        self.runs.insert(*span.start(), *span.end());
        self.lifted.extend(whole);
    }
}

impl TableData {
    fn cutoff_unix_ms(&self, now_unix_ms: i64, default_retention_s: u64) -> i64 {
        now_unix_ms.saturating_sub_unsigned(self.table.retention_s.unwrap_or(default_retention_s).saturating_mul(1000))
    }

    fn windows_before(&self, cutoff_unix_ms: i64) -> impl Iterator<Item = Window> {
        let old =
            self.windows.iter().filter(move |(_, files)| files.is_dated && files.keep_from_unix_ms < cutoff_unix_ms);
        old.map(|(&window, _)| window)
    }
}

impl State {
    /// Whether some input has come since the last `Command::Age`, and so has no date to expire from.
    pub fn has_undated_input(&self) -> bool {
        !self.additions.emptied.is_empty()
            || self.tables.values().any(|data| {
                data.windows.values().any(|files| !files.is_dated)
                    || data.versions.keys().any(|version| !data.version_dates.contains_key(version))
            })
    }

    pub(super) fn age(&mut self, now_unix_ms: i64, default_retention_s: Option<u64>, spared: &Spared) -> Verdict {
        let did_date = self.has_undated_input();
        self.date_untraced_expiry(now_unix_ms);
        for data in self.tables.values_mut() {
            for files in data.windows.values_mut().filter(|files| !files.is_dated) {
                (files.keep_from_unix_ms, files.is_dated) = (files.keep_from_unix_ms.max(now_unix_ms), true);
            }
            data.versions.keys().for_each(|&version| _ = data.version_dates.entry(version).or_insert(now_unix_ms));
        }
        let dropped = default_retention_s.map(|it| self.droppable(now_unix_ms, it, spared)).unwrap_or_default();
        let mut windows = Spared::new();
        for (table, part) in &dropped {
            let windows = windows.entry(table.clone()).or_default();
            windows.extend(if let Part::Window(window) = part { Some(*window) } else { None });
        }
        for (table, windows) in &windows {
            if self.follows(Rules::Second) {
                self.note_expiring_rows(table, windows);
                self.note_expiring_windows(table, windows);
            }
        }
        let read_by_roll_ups = dropped.iter().filter_map(|(_, part)| match part {
            Part::Version(version) => self.additions.roll_up_versions.get(version).copied(),
            Part::Window(_) => None,
        });
        let first_read_by_roll_ups = read_by_roll_ups.min();
        for (table, part) in &dropped {
            let data = self.tables.get_mut(table).expect("it has the part");
            match *part {
                Part::Window(window) if data.windows[&window].changed_at > 0 || data.ledger.has_receipt(window) => {
                    data.tombstones.add(window, data.window_s);
                    data.last_removal = self.position;
                }
                Part::Window(_) => {}
                // So that a stale repeat of its loading cannot list it again.
                Part::Version(version) => {
                    let objects = data.versions[&version].files.iter().flat_map(|file| &file.objects);
                    objects.for_each(|object| self.condemned.add(object.id));
                    self.drop_part(table, *part);
                }
            }
        }
        for (table, windows) in &windows {
            let (rules, data) = (self.rules(), self.tables.get_mut(table).expect("it had the part"));
            let kept = data.windows.keys().copied().filter(|it| !windows.contains(it)).collect();
            let going = data.ledger.retain_windows(&kept, rules).into_iter();
            if rules >= Rules::Third {
                self.note_going(table, windows, going);
            } else if rules == Rules::Second {
                let first_expired = going.filter(|(.., it)| it.expired.is_empty()).map(|(_, sha256, _)| sha256);
                self.additions.former_files.add(first_expired, self.position);
            }
            self.drop_windows(table, windows);
            self.forget_names_of_expired(table);
        }
        first_read_by_roll_ups.into_iter().for_each(|version| self.note_stranded(version));
        changed(did_date || !dropped.is_empty())
    }

    fn droppable(&self, now_unix_ms: i64, default_retention_s: u64, spared: &Spared) -> Vec<(String, Part)> {
        let mut overdue = self.overdue(now_unix_ms, default_retention_s, |date, _| date);
        let is_spared = |table: &str, window| spared.get(table).is_some_and(|windows| windows.contains(&window));
        overdue.retain(|(table, part)| !matches!(part, Part::Window(it) if is_spared(table, *it)));
        if overdue.iter().any(|(_, part)| matches!(part, Part::Version(_))) {
            let kept = self.versions_in_use();
            overdue.retain(|(_, part)| !matches!(part, Part::Version(version) if kept.contains(version)));
        }
        overdue
    }

    /// What is past its time, and read by no running job. `replaced` says when a version's successor came.
    pub(super) fn overdue(
        &self,
        now_unix_ms: i64,
        default_retention_s: u64,
        replaced: impl Fn(Option<i64>, &LookupVersion) -> Option<i64>,
    ) -> Vec<(String, Part)> {
        let mut overdue = Vec::new();
        for (name, data) in &self.tables {
            let cutoff_unix_ms = data.cutoff_unix_ms(now_unix_ms, default_retention_s);
            let readers = || self.running_jobs().filter(|job| job.pin.tables.contains_key(name));
            let unread = data.windows_before(cutoff_unix_ms).filter(|&window| !readers().any(|job| job.reads(window)));
            overdue.extend(unread.map(|window| (name.clone(), Part::Window(window))));
            for (version, (next, successor)) in data.versions.keys().zip(data.versions.iter().skip(1)) {
                let is_old =
                    replaced(data.version_dates.get(next).copied(), successor).is_some_and(|it| it < cutoff_unix_ms);
                if is_old && !readers().any(|job| job.pin.versions.get(name) == Some(version)) {
                    overdue.push((name.clone(), Part::Version(*version)));
                }
            }
        }
        overdue
    }

    /// All at once, since each would go through all the late files.
    pub(super) fn drop_windows(&mut self, table: &str, windows: &BTreeSet<Window>) {
        let Some(data) = self.tables.get_mut(table).filter(|_| !windows.is_empty()) else { return };
        for files in windows.iter().filter_map(|window| data.windows.remove(window)) {
            self.objects.unlist(files.files().values().flat_map(|listed| &listed.file.objects));
        }
        data.ledger.refused_rows.forget(windows);
        for (object, listings) in data.late.expire(windows, &data.windows, self.position) {
            self.objects.unlist(std::iter::repeat_n(&object, listings));
        }
    }

    pub(super) fn drop_part(&mut self, table: &str, part: Part) {
        let Some(data) = self.tables.get_mut(table) else { return };
        match part {
            Part::Window(window) => self.drop_windows(table, &[window].into()),
            Part::Version(version) => {
                data.version_dates.remove(&version);
                self.additions.roll_up_versions.remove(&version);
                if let Some(loaded) = data.versions.remove(&version) {
                    self.objects.unlist(loaded.files.iter().flat_map(|file| &file.objects));
                }
            }
        }
    }
}

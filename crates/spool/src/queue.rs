//! Which of a folder's files is taken next. It does no I/O.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use xorcast_ingest::{FILES_AT_ONCE_MAX, Lane};

use crate::folder::Entry;
use crate::take_receipt::is_receipt;

/// Each kind has its own limit on how many are taken at once, so no kind waits for another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    Receipt,
    File(Lane),
}

const PLACES: [(Kind, usize); 3] =
    [(Kind::Receipt, 16), (Kind::File(Lane::Live), FILES_AT_ONCE_MAX), (Kind::File(Lane::History), 1)];
/// A file that has waited for so long is part of a backlog. That leaves a place free for the next live file.
const LIVE_FOR_NS: i128 = 60_000_000_000;

/// A file is known by the path that it has once claimed.
#[derive(Default)]
pub(crate) struct Queue {
    /// The newest is last and goes first, so that a backlog does not hold up the live window.
    waiting: BTreeMap<Kind, Vec<Entry>>,
    running: BTreeMap<PathBuf, Kind>,
    history: BTreeSet<PathBuf>,
}

impl Queue {
    /// Takes a scan in place of the last, and gives the paths that it has.
    pub fn refill(&mut self, mut entries: Vec<Entry>) -> BTreeSet<PathBuf> {
        // A claimed file comes first in a scan. One that has since taken its name must wait until it is gone.
        let mut present = BTreeSet::new();
        entries.retain(|entry| present.insert(entry.claimed_path()));
        entries.sort_by_cached_key(|entry| (entry.status.modified_ns, Reverse(entry.name.clone())));
        self.history.retain(|path| present.contains(path));
        self.clear();
        for entry in entries {
            let is_history = entry.is_claimed && self.history.contains(&entry.claimed_path());
            let kind = match is_history {
                _ if is_receipt(&entry.name) => Kind::Receipt,
                true => Kind::File(Lane::History),
                false => Kind::File(Lane::Live),
            };
            self.waiting.entry(kind).or_default().push(entry);
        }
        present
    }

    pub fn clear(&mut self) {
        self.waiting.clear();
    }

    /// The next entry of a kind that is under its limit. It is not given again before the next scan.
    pub fn pop(&mut self, own_unix_ms: i64) -> Option<(Entry, Kind)> {
        PLACES.into_iter().find_map(|(kind, places)| {
            let running = self.running.values().filter(|&&it| it == kind).count();
            let has_place = |entry: &mut Entry| {
                let is_old = i128::from(own_unix_ms) * 1_000_000 - entry.status.modified_ns >= LIVE_FOR_NS;
                running + usize::from(is_old && kind == Kind::File(Lane::Live)) < places
            };
            let waiting = self.waiting.get_mut(&kind)?;
            let mut with_place = std::iter::from_fn(|| waiting.pop_if(has_place));
            let entry = with_place.find(|it| !self.running.contains_key(&it.claimed_path()));
            Some((entry?, kind))
        })
    }

    pub fn begin(&mut self, path: PathBuf, kind: Kind) {
        self.running.insert(path, kind);
    }

    pub fn end(&mut self, path: &Path) {
        self.running.remove(path);
    }

    pub fn is_running(&self, path: &Path) -> bool {
        self.running.contains_key(path)
    }

    pub fn is_history(&self, path: &Path) -> bool {
        self.history.contains(path)
    }

    pub fn move_to_history(&mut self, path: PathBuf) {
        // A scan that was made meanwhile has it among the live files.
        self.waiting.values_mut().for_each(|waiting| waiting.retain(|entry| entry.claimed_path() != path));
        self.history.insert(path);
    }
}

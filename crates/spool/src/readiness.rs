//! Decides when a file is whole, and may be taken. Taking one too soon costs no answer, since no receipt names it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ffi::OsString;
use std::path::PathBuf;
use std::time::Duration;

use tokio::time::Instant;
use xorcast_catalog::RECEIPT_FILES_MAX;
use xorcast_ingest::Receipt;
use xorcast_model::Digest;

use crate::disk::{FileKind, FileStatus};
use crate::folder::Entry;

/// For a file that was written in place, because some programs close a file between writes.
const QUIET: Duration = Duration::from_secs(1);
/// The same, where the system will not say whether the file is open. Longer than a collector takes over a file.
const BLIND_QUIET: Duration = Duration::from_secs(90);
/// A file that an earlier receipt named waits to be quiet, like any other.
const NAMES_KEPT_MAX: usize = 2 * RECEIPT_FILES_MAX;

pub(crate) enum Verdict {
    Whole,
    /// It is whole if it has one of these digests, which receipts give for its name.
    WholeIfNamed(Vec<Digest>),
    Wait,
}

/// It goes by how long this box has seen a file unchanged, and by no clock that wrote the file's times.
#[derive(Default)]
pub(crate) struct Readiness {
    seen: BTreeMap<PathBuf, Sighting>,
    /// What the latest receipts name.
    named: BTreeSet<(OsString, Digest)>,
    /// The same, oldest first, with the time when each was read.
    order: VecDeque<(Instant, (OsString, Digest))>,
}

struct Sighting {
    status: FileStatus,
    since: Instant,
    was_hashed: bool,
}

impl Readiness {
    pub fn observe(&mut self, entries: &[Entry], now: Instant) {
        let mut before = std::mem::take(&mut self.seen);
        for entry in entries {
            let known = before.remove(&entry.path()).filter(|it| it.status == entry.status);
            self.seen.insert(
                entry.path(),
                known.unwrap_or(Sighting { status: entry.status, since: now, was_hashed: false }),
            );
        }
    }

    pub fn note(&mut self, receipt: Receipt, now: Instant) {
        let lines = receipt.0.into_iter().map(|(sha256, name)| (OsString::from(name), sha256));
        self.order.extend(lines.filter(|line| self.named.insert(line.clone())).map(|line| (now, line)));
        // By then, a file that came with its receipt is quiet.
        let stale = self.order.partition_point(|&(read_at, _)| now - read_at > BLIND_QUIET);
        let surplus = self.order.len().saturating_sub(NAMES_KEPT_MAX);
        self.order.drain(..stale.max(surplus)).for_each(|(_, line)| _ = self.named.remove(&line));
        self.seen.values_mut().for_each(|sighting| sighting.was_hashed = false);
    }

    pub fn judge(&mut self, entry: &Entry, now: Instant) -> Verdict {
        let (disk, path) = (&entry.folder.disk, entry.path());
        let Some(sighting) = self.seen.get_mut(&path) else { return Verdict::Wait };
        // Anything else is refused when it is taken.
        let quiet = match (entry.status.kind == FileKind::File).then(|| disk.is_open_for_writing(&path)) {
            Some(Some(true)) => return Verdict::Wait,
            Some(Some(false)) => QUIET,
            Some(None) => BLIND_QUIET,
            None => Duration::ZERO,
        };
        if entry.is_claimed || now - sighting.since >= quiet || disk.was_renamed_in(&path) {
            return Verdict::Whole;
        }
        let named =
            self.named.range((entry.name.clone(), Digest([0; 16]))..).take_while(|(name, _)| *name == entry.name);
        match Vec::from_iter(named.map(|&(_, sha256)| sha256)) {
            digests if digests.is_empty() || std::mem::replace(&mut sighting.was_hashed, true) => Verdict::Wait,
            digests => Verdict::WholeIfNamed(digests),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn line(number: usize) -> (Digest, String) {
        (Digest::of(&number.to_le_bytes()), format!("{number}.csv"))
    }

    #[test]
    fn the_names_of_a_long_backlog_of_receipts_are_all_kept() {
        let (mut readiness, now) = (Readiness::default(), Instant::now());
        (0..=NAMES_KEPT_MAX).for_each(|number| readiness.note(Receipt(vec![line(number)]), now));
        let is_kept = |(sha256, name): (Digest, String)| readiness.named.contains(&(name.into(), sha256));
        assert_eq!([0, 1, NAMES_KEPT_MAX].map(line).map(is_kept), [false, true, true]);
    }

    #[test]
    fn the_names_of_past_windows_do_not_pile_up() {
        let (mut readiness, start) = (Readiness::default(), Instant::now());
        for window in 0..96 {
            readiness.note(Receipt(vec![line(window)]), start + Duration::from_secs(900 * window as u64));
        }
        assert_eq!((readiness.named.len(), readiness.order.len()), (1, 1));
    }
}

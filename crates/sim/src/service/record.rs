//! What collectors wrote, what operators said, and what either was told. Nothing here comes from the cluster's state.

use std::collections::{BTreeMap, BTreeSet};

use tokio::time::Instant;
use xorcast_catalog::{Job, Position};
use xorcast_model::{Digest, NodeId, Window};
use xorcast_toy::Row;

use super::plot::SCHEDULE;

/// The times of stray rows lie further than this from the run's, however wild a clock is.
const PLAUSIBLE_UNIX_S: std::ops::Range<i64> = 1_500_000_000..2_100_000_000;

/// A box, unless the file is the named source's, and the BLAKE3 of its bytes.
pub type FileId = (Option<NodeId>, Digest);
/// A place in the plot's collectors.
pub type CollectorIndex = usize;

#[derive(Clone)]
pub struct Content {
    pub text: String,
    pub sha256: String,
    pub rows: BTreeMap<Window, Vec<Row>>,
    pub strays: Vec<Row>,
    pub is_readable: bool,
}

impl Content {
    pub fn new(text: String, window_s: u32) -> Self {
        let sha256 = hex::encode(ring::digest::digest(&ring::digest::SHA256, text.as_bytes()));
        let (mut rows, mut strays, mut is_readable) = (BTreeMap::<_, Vec<_>>::new(), Vec::new(), true);
        for line in text.lines().map(xorcast_toy::parse_line) {
            match line {
                Some((row, Some(unix_s))) if PLAUSIBLE_UNIX_S.contains(&unix_s) => {
                    rows.entry(Window::containing(unix_s, window_s)).or_default().push(row);
                }
                Some((row, _)) => strays.push(row),
                None => is_readable = false,
            }
        }
        Self { text, sha256, rows, strays, is_readable }
    }

    pub fn all_rows(&self) -> Vec<Row> {
        self.rows.values().flatten().chain(&self.strays).copied().collect()
    }

    /// Whether a push and a spool list it alike.
    pub fn is_plain(&self) -> bool {
        self.rows.len() == 1 && self.strays.is_empty()
    }

    /// Whether a spool can acknowledge it.
    pub fn is_sound(&self) -> bool {
        self.is_readable && self.strays.len() * 100 <= self.all_rows().len()
    }
}

pub struct File {
    pub content: Content,
    /// `None` for a fragment: what was left of a file that was being written in place.
    pub author: Option<CollectorIndex>,
    /// Its name when it is pushed, and in these checks' messages.
    pub name: String,
    /// When a spool first removed it, and when a push of it first succeeded.
    pub spooled: Option<Instant>,
    pub pushed: Option<Instant>,
    pub was_ever_pushed: bool,
    /// An operator has tried to withdraw it, or to strike it off.
    pub is_disowned: bool,
    /// When an operator was told that it was withdrawn, after it had been acknowledged.
    pub withdrawn: Option<Instant>,
}

impl File {
    pub fn new(content: Content, author: Option<CollectorIndex>, name: String) -> Self {
        let (spooled, pushed, withdrawn) = (None, None, None);
        Self { content, author, name, spooled, pushed, was_ever_pushed: false, is_disowned: false, withdrawn }
    }

    /// Whether an operator wants it out of the results.
    pub fn is_wrong(&self) -> bool {
        self.author.is_none() || !self.content.is_sound() || self.is_disowned
    }

    /// Whether a listing of it may have been taken out, and perhaps put in again.
    pub fn may_have_been_taken_back(&self) -> bool {
        self.is_disowned || self.was_ever_pushed && !self.content.is_plain()
    }

    /// The window that a push of it names.
    pub fn last_window(&self) -> Option<Window> {
        self.content.rows.keys().next_back().copied()
    }

    pub fn acknowledged(&self, window: Window) -> Option<Instant> {
        let pushed = self.pushed.filter(|_| self.last_window() == Some(window));
        self.spooled.filter(|_| self.content.rows.contains_key(&window)).into_iter().chain(pushed).min()
    }
}

pub struct Receipt {
    pub author: CollectorIndex,
    pub window: Window,
    pub files: Vec<FileId>,
    pub text: String,
    pub acknowledged: Option<Instant>,
}

/// An operator's try to run a window with the present SQL and lookup table.
pub struct Backfill {
    pub window: Window,
    /// The log's position, and its newest lookup version, when the operator asked.
    pub asked_at: Position,
    pub lookup_version: Position,
    /// Without an answer, it may take effect at any time.
    pub granted: Option<Instant>,
    /// Its schedule may have been removed before it ran, which cancels it.
    pub may_be_cancelled: bool,
}

impl Backfill {
    pub fn is_followed_by(&self, Job { pin, .. }: &Job) -> bool {
        pin.position > self.asked_at && pin.versions.values().all(|&version| version >= self.lookup_version)
    }
}

#[derive(Default)]
pub struct Record {
    pub upsets: BTreeSet<(Window, super::emphasis::Upset)>,
    pub files: BTreeMap<FileId, File>,
    pub receipts: Vec<Receipt>,
    /// From when the log must know of each collector.
    pub known: BTreeMap<CollectorIndex, Instant>,
    /// These have been announced, or something of theirs has been acknowledged.
    pub established: BTreeSet<CollectorIndex>,
    /// The boxes to which the named source has failed over, in order.
    pub standbys: Vec<NodeId>,
    /// Their folders have been there from the start, so they count as soon as any spool does.
    pub expected: Vec<CollectorIndex>,
    /// An operator has tried to declare these lost.
    pub excused: Vec<(CollectorIndex, Window)>,
    /// An operator has tried to stop these from feeding.
    pub stopped: Vec<CollectorIndex>,
    pub backfills: Vec<Backfill>,
    /// An operator has tried to say that these were filled again after they had expired.
    pub refilled: Vec<Window>,
    /// Each version of the lookup table that an operator has tried to load, by its BLAKE3.
    pub lookups: BTreeMap<Digest, Vec<Row>>,
    /// Since when jobs that are submitted by hand must wait for receipts too.
    pub first_receipt: Option<Instant>,
}

impl Record {
    /// A file or a receipt of this collector has been acknowledged.
    pub fn hear_from(&mut self, collector: CollectorIndex, is_by_spool: bool, at: Instant) {
        self.established.insert(collector);
        let expected = if is_by_spool { std::mem::take(&mut self.expected) } else { Vec::new() };
        for collector in expected.into_iter().chain([collector]) {
            self.known.entry(collector).or_insert(at);
        }
    }

    pub fn acknowledge_receipt(&mut self, index: usize, is_by_spool: bool, at: Instant) {
        self.receipts[index].acknowledged.get_or_insert(at);
        self.first_receipt.get_or_insert(at);
        self.hear_from(self.receipts[index].author, is_by_spool, at);
    }

    /// Whether a receipt that has been acknowledged names the file, for this window or a later one.
    pub fn is_vouched_for(&self, file: &FileId, window: Window) -> bool {
        self.receipts.iter().any(|it| it.acknowledged.is_some() && it.window >= window && it.files.contains(file))
    }

    /// Those that have their result by now stay binding.
    pub fn cancel_backfills<'a>(&mut self, jobs: impl Iterator<Item = &'a Job> + Clone) {
        let results = jobs.filter(|job| job.schedule.as_deref() == Some(SCHEDULE) && job.output().is_some());
        for backfill in &mut self.backfills {
            let has_run =
                results.clone().any(|job| job.windows.contains(&backfill.window) && backfill.is_followed_by(job));
            backfill.may_be_cancelled |= !has_run;
        }
    }

    /// Whether the table may have no source left.
    pub fn may_all_be_stopped(&self) -> bool {
        self.known.keys().all(|collector| self.stopped.contains(collector))
    }

    pub fn may_have_taken_back(&self, window: Window) -> bool {
        self.files.values().any(|file| file.content.rows.contains_key(&window) && file.may_have_been_taken_back())
    }

    /// What was acknowledged for this window must be sent again, and so must the empty file, which any receipt may name.
    pub fn forget_window(&mut self, window: Window) {
        for file in self
            .files
            .values_mut()
            .filter(|file| file.content.rows.contains_key(&window) || file.content.text.is_empty())
        {
            (file.spooled, file.pushed, file.withdrawn) = (None, None, None);
        }
        self.receipts.iter_mut().filter(|it| it.window == window).for_each(|receipt| receipt.acknowledged = None);
    }
}

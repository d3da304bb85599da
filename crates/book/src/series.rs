//! The windows that have been run under one schedule's name.

use std::collections::BTreeSet;
use std::ops::Range;

use minicbor::{Decode, Encode};
use xorcast_input::Position;
use xorcast_model::{Digest, NodeId, Window, cbor};

use crate::packed::{Held, Packed};
use crate::ranges::readers;
use crate::stored::Runs;
use crate::{Job, SincePin, State, window_after};

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub(crate) struct Series {
    /// It is 0 while only restored jobs are known that do not say it.
    #[n(0)]
    pub window_s: u32,
    /// All that any of its queries has read, and the furthest that any looked back.
    #[n(1)]
    pub tables: BTreeSet<String>,
    #[n(2)]
    pub lookback_s: u32,
    #[n(3)]
    pub slots: Packed<Window, Slot>,
    /// The windows whose result was found to be current and to need no other, and whose input has not been touched since.
    /// This only saves work: every answer is the same without it.
    #[n(4)]
    pub settled: Runs,
    /// The unsettled window that was last looked at in its turn.
    #[n(5)]
    pub tidied_to: Option<Window>,
    /// By their numbers, from 0.
    #[n(6)]
    pub feed: Packed<usize, Entry>,
    #[n(7)]
    pub feed_entries: usize,
    /// Just after the newest window that has expired.
    #[n(8)]
    pub kept_from: Option<Window>,
    /// Those of `tables` that were dropped, oldest first. From cluster version 2 on.
    #[n(12)]
    pub former_tables: Option<Vec<xorcast_input::Table>>,
    /// Expired windows whose outputs are still stored, only to judge later results by. From cluster version 2 on.
    #[n(9)]
    pub lingering: Option<BTreeSet<Window>>,
    /// From cluster version 2 on, only windows that have run expire. Until then, it is all before `kept_from`.
    #[n(10)]
    pub expired: Option<Runs>,
    /// The furthest that any of its queries looked ahead, if one did. From cluster version 3 on.
    #[n(13)]
    pub lookahead_s: Option<u32>,
    /// From cluster version 3 on.
    #[n(14)]
    pub normal: Option<crate::Normal>,
    /// The windows of which the feed may have yet to tell. From cluster version 4 on.
    #[n(15)]
    pub unreviewed: Option<Runs>,
    /// Of earlier windows, the feed has yet to tell whether their tables are confirmed. From cluster version 4 on.
    #[n(16)]
    pub retells_before: Option<Window>,
}

/// One window of a schedule.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub(crate) struct Slot {
    /// The revision and the position of each job, by revision.
    #[n(0)]
    pub jobs: Vec<(u32, Position)>,
    #[n(1)]
    pub result: Option<Summary>,
    /// The last of its results that lacked nothing.
    #[n(2)]
    pub last_final: Option<Position>,
    /// What the feed last said of its result, unconfirmed tables aside.
    #[n(3)]
    pub told: Standing,
    /// The highest revision that may have committed in entries that a forced recovery gave up.
    #[n(4)]
    pub lost_revision: u32,
    /// When its last backfill was asked for.
    #[n(5)]
    pub backfilled_at: Option<Position>,
    /// The revisions that are in a volume, each with its ID.
    #[n(6)]
    pub volumes: Vec<(u32, Position)>,
    /// The last window that has a yardstick which names this one. From cluster version 2 on.
    #[n(7)]
    pub last_judged: Option<Window>,
    /// Those of all earlier windows, if they were known at its first result. From cluster version 3 on.
    #[n(8)]
    pub peaks: Option<Vec<crate::Peak>>,
    /// While the feed calls it outdated only for an unconfirmed table, what it had said. From cluster version 4 on.
    #[n(9)]
    pub told_before_doubt: Option<Standing>,
}

pub(crate) type HeldSlot = Held<Window, Slot>;

/// What is needed of thousands of results at a time, without unpacking their jobs.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub(crate) struct Summary {
    #[n(0)]
    pub revision: u32,
    #[n(1)]
    pub position: Position,
    #[n(2)]
    pub is_provisional: bool,
    /// Of the readings behind it.
    #[n(3)]
    pub rows: u64,
    /// Of its output, as stored.
    #[n(4)]
    pub bytes: u64,
    /// The same for results with the same SQL, tables and lookup versions.
    #[n(5)]
    pub query: Digest,
    #[n(6)]
    pub versions: Vec<Position>,
    #[n(7)]
    pub given_up: Vec<NodeId>,
    #[n(8)]
    pub conflicting_rows: Option<u64>,
}

/// How a result compares with its window's input.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Standing {
    #[default]
    #[n(0)]
    Current,
    #[n(1)]
    Outdated,
    /// It is no longer served as final.
    #[n(2)]
    Void,
}

/// In the feed of changes.
#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
pub(crate) struct Entry {
    #[n(0)]
    pub at: Position,
    /// The position of the result.
    #[n(1)]
    pub job: Position,
    /// `None` for its commit.
    #[n(2)]
    pub standing: Option<Standing>,
    /// See [`crate::Change::is_of_confirmation`].
    #[n(3)]
    pub is_of_confirmation: Option<bool>,
}

impl From<SincePin> for Standing {
    fn from(since: SincePin) -> Self {
        match since {
            SincePin { is_void: true, .. } => Self::Void,
            SincePin { is_outdated: true, .. } => Self::Outdated,
            _ => Self::Current,
        }
    }
}

impl Summary {
    pub fn of(job: &Job) -> Self {
        let ids = Vec::from_iter(job.pin.reads.values().map(|reading| reading.table));
        Self {
            revision: job.revision,
            position: job.pin.position,
            is_provisional: job.is_provisional(),
            rows: job.pin.window_rows(),
            bytes: job
                .output_objects()
                .map(|it| it.bytes)
                .reduce(u64::saturating_add)
                .or(job.output_bytes())
                .unwrap_or(0),
            query: Digest::of(&cbor::encode(&(&job.sql, job.format, ids, &job.pin.versions))),
            versions: job.pin.versions.values().copied().collect(),
            given_up: job.pin.given_up.iter().copied().collect(),
            conflicting_rows: job.committed().map(|it| it.conflicting_rows).filter(|&rows| rows > 0),
        }
    }
}

impl Slot {
    pub fn volume_of(&self, revision: u32) -> Option<Position> {
        self.volumes.iter().find(|(number, _)| *number == revision).map(|&(_, id)| id)
    }

    pub fn position_of(&self, revision: u32) -> Option<Position> {
        self.jobs.iter().rfind(|(number, _)| *number == revision).map(|&(_, position)| position)
    }
}

impl Series {
    pub fn slots_in(&self, range: Range<Window>) -> impl DoubleEndedIterator<Item = (Window, HeldSlot)> {
        self.slots.range(range.start..range.end.max(range.start))
    }

    /// Of a window that has had a job.
    pub fn slot(&self, window: Window) -> HeldSlot {
        self.slots.get(&window).expect("its job was listed")
    }

    pub fn tell(&mut self, entry: Entry) {
        self.feed.insert(self.feed_entries, entry);
        self.feed_entries += 1;
    }

    pub fn unsettled_in(&self, range: Range<Window>) -> impl DoubleEndedIterator<Item = (Window, HeldSlot)> {
        self.kept_in(range).flat_map(|kept| self.settled.gaps(kept)).flat_map(|gap| self.slots_in(gap))
    }

    /// The parts of a range that have not expired.
    pub fn kept_in(&self, range: Range<Window>) -> std::vec::IntoIter<Range<Window>> {
        let since_mark = self.kept_from.unwrap_or(range.start).max(range.start)..range.end;
        match &self.expired {
            Some(expired) => expired.gaps(range),
            None => Vec::from_iter(Some(since_mark).filter(|it| !it.is_empty())).into_iter(),
        }
    }

    pub fn kept_slots_in(&self, range: Range<Window>) -> impl Iterator<Item = (Window, HeldSlot)> {
        self.kept_in(range).flat_map(|kept| self.slots_in(kept))
    }

    pub fn has_expired(&self, window: Window) -> bool {
        self.expired.as_ref().map_or(Some(window) < self.kept_from, |it| it.contains(window))
    }

    pub fn expire(&mut self, window: Window, spares_earlier: bool) {
        if spares_earlier {
            let (own, is_first) = (self.time_of(window), self.expired.is_none());
            let expired = self.expired.get_or_insert_default();
            self.kept_from.filter(|_| is_first).into_iter().for_each(|end| expired.insert(Window::EARLIEST..end));
            expired.insert(own);
        }
        self.kept_from = self.kept_from.max(Some(window_after(window, 1)));
    }

    pub fn slot_mut(&mut self, window: Window) -> &mut Slot {
        self.settled.remove(window..window_after(window, 1));
        self.slots.get_or_default(window)
    }

    pub fn settle(&mut self, window: Window) {
        self.settled.insert(self.time_of(window));
    }

    pub fn put_off_review(&mut self, window: Window) {
        let own = self.time_of(window);
        self.unreviewed.get_or_insert_default().insert(own);
    }

    /// Takes the newest window whose review was put off.
    pub fn take_unreviewed(&mut self) -> Option<Window> {
        loop {
            let last = self.unreviewed.as_ref()?.last()?;
            let window = self.slots_in(last.clone()).next_back().map(|(window, _)| window);
            self.unreviewed.as_mut()?.remove(window.unwrap_or(last.start)..last.end);
            self.unreviewed.take_if(|it| it.last().is_none());
            if window.is_some() {
                return window;
            }
        }
    }

    /// Up to the next window, so that neighbours join into a run.
    fn time_of(&self, window: Window) -> Range<Window> {
        let end = window_after(self.containing(window), self.window_s.max(1).into());
        let next = self.slots_in(window_after(window, 1)..end).next().map_or(end, |(next, _)| next);
        window..next
    }

    pub fn containing(&self, window: Window) -> Window {
        Window::containing(window.start_unix_s, self.window_s.max(1))
    }

    /// Its windows whose jobs may read these of a table.
    pub fn readers(&self, windows: Range<Window>) -> Range<Window> {
        readers(windows, self.window_s.max(1), self.lookback_s, self.lookahead_s.unwrap_or(0))
    }

    pub fn note_lookahead(&mut self, seconds: u32) {
        self.lookahead_s = self.lookahead_s.max((seconds > 0).then_some(seconds));
    }

    /// A forced recovery takes jobs back in any order.
    pub fn list(&mut self, job: &Job, window: Window) {
        let seconds =
            |from: Window, to: Window| u32::try_from(to.start_unix_s.saturating_sub(from.start_unix_s)).unwrap_or(0);
        if let (0, Some(own)) = (self.window_s, job.pin.own.as_ref().or(job.pin.range.as_ref())) {
            self.window_s = seconds(window, own.end);
        }
        self.lookback_s = self.lookback_s.max(seconds(job.span().start, window));
        self.note_lookahead(seconds(job.own_end(), job.span().end));
        self.tables.extend(job.pin.tables.keys().cloned());
        let (jobs, own) = (&mut self.slot_mut(window).jobs, (job.revision, job.pin.position));
        if let Err(index) = jobs.binary_search(&own) {
            jobs.reserve_exact(1);
            jobs.insert(index, own);
        }
    }
}

impl State {
    pub(crate) fn slot(&self, schedule: &str, window: Window) -> Option<HeldSlot> {
        self.series.get(schedule)?.slots.get(&window)
    }

    pub(crate) fn series_mut(&mut self, schedule: &str) -> &mut Series {
        self.series.entry(schedule.to_owned()).or_default()
    }
}

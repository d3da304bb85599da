//! A table's windows by its calendar. One without a record is not empty: it is owed, given up, or gone.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Range};
use std::time::Duration;

use itertools::Itertools;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use xorcast_model::{NodeId, Window};

use crate::source::SourceFacts;
use crate::table::TableData;
use crate::window::Voucher;
use crate::{DEFAULT_RETENTION_S, Input, PAGE_ITEMS_MAX, Position, Refusal, Shortfall, Source, Totals, Wholeness};

/// A range may have this many windows of one table. That is ten years of quarter hours.
pub const RANGE_WINDOWS_MAX: usize = 360_000;
/// So many it may have with any number of sources.
const RANGE_WINDOWS_ALWAYS: usize = 10_000;
/// Of windows times sources. The log's thread looks at each.
const RANGE_VOUCHERS_MAX: usize = 4_000_000;
/// More would only repeat that a source is silent.
const SHORTFALLS_PER_FEED_MAX: usize = 100;
/// Years of windows may have expired. The newest show where to start instead.
const EXPIRED_WINDOWS_NAMED_MAX: usize = 5;
const LATEST: Window = Window { start_unix_s: i64::MAX };

/// A source, as an operator sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Feed {
    #[n(0)]
    pub source: Source,
    /// Its box, or the last that it came through.
    #[n(1)]
    pub via: Option<NodeId>,
    /// It owes nothing, but its files hold a window back.
    #[n(2)]
    pub is_stopped: bool,
    #[n(3)]
    pub is_undecided: bool,
    /// The first and the last window for which it has sent a receipt.
    #[n(4)]
    pub receipts: Option<(Window, Window)>,
    /// For the table's windows that start before the time asked for, newest first.
    #[n(5)]
    pub shortfalls: Vec<(Window, Shortfall)>,
    /// Those of these windows that have expired, with whatever the source had sent for them.
    #[n(6)]
    pub expired: BTreeSet<Window>,
    /// The boxes that may hold rows of its stream, which nothing else has.
    #[cbor(n(7), default)]
    pub holders: BTreeSet<NodeId>,
}

impl Feed {
    fn new(source: &Source, facts: &SourceFacts) -> Self {
        let SourceFacts { via, receipts, .. } = *facts;
        let (is_stopped, is_undecided, (shortfalls, expired)) =
            (!facts.is_owed(), facts.is_undecided(), Default::default());
        let holders =
            facts.stream.iter().flat_map(|it| &it.holders).filter(|it| it.1.has_rows).map(|it| *it.0).collect();
        Self { source: source.clone(), via, is_stopped, is_undecided, receipts, shortfalls, expired, holders }
    }

    /// A source that was added later has sent nothing for earlier windows, and there is nothing to mend.
    pub fn is_before_its_time(&self, window: Window, shortfall: &Shortfall) -> bool {
        shortfall.unnamed_files == 0
            && shortfall.doubts.is_empty()
            && self.receipts.is_some_and(|(first, _)| window < first)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct WindowSummary {
    #[n(0)]
    pub window: Window,
    #[n(1)]
    pub totals: Totals,
    #[n(2)]
    pub refused_files: u64,
    /// Boxes with a source of which the window lacks something.
    #[n(3)]
    pub missing_boxes: Vec<NodeId>,
    /// When a file was last added or withdrawn.
    #[n(4)]
    pub changed_at: Position,
    /// From then on, only withdrawals have taken rows from it. A leader of release 0.6.0 does not say.
    #[n(5)]
    pub intact_since: Option<Position>,
}

/// The windows that a query over a range needs of one table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Encode, Decode)]
pub struct WindowsNeeded {
    /// Those of the range that have input, are owed some or a load, or have expired.
    #[n(0)]
    pub within: BTreeSet<Window>,
    /// Those outside it that have rows of its time, or had before they expired.
    #[n(1)]
    pub spilling: BTreeSet<Window>,
    /// The newest of the range that precedes the table's first receipt, with the boxes that have not vouched for it.
    #[n(2)]
    pub unvouched: Option<(Window, BTreeSet<NodeId>)>,
    /// One of the range that lies between loads, and that nobody vouches for.
    #[n(3)]
    pub unloaded: Option<Window>,
}

pub fn window_after(window: Window, seconds: i64) -> Window {
    Window { start_unix_s: window.start_unix_s.saturating_add(seconds) }
}

/// The windows of this length from `last` back to `first` that start in `range`.
pub fn starts(
    first: Window,
    last: Window,
    range: &Range<Window>,
    window_s: u32,
) -> impl Iterator<Item = Window> + use<> {
    let (first, last) = (first.max(range.start), last.min(window_after(range.end, -1)));
    let newest = (window_s > 0 && first <= last && !range.is_empty())
        .then(|| last.start_unix_s.checked_sub(last.start_unix_s.rem_euclid(window_s.into())))
        .flatten();
    let starts = std::iter::successors(newest, move |start_unix_s| start_unix_s.checked_sub(window_s.into()));
    starts.map(|start_unix_s| Window { start_unix_s }).take_while(move |&window| window >= first)
}

/// A map cannot be asked for a range that ends before its start.
fn forward(range: Range<Window>) -> Range<Window> {
    range.start..range.end.max(range.start)
}

impl TableData {
    fn owed(&self) -> impl Iterator<Item = &SourceFacts> {
        self.sources.values().filter(|facts| facts.is_owed())
    }

    pub fn first_receipt(&self) -> Option<Window> {
        self.sources.values().filter_map(|facts| Some(facts.receipts?.0)).min().filter(|_| self.owed().next().is_some())
    }

    /// Receipts go with an expired window. They are owed again once an operator says that it is filled, not for a late row.
    fn debts(&self, window: Window, is_scheduled: bool) -> Wholeness {
        let mut lacks = self.wholeness(window, is_scheduled);
        if self.is_expired(window) && self.windows.get(&window).is_some_and(|facts| !facts.is_called_refilled) {
            lacks.shortfalls.retain(|(_, it)| {
                it.is_undecided
                    || it.withdrawn_load.is_some()
                    || it.awaited_files + it.unnamed_files > 0
                    || !it.doubts.is_empty()
            });
        }
        lacks
    }

    /// The windows in a range that have ever expired, newest first.
    fn expired_in(&self, range: Range<Window>) -> impl Iterator<Item = Window> {
        let known =
            self.expiries.0.range(forward(range.clone())).rev().filter(|(_, it)| it.had_begun).map(|(&it, _)| it);
        let runs = self.expired_runs.iter().rev().flat_map(move |(&first, &last)| {
            // A pushed window may start at any second, and is then the end of its run.
            let ends = Vec::from_iter([last, first].into_iter().filter(|it| range.contains(it)));
            starts(first, last, &range, self.table.window_s).merge_by(ends, |a, b| a > b)
        });
        known.merge_by(runs, |a, b| a > b).dedup()
    }

    fn recorded(&self) -> Option<(Window, Window)> {
        let first_expired = self.expiries.0.iter().find(|(_, it)| it.had_begun).map(|(window, _)| window);
        let firsts = [self.windows.keys().next(), first_expired, self.expired_runs.keys().next()];
        let last = self.windows.keys().next_back().copied().max(self.expired_in(Window::EARLIEST..LATEST).next());
        firsts.into_iter().flatten().min().copied().zip(last)
    }

    /// The newest windows without a record that start `before`, and that its sources should have vouched for.
    fn unrecorded(&self, before: Window) -> Vec<Window> {
        let Some((first, _)) = self.recorded().filter(|_| self.expects_receipts()) else { return Vec::new() };
        let calendar =
            starts(self.first_receipt().unwrap_or(first), LATEST, &(Window::EARLIEST..before), self.table.window_s);
        calendar
            .take(PAGE_ITEMS_MAX)
            .filter(|it| !self.windows.contains_key(it) && !self.has_ever_expired(*it))
            .collect()
    }

    /// Input that the leader had yet to date counts from its window's close.
    pub fn note_restore(&mut self) {
        let first = self.windows.values().map(|it| Window { start_unix_s: it.keep_from_unix_ms / 1000 }).min();
        self.fed_before_restore =
            self.fed_before_restore.or(first.map(|it| window_after(it, -i64::from(self.table.window_s))));
    }

    /// When the oldest input that is kept came.
    fn fed_since(&self) -> Window {
        let dates = self.windows.values().map(|it| if it.is_dated { it.keep_from_unix_ms / 1000 } else { i64::MAX });
        self.fed_before_restore.unwrap_or(Window { start_unix_s: dates.min().unwrap_or(i64::MIN) })
    }

    /// Those of [`Self::unrecorded`], without those between the last window of a history and the time when it was loaded: no collector ran then.
    fn silent_windows(&self, before: Window) -> Vec<Window> {
        let (fed_since, last) = (self.fed_since(), self.recorded().map(|(_, last)| last));
        self.unrecorded(before).into_iter().filter(|&it| Some(it) < last || it >= fed_since).collect()
    }
}

impl Input {
    /// The first and the last window that a table has or has had.
    pub fn recorded(&self, table: &str) -> Option<(Window, Window)> {
        self.data(table)?.recorded()
    }

    /// How many windows of a table one job may read.
    pub fn range_windows_max(&self, table: &str) -> usize {
        let sources = self.data(table).map_or(0, |data| data.sources.len());
        (RANGE_VOUCHERS_MAX / sources.max(1)).clamp(RANGE_WINDOWS_ALWAYS, RANGE_WINDOWS_MAX)
    }

    /// The first window in a range that has had a file, or has expired.
    pub fn first_filled(&self, table: &str, range: Range<Window>) -> Option<Window> {
        let (data, range) = (self.data(table)?, forward(range));
        let kept = data.windows.range(range.clone()).find(|(_, facts)| facts.changed_at > 0).map(|(&it, _)| it);
        let expired = data.expiries.0.range(range.clone()).find(|(_, it)| it.had_begun).map(|(&it, _)| it);
        let runs = data
            .expired_runs
            .iter()
            .filter(|(_, last)| range.start <= **last)
            .map(|(&first, _)| first.max(range.start));
        runs.filter(|it| range.contains(it)).chain(kept).chain(expired).min()
    }

    /// Those in a range of which anything is kept.
    pub fn kept_windows(&self, table: &str, range: Range<Window>) -> impl DoubleEndedIterator<Item = Window> + use<'_> {
        self.data(table).into_iter().flat_map(move |data| data.windows.range(forward(range.clone())).map(|(&it, _)| it))
    }

    /// The newest window in a range that has had a file or been vouched for, and is kept. One that lies between others
    /// also counts if an operator has given it up for every source, or if loads cover it.
    pub fn last_begun(&self, table: &str, range: Range<Window>) -> Option<Window> {
        let data = self.data(table)?;
        let kept = data.windows.range(forward(range.clone())).rfind(|(_, facts)| facts.has_begun()).map(|(&it, _)| it);
        let given_up = data.owed().map(|facts| facts.excused_before).min().flatten().and_then(|before| {
            let (first, last) = data.recorded()?;
            let newest = starts(first, last, &(range.start..before.min(range.end)), data.table.window_s).next();
            newest.filter(|&window| !data.is_expired(window))
        });
        let loaded = self.fed_by_loads(table).and_then(|data| data.last_covered(range));
        kept.max(given_up).max(loaded)
    }

    /// Newest first.
    pub fn windows(&self, table: &str, before: Option<Window>, limit: usize, is_scheduled: bool) -> Vec<WindowSummary> {
        let Some(data) = self.data(table) else { return Vec::new() };
        let older = data.windows.range((Bound::Unbounded, before.map_or(Bound::Unbounded, Bound::Excluded)));
        let summaries = older.rev().take(limit.min(PAGE_ITEMS_MAX)).map(|(&window, facts)| {
            let lacks = data.debts(window, is_scheduled);
            let missing_boxes = lacks.shortfalls.iter().filter_map(|(_, it)| it.via).sorted().dedup().collect();
            let (totals, refused_files) = (facts.stored().totals, lacks.refused_files.len() as u64);
            WindowSummary {
                window,
                totals,
                refused_files,
                missing_boxes,
                changed_at: facts.changed_at,
                intact_since: Some(data.intact_since(window)),
            }
        });
        summaries.collect()
    }

    /// Each source that owes receipts, and any other that holds back a window which starts `before`.
    pub fn feeds(&self, table: &str, before: Window, is_scheduled: bool) -> Vec<Feed> {
        let Some(data) = self.data(table) else { return Vec::new() };
        let needs_receipts = is_scheduled || data.expects_receipts();
        let mut feeds = BTreeMap::from_iter(data.sources.iter().map(|(source, it)| (source, Feed::new(source, it))));
        let kept = data.windows.range(..before).rev().map(|(&window, _)| window);
        for window in kept.merge_by(data.silent_windows(before), |a, b| a > b) {
            for (source, shortfall) in data.debts(window, is_scheduled).shortfalls {
                // Silence must not hide the windows that need an operator.
                let is_silence = shortfall.lacks_receipt && shortfall.doubts.is_empty() && shortfall.unnamed_files == 0;
                let room = SHORTFALLS_PER_FEED_MAX
                    * (1 + usize::from(data.windows.contains_key(&window)) + usize::from(!is_silence));
                if let Some(feed) = feeds.get_mut(&source).filter(|it| it.shortfalls.len() < room) {
                    feed.shortfalls.push((window, shortfall));
                    feed.expired.extend(data.is_expired(window).then_some(window));
                }
            }
        }
        feeds.into_values().filter(|it| (needs_receipts && !it.is_stopped) || !it.shortfalls.is_empty()).collect()
    }

    /// The windows that a source or an operator may yet complete. `up_for` says how long a box has been up without a break.
    ///
    /// A collector writes no receipt for a window that it missed in part. So a source that is up is not waited for once its
    /// receipt for a later window is `overdue` too, nor in a table that has had no receipt. A box that returns sends its
    /// newest receipts first, so it has a whole retention for the older ones.
    pub fn windows_awaited(
        &self,
        table: &str,
        overdue: &BTreeSet<Window>,
        now: Window,
        up_for: impl Fn(NodeId) -> Option<Duration>,
    ) -> BTreeSet<Window> {
        let Some(data) = self.data(table) else { return BTreeSet::new() };
        let retention = Duration::from_secs(data.table.retention_s.unwrap_or(DEFAULT_RETENTION_S));
        let (has_receipts, last_expired) =
            (data.first_receipt().is_some(), data.expired_in(Window::EARLIEST..LATEST).next());
        let moved_on = BTreeMap::from_iter(data.sources.iter().map(|(source, facts)| {
            let last_overdue = overdue.iter().copied().rfind(|&it| data.voucher(source, it) == Some(Voucher::Receipt));
            (source, last_overdue.max(last_expired.min(facts.receipts.map(|(_, last)| last))))
        }));
        let may_come = |window: Window, (source, it): &(Source, Shortfall)| {
            let up_for = it.via.and_then(&up_for);
            let has_had_time = up_for >= Some(retention);
            let is_waited_for =
                (has_receipts || up_for.is_none()) && data.sources.get(source).is_some_and(SourceFacts::is_owed);
            let may_vouch = it.lacks_receipt && (!has_had_time || Some(&Some(window)) > moved_on.get(source));
            // A later window's receipt may name a file with late rows.
            let may_be_named = it.unnamed_files > 0 && !has_had_time;
            is_waited_for && (may_vouch || may_be_named || it.awaited_files > 0)
        };
        let newest = data.windows.range(..=now).rev().take(PAGE_ITEMS_MAX);
        let begun = newest.filter(|(window, facts)| facts.has_begun() && !data.is_expired(**window)).map(|(&it, _)| it);
        let owed = begun.chain(data.unrecorded(now));
        let owed =
            owed.filter(|&window| data.wholeness(window, false).shortfalls.iter().any(|it| may_come(window, it)));
        owed.chain(data.windows.keys().copied().filter(|&window| !data.doubts(window).is_empty())).collect()
    }

    /// `open` is the window of the present time. No later one is owed anything yet.
    pub fn windows_needed(&self, table: &str, range: Range<Window>, open: Window) -> Result<WindowsNeeded, Refusal> {
        let data = self.data(table).ok_or_else(|| Refusal::NoTable(table.to_owned()))?;
        if range.is_empty() {
            return Ok(WindowsNeeded::default());
        }
        let (window_s, mut within) =
            (data.table.window_s, BTreeSet::from_iter(self.kept_windows(table, range.clone())));
        // Since the table's first receipt, a window without any is not empty but missing.
        let first_owed = data.expects_receipts().then(|| data.first_receipt().unwrap_or(open));
        let owed = first_owed.into_iter().flat_map(|first| starts(first, open, &range, window_s));
        within.extend(owed.filter(|&it| !data.is_expired(it)).take(RANGE_WINDOWS_MAX + 1));
        within.extend(data.expired_in(range.clone()).filter(|&it| data.is_expired(it)).take(EXPIRED_WINDOWS_NAMED_MAX));
        let lost = data.losses.range(range.clone()).filter(|(_, losses)| losses.is_lost);
        within.extend(lost.map(|(window, _)| window).take(EXPIRED_WINDOWS_NAMED_MAX));

        let spilling = data.spills.iter().filter(|(window, spills)| !range.contains(window) && spills.reach(&range));
        let early = range.start..first_owed.map_or(range.start, |first| first.min(range.end));
        let newest =
            starts(early.start, open, &early, window_s).take(RANGE_WINDOWS_MAX).find(|it| !within.contains(it));
        let mut owing =
            newest.map(|window| (window, data.wholeness(window, false).shortfalls)).filter(|it| !it.1.is_empty());
        // A box may hold answered rows of any time.
        let holds_rows = data.owed().flat_map(|it| &it.stream).flat_map(|it| it.holders.values()).any(|it| it.has_rows);
        let is_asked_for = |window| within.is_empty() || data.recorded().is_some_and(|(first, _)| first < window);
        let held = owing.take_if(|(window, _)| holds_rows && is_asked_for(*window));
        within.extend(held.map(|(window, _)| window));
        let unvouched = owing.map(|(window, owing)| (window, owing.iter().filter_map(|(_, it)| it.via).collect()));
        within.extend(data.windows_in_debt(range.clone()));
        within.extend(data.windows_of_lost_loads(range.clone()).filter(|&it| !data.is_expired(it)));
        let unloaded = self.fed_by_loads(table).and_then(|data| data.first_gap(range.clone()));
        Ok(WindowsNeeded { within, spilling: spilling.map(|(&window, _)| window).collect(), unvouched, unloaded })
    }
}

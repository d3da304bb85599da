//! Queries: jobs whose windows are chosen from a range of time, and which are forgotten soon after they end.

use std::collections::BTreeSet;
use std::ops::Range;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xorcast_model::{NodeId, Window};

use super::ranges::{Asker, starts};
use super::tables::TableData;
use super::{Applied, Gaps, RANGE_WINDOWS_MAX, Refusal, Rules, State, Submission, Verdict, changed, schedule_behind};

pub const QUERY_ID_PREFIX: &str = ".sql/";
/// Years of windows may have expired. The newest show where to start instead.
const EXPIRED_WINDOWS_NAMED_MAX: usize = 5;
const YEAR_ONE_UNIX_S: i64 = -62_135_596_800;
/// Past this, a window's spills are taken for one long run.
const SPILL_RUNS_MAX: usize = 64;

/// The digits keep a job that was given such an ID by hand, before there were queries, from being taken for one.
pub fn is_query_id(id: &str) -> bool {
    id.strip_prefix(QUERY_ID_PREFIX)
        .is_some_and(|rest| rest.len() == 32 && rest.bytes().all(|it| it.is_ascii_hexdigit()))
}

/// A query names each window of readings that it needs, so that its range may start before the table did.
pub(super) fn readings_range<'a>(id: &str, range: &'a Option<Range<Window>>) -> Option<&'a Range<Window>> {
    range.as_ref().filter(|_| !is_query_id(id))
}

/// The other windows to which rows of a window belong by their time. A pushed file goes under one window, whole.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Spills(pub(super) BTreeSet<(Window, Window)>);

impl Spills {
    pub fn add(&mut self, window: Window) {
        self.add_run((window, window));
    }

    fn add_run(&mut self, (first, last): (Window, Window)) {
        if self.0.iter().all(|run| first < run.0 || run.1 < last) {
            self.0.insert((first, last));
        }
        if self.0.len() > SPILL_RUNS_MAX {
            self.0 = self.0.iter().copied().reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))).into_iter().collect();
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn reach(&self, range: &Range<Window>) -> bool {
        self.0.iter().any(|&(first, last)| first < range.end && range.start <= last)
    }
}

/// The windows that a query over a range needs of one table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WindowsNeeded {
    /// Those of the range that have input, are owed some, or have expired.
    pub within: BTreeSet<Window>,
    /// Those outside it that have rows of its time, or had before they expired.
    pub spilling: BTreeSet<Window>,
    /// The newest of the range that precedes the table's first receipt, with the boxes that have not vouched for it.
    pub unvouched: Option<(Window, BTreeSet<NodeId>)>,
}

impl State {
    /// `open` is the window of the present time. No later one is owed anything yet.
    pub fn windows_needed(
        &self,
        table: &str,
        range: Range<Window>,
        open: Window,
        window_s: u32,
    ) -> Result<WindowsNeeded, Refusal> {
        let data = self.tables.get(table).ok_or_else(|| Refusal::NoTable(table.to_owned()))?;
        if range.is_empty() {
            return Ok(WindowsNeeded::default());
        }
        let mut within: BTreeSet<_> = data.windows.range(range.clone()).map(|(&window, _)| window).collect();
        within.extend(owed(data, &range, open, window_s).take(RANGE_WINDOWS_MAX + 1));
        // A pushed window may start at any second, and is then the end of its run.
        let run = |(first, last)| {
            starts(first, last, &range, window_s).chain([last, first].into_iter().filter(|it| range.contains(it)))
        };
        let expired = data.tombstones.runs().rev().flat_map(run).unique();
        within.extend(expired.filter(|&window| data.tombstones.has(window)).take(EXPIRED_WINDOWS_NAMED_MAX));
        within.extend(self.lost_input(table, range.clone()).take(EXPIRED_WINDOWS_NAMED_MAX));
        let unknown = data.windows.iter().filter(|(_, files)| files.may_spill_anywhere).map(|(&window, _)| window);
        let known = data.spills.iter().filter(|(_, spills)| spills.reach(&range)).map(|(&window, _)| window);
        let spilling = unknown.chain(known).filter(|window| !range.contains(window)).collect();
        let early = range.start..first_owed(data, open).map_or(range.start, |first| first.min(range.end));
        let newest =
            starts(early.start, open, &early, window_s).take(RANGE_WINDOWS_MAX).find(|it| !within.contains(it));
        let owing =
            newest.map(|it| (it, BTreeSet::from_iter(data.ledger.shortfalls(it).map(|(source, _)| source.node))));
        let unvouched = owing.filter(|(_, boxes)| !boxes.is_empty());
        Ok(WindowsNeeded { within, spilling, unvouched })
    }

    pub(super) fn gaps_of_query(&self, Submission { tables, windows, range, by, .. }: &Submission) -> Gaps {
        let (results, readings): (_, BTreeSet<_>) =
            tables.iter().cloned().partition(|table| schedule_behind(table).is_some());
        let (mut gaps, of_results) = (
            self.gaps_in(&readings, windows, None, false),
            self.gaps_for(Asker::Query, &results, windows, range.as_ref()),
        );
        // Nobody can vouch by hand for a window that is still open.
        for (name, data) in readings.iter().filter_map(|name| self.tables.get_key_value(name)) {
            let is_by_hand = self.follows(Rules::Second) && data.window_s > 0 && !data.ledger.expects_receipts();
            let open = is_by_hand.then(|| Window::containing(by.unix_ms.div_euclid(1000), data.window_s));
            if let Some(open) = open.filter(|open| windows.contains(open) && data.windows.contains_key(open)) {
                gaps.shortfalls.extend(self.gaps_of(&[name.clone()].into(), &[open].into(), true).shortfalls);
            }
        }
        gaps.missing_boxes.extend(of_results.missing_boxes);
        gaps.sourceless.extend(of_results.sourceless);
        Gaps { results: of_results.results, ..gaps }
    }

    /// It comes before the file is listed, so no query sees the file without it.
    pub(super) fn note_spills(&mut self, table: &str, window: Window, spills: Spills) -> Verdict {
        let known = self.windowed_mut(table)?.spills.entry(window).or_default();
        spills.0.into_iter().for_each(|run| known.add_run(run));
        Ok(Applied::Changed)
    }

    pub fn ended_queries(&self) -> Vec<String> {
        let ids = self.jobs.ids_from(QUERY_ID_PREFIX).take_while(|id| id.starts_with(QUERY_ID_PREFIX));
        ids.filter(|id| is_query_id(id) && !self.jobs.is_running(id)).map(str::to_owned).collect()
    }

    /// Each with the memory that it takes.
    pub fn ended_query_bytes(&self) -> Vec<(String, usize)> {
        self.ended_queries()
            .into_iter()
            .filter_map(|id| self.jobs.get(&id).map(|job| (id, job.bytes_in_memory())))
            .collect()
    }

    pub(super) fn forget_queries(&mut self, ids: &[String]) -> Verdict {
        let forgotten: Vec<_> = ids.iter().filter(|id| is_query_id(id)).filter_map(|id| self.jobs.forget(id)).collect();
        let parts = forgotten.iter().filter_map(|job| job.output()).flat_map(|output| &output.parts);
        self.objects.unlist(parts.map(|part| &part.object));
        forgotten.iter().for_each(|job| _ = self.additions.withdrawn_input.remove(&job.pin.position));
        changed(!forgotten.is_empty())
    }
}

fn first_owed(data: &TableData, open: Window) -> Option<Window> {
    data.ledger.expects_receipts().then(|| data.ledger.first_receipt().unwrap_or(open))
}

/// Since the table's first receipt, a window without any is not empty but missing.
fn owed<'a>(
    data: &'a TableData,
    range: &Range<Window>,
    open: Window,
    window_s: u32,
) -> impl Iterator<Item = Window> + 'a {
    let all = first_owed(data, open).map(|first| starts(first, open, range, window_s)).into_iter().flatten();
    all.filter(|&window| !data.tombstones.has(window))
}

/// Whether a range begins before any time that SQL can name.
pub fn has_no_start(range: &Range<Window>) -> bool {
    range.start.start_unix_s < YEAR_ONE_UNIX_S
}

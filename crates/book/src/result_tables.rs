//! A schedule's results as the table `results.NAME`, which has the last result of each window.

use std::collections::BTreeSet;
use std::ops::Range;

use itertools::Either;
use xorcast_input::{Rule, Totals};
pub use xorcast_model::engine::schedule_behind;
use xorcast_model::engine::{FIRST_PREFIX, LATEST_PREFIX, RESULTS_PREFIX};
use xorcast_model::{ObjectId, Window};

use crate::ranges::{ALL_TIME, Asker, Extent, all_steps};
use crate::results::replaces;
use crate::series::{HeldSlot, Summary};
use crate::staleness::Comparison;
use crate::{
    GAP_WINDOWS_MAX, Gaps, Job, Pin, PinnedResults, RankedSchedule, ResultGaps, State, Submission, has_no_start,
};

pub(crate) fn results_table(schedule: &str) -> String {
    format!("{RESULTS_PREFIX}{schedule}")
}

pub fn results_definition(table: &str, columns: &[String]) -> String {
    format!("CREATE TABLE \"{table}\" ({}) WITH (time_column = 'window_start')", columns.join(", "))
}

/// If no earlier job was.
pub(crate) fn was_result(job: &Job) -> bool {
    job.output().is_some() && replaces(job, None)
}

/// A window that has a result.
pub(crate) struct Given {
    pub window: Window,
    pub slot: HeldSlot,
    pub is_settled: bool,
    pub has_expired: bool,
    /// The one that is read in place of the window's last.
    first: Option<Summary>,
}

impl Given {
    pub fn result(&self) -> &Summary {
        self.first.as_ref().or(self.slot.result.as_ref()).expect("only windows with a result are given")
    }
}

impl State {
    /// The result that a job would now read of each window, newest first.
    pub fn results_read<'a>(
        &'a self,
        table: &str,
        windows: &BTreeSet<Window>,
        range: Option<&Range<Window>>,
    ) -> impl Iterator<Item = (Window, Job)> + use<'a> {
        self.results_in(table, Extent { windows, range })
            .filter(|it| !it.has_expired)
            .map(|it| (it.window, self.with_place(self.jobs.at(it.result().position).into_owned())))
    }

    /// The windows in this range whose last result is void.
    pub fn void_results(&self, schedule: &str, range: &Range<Window>) -> BTreeSet<Window> {
        let mut comparison = Comparison::new(self);
        let all = self.results_in(&results_table(schedule), Extent { windows: &BTreeSet::new(), range: Some(range) });
        all.filter(|it| !it.is_settled && comparison.at(it.result().position).since.is_void)
            .map(|it| it.window)
            .collect()
    }

    /// Newest first. Without a range, a named window stands for the schedule's window in which it lies.
    pub(crate) fn results_in<'a>(&'a self, table: &str, extent: Extent) -> impl Iterator<Item = Given> + use<'a> {
        let given = schedule_behind(table).and_then(|name| self.series.get(name)).map(|series| {
            let newest = || series.slots_in(ALL_TIME).rfind(|(_, slot)| slot.result.is_some()).map(|it| it.0);
            let unpacked = self.findings.0.as_deref().map(|it| &it.slots);
            let slots_in = |it: Range<Window>| series.slots.range_through(it.start..it.end.max(it.start), unpacked);
            let slots = match extent.range {
                _ if table.starts_with(LATEST_PREFIX) => {
                    Either::Left(slots_in(newest().unwrap_or(ALL_TIME.end)..ALL_TIME.end))
                }
                Some(range) => Either::Left(slots_in(range.clone())),
                None => {
                    let around = BTreeSet::from_iter(extent.windows.iter().flat_map(|&it| [it, series.containing(it)]));
                    Either::Right(around.into_iter().filter_map(|window| Some((window, series.slots.get(&window)?))))
                }
            };
            let is_first = table.starts_with(FIRST_PREFIX);
            let first_of = schedule_behind(table).filter(|_| is_first).map(str::to_owned);
            let has_result = move |(window, slot): &(Window, HeldSlot)| {
                slot.result.is_some()
                    && first_of.as_ref().is_none_or(|name| !self.may_have_lost_first_result(name, *window, slot))
            };
            slots.rev().filter(has_result).map(move |(window, slot)| Given {
                window,
                first: is_first.then(|| self.first_result(&slot)).flatten(),
                // Only its last result can have settled.
                is_settled: series.settled.contains(window) && !(is_first && slot.jobs.len() > 1),
                slot,
                has_expired: series.has_expired(window),
            })
        });
        given.into_iter().flatten()
    }

    /// `None` if that is still the window's result.
    fn first_result(&self, slot: &HeldSlot) -> Option<Summary> {
        let earlier = slot.jobs.iter().take_while(|it| slot.result.as_ref().is_some_and(|last| it.0 < last.revision));
        earlier.map(|it| self.jobs.at(it.1)).find(|job| was_result(job)).map(|job| Summary::of(&job))
    }

    /// Newest first. A query without a start asks for what is kept.
    fn results_asked_for<'a>(&'a self, table: &'a str, extent: Extent<'a>) -> impl Iterator<Item = Given> {
        let series = schedule_behind(table).and_then(|name| self.series.get(name));
        let open_range = extent.range.filter(|it| has_no_start(it) && !table.starts_with(LATEST_PREFIX));
        match series.zip(open_range).map(|(series, range)| series.kept_in(range.clone()).rev()) {
            Some(kept) => {
                Either::Left(kept.flat_map(move |it| self.results_in(table, Extent { range: Some(&it), ..extent })))
            }
            None => Either::Right(self.results_in(table, extent)),
        }
    }

    pub(crate) fn add_result_gaps(&self, gaps: &mut Gaps, table: &str, extent: Extent, asker: Asker) {
        let Some(of) = schedule_behind(table).and_then(|name| self.schedules.get(name)) else {
            gaps.sourceless.insert(table.to_owned());
            return;
        };
        let kept = extent.range.filter(|it| has_no_start(it)).map(|it| self.kept_from(&of.name).max(it.start)..it.end);
        let asked_range = extent.range;
        let (mut lacking, mut given, mut comparison) = (ResultGaps::default(), BTreeSet::new(), Comparison::new(self));
        for it in self.results_asked_for(table, extent) {
            let (window, result, is_settled) = (it.window, it.result(), it.is_settled);
            given.insert(window);
            if it.has_expired {
                gaps.expired.extend((gaps.expired.len() < GAP_WINDOWS_MAX).then_some(window));
            } else if result.is_provisional || !is_settled {
                let found = comparison.at(result.position);
                let is_in_lookback = matches!(asker, Asker::Schedule) && Some(&window) < extent.windows.first();
                let lacks_nothing = match is_in_lookback && self.rules().has(Rule::JudgedResults) {
                    true => found.lacks_only_earlier_time,
                    false => !found.is_provisional,
                };
                let is_whole = lacks_nothing && !found.since.is_void;
                // A roll-up is outdated with it, and runs again. Nothing would correct any other reader.
                let must_be_current = self.rules().has(Rule::JudgedResults) && !matches!(asker, Asker::Schedule);
                // What was issued is a record, which is wrong only if it is void.
                let is_behind = must_be_current && !table.starts_with(FIRST_PREFIX) && found.since.is_outdated;
                lacking.provisional.extend((is_behind || !is_whole).then_some(window));
                gaps.missing_boxes.extend(&found.missing_boxes);
            }
        }
        let window_s = of.schedule.window_s;
        let none = BTreeSet::new();
        let (named, asked_range) =
            if table.starts_with(LATEST_PREFIX) { (&none, None) } else { (extent.windows, asked_range) };
        let owed = match asked_range {
            None => Either::Left(named.iter().map(|it| Window::containing(it.start_unix_s, window_s))),
            Some(range) => {
                let first = self.first_window_owed(of, extent.windows, range, asker);
                Either::Right(all_steps(kept.as_ref().map_or(first, |it| it.start.max(first))..range.end, window_s))
            }
        };
        let history = kept.iter().flat_map(|it| self.scheduled_windows(of, Window::EARLIEST..it.start.min(it.end)));
        lacking.missing = history
            .filter(|_| asked_range.is_some())
            .chain(owed)
            .filter(|window| !given.contains(window))
            .take(GAP_WINDOWS_MAX)
            .collect();
        gaps.results.extend((lacking != ResultGaps::default()).then(|| (table.to_owned(), lacking)));
    }

    /// A roll-up has no more than this for the window in which a schedule below it began.
    pub(crate) fn lacks_only_time_before_schedules(&self, job: &Job, comparison: &mut Comparison) -> bool {
        let is_too_early = |(table, lacking): (&String, &ResultGaps)| {
            let Some(of) = schedule_behind(table).and_then(|name| self.schedules.get(name)) else { return false };
            let began_within = |&window: &Window| {
                let result = self.slot(&of.name, window).and_then(|slot| Some(slot.result.as_ref()?.position));
                let found = result.filter(|&it| it < job.pin.position).map(|it| comparison.at(it));
                found.is_some_and(|it| it.is_provisional && it.lacks_only_earlier_time)
            };
            lacking.unreadable.is_empty()
                && lacking.missing.last() < Some(&self.first_window(of))
                && lacking.provisional.iter().all(began_within)
        };
        let gaps = &job.pin.gaps;
        Gaps { results: Default::default(), ..gaps.clone() }.is_empty() && gaps.results.iter().all(is_too_early)
    }

    fn first_window(&self, of: &RankedSchedule) -> Window {
        self.windows_run(&of.name).next_back().map_or(of.schedule.from, |it| it.min(of.schedule.from))
    }

    /// A lookback lacks nothing before the schedule's first window, and nor does a query that has no start. A query that
    /// has one lacks the earlier windows from the first with readings on.
    fn first_window_owed(
        &self,
        of: &RankedSchedule,
        windows: &BTreeSet<Window>,
        range: &Range<Window>,
        asker: Asker,
    ) -> Window {
        let first = self.first_window(of).max(range.start);
        match asker {
            Asker::Schedule => windows.first().map_or(first, |&own| own.min(first)),
            Asker::Job => range.start,
            Asker::Query { .. } if has_no_start(range) => first,
            Asker::Query { .. } => self
                .first_input(&of.name, range.start..first)
                .map_or(first, |window| Window::containing(window.start_unix_s, of.schedule.window_s).max(range.start)),
        }
    }

    /// The first window in a range for which the readings behind a schedule have, or have had, files.
    fn first_input(&self, name: &str, range: Range<Window>) -> Option<Window> {
        let readings = self.tables_read_through(name).into_iter().filter(|it| schedule_behind(it).is_none());
        readings.filter_map(|table| self.input.first_filled(table, range.clone())).min()
    }

    fn is_stored_in(&self, given: &Given, ids: &BTreeSet<ObjectId>) -> bool {
        match given.slot.volume_of(given.result().revision).and_then(|id| self.volumes.get(&id)) {
            Some(volume) => volume.objects.iter().any(|it| ids.contains(&it.id)),
            None => self.jobs.at(given.result().position).output_objects().any(|it| ids.contains(&it.id)),
        }
    }

    /// The rows of its totals are those behind the results.
    pub(crate) fn pin_results(&self, pin: &mut Pin, submission: &Submission, table: &str, columns: &[String]) {
        let (mut totals, mut read) = (Totals::default(), Vec::new());
        let extent = Extent { windows: &submission.windows, range: submission.range.as_ref() };
        // A schedule finds out for itself what can be read.
        let is_told = submission.schedule.is_none() && self.rules().has(Rule::RememberedInput);
        let written_off = if is_told { self.written_off_results() } else { BTreeSet::new() };
        for it in self.results_asked_for(table, extent).filter(|it| !it.has_expired) {
            let (window, result) = (it.window, it.result());
            if submission.unreadable_results.get(table).is_some_and(|it| it.contains(&window))
                || (!written_off.is_empty() && self.is_stored_in(&it, &written_off))
            {
                let gaps = pin.gaps.results.entry(table.to_owned()).or_default();
                gaps.provisional.remove(&window);
                gaps.unreadable.insert(window);
                continue;
            }
            read.push((window, result.revision));
            totals.files += 1;
            totals.rows = totals.rows.saturating_add(result.rows);
            totals.bytes = totals.bytes.saturating_add(result.bytes);
            pin.given_up.extend(&result.given_up);
        }
        pin.results.insert(table.to_owned(), PinnedResults { columns: columns.to_vec(), read });
        pin.tables.insert(table.to_owned(), totals);
    }
}

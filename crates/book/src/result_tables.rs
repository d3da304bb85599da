//! A schedule's results as the table `results.NAME`, which has the last result of each window.

use std::collections::BTreeSet;
use std::ops::Range;

use itertools::Either;
use xorcast_input::Totals;
use xorcast_model::Window;
use xorcast_model::engine::RESULTS_PREFIX;

use crate::ranges::{Asker, Extent, all_steps};
use crate::series::{Slot, Summary};
use crate::staleness::Comparison;
use crate::{
    Gaps, Job, Pin, PinnedResult, PinnedResults, RANGE_WINDOWS_MAX, RankedSchedule, ResultGaps, State, Submission,
    has_no_start,
};

/// The schedule whose results this table has, if it is such a table.
pub fn schedule_behind(table: &str) -> Option<&str> {
    table.strip_prefix(RESULTS_PREFIX)
}

pub(crate) fn results_table(schedule: &str) -> String {
    format!("{RESULTS_PREFIX}{schedule}")
}

pub fn results_definition(table: &str, columns: &[String]) -> String {
    format!("CREATE TABLE \"{table}\" ({}) WITH (time_column = 'window_start')", columns.join(", "))
}

/// A window that has a result.
pub(crate) struct Given<'a> {
    pub window: Window,
    pub slot: &'a Slot,
    pub result: &'a Summary,
    pub is_settled: bool,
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
            .map(|it| (it.window, self.jobs.at(it.result.position).into_owned()))
    }

    /// Newest first. Without a range, a named window stands for the schedule's window in which it lies.
    pub(crate) fn results_in<'a>(&'a self, table: &str, extent: Extent) -> impl Iterator<Item = Given<'a>> + use<'a> {
        let given = schedule_behind(table).and_then(|name| self.series.get(name)).map(|series| {
            let slots = match extent.range {
                Some(range) => Either::Left(series.slots_in(range.clone())),
                None => {
                    let around = BTreeSet::from_iter(extent.windows.iter().flat_map(|&it| [it, series.containing(it)]));
                    Either::Right(around.into_iter().filter_map(|window| Some((window, series.slots.get(&window)?))))
                }
            };
            slots.rev().filter_map(|(window, slot)| {
                Some(Given { window, slot, result: slot.result.as_ref()?, is_settled: series.settled.contains(window) })
            })
        });
        given.into_iter().flatten()
    }

    pub(crate) fn add_result_gaps(&self, gaps: &mut Gaps, table: &str, extent: Extent, asker: Asker) {
        let Some(of) = schedule_behind(table).and_then(|name| self.schedules.get(name)) else {
            gaps.sourceless.insert(table.to_owned());
            return;
        };
        let (mut lacking, mut given, mut comparison) = (ResultGaps::default(), BTreeSet::new(), Comparison::new(self));
        for Given { window, result, is_settled, .. } in self.results_in(table, extent) {
            given.insert(window);
            if result.is_provisional || !is_settled {
                let job = self.jobs.at(result.position);
                lacking.provisional.extend((!comparison.is_final(&job)).then_some(window));
                gaps.missing_boxes.extend(&job.pin.gaps.missing_boxes);
            }
        }
        let window_s = of.schedule.window_s;
        let owed = match extent.range {
            None => Either::Left(extent.windows.iter().map(|it| Window::containing(it.start_unix_s, window_s))),
            Some(range) => {
                Either::Right(all_steps(self.first_window_owed(of, extent.windows, range, asker)..range.end, window_s))
            }
        };
        lacking.missing = owed.filter(|window| !given.contains(window)).take(RANGE_WINDOWS_MAX).collect();
        gaps.results.extend((lacking != ResultGaps::default()).then(|| (table.to_owned(), lacking)));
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
        let first_run = self.windows_run(&of.name).next_back();
        let first = first_run.map_or(of.schedule.from, |it| it.min(of.schedule.from)).max(range.start);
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
        let of_table = |table: &String| match schedule_behind(table) {
            Some(source) => self.first_input(source, range.clone()),
            None => self.input.first_filled(table, range.clone()),
        };
        self.schedules.get(name)?.schedule.tables.iter().filter_map(of_table).min()
    }

    /// The rows of its totals are those behind the results.
    pub(crate) fn pin_results(&self, pin: &mut Pin, submission: &Submission, table: &str, columns: &[String]) {
        let (mut totals, mut read) = (Totals::default(), Vec::new());
        let extent = Extent { windows: &submission.windows, range: submission.range.as_ref() };
        for Given { window, result, .. } in self.results_in(table, extent) {
            if submission.unreadable_results.get(table).is_some_and(|it| it.contains(&window)) {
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

    /// `None` if one of them went in a forced recovery.
    pub(crate) fn pinned_results(
        &self,
        reader: &Job,
        table: &str,
        pinned: &PinnedResults,
    ) -> Option<Vec<PinnedResult>> {
        let (source, gaps) = (schedule_behind(table)?, reader.pin.gaps.results.get(table));
        let dropped_columns = self.dropped_columns(reader, source, &pinned.columns);
        let earlier =
            reader.slot().filter(|_| !dropped_columns.is_empty()).and_then(|(name, window)| self.result(name, window));
        let read_earlier = earlier.as_ref().and_then(|job| job.pin.results.get(table)).map_or(&[][..], |it| &it.read);
        let result = |&(window, revision): &(Window, u32)| {
            let job_of = |revision| Some(self.jobs.at(self.slot(source, window)?.position_of(revision)?));
            let job = job_of(revision)?;
            let parts = &job.output()?.parts;
            let largest = parts.iter().max_by_key(|part| part.bytes).into_iter();
            // The same SQL gives the same columns as the reader's window got the last time.
            let was_read = read_earlier
                .iter()
                .any(|&(it, earlier)| it == window && job_of(earlier).is_some_and(|it| it.sql == job.sql));
            Some(PinnedResult {
                job_id: job.id.clone(),
                window,
                is_provisional: job.is_provisional() || gaps.is_some_and(|it| it.provisional.contains(&window)),
                output_bytes: parts.iter().map(|part| part.bytes).sum(),
                keepers: largest.flat_map(|part| &part.object.placement.keepers).map(|keeper| keeper.node).collect(),
                dropped_columns: if was_read { Vec::new() } else { dropped_columns.clone() },
            })
        };
        pinned.read.iter().map(result).collect()
    }

    /// A schedule keeps only the columns on which its readers are planned now, and a window may keep an earlier query.
    fn dropped_columns(&self, reader: &Job, source: &str, columns: &[String]) -> Vec<usize> {
        let is_kept = |index: &usize| self.readers(source).any(|(_, kept)| kept.contains(&columns[*index]));
        (0..columns.len()).filter(|index| reader.is_running() && reader.schedule.is_some() && !is_kept(index)).collect()
    }
}

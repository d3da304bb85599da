//! A window keeps the lookup versions of its first result, unless an operator says that a later one held from before its end.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};
use xorcast_input::{Position, Stamp};
use xorcast_model::Window;

use crate::command::{Verdict, changed};
use crate::ranges::{ALL_TIME, LATEST};
use crate::{Job, Refusal, State};

/// Of a schedule. A table may be loaded for every window, and each load asks for these.
const RESULTS_NAMED_MAX: usize = 3_000;

/// By table and version, the time from which it holds.
pub(crate) type Backdated = BTreeMap<String, BTreeMap<Position, Window>>;

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Backdating {
    #[n(0)]
    pub table: String,
    #[n(1)]
    pub version: Position,
    #[n(2)]
    pub from: Window,
    #[n(3)]
    pub by: Stamp,
}

/// The first and the last of some windows, and their number.
pub type WindowRun = (Window, Window, usize);

/// A schedule's results that have read an earlier version of a lookup table.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct EarlierResults {
    #[n(0)]
    pub schedule: String,
    /// The newest, back to the load before.
    #[n(1)]
    pub kept: Option<WindowRun>,
    #[n(2)]
    pub due: Option<WindowRun>,
    /// They would be due, but their input or their query is gone.
    #[n(3)]
    pub stuck: Option<WindowRun>,
}

impl State {
    /// The versions that hold for a job's time in place of those that it has read.
    pub fn backdated_versions(&self, job: &Job) -> BTreeMap<String, Position> {
        let end = job.pin.own.as_ref().map_or_else(|| job.span().end, |own| own.end);
        let instead = |(table, &read): (&String, &Position)| {
            let mut later = self.backdated.as_ref()?.get(table)?.range(read + 1..);
            Some((table.clone(), *later.rfind(|&(_, &from)| from < end)?.0))
        };
        job.pin.versions.iter().filter_map(instead).collect()
    }

    /// Those that its window's next job reads.
    pub fn versions_after(&self, job: &Job) -> BTreeMap<String, Position> {
        job.pin.versions.clone().into_iter().chain(self.backdated_versions(job)).collect()
    }

    pub(crate) fn backdate(&mut self, Backdating { table, version, from, by }: Backdating) -> Verdict {
        if self.input.lookup_version(&table, None).map(|it| it.0) != Some(version) {
            return Err(Refusal::Overtaken);
        }
        let versions = self.backdated.get_or_insert_default().entry(table.clone()).or_default();
        // Results may have taken it already, so its time can only move back.
        if versions.get(&version).is_some_and(|&known| known <= from) {
            return changed(false);
        }
        versions.retain(|_, earlier| *earlier < from);
        versions.insert(version, from);
        for (name, series) in self.series.clone().iter().filter(|(_, series)| series.tables.contains(&table)) {
            let windows = BTreeSet::from_iter(series.kept_slots_in(series.containing(from)..LATEST).map(|it| it.0));
            windows.iter().for_each(|&window| _ = self.series_mut(name).slot_mut(window));
            self.review(name, windows);
        }
        self.plans_changed_at = self.position;
        self.record(by, format!("made the present version of table {table:?} hold from {from}"));
        changed(true)
    }

    pub fn earlier_results(&self, table: &str) -> Vec<EarlierResults> {
        let present = self.input.lookup_version(table, None).map(|it| it.0);
        let of_schedules =
            self.schedules.values().filter(|it| self.series[&it.name].tables.contains(table)).map(|of| {
                let slots = self.series[&of.name]
                    .kept_in(ALL_TIME)
                    .rev()
                    .flat_map(|it| self.series[&of.name].slots_in(it).rev());
                let results =
                    slots.filter_map(|(window, slot)| Some((window, self.jobs.at(slot.result.as_ref()?.position))));
                let (mut found, mut kept_version) = ([None; 3], None);
                for (window, job) in results.take(RESULTS_NAMED_MAX) {
                    let Some(&read) = job.pin.versions.get(table).filter(|&&it| Some(it) != present) else { continue };
                    let [kept, due, stuck] = &mut found;
                    let run = match self.backdated_versions(&job).contains_key(table) {
                        true if self.can_run_again(&job) && !self.cannot_be_backfilled(of, window) => due,
                        true => stuck,
                        false if *kept_version.get_or_insert(read) == read => kept,
                        false => break,
                    };
                    *run = Some(run.map_or((window, window, 1), |(_, last, count)| (window, last, count + 1)));
                }
                let [kept, due, stuck] = found;
                found.iter().any(Option::is_some).then(|| EarlierResults {
                    schedule: of.name.clone(),
                    kept,
                    due,
                    stuck,
                })
            });
        of_schedules.flatten().collect()
    }
}

//! The earlier results by which a result's missing shares are judged.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};
use xorcast_model::NodeId;

use crate::{Job, State, schedule_behind, window_after};

pub const BASELINE_WINDOWS: usize = 4;
/// How many final results back to look for one of which nothing was given up.
const FINALS_SEARCHED_MAX: usize = 200;
/// How many windows back to look for each. A table without receipts has none in years.
const WINDOWS_SEARCHED_MAX: usize = 700;

/// Each job comes with the boxes of which an operator gave something up.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub struct Baselines {
    #[n(0)]
    pub given_up: BTreeSet<NodeId>,
    /// The results just before, and the last whole one. Their boxes include those that have become sources since.
    #[n(1)]
    pub earlier: Vec<(Job, BTreeSet<NodeId>)>,
    /// By job, the rows behind its own window, if they can still be told from those of a lookback.
    #[cbor(n(2), default)]
    pub own_rows: BTreeMap<String, Option<u64>>,
}

impl Job {
    pub(crate) fn reads_other_windows(&self) -> bool {
        self.slot().is_some_and(|(_, window)| self.span().start < window || self.own_end() < self.span().end)
    }
}

impl State {
    pub fn baselines(&self, id: &str) -> Baselines {
        let Some(job) = self.jobs.get(id) else { return Baselines::default() };
        let given_up = job.pin.given_up.clone();
        let Some(name) = &job.schedule else { return Baselines { given_up, ..Baselines::default() } };
        let before = |job: &Job| job.windows.last().map(|&window| window_after(window, -1));
        let final_before = |job: &Job| {
            let through = before(job).filter(|&it| self.has_final_among(name, it, WINDOWS_SEARCHED_MAX))?;
            self.results(name, Some(through), true, 1).pop()
        };
        let mut finals = std::iter::successors(final_before(&job), final_before).take(FINALS_SEARCHED_MAX);
        let last_whole = finals.find(|it| it.pin.given_up.is_empty());
        let mut earlier = self.results(name, before(&job), false, BASELINE_WINDOWS);
        earlier.retain(|it| !it.since_pin.has_withdrawn_input);
        earlier.extend(last_whole.filter(|whole| earlier.iter().all(|it| it.id != whole.id)));
        let with_unseen = |it: Job| {
            let unseen = &it.pin.given_up | &self.later_sources(&it);
            // Its output may linger for just this.
            let Job { state, .. } = self.with_stored_place(self.jobs.at(it.pin.position).into_owned());
            (Job { state, ..it }, unseen)
        };
        let own_rows = earlier.iter().chain([&*job]).map(|it| (it.id.clone(), self.own_rows(it))).collect();
        Baselines { given_up, earlier: earlier.into_iter().map(with_unseen).collect(), own_rows }
    }

    /// A pin has only the sum over all that it reads, in which a loss in the newest window would hardly show.
    fn own_rows(&self, job: &Job) -> Option<u64> {
        let (_, own) = job.slot()?;
        if !job.reads_other_windows() && job.pin.results.is_empty() {
            return Some(job.pin.window_rows());
        }
        let of_readings = job.pin.reads.iter().map(|(table, pinned)| {
            if !job.reads_other_windows() {
                return Some(pinned.read.totals.rows);
            }
            let read = |windows: &BTreeSet<_>| {
                self.input.read(table, windows, job.pin.gaps.left_out_of(table), self.position).ok()
            };
            let all = self.windows_of(job, table);
            let newest = all.range(own..job.own_end()).copied().collect();
            (read(&all)?.read == pinned.read).then_some(read(&newest)?.read.totals.rows)
        });
        let of_results = job.pin.results.iter().map(|(table, pinned)| {
            let name = schedule_behind(table)?;
            if !job.reads_other_windows() && self.schedules.get(name).is_none_or(|it| it.reach.beyond_s() == 0) {
                return Some(job.pin.tables.get(table)?.rows);
            }
            let rows_of = |&(window, revision): &(_, u32)| {
                let position = self.slot(name, window)?.position_of(revision).filter(|&it| it < job.pin.position)?;
                self.own_rows(&self.jobs.at(position))
            };
            pinned.read.iter().filter(|(window, _)| (own..job.own_end()).contains(window)).map(rows_of).sum()
        });
        of_readings.chain(of_results).sum()
    }

    /// The boxes with a source that was not known to this job. A table of results stands for those that its schedule reads.
    fn later_sources(&self, job: &Job) -> BTreeSet<NodeId> {
        let (mut left, mut seen) = (Vec::from_iter(job.pin.tables.keys()), BTreeSet::new());
        while let Some(table) = left.pop() {
            let behind = schedule_behind(table).and_then(|name| self.schedules.get(name));
            if seen.insert(table) {
                left.extend(behind.into_iter().flat_map(|it| &it.schedule.tables));
            }
        }
        let later = seen.into_iter().flat_map(|table| self.input.later_sources(table, job.span().end));
        later.filter(|node| !job.pin.gaps.missing_boxes.contains(node)).collect()
    }
}

//! The earlier results by which a result's missing shares are judged.

use std::collections::BTreeSet;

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
}

impl State {
    pub fn baselines(&self, id: &str) -> Baselines {
        let Some(job) = self.jobs.get(id) else { return Baselines::default() };
        let given_up = job.pin.given_up.clone();
        let Some(name) = &job.schedule else { return Baselines { given_up, earlier: Vec::new() } };
        let before = |job: &Job| job.windows.last().map(|&window| window_after(window, -1));
        let final_before = |job: &Job| {
            let through = before(job).filter(|&it| self.has_final_among(name, it, WINDOWS_SEARCHED_MAX))?;
            self.results(name, Some(through), true, 1).pop()
        };
        let mut finals = std::iter::successors(final_before(&job), final_before).take(FINALS_SEARCHED_MAX);
        let last_whole = finals.find(|it| it.pin.given_up.is_empty());
        let mut earlier = self.results(name, before(&job), false, BASELINE_WINDOWS);
        earlier.extend(last_whole.filter(|whole| earlier.iter().all(|it| it.id != whole.id)));
        let with_unseen = |it: Job| {
            let unseen = &it.pin.given_up | &self.later_sources(&it);
            (it, unseen)
        };
        Baselines { given_up, earlier: earlier.into_iter().map(with_unseen).collect() }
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

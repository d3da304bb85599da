//! The earlier results by which a result's missing shares are judged.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use xorcast_model::{NodeId, Window};

use super::{Job, State, schedule_behind, window_after};

pub const BASELINE_WINDOWS: usize = 4;
/// How many final results back to look for one of which nothing was given up.
const FINALS_SEARCHED_MAX: usize = 200;

/// Each job comes with the boxes of which an operator gave something up. No pin shows those: they owe nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Baselines {
    pub given_up: BTreeSet<NodeId>,
    /// The results just before, and the last whole one.
    pub earlier: Vec<(Job, BTreeSet<NodeId>)>,
}

impl State {
    pub fn baselines(&self, id: &str) -> Baselines {
        let Some(job) = self.job(id) else { return Baselines::default() };
        let Some(name) = &job.schedule else { return Baselines::default() };
        let before = |job: &Job| job.windows.last().map(|&window| window_after(window, -1));
        let final_before = |job: &Job| self.results(name, before(job), true, 1).pop();
        let finals = std::iter::successors(final_before(&job), final_before).take(FINALS_SEARCHED_MAX);
        let last_whole = finals.into_iter().find(|it| self.given_up_in(it).is_empty());
        let mut earlier = self.results(name, before(&job), false, BASELINE_WINDOWS);
        earlier.extend(last_whole.filter(|whole| earlier.iter().all(|it| it.id != whole.id)));
        let earlier = earlier.into_iter().map(|it| (self.given_up_in(&it), it)).map(|(boxes, it)| (it, boxes));
        Baselines { given_up: self.given_up_in(&job), earlier: earlier.collect() }
    }

    /// A table of results stands for the tables that its schedule reads.
    fn given_up_in(&self, job: &Job) -> BTreeSet<NodeId> {
        let (mut left, mut seen) = (Vec::from_iter(job.pin.tables.keys()), BTreeSet::new());
        while let Some(table) = left.pop() {
            let behind = schedule_behind(table).and_then(|name| self.schedules.get(name));
            if seen.insert(table) {
                left.extend(behind.into_iter().flat_map(|it| &it.tables));
            }
        }
        let ledgers = seen.into_iter().filter_map(|table| Some(&self.tables.get(table)?.ledger));
        ledgers.flat_map(|ledger| job.windows.iter().flat_map(|&window: &Window| ledger.given_up(window))).collect()
    }
}

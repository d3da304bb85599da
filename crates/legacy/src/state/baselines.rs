//! The earlier results by which a result's missing shares are judged.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use xorcast_model::{NodeId, Window};

use super::queries::readings_range;
use super::standing::SourceRecord;
use super::{Job, Position, Rules, State, is_query_id, schedule_behind, window_after};

pub const BASELINE_WINDOWS: usize = 4;
/// How many final results back to look for one of which nothing was given up.
const FINALS_SEARCHED_MAX: usize = 200;

/// Each job comes with the boxes of which an operator gave something up. No pin shows those: they owe nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Baselines {
    pub given_up: BTreeSet<NodeId>,
    /// The results just before, and the last whole one. Their boxes include those that have become sources since.
    pub earlier: Vec<(Job, BTreeSet<NodeId>)>,
}

impl State {
    pub fn baselines(&self, id: &str) -> Baselines {
        let Some(job) = self.job(id) else { return Baselines::default() };
        let Some(name) = &job.schedule else {
            return Baselines { given_up: self.given_up_in(&job), earlier: Vec::new() };
        };
        let before = |job: &Job| job.windows.last().map(|&window| window_after(window, -1));
        let final_before = |job: &Job| self.results(name, before(job), true, 1).pop();
        let finals = std::iter::successors(final_before(&job), final_before).take(FINALS_SEARCHED_MAX);
        let last_whole = finals.into_iter().find(|it| self.given_up_in(it).is_empty());
        let mut earlier = self.results(name, before(&job), false, BASELINE_WINDOWS);
        earlier.extend(last_whole.filter(|whole| earlier.iter().all(|it| it.id != whole.id)));
        let unseen = |it: &Job| &self.given_up_in(it) | &self.later_sources(it);
        let earlier = earlier.into_iter().map(|it| (unseen(&it), it)).map(|(boxes, it)| (it, boxes));
        Baselines { given_up: self.given_up_in(&job), earlier: earlier.collect() }
    }

    /// The boxes with a source that was not known to this job. A table of results stands for those that its schedule reads.
    fn later_sources(&self, job: &Job) -> BTreeSet<NodeId> {
        let (mut left, mut seen) = (Vec::from_iter(job.pin.tables.keys()), BTreeSet::new());
        while let Some(table) = left.pop() {
            let behind = schedule_behind(table).and_then(|name| self.schedules.get(name));
            if seen.insert(table) {
                left.extend(behind.into_iter().flat_map(|it| &it.tables));
            }
        }
        let is_later = |source: &SourceRecord| source.receipts.is_none_or(|(first, _)| first >= job.span().end);
        let boxes = seen.into_iter().filter_map(|table| self.tables.get(table)).flat_map(|data| data.ledger.boxes());
        let later = boxes.filter(|(_, ledger)| ledger.sources().any(is_later)).map(|(node, _)| node);
        later.filter(|node| !job.pin.gaps.missing_boxes.contains(node)).collect()
    }

    fn given_up_in(&self, job: &Job) -> BTreeSet<NodeId> {
        self.additions.given_up.get(&job.pin.position).cloned().unwrap_or_default()
    }

    /// For a job that has just been pinned. The ledger will forget its windows, or hear of rows that it does not have.
    pub(super) fn note_given_up(&mut self, job: &Job) {
        if !self.follows(Rules::Second) || is_query_id(&job.id) {
            return;
        }
        let results = job.pin.results.values().flat_map(|it| &it.jobs);
        let mut boxes =
            BTreeSet::from_iter(results.filter_map(|it| self.additions.given_up.get(it)).flatten().copied());
        for (name, data) in job.pin.readings().filter_map(|(name, _)| self.tables.get_key_value(name)) {
            let read = self.windows_read(name, &job.windows, readings_range(&job.id, &job.pin.range));
            let kept = read.into_iter().filter(|&window: &Window| !data.tombstones.has(window));
            boxes.extend(kept.flat_map(|window| data.ledger.given_up(window)));
        }
        if !boxes.is_empty() {
            self.additions.given_up.entry(job.pin.position).or_default().extend(boxes);
        }
    }

    /// Oldest first, so that a roll-up finds the results that it read.
    pub(super) fn note_given_up_since(&mut self, mut next: Position) {
        while let Some(job) = { self.jobs.since(next).next().map(std::borrow::Cow::into_owned) } {
            next = job.pin.position + 1;
            self.note_given_up(&job);
        }
    }
}

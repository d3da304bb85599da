//! Notes for each job the boxes of which an operator had given something up.

use std::collections::BTreeSet;

use xorcast_model::Window;

use super::queries::readings_range;
use super::{Job, Position, Rules, State, is_query_id};

impl State {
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

//! A roll-up whose lookup version or table is gone cannot follow a revision of the results that it read. Nor can those above
//! it, since nothing that they read changes. They are noted, so that no other roll-up has to unpack all that it read.

use std::collections::BTreeSet;

use super::{Job, Position, Rules, State};

impl State {
    /// After something has gone that jobs from `since` on may have read.
    pub(super) fn note_stranded(&mut self, since: Position) {
        if !self.follows(Rules::Third) || self.schedule_book.revised_at.is_empty() {
            return;
        }
        let mut stranded = std::mem::take(&mut self.additions.stranded);
        for job in self.jobs.since(since).filter(|job| job.schedule.is_some() && !job.pin.results.is_empty()) {
            if !self.can_run_again(&job) || read_among(&job, &stranded).next().is_some() {
                stranded.insert(job.pin.position);
            }
        }
        self.additions.stranded = stranded;
    }

    /// For a job that has just been pinned.
    pub(super) fn inherit_stranding(&mut self, job: &Job) {
        if read_among(job, &self.additions.stranded).next().is_some() {
            self.additions.stranded.insert(job.pin.position);
        }
    }

    /// Whether a result somewhere below it has been revised, and it cannot follow.
    pub(super) fn is_left_behind(&self, job: &Job) -> bool {
        (self.reads_revised_result(job) && !self.can_run_again(job)) || self.reads_one_left_behind(job)
    }

    pub(super) fn reads_one_left_behind(&self, job: &Job) -> bool {
        read_among(job, &self.additions.stranded).any(|position| self.is_left_behind(&self.jobs.at(position)))
    }
}

/// Nothing, for a job that no schedule ran. After a forced recovery, what a job has pinned may lie after it.
fn read_among(job: &Job, jobs: &BTreeSet<Position>) -> impl Iterator<Item = Position> {
    let read = job.pin.results.values().filter(|_| job.schedule.is_some() && !jobs.is_empty()).flat_map(|it| &it.jobs);
    read.copied().filter(|it| *it < job.pin.position && jobs.contains(it))
}

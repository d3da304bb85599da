//! Counts say nothing of a box that was never whole in them. So for the boxes that a schedule's newest result lacks, a few
//! jobs are kept that had them. If none had, the query runs once on an earlier window.

use std::collections::BTreeSet;

use xorcast_model::{Digest, JobError, NodeId, Window, cbor};

use crate::shares::doubtful_boxes;
use crate::{Baseline, Job, JobState, State, Submission, window_after};

/// Every one is read for a result's shares.
pub(crate) const PRECEDENTS_MAX: usize = 8;

impl State {
    /// The IDs of the jobs to keep. And the job to add, without its stamp, if these leave a box unseen.
    pub(crate) fn choose_precedents(&self, name: &str, kept: &[String]) -> (Vec<String>, Option<Submission>) {
        let Some(newest) = self.results(name, None, false, 1).pop() else { return Default::default() };
        let mut unseen = &doubtful_boxes(&newest) | &newest.pin.given_up;
        if unseen.is_empty() {
            return Default::default();
        }
        let last_heard =
            self.last_heard(name, &newest, &unseen).into_iter().filter(|&it| self.stores_outputs_of(name, it));
        let results = Vec::from_iter(last_heard.filter_map(|it| Some(self.result(name, it)?.id.clone())));
        let known = self.precedents(kept).chain(self.precedents(&results));
        let mut candidates = Vec::from_iter(known.chain(self.baselines(&newest.id).earlier));
        candidates.retain(|(it, _)| it.has_query_of(&newest) && it.span().start < newest.span().start);
        let mut candidates =
            Vec::from_iter(candidates.into_iter().map(|(it, more)| (&doubtful_boxes(&it) | &more, it)));
        let mut chosen = Vec::new();
        while chosen.len() < PRECEDENTS_MAX {
            candidates.retain(|(lacking, _)| !unseen.is_subset(lacking));
            let best = candidates.iter().min_by_key(|(lacking, _)| lacking.intersection(&unseen).count());
            let Some((lacking, job)) = best else { break };
            unseen = &unseen & lacking;
            chosen.push(job.id.clone());
        }
        let further = self.further_precedent(&newest, &unseen).filter(|_| chosen.len() < PRECEDENTS_MAX);
        (chosen, further)
    }

    /// Those of these jobs that are sound, and have committed or yet may.
    pub(crate) fn precedents(&self, ids: &[String]) -> impl Iterator<Item = Baseline> {
        let jobs = ids.iter().filter_map(|id| self.job(id));
        let jobs = jobs.filter(|it| !it.since_pin.has_withdrawn_input && (it.is_running() || it.committed().is_some()));
        jobs.map(|it| self.baseline(it))
    }

    /// The schedule's windows in which these boxes may last have been whole. A receipt may have come before its files.
    fn last_heard(&self, name: &str, job: &Job, boxes: &BTreeSet<NodeId>) -> BTreeSet<Window> {
        let Some(window_s) = self.schedules.get(name).map(|it| it.schedule.window_s) else { return BTreeSet::new() };
        let last = job.pin.reads.keys().flat_map(|table| self.input.last_receipts(table, boxes));
        let last = last.map(|it| Window::containing(it.start_unix_s, window_s));
        last.flat_map(|it| [it, window_after(it, -i64::from(window_s))]).collect()
    }

    /// The newest result's query, on the window in which most of these boxes were whole. Its input must still be kept.
    fn further_precedent(&self, newest: &Job, unseen: &BTreeSet<NodeId>) -> Option<Submission> {
        let (name, own) = newest.slot().filter(|_| newest.pin.results.is_empty() && !newest.reads_other_windows())?;
        let schedule = &self.schedules.get(name).filter(|it| it.schedule.coverage.is_some())?.schedule;
        let (window_s, tables) = (schedule.window_s, BTreeSet::from_iter(newest.pin.tables.keys().cloned()));
        let is_left_to_schedule = |window: Window| match self.result(name, window) {
            Some(result) => result.has_query_of(newest) && self.stores_outputs_of(name, window),
            None => window >= schedule.from,
        };
        let mut windows = self.last_heard(name, newest, unseen);
        windows.retain(|&it| it < own && !is_left_to_schedule(it));
        let on_window = |&window: &Window| {
            let span = window..window_after(window, window_s.into());
            // A receipt for nothing does not show which keys a box feeds.
            let heard = BTreeSet::from_iter(tables.iter().flat_map(|it| self.input.boxes_with_files(it, span.clone())));
            let range = newest.pin.range.as_ref().map(|_| span);
            let (changed_at, _) = self.last_change(&tables, window);
            let digest = Digest::of(&cbor::encode(&(&newest.sql, newest.format, &newest.pin.versions, changed_at)));
            let submission = Submission {
                id: format!("{name}@{window}.counts-{}", &digest.to_string()[..8]),
                sql: newest.sql.clone(),
                windows: BTreeSet::from_iter(range.is_none().then_some(window)),
                range,
                tables: tables.clone(),
                lookups: newest.pin.versions.clone(),
                format: newest.format,
                options: newest.options,
                provisional: true,
                ..Submission::default()
            };
            let pin = self.pin(&submission).ok().filter(|it| it.gaps.expired.is_empty())?;
            let (job, more) = self.baseline_of_pin(Job::new(submission.clone(), pin));
            let seen = (unseen & &heard).difference(&(&doubtful_boxes(&job) | &more)).count();
            (seen > 0 && !self.is_given_up(&submission.id)).then_some((seen, submission))
        };
        windows.iter().filter_map(on_window).max_by_key(|it| it.0).map(|it| it.1)
    }

    fn is_given_up(&self, id: &str) -> bool {
        self.jobs.get(id).is_some_and(|job| match &job.state {
            JobState::Failed(failure) => matches!(failure.error, JobError::Query(_)),
            state => matches!(state, JobState::Cancelled(_)),
        })
    }
}

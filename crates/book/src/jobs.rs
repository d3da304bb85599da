//! A job's life, from its submission to its only commit.

use std::borrow::Cow;

use itertools::Either;
use xorcast_input::{Position, Rule};

use crate::command::{Verdict, check_name};
use crate::requests::Subject;
use crate::staleness::Comparison;
use crate::{
    Applied, Job, JobFilter, JobState, PAGE_ITEMS_MAX, Pin, Refusal, Running, State, Submission, is_query_id,
    revision_of,
};

const RUNNING_JOBS_MAX: usize = 10_000;
/// Of every voter's memory.
const RUNNING_BYTES_MAX: usize = 32 << 20;

impl Job {
    pub(crate) fn new(submission: Submission, pin: Pin) -> Self {
        let Submission { id, sql, windows, format, schedule, options, engine, by, .. } = submission;
        let (revision, state) = (revision_of(&id), JobState::Running(Running { since_unix_ms: by.unix_ms }));
        Self {
            id,
            sql,
            windows,
            format,
            schedule,
            revision,
            submitted: by,
            pin,
            attempt: 1,
            options,
            engine,
            state,
            since_pin: Default::default(),
        }
    }
}

impl State {
    pub fn job(&self, id: &str) -> Option<Job> {
        self.jobs.position(id).map(|position| self.read_job(position))
    }

    pub(crate) fn read_job(&self, position: Position) -> Job {
        let job = self.jobs.with_stats(position);
        let since_pin = self.as_told(&job, Comparison::new(self).filed(&job).since);
        self.with_place(Job { since_pin, ..job })
    }

    pub fn has_job(&self, id: &str) -> bool {
        self.jobs.position(id).is_some()
    }

    pub fn is_running(&self, id: &str) -> bool {
        self.jobs.is_running(id)
    }

    /// Newest first. For the next page, pass the last job's `pin.position`.
    pub fn jobs(&self, filter: &JobFilter, before: Option<Position>, limit: usize) -> Vec<Job> {
        self.page_of_jobs(filter, before, limit).collect()
    }

    /// The same, with one part for each object of an output, which can then not be read. It may have one for each key.
    pub fn job_outlines(&self, filter: &JobFilter, before: Option<Position>, limit: usize) -> Vec<Job> {
        let outline = |mut job: Job| {
            if let JobState::Committed(committed) = &mut job.state {
                let parts = &mut committed.output.parts;
                parts.sort_unstable_by_key(|part| part.object.id);
                parts.dedup_by(|later, first| {
                    let is_same = later.object.id == first.object.id;
                    first.bytes += if is_same { later.bytes } else { 0 };
                    is_same
                });
                parts.shrink_to_fit();
            }
            job
        };
        self.page_of_jobs(filter, before, limit).map(outline).collect()
    }

    fn page_of_jobs(&self, filter: &JobFilter, before: Option<Position>, limit: usize) -> impl Iterator<Item = Job> {
        let before = before.unwrap_or(Position::MAX);
        let older = match filter.only_running {
            true => {
                Either::Left(self.jobs.running().rev().filter(move |job| job.pin.position < before).map(Cow::Borrowed))
            }
            false => Either::Right(self.jobs.before(before)),
        };
        let page = older.filter(|job| filter.takes(job)).take(limit.min(PAGE_ITEMS_MAX));
        page.map(|job| self.read_job(job.pin.position))
    }

    /// In the order of their first submission.
    pub fn running_jobs(&self) -> impl Iterator<Item = &Job> {
        self.jobs.running()
    }

    /// Newest first, and without their statistics.
    pub fn latest_jobs(&self) -> impl Iterator<Item = Cow<'_, Job>> {
        self.jobs.before(Position::MAX)
    }

    /// The job that ended last. No schedule has a new result until this changes.
    pub fn last_ended(&self) -> Option<Position> {
        self.jobs.last_ended()
    }

    pub(crate) fn submit(&mut self, submission: Submission) -> Verdict {
        check_name("a job's ID", &submission.id)?;
        if submission.range.as_ref().is_some_and(std::ops::Range::is_empty) {
            return Err(Refusal::Invalid("a range of windows must end after its start".into()));
        }
        let by = submission.by.clone();
        let job = match self.job(&submission.id) {
            Some(job) => {
                check_is_same(&job, &submission)?;
                if job.is_running() || job.output().is_some() {
                    return Ok(Applied::Job(Box::new(job)));
                }
                self.check_can_be_tried_again(&job)?;
                let state = JobState::Running(Running { since_unix_ms: by.unix_ms });
                Job { attempt: job.attempt + 1, options: submission.options, engine: submission.engine, state, ..job }
            }
            None => self.study(|state| state.new_job(submission))?,
        };
        self.check_room_for(&job)?;
        if job.attempt == 1 {
            self.note_if_final(&job);
        }
        // A dashboard's queries would soon push all else out of the audit trail.
        if !is_query_id(&job.id) {
            self.record(by, format!("submitted job {:?}, attempt {}", job.id, job.attempt));
        }
        self.adopt(job.clone());
        Ok(Applied::Job(Box::new(job)))
    }

    fn new_job(&self, submission: Submission) -> Result<Job, Refusal> {
        let pin = self.pin(&submission)?;
        self.check_roll(&submission, &pin)?;
        let job = Job::new(submission, pin);
        self.check_is_kept(&job)?;
        let revision = job.revision.max(self.last_revision(&job).saturating_add(1));
        Ok(Job { revision, since_pin: self.since_pin(&job), ..job })
    }

    /// For every job that has just been pinned.
    pub(crate) fn note_if_final(&mut self, job: &Job) {
        if let Some((_, window)) = job.slot().filter(|_| !job.is_provisional()) {
            let own = window..job.own_end().max(window);
            job.pin.reads.keys().for_each(|table| self.input.note_final(table, own.clone(), self.position));
        }
    }

    fn last_revision(&self, job: &Job) -> u32 {
        job.slot().and_then(|(name, window)| Some(self.slot(name, window)?.jobs.last()?.0)).unwrap_or(0)
    }

    fn check_is_kept(&self, job: &Job) -> Result<(), Refusal> {
        match job.slot().filter(|&(name, window)| self.has_expired(name, window)) {
            Some((name, window)) => Err(Refusal::Invalid(format!("schedule {name:?} no longer keeps window {window}"))),
            None => Ok(()),
        }
    }

    fn check_can_be_tried_again(&self, job: &Job) -> Result<(), Refusal> {
        self.check_is_kept(job)?;
        if self.has_lost_its_input(job) {
            return Err(Refusal::InputExpired(job.id.clone()));
        }
        // It could become the window's first result, whose query the window keeps.
        if self.last_revision(job) > job.revision {
            return Err(Refusal::Invalid(format!("a later job of its window has taken the place of job {:?}", job.id)));
        }
        Ok(())
    }

    /// A schedule bounds its own jobs, and no number of others keeps them out.
    fn check_room_for(&self, job: &Job) -> Result<(), Refusal> {
        let refuse = |what: String| Err(Refusal::Invalid(format!("{what} are waiting already")));
        let bytes = || self.running_jobs().map(Job::bytes_in_memory).sum::<usize>();
        match job.schedule {
            None if self.jobs.running_count() >= RUNNING_JOBS_MAX => refuse(format!("{RUNNING_JOBS_MAX} jobs")),
            None if bytes() >= RUNNING_BYTES_MAX => refuse(format!("{} MiB of jobs", RUNNING_BYTES_MAX >> 20)),
            _ => Ok(()),
        }
    }

    /// Ends the job if it is running, and on the given attempt if there is one. Returns the job either way.
    pub(crate) fn end_job(&mut self, id: &str, attempt: Option<u32>, end: JobState) -> Verdict {
        self.with_findings(|state| state.put_end(id, attempt, end))
    }

    fn put_end(&mut self, id: &str, attempt: Option<u32>, end: JobState) -> Verdict {
        let mut job = self.job(id).ok_or_else(|| Refusal::NoJob(id.to_owned()))?;
        if job.is_running() && attempt.is_none_or(|attempt| attempt == job.attempt) {
            job.state = end;
            job.note_conflicts(job.committed().map_or(0, |it| it.conflicting_rows), self.rules());
            self.condemned.check(job.output_objects())?;
            if let (JobState::Cancelled(cancelled), false) = (&job.state, is_query_id(id)) {
                self.record(cancelled.by.clone(), format!("cancelled job {id:?}"));
                self.revisions.raise(Subject::Cancellation(id.to_owned()), self.position);
            }
            self.adopt(job.clone());
        }
        Ok(Applied::Job(Box::new(job)))
    }

    /// Files a job that the log did not have, or had without an output.
    pub(crate) fn adopt(&mut self, job: Job) {
        self.outputs.list(job.output_objects());
        self.jobs.put(job.clone(), self.input.rules());
        self.forget_findings_on(&job);
        let Some((name, window)) = job.slot() else { return };
        self.series_mut(name).list(&job, window);
        if job.output().is_some() {
            let read_nothing =
                self.rules().has(Rule::JudgedResults) && job.pin.reads.values().all(|it| it.read.totals.rows == 0);
            self.roll_up_versions
                .extend(job.pin.versions.values().filter(|_| read_nothing || !job.pin.results.is_empty()));
            self.note_peaks(name, window);
            self.note_commit(name, window, &job);
            self.note_yardstick(name, window, &job);
            if !self.stores_outputs_of(name, window) {
                self.free_output(name, window, job.revision);
            }
        }
    }
}

fn check_is_same(job: &Job, submission: &Submission) -> Result<(), Refusal> {
    let Submission { id, sql, windows, range, format, provisional, .. } = submission;
    if (&job.sql, &job.windows, &job.pin.range, &job.format) != (sql, windows, range, format) {
        Err(Refusal::JobIdTaken(id.clone()))
    } else if job.is_provisional() && !provisional {
        Err(Refusal::Incomplete(Box::new(job.pin.gaps.clone())))
    } else {
        Ok(())
    }
}

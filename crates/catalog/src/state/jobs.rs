//! A job's life, from pinning its input to its only commit.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use xorcast_model::engine::QueryTable;
use xorcast_model::{JobStats, Window};

use super::tables::TableData;
use super::{
    Applied, File, Gaps, Job, JobFilter, JobState, PAGE_ITEMS_MAX, Pin, PinnedInput, Position, Refusal, Running, State,
    Submission, Totals, Verdict, check_name,
};

/// Results are kept for ever, but their timelines would outgrow a box's memory.
const JOBS_WITH_STATS_MAX: usize = 1_000;
const RUNNING_JOBS_MAX: usize = 10_000;

impl State {
    pub fn job(&self, id: &str) -> Option<Job> {
        self.jobs.get(id).map(|job| Job::clone(job))
    }

    pub fn is_running(&self, id: &str) -> bool {
        self.jobs.get(id).is_some_and(|job| job.is_running())
    }

    /// Newest first. For the next page, pass the last job's `pin.position`.
    pub fn jobs(&self, filter: &JobFilter, before: Option<Position>, limit: usize) -> Vec<Job> {
        let older = self.job_ids.range(..before.unwrap_or(Position::MAX)).rev().map(|(_, id)| &*self.jobs[id]);
        older.filter(|job| filter.takes(job)).take(limit.min(PAGE_ITEMS_MAX)).cloned().collect()
    }

    /// In the order of their first submission.
    pub fn running_jobs(&self) -> impl Iterator<Item = &Job> {
        self.running.iter().map(|position| &*self.jobs[&self.job_ids[position]])
    }

    /// What a job over these tables and windows would lack now.
    pub fn gaps(&self, tables: &BTreeSet<String>, windows: &BTreeSet<Window>) -> Gaps {
        let mut gaps = Gaps::default();
        for data in tables.iter().filter_map(|name| self.tables.get(name)) {
            for &window in windows {
                gaps.missing_boxes.extend(data.missing_boxes(window));
                gaps.refused_files
                    .extend(data.windows.get(&window).into_iter().flat_map(|it| it.refused_files(window)));
            }
        }
        gaps
    }

    pub fn pinned_input(&self, id: &str) -> Result<PinnedInput, Refusal> {
        let job = self.jobs.get(id).ok_or_else(|| Refusal::NoJob(id.to_owned()))?;
        let expired = || Refusal::InputExpired(id.to_owned());
        let (mut tables, mut files) = (Vec::new(), BTreeMap::new());
        for (name, totals) in &job.pin.tables {
            let data = self.tables.get(name).filter(|it| it.table.created_at < job.pin.position).ok_or_else(expired)?;
            let mut pinned = Vec::new();
            visit_files(data, &job.windows, job.pin.position, |file| {
                if data.table.is_lookup || !job.pin.gaps.left_out.contains(&file.segment) {
                    pinned.push(file.clone());
                }
            });
            // Files from before the pin can go, but none can come, so equal totals mean the same files.
            if Totals::of(&pinned) != *totals || job.pin.versions.get(name) != version_at(data, job.pin.position) {
                return Err(expired());
            }
            let definition = data.table.definition.clone();
            tables.push(QueryTable { name: name.clone(), definition, bytes: totals.bytes });
            files.insert(name.clone(), pinned);
        }
        Ok(PinnedInput::new(job, tables, files))
    }

    pub(super) fn submit(&mut self, submission: Submission) -> Verdict {
        check_name("a job's ID", &submission.id)?;
        let running = JobState::Running(Running { since_unix_ms: submission.by.unix_ms });
        let job = match self.jobs.get(&submission.id) {
            Some(job) => {
                if (&job.sql, &job.windows, job.format) != (&submission.sql, &submission.windows, submission.format) {
                    return Err(Refusal::JobIdTaken(submission.id));
                }
                if job.is_provisional() && !submission.provisional {
                    return Err(Refusal::Incomplete(job.pin.gaps.clone()));
                }
                if matches!(job.state, JobState::Running(_) | JobState::Committed(_)) {
                    return Ok(Applied::Job(Box::new(Job::clone(job))));
                }
                self.pinned_input(&job.id)?;
                Job { attempt: job.attempt + 1, options: submission.options, state: running, ..Job::clone(job) }
            }
            None => Job {
                pin: self.pin(&submission)?,
                id: submission.id,
                sql: submission.sql,
                windows: submission.windows,
                format: submission.format,
                schedule: submission.schedule,
                submitted: submission.by.clone(),
                attempt: 1,
                options: submission.options,
                state: running,
            },
        };
        if self.running.len() >= RUNNING_JOBS_MAX {
            return Err(Refusal::Invalid(format!("{RUNNING_JOBS_MAX} jobs are waiting already")));
        }
        self.record(submission.by, format!("submitted job {:?}, attempt {}", job.id, job.attempt));
        self.running.insert(job.pin.position);
        self.job_ids.insert(job.pin.position, job.id.clone());
        self.jobs.insert(job.id.clone(), Arc::new(job.clone()));
        Ok(Applied::Job(Box::new(job)))
    }

    fn pin(&self, submission: &Submission) -> Result<Pin, Refusal> {
        let Submission { tables, windows, leave_out, .. } = submission;
        let gaps = Gaps { left_out: leave_out.clone(), ..self.gaps(tables, windows) };
        let mut pin = Pin { position: self.position, tables: BTreeMap::new(), versions: BTreeMap::new(), gaps };
        let mut windowed = Vec::new();
        for name in tables {
            let data = self.tables.get(name).ok_or_else(|| Refusal::NoTable(name.clone()))?;
            if data.table.is_lookup {
                let version = version_at(data, self.position).ok_or_else(|| Refusal::NotLoaded(name.clone()))?;
                pin.versions.insert(name.clone(), *version);
            } else {
                windowed.push(data);
            }
            let totals = pin.tables.entry(name.clone()).or_default();
            visit_files(data, windows, self.position, |file| {
                if !data.table.is_lookup && leave_out.contains(&file.segment) {
                    pin.gaps.missing_boxes.insert(file.node);
                } else {
                    totals.add(file);
                }
            });
        }
        if !windowed.is_empty() {
            if windows.is_empty() {
                return Err(Refusal::Invalid("the job names no window".into()));
            }
            let has_files =
                |window| windowed.iter().any(|it| it.windows.get(window).is_some_and(|w| w.totals.files > 0));
            if let Some(&empty) = windows.iter().find(|window| !has_files(window)) {
                return Err(Refusal::EmptyWindow(empty));
            }
        }
        if pin.gaps.is_empty() || submission.provisional { Ok(pin) } else { Err(Refusal::Incomplete(pin.gaps)) }
    }

    /// Ends the job if it is running, and on the given attempt if there is one. Returns the job either way.
    pub(super) fn end_job(&mut self, id: &str, attempt: Option<u32>, end: JobState) -> Verdict {
        let job = self.jobs.get_mut(id).ok_or_else(|| Refusal::NoJob(id.to_owned()))?;
        if job.is_running() && attempt.is_none_or(|attempt| attempt == job.attempt) {
            self.running.remove(&job.pin.position);
            Arc::make_mut(job).state = end.clone();
            match end {
                JobState::Committed(committed) => {
                    self.objects.list(committed.output.parts.iter().map(|part| &part.object));
                    self.keep_stats_of(id);
                }
                JobState::Cancelled(cancelled) => self.record(cancelled.by, format!("cancelled job {id:?}")),
                JobState::Running(_) | JobState::Failed(_) => {}
            }
        }
        Ok(Applied::Job(Box::new(Job::clone(&self.jobs[id]))))
    }

    fn keep_stats_of(&mut self, id: &str) {
        self.jobs_with_stats.push_back(id.to_owned());
        if self.jobs_with_stats.len() > JOBS_WITH_STATS_MAX
            && let Some(oldest) = self.jobs_with_stats.pop_front().and_then(|id| self.jobs.get_mut(&id))
            && let JobState::Committed(committed) = &mut Arc::make_mut(oldest).state
        {
            committed.stats = JobStats::default();
        }
    }
}

fn version_at(data: &TableData, position: Position) -> Option<&Position> {
    data.versions.range(..position).next_back().map(|(version, _)| version)
}

fn visit_files(data: &TableData, windows: &BTreeSet<Window>, before: Position, mut visit: impl FnMut(&File)) {
    if let Some(version) = version_at(data, before) {
        data.versions[version].files.iter().for_each(&mut visit);
    }
    for files in windows.iter().filter_map(|window| data.windows.get(window)) {
        files.files().values().filter(|listed| listed.added_at < before).for_each(|listed| visit(&listed.file));
    }
}

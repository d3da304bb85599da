//! A job's life, from pinning its input to its only commit.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use xorcast_model::Window;
use xorcast_model::engine::QueryTable;

use super::tables::TableData;
use super::{
    Applied, File, Gaps, Job, JobFilter, JobState, PAGE_ITEMS_MAX, Pin, PinnedInput, Position, Refusal, Running, State,
    Submission, Totals, Verdict, check_name,
};

const RUNNING_JOBS_MAX: usize = 10_000;

impl State {
    pub fn job(&self, id: &str) -> Option<Job> {
        self.jobs.get(id).map(|job| self.jobs.with_stats(job.pin.position))
    }

    pub fn is_running(&self, id: &str) -> bool {
        self.jobs.is_running(id)
    }

    /// Newest first. For the next page, pass the last job's `pin.position`.
    pub fn jobs(&self, filter: &JobFilter, before: Option<Position>, limit: usize) -> Vec<Job> {
        let before = before.unwrap_or(Position::MAX);
        let older: &mut dyn Iterator<Item = Cow<'_, Job>> = if filter.only_running {
            &mut self.jobs.running().rev().filter(|job| job.pin.position < before).map(Cow::Borrowed)
        } else {
            &mut self.jobs.before(before)
        };
        let page = older.filter(|job| filter.takes(job)).take(limit.min(PAGE_ITEMS_MAX));
        page.map(|job| self.jobs.with_stats(job.pin.position)).collect()
    }

    /// In the order of their first submission.
    pub fn running_jobs(&self) -> impl Iterator<Item = &Job> {
        self.jobs.running()
    }

    /// What a job over these tables and windows would lack now.
    pub fn gaps(&self, tables: &BTreeSet<String>, windows: &BTreeSet<Window>) -> Gaps {
        let mut gaps = Gaps::default();
        for (name, data) in tables.iter().filter_map(|name| self.tables.get_key_value(name)) {
            for &window in windows {
                gaps.missing_boxes.extend(self.missing_boxes(name, window));
                // Another of the job's tables may keep its input for longer.
                if data.has_expired(window) && !data.windows.contains_key(&window) {
                    gaps.missing_boxes
                        .extend(self.continuities.of_feeds.get(name).into_iter().flat_map(BTreeMap::keys));
                }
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
        Ok(PinnedInput::new(&job, tables, files))
    }

    pub(super) fn submit(&mut self, submission: Submission) -> Verdict {
        check_name("a job's ID", &submission.id)?;
        let running = JobState::Running(Running { since_unix_ms: submission.by.unix_ms });
        let job = match self.job(&submission.id) {
            Some(job) => {
                if (&job.sql, &job.windows, job.format) != (&submission.sql, &submission.windows, submission.format) {
                    return Err(Refusal::JobIdTaken(submission.id));
                }
                if job.is_provisional() && !submission.provisional {
                    return Err(Refusal::Incomplete(job.pin.gaps.clone()));
                }
                if matches!(job.state, JobState::Running(_) | JobState::Committed(_)) {
                    return Ok(Applied::Job(Box::new(job)));
                }
                self.pinned_input(&job.id)?;
                Job { attempt: job.attempt + 1, options: submission.options, state: running, ..job }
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
        if self.jobs.running_count() >= RUNNING_JOBS_MAX {
            return Err(Refusal::Invalid(format!("{RUNNING_JOBS_MAX} jobs are waiting already")));
        }
        self.record(submission.by, format!("submitted job {:?}, attempt {}", job.id, job.attempt));
        self.jobs.put(job.clone());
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
        let mut job = self.job(id).ok_or_else(|| Refusal::NoJob(id.to_owned()))?;
        if job.is_running() && attempt.is_none_or(|attempt| attempt == job.attempt) {
            match &end {
                JobState::Committed(committed) => {
                    let objects = || committed.output.parts.iter().map(|part| &part.object);
                    self.condemned.check(objects())?;
                    self.objects.list(objects());
                }
                JobState::Cancelled(cancelled) => self.record(cancelled.by.clone(), format!("cancelled job {id:?}")),
                JobState::Running(_) | JobState::Failed(_) => {}
            }
            job.state = end;
            self.jobs.put(job.clone());
        }
        Ok(Applied::Job(Box::new(job)))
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

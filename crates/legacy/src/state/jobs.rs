//! A job's life, from pinning its input to its only commit.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use xorcast_model::Window;
use xorcast_model::engine::QueryTable;

use super::queries::readings_range;
use super::tables::TableData;
use super::{
    Applied, File, Gaps, Job, JobFilter, JobState, PAGE_ITEMS_MAX, Pin, PinnedInput, Position, RANGE_WINDOWS_MAX,
    Refusal, Rules, Running, State, Submission, Totals, Verdict, check_name, results_definition,
};

const RUNNING_JOBS_MAX: usize = 10_000;
/// Of every voter's memory.
const RUNNING_BYTES_MAX: usize = 32 << 20;

impl State {
    pub fn job(&self, id: &str) -> Option<Job> {
        self.jobs.get(id).map(|job| self.read_job(job.pin.position))
    }

    pub(super) fn read_job(&self, position: Position) -> Job {
        let job = self.jobs.with_stats(position);
        Job { since_pin: self.since_pin(&job), ..job }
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
        page.map(|job| self.read_job(job.pin.position)).collect()
    }

    /// In the order of their first submission.
    pub fn running_jobs(&self) -> impl Iterator<Item = &Job> {
        self.jobs.running()
    }

    pub fn pinned_input(&self, id: &str) -> Result<PinnedInput, Refusal> {
        let job = self.jobs.get(id).ok_or_else(|| Refusal::NoJob(id.to_owned()))?;
        let expired = || Refusal::InputExpired(id.to_owned());
        let (mut tables, mut files) = (Vec::new(), BTreeMap::new());
        let mut results = BTreeMap::new();
        for (name, totals) in &job.pin.tables {
            if let Some(pinned) = job.pin.results.get(name) {
                let definition = results_definition(name, &pinned.columns);
                tables.push(QueryTable { name: name.clone(), definition, bytes: totals.bytes });
                results.insert(name.clone(), self.pinned_results(&job, name, pinned)?);
                continue;
            }
            let windows = self.windows_read(name, &job.windows, readings_range(&job.id, &job.pin.range));
            let data = self.tables.get(name).filter(|it| it.table.created_at < job.pin.position).ok_or_else(expired)?;
            let (mut pinned, mut now) = (Vec::<File>::new(), Totals::default());
            let version = job.pin.versions.get(name);
            visit_files(data, version, &windows, job.pin.position, |file, _| {
                if data.table.is_lookup || !job.pin.gaps.left_out.contains(&file.segment) {
                    now.add(file);
                    if !pinned.last_mut().is_some_and(|last| last.take_in_sequel(file)) {
                        pinned.push(file.clone());
                    }
                }
            });
            // Files from before the pin can go, but none can come, so equal totals mean the same files.
            let may_be_others = self.follows(Rules::Third) && windows.iter().any(|&it| self.has_lost_input(name, it));
            if self.follows(Rules::Second) && !may_be_others {
                // A lost file that is stored again may take other bytes.
                now.bytes = totals.bytes;
            }
            if now != *totals || version.is_some_and(|it| !data.versions.contains_key(it)) {
                return Err(expired());
            }
            let definition = data.definition_at(job.pin.position).to_owned();
            tables.push(QueryTable { name: name.clone(), definition, bytes: totals.bytes });
            files.insert(name.clone(), pinned);
        }
        Ok(PinnedInput { results, ..PinnedInput::new(&job, tables, files) })
    }

    pub(super) fn submit(&mut self, submission: Submission, gaps: Gaps) -> Verdict {
        check_name("a job's ID", &submission.id)?;
        let running = JobState::Running(Running { since_unix_ms: submission.by.unix_ms });
        let job = match self.job(&submission.id) {
            Some(job) => {
                if (&job.sql, &job.windows, job.format) != (&submission.sql, &submission.windows, submission.format)
                    || job.pin.range != submission.range
                {
                    return Err(Refusal::JobIdTaken(submission.id));
                }
                if job.is_provisional() && !submission.provisional {
                    return Err(Refusal::Incomplete(Box::new(job.pin.gaps)));
                }
                if matches!(job.state, JobState::Running(_) | JobState::Committed(_)) {
                    return Ok(Applied::Job(Box::new(job)));
                }
                self.pinned_input(&job.id)?;
                // It could become the window's first job that committed, whose query the window keeps.
                let last =
                    job.schedule.iter().zip(job.windows.last()).flat_map(|(name, &it)| self.revisions(name, it)).next();
                if self.follows(Rules::Second) && last.is_some_and(|last| last.pin.position > job.pin.position) {
                    return Err(Refusal::Invalid(format!(
                        "a later job of its window has taken the place of job {:?}",
                        job.id
                    )));
                }
                Job { attempt: job.attempt + 1, options: submission.options, state: running, ..job }
            }
            None => Job {
                pin: self.pin(&submission, gaps)?,
                id: submission.id,
                sql: submission.sql,
                windows: submission.windows,
                format: submission.format,
                schedule: submission.schedule,
                submitted: submission.by.clone(),
                attempt: 1,
                options: submission.options,
                state: running,
                since_pin: Default::default(),
            },
        };
        self.check_room_for(&job)?;
        // A dashboard's queries would soon push all else out of the audit trail.
        if !super::is_query_id(&job.id) {
            self.record(submission.by, format!("submitted job {:?}, attempt {}", job.id, job.attempt));
        }
        self.inherit_marks(&job);
        self.inherit_stranding(&job);
        if job.attempt == 1 {
            self.note_given_up(&job);
        }
        self.jobs.put(job.clone());
        Ok(Applied::Job(Box::new(job)))
    }

    /// A schedule bounds its own jobs, and no number of others keeps them out.
    fn check_room_for(&self, job: &Job) -> Result<(), Refusal> {
        let refuse = |what: String| Err(Refusal::Invalid(format!("{what} are waiting already")));
        let bytes = || self.running_jobs().map(Job::bytes_in_memory).sum::<usize>();
        match (self.follows(Rules::Second), &job.schedule) {
            (true, Some(_)) => Ok(()),
            _ if self.jobs.running_count() >= RUNNING_JOBS_MAX => refuse(format!("{RUNNING_JOBS_MAX} jobs")),
            (true, None) if bytes() >= RUNNING_BYTES_MAX => refuse(format!("{} MiB of jobs", RUNNING_BYTES_MAX >> 20)),
            _ => Ok(()),
        }
    }

    fn pin(&self, submission: &Submission, gaps: Gaps) -> Result<Pin, Refusal> {
        let Submission { tables, windows, range, leave_out, .. } = submission;
        let (position, gaps) = (self.position, Gaps { left_out: leave_out.clone(), ..gaps });
        let mut pin = Pin { position, gaps, range: range.clone(), ..Pin::default() };
        let mut windowed = Vec::new();
        for name in tables {
            if let Some(columns) = submission.results.get(name) {
                let (results, totals) = self.pin_results(name, columns.clone(), windows, range.as_ref());
                pin.results.insert(name.clone(), results);
                pin.tables.insert(name.clone(), totals);
                continue;
            }
            let read = self.windows_read(name, windows, readings_range(&submission.id, range));
            if range.is_some() && read.len() > RANGE_WINDOWS_MAX {
                return Err(Refusal::Invalid(format!("a range may have {RANGE_WINDOWS_MAX} windows at most")));
            }
            let data = self.tables.get(name).ok_or_else(|| Refusal::NoTable(name.clone()))?;
            if data.table.is_lookup {
                let version = submission.lookups.get(name).or(data.versions.keys().next_back());
                let version = version.ok_or_else(|| Refusal::NotLoaded(name.clone()))?;
                if !data.versions.contains_key(version) {
                    return Err(Refusal::InputExpired(submission.id.clone()));
                }
                pin.versions.insert(name.clone(), *version);
            } else {
                windowed.push(data);
            }
            let (totals, mut with_strays) = (pin.tables.entry(name.clone()).or_default(), BTreeSet::new());
            visit_files(data, pin.versions.get(name), &read, position, |file, set_aside_rows| {
                if !data.table.is_lookup && leave_out.contains(&file.segment) {
                    pin.gaps.missing_boxes.insert(file.node);
                } else {
                    totals.add(file);
                    // A file with rows in several of the windows counts once.
                    if set_aside_rows > 0 && with_strays.insert((file.node, file.content)) {
                        pin.set_aside_rows = pin.set_aside_rows.saturating_add(set_aside_rows);
                    }
                }
            });
        }
        let is_chosen = range.is_some() || super::is_query_id(&submission.id);
        if windows.is_empty() && !is_chosen && !(windowed.is_empty() && pin.results.is_empty()) {
            return Err(Refusal::Invalid("the job names no window".into()));
        }
        // In a range, a window without files is no mistake.
        if !windowed.is_empty() && !is_chosen {
            let has_files = |window| windowed.iter().any(|it| it.windows.get(window).is_some_and(|w| w.changed_at > 0));
            // Every source has said that there was nothing to deliver.
            let is_vouched_empty = |&window: &Window| {
                let is_given_up =
                    |it: &TableData| self.follows(Rules::Second) && Some(window) < it.ledger.given_up_before();
                windowed.iter().any(|it| it.ledger.has_receipt(window) || is_given_up(it))
                    && self.gaps(tables, &[window].into()).is_empty()
            };
            if let Some(&empty) = windows.iter().find(|window| !has_files(window) && !is_vouched_empty(window)) {
                let has_expired = pin.gaps.expired.contains(&empty);
                return Err(if has_expired { Refusal::WindowExpired(empty) } else { Refusal::EmptyWindow(empty) });
            }
        }
        if pin.gaps.is_empty() || submission.provisional {
            Ok(pin)
        } else {
            Err(Refusal::Incomplete(Box::new(pin.gaps)))
        }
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
                    self.note_result(&job);
                    self.note_roll_up_versions(&job);
                }
                JobState::Cancelled(_) if super::is_query_id(id) => {}
                JobState::Cancelled(cancelled) => self.record(cancelled.by.clone(), super::was_cancelled(id)),
                JobState::Running(_) | JobState::Failed(_) => {}
            }
            job.state = end;
            self.jobs.put(job.clone());
        }
        Ok(Applied::Job(Box::new(job)))
    }
}

/// Gives each file with the number of its rows that were set aside.
fn visit_files(
    data: &TableData,
    version: Option<&Position>,
    windows: &BTreeSet<Window>,
    before: Position,
    mut visit: impl FnMut(&File, u64),
) {
    version.and_then(|it| data.versions.get(it)).into_iter().flat_map(|it| &it.files).for_each(|file| visit(file, 0));
    data.visit(windows, before, visit);
}

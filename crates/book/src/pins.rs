//! Pins a job's input, which costs a look at each of its windows, and later finds the files that the pin stands for.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use minicbor::{Decode, Encode};
use xorcast_input::{File, Position, Reading, Rule, Totals, WindowState};
use xorcast_model::engine::{Query, QueryTable};
use xorcast_model::{Object, OwnWindow, Window};

use crate::ranges::{Asker, Extent};
use crate::{
    Bundle, Gaps, Job, Pin, RankedSchedule, Refusal, State, Submission, WithFiles, describe_gap, is_query_id,
    results_definition, revision_of, schedule_behind, window_after,
};

/// A job's pinned input, with its objects where they are now. Tables and files always come in the same order.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct PinnedInput {
    #[n(0)]
    pub query: Query,
    /// For each of `query.tables`, by name.
    #[n(1)]
    pub files: BTreeMap<String, Vec<File>>,
    /// In place of files, for each table of results.
    #[n(2)]
    pub results: BTreeMap<String, Vec<Bundle>>,
}

impl PinnedInput {
    pub fn objects(&self, table: &str) -> impl Iterator<Item = &Object> {
        self.files.get(table).into_iter().flatten().flat_map(|file| &file.objects)
    }
}

impl WithFiles<'_> {
    /// This walks every file of the job.
    pub fn pinned_input(&self, id: &str) -> Result<PinnedInput, Refusal> {
        let job = self.jobs.get(id).ok_or_else(|| Refusal::NoJob(id.to_owned()))?;
        self.input_of(&job).ok_or_else(|| Refusal::InputExpired(id.to_owned()))
    }

    pub(crate) fn input_of(&self, job: &Job) -> Option<PinnedInput> {
        let (mut tables, mut files, mut results) = (Vec::new(), BTreeMap::new(), BTreeMap::new());
        for (name, totals) in &job.pin.tables {
            let definition = if let Some(pinned) = job.pin.results.get(name) {
                results.insert(name.clone(), self.pinned_bundles(job, name)?);
                results_definition(name, &pinned.columns)
            } else if let Some(&version) = job.pin.versions.get(name) {
                files.insert(name.clone(), self.input.lookup_version(name, Some(version))?.1.files.clone());
                self.input.definition_at(name, job.pin.position)?.to_owned()
            } else {
                let reading = job.pin.reads.get(name)?;
                let windows = self.windows_of(job, name);
                let own = self.files.files_read(name, reading, &windows, job.pin.gaps.left_out_of(name))?;
                files.insert(name.clone(), own.into_iter().chain(self.forecast_files(job, name)?).collect());
                self.input.definition_at(name, reading.position)?.to_owned()
            };
            tables.push(QueryTable { name: name.clone(), definition, bytes: totals.bytes });
        }
        let range = job.pin.range.as_ref().map(|it| it.start..job.own_end());
        let window =
            OwnWindow::of_job(&job.windows, range.as_ref(), job.schedule.is_some()).filter(|_| !is_query_id(&job.id));
        let query = Query { sql: job.sql.clone(), window, tables, now_unix_ms: self.now_of(job), format: job.format };
        Some(PinnedInput { query, files, results })
    }

    /// The files that a table has now in these windows.
    pub fn files_in(&self, table: &str, windows: &BTreeSet<Window>) -> Vec<File> {
        self.files.files_as_of(table, windows, self.position + 1, &BTreeSet::new()).0
    }

    /// What the schedule's job for this window would pin now.
    pub fn input_so_far(&self, of: &RankedSchedule, window: Window, now_unix_ms: i64) -> Result<PinnedInput, Refusal> {
        let (schedule, range) = (&of.schedule, of.range(window));
        let (mut tables, mut files) = (Vec::new(), BTreeMap::new());
        for name in &schedule.tables {
            let table = self.input.table(name).ok_or_else(|| Refusal::NoTable(name.clone()))?;
            let own = match self.input.lookup_version(name, None) {
                Some((_, version)) => version.files.clone(),
                None => self.files_in(name, &self.windows_read(name, &[window].into(), range.as_ref())),
            };
            tables.push(QueryTable {
                name: name.clone(),
                definition: table.definition.clone(),
                bytes: Totals::of(&own).bytes,
            });
            files.insert(name.clone(), own);
        }
        let window = Some(OwnWindow::Between(window..window_after(window, schedule.window_s.into())));
        let query = Query { sql: schedule.sql.clone(), window, tables, now_unix_ms, format: schedule.format };
        Ok(PinnedInput { query, files, results: BTreeMap::new() })
    }
}

/// Jobs of earlier engines each had their own `now()`, and must still be reproduced so.
const FIRST_ENGINE_TO_KEEP_NOW: u32 = 8;

impl State {
    /// A window keeps the `now()` of its first result by this query, as it keeps its lookup tables. A job that is still
    /// running may become that result.
    fn pin_now(
        &self,
        pin: &Pin,
        Submission { id, schedule, windows, sql, format, by, .. }: &Submission,
    ) -> Option<i64> {
        let (name, &window) = schedule.as_ref().zip(windows.last()).filter(|_| self.rules().has(Rule::PinnedDoubts))?;
        let has_query = |it: &Job| (&it.sql, &it.format, &it.pin.versions) == (sql, format, &pin.versions);
        let mut earlier = self.revisions(name, window).peekable();
        (revision_of(id) > 1 || earlier.peek().is_some()).then(|| {
            let alike = earlier.filter(|it| (it.output().is_some() || it.is_running()) && has_query(it));
            alike.last().map_or(by.unix_ms, |first| self.now_of(&first))
        })
    }

    fn now_of(&self, job: &Job) -> i64 {
        job.pin.now_unix_ms.unwrap_or_else(|| self.unpinned_now_of(job))
    }

    /// For a window's first job, and for any that an earlier cluster version pinned.
    fn unpinned_now_of(&self, job: &Job) -> i64 {
        let slot = job.slot().filter(|_| job.revision > 1 && job.engine >= FIRST_ENGINE_TO_KEEP_NOW);
        let earlier = slot.into_iter().flat_map(|(name, window)| self.revisions(name, window));
        let alike = earlier.filter(|it| it.revision < job.revision && it.output().is_some() && it.has_query_of(job));
        alike.last().map_or(job.submitted.unix_ms, |first| first.submitted.unix_ms)
    }

    /// Whether it is plain, without walking its files, that a job cannot be tried again.
    pub(crate) fn has_lost_its_input(&self, job: &Job) -> bool {
        let has_lost = |(table, reading): (&String, &Reading)| {
            let has_expired =
                |window: Window| self.input.window(table, window).is_expired && !job.pin.gaps.expired.contains(&window);
            self.input.table_id(table) != Some(reading.table)
                || self.windows_of(job, table).into_iter().any(has_expired)
        };
        job.pin.reads.iter().any(has_lost)
            || job.pin.versions.iter().any(|(table, &it)| !self.has_lookup_version(table, it))
    }

    /// When a window's input or its lookup tables last changed, and the window's bytes.
    pub fn last_change(&self, tables: &BTreeSet<String>, window: Window) -> (Position, u64) {
        tables.iter().fold((0, 0), |(changed_at, bytes), table| {
            let (own, version) =
                (self.input.window(table, window), self.input.lookup_version(table, None).map_or(0, |it| it.0));
            (changed_at.max(version).max(own.changed_at), bytes + own.stored.bytes)
        })
    }

    pub(crate) fn pin(&self, submission: &Submission) -> Result<Pin, Refusal> {
        let Submission { id, tables, windows, range, leave_out, .. } = submission;
        let asker = match submission.schedule {
            _ if is_query_id(id) => Asker::Query { now_unix_ms: submission.by.unix_ms },
            Some(_) => Asker::Schedule,
            None => Asker::Job,
        };
        self.check_window_count(submission)?;
        let gaps = Gaps {
            left_out: leave_out.clone(),
            left_out_files: submission.leave_out_files.clone(),
            ..self.gaps_for(
                asker,
                tables,
                Extent { windows, range: range.as_ref() },
                submission.bounds.as_ref().filter(|_| self.rules().has(Rule::StatedRanges)),
            )
        };
        let mut pin = Pin {
            position: self.position,
            gaps,
            range: range.clone(),
            own: self.own_time(submission),
            ..Pin::default()
        };
        for name in tables {
            match (submission.results.get(name), self.input.table(name)) {
                (Some(columns), _) => self.pin_results(&mut pin, submission, name, columns),
                (None, Some(table)) if table.is_lookup => self.pin_lookup(&mut pin, submission, name)?,
                (None, Some(_)) => self.pin_readings(&mut pin, submission, name)?,
                (None, None) => return Err(Refusal::NoTable(name.clone())),
            }
        }
        self.pin_forecasts(&mut pin, submission)?;
        pin.now_unix_ms = self.pin_now(&pin, submission);
        let left_out =
            submission.set_aside_left_out.iter().flatten().filter(|_| self.rules().has(Rule::SetAsideCounts));
        for (table, counted) in left_out {
            pin.set_aside_rows = pin.set_aside_rows.saturating_sub(self.input.still_set_aside(table, counted));
        }
        // In a range, a window without files is no mistake.
        if range.is_none() && !is_query_id(id) {
            self.check_named_windows(&pin, submission)?;
        }
        if !pin.gaps.is_empty() && !submission.provisional {
            return Err(Refusal::Incomplete(Box::new(pin.gaps)));
        }
        submission.doubts.iter().flatten().for_each(|it| pin.gaps.doubts.get_or_insert_default().push(it.clone()));
        Ok(pin)
    }

    /// A box may have been silent for less long than it takes to notice, and have a collector by now.
    pub(crate) fn check_roll(
        &self,
        Submission { id, windows, range, .. }: &Submission,
        pin: &Pin,
    ) -> Result<(), Refusal> {
        let read = |table| self.windows_read(table, windows, range.as_ref().filter(|_| !is_query_id(id)));
        let mut tables = pin.reads.keys().filter(|_| pin.gaps.is_empty());
        let uncalled = tables.find(|table| !self.input.has_called_the_roll(table, || read(table)));
        uncalled.map_or(Ok(()), |table| Err(Refusal::RollNotCalled(table.clone())))
    }

    /// Before any window is looked at.
    fn check_window_count(&self, Submission { id, tables, windows, range, .. }: &Submission) -> Result<(), Refusal> {
        for table in tables.iter().filter(|it| self.input.table(it).is_some_and(|it| !it.is_lookup)) {
            let most = self.input.range_windows_max(table);
            if self.windows_read(table, windows, range.as_ref().filter(|_| !is_query_id(id))).len() > most {
                return Err(Refusal::Invalid(format!(
                    "a range may have {most} windows of table {table:?} at most: take it in parts"
                )));
            }
        }
        Ok(())
    }

    fn pin_lookup(&self, pin: &mut Pin, submission: &Submission, table: &str) -> Result<(), Refusal> {
        let wanted = submission.lookups.get(table).copied();
        let (version, loaded) = self.input.lookup_version(table, wanted).ok_or_else(|| match wanted {
            Some(_) => Refusal::InputExpired(submission.id.clone()),
            None => Refusal::NotLoaded(table.to_owned()),
        })?;
        pin.versions.insert(table.to_owned(), version);
        pin.set_aside_rows = pin.set_aside_rows.saturating_add(loaded.set_aside_rows.unwrap_or(0));
        pin.tables.insert(table.to_owned(), Totals::of(&loaded.files));
        Ok(())
    }

    fn pin_readings(&self, pin: &mut Pin, submission: &Submission, table: &str) -> Result<(), Refusal> {
        let Submission { id, windows, range, leave_out, .. } = submission;
        let read = self.windows_read(table, windows, range.as_ref().filter(|_| !is_query_id(id)));
        let reading = self.input.read(table, &read, pin.gaps.left_out_of(table), self.position)?;
        pin.gaps.missing_boxes.extend(submission.leave_out_files.get(table).into_iter().flatten().map(|it| it.node));
        for &window in read.iter().filter(|_| !is_query_id(id) || self.rules().has(Rule::PinnedDoubts)) {
            pin.given_up.extend(self.input.given_up(table, window));
            if pin.given_up.contains(&xorcast_input::NO_BOX) {
                let boxless = self.input.given_up_sources(table, window).into_iter().filter(|it| it.1.is_none());
                pin.given_up_without_box.get_or_insert_default().extend(boxless.map(|it| it.0.name.clone()));
            }
            if !leave_out.is_empty() {
                pin.gaps.missing_boxes.extend(self.input.boxes_on(table, window, leave_out));
            }
        }
        // Whoever submits a job vouches for no table that has collectors.
        if submission.schedule.is_none() && !is_query_id(id) && self.rules().has(Rule::PinnedDoubts) {
            let gap = read.iter().find(|&&it| self.input.lacks_load_beside_collectors(table, it));
            gap.into_iter().for_each(|&it| pin.gaps.doubts.get_or_insert_default().push(describe_gap(table, it)));
        }
        if is_query_id(id) && self.rules().has(Rule::JudgedResults) {
            let lacks_rows = |&it: &Window| self.input.lacks_written_off_rows(table, it);
            pin.written_off = pin.written_off.or(read.iter().copied().find(lacks_rows));
        }
        if read.len() > 1 && self.rules().has(Rule::RememberedInput) {
            let has_ever_expired = |it: WindowState| it.is_expired || it.was_refilled;
            let own = read.iter().copied().find(|&it| has_ever_expired(self.input.window(table, it)));
            pin.once_expired = pin.once_expired.or(own);
        }
        pin.set_aside_rows = pin.set_aside_rows.saturating_add(reading.set_aside_rows);
        pin.tables.insert(table.to_owned(), reading.read.totals);
        pin.reads.insert(table.to_owned(), reading);
        pin.lengths_s.extend(range.is_some().then(|| (table.to_owned(), self.input.window_s(table))));
        Ok(())
    }

    fn check_named_windows(&self, pin: &Pin, Submission { tables, windows, .. }: &Submission) -> Result<(), Refusal> {
        if windows.is_empty() && !(pin.reads.is_empty() && pin.results.is_empty()) {
            return Err(Refusal::Invalid("the job names no window".into()));
        }
        for &window in windows.iter().filter(|_| !pin.reads.is_empty()) {
            let states = || pin.reads.keys().map(|table| self.input.window(table, window));
            // Every source has said that there was nothing to deliver.
            let is_vouched_empty =
                || states().any(|it| it.is_vouched_for) && self.gaps(tables, &[window].into()).is_empty();
            if !states().any(|it| it.has_files) && !is_vouched_empty() {
                let has_expired = pin.gaps.expired.contains(&window);
                return Err(if has_expired { Refusal::WindowExpired(window) } else { Refusal::EmptyWindow(window) });
            }
        }
        Ok(())
    }

    /// From its first named window to the end of its last, or else its range. A query has none.
    fn own_time(&self, Submission { id, tables, windows, range, schedule, .. }: &Submission) -> Option<Range<Window>> {
        let of_schedule = |name: &str| self.schedules.get(name).map(|it| it.schedule.window_s);
        let of_table = |table: &String| match schedule_behind(table) {
            Some(name) => of_schedule(name),
            None => self.input.table(table).filter(|it| !it.is_lookup).map(|it| it.window_s),
        };
        let named = || {
            let window_s =
                schedule.as_deref().and_then(of_schedule).or_else(|| tables.iter().filter_map(of_table).max())?;
            Some(*windows.first()?..window_after(*windows.last()?, window_s.into()))
        };
        named().or(range.clone()).filter(|_| !is_query_id(id))
    }
}

//! Decides what the schedules need next, from the log's state, the time and the boxes' health.

use std::collections::BTreeSet;

use xorcast_catalog::{
    Command, File, Gaps, Job, JobState, PAGE_ITEMS_MAX, RankedSchedule, ScheduleChange, Shortfall, Source, Stamp,
    State, Submission,
};
use xorcast_model::{Grid, NodeId, SegmentId, Window};

use super::RECENT_WINDOWS;
use super::close::{Nearness, nearness};
use super::history::{Ending, History, Query, SCHEDULER};
use crate::retention::DEFAULT_RETENTION_S;

/// A schedule that is slower than its windows skips some, and catches them up when it can.
const RUNNING_JOBS_MAX: usize = 4;
/// Late readings come in dribs and drabs. A recent window gathers them for this long after its last job began.
const GATHERING_MS: i64 = 3_000;
/// Revisions of recent windows suspend other jobs, so each leaves those as much time as it took, up to this.
const REST_MS_MAX: i64 = 5_000;
/// An older window waits this share of its length before it runs again, and twice as long for each further time.
const RERUN_DELAY_DIVISOR: i64 = 3;
const RERUN_DOUBLINGS_MAX: usize = 4;
/// After a failure for want of boxes.
const RETRY_DELAY_MS: i64 = 5_000;

pub(super) struct Outlook<'a> {
    pub state: &'a State,
    pub grid: &'a Grid,
    pub down: &'a BTreeSet<NodeId>,
    pub faults_max: usize,
    pub now_unix_ms: i64,
}

/// A closed window of one schedule.
struct Slot<'a> {
    of: &'a RankedSchedule,
    window: Window,
    history: History<'a>,
    is_recent: bool,
}

/// Why a window gets a job. Of older windows, the first of these go first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reason {
    BecameFinal,
    /// It has had none, its last job was cut short, or a backfill asks for it.
    Owed,
    /// It was final, and is so again with other rows.
    Corrected,
    /// It will only get another provisional result.
    Refresh,
}

impl Outlook<'_> {
    /// The first schedule's come first.
    pub fn commands(&self) -> Vec<Command> {
        if self.state.has_unranked_schedules() {
            return vec![Command::Schedules(ScheduleChange::Adopt)];
        }
        let (schedules, cut_off) = (self.state.ranked_schedules(), self.cut_off_segments());
        let running = self.state.running_jobs().filter(|job| job.schedule.is_some());
        let cancellations = running.filter_map(|job| self.cancel_if_stuck(job, &cut_off));
        let is_near_a_close = schedules.iter().any(|it| nearness(self.state, it, self.now_unix_ms) != Nearness::Far);
        let submissions = schedules.iter().flat_map(|it| self.submissions(it, is_near_a_close, &cut_off));
        let submit =
            |submission| Command::Schedules(ScheduleChange::Submit { submission, seen: self.state.position() });
        cancellations.chain(submissions.map(submit)).collect()
    }

    /// The recent windows start as soon as they are due. The older ones run one at a time, newest first.
    fn submissions(
        &self,
        of: &RankedSchedule,
        is_near_a_close: bool,
        cut_off: &BTreeSet<SegmentId>,
    ) -> Vec<Submission> {
        let running: Vec<_> = self.state.running_jobs().filter(|job| job.schedule.as_ref() == Some(&of.name)).collect();
        let mut slots = self.slots(of);
        let recent: Vec<_> = slots.by_ref().take(RECENT_WINDOWS).collect();
        let has_rested = recent.iter().filter_map(|slot| slot.history.jobs.first()).all(|job| self.has_rested(job));
        let due = recent.iter().filter_map(|slot| self.submission(slot, cut_off));
        let due = due.filter(|(reason, _)| has_rested || *reason < Reason::Corrected).map(|(_, submission)| submission);
        let due: Vec<_> = due.take(RUNNING_JOBS_MAX.saturating_sub(running.len())).collect();
        if !due.is_empty() || !running.is_empty() {
            return due;
        }
        let older = slots.filter_map(|slot| self.submission(&slot, cut_off));
        let older =
            older.filter(|(reason, _)| !is_near_a_close || matches!(reason, Reason::BecameFinal | Reason::Corrected));
        Vec::from_iter(older.min_by_key(|(reason, _)| *reason).map(|(_, submission)| submission))
    }

    /// Whether a window whose input is past its time still waits for its turn, or for a segment that is cut off.
    pub fn needs_expired_input(&self) -> bool {
        let overdue = self.state.overdue_windows(self.now_unix_ms, DEFAULT_RETENTION_S);
        let schedules = self.state.ranked_schedules();
        let slots = schedules.iter().flat_map(|it| self.slots(it));
        let slots = slots.filter(|slot| overdue.iter().any(|(_, window)| *window == slot.window));
        let mut due = slots.filter_map(|slot| self.submission(&slot, &BTreeSet::new()));
        due.any(|(_, it)| {
            overdue.iter().any(|(table, window)| it.tables.contains(table) && it.windows.contains(window))
        })
    }

    /// Newest first. A window with neither files nor receipts has none.
    fn slots<'a>(&'a self, of: &'a RankedSchedule) -> impl Iterator<Item = Slot<'a>> {
        let first_open = Window { start_unix_s: self.now_unix_ms / 1000 - i64::from(of.schedule.window_s) + 1 };
        self.state.scheduled_windows(&of.name, first_open).into_iter().enumerate().map(move |(newer, window)| Slot {
            of,
            window,
            history: History::new(self.state, of, window),
            is_recent: newer < RECENT_WINDOWS,
        })
    }

    fn submission(&self, slot: &Slot, cut_off: &BTreeSet<SegmentId>) -> Option<(Reason, Submission)> {
        let Slot { of: RankedSchedule { name, schedule, .. }, window, ref history, .. } = *slot;
        let (query, windows) = (history.query()?, BTreeSet::from([window]));
        let input = Vec::from_iter(query.tables.iter().filter(|it| self.state.window_change(it, window).is_some()));
        let gaps = self.state.gaps(&query.tables, &windows);
        let reason = self.reason(slot, &query, &gaps, cut_off).filter(|_| !input.is_empty() || gaps.is_empty())?;
        let mut leave_out = BTreeSet::new();
        if !cut_off.is_empty() {
            input.iter().for_each(|table| leave_out.extend(self.unreadable(self.files(table, window), cut_off)));
        }
        let has_rows = |table: &&String| match leave_out.is_empty() {
            true => self.state.window_change(table, window).is_some_and(|(rows, _)| rows > 0),
            false => self.files(table, window).iter().any(|file| file.rows > 0 && !leave_out.contains(&file.segment)),
        };
        let would_be_a_result = match self.state.result_among(&history.jobs, false) {
            // It must be able to read all that the last one could.
            Some(result) => gaps.expired.is_empty() && leave_out.is_subset(&result.pin.gaps.left_out),
            None => (gaps.is_empty() && leave_out.is_empty()) || input.iter().any(has_rows),
        };
        if !would_be_a_result {
            return None;
        }
        // Someone may have taken an ID by hand.
        let id =
            (history.jobs.len() + 1..).map(|it| job_id(name, window, it)).find(|id| self.state.job(id).is_none())?;
        let Query { sql, format, tables, lookups } = query;
        let submission = Submission {
            id,
            sql: sql.to_owned(),
            windows,
            tables,
            lookups,
            format,
            options: schedule.options,
            provisional: true,
            leave_out,
            schedule: Some(name.clone()),
            by: self.stamp(),
        };
        Some((reason, submission))
    }

    fn reason(&self, slot: &Slot, query: &Query, gaps: &Gaps, cut_off: &BTreeSet<SegmentId>) -> Option<Reason> {
        let (schedule, history) = (&slot.of.schedule, &slot.history);
        let Some(last) = history.jobs.first() else {
            let grace_end_unix_ms = slot.window.close_unix_ms(schedule.window_s) + i64::from(schedule.grace_ms);
            return (self.now_unix_ms >= grace_end_unix_ms || !self.expects_more(gaps)).then_some(Reason::Owed);
        };
        match history.ending(last) {
            Ending::Running => return None,
            _ if history.is_backfill_due() => return Some(Reason::Owed),
            Ending::Interrupted => return Some(Reason::Owed),
            Ending::Unreadable(unix_ms) => return self.has_passed(unix_ms, RETRY_DELAY_MS).then_some(Reason::Owed),
            Ending::GivenUp if last.sql != query.sql && history.last_committed().is_none() => {
                return Some(Reason::Owed);
            }
            Ending::GivenUp | Ending::Committed => {}
        }
        let pinned = &last.pin.gaps;
        let is_back = !pinned.left_out.is_subset(cut_off);
        let is_final_now = gaps.is_empty() && pinned.left_out.is_disjoint(cut_off);
        if is_final_now && last.is_provisional() {
            return Some(Reason::BecameFinal);
        }
        if !(is_back || self.has_other_rows(last, slot.window) || lacks_other_things(pinned, gaps)) {
            return None;
        }
        if is_final_now {
            return Some(Reason::Corrected);
        }
        let share_ms = i64::from(schedule.window_s) * 1000 / RERUN_DELAY_DIVISOR;
        let delay_ms = match slot.is_recent {
            true => share_ms.min(GATHERING_MS),
            false => share_ms << RERUN_DOUBLINGS_MAX.min(history.jobs.len() - 1),
        };
        // After a power cut the first result may lack most boxes, and with a few always away no final one comes soon.
        let is_far_better = pinned.missing_boxes.len() > self.faults_max && gaps.missing_boxes.len() <= self.faults_max;
        let is_now = is_far_better || self.has_lost_rows(last, slot.window);
        (is_now || self.has_passed(last.submitted.unix_ms, delay_ms)).then_some(Reason::Refresh)
    }

    /// Whether a box that is up still owes a receipt, or a file that one names and that it has not refused.
    fn expects_more(&self, gaps: &Gaps) -> bool {
        shortfalls(gaps).filter(|(source, _)| !self.down.contains(&source.node)).any(|(source, it)| {
            let refused = gaps.refused_files.iter().filter(|file| file.node == source.node).count();
            it.lacks_receipt || it.awaited_files as usize > refused
        })
    }

    fn has_other_rows(&self, job: &Job, window: Window) -> bool {
        job.pin.tables.iter().any(|(table, pinned)| {
            // A lost file that is stored again keeps its place, but need not have the same number of rows.
            self.state.window_change(table, window).is_some_and(|(rows, changed_at)| {
                changed_at > job.pin.position || (rows != pinned.rows && job.pin.gaps.left_out.is_empty())
            })
        })
    }

    fn has_lost_rows(&self, job: &Job, window: Window) -> bool {
        let mut tables = job.pin.tables.iter();
        tables
            .any(|(table, pinned)| self.state.window_change(table, window).is_some_and(|(rows, _)| rows < pinned.rows))
    }

    fn has_rested(&self, job: &Job) -> bool {
        match &job.state {
            JobState::Running(_) => false,
            JobState::Committed(it) => {
                self.has_passed(it.unix_ms, it.unix_ms.saturating_sub(job.submitted.unix_ms).min(REST_MS_MAX))
            }
            JobState::Failed(_) | JobState::Cancelled(_) => true,
        }
    }

    /// A time that is still to come was noted by a wrong clock, and is not waited for.
    fn has_passed(&self, since_unix_ms: i64, delay_ms: i64) -> bool {
        self.now_unix_ms.abs_diff(since_unix_ms) >= delay_ms.max(0).unsigned_abs()
    }

    /// A job that was pinned just before a segment was cut off would wait for it.
    fn cancel_if_stuck(&self, job: &Job, cut_off: &BTreeSet<SegmentId>) -> Option<Command> {
        if cut_off.is_subset(&job.pin.gaps.left_out) {
            return None;
        }
        let input = self.state.pinned_input(&job.id).ok()?;
        let windowed = input.files.into_iter().filter(|(table, _)| !job.pin.versions.contains_key(table));
        let is_stuck = !self.unreadable(windowed.flat_map(|(_, files)| files), cut_off).is_empty();
        is_stuck.then(|| Command::Cancel { job: job.id.clone(), by: self.stamp() })
    }

    /// Those with more boxes down than their files were stored to survive.
    fn cut_off_segments(&self) -> BTreeSet<SegmentId> {
        if self.down.len() <= self.faults_max {
            return BTreeSet::new();
        }
        let is_cut_off = |&segment: &SegmentId| {
            let down = self.grid.nodes_on(segment).filter(|node| self.down.contains(node)).count();
            down > self.faults_max || down == self.grid.nodes_on(segment).count()
        };
        self.grid.segments().into_iter().filter(is_cut_off).collect()
    }

    /// Those of `cut_off` that took in a file of which too few keepers are up.
    fn unreadable(&self, files: impl IntoIterator<Item = File>, cut_off: &BTreeSet<SegmentId>) -> BTreeSet<SegmentId> {
        let is_unreadable = |file: &File| {
            let mut placements = file.objects.iter().map(|object| &object.placement);
            placements.any(|it| it.keepers.iter().filter(|it| !self.down.contains(&it.node)).count() < it.k.into())
        };
        files.into_iter().filter(|it| cut_off.contains(&it.segment) && is_unreadable(it)).map(|it| it.segment).collect()
    }

    fn files(&self, table: &str, window: Window) -> Vec<File> {
        let mut files = Vec::<File>::new();
        loop {
            let after = files.last().map(|file| (file.node, file.name.clone()));
            match self.state.files(table, window, after, PAGE_ITEMS_MAX) {
                page if page.is_empty() => return files,
                page => files.extend(page),
            }
        }
    }

    fn stamp(&self) -> Stamp {
        Stamp { who: SCHEDULER.to_owned(), unix_ms: self.now_unix_ms }
    }
}

fn job_id(schedule: &str, window: Window, revision: usize) -> String {
    if revision == 1 { format!("{schedule}@{window}") } else { format!("{schedule}@{window}.{revision}") }
}

fn shortfalls(gaps: &Gaps) -> impl Iterator<Item = &(Source, Shortfall)> {
    gaps.shortfalls.iter().flat_map(|it| &it.sources)
}

/// Whether a result of the same rows would say something new about what it lacks. A receipt that has merely come to be
/// owed is no news: that is so of every window after an upgrade from 0.3.0, or when a source is added.
fn lacks_other_things(pinned: &Gaps, now: &Gaps) -> bool {
    let was_refused = |node, name| pinned.refused_files.iter().any(|it| (it.node, &it.name) == (node, name));
    now.refused_files.iter().any(|file| !was_refused(file.node, &file.name))
        || shortfalls(pinned).any(|(source, _)| !now.missing_boxes.contains(&source.node))
        || shortfalls(now).any(|(source, it)| it.awaited_files > 0 && !pinned.missing_boxes.contains(&source.node))
}

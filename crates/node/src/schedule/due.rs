//! Decides what the schedules need next, from the log's state, the time and the boxes' health.

use std::collections::{BTreeMap, BTreeSet};

use xorcast_catalog::{
    Command, File, Gaps, Job, JobState, PAGE_ITEMS_MAX, Schedule, Stamp, State, Submission, WindowSummary,
};
use xorcast_model::{Grid, JobError, NodeId, SegmentId, Window};

use crate::retention::DEFAULT_RETENTION_S;

/// Stands for the schedules in the audit trail.
const SCHEDULER: &str = "(scheduler)";
/// Late readings come in dribs and drabs, so a window waits this share of its length before it runs again, and twice as
/// long for each further time.
const RERUN_DELAY_DIVISOR: i64 = 3;
const RERUN_DOUBLINGS_MAX: usize = 4;
/// Before a close, nothing is caught up or run again.
const LULL_MS_MAX: i64 = 30_000;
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
    name: &'a str,
    schedule: &'a Schedule,
    window: Window,
    /// By table.
    input: BTreeMap<&'a str, WindowSummary>,
}

impl Outlook<'_> {
    /// A window that is newer than any result starts at once. Of the others, one runs at a time, newest first,
    /// but an older window's provisional result is refreshed only when there is nothing else to do.
    pub fn commands(&self) -> Vec<Command> {
        let (schedules, cut_off) = (self.state.schedules(), self.cut_off_segments());
        let running: Vec<_> = self.state.running_jobs().filter(|job| job.schedule.is_some()).collect();
        let mut commands: Vec<_> = running.iter().filter_map(|job| self.cancel_if_stuck(job, &cut_off)).collect();
        let is_near_a_close = schedules.values().any(|schedule| self.is_near_a_close(schedule));
        let mut backlog = Vec::new();
        for (name, schedule) in &schedules {
            let slots = self.slots(name, schedule);
            let newest_window = slots.first().map(|slot| slot.window);
            let mut slots = slots.into_iter().peekable();
            let has_no_result = |slot: &Slot| self.state.revisions(name, slot.window).all(|job| job.output().is_none());
            if let Some(newest) = slots.next_if(has_no_result) {
                commands.extend(self.submission(&newest, &cut_off).map(Command::Submit));
            }
            if running.is_empty() && !is_near_a_close {
                let is_whole = |slot: &Slot| self.state.gaps(&schedule.tables, &[slot.window].into()).is_empty();
                let (pressing, refreshes): (Vec<_>, Vec<_>) =
                    slots.partition(|slot| Some(slot.window) == newest_window || has_no_result(slot) || is_whole(slot));
                let first_due = |slots: &[Slot]| slots.iter().find_map(|slot| self.submission(slot, &cut_off));
                let due = first_due(&pressing).map(|it| (true, it));
                backlog.extend(due.or_else(|| Some((false, first_due(&refreshes)?))));
            }
        }
        if commands.is_empty() {
            let next = backlog.into_iter().max_by_key(|(is_pressing, it)| (*is_pressing, it.windows.last().copied()));
            commands.extend(next.map(|(_, submission)| Command::Submit(submission)));
        }
        commands
    }

    /// Whether a window whose input is past its time still waits for its turn, or for a segment that is cut off.
    pub fn needs_expired_input(&self) -> bool {
        let overdue = self.state.overdue_windows(self.now_unix_ms, DEFAULT_RETENTION_S);
        let is_past_its_time = |(table, summary): (&&str, &WindowSummary)| {
            overdue.iter().any(|(name, window)| name == table && *window == summary.window)
        };
        let schedules = self.state.schedules();
        let mut slots = schedules.iter().flat_map(|(name, schedule)| self.slots(name, schedule));
        slots.any(|slot| slot.input.iter().any(is_past_its_time) && self.submission(&slot, &BTreeSet::new()).is_some())
    }

    /// A job that started now would slow the window's last files down, and then be stopped for its first result.
    fn is_near_a_close(&self, schedule: &Schedule) -> bool {
        let window_ms = i64::from(schedule.window_s) * 1000;
        window_ms - self.now_unix_ms.rem_euclid(window_ms) < (window_ms / 15).min(LULL_MS_MAX)
    }

    /// Newest first. A window without files has none.
    fn slots<'a>(&self, name: &'a str, schedule: &'a Schedule) -> Vec<Slot<'a>> {
        let mut windows = BTreeMap::<Window, BTreeMap<_, _>>::new();
        let first_open = Window { start_unix_s: self.now_unix_ms / 1000 - i64::from(schedule.window_s) + 1 };
        for table in &schedule.tables {
            for summary in self.state.windows(table, Some(first_open), PAGE_ITEMS_MAX) {
                if summary.window >= schedule.from && summary.changed_at > 0 {
                    windows.entry(summary.window).or_default().insert(table.as_str(), summary);
                }
            }
        }
        windows.into_iter().rev().map(|(window, input)| Slot { name, schedule, window, input }).collect()
    }

    fn submission(&self, slot: &Slot, cut_off: &BTreeSet<SegmentId>) -> Option<Submission> {
        let Slot { name, schedule, window, .. } = *slot;
        let windows = BTreeSet::from([window]);
        let gaps = self.state.gaps(&schedule.tables, &windows);
        let revisions: Vec<_> = self.state.revisions(name, window).collect();
        let is_due = match revisions.first() {
            None => {
                let grace_end_unix_ms = window.close_unix_ms(schedule.window_s) + i64::from(schedule.grace_ms);
                gaps.missing_boxes.is_subset(self.down) || self.now_unix_ms >= grace_end_unix_ms
            }
            Some(last) => self.is_due_again(slot, last, revisions.len(), &gaps, cut_off),
        };
        if !is_due {
            return None;
        }
        let mut leave_out = BTreeSet::new();
        if !cut_off.is_empty() {
            slot.input.keys().for_each(|table| leave_out.extend(self.unreadable(self.files(table, window), cut_off)));
        }
        // An answer from no rows would pass for the window's, and hide the last window that has a real one.
        let has_rows = |(table, summary): (&&str, &WindowSummary)| match leave_out.is_empty() {
            true => summary.totals.rows > 0,
            false => self.files(table, window).iter().any(|file| file.rows > 0 && !leave_out.contains(&file.segment)),
        };
        let is_final = gaps.is_empty() && leave_out.is_empty();
        if !(is_final || slot.input.iter().any(has_rows)) {
            return None;
        }
        // A new result must have all that the last one had.
        if let Some(result) = revisions.iter().find(|job| job.output().is_some())
            && (!leave_out.is_subset(&result.pin.gaps.left_out) || self.state.pinned_input(&result.id).is_err())
        {
            return None;
        }
        // Someone may have taken an ID by hand.
        let id = (revisions.len() + 1..).map(|it| job_id(name, window, it)).find(|id| self.state.job(id).is_none())?;
        Some(Submission {
            id,
            sql: schedule.sql.clone(),
            windows,
            tables: schedule.tables.clone(),
            lookups: BTreeMap::new(),
            format: schedule.format,
            options: schedule.options,
            provisional: true,
            leave_out,
            schedule: Some(name.to_owned()),
            by: self.stamp(),
        })
    }

    fn is_due_again(&self, slot: &Slot, last: &Job, runs: usize, gaps: &Gaps, cut_off: &BTreeSet<SegmentId>) -> bool {
        match &last.state {
            JobState::Running(_) => return false,
            JobState::Cancelled(cancelled) if cancelled.by.who == SCHEDULER => return true,
            JobState::Failed(failed) if matches!(failed.error, JobError::Unavailable { .. }) => {
                return self.now_unix_ms >= failed.unix_ms + RETRY_DELAY_MS;
            }
            JobState::Failed(_) if last.sql != slot.schedule.sql => return true,
            _ => {}
        }
        let pinned = &last.pin.gaps;
        let has_changed = if pinned.left_out.is_empty() {
            slot.input.values().any(|summary| summary.changed_at > last.pin.position)
                || (gaps.is_empty() && !pinned.is_empty())
                || gaps.refused_files.iter().any(|file| !pinned.refused_files.contains(file))
        } else {
            let is_left_out = |node| self.grid.segment_of(node).is_some_and(|it| pinned.left_out.contains(&it));
            !pinned.left_out.is_subset(cut_off)
                || pinned.missing_boxes.difference(&gaps.missing_boxes).any(|&node| !is_left_out(node))
        };
        let is_final_now = gaps.is_empty() && pinned.left_out.is_disjoint(cut_off);
        let delay_ms =
            (i64::from(slot.schedule.window_s) * 1000 / RERUN_DELAY_DIVISOR) << RERUN_DOUBLINGS_MAX.min(runs - 1);
        let has_waited = self.now_unix_ms >= last.submitted.unix_ms + delay_ms;
        // After a power cut the first result may lack most boxes, and with a few always away no final one comes soon.
        let is_far_better = pinned.missing_boxes.len() > self.faults_max && gaps.missing_boxes.len() <= self.faults_max;
        has_changed && (has_waited || is_far_better || is_final_now == last.is_provisional())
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

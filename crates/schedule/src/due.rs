//! Decides what the schedules need next, from the log's state, the time and the boxes' health.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use xorcast_catalog::input::RefusedFile;
use xorcast_catalog::{
    Command, Gaps, Job, JobOptions, JobState, RankedSchedule, Rule, SCHEDULER, ScheduleChange, Shortfall, Source,
    Stamp, State, Submission, schedule_behind, scheduled_id, window_after,
};
use xorcast_model::engine::STAGE_SEMANTICS;
use xorcast_model::{Grid, Moment, NodeId, Window};

use crate::airtime;
use crate::arrivals::{Arrivals, Awaited};
use crate::close::{Nearness, nearness};
use crate::cutoff::Access;
use crate::deadline::{Deadline, grace_ms};
use crate::history::{Ending, History, Query};
use crate::lateness::{Course, Verdicts, is_partial};
use crate::pages::Pages;
use crate::{LOOSE_WINDOWS, RECENT_WINDOWS};

/// A schedule that is slower than its windows skips some, and catches them up when it can.
const RUNNING_JOBS_MAX: usize = 4;
/// Late readings come in dribs and drabs. A recent window gathers them for this long after its last job began.
const GATHERING_MS: i64 = 3_000;
/// Revisions of recent windows suspend other jobs, so each leaves those as much time as it took, up to this.
const REST_MS_MAX: i64 = 5_000;
/// An older window waits this share of its length before it runs again, and twice as long for each further time.
const RERUN_DELAY_DIVISOR: i64 = 3;
const RERUN_DOUBLINGS_MAX: usize = 4;
/// Of old windows, one that would only get another provisional result lets others pass it by this many windows.
const REFRESH_HANDICAP_WINDOWS: i64 = 4;
/// A provisional revision that will end this soon is left to do so, though its window has become final.
const SUPERSEDED_MS_MIN: i64 = 1_000;
/// After a failure for want of boxes.
const RETRY_DELAY_MS: i64 = 5_000;
/// Input that could not be read in so long is probably lost. Only its expiry ends the tries.
const VAIN_TRIES_MS_MAX: i64 = 3_600_000;

pub(crate) struct Outlook<'a> {
    pub state: &'a State,
    pub grid: &'a Grid,
    pub down: &'a BTreeSet<NodeId>,
    pub arrivals: &'a Arrivals,
    pub pages: &'a Pages,
    pub faults_max: usize,
    pub verdicts: &'a Verdicts,
    pub now_unix_ms: i64,
}

/// A closed window of one schedule.
struct ClosedWindow<'a> {
    of: &'a RankedSchedule,
    window: Window,
    history: History<'a>,
    is_recent: bool,
}

/// Why a window gets a job, from the most pressing reason to the least.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reason {
    BecameFinal,
    /// It has had none, its last job was cut short, a file was withdrawn, or a backfill asks for it.
    Owed,
    /// It was final, and is so again with other rows.
    Corrected,
    /// It stays provisional, but a box that it lacked has delivered all.
    Filled,
    /// It will only get another provisional result.
    Refresh,
    /// Its job reads slow input, and nobody waits for it.
    Behind,
}

#[derive(Default)]
pub(crate) struct Orders {
    /// The first schedule's come first.
    pub commands: Vec<Command>,
    /// The jobs that are [`Course::Behind`], or will be.
    pub behind: BTreeSet<String>,
}

impl Outlook<'_> {
    pub fn orders(&self) -> Orders {
        let (schedules, Orders { mut commands, mut behind }) = (self.state.ranked_schedules(), Orders::default());
        let is_near_a_close = schedules.iter().any(|it| nearness(self.state, it, self.now_unix_ms) != Nearness::Far);
        for of in &schedules {
            let mut courses = Vec::new();
            for job in self.state.running_jobs().filter(|job| job.schedule.as_ref() == Some(&of.name)) {
                let course = self.course(of, job);
                // With so few boxes in reach, no other job could commit either.
                let makes_way = course == Course::Stuck && self.boxes_up() > self.faults_max;
                if makes_way || self.needs_too_many_boxes(job) || self.is_superseded(job) {
                    commands.push(Command::Cancel { job: job.id.clone(), by: self.stamp() });
                }
                behind.extend((course == Course::Behind).then(|| job.id.clone()));
                courses.push(course);
            }
            for (reason, submission) in self.submissions(of, is_near_a_close, &courses, &behind) {
                behind.extend((reason == Reason::Behind).then(|| submission.id.clone()));
                commands.push(Command::Schedules(ScheduleChange::Submit { submission, seen: self.state.position() }));
            }
        }
        Orders { commands, behind }
    }

    /// The windows that have just closed, and have no job yet.
    pub fn awaited(&self) -> Vec<Awaited> {
        let awaited = |RankedSchedule { name, schedule, .. }| {
            let window_s = i64::from(schedule.window_s);
            let window = Moment::new(self.now_unix_ms, schedule.window_s).closed;
            let close_unix_ms = window.close_unix_ms(schedule.window_s);
            let grace_end_unix_ms = self.arrivals.grace_end_unix_ms(&schedule, window);
            let end_unix_ms = grace_end_unix_ms.max(close_unix_ms + Deadline::of(&schedule).files_ms());
            let has_job = || self.state.revisions(&name, window).next().is_some();
            if window < schedule.from || self.now_unix_ms >= end_unix_ms || has_job() {
                return None;
            }
            let own = window..window_after(window, window_s);
            let boxes = self.owing_boxes(&schedule.tables, window, Some(&own));
            Some(Awaited { schedule: name, window, close_unix_ms, grace_end_unix_ms, boxes })
        };
        self.state.ranked_schedules().into_iter().filter_map(awaited).collect()
    }

    /// The recent windows start as soon as they are due. The older ones run one at a time, and so do the jobs that are behind.
    fn submissions(
        &self,
        of: &RankedSchedule,
        is_near_a_close: bool,
        courses: &[Course],
        behind: &BTreeSet<String>,
    ) -> Vec<(Reason, Submission)> {
        let running = courses.iter().filter(|&&it| it != Course::Behind).count();
        let recent = self.recent_windows(of);
        let older = recent.last().copied().unwrap_or(Window::EARLIEST);
        let recent: Vec<_> = recent.iter().map(|&window| self.closed_window(of, window, true)).collect();
        let last_jobs = recent.iter().filter_map(|closed| closed.history.jobs.first());
        let has_rested = last_jobs.filter(|job| !behind.contains(&job.id)).all(|job| self.has_rested(job));
        let (slow, due): (Vec<_>, Vec<_>) =
            recent.iter().filter_map(|closed| self.submission(closed)).partition(|(it, _)| *it == Reason::Behind);
        let due = due.into_iter().filter(|(reason, _)| has_rested || *reason < Reason::Corrected);
        let due: Vec<_> = due.take(RUNNING_JOBS_MAX.saturating_sub(running)).collect();
        if !due.is_empty() || running > 0 {
            return due;
        }
        let may_fall_behind = courses.is_empty();
        let recent_behind = slow.into_iter().next().filter(|_| may_fall_behind);
        Vec::from_iter(recent_behind.or_else(|| self.older_submission(of, older, is_near_a_close, may_fall_behind)))
    }

    /// A window that has no result goes first, newest first. Then comes a rerun that gives a final result, and then whatever
    /// else is owed. Reruns that could go on without end keep to their share of the airtime, and the window that has waited
    /// longest is next, so that each gets its turn however often others change.
    /// A window's first final result goes before corrections: its input cannot expire before it.
    fn older_submission(
        &self,
        of: &RankedSchedule,
        before: Window,
        is_near_a_close: bool,
        may_fall_behind: bool,
    ) -> Option<(Reason, Submission)> {
        let page = self.pages.turn(self.state, of, before);
        let closed_windows = page.iter().map(|&window| self.closed_window(of, window, false));
        let due = closed_windows.filter_map(|closed| self.submission(&closed).map(|(reason, it)| (reason, it, closed)));
        let (slow, due): (Vec<_>, Vec<_>) = due.partition(|(reason, ..)| *reason == Reason::Behind);
        let (owed, reruns): (Vec<_>, Vec<_>) = due.into_iter().partition(|(reason, ..)| *reason == Reason::Owed);
        // Windows whose jobs keep failing would take turns in front of all others.
        let is_untried = |history: &History| history.jobs.iter().all(|job| history.ending(job) == Ending::Interrupted);
        if let Some((reason, submission, _)) = owed.iter().find(|(.., it)| !is_near_a_close && is_untried(&it.history))
        {
            return Some((*reason, submission.clone()));
        }
        let handicap_ms = REFRESH_HANDICAP_WINDOWS * i64::from(of.schedule.window_s) * 1000;
        let is_first_final = |(reason, _, closed): &(Reason, Submission, ClosedWindow)| {
            *reason == Reason::BecameFinal && !closed.history.jobs.iter().any(|job| airtime::is_final_result(job))
        };
        let has_room = LazyCell::new(|| airtime::has_room(self.state, self.now_unix_ms));
        let may_start = |(reason, _, closed): &(Reason, Submission, ClosedWindow)| {
            let jobs = closed.history.jobs.iter().map(|job| &**job);
            *reason == Reason::Filled || airtime::is_free(*reason != Reason::Refresh, jobs) || *has_room
        };
        let rerun = reruns.into_iter().filter(may_start).min_by_key(|it @ (reason, _, closed)| {
            let began_unix_ms = closed.history.jobs[0].submitted.unix_ms.min(self.now_unix_ms);
            (!is_first_final(it), began_unix_ms + if *reason == Reason::Refresh { handicap_ms } else { 0 })
        });
        let next = match rerun {
            Some((Reason::BecameFinal | Reason::Corrected, ..)) => rerun,
            _ if is_near_a_close => None,
            refresh => owed.into_iter().chain(refresh).chain(slow.into_iter().filter(|_| may_fall_behind)).next(),
        };
        let (reason, submission, closed) = next?;
        self.pages.go_on_after(of, closed.window);
        Some((reason, submission))
    }

    /// Newest first. A window with no files, receipts or results is not among them.
    fn recent_windows(&self, of: &RankedSchedule) -> Vec<Window> {
        let first_open = Window { start_unix_s: self.now_unix_ms / 1000 - i64::from(of.schedule.window_s) + 1 };
        self.state.scheduled_windows(of, Window::EARLIEST..first_open).take(RECENT_WINDOWS).collect()
    }

    fn closed_window<'a>(&'a self, of: &'a RankedSchedule, window: Window, is_recent: bool) -> ClosedWindow<'a> {
        ClosedWindow { of, window, history: History::new(self.state, of, window), is_recent }
    }

    fn submission(&self, closed: &ClosedWindow) -> Option<(Reason, Submission)> {
        let ClosedWindow { of: RankedSchedule { name, schedule, .. }, window, ref history, .. } = *closed;
        let (query, windows) = (history.query()?, BTreeSet::from([window]));
        let range = query.range.as_ref();
        // Input in other windows alone is no reason to run this one.
        let own = window..span(window, range).end.min(window_after(window, schedule.window_s.into()));
        let input =
            Vec::from_iter(query.tables.iter().filter_map(|it| Some((it, self.state.rows_in(it, own.clone())?))));

        if history.jobs.is_empty() && self.awaits_files(closed, &query) {
            return None;
        }
        let doubts = history.jobs.first().and_then(|last| self.state.lasting_doubts(last));
        let gaps = Gaps { doubts, ..self.state.gaps_in(&query.tables, &windows, range, true) };
        // The log takes no job over an empty window on which nobody has spoken, even if nobody owes it.
        let is_vouched_for = |it: &String| {
            range.is_some() || schedule_behind(it).is_some() || self.state.input().window(it, window).is_vouched_for
        };
        let is_vouched_empty = || gaps.is_empty() && query.tables.iter().any(is_vouched_for);
        let reason = self.reason(closed, &query, &gaps).filter(|_| !input.is_empty() || is_vouched_empty())?;
        let (result, is_late) = (history.result(), self.is_late(closed.of, window));
        let obstacles = self.obstacles(&query.tables, window, self.state.with_forecasts(name, window, range).as_ref());
        let skips_slow = reason != Reason::Behind && self.may_skip_slow(&obstacles, result, is_late);
        let left_out_from = if skips_slow { Access::Slow } else { Access::Unreadable };
        let leave_out = obstacles.gaps(left_out_from);
        if history.running().is_some()
            && (obstacles.has(Access::Unreadable) || (is_late && obstacles.has(Access::Slow)))
        {
            return None;
        }
        let is_behind = !skips_slow && obstacles.has(Access::Slow) && (is_late || result.is_some());
        let has_rows = |(table, rows): &(&String, u64)| match schedule_behind(table) {
            _ if !leave_out.is_empty() => obstacles.leave_rows(left_out_from),
            Some(_) => true,
            None => *rows > 0,
        };
        let would_be_a_result = match result {
            Some(result) => {
                gaps.expired.is_empty()
                    && self.would_improve(result, &obstacles, left_out_from)
                    && (history.is_backfilling() || !self.state.lacks_input_of(result))
            }
            None => (gaps.is_empty() && leave_out.is_empty()) || input.iter().any(has_rows),
        };
        if !would_be_a_result || (result.is_none() && self.state.may_have_lost_all_rows(&query.tables, &own)) {
            return None;
        }
        // Someone may have taken an ID by hand.
        let revisions = history.jobs.first().map_or(1, |last| last.revision).max(self.state.first_revision())..u32::MAX;
        let id = revisions.map(|it| scheduled_id(name, window, it)).find(|id| !self.state.has_job(id))?;
        let set_aside_left_out = self.set_aside_rows_of(&leave_out, &windows, range);
        let Query { sql, format, tables, lookups, range, results } = query;
        let submission = Submission {
            bounds: None,
            doubts: None,
            id,
            sql: sql.to_owned(),
            windows,
            range,
            tables,
            results,
            lookups,
            format,
            options: JobOptions { s: schedule.options.s.min(self.faults_max as u16), ..schedule.options },
            provisional: true,
            leave_out: leave_out.left_out,
            set_aside_left_out,
            leave_out_files: leave_out.left_out_files,
            unreadable_results: leave_out.results.into_iter().map(|(table, it)| (table, it.unreadable)).collect(),
            schedule: Some(name.clone()),
            engine: STAGE_SEMANTICS,
            by: self.stamp(),
        };
        Some((if is_behind { Reason::Behind } else { reason }, submission))
    }

    /// For its first job. The word of a poor segment's box may never come, and its files would be left out at the cut-off.
    fn awaits_files(&self, &ClosedWindow { of, window, .. }: &ClosedWindow, query: &Query) -> bool {
        let is_late = self.is_late(of, window);
        let is_given_up =
            |node| self.arrivals.is_slow(node) || (is_late && self.verdicts.reach.is_on_poor_segment(node));
        let is_in_grace = self.now_unix_ms < self.arrivals.grace_end_unix_ms(&of.schedule, window);
        // The first is known already, and the second is a walk over all sources.
        let owing = || self.owing_boxes(&query.tables, window, query.range.as_ref()).into_keys();
        (is_in_grace || self.arrivals.is_flowing(&of.name, window, |it| !self.verdicts.reach.is_on_poor_segment(it)))
            && !(self.arrivals.owing(&of.name, window).all(is_given_up) && owing().all(is_given_up))
    }

    fn reason(&self, closed: &ClosedWindow, query: &Query, gaps: &Gaps) -> Option<Reason> {
        let (schedule, history) = (&closed.of.schedule, &closed.history);
        let Some(last) = history.jobs.first() else {
            let grace_end_unix_ms = self.arrivals.grace_end_unix_ms(schedule, closed.window);
            let is_newest = closed.window == Moment::new(self.now_unix_ms, schedule.window_s).closed;
            let is_due = is_newest || !self.awaits_backlog(closed, query, None);
            return (is_due && !self.expects_results(closed, gaps, grace_end_unix_ms)).then_some(Reason::Owed);
        };
        if let Some(running) = history.running() {
            let may_go_beside = running.id == last.id && gaps.is_empty() && self.may_be_overtaken(closed, running);
            return may_go_beside.then_some(Reason::BecameFinal);
        }
        // A job that tried in vain to read what the result lacks is no reason to make that result again.
        let was_partial = !history.is_backfilling() && history.result().is_some_and(is_partial);
        match history.ending(last) {
            _ if history.is_backfill_due() => return Some(Reason::Owed),
            Ending::Unreadable(unix_ms) if !self.has_passed(unix_ms, RETRY_DELAY_MS) => return None,
            Ending::Interrupted | Ending::Unreadable(_) if !was_partial => return Some(Reason::Owed),
            Ending::GivenUp if history.result().is_none() && !self.state.has_present_query(closed.of, last) => {
                return Some(Reason::Owed);
            }
            _ => {}
        }
        let last = history.last_try(query)?;
        if self.can_shed_withdrawn_rows(last) {
            return Some(Reason::Owed);
        }
        let pinned = &last.pin.gaps;
        let tables = query.tables.iter().filter(|_| is_partial(last));
        let range = self.state.with_forecasts(&closed.of.name, closed.window, query.range.as_ref());
        let obstacles = self.obstacles(tables, closed.window, range.as_ref());
        let is_back = pinned.leaves_out_more_than(&obstacles.gaps(Access::Slow));
        let is_still_slow = obstacles.are_partly_among(pinned, Access::Slow);
        let is_final_now = gaps.is_empty() && !is_still_slow && !obstacles.are_partly_among(pinned, Access::Unreadable);
        if is_final_now && (last.lacks_input() || self.state.may_settle_conflicts_of(last)) {
            return Some(Reason::BecameFinal);
        }
        let stays_missing = |node| is_still_slow && self.verdicts.reach.is_on_poor_segment(node);
        let owing = || self.owing_boxes(&query.tables, closed.window, query.range.as_ref());
        let lacks_other_things = || lacks_other_things(pinned, gaps, owing, stays_missing);
        if !(is_back || self.has_other_sound_input(last, &obstacles) || lacks_other_things()) {
            return is_still_slow.then_some(Reason::Behind);
        }
        if is_final_now {
            return Some(Reason::Corrected);
        }
        let share_ms = i64::from(schedule.window_s) * 1000 / RERUN_DELAY_DIVISOR;
        let delay_ms = match closed.is_recent {
            true => share_ms.min(GATHERING_MS),
            false => share_ms << RERUN_DOUBLINGS_MAX.min(history.jobs.len() - 1),
        };
        // After a power cut the first result may lack most boxes, and with a few always away no final one comes soon.
        // Nor does one come while files are left out, though all else is in.
        let is_far_better = (pinned.missing_boxes.len() > self.faults_max
            && gaps.missing_boxes.len() <= self.faults_max)
            || (gaps.is_empty() && shortfalls(pinned).next().is_some());
        // A box or two must not keep the others' late rows from those who read the newest windows.
        let may_wait = !closed.is_recent || pinned.missing_boxes.len() > self.faults_max;
        let is_due = is_far_better || self.has_passed(last.submitted.unix_ms, delay_ms);
        // A late box changes a lookback in every later window.
        let is_own_time = query.range.as_ref().is_none_or(|it| it.start >= closed.window);
        let is_filled = is_own_time && airtime::may_overdraw(gaps, history.jobs.iter().map(|job| &**job));
        (is_due && !(may_wait && self.awaits_backlog(closed, query, Some(pinned)))).then_some(if is_filled {
            Reason::Filled
        } else {
            Reason::Refresh
        })
    }

    /// Whether the window's final job may start beside this first one. That one then yields to it, as `admission` says.
    /// A leader of 0.7.0 could commit them in the wrong order.
    fn may_be_overtaken(&self, closed: &ClosedWindow, job: &Job) -> bool {
        let ClosedWindow { of, history, is_recent, .. } = closed;
        *is_recent
            && job.is_provisional()
            && !is_partial(job)
            && history.result().is_none()
            && history.jobs.iter().filter(|it| it.is_running()).count() == 1
            && self.state.has_present_query(of, job)
            && job.format == of.schedule.format
            && job.pin.range == of.range(closed.window)
            && self.state.rules().has(Rule::ShortPath)
    }

    /// Nothing waits for a poor segment. Only a leader sees files come.
    fn awaits_backlog(&self, closed: &ClosedWindow, query: &Query, pinned: Option<&Gaps>) -> bool {
        let reach = &self.verdicts.reach;
        let counts = |node: &NodeId, _: &mut u32| !self.down.contains(node) && !reach.is_on_poor_segment(*node);
        let mut now = self.owing_boxes(&query.tables, closed.window, query.range.as_ref());
        now.retain(counts);
        // Of a list that was cut, it cannot be told.
        let has_changed = pinned.map_or(now.values().any(|&files| files > 0), |gaps| {
            let own = gaps.shortfalls.iter().filter(|it| it.window >= closed.window).flat_map(|it| &it.sources);
            let mut then = files_owed(own.map(|(_, it)| it), &gaps.refused_files);
            then.retain(counts);
            gaps.is_cut() || then != now
        });
        let (backlogs, of) = (&self.arrivals.backlogs, (&*closed.of.name, closed.window));
        self.arrivals.led_since_unix_ms.is_some()
            && backlogs.is_coming_in(of, &now, has_changed, self.faults_max, self.now_unix_ms)
    }

    /// All boxes that are up and still owe something from this window on, as in [`files_owed`].
    fn owing_boxes(
        &self,
        tables: &BTreeSet<String>,
        window: Window,
        range: Option<&Range<Window>>,
    ) -> BTreeMap<NodeId, u32> {
        let all = self.state.wholeness_in(tables, window, range.map(|it| window..it.end).as_ref());
        let shortfalls = all.iter().flat_map(|it| &it.shortfalls).map(|(_, it)| it);
        let mut boxes = files_owed(shortfalls, all.iter().flat_map(|it| &it.refused_files));
        boxes.retain(|node, _| !self.down.contains(node));
        boxes
    }

    /// Whether another schedule's result that this window needs has a running job, or may yet get one within its own schedule's grace.
    fn expects_results(&self, closed: &ClosedWindow, gaps: &Gaps, grace_end_unix_ms: i64) -> bool {
        let (window, deadline) = (closed.window, Deadline::of(&closed.of.schedule));
        let close_unix_ms = window.close_unix_ms(closed.of.schedule.window_s);
        // One that is being caught up gets as long as it would have had.
        let is_awaited = |job: &Job| {
            let since_unix_ms = Some(job.submitted.unix_ms).filter(|&it| it > close_unix_ms + deadline.ms);
            job.is_running() && !self.has_passed(since_unix_ms.unwrap_or(close_unix_ms), deadline.results_ms())
        };
        gaps.results.iter().filter_map(|(table, it)| Some((schedule_behind(table)?, it))).any(|(source, it)| {
            let grace_ms = self.state.schedules().get(source).map_or(0, grace_ms);
            it.missing.range(window..).any(|&missing| {
                self.now_unix_ms < grace_end_unix_ms + grace_ms
                    || self.state.revisions(source, missing).any(|job| is_awaited(&job))
            })
        })
    }

    /// A roll-up has nothing new to read until the schedule below it has run again.
    fn can_shed_withdrawn_rows(&self, job: &Job) -> bool {
        self.state.has_other_input(job) && self.state.since_pin(job).has_withdrawn_input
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

    /// A start that lies in the future was noted by a wrong clock, so its delay counts as over.
    pub fn has_passed(&self, since_unix_ms: i64, delay_ms: i64) -> bool {
        self.now_unix_ms.abs_diff(since_unix_ms) >= delay_ms.max(0).unsigned_abs()
    }

    /// A job from before s was lowered commits only on its own s + 1 boxes. The next one needs fewer.
    fn needs_too_many_boxes(&self, job: &Job) -> bool {
        let s = usize::from(job.options.s);
        s > self.faults_max && self.boxes_up() <= s
    }

    fn boxes_up(&self) -> usize {
        self.grid.nodes().filter(|node| !self.down.contains(node)).count()
    }

    /// Whether a provisional revision has most of its work ahead, while its window could have a final result. It is judged by
    /// how long the window before took. Without one, it must first show that it is not quick.
    ///
    /// A window's first result never makes way for a better one: the later the grid, the more often it would begin again.
    fn is_superseded(&self, job: &Job) -> bool {
        let (Some(name), Some(&window), true) = (&job.schedule, job.windows.last(), job.is_provisional()) else {
            return false;
        };
        let earlier = self.state.windows_run(name).find(|&it| it < window);
        let first_commit =
            earlier.and_then(|it| self.state.revisions(name, it).filter_map(|job| duration_ms(&job)).last());
        let elapsed_ms = self.now_unix_ms - job.submitted.unix_ms;
        let is_early = first_commit.map_or(elapsed_ms >= SUPERSEDED_MS_MIN, |usual_ms| {
            usual_ms.saturating_sub(elapsed_ms) >= elapsed_ms.max(SUPERSEDED_MS_MIN)
        });
        let tables = job.pin.tables.keys().cloned().collect();
        is_early
            && self.state.result(name, window).is_some()
            && !is_partial(job)
            && self.state.lasting_doubts(job).is_none()
            && self.state.gaps_in(&tables, &job.windows, job.pin.range.as_ref(), true).is_empty()
    }

    fn stamp(&self) -> Stamp {
        Stamp { who: SCHEDULER.to_owned(), unix_ms: self.now_unix_ms }
    }
}

/// What the scheduler would propose at this time, with every box up.
pub fn due_commands(state: &State, grid: &Grid, now_unix_ms: i64) -> Vec<Command> {
    let (down, arrivals, pages, verdicts) = &Default::default();
    let outlook = Outlook { state, grid, down, arrivals, pages, faults_max: 1, verdicts, now_unix_ms };
    pages.until_found(|| outlook.orders().commands)
}

/// A schedule's old windows that may need a job, newest first. The newest windows are not among them, since their outputs
/// should be stored whole.
pub fn backlog_windows<'a>(state: &'a State, of: &'a RankedSchedule, now_unix_ms: i64) -> impl Iterator<Item = Window> {
    let closed = Window::EARLIEST..Moment::new(now_unix_ms, of.schedule.window_s).open;
    let before = state.scheduled_windows(of, closed).nth(LOOSE_WINDOWS - 1);
    before.into_iter().flat_map(|before| state.unsettled_windows(of, before))
}

/// The jobs that these of them are owed now. They need not wait their turn, and have not failed before.
pub fn backlog(state: &State, of: &RankedSchedule, s: u8, now_unix_ms: i64, windows: &[Window]) -> Vec<Submission> {
    let (grid, down, arrivals, pages, verdicts) = &Default::default();
    let outlook = Outlook { state, grid, down, arrivals, pages, faults_max: s.into(), verdicts, now_unix_ms };
    let due = |&window: &Window| {
        let closed = outlook.closed_window(of, window, false);
        let ((reason, submission), history) = (outlook.submission(&closed)?, &closed.history);
        let has_failed = history
            .jobs
            .first()
            .is_some_and(|it| !matches!(history.ending(it), Ending::Committed | Ending::Interrupted));
        let is_free =
            reason == Reason::Owed || airtime::is_free(reason < Reason::Filled, history.jobs.iter().map(|job| &**job));
        (is_free && (!has_failed || history.is_backfill_due())).then_some(submission)
    };
    windows.iter().filter_map(due).collect()
}

/// Whether a job runs for the window, or will once its delays are over and every segment is back.
pub(crate) fn is_owed_a_job(state: &State, of: &RankedSchedule, window: Window) -> bool {
    let (grid, down, arrivals, pages, verdicts) = &Default::default();
    let in_the_end = Outlook { state, grid, down, arrivals, pages, faults_max: 0, verdicts, now_unix_ms: i64::MAX };
    let closed = in_the_end.closed_window(of, window, false);
    let history = &closed.history;
    let tries = history.jobs.iter().take_while(|job| job.output().is_none()).map(|job| match history.ending(job) {
        Ending::Unreadable(unix_ms) => unix_ms.saturating_sub(job.submitted.unix_ms).max(RETRY_DELAY_MS),
        _ => 0,
    });
    tries.fold(0, i64::saturating_add) < VAIN_TRIES_MS_MAX
        && (history.running().is_some() || in_the_end.submission(&closed).is_some())
}

/// The windows that a job reads.
pub(crate) fn span(window: Window, range: Option<&Range<Window>>) -> Range<Window> {
    range.cloned().unwrap_or(window..window_after(window, 1))
}

/// From its submission to its commit.
fn duration_ms(job: &Job) -> Option<i64> {
    let JobState::Committed(committed) = &job.state else { return None };
    Some(committed.unix_ms.saturating_sub(job.submitted.unix_ms))
}

fn shortfalls(gaps: &Gaps) -> impl Iterator<Item = &(Source, Shortfall)> {
    gaps.shortfalls.iter().flat_map(|it| &it.sources)
}

/// Whether a result of the same rows would say something new about what it lacks. A receipt that has merely come to be
/// owed is no news: that is so of every window after an upgrade from 0.3.0, or when a source is added.
fn lacks_other_things(
    pinned: &Gaps,
    now: &Gaps,
    owing: impl FnOnce() -> BTreeMap<NodeId, u32>,
    stays_missing: impl Fn(NodeId) -> bool,
) -> bool {
    let was_refused = |node, name| pinned.refused_files.iter().any(|it| (it.node, &it.name) == (node, name));
    let is_back = |node: NodeId| !now.missing_boxes.contains(&node) && !stays_missing(node);
    let is_new = |node: NodeId| !pinned.missing_boxes.contains(&node);
    (pinned.doubted_tables.is_some() && now.doubted_tables.is_none())
        || now.refused_files.iter().any(|file| !was_refused(file.node, &file.name))
        || shortfalls(pinned).any(|(_, it)| it.via.is_some_and(is_back))
        || shortfalls(now).any(|(_, it)| it.awaited_files > 0 && it.via.is_some_and(is_new))
        || (pinned.is_cut() && !pinned.leaves_out_files() && pinned.missing_boxes.iter().copied().any(is_back))
        || (now.is_cut() && owing().into_iter().any(|(node, files)| files > 0 && is_new(node)))
}

/// The boxes that owe a receipt, or files that their receipts name. Each comes with the number of those files, not counting
/// refused ones.
fn files_owed<'a>(
    shortfalls: impl Iterator<Item = &'a Shortfall>,
    refused_files: impl IntoIterator<Item = &'a RefusedFile>,
) -> BTreeMap<NodeId, u32> {
    let (mut boxes, mut refused) = (BTreeMap::new(), BTreeMap::<_, u32>::new());
    refused_files.into_iter().for_each(|file| *refused.entry(file.node).or_default() += 1);
    for (node, it) in shortfalls.filter_map(|it| Some((it.via?, it))) {
        let files = it.awaited_files.saturating_sub(refused.get(&node).copied().unwrap_or(0));
        if it.lacks_receipt || files > 0 {
            *boxes.entry(node).or_default() += files;
        }
    }
    boxes
}

#[cfg(test)]
mod tests;

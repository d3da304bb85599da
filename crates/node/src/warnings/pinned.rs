//! What the log says of a committed result and those behind it, as the rule takes it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use xorcast_catalog::{Job, PinnedResults, State, schedule_behind, window_after};
use xorcast_model::{Grid, NodeId, SegmentId, Window};
use xorcast_warn::{Input, Link, LinkKind, Read, Record, Statement, Statements, Terms};

use super::backlog::Backlog;
use super::ground::{Draft, Ground, Grounds, WINDOWS_BEFORE};
use crate::{Error, Result};

/// A cut that has lasted longer excuses no key. That is ten days of quarter hours.
const CUT_WINDOWS_MAX: i64 = 1_000;

struct Clerk<'a> {
    state: &'a State,
    grid: &'a Grid,
    terms: &'a Terms,
    statements: &'a Statements,
    /// The newest results that count by the key and are provisional. Each comes with whether readings of its own tables may
    /// merely be late, or `None` if it reads only results.
    provisional: Vec<(Ground, Option<bool>)>,
    has_late_readings: bool,
    unread: BTreeSet<SegmentId>,
    /// The newest jobs that lack some of those.
    cut_jobs: Vec<Job>,
}

pub(super) fn draft(state: &State, grid: &Grid, terms: &Terms, statements: &Statements, top: Ground) -> Result<Draft> {
    let (provisional, unread, cut_jobs) = Default::default();
    let mut clerk = Clerk { state, grid, terms, statements, provisional, has_late_readings: false, unread, cut_jobs };
    let mut draft = Draft::walk(top, statements, |ground, is_newest, behind| clerk.record(ground, is_newest, behind))?;
    let late = clerk.provisional.iter().filter(|it| it.1.unwrap_or(clerk.has_late_readings));
    draft.before = late.map(|(ground, _)| (ground.name(), results_before(state, ground, None))).collect();
    if !clerk.provisional.is_empty() && !clerk.cut_jobs.is_empty() {
        let began = clerk.cut_jobs.iter().map(|it| clerk.start_of_cut(it)).min().flatten();
        let before_cut = |(it, _): &(Ground, _)| Some((it.name(), results_before(state, it, Some(began?))));
        draft.before_cut = clerk.provisional.iter().filter_map(before_cut).collect();
    }
    draft.chain.unread = clerk.unread;
    Ok(draft)
}

/// Without what has happened to its input since.
pub(super) fn job_of(state: &State, name: &str, window: Window, revision: u32) -> Option<Job> {
    Some(state.revisions(name, window).find(|it| it.revision == revision)?.into_owned())
}

/// Those of its schedule that ended before `end`, or else before its own window.
fn results_before(state: &State, ground: &Ground, end: Option<Window>) -> Vec<Ground> {
    let Ground::Committed(name, own, _) = ground else { return Vec::new() };
    let window_s = state.schedule(name).map_or(1, |it| it.schedule.window_s);
    let end = end.map_or(*own, |it| Window::containing(it.start_unix_s, window_s));
    let result = |window| Some(Ground::Committed(name.clone(), window, state.result(name, window)?.revision));
    (1..=WINDOWS_BEFORE as i64).filter_map(|back| result(window_after(end, -back * i64::from(window_s)))).collect()
}

impl Clerk<'_> {
    fn record(&mut self, ground: &Ground, is_newest: bool, behind: &mut Grounds) -> Result<Record> {
        let gone = || Error::invalid(format!("{} has gone", ground.name()));
        let Ground::Committed(name, window, revision) = ground else { return Err(gone()) };
        let (job, statement) =
            (job_of(self.state, name, *window, *revision).ok_or_else(gone)?, self.statements.of(name));
        let (pin, own) = (&job.pin, job.pin.own.clone().unwrap_or(*window..window_after(*window, 1)));
        let mut reads = BTreeMap::from_iter(pin.versions.keys().map(|table| (table.clone(), Read::of(Input::Lookup))));
        for table in pin.reads.keys() {
            let read = match pin.forecasts {
                Some(_) => Read { is_out_of_reach: leaves_out(&job, table), ..Read::of(Input::Forecasts) },
                None => {
                    let is_short = self.is_short(&job, table, &own);
                    let is_out_of_reach = is_newest
                        && is_short[1]
                        && statement.is_some_and(|it| it.handles(table))
                        && Backlog::of(self.state, self.grid, name).is_delivering(&job, table, self.terms);
                    Read { is_short, is_out_of_reach, ..Read::of(Input::Readings) }
                }
            };
            reads.insert(table.clone(), read);
        }
        for (table, pinned) in &pin.results {
            let source = schedule_behind(table).unwrap_or_default();
            let growing = match is_newest && statement.is_some_and(|it| it.handles(table)) {
                true => Backlog::of(self.state, self.grid, source).growing_windows(&job, table, self.terms),
                false => BTreeSet::new(),
            };
            let links = links(&job, table, pinned, &own, &growing, behind);
            reads.insert(table.clone(), Read { links, ..Read::of(Input::Results(source.into())) });
        }
        let since = self.state.since_pin(&without_examined_results(&job, &own));
        let unconfirmed = is_newest.then(|| self.unconfirmed_table(&job)).flatten();
        let unconfirmed = unconfirmed.map(|table| {
            format!("reads table {table:?}, which may have lost changes: repeat them, and run `xorcast confirm --table {table}`")
        });
        if is_newest && job.is_provisional() {
            let is_late = (!pin.reads.is_empty()).then(|| self.note_lacking_boxes(&job, &own) || since.later_rows > 0);
            self.has_late_readings |= is_late == Some(true);
            let counts = statement.is_some_and(Statement::counts_by_key) && self.terms.missing_max > 0.0;
            self.provisional.extend(counts.then(|| (ground.clone(), is_late)));
        }
        Ok(Record {
            schedule: name.clone(),
            is_of_earlier_sql: self.state.schedule(name).is_none_or(|it| it.schedule.sql != job.sql),
            flaw: since.is_void.then(|| "is void".into()).or(unconfirmed),
            reads,
            ..Record::default()
        })
    }

    fn unconfirmed_table(&self, job: &Job) -> Option<String> {
        let now = self.state.unconfirmed_tables().into_keys().filter(|it| job.pin.tables.contains_key(it));
        now.chain(job.pin.gaps.doubted_tables.iter().flatten().cloned()).next()
    }

    /// The sources that a job lacks, each with its table, window and box. A silent box that had no collector is none.
    fn owing<'a>(&'a self, job: &'a Job) -> impl Iterator<Item = (&'a String, Window, Option<NodeId>)> {
        job.pin.gaps.shortfalls.iter().flat_map(|it| {
            let owing = it.sources.iter().filter(|own| !self.state.input().was_denied(&it.table, &own.0));
            owing.map(|own| (&it.table, it.window, own.1.via))
        })
    }

    /// See [`Read::is_short`]. To be final is not enough, since what was given up is not there.
    fn is_short(&self, job: &Job, table: &String, own: &Range<Window>) -> [bool; 2] {
        let (input, pin, gaps) = (self.state.input(), &job.pin, &job.pin.gaps);
        let may_be_anywhere = leaves_out(job, table)
            || gaps.sourceless.contains(table)
            || gaps.may_have_unlisted_shortfalls()
            || pin.reads[table].set_aside_rows > 0;
        let owed = self.owing(job).filter(|it| it.0 == table).map(|it| it.1);
        let named = BTreeSet::from_iter(owed.chain(gaps.refused_files.iter().map(|it| it.window)));
        let was_given_up = |window| {
            !pin.given_up.is_empty()
                && (input.window(table, window).is_expired || !input.given_up(table, window).is_empty())
        };
        let windows = self.state.windows_read(table, &job.windows, pin.range.as_ref()).into_iter();
        let short = windows
            .filter(|it| may_be_anywhere || named.contains(it) || gaps.expired.contains(it) || was_given_up(*it));
        short.fold([false; 2], |[inside, outside], it| [inside || own.contains(&it), outside || !own.contains(&it)])
    }

    /// Notes the segments that a job could not read, and says whether any box that it lacks may merely be late. One that has
    /// delivered nothing in this window or the last is not.
    fn note_lacking_boxes(&mut self, job: &Job, own: &Range<Window>) -> bool {
        let (input, gaps) = (self.state.input(), &job.pin.gaps);
        let before = window_after(own.start, own.start.start_unix_s - own.end.start_unix_s)..own.start;
        let heard = [own, &before].map(|span| {
            BTreeSet::from_iter(job.pin.reads.keys().flat_map(|table| input.boxes_with_files(table, span.clone())))
        });
        let is_idle = |node| {
            let mut sources = gaps.shortfalls.iter().flat_map(|it| &it.sources);
            sources.any(|it| it.1.via == Some(node)) && !self.owing(job).any(|it| it.2 == Some(node))
        };
        let lacking = Vec::from_iter(gaps.missing_boxes.iter().copied().filter(|&it| !is_idle(it)));
        let segments =
            |boxes: &BTreeSet<_>| BTreeSet::from_iter(boxes.iter().filter_map(|&it| self.grid.segment_of(it)));
        let read = &segments(&heard[0]) & &segments(&heard[1]);
        let is_late = lacking.iter().any(|it| heard.iter().any(|boxes| boxes.contains(it)))
            || self.owing(job).any(|it| it.2.is_none())
            || gaps.leaves_out_files()
            || !gaps.sourceless.is_empty();
        let unread = lacking.iter().filter_map(|&it| self.grid.segment_of(it)).filter(|it| !read.contains(it));
        let unread = BTreeSet::from_iter(unread.chain(gaps.left_out.iter().copied()));
        self.cut_jobs.extend((!unread.is_empty()).then(|| job.clone()));
        self.unread.extend(unread);
        is_late
    }

    /// The end of the last result of a job's schedule that had, of each unread segment, something which this job lacks.
    fn start_of_cut(&self, job: &Job) -> Option<Window> {
        let ((name, own), now) = (job.slot()?, &job.pin.gaps);
        let window_s = i64::from(self.state.schedule(name)?.schedule.window_s);
        let lacks_segment = |then: &Job, segment: SegmentId| {
            let is_there = |it: &&NodeId| self.grid.segment_of(**it) == Some(segment);
            let mut boxes = now.missing_boxes.iter().filter(is_there).peekable();
            then.pin.gaps.left_out.contains(&segment)
                || (boxes.peek().is_some() && boxes.all(|it| then.pin.gaps.missing_boxes.contains(it)))
        };
        let has_all = |then: &Job| self.unread.iter().all(|&it| !lacks_segment(then, it));
        let mut ends = (0..CUT_WINDOWS_MAX).map(|back| window_after(own, -back * window_s));
        ends.find(|&end| self.state.result(name, window_after(end, -window_s)).is_some_and(|it| has_all(&it)))
    }
}

fn leaves_out(job: &Job, table: &str) -> bool {
    !job.pin.gaps.left_out.is_empty() || job.pin.gaps.left_out_files.contains_key(table)
}

fn links(
    job: &Job,
    table: &str,
    pinned: &PinnedResults,
    own: &Range<Window>,
    growing: &BTreeSet<Window>,
    behind: &mut Grounds,
) -> Vec<Link> {
    let (source, gaps) = (schedule_behind(table).unwrap_or_default(), job.pin.gaps.results.get(table));
    let lacking = gaps.into_iter().flat_map(|it| it.missing.iter().chain(&it.unreadable)).chain(&job.pin.gaps.expired);
    let read = pinned.read.iter().map(|&(window, revision)| (window, Some(revision)));
    let link = |(window, revision): (Window, Option<u32>)| {
        let kind = match window {
            _ if own.contains(&window) => LinkKind::Own,
            _ if gaps.is_some_and(|it| it.unreadable.contains(&window)) => LinkKind::OutOfReach,
            _ if growing.contains(&window) => LinkKind::Growing,
            _ => LinkKind::Other,
        };
        Link { window, kind, result: revision.map(|it| Ground::Committed(source.into(), window, it).join(behind)) }
    };
    BTreeMap::from_iter(lacking.map(|&it| (it, None)).chain(read)).into_iter().map(link).collect()
}

/// A void result makes all that read it void, for as long as it is in their reach. Those of a job's own time are examined by
/// themselves. Of the others, its SQL was told if it read them as provisional, and the rule takes them for short.
fn without_examined_results(job: &Job, own: &Range<Window>) -> Job {
    let mut job = job.clone();
    for (table, pinned) in &job.pin.results {
        let gaps = job.pin.gaps.results.entry(table.clone()).or_default();
        let read = pinned.read.iter().map(|it| it.0);
        gaps.unreadable.extend(read.filter(|it| own.contains(it) || gaps.provisional.contains(it)));
    }
    job
}

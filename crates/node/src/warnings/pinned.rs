//! What the log says of a committed result and those behind it, as the rule takes it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use xorcast_catalog::{Job, PinnedResults, State, schedule_behind, window_after};
use xorcast_live::{WINDOWS_BEFORE, feeding_segments, lacking_boxes, last_uncut};
use xorcast_model::{Grid, NodeId, SegmentId, Window};
use xorcast_warn::{Input, Link, LinkKind, Read, Record, Statement, Statements, Terms};

use super::backlog::Backlog;
use super::ground::{Draft, Ground, Grounds};
use crate::{Error, Result};

struct Clerk<'a> {
    state: &'a State,
    grid: &'a Grid,
    terms: &'a Terms,
    statements: &'a Statements,
    /// No box of these is up.
    dark: &'a BTreeSet<SegmentId>,
    /// The newest results that count by the key. Each comes with whether readings of its own tables may merely be late, or
    /// `None` if that depends on the results that it reads.
    counting: Vec<(Ground, Option<bool>)>,
    has_late_readings: bool,
    unread: BTreeSet<SegmentId>,
    partly_read: BTreeSet<SegmentId>,
}

pub(super) fn draft(
    (state, grid, dark): (&State, &Grid, &BTreeSet<SegmentId>),
    terms: &Terms,
    statements: &Statements,
    top: Ground,
) -> Result<Draft> {
    let (counting, unread, partly_read) = Default::default();
    let mut clerk =
        Clerk { state, grid, terms, statements, dark, counting, has_late_readings: false, unread, partly_read };
    let mut draft = Draft::walk(top, statements, |ground, is_newest, behind| clerk.record(ground, is_newest, behind))?;
    let late = clerk.counting.iter().filter(|it| it.1.unwrap_or(clerk.has_late_readings));
    draft.before = late.map(|(ground, _)| (ground.name(), results(state, ground, last_before))).collect();
    if !clerk.unread.is_empty() {
        let uncut = |it| results(state, it, |state, name, own| last_uncut(state, grid, name, own));
        draft.before_cut = clerk.counting.iter().map(|(it, _)| (it.name(), uncut(it))).collect();
    }
    (draft.chain.unread, draft.chain.partly_read) = (clerk.unread, clerk.partly_read);
    Ok(draft)
}

/// Without what has happened to its input since.
fn job_of(state: &State, name: &str, window: Window, revision: u32) -> Option<Job> {
    Some(state.revisions(name, window).find(|it| it.revision == revision)?.into_owned())
}

/// Those of its schedule, in the windows that `pick` gives for its name and window.
fn results(state: &State, ground: &Ground, pick: impl Fn(&State, &str, Window) -> Vec<Window>) -> Vec<Ground> {
    let Ground::Committed(name, own, _) = ground else { return Vec::new() };
    let result = |window| Some(Ground::Committed(name.clone(), window, state.result(name, window)?.revision));
    pick(state, name, *own).into_iter().filter_map(result).collect()
}

/// The windows just before `end`, but for those whose results are void.
fn last_before(state: &State, name: &str, end: Window) -> Vec<Window> {
    let window_s = state.schedule(name).map_or(1, |it| i64::from(it.schedule.window_s));
    let back = |count: usize| window_after(end, -(count as i64) * window_s);
    let void = state.void_results(name, &(back(WINDOWS_BEFORE)..end));
    (1..=WINDOWS_BEFORE).map(back).filter(|it| !void.contains(it)).collect()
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
        if is_newest {
            let may_lack = job.is_provisional();
            let is_late =
                may_lack && !pin.reads.is_empty() && (self.note_lacking_boxes(&job, &own) || since.later_rows > 0);
            self.has_late_readings |= is_late;
            self.note_dark_segments(&job, &own);
            let counts = statement.is_some_and(Statement::counts_by_key) && self.terms.missing_max > 0.0;
            let is_settled = is_late || !may_lack || pin.results.is_empty();
            self.counting.extend(counts.then(|| (ground.clone(), is_settled.then_some(is_late))));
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

    /// Receipts need not show a cut: one source may stand for many segments, and an operator may have given its windows up.
    fn note_dark_segments(&mut self, job: &Job, own: &Range<Window>) {
        if self.dark.is_empty() {
            return;
        }
        let cut = self.dark & &feeding_segments(self.state, job, own.end.start_unix_s - own.start.start_unix_s);
        let heard = job.pin.reads.keys().flat_map(|table| self.state.input().boxes_with_files(table, own.clone()));
        let heard = heard.filter_map(|it| self.grid.segment_of(it)).filter(|it| !job.pin.gaps.left_out.contains(it));
        self.partly_read.extend(heard.filter(|it| cut.contains(it)));
        self.unread.extend(cut);
    }

    /// Notes the segments that a job could not read, and says whether any box that it lacks may merely be late. One that has
    /// delivered nothing in this window or the last is not.
    fn note_lacking_boxes(&mut self, job: &Job, own: &Range<Window>) -> bool {
        let (input, gaps) = (self.state.input(), &job.pin.gaps);
        let before = window_after(own.start, own.start.start_unix_s - own.end.start_unix_s)..own.start;
        let heard = [own, &before].map(|span| {
            BTreeSet::from_iter(job.pin.reads.keys().flat_map(|table| input.boxes_with_files(table, span.clone())))
        });
        let lacking = Vec::from_iter(lacking_boxes(self.state, job));
        let segments =
            |boxes: &BTreeSet<_>| BTreeSet::from_iter(boxes.iter().filter_map(|&it| self.grid.segment_of(it)));
        let read = &segments(&heard[0]) & &segments(&heard[1]);
        let is_late = lacking.iter().any(|it| heard.iter().any(|boxes| boxes.contains(it)))
            || self.owing(job).any(|it| it.2.is_none())
            || gaps.leaves_out_files()
            || !gaps.sourceless.is_empty();
        let unread = lacking.iter().filter_map(|&it| self.grid.segment_of(it)).filter(|it| !read.contains(it));
        self.unread.extend(unread.chain(gaps.left_out.iter().copied()));
        is_late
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

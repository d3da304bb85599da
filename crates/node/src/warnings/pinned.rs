//! What the log says of a committed result and those behind it, as the rule takes it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use xorcast_catalog::{Job, PinnedResults, State, schedule_behind, window_after};
use xorcast_live::{WINDOWS_BEFORE, last_uncut};
use xorcast_model::{Grid, NodeId, Window};
use xorcast_warn::{Input, Link, LinkKind, Read, Record, Statement, Statements, Terms};

use super::backlog::Backlog;
use super::cuts::{Cuts, Hearing};
use super::ground::{Draft, Ground, Grounds};
use super::statements::chain;
use crate::{Error, Result};

struct Clerk<'a> {
    state: &'a State,
    grid: &'a Grid,
    terms: &'a Terms,
    statements: &'a Statements,
    /// The newest results that count by the key. Each comes with whether readings of its own tables may merely be late, or
    /// `None` if that depends on the results that it reads.
    counting: Vec<(Ground, Option<bool>)>,
    has_late_readings: bool,
    cuts: Cuts<'a>,
}

pub(super) fn draft(
    (state, grid, hearing): (&State, &Grid, &Hearing),
    terms: &Terms,
    statements: &Statements,
    top: Ground,
) -> Result<Draft> {
    let cuts = Cuts::new(state, grid, hearing);
    let mut clerk = Clerk { state, grid, terms, statements, counting: Vec::new(), has_late_readings: false, cuts };
    let mut draft = Draft::walk(top, statements, |ground, is_newest, behind| clerk.record(ground, is_newest, behind))?;
    let late = clerk.counting.iter().filter(|it| it.1.unwrap_or(clerk.has_late_readings));
    let uncut = |it| results(state, it, |state, name, own| last_uncut(state, grid, name, own));
    // Just after a cut, the windows before it lack what the cut has kept away.
    let usual = |it| if clerk.cuts.has_just_ended { uncut(it) } else { results(state, it, last_before) };
    draft.before = late.map(|(it, _)| (it.name(), usual(it))).collect();
    if !clerk.cuts.unread.is_empty() {
        draft.before_cut = clerk.counting.iter().map(|(it, _)| (it.name(), uncut(it))).collect();
    }
    (draft.chain.unread, draft.chain.partly_read) = (clerk.cuts.unread, clerk.cuts.partly_read);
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
            let has_readings = pin.forecasts.is_none() || self.bears_on_a_count(name);
            let is_late = !pin.reads.is_empty()
                && (self.cuts.note(&job, &own, since.later_rows > 0, has_readings)
                    || self.owing(&job).any(|it| it.2.is_none())
                    || pin.gaps.leaves_out_files()
                    || !pin.gaps.sourceless.is_empty());
            self.has_late_readings |= is_late;
            let counts = statement.is_some_and(Statement::counts_by_key) && self.terms.missing_max > 0.0;
            let is_settled = is_late || pin.results.is_empty();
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

    /// Whether a schedule counts by the key, or lies below one that does.
    fn bears_on_a_count(&self, name: &str) -> bool {
        let all = self.state.ranked_schedules();
        let mut counting = all.iter().filter(|it| self.statements.of(&it.name).is_some_and(Statement::counts_by_key));
        counting.any(|of| chain(of, &all).iter().any(|it| it.name == name))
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

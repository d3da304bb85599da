//! Which windows a query reads: those that its request names, or else those that its SQL needs.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use xorcast_catalog::{
    Bounds, Gaps, Job, RANGE_WINDOWS_MAX, Refusal, Rule, Submission, describe_gap, has_no_start, window_after,
};
use xorcast_ingest::check_start;
use xorcast_model::engine::{LATEST_PREFIX, Scan};
use xorcast_model::{NodeId, Window};

use super::{Prepared, Study};
use crate::jobs::parse_windows;
use crate::window_lengths::{Lengths, check_edge, check_named};
use crate::{Error, Node, Result, api};

const WINDOWS_NAMED_MAX: usize = 5;
const ALL_TIME: Range<Window> = Window::EARLIEST..Window { start_unix_s: i64::MAX };
const NO_TIME: Range<Window> = Window::EARLIEST..Window { start_unix_s: i64::MIN + 1 };

impl Study {
    fn lengths(&self) -> Lengths {
        let scans = self.outline.scans.iter().filter(|it| !it.table.starts_with(LATEST_PREFIX));
        scans
            .map(|it| (it.table.clone(), self.result_window_s.get(&it.table).copied().unwrap_or(it.window_s)))
            .collect()
    }

    pub(super) fn open_window(&self, window_s: u32) -> Window {
        Window::containing(self.now_unix_ms.div_euclid(1000), window_s)
    }
}

/// The windows that a query reads.
#[derive(Default)]
struct Choice {
    windows: BTreeSet<Window>,
    of_results: Option<Range<Window>>,
    /// The tables of results whose ranges have a start, where `of_results` has none.
    own_starts: Vec<(String, Range<Window>)>,
    bounds: Bounds,
    /// These have rows of the time asked for, and are not read.
    passed_over: BTreeSet<Window>,
    /// By table, the newest window of the range from before its first receipt.
    unvouched: BTreeMap<String, Window>,
    /// By table, a window that may be that of a file which was never loaded.
    unloaded: BTreeMap<String, Window>,
    /// Boxes that are down, and could have rows of such a time, which the query takes in only because it has no start.
    in_doubt: BTreeSet<NodeId>,
    /// Tables that have no input, while a box is down.
    unfed: BTreeSet<String>,
    /// Any others with as many rows would have done.
    is_sample: bool,
    /// For a `LIMIT` alone, the whole windows, which have too few rows.
    short_sample: BTreeSet<Window>,
}

impl Node {
    /// Chooses the windows again, after the pin. A load that came between the first choice and the pin would count only in
    /// the windows that were known before.
    pub(super) async fn choice_holds(
        &self,
        prepared: &mut Prepared,
        pinned: &Job,
        results_read: Vec<Window>,
    ) -> Result<bool> {
        check_latest(prepared, results_read)?;
        if prepared.is_sample {
            return Ok(true);
        }
        self.choose(prepared).await?;
        if prepared.submission.doubts.is_some() && !pinned.is_provisional() {
            return Ok(false);
        }
        let added = &prepared.submission.windows - &pinned.windows;
        if added.is_empty() || prepared.request.key.is_none() || self.may_have_old_boxes() {
            return Ok(added.is_empty());
        }
        // A request that is repeated finds its earlier job, which rows that came since must not unsettle.
        Ok(!self.catalog.had_rows_at_pin(pinned.id.clone(), added, self.deadline()).await?)
    }

    /// What a final answer would be refused for.
    async fn gaps_of(&self, submission: Submission) -> Result<Option<Box<Gaps>>> {
        let submission = Submission { provisional: false, ..submission };
        match self.catalog.pin_digest(submission.into(), self.deadline()).await? {
            Err(Refusal::Incomplete(gaps)) => Ok(Some(gaps)),
            outcome => Ok(outcome.map(|_| None)?),
        }
    }

    pub(super) async fn choose(&self, prepared: &mut Prepared) -> Result<()> {
        let Choice {
            windows,
            of_results,
            own_starts,
            bounds,
            passed_over,
            unvouched,
            unloaded,
            in_doubt,
            unfed,
            is_sample,
            short_sample,
        } = self.choose_windows(&prepared.who, &prepared.request, &prepared.study).await?;
        (prepared.submission.windows, prepared.submission.range) = (windows, of_results);
        prepared.submission.bounds =
            Some(bounds).filter(|it| it.values().flatten().count() > 1 && self.catalog.rules().has(Rule::StatedRanges));
        (prepared.is_sample, prepared.doubts, prepared.submission.doubts) = (is_sample, Vec::new(), None);
        if !short_sample.is_empty()
            && !prepared.request.provisional
            && self.gaps_of(prepared.submission.clone()).await?.is_some()
        {
            (prepared.submission.windows, prepared.is_sample) = (short_sample, true);
            prepared.notices =
                vec!["the query has no bounds, so its rows are of the whole windows; others may have more".into()];
            return Ok(());
        }
        let mut notices = Vec::from_iter(prepared.submission.windows.first().filter(|_| is_sample).map(|first| {
            format!("the query has no bounds, so its rows are of the newest whole windows, from {first} on")
        }));
        let mut doubts = Vec::new();
        // The pin has one range for all tables, and would take it that each asks only for what is kept.
        for (table, range) in own_starts {
            let alone = Submission { tables: [table].into(), range: Some(range), ..prepared.submission.clone() };
            let Some(gaps) = self.gaps_of(alone).await? else { continue };
            if !prepared.request.provisional {
                return Err(self.refusal(prepared, Refusal::Incomplete(gaps)));
            }
            doubts.push(self.link.grid().with_names(&gaps.to_string()));
        }
        if !in_doubt.is_empty() {
            doubts.push(format!(
                "boxes that are down ({}) may have rows from before the first receipt; give the \
                 range a start to leave that time out",
                self.names(&in_doubt).join(", ")
            ));
        }
        doubts.extend(
            unfed.into_iter().map(|table| {
                format!("table {table:?} has no input, and a box that is down may have its first collector")
            }),
        );
        doubts.extend(unloaded.into_iter().map(|(table, window)| describe_gap(&table, window)));
        doubts.extend(unvouched.into_iter().map(|(table, window)| {
            format!(
                "table {table:?} has no receipts for window {window} and earlier; if its sources had nothing then, give \
                 the range a later start, or excuse them with `xorcast table declare-lost`"
            )
        }));
        prepared.submission.doubts =
            Some(doubts.clone()).filter(|it| !it.is_empty() && self.catalog.rules().has(Rule::PinnedDoubts));
        prepared.doubts = doubts;
        if !passed_over.is_empty() {
            let named: Vec<_> = passed_over.iter().take(WINDOWS_NAMED_MAX).map(Window::to_string).collect();
            let more = if passed_over.len() > named.len() { ", ..." } else { "" };
            notices.push(format!(
                "rows of this time were filed under other windows ({}{more}), which are not read; to read them, bound \
                 the time in WHERE",
                named.join(", ")
            ));
        }
        prepared.notices = notices;
        Ok(())
    }

    async fn choose_windows(&self, who: &str, request: &api::Sql, study: &Study) -> Result<Choice> {
        let (named, given) = (parse_windows(&request.windows)?, parse_range(&request.from, &request.to)?);
        if !named.is_empty() && given.is_some() {
            return Err(Error::invalid("give either windows or a range, not both"));
        } else if !named.is_empty() {
            check_named(&study.lengths(), &named)?;
            return self.needed_among(named, study).await;
        }
        let mut choice = Choice::default();
        if given.is_none()
            && let Some((windows, is_enough)) = self.sample(who, study).await?
        {
            if is_enough {
                return Ok(Choice { windows, is_sample: true, ..choice });
            }
            choice.short_sample = windows;
        }
        let (mut result_ranges, mut spilling, mut unguarded) = (Vec::new(), BTreeSet::new(), Vec::new());
        for scan in study.outline.scans.iter().filter(|it| !it.table.starts_with(LATEST_PREFIX)) {
            let result_window_s = study.result_window_s.get(&scan.table).copied();
            // A result's time is its window's start.
            let slack_s = if result_window_s.is_some() { 1 } else { scan.window_s };
            let bounded = scan.times_unix_s.as_ref().map(|times| windows_over(times, slack_s));
            let range = given
                .clone()
                .or(bounded.clone())
                .or((result_window_s.is_some() || study.outline.any_rows.is_some()).then_some(ALL_TIME))
                .ok_or_else(|| unbounded(scan))?;
            let own = bounded.clone().unwrap_or(ALL_TIME);
            let mut edges = [range.start, range.end].into_iter().filter(|&it| own.start < it && it < own.end);
            edges.try_for_each(|edge| check_edge(&study.lengths(), &scan.table, edge))?;
            let open = study.open_window(result_window_s.unwrap_or(scan.window_s));
            if result_window_s.is_some() {
                result_ranges.push((scan.table.clone(), range.start..range.end.min(open)));
                continue;
            }
            let was_unvouched = choice.unvouched.contains_key(&scan.table);
            let spilled = self.choose_in(&scan.table, range.clone(), scan.window_s, study, &mut choice).await?;
            // WHERE may give the start that the request leaves out.
            if has_no_start(&range) && !was_unvouched {
                choice.unvouched.retain(|table, window| *table != scan.table || *window >= own.start);
            }
            let strays = spilled.first().zip(spilled.last()).map(|(&first, &last)| first..window_after(last, 1));
            choice.bounds.entry(scan.table.clone()).or_default().extend([range.clone()].into_iter().chain(strays));
            // Another window can be read only if WHERE keeps its other rows out.
            if bounded.is_some_and(|bounded| range.start <= bounded.start && bounded.end <= range.end) {
                spilling.extend(spilled);
            } else {
                choice.passed_over.extend(spilled);
                unguarded.push(scan);
            }
        }
        for scan in unguarded {
            self.check_untouched(scan, &spilling, study).await?;
        }
        choice.windows.append(&mut spilling);
        result_ranges.retain(|(_, range)| !range.is_empty());
        for (table, range) in &result_ranges {
            choice.bounds.entry(table.clone()).or_default().push(range.clone());
        }
        let hull = result_ranges.iter().map(|it| it.1.clone()).reduce(|a, b| a.start.min(b.start)..a.end.max(b.end));
        if hull.as_ref().is_some_and(has_no_start) {
            choice.own_starts = result_ranges.into_iter().filter(|(_, range)| !has_no_start(range)).collect();
        }
        choice.of_results = (!study.results.is_empty()).then(|| hull.unwrap_or(NO_TIME));
        choice.passed_over.retain(|window| !choice.windows.contains(window));
        check_count(choice.windows.len()).map(|()| choice)
    }

    async fn sample(&self, who: &str, study: &Study) -> Result<Option<(BTreeSet<Window>, bool)>> {
        let (Some(rows), [scan], true) = (study.outline.any_rows, &study.outline.scans[..], study.results.is_empty())
        else {
            return Ok(None);
        };
        let Some(table) = study.tables.iter().find(|it| it.name == scan.table) else { return Ok(None) };
        let has_key = self.table_info(table.definition.clone()).await?.has_key;
        self.windows_with_rows(who, &scan.table, has_key, rows, study.open_window(scan.window_s)).await.map(Some)
    }

    /// A job reads the same windows of all its tables, so those that one scan adds must mean nothing to this one.
    async fn check_untouched(&self, scan: &Scan, added: &BTreeSet<Window>, study: &Study) -> Result<()> {
        let open = study.open_window(scan.window_s);
        for &window in added {
            let only = window..window_after(window, 1);
            let found = self.catalog.windows_needed(scan.table.clone(), only, open, self.deadline());
            if !found.await??.within.is_empty() {
                return Err(Error::invalid(format!(
                    "rows of this time were filed under window {window}, which is outside the range: to keep its other \
                     rows out, bound the time of each use of table {:?} in WHERE too",
                    scan.table
                )));
            }
        }
        Ok(())
    }

    /// Adds a table's windows in a range. Gives those outside it that have rows of its time.
    async fn choose_in(
        &self,
        table: &str,
        range: Range<Window>,
        window_s: u32,
        study: &Study,
        choice: &mut Choice,
    ) -> Result<BTreeSet<Window>> {
        let (has_start, open) = (!has_no_start(&range), study.open_window(window_s));
        let needed = self.catalog.windows_needed(table.to_owned(), range, open, self.deadline()).await??;
        if needed.within.is_empty() && needed.unvouched.is_none() && self.may_have_unheard_source(table).await? {
            choice.unfed.insert(table.to_owned());
        }
        // A source that is away may have rows from before the table's first receipt.
        if let Some((window, mut away)) = needed.unvouched {
            away.retain(|&it| !self.link.is_up(it));
            if away.is_empty() {
                choice.unvouched.insert(table.to_owned(), window);
            } else if !has_start && needed.within.last().is_some_and(|&last| last > window) {
                // Nobody asked for that time, and the query is refused unless those boxes have vouched for what followed.
                choice.in_doubt.append(&mut away);
            } else {
                choice.windows.insert(window);
            }
        }
        choice.unloaded.extend(needed.unloaded.map(|window| (table.to_owned(), window)));
        choice.windows.extend(needed.within);
        Ok(needed.spilling)
    }

    /// Whoever asks vouches for a table that has been fed by hand. A first collector is known only through its box.
    async fn may_have_unheard_source(&self, table: &str) -> Result<bool> {
        Ok(!self.link.grid().nodes().all(|it| self.link.is_up(it))
            && self.catalog.windows(table.to_owned(), None, 1, self.deadline()).await?.is_empty())
    }

    /// As in a range, a window that has no rows and is not owed any is left out.
    async fn needed_among(&self, named: BTreeSet<Window>, study: &Study) -> Result<Choice> {
        check_count(named.len())?;
        let tables: BTreeMap<_, _> = study.outline.scans.iter().map(|it| (&it.table, it.window_s)).collect();
        if !study.results.is_empty() {
            return Ok(Choice { windows: named, ..Choice::default() });
        }
        let mut choice = Choice::default();
        for window in named {
            for (&table, &window_s) in &tables {
                self.choose_in(table, window..window_after(window, 1), window_s, study, &mut choice).await?;
            }
            if !choice.windows.contains(&window) {
                // It has to start a window of one of the tables.
                tables.values().map(|&window_s| check_start(window, window_s)).reduce(|a, b| a.or(b)).transpose()?;
            }
        }
        Ok(choice)
    }
}

/// Windows that are named cannot choose for `latest.NAME`. If the query reads no other table, they were meant to.
fn check_latest(Prepared { request, study, .. }: &Prepared, results_read: Vec<Window>) -> Result<()> {
    if !study.outline.scans.iter().all(|it| it.table.starts_with(LATEST_PREFIX)) {
        return Ok(());
    }
    let (named, range) =
        (parse_windows(&request.windows)?, parse_range(&request.from, &request.to)?.unwrap_or(ALL_TIME));
    match results_read.iter().find(|it| !range.contains(it) || !(named.is_empty() || named.contains(it))) {
        Some(other) => Err(Error::invalid(format!(
            "the latest result is of window {other}, which the query does not ask for: read results.NAME instead"
        ))),
        None => Ok(()),
    }
}

/// Either end may be left open.
pub(crate) fn parse_range(from: &Option<String>, to: &Option<String>) -> Result<Option<Range<Window>>> {
    let parse = |text: &Option<String>| text.as_deref().map(str::parse::<Window>).transpose().map_err(Error::invalid);
    match (parse(from)?, parse(to)?) {
        (None, None) => Ok(None),
        (Some(from), Some(to)) if from >= to => {
            Err(Error::invalid(format!("no window starts from {from} and before {to}")))
        }
        (from, to) => Ok(Some(from.unwrap_or(ALL_TIME.start)..to.unwrap_or(ALL_TIME.end))),
    }
}

fn windows_over(times_unix_s: &Range<i64>, window_s: u32) -> Range<Window> {
    let start_unix_s = times_unix_s.start.saturating_sub(times_unix_s.start.rem_euclid(window_s.into()));
    Window { start_unix_s }..Window { start_unix_s: times_unix_s.end }
}

fn unbounded(Scan { table, time_column, .. }: &Scan) -> Error {
    let bounds = time_column
        .iter()
        .map(|it| format!(", or compare {it} itself with a valid time in WHERE, as in {it} >= '2027-01-05 10:00', and leave no OR open at both ends"));
    let bounds: String = bounds.collect();
    Error::invalid(format!("the query does not say which windows of table {table:?} to read: give from and to{bounds}"))
}

fn check_count(windows: usize) -> Result<()> {
    if windows > RANGE_WINDOWS_MAX {
        return Err(Error::invalid(format!("the range has more than {RANGE_WINDOWS_MAX} windows: take it in parts")));
    }
    Ok(())
}

//! Queries: jobs that need no ID, choose their own windows, and are forgotten soon after they end.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use ring::rand::{SystemRandom, generate};
use tokio::sync::oneshot;
use xorcast_catalog::Error::Refused;
use xorcast_catalog::{
    Bounds, Bundle, Command, Gaps, Job, JobOptions, JobState, QUERY_ID_PREFIX, RANGE_WINDOWS_MAX, RankedSchedule,
    Refusal, Stamp, Submission, has_no_start, window_after,
};
use xorcast_ingest::check_start;
use xorcast_model::engine::{
    Column, LATEST_PREFIX, Outline, OutputFormat, Query, QueryTable, RESULTS_PREFIX, STAGE_SEMANTICS, Scan,
};
use xorcast_model::{Digest, JobError, NodeId, Window, wire};
use xorcast_schedule::ResultColumns;

use crate::jobs::{DEFAULT_DEADLINE, parse_windows};
use crate::snapshots::Input;
use crate::trial::{Numbering, Outlining, Typing};
use crate::window_lengths::{Lengths, check_from, check_named};
use crate::{Error, ErrorKind, Node, OutputFile, Result, api};

const WAIT_STEP: Duration = Duration::from_secs(30);
const PREFIXES: [&str; 2] = [RESULTS_PREFIX, LATEST_PREFIX];
/// A box plans many small queries at once.
const PLANNING_HERE_BYTES_MAX: usize = 4 << 20;
const PINS_MAX: u32 = 16;
const WINDOWS_NAMED_MAX: usize = 5;
const ALL_TIME: Range<Window> = Window::EARLIEST..Window { start_unix_s: i64::MAX };
const NO_TIME: Range<Window> = Window::EARLIEST..Window { start_unix_s: i64::MIN + 1 };

pub struct Answer {
    pub columns: Vec<Column>,
    pub notices: Vec<String>,
    pub file: OutputFile,
}

/// How a client follows its query. The first digit of the ID says so, to every later leader too.
#[derive(Clone, Copy)]
pub(crate) enum Following {
    /// On an open connection, for which a box waits.
    Attached,
    /// By the job's ID, when it likes.
    Detached,
}

impl Following {
    fn prefix(self) -> String {
        format!("{QUERY_ID_PREFIX}{}", if matches!(self, Self::Attached) { 'a' } else { 'd' })
    }

    pub fn fits(self, id: &str) -> bool {
        id.starts_with(&self.prefix())
    }
}

/// A query whose windows are chosen.
struct Prepared {
    who: String,
    request: api::Sql,
    study: Study,
    submission: Submission,
    /// Those that do not depend on its pin.
    notices: Vec<String>,
    is_in_doubt: bool,
    is_sample: bool,
}

/// What is known of a statement before its windows are chosen.
struct Study {
    outline: Outline,
    planning_bytes: usize,
    /// As they were defined then.
    tables: Vec<QueryTable>,
    now_unix_ms: i64,
    results: ResultColumns,
    /// By table of results.
    result_window_s: BTreeMap<String, u32>,
}

impl Study {
    fn lengths(&self) -> Lengths {
        let of_readings = self.outline.scans.iter().filter(|it| !self.results.contains_key(&it.table));
        of_readings.map(|it| (it.table.clone(), it.window_s)).collect()
    }

    fn open_window(&self, window_s: u32) -> Window {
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
    /// Boxes that are down, and could have rows of such a time, which the query takes in only because it has no start.
    in_doubt: BTreeSet<NodeId>,
    /// Any others with as many rows would have done.
    is_sample: bool,
    /// For a `LIMIT` alone, the whole windows, which have too few rows.
    short_sample: BTreeSet<Window>,
}

impl Node {
    /// Returns as soon as it has been admitted, and its input is pinned.
    pub async fn start_query(&self, who: &str, request: api::Sql) -> Result<api::StartedQuery> {
        let mut prepared =
            self.prepare(who, self.study(&request.sql, request.format).await?, request, Following::Detached).await?;
        let _turn = self.admit_query(&prepared.submission).await?;
        let job = self.pin_query(&mut prepared).await?;
        let (notices, provisional) = (self.notices(&prepared, &job), job.is_provisional() || prepared.is_in_doubt);
        Ok(api::StartedQuery { job: api::Job { provisional, ..self.view(job) }, notices })
    }

    /// Waits for the output. The query is cancelled if this future is dropped first.
    pub async fn answer(&self, who: &str, request: api::Sql) -> Result<Answer> {
        let study = self.study(&request.sql, request.format).await?;
        let (is_small, only_if_small) = (study.planning_bytes <= PLANNING_HERE_BYTES_MAX, request.only_if_small);
        let mut prepared = self.prepare(who, study, request, Following::Attached).await?;
        if is_small && let Some(answer) = self.answer_if_small(&mut prepared).await? {
            return Ok(answer);
        } else if only_if_small {
            return Err(Error::new(ErrorKind::NotNow, "the query needs a job"));
        }
        let turn = self.admit_query(&prepared.submission).await?;
        let ((mut reply, replied), node, who) = (oneshot::channel(), self.clone(), who.to_owned());
        self.spawn_for_request(async move {
            let pinned = node.pin_query(&mut prepared).await;
            drop(turn);
            let outcome = match pinned {
                Err(error) => Err(error),
                Ok(job) => {
                    let answer = async {
                        let columns = node.pinned_columns(&job, &prepared.study.tables).await?;
                        let answer = node.answer_of(&prepared, &job, node.output_when_done(&job.id).await?);
                        Ok(Answer { columns: columns.unwrap_or(answer.columns), ..answer })
                    };
                    tokio::select! {
                        outcome = answer => outcome,
                        () = reply.closed() => node.cancel(&who, &job.id).await.and(Err(Error::unavailable("cancelled"))),
                    }
                }
            };
            _ = reply.send(outcome);
        });
        replied.await.map_err(|_| Error::unavailable("this box is shutting down"))?
    }

    /// What a query would pin now, if it reads a table.
    pub(crate) async fn input_of(&self, who: &str, request: api::Sql) -> Result<Option<Input>> {
        let study = self.study(&request.sql, request.format).await?;
        if study.outline.tables.is_empty() {
            return Ok(None);
        }
        let asked = Digest::of(&wire::encode(&(&study.outline.scans, &request.from, &request.to, &request.windows)));
        let prepared = self.prepare(who, study, request, Following::Attached).await?;
        let found = self.catalog.pin_digest(prepared.submission.clone().into(), self.deadline()).await?;
        let (found, Study { tables, outline, .. }) =
            (found.map_err(|refusal| self.refusal(&prepared, refusal))?, &prepared.study);
        let definitions =
            Vec::from_iter(tables.iter().filter(|it| outline.tables.contains(&it.name)).map(|it| &it.definition));
        Ok(Some(Input { asked, found: Digest::of(&wire::encode(&(found, definitions))) }))
    }

    /// `None` leaves it to a job.
    async fn answer_if_small(&self, prepared: &mut Prepared) -> Result<Option<Answer>> {
        let mut attempts = 1..PINS_MAX;
        let glance = loop {
            let glance = self.catalog.glance(prepared.submission.clone().into(), self.deadline()).await?;
            let glance = glance.map_err(|refusal| self.refusal(prepared, refusal))?;
            // Only this SQL on these tables has had its trial.
            let was_studied = |it: &QueryTable| prepared.study.tables.iter().any(|own| own.definition == it.definition);
            let Some(glance) = glance.filter(|it| it.input.query.tables.iter().all(was_studied)) else {
                return Ok(None);
            };
            check_latest(
                prepared,
                glance.input.results.values().flat_map(|it| Bundle::all_of(it)).map(|it| it.0).collect(),
            )?;
            if self.choice_holds(prepared, &glance.job).await? {
                break glance;
            } else if attempts.next().is_none() {
                return Ok(None);
            }
        };
        let file =
            self.answer_here(&glance).await.inspect_err(|error| tracing::debug!(%error, "a query is left to a job"));
        Ok(file.ok().map(|file| self.answer_of(prepared, &glance.job, file)))
    }

    fn answer_of(&self, prepared: &Prepared, job: &Job, file: OutputFile) -> Answer {
        let file = OutputFile { is_provisional: job.is_provisional() || prepared.is_in_doubt, ..file };
        Answer { columns: prepared.study.outline.columns.clone(), notices: self.notices(prepared, job), file }
    }

    pub fn may_have_old_boxes(&self) -> bool {
        !self.catalog.rules().has_v2()
    }

    /// The columns that a statement would give.
    pub async fn columns_of(&self, sql: &str) -> Result<Vec<Column>> {
        Ok(self.study(sql, OutputFormat::Parquet).await?.outline.columns)
    }

    /// See [`xorcast_model::engine::Engine::numeric_parameters`].
    pub async fn numeric_parameters(&self, sql: &str) -> Result<BTreeSet<String>> {
        self.try_out(Numbering(self.query_with_results(sql).await?)).await
    }

    /// See [`xorcast_model::engine::Engine::parameter_types`].
    pub async fn parameter_types(&self, sql: &str) -> Result<BTreeMap<String, String>> {
        self.try_out(Typing(self.query_with_results(sql).await?)).await
    }

    async fn query_with_results(&self, sql: &str) -> Result<Query> {
        Ok(self.query_over_all(sql, OutputFormat::Parquet).await?.0)
    }

    /// With the tables of results that it may name, and their columns.
    async fn query_over_all(
        &self,
        sql: &str,
        format: OutputFormat,
    ) -> Result<(Query, ResultColumns, Vec<RankedSchedule>)> {
        let (tables, schedules) = self.catalog.definitions(self.deadline()).await?;
        let mut query = self.query_over(tables, sql, format).await?;
        let results = self.add_tables_of(&schedules, &PREFIXES, &mut query).await?;
        Ok((query, results, schedules))
    }

    /// The job's own columns, if a table may have changed between the study and the pin.
    async fn pinned_columns(&self, job: &Job, studied: &[QueryTable]) -> Result<Option<Vec<Column>>> {
        let read = Vec::from_iter(studied.iter().filter(|it| job.pin.tables.contains_key(&it.name)));
        if read.is_empty() {
            return Ok(None);
        }
        let now = self.catalog.tables(self.deadline()).await?;
        let is_unchanged = |table: &QueryTable| {
            let mut pinned = now.iter().filter(|it| it.name == table.name && it.created_at < job.pin.position);
            job.pin.results.contains_key(&table.name) || pinned.any(|it| it.definition == table.definition)
        };
        if read.into_iter().all(is_unchanged) {
            return Ok(None);
        }
        let query = self.catalog.pinned_input(job.id.clone(), self.deadline()).await??.query;
        Ok(Some(self.try_out(Outlining { query, all_tables: Vec::new() }).await?.0.columns))
    }

    async fn output_when_done(&self, id: &str) -> Result<OutputFile> {
        loop {
            let job = self.job(id, WAIT_STEP).await?;
            if let Some(reason) = job.reason {
                let kind = match self.find_job(id).await?.state {
                    // Asking again would not help.
                    JobState::Failed(failure) if matches!(failure.error, JobError::Query(_)) => ErrorKind::Invalid,
                    _ => ErrorKind::NotNow,
                };
                return Err(Error::new(kind, format!("the query failed: {reason}")));
            } else if job.state == api::JobState::Committed {
                return self.output(id, 0).await;
            }
        }
    }

    async fn study(&self, sql: &str, format: OutputFormat) -> Result<Study> {
        let (mut query, mut results, mut schedules) = self.query_over_all(sql, format).await?;
        schedules.sort_by(|a, b| a.name.cmp(&b.name));
        let of_prefix = |prefix| schedules.iter().map(move |it| (format!("{prefix}{}", it.name), it.schedule.window_s));
        let result_tables = Vec::from_iter(PREFIXES.into_iter().flat_map(of_prefix));
        let stored = query.tables.iter().map(|it| &it.name).filter(|it| !results.contains_key(*it));
        let all_tables = Vec::from_iter(stored.chain(result_tables.iter().map(|(name, _)| name)).cloned());
        let (tables, now_unix_ms) = (query.tables.clone(), query.now_unix_ms);
        // Its SQL chooses its windows, so it cannot ask for them.
        query.window = None;
        let (outline, planning_bytes) = self.try_out(Outlining { query, all_tables }).await?;
        results.retain(|table, _| outline.tables.contains(table));
        Ok(Study {
            outline,
            planning_bytes,
            tables,
            now_unix_ms,
            results,
            result_window_s: result_tables.into_iter().collect(),
        })
    }

    async fn pin_query(&self, prepared: &mut Prepared) -> Result<Job> {
        let id = prepared.submission.id.clone();
        for attempt in 1..=PINS_MAX {
            let job = self.pin_once(prepared).await?;
            let results = job.pin.results.values().flat_map(|it| &it.read).map(|it| it.0).collect();
            let holds = match check_latest(prepared, results) {
                Ok(()) => self.choice_holds(prepared, &job).await,
                Err(error) => Err(error),
            };
            if matches!(holds, Ok(true)) {
                return Ok(job);
            } else if prepared.request.key.is_none() {
                // With a key, another box may have handed the job out. It is given up if nobody asks about it.
                _ = self.cancel(&prepared.who, &job.id).await;
            }
            holds?;
            prepared.submission.id = format!("{id}-{attempt}");
        }
        Err(Error::new(ErrorKind::NotNow, "the range keeps gaining windows: ask again once its loads have ended"))
    }

    /// Chooses the windows again, after the pin. A load that came between the first choice and the pin would count only in
    /// the windows that were known before.
    async fn choice_holds(&self, prepared: &mut Prepared, pinned: &Job) -> Result<bool> {
        if prepared.is_sample {
            return Ok(true);
        }
        self.choose(prepared).await?;
        Ok(prepared.submission.windows.is_subset(&pinned.windows))
    }

    async fn pin_once(&self, prepared: &Prepared) -> Result<Job> {
        match self.catalog.propose(Command::Submit(prepared.submission.clone()), self.deadline()).await {
            // The same request came through another box first, at another time.
            Err(Refused(Refusal::JobIdTaken(_))) => self.find_job(&prepared.submission.id).await,
            Err(Refused(refusal)) => Err(self.refusal(prepared, refusal)),
            applied => applied?.into_job().ok_or_else(|| Error::unavailable("the log did not return the job")),
        }
    }

    fn refusal(&self, prepared: &Prepared, refusal: Refusal) -> Error {
        let Refusal::Incomplete(gaps) = refusal else { return refusal.into() };
        let advice = "to accept that, give --provisional, provisional=true, or SET xorcast.provisional = on";
        let gaps = self.link.grid().with_names(&describe(*gaps, &prepared.study));
        Error::new(ErrorKind::NotNow, format!("the input is not complete: {gaps}; {advice}"))
    }

    fn notices(&self, prepared: &Prepared, job: &Job) -> Vec<String> {
        let gaps = || self.link.grid().with_names(&describe(job.pin.gaps.clone(), &prepared.study));
        let mut notices =
            Vec::from_iter(job.is_provisional().then(|| format!("the answer is provisional: {}", gaps())));
        if job.since_pin.later_rows > 0 && !job.pin.results.is_empty() {
            notices
                .push(format!("the results that it reads lack {} rows that came after them", job.since_pin.later_rows));
        }
        [notices, prepared.notices.clone()].concat()
    }

    async fn prepare(&self, who: &str, study: Study, request: api::Sql, following: Following) -> Result<Prepared> {
        // The job's `now()` must be the one that chose its windows.
        let by = Stamp { who: who.to_owned(), unix_ms: study.now_unix_ms };
        let (s, deadline_ms) = (self.policy.faults_max.into(), DEFAULT_DEADLINE.as_millis() as u64);
        let submission = Submission {
            id: query_id(who, &request, following)?,
            sql: study.outline.sql.clone(),
            results: study.results.clone(),
            tables: study.outline.tables.iter().cloned().collect(),
            format: request.format,
            options: JobOptions { s, deadline_ms, ..JobOptions::default() },
            provisional: request.provisional,
            engine: STAGE_SEMANTICS,
            by,
            ..Submission::default()
        };
        let (who, (notices, is_in_doubt, is_sample)) = (who.to_owned(), Default::default());
        let mut prepared = Prepared { who, request, study, submission, notices, is_in_doubt, is_sample };
        self.choose(&mut prepared).await?;
        Ok(prepared)
    }

    /// What a final answer would be refused for.
    async fn gaps_of(&self, submission: Submission) -> Result<Option<Box<Gaps>>> {
        let submission = Submission { provisional: false, ..submission };
        match self.catalog.pin_digest(submission.into(), self.deadline()).await? {
            Err(Refusal::Incomplete(gaps)) => Ok(Some(gaps)),
            outcome => Ok(outcome.map(|_| None)?),
        }
    }

    async fn choose(&self, prepared: &mut Prepared) -> Result<()> {
        let Choice {
            windows,
            of_results,
            own_starts,
            bounds,
            passed_over,
            unvouched,
            in_doubt,
            is_sample,
            short_sample,
        } = self.choose_windows(&prepared.who, &prepared.request, &prepared.study).await?;
        (prepared.submission.windows, prepared.submission.range) = (windows, of_results);
        prepared.submission.bounds = Some(bounds).filter(|it| it.len() > 1 && self.catalog.rules().has_v2());
        (prepared.is_sample, prepared.is_in_doubt) = (is_sample, !in_doubt.is_empty());
        if !short_sample.is_empty()
            && !prepared.request.provisional
            && self.gaps_of(prepared.submission.clone()).await?.is_some()
        {
            (prepared.submission.windows, prepared.is_sample, prepared.is_in_doubt) = (short_sample, true, false);
            prepared.notices =
                vec!["the query has no bounds, so its rows are of the whole windows; others may have more".into()];
            return Ok(());
        }
        let mut notices = Vec::from_iter(prepared.submission.windows.first().filter(|_| is_sample).map(|first| {
            format!("the query has no bounds, so its rows are of the newest whole windows, from {first} on")
        }));
        // The pin has one range for all tables, and would take it that each asks only for what is kept.
        for (table, range) in own_starts {
            let alone = Submission { tables: [table].into(), range: Some(range), ..prepared.submission.clone() };
            let Some(gaps) = self.gaps_of(alone).await? else { continue };
            if !prepared.request.provisional {
                return Err(self.refusal(prepared, Refusal::Incomplete(gaps)));
            }
            prepared.is_in_doubt = true;
            notices.push(format!("the answer is provisional: {}", self.link.grid().with_names(&gaps.to_string())));
        }
        if !in_doubt.is_empty() {
            notices.push(format!(
                "the answer is provisional: boxes that are down ({}) may have rows from before the first receipt; give the \
                 range a start to leave that time out",
                self.names(&in_doubt).join(", ")
            ));
        }
        notices.extend(unvouched.into_iter().map(|(table, window)| {
            format!("table {table:?} has no receipts for window {window} and earlier, which are taken as they are")
        }));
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
            let open = study.open_window(result_window_s.unwrap_or(scan.window_s));
            if result_window_s.is_some() {
                result_ranges.push((scan.table.clone(), range.start..range.end.min(open)));
                continue;
            }
            if !has_no_start(&range) && bounded.as_ref().is_none_or(|it| it.start < range.start) {
                check_from(&study.lengths(), &scan.table, range.start)?;
            }
            let spilled = self.choose_in(&scan.table, range.clone(), scan.window_s, study, &mut choice).await?;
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
        // A source that is away may have rows from before the table's first receipt.
        if let Some((window, mut away)) = needed.unvouched {
            away.retain(|&it| !self.link.is_up(it));
            if away.is_empty() {
                choice.unvouched.extend(has_start.then(|| (table.to_owned(), window)));
            } else if !has_start && needed.within.last().is_some_and(|&last| last > window) {
                // Nobody asked for that time, and the query is refused unless those boxes have vouched for what followed.
                choice.in_doubt.append(&mut away);
            } else {
                choice.windows.insert(window);
            }
        }
        choice.windows.extend(needed.within);
        Ok(needed.spilling)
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

/// Every source owes a window that is still open, and naming them all would read like so many faults.
fn describe(mut gaps: Gaps, study: &Study) -> String {
    let open = BTreeMap::from_iter(study.outline.scans.iter().map(|it| (&it.table, study.open_window(it.window_s))));
    let unclosed: Vec<_> = gaps.shortfalls.extract_if(.., |it| open.get(&it.table) == Some(&it.window)).collect();
    let Some(window) = unclosed.first().map(|it| it.window) else { return gaps.to_string() };
    unclosed
        .iter()
        .flat_map(|it| &it.sources)
        .filter_map(|(_, it)| it.via)
        .for_each(|node| _ = gaps.missing_boxes.remove(&node));
    let rest = gaps.to_string();
    format!("window {window} is still open{}{rest}", if rest.is_empty() { "" } else { "; " })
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

fn query_id(who: &str, request: &api::Sql, following: Following) -> Result<String> {
    let drawn = request.key.is_none().then(|| generate::<[u8; 16]>(&SystemRandom::new()).map(|it| it.expose()));
    let drawn = drawn.transpose().map_err(|_| Error::unavailable("this box has no source of random numbers"))?;
    Ok(following.prefix() + &hex::encode(Digest::of(&wire::encode(&(who, request, drawn))).0)[1..])
}

//! Queries: jobs that need no ID, choose their own windows, and are forgotten soon after they end.

mod windows;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::sleep;
use xorcast_catalog::Error::Refused;
use xorcast_catalog::{
    Bundle, Gaps, Glance, Job, JobOptions, JobState, QUERY_ID_PREFIX, RankedSchedule, Refusal, Rule, Stamp, Submission,
};
use xorcast_model::engine::{
    Column, FIRST_PREFIX, LATEST_PREFIX, LIVE_PREFIX, Outline, OutputFormat, Query, QueryTable, RESULTS_PREFIX,
    STAGE_SEMANTICS,
};
use xorcast_model::{Digest, JobError, wire};
use xorcast_schedule::ResultColumns;

pub(crate) use self::windows::parse_range;
use crate::jobs::DEFAULT_DEADLINE;
use crate::sifting::{KnownPages, Listings};
use crate::snapshots::Input;
use crate::trial::{Numbering, Outlining, Typing};
use crate::{Error, ErrorKind, Node, OutputFile, Result, api};

const WAIT_STEP: Duration = Duration::from_secs(30);
/// Listings leave out the last, and boxes of an earlier release do not know it.
const PREFIXES: [&str; 3] = [RESULTS_PREFIX, LATEST_PREFIX, FIRST_PREFIX];
/// A box plans many small queries at once.
const PLANNING_HERE_BYTES_MAX: usize = 4 << 20;
const PINS_MAX: u32 = 16;
/// A sifted query waits so long for a schedule's result, and then becomes a job.
const PRESSED_LOOKS_MAX: u32 = 15;
const PRESSED_PAUSE: Duration = Duration::from_secs(1);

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
    /// See [`Submission::doubts`], which has them from cluster version 4 on.
    doubts: Vec<String>,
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
    /// It reads live results.
    is_live: bool,
}

impl Node {
    /// Returns as soon as it has been admitted, and its input is pinned.
    pub async fn start_query(&self, who: &str, request: api::Sql) -> Result<api::StartedQuery> {
        let mut prepared =
            self.prepare(who, self.study(&request.sql, request.format).await?, request, Following::Detached).await?;
        let _turn = self.admit_query(&prepared.submission).await?;
        let job = self.pin_query(&mut prepared).await?;
        let (notices, provisional) =
            (self.notices(&prepared, &job), job.is_provisional() || !prepared.doubts.is_empty());
        Ok(api::StartedQuery { job: api::Job { provisional, ..self.view(job) }, notices })
    }

    /// Waits for the output. The query is cancelled if this future is dropped first.
    pub async fn answer(&self, who: &str, request: api::Sql) -> Result<Answer> {
        let study = self.study(&request.sql, request.format).await?;
        let (is_small, only_if_small) = (study.planning_bytes <= PLANNING_HERE_BYTES_MAX, request.only_if_small);
        if study.is_live && is_small {
            let Study { outline, tables, now_unix_ms, .. } = study;
            let query = Query { tables, now_unix_ms, format: request.format, ..Query::default() };
            return self.answer_live(&request, outline, query).await;
        }
        let mut prepared = self.prepare(who, study, request, Following::Attached).await?;
        if is_small && let Some(answer) = Box::pin(self.answer_if_small(&mut prepared)).await? {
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
                        let file = node.output_when_done(&job.id).await?;
                        // It may have met conflicts.
                        let ended = if file.is_provisional { Some(node.find_job(&job.id).await?) } else { None };
                        let answer = node.answer_of(&prepared, ended.as_ref().unwrap_or(&job), file)?;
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
        let look = || self.catalog.glance(prepared.submission.clone().into(), self.deadline());
        if let Some(glance) = self.glance_by(prepared, look).await? {
            return Ok(self.answer_by(prepared, glance, &Listings::new()).await?.ok());
        }
        let sifted =
            &prepared.study.outline.sifted_tables - &BTreeSet::from_iter(prepared.study.results.keys().cloned());
        // A leader of an earlier release does not know the question.
        if sifted.is_empty() || self.may_have_old_boxes() {
            return Ok(None);
        }
        for _ in 0..PRESSED_LOOKS_MAX {
            let turn = self.query_room.sifted_queries.acquire().await;
            let known = KnownPages::of(self, &sifted, &prepared.submission.windows);
            let look = || {
                let submission = prepared.submission.clone().into();
                self.catalog.glance_to_sift(submission, sifted.clone(), known.digests(), self.deadline())
            };
            let Some(mut glance) = self.glance_by(prepared, look).await? else { break };
            if !glance.is_pressed {
                let Some(listings) = known.complete(self, &mut glance) else { break };
                return Ok(self.answer_by(prepared, glance, &listings).await?.ok());
            } else if prepared.request.only_if_small {
                break;
            }
            // All dashboards would become jobs at each close, and those would take a minute to drain.
            drop(turn);
            sleep(PRESSED_PAUSE).await;
        }
        Ok(None)
    }

    async fn glance_by<F>(&self, prepared: &Prepared, look: impl Fn() -> F) -> Result<Option<Glance>>
    where
        F: Future<Output = xorcast_catalog::Result<std::result::Result<Option<Glance>, Refusal>>>,
    {
        let look = || async { Ok(look().await??) };
        let glance = match xorcast_spool::with_roll_called(&self.link, &self.catalog, self.deadline(), look).await {
            Err(Refused(refusal)) => return Err(self.refusal(prepared, refusal)),
            glance => glance?,
        };
        // Only this SQL on these tables has had its trial.
        let was_studied = |it: &QueryTable| prepared.study.tables.iter().any(|own| own.definition == it.definition);
        Ok(glance.filter(|it| it.input.query.tables.iter().all(was_studied)))
    }

    /// After the inner error, a job may still answer.
    async fn answer_by(
        &self,
        prepared: &mut Prepared,
        mut glance: Glance,
        listings: &Listings,
    ) -> Result<Result<Answer>> {
        let results = glance.input.results.values().flat_map(|it| Bundle::all_of(it)).map(|it| it.0).collect();
        if !self.choice_holds(prepared, &glance.job, results).await? {
            return Ok(Err(Error::unavailable("the range has gained windows")));
        }
        match Box::pin(self.answer_here(&mut glance, listings)).await {
            Ok(file) => self.answer_of(prepared, &glance.job, file).map(Ok),
            Err(error) => {
                tracing::debug!(%error, "a query is left to a job");
                Ok(Err(error))
            }
        }
    }

    fn answer_of(&self, prepared: &Prepared, job: &Job, file: OutputFile) -> Result<Answer> {
        if !(Gaps { doubts: None, ..job.pin.gaps.clone() }).is_empty() && !prepared.submission.provisional {
            return Err(self.refusal(prepared, Refusal::Incomplete(Box::new(job.pin.gaps.clone()))));
        }
        let file = OutputFile { is_provisional: job.is_provisional() || !prepared.doubts.is_empty(), ..file };
        Ok(Answer { columns: prepared.study.outline.columns.clone(), notices: self.notices(prepared, job), file })
    }

    pub fn may_have_old_boxes(&self) -> bool {
        !self.catalog.rules().has(Rule::StatedRanges)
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
        if let Some((query, results)) = self.query_of_live(sql, format).await? {
            return Ok((query, results, Vec::new()));
        }
        let (tables, schedules) = self.catalog.definitions(self.deadline()).await?;
        let mut query = self.query_over(tables, sql, format).await?;
        let prefixes = &PREFIXES[..if self.catalog.rules().has(xorcast_catalog::Rule::FirstResults) { 3 } else { 2 }];
        let results = self.add_tables_of(&schedules, prefixes, &mut query).await?;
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
        let listed = result_tables.iter().map(|(name, _)| name).filter(|it| !it.starts_with(FIRST_PREFIX));
        let all_tables = Vec::from_iter(stored.chain(listed).cloned());
        let (tables, now_unix_ms) = (query.tables.clone(), query.now_unix_ms);
        // Its SQL chooses its windows, so it cannot ask for them.
        query.window = None;
        let (outline, planning_bytes) = self.try_out(Outlining { query, all_tables }).await?;
        let is_live = results.keys().any(|it| it.starts_with(LIVE_PREFIX));
        results.retain(|table, _| outline.tables.contains(table));
        Ok(Study {
            is_live,
            outline,
            planning_bytes,
            tables,
            now_unix_ms,
            results,
            result_window_s: result_tables.into_iter().collect(),
        })
    }

    async fn pin_query(&self, prepared: &mut Prepared) -> Result<Job> {
        for _ in 0..PINS_MAX {
            let job = self.pin_once(prepared).await?;
            let results = job.pin.results.values().flat_map(|it| &it.read).map(|it| it.0).collect();
            let holds = self.choice_holds(prepared, &job, results).await;
            if matches!(holds, Ok(true)) {
                return Ok(job);
            } else if prepared.request.key.is_none() {
                // With a key, another box may have handed the job out. It is given up if nobody asks about it.
                _ = self.cancel(&prepared.who, &job.id).await;
            }
            holds?;
            prepared.submission.id = id_after(&job.id);
        }
        Err(Error::new(ErrorKind::NotNow, "the range keeps gaining windows: ask again once its loads have ended"))
    }

    async fn pin_once(&self, prepared: &Prepared) -> Result<Job> {
        match self.propose_job(&prepared.submission).await {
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
        let mut gaps = job.pin.gaps.clone();
        let doubts = gaps.doubts.take().unwrap_or_else(|| prepared.doubts.clone());
        let gaps = (!gaps.is_empty()).then(|| self.link.grid().with_names(&describe(gaps, &prepared.study)));
        let mut notices =
            Vec::from_iter(gaps.into_iter().chain(doubts).map(|it| format!("the answer is provisional: {it}")));
        notices.extend(match job.since_pin.known_later_rows() {
            rows if rows == Some(0) || job.pin.results.is_empty() => None,
            Some(rows) => Some(format!("the results that it reads lack {rows} rows that came after them")),
            None => Some("the results that it reads may lack rows that came after them".into()),
        });
        notices.extend(job.pin.written_off.map(|it| format!("window {it} lacks rows that were written off")));
        let given_up = self.view_given_up(&job.pin.given_up, &job.pin.given_up_without_box);
        notices.extend((!given_up.is_empty()).then(|| format!("{} {}", api::GIVEN_UP_NOTICE, given_up.join(", "))));
        [notices, prepared.notices.clone()].concat()
    }

    async fn prepare(&self, who: &str, study: Study, request: api::Sql, following: Following) -> Result<Prepared> {
        if study.is_live {
            return Err(Error::invalid(api::NO_LIVE_JOB));
        }
        // The job's `now()` must be the one that chose its windows.
        let by = Stamp { who: who.to_owned(), unix_ms: study.now_unix_ms };
        let (s, deadline_ms) = (self.policy.faults_max.into(), DEFAULT_DEADLINE.as_millis() as u64);
        let submission = Submission {
            id: self.query_ids.next(who, &request, following),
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
        let (who, (notices, doubts, is_sample)) = (who.to_owned(), Default::default());
        let mut prepared = Prepared { who, request, study, submission, notices, doubts, is_sample };
        self.choose(&mut prepared).await?;
        Ok(prepared)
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

/// For another pin of the same query. It keeps the form by which the log knows a query.
fn id_after(id: &str) -> String {
    id[..=QUERY_ID_PREFIX.len()].to_owned() + &hex::encode(Digest::of(id.as_bytes()).0)[1..]
}

pub(crate) struct Ids {
    secret: [u8; 32],
    drawn: AtomicU64,
}

impl Ids {
    pub fn new(secret: [u8; 32]) -> Self {
        Self { secret, drawn: AtomicU64::new(0) }
    }

    /// Only requests with a key get the same one again.
    fn next(&self, who: &str, request: &api::Sql, following: Following) -> String {
        let drawn = request.key.is_none().then(|| (self.secret, self.drawn.fetch_add(1, Ordering::Relaxed)));
        following.prefix() + &hex::encode(Digest::of(&wire::encode(&(who, request, drawn))).0)[1..]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_query_that_is_pinned_again_is_still_a_query() {
        let first = Following::Detached.prefix() + &"0".repeat(31);
        let second = id_after(&first);
        assert!(second != first && xorcast_catalog::is_query_id(&second) && Following::Detached.fits(&second));
    }
}

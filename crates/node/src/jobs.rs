//! Submitting jobs and asking after them, through any box.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use xorcast_catalog::{Applied, Command, Job, JobFilter, JobOptions, JobState, Position, Refusal, Submission};
use xorcast_model::engine::{OutputFormat, Plan, Query, QueryTable, STAGE_SEMANTICS};
use xorcast_model::{JobError, JobStats, Window};
use xorcast_schedule::ResultColumns;

use crate::queries::parse_range;
use crate::trial::Planned;
use crate::{Error, ErrorKind, Node, Result, api, runner};

/// A third of a slot, which leaves time to mend something and submit again.
pub(crate) const DEFAULT_DEADLINE: Duration = Duration::from_secs(300);

pub(crate) fn parse_windows(windows: &[String]) -> Result<BTreeSet<Window>> {
    windows.iter().map(|window| window.parse().map_err(Error::invalid)).collect()
}

impl Node {
    /// Pins the job's input and returns at once. A refusal leaves the ID unused.
    pub async fn submit(&self, who: &str, request: api::Submit) -> Result<api::Job> {
        let api::Submit { job_id: id, sql, format, shuffle, provisional, .. } = request;
        if id.starts_with(xorcast_catalog::QUERY_ID_PREFIX) {
            return Err(Error::invalid(format!("{id:?} starts like the IDs of queries, whose outputs are not kept")));
        }
        if request.from.is_some() != request.to.is_some() {
            return Err(Error::invalid("a job needs both from and to, or neither"));
        }
        let (windows, asked_range) = (parse_windows(&request.windows)?, parse_range(&request.from, &request.to)?);
        let deadline = request.deadline_s.map_or(Ok(DEFAULT_DEADLINE), Duration::try_from_secs_f64);
        let deadline_ms = deadline.map_err(|_| Error::invalid("a deadline cannot be negative"))?.as_millis();
        let known = self.catalog.job(id.clone(), self.deadline()).await?;
        // A scheduled job can be asked for by its window alone.
        let range = asked_range.or_else(|| known.as_ref().filter(|job| job.schedule.is_some())?.pin.range.clone());
        if known
            .as_ref()
            .is_some_and(|job| (&job.sql, &job.windows, &job.pin.range, job.format) != (&sql, &windows, &range, format))
        {
            return Err(Refusal::JobIdTaken(id).into());
        }
        let (s, limit) = (request.s.unwrap_or(self.policy.faults_max.into()), self.policy.faults_max);
        if s > limit.into() && known.as_ref().is_none_or(|job| job.output().is_none()) {
            return Err(Error::invalid(format!("s = {s} is more than this cluster's limit of {limit}")));
        }
        let (tables, results) = match known {
            Some(job) if job.output().is_some() && (provisional || !job.is_provisional()) => return Ok(self.view(job)),
            Some(job) => (job.pin.tables.into_keys().collect(), ResultColumns::new()),
            None => {
                if !request.new_id {
                    self.check_is_first_run(&id, &windows, range.as_ref()).await?;
                }
                let (plan, results) = self.plan_sql(&sql, format).await?;
                self.check_lengths(&plan.tables, &windows, range.as_ref()).await?;
                (plan.tables.into_iter().collect(), results)
            }
        };
        let options = JobOptions { s, shuffle, deadline_ms: deadline_ms.min(u32::MAX.into()) as u64 };
        let by = self.stamp(who);
        let submission = Submission {
            id,
            sql,
            windows,
            range,
            tables,
            results,
            format,
            options,
            provisional,
            engine: STAGE_SEMANTICS,
            by,
            ..Default::default()
        };
        self.view_applied(self.propose_job(&submission).await.map_err(|error| self.with_names_if_refused(error))?)
    }

    pub(crate) async fn propose_job(&self, submission: &Submission) -> xorcast_catalog::Result<Applied> {
        let propose = || self.catalog.propose(Command::Submit(submission.clone()), self.deadline());
        xorcast_spool::with_roll_called(&self.link, &self.catalog, self.deadline(), propose).await
    }

    /// The job once it has ended, or as it is after `wait`.
    pub async fn job(&self, id: &str, wait: Duration) -> Result<api::Job> {
        if !wait.is_zero()
            && let Ok(job) = self.catalog.wait_for_job(id.to_owned(), Instant::now() + wait).await
        {
            return Ok(self.view(job));
        }
        let job = self.find_job(id).await?;
        let phase = if job.is_running() { runner::phase_of(self, &job).await } else { None };
        Ok(api::Job { phase, ..self.view(job) })
    }

    /// Newest first.
    pub async fn jobs(&self, before: Option<Position>, limit: usize) -> Result<Vec<api::Job>> {
        let jobs = self.catalog.jobs(JobFilter::default(), before, limit, self.deadline()).await?;
        Ok(jobs.into_iter().map(|job| self.view(job)).collect())
    }

    /// A job that has already ended stays as it is.
    pub async fn cancel(&self, who: &str, id: &str) -> Result<api::Job> {
        self.view_applied(
            self.propose_unless_overtaken(Command::Cancel { job: id.to_owned(), by: self.stamp(who) }).await?,
        )
    }

    pub(crate) async fn find_job(&self, id: &str) -> Result<Job> {
        let job = self.catalog.job(id.to_owned(), self.deadline()).await?;
        job.ok_or_else(|| Refusal::NoJob(id.to_owned()).into())
    }

    /// A query over all tables, whose sizes are left at zero. The last quarter hour stands in for its window.
    pub(crate) async fn query(&self, sql: &str, format: OutputFormat) -> Result<Query> {
        self.query_over(self.catalog.tables(self.deadline()).await?, sql, format).await
    }

    pub(crate) async fn query_over(
        &self,
        tables: Vec<xorcast_catalog::Table>,
        sql: &str,
        format: OutputFormat,
    ) -> Result<Query> {
        let tables =
            tables.into_iter().map(|table| QueryTable { name: table.name, definition: table.definition, bytes: 0 });
        let now_unix_ms = self.settled_unix_ms().await;
        let xorcast_model::Moment { closed, open, .. } = xorcast_model::Moment::new(now_unix_ms, 900);
        let window = Some(xorcast_model::OwnWindow::Between(closed..open));
        Ok(Query { sql: sql.to_owned(), tables: tables.collect(), now_unix_ms, window, format })
    }

    /// Also returns the columns of the tables of results that it reads.
    pub(crate) async fn plan_sql(&self, sql: &str, format: OutputFormat) -> Result<(Planned, ResultColumns)> {
        let mut query = self.query(sql, format).await?;
        let mut results = self.add_result_tables(&mut query).await?;
        let plan = self.try_plan(query).await?;
        results.retain(|table, _| plan.tables.contains(table));
        Ok((plan, results))
    }

    /// A job's sizes and time are known only once it is pinned, and an older release may have left it in the log. A
    /// schedule was tried when it was set, and its jobs must not wait for anybody's trial.
    pub(crate) async fn try_job(&self, job: &Job, query: &Query) -> std::result::Result<(), JobError> {
        if job.schedule.is_some() || self.sandbox.is_none() {
            return Ok(());
        }
        self.try_plan(query.clone()).await.map(drop).map_err(|error| match error.kind {
            ErrorKind::Unavailable => JobError::Unavailable { reason: error.message, nodes: vec![self.link.id()] },
            _ => JobError::Query(error.message),
        })
    }

    /// Only for SQL that has had its trial.
    pub(crate) async fn plan(&self, query: Query) -> Result<Arc<dyn Plan>> {
        let engine = self.engine.clone();
        Ok(self.cpu.planning(move || engine.plan(&query)).await?)
    }

    fn view_applied(&self, applied: Applied) -> Result<api::Job> {
        applied.into_job().map(|job| self.view(job)).ok_or_else(|| Error::unavailable("the log did not return the job"))
    }

    pub(crate) fn view(&self, job: Job) -> api::Job {
        let (output_bytes, keepers) = (job.output_bytes(), job.stored_objects().flat_map(|it| &it.placement.keepers));
        let output_copies = self.names(&keepers.map(|keeper| keeper.node).collect::<BTreeSet<_>>());
        let (provisional, conflicting_rows) =
            (job.is_provisional(), job.committed().map_or(0, |it| it.conflicting_rows));
        let output_expired = job.committed().and_then(|it| it.moved.as_ref()).is_some_and(|it| it.place.is_none());
        let none = JobStats::default();
        let (state, reason, ended_unix_ms, stats) = match job.state {
            JobState::Running(_) => (api::JobState::Running, None, None, none),
            JobState::Committed(it) => (api::JobState::Committed, None, Some(it.unix_ms), it.stats),
            JobState::Failed(it) => (api::JobState::Failed, Some(self.describe(&it.error)), Some(it.unix_ms), none),
            JobState::Cancelled(it) => {
                (api::JobState::Cancelled, Some(format!("cancelled by {}", it.by.who)), Some(it.by.unix_ms), none)
            }
        };
        let timeline = stats.timeline.into_iter().map(|event| api::Event {
            at_s: event.at_s,
            boxes: self.names(&event.nodes),
            kind: event.kind,
            detail: event.detail,
        });
        let missing_sources = self.view_shortfalls(&job.pin.gaps);
        let refused_files = job.pin.gaps.refused_files.into_iter().map(|file| api::RefusedFile {
            node: self.link.grid().name(file.node),
            window: file.window.to_string(),
            name: file.name,
            reason: file.reason,
        });
        let left_out_files = job.pin.gaps.left_out_files.iter().flat_map(|(table, files)| {
            files.iter().map(|file| api::LeftOutFile {
                table: table.clone(),
                window: file.window.to_string(),
                node: self.link.grid().name(file.node),
                name: xorcast_catalog::Label::bare(&file.name),
            })
        });
        api::Job {
            job_id: job.id,
            state,
            phase: None,
            reason,
            sql: job.sql,
            windows: job.windows.iter().map(Window::to_string).collect(),
            format: job.format,
            s: job.options.s,
            shuffle: job.options.shuffle,
            attempt: job.attempt,
            submitted_by: job.submitted.who,
            submitted_unix_ms: job.submitted.unix_ms,
            ended_unix_ms,
            input: job.pin.tables.into_iter().map(|(table, totals)| (table, totals.into())).collect(),
            provisional,
            missing_boxes: self.names(&job.pin.gaps.missing_boxes),
            given_up_boxes: self.view_given_up(&job.pin.given_up, &job.pin.given_up_without_box),
            refused_files: refused_files.collect(),
            left_out_segments: job.pin.gaps.left_out.iter().map(|segment| segment.0).collect(),
            left_out_files: left_out_files.collect(),
            missing_sources,
            tables_without_sources: job.pin.gaps.sourceless.into_iter().collect(),
            expired_windows: job.pin.gaps.expired.iter().map(Window::to_string).collect(),
            unconfirmed_tables: job.pin.gaps.doubted_tables.into_iter().flatten().collect(),
            doubts: job.pin.gaps.doubts.iter().flatten().map(|it| self.link.grid().with_names(it)).collect(),
            input_from: job.pin.range.as_ref().map(|range| range.start.to_string()),
            input_to: job.pin.range.as_ref().map(|range| range.end.to_string()),
            incomplete_results: job.pin.gaps.results.into_iter().map(Into::into).collect(),
            later_rows: job.since_pin.known_later_rows(),
            withdrawn_input: job.since_pin.has_withdrawn_input,
            revised_input: job.since_pin.has_revised_input,
            outdated: job.since_pin.is_outdated,
            set_aside_rows: job.pin.once_expired.is_none().then_some(job.pin.set_aside_rows),
            conflicting_rows,
            schedule: job.schedule,
            output_bytes,
            output_copies,
            output_expired,
            seconds: stats.seconds,
            bytes: stats.bytes,
            counts: stats.counts,
            timeline: timeline.collect(),
            position: job.pin.position,
        }
    }

    fn describe(&self, error: &JobError) -> String {
        match error {
            JobError::Unavailable { reason, nodes } if !nodes.is_empty() => {
                format!("{reason} (boxes: {})", self.names(nodes).join(", "))
            }
            error => error.to_string(),
        }
    }
}

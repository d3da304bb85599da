//! Follows a job to its end, whatever happens to the boxes that are asked.

use std::time::Duration;

use anyhow::{Context, Result};
use reqwest::Method;
use tokio::time::{Instant, sleep};
use xorcast_node::api::{Job, JobState, ResultQuery, ScheduleResult, Submit};
use xorcast_node::{Error, ErrorKind, describe_conflicts};

use super::{Client, Turns, json};

/// Several hedges fall inside one wait, so several boxes are always watching the job.
const WAIT_MS: &str = "1000";
/// Long enough to sit out a restart of the whole cluster.
const WAITING_PATIENCE: Duration = Duration::from_secs(120);
/// Several hedges fall inside one wait, so several boxes are always watching for the result.
const ONE_WAIT_MAX: Duration = Duration::from_secs(1);

impl Client {
    /// Returns the job once it has committed. Only then do its conflicts show.
    pub async fn run_job(&self, request: &Submit) -> Result<Job> {
        let job = self.wait(self.post("/v1/jobs", request).await?).await?;
        if job.provisional && !request.provisional {
            let message = format!(
                "job {:?} is provisional: {}. Then submit it under a new ID. To accept it as it is, give --provisional",
                job.job_id,
                describe_conflicts(job.conflicting_rows)
            );
            return Err(Error::new(ErrorKind::NotNow, message).into());
        }
        Ok(job)
    }

    pub async fn wait(&self, mut job: Job) -> Result<Job> {
        while job.state == JobState::Running {
            let query = [("id", job.job_id.as_str()), ("wait_ms", WAIT_MS)];
            let ask = async |node: &_| json(self.request(node, Method::GET, "/v1/job").query(&query)).await;
            let answer = self.any_box(WAITING_PATIENCE, ask).await;
            job = answer.context("lost sight of the job, which may still commit")?;
        }
        match &job.reason {
            Some(reason) => Err(Error::new(ErrorKind::NotNow, format!("job {:?} failed: {reason}", job.job_id)).into()),
            None => Ok(job),
        }
    }

    pub async fn await_result(&self, mut query: ResultQuery, wait: Duration) -> Result<Job> {
        let began = Instant::now();
        loop {
            query.wait_ms = wait.saturating_sub(began.elapsed()).min(ONE_WAIT_MAX).as_millis() as u64;
            match self.get::<ScheduleResult>("/v1/result", &query).await {
                Err(error) if error.kind == ErrorKind::NotNow && began.elapsed() < wait => {}
                Err(error) if error.kind == ErrorKind::Unavailable && began.elapsed() < wait => {
                    sleep(ONE_WAIT_MAX / 10).await
                }
                outcome => return Ok(outcome?.job),
            }
        }
    }

    pub async fn cancel(&self, id: &str) -> Result<Job, Error> {
        let turns = Turns::default();
        let ask = async |node: &_| {
            turns.in_order(|| self.request(node, Method::POST, "/v1/job/cancel").query(&[("id", id)])).await
        };
        self.change(ask).await
    }
}

//! Follows a job to its end and fetches its output, whatever happens to the boxes that are asked.

use std::io::Write;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use reqwest::Method;
use serde::Serialize;
use tokio::time::{Instant, sleep, timeout};
use xorcast_model::{Digest, wire};
use xorcast_node::api::{Job, JobState, Missing, ResultQuery, ScheduleResult, Status, Submit};
use xorcast_node::describe_conflicts;
use xorcast_node::{Error, ErrorKind};

use super::{Client, PATIENCE, json, send};
use crate::files::WholeFile;

/// Several hedges fall inside one wait, so several boxes are always watching the job.
const WAIT_MS: &str = "1000";
/// Long enough to sit out a restart of the whole cluster.
const WAITING_PATIENCE: Duration = Duration::from_secs(120);
/// A download that stalls for this long goes on through another box.
const STALL_MAX: Duration = Duration::from_secs(3);
/// For a shorter output it is not worth asking which box to read it through.
const SHARED_OUTPUT_BYTES_MIN: u64 = 64 << 10;
/// Several hedges fall inside one wait, so several boxes are always watching for the result.
const ONE_WAIT_MAX: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub output_sha256: String,
    #[serde(flatten)]
    pub job: Job,
    /// Of a provisional result.
    #[serde(flatten)]
    pub missing: Option<Missing>,
}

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
        let ask = async |node: &_| json(self.request(node, Method::POST, "/v1/job/cancel").query(&[("id", id)])).await;
        self.any_box(PATIENCE, ask).await
    }

    /// All who read a job's output through one segment turn to the same box there, which then fetches it once.
    async fn join_other_readers(&self, id: &str) -> Result<(), Error> {
        let status: Status = self.get("/v1/status", &()).await?;
        let segment = status.boxes.iter().find(|it| it.name == status.name).map(|it| it.segment);
        let near = status.boxes.iter().filter(|it| it.is_up && Some(it.segment) == segment);
        near.min_by_key(|it| Digest::of(&wire::encode(&(id, &it.name)))).inspect(|it| self.prefer(&it.name));
        Ok(())
    }

    /// Writes a committed job's output to `path`, whole or not at all.
    pub async fn fetch(&self, job: Job, path: &Path) -> Result<Report> {
        let length = job.output_bytes.context("the job has not committed")?;
        let missing =
            if job.provisional { Some(self.get("/v1/job/missing", &[("id", &job.job_id)]).await?) } else { None };
        if length >= SHARED_OUTPUT_BYTES_MIN {
            self.join_other_readers(&job.job_id).await?;
        }
        let mut file = WholeFile::create(path)?;
        let mut sha256 = ring::digest::Context::new(&ring::digest::SHA256);
        let mut offset = 0;
        while offset < length {
            let query = [
                ("id", job.job_id.clone()),
                ("offset", offset.to_string()),
                ("provisional", job.provisional.to_string()),
            ];
            let ask = async |node: &_| {
                let mut response = send(self.request(node, Method::GET, "/v1/job/output").query(&query)).await?;
                Ok((response.chunk().await?, response))
            };
            let (Some(mut piece), mut response) = self.any_box(PATIENCE, ask).await? else { break };
            loop {
                file.draft.write_all(&piece).with_context(|| format!("cannot write {}", path.display()))?;
                sha256.update(&piece);
                offset += piece.len() as u64;
                let Ok(Ok(Some(next))) = timeout(STALL_MAX, response.chunk()).await else { break };
                piece = next;
            }
        }
        if offset != length {
            bail!("the output of job {:?} has {length} bytes, but {offset} arrived", job.job_id);
        }
        file.finish()?;
        Ok(Report { output_sha256: hex::encode(sha256.finish()), job, missing })
    }
}

//! Schedules and queries beside the one that is timed, over the same window.

use std::path::Path;

use anyhow::{Result, ensure};
use xorcast_model::{Shuffle, Window};
use xorcast_node::api::{Job, RemoveSchedule, Schedule, SetSchedule, Submit};
use xorcast_workload::further_sql;

use super::collectors::WINDOW;
use super::events::RETRY_DELAY;
use crate::bench::Args;
use crate::bench::clock::Close;
use crate::client::Client;

const RESULT_WAIT_MS: &str = "4000";
const RESULTS_WAIT_MAX_S: f64 = 900.0;

/// The right answers' digests, by query. Every window has the same rows.
pub type Answers = Vec<String>;

/// No window is to read the rows of another.
pub async fn set_schedule(client: &Client, name: String, sql: String, from: Window) -> Result<Schedule> {
    let request = SetSchedule { name, sql, from: Some(from.to_string()), lookback_s: Some(0), ..Default::default() };
    Ok(client.post("/v1/schedules", &request).await?)
}

pub struct Further<'a> {
    pub args: &'a Args,
    pub table: &'a str,
    pub client: &'a Client,
}

impl Further<'_> {
    fn numbers(&self) -> std::ops::Range<usize> {
        0..usize::from(self.args.further_schedules) + usize::from(self.args.further_queries)
    }

    fn schedules(&self) -> std::ops::Range<usize> {
        0..self.args.further_schedules.into()
    }

    fn name(&self, number: usize) -> String {
        format!("{}_further_{number}", self.table)
    }

    fn sql(&self, number: usize) -> String {
        further_sql(self.args.further_kind.query(number)).replace("FROM readings", &format!("FROM {}", self.table))
    }

    fn submission(&self, job_id: String, number: usize) -> Submit {
        Submit { job_id, sql: self.sql(number), windows: vec![WINDOW.to_string()], ..Submit::default() }
    }

    pub async fn set_schedules(&self) -> Result<()> {
        for number in self.schedules() {
            set_schedule(self.client, self.name(number), self.sql(number), WINDOW).await?;
        }
        Ok(())
    }

    /// Waits for each schedule's final result, then runs the queries. Every machine may, as a job's ID runs once.
    pub async fn results(&self, close: Close) -> Result<Vec<Job>> {
        let mut jobs = Vec::new();
        for name in self.schedules().map(|number| self.name(number)) {
            let query = [("schedule", &*name), ("provisional", "false"), ("wait_ms", RESULT_WAIT_MS)];
            jobs.push(loop {
                match self.client.get::<Job>("/v1/result", &query).await {
                    Err(_) if close.now_s() < RESULTS_WAIT_MAX_S => tokio::time::sleep(RETRY_DELAY).await,
                    result => break result?,
                }
            });
        }
        for number in self.numbers().skip(jobs.len()) {
            jobs.push(self.client.run_job(&self.submission(self.name(number), number)).await?);
        }
        Ok(jobs)
    }

    pub async fn remove_schedules(&self) -> Result<()> {
        for name in self.schedules().map(|number| self.name(number)) {
            self.client.post::<()>("/v1/schedule/remove", &RemoveSchedule { name }).await?;
        }
        Ok(())
    }

    /// Against jobs that do all their work themselves, with the plain shuffle. No schedule may be left.
    pub async fn check(&self, jobs: &[Job], answers: &mut Answers, output: &Path) -> Result<()> {
        for (number, job) in jobs.iter().enumerate() {
            let sha256 = self.client.fetch(job.clone(), output).await?.output_sha256;
            if answers.len() == number {
                let request = self.submission(format!("check {}", self.name(number)), number);
                let check = self.client.run_job(&Submit { shuffle: Shuffle::Plain, ..request }).await?;
                ensure!(!check.bytes.contains_key("reused"), "{} has built on the work that it checks", check.job_id);
                answers.push(self.client.fetch(check, output).await?.output_sha256);
            }
            let (id, expected) = (&job.job_id, &answers[number]);
            ensure!(sha256 == *expected, "WRONG ANSWER from {id}: SHA-256 {sha256}, not {expected}");
        }
        Ok(())
    }
}

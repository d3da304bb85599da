//! Checks every result of a window, once the clock has stopped.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Result, ensure};
use xorcast_model::Shuffle;
use xorcast_node::api::{Job, JobInput, JobState, Submit, WindowTotals, Withdraw};

use super::collectors::{Collector, WINDOW};
use crate::client::Client;
use crate::exit::bad_input;
use crate::files::{name_of, sha256_of};
use crate::task::{REFERENCE_MEMORY_MIB, Task};

/// Each with its box.
type Files = BTreeSet<(String, String)>;

pub struct Checker<'a> {
    pub task: &'a Task,
    pub expected_sha256: &'a str,
    pub output: &'a Path,
    /// `None` if other machines have some of the input.
    pub collectors: Option<&'a [Collector]>,
    pub client: &'a Client,
}

impl Checker<'_> {
    /// The schedule must be gone, because this may take files out of its table.
    pub async fn check(&self, table: &str, jobs: &[Job]) -> Result<()> {
        let windows: Vec<WindowTotals> = self.client.get("/v1/windows", &[("table", table)]).await?;
        if windows.iter().any(|it| it.window != WINDOW.to_string() && it.input.rows > 0) {
            return Err(bad_input(
                "the input has rows from the future or from before 1970, which miss the timed window",
            ));
        }
        let mut listed = Files::new();
        for job in jobs.iter().rev().filter(|job| job.state == JobState::Committed) {
            let sha256 = self.client.fetch(job.clone(), self.output).await?.output_sha256;
            let input: JobInput = self.client.get("/v1/job/input", &[("id", &job.job_id)]).await?;
            let pinned: Files = input.tables.into_iter().flat_map(|it| it.files).map(|it| (it.node, it.name)).collect();
            let expected = match (job.provisional, self.collectors) {
                (false, _) => self.expected_sha256.to_owned(),
                (true, Some(collectors)) => self.reference(collectors, &pinned).await?,
                (true, None) => self.run_without(table, job, &listed - &pinned).await?,
            };
            let id = &job.job_id;
            ensure!(sha256.eq_ignore_ascii_case(&expected), "WRONG ANSWER from {id}: SHA-256 {sha256}, not {expected}");
            listed = pinned;
        }
        Ok(())
    }

    /// On the pinned files, as they were handed over.
    async fn reference(&self, collectors: &[Collector], pinned: &Files) -> Result<String> {
        let pinned: BTreeSet<_> =
            pinned.iter().filter_map(|(node, label)| Some((node, label.rsplit_once('~')?.0))).collect();
        let files = collectors.iter().flat_map(|it| {
            it.files.iter().filter(|file| pinned.contains(&(&it.node, name_of(&file.path).as_str()))).cloned()
        });
        let mut tables = self.task.tables.clone();
        tables[0].1 = files.collect();
        Task { tables, sql: self.task.sql.clone(), window: None, ..*self.task }
            .reference(self.output, REFERENCE_MEMORY_MIB)
            .await?;
        sha256_of(self.output)
    }

    /// Withdraws the files that came after the job's pin, and runs its query anew with the plain shuffle.
    async fn run_without(&self, table: &str, job: &Job, later: Files) -> Result<String> {
        for (node, file) in later {
            let request = Withdraw {
                table: table.to_owned(),
                node: Some(node),
                source: None,
                window: WINDOW.to_string(),
                file,
                last_copy: true,
            };
            self.client.post::<serde_json::Value>("/v1/table/withdraw", &request).await?;
        }
        let request = self.task.submission(&format!("check {}", job.job_id), WINDOW, Shuffle::Plain);
        let job = self.client.run_job(&Submit { sql: job.sql.clone(), provisional: true, ..request }).await?;
        Ok(self.client.fetch(job, self.output).await?.output_sha256)
    }
}

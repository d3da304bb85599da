//! Checks every result. A final one is checked after its window, and a provisional one once the grid has stopped.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use xorcast_model::Grid;
use xorcast_node::api::{Job, JobInput, JobState, WindowTotals};

use super::collectors::WINDOW;
use crate::client::Client;
use crate::exit::{bad_file, bad_input, print};
use crate::files::{read_text, sha256_of};
use crate::input::{InputFile, deal};
use crate::task::{REFERENCE_MEMORY_MIB, Task};

/// A provisional result, with all that its check needs.
#[derive(Serialize, Deserialize)]
pub struct Provisional {
    job_id: String,
    sha256: String,
    /// What it pinned of each box. Names lack their endings, so that the same rows as Parquet can serve.
    files: Vec<BTreeSet<String>>,
}

/// The JSON of an earlier run, as far as its checks go.
#[derive(Deserialize)]
pub struct EarlierRun {
    pub output_sha256: String,
    unchecked: Vec<Provisional>,
}

pub struct Checker<'a> {
    pub expected_sha256: &'a str,
    pub output: &'a Path,
    pub grid: &'a Grid,
    pub client: &'a Client,
}

impl Checker<'_> {
    /// Returns those that are left for later.
    pub async fn check(&self, table: &str, jobs: &[Job]) -> Result<Vec<Provisional>> {
        let windows: Vec<WindowTotals> = self.client.get("/v1/windows", &[("table", table)]).await?;
        if windows.iter().any(|it| it.window != WINDOW.to_string() && it.input.rows > 0) {
            return Err(bad_input(
                "the input has rows from the future or from before 1970, which miss the timed window",
            ));
        }
        let mut later = Vec::new();
        for job in jobs.iter().filter(|job| job.state == JobState::Committed) {
            let sha256 = self.client.fetch(job.clone(), self.output).await?.output_sha256;
            match job.provisional {
                true => later.push(Provisional {
                    job_id: job.job_id.clone(),
                    sha256,
                    files: self.pinned(table, job).await?,
                }),
                false => compare(&job.job_id, &sha256, self.expected_sha256)?,
            }
        }
        Ok(later)
    }

    async fn pinned(&self, table: &str, job: &Job) -> Result<Vec<BTreeSet<String>>> {
        let input: JobInput = self.client.get("/v1/job/input", &[("id", &job.job_id)]).await?;
        let mut files = vec![BTreeSet::new(); self.grid.members.len()];
        for file in input.tables.into_iter().filter(|it| it.name == table).flat_map(|it| it.files) {
            let node = self.grid.find(&file.node).with_context(|| format!("{} is no box", file.node))?;
            // The log adds a digest to the name.
            let name = file.name.rsplit_once('~').map_or(&*file.name, |(name, _)| name);
            files[usize::from(node.0)].insert(stem(Path::new(name)));
        }
        Ok(files)
    }
}

impl Provisional {
    /// Against a reference run on its files. False if the task lacks some of them.
    pub async fn check(&self, task: &Task, output: &Path) -> Result<bool> {
        let dealt = deal(&task.tables[0].1, self.files.len())?;
        let pinned = dealt
            .into_iter()
            .zip(&self.files)
            .flat_map(|(files, names)| files.into_iter().filter(|file| names.contains(&stem(&file.path))));
        let pinned: Vec<InputFile> = pinned.collect();
        if pinned.len() < self.files.iter().map(BTreeSet::len).sum() {
            return Ok(false);
        }
        let mut tables = task.tables.clone();
        tables[0].1 = pinned;
        Task { tables, sql: task.sql.clone(), window: None, ..*task }.reference(output, REFERENCE_MEMORY_MIB).await?;
        compare(&self.job_id, &self.sha256, &sha256_of(output)?).map(|()| true)
    }
}

impl EarlierRun {
    pub fn read(path: &Path) -> Result<Self> {
        serde_json::from_str(&read_text(path)?).map_err(bad_file(path))
    }

    pub async fn check(&self, task: &Task, output: &Path) -> Result<()> {
        for result in &self.unchecked {
            if !result.check(task, output).await? {
                return Err(bad_input(format!("the input lacks some files of {}", result.job_id)));
            }
        }
        print(format_args!("Provisional results checked, and right: {}", self.unchecked.len()))
    }
}

pub fn compare(job_id: &str, sha256: &str, expected: &str) -> Result<()> {
    ensure!(sha256.eq_ignore_ascii_case(expected), "WRONG ANSWER from {job_id}: SHA-256 {sha256}, not {expected}");
    Ok(())
}

fn stem(path: &Path) -> String {
    path.file_stem().unwrap_or_default().to_string_lossy().into_owned()
}

//! A CSV result of one column has the same bytes for NULL and for empty text. The SQL that wrote it may tell which.

use std::collections::BTreeMap;

use tokio::sync::Mutex;
use xorcast_catalog::{Job, JobState};
use xorcast_model::engine::EmptyCell;

use crate::audit::Of;
use crate::{Node, Result};

/// By SQL, so that the results of one schedule share a plan.
#[derive(Default)]
pub(super) struct EmptyCells(Mutex<BTreeMap<String, EmptyCell>>);

impl EmptyCells {
    pub async fn of(&self, node: &Node, job_id: &str) -> Result<EmptyCell> {
        let job = node.find_job(job_id).await?;
        let meaning = {
            let mut known = self.0.lock().await;
            if !known.contains_key(&job.sql) {
                known.insert(job.sql.clone(), by_its_sql(node, &job).await?);
            }
            known[&job.sql]
        };
        let (EmptyCell::Either, JobState::Committed(committed)) = (meaning, &job.state) else { return Ok(meaning) };
        // Releases before 0.5.0 did not record themselves, and promised to read both as NULL.
        let release = node.release_at(Of::Program, committed.unix_ms).await?;
        Ok(if release.is_none() { EmptyCell::Null } else { meaning })
    }
}

async fn by_its_sql(node: &Node, job: &Job) -> Result<EmptyCell> {
    Ok(node.plan_again(job).await?.map_or(EmptyCell::Either, |plan| plan.empty_cell()))
}

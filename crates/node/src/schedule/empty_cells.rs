//! A CSV result of one column has the same bytes for NULL and for empty text. The SQL that wrote it may tell which.

use std::collections::BTreeMap;

use tokio::sync::Mutex;
use xorcast_catalog::{Job, JobState, results_definition};
use xorcast_model::engine::{EmptyCell, QueryTable};

use crate::audit::Of;
use crate::{ErrorKind, Node, Result};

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
    let mut query = node.query(&job.sql, job.format).await?;
    query.tables.extend(job.pin.results.iter().map(|(name, pinned)| QueryTable {
        name: name.clone(),
        definition: results_definition(name, &pinned.columns),
        bytes: 0,
    }));
    match node.plan(query).await {
        Ok(plan) => Ok(plan.empty_cell()),
        // Its table is gone, or this release refuses it.
        Err(error) if error.kind == ErrorKind::Invalid => Ok(EmptyCell::Either),
        Err(error) => Err(error),
    }
}

//! Lets a query read `results.NAME`: gives it the table's columns, and turns the outputs that it pinned into chunks.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::channel::mpsc;
use futures::{StreamExt, TryStreamExt, stream};
use xorcast_catalog::{PinnedResult, RankedSchedule, results_definition};
use xorcast_job::JobSpec;
use xorcast_model::engine::{Query, QueryTable, RESULTS_PREFIX, ResultFile};
use xorcast_model::{Blob, JobError, Object};
use xorcast_vault::Purpose;

use crate::ingest::{PUTS_AT_ONCE_MAX, Packer};
use crate::{Error, ErrorKind, Node, Result};

/// Of output. Small results share an object.
const GROUP_BYTES: u64 = 8 << 20;
const GROUPS_AT_ONCE_MAX: usize = 4;
const FETCHES_AT_ONCE_MAX: usize = 16;

/// The columns of each table of results, as in a `CREATE TABLE` statement.
pub(crate) type ResultColumns = BTreeMap<String, Vec<String>>;

/// The objects that one job's results have become. They are freed with the job's other scratch objects.
#[derive(Default)]
pub(crate) struct StoredResults(BTreeMap<String, Vec<Object>>);

impl StoredResults {
    pub async fn add_to(
        &mut self,
        spec: &mut JobSpec,
        node: &Node,
        results: &BTreeMap<String, Vec<PinnedResult>>,
    ) -> std::result::Result<(), JobError> {
        for (index, table) in spec.query.tables.clone().into_iter().enumerate() {
            let Some(results) = results.get(&table.name) else { continue };
            if !self.0.contains_key(&table.name) {
                let stores: Vec<_> = groups(results).map(|group| node.store_results(spec, &table, group)).collect();
                let objects = stream::iter(stores).buffered(GROUPS_AT_ONCE_MAX).try_concat().await;
                self.0.insert(table.name.clone(), objects.map_err(job_error)?);
            }
            let objects = &self.0[&table.name];
            spec.query.tables[index].bytes = objects.iter().map(|object| object.bytes).sum();
            spec.tables.insert(table.name, objects.clone());
        }
        Ok(())
    }
}

fn groups(results: &[PinnedResult]) -> impl Iterator<Item = &[PinnedResult]> {
    let mut bytes = 0;
    results.chunk_by(move |earlier, _| {
        bytes = Some(bytes + earlier.output_bytes).filter(|&bytes| bytes < GROUP_BYTES).unwrap_or(0);
        bytes > 0
    })
}

fn job_error(error: Error) -> JobError {
    match error.kind {
        ErrorKind::Unavailable => JobError::Unavailable { reason: error.message, nodes: Vec::new() },
        _ => JobError::Query(error.message),
    }
}

impl Node {
    /// Adds the tables of results that the SQL may name, and returns their columns. Each takes a plan to work out.
    pub(crate) async fn add_result_tables(&self, query: &mut Query) -> Result<ResultColumns> {
        let (sql, mut offered) = (query.sql.to_lowercase(), ResultColumns::new());
        if !sql.contains(RESULTS_PREFIX.trim_end_matches('.')) {
            return Ok(offered);
        }
        let schedules = self.catalog.ranked_schedules(self.deadline()).await?;
        for schedule in &schedules {
            // SQL does not tell names apart by their letter case.
            let name = schedule.name.to_lowercase();
            if sql.contains(&name) && schedules.iter().filter(|it| it.name.to_lowercase() == name).count() == 1 {
                offered
                    .insert(format!("{RESULTS_PREFIX}{}", schedule.name), self.result_columns(schedule, query).await?);
            }
        }
        query.tables.extend(query_tables(&offered));
        Ok(offered)
    }

    /// `tables` has all ordinary tables.
    async fn result_columns(&self, of: &RankedSchedule, tables: &Query) -> Result<Vec<String>> {
        let mut query = Query { sql: of.schedule.sql.clone(), format: of.schedule.format, ..tables.clone() };
        query.tables.extend(query_tables(&of.reach.results));
        Ok(self.plan(query).await?.result_columns())
    }

    async fn store_results(&self, spec: &JobSpec, table: &QueryTable, results: &[PinnedResult]) -> Result<Vec<Object>> {
        let until_resumed = async || _ = spec.is_suspended.clone().wait_for(|&it| !it).await;
        until_resumed().await;
        let fetches: Vec<_> = results.iter().map(|result| self.result_file(result)).collect();
        let files: Vec<_> = stream::iter(fetches).buffered(FETCHES_AT_ONCE_MAX).try_collect().await?;
        let (sender, filled) = mpsc::unbounded();
        let mut packer = Packer::new(self.scratch.for_job(), results[0].window, sender);
        let (engine, definition) = (self.engine.clone(), table.definition.clone());
        let read = move || {
            files.iter().try_for_each(|file| engine.read_result(&definition, file, &mut |chunk| packer.push(chunk)))?;
            packer.flush()
        };
        self.cpu.heavy(read).await?;
        let put = |(_, blobs): (_, Vec<Blob>)| async move {
            until_resumed().await;
            let chunks =
                self.cpu.brief(move || blobs.iter().map(Blob::read_all).collect::<std::io::Result<_>>()).await?;
            Ok::<_, Error>(self.vault.put(chunks, Purpose::Intermediate { job: spec.key }).await?)
        };
        filled.map(put).buffered(PUTS_AT_ONCE_MAX).try_collect().await
    }

    /// One result, as a file that the reference run takes for its rows.
    pub(crate) async fn export_result(&self, definition: String, result: &PinnedResult) -> Result<Bytes> {
        let (engine, file) = (self.engine.clone(), self.result_file(result).await?);
        let export = move || {
            let mut chunks = Vec::new();
            engine.read_result(&definition, &file, &mut |chunk| {
                chunks.push(chunk);
                Ok(())
            })?;
            engine.export(&definition, &chunks)
        };
        Ok(self.cpu.heavy(export).await?)
    }

    async fn result_file(&self, result: &PinnedResult) -> Result<ResultFile> {
        let (output, scratch) = (self.output(&result.job_id, 0).await?, self.scratch.for_job());
        let keep = |piece| {
            let scratch = scratch.clone();
            async move { Ok(self.cpu.brief(move || scratch.keep(piece)).await?) }
        };
        let pieces = output.pieces.and_then(keep).try_collect().await?;
        Ok(ResultFile { pieces, format: output.format, window: result.window, is_provisional: output.is_provisional })
    }
}

fn query_tables(columns: &ResultColumns) -> impl Iterator<Item = QueryTable> {
    columns.iter().map(|(name, columns)| QueryTable {
        name: name.clone(),
        definition: results_definition(name, columns),
        bytes: 0,
    })
}

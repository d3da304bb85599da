//! Lets a query read `results.NAME`: gives it the table's columns, and turns the outputs that it pinned into chunks.
//!
//! A box that holds an output does that, and stores the chunks on its own segment, so the output crosses no link.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::channel::mpsc;
use futures::stream::{BoxStream, FuturesUnordered};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use xorcast_catalog::{PinnedResult, RankedSchedule, results_definition};
use xorcast_ingest::{Filled, PUTS_AT_ONCE_MAX, Packer};
use xorcast_job::JobSpec;
use xorcast_model::engine::{EmptyCell, Query, QueryTable, RESULTS_PREFIX, ResultFile};
use xorcast_model::{Blob, Digest, JobError, Object, Window, wire};
use xorcast_net::Class;
use xorcast_schedule::ResultColumns;
use xorcast_vault::{OBJECT_CHUNKS_MAX, Purpose};

use super::empty_cells::EmptyCells;
use crate::services::STORE_RESULTS;
use crate::{Error, ErrorKind, Node, Result};

/// Of output. Small results share an object.
const GROUP_BYTES: u64 = 2 << 20;
/// What is under way when the job is suspended goes on, so it is kept to about 0.1 s of airtime.
const GROUPS_PER_SEGMENT: usize = 6;
const LOOSE_BYTES_MAX: usize = 16 << 10;
/// The leader stores loose chunks when it has this many bytes of them.
const GATHERED_BYTES_MAX: usize = 256 << 10;
const FETCHES_AT_ONCE_MAX: usize = 16;

#[derive(Clone, Serialize, Deserialize)]
struct StoreResults {
    job: Digest,
    is_background: bool,
    query: Query,
    table: QueryTable,
    results: Vec<PinnedResult>,
}

/// What a group of results has become.
#[derive(Default, Serialize, Deserialize)]
struct Rows {
    objects: Vec<Object>,
    /// These are too few to be worth an object, which costs s + 1 boxes a file each.
    loose_chunks: Vec<Bytes>,
}

type Stored = std::result::Result<Rows, JobError>;

pub(super) fn serve(node: &Node) {
    let server = node.clone();
    node.link.serve(STORE_RESULTS, move |_, request| {
        let node = server.clone();
        async move {
            let stored = async { node.store_results(wire::decode(&request).map_err(Error::unavailable)?).await };
            wire::encode::<Stored>(&stored.await.map_err(job_error))
        }
    });
}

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
                let results = node.results_read(&spec.query, &table, results).await.map_err(job_error)?;
                let (job, is_background, is_suspended) = (spec.key, node.cpu.is_background(), &spec.is_suspended);
                let request = StoreResults {
                    job,
                    is_background,
                    query: spec.query.clone(),
                    table: table.clone(),
                    results: Vec::new(),
                };
                let store = |(turn, group): (usize, &[PinnedResult])| {
                    node.have_results_stored(
                        StoreResults { results: group.to_vec(), ..request.clone() },
                        turn,
                        is_suspended.clone(),
                    )
                };
                let stores: Vec<_> = groups(&results).enumerate().map(store).collect();
                let at_once = GROUPS_PER_SEGMENT * node.link.grid().segments().len();
                self.0.insert(
                    table.name.clone(),
                    node.gather(job, stream::iter(stores).buffered(at_once).boxed()).await?,
                );
            }
            let objects = &self.0[&table.name];
            spec.query.tables[index].bytes = objects.iter().map(|object| object.bytes).sum();
            spec.tables.insert(table.name, objects.clone());
        }
        Ok(())
    }
}

fn names_results_of(sql: &str, schedule: &str) -> bool {
    let is_in_name = |c: char| c.is_alphanumeric() || "-_.".contains(c);
    sql.replace('"', "").split(|c| !is_in_name(c)).any(|word| word.strip_prefix(RESULTS_PREFIX) == Some(schedule))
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
                match self.result_columns(schedule, query).await {
                    Ok(columns) => _ = offered.insert(format!("{RESULTS_PREFIX}{}", schedule.name), columns),
                    // SQL that an earlier release accepted must not stop the queries that only have its name in a word.
                    Err(error) if error.kind == ErrorKind::Invalid && !names_results_of(&sql, &name) => {}
                    Err(error) => return Err(error),
                }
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

    async fn results_read(&self, query: &Query, table: &QueryTable, all: &[PinnedResult]) -> Result<Vec<PinnedResult>> {
        let (plan, table) = (self.plan(query.clone()).await?, table.clone());
        let windows = Vec::from_iter(all.iter().map(|result| result.window));
        let verdicts = self.cpu.brief(move || plan.results_read(&table, &windows)).await?;
        Ok(all.iter().zip(verdicts).filter(|(_, is_read)| *is_read).map(|(result, _)| result.clone()).collect())
    }

    async fn gather(
        &self,
        job: Digest,
        mut groups: BoxStream<'_, Stored>,
    ) -> std::result::Result<Vec<Object>, JobError> {
        let mut all = Rows::default();
        loop {
            let next = groups.try_next().await?;
            let is_last = next.is_none();
            let Rows { objects, loose_chunks } = next.unwrap_or_default();
            all.objects.extend(objects);
            all.loose_chunks.extend(loose_chunks);
            let is_full = all.loose_chunks.iter().map(Bytes::len).sum::<usize>() >= GATHERED_BYTES_MAX;
            if is_full || is_last {
                for chunks in std::mem::take(&mut all.loose_chunks).chunks(OBJECT_CHUNKS_MAX) {
                    let put = self.vault.put(chunks.to_vec(), Purpose::Intermediate { job }).await;
                    all.objects.push(put.map_err(|error| job_error(error.into()))?);
                }
            }
            if is_last {
                return Ok(all.objects);
            }
        }
    }

    /// The segments take turns, and so do their keepers. If none of them can, this box fetches the outputs.
    async fn have_results_stored(
        &self,
        request: StoreResults,
        turn: usize,
        mut is_suspended: watch::Receiver<bool>,
    ) -> Stored {
        _ = is_suspended.wait_for(|&it| !it).await;
        let largest = request.results.iter().max_by_key(|it| it.output_bytes);
        let mut keepers = largest.map(|it| it.keepers.clone()).unwrap_or_default();
        let (grid, reach) = (self.link.grid(), self.lookout.reach(self.least_faults_max().into()));
        keepers.retain(|&it| !reach.is_on_poor_segment(it));
        let segments = Vec::from_iter(BTreeSet::from_iter(keepers.iter().map(|&it| grid.segment_of(it))));
        let rotation = turn / segments.len().max(1) % keepers.len().max(1);
        keepers.rotate_left(rotation);
        keepers.sort_by_key(|&it| grid.segment_of(it) != segments[turn % segments.len()]);
        let mut asked = FuturesUnordered::new();
        for keeper in keepers.into_iter().filter(|&it| self.link.keeps_pace(it)) {
            asked.push(self.link.call(keeper, STORE_RESULTS, Class::Control, wire::encode(&request)));
            // One that straggles may still be the first to answer.
            let reply = tokio::select! { biased;
                Some(reply) = asked.next() => reply,
                () = self.link.straggles(keeper) => continue,
            };
            match reply.ok().and_then(|reply| wire::decode::<Stored>(&reply).ok()) {
                None | Some(Err(JobError::Unavailable { .. })) => {}
                Some(stored) => return stored,
            }
        }
        self.store_results(request).await.map_err(job_error)
    }

    async fn store_results(
        &self,
        StoreResults { job, is_background, query, table, results }: StoreResults,
    ) -> Result<Rows> {
        let plan = self.plan(query).await?;
        let (columns, empty_cells) = (plan.columns_read(&table.name), EmptyCells::default());
        let fetches: Vec<_> =
            results.iter().map(|result| self.result_file(result, columns.clone(), &empty_cells)).collect();
        let files: Vec<_> = stream::iter(fetches).buffered(FETCHES_AT_ONCE_MAX).try_collect().await?;
        let (sender, filled) = mpsc::unbounded();
        let mut packer = Packer::new(self.scratch.for_job(), Window::EARLIEST, sender);
        let read = move || {
            files.iter().try_for_each(|file| plan.read_result(&table, file, &mut |chunk| packer.push(chunk)))?;
            packer.flush().map(|()| packer.total_bytes)
        };
        let bytes = if is_background { self.cpu.in_background() } else { self.cpu.clone() }.heavy(read).await?;
        if bytes <= LOOSE_BYTES_MAX {
            return Ok(Rows { loose_chunks: self.load(filled.concat().await).await?, ..Rows::default() });
        }
        let put = |filled| async move {
            Ok::<_, Error>(self.vault.put(self.load(filled).await?, Purpose::Intermediate { job }).await?)
        };
        Ok(Rows { objects: filled.map(put).buffered(PUTS_AT_ONCE_MAX).try_collect().await?, ..Rows::default() })
    }

    async fn load(&self, filled: Filled) -> Result<Vec<Bytes>> {
        let blobs = Vec::from_iter(filled.into_iter().flat_map(|(_, blobs)| blobs));
        Ok(self.cpu.brief(move || blobs.iter().map(Blob::read_all).collect::<std::io::Result<_>>()).await?)
    }

    /// One result, as a file that the reference run takes for its rows.
    pub(crate) async fn export_result(&self, definition: String, result: &PinnedResult) -> Result<Bytes> {
        let (engine, file) = (self.engine.clone(), self.result_file(result, None, &EmptyCells::default()).await?);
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

    async fn result_file(
        &self,
        result: &PinnedResult,
        wanted_columns: Option<Vec<usize>>,
        empty_cells: &EmptyCells,
    ) -> Result<ResultFile> {
        let (output, scratch) = (self.output(&result.job_id, 0).await?, self.scratch.for_job());
        let keep = |piece| {
            let scratch = scratch.clone();
            async move { Ok(self.cpu.brief(move || scratch.keep(piece)).await?) }
        };
        let pieces = output.pieces.and_then(keep).try_collect().await?;
        let file = ResultFile {
            pieces,
            format: output.format,
            window: result.window,
            is_provisional: result.is_provisional,
            wanted_columns,
            dropped_columns: result.dropped_columns.clone(),
            lone_empty_cell: EmptyCell::Either,
        };
        let engine = self.engine.clone();
        match self.cpu.brief(move || engine.has_lone_empty_cell(&file).map(|has_one| (has_one, file))).await? {
            (true, file) => Ok(ResultFile { lone_empty_cell: empty_cells.of(self, &result.job_id).await?, ..file }),
            (false, file) => Ok(file),
        }
    }
}

fn query_tables(columns: &ResultColumns) -> impl Iterator<Item = QueryTable> {
    columns.iter().map(|(name, columns)| QueryTable {
        name: name.clone(),
        definition: results_definition(name, columns),
        bytes: 0,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_schedule_is_named_only_by_its_table() {
        let texts =
            ["from results.roll, t", "from results.\"roll\"", "from results.roll2", "select roll from results.x"];
        assert_eq!(texts.map(|sql| names_results_of(sql, "roll")), [true, true, false, false]);
    }
}

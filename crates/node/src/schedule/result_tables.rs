//! Lets a job read `results.NAME`: turns the outputs that it pinned into chunks.
//!
//! A box that holds an output does that, and stores the chunks on its own segment, so the output crosses no link.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::channel::mpsc;
use futures::stream::{BoxStream, FuturesUnordered};
use futures::{StreamExt, TryStreamExt, stream};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use xorcast_catalog::Bundle;
use xorcast_ingest::{Filled, PUTS_AT_ONCE_MAX, Packer};
use xorcast_job::JobSpec;
use xorcast_model::engine::{Plan, Query, QueryTable};
use xorcast_model::{Blob, Digest, JobError, Object, Window, cbor, wire};
use xorcast_net::Class;
use xorcast_vault::{OBJECT_CHUNKS_MAX, Purpose};

use super::result_rows::{Fetched, Reading};
use super::share_column::in_slices;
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

#[derive(Clone, Encode, Decode)]
struct StoreResults {
    #[n(0)]
    job: Digest,
    #[n(1)]
    is_background: bool,
    #[n(2)]
    query: Query,
    #[n(3)]
    table: QueryTable,
    #[n(4)]
    results: Vec<Bundle>,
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
            let stored = async {
                let request: StoreResults = cbor::decode(&request).map_err(Error::unavailable)?;
                if request.is_background { node.in_background() } else { node.in_first_lane() }
                    .store_results(request)
                    .await
            };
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
        results: &BTreeMap<String, Vec<Bundle>>,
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
                let store = |(turn, group): (usize, &[Bundle])| {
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

fn groups(results: &[Bundle]) -> impl Iterator<Item = &[Bundle]> {
    let mut bytes = 0;
    results.chunk_by(move |earlier, _| {
        bytes = Some(bytes + earlier.bytes).filter(|&bytes| bytes < GROUP_BYTES).unwrap_or(0);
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
    async fn results_read(&self, query: &Query, table: &QueryTable, all: &[Bundle]) -> Result<Vec<Bundle>> {
        let (plan, table, all) = (self.plan(query.clone()).await?, table.clone(), all.to_vec());
        self.cpu.planning(move || Reading::new(table, Some(plan)).narrow(all)).await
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
        let largest = request.results.iter().flat_map(Bundle::objects).max_by_key(|it| it.bytes);
        let mut keepers = Vec::from_iter(largest.iter().flat_map(|it| &it.placement.keepers).map(|it| it.node));
        let (grid, reach) = (self.link.grid(), self.lookout.reach(self.least_faults_max().into()));
        keepers.retain(|&it| !reach.is_on_poor_segment(it));
        let segments = Vec::from_iter(BTreeSet::from_iter(keepers.iter().map(|&it| grid.segment_of(it))));
        let rotation = turn / segments.len().max(1) % keepers.len().max(1);
        keepers.rotate_left(rotation);
        keepers.sort_by_key(|&it| grid.segment_of(it) != segments[turn % segments.len()]);
        let (stalled, mut asked) = (Notify::new(), FuturesUnordered::new());
        for keeper in keepers.into_iter().filter(|&it| self.link.keeps_pace(it)) {
            let call = self.link.call(keeper, STORE_RESULTS, Class::Control, cbor::encode(&request));
            asked.push(self.link.hedging_stall(asked.len() as u32, call, || stalled.notify_one()));
            // One that straggles or stalls may still be the first to answer.
            let reply = tokio::select! { biased;
                Some(reply) = asked.next() => reply,
                () = self.link.straggles(keeper) => continue,
                () = stalled.notified() => continue,
            };
            match reply.and_then(|reply| wire::decode::<Stored>(&reply.ok()?).ok()) {
                None | Some(Err(JobError::Unavailable { .. })) => {}
                Some(stored) => return stored,
            }
        }
        self.store_results(request).await.map_err(job_error)
    }

    async fn store_results(&self, StoreResults { job, query, table, results, .. }: StoreResults) -> Result<Rows> {
        let (plan, mut all) = (self.plan(query).await?, Rows::default());
        for rows in in_slices(results, |slice| self.store_slice(job, plan.clone(), table.clone(), slice)).await? {
            all.objects.extend(rows.objects);
            all.loose_chunks.extend(rows.loose_chunks);
        }
        Ok(all)
    }

    async fn store_slice(
        &self,
        job: Digest,
        plan: Arc<dyn Plan>,
        table: QueryTable,
        results: Vec<Bundle>,
    ) -> Result<Rows> {
        let reading = Arc::new(Reading::new(table, Some(plan.clone())));
        let fetched = self.fetch_bundles(&reading, results).await?;
        let (sender, filled) = mpsc::unbounded();
        let mut packer = Packer::new(self.scratch.for_job(), Window::EARLIEST, sender);
        let read = move || {
            reading.read(fetched, &*plan, &false.into(), &mut |chunk| packer.push(chunk))?;
            Ok::<_, Error>(packer.flush().map(|()| packer.total_bytes)?)
        };
        let bytes = self.cpu.heavy(read).await?;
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

    /// One of the results, counted from the newest, as a file that the reference run takes for its rows.
    pub(crate) async fn export_result(
        &self,
        table: &QueryTable,
        bundles: &[Bundle],
        nth: usize,
    ) -> Result<Option<Bytes>> {
        let Some((window, _)) = Bundle::all_of(bundles).into_iter().nth_back(nth) else { return Ok(None) };
        let own = |bundle: &Bundle| {
            let result = bundle.results.iter().find(|it| it.window == window)?.clone();
            Some(Bundle { store: bundle.store.clone(), results: vec![result], bytes: bundle.bytes })
        };
        let (reading, engine) = (Arc::new(Reading::new(table.clone(), None)), self.engine.clone());
        let fetched = self.fetch_bundles(&reading, bundles.iter().filter_map(own).collect()).await?;
        let export = move || {
            let (definition, mut chunks) = (&reading.table.definition, Vec::new());
            let mut keep = |chunk| {
                chunks.push(chunk);
                Ok(())
            };
            reading.files(fetched, &mut |file| engine.read_result(definition, file, &mut keep))?;
            Ok(Some(engine.export(definition, &chunks)?))
        };
        self.cpu.heavy(export).await
    }

    async fn fetch_bundles(&self, reading: &Arc<Reading>, bundles: Vec<Bundle>) -> Result<Vec<Fetched>> {
        self.add_shares(reading, &bundles).await?;
        let needs = self.all_needs(reading, bundles, FETCHES_AT_ONCE_MAX).await?;
        self.fetch_needs(reading, needs, FETCHES_AT_ONCE_MAX).await
    }
}

//! A query that names its keys, such as one feeder, is small even if its windows are large.
//!
//! A holder of each chunk picks out the rows with those values, and the box that was asked runs the job's own plan on them.
//! The plan's filters would drop all other rows, so the answer is the job's. Objects never change, so the box keeps what each
//! has given, and a dashboard that asks again costs only the new files.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use xorcast_catalog::Glance;
use xorcast_model::engine::{NamedValues, Plan, Query, Source};
use xorcast_model::{Digest, NodeId, Object, ObjectId, Window, wire};
use xorcast_net::{Class, Urgency};

use crate::archive::{Key, Pages, Value};
use crate::services::SIFT;
use crate::small_queries::{ROWS_BYTES_MAX, too_large};
use crate::{Error, Node, Result};

/// For the rows that a query lacks, and as much for the chunks that no holder has sifted.
const AIRTIME_MAX: Duration = Duration::from_secs(2);
/// A key's rows may all be on one segment, where a box may have so many times its share.
const UNEVENNESS_MAX: usize = 2;
/// Many boxes may be asking at once, behind all other traffic.
const WAIT_MAX: Duration = Duration::from_secs(30);
/// A holder has no more in memory.
const CHUNKS_AT_ONCE: usize = 128;
const HEALTH_INTERVAL: Duration = Duration::from_millis(200);

/// By table, the pages of its pinned objects.
pub(crate) type Listings = BTreeMap<String, Vec<Arc<[Object]>>>;
/// A place in a list of objects, and a chunk of that one.
type ChunkAt = (usize, u32);

/// Those that the leader last listed for some tables and windows.
pub(crate) struct KnownPages(Key, Pages);

impl KnownPages {
    pub fn of(node: &Node, tables: &BTreeSet<String>, windows: &BTreeSet<Window>) -> Self {
        let key = Key::Pages(Digest::of(&wire::encode(&(tables, windows))));
        Self(key, if let Some(Value::Pages(pages)) = node.volumes.get(key) { pages } else { Pages::new() })
    }

    pub fn digests(&self) -> BTreeSet<Digest> {
        self.1.keys().copied().collect()
    }

    /// Takes the pages out of the glance, and adds those that it leaves out.
    pub fn complete(self, node: &Node, glance: &mut Glance) -> Option<Listings> {
        let (mut listings, mut all) = (Listings::new(), Pages::new());
        for (table, pages) in std::mem::take(&mut glance.pages) {
            let listing = listings.entry(table).or_default();
            for (digest, objects) in pages {
                let page = objects.map(Arc::from).or_else(|| self.1.get(&digest).cloned())?;
                all.insert(digest, page.clone());
                listing.push(page);
            }
        }
        node.volumes.put(self.0, Value::Pages(all));
        Some(listings)
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Sieve {
    definition: String,
    values: NamedValues,
}

#[derive(Serialize, Deserialize)]
struct Request {
    sieve: Sieve,
    /// Each by its number in the whole object.
    chunks: Vec<(ObjectId, u32)>,
    bytes_max: usize,
}

#[derive(Serialize, Deserialize)]
struct Reply {
    /// For each chunk, whether the box has it.
    has: Vec<bool>,
    /// Of the digests of their objects, which would take four times the request's bytes.
    check: Digest,
    /// For each that it has. `None` if too many rows match.
    rows: Option<Vec<Vec<Bytes>>>,
}

impl Node {
    /// The chunks that stand for each listed table.
    pub(crate) async fn sift_all(
        &self,
        query: &Query,
        plan: &Arc<dyn Plan>,
        listings: &Listings,
    ) -> Result<Vec<(Source, Vec<Bytes>)>> {
        let mut all = Vec::new();
        for (name, pages) in listings {
            let table = query.tables.iter().find(|it| it.name == *name).ok_or_else(too_large)?;
            let (plan, asked) = (plan.clone(), name.clone());
            let values = self.cpu.planning(move || plan.values_read(&asked)).await;
            let (sieve, objects) =
                (Sieve { definition: table.definition.clone(), values }, pages.iter().flat_map(|it| &**it));
            all.push((Source::Table(name.clone()), self.sift_table(&sieve, objects.collect()).await?));
        }
        Ok(all)
    }

    async fn sift_table(&self, sieve: &Sieve, objects: Vec<&Object>) -> Result<Vec<Bytes>> {
        let name = Digest::of(&wire::encode(sieve));
        let key = |object: &Object| Key::Sifted(Digest::of([name.0, object.digest.0].as_flattened()));
        let (mut chunks, mut lacking) = (Vec::new(), Vec::new());
        for object in objects {
            match self.volumes.get(key(object)) {
                Some(Value::Sifted(known)) => chunks.extend_from_slice(&known),
                _ => lacking.push(object),
            }
        }
        if lacking.is_empty() {
            return Ok(chunks);
        }
        let sifted = timeout(WAIT_MAX, Urgency::Background.scope(self.have_sifted(sieve, &lacking))).await;
        for (object, rows) in lacking.into_iter().zip(sifted.map_err(Error::unavailable)??) {
            // A slice would keep its whole reply in memory.
            let rows = Arc::<[Bytes]>::from_iter(rows.iter().map(|it| Bytes::copy_from_slice(it)));
            chunks.extend_from_slice(&rows);
            self.volumes.put(key(object), Value::Sifted(rows));
        }
        Ok(chunks)
    }

    /// The rows of each object. Each chunk counts once: as its holder gave it, or else as this box has fetched it.
    async fn have_sifted(&self, sieve: &Sieve, objects: &[&Object]) -> Result<Vec<Vec<Bytes>>> {
        let (grid, mut by_holder) = (self.link.grid(), BTreeMap::<_, Vec<ChunkAt>>::new());
        for (place, object) in objects.iter().enumerate() {
            for (chunk, holder) in (0..).zip(self.vault.likely_holders(object)) {
                by_holder.entry(holder).or_default().push((place, chunk));
            }
        }
        let per_second =
            grid.segment_of(self.link.id()).and_then(|it| self.link.share_bits_per_second(it)).unwrap_or(0) / 8;
        let bytes_max = ROWS_BYTES_MAX.min((per_second * AIRTIME_MAX.as_secs()) as usize);
        let (mut unsifted, mut rows) = (by_holder.remove(&None).unwrap_or_default(), vec![Vec::new(); objects.len()]);
        let ask = async |(holder, chunks): (NodeId, Vec<ChunkAt>)| {
            let neighbours = grid.segment_of(holder).map_or(1, |it| grid.nodes_on(it).count());
            (self.ask_holder(holder, sieve, objects, &chunks, bytes_max * UNEVENNESS_MAX / neighbours).await, chunks)
        };
        let asks = Vec::from_iter(by_holder.into_iter().filter_map(|(holder, chunks)| Some((holder?, chunks))));
        let (mut replies, mut bytes) = (FuturesUnordered::from_iter(asks.into_iter().map(ask)), 0);
        while let Some((reply, chunks)) = replies.next().await {
            let Some(Reply { has, rows: given, .. }) = reply else {
                unsifted.extend(chunks);
                continue;
            };
            let mut given = given.ok_or_else(too_large)?.into_iter();
            for (at, has) in chunks.into_iter().zip(has) {
                match has.then(|| given.next()).flatten() {
                    Some(own) => {
                        bytes += own.iter().map(Bytes::len).sum::<usize>();
                        rows[at.0].extend(own);
                    }
                    None => unsifted.push(at),
                }
            }
            if bytes > bytes_max {
                return Err(too_large());
            }
        }
        for (place, own) in self.sift_here(sieve, objects, unsifted, bytes_max).await? {
            rows[place].extend(own);
        }
        Ok(rows)
    }

    /// `None` unless the reply is about just these chunks.
    async fn ask_holder(
        &self,
        holder: NodeId,
        sieve: &Sieve,
        objects: &[&Object],
        chunks: &[ChunkAt],
        bytes_max: usize,
    ) -> Option<Reply> {
        let located = chunks.iter().map(|&(place, chunk)| objects[place].locate(chunk)).collect::<Option<Vec<_>>>()?;
        let named = chunks.iter().zip(&located).map(|(at, &(_, number))| (objects[at.0].id, number)).collect();
        let request = wire::encode(&Request { sieve: sieve.clone(), chunks: named, bytes_max });
        let call = self.link.unless_stalled(0, self.link.call(holder, SIFT, Class::Output, request));
        let until_down = async {
            while self.link.is_up(holder) {
                sleep(HEALTH_INTERVAL).await;
            }
        };
        let reply: Reply = tokio::select! { biased;
            reply = call => wire::decode(&reply?.ok()?).ok()?,
            () = until_down => return None,
        };
        let digests = Vec::from_iter(located.iter().zip(&reply.has).filter(|it| *it.1).map(|it| it.0.0));
        let is_whole =
            reply.has.len() == chunks.len() && reply.rows.as_ref().is_none_or(|it| it.len() == digests.len());
        (is_whole && reply.check == Digest::of(&wire::encode(&digests))).then_some(reply)
    }

    /// From other holders or from shards. Gives the rows of each chunk, with its object's place.
    async fn sift_here(
        &self,
        sieve: &Sieve,
        objects: &[&Object],
        chunks: Vec<ChunkAt>,
        bytes_max: usize,
    ) -> Result<Vec<(usize, Vec<Bytes>)>> {
        let mean_bytes = |at: &ChunkAt| objects[at.0].bytes / u64::from(objects[at.0].chunks);
        if chunks.iter().map(mean_bytes).sum::<u64>() > bytes_max as u64 {
            return Err(too_large());
        }
        let mut by_object = BTreeMap::<_, Vec<_>>::new();
        chunks.into_iter().for_each(|(place, chunk)| by_object.entry(place).or_default().push(chunk));
        let fetches = Vec::from_iter(by_object.iter().map(|(place, chunks)| self.vault.fetch(objects[*place], chunks)));
        let (fetched, engine, Sieve { definition, values }) =
            (try_join_all(fetches).await?.concat(), self.engine.clone(), sieve.clone());
        let rows = self.cpu.heavy(move || engine.sift(&definition, &values, &fetched, bytes_max)).await?;
        Ok(by_object.iter().flat_map(|(place, chunks)| chunks.iter().map(move |_| *place)).zip(rows).collect())
    }
}

pub(crate) fn serve(node: &Node) {
    let (vault, engine, cpu) = (node.vault.clone(), node.engine.clone(), node.cpu.for_queries());
    node.link.serve(SIFT, move |_, request| {
        let (vault, engine, cpu) = (vault.clone(), engine.clone(), cpu.clone());
        let sift = move || {
            let Request { sieve, chunks, bytes_max } = wire::decode(&request).ok()?;
            let (mut has, mut digests, mut rows) = (Vec::new(), Vec::new(), Some(Vec::new()));
            let mut room = bytes_max.min(ROWS_BYTES_MAX);
            for some in chunks.chunks(CHUNKS_AT_ONCE) {
                let found = Vec::from_iter(some.iter().map(|&(id, number)| vault.read_held_by_id(id, number)));
                has.extend(found.iter().map(Option::is_some));
                let (own_digests, held): (Vec<_>, Vec<_>) = found.into_iter().flatten().unzip();
                digests.extend(own_digests);
                rows = rows.and_then(|mut rows| {
                    let more = engine.sift(&sieve.definition, &sieve.values, &held, room).ok()?;
                    room -= more.iter().flatten().map(Bytes::len).sum::<usize>();
                    rows.extend(more);
                    Some(rows)
                });
            }
            Some(wire::encode(&Reply { has, check: Digest::of(&wire::encode(&digests)), rows }))
        };
        async move { cpu.heavy(sift).await.unwrap_or_default() }
    });
}

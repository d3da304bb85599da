//! Reading chunks from wherever they are: this box, a holder, or any `k` shards.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use itertools::Itertools;
use tokio::time::{Instant, timeout};
use xorcast_model::{Digest, NodeId, Object, wire};
use xorcast_net::{Class, Lateness};

use crate::keeper::{Ask, Item, Piece, Refusal};
use crate::pack::{ChunkInfo, Manifest};
use crate::plan::{self, Holding};
use crate::{Contents, OBJECT_CHUNKS_MAX, Vault, VaultError, shard};

/// How long a box may lag, beyond what its peers and the segment's speed explain, before others are asked too.
const HEDGE_WAIT_MIN: Duration = Duration::from_millis(300);
/// The answers are given the time that they would take on this fraction of the segment.
const SEGMENT_FRACTION: u32 = 8;
const HEALTH_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) type OwnCopies = dyn Fn(Digest) -> BoxFuture<'static, Option<Vec<Bytes>>> + Send + Sync;

/// The search for one chunk, or for the manifest.
#[derive(Default)]
struct Search {
    asked: BTreeSet<NodeId>,
    /// Asked boxes that are still counted on, with what each is worth: `k` for a whole copy and 1 for a shard.
    expected: BTreeMap<NodeId, usize>,
    whole: Option<(NodeId, Bytes)>,
    shards: BTreeMap<u8, Bytes>,
    /// Set when `k` shards have rebuilt the wrong bytes. With one more, the bad one can be left out.
    needs_extra_shard: bool,
}

impl Search {
    fn worth_lacking(&self, k: usize) -> usize {
        if self.whole.is_some() {
            0
        } else {
            (k + usize::from(self.needs_extra_shard)).saturating_sub(self.shards.len())
        }
    }

    /// The chunk, if what has arrived gives it. Otherwise drops whatever is shown to be wrong.
    fn settle(&mut self, info: ChunkInfo, k: usize, failures: &mut BTreeMap<NodeId, Refusal>) -> Option<Bytes> {
        if let Some((node, chunk)) = self.whole.take() {
            if Digest::of(&chunk) == info.digest {
                return Some(chunk);
            }
            failures.insert(node, Refusal::Missing);
            return None;
        }
        let shards = self.shards.iter().map(|(&number, shard)| (number, &shard[..])).take(k + 1);
        let mut attempts = shards.combinations(k).map(|shards| shard::rebuild(&shards, info.bytes as usize));
        let chunk = attempts.find(|chunk| Digest::of(chunk) == info.digest);
        if chunk.is_none() {
            self.needs_extra_shard = self.shards.len() == k;
            self.shards.retain(|_, _| self.needs_extra_shard);
        }
        chunk.map(Bytes::from)
    }
}

struct Fetch<'a> {
    vault: &'a Vault,
    object: &'a Object,
    k: usize,
    searches: BTreeMap<Item, Search>,
    manifest: Option<Arc<Manifest>>,
    found: BTreeMap<u32, Bytes>,
    failures: BTreeMap<NodeId, Refusal>,
    hedges: u32,
}

impl Vault {
    /// Call it once. `find` gives the chunks of an object that this box keeps outside its packs, by the object's digest.
    pub fn fall_back_on<F>(&self, find: impl Fn(Digest) -> F + Send + Sync + 'static)
    where
        F: Future<Output = Option<Vec<Bytes>>> + Send + 'static,
    {
        _ = self.0.own_copies.set(Box::new(move |digest| Box::pin(find(digest))));
    }

    /// The chunks at `indexes`, checked against the object's digest. Any box of the grid can call it.
    pub async fn fetch(&self, object: &Object, indexes: &[u32]) -> Result<Vec<Bytes>, VaultError> {
        self.fetch_as(Class::Repair, object, indexes).await
    }

    pub async fn fetch_all(&self, class: Class, object: &Object) -> Result<Vec<Bytes>, VaultError> {
        self.fetch_as(class, object, &Vec::from_iter((0..object.chunks).take(OBJECT_CHUNKS_MAX + 1))).await
    }

    /// `fetch`, with its airtime counted under `class`.
    async fn fetch_as(&self, class: Class, object: &Object, indexes: &[u32]) -> Result<Vec<Bytes>, VaultError> {
        let whole = object.whole();
        // No object has more, so a description that is garbled costs no memory.
        let chunks = whole.chunks.min(OBJECT_CHUNKS_MAX as u32);
        let in_whole = |&index: &u32| {
            let number = object.locate(index).map(|(_, number)| number).filter(|&number| number < chunks);
            number.ok_or(VaultError::NoSuchChunk { index, chunks: object.chunks })
        };
        let (indexes, object) = (indexes.iter().map(in_whole).collect::<Result<Vec<_>, _>>()?, &*whole);
        if indexes.is_empty() {
            return Ok(Vec::new());
        }
        let found = Fetch::of(self, object, &indexes).run(class).await?.found;
        Ok(indexes.iter().map(|index| found[index].clone()).collect())
    }

    /// `fetch` from a whole object, which spares its manifest if an earlier one has given that.
    pub async fn fetch_by(
        &self,
        class: Class,
        object: &Object,
        known: Option<Contents>,
        indexes: &[u32],
    ) -> Result<(Vec<Bytes>, Contents), VaultError> {
        if let Some(&index) = indexes.iter().find(|&&it| it >= object.chunks) {
            return Err(VaultError::NoSuchChunk { index, chunks: object.chunks });
        }
        let mut fetch = Fetch { manifest: known.map(|it| it.0), ..Fetch::of(self, object, indexes) };
        if fetch.manifest.is_some() {
            fetch.searches.remove(&Item::Manifest);
        }
        let Fetch { found, manifest, .. } = fetch.run(class).await?;
        Ok((
            indexes.iter().map(|index| found[index].clone()).collect(),
            Contents(manifest.expect("it was searched for")),
        ))
    }

    /// Of every chunk of the whole object, checked against its digest.
    pub async fn chunk_digests(&self, object: &Object) -> Result<Vec<Digest>, VaultError> {
        let manifest = Fetch::of(self, &object.whole(), &[]).run(Class::Output).await?.manifest;
        Ok(manifest.iter().flat_map(|manifest| &manifest.0).map(|chunk| chunk.digest).collect())
    }
}

impl<'a> Fetch<'a> {
    fn of(vault: &'a Vault, object: &'a Object, indexes: &[u32]) -> Self {
        let items = indexes.iter().map(|&index| Item::Chunk(index)).chain([Item::Manifest]);
        let searches = items.map(|item| (item, Search::default())).collect();
        let (k, (found, failures)) = (usize::from(object.placement.k.max(1)), Default::default());
        Self { vault, object, k, searches, manifest: None, found, failures, hedges: 0 }
    }

    async fn run(mut self, class: Class) -> Result<Self, VaultError> {
        let is_in_reach = plan::margin(self.object, |node| !self.vault.0.link.is_up(node)) >= 0;
        let has_all = match is_in_reach {
            true => self.ask_keepers(class).await || self.take_own_copy().await,
            false => self.take_own_copy().await || self.ask_keepers(class).await,
        };
        if has_all { Ok(self) } else { Err(self.failure()) }
    }

    async fn take_own_copy(&mut self) -> bool {
        let Some(find) = self.vault.0.own_copies.get() else { return false };
        let Some(chunks) = find(self.object.digest).await else { return false };
        let (manifest, chunks) = self.vault.0.cpu.brief(move || (Manifest::of(&chunks), chunks)).await;
        let is_sound = manifest.digest() == self.object.digest;
        if is_sound {
            (self.manifest, self.found) = (Some(Arc::new(manifest)), (0..).zip(chunks).collect());
        }
        is_sound
    }

    async fn ask_keepers(&mut self, class: Class) -> bool {
        let link = &self.vault.0.link;
        link.hedging_stall(0, self.ask_in_turn(class), || ()).await == Some(true)
    }

    /// It turns to further keepers long before any stalls.
    async fn ask_in_turn(&mut self, class: Class) -> bool {
        let inner = &self.vault.0;
        let mut answers = FuturesUnordered::new();
        let (mut progressed, mut latency_max) = (Instant::now(), Duration::ZERO);
        let (mut must_ask, mut awaited_bytes_max) = (true, 0);
        while !self.searches.is_empty() {
            for (node, (items, bytes)) in if must_ask { self.next_asks() } else { BTreeMap::new() } {
                let ask = Ask { id: self.object.id, items: items.clone() };
                let answer = inner.asker.clone().ask(node, class, ask, bytes);
                progressed = Instant::now();
                answers.push(async move { (node, items, answer.await, progressed.elapsed()) });
            }
            must_ask = match timeout(HEALTH_INTERVAL, answers.next()).await {
                Ok(Some((node, items, answer, latency))) => {
                    progressed = Instant::now();
                    if answer.is_some() {
                        latency_max = latency_max.max(latency);
                    }
                    self.record(node, items, answer) | self.settle().await
                }
                Err(_) => {
                    awaited_bytes_max = inner.asker.awaited_bytes().max(awaited_bytes_max);
                    let patience =
                        HEDGE_WAIT_MIN + latency_max.max(self.vault.airtime(awaited_bytes_max) * SEGMENT_FRACTION);
                    let is_late = progressed.elapsed() > patience;
                    self.give_up_on(|node| !inner.link.is_up(node) || is_late && inner.link.may_hedge(node))
                }
                Ok(None) => return false,
            };
        }
        true
    }

    /// For each box, what to ask it for so that every search expects enough, and about how many bytes that is.
    fn next_asks(&mut self) -> BTreeMap<NodeId, (Vec<Item>, u64)> {
        let (vault, object, k) = (self.vault, self.object, self.k);
        let (link, me, is_near) = (&vault.0.link, vault.0.link.id(), vault.is_near());
        let keepers = object.placement.keepers.iter().map(|keeper| keeper.node);
        let sources: Vec<_> = (keepers.chain(vault.has(object.id).then_some(me)).unique())
            .map(|node| {
                let doubt = (!link.is_up(node), node != me && vault.0.link.has_been_late(node, Lateness::Costly));
                // One order for all objects, so that concurrent fetches share calls. Each box has its own.
                (node, doubt, (node != me, !is_near(node), plan::hash(&(me, node))))
            })
            .sorted_by_key(|&(_, _, distance)| distance)
            .collect();
        let holding = Holding::of(&object.placement);
        let mut asks = BTreeMap::<NodeId, (Vec<Item>, u64)>::new();
        for (&item, search) in &mut self.searches {
            let mut lacking = search.worth_lacking(k).saturating_sub(search.expected.values().sum());
            if lacking == 0 {
                continue;
            }
            // One laggard is bad luck. After two, ask for twice the need rather than meet them one by one.
            lacking *= if self.hedges > 1 { 2 } else { 1 };
            let chunk = if let Item::Chunk(chunk) = item { Some(chunk) } else { None };
            let whole_on = chunk.map(|chunk| holding.whole_on(chunk));
            let is_whole = |node| whole_on.as_ref().is_none_or(|whole_on| whole_on(node));
            let unasked = sources.iter().filter(|(node, ..)| !search.asked.contains(node));
            let is_new_call = |node| chunk.is_none() && node != me && !asks.contains_key(&node);
            for &(node, ..) in unasked.sorted_by_key(|&&(node, doubt, _)| (doubt, !is_whole(node), is_new_call(node))) {
                let worth = if is_whole(node) { k } else { 1 };
                search.asked.insert(node);
                search.expected.insert(node, worth);
                let (items, bytes) = asks.entry(node).or_default();
                items.push(item);
                *bytes += chunk.map_or(0, |_| object.bytes * worth as u64 / (u64::from(object.chunks) * k as u64));
                lacking = lacking.saturating_sub(worth);
                if lacking == 0 {
                    break;
                }
            }
        }
        asks
    }

    /// Returns whether anything fell short of what was expected.
    fn record(&mut self, node: NodeId, items: Vec<Item>, answer: Option<Vec<Option<Piece>>>) -> bool {
        let refusal = if answer.is_some() { Refusal::Missing } else { Refusal::Silent };
        let (mut pieces, mut fell_short) = (answer.into_iter().flatten(), false);
        for item in items {
            let piece = pieces.next().flatten();
            let Some(search) = self.searches.get_mut(&item) else { continue };
            let worth = search.expected.remove(&node);
            match piece {
                Some(Piece::Whole(content)) => search.whole = Some((node, content)),
                Some(Piece::Shard(number, shard)) => {
                    fell_short |= search.shards.insert(number, shard).is_some() || worth != Some(1);
                }
                None => {
                    self.failures.insert(node, refusal);
                    fell_short = true;
                }
            }
        }
        fell_short
    }

    /// Stops counting on some boxes, whose answers are still welcome. Returns whether there were any.
    fn give_up_on(&mut self, is_late: impl Fn(NodeId) -> bool) -> bool {
        let expected = self.searches.values_mut().map(|search| &mut search.expected);
        let late = expected.flat_map(|expected| expected.extract_if(.., |&node, _| is_late(node)).collect_vec());
        let late: BTreeSet<_> = late.map(|(node, _)| node).collect();
        for &node in &late {
            self.vault.0.link.note_late(node, Lateness::Costly);
            self.failures.entry(node).or_insert(Refusal::Silent);
        }
        self.hedges += u32::from(!late.is_empty());
        !late.is_empty()
    }

    /// Rebuilds and checks what has arrived. Returns whether any of it was wrong.
    async fn settle(&mut self) -> bool {
        if let Some((node, encoded)) = self.searches.get_mut(&Item::Manifest).and_then(|search| search.whole.take()) {
            let manifest =
                (Digest::of(&encoded) == self.object.digest).then(|| wire::decode::<Manifest>(&encoded).ok());
            self.manifest =
                manifest.flatten().filter(|manifest| manifest.0.len() == self.object.chunks as usize).map(Arc::new);
            if self.manifest.is_none() {
                self.failures.insert(node, Refusal::Missing);
                return true;
            }
            self.searches.remove(&Item::Manifest);
        }
        let (Some(manifest), k) = (&self.manifest, self.k) else { return false };
        let ready = self.searches.extract_if(.., |_, search| search.worth_lacking(k) == 0);
        let ready: Vec<_> = ready
            .filter_map(|(item, search)| match item {
                Item::Chunk(chunk) => Some((chunk, manifest.0[chunk as usize], search)),
                Item::Manifest => None,
            })
            .collect();
        if ready.is_empty() {
            return false;
        }
        let rebuilt = ready.iter().map(|(.., search)| search).filter(|search| search.whole.is_none());
        let outrun_holders = rebuilt.flat_map(|search| &search.expected).filter(|&(_, &worth)| worth == k);
        outrun_holders.for_each(|(&node, _)| self.vault.0.link.note_late(node, Lateness::Costly));
        let work = move || {
            let (mut found, mut unsettled, mut failures) = (Vec::new(), Vec::new(), BTreeMap::new());
            for (chunk, info, mut search) in ready {
                let mut content = None;
                while content.is_none() && search.worth_lacking(k) == 0 {
                    content = search.settle(info, k, &mut failures);
                }
                match content {
                    Some(content) => found.push((chunk, content)),
                    None => unsettled.push((Item::Chunk(chunk), search)),
                }
            }
            (found, unsettled, failures)
        };
        let (found, unsettled, failures) = self.vault.0.cpu.brief(work).await;
        let was_wrong = !unsettled.is_empty();
        self.found.extend(found);
        self.searches.extend(unsettled);
        self.failures.extend(failures);
        was_wrong
    }

    fn failure(self) -> VaultError {
        let Object { id, placement, .. } = self.object;
        let what =
            format!("too few of the {} boxes that keep object {:016x} can give it", placement.keepers.len(), id.0);
        self.vault.unavailable(what, self.failures)
    }
}

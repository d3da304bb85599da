//! Whether an object that is short of shards can still be read. Nothing may be given up on its margin alone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use itertools::Itertools;
use xorcast_model::{Digest, NodeId, Object, ObjectId, SegmentId, wire};
use xorcast_net::Class;

use crate::confirm::ROLL_CALLS_MAX;
use crate::keeper::{Refusal, reply, serve_typed};
use crate::{OBJECT_CHUNKS_MAX, TRY_READING, Vault, VaultError, WHOLE_CHUNKS, margin, may_be_readable, packs_of};

const OBJECTS_PER_CALL_MAX: usize = 64;
const READS_AT_ONCE_MAX: usize = 4;
const WORD_WAIT_MAX: Duration = Duration::from_secs(2);
/// Of one segment, until one has answered.
const READERS_MAX: usize = 3;
/// Segments that keep no piece, but may have a route to keepers that this box does not hear.
const OTHER_SEGMENTS_MAX: usize = 16;

type Readers = BTreeMap<ObjectId, NodeId>;

/// Why no box could read an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unread {
    /// Boxes that do not answer may have enough of it.
    OutOfReach,
    Lost,
}

pub fn serve(vault: &Vault) {
    let (shelf, cpu) = (vault.0.shelf.clone(), vault.0.cpu.clone());
    serve_typed(&vault.0.link, WHOLE_CHUNKS, move |objects: Vec<(ObjectId, Digest, u32)>| {
        let (shelf, cpu) = (shelf.clone(), cpu.clone());
        let whole = move |(id, digest, chunks): (ObjectId, Digest, u32)| {
            (0..chunks).take(OBJECT_CHUNKS_MAX).filter(|&it| shelf.read_whole(id, digest, it).is_some()).collect_vec()
        };
        async move { cpu.heavy(move || objects.into_iter().map(whole).collect_vec()).await }
    });
    let inner = Arc::downgrade(&vault.0);
    serve_typed(&vault.0.link, TRY_READING, move |objects: Vec<Object>| {
        let vault = inner.upgrade().map(Vault);
        async move { Some(vault?.try_reading(objects).await) }
    });
}

impl Vault {
    /// Those of these of which every chunk is whole on a keeper that is up, and has just read and checked it.
    pub async fn whole_on_keepers(&self, objects: Vec<&Object>) -> BTreeSet<ObjectId> {
        let (link, mut by_keeper) = (&self.0.link, BTreeMap::<_, Vec<_>>::new());
        let hopeful = objects.into_iter().filter(|it| may_be_readable(it, |node| !link.is_up(node))).collect_vec();
        for whole in hopeful.iter().unique_by(|it| it.id).map(|it| it.whole()) {
            for keeper in &whole.placement.keepers {
                by_keeper.entry(keeper.node).or_default().push((whole.id, whole.digest, whole.chunks));
            }
        }
        let ask = async |(node, own): (NodeId, Vec<(ObjectId, Digest, u32)>)| {
            let mut found = Vec::new();
            for batch in own.chunks(OBJECTS_PER_CALL_MAX) {
                let call = link.call(node, WHOLE_CHUNKS, Class::Repair, wire::encode(&batch));
                let answer = self.while_up(node, WORD_WAIT_MAX.mul_f64(link.slowness()), call).await;
                let Some(Ok(chunks)) = answer.map(reply::<Vec<Vec<u32>>>) else { break };
                found.extend(batch.iter().map(|it| it.0).zip(chunks));
            }
            found
        };
        let calls = by_keeper.into_iter().map(ask).collect_vec();
        let mut whole = BTreeMap::<_, BTreeSet<_>>::new();
        for (id, chunks) in stream::iter(calls).buffer_unordered(ROLL_CALLS_MAX).concat().await {
            whole.entry(id).or_default().extend(chunks);
        }
        for object in hopeful {
            let mut chunks = (0..object.chunks).filter_map(|chunk| object.locate(chunk));
            if !whole.get(&object.id).is_some_and(|own| chunks.all(|(_, chunk)| own.contains(&chunk))) {
                whole.remove(&object.id);
            }
        }
        whole.into_keys().collect()
    }

    /// Those that too few keepers confirm, and of which a read has failed on every segment that keeps a piece. It
    /// fails if such a segment is up and does not say.
    pub async fn unreadable(&self, objects: Vec<&Object>) -> Result<BTreeMap<ObjectId, Unread>, VaultError> {
        let (link, grid) = (&self.0.link, self.0.link.grid());
        let up = BTreeSet::from_iter(grid.nodes().filter(|&node| link.is_up(node)));
        let packs = objects.iter().flat_map(|it| packs_of(it)).filter(|(_, it)| up.contains(&it.node)).collect_vec();
        let audit = self.audit(packs).await;
        let has_lost = |id, node| grid.segment_of(node).is_none() || audit.lost.contains(&(id, node));
        let is_silent = |node| grid.segment_of(node).is_some() && (!up.contains(&node) || audit.silent.contains(&node));
        let is_short = |it: &&Object| margin(it, |node| has_lost(it.id, node) || is_silent(node)) < 0;
        let mut unread = objects.into_iter().filter(is_short).collect_vec();
        let read = self.find_readers(unread.clone()).await?;
        unread.retain(|object| !read.contains_key(&object.id));
        let judge = |object: &Object| {
            let may_return = object.placement.keepers.iter().any(|keeper| is_silent(keeper.node))
                && may_be_readable(object, |node| has_lost(object.id, node));
            (object.id, if may_return { Unread::OutOfReach } else { Unread::Lost })
        };
        Ok(unread.into_iter().map(judge).collect())
    }

    /// For each of these that some box can read, one that just has. It may have a pack that is not listed.
    pub(crate) async fn find_readers(&self, mut unread: Vec<&Object>) -> Result<Readers, VaultError> {
        let (link, grid, mut read) = (&self.0.link, self.0.link.grid(), Readers::new());
        let keepers = unread.iter().flat_map(|it| &it.placement.keepers);
        let keeping = BTreeSet::from_iter(keepers.filter_map(|keeper| grid.segment_of(keeper.node)));
        let others = grid.segment_of(link.id()).into_iter().chain(grid.segments()).take(OTHER_SEGMENTS_MAX);
        for segment in keeping.iter().copied().chain(others).unique().collect_vec() {
            for batch in unread.chunks(OBJECTS_PER_CALL_MAX) {
                match self.try_reading_on(segment, batch).await {
                    Err(error) if keeping.contains(&segment) => return Err(error),
                    outcome => read.extend(outcome.unwrap_or_default()),
                }
            }
            unread.retain(|object| !read.contains_key(&object.id));
        }
        Ok(read)
    }

    async fn try_reading_on(&self, segment: SegmentId, objects: &[&Object]) -> Result<Readers, VaultError> {
        let link = &self.0.link;
        let readers = link.grid().nodes_on(segment).filter(|&node| link.is_up(node)).take(READERS_MAX).collect_vec();
        for (tries, &node) in (0..).zip(&readers) {
            let answer =
                link.unless_stalled(tries, link.call(node, TRY_READING, Class::Repair, wire::encode(&objects))).await;
            if let Some(Ok(Some(read))) = answer.map(reply::<Option<BTreeSet<ObjectId>>>) {
                return Ok(read.into_iter().map(|id| (id, node)).collect());
            }
        }
        let silent =
            readers.into_iter().filter(|&node| link.is_up(node)).map(|node| (node, Refusal::Silent)).collect_vec();
        match silent.is_empty() {
            true => Ok(Readers::new()),
            false => Err(self.unavailable(format!("segment {} does not say what it can read", segment.0), silent)),
        }
    }

    /// Gives those that this box could read.
    async fn try_reading(&self, mut objects: Vec<Object>) -> BTreeSet<ObjectId> {
        let mut read = self.whole_on_keepers(objects.iter().collect()).await;
        objects.retain(|it| !read.contains(&it.id) && may_be_readable(it, |node| !self.0.link.is_up(node)));
        let fetch = async |object: Object| self.fetch_all(Class::Repair, &object).await.ok().map(|_| object.id);
        let mut fetches =
            stream::iter(objects.into_iter().map(fetch).collect_vec()).buffer_unordered(READS_AT_ONCE_MAX);
        while let Some(id) = fetches.next().await {
            read.extend(id);
        }
        read
    }
}

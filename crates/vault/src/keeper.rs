//! What a box does for the others, and the messages that ask for it.

use std::sync::Arc;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xorcast_model::{Cpu, Digest, NodeId, Object, ObjectId, wire};
use xorcast_net::{CallError, Link, Service};

use crate::abridged::{Abridged, Rosters};
use crate::lean::{Copies, PackPolicy};
use crate::listener::Listener;
use crate::pack::Manifest;
use crate::shelf::Shelf;
use crate::{KEEP_CHUNKS, KEEP_PACK, READ};

/// Working out the pack of so small an object takes less time than waking another thread.
const INLINE_BYTES_MAX: usize = 32 << 10;

/// Why a box is of no use to a put or a fetch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error, Serialize, Deserialize)]
pub enum Refusal {
    #[error("not answering")]
    Silent,
    #[error("disk full")]
    DiskFull,
    #[error("disk failing")]
    DiskFailed,
    #[error("copy lost or damaged")]
    Missing,
    #[error("message not understood")]
    Malformed,
    #[error("earlier names not heard")]
    OutOfStep,
}

/// Multicast. The object's keepers are the boxes that are asked, each with the shard that it is to work out.
#[derive(Serialize, Deserialize)]
pub struct KeepChunks {
    pub object: Object,
    pub job: Option<Digest>,
    pub topic: Option<Digest>,
    pub copies: Copies,
    /// New input that no result waits for.
    pub is_unhurried: bool,
    pub manifest: Manifest,
    pub chunks: Chunks,
}

#[derive(Serialize, Deserialize)]
pub enum Chunks {
    Whole(Vec<Bytes>),
    Abridged(Abridged),
}

/// Unicast, to a box that does not hear the multicast.
#[derive(Serialize, Deserialize)]
pub struct KeepPack {
    pub job: Option<Digest>,
    pub is_lean: bool,
    pub pack: Bytes,
}

/// The reply to both: the number of the shard that is now fsynced.
pub type Kept = Result<u8, Refusal>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Item {
    Chunk(u32),
    Manifest,
}

/// A read request is a list of these, and its reply has an `Answer` for each.
#[derive(Serialize, Deserialize)]
pub struct Ask {
    pub id: ObjectId,
    pub items: Vec<Item>,
}

pub type Answer = Vec<Option<Piece>>;

#[derive(Serialize, Deserialize)]
pub enum Piece {
    Whole(Bytes),
    Shard(u8, Bytes),
}

pub fn reply<T: DeserializeOwned>(reply: Result<Bytes, CallError>) -> Result<T, Refusal> {
    wire::decode(&reply.map_err(|_| Refusal::Silent)?).map_err(|_| Refusal::Malformed)
}

/// A request that cannot be decoded gets an empty reply, which cannot be decoded either.
pub fn serve_typed<Q: DeserializeOwned, R: Serialize, F: Future<Output = R> + Send + 'static>(
    link: &Link,
    service: Service,
    handler: impl Fn(Q) -> F + Send + Sync + 'static,
) {
    link.serve(service, move |_, request| {
        let work = wire::decode(&request).ok().map(&handler);
        async move {
            match work {
                Some(work) => wire::encode(&work.await),
                None => Bytes::new(),
            }
        }
    });
}

pub fn serve(link: &Link, shelf: &Arc<Shelf>, cpu: &Cpu, listener: Listener, rosters: Arc<Rosters>) {
    let (me, parts) = (link.id(), (shelf.clone(), cpu.clone()));
    let with_parts = || {
        let parts = parts.clone();
        move || parts.clone()
    };
    let parts = with_parts();
    link.serve(KEEP_CHUNKS, move |origin, request| {
        let ((shelf, cpu), listener, rosters) = (parts(), listener.clone(), rosters.clone());
        async move {
            let (policy, is_small) = (shelf.policy.clone(), request.len() <= INLINE_BYTES_MAX);
            let build = move || own_pack(&request, (origin, me), |it| rosters.restore(origin, it), &listener, &policy);
            let kept: Kept = match if is_small { build() } else { cpu.brief(build).await } {
                Ok((pack, is_unhurried)) => shelf.keep(pack, is_unhurried.then_some(origin), &cpu).await,
                Err(refusal) => Err(refusal),
            };
            wire::encode(&kept)
        }
    });
    let parts = with_parts();
    serve_typed(link, KEEP_PACK, move |pack: KeepPack| {
        let (shelf, cpu) = parts();
        async move { shelf.keep(pack, None, &cpu).await }
    });
    let parts = with_parts();
    serve_typed(link, READ, move |asks: Vec<Ask>| {
        let (shelf, cpu) = parts();
        async move { cpu.brief(move || asks.iter().map(|ask| answer(&shelf, ask)).collect::<Vec<_>>()).await }
    });
}

/// And whether it is unhurried.
pub fn own_pack(
    request: &[u8],
    (origin, me): (NodeId, NodeId),
    restore: impl FnOnce(Abridged) -> Option<Vec<Bytes>>,
    listener: &Listener,
    policy: &PackPolicy,
) -> Result<(KeepPack, bool), Refusal> {
    let KeepChunks { object, job, topic, copies, is_unhurried, manifest, chunks } =
        wire::decode(request).map_err(|_| Refusal::Malformed)?;
    let chunks = match chunks {
        Chunks::Whole(chunks) => chunks,
        Chunks::Abridged(abridged) => restore(abridged).ok_or(Refusal::OutOfStep)?,
    };
    listener.tell(topic, origin, &object, &chunks);
    let keeper = object.placement.keepers.iter().find(|keeper| keeper.node == me).filter(|_| object.placement.k > 0);
    Ok((policy.pack(&object, &manifest, &chunks, *keeper.ok_or(Refusal::Malformed)?, job, copies), is_unhurried))
}

/// It blocks.
pub fn answer(shelf: &Shelf, ask: &Ask) -> Answer {
    let index = shelf.index(ask.id);
    let piece = |item: &Item| {
        let index = index.as_ref()?;
        let &Item::Chunk(chunk) = item else { return Some(Piece::Whole(wire::encode(&index.header.manifest))) };
        if let Some(copy) = shelf.policy.read(ask.id, index.digest, chunk) {
            return Some(Piece::Whole(copy));
        }
        let content = shelf.read_piece(index, chunk)?;
        Some(if index.piece(chunk)?.0.is_whole {
            Piece::Whole(content)
        } else {
            Piece::Shard(index.header.shard, content)
        })
    };
    ask.items.iter().map(piece).collect()
}

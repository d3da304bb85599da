//! The objects of lookup tables, which a box fetches once and keeps from job to job.
//!
//! All boxes of a segment need them at about the same time. So each object has a relay on each segment, which fetches it
//! and multicasts it to its neighbours. If the relay straggles or stalls, the next box in the object's order takes its place.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{SetOnce, oneshot};
use xorcast_model::motion::Motion;
use xorcast_model::{Blob, Digest, MemoryBudget, NodeId, Object, Scratch, wire};
use xorcast_net::{Class, Link};

use super::Shared;
use crate::Env;
use crate::protocol::*;

/// The engine keeps what it builds from them, so they are seldom read. Past this share of the budget they lie on disk.
const BUDGET_DIVISOR: usize = 32;
/// Those that were used longest ago make way.
const KEPT_BYTES_MAX: u64 = 128 << 20;
/// An object counts as at least this, which bounds their number.
const OBJECT_BYTES_MIN: u64 = 16 << 10;
const FETCHES_AT_ONCE: usize = 4;

pub struct Lookups {
    scratch: Scratch,
    kept: Mutex<Kept>,
}

#[derive(Default)]
struct Kept {
    /// Each with the number of its last use.
    objects: BTreeMap<Digest, (u64, Arc<Replica>)>,
    uses: u64,
    bytes: u64,
}

/// One object on this box.
#[derive(Default)]
struct Replica {
    bytes: u64,
    chunks: SetOnce<Vec<Blob>>,
    fetching: tokio::sync::Mutex<()>,
    /// Neighbours that wait for this box to send it.
    askers: Mutex<BTreeSet<NodeId>>,
    /// From then on, it is sent only to those who ask.
    was_multicast: AtomicBool,
    sending: tokio::sync::Mutex<()>,
    /// Of fetching and sending it.
    motion: Motion,
}

impl Lookups {
    pub fn new(ordinary: &Scratch) -> Self {
        let budget = MemoryBudget::new(ordinary.budget().limit_bytes() / BUDGET_DIVISOR);
        Self { scratch: Scratch::new(budget, ordinary.dir().to_owned()), kept: Mutex::default() }
    }

    /// The chunks of all the objects, in order.
    pub async fn chunks(&self, env: &Env, objects: &[Object]) -> Outcome<Vec<Blob>> {
        let each: Vec<_> = objects.iter().map(|object| self.get(env, object)).collect();
        stream::iter(each).buffered(FETCHES_AT_ONCE).try_concat().await
    }

    async fn get(&self, env: &Env, object: &Object) -> Outcome<Vec<Blob>> {
        let (link, replica) = (&env.link, self.replica(object.digest, object.bytes));
        let obtain = async {
            let request = Relay(object.clone());
            for (tries, relay) in (0..).zip(relays(link, object.digest).take_while(|&relay| relay != link.id())) {
                let asking = link.unless_stalled(tries, call(link, relay, Class::Control, &request));
                tokio::select! { biased;
                    // The relay cannot reach the object, but this box may.
                    reply = asking => if let Some(Err(Failure::Job(_))) = reply { break },
                    () = link.straggles(relay) => {}
                }
            }
            replica.motion.carry(self.fetch(env, object, &replica)).await
        };
        tokio::select! { biased;
            chunks = replica.chunks.wait() => Ok(chunks.clone()),
            Err(failure) = obtain => Err(failure),
        }
    }

    fn replica(&self, digest: Digest, bytes: u64) -> Arc<Replica> {
        let Kept { objects, uses, bytes: kept_bytes } = &mut *self.kept.lock();
        let is_damaged = |it: &Replica| it.chunks.get().is_some_and(|chunks| chunks.iter().any(Blob::is_damaged));
        objects.extract_if(digest..=digest, |_, it| is_damaged(&it.1)).for_each(|(_, it)| *kept_bytes -= it.1.bytes);
        let (last_use, replica) = objects.entry(digest).or_insert_with(|| {
            let bytes = bytes.max(OBJECT_BYTES_MIN);
            *kept_bytes += bytes;
            (0, Arc::new(Replica { bytes, ..Replica::default() }))
        });
        *uses += 1;
        *last_use = *uses;
        let replica = replica.clone();
        while *kept_bytes > KEPT_BYTES_MAX
            && let Some((&oldest, _)) = objects.iter().min_by_key(|(_, (last_use, _))| last_use)
        {
            *kept_bytes -= objects.remove(&oldest).expect("it was just found").1.bytes;
        }
        replica
    }

    async fn fetch(&self, env: &Env, object: &Object, replica: &Replica) -> Outcome<()> {
        let _turn = replica.fetching.lock().await;
        if replica.chunks.initialized() {
            return Ok(());
        }
        self.keep(env, replica, env.vault.fetch_all(Class::Plain, object).await?).await
    }

    async fn keep(&self, env: &Env, replica: &Replica, chunks: Vec<Bytes>) -> Outcome<()> {
        let scratch = self.scratch.clone();
        // A chunk that stayed a part of its message would hold all of that in memory.
        let keep = move || chunks.iter().map(|chunk| scratch.keep(chunk.to_vec())).collect::<Result<_, _>>();
        _ = replica.chunks.set(env.cpu.brief(keep).await?);
        Ok(())
    }

    async fn relay(&self, env: &Env, asker: NodeId, object: &Object, replica: &Replica) -> Outcome<()> {
        let link = &env.link;
        replica.askers.lock().insert(asker);
        self.fetch(env, object, replica).await?;
        let _turn = replica.sending.lock().await;
        let mut receivers = Vec::from_iter(std::mem::take(&mut *replica.askers.lock()));
        if !replica.was_multicast.swap(true, Ordering::Relaxed) {
            receivers = neighbours(link).into_iter().filter(|&node| node != link.id()).collect();
        }
        if receivers.is_empty() {
            return Ok(());
        }
        let chunks = replica.chunks.wait().await.clone();
        let chunks = env.cpu.brief(move || chunks.iter().map(Blob::read_all).collect::<Result<_, _>>()).await?;
        let mut replies = multicall(link, &receivers, Class::Plain, &Relayed { digest: object.digest, chunks });
        let hearing = async {
            while let Some((node, reply)) = replies.next().await {
                if reply.is_ok() {
                    replica.askers.lock().remove(&node);
                }
            }
        };
        link.unless_stalled(0, hearing).await;
        Ok(())
    }
}

pub async fn relay(worker: Arc<Shared>, asker: NodeId, Relay(object): Relay) -> Outcome<()> {
    // Others wait for it too, so it goes on even if this asker gives up.
    let (relay, (tell, told)) = (worker.clone(), oneshot::channel());
    let replica = worker.caches.lookups.replica(object.digest, object.bytes);
    let motion = replica.motion.clone();
    let relaying = async move { tell.send(relay.caches.lookups.relay(&relay.env, asker, &object, &replica).await) };
    worker.spawn(motion.carry(relaying));
    told.await.map_err(|_| Failure::of_box("the box is shutting down"))?
}

pub async fn receive(worker: Arc<Shared>, Relayed { digest, chunks }: Relayed) -> Outcome<()> {
    let lookups = &worker.caches.lookups;
    let replica = lookups.replica(digest, chunks.iter().map(|chunk| chunk.len() as u64).sum());
    replica.was_multicast.store(true, Ordering::Relaxed);
    if replica.chunks.initialized() { Ok(()) } else { lookups.keep(&worker.env, &replica, chunks).await }
}

/// The boxes of this segment that are up.
fn neighbours(link: &Link) -> Vec<NodeId> {
    let grid = link.grid();
    grid.nodes().filter(|&node| grid.segment_of(node) == grid.segment_of(link.id()) && link.is_up(node)).collect()
}

/// In an order that all boxes of the segment agree on.
fn relays(link: &Link, object: Digest) -> impl Iterator<Item = NodeId> {
    let mut relays = neighbours(link);
    relays.sort_by_cached_key(|node| Digest::of(&wire::encode(&(object, node))));
    relays.into_iter().filter(|&node| link.keeps_pace(node))
}

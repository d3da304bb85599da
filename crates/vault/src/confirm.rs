//! Asks keepers whether they have their packs now. The log only lists where packs were put.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, future, stream};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};
use xorcast_model::{Cpu, Keeper, NodeId, Object, ObjectId, wire};
use xorcast_net::{Class, Incarnation, Lateness, Link};

use crate::keeper::{reply, serve_typed};
use crate::shelf::Shelf;
use crate::{AUDIT, Protection, ROLL_CALL, Vault, VaultError, margin};

/// Longer than the link takes to see that a paused box is down.
const CONFIRMATION_WAIT: Duration = Duration::from_secs(1);
/// From the start of a put. An answer to the question would be as old by the time that the last had come.
const PUT_CONFIRMS_FOR: Duration = Duration::from_millis(300);
const AUDIT_WAIT: Duration = Duration::from_secs(5);
/// On a thin link, more at once would hold up the log's heartbeats.
const ROLL_CALLS_MAX: usize = 32;
/// How often a wait looks whether its box is down.
const HEALTH_INTERVAL: Duration = Duration::from_millis(100);
const AUDIT_CALLS_MAX: usize = 128;
const HEADERS_PER_TURN: usize = 16;
const RESTORES_AT_ONCE: usize = 4;

/// Changes whenever a box may have lost a pack. While it stays the same, what the box has confirmed still holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generation {
    run: Option<Incarnation>,
    losses: u64,
}

/// Whether a box answers from what it knows, or looks at its disk again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Look {
    Memory,
    Disk,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Audit {
    /// Listed keepers that answered, and have no intact pack.
    pub lost: BTreeSet<(ObjectId, NodeId)>,
    /// Keepers that did not answer. Nothing is known of their packs.
    pub silent: BTreeSet<NodeId>,
}

/// An object's ID and a shard's number. IDs are random, so bytes are shorter on the wire than a varint.
type Pack = ([u8; 8], u8);

fn id_of(pack: Pack) -> ObjectId {
    ObjectId(u64::from_le_bytes(pack.0))
}

pub fn serve(link: &Link, shelf: &Arc<Shelf>, cpu: &Cpu) {
    let (own, cpu) = (shelf.clone(), cpu.clone());
    serve_typed(link, AUDIT, move |(packs, look)| lacking(own.clone(), cpu.clone(), packs, look));
    let (shelf, run) = (shelf.clone(), link.incarnation(link.id()));
    serve_typed(link, ROLL_CALL, move |look: Look| {
        let shelf = shelf.clone();
        async move {
            if look == Look::Disk {
                shelf.notice_vanished_packs().await.ok()?;
            }
            Some(Generation { run, losses: shelf.losses() })
        }
    });
}

/// Those of `packs` that are not here with a sound header and length, and without known damage.
async fn lacking(shelf: Arc<Shelf>, cpu: Cpu, mut packs: Vec<Pack>, look: Look) -> Vec<Pack> {
    packs.retain(|&pack| look == Look::Disk || shelf.known_shard(id_of(pack)) != Some(pack.1));
    let (present, mut lacking): (Vec<_>, Vec<_>) = packs.into_iter().partition(|&pack| shelf.has(id_of(pack)));
    // Behind a job's heavy work, a sound box would seem silent.
    for turn in present.chunks(HEADERS_PER_TURN) {
        let (shelf, mut turn) = (shelf.clone(), turn.to_vec());
        let read = move || {
            turn.retain(|&pack| {
                shelf.read_index(id_of(pack)).is_none() || shelf.known_shard(id_of(pack)) != Some(pack.1)
            });
            turn
        };
        lacking.extend(cpu.brief(read).await);
    }
    lacking
}

fn by_keeper(packs: impl IntoIterator<Item = (ObjectId, Keeper)>) -> BTreeMap<NodeId, Vec<Pack>> {
    let mut listed = BTreeMap::<_, Vec<_>>::new();
    for (id, keeper) in packs {
        listed.entry(keeper.node).or_default().push((id.0.to_le_bytes(), keeper.shard));
    }
    // Excerpts share their packs.
    for packs in listed.values_mut() {
        packs.sort_unstable();
        packs.dedup();
    }
    listed
}

/// Every pack that is listed for the object.
pub fn packs_of(object: &Object) -> impl Iterator<Item = (ObjectId, Keeper)> {
    object.placement.keepers.iter().map(|&keeper| (object.id, keeper))
}

impl Vault {
    /// The generation of every box that answers in time.
    pub async fn roll_call(&self, look: Look) -> BTreeMap<NodeId, Generation> {
        let ask = async |node| {
            let call = self.0.link.call(node, ROLL_CALL, Class::Control, wire::encode(&look));
            let generation: Option<_> = reply(self.while_up(node, AUDIT_WAIT, call).await?).ok()?;
            Some((node, generation?))
        };
        let nodes: Vec<_> = self.0.link.grid().nodes().collect();
        let calls: Vec<_> = nodes.into_iter().map(ask).collect();
        stream::iter(calls).buffer_unordered(ROLL_CALLS_MAX).filter_map(future::ready).collect().await
    }

    /// Asks keepers whether they still have these packs. A keeper reads each header once in a run. Damage inside a
    /// pack shows once a read or the keeper's `scrub` has met it.
    pub async fn audit(&self, packs: impl IntoIterator<Item = (ObjectId, Keeper)>) -> Audit {
        let ask = async |(node, packs): (NodeId, Vec<Pack>)| {
            let call = self.0.link.call(node, AUDIT, Class::Repair, wire::encode(&(packs, Look::Memory)));
            (node, self.while_up(node, AUDIT_WAIT, call).await.and_then(|it| reply::<Vec<Pack>>(it).ok()))
        };
        let calls: Vec<_> = by_keeper(packs).into_iter().map(ask).collect();
        let (mut answers, mut audit) = (stream::iter(calls).buffer_unordered(AUDIT_CALLS_MAX), Audit::default());
        while let Some((node, lacking)) = answers.next().await {
            match lacking {
                Some(lacking) => audit.lost.extend(lacking.into_iter().map(|pack| (id_of(pack), node))),
                None => _ = audit.silent.insert(node),
            }
        }
        audit
    }

    /// Whether every object can be read from keepers that confirm their packs now, and lacks nothing of the margin
    /// that `put` gave it but the boxes that are down. A keeper that is up and does not answer in time counts as lost.
    pub async fn is_confirmed(&self, objects: &[Object], protection: Protection) -> bool {
        let wanted = self.boxes_needed(protection) as i32 - 1;
        let is_enough = |object: &Object, is_unconfirmed: &dyn Fn(NodeId) -> bool| {
            margin(object, is_unconfirmed) >= 0
                && margin(object, |node| is_unconfirmed(node) && self.0.link.is_up(node)) >= wanted
        };
        self.shortfalls(objects, is_enough).await.is_empty()
    }

    /// Returns once keepers have just confirmed, or stored anew, all the copies that `put` gives an output. A part
    /// that was stored a while ago may have lost any number of them since. Of one that this box has only just put, the
    /// keepers' answers to that are the confirmation.
    pub async fn secure_output(&self, output: &mut xorcast_model::Output) -> Result<(), VaultError> {
        let wholes = output.parts.iter().unique_by(|part| part.object.id).map(|part| part.object.whole().into_owned());
        let objects: Vec<_> = wholes.filter(|object| !self.is_just_put(object)).collect();
        let is_enough = |object: &Object, is_unconfirmed: &dyn Fn(NodeId) -> bool| {
            self.is_protected(object, Protection::Copies, is_unconfirmed)
        };
        let restore = async |(part, lost): (usize, BTreeSet<NodeId>)| {
            lost.iter().for_each(|&node| self.0.link.note_late(node, Lateness::Costly));
            let restored = self.restore(&objects[part], Protection::Copies, |node| lost.contains(&node)).await?;
            Ok::<_, VaultError>((part, restored))
        };
        let restores: Vec<_> = self.shortfalls(&objects, is_enough).await.into_iter().map(restore).collect();
        let restored: Vec<_> = stream::iter(restores).buffer_unordered(RESTORES_AT_ONCE).try_collect().await?;
        for (index, whole) in restored {
            let parts = output.parts.iter_mut().filter(|part| part.object.id == objects[index].id);
            parts.for_each(|part| part.object = part.object.within(&whole));
        }
        Ok(())
    }

    fn is_just_put(&self, object: &Object) -> bool {
        let is_it = |&(id, began): &(ObjectId, Instant)| id == object.id && began.elapsed() < PUT_CONFIRMS_FOR;
        self.0.last_output.lock().as_ref().is_some_and(is_it)
            && self.is_protected(object, Protection::Copies, |node| !self.0.link.is_up(node))
    }

    /// Waits for keepers only until all objects have enough. Gives the others' indexes and unconfirmed keepers.
    async fn shortfalls(
        &self,
        objects: &[Object],
        is_enough: impl Fn(&Object, &dyn Fn(NodeId) -> bool) -> bool,
    ) -> Vec<(usize, BTreeSet<NodeId>)> {
        let ask = async |(node, packs): (NodeId, Vec<Pack>)| {
            let call = self.0.link.call(node, AUDIT, Class::Control, wire::encode(&(&packs, Look::Disk)));
            let lacking: BTreeSet<Pack> = reply(self.while_up(node, CONFIRMATION_WAIT, call).await?).ok()?;
            let kept = packs.into_iter().filter(move |pack| !lacking.contains(pack));
            Some(kept.map(move |pack| (id_of(pack), node)))
        };
        let mut answers: FuturesUnordered<_> =
            by_keeper(objects.iter().flat_map(packs_of)).into_iter().map(ask).collect();
        let (mut confirmed, mut short) = (BTreeSet::new(), Vec::from_iter(0..objects.len()));
        while !short.is_empty()
            && let Some(kept) = answers.next().await
        {
            confirmed.extend(kept.into_iter().flatten());
            short.retain(|&i| !is_enough(&objects[i], &|node| !confirmed.contains(&(objects[i].id, node))));
        }
        let unconfirmed = |object| {
            let packs = packs_of(object).map(|(id, keeper)| (id, keeper.node));
            packs.filter(|pack| !confirmed.contains(pack)).map(|(_, node)| node).collect()
        };
        short.into_iter().map(|i| (i, unconfirmed(&objects[i]))).collect()
    }

    /// `None` if the box is down, goes down, or takes longer than `wait`.
    pub(crate) async fn while_up<T>(&self, node: NodeId, wait: Duration, call: impl Future<Output = T>) -> Option<T> {
        let (mut call, started) = (std::pin::pin!(call), Instant::now());
        while self.0.link.is_up(node) && started.elapsed() < wait {
            if let Ok(answer) = timeout(HEALTH_INTERVAL, &mut call).await {
                return Some(answer);
            }
        }
        None
    }
}

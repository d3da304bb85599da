//! Asks keepers whether they have their packs now. The log only lists where packs were put.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use xorcast_model::{Keeper, NodeId, Object, ObjectId, wire};
use xorcast_net::{Class, Incarnation, Lateness, Link};

use crate::keeper::{reply, serve_typed};
use crate::shelf::Shelf;
use crate::{Protection, ROLL_CALL, Vault, VaultError, margin};

/// Longer than the link takes to see that a paused box is down.
const CONFIRMATION_WAIT: Duration = Duration::from_secs(1);
/// From a put's first answer. An answer to the question would be as old by the time that the last had come.
const PUT_CONFIRMS_FOR: Duration = Duration::from_millis(300);
/// Once an object is known to be readable, its other keepers have as long again to answer, and this.
const LAGGARD_GRACE: Duration = Duration::from_millis(100);
/// What was put more lately is asked about only once it is listed.
const SLOW_FILE_TIME: Duration = Duration::from_secs(5);
const AUDIT_WAIT: Duration = Duration::from_secs(5);
/// On a thin link, more at once would hold up the log's heartbeats.
pub const ROLL_CALLS_MAX: usize = 32;
/// How often a wait looks whether its box is down.
pub const HEALTH_INTERVAL: Duration = Duration::from_millis(100);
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

/// Whether a keeper has each of its packs.
type Words = Vec<((ObjectId, NodeId), bool)>;

pub fn serve(link: &Link, shelf: &Arc<Shelf>) {
    let (shelf, run) = (shelf.clone(), link.incarnation(link.id()));
    serve_typed(link, ROLL_CALL, move |look: Look| {
        let shelf = shelf.clone();
        async move {
            if look == Look::Disk {
                shelf.notice_vanished_packs().await.ok()?;
            }
            (!shelf.is_unlistable()).then(|| Generation { run, losses: shelf.losses() })
        }
    });
}

/// An excerpt's few chunks say nothing of the others in its packs.
fn wholes<'a>(objects: impl IntoIterator<Item = &'a Object>) -> Vec<Object> {
    objects.into_iter().unique_by(|object| object.id).map(|object| object.whole().into_owned()).collect()
}

/// Every pack that is listed for the object.
pub fn packs_of(object: &Object) -> impl Iterator<Item = (ObjectId, Keeper)> {
    object.placement.keepers.iter().map(|&keeper| (object.id, keeper))
}

impl Vault {
    /// The generation of every box that answers in time.
    pub async fn roll_call(&self, look: Look) -> BTreeMap<NodeId, Generation> {
        self.roll_call_of(self.0.link.grid().nodes(), look).await
    }

    pub async fn roll_call_of(&self, boxes: impl Iterator<Item = NodeId>, look: Look) -> BTreeMap<NodeId, Generation> {
        let link = &self.0.link;
        let mut awaited = BTreeSet::from_iter(boxes.filter(|&node| link.is_up(node)));
        let asked = Vec::from_iter(awaited.iter().copied());
        let mut answers = link.multicall_by_segment(&asked, ROLL_CALL, Class::Control, wire::encode(&look));
        let (mut generations, mut last_answer) = (BTreeMap::new(), Instant::now());
        while awaited.iter().any(|&node| link.is_up(node)) && last_answer.elapsed() < AUDIT_WAIT {
            if let Ok(Some((node, answer))) = timeout(HEALTH_INTERVAL, answers.next()).await {
                awaited.remove(&node);
                generations.extend(reply::<Option<_>>(answer).ok().flatten().map(|generation| (node, generation)));
                last_answer = Instant::now();
            }
        }
        generations
    }

    /// Asks keepers whether they still have these packs. A keeper reads each header once in a run. Damage inside a
    /// pack shows once a read or the keeper's `scrub` has met it.
    pub async fn audit(&self, packs: impl IntoIterator<Item = (ObjectId, Keeper)>) -> Audit {
        let (mut answers, mut audit) =
            (self.ask_keepers(packs, Look::Memory, Class::Repair, AUDIT_WAIT), Audit::default());
        while let Some((node, words)) = answers.next().await {
            match words {
                Some(words) => audit.lost.extend(words.into_iter().filter(|(_, has)| !has).map(|(id, _)| (id, node))),
                None => _ = audit.silent.insert(node),
            }
        }
        audit
    }

    /// Whether each keeper has its pack of each object, as far as the keepers say so within a second or so.
    pub async fn words_of_keepers(&self, objects: &[Object]) -> BTreeMap<(ObjectId, NodeId), bool> {
        self.words(objects, Look::Memory, CONFIRMATION_WAIT).concat().await.into_iter().collect()
    }

    /// Whether every object can be read from keepers that confirm their packs now, and lacks nothing of the margin
    /// that `put` gave it but the boxes that are down. A keeper that is up and does not answer in time counts as lost.
    pub async fn is_confirmed(&self, objects: &[Object], protection: Protection) -> bool {
        let wanted = self.boxes_needed(protection) as i32 - 1;
        let is_enough = |object: &Object, is_unconfirmed: &dyn Fn(NodeId) -> bool| {
            margin(object, is_unconfirmed) >= 0
                && margin(object, |node| is_unconfirmed(node) && self.0.link.is_up(node)) >= wanted
        };
        self.shortfalls(&wholes(objects), Look::Disk, is_enough).await.is_empty()
    }

    /// For input that the log has just listed, and that is to be acknowledged. No survey has looked after it until now.
    ///
    /// Every object must be readable from keepers that confirm it, and those that lack it must leave it its margin. A
    /// keeper that is far behind the others is one of the s faults, and is not waited for.
    pub async fn is_still_stored<'a>(&self, objects: impl IntoIterator<Item = &'a Object>) -> bool {
        let mut objects = wholes(objects);
        objects.retain(|object| self.0.holds.age(object.id).is_none_or(|age| age >= PUT_CONFIRMS_FOR));
        let least_margin = |is_lost: &dyn Fn((ObjectId, NodeId)) -> bool| {
            objects.iter().map(|object| margin(object, |node| is_lost((object.id, node)))).min().unwrap_or(i32::MAX)
        };
        let (began, s) = (Instant::now(), i32::from(self.0.config.s));
        let mut answers = self.words(&objects, Look::Memory, AUDIT_WAIT);
        let (mut words, mut confirmed_margin) = (BTreeMap::new(), least_margin(&|_| true));
        let mut grace = pin!(OptionFuture::from(None));
        while confirmed_margin < s {
            tokio::select! { biased;
                answer = answers.next() => match answer {
                    Some(answer) => words.extend(answer),
                    None => break,
                },
                Some(()) = &mut grace => break,
            }
            let was_readable = confirmed_margin >= 0;
            confirmed_margin = least_margin(&|pack| words.get(&pack) != Some(&true));
            if confirmed_margin >= 0 && !was_readable {
                grace.set(Some(sleep(began.elapsed() + LAGGARD_GRACE)).into());
            }
        }
        confirmed_margin >= 0 && least_margin(&|pack| words.get(&pack) == Some(&false)) >= s
    }

    /// Whether input that was put a while ago is short of the margin that `put` gave it, by keepers that are down or say that
    /// they lack it. One that is only late does not count, so this is no confirmation. Input that `survives_segment` was given
    /// no keeper that it can spare.
    pub async fn has_lost_margin(&self, objects: Vec<&Object>, survives_segment: bool) -> bool {
        let (objects, wanted) = (wholes(objects), self.boxes_needed(Protection::Shards) as i32 - 1);
        let is_short = |is_lost: &dyn Fn(ObjectId, NodeId) -> bool| {
            objects.iter().any(|object| {
                margin(object, |node| is_lost(object.id, node)) < wanted
                    || survives_segment && packs_of(object).any(|(id, keeper)| is_lost(id, keeper.node))
            })
        };
        let (mut answers, mut words) = (self.words(&objects, Look::Memory, AUDIT_WAIT), BTreeMap::new());
        while is_short(&|id, node| words.get(&(id, node)) != Some(&true))
            && let Some(answer) = answers.next().await
        {
            words.extend(answer);
        }
        is_short(&|id, node| words.get(&(id, node)).map_or(!self.0.link.is_up(node), |has| !has))
    }

    /// Makes up for the packs that a slow file's first objects have lost, so that the log lists none that is short.
    pub async fn secure_input(&self, mut objects: Vec<&mut Object>) -> Result<(), VaultError> {
        objects.retain(|object| self.0.holds.age(object.id).is_some_and(|age| age >= SLOW_FILE_TIME));
        self.secure(objects, Protection::Shards, self.boxes_needed(Protection::Shards), Look::Memory).await
    }

    /// Returns once keepers have just confirmed, or stored anew, all the copies that `put` gives an output, and enough
    /// for the loss of `s` boxes, which is more while the grid's s is being lowered. A part
    /// that was stored a while ago may have lost any number of them since. Of one that has only just been put, the
    /// keepers' answers to that are the confirmation.
    pub async fn secure_output(&self, output: &mut xorcast_model::Output, s: u16) -> Result<(), VaultError> {
        let copies = self.boxes_needed(Protection::Copies).max(usize::from(s) + 1);
        let objects = output.parts.iter_mut().map(|part| &mut part.object);
        let objects = objects.filter(|object| !self.is_just_put(object, copies)).collect();
        self.secure(objects, Protection::Copies, copies, Look::Disk).await
    }

    /// Some box has put this part, and began no earlier than `began`.
    pub fn note_output_put(&self, id: ObjectId, began: Instant) {
        let fresh = &mut *self.0.fresh_outputs.lock();
        fresh.retain(|_, began| began.elapsed() < CONFIRMATION_WAIT);
        fresh.insert(id, began);
    }

    /// Its keepers' words are no older than those that a confirmation accepts. They count once: a revision that shares the
    /// part began after them.
    fn is_just_put(&self, object: &Object, copies: usize) -> bool {
        self.0.fresh_outputs.lock().remove(&object.id).is_some_and(|began| began.elapsed() < CONFIRMATION_WAIT)
            && self.is_protected_on(object, Protection::Copies, copies, |node| !self.0.link.is_up(node))
    }

    async fn secure(
        &self,
        mut parts: Vec<&mut Object>,
        protection: Protection,
        boxes_needed: usize,
        look: Look,
    ) -> Result<(), VaultError> {
        let objects = wholes(parts.iter().map(|part| &**part));
        let is_enough = |object: &Object, is_unconfirmed: &dyn Fn(NodeId) -> bool| {
            self.is_in_place(object, protection, boxes_needed, is_unconfirmed)
        };
        let restore = async |(index, lost): (usize, BTreeSet<NodeId>)| {
            lost.iter().for_each(|&node| self.0.link.note_late(node, Lateness::Costly));
            let restored =
                self.restore_whole(&objects[index], protection, None, boxes_needed, |node| lost.contains(&node));
            Ok::<_, VaultError>((index, restored.await?))
        };
        let restores: Vec<_> = self.shortfalls(&objects, look, is_enough).await.into_iter().map(restore).collect();
        let restored: Vec<_> = stream::iter(restores).buffer_unordered(RESTORES_AT_ONCE).try_collect().await?;
        for (index, whole) in restored {
            parts.iter_mut().filter(|part| part.id == objects[index].id).for_each(|part| **part = part.within(&whole));
        }
        Ok(())
    }

    /// Waits for keepers only until all objects have enough. Gives the others' indexes and unconfirmed keepers.
    async fn shortfalls(
        &self,
        objects: &[Object],
        look: Look,
        is_enough: impl Fn(&Object, &dyn Fn(NodeId) -> bool) -> bool,
    ) -> Vec<(usize, BTreeSet<NodeId>)> {
        let mut answers = self.words(objects, look, CONFIRMATION_WAIT);
        let (mut confirmed, mut short) = (BTreeSet::new(), Vec::from_iter(0..objects.len()));
        while !short.is_empty()
            && let Some(words) = answers.next().await
        {
            confirmed.extend(words.into_iter().filter_map(|(pack, is_kept)| is_kept.then_some(pack)));
            short.retain(|&i| !is_enough(&objects[i], &|node| !confirmed.contains(&(objects[i].id, node))));
        }
        let unconfirmed = |object| {
            let packs = packs_of(object).map(|(id, keeper)| (id, keeper.node));
            packs.filter(|pack| !confirmed.contains(pack)).map(|(_, node)| node).collect()
        };
        short.into_iter().map(|i| (i, unconfirmed(&objects[i]))).collect()
    }

    /// For each keeper, whether it has each of its packs. One that is silent for `wait` says nothing.
    fn words(&self, objects: &[Object], look: Look, wait: Duration) -> BoxStream<'_, Words> {
        let answers = self.ask_keepers(objects.iter().flat_map(packs_of), look, Class::Control, wait);
        answers.map(|(node, words)| words.into_iter().flatten().map(|(id, has)| ((id, node), has)).collect()).boxed()
    }

    /// `None` if the box is down, goes down, or takes longer than `wait`.
    pub(crate) async fn while_up<T>(&self, node: NodeId, wait: Duration, call: impl Future<Output = T>) -> Option<T> {
        let (mut call, started) = (pin!(call), Instant::now());
        while self.0.link.is_up(node) && started.elapsed() < wait {
            if let Ok(answer) = timeout(HEALTH_INTERVAL, &mut call).await {
                return Some(answer);
            }
        }
        None
    }
}

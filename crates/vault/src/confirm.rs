//! Asks keepers whether they have their packs now. The log only lists where packs were put.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{BoxStream, Fuse};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};
use xorcast_model::{Keeper, NodeId, Object, ObjectId, wire};
use xorcast_net::{Class, Incarnation, Lateness, Link};

use crate::keeper::{reply, serve_typed};
use crate::shelf::Shelf;
use crate::{Far, Protection, ROLL_CALL, Vault, VaultError, margin};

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

type IsLost<'a> = &'a dyn Fn(NodeId) -> bool;

/// What a put gives an object.
#[derive(Clone, Copy)]
struct Promise<'a> {
    vault: &'a Vault,
    protection: Protection,
    boxes_needed: usize,
    far: Option<Far>,
}

impl Promise<'_> {
    /// Whether it can be read, and without any one segment if its table asks for that.
    fn is_at_hand(&self, object: &Object, is_lost: IsLost) -> bool {
        margin(object, is_lost) >= 0 && !(self.far == Some(Far::Input) && self.vault.is_unspread(object, None, is_lost))
    }

    fn is_kept(&self, object: &Object, is_lost: IsLost) -> bool {
        margin(object, is_lost) >= self.boxes_needed as i32 - 1
            && self.far.is_none_or(|far| self.vault.has_its_far_shards(object, far, is_lost))
    }
}

/// What keepers have said so far.
struct Hearing<'a> {
    objects: &'a [Object],
    answers: Fuse<BoxStream<'a, Words>>,
    words: BTreeMap<(ObjectId, NodeId), bool>,
}

impl<'a> Hearing<'a> {
    /// Listens until each object has enough without the keepers that have not confirmed it. Gives those that never do.
    async fn until(&mut self, is_enough: impl Fn(&Object, IsLost) -> bool) -> Vec<&'a Object> {
        let mut short = Vec::from_iter(self.objects);
        loop {
            short.retain(|object| !is_enough(object, &|node| self.word(object, node) != Some(true)));
            if short.is_empty() {
                return short;
            }
            let Some(words) = self.answers.next().await else { return short };
            self.words.extend(words);
        }
    }

    fn word(&self, object: &Object, keeper: NodeId) -> Option<bool> {
        self.words.get(&(object.id, keeper)).copied()
    }
}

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

    /// Whether every object is at hand by keepers that confirm their packs now, and lacks nothing that `put` gave it but the
    /// boxes that are down. A keeper that is up and does not answer in time counts as lost.
    pub async fn is_confirmed(&self, objects: &[Object], protection: Protection, far: Option<Far>) -> bool {
        let (objects, promise) = (wholes(objects), self.promise(protection, far));
        let is_enough = |object: &Object, is_unconfirmed: IsLost| {
            promise.is_at_hand(object, is_unconfirmed)
                && promise.is_kept(object, &|node| is_unconfirmed(node) && self.0.link.is_up(node))
        };
        self.hearing(&objects, Look::Disk, CONFIRMATION_WAIT).until(is_enough).await.is_empty()
    }

    /// For input that the log has just listed, and that is to be acknowledged. No survey has looked after it until now.
    ///
    /// Every object must be at hand by keepers that confirm it, and those that lack it must leave it what `put` gave it. A
    /// keeper that is far behind the others is one of the s faults, and is not waited for.
    pub async fn is_still_stored<'a>(&self, objects: impl IntoIterator<Item = &'a Object>, far: Option<Far>) -> bool {
        let (mut objects, promise) = (wholes(objects), self.promise(Protection::Shards, far));
        objects.retain(|object| self.0.holds.age(object.id).is_none_or(|age| age >= PUT_CONFIRMS_FOR));
        let (began, mut hearing) = (Instant::now(), self.hearing(&objects, Look::Memory, AUDIT_WAIT));
        if !hearing.until(|object, is_lost| promise.is_at_hand(object, is_lost)).await.is_empty() {
            return false;
        }
        let all_is_kept = hearing.until(|object, is_lost| promise.is_kept(object, is_lost));
        _ = timeout(began.elapsed() + LAGGARD_GRACE, all_is_kept).await;
        objects.iter().all(|object| promise.is_kept(object, &|node| hearing.word(object, node) == Some(false)))
    }

    /// Whether input that was put a while ago is short of what `put` gave it, by keepers that are down or say that they lack
    /// it. One that is only late does not count, so this is no confirmation.
    pub async fn has_lost_margin(&self, objects: Vec<&Object>, far: Option<Far>) -> bool {
        let (objects, promise) = (wholes(objects), self.promise(Protection::Shards, far));
        let mut hearing = self.hearing(&objects, Look::Memory, AUDIT_WAIT);
        let doubted = hearing.until(|object, is_lost| promise.is_kept(object, is_lost)).await;
        let is_lost = |object, node| hearing.word(object, node).map_or(!self.0.link.is_up(node), |has| !has);
        doubted.into_iter().any(|object| !promise.is_kept(object, &|node| is_lost(object, node)))
    }

    /// Makes up for the packs that a slow file's first objects have lost, so that the log lists none that is short.
    pub async fn secure_input(&self, mut objects: Vec<&mut Object>, far: Option<Far>) -> Result<(), VaultError> {
        objects.retain(|object| self.0.holds.age(object.id).is_some_and(|age| age >= SLOW_FILE_TIME));
        self.secure(objects, self.promise(Protection::Shards, far), Look::Memory).await
    }

    /// Returns once keepers have just confirmed, or stored anew, all the copies that `put` gives an output, and enough
    /// for the loss of `s` boxes, which is more while the grid's s is being lowered. A part
    /// that was stored a while ago may have lost any number of them since. Of one that has only just been put, the
    /// keepers' answers to that are the confirmation.
    pub async fn secure_output(&self, output: &mut xorcast_model::Output, s: u16) -> Result<(), VaultError> {
        let copies = self.boxes_needed(Protection::Copies).max(usize::from(s) + 1);
        let objects = output.parts.iter_mut().map(|part| &mut part.object);
        let objects = objects.filter(|object| !self.is_just_put(object, copies)).collect();
        self.secure(objects, Promise { boxes_needed: copies, ..self.promise(Protection::Copies, None) }, Look::Disk)
            .await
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

    async fn secure(&self, mut parts: Vec<&mut Object>, promise: Promise<'_>, look: Look) -> Result<(), VaultError> {
        let (objects, Promise { protection, far, boxes_needed, .. }) = (wholes(parts.iter().map(|it| &**it)), promise);
        let is_enough = |object: &Object, is_unconfirmed: IsLost| {
            promise.is_kept(object, is_unconfirmed)
                && self.is_in_place(object, protection, boxes_needed, is_unconfirmed)
        };
        let mut hearing = self.hearing(&objects, look, CONFIRMATION_WAIT);
        let short = hearing.until(is_enough).await;
        let restore = |object| {
            let keepers = packs_of(object).map(|(_, keeper)| keeper.node);
            let lost = BTreeSet::from_iter(keepers.filter(|&node| hearing.word(object, node) != Some(true)));
            async move {
                lost.iter().for_each(|&node| self.0.link.note_late(node, Lateness::Costly));
                let restored = self.restore_whole(object, protection, far, boxes_needed, |node| lost.contains(&node));
                Ok::<_, VaultError>((object.id, restored.await?))
            }
        };
        let restores = Vec::from_iter(short.into_iter().map(restore));
        drop(hearing);
        let restored: Vec<_> = stream::iter(restores).buffer_unordered(RESTORES_AT_ONCE).try_collect().await?;
        for (id, whole) in restored {
            parts.iter_mut().filter(|part| part.id == id).for_each(|part| **part = part.within(&whole));
        }
        Ok(())
    }

    fn promise(&self, protection: Protection, far: Option<Far>) -> Promise<'_> {
        Promise { vault: self, protection, boxes_needed: self.boxes_needed(protection), far }
    }

    fn hearing<'a>(&'a self, objects: &'a [Object], look: Look, wait: Duration) -> Hearing<'a> {
        Hearing { objects, answers: self.words(objects, look, wait).fuse(), words: BTreeMap::new() }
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

//! One attempt to get an object onto enough boxes: send, count the answers, and top up where boxes fail or lag.

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::stream::{self, BoxStream, SelectAll};
use futures::{FutureExt, StreamExt};
use itertools::Itertools;
use tokio::time::{Instant, timeout, timeout_at};
use xorcast_model::{Keeper, NodeId, Object, wire};
use xorcast_net::{Airtime, Class, Lateness};

use crate::abridged::Turn;
use crate::keeper::{Chunks, KeepChunks, Kept, Refusal, reply};
use crate::put::{Content, Failures};
use crate::{KEEP_CHUNKS, KEEP_PACK, Protection, Vault, outputs, relay};

// A busy segment delays all boxes alike, so a box is judged against its peers: each wait counts from the latest
// answer, and grows with the time that the first answer took.

/// For members that are not needed for safety. Each that is left out costs the job coding gain.
const GRACE_MIN: Duration = Duration::from_millis(300);
const URGENT_GRACE_MIN: Duration = Duration::from_millis(30);
const GRACE_MAX: Duration = Duration::from_secs(1);
/// On a thinner link, to ping the last members of each file takes longer than to wait for them.
const HASTE_BITS_PER_SECOND_MIN: u64 = 5_000_000;
/// Before other boxes are asked in the place of those that lag. It doubles with each of the first top-ups.
const TOP_UP_WAIT_MIN: Duration = Duration::from_millis(400);
/// Before the whole object is sent again with a lower `k`.
const REPLACE_WAIT_MIN: Duration = Duration::from_secs(2);
/// The same two while no box has answered, beyond the time that the request may spend queueing. Also before a top-up
/// while more boxes lag than can be faulty.
const FIRST_ANSWER_WAIT: Duration = Duration::from_secs(3);
/// Before such a top-up while this box's own disk lags too. Disks that all stall recover only if they get no more to write.
const STALLED_DISKS_WAIT: Duration = Duration::from_secs(30);
/// The most that a slow disk of our own makes any of these.
const DISK_WAIT_MAX: Duration = Duration::from_secs(5);
/// For boxes that show signs of life, and without which the object cannot be safe.
const LAST_RESORT_WAIT: Duration = Duration::from_secs(60);
/// Members that the put does without may still hear the object for so long.
const OVERHEARING_TIME_MAX: Duration = Duration::from_secs(10);
/// How often a wait looks at which boxes are down.
const HEALTH_INTERVAL: Duration = Duration::from_millis(100);
/// Only the last few are given up on in haste. On a busy segment many straggle, and so would those asked in their place.
const KEEPERS_PER_STRAGGLER: usize = 4;
const FEW_MIN: usize = 2;
/// Fewer may be no more than answers to other boxes.
const MOVED_BYTES_MIN: u64 = 4 << 10;

pub struct Spread<'a> {
    vault: &'a Vault,
    content: &'a Arc<Content>,
    /// Its keepers are the boxes that have answered.
    object: Object,
    failures: Failures,
    /// A relay may bring no word of a box.
    answers: SelectAll<BoxStream<'static, (NodeId, Option<Kept>)>>,
    pending: BTreeSet<NodeId>,
    /// Pending boxes that are no longer counted on. Their answers are still welcome.
    lagging: BTreeSet<NodeId>,
    /// Each ends when its box straggles.
    watches: BTreeMap<NodeId, BoxFuture<'static, ()>>,
    /// The receivers of the first request, or of its multicast if it has one, until one of them answers.
    unheard: Vec<NodeId>,
    /// Those that a relay asks for a task's output. All tasks store theirs at once, so it may queue long after the multicast.
    /// Or those whose packs go one after another, for lack of multicast.
    queued: Vec<NodeId>,
    /// Only boxes that hear the object at once can be judged by how far they are behind the rest.
    is_urgent: bool,
    top_ups: usize,
    /// The most that this box has had to send at once, since the attempt began.
    backlog_bytes: u64,
    first_answer_time: Duration,
    started: Instant,
    progressed: Instant,
    /// What this box had sent when the attempt began.
    sent_before: Airtime,
    /// When its queue was last seen to move with the object still in it, and what it had sent by then.
    moved: (Instant, Airtime),
    turn: Option<Turn>,
}

impl Drop for Spread<'_> {
    fn drop(&mut self) {
        self.vault.0.sending_bytes.fetch_sub(self.object.bytes, Relaxed);
    }
}

impl<'a> Spread<'a> {
    pub fn new(vault: &'a Vault, content: &'a Arc<Content>, object: Object, failures: Failures) -> Self {
        let (answers, pending, lagging, unheard, first_answer_time) = Default::default();
        let (started, progressed) = (Instant::now(), Instant::now());
        let (top_ups, backlog_bytes) = (0, vault.0.sending_bytes.fetch_add(object.bytes, Relaxed));
        let sent_before = vault.0.link.counters().sent;
        Self {
            vault,
            content,
            object,
            failures,
            answers,
            pending,
            lagging,
            watches: BTreeMap::new(),
            unheard,
            queued: Vec::new(),
            is_urgent: content.is_urgent
                && !(content.class == Class::Ingest && vault.has_share_under(HASTE_BITS_PER_SECOND_MIN)),
            top_ups,
            backlog_bytes,
            first_answer_time,
            started,
            progressed,
            sent_before,
            moved: (started, sent_before),
            turn: None,
        }
    }

    pub fn abridging(mut self, turn: Option<Turn>) -> Self {
        self.turn = turn;
        self
    }

    /// Fails, with at least one more box among the failures or down, if this `k` cannot be made safe.
    pub async fn run(mut self, targets: &[NodeId]) -> Result<Object, Failures> {
        self.send(targets);
        while !self.is_safe(&self.object) {
            let is_hopeful = self.is_safe(&self.with(self.pending.difference(&self.lagging)));
            if is_hopeful {
                if !self.wait(Self::top_up_patience, |_| true).await {
                    self.lagging.clone_from(&self.pending);
                }
            } else if let Some(targets) = self.top_up() {
                self.lagging.iter().for_each(|&node| self.vault.0.link.note_late(node, Lateness::Costly));
                self.top_ups += 1;
                self.send(&targets);
            } else if self.needs_lagging_and_lower_k() {
                return Err(std::mem::take(&mut self.failures));
            } else if !self.is_safe(&self.with(&self.pending)) || !self.wait(Self::last_patience, |_| true).await {
                self.lagging.iter().for_each(|&node| self.vault.0.link.note_late(node, Lateness::Costly));
                self.failures.extend(self.lagging.iter().map(|&node| (node, Refusal::Silent)));
                if self.content.protection == Protection::Shards || !self.is_safe(&self.object) {
                    return Err(std::mem::take(&mut self.failures));
                }
            }
        }
        let safe = self.started.elapsed();
        if self.content.protection == Protection::Shards {
            self.wait_for_members().await;
        }
        let Self { first_answer_time: first_answer, top_ups, ref pending, .. } = self;
        tracing::debug!(bytes = self.object.bytes, ?first_answer, ?safe, took = ?self.started.elapsed(), top_ups, ?pending, "placed");
        self.object.placement.keepers.sort();
        self.turn.take().into_iter().for_each(|turn| turn.end(&self.object));
        self.let_the_rest_overhear();
        Ok(self.object.clone())
    }

    /// To drop the multicast would take the object from members that are only late, and jobs would have to bring them its rows.
    /// A voter that is late needs its time for the log.
    fn let_the_rest_overhear(&mut self) {
        let is_wanted = |node: &NodeId| {
            self.object.placement.cell.members.contains(node) && !self.vault.0.shelf.policy.is_voter(*node)
        };
        let late = Vec::from_iter(self.pending.iter().copied().filter(is_wanted));
        if self.content.topic.is_some() && !late.is_empty() {
            let (count, answers) = (late.len(), std::mem::take(&mut self.answers));
            let heard = answers.filter(move |it| std::future::ready(late.contains(&it.0))).take(count).count();
            tokio::spawn(timeout(OVERHEARING_TIME_MAX, heard));
        }
    }

    /// Gives a safe object further keepers: those of `targets` that answer in time.
    pub async fn add(mut self, targets: &[NodeId]) -> Object {
        self.send(targets);
        let patience = |spread: &Self| spread.patience(REPLACE_WAIT_MIN);
        while !self.pending.is_subset(&self.lagging) && self.wait(patience, |_| true).await {}
        self.object.placement.keepers.sort();
        self.object.clone()
    }

    async fn wait_for_members(&mut self) {
        let (link, members) = (&self.vault.0.link, self.object.placement.cell.members.clone());
        let grace = match self.is_urgent {
            true => self.urgent_patience(),
            false => (self.started.elapsed() / 2).clamp(GRACE_MIN, GRACE_MAX),
        };
        let is_awaited = |node: NodeId| members.contains(&node) && !link.has_been_late(node, Lateness::Severe);
        // With s = 0 this box's own pack can make the object safe while its multicast still waits for airtime.
        let patience = |spread: &Self| match (spread.is_queueing(), spread.is_urgent) {
            (true, _) => spread.patience(grace),
            (false, true) => grace,
            (false, false) => grace.max(spread.disk_patience()),
        };
        while self.pending.difference(&self.lagging).any(|&node| is_awaited(node))
            && self.wait(patience, is_awaited).await
        {}
        self.pending.iter().for_each(|&node| link.note_late(node, Lateness::Slight));
    }

    fn is_queueing(&self) -> bool {
        self.unheard.iter().chain(&self.queued).any(|node| self.pending.contains(node) && !self.lagging.contains(node))
    }

    /// Beside other traffic, a file may queue for far longer than its size says. A top-up would only join that queue.
    fn is_on_its_way(&mut self) -> bool {
        if self.content.protection != Protection::Shards || !self.is_queueing() {
            return false;
        }
        let (sent, class) = (self.vault.0.link.counters().sent, self.content.class);
        let (own, new) = (sent.since(&self.sent_before)[class], sent.since(&self.moved.1));
        let moved = if own < self.backlog_bytes / 2 { new.total() - new.control } else { new[class] };
        if moved >= MOVED_BYTES_MIN && own < 2 * self.backlog_bytes {
            self.moved = (Instant::now(), sent);
        }
        self.moved.0.elapsed() < FIRST_ANSWER_WAIT + self.queueing_time_max()
            && self.started.elapsed() < LAST_RESORT_WAIT + 4 * self.queueing_time_max()
    }

    fn patience(&self, least: Duration) -> Duration {
        if self.is_queueing() {
            FIRST_ANSWER_WAIT + self.queueing_time_max()
        } else {
            let for_traffic = (self.first_answer_time * 2).max(self.vault.airtime(self.object.bytes) * 4);
            least.max(for_traffic).max(self.disk_patience())
        }
    }

    /// A busy disk is quick for most writes and stalls for a few. Others' disks get the same writes as ours.
    fn disk_patience(&self) -> Duration {
        (self.vault.0.shelf.slowest_recent_write() * 3).min(DISK_WAIT_MAX)
    }

    /// A top-up is more load. Where load is the cause, most boxes lag together, and so do those asked in their place.
    fn top_up_patience(&self) -> Duration {
        let late = self.pending.difference(&self.lagging).count();
        let is_general = late > self.object.placement.keepers.len().max(self.vault.0.config.s.into());
        if self.is_urgent && !is_general && self.top_ups == 0 && !self.is_queueing() {
            return if self.are_few(late) { self.urgent_patience() } else { GRACE_MIN };
        }
        let least = match is_general {
            true if self.pending.contains(&self.vault.0.link.id()) => STALLED_DISKS_WAIT,
            true => FIRST_ANSWER_WAIT * (1 << self.top_ups.min(3)),
            false => TOP_UP_WAIT_MIN * (1 << self.top_ups.min(3)),
        };
        if is_general && self.is_queueing() {
            return least + self.queueing_time_max();
        }
        self.patience(least)
    }

    fn are_few(&self, late: usize) -> bool {
        let keepers = self.object.placement.keepers.len();
        late < keepers && (late <= FEW_MIN || late * KEEPERS_PER_STRAGGLER < keepers)
    }

    /// All members hear the object at once, so those that keep pace are no further behind the rest than the rest were apart.
    fn urgent_patience(&self) -> Duration {
        (self.progressed - self.started).saturating_sub(self.first_answer_time).clamp(URGENT_GRACE_MIN, GRACE_MIN)
    }

    fn queueing_time_max(&self) -> Duration {
        self.vault.queueing_time_max(self.backlog_bytes)
    }

    /// How long to wait for lagging boxes that no others can stand in for.
    fn last_patience(&self) -> Duration {
        if self.needs_lagging() { LAST_RESORT_WAIT + self.queueing_time_max() } else { self.patience(REPLACE_WAIT_MIN) }
    }

    /// Whether all other boxes are too few for any `k`.
    fn needs_lagging(&self) -> bool {
        let asked = self.object.placement.keepers.len() + self.pending.len() - self.lagging.len();
        asked + self.unasked().len() < self.content.boxes_needed
    }

    /// Others have failed, so that not even the lagging boxes can save this attempt. The next must still count on those.
    fn needs_lagging_and_lower_k(&self) -> bool {
        self.object.placement.k > 1 && !self.is_safe(&self.with(&self.pending)) && self.needs_lagging()
    }

    /// Waits until a box answers or an awaited one straggles. False if `patience` since the latest answer ends first.
    async fn wait(&mut self, patience: impl Fn(&Self) -> Duration, is_awaited: impl Fn(NodeId) -> bool) -> bool {
        let link = &self.vault.0.link;
        loop {
            let awaited =
                Vec::from_iter(self.pending.difference(&self.lagging).copied().filter(|&node| is_awaited(node)));
            // While most are awaited, they are all waiting for the same thing. And a busy box straggles now and then,
            // but to leave it out costs every job over this object some coding gain, which only haste is worth.
            let are_few = self.is_urgent && self.are_few(awaited.len());
            let gone = Vec::from_iter(
                awaited.iter().filter(|&&node| !if are_few { link.keeps_pace(node) } else { link.is_up(node) }),
            );
            if !gone.is_empty() {
                self.lagging.extend(gone);
                return true;
            }
            self.watches.retain(|node, _| are_few && awaited.contains(node));
            for node in awaited.into_iter().filter(|_| are_few) {
                self.watches.entry(node).or_insert_with(|| link.straggles(node).boxed());
            }
            self.backlog_bytes = self.backlog_bytes.max(self.vault.0.sending_bytes.load(Relaxed));
            let mut deadline = self.progressed + patience(self);
            if self.is_on_its_way() {
                deadline = deadline.max(Instant::now() + 2 * HEALTH_INTERVAL);
            }
            let mut straggling: FuturesUnordered<_> =
                self.watches.iter_mut().map(|(&node, watch)| watch.map(move |()| node)).collect();
            let event = tokio::select! { biased;
                answer = timeout_at(deadline.min(Instant::now() + HEALTH_INTERVAL), self.answers.next()) => Ok(answer),
                Some(node) = straggling.next() => Err(node),
            };
            drop(straggling);
            match event {
                Ok(Ok(Some((node, kept)))) => {
                    self.record(node, kept);
                    return true;
                }
                Ok(Ok(None)) => return false,
                Ok(Err(_)) if Instant::now() >= deadline => return false,
                Ok(Err(_)) => {}
                Err(straggler) => _ = self.watches.remove(&straggler),
            }
        }
    }

    fn record(&mut self, node: NodeId, kept: Option<Kept>) {
        if let (Some(Err(Refusal::OutOfStep)), Some(turn)) = (kept, &mut self.turn) {
            turn.is_anyone_out_of_step = true;
            return self.send(&[node]);
        }
        self.pending.remove(&node);
        let was_lagging = self.lagging.remove(&node);
        let Some(kept) = kept else { return };
        let placement = &mut self.object.placement;
        // A box may have had a pack already, with a shard that another has since been given.
        let is_new = |shard| placement.k == 1 || placement.keepers.iter().all(|keeper| keeper.shard != shard);
        match kept.and_then(|shard| is_new(shard).then_some(shard).ok_or(Refusal::Missing)) {
            Ok(shard) => {
                let me = self.vault.0.link.id();
                if node != me && placement.keepers.iter().all(|keeper| keeper.node == me) {
                    self.vault.0.holds.note_first_answer(self.object.id);
                }
                placement.keepers.push(Keeper { node, shard });
                placement.shards = placement.shards.max(shard.saturating_add(1));
                self.failures.remove(&node);
                self.progressed = Instant::now();
                if self.unheard.contains(&node) {
                    self.unheard.clear();
                    self.first_answer_time = self.started.elapsed();
                }
                if !was_lagging {
                    self.vault.0.link.note_prompt(node);
                }
            }
            Err(refusal) => {
                self.failures.insert(node, refusal);
                self.vault.0.link.note_late(node, Lateness::Costly);
            }
        }
    }

    /// The object as it would be if `nodes` answered.
    fn with<'n>(&self, nodes: impl IntoIterator<Item = &'n NodeId>) -> Object {
        let mut object = self.object.clone();
        object.placement.keepers.extend(nodes.into_iter().map(|&node| Keeper { node, shard: 0 }));
        object
    }

    fn is_safe(&self, object: &Object) -> bool {
        let Content { protection, boxes_needed, .. } = **self.content;
        self.vault.is_in_place(object, protection, boxes_needed, |node| self.failures.contains_key(&node))
    }

    fn unasked(&self) -> Vec<NodeId> {
        let placement = &self.object.placement;
        let is_keeper = |node| placement.keepers.iter().any(|keeper| keeper.node == node);
        let is_asked = |node| self.failures.contains_key(&node) || self.pending.contains(&node) || is_keeper(node);
        self.vault.candidates(&placement.cell, is_asked)
    }

    /// Boxes that would make the object safe without the lagging ones, or with them if there is no other way.
    /// It looks at the whole grid, so it is not for every answer.
    fn top_up(&self) -> Option<Vec<NodeId>> {
        self.top_up_of(self.with(self.pending.difference(&self.lagging))).or_else(|| {
            let hoped = self.with(&self.pending);
            (!self.is_safe(&hoped) && self.needs_lagging()).then(|| self.top_up_of(hoped))?
        })
    }

    /// Each top-up asks more spares than the last.
    fn top_up_of(&self, hoped: Object) -> Option<Vec<NodeId>> {
        let mut unasked = self.unasked();
        let Object { placement, .. } = &hoped;
        if self.content.protection == Protection::Copies {
            let (grid, keepers) = (self.vault.0.link.grid(), placement.keepers.iter().map(|it| it.node).collect_vec());
            return outputs::top_up(&grid, &keepers, unasked, self.content.boxes_needed, self.top_ups);
        }
        unasked.truncate((u8::MAX - placement.shards).into());
        let lacking =
            (usize::from(placement.k) + self.content.boxes_needed - 1).saturating_sub(placement.keepers.len());
        unasked.truncate(lacking + self.top_ups + 1);
        (unasked.len() >= lacking).then_some(unasked)
    }

    /// To the keepers of `object`, which are all on one segment.
    fn multicast(&mut self, object: Object) {
        let nodes = object.placement.keepers.iter().map(|keeper| keeper.node).collect_vec();
        let Some(is_near) = nodes.first().copied().map(self.vault.is_near()) else { return };
        let (link, cpu, content) = (self.vault.0.link.clone(), self.vault.0.cpu.clone(), self.content.clone());
        let abridged = self.turn.as_mut().filter(|_| self.top_ups == 0).and_then(|turn| turn.abridged.take());
        let chunks = abridged.map_or_else(|| Chunks::Whole(content.chunks.clone()), Chunks::Abridged);
        let call = async move {
            let Content { job, topic, copies, class, .. } = *content;
            let (manifest, is_unhurried) = (content.manifest.clone(), content.is_unhurried());
            let request = cpu
                .brief(move || wire::encode(&KeepChunks { object, job, topic, copies, is_unhurried, manifest, chunks }))
                .await;
            if !is_near {
                return stream::iter(relay::ask(&link, nodes, class, request).await).boxed();
            }
            link.multicall(&nodes, KEEP_CHUNKS, class, request)
                .map(|(node, kept)| (node, Some(reply(kept).flatten())))
                .boxed()
        };
        self.answers.push(call.flatten_stream().boxed());
    }

    fn send(&mut self, targets: &[NodeId]) {
        let (link, content) = (&self.vault.0.link, self.content);
        let mut asked = self.object.clone();
        let placement = &mut self.object.placement;
        let mut assign = |&node: &NodeId| {
            let own = placement.cell.members.iter().position(|&member| member == node);
            let shard = own.map_or(placement.shards, |member| member as u8);
            placement.shards = placement.shards.max(shard.saturating_add(1));
            Keeper { node, shard }
        };
        let is_near = self.vault.is_near();
        let (mut heard, mut direct): (Vec<_>, Vec<_>) =
            targets.iter().map(&mut assign).partition(|keeper| keeper.node != link.id() && is_near(keeper.node));
        let mut one_by_one = Vec::new();
        if !self.vault.is_multicast_cheaper(&asked, &heard) {
            if content.protection == Protection::Shards && self.vault.lacks_multicast(targets) {
                one_by_one.extend(heard.iter().map(|it| it.node));
            }
            direct.append(&mut heard);
        }
        let mut relayed = BTreeMap::<_, Vec<Keeper>>::new();
        // A top-up relies on no relay, so it hears of each box that it asks.
        if self.top_ups == 0 && self.answers.is_empty() {
            let first = if heard.is_empty() { &direct } else { &heard };
            self.unheard = first.iter().map(|keeper| keeper.node).filter(|&node| node != link.id()).collect();
            let far = direct.iter().filter(|it| content.protection == Protection::Copies && !is_near(it.node));
            far.for_each(|&it| relayed.entry(link.grid().segment_of(it.node)).or_default().push(it));
            relayed.retain(|_, keepers| keepers.len() >= relay::BOXES_MIN);
            direct.retain(|it| !relayed.values().flatten().contains(it));
            self.queued = relayed.values().flatten().filter(|_| !content.takes_turns).map(|it| it.node).collect();
            self.is_urgent &= one_by_one.is_empty();
            self.queued.extend(one_by_one);
        }
        for keepers in relayed.into_values().chain([heard]) {
            asked.placement.keepers = keepers;
            self.multicast(asked.clone());
        }
        let asked = Arc::new(asked);
        for keeper @ Keeper { node, .. } in direct {
            let (vault, content, asked) = (self.vault.0.clone(), content.clone(), asked.clone());
            let call = async move {
                let Content { job, copies, class, .. } = *content;
                let (policy, is_own) = (vault.shelf.policy.clone(), node == vault.link.id());
                let copies = if is_own { copies } else { copies.in_a_pack() };
                let origin = content.is_unhurried().then_some(node);
                let build = move || policy.pack(&asked, &content.manifest, &content.chunks, keeper, job, copies);
                let pack = vault.cpu.brief(build).await;
                if is_own {
                    return (node, vault.shelf.keep(pack, origin, &vault.cpu).await);
                }
                let call = vault.link.call(node, KEEP_PACK, class, wire::encode(&pack));
                (node, reply(call.await).flatten())
            };
            self.answers.push(stream::once(call).map(|(node, kept)| (node, Some(kept))).boxed());
        }
        self.pending.extend(targets);
        self.progressed = Instant::now();
    }
}

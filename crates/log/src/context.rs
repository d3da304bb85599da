//! What every part of one box's log needs: its surroundings, what it knows of the cluster, and calls to others.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use xorcast_model::cbor::{self, Cbor};
use xorcast_model::{Cpu, NodeId};
use xorcast_net::{CallError, Class, Link, Service};
use xorcast_store::Disk;

use crate::gather::Lanes;
use crate::message::{LeaderInfo, Message, NoAnswer, seal};
use crate::pace::Pace;
use crate::raft::ahead::Ahead;
use crate::raft::silence::Silence;
use crate::raft::standing::Standing;
use crate::{Application, ClusterVersion, Config, Obstacle, voters};

/// Long enough for the others to elect a leader.
const ABSTENTION: Duration = Duration::from_secs(6);
/// The leader's stall and a voter's may follow each other, and the longest is yet to come.
const STALLS_PER_SILENCE: u32 = 3;
const EXCUSABLE_SILENCE_MAX: Duration = Duration::from_secs(10);

pub struct Context {
    pub link: Link,
    pub disk: Arc<dyn Disk>,
    pub cpu: Cpu,
    pub config: Config,
    pub pace: Pace,
    pub(crate) application: Arc<dyn Application>,
    pub stop: CancellationToken,
    silence: Mutex<Silence>,
    pub(crate) rng: Mutex<SmallRng>,
    pub(crate) standing: Mutex<Standing>,
    /// Tells `cold_start` that this box would win an election, if it were cleared to stand.
    pub(crate) clearance_wanted: Notify,
    /// When a leader last told this box not to stand, since their uplink may be failing, or it handed over as unfit.
    pub(crate) abstained_at: Mutex<Option<Instant>>,
    /// It has stepped down for that, and not yet made way for another.
    pub(crate) has_lost_quorum: Mutex<bool>,
    /// Who is believed to lead now.
    pub(crate) leader: watch::Sender<Option<NodeId>>,
    /// The last leader heard of, even if it has gone.
    pub(crate) last_leader: watch::Sender<Option<LeaderInfo>>,
    /// The highest that this box has heard of, or 0.
    pub(crate) version: watch::Sender<ClusterVersion>,
    /// Why there is no leader: as this box found for itself, if it is one that looks, and as it last heard.
    pub(crate) obstacle_found: Mutex<Option<Obstacle>>,
    pub(crate) obstacle_heard: Mutex<Option<Obstacle>>,
    pub(crate) lanes: Lanes,
    pub(crate) ahead: Ahead,
}

impl Context {
    pub(crate) fn new(
        link: Link,
        disk: Arc<dyn Disk>,
        cpu: Cpu,
        config: Config,
        application: Arc<dyn Application>,
    ) -> Self {
        let mut rng = SmallRng::seed_from_u64(config.seed ^ u64::from(link.id().0).rotate_right(16));
        let pace = Pace::of(&link, voters::founders(&link.grid(), config.s).len());
        Self {
            pace,
            silence: Mutex::new(Silence::new(pace.heartbeat, Instant::now())),
            link,
            disk,
            cpu,
            config,
            application,
            stop: CancellationToken::new(),
            standing: Mutex::new(Standing::new(rng.random())),
            rng: Mutex::new(rng),
            clearance_wanted: Notify::new(),
            abstained_at: Mutex::new(None),
            has_lost_quorum: Mutex::new(false),
            leader: watch::Sender::new(None),
            last_leader: watch::Sender::new(None),
            version: watch::Sender::new(0),
            obstacle_found: Mutex::new(None),
            obstacle_heard: Mutex::new(None),
            lanes: Lanes::default(),
            ahead: Ahead::default(),
        }
    }

    /// It may lag behind the log's for a moment. Whatever a version adds may be sent or stored once this has reached it.
    pub fn cluster_version(&self) -> ClusterVersion {
        *self.version.borrow()
    }

    pub(crate) fn raise_version(&self, to: ClusterVersion) {
        let has_risen = self.version.send_if_modified(|version| std::mem::replace(version, to.max(*version)) < to);
        if has_risen && crate::version::has_newer_links(to) {
            self.link.note_peers_are_upgraded();
        }
    }

    pub fn random(&self) -> u64 {
        self.rng.lock().random()
    }

    /// From 0 to 1.
    pub fn random_share(&self) -> f64 {
        self.rng.lock().random()
    }

    /// Until this is dropped, and for a while after, this box waits for `from` and helps to elect no other. A box that
    /// the link finds down while it still sends is deaf, and is not waited for.
    pub(crate) fn heed(&self, from: NodeId) -> Option<Heeding<'_>> {
        self.link.is_up(from).then(|| {
            self.silence.lock().request_began(from, Instant::now());
            *self.has_lost_quorum.lock() = false;
            Heeding(self)
        })
    }

    pub(crate) fn abstains(&self) -> bool {
        self.abstained_at.lock().is_some_and(|at| at.elapsed() < self.pace.stretch(ABSTENTION))
    }

    /// Returns whether this box follows the sender.
    pub(crate) fn hear_pulse(&self, from: NodeId) -> bool {
        self.link.is_up(from) && self.silence.lock().hear_pulse(from, Instant::now())
    }

    pub(crate) fn awaited(&self) -> Option<NodeId> {
        self.silence.lock().awaited()
    }

    pub(crate) fn class_of_consensus(&self) -> Class {
        crate::version::class_of_consensus(self.cluster_version())
    }

    fn class_of(&self, request: &impl Message, usual: Class) -> Class {
        if request.is_consensus() { self.class_of_consensus() } else { usual }
    }

    pub(crate) fn note_canvass(&self, from: NodeId) {
        self.silence.lock().canvassed_by(from);
    }

    pub(crate) fn waits_for(&self, node: NodeId) -> bool {
        !self.patience_left().is_zero() && self.silence.lock().awaited() == Some(node)
    }

    /// Of the box that it waits for.
    pub(crate) fn silence(&self) -> Duration {
        self.silence.lock().length(Instant::now())
    }

    /// Another box, and within the last two heartbeats.
    pub(crate) fn hears_a_leader(&self) -> bool {
        let leader = self.leader.borrow().filter(|&it| it != self.link.id());
        leader.is_some() && self.awaited() == leader && self.silence() < 2 * self.pace.heartbeat
    }

    /// How long a silence may be if other boxes stall as this one does. Zero for a box that keeps running.
    pub(crate) fn excusable_silence(&self) -> Duration {
        (self.link.usual_stall() * STALLS_PER_SILENCE).min(EXCUSABLE_SILENCE_MAX)
    }

    pub(crate) fn excuses_silence(&self) -> bool {
        let silence = self.silence.lock();
        silence.awaited().is_some() && silence.length(Instant::now()) < self.excusable_silence()
    }

    pub(crate) fn patience_left(&self) -> Duration {
        let silence = self.silence.lock();
        silence.patience_left(silence.awaited().is_some_and(|node| !self.link.is_up(node)), Instant::now())
    }

    pub(crate) fn founders(&self) -> BTreeSet<NodeId> {
        voters::founders(&self.link.grid(), self.config.s)
    }

    pub fn boxes(&self) -> Vec<NodeId> {
        self.link.grid().nodes().collect()
    }

    pub fn boxes_up(&self) -> Vec<NodeId> {
        self.link.grid().nodes().filter(|&node| self.link.is_up(node)).collect()
    }

    pub fn first_box_up(&self) -> Option<NodeId> {
        self.link.grid().nodes().find(|&node| self.link.is_up(node))
    }

    pub async fn call<T: Cbor>(&self, node: NodeId, class: Class, request: &impl Message) -> Result<T, NoAnswer> {
        let (class, (service, request)) = (self.class_of(request, class), self.address(request));
        let call = self.link.call(node, service, class, request);
        decode_reply(self.stop.run_until_cancelled(call).await.unwrap_or(Err(CallError::Closed)))
    }

    pub async fn call_within<T: Cbor>(
        &self,
        limit: Duration,
        node: NodeId,
        class: Class,
        request: &impl Message,
    ) -> Result<T, NoAnswer> {
        timeout(limit, self.call(node, class, request)).await.unwrap_or(Err(NoAnswer::TimedOut))
    }

    /// The replies, for as long as they keep coming.
    pub fn survey<T: Cbor + Send + 'static>(
        &self,
        nodes: &[NodeId],
        request: &impl Message,
    ) -> BoxStream<'static, (NodeId, T)> {
        let (replies, pause_max) = (self.multicall(nodes, request), self.pace.survey);
        let next = move |mut replies: BoxStream<'static, _>| async move {
            Some((timeout(pause_max, replies.next()).await.ok()??, replies))
        };
        stream::unfold(replies, next).filter_map(answered).boxed()
    }

    pub fn survey_within<T: Cbor + Send + 'static>(
        &self,
        limit: Duration,
        nodes: &[NodeId],
        request: &impl Message,
    ) -> BoxStream<'static, (NodeId, T)> {
        self.multicall(nodes, request).take_until(sleep(limit)).filter_map(answered).boxed()
    }

    /// The same through relays, for a request that may come twice and from any box.
    pub fn survey_by_segment<T: Cbor + Send + 'static>(
        &self,
        limit: Duration,
        nodes: &[NodeId],
        request: &impl Message,
    ) -> BoxStream<'static, (NodeId, T)> {
        let (service, request) = self.address(request);
        let replies = self.link.multicall_by_segment(nodes, service, Class::Control, request);
        replies.take_until(sleep(limit)).filter_map(answered).boxed()
    }

    /// Every box's reply, or why there is none, however long the link waits for it.
    pub fn call_each<T: Cbor + Send + 'static>(
        &self,
        nodes: &[NodeId],
        request: &impl Message,
    ) -> BoxStream<'static, (NodeId, Result<T, NoAnswer>)> {
        self.multicall(nodes, request).map(|(node, reply)| (node, decode_reply(reply))).boxed()
    }

    fn multicall(&self, nodes: &[NodeId], request: &impl Message) -> BoxStream<'static, Reply> {
        let (class, (service, request)) = (self.class_of(request, Class::Control), self.address(request));
        self.link.multicall(nodes, service, class, request)
    }

    fn address<M: Message>(&self, request: &M) -> (Service, Bytes) {
        (M::SERVICE, seal(request, &self.config))
    }
}

type Reply = (NodeId, Result<Bytes, CallError>);

async fn answered<T: Cbor>((node, reply): Reply) -> Option<(NodeId, T)> {
    Some((node, decode_reply(reply).ok()?))
}

pub struct Heeding<'a>(&'a Context);

impl Drop for Heeding<'_> {
    fn drop(&mut self) {
        self.0.silence.lock().request_ended(Instant::now());
    }
}

fn decode_reply<T: Cbor>(reply: Result<Bytes, CallError>) -> Result<T, NoAnswer> {
    cbor::decode(&reply?).unwrap_or(Err(NoAnswer::Malformed))
}

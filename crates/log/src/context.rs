//! What every part of one box's catalog needs: its surroundings, what it knows of the cluster, and calls to others.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::de::DeserializeOwned;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use xorcast_model::{Cpu, NodeId, wire};
use xorcast_net::{CallError, Class, Link};
use xorcast_store::Disk;

use crate::message::{LeaderInfo, NoAnswer, Request, SERVICE};
use crate::pace::Pace;
use crate::raft::silence::Silence;
use crate::raft::standing::Standing;
use crate::{Config, Obstacle, voters};

pub struct Context {
    pub link: Link,
    pub disk: Arc<dyn Disk>,
    pub cpu: Cpu,
    pub config: Config,
    pub pace: Pace,
    pub stop: CancellationToken,
    silence: Mutex<Silence>,
    pub rng: Mutex<SmallRng>,
    pub standing: Mutex<Standing>,
    /// Tells `cold_start` that this box would win an election, if it were cleared to stand.
    pub clearance_wanted: Notify,
    /// Who is believed to lead now.
    pub leader: watch::Sender<Option<NodeId>>,
    /// The last leader heard of, even if it has gone.
    pub last_leader: watch::Sender<Option<LeaderInfo>>,
    /// Why there is no leader: as this box found for itself, if it is one that looks, and as it last heard.
    pub obstacle_found: Mutex<Option<Obstacle>>,
    pub obstacle_heard: Mutex<Option<Obstacle>>,
}

impl Context {
    pub fn new(link: Link, disk: Arc<dyn Disk>, cpu: Cpu, config: Config) -> Self {
        let mut rng = SmallRng::seed_from_u64(config.seed ^ u64::from(link.id().0).rotate_right(16));
        let pace = Pace::of(&link, voters::founders(&link.grid(), config.s).len());
        Self {
            pace,
            silence: Mutex::new(Silence::new(pace.heartbeat, Instant::now())),
            link,
            disk,
            cpu,
            config,
            stop: CancellationToken::new(),
            standing: Mutex::new(Standing::new(rng.random())),
            rng: Mutex::new(rng),
            clearance_wanted: Notify::new(),
            leader: watch::Sender::new(None),
            last_leader: watch::Sender::new(None),
            obstacle_found: Mutex::new(None),
            obstacle_heard: Mutex::new(None),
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
    pub fn heed(&self, from: NodeId) -> Option<Heeding<'_>> {
        self.link.is_up(from).then(|| {
            self.silence.lock().request_began(from, Instant::now());
            Heeding(self)
        })
    }

    pub fn note_canvass(&self, from: NodeId) {
        self.silence.lock().canvassed_by(from);
    }

    pub fn waits_for(&self, node: NodeId) -> bool {
        !self.patience_left().is_zero() && self.silence.lock().awaited() == Some(node)
    }

    /// Of the box that it waits for.
    pub fn silence(&self) -> Duration {
        self.silence.lock().length(Instant::now())
    }

    pub fn patience_left(&self) -> Duration {
        let silence = self.silence.lock();
        silence.patience_left(silence.awaited().is_some_and(|node| !self.link.is_up(node)), Instant::now())
    }

    pub fn founders(&self) -> BTreeSet<NodeId> {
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

    pub async fn call<T: DeserializeOwned>(
        &self,
        node: NodeId,
        class: Class,
        request: &Request,
    ) -> Result<T, NoAnswer> {
        let call = self.link.call(node, SERVICE, class, request.encode(self.config.identity));
        decode_reply(self.stop.run_until_cancelled(call).await.unwrap_or(Err(CallError::Closed)))
    }

    pub async fn call_within<T: DeserializeOwned>(
        &self,
        limit: Duration,
        node: NodeId,
        class: Class,
        request: &Request,
    ) -> Result<T, NoAnswer> {
        timeout(limit, self.call(node, class, request)).await.unwrap_or(Err(NoAnswer::TimedOut))
    }

    /// The replies, for as long as they keep coming.
    pub fn survey<T: DeserializeOwned>(
        &self,
        nodes: &[NodeId],
        request: &Request,
    ) -> impl Stream<Item = (NodeId, T)> + use<T> {
        let (replies, pause_max) = (self.multicall(nodes, request), self.pace.survey);
        let next = move |mut replies: BoxStream<'static, _>| async move {
            Some((timeout(pause_max, replies.next()).await.ok()??, replies))
        };
        stream::unfold(replies, next).filter_map(answered)
    }

    pub fn survey_within<T: DeserializeOwned>(
        &self,
        limit: Duration,
        nodes: &[NodeId],
        request: &Request,
    ) -> impl Stream<Item = (NodeId, T)> + use<T> {
        self.multicall(nodes, request).take_until(sleep(limit)).filter_map(answered)
    }

    /// Every box's reply, or why there is none, however long the link waits for it.
    pub fn call_each<T: DeserializeOwned>(
        &self,
        nodes: &[NodeId],
        request: &Request,
    ) -> impl Stream<Item = (NodeId, Result<T, NoAnswer>)> + use<T> {
        self.multicall(nodes, request).map(|(node, reply)| (node, decode_reply(reply)))
    }

    fn multicall(&self, nodes: &[NodeId], request: &Request) -> BoxStream<'static, Reply> {
        self.link.multicall(nodes, SERVICE, Class::Control, request.encode(self.config.identity))
    }
}

type Reply = (NodeId, Result<Bytes, CallError>);

async fn answered<T: DeserializeOwned>((node, reply): Reply) -> Option<(NodeId, T)> {
    Some((node, decode_reply(reply).ok()?))
}

pub struct Heeding<'a>(&'a Context);

impl Drop for Heeding<'_> {
    fn drop(&mut self) {
        self.0.silence.lock().request_ended(Instant::now());
    }
}

fn decode_reply<T: DeserializeOwned>(reply: Result<Bytes, CallError>) -> Result<T, NoAnswer> {
    wire::decode(&reply?).unwrap_or(Err(NoAnswer::Malformed))
}

//! What every part of one box's catalog needs: its surroundings, what it knows of the cluster, and calls to others.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::de::DeserializeOwned;
use tokio::sync::{Notify, watch};
use tokio_util::sync::CancellationToken;
use xorcast_model::{Cpu, NodeId, wire};
use xorcast_net::{CallError, Class, Link};
use xorcast_store::Disk;

use crate::message::{LeaderInfo, NoAnswer, Request, SERVICE};
use crate::raft::standing::Standing;
use crate::{Config, Obstacle, voters};

/// A survey goes ahead without the boxes that take longer.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Context {
    pub link: Link,
    pub disk: Arc<dyn Disk>,
    pub cpu: Cpu,
    pub config: Config,
    pub stop: CancellationToken,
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
        Self {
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

    pub fn founders(&self) -> BTreeSet<NodeId> {
        voters::founders(&self.link.grid(), self.config.s)
    }

    pub fn boxes(&self) -> Vec<NodeId> {
        self.link.grid().nodes().collect()
    }

    pub fn boxes_up(&self) -> Vec<NodeId> {
        self.link.grid().nodes().filter(|&node| self.link.is_up(node)).collect()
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
        tokio::time::timeout(limit, self.call(node, class, request)).await.unwrap_or(Err(NoAnswer::TimedOut))
    }

    /// The replies that come within a second.
    pub fn survey<T: DeserializeOwned>(
        &self,
        nodes: &[NodeId],
        request: &Request,
    ) -> impl Stream<Item = (NodeId, T)> + use<T> {
        self.survey_within(SURVEY_TIMEOUT, nodes, request)
    }

    pub fn survey_within<T: DeserializeOwned>(
        &self,
        limit: Duration,
        nodes: &[NodeId],
        request: &Request,
    ) -> impl Stream<Item = (NodeId, T)> + use<T> {
        let replies = self.link.multicall(nodes, SERVICE, Class::Control, request.encode(self.config.identity));
        let replies = replies.take_until(tokio::time::sleep(limit));
        replies.filter_map(|(node, reply)| async move { Some((node, decode_reply(reply).ok()?)) })
    }
}

fn decode_reply<T: DeserializeOwned>(reply: Result<Bytes, CallError>) -> Result<T, NoAnswer> {
    wire::decode(&reply?).unwrap_or(Err(NoAnswer::Malformed))
}

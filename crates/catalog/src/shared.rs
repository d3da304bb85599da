//! What one box's catalog tasks and handlers share.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::de::DeserializeOwned;
use tokio::sync::{Notify, watch};
use tokio_util::sync::CancellationToken;
use xorcast_model::{Cpu, Digest, NodeId, wire};
use xorcast_net::{CallError, Class, Link};
use xorcast_store::Disk;

use crate::message::{NoAnswer, Reign, Report, Request, SERVICE};
use crate::raft::LogId;
use crate::raft::election::Support;
use crate::raft::standing::Standing;
use crate::seat::{Seat, Voter};
use crate::{Config, Leadership, voters};

/// A survey goes ahead without the boxes that take longer.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Shared {
    pub link: Link,
    pub disk: Arc<dyn Disk>,
    pub cpu: Cpu,
    pub config: Config,
    pub stop: CancellationToken,
    pub rng: Mutex<SmallRng>,
    pub seat: watch::Sender<Seat>,
    /// Asks a box without a log to start one.
    pub seat_wanted: Notify,
    pub standing: Mutex<Standing>,
    /// While this box leads.
    pub leadership: watch::Sender<Option<Leadership>>,
    /// Who is believed to lead now, and the last reign heard of even if it has ended.
    pub leader: watch::Sender<Option<NodeId>>,
    pub reign: Mutex<Option<Reign>>,
    pub knows_of_a_cluster: AtomicBool,
    /// As a leader last told it, in this run or an earlier one.
    pub voters_changed_at: watch::Sender<Option<LogId>>,
}

impl Shared {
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
            seat: watch::Sender::new(Seat::Loading),
            seat_wanted: Notify::new(),
            leadership: watch::Sender::new(None),
            leader: watch::Sender::new(None),
            reign: Mutex::new(None),
            knows_of_a_cluster: AtomicBool::new(false),
            voters_changed_at: watch::Sender::new(None),
        }
    }

    pub fn random(&self) -> u64 {
        self.rng.lock().random()
    }

    pub fn voter(&self) -> Option<Arc<Voter>> {
        match &*self.seat.borrow() {
            Seat::Taken(voter) => Some(voter.clone()),
            Seat::Loading | Seat::Blank => None,
        }
    }

    pub fn support(&self) -> Support {
        let standing = self.standing.lock();
        let run = standing.run;
        if standing.is_proven() { Support::Proven { run } } else { Support::Unproven { run } }
    }

    /// Whether a log that ends at `last` must not lead. Nothing repairs a replaced voter's log, so in time a whole set of
    /// former voters could have old disks, and elect one of themselves.
    pub fn is_outdated(&self, last: Option<LogId>) -> bool {
        last < *self.voters_changed_at.borrow()
    }

    pub fn founders(&self) -> BTreeSet<NodeId> {
        voters::founders(&self.link.grid(), self.config.s)
    }

    /// Fails if the box has not read its disk, so that it never passes for a new one.
    pub fn report(&self) -> Result<Report, NoAnswer> {
        if matches!(*self.seat.borrow(), Seat::Loading) {
            return Err(NoAnswer::NotVoting);
        }
        let last = self.voter().and_then(|voter| voter.log.last());
        let own = self.leadership.borrow().as_ref().map(Leadership::reign);
        let knows_of_a_cluster = self.knows_of_a_cluster.load(Ordering::Relaxed) || last.is_some_and(|it| it.index > 0);
        Ok(Report {
            reign: own.or_else(|| self.reign.lock().clone().filter(|reign| reign.leader != self.link.id())),
            last,
            is_voter: self.voter().is_some_and(|voter| voter.raft.voter_ids().any(|node| node == self.link.id())),
            disk_is_failing: self.voter().is_some_and(|voter| voter.log.is_failing()),
            is_proven: self.standing.lock().is_proven(),
            knows_of_a_cluster,
            founders: if knows_of_a_cluster { Digest::default() } else { Digest::of(&wire::encode(&self.founders())) },
        })
    }

    pub async fn call<T: DeserializeOwned>(
        &self,
        node: NodeId,
        class: Class,
        request: &Request,
    ) -> Result<T, NoAnswer> {
        let call = self.link.call(node, SERVICE, class, wire::encode(request));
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
        let replies = self.link.multicall(nodes, SERVICE, Class::Control, wire::encode(request));
        let replies = replies.take_until(tokio::time::sleep(SURVEY_TIMEOUT));
        replies.filter_map(|(node, reply)| async move { Some((node, decode_reply(reply).ok()?)) })
    }
}

fn decode_reply<T: DeserializeOwned>(reply: Result<Bytes, CallError>) -> Result<T, NoAnswer> {
    wire::decode(&reply?).unwrap_or(Err(NoAnswer::Malformed))
}

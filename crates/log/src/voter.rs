//! A box's own copy of the log, if it has one.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;
use openraft::ServerState;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;
use xorcast_model::NodeId;
use xorcast_net::Link;

use crate::message::NoAnswer;
use crate::raft::log::Log;
use crate::raft::machine::Machine;
use crate::raft::parcel::Arriving;
use crate::raft::peer::Peers;
use crate::raft::standing::Clearance;
use crate::raft::{LeaderId, LogId, Metrics, Raft, Vote};
use crate::tenure::{Trouble, Wish};

/// The end of its log, and its number.
pub type Canvasser = (Option<LogId>, NodeId);

/// A box with a log. It may be a learner, or have been replaced.
pub struct Voter {
    pub raft: Raft,
    pub log: Log,
    pub machine: Machine,
    pub peers: Peers,
    /// The highest vote that it may have granted.
    highest_asked: Mutex<Option<Vote>>,
    pub arriving: Mutex<Arriving>,
    /// Of those that have lately canvassed this box, the one with the newest log and then the highest number.
    pub best_canvasser: Mutex<Option<(Canvasser, Instant)>>,
    /// When it last told a canvasser that it has no leader.
    pub pledged_at: Mutex<Option<Instant>>,
    /// The last entry that a leader has called committed.
    told_committed: Mutex<Option<LogId>>,
    /// The last box that came with an entry that this log lacks, and the leadership that it came to.
    pub dispute: watch::Sender<Option<(LeaderId, NodeId)>>,
    pub wish: Mutex<Option<Wish>>,
    /// Held from an offer of the lead until this box has declined it, stood or given up.
    pub considering: Arc<tokio::sync::Mutex<()>>,
    pub accepted_offer_at: Mutex<Option<Instant>>,
    pub predecessor_recovered_from: Mutex<Option<Trouble>>,
    /// When this box last failed at a leader's work, for a cause of its own.
    pub failed_at: Mutex<Option<Instant>>,
}

impl Voter {
    pub fn new(raft: Raft, log: Log, machine: Machine, peers: Peers) -> Self {
        let (highest_asked, dispute) = (Mutex::new(log.vote()), watch::Sender::new(None));
        let (arriving, told_committed, best_canvasser, wish, considering, accepted_offer_at) = Default::default();
        Self {
            raft,
            log,
            machine,
            peers,
            highest_asked,
            arriving,
            told_committed,
            best_canvasser,
            pledged_at: Mutex::default(),
            dispute,
            wish,
            considering,
            accepted_offer_at,
            predecessor_recovered_from: Mutex::default(),
            failed_at: Mutex::default(),
        }
    }

    pub fn metrics<T>(&self, read: impl FnOnce(&Metrics) -> T) -> T {
        read(&self.raft.metrics().borrow_watched())
    }

    /// The voters by its log. Two sets while they are changing.
    pub fn configurations(&self) -> Vec<BTreeSet<NodeId>> {
        self.metrics(|it| it.membership_config.membership().get_joint_config().clone())
    }

    pub fn leads(&self) -> bool {
        self.metrics(|it| it.state == ServerState::Leader)
    }

    /// The other voters that are up, by how much of the log they have and then by who answered last.
    pub fn successors(&self, link: &Link) -> Vec<NodeId> {
        self.metrics(|it| {
            let others = it.membership_config.voter_ids().filter(|&node| node != it.id && link.is_up(node));
            let matched = |node| *it.replication.as_ref()?.get(&node)?;
            let heard_at = |node| it.heartbeat.as_ref()?.get(&node)?.map(|at| *at);
            others.sorted_by_key(|&node| (matched(node), heard_at(node))).rev().collect()
        })
    }

    /// If that voter does not take over, there is an election.
    pub async fn hand_over(&self, successor: NodeId) {
        self.peers.pulse.note_hand_over();
        _ = self.raft.trigger().transfer_leader(successor).await;
    }

    /// Whether it has voted for itself, and may yet take the lead by that.
    pub fn is_campaigning(&self) -> bool {
        let me = self.metrics(|it| it.id);
        let own = self.log.vote().filter(|vote| vote.leader_id.node_id == me && !vote.committed);
        own.is_some_and(|vote| self.peers.may_win(&vote).unwrap_or_else(|| self.log.is_writing()))
    }

    pub fn was_asked_before(&self, vote: Vote) -> bool {
        let mut highest = self.highest_asked.lock();
        if Some(vote) > *highest {
            *highest = Some(vote);
            return false;
        }
        *highest == Some(vote)
    }

    /// The last entry that it has applied, or is about to. It cannot follow a log without it.
    pub fn committed(&self) -> Option<LogId> {
        self.machine.applied().max(*self.told_committed.lock())
    }

    pub fn tell_committed(&self, entry: Option<LogId>) {
        let told = &mut *self.told_committed.lock();
        *told = entry.max(*told);
    }

    /// Whether this very entry is part of its history. A longer log does not prove that.
    pub fn contains(&self, entry: LogId) -> bool {
        let replica = self.machine.replica.borrow();
        match replica.meta.last_log_id.filter(|applied| entry.index <= applied.index) {
            Some(applied) => {
                entry <= applied
                    && replica.lineage.terms.has_entry(entry.index, (entry.leader_id.term, entry.leader_id.node_id))
            }
            None => self.log.has(entry),
        }
    }

    /// Raft's vote while this box leads, and `None` while it does not. Waits until that differs from `vote`.
    pub async fn leading_vote_after(&self, vote: Option<Vote>) -> Option<Vote> {
        let mut changes = self.raft.server_metrics();
        loop {
            let now = {
                let metrics = changes.borrow_watched();
                (metrics.state == ServerState::Leader).then_some(metrics.vote)
            };
            if now != vote {
                return now;
            }
            if changes.changed().await.is_err() {
                return if vote.is_some() { None } else { std::future::pending().await };
            }
        }
    }
}

#[derive(Default)]
pub enum LogState {
    #[default]
    Loading,
    /// The box has no log.
    Blank,
    Running(Arc<Voter>),
}

/// What `supervisor` is asked to do with the log.
pub enum Order {
    /// Start one, if there is none.
    Join,
    /// Stand for election, among other voters than the log's if they are named. A box without a log founds one.
    Stand(Clearance, Option<BTreeSet<NodeId>>),
    /// It holds commits that a forced recovery gave up.
    SetAside,
}

#[derive(Default)]
pub struct LocalLog {
    pub state: watch::Sender<LogState>,
    order: Mutex<Option<Order>>,
    ordered: Notify,
}

impl LocalLog {
    pub fn voter(&self) -> Option<Arc<Voter>> {
        match &*self.state.borrow() {
            LogState::Running(voter) => Some(voter.clone()),
            LogState::Loading | LogState::Blank => None,
        }
    }

    pub fn is_blank(&self) -> bool {
        matches!(*self.state.borrow(), LogState::Blank)
    }

    /// Starts Raft if the box has no log yet. A voter that cannot write takes no part, like one that is down: its
    /// heartbeats would prop up a leader that can commit nothing, and its log would outrank those that can win.
    pub async fn join(&self) -> Result<Arc<Voter>, NoAnswer> {
        if self.is_blank() {
            self.order.lock().get_or_insert(Order::Join);
            self.ordered.notify_one();
            _ = self.state.subscribe().wait_for(|state| !matches!(state, LogState::Blank)).await;
        }
        self.voter().filter(|voter| !voter.log.is_failing()).ok_or(NoAnswer::NotVoting)
    }

    /// It replaces an order that still waits.
    pub fn order(&self, order: Order) {
        *self.order.lock() = Some(order);
        self.ordered.notify_one();
    }

    pub async fn next_order(&self) -> Order {
        loop {
            if let Some(order) = self.order.lock().take() {
                return order;
            }
            self.ordered.notified().await;
        }
    }
}

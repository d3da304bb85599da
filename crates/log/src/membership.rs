//! The leader's care of the voters: it replaces those that stay away, and follows changes of the grid.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use openraft::{ChangeMembers, EmptyNode, Instant as _};
use tokio::time::{Instant, sleep};
use xorcast_model::NodeId;

use crate::context::Context;
use crate::message::{Report, Request};
use crate::raft::Metrics;
use crate::raft::peer::Peers;
use crate::spare_witness::SpareWitness;
use crate::voter::Voter;
use crate::voters;

const ROUND: Duration = Duration::from_millis(500);
const SILENCE_MAX: Duration = Duration::from_secs(2);
/// A box that was dropped is not chosen again for this many times `Config::replace_after`.
const SHUNNED_FOR_TIMES: u32 = 10;

/// Since when each box has been silent, or has lagged without progress.
#[derive(Default)]
struct Attendance {
    away_since: BTreeMap<NodeId, Instant>,
    matched: BTreeMap<NodeId, Option<u64>>,
    taken_at: Option<Instant>,
}

impl Attendance {
    fn take(&mut self, metrics: &Metrics, peers: &Peers, silence_max: Duration, replace_after: Duration) {
        let last_taken_at = self.taken_at.replace(Instant::now());
        let (Some(matched), Some(heard)) = (&metrics.replication, &metrics.heartbeat) else { return };
        let matched: BTreeMap<_, _> = matched.iter().map(|(&node, last)| (node, last.map(|it| it.index))).collect();
        for (&node, &index) in matched.iter().filter(|(node, _)| **node != metrics.id) {
            let is_heard = heard.get(&node).copied().flatten().is_some_and(|at| at.elapsed() < silence_max);
            let is_moving = index == metrics.last_log_index
                || index > self.matched.get(&node).copied().flatten()
                || last_taken_at.is_some_and(|at| peers.has_advanced_since(node, at));
            if is_heard && is_moving {
                self.away_since.remove(&node);
            } else {
                self.away_since.entry(node).or_insert_with(Instant::now);
            }
        }
        let shunned_for = replace_after * SHUNNED_FOR_TIMES;
        self.away_since.retain(|node, since| matched.contains_key(node) || since.elapsed() < shunned_for);
        self.matched = matched;
    }
}

pub async fn tend(context: &Context, voter: &Voter) -> ! {
    let mut attendance = Attendance::default();
    let replace_after = context.pace.stretch(context.config.replace_after);
    let mut spare = SpareWitness::new(context.link.id(), context.config.s, replace_after);
    loop {
        sleep(ROUND).await;
        let membership = voter.metrics(|metrics| {
            attendance.take(metrics, &voter.peers, context.pace.stretch(SILENCE_MAX), replace_after);
            metrics.membership_config.membership().clone()
        });
        let configurations = membership.get_joint_config();
        let current = configurations.last().cloned().unwrap_or_default();
        let learners: BTreeSet<_> = membership.non_write_voter_ids().collect();
        let makes_room = room_for_commoner_engine(context, current.clone());
        let is_fit = |node| {
            let is_present = attendance.away_since.get(&node).is_none_or(|since| since.elapsed() < replace_after);
            is_present && (current.contains(&node) || context.link.is_up(node)) && makes_room(node)
        };
        let wanted = voters::choose(&context.link.grid(), context.config.s, &current, is_fit);
        let wanted =
            spare.keep_out(&context.link.grid(), &current, wanted, |it| context.link.is_up(it), Instant::now());
        let newcomers: Vec<_> = wanted.difference(&current).copied().collect();
        let change = if configurations.len() > 1 {
            // An earlier leader stopped half way.
            ChangeMembers::ReplaceAllVoters(current)
        } else if !learners.is_subset(&wanted) {
            ChangeMembers::RemoveNodes(&learners - &wanted)
        } else if newcomers.iter().any(|node| !learners.contains(node)) {
            ChangeMembers::AddNodes(newcomers.iter().map(|&node| (node, EmptyNode {})).collect())
        } else if wanted != current && !wanted.is_empty() && have_caught_up(context, &newcomers).await {
            tracing::info!(joining = ?newcomers, leaving = ?(&current - &wanted), "changing the voters");
            ChangeMembers::ReplaceAllVoters(wanted)
        } else {
            continue;
        };
        if let Err(error) = voter.raft.change_membership(change, false).await {
            tracing::warn!(%error, "could not change the voters");
        }
    }
}

/// Jobs run on the leader's engine, so some voter must have that of most boxes. If none has, this accepts only such
/// newcomers, and all voters but one.
fn room_for_commoner_engine(context: &Context, voters: BTreeSet<NodeId>) -> impl Fn(NodeId) -> bool + use<> {
    let (own, up) = (context.config.release.engine_kind(), context.boxes_up());
    let mut wanted = context.last_leader.borrow().as_ref().map_or(Vec::new(), |it| it.engines.commoner_than(own, &up));
    if wanted.iter().any(|node| voters.contains(node)) {
        wanted.clear();
    }
    // From a segment that has such a box, so that the spread does not bring it back.
    let grid = context.link.grid();
    let segments = BTreeSet::from_iter(wanted.iter().map(|&node| grid.segment_of(node)));
    let others = voters.iter().copied().filter(|&node| node != context.link.id());
    let leaving = others.max_by_key(|&node| segments.contains(&grid.segment_of(node)));
    move |node| wanted.is_empty() || wanted.contains(&node) || voters.contains(&node) && Some(node) != leaving
}

async fn have_caught_up(context: &Context, learners: &[NodeId]) -> bool {
    let reports: Vec<(_, Report)> = context.survey(learners, &Request::Report).collect().await;
    reports.iter().filter(|(_, report)| report.is_proven).count() == learners.len()
}

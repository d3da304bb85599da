//! Starts the log without a running majority, as after a power cut, or finds out why it must wait.
//!
//! The voters' own disks prove nothing then, since all may be old. So a candidate first hears a [`quorum`] of all
//! boxes, and stands only if its log contains every entry that they have witnessed. It writes nothing before that, so a
//! voter that returns later with the whole log still has the newest.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use tokio::time::timeout;
use xorcast_model::{Grid, NodeId};

use crate::context::Context;
use crate::message::{Report, Reports, Request};
use crate::parts::Parts;
use crate::raft::LogId;
use crate::raft::election::{Mandate, three_quarters};
use crate::raft::standing::Clearance;
use crate::voter::Order;
use crate::{Obstacle, campaign, quorum, succession, term};

/// Longer than an election takes while a majority runs.
const LOOK_EVERY: Duration = Duration::from_secs(2);

pub async fn survey_all(context: &Context) -> Reports {
    context.survey(&context.boxes(), &Request::Report).collect().await
}

pub async fn run(parts: &Parts) -> ! {
    let (context, me) = (&*parts.context, parts.context.link.id());
    loop {
        let would_win = tokio::select! { biased;
            () = context.clearance_wanted.notified() => true,
            () = until_long_leaderless(context) => false,
        };
        let voter = parts.log.voter().filter(|voter| voter.log.last().is_some());
        // Boxes that have heard of no leader ask a voter why, or else the first box that is up.
        let is_asked = || voter.is_some() || context.founders().contains(&me) || context.first_box_up() == Some(me);
        if !would_win && !is_asked() {
            continue;
        }
        let voters = voter.as_ref().map_or_else(|| context.founders(), |voter| voter.raft.voter_ids().collect());
        let vote = voter.as_ref().and_then(|voter| voter.log.vote());
        let reports = survey_all(context).await;
        let contains = |entry| voter.as_ref().is_some_and(|voter| voter.contains(entry));
        let found = obstacle(&reports, &context.link.grid(), context.config.s, &voters, contains);
        let best = reports.iter().max_by_key(|(node, report)| (report.last, **node == me));
        *context.obstacle_found.lock() = match (reports.iter().find_map(|(&node, it)| it.own_leadership(node)), best) {
            (Some(leader), _) => leader.obstacle(),
            // That this log lacks something is no obstacle while there is a newer one.
            (None, Some((&node, best))) if node != me => best.obstacle.clone(),
            _ => explain(found.clone(), &reports, &context.link.grid(), context.config.s, &voters),
        };
        // Another candidate may have been quicker.
        let is_undisturbed =
            voter.is_some_and(|voter| voter.log.vote() == vote && campaign::is_leaderless(context, &voter));
        if let Some(vote) = vote.filter(|_| would_win && found.is_none() && is_undisturbed) {
            let term = term::skip_from(vote.leader_id.term, context.random()).saturating_add(1);
            let runs = voters.iter().filter_map(|node| reports.get(node)?.run).collect();
            context.standing.lock().heard_before = Some((term, runs));
            parts.log.order(Order::Stand(Clearance { term, mandate: Mandate::Witnesses }, None));
        }
    }
}

/// An ordinary election is over by then, and must not compete with a survey of all boxes by each voter.
async fn until_long_leaderless(context: &Context) {
    let mut leader = context.leader.subscribe();
    loop {
        _ = leader.wait_for(Option::is_none).await;
        if timeout(context.pace.stretch(LOOK_EVERY), leader.wait_for(Option::is_some)).await.is_err() {
            return;
        }
    }
}

/// Adds what the voters' own election waits for, and advises no recovery that would be refused.
fn explain(
    found: Option<Obstacle>,
    reports: &Reports,
    grid: &Grid,
    s: u16,
    voters: &BTreeSet<NodeId>,
) -> Option<Obstacle> {
    let able = |node: &NodeId| reports.get(node).filter(|report| !report.disk_is_failing);
    let proven = voters.iter().filter_map(able).filter(|report| report.is_proven).count();
    let logs = voters.iter().filter_map(able).filter(|report| !report.is_blank).count();
    let (left, away): (BTreeSet<_>, BTreeSet<_>) =
        voters.iter().filter(|node| able(node).is_none()).partition(|node| !grid.members.contains_key(node));
    let lacks_voters = 2 * proven <= voters.len() && logs < three_quarters(voters.len());
    match found {
        Some(Obstacle::TooFewBoxes { .. } | Obstacle::NotFounded) => return found,
        Some(_) => {}
        None if !lacks_voters || left.is_empty() && away.is_empty() => return None,
        None => {}
    }
    succession::plan(reports, grid, s).err().or(found).or(Some(match away.is_empty() {
        true => Obstacle::VotersLeft { left: left.len(), voters: voters.len() },
        false => Obstacle::VotersAway { away },
    }))
}

/// What keeps a log from being started, given which entries it `contains`.
fn obstacle(
    reports: &Reports,
    grid: &Grid,
    s: u16,
    voters: &BTreeSet<NodeId>,
    contains: impl Fn(LogId) -> bool,
) -> Option<Obstacle> {
    // An operator has given up whatever the latest epoch lacks of earlier ones.
    let epoch_of = |entry: LogId| term::epoch_of(entry.leader_id.term);
    let entries = || reports.iter().filter_map(|(&node, report)| Some((node, report.witnessed?)));
    let epoch = entries().map(|(_, entry)| epoch_of(entry)).max();
    let is_lacking = |entry| Some(epoch_of(entry)) == epoch && !contains(entry);
    let witnesses: BTreeSet<_> = entries().filter(|&(_, entry)| is_lacking(entry)).map(|(node, _)| node).collect();
    let answers = || voters.iter().filter_map(|voter| reports.get(voter));
    let logs = answers().filter(|report| !report.is_blank).count();
    if let Some(needed) = quorum::needed_for_a_start(|it| reports.contains_key(it), grid, s) {
        Some(Obstacle::TooFewBoxes { heard: reports.len(), needed })
    } else if !reports.values().any(Report::knows_of_a_log) {
        Some(Obstacle::NotFounded)
    } else if !witnesses.is_empty() {
        Some(Obstacle::Forgotten { witnesses })
    } else if answers().count() == voters.len() && 2 * logs <= voters.len() {
        Some(Obstacle::TooFewLogs { logs, voters: voters.len() })
    } else {
        None
    }
}

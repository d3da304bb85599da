//! The two things that only an operator may do to a log: found it, and force its recovery.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use xorcast_model::NodeId;
use xorcast_net::Class;

use crate::campaign::CAMPAIGN_MAX;
use crate::cold_start::{Reports, survey_all};
use crate::context::Context;
use crate::message::{NoAnswer, Report, Request};
use crate::parts::Parts;
use crate::raft::election::{Mandate, three_quarters};
use crate::raft::standing::Clearance;
use crate::voter::Order;
use crate::{Error, Refusal, Result, term};

const RETRY: Duration = Duration::from_millis(100);
/// Longer than an election takes on slow flash.
const ELECTION_WAIT: Duration = Duration::from_secs(4);

pub async fn found(context: &Context, key: u64, deadline: Instant) -> Result<()> {
    let (mut leader, mut is_ours) = (context.leader.subscribe(), false);
    loop {
        let (reports, boxes) = (survey_all(context).await, context.boxes().len());
        is_ours |= reports.values().any(|report| report.founding_key == Some(key));
        let knows = reports.iter().find(|(_, report)| report.knows_of_a_log()).map(|(&node, _)| node);
        let trouble = match (knows, best(context, &reports)) {
            (Some(node), _) if !is_ours => {
                let name = context.link.grid().name(node);
                return Err(
                    Refusal::Invalid(format!("this cluster has been founded already: {name} knows its log")).into()
                );
            }
            (None, _) if reports.len() < three_quarters(boxes) => {
                format!("founding needs {} of the {boxes} boxes, and {} answer", three_quarters(boxes), reports.len())
            }
            (_, founder) => {
                if let (None, Some(founder)) = (knows, founder) {
                    is_ours |= context.call::<()>(founder, Class::Control, &Request::Found { key }).await.is_ok();
                }
                if timeout(context.pace.stretch(ELECTION_WAIT), leader.wait_for(Option::is_some)).await.is_ok() {
                    return Ok(());
                }
                "the new log has no leader yet: most of its voters must be up".into()
            }
        };
        if Instant::now() >= deadline {
            return Err(Error::Unavailable(trouble));
        }
        sleep(context.pace.stretch(RETRY)).await;
    }
}

/// The box with the newest log. Among boxes without one, every caller chooses the same founder.
fn best(context: &Context, reports: &Reports) -> Option<NodeId> {
    let founders = context.founders();
    let rank = |(&node, report): (&NodeId, &Report)| (report.last, report.is_voter, founders.contains(&node), node);
    reports.iter().filter(|(_, report)| !report.disk_is_failing).map(rank).max().map(|(.., node)| node)
}

pub fn obey_found(parts: &Parts, key: u64) -> Result<(), NoAnswer> {
    let own = parts.report()?;
    if own.knows_of_a_log() {
        return Err(NoAnswer::HasLog);
    }
    *parts.founding_key.lock() = Some(key);
    stand(parts, term::skip_from(own.term, parts.context.random()));
    Ok(())
}

/// Returns once the log has a leader that is not halted. One election may fail, so it gives the word again until then.
pub async fn force(context: &Context, deadline: Instant) -> Result<()> {
    let mut leader = context.leader.subscribe();
    loop {
        let reports = survey_all(context).await;
        let leaders = reports.iter().filter_map(|(&node, report)| report.own_leadership(node));
        let chosen = match leaders.max_by_key(|info| info.applied) {
            Some(leader) if leader.halted_by.is_none() => return Ok(()),
            Some(halted) => Some(halted.leader),
            None => best(context, &reports),
        };
        if Instant::now() >= deadline {
            let why = "no leader could be elected: most voters must be up, if only with empty disks";
            return Err(Error::Unavailable(why.into()));
        }
        let entries =
            reports.values().map(|report| report.last.max(report.witnessed).map_or(0, |it| it.leader_id.term));
        let terms = entries.map(term::last_in_epoch_of).chain(reports.values().map(|report| report.term));
        if let (Some(chosen), Some(after_term)) = (chosen, terms.max()) {
            leader.mark_unchanged();
            _ = context.call::<()>(chosen, Class::Control, &Request::Force { after_term }).await;
        }
        _ = timeout(context.pace.stretch(ELECTION_WAIT), leader.changed()).await;
    }
}

pub fn obey_force(parts: &Parts, after_term: u64) -> Result<(), NoAnswer> {
    let own = parts.report()?;
    if own.own_leadership(parts.context.link.id()).is_none_or(|info| info.halted_by.is_some()) {
        stand(parts, term::skip_from(after_term.max(own.term), parts.context.random()));
    }
    Ok(())
}

/// Requests come through many boxes at once, and none may upset the election that an earlier one began.
fn stand(parts: &Parts, after_term: u64) {
    let (context, ordered_at) = (&parts.context, &mut *parts.operator_ordered_at.lock());
    let is_under_way = |at: Instant| {
        let is_at_work = parts
            .log
            .voter()
            .is_none_or(|voter| voter.is_campaigning() || voter.leads() && parts.leading.lock().is_none());
        at.elapsed() < context.pace.heartbeat || at.elapsed() < context.pace.stretch(CAMPAIGN_MAX) && is_at_work
    };
    if !ordered_at.is_some_and(is_under_way) {
        *ordered_at = Some(Instant::now());
        parts.log.order(Order::Stand(Clearance { term: after_term.saturating_add(1), mandate: Mandate::Operator }));
    }
}

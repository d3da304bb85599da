//! The two things that only an operator may do to a log: found it, and force its recovery.

use std::collections::BTreeSet;
use std::time::Duration;

use itertools::Itertools;
use tokio::time::{Instant, sleep, timeout};
use xorcast_model::NodeId;
use xorcast_net::Class;

use crate::cold_start::survey_all;
use crate::context::Context;
use crate::message::{NoAnswer, Nomination, Request};
use crate::parts::Parts;
use crate::raft::election::Mandate;
use crate::raft::standing::Clearance;
use crate::succession::{self, Succession};
use crate::tenure::CAMPAIGN_MAX;
use crate::voter::Order;
use crate::{Error, Obstacle, Result, term};

const RETRY: Duration = Duration::from_millis(100);
const REFUSAL_PAUSE: Duration = Duration::from_millis(500);
/// Longer than an election takes on slow flash.
const ELECTION_WAIT: Duration = Duration::from_secs(4);

pub async fn found(context: &Context, key: u64, deadline: Instant) -> Result<()> {
    let (mut leader, mut is_ours) = (context.leader.subscribe(), false);
    loop {
        let (reports, boxes) = (survey_all(context).await, context.boxes().len());
        is_ours |= reports.values().any(|report| report.founding_key == Some(key));
        let knows = reports.iter().find(|(_, report)| report.knows_of_a_log()).map(|(&node, _)| node);
        let trouble = match (knows, succession::plan(&reports, &context.link.grid(), context.config.s)) {
            (Some(node), _) if !is_ours => {
                let name = context.link.grid().name(node);
                return Err(Error::Refused(format!("this cluster has been founded already: {name} knows its log")));
            }
            (None, Err(Obstacle::TooFewBoxes { heard, needed })) => {
                format!("founding needs {needed} of the {boxes} boxes, and {heard} answer")
            }
            // Two foundings with other voters could both succeed.
            (None, Err(Obstacle::MostVotersAway { away })) => {
                let names = away.into_iter().map(|node| context.link.grid().name(node)).join(", ");
                format!("founding needs most of the first voters. Start these, and run it again: {names}")
            }
            (_, plan) => {
                if let (None, Ok(Succession { leader: founder, .. })) = (knows, plan) {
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

pub fn obey_found(parts: &Parts, key: u64) -> Result<(), NoAnswer> {
    let own = parts.report()?;
    if own.knows_of_a_log() {
        return Err(NoAnswer::HasLog);
    }
    *parts.founding_key.lock() = Some(key);
    let founders = own.last.is_none().then(|| parts.context.founders());
    stand(parts, term::skip_from(own.term, parts.context.random()), founders);
    Ok(())
}

/// Returns once the log has a leader that is not halted. One election may fail, so it gives the word again until then.
/// It gives the first only while that `is_wanted`.
pub async fn force(context: &Context, is_wanted: impl Fn() -> bool, deadline: Instant) -> Result<()> {
    let (mut leader, mut has_begun) = (context.last_leader.subscribe(), false);
    loop {
        let (reports, grid) = (survey_all(context).await, context.link.grid());
        if !has_begun && !is_wanted() {
            return Err(Error::Unavailable("nothing was changed: nobody waits for the recovery any more".into()));
        }
        let leaders = reports.iter().filter_map(|(&node, report)| report.own_leadership(node));
        let plan = match leaders.max_by_key(|info| info.applied) {
            Some(leader) if leader.halted_by.is_none() => return Ok(()),
            Some(halted) => Ok(Succession { leader: halted.leader, nomination: None }),
            None => succession::plan(&reports, &grid, context.config.s),
        };
        if Instant::now() >= deadline {
            return Err(Error::Unavailable(match plan {
                Ok(_) => "no leader could be elected in time".into(),
                Err(obstacle) if has_begun => format!("it has begun, but is stuck: {}", obstacle.describe(&grid)),
                Err(Obstacle::TooFewBoxes { heard, needed }) => format!(
                    "nothing was changed: only {heard} boxes answer, and {needed} must, if only with empty disks. Revoke any \
                     that are gone for good"
                ),
                Err(obstacle) => format!("nothing was changed: {}", obstacle.describe(&grid)),
            }));
        }
        let Ok(Succession { leader: chosen, nomination }) = plan else {
            sleep(context.pace.stretch(REFUSAL_PAUSE)).await;
            continue;
        };
        let entries =
            reports.values().map(|report| report.last.max(report.witnessed).map_or(0, |it| it.leader_id.term));
        let terms = entries.map(term::last_in_epoch_of).chain(reports.values().map(|report| report.term));
        let after_term = terms.max().unwrap_or_default();
        has_begun = true;
        _ = context.call::<()>(chosen, Class::Control, &Request::Force { after_term, nomination }).await;
        let serves = leader.wait_for(|info| {
            info.as_ref().is_some_and(|it| it.obstacle().is_none() && it.applied.leader_id.term > after_term)
        });
        _ = timeout(context.pace.stretch(ELECTION_WAIT), serves).await;
    }
}

pub fn obey_force(parts: &Parts, after_term: u64, nomination: Option<Nomination>) -> Result<(), NoAnswer> {
    let own = parts.report()?;
    let is_current = nomination.as_ref().map_or(own.last.is_some(), |nomination| nomination.after == own.last);
    if is_current && own.own_leadership(parts.context.link.id()).is_none_or(|info| info.halted_by.is_some()) {
        let voters = nomination.map(|nomination| nomination.voters);
        stand(parts, term::skip_from(after_term.max(own.term), parts.context.random()), voters);
    }
    Ok(())
}

/// Requests come through many boxes at once, and none may upset the election that an earlier one began.
fn stand(parts: &Parts, after_term: u64, voters: Option<BTreeSet<NodeId>>) {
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
        parts
            .log
            .order(Order::Stand(Clearance { term: after_term.saturating_add(1), mandate: Mandate::Operator }, voters));
    }
}

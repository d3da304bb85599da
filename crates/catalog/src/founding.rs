//! Starts the log of a new cluster, and never a second one.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use tokio::time::sleep;
use xorcast_model::NodeId;
use xorcast_net::Class;

use crate::message::{NoAnswer, Report, Request};
use crate::raft::election::three_quarters;
use crate::seat::{self, Seat};
use crate::shared::Shared;

const RETRY: Duration = Duration::from_millis(100);
/// Every founder would write the same first entry, so taking turns only saves traffic.
const TURN: Duration = Duration::from_secs(1);

/// Founds the cluster once three quarters of all boxes answer, if none of them has ever heard of one.
pub async fn found_if_new(shared: Arc<Shared>) {
    let Some(rank) = shared.founders().iter().position(|&node| node == shared.link.id()) else { return };
    _ = shared.seat.subscribe().wait_for(|seat| !matches!(seat, Seat::Loading)).await;
    sleep(TURN * rank as u32).await;
    for attempt in 1.. {
        let Some(own) = shared.report().ok().filter(|own| !own.knows_of_a_cluster && own.last.is_none()) else {
            return;
        };
        let reports = survey_all(&shared).await;
        if reports.iter().any(|(_, report)| report.knows_of_a_cluster) {
            return;
        }
        let agreeing = reports.iter().filter(|(_, report)| report.founders == own.founders).count();
        if agreeing >= three_quarters(shared.link.grid().members.len()) && found(&shared).await.is_ok() {
            return;
        }
        sleep((RETRY * (attempt / 10 + 1)).min(TURN) + TURN * rank as u32).await;
    }
}

async fn survey_all(shared: &Shared) -> Vec<(NodeId, Report)> {
    let nodes: Vec<_> = shared.link.grid().nodes().collect();
    shared.survey(&nodes, &Request::Report).collect().await
}

async fn found(shared: &Shared) -> Result<(), NoAnswer> {
    seat::take(shared).await?.raft.initialize(shared.founders()).await.map_err(|_| NoAnswer::NotVoting)
}

/// Gives the operator's word to the box with the newest log among those that answer.
pub async fn force_best(shared: &Shared) -> Result<(), NoAnswer> {
    let (reports, founders) = (survey_all(shared).await, shared.founders());
    if reports.iter().any(|(node, report)| report.reign.as_ref().is_some_and(|reign| reign.leader == *node)) {
        return Ok(());
    }
    let able = reports.iter().filter(|(_, report)| !report.disk_is_failing);
    let best = able.max_by_key(|(node, report)| (report.last, report.is_voter, founders.contains(node)));
    shared.call(best.ok_or(NoAnswer::TooFewVoters)?.0, Class::Control, &Request::Force).await
}

pub async fn obey_force(shared: &Shared) -> Result<(), NoAnswer> {
    shared.standing.lock().force();
    if shared.report()?.last.is_none() { found(shared).await } else { Ok(()) }
}

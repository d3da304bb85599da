//! The leader ends the queries whose clients have gone.
//!
//! The box that holds a client's connection cancels its query. But that box may be cut off or dead, perhaps of this very query.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use xorcast_catalog::{Command, Job, Leadership, is_query_id};
use xorcast_model::JobError;

use crate::Node;
use crate::commit::Turn;
use crate::queries::Following;

/// A box that waits for a job asks every ten seconds.
const SILENCE_MAX: Duration = Duration::from_secs(60);
const OLD_QUERY_AGE: Duration = Duration::from_secs(600);
const INTERVAL: Duration = Duration::from_secs(1);

pub(crate) async fn end_queries(node: Node) {
    let duty = async |lead: Leadership| {
        let mut asked_at = BTreeMap::new();
        loop {
            let (now, asked) = (Instant::now(), lead.interest.take_asked());
            asked_at.retain(|(id, _), _| !asked.contains(id));
            asked_at = lead.state(|state| {
                let watched = state.running_jobs().filter(|job| needs_a_client(&node, &lead, job));
                let keys = watched.map(|job| (job.id.clone(), job.attempt));
                keys.map(|key| (key.clone(), asked_at.get(&key).copied().unwrap_or(now))).collect()
            });
            for ((job, attempt), _) in asked_at.clone().into_iter().filter(|(_, at)| now - *at > SILENCE_MAX) {
                let reason = "its client has gone: nobody has asked about it for a minute".into();
                let error = JobError::Unavailable { reason, nodes: Vec::new() };
                _ = lead.propose(Command::Fail { job, attempt, error, unix_ms: node.best_unix_ms() }).await;
            }
            sleep(INTERVAL).await;
        }
    };
    node.catalog.while_leading(duty).await;
}

/// A new leader does not take up a query that may have lost its client, until that asks.
pub(crate) async fn until_wanted(node: &Node, lead: &Leadership, job: &Job, turn: &Turn) {
    if lead.interest.is_unclaimed(&job.id) && needs_a_client(node, lead, job) {
        turn.is_waiting.send_replace(true);
        lead.interest.claimed(&job.id).await;
        turn.is_waiting.send_replace(false);
    }
}

fn needs_a_client(node: &Node, lead: &Leadership, job: &Job) -> bool {
    let is_old = || node.best_unix_ms().saturating_sub(job.submitted.unix_ms) > OLD_QUERY_AGE.as_millis() as i64;
    is_query_id(&job.id) && (Following::Attached.fits(&job.id) || lead.interest.is_unclaimed(&job.id) && is_old())
}

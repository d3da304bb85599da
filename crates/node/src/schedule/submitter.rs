//! Submits scheduled jobs and expires old input, for as long as this box leads.
//!
//! What is due follows from the log, and only how long to wait for it from what this box has seen. A job's ID follows from the log too, so two leaders that
//! submit the same window make one job.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use xorcast_catalog::{Applied, Command, Leadership, ScheduleChange};

use super::arrivals::Arrivals;
use super::due::Outlook;
use crate::{Node, Result, retention};

/// The log changes with every file, and a look at a day's windows takes a millisecond or two.
const LOOK_INTERVAL_MIN: Duration = Duration::from_millis(25);
/// For a close, the end of a grace, and a change in health.
const LOOK_INTERVAL_MAX: Duration = Duration::from_millis(75);
const RETRY_DELAY: Duration = Duration::from_secs(1);
const IDLE_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) async fn run(node: Node) {
    super::results::serve(&node);
    super::result_tables::serve(&node);
    let duties = async |lead: Leadership| {
        let is_needed = |now_unix_ms| {
            look(&node, &lead, &Arrivals::default(), now_unix_ms, |outlook| outlook.needs_expired_input())
        };
        tokio::join!(
            serve(&node, lead.clone()),
            super::rounds::run(&node, &lead),
            retention::keep(&node, lead.clone(), is_needed)
        );
    };
    node.catalog.while_leading(duties).await;
}

async fn serve(node: &Node, mut lead: Leadership) {
    let (mut refused, mut arrivals) = (BTreeMap::new(), Arrivals::default());
    loop {
        let has_schedules = lead.state(|state| !state.schedules().is_empty());
        if has_schedules && let Err(error) = submit_due(node, &lead, &mut refused, &mut arrivals).await {
            tracing::debug!(%error, "the schedules will try again");
        }
        sleep(LOOK_INTERVAL_MIN).await;
        _ = timeout(if has_schedules { LOOK_INTERVAL_MAX } else { IDLE_INTERVAL }, lead.changed()).await;
    }
}

fn look<T>(
    node: &Node,
    lead: &Leadership,
    arrivals: &Arrivals,
    now_unix_ms: i64,
    read: impl FnOnce(Outlook) -> T,
) -> T {
    let (grid, health, faults_max) =
        (node.link.grid(), node.link.health().borrow().clone(), node.policy.faults_max.into());
    lead.state(|state| read(Outlook { state, grid: &grid, down: &health.down, arrivals, faults_max, now_unix_ms }))
}

/// A job that was refused waits in `refused`, by ID, and holds up no other.
async fn submit_due(
    node: &Node,
    lead: &Leadership,
    refused: &mut BTreeMap<String, Instant>,
    arrivals: &mut Arrivals,
) -> Result<()> {
    refused.retain(|_, at| at.elapsed() < RETRY_DELAY);
    let now_unix_ms = node.grid_unix_ms().await?;
    let awaited = look(node, lead, arrivals, now_unix_ms, |outlook| outlook.awaited());
    arrivals.note(&awaited, &node.link, node.policy.faults_max.into(), now_unix_ms);
    let commands = look(node, lead, arrivals, now_unix_ms, |outlook| outlook.commands());
    for command in commands {
        let id = match &command {
            Command::Schedules(ScheduleChange::Submit { submission, .. }) => Some(submission.id.clone()),
            _ => None,
        };
        if id.as_ref().is_some_and(|id| refused.contains_key(id)) {
            continue;
        }
        match lead.propose(command).await.map(Applied::into_job) {
            Ok(Some(job)) => {
                tracing::info!(job = ?job.id, is_running = job.is_running(), lacks = %job.pin.gaps, "scheduled")
            }
            Ok(None) => {}
            Err(error) => {
                tracing::warn!(job = ?id, %error, "a scheduled job was refused");
                refused.extend(id.map(|id| (id, Instant::now())));
            }
        }
    }
    Ok(())
}

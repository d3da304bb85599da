//! Submits scheduled jobs and expires old input, for as long as this box leads.
//!
//! It remembers nothing: what is due follows from the log. A job's ID follows from the log too, so two leaders that
//! submit the same window make one job.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use xorcast_catalog::Leadership;

use super::due::Outlook;
use crate::{Node, Result, retention};

/// The log changes with every file, and a look at a day's windows takes a millisecond or two.
const LOOK_INTERVAL_MIN: Duration = Duration::from_millis(25);
/// For a close, the end of a grace, and a change in health.
const LOOK_INTERVAL_MAX: Duration = Duration::from_millis(75);
const RETRY_DELAY: Duration = Duration::from_millis(250);
const IDLE_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) async fn run(node: Node) {
    let duties = async |lead: Leadership| {
        let is_needed = |now_unix_ms| look(&node, &lead, now_unix_ms, |outlook| outlook.needs_expired_input());
        tokio::join!(serve(&node, lead.clone()), retention::keep(&node, lead.clone(), is_needed));
    };
    node.catalog.while_leading(duties).await;
}

async fn serve(node: &Node, mut lead: Leadership) {
    loop {
        let has_schedules = lead.state(|state| !state.schedules().is_empty());
        if has_schedules && let Err(error) = submit_due(node, &lead).await {
            tracing::debug!(%error, "the schedules will try again");
            sleep(RETRY_DELAY).await;
        }
        sleep(LOOK_INTERVAL_MIN).await;
        _ = timeout(if has_schedules { LOOK_INTERVAL_MAX } else { IDLE_INTERVAL }, lead.changed()).await;
    }
}

fn look<T>(node: &Node, lead: &Leadership, now_unix_ms: i64, read: impl FnOnce(Outlook) -> T) -> T {
    let (grid, health, faults_max) =
        (node.link.grid(), node.link.health().borrow().clone(), node.policy.faults_max.into());
    lead.state(|state| read(Outlook { state, grid: &grid, down: &health.down, faults_max, now_unix_ms }))
}

async fn submit_due(node: &Node, lead: &Leadership) -> Result<()> {
    let commands = look(node, lead, node.grid_unix_ms().await?, |outlook| outlook.commands());
    let mut outcome = Ok(());
    for command in commands {
        match lead.propose(command).await {
            Ok(applied) => {
                if let Some(job) = applied.into_job() {
                    tracing::info!(job = ?job.id, is_running = job.is_running(), lacks = %job.pin.gaps, "scheduled");
                }
            }
            Err(error) => {
                tracing::warn!(%error, "a scheduled job was refused");
                outcome = Err(error.into());
            }
        }
    }
    outcome
}

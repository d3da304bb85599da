//! Submits scheduled jobs and expires old input, for as long as this box leads.
//!
//! It remembers nothing: what is due follows from the log. A job's ID follows from the log too, so two leaders that
//! submit the same window make one job.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use xorcast_catalog::{Command, Leadership};

use super::due::Outlook;
use crate::retention::DEFAULT_RETENTION_S;
use crate::{Node, Result};

/// The log changes with every file, and a look at a day's windows takes a millisecond or two.
const LOOK_INTERVAL_MIN: Duration = Duration::from_millis(25);
/// For a close, the end of a grace, and a change in health.
const LOOK_INTERVAL_MAX: Duration = Duration::from_millis(75);
const RETRY_DELAY: Duration = Duration::from_millis(250);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(5);
/// Input that is past its time first gets the results that it is owed, unless they take this long.
const EXPIRY_DELAY_MAX: Duration = Duration::from_secs(3600);

pub(crate) async fn run(node: Node) {
    node.catalog.while_leading(|lead| serve(&node, lead)).await;
}

async fn serve(node: &Node, mut lead: Leadership) {
    let (mut expiry_due, mut expiry_held_since) = (Instant::now() + EXPIRY_INTERVAL, None);
    loop {
        let has_schedules = lead.state(|state| !state.schedules().is_empty());
        let mut outcome = if has_schedules { submit_due(node, &lead).await } else { Ok(()) };
        if Instant::now() >= expiry_due {
            outcome = expire(node, &lead, &mut expiry_held_since).await.and(outcome);
            expiry_due = Instant::now() + EXPIRY_INTERVAL;
        }
        if let Err(error) = outcome {
            tracing::debug!(%error, "the schedules will try again");
            sleep(RETRY_DELAY).await;
        }
        sleep(LOOK_INTERVAL_MIN).await;
        _ = timeout(if has_schedules { LOOK_INTERVAL_MAX } else { EXPIRY_INTERVAL }, lead.changed()).await;
    }
}

async fn look<T>(node: &Node, lead: &Leadership, read: impl FnOnce(Outlook) -> T) -> Result<T> {
    let now_unix_ms = node.grid_unix_ms().await?;
    let (grid, health, faults_max) =
        (node.link.grid(), node.link.health().borrow().clone(), node.policy.faults_max.into());
    Ok(lead.state(|state| read(Outlook { state, grid: &grid, down: &health.down, faults_max, now_unix_ms })))
}

async fn submit_due(node: &Node, lead: &Leadership) -> Result<()> {
    let commands = look(node, lead, |outlook| outlook.commands()).await?;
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

async fn expire(node: &Node, lead: &Leadership, held_since: &mut Option<Instant>) -> Result<()> {
    let read = |outlook: Outlook| {
        let is_due = outlook.state.has_expired_input(outlook.now_unix_ms, DEFAULT_RETENTION_S);
        (outlook.now_unix_ms, is_due, is_due && outlook.needs_expired_input())
    };
    let (now_unix_ms, is_due, is_needed) = look(node, lead, read).await?;
    *held_since = is_needed.then(|| held_since.unwrap_or_else(Instant::now));
    if is_due && held_since.is_none_or(|since| since.elapsed() > EXPIRY_DELAY_MAX) {
        lead.propose(Command::Expire { now_unix_ms, default_retention_s: DEFAULT_RETENTION_S }).await?;
    }
    Ok(())
}

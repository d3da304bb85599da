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
/// After an outage, input that is past its time gets its missed results first, unless they take this long.
const EXPIRY_DELAY_MAX: Duration = Duration::from_secs(3600);

pub(crate) async fn run(node: Node) {
    loop {
        let lead = node.catalog.lead().await;
        tokio::select! { biased;
            () = lead.lost() => {}
            () = serve(&node, lead.clone()) => {}
        }
    }
}

async fn serve(node: &Node, mut lead: Leadership) {
    let (led_since, mut expiry_due) = (Instant::now(), Instant::now() + EXPIRY_INTERVAL);
    let mut has_caught_up = false;
    loop {
        let has_schedules = lead.state(|state| !state.schedules().is_empty());
        let mut outcome = if has_schedules { submit_due(node, &lead).await } else { Ok(true) };
        has_caught_up |= outcome == Ok(true) || led_since.elapsed() > EXPIRY_DELAY_MAX;
        if has_caught_up && Instant::now() >= expiry_due {
            outcome = expire(node, &lead).await.and(outcome);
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

/// Whether the schedules have nothing due and nothing running.
async fn submit_due(node: &Node, lead: &Leadership) -> Result<bool> {
    let now_unix_ms = node.grid_unix_ms().await?;
    let (grid, health, faults_max) =
        (node.link.grid(), node.link.health().borrow().clone(), node.policy.faults_max.into());
    let (commands, is_running) = lead.state(|state| {
        let commands = Outlook { state, grid: &grid, down: &health.down, faults_max, now_unix_ms }.commands();
        (commands, state.running_jobs().any(|job| job.schedule.is_some()))
    });
    let mut outcome = Ok(commands.is_empty() && !is_running);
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

async fn expire(node: &Node, lead: &Leadership) -> Result<()> {
    let is_due = |now_unix_ms| lead.state(|state| state.has_expired_input(now_unix_ms, DEFAULT_RETENTION_S));
    let now_unix_ms = node.grid_unix_ms().await?;
    if is_due(now_unix_ms) {
        lead.propose(Command::Expire { now_unix_ms, default_retention_s: DEFAULT_RETENTION_S }).await?;
    }
    Ok(())
}

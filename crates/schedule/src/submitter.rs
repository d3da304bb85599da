//! Submits scheduled jobs, for as long as this box leads.
//!
//! What is due follows from the log, and only how long to wait for it from what this box has seen. A job's ID follows from the log too, so two leaders that
//! submit the same window make one job.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use xorcast_catalog::{Applied, Command, Leadership, ScheduleChange};

use crate::Scheduler;
use crate::arrivals::Arrivals;
use crate::due::Outlook;
use crate::pages::Pages;

/// The log changes with every file, and a look at a day's windows takes a millisecond or two.
const LOOK_INTERVAL_MIN: Duration = Duration::from_millis(25);
/// For a close, the end of a grace, and a change in health.
const LOOK_INTERVAL_MAX: Duration = Duration::from_millis(75);
const RETRY_DELAY: Duration = Duration::from_secs(1);
const IDLE_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) async fn run(scheduler: &Scheduler, mut lead: Leadership) {
    let (mut refused, mut arrivals) = (BTreeMap::new(), Arrivals::default());
    let pages = Pages::default();
    loop {
        let has_schedules = lead.state(|state| !state.schedules().is_empty());
        if has_schedules && let Some(now_unix_ms) = scheduler.host.grid_unix_ms().await {
            submit_due(scheduler, &lead, &mut refused, &mut arrivals, &pages, now_unix_ms).await;
        }
        sleep(LOOK_INTERVAL_MIN).await;
        _ = timeout(if has_schedules { LOOK_INTERVAL_MAX } else { IDLE_INTERVAL }, lead.changed()).await;
    }
}

fn look<T>(
    scheduler: &Scheduler,
    lead: &Leadership,
    arrivals: &Arrivals,
    pages: &Pages,
    now_unix_ms: i64,
    read: impl FnOnce(Outlook) -> T,
) -> T {
    let (grid, health, faults_max) =
        (scheduler.link.grid(), scheduler.link.health().borrow().clone(), scheduler.faults_max);
    let (down, least_faults_max) = (&health.down, scheduler.host.least_faults_max());
    lead.state(|state| {
        read(Outlook { state, grid: &grid, down, arrivals, pages, faults_max, least_faults_max, now_unix_ms })
    })
}

/// A job that was refused waits in `refused`, by ID, and holds up no other.
async fn submit_due(
    scheduler: &Scheduler,
    lead: &Leadership,
    refused: &mut BTreeMap<String, Instant>,
    arrivals: &mut Arrivals,
    pages: &Pages,
    now_unix_ms: i64,
) {
    refused.retain(|_, at| at.elapsed() < RETRY_DELAY);
    let awaited = look(scheduler, lead, arrivals, pages, now_unix_ms, |outlook| outlook.awaited());
    arrivals.note(&awaited, &scheduler.link, scheduler.faults_max, now_unix_ms);
    let commands = look(scheduler, lead, arrivals, pages, now_unix_ms, |outlook| outlook.commands());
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
}

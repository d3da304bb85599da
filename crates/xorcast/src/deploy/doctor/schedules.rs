//! Whether every schedule has given a result since it last had readings to give one for, and whether its older
//! windows can run again.

use std::collections::BTreeMap;

use anyhow::Result;
use xorcast_node::api::{Job, JobState, Schedule, ScheduleResult, WindowTotals};
use xorcast_node::monitor::{Slot, SlotState};

use crate::client::Client;

/// A day of a few schedules.
const JOBS_SEARCHED: usize = 300;

pub async fn findings(client: &Client) -> Result<Vec<String>> {
    let (slots, mut findings): (Vec<Slot>, _) = (client.get("/v1/slots", &()).await?, Vec::new());
    let jobs: Vec<Job> = client.get("/v1/jobs", &[("limit", JOBS_SEARCHED)]).await?;
    for Schedule { name, tables, stuck_window, .. } in client.get::<Vec<_>>("/v1/schedules", &()).await? {
        let waiting = slots.iter().filter(|slot| slot.schedule == name).take_while(|slot| !slot.has_result());
        let waiting = Vec::from_iter(waiting);
        if let Some(job) = waiting.iter().find(|it| it.state == SlotState::Failed).and_then(|it| it.job_id.as_ref()) {
            findings.push(format!("{name}: job {job:?} has failed or was cancelled. `xorcast job show` says why"));
        } else if waiting.iter().any(|it| it.state == SlotState::Absent) {
            let filled = windows_with_rows(client, &tables).await;
            let unrun = waiting.iter().find(|it| it.state == SlotState::Absent && filled.contains(&it.window));
            findings.extend(unrun.map(|Slot { window, .. }| {
                format!("{name}: window {window} has readings, and no job. Check that its lookup tables are loaded")
            }));
        }
        let own = jobs.iter().rev().filter(|job| job.schedule.as_ref() == Some(&name));
        let lasts = BTreeMap::from_iter(own.filter_map(|job| Some((job.windows.last()?, job))));
        let results = Vec::from_iter(lasts.values().rev().copied().filter(|job| job.state == JobState::Committed));
        findings.extend(failing_window(client, &name, lasts).await);
        findings.extend(super::results::findings(client, &name, &tables, &results).await?);
        findings.extend(stuck_window.map(|window| {
            format!(
                "{name}: the result of window {window} is out of date, and a table or lookup version of its query has gone \
                 or changed. Run `schedule backfill` from that window on"
            )
        }));
    }
    Ok(findings)
}

/// A window keeps the SQL of its result, which a later release may refuse.
async fn failing_window(client: &Client, name: &str, lasts: BTreeMap<&String, &Job>) -> Option<String> {
    for (window, job) in lasts.into_iter().filter(|(_, job)| job.state == JobState::Failed) {
        let query = [("schedule", name), ("window", window), ("provisional", "true"), ("shares", "false")];
        if client.get::<ScheduleResult>("/v1/result", &query).await.is_ok_and(|result| result.job.sql == job.sql) {
            return Some(format!(
                "{name}: window {window} keeps SQL that fails, so its result is out of date. `xorcast job show` says why \
                 job {:?} did. Mend the schedule, and run `schedule backfill` from that window on",
                job.job_id
            ));
        }
    }
    None
}

/// Among the newest. A table of results has none.
async fn windows_with_rows(client: &Client, tables: &[String]) -> Vec<String> {
    let mut windows = Vec::<WindowTotals>::new();
    for table in tables {
        windows.extend(client.get::<Vec<_>>("/v1/windows", &[("table", table)]).await.unwrap_or_default());
    }
    windows.into_iter().filter(|it| it.input.rows > 0).map(|it| it.window).collect()
}

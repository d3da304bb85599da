//! Whether every schedule has given a result since it last had readings to give one for, and whether its older
//! windows need an operator.

use anyhow::Result;
use xorcast_node::ErrorKind;
use xorcast_node::api::{Schedule, Trouble, UnprovedSchedule, WindowTotals};
use xorcast_node::confirming::UnconfirmedTable;
use xorcast_node::monitor::{Slot, SlotState};

use crate::client::Client;

pub async fn findings(client: &Client) -> Result<Vec<String>> {
    let (slots, mut findings): (Vec<Slot>, _) = (client.get("/v1/slots", &()).await?, Vec::new());
    for Schedule { name, tables, .. } in client.get::<Vec<_>>("/v1/schedules", &()).await? {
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
    }
    let troubles: Vec<Trouble> = client.get("/v1/schedule/troubles", &()).await?;
    findings.extend(troubles.into_iter().map(|it| format!("{}: {}", it.schedule, it.reason)));
    let unconfirmed: Vec<UnconfirmedTable> = match client.get("/v1/confirm", &()).await {
        // A box of an earlier release.
        Err(error) if error.kind == ErrorKind::NotFound => Vec::new(),
        listed => listed?,
    };
    findings.extend(unconfirmed.into_iter().map(|it| it.advice));
    // A box of an earlier release has no such list.
    let unproved: Vec<UnprovedSchedule> = match client.get("/v1/schedule/unproved", &()).await {
        Err(error) if error.kind == ErrorKind::NotFound => Vec::new(),
        listed => listed?,
    };
    findings.extend(unproved.into_iter().map(|it| format!("{}: {}", it.schedule, it.reason)));
    findings.extend(crate::commands::warning::findings(client).await?);
    Ok(findings)
}

/// Among the newest. A table of results has none.
async fn windows_with_rows(client: &Client, tables: &[String]) -> Vec<String> {
    let mut windows = Vec::<WindowTotals>::new();
    for table in tables {
        windows.extend(client.get::<Vec<_>>("/v1/windows", &[("table", table)]).await.unwrap_or_default());
    }
    windows.into_iter().filter(|it| it.input.rows > 0).map(|it| it.window).collect()
}

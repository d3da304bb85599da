//! A table's standing `declare-lost`.

use std::time::Duration;

use tokio::time::sleep;
use xorcast_catalog::{Intake, Leadership, Table, input};
use xorcast_model::Window;

use crate::{Node, Result};

const INTERVAL: Duration = Duration::from_secs(1);
const OPTION: &str = "give_up_after_seconds";

/// For as long as this box leads.
pub(crate) async fn keep_giving_up(node: &Node, lead: &Leadership) {
    loop {
        sleep(INTERVAL).await;
        for table in lead.state(|state| state.input().tables()).into_iter().filter(|it| it.definition.contains(OPTION))
        {
            _ = give_up(node, lead, table).await;
        }
    }
}

async fn give_up(node: &Node, lead: &Leadership, table: Table) -> Result<()> {
    let Some(after_s) = node.table_info(table.definition).await?.intake.give_up_after_s else { return Ok(()) };
    let before = Window::containing(node.grid_unix_ms().await? / 1000 - i64::from(after_s), table.window_s);
    let name = table.name.clone();
    if lead.study(move |state| state.input().is_overdue(&name, before)).await {
        let give_up =
            input::Command::Intake { table: table.name, intake: Intake::GiveUp { before, by: node.stamp(OPTION) } };
        lead.propose(give_up.into()).await?;
    }
    Ok(())
}

//! Finds out which boxes do not feed a table.
//!
//! A box says for itself that it has a folder. But one that is down, or cannot use its folder, says nothing, and results
//! would be final without it. So once any box feeds a table, the log counts on every box until that box denies it.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use tokio::time::{sleep, timeout};
use xorcast_catalog::{Command, Intake, Leadership};
use xorcast_model::wire;
use xorcast_net::Class;

use super::{SpoolDisk, table_folders};
use crate::services::HAS_FOLDER;
use crate::{Node, Result};

const INTERVAL_MIN: Duration = Duration::from_millis(200);
const INTERVAL_MAX: Duration = Duration::from_millis(3_200);

pub(super) async fn run(node: Node, disk: Arc<dyn SpoolDisk>, root: PathBuf) {
    let spool = node.spool_errors.clone();
    node.link.serve(HAS_FOLDER, move |_, request| {
        let table = wire::decode::<String>(&request).unwrap_or_default();
        let has_folder = table_folders(&*disk, &root).map_or(true, |names| {
            // As in SQL, a table's name may be given in any letter case.
            let own: Vec<_> = names.into_iter().filter(|it| *it == table || it.to_lowercase() == table).collect();
            spool.asked_about.lock().extend(own.iter().cloned());
            !own.is_empty()
        });
        std::future::ready(wire::encode(&has_folder))
    });
    node.catalog.while_leading(|lead| keep_calling(&node, lead)).await;
}

/// Boxes that have a folder may take long to say so on a thin link, and asking them again would only fill it.
async fn keep_calling(node: &Node, lead: Leadership) {
    let mut interval = INTERVAL_MIN;
    loop {
        sleep(interval).await;
        let mut is_waiting = false;
        for table in lead.state(|state| state.tables()) {
            is_waiting |= call(node, &lead, table.name, interval * 2).await.unwrap_or(true);
        }
        interval = if is_waiting { INTERVAL_MAX.min(interval * 2) } else { INTERVAL_MIN };
    }
}

/// Whether some box that is up has still to be heard from.
async fn call(node: &Node, lead: &Leadership, table: String, patience: Duration) -> Result<bool> {
    let unheard = lead.state(|state| state.unheard(&table, node.link.grid().nodes()));
    let presumed: BTreeSet<_> = unheard.iter().filter(|(_, is_counted)| !is_counted).map(|&(id, _)| id).collect();
    let asked: Vec<_> = unheard.into_iter().map(|(id, _)| id).filter(|&id| node.link.is_up(id)).collect();
    let mut without = BTreeSet::new();
    let answers = node.link.multicall(&asked, HAS_FOLDER, Class::Control, wire::encode(&table));
    let denials = answers.for_each(|(id, answer)| {
        let has_folder = answer.ok().and_then(|answer| wire::decode::<bool>(&answer).ok());
        without.extend((has_folder == Some(false)).then_some(id));
        std::future::ready(())
    });
    _ = timeout(patience, denials).await;
    let is_waiting = without.len() < asked.len();
    if !(presumed.is_empty() && without.is_empty()) {
        lead.propose(Command::Intake { table, intake: Intake::RollCall { presumed, without } }).await?;
    }
    Ok(is_waiting)
}

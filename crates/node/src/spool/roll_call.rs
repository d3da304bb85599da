//! Finds out which boxes do not feed a table.
//!
//! A box says for itself that it has a folder. But one that is down, or cannot use its folder, says nothing, and results
//! would be final without it. So once any box feeds a table, the leader counts on every box until that box denies it.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use futures::StreamExt;
use tokio::time::{sleep, timeout};
use xorcast_catalog::{Command, Leadership};
use xorcast_model::{NodeId, wire};
use xorcast_net::Class;

use crate::services::HAS_FOLDER;
use crate::{Node, Result};

const INTERVAL: Duration = Duration::from_millis(200);
const ANSWER_WAIT_MAX: Duration = Duration::from_millis(500);

pub(super) async fn run(node: Node, root: PathBuf) {
    node.link.serve(HAS_FOLDER, move |_, request| {
        let table = wire::decode::<String>(&request);
        std::future::ready(wire::encode(&table.is_ok_and(|table| root.join(table).try_exists().unwrap_or(true))))
    });
    node.catalog.while_leading(|lead| keep_calling(&node, lead)).await;
}

async fn keep_calling(node: &Node, lead: Leadership) {
    loop {
        sleep(INTERVAL).await;
        for table in lead.state(|state| state.tables()) {
            if let Err(error) = call(node, &lead, table.name).await {
                tracing::debug!(%error, "the roll will be called again");
            }
        }
    }
}

async fn call(node: &Node, lead: &Leadership, table: String) -> Result<()> {
    let (unheard, feeds) = lead.state(|state| (state.unheard(&table, node.link.grid().nodes()), state.feeds(&table)));
    let presumed: BTreeSet<_> = unheard.iter().copied().filter(|it| !feeds.contains_key(it)).collect();
    let asked: Vec<NodeId> = unheard.into_iter().filter(|&it| node.link.is_up(it)).collect();
    let mut without = BTreeSet::new();
    let answers = node.link.multicall(&asked, HAS_FOLDER, Class::Control, wire::encode(&table));
    let denials = answers.for_each(|(node, answer)| {
        let has_folder = answer.ok().and_then(|answer| wire::decode::<bool>(&answer).ok());
        without.extend((has_folder == Some(false)).then_some(node));
        std::future::ready(())
    });
    _ = timeout(ANSWER_WAIT_MAX, denials).await;
    if !(presumed.is_empty() && without.is_empty()) {
        lead.propose(Command::RollCall { table, presumed, without }).await?;
    }
    Ok(())
}

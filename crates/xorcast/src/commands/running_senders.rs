//! A new column makes every running sender leave one out. Under a version column, any name of theirs that is no column then
//! looks like its misspelling, and their rows are refused.

use std::collections::BTreeSet;

use anyhow::Result;
use futures::{StreamExt, stream};
use itertools::Itertools;
use xorcast_node::api;
use xorcast_node::monitor::Diagnosis;
use xorcast_table::{Alteration, Table};

use crate::client::Client;
use crate::cluster::NodeState;
use crate::exit::bad_input;

const BOXES_AT_ONCE: usize = 64;

/// It goes by the names that the boxes in reach have heard since they started. The grid says what else is wrong with `sql`.
pub async fn check_none_is_refused(client: &Client, nodes: &[NodeState], sql: &str) -> Result<()> {
    let Ok(alteration) = Alteration::parse(sql) else { return Ok(()) };
    let tables: Vec<api::Table> = client.get("/v1/tables", &()).await?;
    let is_meant = |name: &str| name.to_lowercase() == alteration.table.to_lowercase();
    let Some(old) = tables.iter().find(|it| is_meant(&it.name)).and_then(|it| Table::parse(&it.definition).ok()) else {
        return Ok(());
    };
    let names: BTreeSet<String> = match alteration.apply(&old) {
        Ok(new) if new.schema().fields().len() > old.schema().fields().len() && new.minds_unknown_names() => {
            let diagnoses = stream::iter(nodes).map(|it| client.get_from::<Diagnosis>(it, "/v1/diagnosis"));
            let diagnoses: Vec<_> = diagnoses.buffer_unordered(BOXES_AT_ONCE).collect().await;
            let unread = diagnoses.into_iter().flatten().flat_map(|it| it.unread_columns);
            let names = unread.filter(|(table, _)| is_meant(table)).flat_map(|(_, names)| names);
            names.filter(|it| new.takes_for_a_misspelling(it)).collect()
        }
        _ => return Ok(()),
    };
    if names.is_empty() {
        return Ok(());
    }
    let names = names.iter().map(|it| format!("{it:?}")).join(", ");
    Err(bad_input(format!(
        "senders give {names}, which the table does not store. Beside a new column that they leave out, that would pass for \
         a misspelling, and their rows would be refused. First add each to ignored_columns, with ALTER TABLE ... SET"
    )))
}

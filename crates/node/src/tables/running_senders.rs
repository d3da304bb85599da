//! A new column makes every running sender leave one out. Under a version column, any name of theirs that is no column then
//! looks like its misspelling, and their rows are refused.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use xorcast_model::wire;
use xorcast_net::Class;

use crate::services::UNREAD_COLUMNS;
use crate::{Error, Node, Result};

const ANSWER_WAIT_MAX: Duration = Duration::from_secs(5);

impl Node {
    /// It goes by the names that the boxes in reach have heard since they started, or the table last changed.
    pub(super) async fn check_running_senders(&self, table: &str, from: String, to: String) -> Result<()> {
        let engine = self.engine.clone();
        let Some(is_suspect) = self.cpu.brief(move || engine.new_misspellings(&from, &to)).await? else {
            return Ok(());
        };
        let boxes = Vec::from_iter(self.link.grid().nodes().filter(|&it| self.link.is_up(it)));
        let request = wire::encode(&table.to_lowercase());
        let answers = self.link.multicall_by_segment(&boxes, UNREAD_COLUMNS, Class::Control, request);
        let end = tokio::time::sleep(ANSWER_WAIT_MAX);
        let answers: Vec<_> = answers.take_until(end).collect().await;
        let names = answers.into_iter().filter_map(|(_, it)| wire::decode::<Vec<String>>(&it.ok()?).ok());
        let names = BTreeSet::from_iter(names.flatten().filter(|it| is_suspect(it)));
        if names.is_empty() {
            return Ok(());
        }
        let names = Vec::from_iter(names.iter().map(|it| format!("{it:?}"))).join(", ");
        Err(Error::invalid(format!(
            "senders give {names}, which the table does not store. Beside a new column that they leave out, that would pass for \
             a misspelling, and their rows would be refused. First add each to ignored_columns, with ALTER TABLE ... SET"
        )))
    }
}

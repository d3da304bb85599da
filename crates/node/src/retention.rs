//! How long a table's input is kept, and an operator's word on readings that will never come.

use xorcast_catalog::Command;
use xorcast_model::Window;

use crate::{Error, ErrorKind, Node, Result, api};

/// A day of the main job takes 8 to 10 GB on the busiest box.
pub(crate) const DEFAULT_RETENTION_S: u64 = 24 * 3600;
/// A window must outlive its own close, or it would expire before its job is submitted.
const RETENTION_WINDOWS_MIN: u64 = 2;

impl Node {
    pub async fn set_retention(&self, who: &str, request: api::SetRetention) -> Result<()> {
        let table = self.table_info(self.table(&request.table).await?.definition).await?;
        let least_s = RETENTION_WINDOWS_MIN * u64::from(table.window_s);
        if request.retention_s < least_s {
            return Err(Error::invalid(format!("input must be kept for at least two windows, which is {least_s} s")));
        }
        let (table, retention_s) = (table.name, Some(request.retention_s));
        self.propose(Command::SetRetention { table, retention_s, by: self.stamp(who) }).await.map(drop)
    }

    pub async fn feeds(&self, table: &str) -> Result<Vec<api::Feed>> {
        let (feeds, grid) =
            (self.catalog.feeds(self.table(table).await?.name, self.deadline()).await?, self.link.grid());
        let view = |(node, feed): (_, xorcast_catalog::Feed)| api::Feed {
            node: grid.name(node),
            marked_through: feed.marked_through.filter(|&it| it != Window::EARLIEST).map(|it| it.to_string()),
        };
        Ok(feeds.into_iter().map(view).collect())
    }

    /// Results are final without this box from now on. If it comes back with its spool folder, it feeds again.
    pub async fn stop_feeding(&self, who: &str, request: api::StopFeeding) -> Result<()> {
        let (table, grid) = (self.table(&request.table).await?.name, self.link.grid());
        // A box that has left the grid may still be owed.
        let feeds = self.catalog.feeds(table.clone(), self.deadline()).await?;
        let node = grid.find(&request.node).or_else(|| feeds.into_keys().find(|&it| grid.name(it) == request.node));
        let node =
            node.ok_or_else(|| Error::new(ErrorKind::NotFound, format!("there is no box {:?}", request.node)))?;
        self.propose(Command::StopFeeding { table, node, by: self.stamp(who) }).await.map(drop)
    }

    /// The window may be final without its refused files.
    pub async fn dismiss_refusals(&self, who: &str, request: api::DismissRefusals) -> Result<()> {
        let (table, window) = (self.table(&request.table).await?.name, request.window.parse().map_err(Error::invalid)?);
        self.propose(Command::DismissRefusals { table, window, by: self.stamp(who) }).await.map(drop)
    }
}

//! The boxes that feed a table, and an operator's word on readings that will never come.

use xorcast_catalog::{Command, FeedGap};
use xorcast_model::{NodeId, Window};

use crate::{Error, ErrorKind, Node, Result, api};

impl Node {
    pub async fn feeds(&self, table: &str) -> Result<Vec<api::Feed>> {
        let (table, grid) = (self.table(table).await?.name, self.link.grid());
        let feeds = self.catalog.feeds(table.clone(), self.deadline()).await?;
        let mut gaps = self.catalog.feed_gaps(table, self.deadline()).await?;
        let time = |start_unix_s| Window { start_unix_s }.to_string();
        let gap =
            |FeedGap { seconds, is_initial }| api::Gap { from: time(seconds.start), to: time(seconds.end), is_initial };
        let view = |(node, feed): (_, xorcast_catalog::Feed)| api::Feed {
            node: grid.name(node),
            marked_through: feed.last_mark().map(|window| window.to_string()),
            gaps: gaps.remove(&node).into_iter().flatten().map(gap).collect(),
        };
        Ok(feeds.into_iter().map(view).collect())
    }

    /// Results are final without this box from now on. If it comes back with its spool folder, it feeds again.
    pub async fn stop_feeding(&self, who: &str, request: api::StopFeeding) -> Result<()> {
        let (table, node) = self.feeder(&request.table, &request.node).await?;
        self.propose(Command::StopFeeding { table, node, by: self.stamp(who) }).await.map(drop)
    }

    /// Windows may be final with the gaps that this box has now. Later gaps count again.
    pub async fn declare_lost(&self, who: &str, request: api::DeclareLost) -> Result<()> {
        let (table, node) = self.feeder(&request.table, &request.node).await?;
        let window = request.window.map(|window| window.parse().map_err(Error::invalid)).transpose()?;
        self.propose(Command::DeclareLost { table, node, window, by: self.stamp(who) }).await.map(drop)
    }

    async fn feeder(&self, table: &str, name: &str) -> Result<(String, NodeId)> {
        let (table, grid) = (self.table(table).await?.name, self.link.grid());
        // A box that has left the grid may still be owed.
        let feeds = self.catalog.feeds(table.clone(), self.deadline()).await?;
        let node = grid.find(name).or_else(|| feeds.into_keys().find(|&it| grid.name(it) == name));
        Ok((table, node.ok_or_else(|| Error::new(ErrorKind::NotFound, format!("there is no box {name:?}")))?))
    }

    /// The window may be final without its refused files.
    pub async fn dismiss_refusals(&self, who: &str, request: api::DismissRefusals) -> Result<()> {
        let (table, window) = (self.table(&request.table).await?.name, request.window.parse().map_err(Error::invalid)?);
        self.propose(Command::DismissRefusals { table, window, by: self.stamp(who) }).await.map(drop)
    }
}

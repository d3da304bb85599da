//! Before a box leaves the grid or a source is stopped, the streams' rows that were answered for are handed on.

use futures::{StreamExt, TryStreamExt, stream};
use xorcast_catalog::{Source, Whom};
use xorcast_model::{NodeId, Window};
use xorcast_stream::HandOver;

use crate::{Error, ErrorKind, Node, Result, api};

const READS_AT_ONCE_MAX: usize = 32;

impl Node {
    /// Fails unless the log shows that the box holds no rows.
    pub async fn hand_over(&self, api::HandOver { node: name }: api::HandOver) -> Result<()> {
        let id = self.link.grid().find(&name);
        let id = id.ok_or_else(|| Error::new(ErrorKind::NotFound, format!("there is no box {name:?}")))?;
        if let Some(objection) = self.streams().hand_over([id], HandOver::Leave).await.remove(&id).flatten() {
            return Err(Error::new(ErrorKind::NotNow, format!("{name} {objection}")));
        }
        for table in self.catalog.tables(self.deadline()).await?.into_iter().filter(|it| it.has_key).map(|it| it.name) {
            if let Some(source) = self.sources_held_by(&table, id).await?.first() {
                let reason = format!(
                    "{name} may hold rows of {source} for {table}, and has not handed them on. Start it, or try again. \
                     If it is gone for good, run `table stop-feeding --table {table} --node {name}`"
                );
                return Err(Error::new(ErrorKind::NotNow, reason));
            }
        }
        Ok(())
    }

    /// Before they are stopped. Rows that came afterwards would have them feed again.
    pub(crate) async fn let_go(&self, table: &str, whom: &Whom) {
        let (boxes, source) = match whom {
            Whom::Box(id) => (vec![*id], None),
            Whom::Source(Source { node: None, name }) => (self.link.grid().nodes().collect(), Some(name.clone())),
            Whom::Source(_) => return,
        };
        self.streams().hand_over(boxes, HandOver::LetGo { table: table.to_owned(), source }).await;
    }

    /// For a command that makes a stream's windows final. No rows of those may stay on one box, from before or after it.
    pub(crate) async fn with_holders_told(
        &self,
        table: &str,
        whom: &Whom,
        command: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let Whom::Source(source @ Source { node: None, .. }) = whom else { return command.await };
        let Some(stream) = self.catalog.stream(table.to_owned(), source.clone(), self.deadline()).await? else {
            return command.await;
        };
        self.streams().hand_over(stream.holders.into_keys(), HandOver::GoOn).await;
        command.await?;
        self.streams().tell_of_change(table, None).await;
        Ok(())
    }

    async fn sources_held_by(&self, table: &str, id: NodeId) -> Result<Vec<Source>> {
        let before = Window { start_unix_s: self.best_unix_ms() / 1000 };
        let feeds = self.catalog.feeds(table.to_owned(), before, self.deadline()).await?;
        let if_held = |source: Source| async move {
            let stream = self.catalog.stream(table.to_owned(), source.clone(), self.deadline()).await?;
            Result::Ok(
                stream.is_some_and(|it| it.holders.get(&id).is_some_and(|holder| holder.has_rows)).then_some(source),
            )
        };
        let reads = Vec::from_iter(feeds.into_iter().map(|it| it.source).filter(|it| it.node.is_none()).map(if_held));
        let found: Vec<_> = stream::iter(reads).buffered(READS_AT_ONCE_MAX).try_collect().await?;
        Ok(found.into_iter().flatten().collect())
    }
}

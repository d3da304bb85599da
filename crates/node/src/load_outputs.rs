//! A load says whether a file is an output, if that decides its values and its spelling does not.

use xorcast_ingest::Delivery;

use crate::api::{Acknowledged, Values};
use crate::load::Kind;
use crate::push::Pushed;
use crate::{Error, Node, Result};

impl Node {
    /// See [`Self::stage`].
    pub async fn stage_as(
        &self,
        values: Option<Values>,
        who: &str,
        table: &str,
        source: Option<&str>,
        key: &str,
        pushed: Pushed,
    ) -> Result<Acknowledged> {
        if values.is_none() {
            let (engine, definition) = (self.engine.clone(), self.windowed_table(table).await?.definition);
            let Delivery { name, path, .. } = pushed.delivery.clone();
            if self.cpu.in_background().heavy(move || engine.may_be_output(&definition, &path, &name)).await {
                return Err(Error::invalid(format!(
                    "{}: it is spelled as an output of xorcast, whose values the table's options would change. If it is \
                     one, give --values as_in_queries, and otherwise --values as_in_files",
                    pushed.delivery.name
                )));
            }
        }
        let kind = if values == Some(Values::AsInQueries) { Kind::Output } else { Kind::File };
        self.stage_file(kind, who, table, source, key, pushed).await
    }
}

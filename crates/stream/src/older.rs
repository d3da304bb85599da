//! 0.6.0 read two backslashes in a tag as one. A row that it may have stored must keep its key when it is sent again.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use xorcast_catalog::{Rule, Source, TableId};
use xorcast_ingest::Result;

use crate::tables::Known;
use crate::{STREAMS_MAX, Shared};

/// The log's answers that can no longer change, by table and source.
pub(crate) type Answers = Mutex<BTreeMap<(TableId, String), Option<i64>>>;

impl Shared {
    /// Up to which time the source's rows are read as 0.6.0 read them.
    pub async fn version_1_through_unix_ms(&self, known: &Known, source: &str) -> Result<Option<i64>> {
        let (catalog, key) = (&self.ingester.catalog, (known.table.created_at, source.to_owned()));
        if !catalog.rules().has(Rule::StreamFronts) {
            return Ok(Some(i64::MAX));
        } else if let Some(&answer) = self.older.lock().get(&key) {
            return Ok(answer);
        }
        let stream = catalog.stream(known.table.name.clone(), Source::named(source), catalog.deadline()).await?;
        let (answer, mut answers) = (stream.and_then(|it| it.version_1_through_unix_ms()), self.older.lock());
        if answer != Some(i64::MAX) && answers.len() < STREAMS_MAX {
            answers.insert(key, answer);
        }
        Ok(answer)
    }
}

//! A load says whether a file is an output, if that decides its values and its spelling does not.

use std::io::Write as _;

use tempfile::NamedTempFile;
use xorcast_ingest::Delivery;

use crate::api::{Acknowledged, Values};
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
        let (engine, definition) = (self.engine.clone(), self.windowed_table(table).await?.definition);
        let Delivery { name, path, .. } = pushed.delivery.clone();
        if values == Some(Values::AsInQueries) {
            let mut file = NamedTempFile::new_in(self.scratch.folder())?;
            let keep = move || {
                engine.keep_values(&definition, &path, &name, &mut |piece| Ok(file.write_all(&piece)?))?;
                Result::Ok(file.into_temp_path())
            };
            let kept = self.cpu.in_background().heavy(keep).await?;
            let delivery = Delivery { path: kept.to_path_buf(), ..pushed.delivery };
            return self.stage(who, table, source, key, delivery.into()).await;
        }
        // A file that cannot be read is refused later, or is known as a repeat.
        let may_be_output = move || engine.examine_file(&definition, &path, &name).is_ok_and(|it| it.may_be_output);
        if values.is_none() && self.cpu.brief(may_be_output).await {
            return Err(Error::invalid(format!(
                "{}: it is spelled as an output of xorcast, whose values the table's interval_end_seconds or thousands_mark \
                 would change. If it is one, give --values as_in_queries, and otherwise --values as_in_files",
                pushed.delivery.name
            )));
        }
        self.stage(who, table, source, key, pushed).await
    }
}
